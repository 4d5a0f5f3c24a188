//! Finds a firewall that lets UDP through, but only a little of it.
//!
//! The sign is heavy loss behind no queue. A link that loses everybody's packets shows that too,
//! and TCP would fare worse on it. So the session's idle TCP connection is given padding, and must
//! deliver several times what QUIC does.

use std::time::Duration;

use gridspan_model::Time;

use super::History;

/// QUIC is in doubt when it has lost this part of its bytes, and this many packets, in each of so
/// many periods. A link that falls loses more, but only once.
const PERIOD: Duration = Duration::from_secs(1);
const HEAVY_LOSS: f64 = 0.05;
const LEAST_LOST_PACKETS: u64 = 3;
const DOUBTFUL_PERIODS: u32 = 2;

/// Loss behind a queue this long is a full buffer's, and padding would only add to it.
const LONGEST_QUEUE: Duration = Duration::from_millis(30);

/// So is loss behind a shorter one that stands for most of a period, as at a full interface.
const STANDING_QUEUE: Duration = Duration::from_millis(5);

/// TCP must deliver this many times what QUIC did in a period, and at least so much.
const TCP_GAIN: u64 = 4;
const LEAST_TRIAL_BYTES: u64 = 512 << 10;

/// It gets one period for that, and these round trips to gather speed.
const START_ROUND_TRIPS: u32 = 6;

const PAUSE_AFTER_VAIN_TRIAL: Duration = Duration::from_secs(60);

/// What a session is to do about its UDP.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Keep,
    /// Send this much padding by TCP, in place of any that still waits.
    Pad(u64),
    Throttled,
}

/// Watches one session's QUIC.
#[derive(Default)]
pub struct ThrottleFinder {
    period_ends: Time,
    had_queue: bool,
    doubtful_periods: u32,
    /// What TCP must have delivered, and by when.
    trial: Option<(u64, Time)>,
}

impl ThrottleFinder {
    /// Called every tick. `tcp_bytes` says what the TCP connection has delivered so far.
    pub fn observe(
        &mut self,
        history: &History,
        (round_trip, queue): (Duration, Duration),
        tcp_bytes: impl FnOnce() -> u64,
    ) -> Verdict {
        let (start, latest) = (history.before(PERIOD), history.latest());
        if let Some((goal_bytes, deadline)) = self.trial {
            if latest.at > deadline {
                *self = Self { period_ends: latest.at + PAUSE_AFTER_VAIN_TRIAL, ..Self::default() };
                return Verdict::Pad(0);
            }
            return if tcp_bytes() >= goal_bytes { Verdict::Throttled } else { Verdict::Keep };
        }
        self.had_queue |= queue > LONGEST_QUEUE;
        if latest.at < self.period_ends {
            return Verdict::Keep;
        }
        self.period_ends = latest.at + PERIOD;
        let is_doubtful = !std::mem::take(&mut self.had_queue)
            && history.median_round_trip(PERIOD).is_none_or(|it| it < round_trip + STANDING_QUEUE)
            && history.loss_over(PERIOD) > HEAVY_LOSS
            && latest.lost_bytes - start.lost_bytes > LEAST_LOST_PACKETS * latest.packet_bytes;
        self.doubtful_periods = if is_doubtful { self.doubtful_periods + 1 } else { 0 };
        if self.doubtful_periods < DOUBTFUL_PERIODS {
            return Verdict::Keep;
        }
        let quic_bytes = history.link_rate_over(PERIOD).bytes_in(PERIOD);
        let bytes = LEAST_TRIAL_BYTES.max(quic_bytes.saturating_mul(TCP_GAIN));
        let deadline = latest.at + PERIOD + round_trip * START_ROUND_TRIPS;
        self.trial = Some((tcp_bytes().saturating_add(bytes), deadline));
        Verdict::Pad(bytes)
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::Rate;

    use super::*;
    use crate::measure::Sample;

    /// All but `Keep` in 10 s, while QUIC delivers 100 kB/s and TCP could deliver `tcp_kb` a second.
    fn verdicts(lost_kb: u64, queue_ms: u64, tcp_kb: u64) -> Vec<Verdict> {
        let (mut finder, mut history) = (ThrottleFinder::default(), History::new(Time::default()));
        let mut verdicts = Vec::new();
        for ms in (25..10_000).step_by(25) {
            let at = Time(Duration::from_millis(ms));
            let (delivered_bytes, lost_bytes) = (100 * ms, lost_kb * ms);
            let round_trip = Some(Duration::from_millis(20 + queue_ms));
            let sample =
                Sample { at, delivered_bytes, lost_bytes, round_trip, ..Sample::default() };
            history.push(sample, Rate::default());
            let delays = (Duration::from_millis(20), Duration::from_millis(queue_ms));
            verdicts.push(finder.observe(&history, delays, || tcp_kb * ms));
            if verdicts.last() == Some(&Verdict::Throttled) {
                break;
            }
        }
        verdicts.retain(|verdict| *verdict != Verdict::Keep);
        verdicts
    }

    #[test]
    fn udp_is_throttled_only_if_it_loses_much_behind_no_queue_and_tcp_does_far_better() {
        assert_eq!(verdicts(30, 0, 5000), [Verdict::Pad(LEAST_TRIAL_BYTES), Verdict::Throttled]);
        assert_eq!(verdicts(30, 0, 200), [Verdict::Pad(LEAST_TRIAL_BYTES), Verdict::Pad(0)]);
        assert_eq!(verdicts(30, 300, 5000), []);
        assert_eq!(verdicts(30, 18, 5000), []);
        assert_eq!(verdicts(2, 0, 5000), []);
    }
}
