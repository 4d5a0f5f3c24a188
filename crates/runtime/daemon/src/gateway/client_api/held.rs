//! Shows a user what their own jobs have made, as an input.

use gridspan_model::{
    Needs, Peer,
    export::Access,
    job::{ChunkLocation, Earlier, SiteFile, Split},
};
use gridspan_protocol::{
    call::Read,
    client_api::{ApiError, Inspected},
    request::{Request, Response},
};

use super::{Context, one_chunk, relay};
use crate::{gateway::held::HeldInputs, held};

pub async fn list(
    context: &Context,
    user: Peer,
    earlier: Vec<Earlier>,
    split: Split,
    hashes_chunks: bool,
) -> Result<Inspected, ApiError> {
    require_own(context, user, &earlier).await?;
    held::list(&context.fabric, user.user(), &earlier, &split, hashes_chunks)
        .await
        .map_err(|trouble| trouble.error)
}

pub async fn file(
    context: &Context,
    user: Peer,
    earlier: Earlier,
    file: SiteFile,
) -> Result<one_chunk::Source<'_>, ApiError> {
    let mut needs = Needs { sites: [context.fabric.peer().site].into(), ..Needs::default() };
    if let Some(keeping) = earlier.keeping() {
        keeping.rules.confine(&mut needs).map_err(ApiError::Forbidden)?;
    }
    let earlier = [earlier];
    require_own(context, user, &earlier).await?;
    let chunk = ChunkLocation { range: 0..file.bytes, header_bytes: 0, file };
    let read = Read { chunk, access: Access::new(user.user(), &needs).into() };
    one_chunk::from_any_holder(context, &HeldInputs::new(&earlier), read).await
}

/// The client has written the digests, and a digest is no secret.
async fn require_own(context: &Context, user: Peer, all: &[Earlier]) -> Result<(), ApiError> {
    let digests = all.iter().flat_map(|earlier| &earlier.made).map(|made| made.blob.digest);
    match relay::ask(context, user, Request::MayName(digests.collect())).await {
        Response::Confirmed => Ok(()),
        Response::Rejected(_) => Err(ApiError::Forbidden("that result is not yours".into())),
        Response::Unavailable { why, .. } => Err(ApiError::Unavailable(why)),
        _ => Err(ApiError::Unavailable("the scheduler did not answer".into())),
    }
}
