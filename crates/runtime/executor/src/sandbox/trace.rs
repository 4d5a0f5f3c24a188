//! Learns which of the host's files a sandbox's programs read, or look for and do not find.
//!
//! Linux holds up each call that names a file until the sandbox's owner has noted what is at that
//! path. So if the same is there afterwards, the program has seen nothing else. This is no guard: a
//! program that wants to can hide what it reads, and so spoil only its own user's result.

use std::{
    collections::{HashMap, HashSet},
    ffi::{OsStr, OsString},
    io::Read,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::SystemTime,
};

use libc::{c_int, c_long};
use rustix::{io::Errno, process::Pid};
use tokio::sync::Notify;

use super::{
    Command, Isolation, View, exec, imports::Imports, modes, seccomp::Call, timers::Timers,
    view::Access,
};

/// Bounds the owner's memory. Programs that use more paths count as untraced.
const MOST_PATHS: usize = 100_000;

/// Bounds what a chunk costs whose kernel looks at a few files of a survey's folder.
const MOST_DATED: usize = 1000;

/// What describes the host, its accounts or its network, and changes by itself.
const NEVER_INPUT: [&str; 17] = [
    "/proc",
    "/sys",
    "/dev",
    "/run/nscd",
    "/run/systemd",
    "/run/nvidia-persistenced",
    "/var/lib/sss",
    "/etc/passwd",
    "/etc/group",
    "/etc/shadow",
    "/etc/hosts",
    "/etc/hostname",
    "/etc/resolv.conf",
    "/etc/nsswitch.conf",
    "/etc/machine-id",
    "/etc/mtab",
    "/etc/slurm",
];

/// Python keeps bytecode here, and uses it only while its source is unchanged.
pub const BYTECODE_FOLDER: &str = "__pycache__";

/// The signals that programs send themselves and each other, and then go on from.
pub(super) const OWN_SIGNALS: [c_int; 5] =
    [libc::SIGALRM, libc::SIGVTALRM, libc::SIGPROF, libc::SIGUSR1, libc::SIGUSR2];

/// So are all from this one on, which is the first real-time signal that the C library leaves them.
pub(super) const FIRST_REAL_TIME_SIGNAL: c_int = 34;

/// The calls that send a signal, and which argument says which.
pub(super) const SIGNAL_CALLS: &[(c_long, u8)] =
    &[(libc::SYS_kill, 1), (libc::SYS_tgkill, 2), (libc::SYS_rt_sigqueueinfo, 1)];

const SHELLS: [&str; 7] = ["sh", "ash", "dash", "bash", "ksh", "zsh", "busybox"];

/// What a call does with a path.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Act {
    Looks,
    /// The same, unless this argument has `AT_EMPTY_PATH`.
    LooksUnlessEmpty(u8),
    /// With the flags in this argument.
    Opens(u8),
    Runs,
    /// The program goes on from where the path's links lead, and so no longer names them.
    Resolves,
    Writes,
    /// It moves, replaces or removes the name itself, and follows no link there.
    Names,
    /// The same, unless this argument has `RENAME_NOREPLACE`.
    NamesOrMakes(u8),
    /// It makes the name, and fails if that is there.
    Makes,
    /// The same, for a link to the path in the first argument.
    MakesLink,
    /// It gives the file another name, by which the program may then read it.
    Shares,
}

/// The calls that name a file: which argument has the folder that its path starts from, and which
/// the path.
pub(super) const CALLS: &[(c_long, Option<u8>, u8, Act)] = &[
    (libc::SYS_openat, Some(0), 1, Act::Opens(2)),
    (libc::SYS_newfstatat, Some(0), 1, Act::LooksUnlessEmpty(3)),
    (libc::SYS_statx, Some(0), 1, Act::LooksUnlessEmpty(2)),
    (libc::SYS_faccessat, Some(0), 1, Act::Looks),
    (libc::SYS_faccessat2, Some(0), 1, Act::Looks),
    (libc::SYS_chdir, None, 0, Act::Looks),
    (libc::SYS_chdir, None, 0, Act::Resolves),
    (libc::SYS_readlinkat, Some(0), 1, Act::Resolves),
    (libc::SYS_execve, None, 0, Act::Runs),
    (libc::SYS_execveat, Some(0), 1, Act::Runs),
    (libc::SYS_truncate, None, 0, Act::Writes),
    (libc::SYS_mkdirat, Some(0), 1, Act::Makes),
    (libc::SYS_mknodat, Some(0), 1, Act::Makes),
    (libc::SYS_unlinkat, Some(0), 1, Act::Names),
    (libc::SYS_symlinkat, Some(1), 2, Act::MakesLink),
    (libc::SYS_linkat, Some(0), 1, Act::Shares),
    (libc::SYS_linkat, Some(2), 3, Act::Makes),
    (libc::SYS_renameat, Some(0), 1, Act::Names),
    (libc::SYS_renameat, Some(2), 3, Act::Names),
    (libc::SYS_renameat2, Some(0), 1, Act::Names),
    (libc::SYS_renameat2, Some(2), 3, Act::NamesOrMakes(4)),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_open, None, 0, Act::Opens(1)),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_stat, None, 0, Act::Looks),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_lstat, None, 0, Act::Looks),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_access, None, 0, Act::Looks),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_readlink, None, 0, Act::Resolves),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_creat, None, 0, Act::Writes),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_mkdir, None, 0, Act::Makes),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rmdir, None, 0, Act::Names),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_unlink, None, 0, Act::Names),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_symlink, None, 1, Act::MakesLink),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_link, None, 0, Act::Shares),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_link, None, 1, Act::Makes),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rename, None, 0, Act::Names),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rename, None, 1, Act::Names),
];

