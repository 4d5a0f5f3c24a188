//! Answers the requests of this site's mounts from its mirror.

use std::{collections::VecDeque, io, ops::Bound, sync::Arc};

use futures::FutureExt;
use gridspan_folder::{Clock, Inode, InodeId, Place, Refusal, Subject, Tree};
use gridspan_model::{
    NodeId,
    folder::{Kind, RawPath},
};
use tokio::sync::mpsc;

use super::{Folder, State};
use crate::{
    folder_protocol::{Answer, Attributes, PAGE, Reply, Request, ToMount, exchange},
    mux::Channel,
    site_proxy::SiteProxy,
};

/// No request walks or copies more extents of a file than this, unless it asks for them.
const FEW_EXTENTS: usize = 256;

/// Enough for a file that was written in one go, and the hole after it. Opening that then asks nothing.
pub const STRETCHES_WITH_A_NAME: usize = 2;

/// One request of a mount, by its number.
#[derive(Clone, Copy)]
struct Caller {
    node: NodeId,
    number: u64,
}

/// The answer must wait until this ticket of the site's own is in the mirror.
struct Awaited(u64);

/// Answers the requests of one rank launcher's mount.
pub async fn serve_mount(
    proxy: &Arc<SiteProxy>,
    node: NodeId,
    channel: &mut Channel,
) -> io::Result<()> {
    let (folder, (answers, to_send)) = (proxy.shared_folder()?, mpsc::unbounded_channel());
    folder.is_restored.wait().await;
    folder.state().mounts.insert(node, answers);
    let take = |(number, request): (u64, Request)| async move {
        // The mirror must have all that this site's ranks may have been told of.
        if !matches!(request, Request::Confirm(_)) && !folder.has_applied(&folder.known.borrow()) {
            let heard = folder.known.borrow().clone();
            let _ = folder.applied.subscribe().wait_for(|it| folder.covers(it, &heard)).await;
        }
        let proxy_of_task = proxy.clone();
        let mut answering = Box::pin(async move {
            let Some(folder) = &proxy_of_task.folder else { return };
            folder.answer(Caller { node, number }, request).await
        });
        if (&mut answering).now_or_never().is_none() {
            proxy.spawn(answering);
        }
    };
    exchange(channel, to_send, take).await
}

impl Folder {
    /// Returns once a rank may be given a message that came with this clock. If the mirror lacks some
    /// of those changes, nobody knows yet which leases they will end.
    pub async fn hear_of(&self, heard: &Clock) {
        self.known
            .send_if_modified(|known| (!known.covers(heard)).then(|| known.merge(heard)).is_some());
        let is_behind = !self.has_applied(heard);
        let (recalled, mut confirmed) = {
            let mut state = self.state();
            is_behind.then(|| state.leases.recall_all());
            state.transmit();
            (state.leases.recalled(), state.confirmed.subscribe())
        };
        let _ = confirmed.wait_for(|&confirmed| confirmed >= recalled).await;
    }

    fn has_applied(&self, heard: &Clock) -> bool {
        self.covers(&self.applied.borrow(), heard)
    }

    /// This site's own changes are waited for file by file.
    fn covers(&self, applied: &Clock, heard: &Clock) -> bool {
        heard.tickets().all(|(site, ticket)| site == self.site || applied.get(site) >= ticket)
    }

    /// A submission is made at once, so those of one rank launcher keep their order.
    async fn answer(&self, caller: Caller, request: Request) {
        let (node, place) = (caller.node, request.place().cloned());
        match request {
            Request::LookUp(at) => {
                self.tell(caller, Some(&at), |state, due| state.look_up(&at, due)).await
            }
            Request::Describe { inode, from, stretches } => {
                self.tell(caller, None, |state, due| state.describe(inode, from, stretches, due))
                    .await
            }
            Request::Entries { folder, after } => {
                let mut state = self.state();
                let answer = state.entries(folder, after);
                state.tell(node, ToMount::Answer(caller.number, answer), Vec::new());
            }
            Request::Submit(rank, submission) => {
                let answer =
                    self.submit(rank, submission).await.expect("the folder keeps the sender");
                let mut state = self.state();
                // Whoever has made a file is likely to ask about it.
                match (place.as_ref().map(|at| state.look_up(at, u64::MAX)), &answer) {
                    (Some(Ok(Ok(Reply::Inode(now, stretches)))), Ok(Reply::Inode(made, _)))
                        if now.id == made.id =>
                    {
                        self.lease(
                            &mut state,
                            caller,
                            place.as_ref(),
                            Ok(Reply::Inode(now, stretches)),
                        )
                    }
                    _ => state.tell(node, ToMount::Answer(caller.number, answer), Vec::new()),
                }
            }
            Request::Release(subjects) => {
                let mut state = self.state();
                subjects.iter().for_each(|subject| state.leases.release(node, subject));
            }
            Request::Confirm(recall) => {
                let mut state = self.state();
                state.leases.confirm(node, recall);
                state.transmit();
            }
        }
    }

