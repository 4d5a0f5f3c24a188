//! The chunks that wait in this gateway's store for the site's nodes.

use std::{fmt::Display, sync::Arc};

use gridspan_blob::{Blob, Medium};
use gridspan_catalog::files::WholeFiles;
use gridspan_daemon::get::Answer;
use gridspan_inputs::reading::out_of_reach;
use gridspan_io::transfer::STEP_BYTES;
use gridspan_model::{
    Peer,
    blocks::Blocks,
    job::{Divisible, SiteFile},
};
use gridspan_protocol::call::Read;
use gridspan_site::gateway::SourceFault;

use super::{Context, client_api::room};

/// Fails if so many bytes of `what` fit neither this gateway, beside the files of the job that it leads
/// here, nor any of the `others`, even if they held nothing else.
pub async fn require_room_somewhere(
    context: &Context,
    (work, others): (Option<&Divisible>, &[Peer]),
    bytes: u64,
    what: impl Display,
) -> Result<(), SourceFault> {
    let site = context.fabric.peer().site;
    let memory_bytes = context.store.memory.total_bytes();
    let on_disk = bytes.saturating_sub(memory_bytes);
    let file_bytes = work.map_or(0, |work| WholeFiles::at(site, work).bytes());
    if on_disk <= context.store.disk.total_bytes().saturating_sub(file_bytes) {
        return Ok(());
    }
    let own_bytes = room::greatest_budget(context).await.saturating_sub(file_bytes);
    let disk_bytes = own_bytes.max(room::greatest_budget_of(context, others).await);
    if on_disk <= disk_bytes {
        return Ok(());
    }
    Err(SourceFault::TooLarge(format!(
        "{bytes} bytes of {what} would pass through a gateway of {site}, which has room for no more than {} beside \
         the job's files. Use smaller chunks, or have its operator give the gateways a larger disk or `disk_mib`",
        memory_bytes + disk_bytes
    )))
}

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
    let chunk =
        context.store.create(Blocks::new(bytes, STEP_BYTES), Medium::Any).await.map_err(no_room)?;
    answer.fill(&chunk, |_| {}).await?.map_err(no_room)?;
    Ok(chunk)
}
