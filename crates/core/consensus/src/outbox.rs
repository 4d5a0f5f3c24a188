//! Effects, and the messages that must wait for the disk.

use std::collections::VecDeque;

use gridspan_model::{Peer, Time};

use crate::{
    durable::{Durable, Write},
    message::{Body, Envelope},
};

/// Counts the writes of one process, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteNumber(u64);

/// What [`Consensus`](crate::Consensus) wants its driver to do.
#[derive(Clone, Debug)]
pub enum Effect {
    Send(Peer, Envelope),
    /// Write and sync, in order, and then hand the number back as `Persisted`.
    Persist(WriteNumber, Write),
}

/// The queue of effects, which holds back messages until the writes before them are synced.
#[derive(Default)]
pub struct Outbox {
    effects: VecDeque<Effect>,
    latest: WriteNumber,
    unsynced: VecDeque<(WriteNumber, Time)>,
    held: VecDeque<(WriteNumber, Effect)>,
}

impl Outbox {
    pub fn persist(&mut self, now: Time, write: Write) {
        self.latest.0 += 1;
        self.unsynced.push_back((self.latest, now));
        self.effects.push_back(Effect::Persist(self.latest, write));
    }

    pub fn send(&mut self, from: &Durable, to: Peer, body: Body) {
        self.effects.push_back(addressed(from, to, body));
    }

    /// For a message that promises something: it leaves once all writes so far are synced.
    pub fn send_once_synced(&mut self, from: &Durable, to: Peer, body: Body) {
        match self.unsynced.back() {
            Some(&(number, _)) => self.held.push_back((number, addressed(from, to, body))),
            None => self.send(from, to, body),
        }
    }

    pub fn synced(&mut self, number: WriteNumber) {
        self.unsynced.retain(|&(waiting, _)| waiting > number);
        while let Some((_, effect)) = self.held.pop_front_if(|(after, _)| *after <= number) {
            self.effects.push_back(effect);
        }
    }

    pub fn latest(&self) -> WriteNumber {
        self.latest
    }

    pub fn is_synced(&self, number: WriteNumber) -> bool {
        self.unsynced.front().is_none_or(|&(oldest, _)| oldest > number)
    }

    /// When the oldest write that is not yet synced was asked for.
    pub fn unsynced_since(&self) -> Option<Time> {
        self.unsynced.front().map(|&(_, since)| since)
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }
}

fn addressed(from: &Durable, to: Peer, body: Body) -> Effect {
    Effect::Send(
        to,
        Envelope {
            from: from.identity,
            incarnations: from.header.incarnations.clone(),
            body,
            roll_calls: <_>::default(),
        },
    )
}
