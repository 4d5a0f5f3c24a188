//! The envelope in which the state machines of gateways and replicas reach each other.

pub use gridspan_consensus::SiteWitness;
use gridspan_protocol::{
    carried::Carried,
    lineage::{Assurance, Doubt},
    message::{Directive, Holdings, Reducers, Report},
};
use serde::{Deserialize, Serialize};

use crate::copies::{self, roll_call};

/// One of the protocol's messages, or one of Raft's. It may be lost, late or doubled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// From the scheduler to a gateway.
    Directive(Directive),
    /// From a gateway to the scheduler.
    Report(Report),
    /// From the scheduler to a replica: who collects the partials.
    Reducers(Reducers),
    /// From a replica to the others.
    Holdings(Holdings),
    /// Between two of those, the same for only the jobs in which something has changed.
    ChangedHoldings(Holdings),
    /// From a replica to the others: how many more bytes its disk can store.
    Room(u64),
    /// Between replicas, about the log.
    Consensus(gridspan_consensus::Envelope),
    /// From a replica to the scheduler.
    Copies(copies::Report),
    /// Between replicas, as is its answer.
    RollCall(roll_call::Question),
    Present(roll_call::Answer),
    /// From a replica to the scheduler: a small result that it has made.
    Offer(Carried),
    /// From a replica to the others: the most that one of its hosts can store.
    HostRoom(u64),
    /// From the scheduler to the other replicas: the samples of a job that has ended.
    Samples(gridspan_model::JobId, std::sync::Arc<[gridspan_model::status::Sample]>),
    /// From a gateway to a replica whose directive it does not obey.
    Doubt(Doubt),
    Assurance(Assurance),
    /// From a replica to the gateways of its site, about its disk, and their answer.
    Note(gridspan_consensus::Note),
    Receipt(gridspan_consensus::Receipt),
}

/// The driver's name for one request, never used twice in a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);
