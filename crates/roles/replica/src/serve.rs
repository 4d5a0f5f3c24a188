//! The streams that others open to a replica.

use std::{
    io,
    sync::{Arc, atomic::Ordering},
};

use futures::FutureExt;
use gridspan_catalog::Ticket;
use gridspan_daemon::{activity, calls, health, vitals};
use gridspan_io::transfer::{INTER_SITE_STALL, within};
use gridspan_model::{Peer, Role};
use gridspan_protocol::{
    call::Call,
    get::{BlobName, Get},
    request::{Request, Response},
};
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
};

use super::{
    Context, Input, QUEUED_RESPONSES, blobs, messages, partials, stores, tiles, unfinished,
};

pub async fn answer(context: Arc<Context>, caller: Peer, mut stream: Stream) -> io::Result<()> {
    let call = calls::accept(&mut stream, caller, context.fabric.peer()).await?;
    answer_call(&context, caller, call, &mut stream).await
}

pub async fn answer_call(
    context: &Arc<Context>,
    caller: Peer,
    call: Call,
    stream: &mut Stream,
) -> io::Result<()> {
    let is_referred = stores::refer(context, &call, stream).await?;
    match call {
        _ if is_referred => {}
        Call::PlacePartial { job, bytes } => {
            let host = context.stores.placement(|placement| placement.place_partial(job, bytes));
            wire::write(stream, &host).await?
        }
        Call::Address => wire::write(stream, &context.fabric.local_address()).await?,
        Call::StoreSession => stores::hold(context, caller, stream).await?,
        Call::StoreRequests => stores::answer(context, stream).await?,
        Call::Request { user: user @ Peer { role: Role::User, .. }, history, .. }
            if history.lags_behind(context.fabric.credentials().history_of(user)) =>
        {
            let why = format!("{caller} has yet to hear all that is known of the keys of {user}");
            let refusal = Response::Unavailable { leader: None, why };
            within(INTER_SITE_STALL, wire::write(stream, &refusal)).await?
        }
        Call::Request { user, request, .. } => ask(context, caller, user, request, stream).await?,
        Call::Store { job, partial } => partials::take(context, job, partial, stream).await?,
        Call::Partial { job, partial } => partials::give(context, job, partial, stream).await?,
        Call::Slice { job, slice } => tiles::give_slice(context, job, slice, stream).await?,
        Call::Tile { job, tile, name } => {
            tiles::give_tile(context, job, tile, name, stream).await?
        }
        Call::ListPartials(job) => unfinished::inventory(context, job, stream).await?,
        Call::Preview(job) => unfinished::preview(context, job, stream).await?,
        Call::Thumbnail(subject, grid) => {
            unfinished::thumbnail(context, subject, grid, stream).await?
        }
        Call::Save { blob, lease } => blobs::take(context, blob, lease, stream).await?,
        Call::Get(Get { name: BlobName::Saved(blob), range, .. }) => {
            blobs::give(context, blob, range, stream).await?
        }
        Call::LargeMessage { bytes } => {
            messages::receive_large(context, caller, bytes, stream).await?
        }
        Call::Examine => return vitals::answer(stream, <_>::default()).await,
        Call::Activity(_, query) => {
            let load = activity::load(context.fabric.peer(), &query);
            heartbeat::answer_in_bulk(stream, async { load }).await?
        }
        Call::Health => {
            let (mut health, copies) = tokio::join!(
                health::of(&context.fabric, context.data.top()),
                super::copies::count(context)
            );
            health.copies = copies;
            health.serves = context.stores.served();
            health.waiting = context.waiting.borrow().clone();
            wire::write(stream, &health).await?
        }
        _ => return Err(io::ErrorKind::Unsupported.into()),
    }
    within(INTER_SITE_STALL, stream.shutdown()).await
}

async fn ask(
    context: &Context,
    caller: Peer,
    user: Peer,
    request: Request,
    stream: &mut Stream,
) -> io::Result<()> {
    // A gateway speaks for users, and nobody speaks for an operator.
    if user.role != Role::User && user != caller {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let ticket = Ticket(context.tickets.fetch_add(1, Ordering::Relaxed));
    let (responses, mut coming) = mpsc::channel(QUEUED_RESPONSES);
    let input = Input::Request { ticket, user, request, responses };
    context.inputs.send(input).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
    let mut has_responded = false;
    while let Some(response) = coming.recv().await {
        // The caller asks for each further report of progress with a byte. On a thin link they would
        // otherwise pile up, and the job's end would be heard of minutes late.
        let is_progress = matches!(&response, Response::Job(job) if job.outcome.is_none());
        if is_progress && has_responded && stream.read_u8().now_or_never().transpose()?.is_none() {
            continue;
        }
        has_responded = true;
        within(INTER_SITE_STALL, wire::write(stream, &response)).await?;
    }
    Ok(())
}
