//! A site's mirror of the job's folder, from which it answers its rank launchers.
//!
//! A rank's `close` returns once its site has the change, and no link is crossed. Instead, every
//! message to another site carries a vector clock, and that site answers no request about the
//! folder until its mirror has caught up with the clock.

mod blocks;
pub mod leftovers;
mod looks;
mod mounts;
pub mod recall;
mod saving;
pub mod sequencer;
pub mod written;

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    io,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::SystemTime,
};

use gridspan_folder::{Arming, Change, Clock, Freed, InodeId, Logged, Mirror, RestartFiles, Tree};
use gridspan_model::{NodeId, Peer, Priority, Route, folder::Modified, mpi::Rank};
use gridspan_protocol::{
    call::Call,
    gang::{GangCall, Launch, PartSet},
};
use gridspan_transport::{Stream, wire};
use tokio::sync::{
    SetOnce,
    mpsc::{self, UnboundedReceiver, UnboundedSender},
    oneshot, watch,
};

use tokio_util::sync::CancellationToken;

use self::{blocks::Blocks, recall::Mappers, saving::Saving, sequencer::Sequencer};
pub use self::{
    blocks::supply,
    mounts::serve_mount,
    saving::{list, pass_over, store},
};
use super::{SiteProxy, event::Event};
use crate::{
    folder_protocol::{
        Answer, FolderCall, FromSequencer, PAGE, Reply, Submission, Ticket, ToMount, exchange,
        nanoseconds,
    },
    lock,
};

/// One site's part in a shared folder.
pub struct Folder {
    /// The index of this site's part. The first is the sequencer.
    site: u16,
    state: Mutex<State>,
    /// Set once the mirror holds the checkpoint that the incarnation starts from.
    is_restored: SetOnce<()>,
    /// The tickets that are in the mirror.
    applied: watch::Sender<Clock>,
    /// The tickets that this site's ranks may know of, by their own calls or from a message.
    pub known: watch::Sender<Clock>,
    restart_files: Option<RestartFiles>,
    /// At the first site from the start, and at any other once it goes alone.
    sequencer: OnceLock<Sequencer>,
    /// The site saves its files by itself, and hears no more of the others.
    alone: CancellationToken,
    blocks: Blocks,
    saving: Saving,
    mappers: Mutex<HashMap<InodeId, Mappers>>,
}

struct State {
    mirror: Mirror,
    tickets: u64,
    /// Unbounded, since a rank waits for each request, and the link is never left idle.
    outbox: UnboundedSender<Ticket>,
    to_send: Option<UnboundedReceiver<Ticket>>,
    /// Those that another site's sequencer has yet to deal with, or to say that it has.
    unconfirmed: BTreeMap<u64, Ticket>,
    waiting: HashMap<u64, oneshot::Sender<Answer>>,
    /// This site's changes to each file, with their tickets, until the mirror shows them.
    pending: HashMap<InodeId, VecDeque<(u64, Logged)>>,
    mounts: BTreeMap<NodeId, UnboundedSender<ToMount>>,
    looks: looks::Looks,
}

impl Folder {
    /// `None` if the job shares no folder.
    pub fn new(launch: &Launch, me: Peer) -> Option<Self> {
        let shared = launch.work.folder.as_ref()?;
        let tree = Tree::new(&launch.work.directory, &shared.others(), shared.shared_paths());
        let site = launch.parts.iter().position(|part| part.gateway == me)? as u16;
        let (outbox, to_send) = mpsc::unbounded_channel();
        let (waiting, pending, mounts, looks) = Default::default();
        let (mirror, to_send) = (Mirror::new(tree, launch.checkpoint.number), Some(to_send));
        let state = State {
            mirror,
            tickets: 0,
            outbox,
            to_send,
            unconfirmed: BTreeMap::new(),
            waiting,
            pending,
            mounts,
            looks,
        };
        // `mpirun` refuses a pattern that is invalid.
        let restart_files =
            RestartFiles::new(&launch.work.trigger, &launch.work.restart_files).ok().flatten();
        let arming = restart_files.clone().map(|files| Arming::new(files, launch.work.ranks));
        Some(Self {
            restart_files,
            site,
            state: Mutex::new(state),
            is_restored: SetOnce::new(),
            applied: watch::Sender::default(),
            known: watch::Sender::default(),
            sequencer: match site {
                0 => Sequencer::new(launch.parts.len(), arming).into(),
                _ => OnceLock::new(),
            },
            alone: CancellationToken::new(),
            blocks: Blocks::new(launch.parts.len()),
            saving: Saving::default(),
            mappers: Mutex::default(),
        })
    }

