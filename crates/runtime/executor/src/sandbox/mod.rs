//! Runs a user's programs so that they can harm neither the host nor another user, without root.
//!
//! A sandbox is one small process, its subreaper, which is set up once and then starts any
//! number of programs. A start therefore costs no more than it does in a shell.

mod account;
mod cgroup;
mod child;
mod choice;
mod detours;
mod exec;
mod firewall;
mod folder_locks;
mod forbidden;
mod helper;
mod host_mounts;
pub mod huge_files;
mod imports;
mod interests;
mod isolation;
mod landlock;
mod launching;
mod leftovers;
mod listings;
mod mishaps;
mod modes;
mod mounts;
mod outside_signals;
mod pinned;
mod pipelines;
mod protocol;
mod read_only;
mod reaped;
mod removals;
mod root;
mod seccomp;
mod served;
mod shared_memory;
mod shield;
mod signals;
mod spared;
mod subreaper;
mod tcp_listeners;
mod terminal;
mod timers;
mod trace;
mod unheeded;
mod usage;
mod view;
mod wording;

use std::{
    collections::BTreeSet,
    fs, io,
    os::{
        fd::{OwnedFd, RawFd},
        unix::{fs::PermissionsExt, net::UnixStream},
    },
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use gridspan_model::destination::Destination;
use rustix::process::{Pid, WaitId, WaitIdOptions, WaitOptions, waitid, waitpid};
use serde::{Deserialize, Serialize};

pub(crate) use self::mishaps::{Mishaps, ProcessWatch};
use self::{cgroup::Cgroup, firewall::Observers, host_mounts::HostMounts};
pub use self::{
    cgroup::Cgroups,
    child::{Child, SpawnError},
    detours::PathUse,
    firewall::Firewall,
    helper::Helper,
    isolation::Isolation,
    outside_signals::pass_on_ignored_usr1,
    pinned::Pinned,
    protocol::{Command, Ending},
    read_only::write_only_in,
    reaped::Descendant,
    removals::RemovalObserver,
    seccomp::is_available as can_follow_calls,
    served::{FolderServer, HeldFolder, Programs, why_none_is_served},
    shield::can_shield,
    spared::Spared,
    trace::{
        BYTECODE_FOLDER, Found, Reach, Sight, Sighted, Sightings, Stamp, Trace, is_owners_trouble,
        is_software, is_systems,
    },
    usage::{Excess, is_mount},
    view::{TEMPORARY_FOLDERS, View},
};

/// What the programs in a sandbox may do. Of the host's files they have only the system's programs
/// and libraries, and what is listed here. Of two paths that enclose a file, the longer one decides.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    pub isolation: Isolation,
    /// With [`Isolation::None`]: programs cannot change what is `readable`, and have temporary
    /// folders of their own. The rest of the host is as the owner has it. See [`can_shield`].
    pub is_shielded: bool,
    /// Those of the `readable` files of which a shielded sandbox gets a copy that it may change, if
    /// they lie in its temporary folders.
    pub copied: Vec<PathBuf>,
    /// For a host that cannot shield a sandbox: what the owner keeps programs from changing, if
    /// [`Policy::can_spare`].
    pub spared: Option<Spared>,
    /// The sandbox makes its own folder in this one.
    pub scratch: PathBuf,
    /// What stays hidden although it lies in something that is shown.
    pub hidden: Vec<PathBuf>,
    /// Keys that were found in the exports. They are hidden too, unless a link has taken their place.
    pub keys: Vec<PathBuf>,
    pub readable: Vec<PathBuf>,
    /// Those of them in which users keep their own files, and so can reach programs through sockets.
    pub exports: Vec<PathBuf>,
    /// Whether the site lists any others, in which a user may be able to make a socket too.
    pub has_listed_folders: bool,
    /// Folders, and devices.
    pub writable: Vec<PathBuf>,
    /// Those of them that the site lists, and that all its users' sandboxes therefore have.
    pub common: Vec<PathBuf>,
    /// Paths by which other sandboxes are made. Like `hidden` ones, programs cannot move them, nor
    /// anything in a `common` folder that leads to them.
    pub anchored: Vec<PathBuf>,
    /// Whether programs start through the site's wrapper, which may mount an image and enter it.
    pub has_wrapper: bool,
    /// Those of the two lists that a user has named.
    pub pinned: Vec<Pinned>,
    /// A folder that programs see as `/`, with only `readable` and `writable` of the host.
    /// It needs [`Isolation::Namespaces`].
    pub root: Option<PathBuf>,
    /// Folders that the owner serves, with [`Sandbox::start_served`]. None is within another.
    pub served: Vec<PathBuf>,
    /// Serves them, read-only, if the sandbox is made with [`Sandbox::start`].
    pub folder_server: Option<Arc<dyn FolderServer>>,
    /// Folders within those that stay as they would be without them. The owner serves a folder there.
    pub kept: Vec<PathBuf>,
    /// If other nodes serve those folders too, `flock` on one of them is refused unless its third
    /// argument is this mark.
    pub folder_lock_mark: Option<i32>,
    /// Folders to which its temporary folder has a link, under the same name.
    pub temporary_links: Vec<PathBuf>,
    /// The folder of those files on a disk that programs get as descriptors. They may open any file
    /// in it again, as they do by way of `/dev/stdin`, so it must hold nothing of another user's.
    pub streams: Option<PathBuf>,
    /// Folders besides the sandbox's own that count as its scratch space.
    pub counted: Vec<PathBuf>,
    /// What programs may connect to, besides each other.
    pub destinations: Vec<Destination>,
    /// Whether the programs are MPI ranks, whose peers the owner names to the [`Firewall`].
    pub has_ranks: bool,
    /// Whether the files in the working folder are outputs, whose writers must be awaited.
    pub collects_files: bool,
    pub limits: Limits,
    /// If present, Linux enforces the limits too.
    pub cgroups: Option<Cgroups>,
    /// The most that programs write to their owner's files in memory, which a cgroup charges to
    /// them.
    pub output_memory_bytes: u64,
    /// If present, the owner learns which files programs use outside these folders, if the host
    /// lets it.
    pub traced_outside: Option<Vec<PathBuf>>,
    /// Of all that, only their signals are followed, for the judging of their deaths. No call that
    /// names a file is then held up.
    pub traces_only_signals: bool,
    /// The job's software, if it lies in one of those folders. Nothing can change it, so the trace
    /// need not follow each path in it anew.
    pub sealed: Option<PathBuf>,
    /// Even if they are not traced, kernels get a folder's names in the order in which traced ones do.
    pub sorts_names: bool,
    /// Whether the owner learns of processes that crash or miss a program, if the host lets it.
    pub watches_processes: bool,
    /// Hears of each file that programs remove, if [`Policy::reports_removals`].
    pub removal_observer: Option<Arc<dyn RemovalObserver>>,
}

