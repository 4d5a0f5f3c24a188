//! Shows a user what their own jobs have made, as an input.

use std::time::Duration;

use gridspan_model::{
    Needs, Peer,
    export::Access,
    job::{ChunkLocation, Earlier, Keeping, SiteFile, Split},
};
use gridspan_protocol::{
    call::Read,
    chain::{COMPUTED_AGAIN, ChainRequest, ChainStep},
    client_api::{ApiError, Inspected},
    request::{JobStatus, Request, Response},
};
use gridspan_store::held::{self, LOST_AFTER, Trouble};
use tokio::time::{Instant, sleep};

use super::{Context, no_result, one_chunk, relay};
use crate::held::{HeldInputs, present_keeping, require_released};

const RETRY: Duration = Duration::from_millis(500);

pub async fn list(
    context: &Context,
    user: Peer,
    mut earlier: Vec<Earlier>,
    split: Split,
    hashes_chunks: bool,
    needs_midpoints: bool,
) -> Result<Inspected, ApiError> {
    require_own(context, user, &earlier).await?;
    for job in &mut earlier {
        if let Some(present) = present_keeping(context, user.user(), job).await?
            && let Some(named) = job.made.as_mut().and_then(|made| made.keeping.as_mut())
        {
            *named = Keeping { repair: named.repair.take(), ..present };
        }
    }
    let list = || {
        held::list(&context.fabric, user.user(), &earlier, &split, hashes_chunks, needs_midpoints)
    };
    unless_lost(context, user, &earlier, list).await
}

pub async fn file(
    context: &Context,
    user: Peer,
    earlier: Earlier,
    file: SiteFile,
) -> Result<one_chunk::Source<'_>, ApiError> {
    let needs = Needs { sites: [context.fabric.peer().site].into(), ..Needs::default() };
    let number =
        earlier.made.as_ref().filter(|_| earlier.is_intermediate()).map(|made| made.number);
    let earlier = [earlier];
    release(context, user, &earlier).await?;
    let chunk = ChunkLocation { range: 0..file.bytes, header_bytes: 0, file };
    let read = Read { chunk, access: Access::new(user.user(), &needs).into() };
    let inputs = HeldInputs::new(&earlier);
    let read = inputs.direct(&context.fabric, read).await.map_err(one_chunk::refusal)?;
    let lost = number.map(|number| (number, read.file.site));
    let open = || async {
        let opened = one_chunk::from_any_holder(context, &inputs, read.clone()).await;
        opened.map_err(|error| Trouble { error, lost })
    };
    unless_lost(context, user, &earlier, open).await
}

/// The one check before held bytes go to a user's machine: they are that user's own, and the exports
/// that they come from allow this site.
pub async fn release(context: &Context, user: Peer, all: &[Earlier]) -> Result<(), ApiError> {
    require_own(context, user, all).await?;
    let needs = Needs { sites: [context.fabric.peer().site].into(), ..Needs::default() };
    let access = Access::new(user.user(), &needs);
    for earlier in all {
        require_released(context, earlier, &access).await?;
    }
    Ok(())
}

async fn status_of(
    context: &Context,
    user: Peer,
    earlier: &Earlier,
) -> Result<Box<JobStatus>, ApiError> {
    match relay::ask(context, user, Request::Status(earlier.job.clone())).await {
        Response::Job(status) if status.spec.owner == user => Ok(status),
        Response::Job(_) | Response::NoSuchJob => Err(ApiError::Invalid(earlier.removed())),
        other => Err(no_result(other, &earlier.job)),
    }
}

/// Repeats the attempt for as long as a job would, and then has what it misses computed again.
async fn unless_lost<T, F: Future<Output = Result<T, Trouble>>>(
    context: &Context,
    user: Peer,
    all: &[Earlier],
    attempt: impl Fn() -> F,
) -> Result<T, ApiError> {
    let began = Instant::now();
    let (why, (lost, site)) = loop {
        match attempt().await {
            Err(Trouble { error: ApiError::Unavailable(why), lost: Some(lost) }) => {
                if began.elapsed() >= LOST_AFTER {
                    break (why, lost);
                }
            }
            outcome => return outcome.map_err(|trouble| trouble.error),
        }
        sleep(RETRY).await;
    };
    for earlier in all {
        // The client has written the number, which may be that of somebody else's job.
        if earlier.made.as_ref().is_some_and(|made| made.number == lost)
            && status_of(context, user, earlier).await?.job == lost
        {
            let step = ChainRequest::Take(ChainStep::Repair { lost, site, reader: None });
            relay::ask(context, context.fabric.peer(), Request::Chain(step)).await;
        }
    }
    Err(ApiError::Invalid(format!("{why}, {COMPUTED_AGAIN}")))
}

/// The client has written the digests, and a digest is no secret.
async fn require_own(context: &Context, user: Peer, all: &[Earlier]) -> Result<(), ApiError> {
    let results = all.iter().flat_map(|earlier| &earlier.made).map(|made| &made.blob);
    let repairs = all.iter().filter_map(|earlier| earlier.keeping()?.repair.as_ref());
    let digests = Vec::from_iter(
        results.chain(repairs.flat_map(|repair| &repair.receipts)).map(|blob| blob.digest),
    );
    match relay::ask(context, user, Request::MayName(digests)).await {
        Response::Confirmed => Ok(()),
        Response::Rejected(_) => Err(ApiError::Forbidden("that result is not yours".into())),
        Response::Unavailable { why, .. } => Err(ApiError::Unavailable(why)),
        _ => Err(ApiError::Unavailable("the scheduler did not answer".into())),
    }
}
