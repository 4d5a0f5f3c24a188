//! Notices when any of a sandbox's processes cannot start a program, or crashes. Its parent may be
//! a script that carries on and exits with 0, so the first process's status does not tell.
//!
//! A few calls come to the owner through [`seccomp`](super::seccomp), and are then let through.

use std::{
    collections::BTreeMap,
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

/// Linux or the process itself raises these. Others, such as `SIGPIPE` and `SIGKILL`, are also the
/// ordinary ways to end a process that is no longer needed.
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
    followed: BTreeMap<i32, OwnedFd>,
    /// The ends are next looked at when so many are followed.
    next_look: usize,
}

/// The calls that must come to the owner. No cases stand for all.
pub(super) fn calls() -> Result<Vec<(c_long, Vec<SeccompRule>)>, BackendError> {
    let is = |argument, test, value| SeccompCondition::new(argument, Dword, test, value);
    let exits = NOT_STARTED.map(|code| SeccompRule::new(vec![is(0, SeccompCmpOp::Eq, code)?]));
    let [least, most] = COMPLAINT_BYTES;
    let complaint = SeccompRule::new(vec![
        is(0, SeccompCmpOp::Eq, 2)?,
        is(2, SeccompCmpOp::Ge, least)?,
        is(2, SeccompCmpOp::Le, most)?,
    ])?;
    Ok(vec![
        (libc::SYS_exit_group, exits.into_iter().collect::<Result<_, _>>()?),
        (libc::SYS_write, vec![complaint]),
        (libc::SYS_execve, vec![]),
        (libc::SYS_execveat, vec![]),
        // The C library's `fork` begins with this in the new process.
        (libc::SYS_set_robust_list, vec![]),
    ])
}

impl ProcessWatch {
    /// Returns whether the call has come only for this, and so may proceed.
    pub(super) fn note(&self, call: &Call, is_traced: bool) -> bool {
        let mut seen = self.0.lock().unwrap();
        let missing = match call.number {
            _ if !call.is_native => return false,
            libc::SYS_exit_group => Some(String::new()),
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
        mem::take(&mut seen.mishaps)
    }
}

impl Seen {
    /// `id` waits in a call. It has no descriptor if it is only a thread.
    fn follow(&mut self, id: Pid) {
        if self.followed.len() >= self.next_look {
            self.look_at_ends();
        }
        let number = id.as_raw_nonzero().get();
        // An earlier process may have had the id.
        if let Some(earlier) = self.followed.remove(&number) {
            self.mishaps.note_end(&earlier);
        }
        if self.followed.len() < MOST_FOLLOWED {
            self.followed.extend(pidfd_open(id, PidfdFlags::empty()).map(|new| (number, new)));
        }
    }

    fn look_at_ends(&mut self) {
        self.followed.retain(|_, process| !self.mishaps.note_end(process));
        self.next_look = (2 * self.followed.len()).clamp(8, MOST_FOLLOWED);
    }
}

impl Mishaps {
    /// False if there is more to learn of the process. Linux keeps a status that the parent has
    /// taken only from version 6.15 on. Before that no crash is seen here.
    fn note_end(&mut self, process: &OwnedFd) -> bool {
        // SAFETY: all zeros is a valid request, which outlives the call and is of the type it takes.
        let (outcome, about) = unsafe {
            let mut about: libc::pidfd_info = mem::zeroed();
            about.mask = libc::PIDFD_INFO_EXIT.into();
            (libc::ioctl(process.as_raw_fd(), libc::PIDFD_GET_INFO, &mut about), about)
        };
        let has_ended = outcome == 0 && about.mask & u64::from(libc::PIDFD_INFO_EXIT) != 0;
        let signal = libc::WTERMSIG(about.exit_code);
        if has_ended && libc::WIFSIGNALED(about.exit_code) && CRASHES.contains(&signal) {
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
