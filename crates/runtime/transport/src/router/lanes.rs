//! The TCP connections that carry a session's bulk.

use std::time::Duration;

use gridspan_model::{Rate, Time};

use super::Timer;
use crate::{
    measure::{ORDINARY_PACKET_BYTES, Sample, scaled},
    socket::{Counters, TcpMonitor},
};

/// A lane leaves this much of the link's time with the kernel, and as much more as the process
/// has lately been woken late. Otherwise a busy machine sends one frame a lane for each wake-up.
const UNSENT_TIME: Duration = Duration::from_millis(4);
const MIN_UNSENT_BYTES: u64 = 16 << 10;
const MAX_UNSENT_BYTES: u64 = 2 << 20;

/// There are several, so that one can stall on a lost packet while the others carry on.
pub const MIN_LANES: usize = 3;
pub const MAX_LANES: usize = 32;

/// A connection's default send buffer holds about 3 MB. On a lossy link it must hold three or four
/// round trips of bytes, since none can be freed until the oldest lost one has been repaired.
const PATH_BYTES_PER_LANE: u64 = 750_000;

/// BBR nearly stops a connection for 200 ms in every ten seconds, to drain a queue that the link's
/// controller never lets grow. It is restarted before it gets there, and keeps its window.
const BBR_RESTART: Duration = Duration::from_secs(4);

/// A session's TCP connections for bulk, each with its counters at the last sample.
#[derive(Default)]
pub struct Lanes {
    lanes: Vec<(TcpMonitor, Counters)>,
    unsent_limit_bytes: u64,
    rate_limit: Rate,
    /// How many had unsent bytes at the last sample.
    busy: usize,
    bbr_restart: Timer,
    pub use_bbr: bool,
    /// The size of their packets. Zero if that is no larger than usual.
    pub jumbo_bytes: u64,
}

impl Lanes {
    pub fn count(&self) -> usize {
        self.lanes.len()
    }

    pub fn are_busy(&self) -> bool {
        self.busy > 0
    }

    pub fn needed_for(capacity: Rate, round_trip: Duration) -> usize {
        let lanes = capacity.bytes_in(round_trip).div_ceil(PATH_BYTES_PER_LANE);
        (lanes as usize).clamp(MIN_LANES, MAX_LANES)
    }

    pub fn add(&mut self, lane: TcpMonitor) {
        lane.limit_unsent(self.unsent_limit_bytes.max(MIN_UNSENT_BYTES) as u32);
        self.use_bbr = lane.uses_bbr();
        self.rate_limit = Rate::default();
        self.lanes.push((lane, Counters::default()));
    }

    pub fn limit_unsent(&mut self, capacity: Rate, lateness: Duration) {
        let bytes =
            capacity.bytes_in(UNSENT_TIME + lateness).clamp(MIN_UNSENT_BYTES, MAX_UNSENT_BYTES);
        if bytes.abs_diff(self.unsent_limit_bytes) > bytes / 4 {
            self.unsent_limit_bytes = bytes;
            self.lanes.iter().for_each(|(lane, _)| lane.limit_unsent(bytes as u32));
        }
    }

    /// Has the kernel spread out each frame's packets. While a queue must drain, it also holds what
    /// the lanes have already been given, and what they resend, to the pace.
    pub fn follow_pace(&mut self, now: Time, pace: Rate, is_draining: bool) {
        let limit = scaled(pace, if is_draining { 1.0 / self.busy.max(1) as f64 } else { 1.25 });
        if !(scaled(limit, 0.9)..scaled(limit, 1.1)).contains(&self.rate_limit) {
            self.rate_limit = limit;
            self.lanes.iter().for_each(|(lane, _)| lane.limit_rate(limit));
        }
        if self.use_bbr && self.bbr_restart.fires(now, BBR_RESTART) {
            self.lanes.iter().for_each(|(lane, _)| lane.restart_bbr());
        }
    }

    /// What the kernel tells of them all together.
    pub fn sample(&mut self) -> Sample {
        let mut sample = Sample::default();
        self.busy = 0;
        for (lane, before) in &mut self.lanes {
            let counters = lane.counters();
            sample.note_round_trip(counters.round_trip_since(before));
            *before = counters;
            sample.delivered_bytes += counters.delivered_bytes;
            sample.lost_bytes += counters.resent_bytes;
            sample.wire_bytes += counters.wire_bytes;
            sample.packet_bytes = sample.packet_bytes.max(counters.packet_bytes);
            self.busy += usize::from(counters.unsent_bytes > 0);
        }
        self.jumbo_bytes =
            if sample.packet_bytes > ORDINARY_PACKET_BYTES { sample.packet_bytes } else { 0 };
        sample.blocked = self.busy > self.lanes.len() / 2;
        sample
    }
}
