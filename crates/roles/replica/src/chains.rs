//! While this replica leads, finishes the descriptions of jobs whose earlier jobs have ended.
//!
//! Nothing here is kept. A new leader finds the same jobs due, and begins again.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use gridspan_daemon::{calls, room};
use gridspan_model::{
    ChunkSet, JobId, Peer, Priority, Site,
    job::{
        Blob, Divisible, Division, Keeping, Made, Order, OrderedBy, Origin, Selection, Subset,
        Survey,
    },
};
use gridspan_protocol::{
    call::Call,
    chain::{ChainRequest, ChainStep},
    client_api::ApiError,
    request::{JobStatus, Request, Response},
};
use gridspan_storage::input::Asked;
use gridspan_store::{
    blob_store,
    held::{self, LOST_AFTER, Trouble},
};
use gridspan_transport::wire;
use tokio::{
    io::AsyncRead,
    time::{Instant, sleep},
};

use super::Context;

/// How soon a replica asks again if it does not lead, or if a job's input is out of reach.
const RETRY: Duration = Duration::from_millis(500);

/// Each may have a site read a whole result.
const JOBS_AT_ONCE: usize = 64;

/// Files that are smaller together fit anywhere, and a loop of short jobs must not wait for every gateway.
const WORTH_ASKING_BYTES: u64 = 8 << 20;

pub async fn describe_due_jobs(context: Arc<Context>) {
    let mut taken = BTreeSet::new();
    let mut tasks = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(job) = tasks.next() => drop(taken.remove(&job)),
            status = next_due(&context, taken.clone()), if taken.len() < JOBS_AT_ONCE => {
                taken.insert(status.job);
                tasks.push(settle(&context, status));
            }
        }
    }
}

async fn next_due(context: &Context, taken: BTreeSet<JobId>) -> Box<JobStatus> {
    loop {
        match ask(context, ChainRequest::NextDue(taken.clone())).await {
            Ok(Response::Job(status)) => return status,
            _ => sleep(RETRY).await,
        }
    }
}

/// Asks this replica itself, which refuses unless it leads.
async fn ask(context: &Context, request: ChainRequest) -> io::Result<Response> {
    let me = context.fabric.peer();
    let call =
        Call::Request { user: me, request: Request::Chain(request), history: <_>::default() };
    wire::read(&mut calls::call_member(&context.fabric, me, Priority::Interactive, &call).await?)
        .await
}

/// If the log does not take a step, the job is still due afterwards, and is taken up again.
async fn settle(context: &Context, status: Box<JobStatus>) -> JobId {
    let job = status.job;
    let work = status.spec.work.divisible().expect("only divisible jobs wait");
    let began = Instant::now();
    let steps = loop {
        match describe(context, status.spec.owner, Divisible::clone(work)).await {
            Ok(work) => break vec![ChainStep::Describe(job, Ok(Arc::new(work)))],
            Err(Trouble { error: ApiError::Invalid(why) | ApiError::Forbidden(why), .. }) => {
                break vec![ChainStep::Describe(job, Err(why))];
            }
            Err(_) if began.elapsed() < LOST_AFTER => sleep(RETRY).await,
            Err(Trouble { lost: Some((lost, site)), .. }) => {
                break vec![
                    ChainStep::Repair { lost, site, reader: Some(job) },
                    ChainStep::StartAgain(job),
                ];
            }
            Err(Trouble { error, lost: None }) => {
                tracing::warn!(%job, ?error, "a job's input cannot be divided");
                return job;
            }
        }
    };
    for step in steps {
        if !matches!(ask(context, ChainRequest::Take(step)).await, Ok(Response::Confirmed)) {
            break;
        }
    }
    job
}

