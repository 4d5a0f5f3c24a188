//! Keeps a job's number from being given out twice, even by a log that has gone back.
//!
//! Sites and disks know a job's work only by its number. A log that comes back from backups has
//! forgotten its latest jobs, but it also has a new scheduler. So each scheduler numbers its jobs
//! from the microsecond at which it began to lead.

use std::time::Duration;

use super::{Catalog, Command};

/// Where the numbers are ahead of the clock, they move on by less than this.
const MOST_STEP: u64 = 1_000_000_000;

impl Catalog {
    /// What a new scheduler proposes before any job. `None` while it has not read the clock.
    pub fn fresh_numbers(&self, wall_clock: Duration) -> Option<Command> {
        let now = u64::try_from(wall_clock.as_micros()).ok().filter(|&it| it > 0)?;
        Some(Command::SkipNumbers(now.checked_sub(self.submitted).unwrap_or(now % MOST_STEP)))
    }
}
