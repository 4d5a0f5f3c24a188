//! The streams that others open to a replica.

use std::{
    io,
    sync::{Arc, atomic::Ordering},
};

use gridspan_model::{Peer, Role};
use gridspan_protocol::{
    call::Call,
    get::{BlobName, Get},
    request::Request,
};
use gridspan_scheduler::replica::Ticket;

use gridspan_transport::{Stream, wire};
use tokio::{io::AsyncWriteExt, sync::mpsc};

use super::{Context, Input, QUEUED_RESPONSES, blobs, messages, partials, unfinished};
use crate::{
    calls, health,
    transfer::{INTER_SITE_STALL, within},
    vitals,
};

pub async fn answer(context: Arc<Context>, caller: Peer, mut stream: Stream) -> io::Result<()> {
    let call = calls::accept(&mut stream, caller, context.fabric.peer()).await?;
    if let Call::Store { job, partial } = call {
        return partials::take(&context, job, partial, stream).await;
    }
    let (context, stream) = (&*context, &mut stream);
    match call {
        Call::Request { user, request } => ask(context, caller, user, request, stream).await?,
        Call::Get(Get { name: BlobName::Partial { job, partial }, .. }) => {
            partials::give(context, job, partial, stream).await?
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
        Call::Health => {
            let mut health = health::of(&context.fabric, &context.data).await;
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
    while let Some(response) = coming.recv().await {
        within(INTER_SITE_STALL, wire::write(stream, &response)).await?;
    }
    Ok(())
}
