//! The tuned constants and the timeouts of the scheduler and the site leaders.
//!
//! Bounds on memory and messages are beside what they bound. `scripts/sweep-constants` shows what
//! happens when each is changed, and `journal/the-constants.md` has its results.

use std::time::Duration;

use gridspan_model::Rate;
pub use gridspan_planner::tuning::*;

// Judging times.

/// A chunk or a node that takes this many times the ordinary time is not merely unlucky. One that
/// has overrun is taken to need this many times its overrun yet.
pub const OUTLIER: u32 = 2;

/// A kernel hangs if it takes this many of the fastest site's chunk times: a twentyfold chunk on a
/// third of the speed.
pub const HUNG: f64 = 64.0;

/// Sites' slots differ in speed by less than this factor.
pub const SPEED_RANGE: u32 = 8;

/// A site knows its pace once no more than this part of its chunks can be longer than any so far.
pub const UNSEEN: f64 = 0.25;

// Moving and fetching chunks.

/// Slow slots leave the links idle, and must not multiply the traffic. So early saves may cause one
/// partial for each this many times a partial's size in input. Moves have a budget of the same
/// size.
pub const INPUT_PER_PARTIAL: f64 = 64.0;

/// A job may move this many blocks for each site whatever their partials cost, since the last rounds
/// cannot be evened out with fewer.
pub const MOVES_PER_SITE: f64 = 16.0;

/// Reading ahead keeps this much on its way from one source: a gigabit link for 130 ms.
pub const SPARE_WINDOW_BYTES: u64 = 16 << 20;

/// A site fetches at full priority what its slots will want within this time: several of the
/// longest round trips, and enough to ride out a change of route.
pub const LOOKAHEAD_S: f64 = 1.5;

// Placing chunks on nodes.

/// The least time allowed for dispatching a chunk and loading it.
pub const LOADING_TIME: Duration = Duration::from_millis(20);

/// So many chunks may always be on their way to a site's nodes…
pub const LEAST_LOADS: usize = 512;

/// …or as many as have arrived within this time. So a load waits about this long, which is well below
/// the time after which a node gives it up.
pub const LOADING_BACKLOG: Duration = Duration::from_secs(2);

/// One slow load moves the estimate by this part of the difference. A quick one resets it, since
/// loads are slow mostly when all the nodes start at once.
pub const LOADING_INERTIA: u32 = 16;

/// Work that takes less than the job's remaining time divided by this cannot make the job late.
/// That much work may be kept for one node, and chunks whose costs differ by less are not
/// reordered.
pub const LAST_ROUNDS: u32 = 8;

/// Where outputs are at least this large, a node is given neighbouring chunks for several rounds.
/// Smaller ones cost less to send than to ask for.
pub const LEAST_OUTPUT_FOR_RUNS: u64 = 256 << 10;

/// Such a run lasts for at most this part of the time that the site's share will take…
pub const RUN_PART: f64 = 0.7;

/// …and for this many rounds. Longer runs would spare few more bytes.
pub const MOST_RUN_ROUNDS: f64 = 8.0;

/// Runs are no longer than it takes to bring what a slot sends to other nodes down to this, which costs
/// 0.3% of a core. Work can be saved only once its run has ended.
pub const HARMLESS_PARTIAL_RATE: Rate = Rate { bytes_per_second: 350e3 };

/// A free slot waits for this part of a chunk's time for the next chunk of its run, and then takes another.
pub const RUN_PATIENCE: f64 = 0.05;

// Saving partials.

/// A partial of this size costs the links less than the reports do meanwhile.
pub const NEGLIGIBLE_BYTES: u64 = 64 << 10;

/// Partials are combined ahead of the end only if that shrinks them to this part of their size.
pub const WORTH_COMBINING: f64 = 0.6;

/// The same for a tiled job, whose partials' slices have crossed already. Those of their parent
/// cross again, so this only bounds the room that a long job takes.
pub const WORTH_SLICING_AGAIN: f64 = 0.1;

/// A tiled job's partial is copied to a second site once it has lain for so long. Most come at the
/// job's end, when a copy would guard nothing.
pub const BACKUP_DELAY: Duration = Duration::from_secs(5);

/// A site's own replica makes tiles from a partial of such a size while that arrives. A smaller one is
/// there before the other replicas have heard of it, and a larger one's index fits no message.
pub const PASSED_ON_BYTES: std::ops::Range<u64> = 32 << 20..32 << 30;

/// A tile that has stayed as it is for so long is synced and read back from the disk, and the seal
/// does not read it again. Sooner, that would take the disk from a short save.
pub const TILE_SETTLING: Duration = Duration::from_secs(3);

