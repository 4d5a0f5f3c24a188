//! What becomes of a condemned chunk: it is left out if the user allows that, and else fails the
//! job.
//!
//! Once the log has a skip, every replica counts the chunk as held. So the sites drop it, with any
//! late output, and the result is made without it.

use std::collections::BTreeMap;

use gridspan_catalog::{Command, View, tuning::SLOW_ROUND};
use gridspan_model::{Chunk, ChunkSet, JobId, Time, status::too_many_failures};

/// One job's condemned chunks.
#[derive(Default)]
pub struct Skips {
    /// Those that the log does not have yet, and why each was condemned.
    unlogged: BTreeMap<Chunk, String>,
    next_proposal: Time,
}

impl Skips {
    pub fn condemn(&mut self, chunk: Chunk, why: String) {
        self.unlogged.insert(chunk, why);
        self.next_proposal = Time::default();
    }

    /// The entry that is due, or why the job fails. `kept` is what the replicas hold or have
    /// skipped.
    pub fn judge(
        &mut self,
        now: Time,
        view: View,
        job: JobId,
        kept: &ChunkSet,
    ) -> Result<Option<Command>, String> {
        let Some(entry) = view.catalog.job(job) else { return Ok(None) };
        let skipped = &entry.kept.skipped;
        self.unlogged.retain(|&chunk, _| !skipped.contains(chunk));
        // One that has succeeded after all is remembered, in case its partial is lost.
        let due = || self.unlogged.iter().filter(|&(&chunk, _)| !kept.contains(chunk));
        let allowed = entry.divisible().map_or(0, |work| work.skip_failed);
        match due().nth(allowed.saturating_sub(skipped.count()) as usize) {
            Some((_, why)) => Err(too_many_failures(allowed, why)),
            None if due().next().is_none() || now < self.next_proposal => Ok(None),
            None => {
                self.next_proposal = now + SLOW_ROUND;
                let chunks = due().map(|(&chunk, _)| chunk..chunk + 1).collect();
                Ok(Some(Command::Skip { job, chunks }))
            }
        }
    }
}
