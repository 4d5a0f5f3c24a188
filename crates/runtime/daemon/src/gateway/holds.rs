//! The blobs that a gateway holds for others to pull: chunks for the site's nodes, and whatever is
//! on its way to a cache host.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex},
};

use gridspan_blob::{Blob, Medium};
use gridspan_model::{Peer, Priority, Route, blocks::Blocks};
use gridspan_protocol::{
    cache::{Placement, Put},
    call::{Arrival, Hold, HoldId, Read},
};
use gridspan_scheduler::gateway::SourceFault;
use gridspan_transport::{Stream, wire};
use tokio::io::AsyncReadExt;

use super::{Context, cache};
use crate::{
    get::{Answer, PATIENCE},
    reading::out_of_reach,
    transfer::STEP_BYTES,
};

/// All that this gateway holds.
#[derive(Default)]
pub struct Holds(Mutex<HashMap<HoldId, Arc<Blob>>>);

/// A blob can be had under this id for as long as this lasts.
pub struct Held {
    holds: Arc<Holds>,
    pub id: HoldId,
}

/// A whole chunk that has just come from its file.
pub struct Received {
    pub blob: Arc<Blob>,
    /// `None` unless it has a place in the cache, and its export allows a copy.
    pub put: Option<Put>,
    compression_ratio: f64,
}

impl Holds {
    pub fn hold(self: &Arc<Self>, blob: Arc<Blob>) -> Held {
        let id = HoldId(rand::random());
        self.0.lock().unwrap().insert(id, blob);
        Held { holds: self.clone(), id }
    }

    pub fn get(&self, id: HoldId) -> Option<Arc<Blob>> {
        self.0.lock().unwrap().get(&id).cloned()
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.holds.0.lock().unwrap().remove(&self.id);
    }
}

/// Pulls a chunk into the store, in memory if there is room there.
pub async fn receive(
    context: &Context,
    source: io::Result<Stream>,
    read: &Read,
    placement: Option<Placement>,
) -> Result<Received, SourceFault> {
    let me = context.fabric.peer();
    let mut answer = Answer::ask(source, read.clone().into()).await?;
    let blob = context.store.create(Blocks::new(read.bytes(), STEP_BYTES), Medium::Any).await;
    let blob = blob
        .map_err(|error| out_of_reach(&read.file, format!("{me} has no room for it: {error}")))?;
    answer.fill(&blob, PATIENCE).await?;
    if read.file.site != me.site {
        context.metrics.imported_bytes.inc_by(read.bytes());
    }
    let placed = placement.zip(answer.terms().cloned());
    Ok(Received {
        blob,
        put: placed.and_then(|(placement, terms)| Put::of(read, terms, placement)),
        compression_ratio: 1.0 - answer.saved_bytes() as f64 / read.bytes().max(1) as f64,
    })
}

/// Brings a chunk for the site's nodes, and caches it meanwhile.
pub async fn bring(
    context: &Arc<Context>,
    source: io::Result<Stream>,
    Hold { read, placement, .. }: Hold,
) -> Result<(Held, Arrival), SourceFault> {
    let Received { blob, put, compression_ratio } =
        receive(context, source, &read, placement).await?;
    let held = context.holds.hold(blob.clone());
    let arrival = Arrival { id: held.id, is_cached: put.is_some(), compression_ratio };
    if let Some(put) = put {
        cache::keep_later(context, put, async { Ok(blob) });
    }
    Ok((held, arrival))
}

/// Answers [`Call::Hold`](gridspan_protocol::call::Call::Hold). The chunk crosses at the priority of
/// the leader's stream, and is held until that stream ends or the leader is deposed.
pub async fn serve(
    context: &Arc<Context>,
    leader: Peer,
    hold: Hold,
    stream: Stream,
) -> io::Result<()> {
    let wanted = stream.priority().ok_or(io::ErrorKind::Unsupported)?;
    let priority = wanted.get().unwrap_or(Priority::Background);
    let source = context.fabric.open(hold.from, priority, hold.read.access.route(Route::Any));
    let crossing = source.as_ref().ok().and_then(Stream::priority);
    let pass_raises_on = async {
        while let Some((crossing, priority)) = crossing.as_ref().zip(wanted.get()) {
            crossing.raise(priority);
            wanted.raised_above(priority).await;
        }
        std::future::pending().await
    };
    let (mut from_leader, mut to_leader) = tokio::io::split(stream);
    let keep = async {
        let brought = tokio::select! {
            brought = bring(context, source, hold) => brought,
            never = pass_raises_on => never,
        };
        wire::write(&mut to_leader, &brought.as_ref().map(|(_, arrival)| arrival)).await?;
        std::future::pending().await
    };
    tokio::select! {
        _ = from_leader.read_u8() => Ok(()),
        () = context.deposed(leader) => Ok(()),
        failure = keep => failure,
    }
}
