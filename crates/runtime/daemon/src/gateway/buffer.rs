//! The chunks that wait in this gateway's store for the site's nodes.

use std::sync::Arc;

use gridspan_blob::{Blob, Medium};
use gridspan_model::{blocks::Blocks, job::SiteFile};
use gridspan_protocol::call::Read;
use gridspan_scheduler::gateway::SourceFault;

use super::Context;
use crate::{get::Answer, reading::out_of_reach, transfer::STEP_BYTES};

/// One whole chunk, in memory if there is room there.
pub async fn receive(
    context: &Context,
    request: &Read,
    answer: &mut Answer,
) -> Result<Arc<Blob>, SourceFault> {
    let chunk = fill(context, &request.file, request.bytes(), answer).await?;
    if request.file.site != context.fabric.peer().site {
        context.metrics.imported_bytes.inc_by(request.bytes());
        let sent_bytes = request.bytes().saturating_sub(answer.saved_bytes());
        context.accounts.count_wide_area(request.access.user, sent_bytes);
    }
    Ok(chunk)
}

/// Takes so many bytes, which come from `file`, into the store.
pub async fn fill(
    context: &Context,
    file: &SiteFile,
    bytes: u64,
    answer: &mut Answer,
) -> Result<Arc<Blob>, SourceFault> {
    let me = context.fabric.peer();
    let no_room = |error| out_of_reach(file, format!("{me} has no room for it: {error}"));
    let blocks = Blocks::new(bytes, STEP_BYTES);
    let chunk = context.store.create(blocks, Medium::Any).await.map_err(no_room)?;
    for block in blocks.all() {
        let range = blocks.range(block);
        chunk.write(block, answer.take(range.end - range.start).await?).await.map_err(no_room)?;
    }
    Ok(chunk)
}
