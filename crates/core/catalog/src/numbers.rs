//! Keeps a job's number from being given out twice, even by a log that has gone back.
//!
//! Sites and disks know a job's work only by its number. A log that comes back from backups has
//! forgotten its latest jobs, but it also has a new scheduler. So each scheduler numbers its jobs
//! from the microsecond at which it began to lead.

use std::time::Duration;

use gridspan_model::Epoch;
use gridspan_protocol::lineage::Lineage;

use super::{Catalog, Command};

/// Where the numbers are ahead of the clock, they move on by less than this.
const MOST_STEP: u64 = 1_000_000_000;

impl Catalog {
    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    pub(crate) fn begin_tenure(&mut self, skipped: u64) {
        self.submitted += skipped;
        self.lineage.begin_tenure(self.submitted);
    }

    /// Nodes ignore a leader of a lower epoch than one that they have followed, and the log has
    /// forgotten some. A tenure's number is higher than any of those.
    pub(crate) fn accept_rollback(&mut self) {
        if self.lineage.accept_rollback() {
            self.first_epoch = self.lineage.position().map_or(0, |position| position.tenure);
            for leadership in self.leaderships.values_mut() {
                leadership.epoch = Epoch(self.first_epoch.max(leadership.epoch.0 + 1));
            }
        }
    }

    /// That of a site's first leader.
    pub fn first_epoch(&self) -> Epoch {
        Epoch(self.first_epoch.max(1))
    }

    /// What a new scheduler proposes before any job. `None` while it has not read the clock.
    pub fn fresh_numbers(&self, wall_clock: Duration) -> Option<Command> {
        let now = u64::try_from(wall_clock.as_micros()).ok().filter(|&it| it > 0)?;
        Some(Command::BeginTenure(now.checked_sub(self.submitted).unwrap_or(now % MOST_STEP)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_has_lost_one_command_lacks_that_state_however_it_grows() {
        let mut catalog = Catalog::default();
        catalog.apply(Command::BeginTenure(1000));
        let mut restored = catalog.clone();
        catalog.apply(Command::PassTime(Duration::from_secs(1)));
        let seen = catalog.lineage().position().unwrap();
        for log in [&mut catalog, &mut restored] {
            log.apply(Command::BeginTenure(1000));
            (2..5).for_each(|at_s| log.apply(Command::PassTime(Duration::from_secs(at_s))));
        }
        assert!(catalog.lineage().includes(seen));
        assert!(!restored.lineage().includes(seen) && !restored.lineage().excuses(seen));
    }
}
