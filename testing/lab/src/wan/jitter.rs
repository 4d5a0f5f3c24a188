//! Delay that is no queue of the link's own: a busy host or router on the way. It holds for a spell,
//! so it does not vanish in the least of a few samples, and it keeps packets in order.

use std::time::{Duration, Instant};

use rand::Rng;

const LONGEST_SPELL: Duration = Duration::from_millis(400);

/// The extra delay of one direction of a link.
#[derive(Clone, Copy)]
pub(super) struct Jitter {
    most: Duration,
    extra: Duration,
    spell_ends: Instant,
    last_arrival: Instant,
}

impl Jitter {
    pub(super) fn new(most: Duration) -> Self {
        let now = Instant::now();
        Self { most, extra: Duration::ZERO, spell_ends: now, last_arrival: now }
    }

    /// When a packet arrives that would otherwise do so at `due`.
    pub(super) fn delay(&mut self, due: Instant, random: &mut impl Rng) -> Instant {
        if due >= self.spell_ends {
            self.spell_ends = due + LONGEST_SPELL.mul_f64(random.random());
            // Short delays are the commoner.
            self.extra = self.most.mul_f64(random.random::<f64>().powi(2));
        }
        self.last_arrival = self.last_arrival.max(due + self.extra);
        self.last_arrival
    }
}
