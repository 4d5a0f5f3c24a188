//! Keeps one replica's blob store like the catalog: it repairs what is missing, rereads what is
//! there, and drops what no job names.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use gridspan_consensus::Index;
use gridspan_model::{JobId, Rate, Time, job::Blob};

use crate::catalog::{Catalog, Cursor};

/// How long an upload is kept for the job that is about to name it. A blob that is found at a start
/// gets the same, since it may be one.
pub const UPLOAD_LEASE: Duration = Duration::from_secs(15 * 60);

/// A blob that the catalog has just named is often still being made or uploaded here.
const REPAIR_AFTER: Duration = Duration::from_secs(2);

/// Enough to hide round trips when there are many small blobs.
const REPAIRS_AT_ONCE: usize = 4;

/// A blob that nothing names goes after this long in touch with a leader, by which time the catalog
/// here is the leader's.
const DROP_AFTER: Duration = Duration::from_secs(5);

/// The scrub's average rate, which rereads 20 GB in three hours and a small blob store in
/// `SCRUB_AGE`. What was found at the start is read without a rest.
const SCRUB_MBIT: f64 = 16.0;
const SCRUB_AGE: Duration = Duration::from_secs(30);

/// A small blob counts as this large, since it costs a seek. Otherwise a long history of small
/// results would keep the disk busy.
const SCRUB_LEAST_BYTES: u64 = 64 << 10;

/// Nothing here is urgent.
const PASS_EVERY: Duration = Duration::from_millis(250);

/// What the blob store tells the scrubber.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// On the disk at the start, and not yet checked.
    Found(Blob),
    /// Uploaded or offered: it is sound and synced, and stays this long even if nothing names it.
    Leased(Blob, Duration),
    /// A read found it missing or damaged. What is there stays until a sound copy replaces it.
    Lost(Blob),
    Repaired {
        blob: Blob,
        sound: bool,
    },
    /// Comes after `Lost`, if it was damaged.
    Scrubbed(Blob),
}

/// What the scrubber asks the blob store to do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    /// Copy it from the other replicas, with the links' spare capacity.
    Repair(Blob),
    /// Read all of it, against its hash.
    Scrub(Blob),
    Drop(Blob),
}

/// No step looks at every blob, unless the catalog has been replaced.
#[derive(Default)]
pub(super) struct Scrubber {
    /// Each with the entry of the log from which on it may have been named.
    named: BTreeMap<Blob, Index>,
    cursor: Cursor,
    /// Results that the scheduler may be counting on, though the catalog does not name them yet.
    made: BTreeSet<(JobId, Blob)>,
    held: BTreeMap<Blob, Held>,
    /// Those that are held and not named.
    loose: BTreeSet<Blob>,
    /// Those that are held and not known to be damaged, by when they were last checked.
    scrub_order: BTreeSet<(Option<Time>, Blob)>,
    /// Those that are named, and missing or damaged, by the entry that named them.
    lacking: BTreeSet<(Index, Blob)>,
    /// When to try to repair each. An item whose blob is no longer lacking is dropped in its turn.
    repair_order: BTreeSet<(Time, Blob)>,
    repairing: BTreeSet<Blob>,
    applied: Index,
    scrubbing: bool,
    next_scrub: Time,
    next_pass: Time,
    effects: VecDeque<Effect>,
}

#[derive(Clone, Copy, Default)]
struct Held {
    keep_until: Time,
    checked_at: Option<Time>,
    damaged: bool,
}

impl Scrubber {
    pub fn handle(&mut self, now: Time, event: Event) {
        match event {
            Event::Found(blob) => {
                let held = self.held.get(&blob).copied().unwrap_or_default();
                self.set_held(blob, Some(Held { keep_until: now + UPLOAD_LEASE, ..held }));
            }
            Event::Leased(blob, lease) => self.hold(now, blob, lease),
            Event::Lost(blob) => {
                self.set_held(
                    blob,
                    self.held.get(&blob).map(|&held| Held { damaged: true, ..held }),
                );
                self.repair_order.insert((now, blob));
            }
            Event::Repaired { blob, sound } => {
                self.repairing.remove(&blob);
                self.repair_order.insert((now + REPAIR_AFTER, blob));
                if sound {
                    self.hold(now, blob, DROP_AFTER);
                }
                self.repair(now);
            }
            Event::Scrubbed(blob) => {
                self.scrubbing = false;
                let held = self.held.get(&blob).map(|&held| Held { checked_at: Some(now), ..held });
                self.set_held(blob, held);
                self.scrub(now);
            }
        }
    }

    pub fn made(&mut self, now: Time, job: JobId, result: Blob) {
        self.made.insert((job, result));
        self.hold(now, result, DROP_AFTER);
    }

