//! A replica that takes part in Raft.

mod admission;
mod ready;
mod timers;

use std::collections::{BTreeMap, VecDeque};

use gridspan_model::{
    Peer, Time,
    codec::{self, Encoded},
    planted::Bug,
};
use raft::{RawNode, StateRole, eraftpb::MessageType};

use self::timers::Timers;
use crate::{
    Machine,
    durable::{Durable, Index, Payload},
    members::{Identity, Members},
    message::RaftMessage,
    node::{Confirmation, Context},
    outbox::WriteNumber,
};

/// Keeps an append from holding up the heartbeats behind it on a slow link. With its envelope it stays
/// under the 64 KiB beyond which a message needs a stream, unless one entry alone is larger.
const APPEND_BYTES: u64 = 48 << 10;

/// What a leader takes on before it refuses proposals: several of the largest commands.
const UNCOMMITTED_BYTES: u64 = 64 << 20;

/// The state of a replica that takes part in Raft.
pub struct Running<M> {
    raft: RawNode<Durable>,
    machine: M,
    applied: Index,
    /// As of the last entry applied.
    members: Members,
    caught_up: bool,
    /// When each peer last spoke, and as whom. It may be a member that is not yet known here.
    heard: BTreeMap<Peer, (Identity, Time)>,
    /// Raft's batches, each with the write that it waits for.
    unsynced: VecDeque<(WriteNumber, u64)>,
    confirmations_asked: Confirmation,
    /// Confirmations that a majority has given, each with the index that must be applied first.
    confirmations_given: VecDeque<(Confirmation, Index)>,
    confirmed: Confirmation,
    timers: Timers,
}

impl<M: Machine> Running<M> {
    pub fn new(durable: Durable, context: &Context) -> Self {
        let applied = durable.header.committed;
        let mut machine: M = restore(&durable.log.snapshot.state);
        for entry in durable.log.entries.iter().filter(|entry| entry.position.index <= applied) {
            if let Payload::Command(command) = &entry.payload {
                apply(&mut machine, command);
            }
        }
        let config = raft::Config {
            applied,
            pre_vote: true,
            check_quorum: true,
            max_size_per_msg: APPEND_BYTES,
            max_uncommitted_size: UNCOMMITTED_BYTES,
            ..raft::Config::new(durable.identity.0)
        };
        let members = durable.memberships().swap_remove(0);
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut running = Self {
            raft: RawNode::new(&config, durable, &logger).expect("the configuration is valid"),
            machine,
            applied,
            members,
            caught_up: false,
            heard: BTreeMap::new(),
            unsynced: VecDeque::new(),
            confirmations_asked: Confirmation::default(),
            confirmations_given: VecDeque::new(),
            confirmed: Confirmation::default(),
            timers: Timers::new(context.now),
        };
        running.group_by_site();
        running
    }

    pub fn hear(&mut self, context: &Context, from: Identity, peer: Peer, message: RaftMessage) {
        let Some(message) = message.into_raft(from) else { return };
        let (kind, term) = (message.msg_type, message.term);
        let impostor = self.members.peer_of(from).is_some_and(|member| member != peer);
        let beyond_the_log = kind == MessageType::MsgHeartbeat
            && message.commit > self.raft.raft.raft_log.last_index();
        let too_busy_to_lead =
            kind == MessageType::MsgTimeoutNow && self.raft.raft.raft_log.applied < self.applied;
        if impostor || beyond_the_log || too_busy_to_lead {
            return;
        }
        self.heard.insert(peer, (from, context.now));
        self.end_lease_if_silent(context);
        let vote_before = (self.raft.raft.term, self.raft.raft.vote);
        // Raft refuses only responses from strangers, which need no answer.
        let _ = self.raft.step(message);
        let raft = &self.raft.raft;
        if raft.leader_id == from.0 && raft.term == term && is_from_a_leader(kind) {
            self.timers.heard_leader(context.now, peer);
        } else if raft.vote == from.0 && vote_before != (raft.term, raft.vote) {
            self.timers.voted(context.now);
        }
    }

