//! Operators' requests about all users' jobs.
//!
//! Any site's operator may see the queue, and cancel or remove the jobs of that site's users. The
//! authority's may do so to any job, and alone sets allowances, since they hold at every site.

use std::collections::BTreeMap;

use gridspan_catalog::{Catalog, Command, Entry};
use gridspan_model::{JobId, Peer, Role, User, job::JobSpec, status::Progress};
use gridspan_protocol::{
    gang::{GangId, Step},
    request::{Operation, Queue, QueuedJob, Response},
};

use super::responses::LeaderView;
use crate::scheduler::Scheduler;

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
    let has_say = |spec: &JobSpec| is_authority || spec.owner.site == operator.site;
    match operation {
        Operation::AcceptRollback if !is_authority => {
            refuse("only the authority's operator may accept that the replicas have gone back")
        }
        Operation::AcceptRollback if catalog.lineage().rollback().is_some() => {
            Next::Propose(Command::AcceptRollback)
        }
        Operation::AcceptRollback => Next::Respond(Response::Confirmed),
        Operation::Stored => Next::Respond(Response::Stored(catalog.stored_bytes())),
        Operation::Backlog => {
            let backlog = super::backlog::of(known.scheduler, catalog, operator.site);
            Next::Respond(Response::Backlog(backlog))
        }
        Operation::List(user) => {
            let is_meant = |_, it: &Entry| it.ending.is_none() && is_of(&it.spec, *user);
            Next::Respond(list(known, catalog, is_meant))
        }
        Operation::ListEnded(user) => {
            let is_meant = |_, it: &Entry| it.ending.is_some() && is_of(&it.spec, *user);
            Next::Respond(list(known, catalog, is_meant))
        }
        Operation::Remove { user, job, before } => {
            let is_meant = |number: JobId, entry: &Entry| {
                entry.ending.is_some() && is_named(number, &entry.spec, *user, job, *before)
            };
            match catalog.jobs().find(|&(job, it)| is_meant(job, it) && has_say(&it.spec)) {
                Some((job, _)) => Next::Propose(Command::Remove(job)),
                None => Next::Respond(list(known, catalog, is_meant)),
            }
        }
        Operation::Cancel { user, job, before } => {
            // A job that is only saving its files has been dealt with.
            let is_meant = |number: JobId, Entry { spec, gang, ending, .. }: &Entry| {
                ending.is_none()
                    && is_named(number, spec, *user, job, *before)
                    && !gang.is_cancelled
            };
            let jobs =
                || catalog.jobs().filter(|&(job, it)| is_meant(job, it) && has_say(&it.spec));
            let why = format!("cancelled by the operator of {operator}");
            match cancellation(known.scheduler, jobs(), why) {
                Some(command) => Next::Propose(command),
                None => Next::Respond(list(known, catalog, is_meant)),
            }
        }
        Operation::Allow { .. } if !is_authority => {
            refuse("only the authority's operator may set weights and cap priorities")
        }
        &Operation::Allow { user, change, after } => {
            if let Err(why) = change.validate() {
                return refuse(&why);
            }
            match catalog.allowance_changes() != after {
                true => Next::Respond(list(known, catalog, |_, _| false)),
                false => Next::Propose(Command::AllowAfter(after, user, change)),
            }
        }
    }
}

/// The next step in cancelling these jobs, if one is left. An MPI job that runs in a folder is only
/// stopped, and ends by itself once it has saved what its ranks wrote.
pub fn cancellation<'a>(
    scheduler: &Scheduler,
    jobs: impl Iterator<Item = (JobId, &'a Entry)>,
    why: String,
) -> Option<Command> {
    let mut others = Vec::new();
    for (job, entry) in jobs.filter(|(_, entry)| !entry.gang.is_cancelled) {
        let Some(incarnation) = entry.running_in_folder() else {
            others.push((job, entry));
            continue;
        };
        let step = Step::CancelWithNote(why);
        return Some(Command::Gang(GangId { job, incarnation }, step));
    }
    others.truncate(CANCELLED_AT_ONCE);
    let jobs = others.into_iter().map(|(job, entry)| (job, progress(scheduler, job, entry)));
    let jobs = BTreeMap::from_iter(jobs);
    (!jobs.is_empty()).then_some(Command::Cancel { jobs, why })
}

fn is_of(spec: &JobSpec, user: Option<User>) -> bool {
    user.is_none_or(|user| spec.owner.user() == user)
}

fn is_named(
    number: JobId,
    spec: &JobSpec,
    user: User,
    name: &Option<String>,
    before: Option<JobId>,
) -> bool {
    is_of(spec, Some(user))
        && name.as_ref().is_none_or(|name| *name == spec.name)
        && before.is_none_or(|before| number < before)
}

fn progress(scheduler: &Scheduler, job: JobId, entry: &Entry) -> Progress {
    let chunks = entry.divisible().map_or(0, |work| work.chunks());
    let unstarted = || Progress { chunks, ..Progress::default() };
    scheduler.job_record(job).map_or_else(unstarted, |job_record| job_record.progress.clone())
}

fn list(
    known: &LeaderView,
    catalog: &Catalog,
    is_meant: impl Fn(JobId, &Entry) -> bool,
) -> Response {
    let jobs = || catalog.jobs().filter(|&(job, entry)| is_meant(job, entry));
    let lines = jobs().take(LISTED_JOBS).map(|(job, entry @ Entry { spec, ending, .. })| {
        let Progress { chunks, computed, .. } = match ending {
            Some(ending) => ending.job_record.progress.clone(),
            None => progress(known.scheduler, job, entry),
        };
        let saved_bytes = entry.blobs().map(|blob| blob.bytes).fold(0, u64::saturating_add);
        let has_kept_work = entry.resumable().is_some();
        let (name, priority) = (spec.name.clone(), catalog.priority(spec));
        let JobSpec { owner, submitted_at, .. } = **spec;
        QueuedJob {
            owner,
            name,
            priority,
            submitted_at,
            chunks,
            computed,
            saved_bytes,
            has_kept_work,
        }
    });
    Response::Queue(Box::new(Queue {
        allowance_changes: catalog.allowance_changes(),
        jobs: lines.collect(),
        open_jobs: jobs().count() as u64,
        allowances: catalog.allowances().clone(),
        next_job: Some(catalog.next_job()),
    }))
}
