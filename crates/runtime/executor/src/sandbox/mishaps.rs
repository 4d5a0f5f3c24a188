//! Notices when any of a sandbox's processes cannot start a program, or crashes. Its parent may be
//! a script that carries on and exits with 0, so the first process's status does not tell.
//!
//! A few calls come to the owner through [`seccomp`](super::seccomp), and are then let through.

use std::{
    collections::HashMap,
    fs, io, mem,
    os::fd::OwnedFd,
    path::PathBuf,
    sync::{Arc, Mutex, Weak},
};

use libc::{c_int, c_long};
use rustix::process::{Pid, PidfdFlags, Resource, Rlimit, getrlimit, pidfd_open, setrlimit};
use seccompiler::{
    BackendError, SeccompCmpArgLen::Dword, SeccompCmpOp, SeccompCondition, SeccompRule,
};

use super::{
    Ending, View,
    leftovers::Cleared,
    pipelines::{Failure, Pipelines},
    reaped::reaped_status,
    seccomp::Call,
    signals::{self, Sent, Status, Target},
    trace::SIGNAL_CALLS,
    unheeded::Unheeded,
};

/// With these, shells and `posix_spawn` say that a program cannot be run, or cannot be found.
const NOT_STARTED: [u64; 2] = [126, 127];

/// A child of one of these exits with an ordinary status instead, and its parent goes on.
const QUIET_STARTERS: [&str; 2] = ["find", "perl"];

/// Debian's `sh` makes no process for a name that is not on its `PATH`. It writes the name and one
/// of these to its descriptor 2, wherever that leads, in a call of its own.
const DASH_COMPLAINTS: [&str; 2] = [": not found", ": Permission denied"];
const COMPLAINT_BYTES: [u64; 2] = [12, 128];

/// The flag of a process that has begun to exit, and the places in `/proc/PID/stat`, after the name,
/// of the flags and of the status with which it exits.
const EXITING: u64 = 4;
const FLAGS_FIELD: usize = 6;
const STATUS_FIELD: usize = 49;

/// What has gone wrong in a sandbox's processes.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Mishaps {
    /// Some process could not start a program. The name is empty if it is not known.
    pub(crate) missing_program: Option<String>,
    /// The signal with which some process crashed.
    pub(crate) crash: Option<c_int>,
    /// Those that were killed after the first process had exited. That is no crash if the subreaper did it.
    pub(crate) killed_leftovers: Vec<i32>,
    /// Of a program before the end of a pipeline.
    pub(crate) hidden_failure: Option<Failure>,
    /// Of a program whose script has gone on regardless.
    pub(crate) unheeded_failure: Option<Failure>,
    /// A signal has interrupted a call of an untraced kernel, and that may have been listing a folder.
    pub(crate) has_cut_listing: bool,
    /// A file in the machine's temporary folders that is not the kernel's, and that it tried to use.
    pub(crate) trespass: Option<PathBuf>,
    /// Why the owner could not see all that happened, as for want of descriptors.
    pub(crate) oversight: Option<String>,
}

/// Collects one sandbox's [`Mishaps`].
#[derive(Clone, Default)]
pub(crate) struct ProcessWatch(Arc<Mutex<Seen>>);

#[derive(Default)]
struct Seen {
    mishaps: Mishaps,
    /// By the ids that the owner knows. Each takes a descriptor until its end has been looked at.
    /// The sandbox's limit on tasks bounds them.
    followed: HashMap<Pid, Followed>,
    /// The process that the subreaper has started.
    first: Option<Pid>,
    /// That one has exited, so the subreaper kills what it has left.
    is_ending: bool,
    cleared: Cleared,
    sent: Sent,
    pipelines: Pipelines,
    unheeded: Unheeded,
    /// Lasts until the kernel has ended and been judged.
    attempt: Arc<()>,
    /// The ends are next looked at when so many are followed.
    next_look: usize,
}

struct Followed {
    process: OwnedFd,
    status: Status,
    /// The subreaper may kill it.
    is_left_over: bool,
    /// It has asked to be killed when this parent ends, and whether that has happened.
    ends_with: Option<Pid>,
    is_orphaned: bool,
    /// It runs `sleep`. To end that is how a person hurries a script, and loses no work.
    only_waits: bool,
    /// For a child of one of [`QUIET_STARTERS`]: the program that it has tried to run, and its own words then.
    wanted: Option<(PathBuf, Vec<u8>)>,
}

