//! Learns which of the host's files a sandbox's programs read, or look for and do not find.
//!
//! Linux holds up each call that names a file until the sandbox's owner has noted what is at that
//! path. So if the same is there afterwards, the program has seen nothing else. This is no guard: a
//! program that wants to can hide what it reads, and so spoil only its own user's result.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ffi::OsStr,
    io::{ErrorKind, Read},
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use libc::{c_int, c_long};
use rustix::{
    fs::{CWD, Mode, OFlags, ResolveFlags, openat2},
    io::Errno,
    process::Pid,
};

use super::{
    Command, Isolation, View,
    choice::Choice,
    detours::{Detours, PathUse},
    exec,
    host_mounts::HostMounts,
    imports::Imports,
    interests::Interests,
    modes,
    seccomp::Call,
    signals::bit_of,
    timers::Timers,
    view::{Access, MAX_LINKS},
    wording::{Wording, is_shell},
};

/// Bounds the owner's memory. Programs that use more paths count as untraced.
const MOST_PATHS: usize = 100_000;

/// Bounds what a chunk costs whose kernel looks at a few files of a survey's folder.
const MOST_DATED: usize = 1000;

/// Bounds what a call costs. A program follows a few links to folders, and each may be an alias.
const MOST_ALIASES: usize = 256;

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

/// So many of the files whose dates a program asks for are held against each other. One that chooses
/// among more has listed them.
const MOST_RIVALS: usize = 16;

/// What a call does with a path.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Act {
    Looks,
    /// The same, but not beyond a link at its end.
    LooksAtLink,
    /// The same, unless this argument has `AT_EMPTY_PATH`.
    LooksUnlessEmpty(u8),
    /// With the flags in this argument.
    Opens(u8),
    Runs,
    /// The program goes on from where the path's links lead, and so no longer names them.
    Resolves,
    /// The same, and it learns what the last of them says.
    ReadsLink,
    /// It makes a link there to the path in the first argument.
    MakesLink,
    /// It gives the file another name, by which the program may then read it.
    Shares,
}

/// The calls that read what a path names: which argument has the folder that its path starts from, and which
/// the path.
pub(super) const CALLS: &[(c_long, Option<u8>, u8, Act)] = &[
    (libc::SYS_openat, Some(0), 1, Act::Opens(2)),
    (libc::SYS_newfstatat, Some(0), 1, Act::LooksUnlessEmpty(3)),
    (libc::SYS_statx, Some(0), 1, Act::LooksUnlessEmpty(2)),
    (libc::SYS_faccessat, Some(0), 1, Act::Looks),
    (libc::SYS_faccessat2, Some(0), 1, Act::Looks),
    (libc::SYS_chdir, None, 0, Act::Looks),
    (libc::SYS_chdir, None, 0, Act::Resolves),
    (libc::SYS_readlinkat, Some(0), 1, Act::ReadsLink),
    (libc::SYS_execve, None, 0, Act::Runs),
    (libc::SYS_execveat, Some(0), 1, Act::Runs),
    (libc::SYS_symlinkat, Some(1), 2, Act::MakesLink),
    (libc::SYS_linkat, Some(0), 1, Act::Shares),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_open, None, 0, Act::Opens(1)),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_stat, None, 0, Act::Looks),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_lstat, None, 0, Act::LooksAtLink),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_access, None, 0, Act::Looks),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_readlink, None, 0, Act::ReadsLink),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_symlink, None, 1, Act::MakesLink),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_link, None, 0, Act::Shares),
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
    /// The digest of a folder's names, in the order in which its entries were written, or of a file's date or mode.
    Order([u8; 32]),
    File {
        bytes: u64,
        stamp: Stamp,
    },
}

impl Found {
    /// Whether both are one file that has not been written since, by its own date.
    pub fn is_unwritten_since(self, earlier: Self) -> bool {
        let writing = |found| match found {
            Self::File { bytes, stamp } => Some((bytes, stamp.inode, stamp.written_at)),
            _ => None,
        };
        writing(self).is_some() && writing(self) == writing(earlier)
    }
}

/// Moves whenever a file is written or replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stamp {
    inode: (u64, u64),
    /// In seconds and nanoseconds since 1970.
    written_at: (i64, i64),
    pub changed_at: (i64, i64),
}

/// A path outside the job that a program has used.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sighted {
    pub path: Arc<Path>,
    pub sight: Sight,
    pub reach: Reach,
}

/// What programs may do at a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reach {
    /// They find nothing there, whatever the host has.
    Hidden,
    Readable,
    Writable,
}

impl Reach {
    /// For a path that [`View::resolve`] has returned.
    pub fn of(real: &Path, view: &View) -> Self {
        if view.may_write(real) { Self::Writable } else { Self::Readable }
    }
}

/// What a program has learnt of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Sight {
    /// Whether anything is there, and how large it is.
    Looked,
    Opened,
    /// Which modules a folder holds.
    Searched,
    /// Where the link at that path leads.
    Followed,
    /// Which of a folder's entries is the newer, or when a file was written.
    Dated,
    /// What a link says that the program has read, and has used nothing through.
    Quoted,
    /// As [`Self::Dated`], where the program has then opened some of the files and not others.
    Picked,
    /// A file's permissions.
    Mode,
    /// Which of two files is the newer. The path leads to the first, and from there by `..` to the second.
    Newer,
}

