//! Reports on jobs, for people.

use gridspan_catalog::copies::are_at_two_sites;
use gridspan_client::{ClusterStatus, JobStatus};
use gridspan_model::{
    job::{Blob, Work},
    mpi::MpiProgress,
    status::{NoteKind, Outcome, Progress, Stall, list_chunks},
};
use indicatif::DecimalBytes;

use super::json::state;
use crate::terminal::{date, debt, table, time};

pub fn job(status: &JobStatus) -> String {
    let progress = &status.job_record.progress;
    let detail = match &status.outcome {
        None => {
            let failures = failed_attempts(progress).zip(progress.first_failure.as_ref());
            let failures =
                failures.map(|(count, first)| format!("{count}, and first {}", first.trim_end()));
            [Some(finishing(progress)), reason(progress), failures].into_iter().flatten().collect()
        }
        Some(Outcome::Saved(result) | Outcome::Incomplete { result, .. }) => {
            vec![done(progress, *result)]
        }
        Some(Outcome::Failed(why)) => vec![why.clone()],
        Some(Outcome::Cancelled) => vec![],
    };
    let (id, state) =
        (&status.spec.name, state(status.outcome.as_ref(), &status.job_record.progress));
    let Progress { computed, chunks, saved, .. } = progress;
    let skipped = &progress.skipped;
    let skipped =
        (!skipped.is_empty()).then(|| format!("skipped chunks: {}", list_chunks(skipped)));
    let detail: String = detail.iter().chain(&skipped).map(|line| format!("{line}\n")).collect();
    if let Some(mpi) = &progress.mpi {
        return format!("job {id}: {state}, {}{detail}", ranks(mpi));
    }
    format!(
        "job {id}: {state}, {computed} of {chunks} chunks computed, {saved} saved\n{}{}{detail}",
        sites(progress),
        left_out(status)
    )
}

/// The hosts that have another version of a file than the job.
pub fn left_out(status: &JobStatus) -> String {
    let again = (status.began_as != status.job).then(|| {
        "the job has started again by itself: outputs were lost, or sites differed in a file".into()
    });
    let lines = status.exclusions.iter().map(ToString::to_string).chain(again);
    lines.map(|line: String| line + "\n").collect()
}

fn ranks(mpi: &MpiProgress) -> String {
    let MpiProgress { ranks, restarts, checkpoint, incarnations, .. } = mpi;
    let rows = incarnations.iter().enumerate().map(|(number, incarnation)| {
        let parts =
            incarnation.parts.iter().map(|part| format!("{} {}", part.gateway.site, part.ranks));
        let (from, halted) = (incarnation.from_checkpoint.to_string(), incarnation.halted.clone());
        [number.to_string(), from, parts.collect::<Vec<_>>().join(", "), halted.unwrap_or_default()]
    });
    let incarnations = table(["start", "from checkpoint", "ranks", "halted because"], rows);
    format!("{ranks} ranks, {restarts} restarts, checkpoint {checkpoint} saved\n{incarnations}")
}

pub fn sites(progress: &Progress) -> String {
    let rows = progress.sites.iter().map(|site| {
        let last = site.finished_s.map(time).unwrap_or_default();
        [site.site.to_string(), site.slots.to_string(), site.chunks.to_string(), last]
    });
    let set_aside = progress.sites.iter().filter_map(|site| {
        Some(format!("\n{} is set aside for this job: {}", site.site, site.set_aside.as_ref()?))
    });
    table(["site", "slots", "chunks", "last chunk at"], rows) + &set_aside.collect::<String>()
}

pub fn done(progress: &Progress, result: Blob) -> String {
    let (elapsed, size) = (time(progress.elapsed_s), DecimalBytes(result.bytes));
    match progress.mpi {
        // Its result is its files, which that size and digest do not describe.
        Some(_) => format!("Done in {elapsed}"),
        None => {
            let reused = match progress.reused {
                0 => String::new(),
                count => format!(", reusing {count} of {} chunks", progress.chunks),
            };
            format!(
                "{}Done in {elapsed}{reused}: {size}, BLAKE3 {}",
                warning(progress),
                result.digest
            )
        }
    }
}

/// A whole line for an MPI job whose files have not been brought to this machine, or nothing.
pub fn where_files_are(status: &JobStatus) -> String {
    let (id, Work::Mpi(work)) = (&status.spec.name, &status.spec.work) else {
        return String::new();
    };
    let fetch = format!("`gridspan fetch {id} --output FOLDER` writes them");
    match &work.folder {
        Some(folder) => format!(
            "The job's files have not been brought here. Its folder is {}:{}, and {fetch} to any other.\n",
            folder.site,
            work.directory.display()
        ),
        None if work.output_dir.is_some()
            && status.job_record.progress.mpi.as_ref().is_some_and(|it| it.has_outputs) =>
        {
            format!("The job's files are saved: {fetch}.\n")
        }
        None => String::new(),
    }
}

/// A whole line, or nothing.
pub fn warning(progress: &Progress) -> String {
    progress.warning().map(|text| format!("warning: {text}\n")).unwrap_or_default()
}

pub fn stall(stall: &Stall) -> String {
    let what = if stall.is_alarm { "STALLED for" } else { "no chunk finished for" };
    format!("{what} {}: {}", time(stall.for_s), stall.why)
}

