//! Makes a partial from parts that lie here or on other nodes of the site.

use std::{io, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use gridspan_daemon::calls;
use gridspan_io::{
    tasks::blocking,
    transfer::{TransferError, combine_fault, is_lateness},
};
use gridspan_model::{Extent, PartialId};
use gridspan_protocol::{
    call::Call,
    message::{CombineFault, Part},
};
use gridspan_storage::partial::Fetched;

use super::{Context, job::NodeJob, parts};

/// Enough to fill the node's link while some senders are slow to start.
const CONCURRENT_FETCHES: usize = 4;

pub async fn combine(
    context: Arc<Context>,
    job: io::Result<Arc<NodeJob>>,
    target: PartialId,
    parts: Vec<Part>,
) -> Result<Extent, CombineFault> {
    let job = job.map_err(disk_fault)?;
    let parts = stream::iter(parts).map(|part| obtain(&context, &job, part));
    let parts: Vec<_> = parts.buffered(CONCURRENT_FETCHES).try_collect().await?;
    let _permit = context.combines.acquire().await;
    blocking(move || job.partials.combine(target, parts)).await.map_err(combine_fault)
}

/// Fetches a part unless it lies here. It is checked as the combine reads it, and is never put
/// among this node's own partials.
async fn obtain(
    context: &Context,
    job: &Arc<NodeJob>,
    part: Part,
) -> Result<(PartialId, Option<Fetched>), CombineFault> {
    let Part { partial, from } = part;
    let Some(address) = from else {
        job.adopted(partial).await;
        return Ok((partial, None));
    };
    let fetch = async {
        let call = Call::Partial { job: job.id, partial };
        let stream = calls::call_node(&context.fabric, address, &call).await;
        parts::receive(&mut stream.map_err(TransferError::Source)?, job).await
    };
    match fetch.await {
        Ok(fetched) => Ok((partial, Some(fetched))),
        Err(TransferError::Sink(error)) => Err(disk_fault(error)),
        Err(TransferError::Source(error)) => {
            tracing::info!(job = %job.id, %partial, %address, %error, "cannot fetch a part");
            Err(match is_lateness(&error) {
                true => CombineFault::Late(partial),
                false => CombineFault::Unreadable(partial),
            })
        }
    }
}

fn disk_fault(error: io::Error) -> CombineFault {
    CombineFault::Disk(error.to_string())
}