impl Sight {
    pub fn is_of_link(self) -> bool {
        matches!(self, Self::Followed | Self::Quoted)
    }
}

impl Sighted {
    /// The two files of a [`Sight::Newer`].
    pub fn rivals(&self) -> [PathBuf; 2] {
        let first = self.path.iter().take_while(|&part| part != "..").collect();
        let mut second = PathBuf::new();
        for part in self.path.iter() {
            if part == ".." { _ = second.pop() } else { second.push(part) }
        }
        [first, second]
    }

    fn of_rivals(first: &Path, second: &Path) -> Self {
        let shared = first.iter().zip(second).take_while(|(one, other)| one == other).count();
        let climb = first.iter().skip(shared).map(|_| OsStr::new(".."));
        let path = PathBuf::from_iter(first.iter().chain(climb).chain(second.iter().skip(shared)));
        Self { path: path.into(), sight: Sight::Newer, reach: Reach::Readable }
    }

    /// As much of what is there now as the program would learn. It blocks.
    pub fn find(&self) -> Found {
        if self.reach == Reach::Hidden {
            return Found::Nothing;
        }
        if self.sight.is_of_link() {
            let target = self.path.read_link().map(|it| blake3::hash(it.as_os_str().as_bytes()));
            return target.map_or(Found::Nothing, |it| Found::Link(it.into()));
        }
        if self.sight == Sight::Newer {
            return match self.rivals().map(|file| file.metadata()?.modified()) {
                [Ok(first), Ok(second)] => Found::Order([first.cmp(&second) as u8; 32]),
                _ => Found::Nothing,
            };
        }
        let is_opened = self.sight != Sight::Looked;
        let Ok(about) = metadata(&self.path) else { return Found::Nothing };
        if self.sight == Sight::Mode {
            return Found::Order(blake3::hash(&about.mode().to_le_bytes()).into());
        }
        if matches!(self.sight, Sight::Dated | Sight::Picked) {
            return Found::Order(match about.is_dir() {
                true => order_in(&self.path),
                // Archives keep only whole seconds.
                false => blake3::hash(&about.mtime().to_le_bytes()).into(),
            });
        }
        let stamp = Stamp {
            inode: (about.dev(), about.ino()),
            written_at: (about.mtime(), about.mtime_nsec()),
            changed_at: (about.ctime(), about.ctime_nsec()),
        };
        let stamp = if is_opened { stamp } else { Stamp::default() };
        if about.is_dir() {
            Found::Folder(stamp)
        } else if about.is_file() {
            Found::File { bytes: about.len(), stamp }
        } else {
            Found::Nothing
        }
    }

    /// For a further use. A link or a folder that is exchanged and put back moves no file's stamp, so
    /// if something else is there now, this returns what will never be found.
    fn found_again(&self, first: Found) -> Found {
        let is_watched = self.reach == Reach::Readable
            && matches!(self.sight, Sight::Opened | Sight::Followed)
            && !matches!(first, Found::Folder(_) | Found::Order(_))
            && !is_systems(&self.path);
        // If the same file has been given a further name, its own stamp has moved for good.
        let is_another = |&now: &Found| now != first && !now.is_unwritten_since(first);
        match is_watched.then(|| self.find()).filter(is_another) {
            Some(now) => Found::Order(blake3::hash(format!("{now:?}").as_bytes()).into()),
            None => first,
        }
    }

    /// Whether a program that has found this has read something where any program may write. That
    /// a folder or an empty file is there can be confirmed, like an absence.
    pub fn is_unvouched(&self, found: Found) -> bool {
        let is_only_there = matches!(
            (found, self.sight),
            (Found::Nothing | Found::File { bytes: 0, .. }, _) | (Found::Folder(_), Sight::Looked)
        );
        self.reach == Reach::Writable && !is_only_there
    }
}

