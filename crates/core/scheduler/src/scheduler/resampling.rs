//! Times a seemingly slow site's samples again at another site.
//!
//! A site measures its samples against its own pace. If its whole share lies in a costly stretch, it
//! finds them ordinary and itself slow. That is common where sites are many and shares are short. Its
//! chunks would then move to other sites as ordinary ones, and run there last.

use gridspan_catalog::tuning::SLOW;
use gridspan_model::Site;

use super::job::ScheduledJob;

/// Of one site. Each costs a chunk's time and a partial.
const MOST_RESAMPLED: usize = 4;

/// In samples. A longer share is unlikely to be costly throughout.
const SHORT_SHARE: u64 = 8;

impl ScheduledJob {
    pub(super) fn resample(&mut self) {
        let Some(stride) = self.learner.estimate().stride.filter(|_| self.is_informed()) else {
            return;
        };
        let timed =
            self.present().filter_map(|(site, share)| Some((share.report.pace?.mean, site)));
        let mut timed = Vec::from_iter(timed);
        timed.sort();
        let Some(&(median, _)) = timed.get(timed.len().saturating_sub(1) / 2) else { return };
        let is_slow = |mean| mean > median.mul_f64(SLOW);
        let judges = timed.iter().filter(|&&(mean, _)| !is_slow(mean)).map(|&(_, site)| site);
        let Some(judge) = judges.max_by_key(|site: &Site| self.shares[site].report.slots) else {
            return;
        };
        // A site whose first chunks are costly takes long to know its pace.
        let untimed = self.present().filter(|(_, share)| share.report.pace.is_none());
        let overdue = untimed.map(|(site, share)| (share.report.running_for, site));
        timed.extend(overdue.filter(|&(age, _)| is_slow(age)));
        for (mean, site) in timed {
            let is_suspect = is_slow(mean) && self.expected_of(site) <= SHORT_SHARE * stride;
            let share = self.shares.get_mut(&site).expect("it is present");
            // A site that slows down later has shown what its ordinary pace is.
            if !*share.began_slowly.get_or_insert(is_suspect) {
                continue;
            }
            // A copy that is saved first may leave the site a partial for each halving of its block.
            if share.saving_time.saturating_mul(stride.ilog2()) > mean {
                continue;
            }
            // One that the site has yet to start would be taken out of its block.
            let started = share.report.started.ranges();
            for chunk in started.flat_map(|range| self.learner.estimate().early(range)) {
                if share.resampled.len() < MOST_RESAMPLED && share.resampled.insert(chunk) {
                    self.ledger.add(chunk, judge);
                }
            }
        }
    }
}
