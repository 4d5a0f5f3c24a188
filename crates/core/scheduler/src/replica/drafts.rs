//! The leader's drafts of short jobs' registers, which spare each such job a write.
//!
//! A report that fits a job's draft is admitted at once. The draft goes into the log just before the job's
//! end, before any report that does not fit, or once the job has turned out not to be short.

use std::collections::BTreeMap;

use gridspan_catalog::{Catalog, Command, DRAFT_TIME};
use gridspan_consensus::{Consensus, Index};
use gridspan_model::{JobId, Site, Time};
use gridspan_protocol::reads::{Reads, Report, Ruling};

/// Keeps a draft's entry in the log no larger than one report may be.
const MOST_DRAFT_USES: usize = 4096;

/// Those of one leader.
#[derive(Default)]
pub struct Drafts(BTreeMap<JobId, Draft>);

enum Draft {
    Open {
        since: Time,
        reads: Box<Reads>,
        reports: Vec<(Site, Report)>,
    },
    /// It was an earlier leader's.
    Lost,
    /// The log is about to have it.
    Proposed,
}

impl Drafts {
    /// For a new leader, which has applied all that earlier ones committed.
    pub fn inherited(catalog: &Catalog) -> Self {
        Self(jobs_with_drafts(catalog).map(|job| (job, Draft::Lost)).collect())
    }

    /// Whether the report now counts, without a write.
    pub fn admit(
        &mut self,
        now: Time,
        catalog: &Catalog,
        job: JobId,
        (site, report): (Site, &Report),
    ) -> bool {
        let Some(Draft::Open { reads, reports, .. }) = self.of(now, catalog, job) else {
            return false;
        };
        let home = catalog.job(job).expect("it has a draft").spec.owner.site;
        let size = |report: &Report| report.uses.len() + report.pins.len();
        let uses = size(report) + reports.iter().map(|(_, report)| size(report)).sum::<usize>();
        match reads.rule_on(home, site, report) {
            Ruling::Known => true,
            Ruling::Add if uses <= MOST_DRAFT_USES => {
                let mut grown = reads.clone();
                grown.add(site, report.clone());
                // A closing check goes by the log's register.
                let needs_no_check = !grown.has_found_any() && grown.is_all_read_at(home);
                if needs_no_check {
                    *reads = grown;
                    reports.push((site, report.clone()));
                }
                needs_no_check
            }
            _ => false,
        }
    }

    /// Proposes the commands in one write, after the drafts of the jobs that they end, attach to or add reads to.
    pub fn propose(&mut self, log: &mut Consensus<Catalog>, commands: &[Command]) -> Option<Index> {
        let concerned = commands.iter().flat_map(|command| match command {
            Command::End { job, .. } | Command::Read(job, ..) => vec![*job],
            // Its client compares the job's reads with the files as they are now.
            Command::Attach(job, _) => vec![*job],
            Command::Cancel { jobs, .. } => jobs.keys().copied().collect(),
            _ => Vec::new(),
        });
        self.enter(log, concerned.collect(), commands)
    }

    /// Enters those that have lasted, and starts the jobs again whose drafts are lost.
    pub fn review(&mut self, now: Time, log: &mut Consensus<Catalog>) {
        let Some((catalog, _)) = log.state() else { return };
        self.0.retain(|&job, _| catalog.has_draft(job));
        let is_due = |&job: &JobId| match self.of(now, catalog, job) {
            Some(Draft::Open { since, .. }) => now - *since >= DRAFT_TIME,
            other => matches!(other, Some(Draft::Lost)),
        };
        let due = Vec::from_iter(jobs_with_drafts(catalog).filter(is_due));
        if !due.is_empty() {
            self.enter(log, due, &[]);
        }
    }

    fn of(&mut self, now: Time, catalog: &Catalog, job: JobId) -> Option<&mut Draft> {
        let reads = &catalog.job(job).filter(|entry| entry.has_draft)?.kept.reads;
        let new = || Draft::Open { since: now, reads: reads.clone().into(), reports: Vec::new() };
        Some(self.0.entry(job).or_insert_with(new))
    }

    fn enter(
        &mut self,
        log: &mut Consensus<Catalog>,
        mut jobs: Vec<JobId>,
        following: &[Command],
    ) -> Option<Index> {
        let (catalog, _) = log.state()?;
        jobs.retain(|&job| catalog.has_draft(job));
        let entry = |&job| match self.0.get(&job) {
            None => Some(Command::EnterDraft(job, Vec::new())),
            Some(Draft::Open { reports, .. }) => Some(Command::EnterDraft(job, reports.clone())),
            Some(Draft::Lost) => Some(Command::LoseDraft(job)),
            Some(Draft::Proposed) => None,
        };
        let commands = jobs.iter().filter_map(entry).chain(following.iter().cloned());
        let index = log.propose_all(&Vec::from_iter(commands))?;
        self.0.extend(jobs.into_iter().map(|job| (job, Draft::Proposed)));
        Some(index)
    }
}

fn jobs_with_drafts(catalog: &Catalog) -> impl Iterator<Item = JobId> {
    catalog.divisible_jobs().map(|(job, ..)| job).filter(|&job| catalog.has_draft(job))
}
