//! Keeps Gridspan's share of a link that somebody else's TCP is filling.
//!
//! The controller slows down until the queue drains, and a queue of its own drains in a few rounds.
//! One that stays has another cause. Bytes that need not yield then get a least pace, which rises to
//! a fair part of the link. If the delay rises with it, the cause is a competitor, and that pace stays.
//! If it does not, there never was a queue: the path has become longer.

use std::{ops::Range, time::Duration};

use gridspan_model::Rate;

use super::{controller::LEAST_RATE, faster, scaled, slower};

/// The part of the link's best rate that Gridspan keeps against a competitor.
pub const FAIR_PART: f64 = 0.4;

/// A queue that stays for this many rounds at half the rate is not Gridspan's.
const DRAINING_ROUNDS: f64 = 6.0;

/// The least pace grows by this factor in a round.
const RISE: f64 = 1.2;

/// What the controller has seen in a tick in which a queue stood and bytes that need not yield waited.
#[derive(Clone, Copy)]
pub struct Observation {
    /// The tick's length, in rounds.
    pub rounds: f64,
    /// The round trip, with the queue.
    pub delay: Duration,
    /// By all the pairs of gateways on the link, as are the other rates here.
    pub delivered: Rate,
    pub best: Rate,
}

/// The story of one queue. The controller begins a new one whenever the queue drains or overflows.
#[derive(Default)]
pub struct Competition {
    /// Since the rate last stopped falling or rising.
    rounds: f64,
    /// What the link delivered when the queue appeared.
    first_rate: Option<Rate>,
    /// None until the controller has given up half of that, and of the fair part.
    contest: Option<Contest>,
}

struct Contest {
    least_pace: Rate,
    /// The least and the greatest delay since it began.
    delays: Range<Duration>,
}

impl Competition {
    /// Zero unless there seems to be a competitor.
    pub fn least_pace(&self) -> Rate {
        self.contest.as_ref().map(|contest| contest.least_pace).unwrap_or_default()
    }

    /// Returns the path's new round trip, if that is what the queue has turned out to be.
    pub fn observe(&mut self, seen: Observation) -> Option<Duration> {
        let fair = scaled(seen.best, FAIR_PART);
        self.rounds += seen.rounds;
        let Some(contest) = &mut self.contest else {
            let first_rate = *self.first_rate.get_or_insert(seen.delivered);
            let given_up = faster(scaled(slower(first_rate, fair), 0.5), LEAST_RATE);
            if seen.delivered > given_up {
                self.rounds = 0.0;
            } else if self.rounds >= DRAINING_ROUNDS {
                self.contest =
                    Some(Contest { least_pace: given_up, delays: seen.delay..seen.delay });
            }
            return None;
        };
        let Range { start: least, end: most } = &mut contest.delays;
        *least = seen.delay.min(*least);
        *most = seen.delay.max(*most);
        if contest.least_pace < fair {
            self.rounds = 0.0;
        }
        contest.least_pace = slower(scaled(contest.least_pace, RISE.powf(seen.rounds)), fair);
        // Beside a competitor, taking half of the fair part adds at least that part to the delay.
        let is_flat = *most - *least < least.mul_f64(FAIR_PART / 4.0);
        (is_flat && self.rounds >= DRAINING_ROUNDS).then_some(*least)
    }
}