/// Here `..` also leads to the folder of a file, as in the aliases of a linked program's neighbours.
fn metadata(path: &Path) -> std::io::Result<std::fs::Metadata> {
    let Some(link) =
        path.ancestors().filter(|part| part.ends_with("..")).last().and_then(Path::parent)
    else {
        return path.metadata();
    };
    let mut real = link.canonicalize()?;
    for part in path.iter().skip(link.iter().count()) {
        if part == ".." { _ = real.pop() } else { real.push(part) }
    }
    real.metadata()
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

/// What a kernel had used by the end of one chunk.
#[derive(Default)]
pub struct Sightings {
    /// Each with what was there before the kernel's first use of it.
    pub paths: Vec<(Sighted, Found)>,
    /// Whether the kernel can have used nothing else.
    pub is_complete: bool,
    /// The tracing may have made one of the kernel's calls fail, so neither its output nor its
    /// failure counts. It must be run without.
    pub is_disturbed: bool,
    /// One of its programs may be run and not read, so that none of its paths could be seen.
    pub is_unreadable: bool,
    /// It has listed a folder other than its scratch folders, and not in a search for modules.
    pub has_listed: bool,
    /// The files outside the job that it has opened for writing.
    pub written: Vec<Arc<Path>>,
    origins: Vec<(Trace, u64)>,
}

impl Sightings {
    /// For a kernel that is not traced: some of what it may use.
    pub fn untraced(paths: Vec<(Sighted, Found)>) -> Self {
        Self { paths, ..Self::default() }
    }

    /// Adds what another program of the same attempt has used.
    pub(crate) fn add(&mut self, other: Self) {
        self.paths.extend(other.paths);
        self.is_complete &= other.is_complete;
        self.is_disturbed |= other.is_disturbed;
        self.is_unreadable |= other.is_unreadable;
        self.has_listed |= other.has_listed;
        self.written.extend(other.written);
        self.origins.extend(other.origins);
    }

    /// Whether the kernel has used a folder that the host has replaced since its sandbox began. It
    /// may then have read other bytes than the host has at those paths. It blocks.
    pub fn are_outdated(&self) -> bool {
        let is_replaced = |it: &Shown| it.is_used.load(Relaxed) && inode_at(&it.path) != it.inode;
        self.origins.iter().any(|(trace, _)| {
            trace.0.is_outdated.fetch_or(
                trace.0.shown.iter().any(is_replaced) || trace.has_used_other_mounts(),
                Relaxed,
            );
            trace.is_outdated()
        })
    }

    /// Whether the kernel began before a change that no stamp shows. Its sandbox is then not used again.
    pub fn are_outdated_by(&self, change: Instant) -> bool {
        let older = self.origins.iter().filter(|(trace, _)| trace.0.began <= change);
        older.inspect(|(trace, _)| trace.0.is_outdated.store(true, Relaxed)).count() > 0
    }

    /// A long-lived kernel's later chunks need not list the same software again.
    pub fn settle(&self) {
        for (trace, clock) in &self.origins {
            let notes = &mut trace.0.notes.lock().unwrap();
            notes.settled_at = notes.settled_at.max(*clock);
        }
    }
}

/// The notes on one sandbox.
#[derive(Clone)]
pub struct Trace(Arc<Shared>);

struct Shared {
    view: View,
    /// Otherwise only signals and the use of the network are noted.
    has_paths: bool,
    /// The folders that hold jobs' own files.
    own: Vec<PathBuf>,
    /// One within those that cannot change.
    sealed: Option<PathBuf>,
    /// The host's folders and links that the sandbox shows, which stay as they were when it began.
    shown: Vec<Shown>,
    /// If it has mounts of its own: the host's, as they were before it began.
    mounts: Option<HostMounts>,
    /// The sandbox has a root of the user's own, which stands in for all that is hidden.
    has_own_root: bool,
    began: Instant,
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
    /// Where the links lead that programs have followed, and the links. Sites may mount one folder
    /// in different places, and then only the path through the link is the same at all.
    aliases: BTreeSet<(PathBuf, PathBuf)>,
    /// The first file that programs have looked at, in each folder that they have listed.
    first_looks: HashMap<Arc<Path>, Arc<Path>>,
    /// What each thread that has looked at data asks for, until it runs another program.
    interests: HashMap<Pid, Interests>,
    /// The first files whose dates have been asked for.
    rivals: Vec<Arc<Path>>,
    written: HashSet<Arc<Path>>,
    /// Where the paths lead that programs cannot redirect.
    places: HashMap<PathBuf, Option<Place>>,
    /// Counts the uses of paths.
    clock: u64,
    settled_at: u64,
    is_launching: bool,
    has_missed_some: bool,
    /// The owner may not read some process's memory, and so sees none of its paths.
    is_unreadable: bool,
    imports: Imports,
    timers: Timers,
    detours: Detours,
    /// The links that programs have made in their own `/dev/shm`, which the owner cannot see.
    unseen_links: HashMap<PathBuf, PathBuf>,
    /// The sandbox's cache, and the paths in it that programs have used.
    cache: Option<(PathBuf, BTreeSet<PathBuf>)>,
    /// The links whose text programs have asked for.
    read_links: BTreeSet<PathBuf>,
    /// A program has sent a signal.
    has_signals: bool,
    /// Such a signal has a handler, after which an interrupted call is not made again.
    has_interrupting_handler: bool,
    /// The other signals that have such a handler, and those that have been sent to a handler.
    interrupting: u64,
    /// The signals for which some program has set a handler.
    handled: u64,
    caught: u64,
    oversight: Option<String>,
    is_disturbed: bool,
    has_listed: bool,
}

impl Notes {
    /// Returns the files against which it has yet to be held.
    fn add_rival(&mut self, file: &Arc<Path>) -> Vec<Arc<Path>> {
        if self.rivals.len() >= MOST_RIVALS || self.rivals.contains(file) {
            return Vec::new();
        }
        let earlier = self.rivals.clone();
        self.rivals.push(file.clone());
        earlier
    }

    /// For a [`Sight::Newer`]: whether programs have opened one of the two, and passed over the other.
    fn has_chosen(&self, pair: &Sighted) -> bool {
        let [first, second] = pair.rivals().map(|file| {
            self.seen.contains_key(&Sighted {
                path: file.into(),
                sight: Sight::Opened,
                reach: pair.reach,
            })
        });
        first != second
    }

    fn add_alias(&mut self, alias: (PathBuf, PathBuf)) {
        if self.aliases.len() < MOST_ALIASES {
            self.aliases.insert(alias);
        }
    }

    /// Whether a link's text is all that programs have had from it, which makes that data.
    fn is_only_read(&self, link: &Path) -> bool {
        let is_through =
            |other: &Sighted| other.path.starts_with(link) && !other.sight.is_of_link();
        self.read_links.contains(link) && !self.seen.keys().any(is_through)
    }
}

struct Note {
    found: Found,
    used_at: u64,
    /// Data may be kept open and read on. Software is read once.
    may_stay_open: bool,
}

#[derive(Clone)]
struct Place {
    /// With its links, so that one which is pointed elsewhere is noticed.
    named: Arc<Path>,
    real: Arc<Path>,
    reach: Reach,
}

impl Trace {
    pub(super) fn new(
        view: View,
        own: Option<Vec<PathBuf>>,
        sealed: Option<PathBuf>,
        mounts: Option<HostMounts>,
    ) -> Self {
        let has_paths = own.is_some();
        let own = own.unwrap_or_else(|| vec!["/".into()]);
        let sealed = sealed.filter(|sealed| own.iter().any(|folder| sealed.starts_with(folder)));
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
        let has_own_root = view.resolve("/usr".as_ref()).is_err();
        Self(Arc::new(Shared {
            view,
            has_paths,
            own,
            sealed,
            shown,
            mounts,
            has_own_root,
            began: Instant::now(),
            is_outdated,
            notes,
        }))
    }

    /// Whether the sandbox has been found to show what the host has since replaced.
    pub(crate) fn is_outdated(&self) -> bool {
        self.0.is_outdated.load(Relaxed)
    }

    /// Whether programs have used a path on whose way the host has mounted or unmounted something since.
    fn has_used_other_mounts(&self) -> bool {
        let Some(mounts) = &self.0.mounts else { return false };
        let Ok(mut points) = mounts.changed_points() else { return true };
        points.retain(|point| {
            self.0.shown.iter().any(|shown| point.starts_with(&shown.path) && *point != shown.path)
        });
        let notes = self.notes();
        points.iter().any(|point| {
            let placed = notes.places.values().flatten().map(|place| &place.real);
            placed
                .chain(notes.seen.keys().map(|sighted| &sighted.path))
                .any(|path| path.starts_with(point))
        })
    }

    fn notes(&self) -> std::sync::MutexGuard<'_, Notes> {
        self.0.notes.lock().unwrap()
    }

    /// For a kernel that is about to start.
    pub fn restart(&self) {
        let notes = &mut *self.notes();
        let (places, clock) = (std::mem::take(&mut notes.places), notes.clock);
        *notes = Notes { places, clock, ..Notes::default() };
    }

    /// Until the next restart, also notes which paths programs use in this folder of the job's own.
    pub(crate) fn watch_cache(&self, folder: &Path) {
        self.notes().cache = Some((folder.into(), BTreeSet::new()));
    }

    pub(crate) fn take_used_of_cache(&self) -> BTreeSet<PathBuf> {
        self.notes().cache.as_mut().map(|(_, used)| std::mem::take(used)).unwrap_or_default()
    }

    /// For a kernel that lives on: it has used these by way of its cache, as they were then.
    pub(crate) fn inherit(&self, sources: Vec<(Sighted, Found)>) {
        let notes = &mut *self.notes();
        notes.clock += 1;
        for (sighted, found) in sources {
            let may_stay_open = notes.seen.get(&sighted).is_some_and(|note| note.may_stay_open);
            notes.seen.insert(sighted, Note { found, used_at: notes.clock, may_stay_open });
        }
    }

    /// For a kernel that goes on to another job, which has yet to hear of all that it has used.
    pub(crate) fn pass_on(&self) {
        let notes = &mut *self.notes();
        notes.clock += 1;
        notes.seen.values_mut().for_each(|note| note.used_at = notes.clock);
    }

    /// Whether a kernel that started now would find all that this one has. It blocks.
    pub(crate) fn is_current(&self) -> bool {
        let notes = self.notes();
        let is_whole = !notes.has_missed_some;
        let seen = Vec::from_iter(notes.seen.iter().map(|(it, note)| (it.clone(), note.found)));
        drop(notes);
        let holds =
            |(path, found): &(Sighted, Found)| !path.is_unvouched(*found) && path.find() == *found;
        is_whole && seen.iter().all(holds)
    }

    /// What the programs have used so far.
    pub fn sightings(&self) -> Sightings {
        let notes = self.notes();
        let is_due = |note: &Note| note.used_at > notes.settled_at || note.may_stay_open;
        let due = notes.seen.iter().filter(|(_, note)| is_due(note));
        let choice = Choice::among(notes.seen.iter().map(|(sighted, note)| (sighted, note.found)));
        let due = due.filter(|(sighted, _)| choice.may_depend_on(sighted));
        let due =
            due.filter(|(sighted, _)| sighted.sight != Sight::Newer || notes.has_chosen(sighted));
        let judged = |sighted: &Sighted| match sighted.sight {
            Sight::Searched if notes.imports.was_fruitless(&sighted.path) => {
                Sighted { sight: Sight::Opened, ..sighted.clone() }
            }
            Sight::Followed if notes.is_only_read(&sighted.path) => {
                Sighted { sight: Sight::Quoted, ..sighted.clone() }
            }
            Sight::Dated if choice.was_made_by(&sighted.path) => {
                Sighted { sight: Sight::Picked, ..sighted.clone() }
            }
            _ => sighted.clone(),
        };
        Sightings {
            paths: due.map(|(sighted, note)| (judged(sighted), note.found)).collect(),
            is_complete: !notes.has_missed_some,
            is_disturbed: notes.is_disturbed,
            is_unreadable: notes.is_unreadable,
            has_listed: notes.has_listed,
            written: notes.written.iter().cloned().collect(),
            origins: vec![(self.clone(), notes.clock)],
        }
    }

    /// Whether a signal can make a call fail while it is held up.
    pub fn is_interruptible(&self) -> bool {
        let notes = self.notes();
        (notes.has_signals || notes.timers.may_interrupt()) && notes.has_interrupting_handler
            || notes.interrupting & notes.caught != 0
    }

    pub(super) fn has_had_handler(&self, signal: c_int) -> bool {
        self.notes().handled & bit_of(signal) != 0
    }

    /// A program is sending this signal to a process that has a handler for it.
    pub(super) fn note_caught(&self, signal: c_int) {
        let notes = &mut *self.notes();
        notes.caught |= bit_of(signal);
        notes.has_signals |= is_own_signal(signal);
    }

    /// Why the owner has failed to look at something that the programs have used.
    pub(crate) fn oversight(&self) -> Option<String> {
        self.notes().oversight.clone()
    }

    /// A call has ended before it was answered.
    pub(super) fn note_interruption(&self) {
        if self.is_interruptible() {
            self.notes().is_disturbed = true;
        }
    }

    /// Nobody can tell whether a server would give the same answers again.
    pub(super) fn note_network(&self) {
        self.notes().has_missed_some = true;
    }

    pub(super) fn has_paths(&self) -> bool {
        self.0.has_paths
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
        } else if let Some(&(_, place)) = SIGNAL_CALLS.iter().find(|it| it.0 == call.number) {
            self.notes().has_signals |= is_own_signal(call.arguments[usize::from(place)] as c_int);
            return true;
        }
        let mut rows = CALLS.iter().filter(|row| row.0 == call.number).peekable();
        let is_traced = rows.peek().is_some();
        if !self.has_paths() {
            return is_traced;
        }
        let started = self.notes().detours.started_by(call.thread);
        started.inspect(|program| self.note(program, Sight::Opened));
        for &(_, folder, path, act) in rows {
            let argument = |place: u8| call.arguments[usize::from(place)];
            let folder = folder.map_or(libc::AT_FDCWD, |place| argument(place) as c_int);
            let locate = |path| {
                let path = if act == Act::MakesLink { path } else { self.past_unseen_links(path) };
                let served = self.served_path(&path);
                (served.is_some(), PathUse::new(call, served.unwrap_or(path), act))
            };
            match call.full_path(folder, argument(path)).map(locate) {
                Ok((true, used)) => self.notes().detours.keep(call.id, used),
                Ok((false, used)) => {
                    let is_unseen = act == Act::MakesLink && used.path.starts_with("/dev/shm");
                    match is_unseen {
                        true => self.note_unseen_link(
                            &used.path,
                            &call.path(argument(0)).unwrap_or_default(),
                        ),
                        false => self.note_use(&used),
                    }
                    continue;
                }
                Err(Errno::PERM | Errno::ACCESS) => {
                    let notes = &mut self.notes();
                    notes.has_missed_some |= !notes.is_launching;
                    notes.is_unreadable |= !notes.is_launching;
                }
                // The call itself will fail.
                Err(_) => continue,
            }
            if act == Act::Runs && self.0.view.has_served_folders() {
                self.notes().detours.note_start(call.thread);
            }
        }
        is_traced
    }

    fn note_use(&self, PathUse { thread, path, act, flags, .. }: &PathUse) {
        match act {
            Act::Opens(_) => self.note_opening(*thread, path, *flags),
            Act::Runs => {
                self.notes().interests.remove(thread);
                self.note_program(path, 0)
            }
            Act::MakesLink => {}
            Act::Shares => self.note(path, Sight::Opened),
            Act::Resolves => self.note_links(path),
            Act::ReadsLink => {
                self.note_links(path);
                let notes = &mut *self.notes();
                if notes.aliases.iter().any(|(_, link)| link == path) {
                    notes.read_links.insert(path.clone());
                }
            }
            Act::Looks | Act::LooksAtLink | Act::LooksUnlessEmpty(_) => {
                self.notes().imports.note_look(*thread, path);
                self.note(path, Sight::Looked);
                self.note_interests(*thread, path);
            }
        }
    }

    fn note_interests(&self, thread: Pid, path: &Path) {
        let is_data = |place: &Place| {
            place.reach == Reach::Readable && !is_software(&place.real) && place.real.is_file()
        };
        let Some(Place { named: path, reach, .. }) = self.place_of(path).filter(is_data) else {
            return;
        };
        let known = self.notes().interests.get(&thread).copied();
        let interests = known.unwrap_or_else(|| Interests::of(&Wording::of(thread, &self.0.view)));
        {
            let notes = &mut *self.notes();
            if notes.interests.len() >= MOST_DATED {
                notes.interests.clear();
            }
            notes.interests.insert(thread, interests);
        }
        let rivals = if interests.has_dates { self.notes().add_rival(&path) } else { Vec::new() };
        for rival in &rivals {
            self.insert(Sighted::of_rivals(rival.min(&path), rival.max(&path)));
        }
        if interests.has_modes {
            self.insert(Sighted { path, sight: Sight::Mode, reach });
        }
    }

    fn past_unseen_links(&self, mut path: PathBuf) -> PathBuf {
        for _ in 0..MAX_LINKS {
            let links = &self.notes().unseen_links;
            let follow = |link| {
                Some(PathBuf::from_iter(
                    links.get(link)?.iter().chain(path.strip_prefix(link).ok()?),
                ))
            };
            let Some(further) = path.ancestors().find_map(follow) else { break };
            path = further;
        }
        path
    }

    /// The path in a served folder that this one is, or leads to.
    fn served_path(&self, path: &Path) -> Option<PathBuf> {
        let is_hosts = || matches!(self.notes().places.get(path), Some(Some(_)));
        let view = &self.0.view;
        (view.has_served_folders() && !is_hosts()).then(|| view.served_path(path))?
    }

    /// For the server of the sandbox's folders, before it says where a link leads: the paths that
    /// programs may be following through those folders just now.
    pub fn take_detours(&self) -> Vec<PathUse> {
        self.notes().detours.take()
    }

    /// One of those has left the served folders, for `end`. It blocks.
    pub fn note_detour(&self, used: PathUse, end: &Path) {
        self.note_use(&used.leading_to(end));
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
        self.notes().handled |= bit_of(signal as c_int);
        if signal as c_int != libc::SIGCHLD && !is_own_signal(signal as c_int) {
            self.notes().interrupting |=
                if flags == restarting { 0 } else { bit_of(signal as c_int) };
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
        if flags & libc::O_DIRECTORY != 0 {
            self.note_links(path);
            let named = self.place_of(path).map(|place| place.named);
            if let Some(named) = named.or_else(|| self.jobs_own_folder(path)) {
                if self.notes().imports.is_search(thread, path, &named) {
                    return self.note(path, Sight::Searched);
                }
                self.notes().has_listed |= flags & libc::O_PATH == 0;
            }
        }
        let is_made_anew = flags & (libc::O_TRUNC | libc::O_EXCL) != 0
            || flags & libc::O_TMPFILE == libc::O_TMPFILE;
        if flags & libc::O_ACCMODE != libc::O_RDONLY
            && let Some(Place { named, reach, .. }) = self.place_of(path)
            && (reach == Reach::Writable || self.0.view.isolation == Isolation::None)
            && self.notes().written.len() < MOST_PATHS
        {
            self.notes().written.insert(named);
        }
        if flags & libc::O_PATH != 0 {
            self.note(path, Sight::Looked);
        } else if flags & libc::O_ACCMODE == libc::O_RDONLY
            || flags & libc::O_ACCMODE == libc::O_RDWR && !is_made_anew
        {
            self.note(path, Sight::Opened);
        }
    }

    /// Where a path that is not traced leads, unless that is a scratch folder or no disk's.
    fn jobs_own_folder(&self, path: &Path) -> Option<Arc<Path>> {
        let view = &self.0.view;
        let sandbox = view.temporary().parent()?;
        let real = may_be_input(path, view).then(|| view.resolve(path).ok())??;
        (may_be_input(&real, view) && !real.starts_with(sandbox)).then(|| real.into())
    }

    /// Linux opens a script's interpreter without a call.
    fn note_program(&self, path: &Path, depth: usize) {
        const MOST_INTERPRETERS: usize = 4;
        self.note(path, Sight::Opened);
        self.note_installation(path);
        let mut start = [0; 256];
        let read = self.0.view.open(path).and_then(|mut file| file.read(&mut start));
        match read.as_ref().map_err(|error| (error.raw_os_error(), error)) {
            Err((Some(libc::EACCES), _)) => {
                let may_run = |real| rustix::fs::access(real, rustix::fs::Access::EXEC_OK).is_ok();
                let is_run = self.0.view.resolve(path).is_ok_and(may_run);
                self.notes().is_unreadable |= is_run;
            }
            Err((_, error)) if is_owners_trouble(error) => {
                let notes = &mut *self.notes();
                notes.has_missed_some = true;
                notes.oversight = Some(format!("{}: {error}", path.display()));
            }
            _ => {}
        }
        let line = start[..read.unwrap_or(0)].strip_prefix(b"#!").unwrap_or_default();
        let word = line.trim_ascii_start().split(u8::is_ascii_whitespace).next();
        let interpreter = Path::new(OsStr::from_bytes(word.unwrap_or_default()));
        if interpreter.is_absolute() && depth < MOST_INTERPRETERS {
            self.note_program(interpreter, depth + 1);
        }
    }

    /// A program learns its real path without a call that names it, and finds its neighbours by that.
    /// They are known by the name that has started it too.
    fn note_installation(&self, program: &Path) {
        let Some(Place { named, real, reach }) = self.place_of(program) else { return };
        if named == real || reach != Reach::Readable || is_systems(&real) {
            return;
        }
        self.note_links(program);
        let Some(folder) = real.parent().filter(|_| named.is_symlink()) else { return };
        if named.parent().and_then(|beside| beside.canonicalize().ok()).as_deref() == Some(folder) {
            return;
        }
        let alias = match folder.parent().filter(|_| folder.ends_with("bin")) {
            Some(prefix) => (prefix.into(), named.join("../..")),
            None => (folder.into(), named.join("..")),
        };
        self.notes().add_alias(alias);
    }

    /// For a link to `target` in the sandbox's own memory, through which the owner cannot follow paths.
    fn note_unseen_link(&self, link: &Path, target: &Path) {
        if self.notes().unseen_links.len() < MOST_PATHS {
            self.notes().unseen_links.insert(link.into(), link.with_file_name("").join(target));
        }
        match self.place_of(target).filter(|_| target.is_absolute()) {
            Some(place) if place.real.is_dir() => self.notes().has_missed_some = true,
            Some(_) => self.note(target, Sight::Opened),
            None => {}
        }
    }

    fn note(&self, spelt: &Path, sight: Sight) {
        let Some(Place { named: path, reach, .. }) = self.place_of(spelt) else { return };
        // The sandbox makes these where the host lacks them.
        if sight == Sight::Looked && self.0.view.is_above_served(&path) {
            return;
        }
        if *path != *spelt {
            self.note_links(spelt);
        }
        // Python only looks at a module's source, if it has the bytecode.
        let is_source = sight == Sight::Looked && path.extension().is_some_and(|it| it == "py");
        let sight = if is_source { Sight::Opened } else { sight };
        if reach == Reach::Readable {
            if sight == Sight::Looked {
                self.note_comparing(&path);
            }
            let alias = |(real, link): &(PathBuf, PathBuf)| {
                let rest = path.strip_prefix(real).ok()?;
                // The top folders around a program list other packages.
                let is_top = ["", "bin", "lib", "lib64"].map(Path::new).contains(&rest);
                let is_compared = !link.ends_with("..")
                    || matches!(sight, Sight::Opened | Sight::Looked) && !is_top
                    || !path.exists();
                is_compared.then(|| PathBuf::from_iter(link.iter().chain(rest)))
            };
            let aliases = Vec::from_iter(self.notes().aliases.iter().filter_map(alias));
            for alias in aliases {
                self.insert(Sighted { path: alias.into(), sight, reach });
            }
        }
        self.insert(Sighted { path, sight, reach });
    }

    /// A program that lists a folder and looks at several of its entries may be picking the newest.
    fn note_comparing(&self, entry: &Arc<Path>) {
        let Some(folder) = entry.parent().filter(|_| !is_software(entry)) else { return };
        if entry.is_file() {
            self.insert(Sighted {
                path: entry.clone(),
                sight: Sight::Dated,
                reach: Reach::Readable,
            });
        }
        let listing = Sighted { path: folder.into(), sight: Sight::Opened, reach: Reach::Readable };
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
        let view = &self.0.view;
        let mut links = Vec::new();
        if may_be_input(path, view) {
            let _ = view.resolve_through(path, &mut links);
        }
        links.retain(|link| may_be_input(link, view) && !view.is_temporary(link));
        links.retain(|link| !self.is_own(link));
        for link in links {
            let reach = Reach::of(&link, view);
            let real = view.resolve(&link).ok().filter(|real| !is_systems(real));
            if let Some(real) = real.filter(|_| reach == Reach::Readable) {
                self.notes().add_alias((real, link.clone()));
            }
            self.insert(Sighted { path: link.into(), sight: Sight::Followed, reach });
        }
    }

    fn insert(&self, sighted: Sighted) {
        let known = self.notes().seen.get(&sighted).map(|note| note.found);
        let found = known.map_or_else(|| sighted.find(), |first| sighted.found_again(first));
        let may_stay_open = sighted.sight == Sight::Opened
            && matches!(found, Found::File { .. })
            && !is_software(&sighted.path);
        let notes = &mut *self.notes();
        notes.clock += 1;
        // What is not compared must leave room for what is.
        let room = if sighted.reach == Reach::Writable { MOST_PATHS / 4 } else { MOST_PATHS };
        if known.is_some() || notes.seen.len() < room {
            notes.seen.insert(sighted, Note { found, used_at: notes.clock, may_stay_open });
        } else {
            notes.has_missed_some = true;
        }
    }

    /// `None` for what is the job's own, or is no input.
    fn place_of(&self, path: &Path) -> Option<Place> {
        if let Some(known) = self.notes().places.get(path) {
            return known.clone();
        }
        if self.stays_in_sealed(path) {
            self.remember_place(path, None);
            return None;
        }
        let view = &self.0.view;
        let mut links = Vec::new();
        let real = may_be_input(path, view).then(|| view.resolve_through(path, &mut links));
        let shown_real = real.as_ref().and_then(|real| real.as_deref().ok());
        for shown in &self.0.shown {
            if shown_real.into_iter().chain([path]).any(|it| it.starts_with(&shown.path)) {
                shown.is_used.store(true, Relaxed);
            }
        }
        if let (Some(real), Some((cache, used))) = (shown_real, &mut self.notes().cache)
            && real.starts_with(cache)
            && real.is_file()
        {
            used.insert(real.into());
        }
        // Programs can redirect such a path, so only where it leads now is the host's.
        let is_redirectable = [path]
            .into_iter()
            .chain(links.iter().map(|link| &**link))
            .any(|part| self.is_own(part) || view.is_temporary(part) || view.may_write(part));
        let place = match real {
            Some(Ok(real)) if may_be_input(&real, view) && !self.is_own(&real) => {
                // A folder that `..` leaves may be gone by the end.
                let climb = path.ancestors().find(|it| it.ends_with(".."));
                let direct = climb
                    .and_then(|it| Some(view.resolve(it).ok()?.join(path.strip_prefix(it).ok()?)));
                // It may also be the sandbox's own, which the host lacks.
                let direct =
                    direct.filter(|direct| view.resolve(direct).is_ok_and(|end| end == real));
                let named = if is_redirectable || climb.is_some() && direct.is_none() {
                    &real
                } else {
                    direct.as_deref().unwrap_or(path)
                };
                let named = PathBuf::from_iter(named.components()).into();
                Some(Place { named, reach: Reach::of(&real, view), real: real.into() })
            }
            Some(Err(error)) if error.kind() == ErrorKind::PermissionDenied && !is_redirectable => {
                self.hidden_place(path)
            }
            Some(Err(error))
                if error.kind() == ErrorKind::PermissionDenied && !links.is_empty() =>
            {
                let end =
                    view.end_of(path).filter(|end| may_be_input(end, view) && !self.is_own(end));
                end.and_then(|end| self.hidden_place(&end))
            }
            _ => None,
        };
        if !is_redirectable {
            self.remember_place(path, place.clone());
        }
        place
    }

    fn remember_place(&self, path: &Path, place: Option<Place>) {
        let places = &mut self.notes().places;
        if places.len() >= MOST_PATHS {
            places.clear();
        }
        places.insert(path.into(), place);
    }

    /// Whether the path lies in the sealed folder, with no link or `..` that could lead out. One call
    /// tells, where to follow it part by part takes one for each.
    fn stays_in_sealed(&self, path: &Path) -> bool {
        let is_inside = self.0.sealed.as_ref().is_some_and(|sealed| path.starts_with(sealed));
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let open = || openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS);
        is_inside
            && path.iter().all(|part| part != "..")
            && matches!(open(), Ok(_) | Err(Errno::NOENT | Errno::NOTDIR))
    }

    /// Another site may show what this one lacks or hides. But the folders on the way to what is
    /// shown are only scaffolding.
    fn hidden_place(&self, path: &Path) -> Option<Place> {
        let is_scaffolding = self.0.view.rules.iter().any(|(shown, _)| shown.starts_with(path));
        let named = Arc::<Path>::from(PathBuf::from_iter(path.components()));
        let place = Place { real: named.clone(), named, reach: Reach::Hidden };
        (!is_scaffolding && !self.0.has_own_root).then_some(place)
    }

    fn is_own(&self, path: &Path) -> bool {
        self.0.own.iter().any(|folder| path.starts_with(folder))
    }
}

