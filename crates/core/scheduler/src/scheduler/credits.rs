//! Which site computed which chunks, kept in the log now and then. A new scheduler would otherwise
//! know it only of the sites whose leaders outlived the old one. Nothing waits for these entries.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{ChunkSet, JobId, Site, Time};

use super::{job::ScheduledJob, share::Share};
use crate::{
    View,
    catalog::{Command, Credits},
};

/// One small entry for all the jobs. `drain` waits longer, so a site that leaves keeps its count.
pub const INTERVAL: Duration = Duration::from_secs(2);

pub fn unlogged(view: View, jobs: &BTreeMap<JobId, ScheduledJob>) -> Option<Command> {
    let news = jobs.iter().filter_map(|(&job, run)| {
        let credits = run.credits_beyond(&view.catalog.job(job)?.credits);
        (!credits.is_empty()).then_some((job, credits))
    });
    Some(BTreeMap::from_iter(news)).filter(|news| !news.is_empty()).map(Command::Credit)
}

impl Share {
    /// A chunk counts for the site that computed it last. A first report to a new scheduler tells of
    /// old work too, so it takes nothing from the `others`.
    pub(super) fn take_credit(&mut self, reported: &ChunkSet, others: &mut BTreeMap<Site, Share>) {
        let mut news = reported.clone().without(&self.report.computed);
        for other in others.values_mut() {
            if self.has_reported {
                other.computed = std::mem::take(&mut other.computed).without(&news);
            } else {
                news = news.without(&other.computed);
            }
        }
        self.computed.extend(news.ranges());
    }
}

impl ScheduledJob {
    /// Each site is taken to be present until presence is first checked, as for a new job.
    pub(super) fn with_credits(mut self, now: Time, credits: &Credits) -> Self {
        for (&site, chunks) in credits {
            let share = Share { reported_at: now, present: true, ..Share::default() };
            self.shares.insert(site, Share { computed: chunks.clone(), ..share });
        }
        self
    }

    fn credits_beyond(&self, logged: &Credits) -> Credits {
        let news = self.shares.iter().map(|(&site, share)| {
            (site, logged.get(&site).into_iter().fold(share.computed.clone(), |a, b| a.without(b)))
        });
        news.filter(|(_, chunks)| !chunks.is_empty()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_of_scheduler_moves_no_credit_but_computing_a_chunk_again_does() {
        let logged = |chunks| Share { computed: ChunkSet::from(chunks), ..Share::default() };
        let other: Site = "other".parse().unwrap();
        let mut others = BTreeMap::from([(other, logged(0..45))]);
        let mut share = logged(45..50);
        share.take_credit(&(42..52).into(), &mut others);
        assert_eq!([others[&other].computed.count(), share.computed.count()], [45, 7]);

        share.has_reported = true;
        share.report.computed = (42..52).into();
        share.take_credit(&(41..52).into(), &mut others);
        assert_eq!([others[&other].computed.count(), share.computed.count()], [44, 8]);
    }
}