impl Policy {
    /// The files that its programs would see, apart from the sandbox's own folder.
    pub fn view(&self) -> View {
        View::new(self, &Folder(self.scratch.join("sandbox")))
    }

    /// Whether a network namespace can shut programs in, with nothing but a loopback interface.
    fn has_own_network(&self) -> bool {
        self.isolation == Isolation::Namespaces && self.destinations.is_empty() && !self.has_ranks
    }

    /// Whether programs may write in a folder that people use outside the sandbox.
    fn writes_to_host(&self) -> bool {
        !self.common.is_empty() || self.pinned.iter().any(|it| self.writable.contains(&it.path))
    }

    /// Whether Landlock lies over the namespaces. It would forbid the mounts that a wrapper makes.
    fn is_sealed(&self) -> bool {
        self.isolation == Isolation::Namespaces && !self.has_wrapper && landlock::can_seal()
    }

    /// Whether the owner gets the sandbox's own `/dev/pts`, along with its programs' calls.
    fn has_terminals(&self) -> bool {
        self.has_ranks && self.is_sealed() && self.filter().is_some()
    }

    fn has_firewall(&self) -> bool {
        self.has_guard() && !self.has_own_network()
    }

    /// Whether the owner answers some of the programs' calls: those that change who may use a
    /// file or that reach a socket by its path, and those that the firewall judges.
    fn has_guard(&self) -> bool {
        let shows_users_folders = self.has_listed_folders || !self.exports.is_empty();
        self.isolation != Isolation::None
            && (self.writes_to_host() || shows_users_folders || !self.has_own_network())
            && seccomp::is_available(self.isolation)
    }

