//! Measures, from the subreaper, what a sandbox's programs use.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fmt, fs,
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use rustix::{
    fs::{Mode, OFlags, chmod, fstat, open, openat},
    io::Errno,
    process::{Pid, getpid},
};
use serde::{Deserialize, Serialize};

use super::{
    Folder, Isolation, Limits, Policy, leftovers::ProcessName, mounts::path_of, shared_memory,
};

/// A program can touch a few hundred megabytes in this time.
const MEMORY_EVERY: Duration = Duration::from_millis(50);

/// Linux itself bounds tasks and the size of each file meanwhile.
const ALL_EVERY: Duration = Duration::from_secs(2);

/// Measuring takes at most one part in this many of a core, however many files there are.
const IDLE_PER_BUSY: u32 = 100;

/// A limit that a sandbox's programs went over.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Excess {
    Memory {
        used_bytes: u64,
        limit_bytes: u64,
    },
    Tasks {
        limit: u64,
    },
    Scratch {
        limit_bytes: u64,
    },
    /// A process that a program had left behind stayed idle, with an output open.
    IdleWriter(ProcessName),
}

impl fmt::Display for Excess {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let megabytes = |bytes: u64| bytes.div_ceil(1_000_000);
        match *self {
            Self::Memory { used_bytes, limit_bytes } => write!(
                f,
                "exceeded its memory limit of {} MB, and was killed at {} MB: ask for more with --mem",
                megabytes(limit_bytes),
                megabytes(used_bytes)
            ),
            Self::Tasks { limit } => {
                write!(f, "exceeded the node's limit of {limit} processes and threads")
            }
            Self::Scratch { limit_bytes } => {
                write!(
                    f,
                    "exceeded the node's limit of {} MB of scratch space",
                    megabytes(limit_bytes)
                )
            }
            Self::IdleWriter(name) => write!(
                f,
                "left `{name}` behind, idle but still able to write an output, which may therefore \
                 be incomplete. Before you exit, wait for it or kill it, or else start it with \
                 `>/dev/null 2>&1`"
            ),
        }
    }
}

/// Measures a sandbox's use of memory, tasks and scratch space against its limits.
pub(super) struct Meter {
    limits: Limits,
    scratch: Vec<PathBuf>,
    has_own_shared_memory: bool,
    /// The sandbox's own folders, with the number of entries that each had at first.
    own: Vec<(PathBuf, usize)>,
    memory_due: Instant,
    all_due: Instant,
}

impl Meter {
    pub(super) fn new(policy: &Policy, folder: &Folder) -> Self {
        let has_namespaces = policy.isolation == Isolation::Namespaces || policy.is_shielded;
        let mut own = vec![folder.home(), folder.temporary_inside(policy.isolation)];
        let scratch = own.iter().chain(&policy.counted).cloned().collect();
        own.extend(has_namespaces.then(|| "/dev/shm".into()));
        Self {
            limits: policy.limits,
            scratch,
            has_own_shared_memory: has_namespaces,
            own: own.into_iter().map(|folder| (folder.clone(), entries(&folder).count())).collect(),
            memory_due: Instant::now() + MEMORY_EVERY,
            all_due: Instant::now() + ALL_EVERY,
        }
    }

    /// When [`Self::measure`] is to be called next, if ever.
    pub(super) fn due(&self) -> Option<Instant> {
        let Limits { memory_bytes, tasks, scratch_bytes } = self.limits;
        let all = tasks.or(scratch_bytes).map(|_| self.all_due);
        memory_bytes.map(|_| self.memory_due).into_iter().chain(all).min()
    }

    pub(super) fn measure(&mut self) -> Option<Excess> {
        let next =
            |began: Instant, every: Duration| began + every.max(began.elapsed() * IDLE_PER_BUSY);
        let (began, processes) = (Instant::now(), descendants());
        let mut excess = self.memory_excess(&processes);
        self.memory_due = next(began, MEMORY_EVERY).min(Instant::now() + ALL_EVERY);
        if self.all_due <= began {
            excess = excess.or(self.task_excess(&processes)).or(self.scratch_excess(&processes));
            self.all_due = next(began, ALL_EVERY).min(Instant::now() + 10 * ALL_EVERY);
        }
        excess
    }

    /// Finds out whether a program that has just ended ran into a limit. Call it before its orphans
    /// are killed.
    pub(super) fn explain(&self, wait_status: i32) -> Option<Excess> {
        if libc::WIFSIGNALED(wait_status) && libc::WTERMSIG(wait_status) == libc::SIGXFSZ {
            return self.limits.scratch_bytes.map(|limit_bytes| Excess::Scratch { limit_bytes });
        }
        // Many programs exit with 0 after a failed write.
        let may_exceed = wait_status != 0 || self.has_new_files();
        let orphans = may_exceed.then(descendants)?;
        self.memory_excess(&orphans)
            .or(self.task_excess(&orphans))
            .or(self.scratch_excess(&orphans))
    }

