//! A job that cannot run gives up its files' room at the gateways to one that waits for it.
//!
//! The sites close such a job as if it had ended, while the replicas keep all that it has saved. It is
//! then admitted again like a new one, and fetches its files anew.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::{
    View,
    files::{NO_ROOM, WholeFiles},
};
use gridspan_model::{JobId, Time};

use super::{admission::Admission, job::ScheduledJob};

/// A job that lacks room for less than this may only be waiting for another to end.
const PATIENCE: Duration = Duration::from_secs(10);

/// A withdrawn job stays out for so long, in which the sites close it and another takes the room.
const PAUSE: Duration = Duration::from_secs(5);

/// Two jobs of which neither can run would push each other out for ever. So each withdrawal doubles
/// how long a job must lack room before another gives way to it, up to so many times.
const MOST_DOUBLINGS: u32 = 8;

/// One job's part in that.
#[derive(Default)]
pub struct Withdrawal {
    /// When it was withdrawn, until it is admitted again.
    pub at: Option<Time>,
    count: u32,
}

/// Since when each job has lacked room at a gateway.
#[derive(Default)]
pub struct Claims(BTreeMap<JobId, Time>);

impl Withdrawal {
    pub fn is_pausing(&self, now: Time) -> bool {
        self.at.is_some_and(|at| now - at < PAUSE)
    }
}

impl Claims {
    /// Withdraws the jobs that cannot run and hold room, if another has long lacked some.
    pub fn enforce(
        &mut self,
        now: Time,
        view: View,
        jobs: &mut BTreeMap<JobId, ScheduledJob>,
        admission: &Admission,
    ) {
        let started = jobs.values().filter(|run| run.lacks_room_at_a_site()).map(ScheduledJob::job);
        let lacking = started.chain(admission.short_of_gateway_room.iter().copied());
        self.0 = lacking.map(|job| (job, self.0.get(&job).copied().unwrap_or(now))).collect();
        let is_due = |(job, &since): (&JobId, &Time)| {
            let count = jobs.get(job).map_or(0, |run| run.withdrawal.count);
            now - since > PATIENCE * (1 << count.min(MOST_DOUBLINGS))
        };
        if !self.0.iter().any(is_due) {
            return;
        }
        for (job, run) in jobs {
            let holds_room = run.is_admitted() && WholeFiles::are_large(&run.work);
            if holds_room
                && run.stall.is_parked()
                && !run.spec.is_lease
                && !self.0.contains_key(job)
            {
                run.withdraw(now, view);
            }
        }
    }
}

impl ScheduledJob {
    fn lacks_room_at_a_site(&self) -> bool {
        let mut obstacles =
            self.present().filter_map(|(_, share)| share.report.waiting_for.as_ref());
        self.stall.is_lasting && obstacles.any(|why| why.contains(NO_ROOM))
    }

    fn withdraw(&mut self, now: Time, view: View) {
        self.withdrawal = Withdrawal { at: Some(now), count: self.withdrawal.count + 1 };
        self.entitlement = None;
        self.plan_is_stale = true;
        for (&site, share) in &mut self.shares {
            share.present = false;
            share.left_with = <_>::default();
            self.ledger.lose(site);
        }
        let text =
            "it cannot run now, and has given its files' room at the gateways to another job";
        self.note_fault(view, None, text.into());
    }
}
