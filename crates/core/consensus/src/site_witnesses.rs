//! The gateways of a replica's site remember how far its disk has come, so that it can show after a
//! reboot that the disk is not old.
//!
//! A write counts as synced only once one gateway knows that it is. So if every gateway still knows of
//! no write that the disk lacks, the disk has all that the replica ever promised. A gateway keeps this
//! in its process's memory alone: its disk could go back together with the replica's.
//!
//! The same exchange shows a running replica that its machine has gone back to a snapshot, since a
//! gateway then knows of a write that it has not made. For that a leader also sends no entry until a
//! gateway knows that its write has begun. Otherwise it could send two entries for one place in the log.
//!
//! `journal/gateways-vouch-for-a-disk.md` has the other designs, and what no design can do.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use gridspan_model::{Peer, Role, Time, planted::Bug};
use serde::{Deserialize, Serialize};

use crate::durable::{Payload, Write};

/// A note that has no answer is sent again after this long.
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// An idle replica still sends one this often, for a gateway that has restarted.
const REFRESH_AFTER: Duration = Duration::from_millis(250);

/// A disk lists so many writes that no gateway had confirmed. After a longer burst it proves nothing.
const MOST_STAMPS_WRITTEN: usize = 64;

/// What a replica knows of its site as it starts.
#[derive(Clone, Debug)]
pub struct SiteAtStart {
    /// Names the replica's machine, whose own gateways would go back to a snapshot with it.
    pub machine: u64,
    pub gateways: Vec<Peer>,
}

/// The writes of one process, until it finds that its machine has gone back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Run {
    /// One more than that of the disk from which it began.
    generation: u64,
    nonce: u64,
}

/// One write of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Stamp {
    number: u64,
    /// Of this write and all before it, since a machine that has gone back uses the same numbers again.
    hash: u64,
}

/// How far a replica's writes have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Progress {
    run: Run,
    begun: Stamp,
    synced: Stamp,
}

/// The writes that have led to one state of a disk. Each write leaves it in the log's header.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trail {
    run: Run,
    /// A gateway had confirmed all the writes up to this one.
    confirmed: u64,
    since: Vec<Stamp>,
    /// Whether the disk then had all that its replica had promised.
    is_sound: bool,
    /// Any of these may have been the only one to confirm a later write.
    gateways: Vec<Peer>,
}

impl Trail {
    fn includes(&self, stamp: Stamp) -> bool {
        stamp.number <= self.confirmed || self.since.contains(&stamp)
    }

    fn covers(&self, progress: Progress) -> bool {
        progress.run == self.run && self.includes(progress.synced)
    }

    fn is_behind(&self, progress: Progress) -> bool {
        progress.run.generation > self.run.generation
            || progress.run == self.run && !self.includes(progress.synced)
    }
}

/// What one process of a gateway remembers of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Memory {
    process: u64,
    progress: Option<Progress>,
}

/// From a replica to a gateway of its site. It may be lost, late or doubled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Note {
    serial: u64,
    progress: Progress,
    /// The gateway takes the note only in place of this, so the replica has judged all that it forgets.
    replaces: Option<Memory>,
}

/// A gateway's answer to a [`Note`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    run: Run,
    serial: u64,
    machine: u64,
    memory: Memory,
}

/// A gateway's memory of how far the disks of its site's replicas have come.
#[derive(Clone)]
pub struct SiteWitness {
    me: Peer,
    machine: u64,
    process: u64,
    latest: BTreeMap<Peer, Progress>,
}

impl SiteWitness {
    /// `process` must differ at every start.
    pub fn new(me: Peer, machine: u64, process: u64) -> Self {
        Self { me, machine, process, latest: BTreeMap::new() }
    }

