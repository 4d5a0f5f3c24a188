//! The one ranking of the jobs' claims on a site: the best gets free slots, and the worst loses
//! them.
//!
//! A claim is ranked by how much of its share its user has, and then by how much of its own share
//! the job has. Slots are whole and shares are not, so each also carries what it has lately had
//! beyond its share. That makes the shares exact over time, even on a single slot.

use std::{cmp::Ordering, collections::BTreeMap, time::Duration};

use gridspan_catalog::{
    shares::{self, Demand},
    tuning::{AVERAGING_ROUNDS, DEFAULT_WAIT, NEARLY_A_CHUNK, OUTLIER},
};
use gridspan_model::{JobId, User};

use super::starvation::Starvation;
use crate::gateway::{
    job::SiteJob,
    node_table::{NodeTable, Usage},
};

/// Covers the rounding of shares.
const SLACK: f64 = 1e-6;

/// The shares of one site's users and jobs.
#[derive(Default)]
pub struct Ranking {
    users: BTreeMap<User, Account>,
    jobs: BTreeMap<JobId, Account>,
}

/// One user's or job's share and recent use, in cores.
#[derive(Clone, Copy, Default)]
struct Account {
    share: f64,
    /// What it has lately had beyond its share; negative if it has had less.
    excess: f64,
    /// The time over which that is a mean.
    horizon: Duration,
}

/// A job's place in the queue for free slots. The lowest is served first.
#[derive(Clone, Copy, PartialEq)]
pub struct Rank {
    of_user: f64,
    of_job: f64,
}

impl Rank {
    pub fn order(self, other: Self) -> Ordering {
        self.of_user.total_cmp(&other.of_user).then(self.of_job.total_cmp(&other.of_job))
    }
}

impl Account {
    /// The part of its share that it would have, halfway through taking `charge` more.
    fn utilization(self, usage: Usage, charge: f64) -> f64 {
        let held = (usage.running + usage.reserved) as f64;
        (held + self.excess + charge / 2.0) / self.share.max(f64::MIN_POSITIVE)
    }

    fn is_exceeded(self, running: u64) -> bool {
        running as f64 > self.share + SLACK
    }
}

impl Ranking {
    fn accounts(&self, job: &SiteJob) -> [Account; 2] {
        let accounts = [self.users.get(&job.request.user), self.jobs.get(&job.request.job)];
        accounts.map(|account| account.copied().unwrap_or_default())
    }

    pub fn rank(&self, job: &SiteJob, node_table: &NodeTable) -> Rank {
        let [user, own] = self.accounts(job);
        Rank {
            of_user: user.utilization(node_table.usage_of_user(job.request.user), 1.0),
            of_job: own.utilization(node_table.usage_of_job(job.request.job), 1.0),
        }
    }

    /// Whether the job would be nearer its share with `charge` more than it has in `usage`.
    pub fn deserves(&self, job: JobId, usage: Usage, charge: f64) -> bool {
        self.jobs.get(&job).is_some_and(|account| account.utilization(usage, charge) < 1.0)
    }

    /// Whether the job is over its share, even after losing `lost`.
    pub fn is_over(&self, job: &SiteJob, node_table: &NodeTable, lost: u64) -> bool {
        let running = node_table.usage_of_job(job.request.job).running;
        self.accounts(job)[1].is_exceeded(running.saturating_sub(lost))
    }

    /// The same of its user.
    pub fn is_user_over(&self, job: &SiteJob, node_table: &NodeTable, lost: u64) -> bool {
        let running = node_table.usage_of_user(job.request.user).running;
        self.accounts(job)[0].is_exceeded(running.saturating_sub(lost))
    }

    /// Whether the job has no slot, or nearly a whole chunk less than its share.
    pub fn is_short(&self, job: &SiteJob, node_table: &NodeTable) -> bool {
        let running = node_table.usage_of_job(job.request.job).running;
        running == 0
            || running as f64 + NEARLY_A_CHUNK * job.mean_charge() <= self.accounts(job)[1].share
    }

