//! What replicas say to each other. Any of it may be lost, late or doubled.

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use crate::{
    clocks::Reading,
    durable::{Entry, Index, Log, Position, Snapshot, follow},
    incarnations::Incarnations,
    members::Identity,
    summary::Summary,
};

/// A message between replicas, with its sender's identity and the incarnations that it knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub(crate) from: Identity,
    pub(crate) incarnations: Incarnations,
    pub(crate) body: Body,
}

impl Envelope {
    /// Whether this is a leader's heartbeat, or the answer to one.
    pub fn is_heartbeat(&self) -> bool {
        let kinds = [MessageType::MsgHeartbeat as i32, MessageType::MsgHeartbeatResponse as i32];
        matches!(&self.body, Body::Raft(message) if kinds.contains(&message.kind))
    }

    /// The term and index of the last entry, or of the snapshot, that it brings.
    pub fn brings(&self) -> Option<(u64, Index)> {
        let Body::Raft(message) = &self.body else { return None };
        let snapshot = message.snapshot.as_ref().map(|snapshot| snapshot.position);
        let end = message.entries.last().map(|entry| entry.position).or(snapshot)?;
        Some((end.term, end.index))
    }
}

/// The contents of an [`Envelope`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Raft(Box<RaftMessage>),
    /// From a replica that has restarted: how far have you come?
    Query {
        with_log: bool,
    },
    Answer(Box<Answer>),
    /// From a replica that hears no leader: am I a member? Its log is empty if `applied` is 0.
    Join {
        applied: Index,
    },
    /// From the leader: this identity has been removed.
    Removed(Identity),
    /// The receiver has used an incarnation that is over. The envelope has the latest ones.
    Stale,
    /// From a replica that has started from its mark: do you know of a later start of mine?
    Inquiry {
        nonce: u64,
        /// The last that the sender had of the receiver's clock.
        reading: Option<Reading>,
    },
    /// The reply to that is the envelope's incarnations.
    Testimony {
        nonce: u64,
        /// Where the sender's log ends, and who votes there.
        end: Position,
        voters: Vec<Identity>,
        /// Whether the inquiry's reading is.
        is_fresh: bool,
    },
    Clock(Reading),
}

/// A replica's term and the end of its log, in answer to a recovering replica's query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The identity that asked.
    pub to: Identity,
    pub term: u64,
    pub end: Position,
    pub committed: Index,
    pub log: Option<Log>,
    /// The sender has restarted too, so its own disk may be old.
    #[serde(default)]
    pub is_suspect: bool,
    /// The sender's log is empty, because this one of its earlier identity was damaged.
    pub damaged: Option<Summary>,
}

/// The kinds of Raft's messages that cross the network.
const KINDS: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgTimeoutNow,
];

/// One of `raft-rs`'s messages, in Gridspan's encoding.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    pub to: Identity,
    kind: i32,
    term: u64,
    log: Position,
    commit: Position,
    reject: bool,
    reject_hint: Index,
    context: Bytes,
    entries: Vec<Entry>,
    snapshot: Option<Snapshot>,
}

impl RaftMessage {
    pub fn from_raft(message: eraftpb::Message) -> Self {
        Self {
            to: Identity(message.to),
            kind: message.msg_type as i32,
            term: message.term,
            log: Position { term: message.log_term, index: message.index },
            commit: Position { term: message.commit_term, index: message.commit },
            reject: message.reject,
            reject_hint: message.reject_hint,
            entries: message.entries.iter().map(Entry::from_raft).collect(),
            snapshot: message.snapshot.as_ref().map(Snapshot::from_raft),
            context: message.context,
        }
    }

    /// `None` if it is malformed.
    pub fn into_raft(self, from: Identity) -> Option<eraftpb::Message> {
        let msg_type = KINDS.into_iter().find(|&kind| kind as i32 == self.kind)?;
        let sound = from.0 != 0
            && (1..u64::MAX / 2).contains(&self.term)
            && follow(self.log.index, &self.entries);
        sound.then(|| eraftpb::Message {
            msg_type,
            to: self.to.0,
            from: from.0,
            term: self.term,
            log_term: self.log.term,
            index: self.log.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            entries: self.entries.iter().map(Entry::to_raft).collect(),
            snapshot: self.snapshot.as_ref().map(Snapshot::to_raft).into(),
            ..eraftpb::Message::default()
        })
    }
}