    /// Whether the owner will learn which files its programs use. Without isolation it could not tell
    /// their inputs from their own files, unless all count as their own, or none does.
    pub fn is_traced(&self) -> bool {
        let can_tell = |own: &Vec<PathBuf>| {
            self.isolation != Isolation::None || own.iter().all(|folder| folder == Path::new("/"))
        };
        (self.traces_only_signals || self.traced_outside.as_ref().is_some_and(can_tell))
            && seccomp::is_available(self.isolation)
    }

    /// Whether this host lets the owner answer the calls by which programs change files.
    pub fn can_spare(&self) -> bool {
        !self.has_wrapper && seccomp::is_available(self.isolation)
    }

    /// Whether no program can remove a file unheard of by the `removal_observer`. Only a guard
    /// refuses the calls that would pass it by.
    pub fn reports_removals(&self) -> bool {
        self.removal_observer.is_some() && self.has_guard()
    }

    fn filter(&self) -> Option<seccomp::Filter> {
        let (guards, traces) = (self.has_guard(), self.is_traced());
        // Under a filter nothing is setuid, which an image's wrapper may need.
        let watches = self.watches_processes
            && !(self.has_wrapper && self.isolation == Isolation::None)
            && seccomp::is_available(self.isolation);
        let filter = seccomp::Filter {
            guards,
            folder_lock_mark: self.folder_lock_mark.filter(|_| guards),
            has_firewall: self.has_firewall(),
            traces,
            traces_paths: traces && !self.traces_only_signals,
            watches,
            sorts_names: watches && (traces || self.sorts_names),
            spares: self.spared.is_some() && self.can_spare(),
            reports_removals: self.reports_removals(),
        };
        (guards || traces || watches || filter.spares).then_some(filter)
    }

    /// Whether a folder that a user names may be made writable. Not if a hidden one lies within,
    /// which could be moved out of hiding, nor if it is one like `/tmp` in which all may write.
    pub fn may_grant(&self, folder: &Path) -> bool {
        const STICKY: u32 = 0o1000;
        let (Ok(about), Ok(folder)) = (folder.metadata(), folder.canonicalize()) else {
            return false;
        };
        let mut hidden = self.hidden.iter().flat_map(fs::canonicalize);
        about.permissions().mode() & STICKY == 0
            && !hidden.any(|it| it.starts_with(&folder) || folder.starts_with(it))
    }
}

/// What all the programs of one sandbox may use together. They are killed if they exceed it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Limits {
    /// Memory that no file on a disk backs, `/dev/shm` and other shared memory included.
    pub memory_bytes: Option<u64>,
    /// Processes and threads.
    pub tasks: Option<u64>,
    pub scratch_bytes: Option<u64>,
}

/// A subreaper process, with its own folder and its own view of the files. Dropping it kills all
/// that runs in it, and removes its folder.
pub struct Sandbox {
    control: UnixStream,
    subreaper: Pid,
    folder: Folder,
    view: View,
    host_mounts: Option<HostMounts>,
    terminals: Option<OwnedFd>,
    firewall: Firewall,
    /// `None` if it is not traced.
    pub trace: Option<Trace>,
    pub(crate) processes: ProcessWatch,
    /// What was in its home and its temporary folder before any program ran.
    furniture: BTreeSet<PathBuf>,
    /// Given back only once its last process has ended.
    pub(crate) gpu_memory: Vec<tokio::sync::OwnedSemaphorePermit>,
    cgroup: Option<Cgroup>,
    /// What the policy's `folder_server` has returned.
    servings: Vec<Box<dyn Send + Sync>>,
}

/// A sandbox's own folder.
#[derive(Clone)]
struct Folder(PathBuf);

impl Folder {
    fn create(policy: &Policy) -> io::Result<Self> {
        let made = tempfile::Builder::new().prefix("sandbox-").tempdir_in(&policy.scratch)?;
        let folder = Self(made.path().canonicalize()?);
        [folder.home(), folder.temporary()].iter().try_for_each(fs::create_dir)?;
        if policy.is_shielded {
            fs::create_dir(folder.cover())?;
        }
        for target in &policy.temporary_links {
            std::os::unix::fs::symlink(
                target,
                folder.temporary().join(target.file_name().unwrap_or_default()),
            )?;
        }
        let _ = made.keep();
        Ok(folder)
    }

