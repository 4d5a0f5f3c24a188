//! Traces a local job's kernels as a node would, so that their attempts are judged alike.

use std::sync::Mutex;

use gridspan_executor::{
    Error, Runner, Setup, Task,
    tracing_mode::{Mode, Tracing},
};

/// A local job's runner, and those that take its place if the tracing disturbs a kernel.
pub struct Runners {
    traced: Runner,
    sorted: Runner,
    untouched: Runner,
    tracing: Mutex<Tracing>,
}

impl Runners {
    pub fn new(setup: impl Fn() -> Setup) -> Self {
        let mut traced = setup();
        traced.policy.traced_outside = Some(Vec::new());
        let mut sorted = setup();
        sorted.policy.sorts_names = true;
        let [traced, sorted, untouched] = [traced, sorted, setup()].map(Runner::new);
        Self { traced, sorted, untouched, tracing: Mutex::default() }
    }

    pub fn current(&self) -> &Runner {
        match self.tracing.lock().expect("no holder panics").mode() {
            Mode::Traced => &self.traced,
            Mode::Sorted => &self.sorted,
            Mode::Untouched => &self.untouched,
        }
    }

    /// Whether the tracing has spoilt this attempt, which has ended. All later ones then run without.
    pub fn was_disturbed(&self, runner: &Runner, task: &Task, ran: &Result<String, Error>) -> bool {
        let seen = task.sightings.lock().expect("no holder panics");
        let mut tracing = self.tracing.lock().expect("no holder panics");
        let is_spoilt = tracing.spoils(runner, &seen, ran);
        if is_spoilt {
            runner.stop_idle_kernels();
        }
        if tracing.mode() != Mode::Traced {
            self.traced.stop_idle_kernels();
        }
        is_spoilt
    }
}
