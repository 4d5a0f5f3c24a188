//! What a replica keeps on its disk.

use gridspan_model::{Peer, codec::Encoded};
use serde::{Deserialize, Serialize};

use crate::{
    incarnations::Incarnations,
    members::{Change, Identity, Members},
    site_witnesses::Trail,
};

/// An entry's place in the log, from 1.
pub type Index = u64;

/// Puts a log founded anew ahead of anything that a lost replica may have reached.
const REFOUNDING_TERMS: u64 = 1 << 20;

/// Where a log ends. The greater of two logs holds all that the other has of committed entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: Index,
}

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    pub payload: Payload,
}

/// What an entry holds: a command for the state machine, or a change of members.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Payload {
    /// Empty in the entry with which a leader opens its term.
    Command(Encoded),
    Change(Change),
}

/// The state and the members that result from all the entries up to a position.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    pub position: Position,
    pub members: Members,
    /// Empty for a machine to which nothing has been applied.
    pub state: Encoded,
}

/// A snapshot, and the entries after it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Log {
    pub snapshot: Snapshot,
    pub entries: Vec<Entry>,
}

/// Raft's hard state, and the replicas' latest known incarnations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub term: u64,
    pub vote: Option<Identity>,
    pub committed: Index,
    pub incarnations: Incarnations,
    /// See [`Witnesses`](crate::witnesses::Witnesses).
    #[serde(default)]
    pub tie_breaker: Option<Peer>,
    /// Filled in as a write leaves for the disk.
    #[serde(default)]
    pub trail: Option<Trail>,
}

/// All that a replica keeps on its disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Durable {
    pub(crate) identity: Identity,
    pub(crate) header: Header,
    pub(crate) log: Log,
}

/// A change to a replica's disk. It happens whole or not at all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Write {
    Replace(Durable),
    /// The entries replace any at or after the first one's index.
    Append {
        header: Header,
        entries: Vec<Entry>,
    },
}

impl Write {
    pub(crate) fn header_mut(&mut self) -> &mut Header {
        match self {
            Self::Replace(Durable { header, .. }) | Self::Append { header, .. } => header,
        }
    }

    /// What the disk holds afterwards.
    pub fn apply_to(self, disk: &mut Option<Durable>) {
        match (self, disk) {
            (Self::Replace(durable), disk) => *disk = Some(durable),
            (Self::Append { header, entries }, Some(durable)) => {
                durable.header = header;
                durable.log.append(entries);
            }
            (Self::Append { .. }, None) => {}
        }
    }
}

impl Durable {
    /// The first disk of one of a new consortium's replicas. `None` if `me` is not among them.
    pub fn found(me: Peer, founders: impl IntoIterator<Item = Peer>) -> Option<Self> {
        let members = Members::founding(founders);
        let identity = members.identity_of(me)?;
        let snapshot = Snapshot {
            position: Position { term: 1, index: 1 },
            members,
            state: Encoded::default(),
        };
        let header = Header { term: 1, committed: 1, ..Header::default() };
        Some(Self { identity, header, log: Log { snapshot, entries: Vec::new() } })
    }

    /// Fixes the state that a new log starts from, which would otherwise be each build's default.
    pub fn starting_from(mut self, machine: &impl crate::Machine) -> Self {
        self.log.snapshot.state = Encoded::of(machine);
        self
    }

    /// Makes this replica the only voter, and all of its log committed. For an operator who has
    /// lost a majority for good: what only the lost replicas knew is given up. The machine is
    /// given `command` before any other of the new log.
    pub fn refound(&mut self, me: Peer, command: &impl Serialize) {
        self.header.term += REFOUNDING_TERMS;
        let change = Change::Refound(self.identity, me);
        for payload in [Payload::Command(Encoded::of(command)), Payload::Change(change)] {
            let position = Position { term: self.header.term, index: self.log.end().index + 1 };
            self.log.entries.push(Entry { position, payload });
        }
        self.header.committed = self.log.end().index;
    }

    /// Whether it is as it was founded: no leader has ever given it an entry.
    pub fn is_unused(&self) -> bool {
        self.end() == (1, 1)
    }

    /// The replica whose disk this is, once the log has named it.
    pub fn owner(&self) -> Option<Peer> {
        self.memberships().iter().rev().find_map(|members| members.peer_of(self.identity))
    }

    /// The term and index of the log's last entry.
    pub fn end(&self) -> (u64, Index) {
        (self.log.end().term, self.log.end().index)
    }

    pub(crate) fn empty(identity: Identity) -> Self {
        Self { identity, header: Header::default(), log: Log::default() }
    }

    /// As of the last entry.
    pub(crate) fn voters(&self) -> Vec<Identity> {
        self.memberships().last().into_iter().flat_map(Members::voters).collect()
    }

    /// The members as of the last entry known to be committed, and after each later change.
    pub(crate) fn memberships(&self) -> Vec<Members> {
        let mut members = self.log.snapshot.members.clone();
        let mut all = Vec::new();
        for entry in &self.log.entries {
            if let Payload::Change(change) = entry.payload {
                if entry.position.index > self.header.committed {
                    all.push(members.clone());
                }
                members.apply(change);
            }
        }
        all.push(members);
        all
    }
}

impl Log {
    pub fn end(&self) -> Position {
        self.entries.last().map_or(self.snapshot.position, |entry| entry.position)
    }

    /// The entries after `index`, which is no earlier than the snapshot.
    pub fn after(&self, index: Index) -> &[Entry] {
        self.entries.get((index - self.snapshot.position.index) as usize..).unwrap_or_default()
    }

    pub fn term_at(&self, index: Index) -> Option<u64> {
        match index.checked_sub(self.snapshot.position.index)? {
            0 => Some(self.snapshot.position.term),
            after => self.entries.get(after as usize - 1).map(|entry| entry.position.term),
        }
    }

    pub fn append(&mut self, entries: Vec<Entry>) {
        if let Some(first) = entries.first().map(|entry| entry.position.index) {
            self.entries.truncate(self.entries.partition_point(|old| old.position.index < first));
            self.entries.extend(entries);
        }
    }

    pub fn is_whole(&self) -> bool {
        follow(self.snapshot.position.index, &self.entries)
    }
}

/// Whether the entries' indices come one by one after `index`.
pub fn follow(index: Index, entries: &[Entry]) -> bool {
    index < Index::MAX / 2
        && entries.iter().zip(index + 1..).all(|(entry, next)| entry.position.index == next)
}

#[cfg(test)]
gridspan_schema::keep!(log_file, Free: Write);
