//! Holds bulk back on a link so slow that its connections' least windows overflow its queue.
//!
//! BBR keeps four packets in flight for each lane and resends without regard to loss, and the pace
//! governs neither those nor a probe. On a link of a few Mb/s that crowds out the control
//! connection. So when a long queue stands in front of a mere trickle, the kernel is told to send
//! the lanes' packets more slowly than they have been arriving.

use std::time::Duration;

use gridspan_model::{Rate, Time};

use super::{faster, scaled};

/// Long enough for a few of the largest packets on the slowest links.
const PERIOD: Duration = Duration::from_millis(300);

/// A queue of this and a round trip is more than the buffers of a fast link and its uplinks hold.
const JAM: Duration = Duration::from_millis(100);

/// The brake is never on at this rate or above, 5 Mb/s.
const TRICKLE: Rate = Rate { bytes_per_second: 625_000.0 };

/// Each lane still sends about one of the largest packets a second.
const LEAST: Rate = Rate { bytes_per_second: 32_000.0 };

/// For each period with a jam, and each without.
const TIGHTEN: f64 = 0.8;
const LOOSEN: f64 = 1.1;

/// A queue as short as this shows that the link is fast again, so the limit doubles.
const CLEAR: Duration = Duration::from_millis(15);

/// What a session's connections have done.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub at: Time,
    /// By the lanes, since the session began.
    pub delivered_bytes: u64,
    /// The kernel holds bytes of some lane that it cannot send yet.
    pub waiting: bool,
    /// How much longer than usual a round trip takes on the control connection.
    pub queue: Duration,
}

#[derive(Default)]
pub struct Brake {
    last: Traffic,
    limit: Option<Rate>,
}

impl Brake {
    pub fn is_due(&self, now: Time) -> bool {
        now - self.last.at >= PERIOD
    }

    /// Returns whether the limit has changed.
    pub fn observe(&mut self, traffic: Traffic, round_trip: Duration) -> bool {
        let (last, before) = (std::mem::replace(&mut self.last, traffic), self.limit);
        let bytes = traffic.delivered_bytes.saturating_sub(last.delivered_bytes);
        let rate = Rate::of(bytes, traffic.at - last.at);
        let jammed = traffic.queue > JAM + round_trip && rate < TRICKLE;
        self.limit = match before {
            None if jammed && last.waiting && traffic.waiting => Some(scaled(rate, TIGHTEN)),
            Some(limit) if jammed => Some(scaled(limit, TIGHTEN)),
            Some(limit) if traffic.queue < CLEAR => Some(scaled(limit, 2.0)),
            _ => before.map(|limit| scaled(limit, LOOSEN)),
        }
        .map(|limit| faster(limit, LEAST))
        .filter(|limit| *limit < TRICKLE);
        self.limit != before
    }

    /// For all lanes together.
    pub fn limit(&self) -> Option<Rate> {
        self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after a busy link of 20 ms has behaved so for that many periods.
    fn drive(brake: &mut Brake, periods: u32, mbit: f64, queue_ms: u64) -> Option<f64> {
        for _ in 0..periods {
            let traffic = Traffic {
                at: brake.last.at + PERIOD,
                delivered_bytes: brake.last.delivered_bytes
                    + Rate::from_mbit(mbit).bytes_in(PERIOD),
                waiting: true,
                queue: Duration::from_millis(queue_ms),
            };
            brake.observe(traffic, Duration::from_millis(20));
        }
        brake.limit().map(Rate::mbit)
    }

    #[test]
    fn neither_a_queue_nor_a_trickle_alone_applies_it() {
        assert_eq!(drive(&mut Brake::default(), 20, 50.0, 500), None);
        assert_eq!(drive(&mut Brake::default(), 20, 0.0, 100), None);
    }

    #[test]
    fn a_jammed_trickle_is_held_back_but_never_stopped_and_is_let_go_afterwards() {
        let mut brake = Brake::default();
        assert!(drive(&mut brake, 2, 1.0, 290).is_some_and(|mbit| mbit < 1.0));
        assert_eq!(drive(&mut brake, 50, 0.0, 290), Some(LEAST.mbit()));
        assert_eq!(drive(&mut brake, 5, 1.0, 5), None);
    }
}
