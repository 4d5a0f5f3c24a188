//! Each running job's part of the consortium.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::{
    Catalog, Class,
    shares::{self, Demand},
};
use gridspan_model::{Capacity, JobId, Needs, Time, User, job::Work};
use gridspan_protocol::message::Entitlement;

use super::balance::{Contender, Corrections};

/// What admission and fair shares need to know of an open job.
pub struct OpenJob<'a> {
    pub job: JobId,
    pub user: User,
    /// The running MPI job whose ranks have submitted it.
    pub parent: Option<JobId>,
    pub user_weight: f64,
    pub priority: i8,
    pub needs: &'a Needs,
    /// What its unfinished chunks would take if they all ran at once.
    pub cores: f64,
    /// What its running chunks take, in cores.
    pub running: f64,
    /// At the slowest site that has timed a chunk.
    pub chunk_time: Option<Duration>,
    pub file_bytes: u64,
    pub admitted: bool,
    pub has_work_left: bool,
    pub is_stalled: bool,
    /// It is stalled for want of its input or its files, and not of slots.
    pub is_blocked: bool,
    /// It can go on after a stall, during which others may have taken its room.
    pub needs_room_again: bool,
    /// Some of its input is at a site that is out of reach, so it need not begin yet.
    pub lacks_a_site: bool,
}

/// A running job's share of the consortium.
#[derive(Clone, Copy)]
pub struct FairShare {
    pub entitlement: Entitlement,
    /// The part of the slots and links that it can count on.
    pub fraction: f64,
}

/// What the scheduler remembers of the shares so far.
pub struct Fairness {
    revised: Time,
    users: Corrections<User>,
    jobs: Corrections<JobId>,
}

impl Fairness {
    pub fn new(now: Time) -> Self {
        Self { revised: now, users: Corrections::default(), jobs: Corrections::default() }
    }

    /// The shares of the jobs that may run on `all_cores`, of which `ranks` hold some.
    pub fn apportion(
        &mut self,
        now: Time,
        admitted: Vec<(OpenJob, Demand)>,
        ranks: &[Demand],
        all_cores: u64,
    ) -> BTreeMap<JobId, FairShare> {
        let all_cores = all_cores.max(1) as f64;
        let (jobs, mut demands): (Vec<_>, Vec<_>) = admitted.into_iter().unzip();
        charge_for_ranks(&mut demands, ranks, all_cores);
        self.compare(now, &jobs, &shares::divide(all_cores, &demands));
        for (job, demand) in jobs.iter().zip(&mut demands) {
            demand.entitlement.user_weight *= self.users.of(job.user);
            demand.entitlement.weight *= self.jobs.of(job.job);
        }
        // A job that wants less than its share could have all of it, wherever it asks.
        let unbounded: Vec<_> =
            demands.iter().map(|&it| Demand { cores: all_cores, ..it }).collect();
        let (shares, rights) =
            (shares::divide(all_cores, &demands), shares::divide(all_cores, &unbounded));
        let used = shares.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        let fair_share = |index: usize| FairShare {
            entitlement: demands[index].entitlement,
            fraction: (shares[index] / used).max(rights[index] / all_cores).min(1.0),
        };
        jobs.iter().enumerate().map(|(index, job)| (job.job, fair_share(index))).collect()
    }

    /// Compares what the jobs and their users have with their `shares`.
    fn compare(&mut self, now: Time, jobs: &[OpenJob], shares: &[f64]) {
        let elapsed = now - std::mem::replace(&mut self.revised, now);
        let mut users: BTreeMap<User, Contender> = BTreeMap::new();
        let mut wanting: BTreeMap<User, Vec<(JobId, Contender)>> = BTreeMap::new();
        // Chunks that nobody has timed may be endless, and then no weight has any effect.
        let are_timed = jobs.iter().all(|job| job.running == 0.0 || job.chunk_time.is_some());
        let chunk_time = jobs.iter().filter_map(|job| job.chunk_time).max().filter(|_| are_timed);
        for (job, &share) in jobs.iter().zip(shares) {
            let user = users.entry(job.user).or_default();
            (user.share, user.running) = (user.share + share, user.running + job.running);
            if job.has_work_left && 0.0 < share && share < job.cores {
                let contender = Contender { share, running: job.running };
                wanting.entry(job.user).or_default().push((job.job, contender));
            }
        }
        users.retain(|user, _| wanting.contains_key(user));
        self.users.revise(elapsed, chunk_time, [users.into_iter().collect()]);
        self.jobs.revise(elapsed, chunk_time, wanting.into_values());
    }
}

