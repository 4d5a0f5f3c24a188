//! Shows a user the work that the replicas hold of a job that has no result.

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use gridspan_daemon::calls;
use gridspan_io::transfer::STEP_BYTES;
use gridspan_model::{
    ChunkSet, Peer, Priority,
    job::{Blob, Divisible, Work},
};
use gridspan_protocol::{
    call::{Call, UnfinishedJob},
    client_api::{ApiError, KeptWork, PartialList, Preview},
    request::{JobStatus, Request, Response},
    thumbnail::{self, Grid, Subject},
};
use gridspan_store::blob_store;
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::{
    io::{AsyncReadExt, AsyncWrite, BufReader},
    time::{Instant, timeout},
};

use super::{Context, no_result, relay, unavailable};

/// Once a majority has answered, each further replica gets this long, and as long again as the
/// majority took. One whose disk hangs would send heartbeats for ever.
const WAIT_FOR_MINORITY: Duration = Duration::from_secs(5);

/// To resume a job gives up the work that is not listed. So that is refused while saved work may only
/// be out of reach. A job that is done keeps its partials merely to spare the next one some work.
pub async fn kept_work(context: &Context, user: Peer, name: String) -> Result<KeptWork, ApiError> {
    let status = status_of(context, user, &name).await?;
    let (job, work, has_result) = describe(&status)?;
    let lists = inventories(context, &job).await?;
    let lists = || lists.iter().map(|(_, list)| list);
    let found = lists().fold(ChunkSet::default(), |all, list| all.with(&chunks_in(list, &work)));
    if let Some(host) = lists().flat_map(|list| &list.absent_hosts).next()
        && !has_result
        && found.count() < status.job_record.progress.saved
    {
        return Err(ApiError::Unavailable(format!(
            "some of the saved work of job {name} may be on {host}, which is out of touch. Try again \
             once that is back or dismissed, or submit the job anew to compute all of it again"
        )));
    }
    let partials = lists().flat_map(|list| &list.partials).copied().collect();
    Ok(KeptWork { job: job.job, partials })
}

fn chunks_in(list: &PartialList, work: &Divisible) -> ChunkSet {
    let tree = work.tree();
    let sound = list.partials.iter().filter(|&&(id, _)| tree.has(id));
    sound.map(|&(id, _)| tree.span(id)).collect()
}

pub async fn manifest(
    context: &Context,
    user: Peer,
    name: String,
    blob: Blob,
) -> Result<Vec<u8>, ApiError> {
    let status = status_of(context, user, &name).await?;
    let (_, work, _) = describe(&status)?;
    let own = [&work.survey.manifest, &work.whole_survey().manifest];
    if !status.removed_sources.inputs.iter().chain(own).any(|manifest| manifest.blob == blob) {
        return Err(ApiError::Invalid(format!("job {name} has another input now")));
    }
    let mut manifest = Vec::new();
    let mut source = blob_store::load(&context.fabric, blob, 0..blob.bytes, Priority::Urgent);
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
    if let Ok((job, work)) = find(context, user, name.clone()).await {
        return unfinished_thumbnail(context, &job, &work, grid).await;
    }
    let subject = Subject::Saved(super::blob_store::result_of(context, user, name).await?);
    let replicas: Vec<_> = context.fabric.config().replicas().collect();
    let mut answer = Ok(Vec::new());
    for replica in blob_store::nearest_first(&context.fabric, &replicas) {
        answer = ask_for_thumbnail(context, replica, subject.clone(), grid).await;
        if answer.is_ok() {
            break;
        }
    }
    answer
}

/// A partial lies on one replica only. So each shows the chunks that those before it lack.
async fn unfinished_thumbnail(
    context: &Context,
    job: &UnfinishedJob,
    work: &Divisible,
    grid: Grid,
) -> Result<Vec<u8>, ApiError> {
    let sections = work.output.sections().filter(|sections| grid.first_byte < sections.bytes());
    let section = sections.as_ref().map(|sections| sections.at(sections.cell_at(grid.first_byte)));
    let section = section.filter(|section| section.cell.bytes() == u64::from(grid.cell_bytes));
    let mut lists = inventories(context, job).await?;
    lists.sort_by_cached_key(|(_, list)| std::cmp::Reverse(chunks_in(list, work).count()));
    let mut shown = ChunkSet::default();
    let mut sum: Result<Vec<u8>, _> = Err(unavailable("the job's partials", "no replica answers"));
    for (replica, mut list) in lists {
        let tree = work.tree();
        list.partials.retain(|&(id, _)| tree.has(id) && !shown.touches(&tree.span(id)));
        if sum.is_ok() && (list.partials.is_empty() || section.is_none()) {
            continue;
        }
        let subject = Subject::Unfinished(job.clone(), shown.clone());
        let answer = ask_for_thumbnail(context, replica, subject, grid).await;
        if answer.is_ok() {
            shown = shown.with(&chunks_in(&list, work));
        }
        match (&mut sum, answer, section) {
            (Ok(sum), Ok(more), Some(section)) => thumbnail::add(section, sum, &more),
            (Ok(_), ..) => {}
            (Err(_), answer, _) => sum = answer,
        }
    }
    sum
}

