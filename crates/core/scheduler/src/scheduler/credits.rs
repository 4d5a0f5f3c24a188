//! Which site computed which chunks, kept in the log now and then. A new scheduler would otherwise
//! know it only of the sites whose leaders outlived the old one. Nothing waits for these entries.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{JobId, Time};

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
