//! Keeps one replica's blob store like the catalog: it repairs what is missing, rereads what is
//! there, and drops what no job names.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound,
    time::Duration,
};

use gridspan_catalog::{
    Catalog,
    copies::{
        Prospect, Report,
        roll_call::{Answer, CopyState, Question},
    },
};
use gridspan_consensus::Index;
use gridspan_model::{JobId, Rate, Time, job::Blob, tiles::BLOCK_BYTES};

/// How long an upload is kept for the job that is about to name it. A blob that is found at a start
/// gets the same, since it may be one, until the log is seen to name it.
pub const UPLOAD_LEASE: Duration = Duration::from_secs(15 * 60);

/// A blob that the catalog has just named is often still being made or uploaded here.
const REPAIR_AFTER: Duration = Duration::from_secs(2);

/// The leader says again and again that it wants a blob, for as long as it does.
const WANTED_FOR: Duration = Duration::from_secs(10);

/// Enough to hide round trips when there are many small blobs. As many urgent ones may run beside.
const REPAIRS_AT_ONCE: usize = 4;

/// A blob that nothing names goes after this long in touch with a leader, by which time the catalog
/// here is the leader's.
const DROP_AFTER: Duration = Duration::from_secs(5);

/// The scrub's least average rate, which rereads 20 GB in three hours and a small blob store in
/// `SCRUB_AGE`. What was found at the start is read without a rest.
const SCRUB_MBIT: f64 = 16.0;
pub const SCRUB_AGE: Duration = Duration::from_secs(30);

/// A bad write shows early, and a new result is the likeliest to be wanted. So a copy that is younger
/// than this need not wait for the round, whose rests would put it minutes behind a few others.
const NEW_FOR: Duration = Duration::from_secs(10 * 60);

/// New copies are reread at this average rate at most, which is a tenth of one spinning disk's. One that
/// would take longer than `SCRUB_AGE` is left to the round, or it would take the disk from the next save.
const NEW_COPIES_MBIT: f64 = 128.0;

/// A host rereads all that it has in this time, however much that is.
pub(super) const SCRUB_ROUND: Duration = Duration::from_secs(7 * 24 * 3600);

/// Nothing here is urgent, and a pass looks at every blob.
const PASS_EVERY: Duration = Duration::from_millis(250);

/// What the blob store tells the scrubber.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// On the disk at the start, and not yet checked.
    Found(Blob),
    /// Some pieces of it have been written. They go soon, unless it is wanted.
    Begun(Blob),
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

/// What the store hosts may have besides the copies that count. None of it is held, and none is lost.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Uncounted {
    pub are_hosts_away: bool,
    /// Blobs that are whole only with pieces which have yet to be reread, or whose hosts are leaving.
    pub readable: BTreeSet<Blob>,
}

/// What the scrubber asks the blob store to do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    /// Copy it from the other replicas, with the links' spare capacity.
    Repair(Blob),
    /// The same, before other bulk traffic, and in place of a `Repair` that is under way. The loss of
    /// one site would destroy the blob, or an entry of the log waits for it.
    Rescue(Blob),
    /// Read all of it, against its hash.
    Scrub(Blob),
    Drop(Blob),
}

#[derive(Default)]
pub(super) struct Scrubber {
    /// Each with the entry of the log from which on it may have been named.
    named: BTreeMap<Blob, Index>,
    /// Results that the scheduler may be counting on, though the catalog does not name them yet.
    made: BTreeSet<(JobId, Blob)>,
    /// Kept, but not repaired: the files of checkpoints that are being stored, and reusable
    /// uploads.
    spared: BTreeSet<Blob>,
    held: BTreeMap<Blob, Held>,
    pub uncounted: Uncounted,
    missing: BTreeMap<Blob, Missing>,
    /// The last of them about which the other replicas were asked.
    surveyed: Option<Blob>,
    /// Blobs that an entry of the log waits for, and until when.
    wanted: BTreeMap<Blob, Time>,
    /// Each with whether it is urgent.
    repairing: BTreeMap<Blob, bool>,
    applied: Index,
    scrubbing: bool,
    next_scrub: Time,
    next_scrub_of_new: Time,
    next_pass: Time,
    effects: VecDeque<Effect>,
}