    pub(super) fn has_new_shared_memory(&self) -> bool {
        let mut own = self.own.iter().filter(|(folder, _)| folder == Path::new("/dev/shm"));
        own.any(|(folder, count)| entries(folder).count() != *count)
    }

    fn has_new_files(&self) -> bool {
        self.own.iter().any(|(folder, count)| entries(folder).count() != *count)
    }

    /// The quick count includes shared pages once for each process, and a mapped model too, so an
    /// excess is confirmed by the slow one.
    fn memory_excess(&self, processes: &[Pid]) -> Option<Excess> {
        let limit_bytes = self.limits.memory_bytes?;
        let shared = rustix::fs::statvfs("/dev/shm").ok().filter(|_| self.has_own_shared_memory);
        let shared = shared.map_or(0, |it| (it.f_blocks - it.f_bfree) * it.f_frsize);
        let files = shared_memory::open_files(processes);
        let segments = if self.has_own_shared_memory { shared_memory::segment_bytes() } else { 0 };
        let shared = shared + segments + files.values().sum::<u64>();
        let bytes = |id, file, name| Some(field(id, file, name)? << 10);
        let private = |id| bytes(id, "status", "RssAnon:");
        let quick = |&id: &Pid| memory_bytes(id);
        let slow = |&id: &Pid| {
            let private = bytes(id, "smaps_rollup", "Pss_Anon:").or_else(|| private(id))?;
            Some(private + shared_memory::mapped_bytes(id, &files, !self.has_own_shared_memory))
        };
        let used = |count: &dyn Fn(&Pid) -> Option<u64>| {
            Some(shared + processes.iter().filter_map(count).sum::<u64>())
                .filter(|&used_bytes| used_bytes > limit_bytes)
        };
        used(&quick)?;
        used(&slow).map(|used_bytes| Excess::Memory { used_bytes, limit_bytes })
    }

    fn task_excess(&self, processes: &[Pid]) -> Option<Excess> {
        let limit = self.limits.tasks?;
        let tasks: u64 = processes.iter().filter_map(|&id| field(id, "status", "Threads:")).sum();
        (tasks > limit).then_some(Excess::Tasks { limit })
    }

    fn scratch_excess(&self, processes: &[Pid]) -> Option<Excess> {
        let limit_bytes = self.limits.scratch_bytes?;
        let device = self.scratch[0].metadata().ok()?.dev();
        let mut files = BTreeMap::new();
        if !self.scratch.iter().all(|it| count_blocks(it, device, &mut files)) {
            return Some(Excess::Scratch { limit_bytes });
        }
        // Files that have no name. The first descriptor is the chunk, which is not the program's.
        for id in processes {
            let open = entries(Path::new(&format!("/proc/{}/fd", id.as_raw_nonzero())));
            let open = open.filter(|entry| entry.file_name() != "0");
            let open = open.flat_map(|entry| entry.path().metadata());
            let nameless = open.filter(|about| about.nlink() == 0 && about.dev() == device);
            files.extend(nameless.map(|about| (about.ino(), about.blocks())));
        }
        (files.values().sum::<u64>() * 512 > limit_bytes).then_some(Excess::Scratch { limit_bytes })
    }
}

/// A folder that is being measured, with the folders in it that are still to be.
struct Visit {
    handle: OwnedFd,
    inner: Vec<OsString>,
    /// Its mode, if a program had closed it to its own account, which is the subreaper's too.
    closed_mode: Option<Mode>,
}

impl Visit {
    fn begin(handle: OwnedFd, device: u64, files: &mut BTreeMap<u64, u64>) -> Result<Self, Errno> {
        let (path, listable) = (path_of(&handle), Mode::RUSR | Mode::XUSR);
        let mode = Mode::from_bits_truncate(fstat(&handle)?.st_mode);
        let was_closed = !mode.contains(listable) && chmod(&path, mode | listable).is_ok();
        let mut visit = Self { handle, inner: Vec::new(), closed_mode: was_closed.then_some(mode) };
        let listing =
            fs::read_dir(path).map_err(|it| Errno::from_io_error(&it).unwrap_or(Errno::IO));
        // A job's folder would ask its gateway for its attributes, and that may be frozen.
        for entry in listing?.flatten().filter(|entry| !is_mount(&entry.path())) {
            let Ok(about) = entry.metadata() else { continue };
            if about.dev() == device {
                files.insert(about.ino(), about.blocks());
                visit.inner.extend(about.is_dir().then(|| entry.file_name()));
            }
        }
        Ok(visit)
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        if let Some(mode) = self.closed_mode {
            let _ = chmod(path_of(&self.handle), mode);
        }
    }
}

