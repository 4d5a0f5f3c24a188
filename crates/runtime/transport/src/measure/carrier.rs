//! Whether a session that has QUIC gives its bulk to TCP connections, which are called lanes.
//!
//! QUIC's packets are made in user space by one task, which a few Gb/s fill. Lanes leave packets to
//! the kernel, and each may have a core of its own. On a thin link they are worse in every other
//! way. So only a fast link gets them, and keeps them only while they carry what QUIC did.

use std::time::Duration;

use gridspan_model::{Rate, Time};

use super::{History, MOST_WINDOW_BYTES, scaled};

/// 2 Gb/s, at which QUIC takes about half a core at each end.
const FAST_LINK: Rate = Rate { bytes_per_second: 250e6 };

/// A link that is measured with this much in flight may be held back by QUIC's largest window. Beyond
/// 268 ms that window keeps any link below [`FAST_LINK`].
const LONG_LINK_BYTES: u64 = MOST_WINDOW_BYTES * 5 / 8;

/// Whether QUIC, and not the link, may be what limits this rate.
pub fn outgrows_quic(rate: Rate, round_trip: Duration) -> bool {
    rate >= FAST_LINK || rate.bytes_in(round_trip) >= LONG_LINK_BYTES
}

/// A session gets no lanes before it has carried a second's worth of that in streams, since
/// opening and probing them is costly.
pub const WORTH_LANES_BYTES: u64 = 250_000_000;

/// Lanes are given up once the link's estimate has been below this part of QUIC's for this long.
const SLOWER: f64 = 0.8;
const SLOWER_FOR: Duration = Duration::from_secs(2);

/// They are given up at once if bytes wait in them for this long and two round trips, while the
/// link carries under 100 Mb/s. What the kernel holds would fill a thin link for minutes.
const STUCK_FOR: Duration = Duration::from_millis(150);
const STUCK_RATE: Rate = Rate { bytes_per_second: 12.5e6 };

/// What new connections need to pass that rate.
const START_ROUND_TRIPS: u32 = 8;

/// The pause before lanes are tried again doubles between these, unless they had lasted the longer.
const FIRST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(640);

/// One session's choice between QUIC and lanes, for the bulk that this end sends.
#[derive(Default)]
pub struct Carrier {
    trial: Option<Trial>,
    rest: Duration,
    rests_until: Time,
}

/// A spell on the lanes.
struct Trial {
    began: Time,
    quic_capacity: Rate,
    was_as_fast_at: Time,
    was_drained_at: Time,
}

/// A session's lanes and its link at one tick.
#[derive(Clone, Copy)]
pub struct LaneObservation {
    pub capacity: Rate,
    pub round_trip: Duration,
    /// The streams' bulk that this end has sent in the session.
    pub sent_bytes: u64,
    pub has_lanes: bool,
    pub has_unsent: bool,
}

impl Carrier {
    pub fn uses_lanes(&self) -> bool {
        self.trial.is_some()
    }

    /// New connections are blocked by their own small windows, which says nothing of the link.
    pub fn is_starting(&self, now: Time, round_trip: Duration) -> bool {
        self.trial.as_ref().is_some_and(|trial| now - trial.began < round_trip * START_ROUND_TRIPS)
    }

    pub fn is_resting(&self, now: Time) -> bool {
        now < self.rests_until
    }

    /// Called every tick. Returns whether the lanes are to be closed.
    pub fn observe(&mut self, history: &History, seen: LaneObservation) -> bool {
        let now = history.latest().at;
        let is_starting = self.is_starting(now, seen.round_trip);
        let Some(trial) = &mut self.trial else {
            // An idle direction would judge the lanes by a probe while they are cold, and close them for both.
            let is_used = seen.sent_bytes >= WORTH_LANES_BYTES / 2;
            if seen.has_lanes && is_used && outgrows_quic(seen.capacity, seen.round_trip) {
                self.trial = Some(Trial {
                    began: now,
                    quic_capacity: seen.capacity,
                    was_as_fast_at: now,
                    was_drained_at: now,
                });
            }
            return false;
        };
        if is_starting || seen.capacity >= scaled(trial.quic_capacity, SLOWER) {
            trial.was_as_fast_at = now;
        }
        if is_starting || !seen.has_unsent {
            trial.was_drained_at = now;
        }
        let span = STUCK_FOR + seen.round_trip * 2;
        now - trial.was_as_fast_at >= SLOWER_FOR
            || (now - trial.was_drained_at >= span && history.link_rate_over(span) < STUCK_RATE)
    }