/// The subset of a job's chunks whose outputs a site has lost.
async fn lost_chunks(
    context: &Context,
    whole: &Survey,
    keeping: &Keeping,
    site: Site,
) -> Result<Survey, ApiError> {
    let receipts = held::latest_receipts(&context.fabric, keeping, None).await?;
    // A job needs a chunk, so if the reader has named a site that has none, all are computed.
    let has_any = receipts.iter().any(|receipt| receipt.site == site);
    let lost = (0..).zip(receipts).filter(|(_, receipt)| receipt.site == site || !has_any);
    let lost = ChunkSet::from_iter(lost.map(|(chunk, _)| chunk..chunk + 1));
    let (listing, selection) = held::load_manifest(&context.fabric, &whole.manifest).await?;
    let summary = Survey::choosing(&listing, &selection, Some(&lost), Order::default());
    let Survey { stretches, manifest, sizes, .. } = saved(context, summary).await?;
    let mut survey = Survey { stretches, manifest, sizes, ..whole.clone() };
    survey.subset = Some(Subset::new(whole.numbers_of(&lost), whole.input_chunks()));
    Ok(survey)
}

/// The survey, once its manifest is on the replicas.
async fn saved(
    context: &Context,
    summary: Result<(Survey, Vec<u8>), String>,
) -> Result<Survey, ApiError> {
    let (survey, manifest) = summary.map_err(ApiError::Invalid)?;
    if let Some(blob) = survey.manifest.stored() {
        save(context, || &manifest[..], blob.bytes).await?;
    }
    Ok(survey)
}

async fn describe(
    context: &Context,
    owner: Peer,
    mut work: Divisible,
) -> Result<Divisible, Trouble> {
    if let Some(keeping) = &work.chain.keeping
        && let Some(repair) = &keeping.repair
    {
        work.survey = lost_chunks(context, work.whole_survey(), keeping, repair.lost_at).await?;
        work.costs = None;
    } else if let Some(Division { split, chosen, expected_chunks }) = work.chain.division.clone()
        && work.awaits_input()
    {
        let earlier = work.survey.earlier;
        let order = &work.survey.order;
        let needs_midpoints = order.by == OrderedBy::Midpoints;
        let listed =
            held::list(&context.fabric, owner.user(), &earlier, &split, false, needs_midpoints)
                .await?;
        let selection = Selection::of_held(split);
        let asked = Asked {
            selection: &selection,
            chosen: chosen.as_ref(),
            expected_chunks,
            earlier: &earlier,
            order,
        };
        let survey =
            saved(context, asked.admit(&listed.listing, &listed.keys, &listed.midpoints)).await?;
        work.survey = Survey { earlier, lineage: listed.lineage, ..survey };
        work.obey(&listed.rules).map_err(ApiError::Forbidden)?;
    }
    let mut cut_bytes = 0u64;
    for file in work.files.iter_mut().filter(|file| file.origin == Origin::Uploaded(Blob::STAND_IN))
    {
        let made = work.chain.files.get(&file.name).and_then(|earlier| earlier.made.clone());
        let Some(Made { blob, range, .. }) = made else { continue };
        let bytes = range.end.min(blob.bytes).saturating_sub(range.start);
        cut_bytes = cut_bytes.saturating_add(bytes);
        // One of several results has no digest of its own, by which sites could check and cache it.
        file.origin = Origin::Uploaded(match bytes == blob.bytes {
            true => blob,
            false => {
                save(
                    context,
                    || {
                        blob_store::load(
                            &context.fabric,
                            blob,
                            range.clone(),
                            gridspan_model::Priority::Normal,
                        )
                    },
                    bytes,
                )
                .await?
            }
        });
    }
    // Empty stand-ins were all that could be judged at the submission.
    if cut_bytes > WORTH_ASKING_BYTES
        && let Some(why) = room::lasting_objection(&context.fabric, &work).await
    {
        return Err(ApiError::Invalid(why).into());
    }
    work.chain.is_waiting = false;
    Ok(work)
}

/// Saves so many bytes on the replicas, as a client's upload would be. The log's disk may have no room
/// for them.
async fn save<R: AsyncRead + Unpin>(
    context: &Context,
    open: impl Fn() -> R,
    bytes: u64,
) -> Result<Blob, ApiError> {
    let replicas = Vec::from_iter(context.fabric.config().replicas());
    let saving = blob_store::save_from(&context.fabric, &replicas, open, bytes);
    saving.await.map_err(|error| ApiError::Unavailable(error.to_string()))
}
