//! The chunks that a gateway fetches and keeps for its site's leader.
//!
//! A chunk is kept while the leader's stream is open, and until the leader is deposed. On that
//! stream the leader may write a higher priority for the fetch. If the chunk is to be cached, its
//! arrival is followed by a `bool`: whether that has succeeded.

use std::{
    collections::HashMap,
    io,
    pin::pin,
    sync::{Arc, Mutex},
};

use gridspan_blob::Blob;
use gridspan_daemon::get::{Answer, put::Source};
use gridspan_model::{Peer, Priority, Route, counters::Counter};
use gridspan_protocol::{
    cache::NewEntry,
    call::{Arrival, Hold, HoldId},
};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::{Stream, wire};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::{Context, buffer, cache};

/// All that this gateway keeps, or is fetching.
#[derive(Default)]
pub struct Holds(Mutex<HashMap<HoldId, Held>>);

#[derive(Default)]
struct Held {
    chunk: Option<Arc<Blob>>,
    is_asked_for: bool,
    attempt: u32,
    /// Ends the call that has the chunk in its care, when a later one takes over.
    superseded: CancellationToken,
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Some(chunk) = self.chunk.as_ref().filter(|_| !self.is_asked_for) {
            gridspan_recorder::count(Counter::FetchedInVain, chunk.blocks().bytes());
        }
    }
}

/// A chunk stays for as long as this does.
pub struct KeptChunk(Arc<Holds>, HoldId);

impl Drop for KeptChunk {
    fn drop(&mut self) {
        self.0.0.lock().unwrap().remove(&self.1);
    }
}

impl Holds {
    /// Lets the site's nodes get a chunk that the leader itself has fetched.
    pub fn keep(self: &Arc<Self>, id: HoldId, chunk: Arc<Blob>) -> KeptChunk {
        self.0.lock().unwrap().entry(id).or_default().chunk = Some(chunk);
        KeptChunk(self.clone(), id)
    }

    pub fn get(&self, id: HoldId) -> Option<Arc<Blob>> {
        self.with(id, |held| {
            held.is_asked_for = true;
            held.chunk.clone()
        })?
    }

    fn with<T>(&self, id: HoldId, act: impl FnOnce(&mut Held) -> T) -> Option<T> {
        self.0.lock().unwrap().get_mut(&id).map(act)
    }
}

pub async fn hold(
    context: &Arc<Context>,
    leader: Peer,
    hold: Hold,
    stream: Stream,
) -> io::Result<()> {
    let (holds, id, superseded) = (&context.holds, hold.id, CancellationToken::new());
    {
        let mut all = holds.0.lock().unwrap();
        let held = all.entry(id).or_default();
        if hold.attempt < held.attempt {
            return Ok(());
        }
        held.attempt = hold.attempt;
        std::mem::replace(&mut held.superseded, superseded.clone()).cancel();
    }
    let (priority, raises) = watch::channel(hold.priority);
    let (mut from_leader, mut to_leader) = tokio::io::split(stream);
    let keep = async {
        let fetch = async {
            let route = hold.read.access.route(Route::Any);
            let source = context.fabric.open(hold.from, hold.priority, route);
            let (buffered, arrival, caching) = receive(context, source, hold, raises).await?;
            holds.with(id, |held| held.chunk = Some(buffered));
            Ok::<_, SourceFault>((arrival, caching))
        };
        match fetch.await {
            Ok((arrival, caching)) => {
                wire::write(&mut to_leader, &Ok::<_, SourceFault>(arrival)).await?;
                if arrival.is_cached {
                    wire::write(&mut to_leader, &caching.await).await?;
                }
            }
            Err(fault) => wire::write(&mut to_leader, &Err::<Arrival, _>(fault)).await?,
        }
        std::future::pending::<io::Result<()>>().await
    };
    let follow_leader = async {
        while let Ok(raised) = wire::read(&mut from_leader).await {
            priority.send_replace(raised);
        }
    };
    tokio::select! {
        biased;
        () = superseded.cancelled() => {}
        () = follow_leader => {}
        () = context.deposed(leader) => {}
        _ = keep => {}
    }
    let mut all = holds.0.lock().unwrap();
    if !superseded.is_cancelled() {
        all.remove(&id);
    }
    Ok(())
}

/// Receives a chunk from its source, and passes each of the `raises` on to the stream. The
/// future says whether the chunk has then been cached.
pub async fn receive(
    context: &Arc<Context>,
    stream: io::Result<Stream>,
    hold: Hold,
    mut raises: watch::Receiver<Priority>,
) -> Result<(Arc<Blob>, Arrival, impl Future<Output = bool> + use<>), SourceFault> {
    let priority = stream.as_ref().ok().and_then(Stream::priority);
    let mut receiving = pin!(receive_chunk(context, stream, hold));
    loop {
        tokio::select! {
            outcome = &mut receiving => return outcome,
            Ok(()) = raises.changed() => priority.iter().for_each(|it| it.raise(*raises.borrow())),
        }
    }
}

async fn receive_chunk(
    context: &Arc<Context>,
    stream: io::Result<Stream>,
    Hold { read, placement, is_again, .. }: Hold,
) -> Result<(Arc<Blob>, Arrival, impl Future<Output = bool> + use<>), SourceFault> {
    let mut answer = Answer::ask(stream, read.clone().into()).await?;
    let terms = answer.terms().cloned();
    let put =
        placement.zip(terms).and_then(|(placement, terms)| NewEntry::of(&read, terms, placement));
    let buffered = buffer::receive(context, &read, &mut answer).await?;
    // Where it was counted as imported, since the leader may have stopped waiting for it.
    if is_again {
        context.metrics.refetched_bytes.inc_by(read.bytes());
        gridspan_recorder::count(Counter::FetchedAgain, read.bytes());
    }
    let compression_ratio = 1.0 - answer.saved_bytes() as f64 / read.bytes().max(1) as f64;
    let arrival = Arrival { is_cached: put.is_some(), compression_ratio };
    let source = Source::Stored(buffered.clone());
    let caching = put.and_then(|put| cache::keep_later(context, put, source));
    let is_cached = async {
        match caching {
            Some(task) => task.await.unwrap_or(false),
            None => false,
        }
    };
    Ok((buffered, arrival, is_cached))
}