    /// Either end has closed the lanes, or one could not be opened.
    pub fn note_closed(&mut self, now: Time) {
        let has_lasted = self.trial.take().is_some_and(|trial| now - trial.began >= LONGEST_REST);
        let rest = if has_lasted { FIRST_REST } else { self.rest * 2 };
        self.rest = rest.clamp(FIRST_REST, LONGEST_REST);
        self.rests_until = now + self.rest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measure::Sample;

    const TICK: Duration = Duration::from_millis(25);

    /// Runs a backlogged link of 20 ms for a minute. `mbit` is its rate, given the second and whether
    /// lanes are in use. Returns each spell on the lanes, in milliseconds.
    fn spells(mbit: impl Fn(u64, bool) -> f64) -> Vec<(u128, Option<u128>)> {
        let mut carrier = Carrier::default();
        let mut history = History::new(Time::default());
        let mut sample = Sample::default();
        let mut spells = Vec::new();
        while sample.at.0.as_secs() < 60 {
            let used_lanes = carrier.uses_lanes();
            let capacity = Rate::from_mbit(mbit(sample.at.0.as_secs(), used_lanes));
            sample.at = sample.at + TICK;
            sample.delivered_bytes += capacity.bytes_in(TICK);
            history.push(sample, Rate::default());
            let seen = LaneObservation {
                capacity,
                round_trip: Duration::from_millis(20),
                sent_bytes: WORTH_LANES_BYTES,
                has_lanes: !carrier.is_resting(sample.at),
                has_unsent: true,
            };
            if carrier.observe(&history, seen) {
                carrier.note_closed(sample.at);
                let (began, _) = spells.pop().unwrap();
                spells.push((began, Some(sample.at.0.as_millis())));
            } else if carrier.uses_lanes() && !used_lanes {
                spells.push((sample.at.0.as_millis(), None));
            }
        }
        spells
    }

    #[test]
    fn only_a_fast_link_moves_to_lanes_and_it_stays_while_they_are_as_fast() {
        assert_eq!(spells(|_, _| 1900.0), []);
        assert_eq!(spells(|_, on_lanes| if on_lanes { 2300.0 } else { 2500.0 }), [(25, None)]);
    }

    #[test]
    fn a_link_so_long_that_quics_window_binds_moves_to_lanes_in_the_direction_that_is_used() {
        let moves = |(mbit, sent_bytes)| {
            let mut carrier = Carrier::default();
            let seen = LaneObservation {
                capacity: Rate::from_mbit(mbit),
                round_trip: Duration::from_millis(270),
                sent_bytes,
                has_lanes: true,
                has_unsent: false,
            };
            carrier.observe(&History::new(Time::default()), seen);
            carrier.uses_lanes()
        };
        let cases = [(1000.0, WORTH_LANES_BYTES), (1500.0, WORTH_LANES_BYTES), (1500.0, 0)];
        assert_eq!(cases.map(moves), [false, true, false]);
    }

    #[test]
    fn lanes_that_are_slower_are_tried_ever_more_rarely() {
        let spells = spells(|_, on_lanes| if on_lanes { 1000.0 } else { 4000.0 });
        let expected = [(25, 2175), (7175, 9325), (19325, 21475), (41475, 43625)];
        assert_eq!(spells, expected.map(|(began, ended)| (began, Some(ended))));
    }

    #[test]
    fn lanes_on_a_link_that_falls_are_closed_sooner_than_an_election_begins() {
        assert_eq!(spells(|second, _| if second < 10 { 9000.0 } else { 1.0 }), [(25, Some(10200))]);
    }
}