#[derive(Clone, Copy, Default)]
struct Held {
    keep_until: Time,
    /// The same for one that was found, and may be an upload that a job has yet to name.
    awaited_until: Time,
    checked_at: Option<Time>,
    /// One that was found may be new too.
    new_until: Time,
    damaged: bool,
}

#[derive(Clone, Copy, Default)]
struct Missing {
    next_attempt: Time,
    prospect: Option<Prospect>,
    has_failed: bool,
}

impl Missing {
    /// The repair is tried first, since damaged copies can often be pieced together.
    fn is_lost(&self) -> bool {
        self.has_failed && self.prospect == Some(Prospect::Lost)
    }
}

impl Scrubber {
    pub fn handle(&mut self, now: Time, event: Event) {
        match event {
            Event::Found(blob) => {
                self.held.entry(blob).or_insert(Held {
                    awaited_until: now + UPLOAD_LEASE,
                    new_until: now + NEW_FOR,
                    ..Held::default()
                });
            }
            Event::Begun(blob) => {
                let held =
                    self.held.entry(blob).or_insert(Held { damaged: true, ..Held::default() });
                held.keep_until = held.keep_until.max(now + WANTED_FOR);
            }
            Event::Leased(blob, lease) => self.hold(now, blob, lease),
            Event::Lost(blob) => {
                self.held.entry(blob).and_modify(|held| held.damaged = true);
                self.missing.entry(blob).or_default().next_attempt = now;
            }
            Event::Repaired { blob, sound } => {
                self.repairing.remove(&blob);
                let missing = self.missing.entry(blob).or_default();
                (missing.next_attempt, missing.has_failed) = (now + REPAIR_AFTER, !sound);
                if sound {
                    self.hold(now, blob, DROP_AFTER);
                }
                self.repair(now);
            }
            Event::Scrubbed(blob) => {
                self.scrubbing = false;
                self.held.entry(blob).and_modify(|held| held.checked_at = Some(now));
                self.scrub(now);
            }
        }
    }

    pub fn made(&mut self, now: Time, job: JobId, result: Blob) {
        self.made.insert((job, result));
        self.hold(now, result, DROP_AFTER);
    }

