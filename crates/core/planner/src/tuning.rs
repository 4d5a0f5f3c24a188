//! The tuned constants that the plan shares with the scheduler and the site leaders.
//!
//! `gridspan_scheduler::tuning` has the rest, and `journal/the-constants.md` the sweep of each.

use std::time::Duration;

/// Any one overhead may cost this part of the work that it serves: a block's partial,
/// an early save, a chunk's loading, or a plan that has gone stale.
pub const OVERHEAD: f64 = 0.01;

/// Chunks move once a site's share is off the plan by this part. Smaller errors mostly cancel out.
/// A move must halve that, and a site reads ahead only the rest of its share.
pub const TOLERANCE: f64 = 0.5;

/// The tolerance where a correction costs nothing: in a share's first assignment, and in the use of
/// a site's copies.
pub const FINE_TOLERANCE: f64 = 0.08;

/// A block moves only if that spares its site this many times what its partial will take, unless the
/// site is later than that and has no such block.
pub const RELIEF_PER_RETURN: f64 = 8.0;

/// A block that moves more than this many of its chunks' times before the job's end runs before its
/// new site's finale…
pub const EARLY_TAILS: f64 = 1.8;

/// …so its partials cross while slots still work, and count for this part of their time.
pub const EARLY_PRICE: f64 = 0.5;

/// However large the partials, a job is cut into at least this many blocks for each site.
pub const GRAINS_PER_SITE: u64 = 8;

/// Links are busy above this part of their capacity.
pub const BUSY_LINKS: f64 = 0.5;

/// Where nothing better is known, this many rounds of work are kept in hand: one that runs, and one
/// to follow it. That goes for a site's chunks, and for a user's jobs.
pub const ROUNDS_IN_HAND: f64 = 2.0;

/// Paces and shares are measured over this many rounds of chunks: steady, and quick to follow. A
/// shorter job ends before it could learn anything.
pub const AVERAGING_ROUNDS: u32 = 3;

/// With no more chunks than this for each slot, every chunk's cost is remembered, and the chunks are
/// placed one by one. With more, their differences average out.
pub const FEW_ROUNDS: u64 = 8;

/// The replicas together take in about so many partials in the time that one alone would need.
pub const PARTIALS_AT_ONCE: f64 = 1.5;

/// A partial that crosses while slots still work holds up their input. That is taken to delay the
/// job's end by this part of the replicas' time for it.
pub const DELAY_PER_PARTIAL: f64 = 0.1;

/// Shares of known costs are changed only to gain this part of the time that is left. Less is the
/// noise in the paces, which would move chunks to and fro.
pub const DOUBT_IN_PACES: f64 = 0.05;

/// A block that has begun is split for good, while the gain is only forecast. So such a change must
/// also gain this part of the time that its further partials take.
pub const DELAY_PER_SPLIT: f64 = 0.5;

/// A time or a rate within this factor of another does not differ from it.
pub const SLOW: f64 = 1.5;

/// A smaller delay is the noise of queues and of busy machines.
pub const JITTER: Duration = Duration::from_millis(100);

/// About this many chunks, evenly spaced, run first to show where the survey is costly.
pub const SAMPLES: f64 = 96.0;

/// A stretch's cost is known once this many of its chunks have been timed.
pub const ENOUGH_TIMINGS: usize = 16;

/// Large outputs make the samples fewer: one for each so many times an output's bytes of input.
pub const INPUT_PER_SAMPLE: f64 = 16.0;
