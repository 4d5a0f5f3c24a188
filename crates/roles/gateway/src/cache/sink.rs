//! Writes something that has been fetched to one of the site's cache hosts.

use std::{io, sync::Arc};

use gridspan_blob::Blob;
use gridspan_io::transfer::{INTER_SITE_STALL, INTRA_SITE_STALL, within};
use gridspan_protocol::cache::{Host, Put, Request};
use gridspan_store::cache::Writer;
use gridspan_transport::{Stream, wire};
use tokio::{
    io::AsyncWriteExt,
    task::{JoinHandle, block_in_place},
};

use super::{Context, call};

/// The destination of the bytes of one [`Put`], which it takes in order.
pub enum Sink {
    Here(Writer),
    Elsewhere(Stream),
}

impl Sink {
    pub async fn open(context: &Context, put: Put) -> io::Result<Self> {
        let no_room = io::Error::from(io::ErrorKind::StorageFull);
        if put.placement.host == Host::Gateway(context.fabric.peer()) {
            return context.cache.here.begin(put).await.map(Self::Here).ok_or(no_room);
        }
        let mut stream = call(context, put.placement.host, Request::Put(put)).await?;
        let has_room: bool = within(INTRA_SITE_STALL, wire::read(&mut stream)).await?;
        has_room.then_some(Self::Elsewhere(stream)).ok_or(no_room)
    }

    pub async fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Here(writer) => block_in_place(|| writer.append(bytes)),
            Self::Elsewhere(stream) => within(INTER_SITE_STALL, stream.write_all(bytes)).await,
        }
    }

    /// Writes a whole blob, and finishes.
    pub async fn write_blob(mut self, blob: &Blob) -> io::Result<()> {
        for block in blob.blocks().all() {
            self.append(&blob.read(block).await?).await?;
        }
        self.finish().await
    }

    pub async fn finish(self) -> io::Result<()> {
        match self {
            Self::Here(writer) => block_in_place(|| writer.finish()),
            Self::Elsewhere(mut stream) => {
                within(INTER_SITE_STALL, stream.flush()).await?;
                let is_kept: bool = within(INTER_SITE_STALL, wire::read(&mut stream)).await?;
                is_kept.then_some(()).ok_or(io::ErrorKind::StorageFull.into())
            }
        }
    }
}

/// Caches a chunk beside the job, unless too many are waiting for the disks already. The task
/// says whether it has succeeded.
pub fn keep_later<F>(
    context: &Arc<Context>,
    put: Put,
    write: impl FnOnce(Sink) -> F + Send + 'static,
) -> Option<JoinHandle<bool>>
where
    F: Future<Output = io::Result<()>> + Send,
{
    let (cache, context) = (&context.cache, context.clone());
    let share = put.bytes.min(cache.backlog_bytes.into()) as u32;
    let Ok(share) = cache.backlog.clone().try_acquire_many_owned(share) else {
        tracing::debug!("the cache's disks are behind, and miss a chunk");
        return None;
    };
    Some(tokio::spawn(async move {
        let outcome = async { write(Sink::open(&context, put).await?).await }.await;
        drop(share);
        outcome.inspect_err(|error| tracing::debug!(%error, "a chunk is not cached")).is_ok()
    }))
}