    /// All of this site's ranks have ended, and their rank launchers have published what they wrote.
    pub fn end(&self) {
        self.submit(0, Submission::Record(Change::Ended(self.site)));
    }

    /// Nothing more is awaited of these sites.
    pub fn end_for(&self, sites: PartSet) {
        for site in sites.iter().filter(|_| self.site == 0) {
            self.submit(0, Submission::Record(Change::Ended(site)));
        }
    }

    pub fn go_alone(&self) {
        self.alone.cancel();
    }

    /// Returns once the mirror has these tickets, or will never get them.
    pub async fn wait_for(&self, clock: &Clock) {
        let mut applied = self.applied.subscribe();
        self.alone.run_until_cancelled(applied.wait_for(|applied| applied.covers(clock))).await;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    /// Submissions reach the sequencer in the order of these calls.
    fn submit(&self, rank: Rank, submission: Submission) -> oneshot::Receiver<Answer> {
        let ((answering, answer), mut state) = (oneshot::channel(), self.state());
        state.tickets += 1;
        let (number, mut time) = (state.tickets, nanoseconds(SystemTime::now()));
        if let Some(change) = submission.record()
            && let (Some(inode), ..) = change.touches()
        {
            if let Submission::RecordHeld(_, written) = submission {
                time = state.date_after_write(inode, written, time);
            }
            let logged = Logged { rank, time, change: change.clone() };
            state.pending.entry(inode).or_default().push_back((number, logged));
        }
        if submission.is_certain() {
            // No rank can see another's look, so none need wait for it.
            if !matches!(
                submission,
                Submission::Record(Change::Missed(_) | Change::Browsed(_) | Change::Seen(_))
            ) {
                self.known.send_modify(|known| known.raise(self.site, number));
            }
            let _ = answering.send(Ok(Reply::Done));
        } else {
            state.waiting.insert(number, answering);
        }
        let ticket = Ticket { number, rank, time, submission };
        if self.sequencer.get().is_none() {
            state.unconfirmed.insert(number, ticket.clone());
        }
        let _ = state.outbox.send(ticket);
        answer
    }

    fn hear(&self, proxy: &SiteProxy, message: FromSequencer) {
        let mut state = self.state();
        match message {
            FromSequencer::Answer(ticket, answer) => {
                state.unconfirmed.remove(&ticket);
                state.waiting.remove(&ticket).map(|waiter| waiter.send(answer).ok());
            }
            FromSequencer::Applied { site, ticket, logged } => {
                if site == self.site && !state.waiting.contains_key(&ticket) {
                    state.unconfirmed.remove(&ticket);
                }
                let inode = logged.as_ref().and_then(|it| it.change.touches().0);
                if let Some(inode) = inode.filter(|_| site == self.site)
                    && let Some(pending) = state.pending.get_mut(&inode)
                    && pending.pop_front_if(|it| it.0 == ticket).is_some()
                    && pending.is_empty()
                {
                    state.pending.remove(&inode);
                }
                let freed = logged.map(|it| state.mirror.apply(it)).unwrap_or_default();
                state.free(proxy, freed);
                self.known.send_modify(|known| known.raise(site, ticket));
                drop(state);
                self.applied.send_modify(|applied| applied.raise(site, ticket));
            }
        }
    }
}

impl State {
    /// A write bears the date at which it was made, unless another has been made since.
    fn date_after_write(&self, inode: InodeId, written: Modified, now: Modified) -> Modified {
        let pending = self.pending.get(&inode).and_then(VecDeque::back);
        let logged = self.mirror.head().inode(inode).map(|file| file.modified);
        let others = pending.map(|(_, latest)| latest.time).into_iter().chain(logged);
        others.filter(|&date| date <= now).fold(written.min(now), Modified::max)
    }

