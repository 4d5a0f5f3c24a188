//! Answers the requests of this site's mounts from its mirror.

use std::{collections::VecDeque, io, ops::Bound, sync::Arc};

use futures::FutureExt;
use gridspan_folder::{Clock, Inode, InodeId, Refusal, Tree};
use gridspan_model::{
    NodeId,
    folder::{Kind, RawPath},
};
use tokio::sync::mpsc;

use super::{Folder, recall};
use crate::{
    folder_protocol::{Answer, Attributes, PAGE, Reply, Request, ToMount, exchange},
    mux::Channel,
    site_proxy::SiteProxy,
};

/// No request walks or copies more extents of a file than this, unless it asks for them.
const FEW_EXTENTS: usize = 256;

/// Answers the requests of one rank launcher's mount.
pub async fn serve_mount(
    proxy: &Arc<SiteProxy>,
    node: NodeId,
    channel: &mut Channel,
) -> io::Result<()> {
    let (folder, (answers, to_send)) = (proxy.shared_folder()?, mpsc::unbounded_channel());
    folder.is_restored.wait().await;
    folder.state().mounts.insert(node, answers.clone());
    let answers = &answers;
    let take = |(number, request): (u64, Request)| async move {
        folder.catch_up().await;
        let (proxy_of_task, answers) = (proxy.clone(), answers.clone());
        let mut answering = Box::pin(async move {
            let Some(folder) = &proxy_of_task.folder else { return };
            let _ =
                answers.send(ToMount::Answer(number, folder.answer(&proxy_of_task, request).await));
        });
        if (&mut answering).now_or_never().is_none() {
            proxy.spawn(answering);
        }
    };
    exchange(channel, to_send, take).await
}

impl Folder {
    /// Returns once the mirror has all that this site's ranks may have been told of.
    async fn catch_up(&self) {
        let mut heard = Clock::default();
        // This site's own changes are waited for file by file.
        let others = self.known.borrow().clone();
        others.tickets().filter(|it| it.0 != self.site).for_each(|(it, n)| heard.raise(it, n));
        self.wait_for(&heard).await;
    }

    /// Includes this site's own changes that have not yet come back in the log. They will follow all
    /// that is in the mirror, so they are applied to a copy of the inode. Only if that would take
    /// long does it wait for the sequencer.
    async fn describe(&self, id: InodeId, from: u64, stretches: usize) -> Answer {
        let latest = {
            let state = self.state();
            let (tree, pending) = (state.mirror.head(), state.pending.get(&id));
            let inode = tree.inode(id).ok_or(Refusal::Stale)?;
            let Some((pending, &(latest, _))) = pending.zip(pending.and_then(VecDeque::back))
            else {
                return Ok(description(tree, id, inode, from, stretches));
            };
            if inode.kind == Kind::File && inode.extent_count() + pending.len() < FEW_EXTENTS {
                let preview = tree.preview(id, pending.iter().map(|it| &it.1));
                let mut preview = preview.ok_or(Refusal::Stale)?;
                // Another site's change may yet take the next version's number.
                preview.version = 1 << 63 | (latest << 32 ^ inode.version);
                return Ok(description(tree, id, &preview, from, stretches));
            }
            latest
        };
        let _ = self.applied.subscribe().wait_for(|it| it.get(self.site) >= latest).await;
        let state = self.state();
        let tree = state.mirror.head();
        Ok(description(tree, id, tree.inode(id).ok_or(Refusal::Stale)?, from, stretches))
    }

    /// A submission is made at once, so those of one rank launcher keep their order.
    async fn answer(&self, proxy: &SiteProxy, request: Request) -> Answer {
        match request {
            Request::LookUp(at) => loop {
                let id = self.state().mirror.head().look_up(&at);
                match id {
                    Ok(id) => self.note_find(id),
                    Err(Refusal::Missing) => self.note_miss(&at),
                    Err(_) => {}
                }
                match self.describe(id?, 0, 0).await {
                    // Another file has taken its name meanwhile, or none.
                    Err(Refusal::Stale) => {}
                    answer => break answer,
                }
            },
            Request::Describe { inode, from, stretches } => {
                self.describe(inode, from, stretches).await
            }
            Request::Entries { folder, after, is_browsing } => {
                if is_browsing {
                    self.note_listing(folder);
                }
                let state = self.state();
                let (tree, after) =
                    (state.mirror.head(), after.map_or(Bound::Unbounded, Bound::Excluded));
                let entries = tree.entries(folder)?.range((after, Bound::Unbounded));
                let entries = entries.filter_map(|(name, &id)| {
                    Some((name.clone(), id, tree.inode(id)?.kind.clone()))
                });
                Ok(Reply::Entries(entries.take(PAGE / 4).collect()))
            }
            Request::Role(intent) => match &self.restart_files {
                Some(files) => files.role_in(self.state().mirror.head(), &intent).map(Reply::Role),
                None => Ok(Reply::Role(None)),
            },
            Request::Path(folder) => {
                let path = self.state().mirror.head().path_to(folder);
                Ok(Reply::Path(RawPath::new(path.ok_or(Refusal::Stale)?)))
            }
            Request::MayMap(inode, rank) => {
                recall::note_node(proxy, self, inode, rank).await;
                Ok(Reply::Done)
            }
            Request::Submit(rank, submission) => {
                self.submit(rank, submission).await.expect("the folder keeps the sender")
            }
        }
    }
}

pub fn description(tree: &Tree, id: InodeId, inode: &Inode, from: u64, stretches: usize) -> Reply {
    let stored = inode.stretches(0..inode.bytes).filter(|(_, source)| source.is_some());
    let attributes = Attributes {
        id,
        kind: inode.kind.clone(),
        mode: inode.mode,
        modified: inode.modified,
        bytes: inode.bytes,
        stored_bytes: match inode.extent_count() {
            ..FEW_EXTENTS => stored.map(|(range, _)| range.end - range.start).sum(),
            _ => inode.bytes,
        },
        links: inode.links,
        version: inode.version,
        is_writable: inode.is_writable,
        was_linked: tree.found(id).is_some_and(|it| it.original.is_linked),
        parent: inode.parent,
        maker: inode.maker,
        found: tree.found(id).filter(|_| stretches > 0).cloned(),
    };
    Reply::Inode(attributes, inode.stretches(from..u64::MAX).take(stretches.min(PAGE)).collect())
}
