//! What `--json` prints.

use std::collections::BTreeMap;

use gridspan_client::{ClusterStatus, Error, JobStatus, Submitted};
use gridspan_model::transfer::Transfer;
use gridspan_model::{
    ChunkSet, Cpus,
    job::{Blob, Divisible, Origin, Program},
    status::{Outcome, Progress},
};
use serde_json::{Value, json};

pub fn state(outcome: Option<&Outcome>, progress: &Progress) -> &'static str {
    match outcome {
        Some(Outcome::Saved(_)) if progress.is_kept => "kept",
        None => "running",
        Some(Outcome::Saved(_) | Outcome::Incomplete { .. }) => "done",
        Some(Outcome::Failed(_)) => "failed",
        Some(Outcome::Cancelled) => "cancelled",
    }
}

pub fn job(status: &JobStatus) -> Value {
    let mut job = summary(&status.spec.name, status.outcome.as_ref(), &status.job_record.progress);
    job["number"] = json!(status.job);
    let named = gridspan_client::output_kind(status).named();
    let results = named.iter().map(|(it, bytes)| {
        let reduce = format!("{:?}:{:?}", it.operator, it.cell).to_lowercase();
        json!({ "name": it.name, "reduce": reduce, "shape": it.shape, "bytes": bytes })
    });
    job["results"] = results.collect();
    job["shape"] = json!(gridspan_client::shape_of(status));
    let arriving = status.job_record.progress.arriving.iter().filter(|_| status.outcome.is_none());
    let arriving = arriving.map(|(site, Transfer { file, bytes, of_bytes, rate })| {
        let rate = rate.map(|rate| rate.bytes_per_second);
        json!({ "site": site, "file": file, "bytes": bytes, "of_bytes": of_bytes, "bytes_per_second": rate })
    });
    job["arriving"] = arriving.collect();
    let left_out = status.exclusions.iter().map(|exclusion| {
        let path = exclusion.path.to_string_lossy();
        json!({ "site": exclusion.site, "hosts": exclusion.hosts, "file": path, "why": exclusion.why })
    });
    job["left_out"] = left_out.collect();
    job["is_salvaging"] = json!(status.is_salvaging);
    job["submitted_at"] = json!(status.spec.submitted_at.as_secs_f64());
    job["made_from"] = json!(status.spec.work.divisible().map(|work| made_from(status, work)));
    job
}

/// A digest is null until it is known. The variables' values are left out, since reports are passed on.
fn made_from(status: &JobStatus, work: &Divisible) -> Value {
    let (Program::Installed(program) | Program::Sent(program)) = &work.kernel.program;
    let digest = |id| match &work.file(id).origin {
        Origin::Uploaded(blob) => Some(blob.digest),
        Origin::Exported(_) => status.file_digests.iter().find(|it| it.0 == id).map(|it| it.1),
    };
    let sent = work.file_ids().map(|id| (work.file(id).name.clone(), digest(id)));
    let named =
        status.named_files.iter().map(|(path, it)| (path.display().to_string(), Some(it.0)));
    let files = sent.chain(named).map(|(name, digest)| (name, digest.map(|it| it.to_string())));
    let builds = status.programs.iter().map(|(site, builds)| {
        (site.to_string(), Vec::from_iter(builds.iter().map(ToString::to_string)))
    });
    let progress = &status.job_record.progress;
    json!({
        "command": Vec::from_iter([program].into_iter().chain(&work.kernel.arguments)),
        "variables": Vec::from_iter(work.kernel.environment.iter().map(|(name, _)| name)),
        "input": progress.inputs.map(|digest| digest.to_string()),
        "files": BTreeMap::from_iter(files),
        "builds": BTreeMap::from_iter(builds),
        "sites": Vec::from_iter(progress.sites.iter().filter(|it| it.chunks > 0).map(|it| it.site)),
        "core_hours": core_hours(status, work),
    })
}

/// An estimate, from each site's pace and the chunks' mean cost. `None` if a chunk takes a whole node.
fn core_hours(status: &JobStatus, work: &Divisible) -> Option<f64> {
    let Cpus::Count(cores) = work.needs.cpus else { return None };
    let (record, chunks) = (&status.job_record, work.chunks());
    let cost = record
        .measurements
        .as_ref()
        .map(|it| it.costs.total(std::iter::once(0..chunks)) / chunks as f64);
    let sites = record.progress.sites.iter();
    let chunks_s: f64 = sites.map(|it| it.chunks as f64 * it.chunk_s.unwrap_or(0.0)).sum();
    let cores = f64::from(cores.get()) * f64::from(work.needs.nodes.get());
    Some(chunks_s * cost.unwrap_or(1.0) * cores / 3600.0)
}

pub fn submitted(submitted: &Submitted) -> Value {
    let mut job = job(&submitted.status);
    job["attached"] = json!(submitted.attached);
    job
}

pub fn unknown(id: &str) -> Value {
    json!({ "id": id, "state": "unknown" })
}

pub fn local(id: &str, progress: &Progress, result: Blob) -> Value {
    summary(id, Some(&Outcome::Saved(result)), progress)
}

pub fn fetched(id: &str, result: Blob, skipped: &ChunkSet) -> Value {
    json!({ "id": id, "result_digest": result.digest.to_string(), "result_bytes": result.bytes, "skipped": numbers(skipped) })
}

/// The missing chunks may be millions, so they come as ranges that exclude their ends.
pub fn previewed(id: &str, outcome: &Result<(), Error>) -> Value {
    match outcome {
        Err(Error::Incomplete { missing, .. }) => json!({ "id": id, "missing": missing }),
        _ => json!({ "id": id, "missing": [] }),
    }
}

fn numbers(chunks: &ChunkSet) -> Value {
    chunks.ranges().flatten().collect()
}

pub fn logs(status: &JobStatus) -> Value {
    json!({ "id": status.spec.name, "notes": status.job_record.notes, "error": error(status.outcome.as_ref()) })
}

pub fn cluster(cluster: &ClusterStatus) -> Value {
    let jobs = cluster.jobs.iter().map(|job| {
        let mut entry = summary(&job.name, job.outcome.as_ref(), &job.progress);
        entry["has_lost_files"] = json!(job.has_lost_files);
        entry["number"] = json!(job.job);
        entry["submitted_at"] = json!(job.submitted_at.as_secs_f64());
        entry
    });
    json!({
        "scheduler": cluster.scheduler,
        "replicas": cluster.replicas,
        "sites": cluster.sites,
        "network": cluster.network,
        "sick": cluster.network.sick.0.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "jobs": jobs.collect::<Vec<_>>(),
        "open_jobs": cluster.open_jobs,
        "lost_files": cluster.lost_files,
    })
}

fn summary(id: &str, outcome: Option<&Outcome>, progress: &Progress) -> Value {
    let result = outcome.and_then(Outcome::result).filter(|_| !progress.is_kept);
    let mut job = json!(progress);
    job.as_object_mut().and_then(|fields| fields.remove("inputs"));
    job["id"] = json!(id);
    job["skipped"] = numbers(&progress.skipped);
    job["state"] = json!(state(outcome, progress));
    job["error"] = json!(error(outcome));
    job["result_digest"] = json!(result.map(|result| result.digest.to_string()));
    job["result_bytes"] = json!(result.map(|result| result.bytes));
    job
}

fn error(outcome: Option<&Outcome>) -> Option<&str> {
    if let Some(Outcome::Failed(why)) = outcome { Some(why) } else { None }
}