/// The calls that start a timer, whose signal may then interrupt a call that is being held up.
pub(super) const TIMER_CALLS: &[c_long] = &[
    libc::SYS_setitimer,
    libc::SYS_timer_create,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_alarm,
];

/// What is at a path, as far as can be told without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Found {
    Nothing,
    Folder(Stamp),
    /// With the digest of what it says.
    Link([u8; 32]),
    /// The digest of a folder's names, in the order in which its entries were written.
    Order([u8; 32]),
    File {
        bytes: u64,
        stamp: Stamp,
    },
}

/// Moves whenever a file is written or replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stamp {
    inode: (u64, u64),
    /// In seconds and nanoseconds since 1970.
    pub written_at: (i64, i64),
    pub changed_at: (i64, i64),
}

/// A path outside the job that a program has used.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sighted {
    pub path: Arc<Path>,
    pub sight: Sight,
    /// Whether it lies where programs may write.
    pub is_writable: bool,
}

/// What a program has learnt of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Sight {
    /// Whether anything is there, and how large it is.
    Looked,
    Opened,
    /// The same, of a large file whose every byte is to be compared too.
    OpenedWhole,
    /// Which modules a folder holds.
    Searched,
    /// Where the link at that path leads.
    Followed,
    /// Which of a folder's entries is the newer, or whether a file has been changed at all.
    Dated,
}

impl Found {
    /// Whether these are files of one size, or else of one kind.
    pub fn is_as_large_as(self, other: Self) -> bool {
        match (self, other) {
            (Self::File { bytes, .. }, Self::File { bytes: others, .. }) => bytes == others,
            _ => std::mem::discriminant(&self) == std::mem::discriminant(&other),
        }
    }

    pub fn stamp(self) -> Option<Stamp> {
        match self {
            Self::Folder(stamp) | Self::File { stamp, .. } => Some(stamp),
            Self::Nothing | Self::Link(_) | Self::Order(_) => None,
        }
    }
}

impl Sighted {
    /// As much of what is there now as the program would learn. It blocks.
    pub fn find(&self) -> Found {
        if self.sight == Sight::Followed {
            let target = self.path.read_link().map(|it| blake3::hash(it.as_os_str().as_bytes()));
            return target.map_or(Found::Nothing, |it| Found::Link(it.into()));
        }
        let is_opened = self.sight != Sight::Looked;
        let Ok(about) = self.path.metadata() else { return Found::Nothing };
        if self.sight == Sight::Dated && about.is_dir() {
            return Found::Order(order_in(&self.path));
        }
        let stamp = Stamp {
            inode: (about.dev(), about.ino()),
            written_at: (about.mtime(), about.mtime_nsec()),
            changed_at: (about.ctime(), about.ctime_nsec()),
        };
        let stamp = if is_opened { stamp } else { Stamp::default() };
        // Where programs may write, empty files and folders come and go as locks and signals.
        if about.is_dir() && (is_opened || !self.is_writable) {
            Found::Folder(stamp)
        } else if about.is_file() && (about.len() > 0 || !self.is_writable) {
            Found::File { bytes: about.len(), stamp }
        } else {
            Found::Nothing
        }
    }
}

fn order_in(folder: &Path) -> [u8; 32] {
    let entries = folder.read_dir().into_iter().flatten().flatten().take(MOST_DATED + 1);
    let mut entries = Vec::from_iter(entries);
    if entries.len() > MOST_DATED {
        entries.clear();
    }
    entries.retain(|it| it.file_name() != BYTECODE_FOLDER);
    entries.sort_by_cached_key(|it| {
        (it.metadata().and_then(|about| about.modified()).ok(), it.file_name())
    });
    let mut hasher = blake3::Hasher::new();
    entries.iter().for_each(|it| _ = hasher.update(it.file_name().as_bytes()).update(b"/"));
    hasher.finalize().into()
}