    /// `None` unless the note is from a replica of this site.
    pub fn answer(&mut self, replica: Peer, note: Note) -> Option<Receipt> {
        if (replica.site, replica.role) != (self.me.site, Role::Replica) {
            return None;
        }
        if note.replaces == Some(self.memory_of(replica)) {
            self.latest.insert(replica, note.progress);
        }
        let memory = self.memory_of(replica);
        Some(Receipt { run: note.progress.run, serial: note.serial, machine: self.machine, memory })
    }

    fn memory_of(&self, replica: Peer) -> Memory {
        Memory { process: self.process, progress: self.latest.get(&replica).copied() }
    }
}

/// A replica's exchange with one gateway, in the present run.
#[derive(Default)]
struct Exchange {
    /// It shows what the gateway knew before this run told it anything.
    first: Option<Receipt>,
    memory: Option<Memory>,
    serial: u64,
    is_awaited: bool,
    next_note: Time,
}

/// What a [`Receipt`] has shown.
pub enum Finding {
    Nothing,
    /// A gateway knows that the writes up to these numbers have begun, and are synced.
    Confirmed {
        begun: u64,
        synced: u64,
    },
    /// It knows of a write that is missing here.
    WentBack,
}

/// A replica's side of the exchange with its site's gateways.
pub struct SiteWitnesses {
    machine: u64,
    /// The disk's trail at the start, unless an operator vouches for that disk.
    inherited: Option<Trail>,
    /// The replica takes its disk for current, on the word of the mark in its machine's memory.
    relies_on_mark: bool,
    trail: Trail,
    progress: Progress,
    exchanges: BTreeMap<Peer, Exchange>,
}

impl SiteWitnesses {
    pub fn new(site: SiteAtStart, on_disk: Option<Trail>, nonce: u64) -> Self {
        let generation = on_disk.as_ref().map_or(0, |trail| trail.run.generation) + 1;
        let run = Run { generation, nonce };
        Self {
            machine: site.machine,
            inherited: on_disk,
            relies_on_mark: false,
            trail: Trail { run, gateways: site.gateways, ..Trail::default() },
            progress: Progress { run, ..Progress::default() },
            exchanges: BTreeMap::new(),
        }
    }

    pub fn rely_on_mark(&mut self) {
        self.relies_on_mark = true;
    }

    /// Nothing more is concluded about the disk from which the process started.
    pub fn disregard_start(&mut self) {
        self.inherited = None;
    }

    pub fn set_gateways(&mut self, gateways: Vec<Peer>) {
        self.trail.gateways = gateways;
    }

    /// One may be in reach before the membership lists it.
    pub fn add_gateway(&mut self, gateway: Peer) {
        if !self.trail.gateways.contains(&gateway) {
            self.trail.gateways.push(gateway);
        }
    }

    /// Returns what the write is to leave on the disk.
    pub fn begin_write(&mut self, number: u64, write: &Write, is_sound: bool) -> Trail {
        self.progress.begun = Stamp { number, hash: hash_after(self.progress.begun, write) };
        self.trail.since.push(self.progress.begun);
        let Trail { run, confirmed, since, gateways, .. } = &self.trail;
        let since = since[since.len().saturating_sub(MOST_STAMPS_WRITTEN)..].to_vec();
        Trail { run: *run, confirmed: *confirmed, since, is_sound, gateways: gateways.clone() }
    }

    pub fn end_write(&mut self, number: u64) {
        let stamp = self.trail.since.iter().find(|stamp| stamp.number == number);
        self.progress.synced = stamp.copied().unwrap_or(self.progress.synced);
    }

    /// A gateway has one note on its way at a time, which stands for all writes so far.
    pub fn due_notes(&mut self, now: Time) -> Vec<(Peer, Note)> {
        let progress = self.progress;
        // Until the disk is of this run, what the gateways know of the last one is still evidence.
        let is_on_disk = progress.synced.number > 0;
        let mut notes = Vec::new();
        for &gateway in &self.trail.gateways {
            let exchange = self.exchanges.entry(gateway).or_default();
            let replaces = exchange.memory.filter(|_| is_on_disk);
            let has_news = replaces.is_some_and(|memory| memory.progress != Some(progress));
            if now >= exchange.next_note || has_news && !exchange.is_awaited {
                exchange.serial += 1;
                exchange.is_awaited = true;
                exchange.next_note = now + RETRY_AFTER;
                notes.push((gateway, Note { serial: exchange.serial, progress, replaces }));
            }
        }
        notes
    }

