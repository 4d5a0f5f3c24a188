//! What a gateway has been told of each small job, so that directives bring only what has changed.
//!
//! A change is in every directive until a report confirms one of them. So a lost directive costs no
//! more than it would if all were whole.

use std::collections::BTreeMap;

use gridspan_catalog::tuning::SLOW_ROUND;
use gridspan_model::{JobId, Time};
use gridspan_protocol::message::{JobDirective, Serial};

/// One gateway's parts, each with the first directive that had it so.
#[derive(Default)]
pub struct Told(BTreeMap<JobId, (JobDirective, Serial, Time)>);

impl Told {
    /// Those of the `parts` that the directive with this serial must bring. `obeyed` gives the latest
    /// directive that the gateway has obeyed, if it has reported on that job.
    pub fn unconfirmed(
        &mut self,
        now: Time,
        serial: Serial,
        mut parts: Vec<JobDirective>,
        obeyed: impl Fn(JobId) -> Option<Serial>,
    ) -> Vec<JobDirective> {
        let mut earlier = std::mem::take(&mut self.0);
        parts.retain(|part| {
            // A site may change its share by itself, and is then put right after a while.
            let same = earlier
                .remove(&part.job)
                .filter(|(told, _, at)| told == part && now - *at < SLOW_ROUND);
            let told = same.unwrap_or_else(|| (part.clone(), serial, now));
            let is_confirmed = obeyed(part.job) >= Some(told.1);
            self.0.insert(part.job, told);
            !is_confirmed || lasts_one_directive(part)
        });
        parts
    }
}

/// A site takes these for withdrawn as soon as a directive lacks them.
fn lasts_one_directive(part: &JobDirective) -> bool {
    part.is_input_touched || part.closing_check.is_some() || !part.left_out.is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_is_repeated_until_it_is_confirmed_and_no_longer() {
        let mut told = Told::default();
        let mut is_sent = |count, chunks: u64, obeyed: Option<u64>| {
            let serial = |count| Serial { term: 1, count };
            let part = JobDirective { saved: (0..chunks).into(), ..JobDirective::default() };
            let obeyed = |_| obeyed.map(serial);
            !told.unconfirmed(Time::default(), serial(count), vec![part], obeyed).is_empty()
        };
        assert!(is_sent(1, 1, None) && is_sent(2, 1, Some(0)));
        assert!(!is_sent(3, 1, Some(2)));
        assert!(is_sent(4, 2, Some(3)) && is_sent(5, 2, Some(3)));
        assert!(!is_sent(6, 2, Some(5)));
        assert!(is_sent(7, 2, None), "the gateway has restarted");
    }
}