/// Tells a file from one that has taken its place, which may have been given the same inode.
type Identity = (u64, Option<SystemTime>);

fn identity_of(path: &Path) -> Option<Identity> {
    path.metadata().ok().map(|it| (it.ino(), it.created().ok()))
}

/// The paths outside it that a job's programs on one node have written to.
#[derive(Default)]
pub struct Writes {
    paths: Mutex<WrittenPaths>,
    has_news: Notify,
    listings: Mutex<Listings>,
}

/// The names that writable folders had, as a program first listed them.
#[derive(Default)]
struct Listings {
    folders: HashMap<Arc<Path>, Option<Arc<HashSet<OsString>>>>,
    names: usize,
}

/// `None` if the folder cannot be listed, or has too many. It blocks.
pub fn names_in(folder: &Path) -> Option<HashSet<OsString>> {
    let entries = folder.read_dir().ok()?.take(MOST_PATHS + 1);
    let names = entries.map(|it| Some(it.ok()?.file_name())).collect::<Option<HashSet<_>>>();
    names.filter(|it| it.len() <= MOST_PATHS)
}

/// What programs have done at a path.
#[derive(Clone, Copy)]
pub enum Change {
    Written,
    /// They may have made or removed names in this folder, or below it.
    Filled,
}

#[derive(Clone, Default)]
struct WrittenPaths {
    certain: HashSet<Arc<Path>>,
    /// Opened for both reading and writing, as Fortran opens its input too. Each with the file that
    /// was there at first.
    possible: HashMap<Arc<Path>, Option<Identity>>,
    filled: HashSet<Arc<Path>>,
    news: Vec<(Change, Arc<Path>)>,
}

impl Writes {
    /// Whether a program has written the file, or has moved a folder around it into place.
    pub fn has(&self, path: &Path) -> bool {
        let written = &self.paths.lock().unwrap().certain;
        !written.is_empty() && path.ancestors().any(|it| written.contains(it))
    }

    /// No write through a descriptor puts another file in the place of the opened one. It blocks.
    pub fn may_have(&self, path: &Path) -> bool {
        let opened = self.paths.lock().unwrap().possible.get(path).copied();
        self.has(path) || opened.is_some_and(|it| it.is_none() || it == identity_of(path))
    }

    /// Whether the names in this folder may be the programs' own doing.
    pub fn has_filled(&self, folder: &Path) -> bool {
        self.paths.lock().unwrap().filled.contains(folder)
    }

    /// What was in this writable folder, as one of the programs first listed it.
    pub fn first_names(&self, folder: &Path) -> Option<Arc<HashSet<OsString>>> {
        self.listings.lock().unwrap().folders.get(folder)?.clone()
    }

    fn list(&self, folder: &Arc<Path>) {
        let is_due = |it: &Listings| it.names < MOST_PATHS && !it.folders.contains_key(folder);
        if is_due(&self.listings.lock().unwrap()) {
            let names = names_in(folder).map(Arc::new);
            let listings = &mut *self.listings.lock().unwrap();
            listings.names += 1 + names.as_ref().map_or(0, |it| it.len());
            listings.folders.entry(folder.clone()).or_insert(names);
        }
    }

    /// Waits for changes that no earlier call has returned. There may be none.
    pub async fn news(&self) -> Vec<(Change, Arc<Path>)> {
        self.has_news.notified().await;
        std::mem::take(&mut self.paths.lock().unwrap().news)
    }

    fn add(&self, path: Arc<Path>) {
        let all = &mut *self.paths.lock().unwrap();
        if all.certain.len() < 10 * MOST_PATHS && all.certain.insert(path.clone()) {
            all.news.push((Change::Written, path));
            self.has_news.notify_one();
        }
    }

    fn add_possible(&self, path: Arc<Path>, file: Option<Identity>) {
        let possible = &mut self.paths.lock().unwrap().possible;
        if possible.len() < 10 * MOST_PATHS {
            possible.entry(path).or_insert(file);
        }
    }

    fn fill(&self, folder: &Path) {
        let all = &mut *self.paths.lock().unwrap();
        for folder in folder.ancestors() {
            if all.filled.len() >= 10 * MOST_PATHS || all.filled.contains(folder) {
                break;
            }
            all.filled.insert(folder.into());
            all.news.push((Change::Filled, folder.into()));
            self.has_news.notify_one();
        }
    }
}

/// What a kernel had used by the end of one chunk.
#[derive(Default)]
pub struct Sightings {
    /// Each with what was there before the kernel's first use of it.
    pub paths: Vec<(Sighted, Found)>,
    /// Those that a warm kernel has used only in its earlier jobs.
    pub inherited: HashSet<Sighted>,
    /// Whether the kernel can have used nothing else.
    pub is_complete: bool,
    /// The tracing may have made one of the kernel's calls fail, so neither its output nor its
    /// failure counts. It must be run without.
    pub is_disturbed: bool,
    /// The kernel was not traced, so it may have written any of the paths itself.
    pub is_guess: bool,
    restamped: HashMap<Sighted, Restamp>,
    origin: Option<(Trace, u64)>,
}