    fn home(&self) -> PathBuf {
        self.0.join("home")
    }

    /// Appears as `/tmp`.
    fn temporary(&self) -> PathBuf {
        self.0.join("tmp")
    }

    /// Appears as `/tmp` in a shielded sandbox, whose mount points must not be in its `$TMPDIR`.
    fn cover(&self) -> PathBuf {
        self.0.join("cover")
    }

    /// Is there only if the cover is seen through an overlay, and holds the rest of that.
    fn layers(&self) -> PathBuf {
        self.0.join("layers")
    }

    /// Is there only if the cover's own file system takes no overlay, so that memory stands in for it.
    fn layers_in_memory(&self) -> PathBuf {
        self.layers().join("memory")
    }

    fn temporary_inside(&self, isolation: Isolation) -> PathBuf {
        if isolation == Isolation::Namespaces { "/tmp".into() } else { self.temporary() }
    }

    /// What lies directly in the home and the temporary folders.
    fn entries(&self) -> io::Result<BTreeSet<PathBuf>> {
        let entries = self.home().read_dir()?.chain(self.temporary().read_dir()?);
        let entries = entries.chain(self.cover().read_dir().into_iter().flatten());
        entries.map(|entry| Ok(entry?.path())).collect()
    }

    fn remove(&self) {
        let _ = crate::remove_tree(&self.0);
    }
}

impl Sandbox {
    pub async fn start(policy: &Policy) -> io::Result<Self> {
        // It takes milliseconds, and a node begins one for each slot at once.
        let copy = policy.clone();
        let begin = move || {
            let mut sandbox = Self::begin(&copy)?;
            sandbox.servings = served::hand_to_server(&copy, &sandbox.view, &sandbox.control)?;
            io::Result::Ok(sandbox)
        };
        tokio::task::spawn_blocking(begin).await??.ready(policy).await
    }

    /// `serve` is given the FUSE device of each served folder, and must start to answer on them.
    pub async fn start_served(
        policy: &Policy,
        serve: impl FnOnce(Vec<OwnedFd>, Programs) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let (sandbox, count) = (Self::begin(policy)?, policy.served.len());
        let control = sandbox.control.try_clone()?;
        let serving = move || served::receive(&control, count).and_then(|it| serve(it.0, it.1));
        tokio::task::spawn_blocking(serving).await??;
        sandbox.ready(policy).await
    }

    async fn ready(mut self, policy: &Policy) -> io::Result<Self> {
        self.control.set_nonblocking(true)?;
        let mut control = tokio::net::UnixStream::from_std(self.control.try_clone()?)?;
        readiness(protocol::read(&mut control).await?)?;
        self.furniture = self.folder.entries()?;
        if let Some(filter) = policy.filter() {
            let has_spoken = || match protocol::is_silent(&self.control) {
                true => Err(io::ErrorKind::WouldBlock.into()),
                false => Ok(()),
            };
            control.async_io(tokio::io::Interest::READABLE, has_spoken).await?;
            let mut handed = protocol::receive_descriptors(&self.control).into_iter().flatten();
            let calls = handed.next().ok_or(io::ErrorKind::UnexpectedEof)?;
            self.terminals = handed.next();
            self.trace = filter.traces.then(|| {
                let own = policy.traced_outside.iter().flatten().chain([&policy.scratch]);
                let own = own.flat_map(|it| [Ok(it.clone()), it.canonicalize()]).flatten();
                let own = filter.traces_paths.then(|| own.collect());
                Trace::new(self.view.clone(), own, policy.sealed.clone(), self.host_mounts.take())
            });
            let (view, destinations) = (self.view.clone(), policy.destinations.clone());
            let own = [self.folder.home(), self.folder.temporary()]
                .into_iter()
                .chain(policy.counted.clone());
            let spared = policy.spared.as_ref().map(|spared| spared.for_sandbox(own));
            let observers = Observers {
                trace: self.trace.clone(),
                processes: self.processes.clone(),
                spared,
                removals: policy.removal_observer.clone(),
            };
            self.firewall = Firewall::start(calls, filter, view, destinations, observers)?;
        }
        Ok(self)
    }

