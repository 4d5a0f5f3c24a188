//! Shows a user one chunk of their job: what it printed, and all that its kernel is given.

use std::{collections::BTreeMap, io, ops::Range, path::PathBuf, sync::Arc, time::Duration};

use gridspan_daemon::get::Answer;
use gridspan_io::transfer::STEP_BYTES;
use gridspan_model::{
    Chunk, Peer, Priority, Route,
    export::{Access, OnTouch},
    job::{Blob, ChunkLocation, Divisible, Origin},
};
use gridspan_protocol::{
    activity::{Activity, Query},
    call::{ChunkLogs, Read},
    client_api::ApiError,
    request::{Request, Response},
    usage::Attempts,
};
use gridspan_site::gateway::SourceFault;
use gridspan_store::{blob_store, held::Place};
use gridspan_transport::{Fabric, heartbeat, wire};
use tokio::io::{AsyncWrite, AsyncWriteExt, BufReader};

use super::{Context, held::release, unavailable, unfinished::status_of};
use crate::{
    accounts::queries, chunk_logs, held::HeldInputs, manifest::ManifestReader, peers::gateway_of,
    relay,
};

/// Bytes that the user may have.
pub enum Source<'a> {
    Exported(PathBuf, Box<Answer>),
    Uploaded(&'a Fabric, Blob, Range<u64>),
}

pub async fn logs(
    context: &Context,
    user: Peer,
    name: String,
    chunk: Chunk,
) -> Result<ChunkLogs, ApiError> {
    let status = status_of(context, user, &name).await?;
    // Those from before it began are other jobs, whose chunks may have other numbers.
    let repaired = status.forerunners.iter().copied().filter(|&job| job >= status.began_as);
    Ok(chunk_logs::everywhere(context, &Vec::from_iter(repaired.chain([status.job])), chunk).await)
}

pub async fn attempts(context: &Context, user: Peer, name: String) -> Result<Attempts, ApiError> {
    match relay::ask(context, user, Request::Status(name.clone())).await {
        Response::Job(status) => {
            let numbers = status.forerunners.iter().copied().chain([status.job]).collect();
            Ok(queries::attempts(context, numbers).await)
        }
        other => Err(super::no_result(other, &name)),
    }
}

pub async fn activity(
    context: &Context,
    user: Peer,
    name: String,
    elapsed: Duration,
) -> Result<Activity, ApiError> {
    match relay::ask(context, user, Request::Status(name.clone())).await {
        Response::Job(status) => {
            let start = status.spec.submitted_at;
            let query = Query { job: status.job, period: start..start.saturating_add(elapsed) };
            Ok(crate::activity::everywhere(context, query).await)
        }
        other => Err(super::no_result(other, &name)),
    }
}

pub async fn input(
    context: &Context,
    user: Peer,
    job: String,
    chunk: Chunk,
) -> Result<Source<'_>, ApiError> {
    let work = finished_work(context, user, &job).await?;
    let manifest = ManifestReader::new(&work.survey, access(context, user, &work));
    let read = manifest.locate(&context.fabric, chunk).await.map_err(refusal)?;
    if let Some(earlier) = work.survey.earlier.get(Place::of_stamp(read.file.stamp).earlier) {
        release(context, user, std::slice::from_ref(earlier)).await?;
    }
    from_any_holder(context, &manifest.held, read).await
}

pub async fn file(
    context: &Context,
    user: Peer,
    job: String,
    name: String,
    range: Range<u64>,
) -> Result<Source<'_>, ApiError> {
    let work = finished_work(context, user, &job).await?;
    let fits = |bytes| range.start <= range.end && range.end <= bytes;
    match work.files.iter().find(|file| file.name == name).map(|file| file.origin.clone()) {
        Some(Origin::Uploaded(blob)) if fits(blob.bytes) => {
            Ok(Source::Uploaded(&context.fabric, blob, range))
        }
        Some(Origin::Exported(file)) if fits(file.bytes) => {
            let chunk = ChunkLocation { file, header_bytes: 0, range };
            export(context, Read { chunk, access: access(context, user, &work).into() }).await
        }
        _ => Err(ApiError::Invalid(format!("job {job} has no such part of a file `{name}`"))),
    }
}

