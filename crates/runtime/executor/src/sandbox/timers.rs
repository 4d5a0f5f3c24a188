//! Whether a timer can make a traced call fail. Its signal goes only to the process that has started
//! it, so the timer of `timeout` is nothing to the handlers of the programs beside it.

use std::{collections::HashMap, fs};

use libc::c_int;
use rustix::process::Pid;

use super::trace::{FIRST_REAL_TIME_SIGNAL, OWN_SIGNALS};

/// Processes that have ended are not noticed. Beyond this, any timer is taken to interrupt.
const MOST_PROCESSES: usize = 100_000;

/// The timers and handlers of a sandbox's processes.
#[derive(Default)]
pub(super) struct Timers {
    processes: HashMap<u32, Process>,
    may_interrupt: bool,
}

#[derive(Default)]
struct Process {
    has_timer: bool,
    /// A bit for each signal to which it has itself given a handler with `SA_RESTART`.
    restarting: u64,
}

impl Timers {
    pub(super) fn may_interrupt(&self) -> bool {
        self.may_interrupt
    }

    pub(super) fn note_timer(&mut self, thread: Pid) {
        let own = OWN_SIGNALS.into_iter().chain(FIRST_REAL_TIME_SIGNAL..=64);
        let own = own.map(bit).fold(0, |all, bit| all | bit);
        // A handler that it has from its parent may be of either kind.
        let is_harmless = self.process_of(thread).is_some_and(|(process, caught)| {
            process.has_timer = true;
            caught & own & !process.restarting == 0
        });
        self.may_interrupt |= !is_harmless;
    }

    pub(super) fn note_handler(&mut self, thread: Pid, signal: c_int, restarts: bool) {
        let Some((process, _)) = self.process_of(thread) else { return };
        process.restarting &= !bit(signal);
        if restarts {
            process.restarting |= bit(signal);
        } else if process.has_timer {
            self.may_interrupt = true;
        }
    }

    /// With the signals for which it has a handler now.
    fn process_of(&mut self, thread: Pid) -> Option<(&mut Process, u64)> {
        let status = fs::read(format!("/proc/{}/status", thread.as_raw_nonzero())).ok()?;
        let status = String::from_utf8_lossy(&status);
        let field = |name| status.lines().find_map(|it| Some(it.strip_prefix(name)?.trim()));
        let id = field("Tgid:")?.parse().ok()?;
        let caught = u64::from_str_radix(field("SigCgt:")?, 16).ok()?;
        let has_room = self.processes.len() < MOST_PROCESSES || self.processes.contains_key(&id);
        has_room.then(|| (self.processes.entry(id).or_default(), caught))
    }
}

fn bit(signal: c_int) -> u64 {
    1u64.checked_shl((signal as u32).wrapping_sub(1)).unwrap_or(0)
}
