//! Shows a user the work that the replicas hold of a job that has no result.

use std::{io, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use gridspan_model::{
    ChunkSet, InputDigest, PartialId, Peer, Priority,
    job::{Divisible, Work},
};
use gridspan_protocol::{
    call::{Call, UnfinishedJob},
    client_api::{ApiError, KeptWork, Preview},
    request::{Request, Response},
    thumbnail::{Grid, Subject},
};
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::{
    io::{AsyncReadExt, AsyncWrite, BufReader},
    time::{Instant, timeout},
};

use super::{Context, no_result, relay, unavailable};
use crate::{blob_store, calls, transfer::STEP_BYTES};

/// Once a majority has answered, each further replica gets this long, and as long again as the
/// majority took. One whose disk hangs would send heartbeats for ever.
const WAIT_FOR_MINORITY: Duration = Duration::from_secs(5);

type Inventory = Vec<(PartialId, InputDigest)>;

pub async fn kept_work(context: &Context, user: Peer, name: String) -> Result<KeptWork, ApiError> {
    let (job, ..) = look_up(context, user, &name).await?;
    let partials = inventories(context, &job).await?.into_iter().flat_map(|(_, partials)| partials);
    Ok(KeptWork { job: job.job, partials: partials.collect() })
}

pub async fn manifest(context: &Context, user: Peer, name: String) -> Result<Vec<u8>, ApiError> {
    let (_, work, _) = look_up(context, user, &name).await?;
    let (blob, mut manifest) = (work.survey.manifest.blob, Vec::new());
    let replicas: Vec<_> = context.fabric.config().replicas().collect();
    let mut source = blob_store::load(&context.fabric, &replicas, blob, 0, Priority::Urgent);
    let loaded = source.read_to_end(&mut manifest).await;
    loaded.map_err(|error| unavailable("the list of input files", error))?;
    Ok(manifest)
}

pub async fn preview(
    context: &Context,
    user: Peer,
    name: String,
    client: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let begun = heartbeat::during(client, begin_preview(context, user, name)).await?;
    wire::write(client, &Some(begun.as_ref().map(|(preview, _)| preview))).await?;
    let Ok((preview, replica)) = begun else { return Ok(()) };
    let bytes = replica.take(preview.result.bytes);
    tokio::io::copy_buf(&mut BufReader::with_capacity(STEP_BYTES as usize, bytes), client).await?;
    Ok(())
}

pub async fn thumbnail(
    context: &Context,
    user: Peer,
    name: String,
    grid: Grid,
) -> Result<Vec<u8>, ApiError> {
    let (subject, holders) = match find(context, user, name.clone()).await {
        Ok((job, work)) => (Subject::Unfinished(job.clone()), holders(context, &job, &work).await?),
        Err(_) => {
            let result = super::blob_store::result_of(context, user, name).await?;
            let replicas: Vec<_> = context.fabric.config().replicas().collect();
            (Subject::Saved(result), blob_store::nearest_first(&context.fabric, &replicas))
        }
    };
    let (call, mut answer) = (Call::Thumbnail(subject, grid), Ok(Vec::new()));
    for replica in holders {
        let asking = async {
            let stream = calls::call_member(&context.fabric, replica, Priority::Urgent, &call);
            heartbeat::listen_in_bulk(&mut stream.await?).await
        };
        answer = asking.await.unwrap_or_else(|error| Err(unavailable(replica, error)));
        if answer.is_ok() {
            break;
        }
    }
    answer
}

/// The replicas that hold the most chunks come first, and the nearest of those.
async fn holders(
    context: &Context,
    job: &UnfinishedJob,
    work: &Divisible,
) -> Result<Vec<Peer>, ApiError> {
    let (tree, mut holders) = (work.tree(), inventories(context, job).await?);
    holders.sort_by_cached_key(|(_, partials)| {
        let sound = partials.iter().filter(|&&(id, _)| tree.has(id));
        std::cmp::Reverse(sound.map(|&(id, _)| tree.span(id)).collect::<ChunkSet>().count())
    });
    Ok(holders.into_iter().map(|(replica, _)| replica).collect())
}

async fn begin_preview(
    context: &Context,
    user: Peer,
    name: String,
) -> Result<(Preview, Stream), ApiError> {
    let (job, work) = find(context, user, name).await?;
    let mut trouble = unavailable("the job's partials", "no replica answers");
    for replica in holders(context, &job, &work).await? {
        let asking = async {
            let (fabric, call) = (&context.fabric, Call::Preview(job.clone()));
            let mut stream = calls::call_member(fabric, replica, Priority::Urgent, &call).await?;
            let answer: Result<Preview, ApiError> = heartbeat::listen(&mut stream).await?;
            io::Result::Ok(answer.map(|preview| (preview, stream)))
        };
        match asking.await.unwrap_or_else(|error| Err(unavailable(replica, error))) {
            Err(passing @ ApiError::Unavailable(_)) => trouble = passing,
            settled => return settled,
        }
    }
    Err(trouble)
}

async fn find(
    context: &Context,
    user: Peer,
    name: String,
) -> Result<(UnfinishedJob, Arc<Divisible>), ApiError> {
    match look_up(context, user, &name).await? {
        (job, work, false) => Ok((job, work)),
        _ => Err(ApiError::Invalid(format!("job {name} has no unfinished work"))),
    }
}

/// The job is named, so that the scheduler decides whose partials these are. Also tells whether it
/// has a result.
pub async fn look_up(
    context: &Context,
    user: Peer,
    name: &str,
) -> Result<(UnfinishedJob, Arc<Divisible>, bool), ApiError> {
    let status = match relay::ask(context, user, Request::Status(name.into())).await {
        Response::Job(status) => status,
        other => return Err(no_result(other, name)),
    };
    let Work::Divisible(work) = &status.spec.work else {
        return Err(ApiError::Invalid(format!("job {name} has no unfinished work")));
    };
    let job = UnfinishedJob { job: status.job, chunks: work.chunks(), output: work.output.clone() };
    Ok((job, work.clone(), status.outcome.and_then(|outcome| outcome.result()).is_some()))
}

/// Nearest first. A majority of the voters must answer, since it has every partial that was salvaged.
async fn inventories(
    context: &Context,
    job: &UnfinishedJob,
) -> Result<Vec<(Peer, Inventory)>, ApiError> {
    let replicas: Vec<_> = context.fabric.config().replicas().collect();
    let ask = async |replica| {
        let (fabric, call) = (&context.fabric, Call::ListPartials(job.clone()));
        fabric.network().reachable.contains(&replica).then_some(())?;
        let mut stream =
            calls::call_member(fabric, replica, Priority::Interactive, &call).await.ok()?;
        Some((replica, heartbeat::listen_in_bulk(&mut stream).await.ok()?))
    };
    let voters = context.voters();
    let has_majority = |answers: &[(Peer, Inventory)]| {
        answers.iter().filter(|(replica, _)| voters.contains(replica)).count() > voters.len() / 2
    };
    let order = blob_store::nearest_first(&context.fabric, &replicas);
    let mut asking = FuturesUnordered::from_iter(order.iter().copied().map(ask));
    let (began, mut answers, mut wait) = (Instant::now(), Vec::new(), Duration::MAX);
    while let Ok(Some(answer)) = timeout(wait, asking.next()).await {
        answers.extend(answer);
        if has_majority(&answers) {
            wait = wait.min(WAIT_FOR_MINORITY + began.elapsed());
        }
    }
    answers.sort_by_key(|(replica, _)| order.iter().position(|it| it == replica));
    match has_majority(&answers) {
        true => Ok(answers),
        false => Err(unavailable("the job's partials", "too few replicas answer")),
    }
}
