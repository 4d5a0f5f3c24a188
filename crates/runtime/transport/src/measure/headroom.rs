//! Keeps a short, lossy link just short of full.
//!
//! Other people's TCP builds no queue there, since loss limits it, and its rate is inversely as its
//! round trip. The least queue that a window can steer by would cost it a quarter of its rate. So
//! the pace has a ceiling, which rises slowly and is cut as soon as the delay rises with it.

use std::time::Duration;

use gridspan_model::Rate;

use super::{faster, scaled, total};

/// A cut puts the ceiling at this part of what is being delivered.
const CUT: f64 = 0.93;

/// A cut has shown its effect after this many rounds.
const SETTLING_ROUNDS: f64 = 3.0;

/// The rise in a round, as a part of the pair's share of the link's best rate.
const RISE: f64 = 0.005;

/// The rise undoes a cut in half as many rounds as this. A ceiling that has met no queue by then is
/// below the link's rate, by however much, and is dropped.
const STALE_ROUNDS: f64 = 30.0;

/// Jitter can feign a rise again and again. So for the last rounds of each cycle, only a queue that
/// the window sees keeps the ceiling on.
const CYCLE_ROUNDS: f64 = 200.0;
const LIFTED_ROUNDS: f64 = 5.0;

/// The ceiling stays above this part of that share. A queue that remains then is not of our making.
const LOWEST: f64 = 0.6;

/// Below this part of the ceiling, it is the window that holds bytes back.
const BINDING: f64 = 0.85;

/// What the controller has seen in a tick in which it held bytes back.
#[derive(Clone, Copy)]
pub struct HeadroomObservation {
    /// The tick's length, in rounds.
    pub rounds: f64,
    /// The round trip, with the queue.
    pub delay: Duration,
    /// Delays that differ by less are the same.
    pub noise: Duration,
    pub has_queue: bool,
    pub delivered: Rate,
    /// The pair's part of the link's best rate.
    pub share: Rate,
}

/// The ceiling on one pair of gateways' pace.
#[derive(Default)]
pub struct Headroom {
    ceiling: Option<Rate>,
    cycle_rounds: f64,
    /// Since the last cut.
    rounds: f64,
    /// The least delay since the last cut. The link's least ever would not do, as timers add a
    /// varying offset.
    least_delay: Duration,
}

impl Headroom {
    /// None until a queue has shown.
    pub fn ceiling(&self) -> Option<Rate> {
        self.ceiling
    }

    pub fn observe(&mut self, seen: HeadroomObservation) {
        self.rounds += seen.rounds;
        self.least_delay = self.least_delay.min(seen.delay);
        self.cycle_rounds = (self.cycle_rounds + seen.rounds) % CYCLE_ROUNDS;
        let binds = self.ceiling.is_some_and(|it| seen.delivered > scaled(it, BINDING));
        let has_risen = binds && seen.delay >= self.least_delay + seen.noise;
        let is_full = has_risen || (seen.has_queue && !binds);
        if is_full && self.rounds >= SETTLING_ROUNDS {
            self.ceiling = Some(scaled(seen.delivered, CUT));
            (self.rounds, self.least_delay) = (0.0, seen.delay);
        }
        let is_lifted = self.cycle_rounds >= CYCLE_ROUNDS - LIFTED_ROUNDS;
        if (self.rounds >= STALE_ROUNDS || is_lifted) && !seen.has_queue {
            self.ceiling = None;
        }
        let rise = scaled(seen.share, if binds { RISE * seen.rounds } else { 0.0 });
        let lowest = scaled(seen.share, LOWEST);
        self.ceiling = self.ceiling.map(|it| faster(total([it, rise].into_iter()), lowest));
    }
}