/// The cores that each running MPI job holds.
pub fn ranks(catalog: &Catalog, mean_node: Capacity) -> Vec<Demand> {
    let held = catalog.of_class(Class::Gang).filter_map(|(_, entry)| {
        let spec = &entry.spec;
        let Work::Mpi(work) = &spec.work else { return None };
        let (_, incarnation) = entry.gang.live()?;
        let slots: f64 = incarnation.parts.iter().map(|part| f64::from(part.slots)).sum();
        let (user_weight, priority) =
            (catalog.allowance(spec.owner).weight, catalog.priority(spec));
        Some(Demand {
            user: spec.owner.user(),
            entitlement: Entitlement { user_weight, priority, ..Entitlement::default() },
            cores: slots * f64::from(work.needs.on(mean_node).cores),
        })
    });
    held.collect()
}

/// Sites divide only the cores that ranks leave. So a user's weight is cut to the part of their
/// share that their own ranks do not already hold. Ranks are never preempted, and may hold more.
fn charge_for_ranks(demands: &mut [Demand], ranks: &[Demand], all_cores: f64) {
    if ranks.is_empty() {
        return;
    }
    let all = [demands, ranks].concat();
    let mut users: BTreeMap<User, (f64, f64)> = BTreeMap::new();
    for (demand, share) in all.iter().zip(shares::divide(all_cores, &all)) {
        users.entry(demand.user).or_default().0 += share;
    }
    ranks.iter().for_each(|it| users.entry(it.user).or_default().1 += it.cores);
    for demand in demands {
        let (share, held) = users[&demand.user];
        if held > 0.0 {
            demand.entitlement.user_weight *= (1.0 - held / share).max(0.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How a site divides what Ada's ranks leave of 100 cores between her endless job and Bob's.
    fn chunks_beside(held: f64) -> Vec<f64> {
        let (needs, users) = (&Needs::default(), ["ada@a", "bob@a"].map(|it| it.parse().unwrap()));
        let open_job = |(job, user)| OpenJob {
            job: JobId(job),
            user,
            parent: None,
            user_weight: 1.0,
            priority: 0,
            needs,
            cores: 1e4,
            running: 0.0,
            chunk_time: None,
            file_bytes: 0,
            admitted: true,
            has_work_left: true,
            is_stalled: false,
            needs_room_again: false,
            is_blocked: false,
            lacks_a_site: false,
        };
        let ranks = [Demand { user: users[0], entitlement: Entitlement::default(), cores: held }];
        let now = Time::default();
        let demands =
            users.map(|user| Demand { user, entitlement: Entitlement::default(), cores: 1e4 });
        let jobs = (0..).zip(users).map(open_job).zip(demands).collect();
        let fair_shares = Fairness::new(now).apportion(now, jobs, &ranks, 100);
        let demands = fair_shares.values().zip(users).map(|(it, user)| Demand {
            user,
            entitlement: it.entitlement,
            cores: 1e4,
        });
        shares::divide(100.0 - held, &Vec::from_iter(demands)).into_iter().map(f64::round).collect()
    }

    #[test]
    fn ranks_count_in_their_users_share() {
        assert_eq!(chunks_beside(30.0), [20.0, 50.0]);
        assert_eq!(chunks_beside(70.0), [0.0, 30.0]);
    }
}
