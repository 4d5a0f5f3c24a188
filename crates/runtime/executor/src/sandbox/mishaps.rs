//! Notices when any of a sandbox's processes cannot start a program, or crashes. Its parent may be
//! a script that carries on and exits with 0, so the first process's status does not tell.
//!
//! A few calls come to the owner through [`seccomp`](super::seccomp), and are then let through.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, mem,
    os::fd::{AsRawFd, OwnedFd},
    sync::{Arc, Mutex},
};

use libc::{c_int, c_long};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use seccompiler::{
    BackendError, SeccompCmpArgLen::Dword, SeccompCmpOp, SeccompCondition, SeccompRule,
};

use super::seccomp::Call;

/// With these, shells and `posix_spawn` say that a program cannot be run, or cannot be found.
const NOT_STARTED: [u64; 2] = [126, 127];

/// Linux or the process itself raises these. Others, such as `SIGPIPE`, are also the ordinary ways to
/// end a process that is no longer needed. `SIGKILL` counts unless another of the processes has sent it.
const CRASHES: [c_int; 8] = [
    libc::SIGABRT,
    libc::SIGBUS,
    libc::SIGFPE,
    libc::SIGILL,
    libc::SIGSEGV,
    libc::SIGSYS,
    libc::SIGTRAP,
    libc::SIGXCPU,
];

/// Debian's `sh` makes no process for a name that is not on its `PATH`. It writes the name and one
/// of these to its descriptor 2, wherever that leads, in a call of its own.
const DASH_COMPLAINTS: [&str; 2] = [": not found", ": Permission denied"];
const COMPLAINT_BYTES: [u64; 2] = [12, 128];

/// Each process that is followed takes one of the owner's descriptors.
const MOST_FOLLOWED: usize = 256;

/// Bounds the memory that a long-lived kernel takes.
const MOST_TARGETS: usize = 4096;

/// What has gone wrong in a sandbox's processes.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Mishaps {
    /// Some process could not start a program. The name is empty if it is not known.
    pub(crate) missing_program: Option<String>,
    /// The signal with which some process crashed.
    pub(crate) crash: Option<c_int>,
}

/// Collects one sandbox's [`Mishaps`].
#[derive(Clone, Default)]
pub(crate) struct ProcessWatch(Arc<Mutex<Seen>>);

#[derive(Default)]
struct Seen {
    mishaps: Mishaps,
    /// By the ids that the owner knows. Each is dropped once its end has been looked at.
    followed: BTreeMap<i32, Followed>,
    /// The process that the subreaper has started.
    first: Option<Pid>,
    /// That one has exited, so the subreaper kills what it has left.
    is_ending: bool,
    targets: Targets,
    /// The ends are next looked at when so many are followed.
    next_look: usize,
}

struct Followed {
    process: OwnedFd,
    /// Its id as the sandbox's processes know it.
    inner_id: Option<i32>,
    /// The subreaper may kill it.
    is_left_over: bool,
}

/// What a program's processes have sent `SIGKILL` to. Any other has come from Linux, for want of
/// memory, or from outside.
#[derive(Default)]
struct Targets {
    processes: BTreeSet<i32>,
    /// A group or a descriptor, which may stand for any process.
    may_be_any: bool,
}

/// The calls that must come to the owner. No cases stand for all. A signal can make a call fail while
/// it waits, and only a trace notices that, so without one `SIGKILL` is not judged.
pub(super) fn calls(is_traced: bool) -> Result<Vec<(c_long, Vec<SeccompRule>)>, BackendError> {
    let is = |argument, test, value| SeccompCondition::new(argument, Dword, test, value);
    let exits = NOT_STARTED.map(|code| SeccompRule::new(vec![is(0, SeccompCmpOp::Eq, code)?]));
    let kills = SeccompRule::new(vec![is(1, SeccompCmpOp::Eq, libc::SIGKILL as u64)?])?;
    let [least, most] = COMPLAINT_BYTES;
    let complaint = SeccompRule::new(vec![
        is(0, SeccompCmpOp::Eq, 2)?,
        is(2, SeccompCmpOp::Ge, least)?,
        is(2, SeccompCmpOp::Le, most)?,
    ])?;
    let mut calls = vec![
        (libc::SYS_exit_group, exits.into_iter().filter(|_| !is_traced).collect::<Result<_, _>>()?),
        (libc::SYS_write, vec![complaint]),
        (libc::SYS_execve, vec![]),
        (libc::SYS_execveat, vec![]),
        // The C library's `fork` begins with this in the new process.
        (libc::SYS_set_robust_list, vec![]),
    ];
    if is_traced {
        calls.extend(
            [libc::SYS_kill, libc::SYS_pidfd_send_signal]
                .map(|number| (number, vec![kills.clone()])),
        );
    }
    Ok(calls)
}

