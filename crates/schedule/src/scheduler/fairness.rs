//! Which jobs run at once, and each one's claim on the nodes.

use std::{cmp::Reverse, collections::BTreeMap};

use gridspan_model::{JobId, Peer};

/// Every running job keeps its files on every host, so only so many run at once.
const MOST_RUNNING: usize = 32;
/// So many more may be stalled, and keep their files but not their places.
const MOST_STALLED: usize = 96;
/// A user's next large job runs beside the first, to fill its tail; further ones wait.
const LARGE_JOBS_EACH: usize = 2;
/// The claim of that next job, against the first one's.
const UNDERSTUDY: f64 = 0.125;
const PRIORITY_RANGE: i8 = 20;

pub struct Applicant {
    pub job: JobId,
    pub owner: Peer,
    pub priority: i8,
    pub chunks: u64,
    pub admitted: bool,
    pub has_work_left: bool,
    pub is_stalled: bool,
    /// Some of its input is at a site that is out of reach, so it need not begin yet.
    pub lacks_a_site: bool,
}

/// A job's weight, and the total of all the jobs that want nodes.
#[derive(Clone, Copy)]
pub struct Portion {
    pub weight: f64,
    pub total: f64,
}

impl Portion {
    pub fn fraction(self) -> f64 {
        self.weight / self.total.max(self.weight)
    }
}

/// The weights of the jobs that may run. Users get equal parts, doubled for each step of priority.
/// A job of no more than one round of all `nodes` is small, and never waits behind its owner's others.
pub fn weigh(applicants: impl Iterator<Item = Applicant>, nodes: u64) -> BTreeMap<JobId, f64> {
    let mut applicants: Vec<Applicant> = applicants.collect();
    applicants.sort_by_key(|applicant| (Reverse(applicant.priority), applicant.job));
    let admitted = || applicants.iter().filter(|applicant| applicant.admitted);
    let stalled = admitted().filter(|applicant| applicant.is_stalled).count();
    let mut room = (MOST_RUNNING + stalled.min(MOST_STALLED)).saturating_sub(admitted().count());
    let mut large_jobs: BTreeMap<Peer, usize> = BTreeMap::new();
    let mut totals: BTreeMap<Peer, f64> = BTreeMap::new();
    let mut running = Vec::new();
    for applicant in applicants {
        let large = applicant.chunks > nodes && applicant.has_work_left;
        let ahead = large_jobs.entry(applicant.owner).or_default();
        if !applicant.admitted {
            if room == 0 || applicant.lacks_a_site || (large && *ahead >= LARGE_JOBS_EACH) {
                continue;
            }
            room -= 1;
        }
        let part = if large && *ahead > 0 { UNDERSTUDY } else { 1.0 };
        *ahead += usize::from(large);
        *totals.entry(applicant.owner).or_default() +=
            if applicant.has_work_left { part } else { 0.0 };
        running.push((applicant, part));
    }
    let weights = running.into_iter().map(|(Applicant { job, owner, priority, .. }, part)| {
        let boost = 2f64.powi(priority.clamp(-PRIORITY_RANGE, PRIORITY_RANGE).into());
        (job, boost * part / totals[&owner].max(part))
    });
    weights.collect()
}
