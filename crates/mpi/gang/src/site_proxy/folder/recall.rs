//! Has other nodes drop the pages that one of them has changed.
//!
//! A node finds a rank's stores by comparing a page with what it gave to Linux. In a stale page it
//! would miss a store that puts the old bytes back.
//!
//! Most files are mapped nowhere, and their `close` should cross no link. So a node tells all sites
//! before it can map a file that it has not made, and a plain write is recalled only from such nodes.
//!
//! No error is passed on. A node or a site that is lost halts the job anyway.

use std::{collections::BTreeSet, io};

use futures::future::join_all;
use gridspan_folder::{Clock, InodeId};
use gridspan_model::{NodeId, Peer, Priority, mpi::Rank};
use gridspan_transport::{Stream, wire};
use tokio::io::AsyncWriteExt;

use super::Folder;
use crate::{
    folder_protocol::{FolderCall, Recall},
    lock,
    protocol::ChannelToLauncher,
    pump::take_up,
    site_proxy::SiteProxy,
};

/// Who may have one file mapped, besides the node that made it.
#[derive(Clone, Default)]
pub struct Mappers {
    nodes: BTreeSet<NodeId>,
    /// This site is among them once it has told the others.
    sites: BTreeSet<Peer>,
}

impl Mappers {
    /// `None` if the recall is for all nodes.
    fn of(proxy: &SiteProxy, recall: &Recall) -> Option<Self> {
        let (Recall::Written(inode, _) | Recall::Synced(inode, _), Some(folder)) =
            (recall, &proxy.folder)
        else {
            return None;
        };
        let mut mappers = lock(&folder.mappers).get(inode).cloned().unwrap_or_default();
        let maker = folder.state().mirror.head().inode(*inode).and_then(|file| file.maker);
        let maker = maker.filter(|_| matches!(recall, Recall::Written(..)));
        mappers.nodes.extend(maker.and_then(|rank| proxy.node_of.get(&rank)));
        mappers.sites.extend(maker.and_then(|rank| proxy.gateway_of(rank)));
        Some(mappers)
    }
}

/// Every write to the file is either covered by this site's clock afterwards, or will be recalled.
pub async fn note_node(proxy: &SiteProxy, folder: &Folder, inode: InodeId, rank: Rank) {
    let has_told = {
        let mut all = lock(&folder.mappers);
        let mappers = all.entry(inode).or_default();
        mappers.nodes.extend(proxy.node_of.get(&rank));
        mappers.sites.contains(&proxy.me())
    };
    let tell = |gateway| async move {
        let call = FolderCall::MayMap(inode);
        let mut stream = proxy.call_about_folder(gateway, Priority::Interactive, call).await?;
        wire::read(&mut stream).await.map(|clock| take_up(&folder.known, &clock))
    };
    join_all(Vec::from_iter(other_sites(proxy).filter(|_| !has_told).map(tell))).await;
    lock(&folder.mappers).entry(inode).or_default().sites.insert(proxy.me());
}

pub async fn note_site(
    proxy: &SiteProxy,
    from: Peer,
    inode: InodeId,
    mut stream: Stream,
) -> io::Result<()> {
    let folder = proxy.shared_folder()?;
    lock(&folder.mappers).entry(inode).or_default().sites.insert(from);
    let clock = folder.known.borrow().clone();
    wire::write(&mut stream, &clock).await?;
    stream.shutdown().await
}

fn other_sites(proxy: &SiteProxy) -> impl Iterator<Item = Peer> {
    proxy.launch.parts.iter().map(|part| part.gateway).filter(|&gateway| gateway != proxy.me())
}

/// Answers the node that has written. This site has its changes already.
pub async fn everywhere(proxy: &SiteProxy, writer: NodeId, recall: Recall) -> io::Result<()> {
    let clock = proxy.shared_folder()?.known.borrow().clone();
    let mappers = Mappers::of(proxy, &recall);
    let mut others = Vec::from_iter(other_sites(proxy));
    others.retain(|gateway| mappers.as_ref().is_none_or(|mappers| mappers.sites.contains(gateway)));
    let sites = others.into_iter().map(|gateway| {
        let call = FolderCall::Recall(recall.clone(), clock.clone());
        async move {
            let mut stream = proxy.call_about_folder(gateway, Priority::Interactive, call).await?;
            wire::read::<()>(&mut stream).await
        }
    });
    tokio::join!(join_all(sites), at_this_site(proxy, Some(writer), &recall));
    Ok(())
}

/// Answers another site. The clock keeps the nodes here from reading the old bytes again.
pub async fn serve(
    proxy: &SiteProxy,
    recall: Recall,
    clock: &Clock,
    mut stream: Stream,
) -> io::Result<()> {
    take_up(&proxy.shared_folder()?.known, clock);
    at_this_site(proxy, None, &recall).await;
    wire::write(&mut stream, &()).await?;
    stream.shutdown().await
}

async fn at_this_site(proxy: &SiteProxy, writer: Option<NodeId>, recall: &Recall) {
    let mappers = Mappers::of(proxy, recall);
    let may_map = |node| mappers.as_ref().is_none_or(|mappers| mappers.nodes.contains(&node));
    let others =
        proxy.launchers.iter().filter(|(node, _)| Some(**node) != writer && may_map(**node));
    let nodes = others.filter_map(|(_, launcher)| launcher.mux.get()).map(|mux| async move {
        wire::read::<()>(&mut mux.open(&ChannelToLauncher::Recall(recall.clone())).await?).await
    });
    join_all(nodes).await;
}
