//! Which piece to ask of whom.

use std::time::Duration;

use fixedbitset::FixedBitSet;
use gridspan_model::{Network, Time, graph};

use super::{Broadcast, Piece};

/// With no piece for this long, members that have no direct link are asked too.
const STARVED_AFTER: Duration = Duration::from_secs(2);
/// One piece in this many may be asked for twice, to get round a link that has slowed.
const PIECES_PER_DUPLICATE: usize = 50;
/// Any piece may, once it is this long overdue: a link that has collapsed holds a whole window.
const STUCK_AFTER: Duration = Duration::from_secs(1);

impl Broadcast {
    pub(super) fn choose_sources(&mut self, now: Time, network: &Network) {
        let member = |site| site == self.me || self.neighbours.iter().any(|it| it.site == site);
        let tree = graph::widest_tree(network, self.origin, member);
        let cut_off = !tree.contains_key(&self.me);
        self.starved |= now - self.last_arrival >= STARVED_AFTER;
        for neighbour in &mut self.neighbours {
            let linked = network.link(neighbour.site, self.me).is_some();
            neighbour.source = linked || cut_off || self.starved;
            if let Some(link) = graph::as_one_link(network, neighbour.site, self.me) {
                neighbour.inbound.measured(&link);
            }
        }
    }

    /// Fills every window, always choosing the link that would deliver soonest.
    pub(super) fn pull(&mut self, now: Time) {
        let mut unrequested = self.unrequested();
        let mut open: Vec<usize> =
            (0..self.neighbours.len()).filter(|&at| self.neighbours[at].source).collect();
        while let Some(&at) = open.iter().min_by_key(|&&at| self.neighbours[at].inbound.wait()) {
            let room = self.neighbours[at].inbound.has_room(now);
            let next = || self.rarest(at, &unrequested).or_else(|| self.duplicate(now, at));
            let Some(piece) = room.then(next).flatten() else {
                open.retain(|&other| other != at);
                continue;
            };
            self.duplicates += usize::from(!unrequested[piece.index()]);
            unrequested.remove(piece.index());
            self.neighbours[at].inbound.start(now, piece);
            self.neighbours[at].wanted.push(piece);
        }
    }

    fn unrequested(&self) -> FixedBitSet {
        let mut unrequested = self.held.clone();
        unrequested.toggle_range(..);
        for flight in self.neighbours.iter().flat_map(|neighbour| neighbour.inbound.flights()) {
            unrequested.remove(flight.piece.index());
        }
        unrequested
    }

    fn rarest(&self, at: usize, unrequested: &FixedBitSet) -> Option<Piece> {
        let mut candidates = unrequested & &self.neighbours[at].held;
        // Near the end, faster links could bring all that is left before this one brings one more.
        let wait = self.neighbours[at].inbound.wait();
        let faster = (self.neighbours.iter())
            .filter(|other| other.source && other.inbound.wait() < wait)
            .filter(|other| !other.held.is_disjoint(unrequested));
        let contributions: usize =
            faster.clone().map(|other| other.inbound.delivers_within(wait)).sum();
        if contributions >= unrequested.count_ones(..) {
            faster.for_each(|other| candidates.difference_with(&other.held));
        }
        let holders = |index| self.neighbours.iter().filter(|other| other.held[index]).count();
        // Sites break ties from different starting points, so that they have something to trade.
        let turn = |index| (index + self.held.len() - self.first_choice) % self.held.len();
        candidates.ones().min_by_key(|&index| (holders(index), turn(index))).map(Piece::at)
    }

    /// The piece that is furthest back among those that are overdue on a link that has slowed. Any
    /// other late piece is awaited: a busy host is not helped by more work.
    fn duplicate(&self, now: Time, at: usize) -> Option<Piece> {
        let spent = self.duplicates >= self.held.len() / PIECES_PER_DUPLICATE;
        let grace = if spent { STUCK_AFTER } else { Duration::ZERO };
        let flights = || self.neighbours.iter().flat_map(|neighbour| neighbour.inbound.flights());
        let others = (self.neighbours.iter().enumerate()).filter(|&(other, _)| other != at);
        let doubtful = others
            .map(|(_, neighbour)| &neighbour.inbound)
            .flat_map(|pipe| pipe.flights().filter(|flight| pipe.has_slowed(flight)));
        doubtful
            .filter(|flight| flight.overdue + grace <= now && !self.has(flight.piece))
            .filter(|flight| self.neighbours[at].held[flight.piece.index()])
            .filter(|flight| flights().filter(|other| other.piece == flight.piece).count() == 1)
            .max_by_key(|flight| flight.overdue)
            .map(|flight| flight.piece)
    }
}
