//! What the leader tells users about jobs and about the cluster.

use std::{collections::BTreeSet, time::Duration};

use gridspan_catalog::{Catalog, Class, Entry, copies::Copies};
use gridspan_consensus::Consensus;
use gridspan_model::{
    ChunkSet, Digest, JobId, Network, Peer, Role, Site, Time,
    job::Survey,
    membership::Membership,
    status::{JobRecord, Outcome, Progress},
};
use gridspan_protocol::request::{
    ClusterStatus, JobStatus, JobSummary, ReplicaStatus, Response, SiteStatus, StalledJob,
};

use super::{scrubber::Scrubber, sealing::Seals, watchdog::Watchdog};
use crate::scheduler::{BEHIND_OTHERS, Scheduler};

/// A screenful or two, and far below a frame's limit.
const LISTED_JOBS: usize = 200;

/// About 50 kB, which a thin link carries in less than the round trips that they save.
const MOST_USES_UNASKED: usize = 512;

/// What the leader knows besides the log, for answering requests.
pub struct LeaderView<'a> {
    pub now: Time,
    pub wall_clock: Duration,
    pub me: Peer,
    pub scheduler: &'a Scheduler,
    pub network: &'a Network,
    pub watchdog: &'a Watchdog,
    /// The gateway that holds the authority's key.
    pub authority: Option<Peer>,
    pub membership: Option<&'a Membership>,
    pub(super) copies: &'a Copies,
    pub(super) samples: &'a super::samples::KeptSamples,
    pub(super) seals: &'a Seals,
    pub(super) scrubber: &'a Scrubber,
}