/// The calls that must come to the owner. No cases stand for all. A signal can make a call fail while
/// it waits, and only a trace notices that, so without one the owner does not learn who has sent a signal.
pub(super) fn calls(is_traced: bool) -> Result<Vec<(c_long, Vec<SeccompRule>)>, BackendError> {
    let is = |argument, test, value| SeccompCondition::new(argument, Dword, test, value);
    let [least, most] = COMPLAINT_BYTES;
    let complaint = SeccompRule::new(vec![
        is(0, SeccompCmpOp::Eq, 2)?,
        is(2, SeccompCmpOp::Ge, least)?,
        is(2, SeccompCmpOp::Le, most)?,
    ])?;
    let mut calls = vec![
        (libc::SYS_exit_group, vec![]),
        (libc::SYS_write, vec![complaint]),
        (libc::SYS_execve, vec![]),
        (libc::SYS_execveat, vec![]),
        // The C library's `fork` begins with this in the new process.
        (libc::SYS_set_robust_list, vec![]),
    ];
    if is_traced {
        for &(number, place) in SIGNAL_CALLS.iter().chain(&[(libc::SYS_pidfd_send_signal, 1)]) {
            // Go sends itself `SIGURG` all the time, which ends nothing and has `SA_RESTART`.
            let is_not = |signal: c_int| is(place, SeccompCmpOp::Ne, signal as u64);
            calls.push((number, vec![SeccompRule::new(vec![is_not(0)?, is_not(libc::SIGURG)?])?]));
        }
        let asks_for_signal =
            SeccompRule::new(vec![is(0, SeccompCmpOp::Eq, libc::PR_SET_PDEATHSIG as u64)?])?;
        calls.extend([(libc::SYS_prctl, vec![asks_for_signal]), (libc::SYS_setsid, vec![])]);
    }
    Ok(calls)
}

impl ProcessWatch {
    /// Returns whether the call has come only for this, and so may proceed.
    pub(super) fn note(&self, call: &Call, view: &View, is_traced: bool) -> bool {
        let mut seen = self.0.lock().unwrap();
        seen.sent.is_unknown = !is_traced;
        let missing = match call.number {
            _ if !call.is_native => return false,
            libc::SYS_exit_group => {
                seen.note_exit(call.thread);
                seen.pipelines.note_exit(call, view);
                seen.unheeded.note_exit(call, view);
                match call.arguments[0] as u32 {
                    0 => None,
                    code if NOT_STARTED.contains(&code.into()) => Some(String::new()),
                    _ => seen
                        .followed
                        .get(&call.thread)
                        .and_then(|known| known.missed_quietly(call.thread)),
                }
            }
            libc::SYS_pidfd_send_signal | libc::SYS_prctl | libc::SYS_setsid => None,
            libc::SYS_kill if call.arguments[1] as c_int == libc::SIGKILL => {
                seen.pipelines.note_kill(call, view);
                return false;
            }
            libc::SYS_write => complaint_in(call).and_then(|text| {
                seen.pipelines.note_complaint(call, &text);
                missed_by_dash(call, &text)
            }),
            libc::SYS_set_robust_list | libc::SYS_execve | libc::SYS_execveat => {
                seen.follow(call.thread);
                if call.number == libc::SYS_execve {
                    let program = call.path(call.arguments[0]).unwrap_or_default();
                    seen.pipelines.note_start(call.thread);
                    seen.followed.entry(call.thread).and_modify(|known| {
                        known.only_waits = program.ends_with("bin/sleep");
                        known.wanted =
                            words_of_quiet_starter(call.thread).map(|line| (program, line));
                    });
                }
                return call.number == libc::SYS_set_robust_list || !is_traced;
            }
            _ => return false,
        };
        seen.mishaps.missing_program = seen.mishaps.missing_program.take().max(missing);
        true
    }

    /// If the call sends a signal, notes for whom. Returns it if one of those has a handler for it.
    pub(super) fn note_signal(&self, call: &Call) -> Option<c_int> {
        let signal = signals::signal_of(call)?;
        let seen = &mut *self.0.lock().unwrap();
        let is_caught = seen.note_signal(call, signal);
        seen.mishaps.unless_overlooked(is_caught)?.then_some(signal)
    }

    pub(super) fn note_trespass(&self, path: PathBuf) {
        self.0.lock().unwrap().mishaps.trespass = Some(path);
    }

    pub(super) fn note_cut_listing(&self) {
        self.0.lock().unwrap().mishaps.has_cut_listing = true;
    }

    pub(super) fn note_oversight(&self, error: io::Error) {
        self.0.lock().unwrap().mishaps.unless_overlooked::<()>(Err(error));
    }

    pub(crate) fn note_ending(&self, ending: Ending) {
        self.0.lock().unwrap().cleared = ending.cleared;
    }

