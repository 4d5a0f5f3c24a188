//! What a replica's driver tells it, and does for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridspan_consensus::{Write, WriteNumber};
use gridspan_model::{JobId, Network, Peer, job::Divisible, membership::Membership};

use super::{Restock, Restocked, scrubber};
use crate::{
    catalog::{Catalog, Class},
    message::Message,
    reducer,
    scheduler::{Answers, Questions},
};
use gridspan_protocol::{
    carried::Carried,
    recovery::Inheritance,
    request::{Request, Response},
};

/// The driver's name for one request, never used twice in a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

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
}

/// The jobs whose partials a replica holds.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Collection {
    /// Those whose partials come and go.
    pub open: BTreeMap<JobId, Arc<Divisible>>,
    /// What some of them take over from other jobs' folders, as they are opened.
    pub inheritances: BTreeMap<JobId, Arc<Inheritance>>,
    /// Those that may be resumed. `None` while the replica does not know, and so removes nothing.
    pub stopped: Option<BTreeSet<JobId>>,
    /// Those that are done, and whose partials the next job of their series may reuse. They can be
    /// computed again, so a replica that is short of room drops them.
    pub reusable: BTreeSet<JobId>,
}

impl Collection {
    pub(super) fn of(catalog: &Catalog) -> Self {
        let mut collection = Self::default();
        for (job, entry, work) in catalog.collected_jobs() {
            collection.open.insert(job, work.clone());
            collection.inheritances.extend(entry.kept.inheritance.clone().map(|it| (job, it)));
        }
        let reusable = catalog.of_class(Class::HasBlocks);
        collection.reusable = reusable.map(|(job, _)| job).collect();
        Self { stopped: Some(catalog.stopped_jobs().collect()), ..collection }
    }

    pub(crate) fn has_the_jobs_of(&self, other: &Self) -> bool {
        self.open.keys().eq(other.open.keys())
            && (&self.stopped, &self.reusable) == (&other.stopped, &other.reusable)
    }

    pub fn keeps(&self, job: JobId) -> bool {
        self.open.contains_key(&job)
            || self.reusable.contains(&job)
            || self.stopped.as_ref().is_none_or(|it| it.contains(&job))
    }
}