async fn ask_for_thumbnail(
    context: &Context,
    replica: Peer,
    subject: Subject,
    grid: Grid,
) -> Result<Vec<u8>, ApiError> {
    let call = Call::Thumbnail(subject, grid);
    let asking = async {
        let stream = calls::call_member(&context.fabric, replica, Priority::Urgent, &call);
        heartbeat::listen_in_bulk(&mut stream.await?).await
    };
    asking.await.unwrap_or_else(|error| Err(unavailable(replica, error)))
}

/// Each replica with the count of the chunks that it lists. Those with the most come first, and the
/// nearest of those.
async fn holders(
    context: &Context,
    job: &UnfinishedJob,
    work: &Divisible,
) -> Result<Vec<(Peer, u64)>, ApiError> {
    let lists = inventories(context, job).await?.into_iter();
    let mut holders =
        Vec::from_iter(lists.map(|(replica, list)| (replica, chunks_in(&list, work).count())));
    holders.sort_by_key(|&(_, chunks)| std::cmp::Reverse(chunks));
    Ok(holders)
}

/// A replica lists its partials unread, and leaves the damaged ones out of its preview. So the next
/// is asked too, for as long as one has listed more than the best preview has.
async fn begin_preview(
    context: &Context,
    user: Peer,
    name: String,
) -> Result<(Preview, Stream), ApiError> {
    let (job, work) = find(context, user, name).await?;
    let mut trouble = unavailable("the job's partials", "no replica answers");
    let mut untried = VecDeque::from(holders(context, &job, &work).await?);
    while let Some((replica, listed)) = untried.pop_front() {
        let asking = async {
            let (fabric, call) = (&context.fabric, Call::Preview(job.clone()));
            let mut stream = calls::call_member(fabric, replica, Priority::Urgent, &call).await?;
            let answer: Result<Preview, ApiError> = heartbeat::listen(&mut stream).await?;
            io::Result::Ok(answer.map(|preview| (preview, stream)))
        };
        match asking.await.unwrap_or_else(|error| Err(unavailable(replica, error))) {
            Err(passing @ ApiError::Unavailable(_)) => trouble = passing,
            Err(settled) => return Err(settled),
            Ok((preview, stream)) => {
                let shown = job.chunks.saturating_sub(preview.missing.count());
                let better = untried.partition_point(|&(_, chunks)| chunks > shown);
                if shown >= listed || better == 0 {
                    return Ok((preview, stream));
                }
                untried.insert(better, (replica, shown));
            }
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
        (_, work, _) if work.awaits_input() => Err(ApiError::Invalid(format!(
            "job {name} has no chunks until {} has ended and been divided",
            work.survey.earlier[0]
        ))),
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
    describe(&*status_of(context, user, name).await?)
}

pub async fn status_of(
    context: &Context,
    user: Peer,
    name: &str,
) -> Result<Box<JobStatus>, ApiError> {
    match relay::ask(context, user, Request::Status(name.into())).await {
        Response::Job(status) => Ok(status),
        other => Err(no_result(other, name)),
    }
}

fn describe(status: &JobStatus) -> Result<(UnfinishedJob, Arc<Divisible>, bool), ApiError> {
    let name = &status.spec.name;
    let Work::Divisible(work) = &status.spec.work else {
        return Err(ApiError::Invalid(format!("job {name} has no unfinished work")));
    };
    let job = UnfinishedJob { job: status.job, chunks: work.chunks(), output: work.output.clone() };
    Ok((job, work.clone(), status.outcome.as_ref().and_then(|outcome| outcome.result()).is_some()))
}

/// Nearest first. A majority of the voters must answer, since it has every partial that was salvaged.
async fn inventories(
    context: &Context,
    job: &UnfinishedJob,
) -> Result<Vec<(Peer, PartialList)>, ApiError> {
    let replicas: Vec<_> = context.fabric.config().replicas().collect();
    let ask = async |replica| {
        let (fabric, call) = (&context.fabric, Call::ListPartials(job.clone()));
        fabric.network().reachable.contains(&replica).then_some(())?;
        let mut stream =
            calls::call_member(fabric, replica, Priority::Interactive, &call).await.ok()?;
        Some((replica, heartbeat::listen_in_bulk(&mut stream).await.ok()?))
    };
    let voters = context.voters();
    let has_majority = |answers: &[(Peer, PartialList)]| {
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
