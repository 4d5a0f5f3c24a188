//! How long a link keeps control frames waiting, which every timeout across it must allow for.
//!
//! A link that falls has its buffer filled before any sender can know. Round trips show that queue
//! only once it has been crossed, which is too late for whoever awaits a heartbeat. But the receiver
//! sees it grow: bulk keeps coming, and the heartbeats that were sent with it do not. A dead peer
//! or a cut link sends no bulk either, so neither is noticed any later.

use std::time::Duration;

use gridspan_model::Time;

/// A gateway that is sending bulk sends its neighbour a control frame at least this often.
pub const BUSY_HEARTBEAT: Duration = Duration::from_millis(50);

/// Every timeout has room for a delay below this, such as the queue of a link that is merely full.
const ORDINARY: Duration = Duration::from_millis(60);

/// Bounds how much later a frozen peer is noticed.
pub const LONGEST: Duration = Duration::from_secs(1);

/// A longer gap in the bulk is an outage or a stalled process, and no queue.
const LONGEST_GAP: Duration = Duration::from_millis(100);

/// Control frames that a full buffer has dropped are still being repaired after it has drained.
const HALF_LIFE: Duration = Duration::from_secs(2);

/// The delay between this gateway and one neighbour.
#[derive(Default)]
pub struct ControlDelay {
    /// When bulk or a control frame last came.
    heard_at: Time,
    /// For how long bulk has come since the last control frame.
    overtaken_for: Duration,
    /// The longest delay of late, and when that was last updated.
    peak: (Duration, Time),
}

impl ControlDelay {
    pub fn note_control(&mut self, now: Time) {
        (self.heard_at, self.overtaken_for) = (now, Duration::ZERO);
    }

    pub fn note_bulk(&mut self, now: Time) {
        self.overtaken_for += LONGEST_GAP.min(now - self.heard_at);
        self.heard_at = now;
    }

    /// Called every tick. `queue` is what round trips show.
    pub fn update(&mut self, now: Time, round_trip: Duration, queue: Duration) {
        // Timeouts already allow for the repair of a lost packet.
        let overdue = self.overtaken_for.saturating_sub(BUSY_HEARTBEAT + 2 * round_trip);
        let (peak, then) = self.peak;
        let faded = peak.div_f64((now - then).div_duration_f64(HALF_LIFE).min(64.0).exp2());
        self.peak = (faded.max(overdue).max(queue).min(LONGEST), now);
    }

    /// Zero unless it is more than ordinary.
    pub fn get(&self) -> Duration {
        Some(self.peak.0).filter(|delay| *delay > ORDINARY).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay after each stretch of so many milliseconds, with or without bulk and heartbeats.
    fn delays_ms(stretches: &[(u64, bool, bool)]) -> Vec<u128> {
        let (mut delay, mut now_ms) = (ControlDelay::default(), 0);
        let run = |&(length_ms, has_bulk, has_heartbeats): &(u64, bool, bool)| {
            for _ in 0..length_ms {
                now_ms += 1;
                let now = Time(Duration::from_millis(now_ms));
                if has_bulk {
                    delay.note_bulk(now);
                }
                if has_heartbeats && now_ms % 50 == 0 {
                    delay.note_control(now);
                }
                delay.update(now, Duration::from_millis(10), Duration::from_millis(20));
            }
            delay.get().as_millis()
        };
        stretches.iter().map(run).collect()
    }

    #[test]
    fn heartbeats_that_bulk_overtakes_show_a_queue_as_it_grows_and_it_is_soon_forgotten() {
        let (busy, overtaken) = ((6000, true, true), (200, true, false));
        assert_eq!(delays_ms(&[busy, overtaken, overtaken, busy]), [0, 130, 330, 0]);
        assert_eq!(delays_ms(&[(60_000, true, false)]), [LONGEST.as_millis()]);
    }

    #[test]
    fn a_dead_neighbour_or_an_outage_is_no_queue() {
        let (busy, silent) = ((5000, true, true), (1500, false, false));
        assert_eq!(delays_ms(&[busy, silent, (20, true, false), busy]), [0; 4]);
    }
}
