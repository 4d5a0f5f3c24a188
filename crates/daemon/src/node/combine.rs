//! Makes a partial from parts that lie here or on other nodes of the site.

use std::{fs::File, io, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use gridspan_model::{Extent, PartialId};
use gridspan_schedule::{
    call::Call,
    message::{CombineFault, Part},
};

use super::{Context, job::Job};
use crate::{
    calls,
    tasks::blocking,
    transfer::{self, Broken, NEAR_STALL, combine_fault},
};

/// Enough to fill the node's link while some senders are slow to start.
const CONCURRENT_FETCHES: usize = 4;

pub async fn combine(
    context: Arc<Context>,
    job: io::Result<Arc<Job>>,
    target: PartialId,
    parts: Vec<Part>,
) -> Result<Extent, CombineFault> {
    let job = job.map_err(disk_fault)?;
    let files = stream::iter(parts).map(|part| obtain(&context, &job, part));
    let files = files.buffered(CONCURRENT_FETCHES).try_collect().await?;
    let _turn = context.combines.acquire().await;
    blocking(move || job.partials.combine_files(target, files)).await.map_err(combine_fault)
}

/// A fetched part is checked as the combine reads it, and has no name to collide with.
async fn obtain(
    context: &Context,
    job: &Job,
    part: Part,
) -> Result<(PartialId, File), CombineFault> {
    let Part { partial, from } = part;
    let Some(address) = from else {
        return Ok((partial, job.partials.file(partial).map_err(combine_fault)?));
    };
    let mut file = tempfile::tempfile_in(job.folder.path()).map_err(disk_fault)?;
    let fetch = async {
        let call = Call::Partial { job: job.id, partial };
        let stream = calls::call_node(&context.fabric, address, &call).await;
        transfer::receive_file(&mut stream.map_err(Broken::Source)?, &mut file, NEAR_STALL).await
    };
    match fetch.await {
        Ok(()) => Ok((partial, file)),
        Err(Broken::Sink(error)) => Err(disk_fault(error)),
        Err(Broken::Source(error)) => {
            tracing::info!(job = %job.id, %partial, %address, %error, "cannot fetch a part");
            Err(CombineFault::Unreadable(partial))
        }
    }
}

fn disk_fault(error: io::Error) -> CombineFault {
    CombineFault::Disk(error.to_string())
}
