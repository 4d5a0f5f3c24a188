//! Operators' requests about all users' jobs.
//!
//! Any site's operator may see the queue, and cancel the jobs of that site's users. The authority's
//! may cancel any job, and alone sets allowances and the version, since they hold at every site.

use std::collections::BTreeMap;

use gridspan_model::{
    JobId, Peer, Role, User,
    job::JobSpec,
    status::Progress,
    version::{InForce, ProtocolVersion, Requires},
};

use super::responses::LeaderView;
use crate::{
    catalog::{Catalog, Command, Entry},
    scheduler::Scheduler,
};
use gridspan_protocol::{
    gang::{GangId, Step},
    request::{Operation, Queue, QueuedJob, Response},
};

/// Keeps an answer within a frame's limit.
const LISTED_JOBS: usize = 10_000;

/// Keeps an entry of the log small. The rest are cancelled by the next.
const CANCELLED_AT_ONCE: usize = 256;

/// The next command that an operation needs, or else its answer.
pub enum Next {
    Propose(Command),
    Respond(Response),
}

pub fn advance(
    known: &LeaderView,
    catalog: &Catalog,
    operator: Peer,
    operation: &Operation,
) -> Next {
    let is_authority = known.authority == Some(operator);
    let refuse = |why: &str| Next::Respond(Response::Rejected(why.into()));
    if operator.role != Role::Gateway {
        return refuse("only an operator, from a gateway's home, may do that");
    }
    match operation {
        Operation::List(user) => {
            Next::Respond(list(known, catalog, |_, entry| is_of(&entry.spec, *user)))
        }
        Operation::Cancel { user, job, before } => {
            // A job that is only saving its files has been dealt with.
            let is_meant = |number: JobId, Entry { spec, gang, .. }: &Entry| {
                is_of(spec, Some(*user))
                    && job.as_ref().is_none_or(|name| *name == spec.name)
                    && before.is_none_or(|before| number < before)
                    && !*gang.is_cancelled
            };
            let has_say = |spec: &JobSpec| is_authority || spec.owner.site == operator.site;
            let jobs =
                || open_jobs(catalog).filter(|&(job, it)| is_meant(job, it) && has_say(&it.spec));
            let why = format!("cancelled by the operator of {operator}");
            let in_folder = |(job, it): (JobId, &Entry)| {
                Some(GangId { job, incarnation: it.running_in_folder()? })
            };
            let command = match jobs().find_map(in_folder) {
                Some(gang) => Some(Command::Gang(gang, Step::CancelWithNote(Requires, why))),
                None => cancellation(known.scheduler, jobs().map(|(job, _)| job), why),
            };
            match command {
                Some(command) => Next::Propose(command),
                None => Next::Respond(list(known, catalog, is_meant)),
            }
        }
        Operation::RaiseVersion(_) if !is_authority => {
            refuse("only the authority's operator may raise the consortium's version")
        }
        &Operation::RaiseVersion(version) if version > ProtocolVersion::NEWEST => {
            refuse(&format!("{} leads, and does not know version {version}", known.me))
        }
        &Operation::RaiseVersion(version) if version > catalog.version() => {
            Next::Propose(Command::RaiseVersion(InForce(version)))
        }
        Operation::RaiseVersion(_) => Next::Respond(Response::Confirmed),
        Operation::Allow { .. } if !is_authority => {
            refuse("only the authority's operator may set weights and cap priorities")
        }
        &Operation::Allow { user, change } => {
            if let Err(why) = change.validate() {
                return refuse(&why);
            }
            let mut changed = catalog.allowances().clone();
            changed.change(user, change);
            match changed == *catalog.allowances() {
                true => Next::Respond(list(known, catalog, |_, _| false)),
                false => Next::Propose(Command::AllowUser(user, change)),
            }
        }
    }
}

/// `None` if there is no job to cancel.
pub fn cancellation(
    scheduler: &Scheduler,
    jobs: impl Iterator<Item = JobId>,
    why: String,
) -> Option<Command> {
    let jobs: BTreeMap<_, _> =
        jobs.take(CANCELLED_AT_ONCE).map(|job| (job, progress(scheduler, job))).collect();
    (!jobs.is_empty()).then_some(Command::Cancel { jobs, why })
}

fn is_of(spec: &JobSpec, user: Option<User>) -> bool {
    user.is_none_or(|user| spec.owner.user() == user)
}

fn progress(scheduler: &Scheduler, job: JobId) -> Progress {
    scheduler.job_record(job).map(|job_record| job_record.progress.clone()).unwrap_or_default()
}

fn open_jobs(catalog: &Catalog) -> impl Iterator<Item = (JobId, &Entry)> {
    catalog.jobs().filter(|(_, entry)| entry.ending.is_none())
}

fn list(
    known: &LeaderView,
    catalog: &Catalog,
    is_meant: impl Fn(JobId, &Entry) -> bool,
) -> Response {
    let jobs = || open_jobs(catalog).filter(|&(job, entry)| is_meant(job, entry));
    let lines = jobs().take(LISTED_JOBS).map(|(job, Entry { spec, .. })| {
        let Progress { chunks, computed, .. } = progress(known.scheduler, job);
        let (name, priority) = (spec.name.clone(), catalog.priority(spec));
        let JobSpec { owner, submitted_at, .. } = **spec;
        QueuedJob { owner, name, priority, submitted_at, chunks, computed }
    });
    Response::Queue(Box::new(Queue {
        jobs: lines.collect(),
        open_jobs: jobs().count() as u64,
        allowances: catalog.allowances().clone(),
        next_job: Some(catalog.next_job()),
    }))
}
