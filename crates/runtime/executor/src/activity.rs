//! Watches a running kernel: whether it is kept stopped, does nothing, or has been signalled from outside.

use std::{
    io,
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use crate::{Error, Runner, Task, sandbox::Sandbox};

/// A kernel is first looked at after this time, so short chunks cost nothing.
const INTERVAL: Duration = Duration::from_secs(2);

/// A kernel that a signal has kept stopped at so many looks in a row gives up its slot, since there
/// may be no other on which to repeat its chunk. Looks are counted, and not time, because the whole
/// node may have been suspended.
const MOST_STOPPED_LOOKS: u32 = 15;

/// A kernel is idle while it uses less than one part in so many of a core, counted from when it last worked.
const IDLE_PARTS: u32 = 500;

/// What has been seen of one runner's kernels.
#[derive(Default)]
pub(crate) struct Activity {
    /// The next kernel gets so many more looks, since those that were ended may have paused on
    /// purpose.
    extra_looks: AtomicU32,
}

/// What has been seen of one attempt's kernel.
#[derive(Default)]
pub struct Observed {
    pub(crate) was_signalled: AtomicBool,
    idle_looks: AtomicU32,
}

impl Observed {
    /// For how long it has done nothing. Always zero if it may be waiting for a GPU or for other nodes.
    pub fn idle_for(&self) -> Duration {
        INTERVAL * self.idle_looks.load(Relaxed)
    }

    /// Whether a signal to all of its node's processes may have made it stop early.
    pub fn was_signalled(&self) -> bool {
        self.was_signalled.load(Relaxed)
    }
}

impl Runner {
    /// Runs the `chunk`, and notes in the `task` what is seen of it.
    pub(crate) async fn observe<T>(
        &self,
        task: &Task,
        sandbox: &Sandbox,
        chunk: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let works_elsewhere = self.setup.demand.gpu_parts > 0 || self.setup.policy.has_ranks;
        let mut used_before = Duration::ZERO;
        let note_use = |used: Duration| {
            let observed = &task.observed;
            if works_elsewhere || used.abs_diff(used_before) > observed.idle_for() / IDLE_PARTS {
                used_before = used;
                observed.idle_looks.store(0, Relaxed);
            } else {
                observed.idle_looks.fetch_add(1, Relaxed);
            }
        };
        let outcome = self.activity.during(sandbox, chunk, note_use).await;
        task.observed.idle_looks.store(0, Relaxed);
        let was_signalled = match self.setup.kernel.checkpointing.filter(|_| outcome.is_ok()) {
            // It has said that it is done, or has not had that signal.
            Some(asked) => sandbox.was_signalled_other_than(asked.signal),
            None => sandbox.was_signalled(self.setup.takes_usr1()),
        };
        task.observed.was_signalled.store(was_signalled, Relaxed);
        outcome
    }
}

impl Activity {
    /// Watches the sandbox's programs until the `chunk` ends, or has long been stopped.
    async fn during<T>(
        &self,
        sandbox: &Sandbox,
        chunk: impl Future<Output = Result<T, Error>>,
        mut note_use: impl FnMut(Duration),
    ) -> Result<T, Error> {
        let mut chunk = std::pin::pin!(chunk);
        let mut earlier = None;
        let mut stopped_looks = 0;
        let most_looks = MOST_STOPPED_LOOKS.saturating_add(self.extra_looks.load(Relaxed));
        while stopped_looks < most_looks {
            if let Ok(outcome) = tokio::time::timeout(INTERVAL, &mut chunk).await {
                return outcome;
            }
            let used = sandbox.processor_time();
            note_use(used);
            let change = earlier.replace(used).map(|it| used.abs_diff(it));
            let is_stopped = change == Some(Duration::ZERO) && sandbox.is_stopped();
            stopped_looks = if is_stopped { stopped_looks + 1 } else { 0 };
        }
        self.extra_looks.fetch_max(most_looks.saturating_mul(2), Relaxed);
        let seconds = (INTERVAL * most_looks).as_secs();
        Err(io::Error::other(format!("a signal has kept the kernel stopped for {seconds} s"))
            .into())
    }
}
