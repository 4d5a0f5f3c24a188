//! Takes jobs out of the catalog's lines just before the scheduler has room for them.

use std::collections::BTreeMap;

use gridspan_model::{Peer, status::Progress};

use super::Replica;
use crate::catalog::{Command, Line};

/// So many of a line's jobs are active although they must still wait, so that the scheduler is not
/// short of work for the round trip in which more are activated.
const IN_HAND: usize = 16;

/// Bounds the scheduler's work for a user with very many lines, or whose jobs have all stalled.
const MOST_ACTIVE: usize = 1024;

impl Replica {
    pub(super) fn activate_jobs(&mut self) {
        let (Some(lead), Some((catalog, _))) = (&mut self.lead, self.log.state()) else { return };
        let has_lines = catalog.busy_users().any(|user| catalog.lines_of(user).next().is_some());
        if !has_lines || self.log.applied() < lead.last_activation {
            return;
        }
        let mut active = BTreeMap::<Peer, usize>::new();
        let mut waiting = BTreeMap::<Line, usize>::new();
        for (job, spec) in catalog.open_jobs() {
            *active.entry(spec.owner).or_default() += 1;
            // It is given no more of a line than it has been able to start.
            let is_waiting = lead.scheduler.job_record(job).is_none_or(|record| {
                let Progress { is_queued, waiting_for, sites, mpi, .. } = &record.progress;
                *is_queued || waiting_for.is_some() || (sites.is_empty() && mpi.is_none())
            });
            *waiting.entry(Line::of(spec)).or_default() += usize::from(is_waiting);
        }
        let mut jobs = Vec::new();
        for user in catalog.busy_users() {
            let next = catalog.lines_of(user).flat_map(|(line, jobs)| {
                jobs.iter().take(IN_HAND.saturating_sub(waiting.get(line).copied().unwrap_or(0)))
            });
            jobs.extend(
                next.take(MOST_ACTIVE.saturating_sub(active.get(&user).copied().unwrap_or(0))),
            );
        }
        if !jobs.is_empty() {
            lead.last_activation = self.log.propose(&Command::Activate(jobs)).unwrap_or_default();
        }
    }
}