/// Notes the blocks of each inode in a folder. It goes by descriptors, since no path reaches what is
/// nested very deeply. Returns false if something is nested so deeply that they run out.
fn count_blocks(top: &Path, device: u64, files: &mut BTreeMap<u64, u64>) -> bool {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let (mut visits, mut next) = (Vec::new(), open(top, flags, Mode::empty()));
    loop {
        match next.and_then(|handle| Visit::begin(handle, device, files)) {
            Err(Errno::MFILE) => return false,
            visit => visits.extend(visit),
        }
        next = loop {
            let Some(visit) = visits.last_mut() else { return true };
            match visit.inner.pop() {
                Some(name) => {
                    break openat(&visit.handle, name, flags | OFlags::NOFOLLOW, Mode::empty());
                }
                None => _ = visits.pop(),
            }
        };
    }
}

/// What a sandbox was given may lie within its `/tmp` or its `/dev/shm`.
pub fn is_mount(path: &Path) -> bool {
    use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statvfs, statx};
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC;
    match statx(CWD, path, flags, StatxFlags::empty()) {
        Ok(about) if about.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT) => {
            about.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
        }
        _ => {
            statvfs(path).is_ok_and(|it| it.f_flag.contains(rustix::fs::StatVfsMountFlags::RDONLY))
        }
    }
}

/// All descendants of the calling process.
pub(super) fn descendants() -> Vec<Pid> {
    descendants_of(getpid())
}

pub(super) fn descendants_of(ancestor: Pid) -> Vec<Pid> {
    let (mut found, mut visited) = (vec![ancestor], 0);
    while let Some(&id) = found.get(visited) {
        found.extend(children_of(id));
        visited += 1;
    }
    found.split_off(1)
}

pub(super) fn children_of(parent: Pid) -> Vec<Pid> {
    let mut found = Vec::new();
    for list in threads_of(parent).flat_map(|thread| fs::read_to_string(thread.join("children"))) {
        found.extend(list.split(' ').filter_map(|word| Pid::from_raw(word.parse().ok()?)));
    }
    found
}

/// The folder of each in `/proc`.
pub(super) fn threads_of(process: Pid) -> impl Iterator<Item = PathBuf> {
    let threads = entries(Path::new(&format!("/proc/{}/task", process.as_raw_nonzero())));
    threads.map(|thread| thread.path())
}

/// The letter that `ps` shows, for a folder in `/proc`.
pub(super) fn state_of(thread: &Path) -> Option<char> {
    let text = fs::read(thread.join("stat")).ok()?;
    String::from_utf8_lossy(&text).rsplit_once(") ")?.1.chars().next()
}

/// In user mode and in Linux, with the children that it has waited for.
pub(super) fn processor_time(process: Pid) -> Option<Duration> {
    /// Linux shows these times in hundredths of a second, whatever its own clock.
    const TICK_MS: u64 = 10;
    let text = fs::read(format!("/proc/{}/stat", process.as_raw_nonzero())).ok()?;
    let text = String::from_utf8_lossy(&text);
    let times = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(4);
    let ticks: u64 = times.filter_map(|it| it.parse::<u64>().ok()).sum();
    Some(Duration::from_millis(ticks * TICK_MS))
}

/// What no file on a disk backs. Shared pages count for each process.
pub(super) fn memory_bytes(process: Pid) -> Option<u64> {
    Some((field(process, "status", "RssAnon:")? + field(process, "status", "RssShmem:")?) << 10)
}

/// Also true if that cannot be seen.
pub(super) fn has_open(process: Pid, file: &fs::Metadata) -> bool {
    let is_it = |it: fs::Metadata| (it.dev(), it.ino()) == (file.dev(), file.ino());
    let Ok(open) = fs::read_dir(format!("/proc/{}/fd", process.as_raw_nonzero())) else {
        return true;
    };
    open.flatten().any(|entry| fs::metadata(entry.path()).is_ok_and(is_it))
}

/// Whether a descendant is stopped, and each of the others waits for its children or for a pipe, as
/// `cat` does in `solver | cat`.
pub(super) fn are_children_stopped(ancestor: Pid) -> bool {
    let waits_for_pipe = |process| {
        let mut places = threads_of(process).map(|thread| fs::read_to_string(thread.join("wchan")));
        places.all(|place| place.is_ok_and(|function| function.contains("pipe_")))
    };
    let (mut parents, mut has_stopped) = (vec![ancestor], false);
    while let Some(parent) = parents.pop() {
        let children = children_of(parent);
        if children.is_empty() && !waits_for_pipe(parent) {
            return false;
        }
        let running = Vec::from_iter(children.iter().copied().filter(|&child| !is_stopped(child)));
        has_stopped |= running.len() < children.len();
        parents.extend(running);
    }
    has_stopped
}

/// Whether a signal has stopped it. One that a debugger holds has another state.
fn is_stopped(process: Pid) -> bool {
    state_of(format!("/proc/{}", process.as_raw_nonzero()).as_ref()) == Some('T')
}

fn entries(folder: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}

fn field(process: Pid, file: &str, name: &str) -> Option<u64> {
    let text = fs::read(format!("/proc/{}/{file}", process.as_raw_nonzero())).ok()?;
    let text = String::from_utf8_lossy(&text);
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}
