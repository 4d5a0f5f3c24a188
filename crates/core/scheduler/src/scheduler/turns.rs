//! No more jobs start than the slots can run, and users take turns at starting them.
//!
//! Sites share their slots among the jobs that have started. But every such job costs each round,
//! report and directive something, so when users outnumber the slots they must wait here instead.
//! The next job is that of the user who has lately had least, for her weight.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::tuning::ROUNDS_IN_HAND;
use gridspan_model::{Capacity, Needs, Time, User};

use super::fairness::OpenJob;

/// However few the slots, so many jobs cost nothing that matters.
const LEAST_CORES_IN_HAND: f64 = 64.0;

/// Use fades by a factor of e in this time. It covers many turns of hundreds of users.
const MEMORY: Duration = Duration::from_secs(60);

/// A start counts as a core for this long, since a short job may end before any report shows it running.
const START_CHARGE_S: f64 = 0.25;

/// The core-seconds that each user has lately had.
#[derive(Default)]
pub struct RecentUse {
    revised: Time,
    core_seconds: BTreeMap<User, f64>,
}

impl RecentUse {
    /// Adds what the jobs have had since the last round.
    pub fn revise<'a>(&mut self, now: Time, jobs: impl Iterator<Item = &'a OpenJob<'a>>) {
        let elapsed = now - std::mem::replace(&mut self.revised, now);
        let left = (-elapsed.div_duration_f64(MEMORY)).exp();
        self.core_seconds.retain(|_, used| {
            *used *= left;
            *used > START_CHARGE_S / 100.0
        });
        for job in jobs.filter(|job| job.running > 0.0) {
            *self.core_seconds.entry(job.user).or_default() += job.running * elapsed.as_secs_f64();
        }
    }

    pub fn note_start(&mut self, user: User) {
        *self.core_seconds.entry(user).or_default() += START_CHARGE_S;
    }

    /// The lowest goes first. It is above zero, and rises with each start.
    pub fn turn(&self, job: &OpenJob) -> u64 {
        let used = self.core_seconds.get(&job.user).unwrap_or(&0.0) + START_CHARGE_S;
        // Positive numbers have the order of their bits.
        (used / job.user_weight.max(f64::MIN_POSITIVE)).to_bits()
    }
}

/// The jobs that have started and still need slots, in one round. Each counts as one chunk's cores.
///
/// Each priority is counted alone, so that sites can give it its share, and preempt for it.
pub struct InHand<'a> {
    mean_node: Capacity,
    most_cores: f64,
    priorities: BTreeMap<i8, Level<'a>>,
}

#[derive(Default)]
struct Level<'a> {
    cores: f64,
    /// Of all the users who have open jobs.
    weight: f64,
    cores_of_users: BTreeMap<User, f64>,
    kinds: BTreeMap<&'a Needs, Kind>,
}

/// How many jobs with the same needs are running, and how many wait for a slot.
#[derive(Clone, Copy, Default)]
struct Kind {
    running: usize,
    waiting: usize,
}

impl<'a> InHand<'a> {
    /// None is counted yet. `open` has at least one job of each user and priority.
    pub fn new<'b>(
        all_cores: f64,
        mean_node: Capacity,
        open: impl Iterator<Item = &'b OpenJob<'b>>,
    ) -> Self {
        let mut priorities = BTreeMap::<i8, Level>::new();
        for job in open {
            let level = priorities.entry(job.priority).or_default();
            if level.cores_of_users.insert(job.user, 0.0).is_none() {
                level.weight += job.user_weight;
            }
        }
        let most_cores = (ROUNDS_IN_HAND * all_cores).max(LEAST_CORES_IN_HAND);
        Self { mean_node, most_cores, priorities }
    }

    pub fn has_place_for(&self, job: &OpenJob) -> bool {
        let level = &self.priorities[&job.priority];
        // The jobs in hand may be another user's long ones, or may all wait for other nodes.
        let own_cores = level.cores_of_users[&job.user] + self.chunk_cores(job);
        let is_within_share = own_cores * level.weight <= self.most_cores * job.user_weight;
        let kind = level.kinds.get(job.needs).copied().unwrap_or_default();
        level.cores < self.most_cores
            || is_within_share
            || kind.waiting < kind.running.max(1)
            // Its ranks hold their slots while they wait for it.
            || job.parent.is_some()
    }

    pub fn add(&mut self, job: &OpenJob<'a>) {
        if job.is_stalled || job.cores == 0.0 {
            return;
        }
        let cores = self.chunk_cores(job);
        let level = self.priorities.entry(job.priority).or_default();
        level.cores += cores;
        *level.cores_of_users.entry(job.user).or_default() += cores;
        let kind = level.kinds.entry(job.needs).or_default();
        *if job.running > 0.0 { &mut kind.running } else { &mut kind.waiting } += 1;
    }

    fn chunk_cores(&self, job: &OpenJob) -> f64 {
        f64::from(job.needs.on(self.mean_node).cores.max(1))
    }
}