impl ProcessWatch {
    /// Returns whether the call has come only for this, and so may proceed.
    pub(super) fn note(&self, call: &Call, is_traced: bool) -> bool {
        let mut seen = self.0.lock().unwrap();
        seen.targets.may_be_any |= !is_traced;
        let missing = match call.number {
            _ if !call.is_native => return false,
            libc::SYS_exit_group => {
                seen.note_exit(call.thread);
                NOT_STARTED.contains(&(call.arguments[0] as u32).into()).then(String::new)
            }
            libc::SYS_kill | libc::SYS_pidfd_send_signal
                if call.arguments[1] as c_int == libc::SIGKILL =>
            {
                let target = (call.number == libc::SYS_kill).then_some(call.arguments[0] as i32);
                seen.look_at_ends();
                seen.targets.add(call.thread, target.filter(|&id| id > 0));
                None
            }
            libc::SYS_write => missed_by_dash(call),
            libc::SYS_set_robust_list | libc::SYS_execve | libc::SYS_execveat => {
                seen.follow(call.thread);
                return call.number == libc::SYS_set_robust_list || !is_traced;
            }
            _ => return false,
        };
        seen.mishaps.missing_program = seen.mishaps.missing_program.take().max(missing);
        true
    }

    /// What has happened since the last call.
    pub(crate) fn take(&self) -> Mishaps {
        let mut seen = self.0.lock().unwrap();
        seen.look_at_ends();
        if mem::take(&mut seen.is_ending) {
            seen.first = None;
            seen.targets = Targets::default();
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
        let number = id.as_raw_nonzero().get();
        // An earlier process may have had the id.
        if self
            .followed
            .get(&number)
            .is_some_and(|known| !self.mishaps.note_end(known, &self.targets))
        {
            return;
        }
        self.followed.remove(&number);
        if self.followed.len() < MOST_FOLLOWED {
            let entry = |process| {
                (number, Followed { process, inner_id: inner_id(id), is_left_over: self.is_ending })
            };
            self.followed.extend(pidfd_open(id, PidfdFlags::empty()).map(entry));
        }
    }

    fn note_exit(&mut self, thread: Pid) {
        let has_thread = |first: Pid| {
            let [first, thread] = [first, thread].map(Pid::as_raw_nonzero);
            fs::exists(format!("/proc/{first}/task/{thread}")).unwrap_or(false)
        };
        if self.first.is_some_and(has_thread) {
            self.look_at_ends();
            self.followed.values_mut().for_each(|left| left.is_left_over = true);
            self.is_ending = true;
        }
    }

    fn look_at_ends(&mut self) {
        self.followed.retain(|_, process| !self.mishaps.note_end(process, &self.targets));
        self.next_look = (2 * self.followed.len()).clamp(8, MOST_FOLLOWED);
    }
}

impl Targets {
    /// `None` for anything but one process. One that kills itself has crashed.
    fn add(&mut self, sender: Pid, target: Option<i32>) {
        match target.filter(|_| self.processes.len() < MOST_TARGETS) {
            Some(_) if target == inner_id(sender) => {}
            Some(id) => _ = self.processes.insert(id),
            None => self.may_be_any = true,
        }
    }

    fn may_include(&self, id: Option<i32>) -> bool {
        self.may_be_any || id.is_none_or(|id| self.processes.contains(&id))
    }
}

/// The id of a thread's process in its own namespace.
fn inner_id(thread: Pid) -> Option<i32> {
    let status = fs::read(format!("/proc/{}/status", thread.as_raw_nonzero())).ok()?;
    let status = String::from_utf8_lossy(&status);
    let ids = status.lines().find_map(|line| line.strip_prefix("NStgid:"))?;
    ids.split_whitespace().next_back()?.parse().ok()
}

impl Mishaps {
    /// False if there is more to learn of the process. Linux keeps a status that the parent has
    /// taken only from version 6.15 on. Before that no crash is seen here.
    fn note_end(&mut self, followed: &Followed, targets: &Targets) -> bool {
        let process = &followed.process;
        // SAFETY: all zeros is a valid request, which outlives the call and is of the type it takes.
        let (outcome, about) = unsafe {
            let mut about: libc::pidfd_info = mem::zeroed();
            about.mask = libc::PIDFD_INFO_EXIT.into();
            (libc::ioctl(process.as_raw_fd(), libc::PIDFD_GET_INFO, &mut about), about)
        };
        let has_ended = outcome == 0 && about.mask & u64::from(libc::PIDFD_INFO_EXIT) != 0;
        let signal = libc::WTERMSIG(about.exit_code);
        let is_meant = followed.is_left_over || targets.may_include(followed.inner_id);
        let is_crash = CRASHES.contains(&signal) || signal == libc::SIGKILL && !is_meant;
        if has_ended && libc::WIFSIGNALED(about.exit_code) && is_crash {
            self.crash = Some(signal);
        }
        has_ended || outcome != 0
    }
}

/// The program's name, if the call is that shell's complaint about it.
fn missed_by_dash(call: &Call) -> Option<String> {
    let mut bytes = vec![0; (call.arguments[2] as u32).min(COMPLAINT_BYTES[1] as u32) as usize];
    call.read(call.arguments[1], &mut bytes).ok()?;
    let text = String::from_utf8_lossy(&bytes);
    let name = DASH_COMPLAINTS.iter().find_map(|end| text.strip_suffix(end))?;
    let caller = fs::read_link(format!("/proc/{}/exe", call.thread.as_raw_nonzero())).ok()?;
    // Its complaints about files, such as "cannot open model", have several words.
    (caller.ends_with("dash") && !name.contains(' ')).then(|| name.into())
}
