//! Readings of the other replicas' steady clocks, by which they can tell how long this one was away.
//!
//! No two machines' clocks are compared. A reading goes back to the machine that made it, which alone
//! says how old it is.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{Peer, Time};
use serde::{Deserialize, Serialize};

const TELL_EVERY: Duration = Duration::from_millis(250);

/// A replica that has sent no reading for this long is out of touch.
const TOUCH: Duration = Duration::from_secs(3);

/// No machine's clock runs slower than this, against another's.
const SLOWEST_PACE: f64 = 0.999;

/// A reading is fresh for this long.
const FRESH: Duration = Duration::from_secs(20);

/// After this long, every earlier reading is stale, also by a clock that runs slow.
pub const ALL_STALE: Duration = Duration::from_secs(22);

/// A machine's monotonic clock, which all its processes share until it boots again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub boot: u64,
    pub since_boot: Duration,
}

/// What each replica's clock read, at least, when this one was last known to run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Readings(BTreeMap<Peer, Reading>);

/// What a replica knows of clocks as it starts.
#[derive(Clone, Debug, Default)]
pub struct ClocksAtStart {
    /// `None` if boots cannot be told apart here.
    pub own: Option<Reading>,
    /// What the last process left in the mark.
    pub noted: Readings,
}

/// This replica's clock, and what it has heard of the others'.
pub struct Clocks {
    started: Time,
    at_start: Option<Reading>,
    next_telling: Time,
    noted: Readings,
    noted_at: Time,
    heard: BTreeMap<Peer, Time>,
}

impl Clocks {
    pub fn new(now: Time, ClocksAtStart { own, noted }: ClocksAtStart) -> Self {
        let heard = BTreeMap::new();
        Self { started: now, at_start: own, next_telling: now, noted, noted_at: now, heard }
    }

    fn read(&self, now: Time) -> Option<Reading> {
        let Reading { boot, since_boot } = self.at_start?;
        Some(Reading { boot, since_boot: since_boot + (now - self.started) })
    }

    /// A reading for the others, if it is time for one.
    pub fn due(&mut self, now: Time) -> Option<Reading> {
        let reading = self.read(now).filter(|_| now >= self.next_telling)?;
        self.next_telling = now + TELL_EVERY;
        Some(reading)
    }

    /// Whether this machine made the reading, and lately.
    pub fn is_fresh(&self, now: Time, reading: Reading) -> bool {
        let present = self.read(now).filter(|present| present.boot == reading.boot);
        let age = present.and_then(|present| present.since_boot.checked_sub(reading.since_boot));
        age.is_some_and(|age| age < FRESH)
    }

    /// The clocks of those who are silent have gone on too.
    pub fn advance(&mut self, now: Time) {
        let passed = (now - std::mem::replace(&mut self.noted_at, now)).mul_f64(SLOWEST_PACE);
        self.noted.0.values_mut().for_each(|reading| reading.since_boot += passed);
    }

    pub fn note(&mut self, now: Time, peer: Peer, reading: Reading) {
        self.advance(now);
        self.noted.0.insert(peer, reading);
        self.heard.insert(peer, now);
    }

    pub fn noted(&self) -> &Readings {
        &self.noted
    }

    pub fn noted_of(&self, peer: Peer) -> Option<Reading> {
        self.noted.0.get(&peer).copied()
    }

    pub fn is_in_touch(&self, now: Time, peer: Peer) -> bool {
        self.heard.get(&peer).is_some_and(|&when| now - when < TOUCH)
    }
}
