//! Traces a local job's kernels as a node would, so that their attempts are judged alike.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use gridspan_executor::{Runner, Setup, Task};

/// A local job's runner, and the one that takes its place if the tracing disturbs a kernel.
pub struct Runners {
    traced: Runner,
    untraced: Runner,
    is_disturbed: AtomicBool,
}

impl Runners {
    pub fn new(notes_files: bool, setup: impl Fn() -> Setup) -> Self {
        let mut traced = setup();
        traced.policy.traced_outside =
            Some(if notes_files { Vec::new() } else { vec!["/".into()] });
        let (traced, untraced) = (Runner::new(traced), Runner::new(setup()));
        Self { traced, untraced, is_disturbed: AtomicBool::default() }
    }

    pub fn current(&self) -> &Runner {
        if self.is_disturbed.load(Relaxed) { &self.untraced } else { &self.traced }
    }

    /// Whether the tracing has spoilt this attempt, which has ended. All later ones then run without.
    pub fn was_disturbed(&self, task: &Task) -> bool {
        let is_disturbed = task.sightings.lock().expect("no holder panics").is_disturbed;
        if is_disturbed {
            self.is_disturbed.store(true, Relaxed);
        }
        if self.is_disturbed.load(Relaxed) {
            self.traced.stop_idle_kernels();
        }
        is_disturbed
    }
}
