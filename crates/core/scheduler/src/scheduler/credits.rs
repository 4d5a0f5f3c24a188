//! Which site computed which chunks, kept in the log now and then. A new scheduler would otherwise
//! know it only of the sites whose leaders outlived the old one. Nothing waits for these entries.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::{Command, Credits, View};
use gridspan_model::{ChunkSet, JobId, Time};

use super::{job::ScheduledJob, share::Share};

/// One small entry for all the jobs. `drain` waits longer, so a site that leaves keeps its count.
pub const INTERVAL: Duration = Duration::from_secs(2);

pub fn unlogged(view: View, jobs: &BTreeMap<JobId, ScheduledJob>) -> Option<Command> {
    let news = jobs.iter().filter_map(|(&job, run)| {
        let credits = run.credits_beyond(&view.catalog.job(job)?.credits);
        (!credits.is_empty()).then_some((job, credits))
    });
    Some(BTreeMap::from_iter(news)).filter(|news| !news.is_empty()).map(Command::Credit)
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

    /// A chunk that two sites have computed counts for the later. A site's first report to a scheduler
    /// does not say when it computed each, so it takes nothing from the others.
    pub(super) fn credit(&mut self, share: &mut Share, computed: &ChunkSet) {
        let mut new = computed.clone().without(&share.report.computed);
        for other in self.shares.values_mut() {
            if share.has_reported {
                other.computed = std::mem::take(&mut other.computed).without(&new);
            } else {
                new = new.without(&other.computed);
            }
        }
        share.computed.extend(new.ranges());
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
    use gridspan_catalog::examples::spec;

    use super::*;

    #[test]
    fn a_new_scheduler_leaves_a_site_the_chunks_that_another_had_computed_before_it() {
        let (spec, now) = (spec("job", |_| {}), Time::default());
        let drained = "drained".parse().unwrap();
        let mut job =
            ScheduledJob::new(now, JobId(1), &spec, spec.work.divisible().unwrap(), None, true)
                .with_credits(now, &[(drained, (0..4).into())].into());
        let mut other = Share::default();
        job.credit(&mut other, &(3..6).into());
        assert_eq!(job.shares[&drained].computed, (0..4).into());
        assert_eq!(other.computed, (4..6).into());

        (other.has_reported, other.report.computed) = (true, (3..6).into());
        job.credit(&mut other, &(2..6).into());
        assert_eq!([&job.shares[&drained], &other].map(|share| share.computed.count()), [3, 3]);
    }
}
