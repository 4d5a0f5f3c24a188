//! Signals that a batch system sends to every process of a node, and so to its kernels too.
//!
//! A kernel may answer one by stopping early and exiting with 0, so its attempt must not count. The
//! subreaper blocks all signals. One that has come to it therefore stays pending, and is the evidence.

use std::{
    mem, ptr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use libc::{SIGHUP, SIGINT, SIGTERM, SIGUSR1};

use super::{
    Sandbox,
    signals::{Status, bit_of},
};

static PROGRAMS_IGNORE_USR1: AtomicBool = AtomicBool::new(false);

/// If this process was started with `SIGUSR1` ignored, its sandboxes' programs will be too, as under
/// `nohup`. Call it before a handler is set for that signal.
pub fn pass_on_ignored_usr1() {
    // SAFETY: all zeros is a valid action, and the call only writes to it.
    let handler = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(SIGUSR1, ptr::null(), &mut action);
        action.sa_sigaction
    };
    PROGRAMS_IGNORE_USR1.store(handler == libc::SIG_IGN, Relaxed);
}

pub(super) fn programs_ignore_usr1() -> bool {
    PROGRAMS_IGNORE_USR1.load(Relaxed)
}

impl Sandbox {
    /// Whether a signal from outside may have ended one of its programs, or reached a handler.
    pub(crate) fn was_signalled(&self, takes_usr1: bool) -> bool {
        let pending = Status::of(self.subreaper).map_or(0, |status| status.pending);
        let has_come = |signal| pending & bit_of(signal) != 0;
        let is_usr1_harmless = || {
            programs_ignore_usr1()
                && !takes_usr1
                && self.trace.as_ref().is_some_and(|trace| !trace.has_had_handler(SIGUSR1))
        };
        [SIGHUP, SIGINT, SIGTERM].into_iter().any(has_come)
            || has_come(SIGUSR1) && !is_usr1_harmless()
    }
}
