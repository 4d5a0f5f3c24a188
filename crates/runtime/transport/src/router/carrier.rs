//! Which transport carries the bulk that one gateway sends to another.
//!
//! TCP costs the processor about a third less, so it is used wherever it fills the link. Without BBR
//! it cannot fill a lossy one, and its jumbo packets overflow a very thin one. QUIC then gets a turn.
//! It keeps the bulk for as long as it
//! delivers more than TCP did, which it does not behind a firewall that drops or throttles UDP.

use std::time::Duration;

use gridspan_model::{Rate, Time};

/// QUIC is given up after delivering too little for this long. It outlasts the growth of its pace.
const PATIENCE: Duration = Duration::from_secs(3);

/// QUIC's next turn comes after a pause that doubles between these.
const FIRST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// The choice of transport for one direction of a session.
#[derive(Default)]
pub struct Carrier {
    turn: Option<QuicTurn>,
    failure: Option<Failure>,
}

/// Why QUIC gets a turn.
#[derive(Clone, Copy, PartialEq)]
pub enum Reason {
    /// Loss holds TCP to this rate, which QUIC must beat.
    Lossy { tcp: Rate },
    /// QUIC is wanted for its small packets, and need only be alive.
    Thin,
}

struct QuicTurn {
    reason: Reason,
    /// When QUIC last did no worse.
    good_at: Time,
}

#[derive(Clone, Copy)]
struct Failure {
    at: Time,
    pause: Duration,
}

impl Carrier {
    pub fn is_quic(&self) -> bool {
        self.turn.is_some()
    }

    /// Whether QUIC has lately failed after its handshake.
    pub fn has_quic_failed(&self, now: Time) -> bool {
        !self.is_quic() && self.failure.is_some_and(|failure| now - failure.at < LONGEST_PAUSE)
    }

    pub fn is_for_thin_link(&self) -> bool {
        self.turn.as_ref().is_some_and(|turn| turn.reason == Reason::Thin)
    }

    /// Only while QUIC is connected.
    pub fn try_quic(&mut self, now: Time, reason: Reason) {
        if self.failure.is_none_or(|failure| now - failure.at >= failure.pause) {
            self.turn = Some(QuicTurn { reason, good_at: now });
        }
    }

    /// `limit` is what QUIC delivers, if it has more to send than that.
    pub fn is_quic_too_slow(&mut self, now: Time, limit: Option<Rate>) -> bool {
        let Some(turn) = &mut self.turn else { return false };
        let to_beat = match turn.reason {
            Reason::Lossy { tcp } => tcp,
            Reason::Thin => Rate::default(),
        };
        if limit.is_none_or(|limit| limit > to_beat) {
            turn.good_at = now;
        }
        now - turn.good_at >= PATIENCE
    }

    /// For when TCP will do again.
    pub fn leave_quic(&mut self) {
        self.turn = None;
    }

    pub fn give_up_quic(&mut self, now: Time) {
        let doubled = self.failure.map_or(FIRST_PAUSE, |failure| failure.pause * 2);
        self.failure = Some(Failure { at: now, pause: doubled.min(LONGEST_PAUSE) });
        self.turn = None;
    }

    /// For when TCP finds the link itself full: QUIC was slow only because the link was.
    pub fn excuse_quic(&mut self) {
        self.failure = None;
    }
}
