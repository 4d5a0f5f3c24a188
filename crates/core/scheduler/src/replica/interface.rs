//! What a replica's driver tells it, and does for it.

use std::{sync::Arc, time::Duration};

use gridspan_catalog::{Collection, Ticket, message::Message};
use gridspan_consensus::{Write, WriteNumber};
use gridspan_model::{JobId, Network, Peer, membership::Membership, status::Sample};
use gridspan_protocol::{
    carried::Carried,
    request::{Request, Response},
};
use gridspan_reduce::reducer;

use super::{Restock, Restocked, scrubber};
use crate::scheduler::{Answers, Questions};

/// What a replica's driver tells it.
#[derive(Clone, Debug)]
pub enum Event {
    /// Due every [`TICK`](crate::scheduler::TICK), with the fabric's latest view.
    Tick {
        network: Arc<Network>,
        wall_clock: Duration,
    },
    /// The room for open jobs, with what their partials and tiles take. Due every second or so.
    Room(u64),
    /// The same for the roomiest of its hosts alone.
    HostRoom(u64),
    /// The latest membership, whenever it changes. Its signature has been checked.
    Membership(Arc<Membership>),
    Message {
        from: Peer,
        message: Message,
    },
    /// Ends this `Persist`, and all before it.
    Persisted(WriteNumber),
    Request {
        ticket: Ticket,
        user: Peer,
        request: Request,
    },
    /// Nobody is listening for the responses any more.
    HungUp(Ticket),
    /// Ends one of the reducer's effects, or brings a partial.
    Reducer(reducer::Event),
    BlobStore(scrubber::Event),
    Restocked(Restocked),
    /// A preview of the job could not read one of its partials.
    PreviewDamaged(JobId),
    /// A store host has joined or left, perhaps with some work of stopped jobs.
    StoreHostsChanged,
    /// Due whenever it changes, and before a blob is said to be lost with a store host.
    Uncounted(scrubber::Uncounted),
    /// Ends a `Plan`.
    Planned(Answers),
    /// The bytes of a small result, just before the reducer hears that it is finished.
    Made(Carried),
    /// At the start, for each job whose samples are stored, the oldest first.
    SamplesFound(JobId, Arc<[Sample]>),
}

/// What a replica asks its driver to do.
#[derive(Clone, Debug)]
pub enum Effect {
    Send(Peer, Message),
    /// Write to the log's file and sync it, in order. If that fails, stop the process.
    Persist(WriteNumber, Write),
    Respond {
        ticket: Ticket,
        response: Response,
        last: bool,
    },
    /// Comes whenever it changes. Check what the disk has of a job that is newly open, and say what
    /// is `Stored`. Remove the partials of the jobs that it does not name.
    Collect(Collection),
    Reducer(reducer::Effect),
    BlobStore(scrubber::Effect),
    /// A `Collect` that no longer has the job as stopped cancels this.
    Restock(Restock),
    /// Answer these on another thread, since that may take longer than an election.
    Plan(Questions),
    /// All that the log carries, whenever that changes. Serve these, and store those that are new.
    Carried(Carried),
    /// Nothing waits for this, and they need not outlast a power cut.
    StoreSamples(JobId, Arc<[Sample]>),
    DropSamples(JobId),
}