    /// Tells the nodes of this site which of their bytes they may drop.
    fn free(&self, proxy: &SiteProxy, freed: Vec<Freed>) {
        let mut by_node = BTreeMap::<NodeId, Vec<Freed>>::new();
        for it in freed {
            if let Some(&node) = proxy.node_of.get(&it.piece.rank) {
                by_node.entry(node).or_default().push(it);
            }
        }
        for (mount, freed) in
            by_node.iter().filter_map(|(node, it)| Some((self.mounts.get(node)?, it)))
        {
            freed.chunks(PAGE).for_each(|page| drop(mount.send(ToMount::Freed(page.to_vec()))));
        }
    }
}

impl SiteProxy {
    fn shared_folder(&self) -> io::Result<&Folder> {
        self.folder.as_ref().ok_or(io::ErrorKind::PermissionDenied.into())
    }

    async fn call_about_folder(
        &self,
        to: Peer,
        priority: Priority,
        call: FolderCall,
    ) -> io::Result<Stream> {
        let mut stream = self.services.fabric().open_lasting(to, priority, Route::Any)?;
        wire::write(&mut stream, &Call::Gang(self.gang, GangCall::Folder)).await?;
        wire::write(&mut stream, &call).await.map(|()| stream)
    }
}

/// Restores the checkpoint, and then joins this site to the sequencer for as long as the gang lasts.
pub async fn run(proxy: Arc<SiteProxy>) {
    let Some(folder) = &proxy.folder else { return };
    match saving::restore(&proxy).await {
        Ok(None) => {}
        Ok(Some(tree)) => folder.state().mirror = Mirror::new(tree, proxy.launch.checkpoint.number),
        Err(error) => {
            let why = format!("{} could not load the job's folder: {error}", proxy.me());
            return proxy.note(Event::Lost(why));
        }
    }
    let _ = folder.is_restored.set(());
    let mut tickets = folder.state().to_send.take().expect("a folder is run once");
    if folder.site != 0 {
        folder.alone.run_until_cancelled(follow(&proxy, folder, tickets)).await;
        // The site becomes its own sequencer, and goes on from what it has heard of the log.
        let (outbox, own) = mpsc::unbounded_channel();
        let mut state = folder.state();
        let _ = folder.sequencer.set(Sequencer::new(proxy.launch.parts.len(), None));
        std::mem::take(&mut state.unconfirmed)
            .into_values()
            .for_each(|ticket| _ = outbox.send(ticket));
        state.outbox = outbox;
        tickets = own;
    }
    while let Some(ticket) = tickets.recv().await {
        sequencer::take(&proxy, folder.site, ticket);
    }
}

/// Sends the site's tickets to the sequencer, and applies its log. It never returns.
async fn follow(proxy: &SiteProxy, folder: &Folder, tickets: UnboundedReceiver<Ticket>) {
    let sequencer = proxy.launch.parts[0].gateway;
    let following = async {
        let log =
            proxy.call_about_folder(sequencer, Priority::Interactive, FolderCall::Log).await?;
        exchange(log, tickets, |message| async { folder.hear(proxy, message) }).await
    };
    proxy.lose_path(sequencer, following.await);
    std::future::pending().await
}

/// Serves a stream from another site proxy of the gang.
pub async fn serve_site(proxy: &Arc<SiteProxy>, from: Peer, mut stream: Stream) -> io::Result<()> {
    let site = proxy.launch.parts.iter().position(|part| part.gateway == from);
    let site = site.ok_or(io::ErrorKind::PermissionDenied)? as u16;
    proxy.shared_folder()?.is_restored.wait().await;
    match wire::read(&mut stream).await? {
        FolderCall::Log => proxy.lose_path(from, sequencer::serve(proxy, site, stream).await),
        FolderCall::Block(piece, block) => blocks::pass_on(proxy, piece, block, stream).await?,
        FolderCall::MayMap(inode) => recall::note_site(proxy, from, inode, stream).await?,
        FolderCall::Recall(recall, clock) => recall::serve(proxy, recall, &clock, stream).await?,
    }
    Ok(())
}