    pub fn hear(&mut self, now: Time, gateway: Peer, receipt: Receipt) -> Finding {
        let exchange = self.exchanges.get_mut(&gateway);
        let Some(exchange) = exchange.filter(|_| receipt.run == self.trail.run) else {
            return Finding::Nothing;
        };
        let first = *exchange.first.get_or_insert(receipt);
        exchange.memory = Some(receipt.memory);
        if receipt.serial == exchange.serial {
            exchange.is_awaited = false;
            exchange.next_note = now + REFRESH_AFTER;
        }
        let Some(known) = receipt.memory.progress else { return Finding::Nothing };
        if known.run == self.trail.run {
            if !self.trail.includes(known.begun) {
                return Finding::WentBack;
            }
            self.trail.confirmed = self.trail.confirmed.max(known.synced.number);
            self.trail.since.retain(|stamp| stamp.number > known.synced.number);
            return Finding::Confirmed { begun: known.begun.number, synced: known.synced.number };
        }
        let inherited = self.inherited.as_ref();
        let is_mark_wrong = self.relies_on_mark && inherited.is_some_and(|it| it.is_behind(known));
        // The last process's last note may have been on its way.
        let is_expected = first.memory.progress.is_some_and(|first| first.run == known.run)
            || inherited.is_some_and(|trail| trail.run == known.run);
        if is_mark_wrong || !is_expected { Finding::WentBack } else { Finding::Nothing }
    }

    /// Whether the disk from which the process started had all that was ever promised.
    pub fn vouch_for_start(&self) -> bool {
        let Some(disk) = self.inherited.as_ref().filter(|disk| disk.is_sound) else { return false };
        let vouches = |gateway| {
            let first = self.exchanges.get(gateway).and_then(|exchange| exchange.first);
            let first = first.filter(|receipt| receipt.machine != self.machine);
            first.is_some_and(|receipt| {
                receipt.memory.progress.is_some_and(|known| disk.covers(known))
                    || Bug::AnyGatewayVouches.is_planted()
            })
        };
        !disk.gateways.is_empty() && disk.gateways.iter().chain(&self.trail.gateways).all(vouches)
    }

    /// Begins another run, after the machine has gone back. Its first write is yet to come.
    pub fn start_over(&mut self, now: Time) {
        let Run { generation, nonce } = self.trail.run;
        let nonce = nonce.wrapping_add(now.0.as_nanos() as u64);
        self.trail.run = Run { generation: generation + 1, nonce };
        self.trail.since.clear();
        self.progress = Progress { run: self.trail.run, ..Progress::default() };
        self.inherited = None;
        self.exchanges.clear();
    }
}

fn hash_after(last: Stamp, write: &Write) -> u64 {
    // A whole log holds only entries that an earlier write has had, or that another replica has sent.
    let (header, end, entries) = match write {
        Write::Replace(durable) => (&durable.header, durable.end(), &[][..]),
        Write::Append { header, entries } => (header, (0, 0), &entries[..]),
    };
    let mut hasher = DefaultHasher::new();
    let vote = header.vote.map(|identity| identity.0);
    (last.hash, header.term, vote, header.incarnations.fingerprint(), end).hash(&mut hasher);
    for entry in entries {
        (entry.position.term, entry.position.index).hash(&mut hasher);
        match &entry.payload {
            Payload::Command(command) => command.0.hash(&mut hasher),
            Payload::Change(change) => crate::encode(change).hash(&mut hasher),
        }
    }
    hasher.finish()
}
