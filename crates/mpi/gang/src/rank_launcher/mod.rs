//! A node's part in a gang. It lasts as long as its connection to the site proxy, and takes its
//! ranks and their files with it when it is dropped.

mod base;
mod colleagues;
mod cuts;
mod directory;
mod fetched;
mod folder;
mod in_place;
mod listing;
mod node;
mod originals;
#[cfg(feature = "planted")]
mod planted;
mod printing;
mod private;
mod program;
mod ranks;
mod reads;
mod rescue;
mod room;
mod scratch;
mod service;
mod snapshots;
mod unflushed;
mod walk;
mod workspace;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, Ipv4Addr},
    sync::{Arc, Mutex, OnceLock, atomic::AtomicBool},
    time::SystemTime,
};

use anyhow::{Context, Result};
use gridspan_executor::sandbox::View;
use gridspan_model::{Capacity, Peer, Site, mpi::Rank};
use gridspan_protocol::{
    call::{Call, Machine},
    gang::{Failure, GangCall, GangId, RECOVERY_TIME, Waiting},
};
use gridspan_software::Unpacked;
use gridspan_transport::wire;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::unix::pipe,
    sync::{self, mpsc},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

pub use self::{
    base::Readers,
    node::{Node, Services},
    reads::{Misread, Register},
};
use self::{
    directory::Directory, fetched::FetchedFile, printing::Flushes, private::PrivateFolders,
    rescue::Scope, scratch::Scratch, service::Inbox, snapshots::Snapshots,
};
use super::{
    mux::{self, Incoming, Mux},
    protocol::{
        ChannelToProxy, Contribution, FromRankLauncher, HEARTBEAT, LaunchSpec, ToRankLauncher,
        hear_within,
    },
};
use crate::{
    tasks::BackgroundDrop,
    transfer::{INTER_SITE_STALL, within},
};

/// Messages that may wait for the site proxy. When it is full, ranks that print are held up.
const OUTBOX_MESSAGES: usize = 16;

struct RankLauncher {
    node: Arc<Node>,
    gang: GangId,
    spec: LaunchSpec,
    address: Ipv4Addr,
    mux: Mux,
    outbox: mpsc::Sender<FromRankLauncher>,
    scratch: Arc<Scratch>,
    room: room::RoomWatch,
    directory: Mutex<Directory>,
    inboxes: BTreeMap<Rank, Inbox>,
    snapshots: Snapshots,
    /// A rank here has entered `MPI_Finalize`, or has exited.
    has_left: AtomicBool,
    /// What the ranks can see, once their sandbox has started.
    view: OnceLock<View>,
    /// What they read outside their folder, once they are about to start.
    reads: OnceLock<reads::Reads>,
    private: OnceLock<Arc<PrivateFolders>>,
    /// Only under `--in-place`.
    rescue: OnceLock<Arc<rescue::Rescue>>,
    /// The user's files that had to be fetched, once they have been.
    fetched: OnceLock<Vec<FetchedFile>>,
    /// The job's own software, once it has been unpacked.
    software: OnceLock<BackgroundDrop<Unpacked>>,
    /// The shared folder, once it is being mounted.
    folder: OnceLock<Arc<folder::Folder>>,
    flushes: Flushes,
    unflushed: unflushed::Unflushed,
    /// What each rank has said in `MPI_Finalize`.
    waiting: Mutex<BTreeMap<Rank, Waiting>>,
    /// Each rank's process that is between `MPI_Init` and `MPI_Finalize`, by the id that it sees.
    /// One that is behind a script is also followed.
    in_mpi: Mutex<BTreeMap<Rank, (u32, Option<gridspan_executor::sandbox::Descendant>)>>,
    /// The ranks in which Gridspan's library has seen MPI start.
    with_library: Mutex<BTreeSet<Rank>>,
    /// Rank 0's standard input, once it has been started here.
    input: sync::SetOnce<Mutex<Option<pipe::Sender>>>,
    /// The ranks are to be killed.
    stop: CancellationToken,
    /// The rank launcher is gone, and its tasks go with it.
    over: CancellationToken,
}

/// The ranks start once `drained` is ready, and halt once `exposed` is. Returns when the site proxy is
/// gone, or has long been silent.
pub async fn take(
    node: Arc<Node>,
    gang: GangId,
    gateway: Peer,
    drained: impl Future,
    exposed: impl Future,
) {
    if let Err(error) = join(node.clone(), gang, gateway, drained, exposed).await {
        tracing::warn!(?gang, "the rank launcher has stopped: {error:#}");
        if node.services.is_disk_full(Some(&error)).await {
            node.services.cordon();
        }
    }
}