pub fn finishing(progress: &Progress) -> String {
    let elapsed = time(progress.elapsed_s);
    let Some(left_s) = progress.left_s() else { return format!("{elapsed} so far") };
    let end = jiff::SignedDuration::try_from_secs_f64(left_s).ok();
    match end.and_then(|left| jiff::Zoned::now().checked_add(left).ok()) {
        Some(end) => format!("{} left, done at {}", time(left_s), end.strftime("%H:%M:%S")),
        None => format!("{elapsed} so far"),
    }
}

/// Why the job goes no faster.
pub fn reason(progress: &Progress) -> Option<String> {
    let waiting = progress.waiting_for.as_ref().map(|what| format!("waiting: {what}"));
    let waiting = progress.stall.as_ref().map(stall).or(waiting);
    let both = waiting.into_iter().chain(progress.arrival().map(|what| format!("waiting: {what}")));
    let waiting = both.reduce(|first, second| format!("{first}; {second}"));
    waiting.or_else(|| progress.bottleneck.as_ref().map(|what| format!("bottleneck: {what}")))
}

pub fn failed_attempts(progress: &Progress) -> Option<String> {
    match progress.failed_attempts {
        0 => None,
        1 => Some("1 attempt has failed".into()),
        count => Some(format!("{count} attempts have failed")),
    }
}

pub fn logs(status: &JobStatus) -> String {
    let mut text = String::new();
    for note in &status.job_record.notes {
        let site = note.site.map(|site| site.to_string()).unwrap_or_default();
        text += &format!("{:>9.1} s  {site:12} {}\n", note.at_s, note.text.trim_end());
    }
    let shown = status.job_record.notes.iter().filter(|note| note.kind == NoteKind::Output).count();
    if (1..status.job_record.progress.computed).contains(&(shown as u64)) {
        let id = &status.spec.name;
        text += &format!(
            "other chunks' messages may be left out: `gridspan logs {id} --chunk N` shows any\n"
        );
    }
    text += &warning(&status.job_record.progress);
    if let Some(Outcome::Failed(why)) = &status.outcome {
        text += &format!("failed: {why}\n");
    }
    text
}

pub fn chunk_logs(chunk: u64, logs: &gridspan_client::ChunkLogs) -> String {
    let mut text = String::new();
    for log in &logs.attempts {
        text += &format!("--- chunk {chunk} on {} at {}", log.node.ip(), log.site);
        if log.cut_bytes > 0 {
            text += &format!("; its first {} bytes are cut", log.cut_bytes);
        }
        text += &format!("\n{}\n", log.text.trim_end());
    }
    if logs.attempts.is_empty() {
        text += &format!(
            "--- chunk {chunk} has printed nothing, unless its site's gateway has restarted since\n"
        );
    }
    for gateway in &logs.missing_at {
        text +=
            &format!("--- {gateway} may have had more: it does not answer, or needed the room\n");
    }
    text
}

/// A line for each way in which saved data has fewer copies than it should.
fn risks(cluster: &ClusterStatus) -> Vec<String> {
    let recovering = cluster.replicas.iter().filter(|it| it.voting && !it.has_results);
    let recovering = recovering.map(|replica| {
        let (peer, debt) = (replica.peer, debt(replica));
        format!("recovering: {peer} {debt}. Until then, restore or replace no other replica\n")
    });
    let copying = cluster.replicas.iter().filter(|one| one.has_results && one.lacking_bytes > 0);
    let copying = copying.map(|replica| format!("copying: {} {}\n", replica.peer, debt(replica)));
    let is_at_one_site = !are_at_two_sites(cluster.replicas.iter().map(|it| it.peer));
    let one_site = is_at_one_site.then(|| {
        let site = cluster.scheduler.site;
        format!("not safe: all replicas are at {site}, so jobs wait for one at a second site\n")
    });
    let lost = cluster.jobs.iter().filter(|job| job.has_lost_files);
    let lost = lost.map(|job| format!("job {}: no replica has one of its files\n", job.name));
    recovering.chain(copying).chain(one_site).chain(lost).collect()
}

pub fn cluster(cluster: &ClusterStatus) -> String {
    let voting = cluster.replicas.iter().filter(|replica| replica.voting).count();
    let sites = cluster.sites.iter();
    let sites = sites.map(|it| {
        [
            it.site.to_string(),
            it.nodes.to_string(),
            it.slots.to_string(),
            it.leader.name.to_string(),
        ]
    });
    let jobs = cluster.jobs.iter().map(|job| {
        let chunks = format!("{}/{}", job.progress.computed, job.progress.chunks);
        [
            job.name.clone(),
            state(job.outcome.as_ref(), &job.progress).into(),
            chunks,
            time(job.progress.elapsed_s),
            date(job.submitted_at),
        ]
    });
    let stalls = cluster.jobs.iter().filter_map(|job| {
        Some(format!("job {}: {}\n", job.name, stall(job.progress.stall.as_ref()?)))
    });
    let sick = cluster.network.sick.0.iter().map(|part| format!("sick: {part}\n"));
    let stalls: String = stalls.chain(sick).chain(risks(cluster)).collect();
    let recovering = match cluster.replicas.iter().filter(|it| it.voting && !it.has_results).count()
    {
        0 => String::new(),
        count => format!(" ({count} not yet recovered)"),
    };
    format!(
        "scheduler {}, {voting} of {} replicas voting{recovering}, {} open jobs\n\n{}\n{}{stalls}",
        cluster.scheduler,
        cluster.replicas.len(),
        cluster.open_jobs,
        table(["site", "nodes", "slots", "leader"], sites),
        table(["your jobs", "state", "chunks", "time", "submitted"], jobs),
    )
}
