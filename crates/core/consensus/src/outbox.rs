//! Effects, and the messages that must wait for the disk.

use std::collections::VecDeque;

use gridspan_model::{Peer, Time};

use crate::{
    durable::{Durable, Index, Write},
    message::{Body, Envelope},
    site_witnesses::{Finding, Note, Receipt, SiteWitnesses},
};

/// Counts the writes of one process, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteNumber(u64);

/// What [`Consensus`](crate::Consensus) wants its driver to do.
#[derive(Clone, Debug)]
pub enum Effect {
    Send(Peer, Envelope),
    /// For a gateway of this site, whose receipt comes back as an event.
    Tell(Peer, Note),
    /// Write and sync, in order, and then hand the number back as `Persisted`.
    Persist(WriteNumber, Write),
}

/// The queue of effects, which holds back messages until the writes before them are synced.
/// Where the site's gateways are witnesses, a write counts as synced only once one of them knows it.
#[derive(Default)]
pub struct Outbox {
    effects: VecDeque<Effect>,
    latest: WriteNumber,
    unsynced: VecDeque<(WriteNumber, Time)>,
    held: VecDeque<(WriteNumber, Effect)>,
    pub witnesses: Option<SiteWitnesses>,
    /// Whether the disk has all that the replica has ever promised.
    pub is_sound: bool,
    /// The writes that no gateway knows to have begun, each with the first entry that it appends.
    unannounced: VecDeque<(WriteNumber, Option<Index>)>,
    held_until_announced: VecDeque<(WriteNumber, Effect)>,
}

impl Outbox {
    pub fn persist(&mut self, now: Time, mut write: Write) {
        self.latest.0 += 1;
        let witnesses = self.witnesses.as_mut();
        let trail =
            witnesses.map(|witnesses| witnesses.begin_write(self.latest.0, &write, self.is_sound));
        write.header_mut().trail = trail;
        if self.witnesses.is_some() {
            let first = match &write {
                Write::Append { entries, .. } => entries.first().map(|entry| entry.position.index),
                Write::Replace(_) => None,
            };
            self.unannounced.push_back((self.latest, first));
        }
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

    /// For a leader's entries: they leave once a gateway knows that all writes so far have begun.
    pub fn send_once_announced(&mut self, from: &Durable, to: Peer, body: Body) {
        match self.unannounced.back() {
            Some(&(number, _)) => {
                self.held_until_announced.push_back((number, addressed(from, to, body)))
            }
            None => self.send(from, to, body),
        }
    }

    pub fn synced(&mut self, number: WriteNumber) {
        match &mut self.witnesses {
            Some(witnesses) => witnesses.end_write(number.0),
            None => self.release(number),
        }
    }

    pub fn tell_witnesses(&mut self, now: Time) {
        let notes = self.witnesses.iter_mut().flat_map(|witnesses| witnesses.due_notes(now));
        self.effects.extend(notes.map(|(gateway, note)| Effect::Tell(gateway, note)));
    }

    /// Returns whether the receipt shows that this machine has gone back.
    pub fn take_receipt(&mut self, now: Time, gateway: Peer, receipt: Receipt) -> bool {
        let finding = self.witnesses.as_mut().map(|it| it.hear(now, gateway, receipt));
        if let Some(Finding::Confirmed { begun, synced }) = finding {
            self.unannounced.retain(|(waiting, _)| waiting.0 > begun);
            while let Some((_, effect)) =
                self.held_until_announced.pop_front_if(|(after, _)| after.0 <= begun)
            {
                self.effects.push_back(effect);
            }
            self.release(WriteNumber(synced));
        }
        matches!(finding, Some(Finding::WentBack))
    }

    /// Drops all that a machine which has gone back was about to say. Returns the first entry that
    /// no other process can have heard of from it.
    pub fn start_over(&mut self, now: Time) -> Option<Index> {
        self.witnesses.iter_mut().for_each(|witnesses| witnesses.start_over(now));
        self.held.clear();
        self.held_until_announced.clear();
        self.unannounced.drain(..).filter_map(|(_, first)| first).min()
    }

    fn release(&mut self, number: WriteNumber) {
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
        Envelope { from: from.identity, incarnations: from.header.incarnations.clone(), body },
    )
}