/// How a program has moved the stamp of a file that it reads, without writing to it.
#[derive(Clone, Copy, PartialEq)]
enum Restamp {
    Linked,
    Touched,
}

impl Sightings {
    pub fn guessed(paths: Vec<(Sighted, Found)>) -> Self {
        Self { paths, is_guess: true, ..Self::default() }
    }

    /// Adds those of the `named` files, as they were before the kernel began, that it has used in
    /// any way. It may have reached one by another name, or have compared only its time. It blocks.
    pub fn add_named(&mut self, named: Self) {
        for (sighted, then) in named.paths {
            let is_use =
                |(seen, found): &(Sighted, Found)| seen.path == sighted.path || *found == then;
            let is_used = !self.is_complete
                || self.paths.iter().any(is_use)
                || !sighted.is_writable && sighted.find() != then;
            let is_new = self.paths.iter().all(|(seen, _)| *seen != sighted);
            if matches!(then, Found::File { .. }) && is_used && is_new {
                self.paths.push((sighted, then));
            }
        }
    }

    /// Otherwise a kernel that links or touches its shot would never find it as it was. It blocks.
    pub fn allow_for_own_stamps(&mut self) {
        for (sighted, then) in self.paths.iter_mut().filter(|_| !self.restamped.is_empty()) {
            let Some(&how) = self.restamped.get(sighted) else { continue };
            let now = sighted.find();
            let is_same = |(before, after): (Stamp, Stamp)| {
                before.inode == after.inode
                    && (how == Restamp::Touched || before.written_at == after.written_at)
            };
            if now.is_as_large_as(*then) && then.stamp().zip(now.stamp()).is_some_and(is_same) {
                *then = now;
            }
        }
    }

    /// Whether the kernel has used a folder that the host has replaced since its sandbox began. It
    /// may then have read other bytes than the host has at those paths. It blocks.
    pub fn are_outdated(&self) -> bool {
        let Some((trace, _)) = &self.origin else { return false };
        let is_replaced = |it: &Shown| it.is_used.load(Relaxed) && inode_at(&it.path) != it.inode;
        trace.0.is_outdated.fetch_or(trace.0.shown.iter().any(is_replaced), Relaxed);
        trace.is_outdated()
    }

    /// A long-lived kernel's later chunks need not list the same software again.
    pub fn settle(&self) {
        if let Some((trace, clock)) = &self.origin {
            let notes = &mut trace.0.notes.lock().unwrap();
            notes.settled_at = notes.settled_at.max(*clock);
        }
    }
}

/// The notes on one sandbox.
#[derive(Clone)]
pub(crate) struct Trace(Arc<Shared>);

struct Shared {
    view: View,
    /// The folders that hold jobs' own files.
    own: Vec<PathBuf>,
    /// The host's folders and links that the sandbox shows, which stay as they were when it began.
    shown: Vec<Shown>,
    is_outdated: AtomicBool,
    notes: Mutex<Notes>,
}

struct Shown {
    path: PathBuf,
    inode: Option<(u64, u64)>,
    is_used: AtomicBool,
}

fn inode_at(path: &Path) -> Option<(u64, u64)> {
    path.symlink_metadata().ok().map(|it| (it.dev(), it.ino()))
}

#[derive(Default)]
struct Notes {
    seen: HashMap<Sighted, Note>,
    restamped: HashMap<Sighted, Restamp>,
    /// The first file that programs have looked at, in each folder that they have listed.
    first_looks: HashMap<Arc<Path>, Arc<Path>>,
    /// Where the paths lead that programs cannot redirect.
    places: HashMap<PathBuf, Option<Place>>,
    writes: Arc<Writes>,
    /// Counts the uses of paths.
    clock: u64,
    settled_at: u64,
    is_launching: bool,
    has_missed_some: bool,
    imports: Imports,
    timers: Timers,
    /// A program has sent a signal.
    has_signals: bool,
    /// Such a signal has a handler, after which an interrupted call is not made again.
    has_interrupting_handler: bool,
    is_disturbed: bool,
}

struct Note {
    found: Found,
    used_at: u64,
    /// Data may be kept open and read on. Software is read once.
    may_stay_open: bool,
    is_inherited: bool,
}

#[derive(Clone)]
struct Place {
    /// With its links, so that one which is pointed elsewhere is noticed.
    named: Arc<Path>,
    real: Arc<Path>,
    is_writable: bool,
}

