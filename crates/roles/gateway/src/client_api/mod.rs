//! What a gateway does for users. Any gateway will do, whether or not it leads its site.

mod blob_store;
mod held;
mod inspect;
mod listing_merge;
mod mpi;
mod one_chunk;
pub mod ownership;
pub mod room;
mod unfinished;
mod unseen;

use std::{fmt::Display, io};

use gridspan_io::transfer::{INTER_SITE_STALL, within};
use gridspan_model::{JobId, Peer, export::Access};
use gridspan_protocol::{
    call::Call,
    client_api::{ApiError, ApiRequest, Marks},
    gang::GangCall,
    reads::Present,
    request::Response,
};
use gridspan_transport::{heartbeat, wire};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

pub use self::inspect::here as inspect_here;
use super::{Context, base, relay};

/// Reads one question from `user`, and answers it. `parent` is the MPI job of a rank that asks.
pub async fn serve(
    context: &Context,
    user: Peer,
    parent: Option<JobId>,
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<()> {
    match within(INTER_SITE_STALL, wire::read(stream)).await? {
        ApiRequest::Scheduler(request) => {
            relay::serve(context, user, parent, request, stream).await
        }
        ApiRequest::Inspect(what) => {
            heartbeat::answer_in_bulk(stream, inspect::for_user(context, user, what)).await
        }
        ApiRequest::ListHeld { earlier, split, hashes_chunks, needs_midpoints } => {
            let listing = held::list(context, user, earlier, split, hashes_chunks, needs_midpoints);
            heartbeat::answer_in_bulk(stream, listing).await
        }
        ApiRequest::Held(earlier, file) => {
            one_chunk::send(held::file(context, user, *earlier, file), stream).await
        }
        ApiRequest::Stage { survey, needs } => {
            super::cache::stage(context, user, survey, needs, stream).await
        }
        ApiRequest::StageCopies { job } => {
            heartbeat::answer_in_bulk(stream, super::held::count_stage(context, user, job)).await
        }
        ApiRequest::Upload(blob) => blob_store::upload(context, user, blob, stream).await,
        ApiRequest::Step(site, part) => {
            return super::steps::forward(context, user, (site, part), stream).await;
        }
        ApiRequest::WasSent(blob) => {
            let was_sent = context.uploads.is_leased(user.user(), blob.digest);
            heartbeat::answer(stream, async { Ok::<_, ApiError>(was_sent) }).await
        }
        ApiRequest::Download { job, bytes, expected } => {
            blob_store::download(context, user, job, bytes, expected, stream).await
        }
        ApiRequest::Kept { job } => {
            heartbeat::answer_in_bulk(stream, unfinished::kept_work(context, user, job)).await
        }
        ApiRequest::ChunkLogs { job, chunk } => {
            heartbeat::answer_in_bulk(stream, one_chunk::logs(context, user, job, chunk)).await
        }
        ApiRequest::Attempts { job } => {
            heartbeat::answer_in_bulk(stream, one_chunk::attempts(context, user, job)).await
        }
        ApiRequest::Activity { job, elapsed } => {
            heartbeat::answer_in_bulk(stream, one_chunk::activity(context, user, job, elapsed))
                .await
        }
        ApiRequest::Chunk { job, chunk } => {
            one_chunk::send(one_chunk::input(context, user, job, chunk), stream).await
        }
        ApiRequest::File { job, name, range } => {
            one_chunk::send(one_chunk::file(context, user, job, name, range), stream).await
        }
        ApiRequest::Manifest { job, blob } => {
            heartbeat::answer_in_bulk(stream, unfinished::manifest(context, user, job, blob)).await
        }
        ApiRequest::Present(kernel, uses) => {
            let call = Call::Present(user, kernel, uses);
            let found = super::programs::ask_everywhere::<Present>(context, &call);
            heartbeat::answer_in_bulk(stream, async { Ok::<_, ApiError>(found.await) }).await
        }
        ApiRequest::ConfirmPins(exports, needs, pins) => {
            let confirming =
                super::view::confirm(context, Access::new(user.user(), &needs), exports, pins);
            heartbeat::answer_in_bulk(stream, confirming).await
        }
        ApiRequest::Thumbnail { job, grid, .. } => {
            heartbeat::answer_in_bulk(stream, unfinished::thumbnail(context, user, job, grid)).await
        }
        ApiRequest::Preview { job } => unfinished::preview(context, user, job, stream).await,
        ApiRequest::Outputs { job, skip } => mpi::outputs(context, user, job, skip, stream).await,
        ApiRequest::Printed { job, seen } => mpi::printed(context, user, job, seen, stream).await,
        ApiRequest::Changes { job, packs } => mpi::changes(context, user, job, packs, stream).await,
        ApiRequest::BlindHosts(marks, needs) => {
            heartbeat::answer_in_bulk(
                stream,
                mpi::blind_hosts(context, &Marks { user, ..marks }, &needs),
            )
            .await
        }
        ApiRequest::Exports => heartbeat::answer(stream, base::exports(context)).await,
        ApiRequest::ServeFolder(job) => base::attach(context, job, user, &mut *stream).await,
        ApiRequest::Console { gateway, gang, what } => {
            let call = Call::Gang(gang, GangCall::Console(user, what));
            return mpi::console(context, gateway, call, stream).await;
        }
    }?;
    stream.shutdown().await
}

fn unavailable(who: impl Display, error: impl Display) -> ApiError {
    ApiError::Unavailable(format!("{who}: {error}"))
}

/// What it means that the scheduler, asked for a job's result, answered with something else.
fn no_result(response: Response, job: &str) -> ApiError {
    match response {
        Response::Unavailable { why, .. } => ApiError::Unavailable(why),
        Response::Unknown => ApiError::Unavailable("the scheduler stopped answering".into()),
        _ => ApiError::Invalid(format!("you have no saved result with the id {job}")),
    }
}
