//! The TCP connections that carry a session's bulk inside a site, and between sites without UDP.

use std::time::Duration;

use gridspan_model::Rate;

use crate::{measure::Sample, socket::TcpMonitor};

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

/// A session's TCP connections for bulk, each with what it had delivered at the last sample.
#[derive(Default)]
pub struct Lanes {
    lanes: Vec<(TcpMonitor, u64)>,
    unsent_limit_bytes: u64,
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
        (lanes as usize).clamp(MIN_LANES, MAX_LANES)
    }

    pub fn add(&mut self, lane: TcpMonitor) {
        lane.limit_unsent(self.unsent_limit_bytes.max(MIN_UNSENT_BYTES) as u32);
        self.lanes.push((lane, 0));
    }

    pub fn tune(&mut self, capacity: Rate, lateness: Duration) {
        let bytes =
            capacity.bytes_in(UNSENT_TIME + lateness).clamp(MIN_UNSENT_BYTES, MAX_UNSENT_BYTES);
        if bytes.abs_diff(self.unsent_limit_bytes) > bytes / 4 {
            self.unsent_limit_bytes = bytes;
            self.lanes.iter().for_each(|(lane, _)| lane.limit_unsent(bytes as u32));
        }
    }

    /// What the kernel tells of them all together.
    pub fn sample(&mut self) -> Sample {
        let mut sample = Sample { blocked: !self.lanes.is_empty(), ..Sample::default() };
        for (lane, before) in &mut self.lanes {
            let counters = lane.counters();
            if std::mem::replace(before, counters.delivered_bytes) < counters.delivered_bytes {
                sample.note_round_trip(Some(counters.recent_round_trip));
            }
            sample.delivered_bytes += counters.delivered_bytes;
            sample.lost_bytes += counters.resent_bytes;
            sample.packet_bytes = sample.packet_bytes.max(counters.packet_bytes);
            sample.blocked &= counters.unsent_bytes > 0;
        }
        sample
    }
}
