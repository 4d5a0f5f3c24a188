//! Which ways for a process to die are harmless. Every other is a crash.
//!
//! | a signal | is harmless if |
//! | --- | --- |
//! | `SIGPIPE` | always: the reader has had enough |
//! | one of a fault, such as `SIGSEGV` or `SIGXFSZ` | never |
//! | any other | another of the kernel's processes has sent it |
//! | a request to end, such as `SIGTERM` | also if the process has asked for it at its parent's end. Many tidy up and raise again what has come from outside |

use std::{collections::BTreeSet, fs, io};

use libc::c_int;
use rustix::process::Pid;

use super::seccomp::Call;

const FAULTS: [c_int; 9] = [
    libc::SIGABRT,
    libc::SIGBUS,
    libc::SIGFPE,
    libc::SIGILL,
    libc::SIGSEGV,
    libc::SIGSYS,
    libc::SIGTRAP,
    libc::SIGXCPU,
    libc::SIGXFSZ,
];

const REQUESTS: [c_int; 3] = [libc::SIGHUP, libc::SIGINT, libc::SIGTERM];

/// Bounds the memory that a long-lived kernel takes.
const MOST_REMEMBERED: usize = 4096;

/// Whom a signal is for, by the ids that the sandbox's processes know.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Target {
    Process(i32),
    Group(i32),
    All,
}

/// A process as `/proc` shows it.
#[derive(Clone, Copy)]
pub(super) struct Status {
    /// As the sandbox's processes know them.
    pub(super) id: i32,
    pub(super) group: i32,
    /// A bit for each signal that has a handler.
    caught: u64,
    /// A bit for each that has been sent to it, and is blocked.
    pub(super) pending: u64,
}

/// The signals that a program's processes have sent. Any other has come from Linux, as for want of
/// memory, or from outside.
#[derive(Default)]
pub(super) struct Sent {
    /// The latest, and those before them.
    signals: [BTreeSet<(Target, c_int)>; 2],
    /// The calls that send them do not come to the owner.
    pub(super) is_unknown: bool,
}

impl Status {
    /// For the owner's id of any of its threads.
    pub(super) fn of(thread: Pid) -> io::Result<Self> {
        let text = fs::read(format!("/proc/{}/status", thread.as_raw_nonzero()))?;
        let text = String::from_utf8_lossy(&text);
        let parse = || {
            Some(Self {
                id: last_word(&text, "NStgid:")?.parse().ok()?,
                group: last_word(&text, "NSpgid:")?.parse().ok()?,
                caught: u64::from_str_radix(last_word(&text, "SigCgt:")?, 16).ok()?,
                pending: u64::from_str_radix(last_word(&text, "ShdPnd:")?, 16).ok()?,
            })
        };
        parse().ok_or(io::ErrorKind::NotFound.into())
    }

    /// The thread's process and that one's parent, by the owner's ids.
    pub(super) fn family_of(thread: Pid) -> Option<(Pid, Pid)> {
        let text = fs::read(format!("/proc/{}/status", thread.as_raw_nonzero())).ok()?;
        let text = String::from_utf8_lossy(&text);
        let id = |field| Pid::from_raw(last_word(&text, field)?.parse().ok()?);
        id("Tgid:").zip(id("PPid:"))
    }

    pub(super) fn catches(self, signal: c_int) -> bool {
        self.caught & bit_of(signal) != 0
    }

    pub(super) fn targets(self) -> [Target; 3] {
        [Target::Process(self.id), Target::Group(self.group), Target::All]
    }
}

pub(super) fn bit_of(signal: c_int) -> u64 {
    1u64.checked_shl((signal as u32).wrapping_sub(1)).unwrap_or(0)
}

fn last_word<'a>(text: &'a str, field: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(field))?.split_whitespace().next_back()
}

/// The signal that the call sends, or has Linux send later.
pub(super) fn signal_of(call: &Call) -> Option<c_int> {
    match call.number {
        _ if !call.is_native => None,
        libc::SYS_kill
        | libc::SYS_pidfd_send_signal
        | libc::SYS_rt_sigqueueinfo
        | libc::SYS_prctl => Some(call.arguments[1] as c_int),
        libc::SYS_tgkill => Some(call.arguments[2] as c_int),
        // A session may get a terminal, which hangs up when it is closed.
        libc::SYS_setsid => Some(libc::SIGHUP),
        _ => None,
    }
}

/// For a call that has a [`signal_of`].
pub(super) fn target_of(call: &Call, sender: Status) -> io::Result<Target> {
    Ok(match (call.number, call.arguments[0] as i32) {
        (libc::SYS_setsid, _) | (libc::SYS_kill, -1) => Target::All,
        (libc::SYS_prctl, _) => Target::Process(sender.id),
        (libc::SYS_pidfd_send_signal, descriptor) => {
            let thread = call.thread.as_raw_nonzero();
            let about = fs::read_to_string(format!("/proc/{thread}/fdinfo/{descriptor}"))?;
            let id = last_word(&about, "NSpid:").and_then(|id| id.parse().ok());
            Target::Process(id.ok_or(io::ErrorKind::NotFound)?)
        }
        (_, 0) => Target::Group(sender.group),
        (_, group @ ..0) => Target::Group(group.wrapping_neg()),
        (_, id) => Target::Process(id),
    })
}

impl Sent {
    pub(super) fn add(&mut self, target: Target, signal: c_int) {
        if self.signals[0].len() >= MOST_REMEMBERED {
            self.signals[1] = std::mem::take(&mut self.signals[0]);
        }
        self.signals[0].insert((target, signal));
    }

    pub(super) fn is_harmless(&self, signal: c_int, process: Status) -> bool {
        let was_sent = |target| self.signals.iter().any(|sent| sent.contains(&(target, signal)));
        match signal {
            libc::SIGPIPE => true,
            _ if FAULTS.contains(&signal) => false,
            _ if self.is_unknown => signal == libc::SIGKILL || REQUESTS.contains(&signal),
            _ => process.targets().into_iter().any(was_sent),
        }
    }
}
