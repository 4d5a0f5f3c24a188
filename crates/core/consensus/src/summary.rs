//! What can still be said of a log whose records are damaged.
//!
//! Its replica draws a new identity, so the old one will never answer a recovery. If the others have
//! restarted too, as after a power cut, they would wait for it for ever. So the log's file keeps this
//! summary apart from its records, and the newcomer answers for its old identity with it.

use serde::{Deserialize, Serialize};

use crate::{
    durable::{Position, Write},
    members::Identity,
};

/// Whose log it is, and how far it has come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) identity: Identity,
    pub(crate) term: u64,
    pub(crate) end: Position,
}

impl Summary {
    /// Of the log that `write` leaves, if it had the summary `before`.
    pub fn after(before: Option<Self>, write: &Write) -> Option<Self> {
        match write {
            Write::Replace(durable) => Some(Self {
                identity: durable.identity,
                term: durable.header.term,
                end: durable.log.end(),
            }),
            Write::Append { header, entries } => before.map(|before| Self {
                term: header.term,
                end: entries.last().map_or(before.end, |entry| entry.position),
                ..before
            }),
        }
    }
}

#[cfg(test)]
gridspan_schema::keep!(log_summary, Free: Summary);
