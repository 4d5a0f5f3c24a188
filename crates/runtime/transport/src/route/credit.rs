//! Relays share out their free room as credit, so that they need drop nothing.
//!
//! A source sends a segment only if every relay on its path has given it credit. A segment thus
//! never waits for credit on its way: none holds up another, and no ring of relays can deadlock.
//! Credit counts from the latest segment that the relay has seen, so lost segments use none up for good.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use foldhash::HashMap;
use gridspan_model::{Priority, Time};

use crate::frame::{Credit, Incarnation, PRIORITIES, Segment};

/// What a source may send to a relay from which it has no recent credit. It fills 200 Mb/s for a
/// round trip of 150 ms, and a default relay has room for 32 sources that begin at once.
const FIRST_CREDIT_BYTES: u64 = 4 << 20;

/// A relay forgets a source after this much silence, and gives its room to the others.
const SOURCE_MEMORY: Duration = Duration::from_millis(500);

/// A source stops believing its credit after this long without a renewal.
const CREDIT_LIFETIME: Duration = Duration::from_secs(1);

/// A segment that the relay has not seen after this long has been lost, as was all that followed it.
const UNSEEN_LIFETIME: Duration = Duration::from_secs(4);

/// This part of a relay's room is shared equally, and the rest by what the sources have lately sent.
const EQUAL_PART: f64 = 0.5;

/// A relay gives this much credit in all, and twice what it has lately passed on. With all its room
/// at once, sources would queue many seconds' worth before a thin cable that has not been measured.
const UNPROVEN_CREDIT_BYTES: f64 = 32e6;
const PROVEN_GAIN: f64 = 2.0;

/// What is left of recent bytes after each grant, so that they are those of about half a second.
const USE_DECAY: f64 = 0.95;

/// A relay's record of the sources that send through it.
#[derive(Default)]
pub struct RelaySources {
    sources: BTreeMap<Incarnation, Source>,
    /// What waited in the relay's queues at the last grant, and all that has come since.
    taken_in_bytes: u64,
    recently_passed_bytes: f64,
}

#[derive(Default)]
struct Source {
    seen_serial: u64,
    seen_at: Time,
    recent_bytes: f64,
}

impl RelaySources {
    pub fn note(&mut self, now: Time, source: Incarnation, segment: &Segment, bytes: u64) {
        let source = self.sources.entry(source).or_default();
        source.seen_serial = source.seen_serial.max(segment.serial);
        source.seen_at = now;
        source.recent_bytes += bytes as f64;
        self.taken_in_bytes += bytes;
    }

    pub fn count(&self) -> usize {
        self.sources.len()
    }

    pub fn contains(&self, source: Incarnation) -> bool {
        self.sources.contains_key(&source)
    }

    /// Called every tick. The credits and the queued bytes add up to no more than the room.
    pub fn grant(&mut self, now: Time, room_bytes: u64, queued_bytes: u64) -> Vec<Credit> {
        let passed_bytes = self.taken_in_bytes.saturating_sub(queued_bytes);
        self.taken_in_bytes = queued_bytes;
        self.recently_passed_bytes = self.recently_passed_bytes * USE_DECAY + passed_bytes as f64;
        let proven_bytes = UNPROVEN_CREDIT_BYTES + PROVEN_GAIN * self.recently_passed_bytes;
        let credit_bytes = proven_bytes.min(room_bytes.saturating_sub(queued_bytes) as f64);

        self.sources.retain(|_, source| now - source.seen_at < SOURCE_MEMORY);
        let all_bytes: f64 = self.sources.values().map(|source| source.recent_bytes).sum();
        let equal_part = EQUAL_PART / self.sources.len() as f64;
        let grant = |(&incarnation, source): (&Incarnation, &mut Source)| {
            let part = equal_part + (1.0 - EQUAL_PART) * source.recent_bytes / all_bytes.max(1.0);
            source.recent_bytes *= USE_DECAY;
            let bytes = (part * credit_bytes) as u64;
            Credit { source: incarnation, seen_serial: source.seen_serial, bytes }
        };
        self.sources.iter_mut().map(grant).collect()
    }
}

/// A source's credit with each relay, and what it has sent against that.
#[derive(Default)]
pub struct Credits(HashMap<Incarnation, Account>);

#[derive(Default)]
struct Account {
    /// The relay's last credit in bytes, and when that came.
    granted: Option<(u64, Time)>,
    /// Oldest first.
    unseen: VecDeque<Unseen>,
    unseen_bytes: [u64; PRIORITIES.len()],
}

/// A segment that is on its way to a relay.
struct Unseen {
    serial: u64,
    sent_at: Time,
    priority: Priority,
    bytes: u64,
}

impl Credits {
    pub fn receive(&mut self, now: Time, relay: Incarnation, credit: &Credit) {
        let account = self.0.entry(relay).or_default();
        account.granted = Some((credit.bytes, now));
        account.release(|segment| segment.serial <= credit.seen_serial);
    }

    /// Returns whether credit is left for a segment of the same priority.
    pub fn spend(&mut self, now: Time, relay: Incarnation, segment: &Segment, bytes: u64) -> bool {
        let account = self.0.entry(relay).or_default();
        let priority = segment.options.priority;
        account.unseen.push_back(Unseen { serial: segment.serial, sent_at: now, priority, bytes });
        account.unseen_bytes[priority as usize] += bytes;
        !account.is_spent(priority)
    }

    /// The relays through which nothing of this priority may be sent now.
    pub fn spent(&self, priority: Priority) -> impl Iterator<Item = Incarnation> {
        let spent = self.0.iter().filter(move |(_, account)| account.is_spent(priority));
        spent.map(|(relay, _)| *relay)
    }

    /// Called every tick.
    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, account| {
            account.granted.take_if(|(_, at)| now - *at >= CREDIT_LIFETIME);
            account.release(|segment| now - segment.sent_at >= UNSEEN_LIFETIME);
            account.granted.is_some() || !account.unseen.is_empty()
        });
    }

    /// For when what was sent to this relay may have been lost, and is about to be sent again.
    pub fn write_off(&mut self, relay: Incarnation) {
        self.0.entry(relay).and_modify(|account| account.release(|_| true));
    }
}

impl Account {
    /// Lower priorities may starve on their way, so they take no credit from higher ones. One
    /// segment at a time is always allowed, so that a full relay still passes what it can.
    fn is_spent(&self, priority: Priority) -> bool {
        let credit_bytes = self.granted.map_or(FIRST_CREDIT_BYTES, |(bytes, _)| bytes);
        self.unseen_bytes[..=priority as usize].iter().sum::<u64>() >= credit_bytes.max(1)
    }

    fn release(&mut self, is_over: impl Fn(&Unseen) -> bool) {
        while let Some(segment) = self.unseen.pop_front_if(|segment| is_over(segment)) {
            self.unseen_bytes[segment.priority as usize] -= segment.bytes;
        }
    }
}