    /// Stands for the present attempt, for as long as that lasts.
    pub(super) fn attempt(&self) -> Weak<()> {
        Arc::downgrade(&self.0.lock().unwrap().attempt)
    }

    /// For a kernel that is about to start. Other programs may have run in its sandbox.
    pub(crate) fn restart(&self) {
        *self.0.lock().unwrap() = Seen::default();
    }

    /// What [`take`](Self::take) would give of the processes that have ended by themselves.
    pub(crate) fn so_far(&self) -> Mishaps {
        let mut seen = self.0.lock().unwrap();
        seen.look_at_unreaped(Target::All);
        seen.look_at_ends();
        Mishaps {
            hidden_failure: seen.pipelines.so_far(),
            unheeded_failure: seen.unheeded.so_far(),
            ..seen.mishaps.clone()
        }
    }

    /// What has happened since the last call.
    pub(crate) fn take(&self) -> Mishaps {
        let mut seen = self.0.lock().unwrap();
        seen.look_at_unreaped(Target::All);
        seen.look_at_ends();
        if seen.is_ending {
            seen.attempt = Arc::default();
        }
        seen.mishaps.hidden_failure = seen.pipelines.take();
        seen.mishaps.unheeded_failure = seen.unheeded.take();
        if !seen.mishaps.killed_leftovers.iter().all(|&id| seen.cleared.may_include(id)) {
            seen.mishaps.crash = Some(libc::SIGKILL);
        }
        mem::take(&mut seen.mishaps)
    }
}

impl Seen {
    /// `id` waits in a call. It has no descriptor if it is only a thread.
    fn follow(&mut self, id: Pid) {
        if self.followed.len() >= self.next_look {
            self.look_at_ends();
        }
        self.first.get_or_insert(id);
        // An earlier process may have had the id.
        if self.followed.get(&id).is_some_and(|known| !self.mishaps.note_end(known, &self.sent)) {
            return;
        }
        self.followed.remove(&id);
        let open = || {
            let process = pidfd_open(id, PidfdFlags::empty())?;
            Ok((
                id,
                Followed {
                    process,
                    status: Status::of(id)?,
                    is_left_over: self.is_ending,
                    ends_with: None,
                    is_orphaned: false,
                    only_waits: false,
                    wanted: None,
                },
            ))
        };
        self.followed.extend(self.mishaps.unless_overlooked(open()));
    }

    /// Returns whether a process that it is for has a handler for it.
    fn note_signal(&mut self, call: &Call, signal: c_int) -> io::Result<bool> {
        if (call.number, signal) == (libc::SYS_prctl, libc::SIGKILL) {
            if let Some((id, parent)) = Status::family_of(call.thread) {
                self.followed.entry(id).and_modify(|known| known.ends_with = Some(parent));
            }
            return Ok(false);
        }
        let sender = Status::of(call.thread)?;
        let target = signals::target_of(call, sender)?;
        // The signal must not excuse a death that has come before it.
        self.look_at_unreaped(target);
        self.look_at_ends();
        if target != Target::Process(sender.id) || call.number == libc::SYS_prctl {
            self.sent.add(target, signal);
        }
        let mut is_caught = false;
        for (&id, followed) in self.followed.iter_mut().filter(|(_, it)| it.may_be(target)) {
            if let Some(now) = self.mishaps.unless_overlooked(Status::of(id)) {
                is_caught |= now.targets().contains(&target) && now.catches(signal);
                // One that is being reaped has no ids any more.
                followed.status = if now.id > 0 && now.group > 0 { now } else { followed.status };
            }
        }
        Ok(is_caught && ![libc::SYS_prctl, libc::SYS_setsid].contains(&call.number))
    }

    fn note_exit(&mut self, thread: Pid) {
        let has_thread = |first: Pid| {
            let [first, thread] = [first, thread].map(Pid::as_raw_nonzero);
            fs::exists(format!("/proc/{first}/task/{thread}")).unwrap_or(false)
        };
        let is_first = self.first.is_some_and(has_thread);
        let is_orphaned = |other: &Followed| other.ends_with.is_some_and(has_thread);
        if is_first || self.followed.values().any(is_orphaned) {
            self.look_at_unreaped(Target::All);
            self.look_at_ends();
            for other in self.followed.values_mut() {
                other.is_left_over |= is_first;
                other.is_orphaned |= is_orphaned(other);
            }
            self.is_ending |= is_first;
        }
    }