    fn start_blocking(policy: &Policy) -> io::Result<Self> {
        let sandbox = Self::begin(policy)?;
        readiness(protocol::read_blocking(&sandbox.control)?).map(|()| sandbox)
    }

    fn begin(policy: &Policy) -> io::Result<Self> {
        if !policy.served.is_empty() && policy.isolation != Isolation::Namespaces {
            return Err(io::Error::other("this host allows no user namespaces"));
        }
        let follows_mounts =
            policy.isolation == Isolation::Namespaces && policy.traced_outside.is_some();
        let host_mounts = follows_mounts.then(HostMounts::now).transpose()?;
        let (control, theirs) = UnixStream::pair()?;
        let folder = Folder::create(policy)?;
        let view = View::new(policy, &folder);
        // The subreaper asks this too, and must find the answer ready.
        policy.filter();
        let cgroup = policy.cgroups.as_ref().map(|it| it.create(policy)).transpose();
        let cgroup = cgroup.inspect_err(|_| folder.remove())?;
        let subreaper = subreaper::fork(policy, &folder, &view, cgroup.as_ref(), theirs)
            .inspect_err(|_| {
                folder.remove();
                cgroup.iter().for_each(Cgroup::remove);
            })?;
        Ok(Self {
            control,
            subreaper,
            folder,
            view,
            host_mounts,
            terminals: None,
            firewall: Firewall::default(),
            trace: None,
            processes: ProcessWatch::default(),
            furniture: BTreeSet::new(),
            gpu_memory: Vec::new(),
            cgroup,
            servings: Vec::new(),
        })
    }

    /// Takes away the files that its programs have left, which costs far less than a new sandbox.
    /// If this fails, the sandbox must not be used again.
    pub(crate) fn clear(&self) -> io::Result<()> {
        let entries = self.folder.entries()?;
        if !entries.is_superset(&self.furniture) {
            return Err(io::ErrorKind::NotFound.into());
        }
        // An overlay would go on showing what is taken from beneath it.
        let is_covered = |left: &PathBuf| left.starts_with(self.folder.cover());
        if entries.difference(&self.furniture).any(is_covered) && self.folder.layers().exists()
            || self.folder.layers_in_memory().exists()
        {
            return Err(io::ErrorKind::Unsupported.into());
        }
        if entries.len() > self.furniture.len() {
            let parent = self.folder.0.with_file_name("");
            let trash = Folder(tempfile::TempDir::with_prefix_in("trash-", parent)?.keep());
            let mut left = entries.difference(&self.furniture).enumerate();
            let moved =
                left.try_for_each(|(place, it)| fs::rename(it, trash.0.join(place.to_string())));
            // Removing a large file takes long.
            thread::Builder::new().spawn(move || trash.remove())?;
            moved?;
        }
        Ok(())
    }

    /// What its running programs have used, with the children that they have waited for.
    pub(crate) fn processor_time(&self) -> Duration {
        usage::descendants_of(self.subreaper).into_iter().filter_map(usage::processor_time).sum()
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        usage::descendants_of(self.subreaper).into_iter().filter_map(usage::memory_bytes).sum()
    }

    /// A test, which blocks, of whether one of its programs may have this file open.
    pub(crate) fn may_have_open(&self, file: fs::Metadata) -> impl FnOnce() -> bool + use<> {
        let subreaper = self.subreaper;
        move || usage::descendants_of(subreaper).into_iter().any(|it| usage::has_open(it, &file))
    }

    pub(crate) fn is_stopped(&self) -> bool {
        usage::are_children_stopped(self.subreaper)
    }

    /// False if somebody has killed its subreaper.
    pub fn is_alive(&self) -> bool {
        protocol::is_silent(&self.control)
    }

    /// Ends all that runs in it, for good. Its folder stays until it is dropped.
    pub fn kill_all(&self) {
        // Closing would not do while a process that is being forked shares the descriptor.
        let _ = self.control.shutdown(std::net::Shutdown::Both);
    }