    pub fn follow(&mut self, now: Time, catalog: &Catalog, applied: Index) {
        let first_new = applied.min(self.applied + 1);
        self.applied = applied;
        let changed = catalog.blobs_changed_since(&mut self.cursor);
        let all = || self.named.keys().copied().chain(catalog.blobs()).collect();
        for blob in changed.unwrap_or_else(all) {
            let mut held = self.held.get(&blob).copied();
            match (self.named.get(&blob).copied(), catalog.names(&blob)) {
                (None, true) => {
                    self.named.insert(blob, first_new);
                    if held.is_none_or(|held| held.damaged) {
                        self.repair_order.insert((now + REPAIR_AFTER, blob));
                    }
                }
                (Some(since), false) => {
                    self.named.remove(&blob);
                    self.lacking.remove(&(since, blob));
                    held.iter_mut()
                        .for_each(|held| held.keep_until = held.keep_until.max(now + DROP_AFTER));
                }
                _ => {}
            }
            self.set_held(blob, held);
        }
        self.made.retain(|&(job, _)| catalog.job(job).is_some_and(|entry| entry.ending.is_none()));
    }

    pub fn advance(&mut self, now: Time, catalog: &Catalog, in_touch: bool) {
        if now < self.next_pass {
            return;
        }
        // A process that was frozen has an old catalog, whatever leader it remembers.
        let current = in_touch && now - self.next_pass < PASS_EVERY;
        self.next_pass = now + PASS_EVERY;
        // Kept, but not repaired: reusable uploads, and the files of checkpoints that are being stored.
        let mut spared = catalog.reusable_uploads();
        spared.extend(catalog.active_entries().flat_map(|(_, entry)| entry.gang.drafted()));
        spared.extend(self.made.iter().map(|&(_, result)| result));
        let mut expired = Vec::new();
        for blob in &self.loose {
            let held = self.held.get_mut(blob).expect("a loose blob is held");
            if !current || spared.contains(blob) {
                held.keep_until = held.keep_until.max(now + DROP_AFTER);
            }
            expired.extend((held.keep_until <= now).then_some(*blob));
        }
        for blob in expired {
            self.set_held(blob, None);
            self.effects.push_back(Effect::Drop(blob));
        }
        self.repair(now);
        self.scrub(now);
    }

    /// The blob store has every blob that the log had named by this entry, and still names.
    pub fn stored_through(&self) -> Index {
        self.lacking.first().map_or(self.applied, |(since, _)| since.saturating_sub(1))
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    fn hold(&mut self, now: Time, blob: Blob, lease: Duration) {
        let earlier = self.held.get(&blob).copied().unwrap_or_default();
        let keep_until = earlier.keep_until.max(now + lease);
        self.set_held(blob, Some(Held { keep_until, checked_at: Some(now), damaged: false }));
    }

    /// Records what is on the disk, and puts the blob in the right sets.
    fn set_held(&mut self, blob: Blob, held: Option<Held>) {
        let earlier = match held {
            Some(held) => self.held.insert(blob, held),
            None => self.held.remove(&blob),
        };
        self.scrub_order.remove(&(earlier.and_then(|earlier| earlier.checked_at), blob));
        let sound = held.filter(|held| !held.damaged);
        self.scrub_order.extend(sound.map(|sound| (sound.checked_at, blob)));
        self.loose.remove(&blob);
        match (self.named.get(&blob), sound) {
            (None, _) => self.loose.extend(held.map(|_| blob)),
            (Some(&since), None) => _ = self.lacking.insert((since, blob)),
            (Some(&since), Some(_)) => _ = self.lacking.remove(&(since, blob)),
        }
    }

    fn repair(&mut self, now: Time) {
        while self.repairing.len() < REPAIRS_AT_ONCE
            && let Some(&(due, blob)) = self.repair_order.first()
            && due <= now
        {
            self.repair_order.pop_first();
            let is_lacking =
                self.named.get(&blob).is_some_and(|&since| self.lacking.contains(&(since, blob)));
            if is_lacking && self.repairing.insert(blob) {
                self.effects.push_back(Effect::Repair(blob));
            }
        }
    }

    fn scrub(&mut self, now: Time) {
        let Some(&(checked_at, blob)) = self.scrub_order.first() else { return };
        let due = checked_at.is_none_or(|at| now >= self.next_scrub.max(at + SCRUB_AGE));
        if due && !self.scrubbing {
            self.scrubbing = true;
            self.next_scrub =
                now + Rate::from_mbit(SCRUB_MBIT).time_for(blob.bytes.max(SCRUB_LEAST_BYTES));
            self.effects.push_back(Effect::Scrub(blob));
        }
    }
}
