//! Carries users' files to the replicas' blob store, and results back.

use std::{io, ops::Range, sync::Arc};

use gridspan_blob::{Blob as StoredBlob, Medium};
use gridspan_model::{
    Digest, Peer, Priority,
    blocks::{Block, Blocks},
    job::{Blob, Work},
    status::Outcome,
};
use gridspan_protocol::{
    client_api::ApiError,
    request::{Request, Response},
};
use gridspan_scheduler::replica::scrubber::UPLOAD_LEASE;
use gridspan_transport::{heartbeat, wire};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, BufReader};

use super::{Context, no_result, relay, unavailable};
use crate::{
    blob_store,
    transfer::{INTER_SITE_STALL, STEP_BYTES, within},
};

/// The file waits in the store, and is refused before it is sent if there is no room.
pub async fn upload(
    context: &Context,
    blob: Blob,
    client: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<()> {
    let blocks = Blocks::new(blob.bytes, STEP_BYTES);
    let room = find_room(context, blocks).await;
    wire::write(client, &Some(room.as_ref().map(drop))).await?;
    let Ok(copy) = room else { return Ok(()) };
    let mut hasher = Box::new(blake3::Hasher::new());
    for block in blocks.all() {
        let mut bytes = vec![0; blocks.range(block).count()];
        within(INTER_SITE_STALL, client.read_exact(&mut bytes)).await?;
        hasher.update(&bytes);
        copy.write(block, bytes.into()).await?;
    }
    let saving = async {
        if Digest(hasher.finalize().into()) != blob.digest {
            return Err(ApiError::Invalid("a file changed while it was being sent".into()));
        }
        let read = |step: Range<u64>| copy.read((step.start / STEP_BYTES) as Block);
        let saved = blob_store::save(&context.fabric, blob, UPLOAD_LEASE, read).await;
        saved.map_err(|error| unavailable("the replicas did not take the job's files", error))
    };
    heartbeat::answer(client, saving).await
}

async fn find_room(context: &Context, blocks: Blocks) -> Result<Arc<StoredBlob>, ApiError> {
    let (bytes, most_bytes) = (blocks.bytes(), context.store.disk.total_bytes);
    let me = context.fabric.peer();
    if bytes > most_bytes {
        return Err(ApiError::Invalid(format!(
            "a file of {bytes} bytes is too large to send through {me}, which has {most_bytes} bytes \
             of disk for it: put it in a folder that the site exports"
        )));
    }
    let room = context.store.create(blocks, Medium::Any).await;
    room.map_err(|error| unavailable(format!("{me} has no room just now"), error))
}

/// The job is named and not the blob, so that the scheduler decides whose result this is.
pub async fn download(
    context: &Context,
    user: Peer,
    job: String,
    offset: u64,
    client: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let result = heartbeat::during(client, result_of(context, user, job)).await?;
    wire::write(client, &Some(result.as_ref().map(drop))).await?;
    let Ok(result) = result else { return Ok(()) };
    let replicas: Vec<_> = context.fabric.config().replicas().collect();
    let offset = offset.min(result.bytes);
    let bytes = blob_store::load(&context.fabric, &replicas, result, offset, Priority::Urgent);
    tokio::io::copy_buf(&mut BufReader::with_capacity(STEP_BYTES as usize, bytes), client).await?;
    Ok(())
}

pub async fn result_of(context: &Context, user: Peer, job: String) -> Result<Blob, ApiError> {
    match relay::ask(context, user, Request::Status(job.clone())).await {
        Response::Job(status) if matches!(status.spec.work, Work::Mpi(_)) => {
            Err(ApiError::Invalid(format!("the result of job {job} is a folder, not one file")))
        }
        Response::Job(status)
            if let Some(result) = status.outcome.as_ref().and_then(Outcome::result) =>
        {
            Ok(result)
        }
        other => Err(no_result(other, &job)),
    }
}