    /// Blocks until [`Self::kill_all`] has taken effect.
    pub fn wait_until_empty(&self) {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let _ = rustix::io::retry_on_intr(|| waitid(WaitId::Pid(self.subreaper), options));
    }

    /// An empty folder that only this sandbox can see.
    pub fn home(&self) -> PathBuf {
        self.folder.home()
    }

    /// Where its programs find their own folder for temporary files.
    pub fn temporary(&self) -> PathBuf {
        self.folder.temporary_inside(self.view.isolation)
    }

    /// Where the node finds the sandbox's `/dev/shm`, if it has its own.
    pub fn shared_memory(&self) -> Option<PathBuf> {
        let path = format!("/proc/{}/root/dev/shm", self.subreaper.as_raw_nonzero());
        (self.view.isolation == Isolation::Namespaces).then(|| path.into())
    }

    /// Both ends of a new pseudo-terminal, the owner's first. Programs could not open one of the
    /// host's again, as `/dev/stdout`, so it is the sandbox's own if it can be.
    pub fn open_terminal(&self) -> io::Result<(OwnedFd, OwnedFd)> {
        terminal::open(self.terminals.as_ref())
    }

    /// The files as its programs see them. Not valid for a sandbox with a root of its own.
    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn firewall(&self) -> &Firewall {
        &self.firewall
    }

    /// What its programs have used so far. `None` if it is not traced.
    pub(crate) async fn sightings(&self) -> Option<Sightings> {
        self.reveal_interruption().await;
        self.trace.as_ref().map(Trace::sightings)
    }

    /// An interrupted call shows in the trace only when the next one arrives, so this has one made.
    pub async fn reveal_interruption(&self) {
        if self.trace.as_ref().is_some_and(Trace::is_interruptible) {
            let mut nothing = Command::new("nothing", "/");
            let _ = self.launch(nothing.env("PATH", "/proc"), &[]).await;
        }
    }

    /// The program gets each of `descriptors` under the number beside it, and no other.
    pub async fn spawn(
        &self,
        command: &Command,
        descriptors: &[(RawFd, OwnedFd)],
    ) -> Result<Child, SpawnError> {
        if let Some(trace) = self.trace.clone().filter(Trace::has_paths) {
            let command = command.clone();
            let noting = tokio::task::spawn_blocking(move || trace.note_command(&command));
            noting.await.map_err(io::Error::from)?;
        }
        self.launch(command, descriptors).await
    }

    async fn launch(
        &self,
        command: &Command,
        descriptors: &[(RawFd, OwnedFd)],
    ) -> Result<Child, SpawnError> {
        // A program file that has just been written gives `ETXTBSY` until processes forked
        // meanwhile have closed it.
        let mut retries = 0..100;
        loop {
            self.trace.iter().for_each(|it| it.set_launching(true));
            let spawned =
                Child::spawn(&self.control, self.cgroup.clone(), command, descriptors).await;
            self.trace.iter().for_each(|it| it.set_launching(false));
            match spawned {
                Err(SpawnError::Program(error))
                    if error.raw_os_error() == Some(libc::ETXTBSY) && retries.next().is_some() =>
                {
                    tokio::time::sleep(Duration::from_millis(10)).await
                }
                outcome => return outcome,
            }
        }
    }
}

fn readiness(report: Result<(), String>) -> io::Result<()> {
    report.map_err(|why| io::Error::other(format!("cannot make a sandbox: {why}")))
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        self.kill_all();
        let (subreaper, folder, cgroup) = (self.subreaper, self.folder.clone(), self.cgroup.take());
        let gpu_memory = std::mem::take(&mut self.gpu_memory);
        let _ = thread::Builder::new().spawn(move || {
            let _ = rustix::io::retry_on_intr(|| waitpid(Some(subreaper), WaitOptions::empty()));
            drop(gpu_memory);
            folder.remove();
            cgroup.iter().for_each(Cgroup::remove);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sandbox_with_a_listed_folder_has_a_guard() {
        let isolation = Isolation::Namespaces;
        let has_guard = |has_listed_folders| {
            Policy { isolation, has_listed_folders, ..Policy::default() }.has_guard()
        };
        assert_eq!([false, true].map(has_guard), [false, true]);
    }
}
