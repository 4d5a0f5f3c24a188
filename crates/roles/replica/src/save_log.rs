//! Logs what a replica does for each job's result, so that a slow save shows what it waits for.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use gridspan_model::JobId;
use gridspan_protocol::message::LARGE_BYTES;
use gridspan_reduce::reducer::{Effect, Event, TileOrder, Wanted};

/// A job has a line this often while something happens to it.
const EVERY: Duration = Duration::from_secs(1);

/// The counts of the jobs for which something has happened since their last line, and since when.
#[derive(Default)]
pub struct SaveLog(BTreeMap<JobId, (Instant, Counts)>);

/// What has been ordered, and what has ended, on all of the replica's hosts.
#[derive(Default)]
struct Counts {
    stored: u64,
    stored_bytes: u64,
    pulls: u64,
    combines: u64,
    fetches: u64,
    slices: u64,
    copied: u64,
    makings: u64,
    /// The partials and slices that those makings read.
    parts: usize,
    made: u64,
    /// Also those that were stopped.
    failed: u64,
}

impl SaveLog {
    fn of(&mut self, job: JobId) -> &mut Counts {
        &mut self.0.entry(job).or_insert_with(|| (Instant::now(), Counts::default())).1
    }

    pub fn note_event(&mut self, event: &Event) {
        match *event {
            Event::Stored { job, ref extent, .. } => {
                let counts = self.of(job);
                counts.stored += 1;
                counts.stored_bytes += extent.bytes;
            }
            Event::Fetched { job, outcome: Err(_), .. }
            | Event::Made { job, outcome: Err(_), .. }
            | Event::PullFailed { job, .. } => self.of(job).failed += 1,
            Event::Fetched { job, wanted: Wanted::Slice(_), .. } => self.of(job).slices += 1,
            Event::Fetched { job, .. } => self.of(job).copied += 1,
            Event::Made { job, .. } => self.of(job).made += 1,
            _ => {}
        }
    }

    pub fn note_effect(&mut self, effect: &Effect) {
        match *effect {
            Effect::Pull { job, .. } => self.of(job).pulls += 1,
            Effect::Combine { job, .. } => self.of(job).combines += 1,
            Effect::Tiles { job, order: TileOrder::Fetch { .. } } => self.of(job).fetches += 1,
            Effect::Tiles { job, order: TileOrder::Abandon(_) } => self.of(job).failed += 1,
            Effect::Tiles { job, order: TileOrder::Make { ref ingredients, .. } } => {
                let counts = self.of(job);
                counts.makings += 1;
                counts.parts += ingredients.len();
            }
            _ => {}
        }
    }

    /// Called at each tick. A job that has only stored a few small partials is passed over.
    pub fn write(&mut self) {
        for (job, (_, counts)) in self.0.extract_if(.., |_, (since, _)| since.elapsed() >= EVERY) {
            let Counts { fetches, slices, copied, makings, made, failed, .. } = counts;
            if counts.stored_bytes >= LARGE_BYTES
                || fetches + slices + copied + makings + made + failed > 0
            {
                tracing::info!(
                    %job,
                    stored = counts.stored,
                    stored_bytes = counts.stored_bytes,
                    pulls = counts.pulls,
                    combines = counts.combines,
                    fetches,
                    slices,
                    copied,
                    makings,
                    parts = counts.parts,
                    made,
                    failed,
                    "a second of a save"
                );
            }
        }
    }
}