/// The user's own job, once nothing in it is a stand-in. A colleague may read a job's result, but not
/// what has gone into it.
async fn finished_work(
    context: &Context,
    user: Peer,
    job: &str,
) -> Result<Arc<Divisible>, ApiError> {
    let status = match relay::ask(context, user, Request::Status(job.into())).await {
        Response::Job(status) => status,
        other => return Err(super::no_result(other, job)),
    };
    let why = match status.spec.work.divisible() {
        _ if status.spec.owner != user => "is shared with you only for reading its result",
        None => "is an MPI program, and has no chunks",
        Some(work) if work.chain.is_waiting => {
            "has no chunks until the jobs that it reads have ended"
        }
        Some(work) => return Ok(work.clone()),
    };
    Err(ApiError::Invalid(format!("job {job} {why}")))
}

/// The user's machine counts as one of this site. No result is made from what it reads, so a file
/// that has only been touched will do.
fn access(context: &Context, user: Peer, work: &Divisible) -> Access {
    let sites = [context.fabric.peer().site].into();
    Access { sites, on_touch: OnTouch::Read, ..Access::new(user.user(), &work.needs) }
}

/// Asks each of the sites that should have the bytes, once.
pub async fn from_any_holder<'a>(
    context: &'a Context,
    held: &HeldInputs,
    read: Read,
) -> Result<Source<'a>, ApiError> {
    let mut refusals = BTreeMap::new();
    loop {
        let read = held.direct(&context.fabric, read.clone()).await.map_err(refusal)?;
        let site = read.file.site;
        if let Some(refusal) = refusals.remove(&site) {
            return Err(refusal);
        }
        match export(context, read).await {
            Err(refusal @ ApiError::Unavailable(_)) => refusals.insert(site, refusal),
            outcome => return outcome,
        };
        held.note_failure(site);
    }
}

async fn export(context: &Context, read: Read) -> Result<Source<'_>, ApiError> {
    let (site, path) = (read.file.site, read.file.path.clone());
    let place = format!("{site}:{}", path.display());
    let from =
        gateway_of(context, site).ok_or_else(|| unavailable(&place, "it is out of reach"))?;
    let stream = context.fabric.open(from, Priority::Urgent, read.access.route(Route::Any));
    let is_exported = read.access.held.is_none();
    let answer = Answer::ask(stream, read.into()).await.map_err(refusal)?;
    if is_exported
        && site != context.fabric.peer().site
        && !answer.terms().is_some_and(|terms| terms.may_keep)
    {
        return Err(ApiError::Forbidden(format!(
            "{place}: its export allows no copy at another site"
        )));
    }
    Ok(Source::Exported(path, Box::new(answer)))
}

pub fn refusal(fault: SourceFault) -> ApiError {
    match fault {
        SourceFault::Fatal(why) => ApiError::Forbidden(why),
        other => ApiError::Unavailable(io::Error::from(other).to_string()),
    }
}

pub async fn send(
    opening: impl Future<Output = Result<Source<'_>, ApiError>>,
    client: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let opened = heartbeat::during(client, opening).await?;
    let head = opened.as_ref().map(|source| match source {
        Source::Exported(path, answer) => (path.clone(), answer.bytes()),
        Source::Uploaded(_, _, range) => (PathBuf::new(), range.end - range.start),
    });
    let head = head.map_err(ApiError::clone);
    wire::write(client, &Some(head)).await?;
    match opened {
        Ok(Source::Exported(_, mut answer)) => {
            while let Some(bytes) = answer.next().await? {
                client.write_all(&bytes).await?;
            }
        }
        Ok(Source::Uploaded(fabric, blob, range)) => {
            let bytes = blob_store::load(fabric, blob, range, Priority::Urgent);
            let mut bytes = BufReader::with_capacity(STEP_BYTES as usize, bytes);
            tokio::io::copy_buf(&mut bytes, client).await?;
        }
        Err(_) => {}
    }
    Ok(())
}
