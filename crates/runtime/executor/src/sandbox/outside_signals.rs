//! Signals from outside a sandbox: the node's own, and those that a batch system sends to all its processes.
//!
//! A kernel may answer the latter by stopping early and exiting with 0, so its attempt must not count. The
//! subreaper blocks all signals. One that has come to it therefore stays pending, and is the evidence.

use std::{
    mem, ptr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use libc::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, c_int};

use super::{
    Sandbox,
    signals::{Status, bit_of},
};

/// Slurm signals a step's processes one by one, the youngest first. It takes less than this to reach the subreaper.
const SPREAD: Duration = Duration::from_millis(500);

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
    /// Runs the `chunk`. Where the batch system is known to signal kernels, one that may have ended for
    /// that reason is held until the evidence has come too.
    pub(crate) async fn outlast_signals<T, E>(
        &self,
        chunk: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let outcome = chunk.await;
        let may_catch =
            |signal| self.trace.as_ref().is_none_or(|trace| trace.has_had_handler(signal));
        if programs_ignore_usr1() && (outcome.is_err() || may_catch(SIGTERM) || may_catch(SIGUSR1))
        {
            tokio::time::sleep(SPREAD).await;
        }
        outcome
    }

    /// Whether a signal from outside may have ended one of its programs, or reached a handler.
    pub(crate) fn was_signalled(&self, takes_usr1: bool) -> bool {
        self.harmful_signals(takes_usr1).next().is_some()
    }

    /// The same for a kernel that expects this signal.
    pub(crate) fn was_signalled_other_than(&self, expected: c_int) -> bool {
        self.harmful_signals(expected == SIGUSR1).any(|signal| signal != expected)
    }

    pub(crate) fn has_had(&self, signal: c_int) -> bool {
        self.pending_signals() & bit_of(signal) != 0
    }

    fn pending_signals(&self) -> u64 {
        Status::of(self.subreaper).map_or(0, |status| status.pending)
    }

    fn harmful_signals(&self, takes_usr1: bool) -> impl Iterator<Item = c_int> {
        let pending = self.pending_signals();
        let is_usr1_harmless = move || {
            programs_ignore_usr1()
                && !takes_usr1
                && self.trace.as_ref().is_some_and(|trace| !trace.has_had_handler(SIGUSR1))
        };
        [SIGHUP, SIGINT, SIGTERM, SIGUSR1].into_iter().filter(move |&signal| {
            pending & bit_of(signal) != 0 && !(signal == SIGUSR1 && is_usr1_harmless())
        })
    }

    /// Sends the signal to each of its processes that has a handler for it, and says whether any had.
    /// It would kill the others, such as a script around a solver, or a solver that is still starting.
    pub(crate) fn signal_handlers(&self, signal: c_int) -> bool {
        let mut handlers = super::usage::descendants_of(self.subreaper);
        handlers.retain(|&process| Status::of(process).is_ok_and(|status| status.catches(signal)));
        for process in &handlers {
            self.trace.iter().for_each(|trace| trace.note_caught(signal));
            // SAFETY: it only sends a signal.
            unsafe { libc::kill(process.as_raw_nonzero().get(), signal) };
        }
        !handlers.is_empty()
    }
}
