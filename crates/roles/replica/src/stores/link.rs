//! What the hosts of one replica say to each other, on connections that avoid the gateways.

use std::{
    fs::File,
    io,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use gridspan_catalog::Collection;
use gridspan_daemon::calls;
use gridspan_io::{tasks::blocking, transfer::within};
use gridspan_model::{
    JobId, PartialId, Peer, Priority,
    job::Blob,
    stores::{Piece, Place, Share},
};
use gridspan_protocol::call::{Call, UnfinishedJob};
use gridspan_reduce::{reducer, stores::Sought};
use gridspan_storage::partial::Source;
use gridspan_transport::{Fabric, Stream, heartbeat, wire};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::AsyncWriteExt;

use super::Context;
use crate::{
    kept_work,
    partials::{folder_of, partials_of},
};

/// The fabric notices a silent host. This is for one that the gateways still hear, or cannot ask. To
/// give it up costs its partials, so this is well beyond what a busy machine stalls.
pub const SILENCE: Duration = Duration::from_secs(15);

/// How often each end of a session speaks at least.
pub const BEAT: Duration = Duration::from_secs(2);

/// The most that one read of a partial returns.
pub const MOST_READ_BYTES: u64 = 512 << 10;

/// One for each thread that may be reading.
const MOST_IDLE: usize = 32;

/// What a log host sends in a session.
#[derive(Serialize, Deserialize)]
pub enum ToStore {
    Beat,
    Collect(Collection),
    Order(reducer::Effect),
    Remove(Blob),
}

/// What a store host has on its disk. It begins the session.
#[derive(Serialize, Deserialize)]
pub struct Inventory {
    pub address: String,
    pub free_bytes: u64,
    pub shares: Vec<(Blob, Share)>,
    pub partials: Vec<(JobId, PartialId, u64)>,
}

/// What a store host sends in a session.
#[derive(Serialize, Deserialize)]
pub enum FromStore {
    Room(u64),
    Reducer(Box<reducer::Event>),
    /// A read of this file has failed.
    Unreadable(Blob),
}

/// A request to another host, which answers with a `Result`. A connection takes one after another.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// To the log host. Answered with the host that has the partial, and its address.
    Locate(JobId, PartialId),
    /// Answered with the partial's length. As many of these bytes as it has follow.
    Read(JobId, PartialId, Range<u64>),
    /// Check and sync the job's partials. Answered with their chunks.
    Secure(UnfinishedJob),
    /// Copy a stopped job's partial from this replica, and sync it. Answered with its size.
    Keep(UnfinishedJob, PartialId, Peer),
    Share(ShareRequest),
}

/// A request about a store host's shares.
#[derive(Serialize, Deserialize)]
pub enum ShareRequest {
    /// Make a share of these tiles, provided that they have these names.
    Seal(JobId, Vec<(gridspan_model::tiles::Tile, gridspan_model::tiles::TileName)>),
    /// Make a share of these bytes of a blob, which follow.
    Put(Range<u64>),
    /// Make a share of these bytes of a blob, from these replicas.
    Copy(Blob, Range<u64>, Vec<Peer>, Priority),
    Label(Blob, Share),
    /// Answered with whether the piece is sound.
    Verify(Place, Piece),
    /// Answered with some of the files that the host has vouched for and no longer has, if there are any.
    Missing,
}

/// The way to one other host of this replica.
pub struct Link {
    fabric: Fabric,
    pub host: Peer,
    pub address: String,
    idle: Mutex<Vec<Stream>>,
}

impl Link {
    pub fn new(fabric: &Fabric, host: Peer, address: String) -> Arc<Self> {
        Arc::new(Self { fabric: fabric.clone(), host, address, idle: Mutex::default() })
    }

    pub async fn ask<T: DeserializeOwned>(&self, request: &Request) -> io::Result<T> {
        let (answer, stream) = self.exchange(request, &[]).await?;
        self.keep(stream);
        Ok(answer)
    }

    /// Sends the `body` after the request. Also returns the stream, on which more may follow.
    pub async fn exchange<T: DeserializeOwned>(
        &self,
        request: &Request,
        body: &[u8],
    ) -> io::Result<(T, Stream)> {
        self.fabric.while_heard(self.host, self.exchange_on_any_connection(request, body)).await
    }

