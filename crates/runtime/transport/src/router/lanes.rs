//! The TCP connections that carry a session's bulk inside a site, on a fast link, and without UDP.

use std::time::Duration;

use gridspan_model::Rate;
use tokio_util::sync::CancellationToken;

use crate::{measure::Sample, socket::TcpMonitor};

/// Each of the least number of lanes leaves this much of the link's time with the kernel, and as much more as the process
/// has lately been woken late. Otherwise a busy machine sends one frame a lane for each wake-up.
const UNSENT_TIME: Duration = Duration::from_millis(4);
const MIN_UNSENT_BYTES: u64 = 16 << 10;
const MAX_UNSENT_BYTES: u64 = 2 << 20;

/// Waking a lane, and the one at its other end, costs more than sending a frame. So the lanes take
/// this much of the link's time in one turn each, all together. Nothing can overtake those bytes.
const TURNS_TIME: Duration = Duration::from_millis(3);
const MOST_TURN_BYTES: u64 = 1 << 20;

/// There are several, so that one can stall on a lost packet while the others carry on.
pub const MIN_LANES: usize = 3;
/// With Linux's usual buffers these carry 12 Gb/s at 270 ms.
pub const MAX_LANES: usize = 128;

/// A connection's default send buffer keeps about 3 MB in flight, and BBR wants twice the path's.
const PATH_BYTES_PER_LANE: u64 = 1_500_000;

/// A lane is served by one task, which this keeps at half a core: 6 Gb/s.
const RATE_PER_LANE: Rate = Rate { bytes_per_second: 750e6 };

/// A session's TCP connections for bulk, each with what it had delivered at the last sample.
#[derive(Default)]
pub struct Lanes {
    lanes: Vec<(TcpMonitor, u64)>,
    unsent_limit_bytes: u64,
    has_unsent: bool,
    /// The counters of the lanes that have been closed.
    closed: Sample,
    /// Ends the present lanes' tasks.
    stop: Option<CancellationToken>,
}

impl Lanes {
    pub fn count(&self) -> usize {
        self.lanes.len()
    }

    pub fn use_bbr(&self) -> bool {
        self.lanes.iter().all(|(lane, _)| lane.uses_bbr())
    }

    pub fn needed_for(capacity: Rate, round_trip: Duration) -> usize {
        let lanes = capacity.bytes_in(round_trip).div_ceil(PATH_BYTES_PER_LANE);
        let for_cores = (capacity.bytes_per_second / RATE_PER_LANE.bytes_per_second).ceil();
        (lanes as usize).max(for_cores as usize).clamp(MIN_LANES, MAX_LANES)
    }

    /// As of the last sample.
    pub fn has_unsent(&self) -> bool {
        self.has_unsent
    }

    /// Returns what will end the lane's tasks, at the latest when the `session` ends.
    pub fn add(&mut self, lane: TcpMonitor, session: &CancellationToken) -> CancellationToken {
        lane.limit_unsent(self.unsent_limit_bytes.max(MIN_UNSENT_BYTES) as u32);
        self.lanes.push((lane, 0));
        self.stop.get_or_insert_with(|| session.child_token()).clone()
    }

    /// The kernel drops whatever they still hold.
    pub fn close(&mut self) {
        let Sample { delivered_bytes, lost_bytes, .. } = self.sample();
        self.stop.iter().for_each(CancellationToken::cancel);
        let closed = Sample { delivered_bytes, lost_bytes, ..Sample::default() };
        *self = Self { closed, ..Self::default() };
    }

    pub fn turn_bytes(&self, capacity: Rate) -> u64 {
        (capacity.bytes_in(TURNS_TIME) / self.lanes.len().max(1) as u64).min(MOST_TURN_BYTES)
    }

    pub fn tune(&mut self, capacity: Rate, lateness: Duration) {
        // Each of many lanes is slow, and would hold up a stream for long with a whole link's part.
        let parts = (self.lanes.len() / MIN_LANES).max(1) as u64;
        let bytes = capacity.bytes_in(UNSENT_TIME + lateness) / parts;
        let bytes = bytes.clamp(MIN_UNSENT_BYTES, MAX_UNSENT_BYTES);
        if bytes.abs_diff(self.unsent_limit_bytes) > bytes / 4 {
            self.unsent_limit_bytes = bytes;
            self.lanes.iter().for_each(|(lane, _)| lane.limit_unsent(bytes as u32));
        }
    }

    /// What the kernel tells of them all together.
    pub fn sample(&mut self) -> Sample {
        let mut sample = Sample { blocked: !self.lanes.is_empty(), ..self.closed };
        self.has_unsent = false;
        for (lane, before) in &mut self.lanes {
            let counters = lane.counters();
            if std::mem::replace(before, counters.delivered_bytes) < counters.delivered_bytes {
                sample.note_round_trip(Some(counters.recent_round_trip));
            }
            sample.delivered_bytes += counters.delivered_bytes;
            sample.lost_bytes += counters.resent_bytes;
            sample.packet_bytes = sample.packet_bytes.max(counters.packet_bytes);
            sample.blocked &= counters.unsent_bytes > 0;
            self.has_unsent |= counters.unsent_bytes > 0;
        }
        sample
    }
}
