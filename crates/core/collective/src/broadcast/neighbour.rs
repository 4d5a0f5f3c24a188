//! What a site knows of another member, and what it has yet to tell it.

use std::mem::{replace, take};

use fixedbitset::FixedBitSet;
use gridspan_model::{Site, Time};

use super::{Message, Piece, Pieces, message::Holding, pipe::Pipe};

/// An announcement waits for this share of a round trip at most, so that it travels in batches.
const ANNOUNCEMENTS_PER_ROUND_TRIP: u32 = 16;

#[derive(Debug)]
pub(super) struct Neighbour {
    pub site: Site,
    pub held: FixedBitSet,
    /// Whether pieces are asked of it at present.
    pub source: bool,
    /// What has been asked of it.
    pub inbound: Pipe,
    /// What the origin has sent it unrequested.
    pub pushed: Pipe,
    pub gained: Vec<Piece>,
    pub wanted: Vec<Piece>,
    /// Whether it has been told that this site holds everything.
    is_told_all: bool,
    told: Time,
}

impl Neighbour {
    pub fn new(site: Site, pieces: Pieces) -> Self {
        Self {
            site,
            held: FixedBitSet::with_capacity(pieces.count()),
            source: false,
            inbound: Pipe::new(pieces.piece_bytes()),
            pushed: Pipe::new(pieces.piece_bytes()),
            gained: Vec::new(),
            wanted: Vec::new(),
            is_told_all: false,
            told: Time::default(),
        }
    }

    /// The message that is due, from a site that holds `mine`.
    pub fn message(&mut self, now: Time, mine: &FixedBitSet) -> Option<Message> {
        if mine.is_full() {
            let coming = self.pushed.flights().map(|flight| flight.piece).collect();
            let last = Message { holding: Holding::All, wanted: Vec::new(), coming };
            return (!replace(&mut self.is_told_all, true)).then_some(last);
        }
        if self.held.is_full() {
            self.gained.clear();
        }
        let is_due = now - self.told >= self.inbound.round_trip() / ANNOUNCEMENTS_PER_ROUND_TRIP;
        (!self.wanted.is_empty() || (is_due && !self.gained.is_empty())).then(|| {
            self.told = now;
            let holding = Holding::Gained(take(&mut self.gained));
            Message { holding, wanted: take(&mut self.wanted), coming: Vec::new() }
        })
    }
}