impl Trace {
    pub(super) fn new(view: View, own: Vec<PathBuf>) -> Self {
        let is_hosts = |(path, access): &&(PathBuf, Access)| {
            matches!(access, Access::Link | Access::Readable | Access::Writable)
                && may_be_input(path, &view)
                && !own.iter().any(|folder| path.starts_with(folder))
        };
        let show = |(path, _): &(PathBuf, Access)| Shown {
            path: path.clone(),
            inode: inode_at(path),
            is_used: AtomicBool::default(),
        };
        let shown = view.rules.iter().filter(is_hosts).map(show).collect();
        let (is_outdated, notes) = Default::default();
        Self(Arc::new(Shared { view, own, shown, is_outdated, notes }))
    }

    /// Whether the sandbox has been found to show what the host has since replaced.
    pub(crate) fn is_outdated(&self) -> bool {
        self.0.is_outdated.load(Relaxed)
    }

    fn notes(&self) -> std::sync::MutexGuard<'_, Notes> {
        self.0.notes.lock().unwrap()
    }

    /// For a kernel that is about to start.
    pub(crate) fn restart(&self, writes: Arc<Writes>) {
        let notes = &mut *self.notes();
        let (places, clock) = (std::mem::take(&mut notes.places), notes.clock);
        *notes = Notes { places, clock, writes, ..Notes::default() };
    }

    /// For a kernel that goes on to another job, which has yet to hear of all that it has used.
    pub(crate) fn pass_on(&self, writes: Arc<Writes>) {
        let notes = &mut *self.notes();
        let earlier = std::mem::replace(&mut notes.writes, writes);
        let WrittenPaths { certain, possible, filled, .. } = earlier.paths.lock().unwrap().clone();
        filled.iter().for_each(|folder| notes.writes.fill(folder));
        certain.into_iter().for_each(|path| notes.writes.add(path));
        possible.into_iter().for_each(|(path, file)| notes.writes.add_possible(path, file));
        notes.clock += 1;
        for note in notes.seen.values_mut() {
            note.used_at = notes.clock;
            note.is_inherited = true;
        }
    }

    /// Whether a kernel that started now would find all that this one has. It blocks.
    pub(crate) fn is_current(&self) -> bool {
        let notes = self.notes();
        let (writes, is_whole) = (notes.writes.clone(), !notes.has_missed_some);
        let seen = Vec::from_iter(notes.seen.iter().map(|(it, note)| (it.clone(), note.found)));
        drop(notes);
        is_whole && seen.iter().all(|(it, found)| writes.has(&it.path) || it.find() == *found)
    }

    pub(crate) fn sightings(&self) -> Sightings {
        let notes = self.notes();
        let is_due = |note: &Note| note.used_at > notes.settled_at || note.may_stay_open;
        let due = notes.seen.iter().filter(|(_, note)| is_due(note));
        Sightings {
            inherited: due.clone().filter(|it| it.1.is_inherited).map(|it| it.0.clone()).collect(),
            paths: due.map(|(sighted, note)| (sighted.clone(), note.found)).collect(),
            is_complete: !notes.has_missed_some,
            is_disturbed: notes.is_disturbed,
            is_guess: false,
            restamped: notes.restamped.clone(),
            origin: Some((self.clone(), notes.clock)),
        }
    }

    /// Whether a signal can make a call fail while it is held up.
    pub(super) fn is_interruptible(&self) -> bool {
        let notes = self.notes();
        (notes.has_signals || notes.timers.may_interrupt()) && notes.has_interrupting_handler
    }

    /// A call has ended before it was answered.
    pub(super) fn note_interruption(&self) {
        if self.is_interruptible() {
            self.notes().is_disturbed = true;
        }
    }

    /// The owner may not read the subreaper's memory, from which a program is started.
    pub(super) fn note_command(&self, command: &Command) {
        for place in exec::places_of(command) {
            self.note_program(&place, 0);
            if self.0.view.resolve(&place).is_ok_and(|it| it.is_file()) {
                break;
            }
        }
    }

    pub(super) fn set_launching(&self, is_launching: bool) {
        self.notes().is_launching = is_launching;
    }

    /// Notes the call. False if it is one for the sandbox's guard to answer.
    pub(super) fn lets_pass(&self, call: &Call, has_guard: bool) -> bool {
        if !call.is_native {
            // Every call of a 32-bit program is held up, and so could be interrupted.
            self.notes().is_disturbed = true;
            return !has_guard;
        }
        let is_traced = self.observe(call);
        if !is_traced && !has_guard {
            self.notes().has_missed_some = true;
        }
        !has_guard || (is_traced && !modes::creates_set_id_file(call))
    }

    /// Returns whether the call is one of those that are traced.
    fn observe(&self, call: &Call) -> bool {
        if call.number == libc::SYS_rt_sigaction {
            self.observe_handler(call);
            return true;
        } else if TIMER_CALLS.contains(&call.number) {
            self.notes().timers.note_timer(call.thread);
            return true;
        } else if SIGNAL_CALLS.iter().any(|it| it.0 == call.number) {
            self.notes().has_signals = true;
            return true;
        }
        let mut rows = CALLS.iter().filter(|row| row.0 == call.number).peekable();
        let is_traced = rows.peek().is_some();
        for &(_, folder, path, act) in rows {
            let argument = |place: u8| call.arguments[usize::from(place)];
            let folder = folder.map_or(libc::AT_FDCWD, |place| argument(place) as c_int);
            match (call.full_path(folder, argument(path)), act) {
                (Ok(path), Act::Opens(flags)) => {
                    self.note_opening(call.thread, &path, argument(flags) as c_int)
                }
                (Ok(path), Act::Runs) => self.note_program(&path, 0),
                (Ok(path), Act::Writes) => {
                    self.note_creating(&path);
                    self.note_writing(&path, true);
                }
                (Ok(path), Act::Names) => self.note_naming(&path, true),
                (Ok(path), Act::NamesOrMakes(flags)) => {
                    self.note_naming(&path, argument(flags) as u32 & libc::RENAME_NOREPLACE == 0);
                }
                (Ok(path), Act::MakesLink) if path.starts_with("/dev/shm") => {
                    self.note_unseen_link(&call.path(argument(0)).unwrap_or_default());
                    self.note_naming(&path, false);
                }
                (Ok(path), Act::Makes | Act::MakesLink) => self.note_naming(&path, false),
                (Ok(path), Act::Shares) => {
                    self.note(&path, Sight::Opened);
                    self.note_restamping(&path, Restamp::Linked);
                }
                (Ok(path), Act::Resolves) => self.note_links(&path),
                (Ok(path), _) => {
                    self.notes().imports.note_look(call.thread, &path);
                    self.note(&path, Sight::Looked);
                }
                (Err(Errno::PERM | Errno::ACCESS), _) => {
                    let notes = &mut self.notes();
                    notes.has_missed_some |= !notes.is_launching;
                }
                // The call itself will fail.
                (Err(_), _) => {}
            }
        }
        is_traced
    }

    /// A signal ends the wait of a call that is held up. The call is then made again if the handler
    /// has `SA_RESTART`, and fails otherwise. Shells do not ask for that with `SIGCHLD`, which they
    /// get all the time, so it is added for them: `sigsuspend`, `poll` and sleeps are still interrupted.
    /// Another program may need its `read` to be interrupted.
    fn observe_handler(&self, call: &Call) {
        let [signal, address, ..] = call.arguments;
        let mut words = [[0; 8]; 2];
        if call.read(address, words.as_flattened_mut()).is_err() {
            return;
        }
        let [handler, flags] = words.map(u64::from_ne_bytes);
        let restarting = flags | libc::SA_RESTART as u64;
        if handler <= libc::SIG_IGN as u64 {
            return;
        }
        if signal as c_int != libc::SIGCHLD {
            self.notes().timers.note_handler(call.thread, signal as c_int, flags == restarting);
        }
        if flags == restarting {
            return;
        }
        if signal as c_int != libc::SIGCHLD {
            self.notes().has_interrupting_handler = true;
        } else if !is_from_shell(call)
            || call.write(address + 8, &restarting.to_ne_bytes()) == Err(Errno::FAULT)
        {
            let notes = &mut *self.notes();
            (notes.has_signals, notes.has_interrupting_handler) = (true, true);
        }
    }

    fn note_opening(&self, thread: Pid, path: &Path, flags: c_int) {
        const TOUCHES: c_int = libc::O_CREAT | libc::O_NOCTTY | libc::O_NONBLOCK;
        let replaces = flags & (libc::O_TRUNC | libc::O_APPEND | libc::O_EXCL) != 0;
        if flags & libc::O_DIRECTORY != 0 {
            self.note_links(path);
            if self.notes().imports.is_search(thread, path) {
                return self.note(path, Sight::Searched);
            }
        }
        if flags & libc::O_CREAT != 0 {
            self.note_creating(path);
        }
        match flags & libc::O_ACCMODE {
            _ if flags & libc::O_PATH != 0 => self.note(path, Sight::Looked),
            _ if flags & libc::O_TMPFILE == libc::O_TMPFILE => {}
            // `touch` writes no bytes.
            libc::O_WRONLY if flags & TOUCHES == TOUCHES && !replaces => {
                self.note_restamping(path, Restamp::Touched);
            }
            libc::O_RDONLY => self.note(path, Sight::Opened),
            libc::O_RDWR if !replaces => {
                self.note_writing(path, false);
                self.note(path, Sight::Opened);
            }
            _ => self.note_writing(path, true),
        }
    }

    /// Linux opens a script's interpreter without a call.
    fn note_program(&self, path: &Path, depth: usize) {
        const MOST_INTERPRETERS: usize = 4;
        self.note(path, Sight::Opened);
        let mut start = [0; 256];
        let read = self.0.view.open(path).and_then(|mut file| file.read(&mut start));
        let line = start[..read.unwrap_or(0)].strip_prefix(b"#!").unwrap_or_default();
        let word = line.trim_ascii_start().split(u8::is_ascii_whitespace).next();
        let interpreter = Path::new(OsStr::from_bytes(word.unwrap_or_default()));
        if interpreter.is_absolute() && depth < MOST_INTERPRETERS {
            self.note_program(interpreter, depth + 1);
        }
    }

    fn note_writing(&self, path: &Path, is_certain: bool) {
        // `mv` first tries to put its file in the place of the folder that is to hold it.
        if let Some(place) = self.place_of(path).filter(|it| it.is_writable && !it.real.is_dir()) {
            let writes = self.notes().writes.clone();
            for path in [place.named, place.real.clone()] {
                match is_certain {
                    true => writes.add(path),
                    false => writes.add_possible(path, identity_of(&place.real)),
                }
            }
        }
    }

    fn note_restamping(&self, path: &Path, how: Restamp) {
        let Some(place) = self.place_of(path).filter(|it| it.is_writable) else { return };
        let sighted = Sighted { path: place.named, sight: Sight::Opened, is_writable: true };
        let then = self.notes().seen.get(&sighted).map(|note| note.found);
        // A touch would hide that the file has been written since the program read it.
        if then.is_some_and(|then| how == Restamp::Linked || then == sighted.find()) {
            self.notes().restamped.insert(sighted, how);
        }
    }

    fn note_creating(&self, path: &Path) {
        if let Some(place) = self.place_of(path).filter(|it| it.is_writable && !it.real.exists()) {
            let writes = self.notes().writes.clone();
            [place.named, place.real]
                .iter()
                .flat_map(|it| it.parent())
                .for_each(|it| writes.fill(it));
        }
    }

    /// For a link to `target` in the sandbox's own memory, through which the owner cannot follow paths.
    fn note_unseen_link(&self, target: &Path) {
        match self.place_of(target).filter(|_| target.is_absolute()) {
            Some(place) if place.real.is_dir() => self.notes().has_missed_some = true,
            Some(_) => self.note(target, Sight::Opened),
            None => {}
        }
    }

    fn note_naming(&self, path: &Path, may_replace: bool) {
        let (Some(folder), Some(name)) = (path.parent(), path.file_name()) else { return };
        let Some(folder) = self.place_of(folder) else { return };
        let (named, real) = (folder.named.join(name), folder.real.join(name));
        if !self.0.view.may_write(&real) {
            return;
        }
        let writes = self.notes().writes.clone();
        // `mv` first tries to put its file in the place of the folder that is to hold it, and
        // `mkdir -p` to make those that are there.
        let stays = real.symlink_metadata().is_ok_and(|it| it.is_dir() || !may_replace);
        for path in [named, real] {
            writes.fill(&path);
            if !stays {
                writes.add(path.into());
            }
        }
    }

    fn note(&self, spelt: &Path, sight: Sight) {
        let Some(Place { named, real, is_writable }) = self.place_of(spelt) else { return };
        let writes = self.notes().writes.clone();
        // A link that the kernel has made may be gone by the end, and what it led to is the input.
        let path = if writes.has(&named) && !writes.has(&real) { real.clone() } else { named };
        if is_writable && writes.has(&real) {
            return writes.add(path);
        }
        if *path != *spelt {
            self.note_links(spelt);
        }
        // Python only looks at a module's source, if it has the bytecode.
        let is_source = sight == Sight::Looked && path.extension().is_some_and(|it| it == "py");
        let sight = if is_source { Sight::Opened } else { sight };
        if sight == Sight::Looked {
            self.note_comparing(&path, is_writable);
        }
        self.insert(Sighted { path, sight, is_writable });
    }

    /// A program that lists a folder and looks at several of its entries may be picking the newest.
    fn note_comparing(&self, entry: &Arc<Path>, is_writable: bool) {
        let Some(folder) = entry.parent().filter(|_| !is_software(entry)) else { return };
        let listing = Sighted { path: folder.into(), sight: Sight::Opened, is_writable };
        let is_second = {
            let notes = &mut *self.notes();
            notes.seen.contains_key(&listing)
                && notes.first_looks.entry(listing.path.clone()).or_insert(entry.clone()) != entry
        };
        // Python looks at its packages in this way.
        if is_second && !folder.as_os_str().as_bytes().ends_with(b"-packages") {
            self.insert(Sighted { sight: Sight::Dated, ..listing });
        }
    }

    fn note_links(&self, path: &Path) {
        let (Shared { view, own, .. }, mut links) = (&*self.0, Vec::new());
        if may_be_input(path, view) {
            let _ = view.resolve_through(path, &mut links);
        }
        for link in links.into_iter().filter(|it| may_be_input(it, view) && !view.is_temporary(it))
        {
            if !own.iter().any(|folder| link.starts_with(folder)) {
                let is_writable = view.may_write(&link);
                self.insert(Sighted { path: link.into(), sight: Sight::Followed, is_writable });
            }
        }
    }

    fn insert(&self, sighted: Sighted) {
        let known = self.notes().seen.get(&sighted).map(|note| note.found);
        let found = known.unwrap_or_else(|| sighted.find());
        if sighted.is_writable
            && sighted.sight == Sight::Opened
            && matches!(found, Found::Folder(_))
        {
            let writes = self.notes().writes.clone();
            writes.list(&sighted.path);
        }
        let may_stay_open = sighted.sight == Sight::Opened
            && matches!(found, Found::File { .. })
            && !is_software(&sighted.path);
        let notes = &mut *self.notes();
        notes.clock += 1;
        if known.is_some() || notes.seen.len() < MOST_PATHS {
            let note = Note { found, used_at: notes.clock, may_stay_open, is_inherited: false };
            notes.seen.insert(sighted, note);
        } else {
            notes.has_missed_some = true;
        }
    }

    /// `None` for what is the job's own, is hidden, or is no input.
    fn place_of(&self, path: &Path) -> Option<Place> {
        if let Some(known) = self.notes().places.get(path) {
            return known.clone();
        }
        let Shared { view, own, .. } = &*self.0;
        let is_own = |path: &Path| own.iter().any(|folder| path.starts_with(folder));
        let real =
            Some(path).filter(|it| may_be_input(it, view)).and_then(|it| view.resolve(it).ok());
        for shown in &self.0.shown {
            if real.as_deref().into_iter().chain([path]).any(|it| it.starts_with(&shown.path)) {
                shown.is_used.store(true, Relaxed);
            }
        }
        let place = real.filter(|it| may_be_input(it, view) && !is_own(it)).map(|real| {
            let is_hosts = !is_own(path) && !view.is_temporary(path);
            // A folder that `..` leaves may be gone by the end.
            let climb = path.ancestors().find(|it| it.ends_with("..")).filter(|_| is_hosts);
            let direct =
                climb.and_then(|it| Some(view.resolve(it).ok()?.join(path.strip_prefix(it).ok()?)));
            let path = direct.as_deref().unwrap_or(path);
            let named = if is_hosts { path.components().collect() } else { real.clone() };
            Place { named: named.into(), is_writable: view.may_write(&real), real: real.into() }
        });
        if !view.may_write(path) && !view.is_temporary(path) {
            let places = &mut self.notes().places;
            if places.len() >= MOST_PATHS {
                places.clear();
            }
            places.insert(path.into(), place.clone());
        }
        place
    }
}

