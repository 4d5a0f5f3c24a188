//! A lease at the scheduler: where its slots are, and when it ends.
//!
//! Each site says how many slots are within the user's fair share there, and the lease takes the
//! nearest. Nothing of that is in the log, so a new scheduler gives every holder the full time again.

use gridspan_catalog::View;
use gridspan_model::{JobId, Site, Time};
use gridspan_protocol::lease::{Grant, LEASE_TIME};

use super::{Scheduler, job::ScheduledJob};

/// What the scheduler knows of a job that is a lease.
pub struct Lease {
    renewed_at: Time,
    grant: Option<Grant>,
}

impl Lease {
    pub fn new(now: Time) -> Self {
        Self { renewed_at: now, grant: None }
    }

    pub fn slots_at(&self, site: Site) -> u64 {
        let mut parts = self.grant.iter().flatten();
        parts.find(|(granted, _)| *granted == site).map_or(0, |&(_, slots)| slots)
    }
}

impl Scheduler {
    pub fn renew(&mut self, now: Time, job: JobId) {
        if let Some(lease) = self.jobs.get_mut(&job).and_then(|run| run.lease.as_mut()) {
            lease.renewed_at = now;
        }
    }

    pub fn grant_of(&self, job: JobId) -> Option<Grant> {
        self.jobs.get(&job)?.lease.as_ref()?.grant.clone()
    }
}

impl ScheduledJob {
    pub(super) fn revise_lease(&mut self, now: Time, view: View) {
        let have_all_reported = self.present().all(|(_, share)| share.has_reported);
        let grant = self.nearest_slots(view);
        let lease = self.lease.as_mut().expect("it is a lease");
        if have_all_reported || lease.grant.is_some() {
            lease.grant = Some(grant);
        }
        if now - lease.renewed_at > LEASE_TIME {
            self.failure.get_or_insert_with(|| "the lease's holder has stopped renewing it".into());
        }
    }

    fn nearest_slots(&self, view: View) -> Grant {
        let round_trips = view.network.round_trips(self.work.survey.stretches[0].site);
        let offers = self.present().filter_map(|(site, share)| {
            let slots = share.report.leasable_slots.min(share.report.slots);
            Some((*round_trips.get(&site)?, site, slots))
        });
        let mut offers = Vec::from_iter(offers);
        offers.sort();
        let mut wanted = self.tree.chunks();
        let take = |(_, site, offered): (_, Site, u64)| {
            let slots = offered.min(wanted);
            wanted -= slots;
            (slots > 0).then_some((site, slots))
        };
        offers.into_iter().filter_map(take).collect()
    }
}
