//! The origin's opening: every piece leaves once, unrequested, before any leaves twice.
//!
//! Meanwhile the origin announces nothing, so nobody asks for a piece that is already on its way.

use gridspan_model::{Network, Time};

use super::{Broadcast, Effect};

impl Broadcast {
    pub(super) fn seed(&mut self, now: Time, network: &Network) {
        let mut linked = Vec::new();
        for (at, neighbour) in self.neighbours.iter_mut().enumerate() {
            if let Some(link) = network.link(self.me, neighbour.site) {
                neighbour.pushed.measured(link);
                linked.push(at);
            }
        }
        if linked.is_empty() {
            self.unseeded.clear();
        }
        while let Some(&at) = (linked.iter())
            .filter(|&&at| self.neighbours[at].pushed.has_room(now))
            .min_by_key(|&&at| self.neighbours[at].pushed.wait())
            && let Some(piece) = self.unseeded.pop_front()
        {
            self.neighbours[at].pushed.start(now, piece);
            self.effects.push_back(Effect::Send(self.neighbours[at].site, piece));
        }
    }
}
