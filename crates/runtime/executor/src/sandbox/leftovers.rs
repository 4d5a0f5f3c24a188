//! What a program leaves running when it exits with 0, such as `sort` in `solver > >(sort)`.
//!
//! An output is complete only when no process can still write it, as with a pipe. So a program has
//! not ended while a leftover has one of its outputs open. Other leftovers are killed. A writer
//! that stays idle is killed too, and the program has then failed: nothing tells a watchdog from a
//! filter that has more to say.

use std::{
    fmt, fs, io,
    os::{
        fd::{OwnedFd, RawFd},
        unix::fs::MetadataExt,
    },
    path::{Path, PathBuf},
    rc::Rc,
    time::{Duration, Instant},
};

use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};
use serde::{Deserialize, Serialize};

use super::{Command, Folder, Policy, View, usage};

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// By so many must the looks that find all leftovers idle outnumber the others: ten seconds' worth.
/// Looks are counted, and not time, because the whole node may have been suspended.
const MOST_IDLE_LOOKS: u32 = 500;

/// A process that waits in one of these waits for whoever takes its output, however slow that is.
const WRITING_CALLS: [libc::c_long; 6] = [
    libc::SYS_write,
    libc::SYS_writev,
    libc::SYS_pwrite64,
    libc::SYS_fsync,
    libc::SYS_fdatasync,
    libc::SYS_close,
];

/// It never writes, and a script that kills its watchdog leaves it behind.
const SLEEP: [&str; 2] = ["/usr/bin/sleep", "/bin/sleep"];

/// A file's device and inode.
type FileId = (u64, u64);

/// What a program's user gets from it: its streams, and the files that outlast its sandbox.
#[derive(Clone)]
pub(super) struct Outputs {
    /// A rank's standard error is for its user, and a kernel's is only a log.
    stream_numbers: &'static [RawFd],
    streams: Vec<FileId>,
    view: Rc<View>,
    scratch: Rc<[PathBuf]>,
    /// The sandbox's own working folder, unless files are collected from it.
    discarded_home: Option<PathBuf>,
    /// A rank's copy of its job's folder lies in the scratch space.
    directory: Option<PathBuf>,
}

/// The wait for those leftovers of one program that can still write its outputs.
pub(super) struct Writers {
    outputs: Outputs,
    idle_looks: u32,
    due: Instant,
}

/// What a look at the leftovers has found.
pub(super) enum Finding {
    Complete,
    StillOpen,
    Stuck(ProcessName),
}

/// The leftovers that the subreaper has killed, by the ids that the sandbox knows and padded with zeros.
/// `None` if they are too many, or if other programs are still running.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Cleared(Option<[i32; 32]>);

impl Cleared {
    /// `kill` ends all the sandbox's processes, and returns those that it has reaped.
    pub(super) fn by(kill: impl FnOnce() -> Vec<Pid>) -> Self {
        let is_alive = |&process: &Pid| {
            usage::threads_of(process)
                .any(|thread| !thread.join("exe").read_link().is_err_and(|error| has_gone(&error)))
        };
        let stopped = stop_all(&[]);
        let mut killed = Vec::from_iter(stopped.iter().copied().filter(is_alive));
        // One that was forking as it was stopped has a child that is only found now.
        killed.extend(kill().into_iter().filter(|process| !stopped.contains(process)));
        let ids = std::array::from_fn(|place| Pid::as_raw(killed.get(place).copied()));
        Self((killed.len() <= ids.len()).then_some(ids))
    }

    pub(super) fn includes(&self, id: i32) -> bool {
        self.0.is_some_and(|ids| ids.contains(&id))
    }

    pub(super) fn may_include(&self, id: i32) -> bool {
        self.0.is_none_or(|ids| ids.contains(&id))
    }
}

/// As Linux keeps it, padded with zeros.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProcessName([u8; 15]);

impl Outputs {
    pub(super) fn new(policy: &Policy, folder: &Folder, view: &View) -> Self {
        let scratch = policy.counted.iter().chain([&policy.scratch, &folder.0]);
        Self {
            stream_numbers: if policy.has_ranks { &[1, 2] } else { &[1] },
            streams: Vec::new(),
            view: view.clone().into(),
            scratch: scratch.flat_map(fs::canonicalize).collect(),
            discarded_home: (!policy.collects_files).then(|| folder.home()),
            directory: None,
        }
    }

    /// For a program that is given these descriptors, under these numbers.
    pub(super) fn writers(
        &self,
        command: &Command,
        numbers: &[RawFd],
        descriptors: &[OwnedFd],
    ) -> Writers {
        let given = numbers.iter().zip(descriptors);
        let streams = given.filter(|(number, _)| self.stream_numbers.contains(number));
        let streams = streams.flat_map(|(_, stream)| rustix::fs::fstat(stream));
        let outputs = Self {
            streams: streams.map(|about| (about.st_dev, about.st_ino)).collect(),
            directory: Some(PathBuf::from(&command.directory))
                .filter(|path| Some(path) != self.discarded_home.as_ref()),
            ..self.clone()
        };
        Writers { outputs, idle_looks: 0, due: Instant::now() }
    }

    fn is_lasting(&self, file: &Path) -> bool {
        file.is_absolute()
            && !file.as_os_str().as_encoded_bytes().ends_with(b" (deleted)")
            && (self.directory.iter().any(|folder| file.starts_with(folder))
                || self.view.outlasts_sandbox(file, &self.scratch))
    }

