//! What nodes have said of kernels that do nothing. Only those can be told from costly ones.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::tuning::IDLE_REPORT_INTERVAL;
use gridspan_model::{Chunk, NodeId, Time};

use super::attempts::Attempts;

/// For each idle attempt: when its node last said so, and for how long it had been idle then.
#[derive(Default)]
pub struct IdleKernels(BTreeMap<(Chunk, NodeId), (Time, Duration)>);

impl IdleKernels {
    pub fn note(&mut self, now: Time, chunk: Chunk, node: NodeId, idle_for: Duration) {
        self.0.insert((chunk, node), (now, idle_for));
    }

    /// Forgets the attempts that have ended, and those of which their nodes no longer say it.
    pub fn review(&mut self, now: Time, attempts: &Attempts) {
        self.0.retain(|&(chunk, node), &mut (heard_at, _)| {
            now - heard_at < 2 * IDLE_REPORT_INTERVAL
                && attempts.get(chunk, node).is_some_and(|attempt| attempt.since <= heard_at)
        });
    }

    /// The longest that an attempt at the chunk has been idle. Zero if any is at work.
    pub fn idle_for(&self, chunk: Chunk, attempts: &Attempts) -> Duration {
        let longest = attempts.live_at(chunk).try_fold(Duration::ZERO, |longest, attempt| {
            Some(longest.max(self.0.get(&(chunk, attempt.node))?.1))
        });
        longest.unwrap_or_default()
    }
}
