//! The log as `raft-rs` wants to see it.

use gridspan_model::codec::{self, Encoded};
use raft::{
    GetEntriesContext, RaftState, StorageError,
    eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState, EntryType},
};

use crate::{
    durable::{Durable, Entry, Payload, Position, Snapshot},
    encode,
    members::{Change, Identity, Members},
};

impl raft::Storage for Durable {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let hard_state = eraftpb::HardState {
            term: self.header.term,
            vote: self.header.vote.map_or(raft::INVALID_ID, |identity| identity.0),
            commit: self.header.committed,
            ..eraftpb::HardState::default()
        };
        Ok(RaftState::new(hard_state, self.memberships()[0].to_raft()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.log.snapshot.position.index {
            return Err(StorageError::Compacted.into());
        }
        let wanted = &self.log.after(low - 1)[..(high - low) as usize];
        // Raft asks for all that a follower lacks, though one append takes only the first few.
        let max_size = max_size.into();
        let mut room = max_size.unwrap_or(u64::MAX);
        let mut entries = Vec::new();
        for entry in wanted.iter().map(Entry::to_raft) {
            let left = room.checked_sub(entry.data.len() as u64);
            entries.push(entry);
            let Some(left) = left else { break };
            room = left;
        }
        raft::util::limit_size(&mut entries, max_size);
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let compacted = index < self.log.snapshot.position.index;
        let error = if compacted { StorageError::Compacted } else { StorageError::Unavailable };
        self.log.term_at(index).ok_or(error.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.snapshot.position.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.end().index)
    }

    fn snapshot(&self, _: u64, to: u64) -> raft::Result<eraftpb::Snapshot> {
        // Raft ignores a snapshot that does not name its receiver. A newer one is about to be made.
        match self.log.snapshot.members.peer_of(Identity(to)) {
            Some(_) => Ok(self.log.snapshot.to_raft()),
            None => Err(StorageError::SnapshotTemporarilyUnavailable.into()),
        }
    }
}

impl Entry {
    pub fn to_raft(&self) -> eraftpb::Entry {
        let Position { term, index } = self.position;
        let mut entry = eraftpb::Entry { term, index, ..eraftpb::Entry::default() };
        match &self.payload {
            Payload::Command(command) => entry.data = command.0.clone(),
            Payload::Change(change) => {
                entry.entry_type = EntryType::EntryConfChangeV2;
                entry.context = encode(change);
            }
        }
        entry
    }

    pub fn from_raft(entry: &eraftpb::Entry) -> Self {
        let payload = match entry.entry_type {
            EntryType::EntryNormal => Payload::Command(Encoded(entry.data.clone())),
            _ => Payload::Change(codec::decode(&entry.context).expect("encoded here")),
        };
        Self { position: Position { term: entry.term, index: entry.index }, payload }
    }
}

impl Snapshot {
    pub fn to_raft(&self) -> eraftpb::Snapshot {
        let mut snapshot = eraftpb::Snapshot { data: encode(self), ..eraftpb::Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (self.position.term, self.position.index);
        metadata.set_conf_state(self.members.to_raft());
        snapshot
    }

    pub fn from_raft(snapshot: &eraftpb::Snapshot) -> Self {
        codec::decode(&snapshot.data).expect("encoded here")
    }
}

impl Members {
    fn to_raft(&self) -> ConfState {
        let number = |identity: Identity| identity.0;
        ConfState::from((self.voters().map(number), self.learners().map(number)))
    }

    /// What the change means to Raft, if it is made to these members.
    pub(crate) fn change_to_raft(&self, change: Change) -> ConfChangeV2 {
        let (change_type, identity) = match change {
            Change::AddLearner(identity, _) => (ConfChangeType::AddLearnerNode, Some(identity)),
            Change::Promote(identity) => (ConfChangeType::AddNode, Some(identity)),
            Change::Remove(identity) => (ConfChangeType::RemoveNode, Some(identity)),
            Change::Retire(peer) => (ConfChangeType::RemoveNode, self.identity_of(peer)),
            Change::Refound(..) => (ConfChangeType::RemoveNode, None),
        };
        // A change to the invalid id changes nothing.
        let node_id = identity.map_or(raft::INVALID_ID, |identity| identity.0);
        let single = ConfChangeSingle { change_type, node_id, ..ConfChangeSingle::default() };
        ConfChangeV2 { changes: vec![single].into(), ..ConfChangeV2::default() }
    }
}