    /// Also true if that cannot be seen.
    fn can_write(&self, process: Pid) -> bool {
        // The first thread may have ended, and then shows no files.
        let shown =
            usage::threads_of(process).map(|thread| (thread.join("exe").read_link(), thread));
        let mut shown = shown.filter(|(program, _)| !program.as_ref().is_err_and(has_gone));
        let Some((program, thread)) = shown.next() else { return false };
        if program.is_ok_and(|program| SLEEP.iter().any(|sleep| program == Path::new(sleep))) {
            return false;
        }
        let has_open = self.has_open(&thread);
        let is_writer = has_open.and_then(|is_open| Ok(is_open || self.has_mapped(&thread)?));
        is_writer.unwrap_or_else(|error| !has_gone(&error))
    }

    fn has_open(&self, thread: &Path) -> io::Result<bool> {
        let is_output = |link: &Path| -> io::Result<bool> {
            let is_stream =
                |about: fs::Metadata| self.streams.contains(&(about.dev(), about.ino()));
            // The name is asked first, since a served folder may be slow to describe a file.
            Ok(link.symlink_metadata()?.mode() & libc::S_IWUSR != 0
                && (self.is_lasting(&link.read_link()?) || link.metadata().is_ok_and(is_stream)))
        };
        let mut links = thread.join("fd").read_dir()?.flatten();
        Ok(links.any(|link| is_output(&link.path()).unwrap_or_else(|error| !has_gone(&error))))
    }

    fn has_mapped(&self, thread: &Path) -> io::Result<bool> {
        let is_output = |mapping: &str| {
            let mut fields = mapping.splitn(6, ' ');
            fields.nth(1)?.ends_with("w-s").then_some(())?;
            let (major, minor) = fields.nth(1)?.split_once(':')?;
            let [major, minor] = [major, minor].map(|number| u32::from_str_radix(number, 16).ok());
            let file = (libc::makedev(major?, minor?), fields.next()?.parse().ok()?);
            Some(
                self.streams.contains(&file)
                    || self.is_lasting(fields.next()?.trim_start().as_ref()),
            )
        };
        let mappings = fs::read(thread.join("maps"))?;
        Ok(String::from_utf8_lossy(&mappings).lines().any(|line| is_output(line) == Some(true)))
    }
}

impl Writers {
    pub(super) fn due(&self) -> Instant {
        self.due
    }

    /// For after the program's first process has exited. `running` are the sandbox's other programs.
    pub(super) fn look(&mut self, running: &[Pid]) -> Finding {
        let find_among = |processes: &[Pid]| {
            processes.iter().copied().find(|&process| self.outputs.can_write(process))
        };
        let processes = leftovers(running);
        // One that forks, or moves a descriptor, can slip past a look. So look again while none can.
        let writer = find_among(&processes).or_else(|| while_stopped(running, find_among));
        let Some(writer) = writer else { return Finding::Complete };
        if self.due <= Instant::now() {
            self.due = Instant::now() + LOOK_EVERY;
            self.idle_looks = match processes.into_iter().any(is_at_work) {
                true => self.idle_looks.saturating_sub(1),
                false => self.idle_looks + 1,
            };
        }
        match self.idle_looks {
            MOST_IDLE_LOOKS.. => Finding::Stuck(ProcessName::of(writer)),
            _ => Finding::StillOpen,
        }
    }
}

/// A running program adopts its own orphans, so all else in the sandbox is left over.
fn leftovers(running: &[Pid]) -> Vec<Pid> {
    let only_asking = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    if process::waitid(WaitId::All, only_asking).is_err() {
        return Vec::new();
    }
    let children = || usage::children_of(process::getpid()).into_iter();
    let mut found = Vec::from_iter(children().filter(|child| !running.contains(child)));
    found.extend(found.clone().into_iter().flat_map(usage::descendants_of));
    // A parent that has exited meanwhile has handed its children over.
    found.extend(Vec::from_iter(
        children().filter(|child| !running.contains(child) && !found.contains(child)),
    ));
    found
}

fn while_stopped<T>(running: &[Pid], look: impl FnOnce(&[Pid]) -> T) -> T {
    let stopped = stop_all(running);
    let seen = look(&stopped);
    signal(&stopped, Signal::CONT);
    seen
}

/// Returns the leftovers, which can then start no others.
fn stop_all(running: &[Pid]) -> Vec<Pid> {
    let mut stopped = Vec::new();
    loop {
        let mut new = leftovers(running);
        new.retain(|process| !stopped.contains(process));
        if new.is_empty() {
            return stopped;
        }
        signal(&new, Signal::STOP);
        stopped.extend(new);
    }
}

fn signal(processes: &[Pid], signal: Signal) {
    for &id in processes {
        let _ = process::kill_process(id, signal);
    }
}

/// Whether it runs, or waits for a core, a disk or the reader of what it writes.
fn is_at_work(process: Pid) -> bool {
    usage::threads_of(process).any(|thread| {
        let is_writing = |call: String| {
            let number = call.split(' ').next().and_then(|number| number.parse().ok());
            number.is_some_and(|number| WRITING_CALLS.contains(&number))
        };
        match usage::state_of(&thread) {
            Some('R' | 'D') => true,
            Some('S') => fs::read_to_string(thread.join("syscall")).is_ok_and(is_writing),
            _ => false,
        }
    })
}

fn has_gone(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH))
}

impl ProcessName {
    fn of(process: Pid) -> Self {
        let text = fs::read(format!("/proc/{}/comm", process.as_raw_nonzero())).unwrap_or_default();
        Self(std::array::from_fn(|place| text.trim_ascii().get(place).copied().unwrap_or(0)))
    }
}

impl fmt::Display for ProcessName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(String::from_utf8_lossy(&self.0).trim_end_matches('\0'))
    }
}
