//! Carries users' files to the replicas' blob store, and results back.

use std::{io, ops::Range};

use gridspan_blob::Reservation;
use gridspan_io::{
    tasks::{BackgroundDrop, blocking, in_place},
    transfer::{self, INTER_SITE_STALL, STEP_BYTES},
};
use gridspan_model::{
    Digest, Peer, Priority,
    job::{Blob, Work},
    status::Outcome,
};
use gridspan_protocol::{
    client_api::ApiError,
    request::{Request, Response},
};
use gridspan_store::blob_store;
use gridspan_transport::{heartbeat, wire};
use tempfile::NamedTempFile;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};

use super::{Context, no_result, relay, unavailable};

/// The file is spooled within the store's disk budget, and is refused before it is sent if there is
/// no room.
pub async fn upload(
    context: &Context,
    user: Peer,
    blob: Blob,
    client: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<()> {
    let room = find_room(context, blob.bytes);
    wire::write(client, &Some(room.as_ref().map(drop))).await?;
    let Ok(_room) = room else { return Ok(()) };
    let spool = BackgroundDrop::new(in_place(|| NamedTempFile::new_in(&context.data))?);
    transfer::receive_bytes(client, &mut spool.as_file(), blob.bytes, INTER_SITE_STALL).await?;
    let saving = async {
        save(context, blob, &spool).await?;
        super::ownership::vouch(context, user.user(), blob.digest).await;
        Ok::<_, ApiError>(())
    };
    heartbeat::answer(client, saving).await
}

fn find_room(context: &Context, bytes: u64) -> Result<Reservation, ApiError> {
    let (budget, me) = (&context.store.disk, context.fabric.peer());
    if bytes > budget.total_bytes() {
        return Err(ApiError::Invalid(format!(
            "a file of {bytes} bytes is too large to send through {me}, which has {} bytes of disk \
             for it: put it in a folder that the site exports",
            budget.total_bytes()
        )));
    }
    budget.reserve(bytes).map_err(|error| unavailable(format!("{me} has no room just now"), error))
}

async fn save(context: &Context, blob: Blob, spool: &NamedTempFile) -> Result<(), ApiError> {
    let failed = |error: io::Error| unavailable("the replicas did not take the job's files", error);
    let file = in_place(|| spool.reopen()).map_err(failed)?;
    let hash = move || Ok(Digest(blake3::Hasher::new().update_reader(file)?.finalize().into()));
    if blocking(hash).await.map_err(failed)? != blob.digest {
        return Err(ApiError::Invalid("a file changed while it was being sent".into()));
    }
    blob_store::save(&context.fabric, &context.voters(), blob, spool.path()).await.map_err(failed)
}

/// The job is named and not the blob, so that the scheduler decides whose result this is.
pub async fn download(
    context: &Context,
    user: Peer,
    job: String,
    bytes: Range<u64>,
    expected: Option<Blob>,
    client: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let result = heartbeat::during(client, result_of(context, user, job.clone())).await?;
    let result = result.and_then(|result| match expected.is_none_or(|it| it == result) {
        true => Ok(result),
        false => Err(ApiError::Invalid(format!(
            "job {job} has been removed, and another job has its id now"
        ))),
    });
    wire::write(client, &Some(result.as_ref().map(drop))).await?;
    let Ok(result) = result else { return Ok(()) };
    let bytes = bytes.start..bytes.end.min(result.bytes);
    let bytes = blob_store::load(&context.fabric, result, bytes, Priority::Urgent);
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
