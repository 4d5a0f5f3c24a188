//! A replica's store hosts, which keep its large partials and results, and work on them.
//!
//! A store host runs the replica's own drivers without its state machine. The log host sends it
//! effects and gets events back. Other members ask the log host, and are referred to the store host,
//! so the bytes do not pass through the log host.

mod elsewhere;
mod host;
mod link;
mod read_ahead;
pub(super) mod roster;
mod session;
pub(super) mod spread;
mod writer;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Mutex, Weak},
};

use gridspan_io::transfer::{INTER_SITE_STALL, within};
use gridspan_model::{Peer, job::Blob};
use gridspan_protocol::call::Call;
use gridspan_reduce::stores::{Output, Placement, Shares, Sought};
use gridspan_scheduler::replica::{Event, scrubber};
use gridspan_transport::{Stream, wire};
use tokio::sync::mpsc;

pub use self::host::{Options, run};
pub(super) use self::{elsewhere::other_hosts, link::answer, session::hold, writer::SpreadWriter};
use self::{host::StoreHost, link::ToStore, session::Session};
use super::{Context, Input, reducer_io::ReducerCommand};

/// One host's part in its replica.
pub(super) struct Stores {
    /// On a store host it knows of no others, and so places everything there.
    state: Mutex<State>,
    /// For the state machine. All that store hosts say, and their leaving, keeps its order here.
    news: mpsc::UnboundedSender<Input>,
    /// `None` on the log host.
    store_host: Option<StoreHost>,
}

struct State {
    placement: Placement,
    shares: Shares,
    sessions: BTreeMap<Peer, Arc<Session>>,
    /// The hosts that have ever joined this replica, as far as its disk knows.
    own_hosts: BTreeSet<Peer>,
    /// What the scrubber was last told.
    uncounted: scrubber::Uncounted,
    own_orders: Option<mpsc::WeakUnboundedSender<ReducerCommand>>,
    /// Held while a blob is copied, so that no piece is fetched twice.
    copying: BTreeMap<Blob, Weak<tokio::sync::Mutex<()>>>,
}

impl State {
    /// The sessions of the hosts that count.
    fn staying(&self) -> impl Iterator<Item = &Arc<Session>> {
        self.sessions.values().filter(|session| !session.is_leaving)
    }
}

impl Stores {
    /// On a store host, its replica.
    pub fn served(&self) -> Option<Peer> {
        self.store_host.as_ref().map(|host| host.replica)
    }

    /// Also returns the news, of which there are no more than there are partials, tiles and blobs.
    pub fn new(me: Peer) -> (Self, mpsc::UnboundedReceiver<Input>) {
        let (news, received) = mpsc::unbounded_channel();
        let state = State {
            placement: Placement::new(me),
            shares: Shares::default(),
            sessions: BTreeMap::new(),
            own_hosts: BTreeSet::new(),
            uncounted: <_>::default(),
            own_orders: None,
            copying: BTreeMap::new(),
        };
        (Self { state: Mutex::new(state), news, store_host: None }, received)
    }

    pub fn send_own_orders_to(&self, commands: &mpsc::UnboundedSender<ReducerCommand>) {
        self.with(|state| state.own_orders = Some(commands.downgrade()));
    }

    pub fn placement<T>(&self, action: impl FnOnce(&mut Placement) -> T) -> T {
        self.with(|state| action(&mut state.placement))
    }

    pub fn shares<T>(&self, action: impl FnOnce(&mut Shares) -> T) -> T {
        self.with(|state| action(&mut state.shares))
    }

    pub fn hosts(&self) -> Vec<Peer> {
        self.with(|state| state.sessions.keys().copied().collect())
    }

    pub fn is_copying(&self, blob: Blob) -> bool {
        self.with(|state| state.copying.get(&blob).is_some_and(|turn| turn.strong_count() > 0))
    }

    /// Has the store hosts remove all that they have of the blob.
    pub fn remove(&self, blob: Blob) {
        self.remove_files(|shares| shares.remove(blob));
    }

    /// The host may not have this file whole, so it counts only once it has been read again.
    fn doubt(&self, host: Peer, file: Blob) {
        self.with(|state| {
            if let Some(blob) = state.shares.doubt(host, file) {
                self.tell_scrubber(scrubber::Event::Lost(blob));
            }
        });
    }

    fn remove_files(&self, choose: impl FnOnce(&mut Shares) -> Vec<(Peer, Blob)>) {
        self.with(|state| {
            for (host, file) in choose(&mut state.shares) {
                state.sessions[&host].send(ToStore::Remove(file));
            }
        });
    }

    fn tell(&self, event: Event) {
        // On a store host nobody listens.
        let _ = self.news.send(Input::Event(event));
    }

    fn tell_scrubber(&self, event: scrubber::Event) {
        self.tell(Event::BlobStore(event));
    }

    /// Runs under the lock, and hands out what that has decided before anybody else can decide.
    fn with<T>(&self, action: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock().unwrap();
        let outcome = action(&mut state);
        while let Some(output) = state.placement.poll() {
            match output {
                Output::Tell(event) => self.tell(Event::Reducer(event)),
                Output::Collect(host, jobs) => state.sessions[&host].send(ToStore::Collect(jobs)),
                Output::Order(host, effect) => match state.sessions.get(&host) {
                    Some(session) => session.send(ToStore::Order(effect)),
                    None => {
                        let own = state.own_orders.as_ref().and_then(|own| own.upgrade());
                        own.and_then(|own| own.send(ReducerCommand::Here(effect)).ok());
                    }
                },
            }
        }
        outcome
    }
}

/// Tells the caller which store host to ask instead, if any. Returns whether there is one.
pub(super) async fn refer(context: &Context, call: &Call, stream: &mut Stream) -> io::Result<bool> {
    let (job, sought) = match *call {
        Call::Partial { job, partial } => (job, Sought::Partial(partial)),
        Call::Slice { job, slice } => (job, Sought::Partial(slice.partial.id)),
        Call::Tile { job, tile, .. } => (job, Sought::Tile(tile)),
        _ => return Ok(false),
    };
    let host = context.stores.placement(|placement| placement.locate(job, sought));
    let other = Some(host).filter(|&host| host != context.fabric.peer());
    within(INTER_SITE_STALL, wire::write(stream, &other)).await.map(|()| other.is_some())
}