    pub fn share(&self, job: JobId) -> f64 {
        self.jobs.get(&job).map_or(0.0, |account| account.share)
    }

    /// Divides `cores` among the jobs anew, and tells each its share.
    pub fn divide(
        &mut self,
        cores: u64,
        jobs: &mut BTreeMap<JobId, SiteJob>,
        node_table: &NodeTable,
        starvation: &Starvation,
    ) {
        let demand = |(&id, job): (&JobId, &SiteJob)| {
            let running = node_table.usage_of_job(id).running as f64;
            let wanted = running + job.counts.waiting as f64 * job.mean_charge();
            let wanted = wanted.max(starvation.held_for(id) as f64);
            let cores = wanted.min(job.counts.charge as f64).max(running);
            Demand { user: job.request.user, entitlement: job.entitlement, cores }
        };
        let shares = shares::divide(cores as f64, &jobs.iter().map(demand).collect::<Vec<_>>());
        let (old_users, old_jobs) =
            (std::mem::take(&mut self.users), std::mem::take(&mut self.jobs));
        let carry =
            |old: Option<&Account>| Account { share: 0.0, ..old.copied().unwrap_or_default() };
        for ((&id, job), share) in jobs.iter_mut().zip(shares) {
            let user = job.request.user;
            self.users.entry(user).or_insert_with(|| carry(old_users.get(&user))).share += share;
            self.jobs.insert(id, Account { share, ..carry(old_jobs.get(&id)) });
            job.expect_share(share);
        }
    }

    /// Adds the elapsed time's use to the accounts of the jobs that want more slots.
    pub fn review(
        &mut self,
        elapsed: Duration,
        jobs: &BTreeMap<JobId, SiteJob>,
        node_table: &NodeTable,
    ) {
        let contenders: Vec<&SiteJob> = jobs.values().filter(|job| job.has_work_ready()).collect();
        let chunk_time = |job: &&SiteJob| job.pace.pace().map_or(DEFAULT_WAIT, |pace| pace.mean);
        let horizon =
            contenders.iter().map(chunk_time).max().unwrap_or(DEFAULT_WAIT) * AVERAGING_ROUNDS;
        let grain = contenders.iter().map(|job| job.counts.grain).max().unwrap_or(1) as f64;
        let by_job =
            contenders.iter().map(|it| (it.request.job, node_table.usage_of_job(it.request.job)));
        book(&mut self.jobs, &by_job.collect(), elapsed, horizon, grain);

        let by_user = contenders
            .iter()
            .map(|it| (it.request.user, node_table.usage_of_user(it.request.user)));
        book(&mut self.users, &by_user.collect(), elapsed, horizon, grain);
    }
}

/// Moves each account's excess by what it has of all that the contenders have, beyond its part.
/// An excess evens out rounding and nothing more, so it is bounded by the largest `grain`.
fn book<K: Ord>(
    accounts: &mut BTreeMap<K, Account>,
    usage: &BTreeMap<K, Usage>,
    elapsed: Duration,
    horizon: Duration,
    grain: f64,
) {
    let held: f64 = usage.values().map(|usage| usage.running as f64).sum();
    let shares: f64 = usage.keys().filter_map(|key| Some(accounts.get(key)?.share)).sum();
    for (key, usage) in usage.iter().filter(|_| shares > 0.0) {
        if let Some(account) = accounts.get_mut(key) {
            let beyond = usage.running as f64 - held * account.share / shares;
            // The core-seconds stay as they are when the horizon leaps. A long first chunk is booked
            // before its length is known, and would otherwise be paid for many times over.
            if horizon > OUTLIER * account.horizon {
                account.excess *= account.horizon.div_duration_f64(horizon);
            }
            let step = elapsed.div_duration_f64(horizon).min(1.0);
            account.excess = (account.excess + beyond * step).clamp(-grain, grain);
            account.horizon = horizon;
        }
    }
}