async fn join(
    node: Arc<Node>,
    gang: GangId,
    gateway: Peer,
    drained: impl Future,
    exposed: impl Future,
) -> Result<()> {
    let call = Call::Gang(gang, GangCall::Join(node.hello.node));
    let connection = node.services.call(Machine::Gateway(gateway), &call).await?;
    let (mux, incoming, carry) = mux::start(connection, yamux::Mode::Client);
    tokio::select! {
        // First, so that no rank outlives the connection and reads the end of its tunnels.
        biased;
        () = carry => Ok(()),
        outcome = serve_gang(node, gang, mux, incoming, drained, exposed) => outcome,
    }
}

async fn serve_gang(
    node: Arc<Node>,
    gang: GangId,
    mux: Mux,
    mut incoming: mpsc::UnboundedReceiver<Incoming>,
    drained: impl Future,
    exposed: impl Future,
) -> Result<()> {
    let (mut reader, mut writer) = tokio::io::split(mux.open(&ChannelToProxy::Control).await?);
    let spec: LaunchSpec = within(INTER_SITE_STALL, wire::read(&mut reader)).await?;
    let address = own_address(&node).unwrap_or(Ipv4Addr::LOCALHOST);
    let (outbox, to_say) = mpsc::channel(OUTBOX_MESSAGES);
    let launcher = Arc::new(RankLauncher::new(node, gang, spec, address, mux, outbox)?);
    let _ends_its_tasks = launcher.over.clone().drop_guard();
    let (fences, completed) = mpsc::unbounded_channel();
    let accept = async {
        while let Some(channel) = incoming.recv().await {
            launcher.spawn(service::answer_site_proxy(launcher.clone(), channel));
        }
    };
    let halt_if_exposed = async {
        exposed.await;
        launcher.stop.cancel();
        launcher.say(FromRankLauncher::Lost(gridspan_protocol::gang::EXPORT_CLOSED.into())).await;
        std::future::pending().await
    };
    tokio::select! {
        () = halt_if_exposed => Ok(()),
        outcome = listen(&launcher, &mut reader, fences) => match outcome {
            // That is how the site proxy ends a gang.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(()),
            outcome => Ok(outcome?),
        },
        outcome = speak(&mut writer, to_say) => Ok(outcome?),
        () = accept => Ok(()),
        never = ranks::run(&launcher, drained, completed) => match never {},
    }
}

/// Where other nodes' ranks reach this one's. Ranks speak only IPv4.
fn own_address(node: &Node) -> Option<Ipv4Addr> {
    match node.hello.address.ip() {
        IpAddr::V4(address) => node.interconnect.address.or(Some(address)),
        IpAddr::V6(_) => node.interconnect.address,
    }
}

async fn listen(
    launcher: &Arc<RankLauncher>,
    proxy: &mut (impl AsyncRead + Unpin),
    fences: mpsc::UnboundedSender<Contribution>,
) -> io::Result<()> {
    loop {
        match hear_within(launcher.spec.work.outage_limit + RECOVERY_TIME, wire::read(proxy))
            .await?
        {
            ToRankLauncher::Heartbeat => {}
            ToRankLauncher::Fence(combined) => drop(fences.send(combined)),
            ToRankLauncher::List(file_set) => {
                launcher.spawn(snapshots::list(launcher.clone(), file_set))
            }
            ToRankLauncher::Stop => launcher.stop.cancel(),
        }
    }
}

async fn speak(
    proxy: &mut (impl AsyncWrite + Unpin),
    mut messages: mpsc::Receiver<FromRankLauncher>,
) -> io::Result<()> {
    while let Some(message) =
        timeout(HEARTBEAT, messages.recv()).await.unwrap_or(Some(FromRankLauncher::Heartbeat))
    {
        wire::write(proxy, &message).await?;
    }
    Ok(())
}

