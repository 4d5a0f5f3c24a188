//! Makes a partial from parts that lie here or on other nodes of the site.

use std::{io, sync::Arc};

use futures::{StreamExt, stream};
use gridspan_model::{Extent, PartialId};
use gridspan_protocol::message::{CombineFault, Part};
use gridspan_storage::partial::{Fetched, Obtained};
use tokio_util::task::AbortOnDropHandle;

use super::{Context, job::NodeJob, parts};
use crate::{get::partial::Failure, tasks::blocking, transfer::combine_fault};

/// Enough to fill the node's link while some senders are slow to start.
const CONCURRENT_FETCHES: usize = 4;

pub async fn combine(
    context: Arc<Context>,
    job: io::Result<Arc<NodeJob>>,
    target: PartialId,
    parts: Vec<Part>,
) -> Result<Extent, CombineFault> {
    let job = job.map_err(|error| CombineFault::Disk(error.to_string()))?;
    let mut obtained = Vec::from_iter(parts.iter().map(|_| None));
    // The lowest parts come first, and are combined while the others are on their way.
    let mut parts = Vec::from_iter(parts.into_iter().enumerate());
    parts.sort_by_key(|(_, part)| part.partial.level);
    let fetch = |(place, part)| {
        let (context, job) = (context.clone(), job.clone());
        let fetching = async move { obtain(&context, &job, part).await.map(|it| (place, it)) };
        AbortOnDropHandle::new(tokio::spawn(fetching))
    };
    let mut arrivals = stream::iter(parts).map(fetch).buffered(CONCURRENT_FETCHES);
    while let Some(arrival) = arrivals.next().await {
        let (place, part) = arrival.map_err(|error| CombineFault::Disk(error.to_string()))??;
        let is_in_memory = matches!(part, (_, Some(Fetched::Memory(_))));
        obtained[place] = Some(part);
        if is_in_memory && obtained.len() > 2 {
            let (job, _permit) = (job.clone(), context.combines.acquire().await);
            obtained = blocking(move || job.partials.absorb_siblings(obtained)).await;
        }
    }
    drop(arrivals);
    let (parts, _permit) =
        (obtained.into_iter().flatten().collect(), context.combines.acquire().await);
    blocking(move || job.partials.combine(target, parts)).await.map_err(combine_fault)
}

/// Fetches a part unless it lies here. It is checked as the combine reads it, and is never put
/// among this node's own partials.
async fn obtain(
    context: &Context,
    job: &Arc<NodeJob>,
    part: Part,
) -> Result<Obtained, CombineFault> {
    let Part { partial, from } = part;
    let Some(address) = from else {
        job.adopted(partial).await;
        return Ok((partial, None));
    };
    match parts::fetch(context, job, partial, address).await {
        Ok(fetched) => Ok((partial, Some(fetched))),
        Err(Failure::Here(error)) => Err(combine_fault(error)),
        Err(Failure::Transfer(error)) => {
            tracing::info!(job = %job.id, %partial, %address, %error, "cannot fetch a part");
            Err(CombineFault::Unreadable(partial))
        }
    }
}