impl LeaderView<'_> {
    pub fn job(&self, catalog: &Catalog, job: JobId, whole_job_record: bool) -> Response {
        let Some(entry) = catalog.job(job) else { return Response::NoSuchJob };
        let mut history =
            self.job_record(job, entry).filter(|_| whole_job_record).cloned().unwrap_or_default();
        if let Some(samples) = whole_job_record.then(|| self.samples.of(job)).flatten() {
            history.samples = samples.to_vec();
        }
        let job_record = JobRecord { progress: self.progress(job, entry), ..history };
        let outcome = outcome(entry);
        let (spec, is_salvaging) = (entry.spec.clone(), entry.kept.is_salvaging);
        let file_digests = entry.kept.file_digests.iter().copied().collect();
        let programs = entry.kept.programs.clone();
        let result = outcome.as_ref().and_then(Outcome::result);
        let carried = catalog.carried().only(result);
        Response::Job(Box::new(JobStatus {
            job,
            spec,
            outcome,
            is_salvaging,
            file_digests,
            named_files: entry.kept.named_files.clone(),
            programs,
            job_record,
            has_reads: !entry.kept.reads.sites.is_empty(),
            has_compared_reads: catalog.has_compared_reads(&entry.kept),
            exclusions: entry.kept.reads.exclusions.clone(),
            began_as: entry.kept.began_as.unwrap_or(job),
            forerunners: entry.kept.forerunners.clone(),
            removed_sources: entry.removed_sources.clone(),
            sharings: entry.sharings,
            carried,
            is_result_lost: result.is_some_and(|blob| self.scrubber.is_lost(&blob)),
            reads: None,
        }))
    }

    /// For a user who has waited. Its owner would next ask for its reads, so those come along.
    pub fn ended_job(&self, catalog: &Catalog, job: JobId, user: Peer) -> Response {
        let mut response = self.job(catalog, job, false);
        if let (Response::Job(status), Some(entry)) = (&mut response, catalog.job(job))
            && status.has_compared_reads
            && entry.belongs_to(user)
        {
            let reads = catalog.reads_of(&entry.kept);
            let uses: usize = reads.sites.values().map(|table| table.len()).sum();
            status.reads = (uses + reads.pins.len() <= MOST_USES_UNASKED).then_some(reads);
        }
        response
    }

    pub fn cluster(&self, log: &Consensus<Catalog>, user: Peer) -> Response {
        let (catalog, members) = log.state().expect("a leader has caught up");
        let replicas = members.peers().collect::<BTreeSet<_>>().into_iter();
        let is_drained = |site| self.membership.is_some_and(|known| known.draining.contains(&site));
        let site_status = |leader: Peer| SiteStatus {
            site: leader.site,
            is_open: !is_drained(leader.site)
                && self.scheduler.terms(leader).is_none_or(|terms| terms.admits(user.user())),
            opens: !is_drained(leader.site)
                && self.scheduler.terms(leader).is_none_or(|terms| terms.ever_admits(user.user())),
            leader,
            nodes: self.scheduler.nodes(leader.site),
            slots: self.scheduler.cores(leader.site),
            busy: self.scheduler.has_share(leader.site) || has_ranks(catalog, leader.site),
        };
        let own = catalog.of_class(Class::Of(user)).rev();
        let mut jobs: Vec<_> = own.take(LISTED_JOBS).map(|(job, e)| self.summary(job, e)).collect();
        jobs.reverse();
        Response::Cluster(Box::new(ClusterStatus {
            scheduler: self.me,
            node_counts: catalog
                .leaderships()
                .map(|it| (it.gateway.site, self.scheduler.node_counts(it.gateway)))
                .collect(),
            replicas: replicas
                .map(|peer| ReplicaStatus {
                    peer,
                    voting: log.is_voting(peer),
                    has_results: self.copies.has_recovered(peer),
                    lacking_bytes: self.copies.report_of(peer).lacking_bytes,
                })
                .collect(),
            sites: catalog
                .leaderships()
                .map(|leadership| site_status(leadership.gateway))
                .collect(),
            network: self.network.clone(),
            jobs,
            stalled: self.stalled(catalog, user),
            open_jobs: catalog.count_open_jobs() as u64,
            lost_files: self.copies.report_of(self.me).lost_blobs,
            last_entry: log.last_entry(),
        }))
    }

    /// Changes whenever a host that may have computed or carried partials is revoked.
    pub fn revocations(&self) -> Digest {
        let all = self.membership.iter().flat_map(|membership| &membership.revocations);
        let of_hosts = Vec::from_iter(all.filter(|it| it.whom.role != Some(Role::User)));
        Digest(blake3::hash(&gridspan_model::codec::encode(&of_hosts)).into())
    }

    fn summary(&self, job: JobId, entry: &Entry) -> JobSummary {
        JobSummary {
            job,
            name: entry.spec.name.clone(),
            submitted_at: entry.spec.submitted_at,
            outcome: outcome(entry),
            progress: self.progress(job, entry),
            has_lost_files: self.copies.report_of(self.me).lost_blobs > 0
                && entry.blobs().any(|blob| self.scrubber.is_lost(&blob)),
        }
    }

    /// For a job that the scheduler has not taken up.
    pub fn unstarted_progress(&self, entry: &Entry) -> Progress {
        Progress {
            chunks: survey(entry).filter(|_| entry.waiting().is_none()).map_or(0, Survey::chunks),
            elapsed_s: self.wall_clock.saturating_sub(entry.spec.submitted_at).as_secs_f64(),
            ..Progress::default()
        }
    }

    fn progress(&self, job: JobId, entry: &Entry) -> Progress {
        let shortage = self.scheduler.shortage_of_room(job).filter(|_| entry.ending.is_none());
        let Some(JobRecord { progress, .. }) = self.job_record(job, entry) else {
            let in_queue = || entry.is_queued.then(|| BEHIND_OTHERS.into());
            let waiting_for = entry.wait_in_chain().or(shortage).or_else(in_queue);
            return Progress {
                is_queued: entry.is_queued,
                waiting_for,
                ..self.unstarted_progress(entry)
            };
        };
        let stall = self.watchdog.stall(self.now, job, progress).filter(|_| entry.ending.is_none());
        let skipped = match entry.ending.as_ref().map(|ending| &ending.outcome) {
            Some(Outcome::Saved(_)) => ChunkSet::default(),
            Some(Outcome::Incomplete { skipped, .. }) => skipped.clone(),
            _ => entry.kept.skipped.clone(),
        };
        // A result can be made before the scheduler has heard that its partials are saved.
        let has_result = entry.ending.as_ref().is_some_and(|it| it.outcome.result().is_some());
        let saved = if has_result { progress.chunks } else { progress.saved };
        // The scheduler counts a skipped chunk as saved.
        let [computed, saved] =
            [progress.computed, saved].map(|it| it.saturating_sub(skipped.count()));
        let survey = survey(entry);
        let skipped = survey.map(|it| it.numbers_of(&skipped)).unwrap_or_default();
        let first_nan = survey.zip(progress.first_nan).map(|(it, chunk)| it.number_of(chunk));
        let waiting_for = match self.seals.delays(self.now, job) {
            true => {
                Some("its files are not yet on a majority of the replicas, at two sites".into())
            }
            false => shortage.or_else(|| progress.waiting_for.clone()),
        };
        Progress { stall, computed, saved, skipped, first_nan, waiting_for, ..progress.clone() }
    }

    /// The stalled jobs, alarms first. Only a gateway may ask, and it shows each user their own.
    fn stalled(&self, catalog: &Catalog, caller: Peer) -> Vec<StalledJob> {
        let open = catalog.jobs_at_sites().into_iter().filter(|_| caller.role == Role::Gateway);
        let stalled = open.filter_map(|job| {
            let spec = &catalog.job(job)?.spec;
            let stall =
                self.watchdog.stall(self.now, job, &self.scheduler.job_record(job)?.progress)?;
            Some(StalledJob { owner: spec.owner, name: spec.name.clone(), stall })
        });
        let mut stalled: Vec<_> = stalled.collect();
        stalled.sort_by_key(|job| !job.stall.is_alarm);
        stalled.truncate(LISTED_JOBS);
        stalled
    }

    fn job_record<'a>(&'a self, job: JobId, entry: &'a Entry) -> Option<&'a JobRecord> {
        entry
            .ending
            .as_ref()
            .map(|ending| &*ending.job_record)
            .or_else(|| self.scheduler.job_record(job))
    }
}

fn survey(entry: &Entry) -> Option<&Survey> {
    Some(&entry.divisible()?.survey)
}

/// With chunks under the numbers by which the user knows them.
fn outcome(entry: &Entry) -> Option<Outcome> {
    let mut outcome = entry.ending.as_ref()?.outcome.clone();
    if let (Outcome::Incomplete { skipped, .. }, Some(survey)) = (&mut outcome, survey(entry)) {
        *skipped = survey.numbers_of(skipped);
    }
    Some(outcome)
}

fn has_ranks(catalog: &Catalog, site: Site) -> bool {
    let incarnations = catalog.of_class(Class::Gang).filter_map(|(_, entry)| entry.gang.live());
    incarnations
        .flat_map(|(_, incarnation)| &incarnation.parts)
        .any(|part| part.gateway.site == site)
}