impl RankLauncher {
    fn new(
        node: Arc<Node>,
        gang: GangId,
        spec: LaunchSpec,
        address: Ipv4Addr,
        mux: Mux,
        outbox: mpsc::Sender<FromRankLauncher>,
    ) -> Result<Self> {
        Ok(Self {
            scratch: Scratch::new(&node, gang)?.into(),
            room: room::RoomWatch::start(&node.scratch)?,
            directory: Mutex::new(Directory::new(gang, &spec)),
            inboxes: spec.ranks.keys().map(|&rank| (rank, Inbox::new())).collect(),
            snapshots: Snapshots::new(spec.checkpoint),
            has_left: AtomicBool::new(false),
            view: OnceLock::new(),
            reads: OnceLock::new(),
            private: OnceLock::new(),
            rescue: OnceLock::new(),
            fetched: OnceLock::new(),
            software: OnceLock::new(),
            folder: OnceLock::new(),
            flushes: Flushes::default(),
            unflushed: <_>::default(),
            waiting: Mutex::default(),
            in_mpi: Mutex::default(),
            with_library: Mutex::default(),
            input: sync::SetOnce::new(),
            stop: CancellationToken::new(),
            over: CancellationToken::new(),
            node,
            gang,
            spec,
            address,
            mux,
            outbox,
        })
    }

    /// What each rank takes of this node.
    fn demand(&self) -> Capacity {
        self.spec.work.needs.on(self.node.slots.capacity())
    }

    fn view(&self) -> Result<&View> {
        self.view.get().context("the ranks have not started")
    }

    fn site(&self) -> Site {
        self.node.site
    }

    async fn say(&self, message: FromRankLauncher) {
        let _ = self.outbox.send(message).await;
    }

    /// Whether a write of the ranks' to this node's disk may have failed for lack of room.
    async fn may_have_lacked_room(&self) -> bool {
        self.room.has_been_full() || self.node.services.is_disk_full(None).await
    }

    /// Called when the ranks have ended.
    async fn publish_files(&self) {
        let scope = if self.stop.is_cancelled() { Scope::Unfinished } else { Scope::Strays };
        rescue::run(self, scope).await;
        if let Some(folder) = self.folder.get() {
            let is_cancelled = self.is_cancelled().await;
            // A file that was cut short in `$TMPDIR` may have been moved into the folder.
            if folder.is_mounted() && !is_cancelled && self.room.has_been_full() {
                self.cordon(self.locate(&anyhow::anyhow!("the node's disk has been full"))).await;
            }
            if let Err(error) = folder.return_copies(is_cancelled).await {
                self.give_up_on_disk(error.context("the ranks' files cannot be read")).await;
            }
            folder.publish_all().await;
        }
    }

    /// Whether the ranks were stopped because the user has cancelled the job.
    async fn is_cancelled(&self) -> bool {
        let ask =
            async { wire::read(&mut self.mux.open(&ChannelToProxy::IsCancelled).await?).await };
        self.stop.is_cancelled() && ask.await.unwrap_or(false)
    }

    /// Ends the job for good.
    async fn fail(&self, exit_code: u8, message: String) {
        self.say(FromRankLauncher::Failed(failure(exit_code, message))).await;
    }

    /// Ends the job for good, for a rank's own failure, unless a full disk may have caused that.
    async fn blame_rank(&self, exit_code: u8, message: String) {
        if let Some(why) = reads::excuse(self) {
            return self.say(FromRankLauncher::Lost(why)).await;
        }
        let failure = failure(exit_code, message);
        match self.may_have_lacked_room().await {
            true => self.cordon(format!("{}, and its disk is full", failure.message)).await,
            false => self.say(FromRankLauncher::Failed(failure)).await,
        }
    }

    /// Ends the job for good, for a reason that is no rank's, unless that is a full disk.
    async fn give_up(&self, error: anyhow::Error) {
        let why = self.locate(&error);
        let is_full = self.node.services.is_disk_full(Some(&error)).await;
        if is_full { self.cordon(why).await } else { self.fail(1, why).await }
    }

    /// As [`give_up`](Self::give_up), for work on the node's own disk. Another node's may be sound.
    async fn give_up_on_disk(&self, error: anyhow::Error) {
        let is_disks = |cause: &io::Error| cause.raw_os_error() == Some(libc::EIO);
        let has_failed = error.chain().filter_map(|cause| cause.downcast_ref()).any(is_disks);
        match has_failed {
            true => self.cordon(self.locate(&error)).await,
            false => self.give_up(error).await,
        }
    }

    fn locate(&self, error: &anyhow::Error) -> String {
        format!("at {} ({}): {error:#}", self.site(), self.address)
    }

    /// A full or failing disk is this node's own trouble, so the job restarts without it.
    async fn cordon(&self, why: String) {
        self.say(FromRankLauncher::Lost(why)).await;
        self.node.services.cordon();
    }

    fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        let task = self.over.clone().run_until_cancelled_owned(task);
        tokio::spawn(async { drop(task.await) });
    }
}

fn failure(exit_code: u8, message: String) -> Failure {
    Failure { at: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), exit_code, message }
}
