//! Turns what Raft has decided into writes, messages and applied commands.

use gridspan_model::codec::Encoded;
use gridspan_model::planted::Bug;
use raft::{
    Ready,
    eraftpb::{self, MessageType},
};

use super::{Running, apply, restore};
use crate::{
    Machine,
    durable::{Entry, Log, Payload, Position, Snapshot, Write},
    members::Identity,
    message::{Body, RaftMessage},
    node::{Confirmation, Context},
};

/// The log is compacted at this many applied entries or bytes. A night is a handful of entries, and
/// a snapshot rewrites the whole state.
const COMPACT_ENTRIES: usize = if cfg!(test) { 8 } else { 128 };
const COMPACT_BYTES: usize = 16 << 20;

/// A large state is rewritten less often, so that an entry costs the same however many jobs there are.
const SNAPSHOT_BYTES_AN_ENTRY: usize = 4 << 10;

impl<M: Machine> Running<M> {
    pub fn advance(&mut self, context: &mut Context) {
        loop {
            while let Some((_, batch)) =
                self.unsynced.pop_front_if(|(write, _)| context.outbox.is_synced(*write))
            {
                self.raft.on_persist_ready(batch);
            }
            // A snapshot is applied here before it is synced, which Raft must not be told.
            if self.applied <= self.raft.raft.raft_log.persisted {
                self.raft.advance_apply_to(self.applied);
            }
            if Bug::MinorityAccepts.is_planted() && self.leading().is_some() {
                let log = &mut self.raft.raft.raft_log;
                log.commit_to(log.persisted);
            }
            if !self.raft.has_ready() {
                break;
            }
            let ready = self.raft.ready();
            self.carry_out(context, ready);
        }
        let applied = self.applied();
        while let Some((number, _)) = self.confirmations_given.pop_front_if(|c| c.1 <= applied) {
            self.confirmed = self.confirmed.max(number);
        }
        let raft = &self.raft.raft;
        self.caught_up |= raft.leader_id != raft::INVALID_ID && raft.apply_to_current_term();
    }

    fn carry_out(&mut self, context: &mut Context, mut ready: Ready) {
        self.write(context, &ready);
        self.send(context, ready.take_messages(), false);
        self.send(context, ready.take_persisted_messages(), true);
        for read in ready.take_read_states() {
            let number = read.request_ctx.try_into().map_or(0, u64::from_le_bytes);
            self.confirmations_given.push_back((Confirmation(number), read.index));
        }
        let restored = !ready.snapshot().is_empty();
        let committed = ready.take_committed_entries();
        self.unsynced.push_back((context.outbox.latest(), ready.number()));
        self.raft.advance_append_async(ready);
        if restored {
            self.group_by_site();
        }
        committed.iter().for_each(|entry| self.apply_entry(Entry::from_raft(entry)));
        if !committed.is_empty() && self.should_compact() {
            self.compact(context);
        }
    }

    fn write(&mut self, context: &mut Context, ready: &Ready) {
        let durable = self.raft.mut_store();
        if let Some(state) = ready.hs() {
            durable.header.term = state.term;
            durable.header.vote = (state.vote != raft::INVALID_ID).then_some(Identity(state.vote));
            durable.header.committed = state.commit;
        }
        let entries: Vec<Entry> = ready.entries().iter().map(Entry::from_raft).collect();
        if !ready.snapshot().is_empty() {
            let snapshot = Snapshot::from_raft(ready.snapshot());
            (self.machine, self.members) = (restore(&snapshot.state), snapshot.members.clone());
            self.applied = snapshot.position.index;
            durable.log = Log { snapshot, entries };
            context.outbox.persist(context.now, Write::Replace(durable.clone()));
        } else if ready.must_sync() {
            durable.log.append(entries.clone());
            let header = durable.header.clone();
            context.outbox.persist(context.now, Write::Append { header, entries });
        }
    }

    fn send(&mut self, context: &mut Context, mut messages: Vec<eraftpb::Message>, promises: bool) {
        // Raft keeps its peers in a hash map, whose order is no part of a seed.
        messages.sort_by_key(|message| message.to);
        for message in messages {
            let (to, kind) = (Identity(message.to), message.msg_type);
            let Some(peer) = self.address_of(to) else { continue };
            if kind == MessageType::MsgSnapshot {
                self.timers.sent_snapshot(context.now, to, message.get_snapshot().data.len());
            }
            let body = Body::Raft(Box::new(RaftMessage::from_raft(message)));
            // A heartbeat's response says nothing about the disk, which may be busy with a result.
            if promises && kind != MessageType::MsgHeartbeatResponse {
                context.outbox.send_once_synced(self.raft.store(), peer, body);
            } else if matches!(kind, MessageType::MsgAppend | MessageType::MsgSnapshot) {
                context.outbox.send_once_announced(self.raft.store(), peer, body);
            } else {
                context.outbox.send(self.raft.store(), peer, body);
            }
        }
    }

    fn apply_entry(&mut self, entry: Entry) {
        self.applied = entry.position.index;
        match entry.payload {
            Payload::Command(command) => apply(&mut self.machine, &command),
            Payload::Change(change) => {
                if self.raft.apply_conf_change(&self.members.change_to_raft(change)).is_ok() {
                    self.members.apply(change);
                    self.group_by_site();
                }
            }
        }
    }

    fn should_compact(&self) -> bool {
        let log = &self.durable().log;
        let applied = &log.entries[..log.entries.len() - log.after(self.applied()).len()];
        let bytes = |entry: &Entry| match &entry.payload {
            Payload::Command(command) => command.0.len(),
            Payload::Change(_) => 0,
        };
        let is_new = |member| log.snapshot.members.peer_of(member).is_none();
        applied.len() >= COMPACT_ENTRIES.max(log.snapshot.state.0.len() / SNAPSHOT_BYTES_AN_ENTRY)
            || applied.iter().map(bytes).sum::<usize>() >= COMPACT_BYTES
            || self.members.identities().any(is_new)
    }

    fn compact(&mut self, context: &mut Context) {
        let index = self.applied();
        let durable = self.raft.mut_store();
        let term = durable.log.term_at(index).expect("an applied entry is in the log");
        let (members, state) = (self.members.clone(), Encoded::of(&self.machine));
        let snapshot = Snapshot { position: Position { term, index }, members, state };
        durable.log = Log { snapshot, entries: durable.log.after(index).to_vec() };
        context.outbox.persist(context.now, Write::Replace(durable.clone()));
    }
}
