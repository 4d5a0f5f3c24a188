//! Has a replica hold all the work that stopped jobs have kept, as it holds all results.
//!
//! Once a job has been salvaged its partials no longer change, and the log says how many chunks they
//! cover. A replica rereads those that it has, and copies the rest, one job at a time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridspan_catalog::{Catalog, Class};
use gridspan_consensus::Index;
use gridspan_model::{ChunkSet, JobId, Peer, Time, job::Divisible};

use super::scrubber::SCRUB_ROUND;

/// Between two attempts at one job.
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// The same, if there was no room for work that is safe elsewhere.
const RETRY_CROWDED_AFTER: Duration = Duration::from_secs(60);

/// An order to copy the partials of a stopped job that other replicas have, and this one lacks.
#[derive(Clone, Debug)]
pub struct Restock {
    pub job: JobId,
    pub work: Arc<Divisible>,
    /// How many chunks were salvaged, with those that are `skipped`.
    pub chunks: u64,
    pub skipped: ChunkSet,
    /// What an earlier attempt has verified and synced. Without it, the folder is read first.
    pub held: Option<ChunkSet>,
    pub sources: Vec<Peer>,
    pub voters: Vec<Peer>,
    /// Of the results and files that this replica has yet to copy or to verify. They come first.
    pub lacking_bytes: u64,
}

/// Ends a [`Restock`], unless the job has been resumed or removed meanwhile.
#[derive(Clone, Debug)]
pub struct Restocked {
    pub job: JobId,
    pub held: Option<ChunkSet>,
    pub stock: Stock,
}

/// What an attempt has left a replica with.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stock {
    Whole,
    /// It has no room for the rest, which a majority of the voters have.
    Crowded,
    /// It lacks chunks, but every source has answered and has no more.
    Exhausted,
    Short,
}

/// The other replicas, by whether they can be asked now.
#[derive(Default)]
pub(super) struct Sources {
    pub ready: Vec<Peer>,
    pub voters: Vec<Peer>,
    pub are_some_away: bool,
    /// A dismissed replica that is out of reach may be dead. To wait for it would stop the dismissal.
    pub are_some_excused: bool,
}

/// How far this replica has come with each stopped job.
#[derive(Default)]
pub(super) struct KeptWork {
    jobs: BTreeMap<JobId, Job>,
    applied: Index,
    under_way: Option<(JobId, Sources)>,
    /// The attempt that is under way may have counted on a store host that has left since.
    is_outdated: bool,
}

#[derive(Default)]
struct Job {
    /// The entry of the log from which on it may have been stopped.
    since: Index,
    held: Option<ChunkSet>,
    /// This replica has all that it can get, or needs to.
    is_stocked: bool,
    /// And no later attempt could bring more. The next only rereads it all, for rot.
    is_settled: bool,
    next_attempt: Time,
}

impl KeptWork {
    pub fn follow(&mut self, catalog: &Catalog, applied: Index) {
        let since = applied.min(self.applied + 1);
        let mut earlier = std::mem::take(&mut self.jobs);
        for (job, _) in catalog.of_class(Class::HasKeptWork) {
            let new = || Job { since, ..Job::default() };
            self.jobs.insert(job, earlier.remove(&job).unwrap_or_else(new));
        }
        self.under_way.take_if(|(job, _)| !self.jobs.contains_key(job));
        self.applied = applied;
    }

    /// The job that has waited longest goes first, or a hopeless one would take every turn.
    pub fn begin(
        &mut self,
        now: Time,
        catalog: &Catalog,
        sources: Sources,
        lacking_bytes: impl FnOnce() -> u64,
    ) -> Option<Restock> {
        self.under_way.is_none().then_some(())?;
        let due = self.jobs.iter().filter(|(_, it)| it.next_attempt <= now);
        let due = due.filter_map(|(&job, state)| Some((job, state, catalog.job(job)?)));
        let (job, state, entry) =
            due.filter(|it| !it.2.kept.is_salvaging).min_by_key(|it| it.1.next_attempt)?;
        let restock = Restock {
            job,
            work: entry.divisible()?.clone(),
            chunks: entry.salvaged_chunks(),
            skipped: entry.kept.skipped.clone(),
            held: state.held.clone().filter(|_| !state.is_settled),
            sources: sources.ready.clone(),
            voters: sources.voters.clone(),
            lacking_bytes: lacking_bytes(),
        };
        self.under_way = Some((job, sources));
        self.is_outdated = false;
        Some(restock)
    }

    pub fn end(&mut self, now: Time, Restocked { job, held, stock }: Restocked) {
        let Some((_, sources)) = self.under_way.take_if(|it| it.0 == job) else { return };
        let Some(state) = self.jobs.get_mut(&job).filter(|_| !self.is_outdated) else { return };
        let is_lost = stock == Stock::Exhausted && !sources.are_some_away;
        state.is_stocked = matches!(stock, Stock::Whole | Stock::Crowded) || is_lost;
        state.is_settled = stock == Stock::Whole || is_lost && !sources.are_some_excused;
        let rest = match stock {
            _ if state.is_settled => SCRUB_ROUND,
            Stock::Crowded => RETRY_CROWDED_AFTER,
            _ => RETRY_AFTER,
        };
        (state.held, state.next_attempt) = (held, now + rest);
    }

    /// Every job's work must be counted again.
    pub fn doubt(&mut self) {
        self.jobs.values_mut().for_each(|job| *job = Job::default());
        self.is_outdated = true;
    }

    /// The same for one job, if it has stopped.
    pub fn doubt_job(&mut self, job: JobId) {
        self.jobs.entry(job).and_modify(|state| *state = Job::default());
        self.is_outdated |= self.under_way.as_ref().is_some_and(|&(other, _)| other == job);
    }

    /// It has the work of every job that had stopped by this entry, as far as any replica has.
    pub fn stocked_through(&self) -> Index {
        let owed = self.jobs.values().filter(|it| !it.is_stocked);
        owed.map(|it| it.since.saturating_sub(1)).min().unwrap_or(self.applied)
    }
}