fn is_from_shell(call: &Call) -> bool {
    let program = std::fs::read_link(format!("/proc/{}/exe", call.thread.as_raw_nonzero()));
    program.is_ok_and(|program| SHELLS.iter().any(|shell| program.ends_with(shell)))
}

/// Gridspan's own program, libraries and package are replaced under running jobs, in an upgrade.
fn may_be_input(path: &Path, view: &View) -> bool {
    let bytes = path.as_os_str().as_bytes();
    let has = |part: &[u8]| bytes.windows(part.len()).any(|it| it == part);
    let is_gridspans = path.file_name().is_some_and(|it| it.as_bytes().starts_with(b"libgridspan"))
        || path.ends_with("bin/gridspan")
        || has(b"-packages/gridspan/")
        || has(b"-packages/gridspan-");
    let is_bytecode = path.iter().any(|part| part == BYTECODE_FOLDER);
    // A sandbox that has its own /dev/shm is shown only what the site lists of the host's.
    let is_listed = view.isolation == Isolation::Namespaces && path.starts_with("/dev/shm");
    let is_hosts_own = !is_listed && NEVER_INPUT.iter().any(|it| path.starts_with(it));
    !(is_gridspans || is_bytecode || is_hosts_own)
}

/// Whether the path says that this is a program, a library, a module or part of the system.
pub fn is_software(path: &Path) -> bool {
    const CODE: [&str; 18] = [
        "h", "hpp", "class", "csh", "py", "pyc", "pth", "so", "a", "sh", "bash", "jl", "pl", "pm",
        "rb", "lua", "jar", "R",
    ];
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    super::view::SYSTEM.iter().any(|folder| path.starts_with(folder))
        || path.extension().is_some_and(|it| CODE.iter().any(|code| it == *code))
        || name.contains(".so.")
}
