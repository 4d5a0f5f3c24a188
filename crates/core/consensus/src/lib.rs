//! The replicated log, with no sockets, files, clocks or threads: one seed gives one trace.
//!
//! Raft itself is `raft-rs`. This crate adds what Raft assumes away, a disk that comes back old or
//! empty (`recovery.rs`, `site_witnesses.rs`, `incarnations.rs` and `members.rs`), and keeps all the timers (`timing.rs`).
//! `docs/design/faults.md` has the fault model.

mod clocks;
mod durable;
mod incarnations;
mod members;
mod message;
mod node;
mod outbox;
mod recovery;
mod running;
mod site_witnesses;
mod storage;
mod summary;
#[cfg(test)]
mod tests;
mod timing;
mod witnesses;

pub use clocks::{ClocksAtStart, Reading, Readings};
pub use durable::{Durable, Index, Write};
use gridspan_model::codec;
pub use members::{Members, objection_to_retiring};
pub use message::Envelope;
pub use node::{Confirmation, Consensus, Event, Start};
pub use outbox::{Effect, WriteNumber};
use serde::{Serialize, de::DeserializeOwned};
pub use site_witnesses::{Note, Receipt, SiteAtStart, SiteWitness};
pub use summary::Summary;
pub use timing::HEARTBEAT;

/// What the log's commands are applied to. All replicas apply the same ones in the same order.
pub trait Machine: Default + Serialize + DeserializeOwned {
    type Command: Serialize + DeserializeOwned;

    fn apply(&mut self, command: Self::Command);
}

fn encode(value: &impl Serialize) -> bytes::Bytes {
    codec::encode(value).into()
}