    /// The peer has restarted, and may have lost what it acknowledged or how it voted.
    pub fn forget(&mut self, identity: Identity) {
        let raft = &mut self.raft.raft;
        let (term, next) = (raft.term, raft.raft_log.last_index() + 1);
        if raft.state == StateRole::Candidate {
            raft.become_follower(term, raft::INVALID_ID);
        }
        if let Some(progress) = raft.mut_prs().get_mut(identity.0) {
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, next);
        }
    }

    pub fn propose(&mut self, commands: &[M::Command]) -> Option<Index> {
        let mut proposal = raft::eraftpb::Message::default();
        proposal.set_msg_type(raft::eraftpb::MessageType::MsgPropose);
        proposal.from = self.raft.raft.id;
        for command in commands {
            let data: Vec<u8> = Encoded::of(command).0.into();
            let entry = raft::eraftpb::Entry { data: data.into(), ..Default::default() };
            proposal.entries.push(entry);
        }
        self.raft.raft.step(proposal).ok()?;
        Some(self.raft.raft.raft_log.last_index())
    }

    pub fn confirm(&mut self) -> Confirmation {
        self.confirmations_asked.0 += 1;
        if Bug::MinorityAccepts.is_planted() {
            self.confirmed = self.confirmations_asked;
        }
        self.raft.read_index(self.confirmations_asked.0.to_le_bytes().to_vec());
        self.confirmations_asked
    }

    pub fn leading(&self) -> Option<u64> {
        (self.is_leader() && self.raft.raft.apply_to_current_term()).then_some(self.raft.raft.term)
    }

    pub fn leader(&self) -> Option<Peer> {
        self.address_of(Identity(self.raft.raft.leader_id))
    }

    pub fn state(&self) -> Option<(&M, &Members)> {
        self.caught_up.then_some((&self.machine, &self.members))
    }

    pub fn applied(&self) -> Index {
        self.applied
    }

    pub fn confirmed(&self) -> Confirmation {
        self.confirmed
    }

    pub fn is_voting(&self, peer: Peer, now: Time) -> bool {
        self.members.identity_of(peer).is_some_and(|identity| {
            self.members.is_voter(identity)
                && (identity == self.identity() || self.keeps_up(identity, now))
        })
    }

    pub fn why_waiting(&self) -> Option<&'static str> {
        match (self.leader(), self.applied()) {
            (Some(_), _) => None,
            (None, 0) => Some("its disk is empty, and no leader has yet taken it in"),
            (None, _) => Some("it cannot reach a majority of the replicas"),
        }
    }

    pub fn durable(&self) -> &Durable {
        self.raft.store()
    }

    pub fn durable_mut(&mut self) -> &mut Durable {
        self.raft.mut_store()
    }

    fn identity(&self) -> Identity {
        self.durable().identity
    }

    fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    fn address_of(&self, identity: Identity) -> Option<Peer> {
        let spoke = || self.heard.iter().find(|(_, heard)| heard.0 == identity).map(|(&p, _)| p);
        self.members.peer_of(identity).or_else(spoke)
    }

    fn is_alive(&self, identity: Identity, now: Time) -> bool {
        let heard = self.members.peer_of(identity).and_then(|peer| self.heard.get(&peer));
        heard.is_some_and(|&(who, when)| who == identity && now - when < self.timers.silence())
    }

    /// On the leader: whether the member is alive, and is sent each entry as it comes.
    fn keeps_up(&self, identity: Identity, now: Time) -> bool {
        let raft = &self.raft.raft;
        let in_this_term = |index| raft.raft_log.term(index) == Ok(raft.term);
        self.is_alive(identity, now)
            && raft.prs().get(identity.0).is_some_and(|progress| in_this_term(progress.matched))
    }
}

fn is_from_a_leader(kind: MessageType) -> bool {
    matches!(kind, MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot)
}

// Bytes of a newer version never get this far: the message or the file that held them was refused.
// Skipping others that cannot be read would leave this replica's state unlike the rest.
fn restore<M: Machine>(Encoded(state): &Encoded) -> M {
    match state[..] {
        [] => M::default(),
        _ => codec::decode(state).expect("a replica wrote the snapshot"),
    }
}

fn apply<M: Machine>(machine: &mut M, Encoded(command): &Encoded) {
    if !command.is_empty() {
        machine.apply(codec::decode(command).expect("a replica wrote the command"));
    }
}
