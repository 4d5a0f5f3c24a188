//! What gateways tell the scheduler.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub use gridspan_model::cost::Pace;
use gridspan_model::{
    Capacity, Chunk, ChunkSet, InputDigest, JobId, Resources, User,
    status::{MemoryUse, NoteKind, SlowChunk},
};
use serde::{Deserialize, Serialize};

use super::{OutputDigest, Preempted, Serial};
use crate::{estimate::Timing, gang};

/// A gateway's report to the scheduler on its site and its jobs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The latest directive that the gateway has obeyed.
    pub serial: Serial,
    pub nodes: u64,
    pub cores: u64,
    /// The site's kinds of node, leaving out any that another kind can stand in for. `None` until
    /// the gateway leads, and has heard from its nodes.
    pub node_kinds: Option<Vec<Arc<Resources>>>,
    /// Of the gateway's copy of its site's policy.
    pub policy_edition: Option<gridspan_model::policy::Edition>,
    /// What the ranks behind it hold.
    pub ranks: BTreeMap<JobId, (User, Capacity)>,
    /// Empty unless the gateway leads, and has heard what its nodes hold.
    pub jobs: BTreeMap<JobId, JobReport>,
    pub gangs: gang::Report,
    /// The gateway's budget for jobs' files and chunks, if it has one.
    pub disk_bytes: Option<u64>,
    /// Between two whole reports: `jobs` has only those whose news should not wait for the next.
    pub is_partial: bool,
}

/// A site's progress in one job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobReport {
    pub share: ChunkSet,
    /// Kept for a node or dispatched to it, or computed and not yet saved.
    pub started: ChunkSet,
    /// Not started, and already at the site.
    pub buffered: ChunkSet,
    /// In the site's cache, started or not. To fetch one costs a round trip, and no link's bytes.
    pub cached: ChunkSet,
    /// The chunks that may hold up the job's end.
    pub stragglers: Vec<Straggler>,
    /// How many of the job's chunks the site can run at once, or can when its files have arrived.
    pub slots: u64,
    /// How many chunks are kept for nodes or dispatched to them.
    pub dispatched: u64,
    /// What those that are running count for in fair shares, in cores.
    pub charge: u64,
    /// Those of the slots that no job is using.
    pub idle_slots: u64,
    /// For a lease: those of the slots that are within its user's fair share.
    pub leasable_slots: u64,
    pub has_files: bool,
    /// For how long the site has had chunks to compute, and none dispatched.
    pub stalled: Duration,
    /// In groups: how many slots are computing, and how long they will take yet. Without a pace,
    /// how long they have taken so far.
    pub busy: Vec<(u32, Duration)>,
    pub timings: Vec<Timing>,
    /// The version of the estimate that the site uses.
    pub estimate_version: u64,
    /// Computed here since the job began. Where that is many ranges, each report has some of them.
    pub computed: ChunkSet,
    pub since_computed: Option<Duration>,
    pub pace: Option<Pace>,
    /// Until enough chunks have ended for a `pace`: what those that have suggest.
    pub early_pace: Option<Pace>,
    /// How long each chunk took that has ended since the last report, in a job of few chunks.
    pub times: Vec<(Chunk, Duration)>,
    /// Half of the slots have been running their present chunks for at least this long.
    pub running_for: Duration,
    /// The compressed size of recently fetched chunks, as a part of their full size.
    pub compression_ratio: Option<f64>,
    /// The size of one chunk's output.
    pub output_bytes: u64,
    /// The most that two neighbouring partials have both written.
    pub overlap_bytes: u64,
    pub given_up: BTreeMap<Chunk, GivenUp>,
    /// Where and why the kernel last failed, if it seems to fail on all of the site's nodes.
    pub site_fault: Option<String>,
    pub failed_attempts: FailedAttempts,
    pub preempted: Preempted,
    pub failure: Option<String>,
    pub waiting_for: Option<String>,
    /// Why the site has no slot for the job, although it has nodes that fit.
    pub shortage: Option<String>,
    /// New since the last report.
    pub notes: Vec<(NoteKind, String)>,
    /// The chunks that have taken longest here, each with the time since it ended.
    #[serde(default)]
    pub slowest: Vec<(SlowChunk, Duration)>,
    /// Of all the site's compute hosts, whichever jobs use it.
    #[serde(default)]
    pub memory: MemoryUse,
    /// Under `--verify`: the outputs that are to be compared with a second.
    pub unverified: BTreeMap<Chunk, Vec<OutputDigest>>,
    /// The answer to the directive's `left_out`.
    #[serde(default)]
    pub left_out: Option<LeftOut>,
    /// The nodes that fit the job are on more than one host, whether or not they can run it just now.
    #[serde(default)]
    pub has_second_host: bool,
    /// Until a host has the job's files: the one that the site waits for.
    #[serde(default)]
    pub arriving: Option<gridspan_model::transfer::Transfer>,
}

/// The attempts at a job's chunks whose kernels have failed, since the site's leader began to lead.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FailedAttempts {
    pub count: u64,
    /// Which chunk failed first, where and why.
    pub first: Option<String>,
    /// Present while no attempt has succeeded at the site, and no first one is still running.
    pub first_round: Option<FailedRound>,
}

/// The first attempts at a site, all of which have failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailedRound {
    pub chunks: ChunkSet,
    pub nodes: u64,
    /// For how long the longest of them ran.
    pub longest: Duration,
}

/// What a site's input holds in the chunks that a result lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeftOut {
    /// All that the result lacks, at any site.
    pub chunks: ChunkSet,
    /// Of those that this site holds, or why they cannot be read.
    pub inputs: Result<InputDigest, String>,
}

/// A running chunk that may hold up its job's end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Straggler {
    pub chunk: Chunk,
    /// Of its oldest attempt.
    pub age: Duration,
    /// Until its soonest attempt ends. `None` if the site has finished no chunk to judge by.
    pub left: Option<Duration>,
    /// For how long its oldest attempt has done nothing. Zero unless its other attempts are idle too.
    pub idle_for: Duration,
}

/// A chunk that has failed again and again at one site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GivenUp {
    /// On how many different nodes.
    pub nodes: u64,
    /// Whether the site has ruled out that only those nodes are at fault.
    pub is_conclusive: bool,
    pub cause: FailureCause,
    /// Where and why. Only a report's first few chunks have it.
    pub last: Option<String>,
}

/// Why a site has given a chunk up. Only a kernel's failure says how it might fare elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum FailureCause {
    Kernel,
    /// It fits no gateway there.
    TooLarge,
    /// It reads a file that the site lacks, or has another version of.
    OtherFiles,
}