    /// Whether `advance` will make a pass, before which it must [`follow`](Self::follow) the catalog.
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.next_pass
    }

    pub fn follow(&mut self, now: Time, catalog: &Catalog, applied: Index) {
        if applied == self.applied {
            return;
        }
        let first_new = applied.min(self.applied + 1);
        let since = |blob| (blob, self.named.get(&blob).copied().unwrap_or(first_new));
        self.named = catalog.blobs().into_iter().map(since).collect();
        self.applied = applied;
        self.spared = catalog.reusable_uploads();
        self.spared.extend(catalog.jobs().flat_map(|(_, entry)| entry.gang.drafted()));
        self.spared.extend(catalog.jobs().flat_map(|(_, entry)| entry.gang.drafted_leftovers()));
        self.made.retain(|&(job, _)| catalog.job(job).is_some_and(|entry| entry.ending.is_none()));
        for &blob in self.named.keys().filter(|blob| lacks(&self.held, blob)) {
            let next_attempt = now + REPAIR_AFTER;
            self.missing.entry(blob).or_insert(Missing { next_attempt, ..Missing::default() });
        }
    }

    pub fn advance(&mut self, now: Time, in_touch: bool) {
        if !self.is_due(now) {
            return;
        }
        // A process that was frozen has an old catalog, whatever leader it remembers.
        let current = in_touch && now - self.next_pass < PASS_EVERY;
        self.next_pass = now + PASS_EVERY;
        for (blob, held) in &mut self.held {
            if self.named.contains_key(blob) {
                held.awaited_until = now;
            }
            let is_listed = self.named.contains_key(blob) || self.spared.contains(blob);
            if !current || is_listed || self.made.iter().any(|(_, b)| b == blob) {
                held.keep_until = held.keep_until.max(now + DROP_AFTER);
            }
        }
        let expired =
            self.held.extract_if(.., |_, held| held.keep_until.max(held.awaited_until) <= now);
        self.effects.extend(expired.map(|(blob, _)| Effect::Drop(blob)));
        self.wanted.retain(|_, until| now < *until);
        self.repair(now);
        self.scrub(now);
    }

    pub fn report(&self) -> Report {
        let mut report = Report { stored_through: self.applied, ..Report::default() };
        for (blob, &since) in self.named.iter().filter(|it| self.copy_of(it.0) != CopyState::Sound)
        {
            if self.is_lost(blob) {
                report.lost_blobs += 1;
                continue;
            }
            // A damaged copy may have been counted on, however lately it was named.
            let is_damaged = self.held.get(blob).is_some_and(|held| held.damaged);
            let through = if is_damaged { 0 } else { since.saturating_sub(1) };
            report.stored_through = report.stored_through.min(through);
            report.lacking_bytes = report.lacking_bytes.saturating_add(blob.bytes);
        }
        report
    }

    /// The scheduler may be about to call such a job done, on this replica's earlier word.
    pub fn lacks_a_result_that_it_made(&self) -> bool {
        let jobs_where = |is_lacking| {
            let made = self.made.iter().filter(|(_, blob)| lacks(&self.held, blob) == is_lacking);
            BTreeSet::from_iter(made.map(|&(job, _)| job))
        };
        !jobs_where(true).is_subset(&jobs_where(false))
    }

    pub fn is_lost(&self, blob: &Blob) -> bool {
        lacks(&self.held, blob) && self.missing.get(blob).is_some_and(Missing::is_lost)
    }

    pub fn answer(&mut self, now: Time, question: &Question) -> Answer {
        for (place, &blob) in (0..=u16::MAX).zip(&question.blobs) {
            if let Some(held) = self.held.get_mut(&blob) {
                held.keep_until = held.keep_until.max(now + question.pin.min(UPLOAD_LEASE));
            }
            if question.wanted.contains(&place) && self.copy_of(&blob) != CopyState::Sound {
                self.wanted.insert(blob, now + WANTED_FOR);
                self.missing.entry(blob).or_default();
            }
        }
        let copies = question.blobs.iter().map(|blob| self.answer_about(blob)).collect();
        Answer { number: question.number, copies }
    }

    /// Each call goes on where the last one stopped.
    pub fn next_missing(&mut self, count: usize) -> BTreeSet<Blob> {
        let after = self.surveyed.map_or(Bound::Unbounded, Bound::Excluded);
        let next = self.missing.range((after, Bound::Unbounded)).chain(&self.missing);
        let next = Vec::from_iter(next.map(|(&blob, _)| blob).take(count.min(self.missing.len())));
        self.surveyed = next.last().copied();
        next.into_iter().collect()
    }

    pub fn learn(&mut self, blob: Blob, prospect: Prospect) {
        let Some(missing) = self.missing.get_mut(&blob) else { return };
        // A blob is not found again merely because a replica that lacked it is now away.
        if (missing.prospect, prospect) != (Some(Prospect::Lost), Prospect::Unseen) {
            missing.prospect = Some(prospect);
        }
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    fn hold(&mut self, now: Time, blob: Blob, lease: Duration) {
        let held = self.held.entry(blob).or_default();
        let keep_until = held.keep_until.max(now + lease);
        let new_until = now + NEW_FOR;
        *held = Held { keep_until, checked_at: Some(now), new_until, damaged: false, ..*held };
    }

    fn answer_about(&self, blob: &Blob) -> CopyState {
        // A blob of one block is never spread.
        let may_be_away = self.uncounted.are_hosts_away && blob.bytes > BLOCK_BYTES;
        match self.copy_of(blob) {
            CopyState::Absent if self.uncounted.readable.contains(blob) => CopyState::Unverified,
            CopyState::Absent if may_be_away => CopyState::Unknown,
            copy => copy,
        }
    }

    fn copy_of(&self, blob: &Blob) -> CopyState {
        match self.held.get(blob) {
            None | Some(Held { damaged: true, .. }) => CopyState::Absent,
            Some(Held { checked_at: None, .. }) => CopyState::Unverified,
            Some(_) => CopyState::Sound,
        }
    }

    fn repair(&mut self, now: Time) {
        self.missing.retain(|blob, _| {
            (self.named.contains_key(blob) || self.wanted.contains_key(blob))
                && lacks(&self.held, blob)
        });
        // Those that have failed come last, or a few hopeless ones would take every turn.
        let due = |has_failed| {
            let all = self.missing.iter();
            all.filter(move |(_, it)| it.next_attempt <= now && it.has_failed == has_failed)
        };
        for (&blob, missing) in due(false).chain(due(true)) {
            let is_urgent =
                missing.prospect == Some(Prospect::AtRisk) || self.wanted.contains_key(&blob);
            let is_begun = self.repairing.get(&blob).is_some_and(|&urgent| urgent >= is_urgent);
            let alike = self.repairing.values().filter(|&&urgent| urgent == is_urgent);
            if !is_begun && alike.count() < REPAIRS_AT_ONCE {
                self.repairing.insert(blob, is_urgent);
                let effect = if is_urgent { Effect::Rescue } else { Effect::Repair };
                self.effects.push_back(effect(blob));
            }
        }
    }

    fn scrub(&mut self, now: Time) {
        if !self.scrubbing
            && let Some(blob) = self.take_turn_in_round(now).or_else(|| self.take_new_copy(now))
        {
            self.scrubbing = true;
            self.effects.push_back(Effect::Scrub(blob));
        }
    }

    /// The copy that has gone unread for longest, if the round has rested.
    fn take_turn_in_round(&mut self, now: Time) -> Option<Blob> {
        let sound = self.held.iter().filter(|(_, held)| !held.damaged);
        let turn =
            |(blob, held): &(&Blob, &Held)| (held.checked_at, !self.wanted.contains_key(blob));
        let (&blob, held) = sound.min_by_key(turn)?;
        if held.checked_at.is_some_and(|at| now < self.next_scrub.max(at + SCRUB_AGE)) {
            return None;
        }
        let held_bytes = self.held.keys().map(|blob| blob.bytes).fold(0, u64::saturating_add);
        self.next_scrub = now + scrub_rate(held_bytes).time_for(blob.bytes);
        Some(blob)
    }

    /// The same among the new copies, which have a rate of their own.
    fn take_new_copy(&mut self, now: Time) -> Option<Blob> {
        if now < self.next_scrub_of_new {
            return None;
        }
        let rest = |blob: &Blob| Rate::from_mbit(NEW_COPIES_MBIT).time_for(blob.bytes);
        let is_due = |(blob, held): &(&Blob, &Held)| {
            let is_unread = held.checked_at.is_some_and(|at| now >= at + SCRUB_AGE);
            now < held.new_until && is_unread && !held.damaged && rest(blob) <= SCRUB_AGE
        };
        let (&blob, _) = self.held.iter().filter(is_due).min_by_key(|(_, held)| held.checked_at)?;
        self.next_scrub_of_new = now + rest(&blob);
        Some(blob)
    }
}

pub fn scrub_rate(held_bytes: u64) -> Rate {
    let least = Rate::from_mbit(SCRUB_MBIT).bytes_per_second;
    Rate { bytes_per_second: least.max(held_bytes as f64 / SCRUB_ROUND.as_secs_f64()) }
}

fn lacks(held: &BTreeMap<Blob, Held>, blob: &Blob) -> bool {
    held.get(blob).is_none_or(|held| held.damaged)
}
