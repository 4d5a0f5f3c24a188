//! What the scheduler tells users about a job. Times are seconds since it was submitted.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Chunk, ChunkSet, InputDigest, Site, cost::Measurements, job::Blob, mpi::MpiProgress,
    planted::Bug, transfer::Transfer,
};

/// How a job ended. The log commits it once, and it never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Saved(Blob),
    /// The result is saved like any other, and lacks these chunks.
    Incomplete {
        result: Blob,
        skipped: ChunkSet,
    },
    Failed(String),
    Cancelled,
}

impl Outcome {
    pub fn of_result(result: Blob, skipped: ChunkSet) -> Self {
        if skipped.is_empty() || Bug::SkipUnreported.is_planted() {
            Self::Saved(result)
        } else {
            Self::Incomplete { result, skipped }
        }
    }

    /// What is saved, whether or not it has every chunk.
    pub fn result(&self) -> Option<Blob> {
        match *self {
            Self::Saved(result) | Self::Incomplete { result, .. } => Some(result),
            Self::Failed(_) | Self::Cancelled => None,
        }
    }
}

/// How far a job has got, and what it waits for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub chunks: u64,
    pub computed: u64,
    /// Chunks whose partials are on replicas at two sites, or on their node and at their home.
    pub saved: u64,
    /// Condemned chunks that are left out of the result.
    pub skipped: ChunkSet,
    pub elapsed_s: f64,
    pub forecast_s: Option<f64>,
    /// What limits the job just now, in words.
    pub bottleneck: Option<String>,
    /// Why the job cannot go on just now, in words.
    pub waiting_for: Option<String>,
    /// All that it waits for is its turn.
    pub is_queued: bool,
    /// Set once the job has computed and saved nothing for a minute.
    pub stall: Option<Stall>,
    /// The lowest chunk, of those on the replicas, whose output held a NaN, or an infinity that wins.
    pub first_nan: Option<Chunk>,
    /// What the whole input held, once a replica has every chunk's output.
    pub inputs: Option<InputDigest>,
    /// If the nodes have run several builds of an installed kernel: for each, the sites that have it.
    pub differing_builds: Vec<Vec<Site>>,
    pub sites: Vec<SiteProgress>,
    pub mpi: Option<MpiProgress>,
    /// Of those that are computed: the chunks whose partials were taken over from an earlier job.
    #[serde(default)]
    pub reused: u64,
    /// Its outputs stay at the sites, and only their digests are saved.
    #[serde(default)]
    pub is_kept: bool,
    /// How many attempts at chunks have failed.
    #[serde(default)]
    pub failed_attempts: u64,
    /// Which chunk failed first, where and why.
    #[serde(default)]
    pub first_failure: Option<String>,
    /// For each site that has yet to begin for want of the job's files: the one that it waits for.
    #[serde(default)]
    pub arriving: Vec<(Site, Transfer)>,
    /// A file, in quotes, that an attempt which counts has left in its working folder for nobody.
    #[serde(default)]
    pub dropped_file: Option<String>,
}

/// Begins the message of a task whose output counts although it has left a file that nobody collects.
pub const DROPPED_FILE: &str =
    "gridspan: this file, and any other that the task left, is not kept: ";

/// The name that follows [`DROPPED_FILE`] in an attempt's message.
pub fn dropped_file_in(message: &str) -> Option<String> {
    const MOST_CHARACTERS: usize = 200;
    let name = message.split_once(DROPPED_FILE)?.1.lines().next()?;
    Some(name.chars().filter(|letter| !letter.is_control()).take(MOST_CHARACTERS).collect())
}

/// Why a job fails when a chunk is condemned and may not be skipped.
pub fn too_many_failures(allowed: u64, why: &str) -> String {
    match allowed {
        0 => why.into(),
        _ => format!("more chunks failed than --skip-failed {allowed} allows: {why}"),
    }
}

/// Such as `3, 17-20`, and not much longer however many there are.
pub fn list_chunks(chunks: &ChunkSet) -> String {
    const MOST_RANGES: usize = 40;
    let mut ranges = chunks.ranges().map(|range| match range.end - range.start {
        1 => range.start.to_string(),
        _ => format!("{}-{}", range.start, range.end - 1),
    });
    let listed = ranges.by_ref().take(MOST_RANGES).collect::<Vec<_>>().join(", ");
    if ranges.next().is_some() { listed + " and more" } else { listed }
}

impl Progress {
    /// `None` if the forecast has been overtaken, or the job waits for something that it leaves out.
    pub fn left_s(&self) -> Option<f64> {
        const LEAST_SHOWN_S: f64 = 0.1;
        let is_stuck =
            self.waiting_for.is_some() || self.stall.as_ref().is_some_and(|stall| stall.is_alarm);
        Some(self.forecast_s? - self.elapsed_s)
            .filter(|&left_s| left_s >= LEAST_SHOWN_S && !is_stuck)
    }

    /// In words, for the site that is furthest from having the job's files.
    pub fn arrival(&self) -> Option<String> {
        let (site, transfer) = self
            .arriving
            .iter()
            .max_by_key(|(_, transfer)| transfer.of_bytes.saturating_sub(transfer.bytes))?;
        let others = match self.arriving.len() - 1 {
            0 => String::new(),
            1 => " (1 other site waits too)".into(),
            count => format!(" ({count} other sites wait too)"),
        };
        let subject = transfer.subject();
        Some(match transfer.bytes < transfer.of_bytes {
            true => format!("{subject} is on its way to {site}: {}{others}", transfer.amounts()),
            false => {
                format!("{subject} has reached {site}, whose hosts are getting it ready{others}")
            }
        })
    }

