//! The shared folder as one node's ranks see it: a FUSE mount, served by their rank launcher.
//!
//! Names and attributes come from the site proxy's mirror each time, so they are never stale. What
//! a rank writes goes to this node's disk, and is **published** to the mirror when the rank closes
//! or syncs the file, unlocks it or takes a checkpoint, and otherwise once a second.

mod aliases;
mod appends;
mod copies;
mod fuse;
mod handles;
mod links;
mod locks;
mod moves;
mod names;
mod open_file;
mod pieces;
mod proxy;
mod restarts;
mod server;
mod unlocked;
mod unread;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io,
    path::PathBuf,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use fuser::Errno;
use gridspan_executor::sandbox::{Policy, Programs, Sandbox};
use gridspan_folder::{Change, Found, Freed, InodeId, Refusal, mount_points};
use gridspan_model::{
    folder::Consulted,
    mpi::{Rank, Trigger},
};
use gridspan_rank::protocol::FOLDER_LOCK_MARK;
use tokio::{
    sync::{SetOnce, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

pub use self::names::Resolved;
use self::{
    handles::Handles, moves::Mounts, names::Stubs, open_file::OpenFile, pieces::Pieces,
    proxy::Proxy, restarts::Restarts,
};
use super::{
    RankLauncher,
    base::{self, Base},
};
use crate::{
    folder_protocol::{Reply, Request, Submission},
    lock,
    protocol::{FromRankLauncher, Stream},
};

/// How soon a user who follows a log sees a line of it.
const PUBLISH_EVERY: Duration = Duration::from_secs(1);

/// A rank may write before its start is reported. A process that is no rank's waits this long.
const START_PATIENCE: Duration = Duration::from_secs(5);

/// Ranks are killed before their waiting calls fail, or they would print errors and act on them.
const KILLING_TIME: Duration = Duration::from_secs(1);

/// A killed rank's stores through mappings are written back as it dies. They are given up once none
/// has arrived for this long. Until then the scheduler hears this often that a cancel must wait.
const STORING_TIME: Duration = Duration::from_secs(30);

/// A program that keeps trying must not flood the log.
const MAX_NOTES: usize = 10;

/// What a call on the folder gives a rank.
type Outcome<T> = Result<T, Errno>;

/// One rank launcher's part in a shared folder.
pub struct Folder {
    launcher: Weak<RankLauncher>,
    roots: Vec<(PathBuf, InodeId)>,
    /// The node's own folders within those.
    kept: Vec<PathBuf>,
    /// No other node can change the folder, so Linux may keep all that it learns.
    is_alone: bool,
    /// Whether a write that bypasses Linux's cache drops the pages that it makes stale.
    drops_stale_pages: AtomicBool,
    proxy: Proxy,
    base: Arc<Base>,
    pub pieces: Pieces,
    handles: Mutex<Handles>,
    /// The version of each changed file that Linux may have pages of.
    cached: Mutex<HashMap<InodeId, u64>>,
    /// The user's files of which the log knows that they have been read, with their lengths.
    read: Mutex<BTreeMap<InodeId, u64>>,
    stubs: Mutex<Stubs>,
    mounts: Mounts,
    links: links::Links,
    programs: SetOnce<Programs>,
    /// By the ids that they have in their sandbox.
    started: watch::Sender<BTreeMap<i32, Rank>>,
    ranks: BTreeSet<Rank>,
    restarts: Restarts,
    /// Pages of a mapping have been written back since this was last cleared.
    has_stored: AtomicBool,
    /// The ranks have been stopped, and no more of their pages are waited for.
    storing_ended: CancellationToken,
    notes: Mutex<BTreeSet<String>>,
    /// Each rank's own copy, if the folder is not mounted.
    copies: BTreeMap<Rank, copies::RankCopy>,
    unread: Mutex<unread::Unread>,
}

impl Folder {
    /// Connects to the site proxy.
    fn start(launcher: &Arc<RankLauncher>, policy: &Policy) -> Result<Arc<Self>> {
        let (spec, directory) = (&launcher.spec, &launcher.spec.work.directory);
        let shared = spec.work.folder.as_ref().context("the job shares no folder")?;
        let mut roots = mount_points(directory, &shared.others());
        // Folders on the node's own path are its operator's, and the site's build is used.
        let lists = ["PATH", "LD_LIBRARY_PATH"].into_iter().flat_map(std::env::var_os);
        let installed =
            Vec::from_iter(lists.flat_map(|list| Vec::from_iter(std::env::split_paths(&list))));
        roots.retain(|(root, _)| {
            directory.starts_with(root)
                || !shared.software.contains(root)
                || !installed.iter().any(|bin| bin.starts_with(root))
        });
        ensure!(
            roots[0].0.parent().is_some(),
            "ranks cannot share `/`: work in a folder of your own"
        );
        // A user may work in a home folder that holds Gridspan's data, or has the same path as one.
        let node = &launcher.node;
        let program = std::env::current_exe()?;
        let libraries = ["", "../lib"].map(|folder| program.with_file_name(folder));
        // A shared file's folder shows nothing else, and would hide the libraries that ranks load.
        let libraries =
            libraries.iter().filter(|_| shared.shares.iter().any(|share| share.is_file));
        let own = policy
            .writable
            .iter()
            .chain([&node.data, &node.host_data, &policy.scratch])
            .chain(libraries);
        let mut kept = Vec::from_iter(own.flat_map(std::fs::canonicalize));
        kept.sort();
        kept.dedup_by(|inner, outer| inner.starts_with(outer));
        kept.retain(|it| roots.iter().any(|root| it.starts_with(&root.0) && *it != root.0));
        kept.retain(|it| !directory.starts_with(it));
        let ranks: u32 = spec.parts.iter().map(|part| part.ranks).sum();
        let folder = Arc::new(Self {
            launcher: Arc::downgrade(launcher),
            is_alone: spec.ranks.len() == ranks as usize,
            drops_stale_pages: AtomicBool::new(false),
            proxy: Proxy::new(launcher.mux.clone()),
            base: base::start(launcher),
            pieces: Pieces::new(launcher.scratch.pieces())?,
            ranks: spec.ranks.keys().copied().collect(),
            roots,
            kept,
            handles: Mutex::default(),
            cached: Mutex::default(),
            read: Mutex::default(),
            links: links::Links::default(),
            stubs: Mutex::default(),
            mounts: Mounts::default(),
            programs: SetOnce::new(),
            started: watch::Sender::default(),
            restarts: Restarts::new(&spec.work.trigger),
            has_stored: AtomicBool::new(false),
            storing_ended: launcher.over.child_token(),
            notes: Mutex::default(),
            unread: Mutex::default(),
            copies: (spec.ranks.keys().filter(|_| shared.is_copied()))
                .map(|&rank| (rank, copies::RankCopy::new(launcher.scratch.directory(rank))))
                .collect(),
        });
        let _ = launcher.folder.set(folder.clone());
        launcher.spawn(proxy::carry(folder.clone()));
        Ok(folder)
    }

    pub fn is_mounted(&self) -> bool {
        self.copies.is_empty()
    }

    /// Starts the sandbox with the folder mounted in it.
    pub async fn mount(launcher: &Arc<RankLauncher>, policy: &mut Policy) -> Result<Sandbox> {
        let folder = Self::start(launcher, policy)?;
        launcher.spawn(folder.clone().publish_regularly());
        for path in &folder.kept {
            folder.make_room_for(path).await;
        }
        if launcher.spec.work.trigger != Trigger::Call {
            folder.show_own_folders(&launcher.spec.work.trigger).await?;
        }
        // The sandbox can count only what it sees.
        policy.readable.push(launcher.scratch.pieces());
        policy.counted.push(launcher.scratch.pieces());
        policy.served = folder.roots.iter().map(|(path, _)| path.clone()).collect();
        policy.kept = folder.kept.clone();
        policy.folder_lock_mark = (!folder.is_alone).then_some(FOLDER_LOCK_MARK);
        let (runtime, ended) = (tokio::runtime::Handle::current(), launcher.over.child_token());
        let (stop, ending) = (launcher.stop.clone(), ended.clone());
        launcher.spawn(async move {
            stop.cancelled().await;
            sleep(KILLING_TIME).await;
            ending.cancel();
        });
        launcher.spawn(folder.clone().end_storing(launcher.clone()));
        let serve = move |devices: Vec<_>, programs| {
            let _ = folder.programs.set(programs);
            let mut roots = folder.roots.iter().zip(devices);
            roots
                .try_for_each(|(root, device)| fuse::serve(&folder, root, device, &runtime, &ended))
        };
        Ok(Sandbox::start_served(policy, serve).await?)
    }

    async fn end_storing(self: Arc<Self>, launcher: Arc<RankLauncher>) {
        launcher.stop.cancelled().await;
        loop {
            self.has_stored.store(false, Relaxed);
            sleep(STORING_TIME).await;
            if !self.has_stored.load(Relaxed) {
                return self.storing_ended.cancel();
            }
            launcher.say(FromRankLauncher::Storing).await;
        }
    }

    /// A rank has been started as the sandbox's process of this id.
    pub fn note_start(&self, rank: Rank, id: i32) {
        self.started.send_modify(|started| _ = started.insert(id, rank));
    }

    /// Returns once the site proxy has all that the ranks have written.
    pub async fn publish_all(&self) {
        for file in self.open_files() {
            file.publish(self, None).await;
        }
        self.proxy.all_recorded().await;
    }

    async fn publish_regularly(self: Arc<Self>) {
        loop {
            sleep(PUBLISH_EVERY).await;
            for file in self.open_files() {
                if !file.publish_if_named(&self).await
                    && let Some(launcher) = self.launcher.upgrade()
                {
                    launcher.spawn(self.clone().publish_between_writes(file));
                }
            }
        }
    }

    fn open_files(&self) -> Vec<Arc<OpenFile>> {
        lock(&self.handles).files()
    }

    fn first_rank(&self) -> Rank {
        *self.ranks.first().expect("a rank launcher has ranks")
    }

    /// The rank to which the thread of this id belongs.
    async fn rank_of(&self, thread: u32) -> Rank {
        let (first, ranks) = (self.first_rank(), self.ranks.len());
        let Some(programs) = self.programs.get().filter(|_| ranks > 1) else { return first };
        let known = self.started.borrow().get(&(thread as i32)).copied();
        let Some(id) = known.is_none().then(|| programs.ancestor_of(thread as i32)).flatten()
        else {
            return known.unwrap_or(first);
        };
        let mut started = self.started.subscribe();
        let _ = timeout(
            START_PATIENCE,
            started.wait_for(|it| it.contains_key(&id) || it.len() == ranks),
        )
        .await;
        started.borrow().get(&id).copied().unwrap_or(first)
    }

    /// Asks the site proxy. If the answer lies in a folder of the user's that has not been listed,
    /// it has that listed and asks again.
    async fn ask(&self, request: impl Fn() -> Request) -> Result<Reply, Refusal> {
        loop {
            let request = request();
            let is_for_name = !matches!(request, Request::Entries { .. });
            match self.proxy.ask(request).await {
                Err(Refusal::Unlisted(folder)) => {
                    self.proxy
                        .ask(Request::Submit(0, Submission::List { folder, is_for_name }))
                        .await?
                }
                answer => return answer,
            };
        }
    }

    /// Sends a change without waiting for its answer. It reaches the site before any later request.
    fn record(&self, rank: Rank, change: Change) {
        drop(self.proxy.ask(Request::Submit(rank, Submission::Record(change))));
    }

    pub fn note_consulted(&self, rank: Rank, found: Consulted) {
        // No longer pattern matches anything.
        if found.pattern.as_os_str().len() <= libc::PATH_MAX as usize {
            self.record(rank, Change::Consulted(found));
        }
    }

    /// A rank reads one of the user's files, which must not change from now on.
    fn note_input(&self, id: InodeId, found: &Found) {
        if lock(&self.read).insert(id, found.original.bytes).is_none() {
            self.record(0, Change::Read(found.path.clone()));
        }
    }

    /// The bytes of a file that has been removed stay for as long as it is open here.
    fn free(self: &Arc<Self>, mut freed: Vec<Freed>) {
        lock(&self.handles).hold_back(&mut freed);
        let folder = self.clone();
        spawn_blocking(move || {
            freed.iter().for_each(|it| folder.pieces.free(it.piece, it.range.clone()))
        });
    }

    /// Says in the job's log why a call has failed.
    fn refuse(&self, errno: Errno, why: &str) -> Errno {
        let mut notes = lock(&self.notes);
        if let Some(launcher) = self.launcher.upgrade()
            && notes.len() < MAX_NOTES
            && notes.insert(why.into())
        {
            let bytes = format!("gridspan: {}: {why}\n", launcher.name(self.first_rank())).into();
            let note = FromRankLauncher::Printed(Stream::Error, bytes);
            launcher.clone().spawn(async move { launcher.say(note).await });
        }
        errno
    }

    fn errno(&self, refusal: Refusal) -> Errno {
        match refusal {
            Refusal::Missing => Errno::ENOENT,
            Refusal::Exists => Errno::EEXIST,
            Refusal::NotFolder => Errno::ENOTDIR,
            Refusal::IsFolder => Errno::EISDIR,
            Refusal::NotEmpty => Errno::ENOTEMPTY,
            Refusal::Loop => Errno::EINVAL,
            Refusal::OtherDevice => Errno::EXDEV,
            Refusal::Deadlock => Errno::EDEADLK,
            Refusal::Locked => Errno::EAGAIN,
            Refusal::Denied(why) if why == gridspan_folder::TOO_LONG => {
                self.refuse(Errno::ENAMETOOLONG, &why)
            }
            Refusal::Denied(_) => Errno::EACCES,
            Refusal::Stale | Refusal::Unlisted(_) => Errno::ESTALE,
            Refusal::ReadOnly => self.refuse(
                Errno::EROFS,
                "ranks can write only in the folder from which mpirun was given: add others \
                 with --share",
            ),
        }
    }

    /// Trouble with this node's disk or links ends the incarnation. The rank only waits for that,
    /// since a program may pass over an error and carry on without its file.
    pub async fn halt<T>(&self, error: io::Error, is_disks: bool) -> T {
        if let Some(launcher) = self.launcher.upgrade() {
            let why =
                format!("{} lost its shared folder: {error}", launcher.name(self.first_rank()));
            match is_disks {
                true => launcher.cordon(why).await,
                false => launcher.say(FromRankLauncher::Lost(why)).await,
            }
        }
        std::future::pending().await
    }
}
