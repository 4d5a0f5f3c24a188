//! Has all nodes drop the pages that one of them has changed through a mapping.
//!
//! A node finds a rank's stores by comparing a page with what it gave to Linux. In a stale page it
//! would miss a store that puts the old bytes back.
//!
//! No error is passed on. A node or a site that is lost halts the job anyway.

use std::io;

use futures::future::join_all;
use gridspan_folder::Clock;
use gridspan_model::{NodeId, Priority};
use gridspan_transport::{Stream, wire};
use tokio::io::AsyncWriteExt;

use crate::{
    folder_protocol::{FolderCall, Recall},
    protocol::ChannelToLauncher,
    pump::take_up,
    site_proxy::SiteProxy,
};

/// Answers the node that has written. This site has its changes already.
pub async fn everywhere(proxy: &SiteProxy, writer: NodeId, recall: Recall) -> io::Result<()> {
    let clock = proxy.shared_folder()?.known.borrow().clone();
    let others = proxy.launch.parts.iter().map(|part| part.gateway).filter(|&it| it != proxy.me());
    let sites = others.map(|gateway| {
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
    let others = proxy.launchers.iter().filter(|(node, _)| Some(**node) != writer);
    let nodes = others.filter_map(|(_, launcher)| launcher.mux.get()).map(|mux| async move {
        wire::read::<()>(&mut mux.open(&ChannelToLauncher::Recall(recall.clone())).await?).await
    });
    join_all(nodes).await;
}
