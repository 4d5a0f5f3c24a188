//! How far a job's file has come on its way, for a user who waits for it.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Rate, software};

/// A rate is that of about this long a past, which is several blocks on a slow link.
const MEASURED_OVER: Duration = Duration::from_secs(10);

/// One file on one hop.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    /// Its name in the job.
    pub file: String,
    pub bytes: u64,
    pub of_bytes: u64,
    /// `None` until it has been seen twice.
    pub rate: Option<Rate>,
}

/// Finds a transfer's recent rate from looks at it.
#[derive(Default)]
pub struct Speedometer {
    file: String,
    looks: VecDeque<(Duration, u64)>,
}

impl Transfer {
    /// Such as `the software` or ``the file `model` ``.
    pub fn subject(&self) -> String {
        match self.file.as_str() {
            software::FILE_NAME => "the software".into(),
            name => format!("the file `{name}`"),
        }
    }

    /// Such as `120.0 of 800.0 MB, at 11.5 MB/s`.
    pub fn amounts(&self) -> String {
        let rate = self.rate.map(|rate| format!(", at {:.1} MB/s", rate.bytes_per_second / 1e6));
        let [bytes, of] = [self.bytes, self.of_bytes].map(|bytes| bytes as f64 / 1e6);
        format!("{bytes:.1} of {of:.1} MB{}", rate.unwrap_or_default())
    }
}

impl Speedometer {
    /// `at` counts from any fixed time.
    pub fn look(&mut self, at: Duration, file: &str, bytes: u64, of_bytes: u64) -> Transfer {
        if self.file != file || self.looks.back().is_some_and(|&(_, before)| bytes < before) {
            *self = Self { file: file.into(), looks: VecDeque::new() };
        }
        while self.looks.get(1).is_some_and(|&(then, _)| then + MEASURED_OVER <= at) {
            self.looks.pop_front();
        }
        let first = self.looks.front().filter(|&&(then, _)| then < at);
        let rate = first.map(|&(then, before)| Rate::of(bytes - before, at - then));
        self.looks.push_back((at, bytes));
        Transfer { file: file.into(), bytes, of_bytes, rate }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_is_that_of_the_last_seconds_of_one_file() {
        let mut speedometer = Speedometer::default();
        let mut look = |second, file, megabytes: u64| {
            speedometer
                .look(Duration::from_secs(second), file, megabytes * 1_000_000, 800_000_000)
                .amounts()
        };
        assert_eq!(look(0, "a", 0), "0.0 of 800.0 MB");
        assert_eq!(look(10, "a", 500), "500.0 of 800.0 MB, at 50.0 MB/s");
        assert_eq!(look(20, "a", 520), "520.0 of 800.0 MB, at 2.0 MB/s");
        assert_eq!(look(21, "b", 600), "600.0 of 800.0 MB");
        assert_eq!(look(22, "b", 1), "1.0 of 800.0 MB");
    }
}
