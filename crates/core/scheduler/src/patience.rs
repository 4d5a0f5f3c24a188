//! How long a job's first outputs wait for the sites, or the hosts, that have yet to give any.
//!
//! A kernel that has finished nothing may be slow and right, or may hang. Time cannot tell which,
//! but one that is slow uses the processor.

use std::time::Duration;

use crate::tuning::{DEFAULT_WAIT, FAR_SOONER, IDLE_WAIT, LONG_WAIT, LONGEST_IDLE_WAIT};

/// About the time that it takes to start a script and find its program missing.
const AT_ONCE: Duration = Duration::from_millis(50);

/// The sites, or the hosts, that have given outputs.
pub struct Heard {
    pub count: usize,
    /// The time that the slowest takes for one.
    pub longest: Duration,
    /// Their kernels write to standard error, as a wrapper does whose program is missing.
    pub has_stderr: bool,
}

/// Those that are at their first chunks.
pub struct Silent {
    pub count: usize,
    /// For how long all of them have been awaited.
    pub age: Duration,
    /// For how long none of their kernels has used the processor.
    pub idle_for: Duration,
}

impl Heard {
    /// Whether their outputs may be used without those of the `silent`.
    pub fn outweigh(&self, silent: &Silent) -> bool {
        let usual = self.longest.saturating_mul(FAR_SOONER);
        let has_waited = |time: Duration, patience| time > usual.saturating_add(patience);
        match self.has_stderr {
            _ if self.count > silent.count => has_waited(silent.age, DEFAULT_WAIT),
            // No kernel takes so long to skip its work.
            _ if self.longest > LONG_WAIT => has_waited(silent.age, LONG_WAIT),
            true => has_waited(silent.idle_for, LONGEST_IDLE_WAIT),
            false if self.count == silent.count && self.longest > AT_ONCE => {
                has_waited(silent.idle_for, LONG_WAIT)
            }
            false => has_waited(silent.idle_for, IDLE_WAIT),
        }
    }
}
