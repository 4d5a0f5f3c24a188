//! Which transport carries what one gateway sends to another.
//!
//! QUIC is preferred. But a firewall may pass its handshake and then drop or throttle the flow. If
//! nothing gets through, TCP takes over at once. If loss holds QUIC back where no queue explains it,
//! TCP gets a trial, and stays if it is far faster. QUIC must then pass a trial to come back.

use std::time::Duration;

use gridspan_model::{Rate, Time};

use crate::measure::{IDLE_RATE, faster, scaled};

/// How long QUIC must have been in trouble. Short outages and a probe's overshoot end sooner.
const PATIENCE: Duration = Duration::from_millis(1500);

/// Long enough to open lanes, and for a window to grow on the longest links.
const LONGEST_TRIAL: Duration = Duration::from_secs(5);

/// TCP is used only where it is this many times as fast.
const TCP_ADVANTAGE: f64 = 2.0;

/// The pause before the next trial doubles between these.
const FIRST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// How QUIC is faring, while the neighbour itself is being heard.
#[derive(Clone, Copy, PartialEq)]
pub enum QuicHealth {
    Good,
    /// Bytes wait, and are lost before a queue builds.
    Throttled,
    /// What it has sent goes unacknowledged.
    Unanswered,
}

/// What one tick has shown.
#[derive(Clone, Copy)]
pub struct Observation {
    pub elapsed: Duration,
    /// None while QUIC is not connected.
    pub quic: Option<QuicHealth>,
    /// What the transport in use is delivering.
    pub rate: Rate,
    /// This pair of gateways' part of the link's estimate.
    pub expected: Rate,
}

/// The choice of transport for one direction of a session.
#[derive(Default)]
pub struct Carrier {
    avoids_quic: bool,
    /// Of the transport that is now in use.
    trial: Option<Trial>,
    troubled_for: Duration,
    next_trial: Time,
    pause: Duration,
}

#[derive(Clone, Copy)]
struct Trial {
    until: Time,
    to_beat: Rate,
}

impl Carrier {
    /// Whether bulk keeps to TCP, although QUIC may be connected.
    pub fn avoids_quic(&self) -> bool {
        self.avoids_quic
    }

    /// A trial needs padding, in case there is too little to send.
    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    /// Whether QUIC has failed after its handshake, and has passed no trial since.
    pub fn has_quic_failed(&self) -> bool {
        self.avoids_quic != self.is_on_trial()
    }

    pub fn observe(&mut self, now: Time, seen: Observation) {
        let is_troubled = !self.avoids_quic && seen.quic.is_some_and(|it| it != QuicHealth::Good);
        self.troubled_for = match is_troubled {
            true => (self.troubled_for + seen.elapsed).min(PATIENCE),
            false => self.troubled_for.saturating_sub(seen.elapsed),
        };
        let is_failing = self.troubled_for >= PATIENCE;
        if let Some(trial) = self.trial {
            if seen.rate > faster(trial.to_beat, IDLE_RATE) {
                self.settle(now, self.avoids_quic);
            } else if now >= trial.until || is_failing {
                self.settle(now, !self.avoids_quic);
            }
        } else if is_failing && seen.quic == Some(QuicHealth::Unanswered) {
            self.give_up_quic(now);
        } else if now >= self.next_trial && is_failing {
            self.try_the_other(now, scaled(seen.rate, TCP_ADVANTAGE));
        } else if now >= self.next_trial && self.avoids_quic && seen.quic == Some(QuicHealth::Good)
        {
            self.try_the_other(now, scaled(seen.expected, 1.0 / TCP_ADVANTAGE));
        }
    }

    pub fn give_up_quic(&mut self, now: Time) {
        if !self.avoids_quic {
            self.settle(now, true);
        }
    }

    fn try_the_other(&mut self, now: Time, to_beat: Rate) {
        self.avoids_quic = !self.avoids_quic;
        self.trial = Some(Trial { until: now + LONGEST_TRIAL, to_beat });
        self.troubled_for = Duration::ZERO;
    }

    fn settle(&mut self, now: Time, avoids_quic: bool) {
        let pause = (self.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        let is_restored = self.has_quic_failed() && !avoids_quic;
        let next_trial = if is_restored { now } else { now + pause };
        *self = Self { avoids_quic, pause, next_trial, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(25);

    /// Returns the part of the time that bulk took TCP.
    fn run(
        carrier: &mut Carrier,
        seconds: std::ops::Range<u32>,
        link: (QuicHealth, f64, f64),
    ) -> f64 {
        let (health, quic_mbit, tcp_mbit) = link;
        let ticks = seconds.start * 40..seconds.end * 40;
        let over_tcp = ticks.clone().filter(|&tick| {
            let seen = Observation {
                elapsed: TICK,
                quic: Some(health),
                rate: Rate::from_mbit(if carrier.avoids_quic() { tcp_mbit } else { quic_mbit }),
                expected: Rate::from_mbit(quic_mbit.max(tcp_mbit)),
            };
            carrier.observe(Time(TICK * tick), seen);
            carrier.avoids_quic()
        });
        over_tcp.count() as f64 / ticks.len() as f64
    }

    #[test]
    fn tcp_takes_over_from_dropped_or_throttled_udp_until_udp_is_well_again() {
        for link in [(QuicHealth::Unanswered, 0.0, 100.0), (QuicHealth::Throttled, 10.0, 100.0)] {
            let mut carrier = Carrier::default();
            run(&mut carrier, 0..2, link);
            assert!(carrier.has_quic_failed());
            assert!(run(&mut carrier, 2..600, link) > 0.98);
            run(&mut carrier, 600..910, (QuicHealth::Good, 100.0, 100.0));
            assert!(!carrier.has_quic_failed() && !carrier.avoids_quic());
        }
    }

    #[test]
    fn a_small_buffer_that_slows_tcp_as_much_is_not_blamed_on_udp() {
        let mut carrier = Carrier::default();
        assert!(run(&mut carrier, 0..1200, (QuicHealth::Throttled, 90.0, 80.0)) < 0.04);
        assert!(!carrier.has_quic_failed());
    }
}