    /// The answer is found and queued in one step, so that no recall can overtake it.
    async fn tell(
        &self,
        caller: Caller,
        place: Option<&Place>,
        find: impl Fn(&State, u64) -> Result<Answer, Awaited>,
    ) {
        // A file that is written without a pause must not keep its readers waiting.
        let mut due = u64::MAX;
        loop {
            let ticket = {
                let mut state = self.state();
                match find(&state, due) {
                    Ok(answer) if due == u64::MAX => {
                        return self.lease(&mut state, caller, place, answer);
                    }
                    Ok(answer) => {
                        return state.tell(
                            caller.node,
                            ToMount::Answer(caller.number, answer),
                            Vec::new(),
                        );
                    }
                    Err(Awaited(ticket)) => ticket,
                }
            };
            due = ticket;
            let _ = self.applied.subscribe().wait_for(|it| it.get(self.site) >= ticket).await;
        }
    }

    /// A mirror that is known to be behind gives no leases.
    fn lease(&self, state: &mut State, caller: Caller, place: Option<&Place>, answer: Answer) {
        let inode = match &answer {
            Ok(Reply::Inode(it, _)) if place.is_none() || it.kind != Kind::Directory => Some(it.id),
            _ => None,
        };
        let is_lasting = matches!(answer, Ok(_) | Err(Refusal::Missing));
        if is_lasting && self.has_applied(&self.known.borrow()) {
            let subjects =
                place.cloned().map(Subject::Name).into_iter().chain(inode.map(Subject::Inode));
            state.tell(caller.node, ToMount::Leased(caller.number, answer), subjects.collect())
        } else {
            state.tell(caller.node, ToMount::Answer(caller.number, answer), Vec::new())
        }
    }
}

impl State {
    fn look_up(&self, at: &Place, due: u64) -> Result<Answer, Awaited> {
        match self.mirror.head().look_up(at) {
            Ok(id) => self.describe(id, 0, STRETCHES_WITH_A_NAME, due),
            Err(refusal) => Ok(Err(refusal)),
        }
    }

    /// Includes this site's own changes that have not yet come back in the log. They will follow all
    /// that is in the mirror, so they are applied to a copy of the inode. Only if that would take
    /// long does it wait for the sequencer, and only for the changes up to the ticket `due`.
    fn describe(
        &self,
        id: InodeId,
        from: u64,
        stretches: usize,
        due: u64,
    ) -> Result<Answer, Awaited> {
        let (tree, pending) = (self.mirror.head(), self.pending.get(&id));
        let Some(inode) = tree.inode(id) else { return Ok(Err(Refusal::Stale)) };
        let Some((pending, &(latest, _))) = pending.zip(pending.and_then(VecDeque::back)) else {
            return Ok(Ok(description(tree, id, inode, from, stretches)));
        };
        if pending[0].0 > due {
            return Ok(Ok(description(tree, id, inode, from, stretches)));
        } else if inode.kind != Kind::File || inode.extent_count() + pending.len() >= FEW_EXTENTS {
            return Err(Awaited(latest));
        }
        // Otherwise the file is being removed, and another may be about to take its name.
        let mut preview =
            tree.preview(id, pending.iter().map(|it| &it.1)).ok_or(Awaited(latest))?;
        // Another site's change may yet take the next version's number.
        preview.version = 1 << 63 | (latest << 32 ^ inode.version);
        Ok(Ok(description(tree, id, &preview, from, stretches)))
    }

    fn entries(&self, folder: InodeId, after: Option<RawPath>) -> Answer {
        let (tree, after) = (self.mirror.head(), after.map_or(Bound::Unbounded, Bound::Excluded));
        let entries = tree.entries(folder)?.range((after, Bound::Unbounded));
        let entries = entries
            .filter_map(|(name, &id)| Some((name.clone(), id, tree.inode(id)?.kind.clone())));
        Ok(Reply::Entries(entries.take(PAGE / 4).collect()))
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
        found: tree.found(id).filter(|_| stretches > 0 && inode.kind == Kind::File).cloned(),
    };
    Reply::Inode(attributes, inode.stretches(from..u64::MAX).take(stretches.min(PAGE)).collect())
}