/// A tiled job is reviewed, and the others are told of it, less often by this much for each partial.
/// So the lists take about a megabit a second of a link, however long they are.
pub const TILING_PAUSE_EACH: Duration = Duration::from_micros(250);

/// A reducer copies this many partials at once from one replica: enough to keep a route busy. Those
/// that it has not yet asked for can still be combined where they are.
pub const PULLS_PER_SOURCE: usize = 3;

// Sharing.

/// A job is short of its share if it lacks this part of a chunk. It is under 1 because even the
/// lowest priority has a small share, so no job's share is every slot.
pub const NEARLY_A_CHUNK: f64 = 0.9;

/// A weight is corrected by at most this factor, either way. A greater lack is the job's own, as
/// when it fits few nodes or its source is slow.
pub const GREATEST_CORRECTION: f64 = 1.25;

/// The weight of a user's next large job, which runs beside the first to fill its tail.
pub const NEXT_IN_LINE: f64 = 0.125;

// Intervals and timeouts.

/// How often shares are revised and sent to the gateways, and how often those review their nodes
/// and report. The plan's error in a site's finishing time is about half of this.
pub const ROUND: Duration = Duration::from_millis(150);

/// How often a thing that costs more than a message is done again: a proposal that has changed
/// nothing, a plan, or at most an early save.
pub const SLOW_ROUND: Duration = Duration::from_secs(1);

/// Time enough for a peer that is alive to answer, and to have been heard a few times.
pub const ANSWER_TIME: Duration = Duration::from_millis(600);

/// A gateway that has not reported for this long is dead. The fabric mostly notices sooner.
pub const REPORT_TIMEOUT: Duration = Duration::from_millis(2500);

/// What a site or a replica has said no longer counts after this long. A change of leader takes less.
pub const ABSENCE: Duration = Duration::from_secs(3);

/// How often a node tells its leader that it is alive.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// Three missed heartbeats.
pub const HEARTBEAT_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(4);

/// Of the time from one of a site leader's ticks to the next, only this much counts against its nodes.
/// So none is silent before the leader has caught up with its messages twenty times.
pub const LONGEST_COUNTED_TICK: Duration = Duration::from_millis(200);

/// Between a failed transfer and the next.
pub const RETRY_DELAY: Duration = Duration::from_millis(250);

/// How long a step is awaited whose time has not been measured: a chunk, a better node for it, or a
/// partial's way onto a replica's list. Giving up costs only time.
pub const DEFAULT_WAIT: Duration = Duration::from_secs(5);

/// The same where giving up costs more: a job's only chunks are attempted again, or a chunk is
/// condemned although a site that could try it is away.
pub const LONG_WAIT: Duration = Duration::from_secs(30);

/// A job that has been kept from its share for this long preempts jobs of lower priority.
pub const STARVATION: Duration = Duration::from_secs(10);

/// For the next partial to arrive: half a gigabyte on the thinnest link. Disks may be full.
pub const SALVAGE_TIMEOUT: Duration = Duration::from_secs(90);

/// Finished work is saved after this long, whatever its partial costs.
pub const LONGEST_UNSAVED_S: f64 = 300.0;

/// A site gives a chunk up when so many attempts have failed. A node, or a site, is blamed when so
/// many chunks in a row have failed there.
pub const MAX_FAILURES: usize = 3;

/// A kernel that fails sooner than this is tried again even if its first round has failed everywhere.
/// That costs seconds, and the cause may pass.
pub const CHEAP_FAILURE: Duration = Duration::from_secs(3);

/// No chunk is called overdue before it has run for so long, however short the others are.
pub const LEAST_OVERDUE: Duration = Duration::from_secs(60);

/// How often a node tells of its kernels that have done nothing for [`LONG_WAIT`].
pub const IDLE_REPORT_INTERVAL: Duration = Duration::from_secs(4);

/// A node that is blamed gets no chunks for this long, and for twice as long each further time…
pub const FIRST_BACKOFF: Duration = Duration::from_secs(2);

/// …up to this.
pub const LONGEST_BACKOFF: Duration = Duration::from_secs(300);

/// A node that is about to leave has this long for its partials to be saved, and so many times the
/// time that all the site's partials would take on its links, which they share with other jobs'.
pub const LEAST_HANDOVER: Duration = Duration::from_secs(10);

pub const HANDOVER_MARGIN: u32 = 4;

/// Kernels that take checkpoints are asked for one so long before their node's allocation ends.
pub const CHECKPOINT_NOTICE: Duration = Duration::from_secs(20);

/// The most nodes, attempts and partials that one event looks at: about a millisecond's worth.
pub const SLICE: usize = 2048;

/// A large site is reviewed less often, by this much for each attempt. So reviews take a bounded
/// part of a core, whatever the site's size.
pub const REVIEW_PAUSE_EACH: Duration = Duration::from_micros(20);