    /// What a user should be told even though the job succeeds.
    pub fn warning(&self) -> Option<String> {
        let nan = self
            .first_nan
            .map(|chunk| format!("chunk {chunk} is the first that wrote a NaN or an infinity"));
        let names =
            |sites: &Vec<Site>| Vec::from_iter(sites.iter().map(Site::to_string)).join(", ");
        let builds = Vec::from_iter(self.differing_builds.iter().map(names));
        let builds = (!builds.is_empty()).then(|| {
            format!(
                "the nodes have different builds of the kernel or its libraries (one at {}), so the \
                 result may depend on where each chunk ran: bring one with --software",
                builds.join("; one at ")
            )
        });
        let dropped = self.dropped_file.as_ref().map(|name| {
            format!(
                "kernels have left files that are not kept, such as {name}: name them with --collect, \
                 or keep scratch files in $TMPDIR"
            )
        });
        let all = nan.into_iter().chain(builds).chain(dropped);
        all.reduce(|first, second| format!("{first}; and {second}"))
    }
}

/// Why a job shows no progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    pub for_s: f64,
    pub why: String,
    /// Something is wrong. Otherwise the job only queues, or has long chunks or large files.
    pub is_alarm: bool,
}

/// How far one site has got with its part of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteProgress {
    pub site: Site,
    /// How many of the job's chunks it can run at once.
    pub slots: u64,
    pub busy_slots: u64,
    /// Chunks computed here.
    pub chunks: u64,
    /// Those of them that are not yet on the replicas.
    pub unsaved: u64,
    /// The chunks that the plan expects it to have computed by the end.
    pub planned: u64,
    /// Why the site gets no more of the job's chunks.
    pub set_aside: Option<String>,
    pub chunk_s: Option<f64>,
    pub started_s: Option<f64>,
    /// When its latest chunk was computed.
    pub finished_s: Option<f64>,
    pub forecast_s: Option<f64>,
}

/// A job's history, thinned so that it stays small however long the job runs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobRecord {
    pub progress: Progress,
    pub samples: Vec<Sample>,
    pub notes: Vec<Note>,
    /// Once a divisible job has been saved.
    pub measurements: Option<Measurements>,
    /// Each site's slowest few chunks, with the times at which they ended.
    #[serde(default)]
    pub slowest: BTreeMap<Site, Vec<(SlowChunk, f64)>>,
    /// A few of each site's chunks that are running, and may hold up the job's end.
    #[serde(default)]
    pub lagging: BTreeMap<Site, Vec<Chunk>>,
}

/// A chunk that took long, and where it ran.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowChunk {
    pub chunk: Chunk,
    pub node: SocketAddr,
    pub took: Duration,
}

impl SlowChunk {
    /// How many are named for each site.
    pub const NAMED: usize = 3;

    /// Adds one to a list of the slowest, which stays sorted and short.
    pub fn rank<T>(self, with: T, slowest: &mut Vec<(Self, T)>) {
        if slowest.iter().all(|(it, _)| it.chunk != self.chunk) {
            slowest.insert(slowest.partition_point(|(it, _)| it.took >= self.took), (self, with));
            slowest.truncate(Self::NAMED);
        }
    }
}

/// The memory of one host or of many, as Linux counts it. Zero if it is not known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemoryUse {
    pub used_mib: u64,
    pub total_mib: u64,
}

/// A job's state at one moment, for the report's charts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub at_s: f64,
    pub sites: Vec<SiteSample>,
    pub links: Vec<LinkSample>,
    /// As in [`Progress`].
    #[serde(default)]
    pub computed: u64,
    #[serde(default)]
    pub saved: u64,
}

/// One site, in a [`Sample`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteSample {
    pub site: Site,
    pub chunks: u64,
    pub planned: u64,
    pub busy_slots: u64,
    #[serde(default)]
    pub memory: MemoryUse,
    #[serde(default)]
    pub slots: u64,
    /// Those that no job is using.
    #[serde(default)]
    pub idle_slots: u64,
    #[serde(default)]
    pub has_files: bool,
}

/// One direction of a link, in a [`Sample`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkSample {
    pub from: Site,
    pub to: Site,
    pub capacity_mbit: f32,
    pub used_mbit: f32,
}

/// One line of `gridspan logs`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Note {
    pub at_s: f64,
    pub site: Option<Site>,
    pub kind: NoteKind,
    pub text: String,
}

/// What a [`Note`] is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NoteKind {
    /// What a program wrote to its standard error.
    Output,
    Fault,
    /// Where work went: chunks from one site's share to another's, or ranks to several sites.
    Move,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_time_is_said_to_be_left_of_a_job_that_is_stuck() {
        let well = Progress { elapsed_s: 8.0, forecast_s: Some(10.0), ..Progress::default() };
        let stall = Some(Stall { for_s: 60.0, why: "it hangs".into(), is_alarm: true });
        assert_eq!(well.left_s(), Some(2.0));
        assert_eq!(Progress { elapsed_s: 10.0, ..well.clone() }.left_s(), None);
        assert_eq!(Progress { stall, ..well.clone() }.left_s(), None);
        assert_eq!(Progress { waiting_for: Some("a site".into()), ..well }.left_s(), None);
    }
}
