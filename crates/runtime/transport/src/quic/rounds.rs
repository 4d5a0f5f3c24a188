//! When a busy connection takes its turns.
//!
//! Waking a thread costs more than encrypting a packet does. So a connection that would be woken for
//! packet after packet is served in rounds, which fall at the same moments for all of a process's
//! connections, as a network card's interrupts are coalesced.

use std::{
    sync::LazyLock,
    time::{Duration, Instant},
};

/// Longer rounds would save more, but their bursts would overflow small buffers.
const ROUND: Duration = Duration::from_millis(2);

/// Packets are counted over this span. It takes two a round for rounds to save anything.
const SPAN: Duration = Duration::from_millis(50);
const BUSY_PACKETS: u64 = 50;

static FIRST_ROUND: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn next_after(now: Instant) -> Instant {
    let into_round = (now - *FIRST_ROUND).as_nanos() % ROUND.as_nanos();
    now + ROUND - Duration::from_nanos(into_round as u64)
}

/// Tells whether a connection is busy enough for rounds.
pub struct Load {
    since: Instant,
    packets_before: u64,
    is_busy: bool,
}

impl Load {
    pub fn new() -> Self {
        Self { since: Instant::now(), packets_before: 0, is_busy: false }
    }

    /// `packets` gives all that the connection has sent and received.
    pub fn is_busy(&mut self, now: Instant, packets: impl FnOnce() -> u64) -> bool {
        if now - self.since >= SPAN {
            let before = std::mem::replace(&mut self.packets_before, packets());
            let spans = (now - self.since).div_duration_f64(SPAN);
            self.is_busy = (self.packets_before - before) as f64 >= BUSY_PACKETS as f64 * spans;
            self.since = now;
        }
        self.is_busy
    }
}