    /// A parent may go on as soon as its child's pipe has closed, and never ask for its status.
    fn look_at_unreaped(&mut self, among: Target) {
        self.followed.retain(|&id, followed| {
            let status =
                followed.may_be(among).then(|| self.mishaps.unless_overlooked(exit_status(id)));
            let signal = status.flatten().flatten().filter(|&status| libc::WIFSIGNALED(status));
            // Had it been reaped, its id might be another's.
            if let Some(status) = signal.filter(|_| !self.mishaps.note_end(followed, &self.sent)) {
                self.mishaps.note_status(followed, status, &self.sent);
            }
            signal.is_none()
        });
    }

    fn look_at_ends(&mut self) {
        self.followed.retain(|_, process| !self.mishaps.note_end(process, &self.sent));
        self.next_look = self.followed.len() + (self.followed.len() / 4).max(8);
    }
}

impl Followed {
    /// For one that exits: the program that it has tried to run, if it still has its old words.
    fn missed_quietly(&self, id: Pid) -> Option<String> {
        let (program, words) = self.wanted.as_ref()?;
        let name = program.file_name()?.to_string_lossy();
        (words_of_quiet_starter(id)? == *words).then(|| name.into())
    }

    /// It may have joined any group since it was last looked at.
    fn may_be(&self, target: Target) -> bool {
        !matches!(target, Target::Process(id) if id != self.status.id)
    }
}

fn words_of_quiet_starter(id: Pid) -> Option<Vec<u8>> {
    let own = PathBuf::from(format!("/proc/{}", id.as_raw_nonzero()));
    let program = own.join("exe").read_link().ok()?;
    QUIET_STARTERS.iter().find(|name| program.ends_with(name))?;
    fs::read(own.join("cmdline")).ok()
}

/// `None` for a process that has not begun to exit.
fn exit_status(id: Pid) -> io::Result<Option<c_int>> {
    let text = fs::read(format!("/proc/{}/stat", id.as_raw_nonzero()))?;
    let text = String::from_utf8_lossy(&text);
    let field =
        |place| text.rsplit_once(") ")?.1.split_whitespace().nth(place)?.parse::<u64>().ok();
    let is_exiting = field(FLAGS_FIELD).is_some_and(|flags| flags & EXITING != 0);
    Ok(field(STATUS_FIELD).filter(|_| is_exiting).map(|status| status as c_int))
}

impl Mishaps {
    /// That a process has gone, or is only a thread, is an answer. Any other failure is noted.
    fn unless_overlooked<T>(&mut self, look: io::Result<T>) -> Option<T> {
        let note = |error: &io::Error| {
            if error.kind() != io::ErrorKind::NotFound
                && !matches!(error.raw_os_error(), Some(libc::ESRCH | libc::EINVAL))
            {
                self.oversight = Some(error.to_string());
                // A user's own process may have a low soft limit. The next attempt then has room.
                let maximum = getrlimit(Resource::Nofile).maximum;
                let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
            }
        };
        look.inspect_err(note).ok()
    }

    /// False if there is more to learn of the process. Linux keeps a status that the parent has
    /// taken only from version 6.15 on. Before that no crash is seen here.
    fn note_end(&mut self, followed: &Followed, sent: &Sent) -> bool {
        let status = reaped_status(&followed.process);
        if let Ok(Some(status)) = status {
            self.note_status(followed, status, sent);
        }
        !matches!(status, Ok(None))
    }

    fn note_status(&mut self, followed: &Followed, status: c_int, sent: &Sent) {
        let signal = libc::WTERMSIG(status);
        let is_harmless = followed.is_left_over && signal == libc::SIGHUP
            || followed.is_orphaned && signal == libc::SIGKILL
            || followed.only_waits && signal == libc::SIGTERM
            || sent.is_harmless(signal, followed.status);
        if !libc::WIFSIGNALED(status) || is_harmless {
            return;
        }
        if followed.is_left_over && signal == libc::SIGKILL {
            self.killed_leftovers.push(followed.status.id);
        } else {
            self.crash = Some(signal);
        }
    }
}

/// What a call of `write` has for its descriptor 2.
fn complaint_in(call: &Call) -> Option<String> {
    let mut bytes = vec![0; (call.arguments[2] as u32).min(COMPLAINT_BYTES[1] as u32) as usize];
    call.read(call.arguments[1], &mut bytes).ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}

/// The program's name, if the text is that shell's complaint about it.
fn missed_by_dash(call: &Call, text: &str) -> Option<String> {
    let name = DASH_COMPLAINTS.iter().find_map(|end| text.strip_suffix(end))?;
    let caller = fs::read_link(format!("/proc/{}/exe", call.thread.as_raw_nonzero())).ok()?;
    // Its complaints about files, such as "cannot open model", have several words.
    (caller.ends_with("dash") && !name.contains(' ')).then(|| name.into())
}
