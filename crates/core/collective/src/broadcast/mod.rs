//! A large broadcast among the ranks of an MPI job: one site's part.
//!
//! Cost: each piece enters each site once (2% more at most, unless a link or a site fails).
//! A site is done in about its size over that site's own max-flow from the origin, plus one and a
//! half round trips for each relay. No site needs a plan, or the same measurements as another.
//!
//! The origin sends different pieces to each neighbour. Members announce what they hold, and each
//! keeps every link into it full by asking for the rarest piece that it lacks.
//!
//! All members start together and stay, and their streams lose nothing, or else the job halts. That is
//! what lets the origin send unasked. A job's files, whose receivers come, go and fall sick, are pulled
//! by the crate `fetch`.

mod message;
mod neighbour;
mod pieces;
mod pipe;
mod pull;
mod seed;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use fixedbitset::FixedBitSet;
use gridspan_model::{Network, Site, Time};
use serde::{Deserialize, Serialize};

use self::neighbour::Neighbour;
pub use self::{
    message::Message,
    pieces::{Piece, Pieces},
};

/// The longest that [`Broadcast::advance`] should go uncalled while pieces are moving.
pub const TICK: Duration = Duration::from_millis(5);

/// The origin, size and members of a broadcast, which are the same for every member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub origin: Site,
    pub bytes: u64,
    pub members: BTreeSet<Site>,
}

/// What a [`Broadcast`] wants its driver to send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    Tell(Site, Message),
    /// Send the piece's bytes, over the direct link if there is one.
    Send(Site, Piece),
}

/// The state machine of one site's part in a broadcast.
#[derive(Debug)]
pub struct Broadcast {
    me: Site,
    origin: Site,
    held: FixedBitSet,
    neighbours: Vec<Neighbour>,
    unseeded: VecDeque<Piece>,
    first_choice: usize,
    duplicates: usize,
    last_arrival: Time,
    starved: bool,
    effects: VecDeque<Effect>,
}

impl Broadcast {
    /// The origin starts with every piece, and the others with none.
    pub fn new(now: Time, me: Site, plan: &Plan) -> Self {
        let pieces = Pieces::of(plan.bytes);
        let mut sites = plan.members.clone();
        sites.extend([me, plan.origin]);
        let mut held = FixedBitSet::with_capacity(pieces.count());
        held.set_range(.., me == plan.origin);
        let others = sites.iter().filter(|&&site| site != me);
        Self {
            me,
            origin: plan.origin,
            held,
            neighbours: others.map(|&site| Neighbour::new(site, pieces)).collect(),
            unseeded: pieces.all().filter(|_| me == plan.origin).collect(),
            first_choice: pieces.count() * sites.range(..me).count() / sites.len(),
            duplicates: 0,
            last_arrival: now,
            starved: false,
            effects: VecDeque::new(),
        }
    }

    pub fn has(&self, piece: Piece) -> bool {
        self.held.contains(piece.index())
    }

    pub fn complete(&self) -> bool {
        self.held.is_full()
    }

    /// Whether every member has said that it is complete.
    pub fn released(&self) -> bool {
        self.complete() && self.neighbours.iter().all(|neighbour| neighbour.held.is_full())
    }

    /// A piece is stored and can be passed on. `from` is this site for one that was here already.
    pub fn arrived(&mut self, now: Time, from: Site, piece: Piece) {
        if let Some(sender) = self.neighbours.iter_mut().find(|neighbour| neighbour.site == from) {
            sender.inbound.delivered(piece);
        }
        if piece.index() >= self.held.len() || self.held.put(piece.index()) {
            return;
        }
        self.last_arrival = now;
        self.neighbours.iter_mut().for_each(|neighbour| neighbour.gained.push(piece));
    }

    pub fn hear(&mut self, now: Time, from: Site, message: Message) {
        let Some(sender) = self.neighbours.iter_mut().find(|neighbour| neighbour.site == from)
        else {
            return;
        };
        message.holding.update(&mut sender.held);
        let pushed = sender.pushed.flights().map(|flight| flight.piece);
        for piece in pushed.filter(|piece| sender.held[piece.index()]).collect::<Vec<_>>() {
            sender.pushed.delivered(piece);
        }
        let held = message.wanted.into_iter().filter(|piece| self.held.contains(piece.index()));
        self.effects.extend(held.map(|piece| Effect::Send(from, piece)));
        for piece in message.coming {
            let lacking = piece.index() < self.held.len() && !self.held[piece.index()];
            if lacking && sender.inbound.flights().all(|flight| flight.piece != piece) {
                sender.inbound.start(now, piece);
            }
        }
    }

    /// Acts on all that has happened. Call it after a batch of events, and every [`TICK`].
    pub fn advance(&mut self, now: Time, network: &Network) {
        if !self.unseeded.is_empty() {
            self.seed(now, network);
        }
        if !self.complete() {
            self.choose_sources(now, network);
            self.pull(now);
        }
        if self.unseeded.is_empty() {
            for neighbour in &mut self.neighbours {
                let message = neighbour.message(now, &self.held);
                self.effects.extend(message.map(|message| Effect::Tell(neighbour.site, message)));
            }
        }
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }
}