/// Whether the owner's failure to read a file says nothing of what a program finds there.
pub fn is_owners_trouble(error: &std::io::Error) -> bool {
    const OF_THE_PATH: [c_int; 7] = [
        libc::EACCES,
        libc::EPERM,
        libc::ENOENT,
        libc::ENOTDIR,
        libc::EISDIR,
        libc::ELOOP,
        libc::ENAMETOOLONG,
    ];
    error.raw_os_error().is_some_and(|code| !OF_THE_PATH.contains(&code))
}

fn is_own_signal(signal: c_int) -> bool {
    OWN_SIGNALS.contains(&signal) || signal >= FIRST_REAL_TIME_SIGNAL
}

fn is_from_shell(call: &Call) -> bool {
    let program = std::fs::read_link(format!("/proc/{}/exe", call.thread.as_raw_nonzero()));
    program.is_ok_and(|program| is_shell(&program))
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

/// Whether the path lies in one of the operating system's own folders. A site's administrators put
/// their own builds in `/usr/local`.
pub fn is_systems(path: &Path) -> bool {
    super::view::SYSTEM.iter().any(|folder| path.starts_with(folder))
        && !path.starts_with("/usr/local")
}

/// Whether the path says that this is a program, a library, a module or part of the system.
pub fn is_software(path: &Path) -> bool {
    const CODE: [&str; 18] = [
        "h", "hpp", "class", "csh", "py", "pyc", "pth", "so", "a", "sh", "bash", "jl", "pl", "pm",
        "rb", "lua", "jar", "R",
    ];
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    is_systems(path)
        || path.extension().is_some_and(|it| CODE.iter().any(|code| it == *code))
        || name.contains(".so.")
}