    async fn exchange_on_any_connection<T: DeserializeOwned>(
        &self,
        request: &Request,
        body: &[u8],
    ) -> io::Result<(T, Stream)> {
        loop {
            let idle = self.idle.lock().unwrap().pop();
            let was_idle = idle.is_some();
            let mut stream = match idle {
                Some(stream) => stream,
                None => self.call(&Call::StoreRequests).await?,
            };
            match send_request::<Result<T, String>>(&mut stream, request, body).await {
                // The host has closed a connection that was idle.
                Err(error) if was_idle && error.kind() != io::ErrorKind::TimedOut => {}
                answer => {
                    let explain = |why| io::Error::other(format!("{}: {why}", self.host));
                    return answer?.map(|answer| (answer, stream)).map_err(explain);
                }
            }
        }
    }

    pub async fn call(&self, call: &Call) -> io::Result<Stream> {
        let (callee, stream) = within(SILENCE, self.fabric.dial(&self.address)).await?;
        if callee != self.host {
            return Err(io::Error::other(format!("{callee} answered in place of {}", self.host)));
        }
        calls::make(stream, call).await
    }

    pub fn keep(&self, stream: Stream) {
        let mut idle = self.idle.lock().unwrap();
        if idle.len() < MOST_IDLE {
            idle.push(stream);
        }
    }
}

async fn send_request<T: DeserializeOwned>(
    stream: &mut Stream,
    request: &Request,
    body: &[u8],
) -> io::Result<T> {
    within(SILENCE, wire::write(stream, request)).await?;
    for step in body.chunks(MOST_READ_BYTES as usize) {
        within(SILENCE, stream.write_all(step)).await?;
    }
    within(SILENCE, stream.flush()).await?;
    loop {
        if let Some(answer) = within(SILENCE, wire::read(stream)).await? {
            return Ok(answer);
        }
    }
}

/// Answers requests until the other host hangs up.
pub async fn answer(context: &Context, stream: &mut Stream) -> io::Result<()> {
    loop {
        match wire::read(stream).await? {
            Request::Locate(job, partial) => {
                let link = locate(context, job, partial);
                let place = link.map(|link| (link.host, link.address.clone()));
                let here = || (context.fabric.peer(), context.fabric.local_address());
                reply(stream, async { Ok(place.unwrap_or_else(here)) }).await?
            }
            Request::Read(job, partial, bytes) => {
                read(context, job, partial, bytes, stream).await?
            }
            Request::Secure(job) => {
                let folder = folder_of(context, job.job);
                reply(stream, blocking(move || kept_work::secure(&folder, job))).await?
            }
            Request::Keep(job, partial, source) => {
                let folder = folder_of(context, job.job);
                let keeping = async {
                    let id = job.job;
                    let partials = blocking(move || kept_work::open(&folder, job)).await?;
                    let spare = |_| {
                        Ok(kept_work::SPARE_BYTES.min(context.blob_store.room().whole_bytes() / 2))
                    };
                    kept_work::copy(context, partials, id, partial, source, spare)
                        .await
                        .map_err(io::Error::other)
                };
                reply(stream, keeping).await?
            }
            Request::Share(request) => {
                let host = context.stores.store_host.as_ref().ok_or(io::ErrorKind::Unsupported)?;
                host.answer(context, request, stream).await?
            }
        }
    }
}

/// On the log host: the store host that has the partial, if one does.
pub fn locate(context: &Context, job: JobId, partial: PartialId) -> Option<Arc<Link>> {
    context.stores.with(|state| {
        let host = state.placement.locate(job, Sought::Partial(partial));
        state.sessions.get(&host).map(|session| session.link.clone())
    })
}

pub async fn reply<T: Serialize>(
    stream: &mut Stream,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<()> {
    heartbeat::answer(stream, async { work.await.map_err(|error| error.to_string()) }).await
}

async fn read(
    context: &Context,
    job: JobId,
    partial: PartialId,
    bytes: Range<u64>,
    stream: &mut Stream,
) -> io::Result<()> {
    let path = folder_of(context, job).join(partial.to_string());
    let arriving = partials_of(context, job).ok().and_then(|partials| partials.arriving(partial));
    let read = move || {
        let file = match arriving {
            Some(arriving) => Source::Remote(arriving),
            None => Source::Here(File::open(path)?),
        };
        let length = file.bytes()?;
        let count = bytes.end.min(length).saturating_sub(bytes.start).min(MOST_READ_BYTES);
        let mut body = vec![0; count as usize];
        file.read_exact_at(&mut body, bytes.start).map(|()| (length, body))
    };
    let mut body = Vec::new();
    let reading = async {
        let (length, read) = blocking(read).await?;
        body = read;
        Ok(length)
    };
    reply(stream, reading).await?;
    within(SILENCE, stream.write_all(&body)).await?;
    within(SILENCE, stream.flush()).await
}
