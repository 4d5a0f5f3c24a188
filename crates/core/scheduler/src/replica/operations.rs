//! Operators' requests about all users' jobs.
//!
//! Any site's operator may see the queue and what is stored, put any job off that site's nodes, and
//! cancel or remove the jobs of that site's users. The authority's may cancel any job, and alone sets
//! allowances and the version, since they hold at every site.

use std::{cmp::Reverse, collections::BTreeMap};

use gridspan_model::{
    JobId, Peer, Role, Site, User,
    job::JobSpec,
    status::{JobRecord, NoteKind, Outcome, Progress},
    version::{InForce, ProtocolVersion, Requires},
};

use super::responses::LeaderView;
use crate::{
    catalog::{Catalog, Command, Entry, JOBS_AT_ONCE},
    scheduler::Scheduler,
};
use gridspan_protocol::{
    gang::{GangId, Step},
    request::{Operation, Queue, QueuedJob, Response},
};

/// Keeps an answer within a frame's limit.
const LISTED_JOBS: usize = 10_000;
const COMMAND_CHARACTERS: usize = 300;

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
            Next::Respond(list(known, catalog, operator.site, |entry| is_of(&entry.spec, *user)))
        }
        Operation::Cancel { user, job } => {
            // A job that is only saving its files has been dealt with.
            let is_meant = |Entry { spec, gang, .. }: &Entry| {
                is_of(spec, Some(*user))
                    && job.as_ref().is_none_or(|name| *name == spec.name)
                    && !*gang.is_cancelled
            };
            let has_say = |spec: &JobSpec| is_authority || spec.owner.site == operator.site;
            let jobs = || open_jobs(catalog).filter(|(_, it)| is_meant(it) && has_say(&it.spec));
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
                None => Next::Respond(list(known, catalog, operator.site, is_meant)),
            }
        }
        Operation::Evict { user, job } => {
            let is_meant = |entry: &Entry| {
                is_of(&entry.spec, Some(*user))
                    && job.as_ref().is_none_or(|name| *name == entry.spec.name)
            };
            let jobs = catalog.unfinished_jobs_of(user.peer());
            let jobs = jobs.filter(|(_, entry)| {
                is_meant(entry) && !entry.evicted_from.contains(&operator.site)
            });
            match Vec::from_iter(jobs.take(JOBS_AT_ONCE).map(|(job, _)| job)) {
                jobs if jobs.is_empty() => {
                    Next::Respond(list(known, catalog, operator.site, is_meant))
                }
                jobs => Next::Propose(Command::Evict(operator.site, jobs)),
            }
        }
        &Operation::Stored(user) => Next::Respond(stored(known, catalog, operator.site, user)),
        Operation::Remove { user, jobs } => {
            // Nobody else could remove what the users of a dismissed site have left.
            let is_orphan = !known.environment.sites.contains(&user.site);
            if user.site != operator.site && !(is_authority && is_orphan) {
                return refuse(&format!(
                    "only the operator of {} may remove the results of {user}",
                    user.site
                ));
            }
            let is_meant = |entry: &Entry| {
                entry.ending.is_some() && (jobs.is_empty() || jobs.contains(&entry.spec.name))
            };
            let ended = catalog.jobs_of(user.peer()).filter(|(_, entry)| is_meant(entry));
            match Vec::from_iter(ended.take(JOBS_AT_ONCE).map(|(job, _)| job)) {
                jobs if jobs.is_empty() => {
                    Next::Respond(stored(known, catalog, operator.site, Some(*user)))
                }
                jobs => Next::Propose(Command::RemoveAll {
                    jobs,
                    wall_clock: known.environment.wall_clock,
                }),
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
            refuse("only the authority's operator may set weights, priorities and quotas")
        }
        &Operation::Allow { user, change } => {
            if let Err(why) = change.validate() {
                return refuse(&why);
            }
            let mut changed = catalog.allowances().clone();
            changed.change(user, change);
            match changed == *catalog.allowances() {
                true => Next::Respond(list(known, catalog, operator.site, |_| false)),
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
        jobs.take(JOBS_AT_ONCE).map(|job| (job, progress(scheduler, job))).collect();
    (!jobs.is_empty()).then_some(Command::Cancel { jobs, why })
}

fn is_of(spec: &JobSpec, user: Option<User>) -> bool {
    user.is_none_or(|user| spec.owner.user() == user)
}

fn progress(scheduler: &Scheduler, job: JobId) -> Progress {
    scheduler.job_record(job).map(|job_record| job_record.progress.clone()).unwrap_or_default()
}

fn open_jobs(catalog: &Catalog) -> impl Iterator<Item = (JobId, &Entry)> {
    catalog.busy_users().flat_map(|user| catalog.unfinished_jobs_of(user))
}

/// A job's status for an operator, without what its programs have printed. `id` is `USER@SITE/ID`,
/// or the id alone if only one job that concerns the operator has it.
pub fn show(
    known: &LeaderView,
    catalog: &Catalog,
    site: Site,
    id: &str,
    is_whole: bool,
) -> Response {
    let qualified =
        id.split_once('/').and_then(|(user, id)| Some((user.parse::<User>().ok()?, id)));
    let owners = catalog.stored_bytes().map(|(owner, _)| owner);
    let owners = owners.filter(|owner| qualified.is_none_or(|(user, _)| owner.user() == user));
    let jobs = owners.filter_map(|owner| catalog.named(owner, qualified.map_or(id, |(_, id)| id)));
    let concerns =
        |&job: &JobId| catalog.job(job).is_some_and(|entry| concerns(known, site, job, entry));
    let mut response = match Vec::from_iter(jobs.filter(concerns))[..] {
        [] => Response::NoSuchJob,
        [job] => known.job(catalog, job, is_whole),
        _ => Response::Rejected(format!("several users have a job {id}: write USER@SITE/{id}")),
    };
    if let Response::Job(status) = &mut response {
        let JobRecord { notes, progress, .. } = &mut status.job_record;
        notes.retain(|note| note.kind != NoteKind::Output);
        let mut texts = Vec::from_iter(notes.iter_mut().map(|note| &mut note.text));
        texts.extend(progress.sites.iter_mut().flat_map(|site| &mut site.set_aside));
        texts.extend(&mut progress.waiting_for);
        texts.extend(progress.stall.iter_mut().map(|stall| &mut stall.why));
        if let Some(Outcome::Failed(why)) = &mut status.outcome {
            texts.push(why);
        }
        // A fault's first line says what happened. The others are the end of the program's standard error.
        texts.into_iter().for_each(|text| text.truncate(text.find('\n').unwrap_or(text.len())));
    }
    response
}

/// Whether the job is one of the site's users', or has used its nodes.
fn concerns(known: &LeaderView, site: Site, job: JobId, entry: &Entry) -> bool {
    let mut sites =
        known.job_record(job, entry).into_iter().flat_map(|record| &record.progress.sites);
    let mut parts = entry.gang.incarnations.iter().flat_map(|incarnation| &incarnation.parts);
    entry.spec.owner.site == site
        || entry.evicted_from.contains(&site)
        || sites
            .any(|at| at.site == site && (at.chunks + at.busy_slots > 0 || at.started_s.is_some()))
        || parts.any(|part| part.gateway.site == site)
}

fn list(
    known: &LeaderView,
    catalog: &Catalog,
    site: Site,
    is_meant: impl Fn(&Entry) -> bool,
) -> Response {
    let mut jobs = Vec::from_iter(open_jobs(catalog).filter(|(_, entry)| is_meant(entry)));
    jobs.sort_by_key(|&(job, _)| job);
    describe(known, catalog, site, &jobs)
}

fn stored(known: &LeaderView, catalog: &Catalog, site: Site, user: Option<User>) -> Response {
    let owners = catalog.stored_bytes().map(|(owner, _)| owner);
    let owners = owners.filter(|owner| user.is_none_or(|user| owner.user() == user));
    let jobs = owners.flat_map(|owner| catalog.jobs_of(owner));
    let mut jobs = Vec::from_iter(jobs.filter(|(_, entry)| entry.ending.is_some()));
    jobs.sort_by_cached_key(|(_, entry)| {
        Reverse((entry.resumable().is_some(), entry.stored_bytes()))
    });
    describe(known, catalog, site, &jobs)
}

fn describe(
    known: &LeaderView,
    catalog: &Catalog,
    site: Site,
    jobs: &[(JobId, &Entry)],
) -> Response {
    let lines = jobs.iter().take(LISTED_JOBS).map(|&(job, entry)| {
        let progress = known.job_record(job, entry).map(|record| &record.progress);
        let sites = progress.iter().flat_map(|progress| &progress.sites);
        let chunks_here: u64 = sites.filter(|at| at.site == site).map(|at| at.busy_slots).sum();
        let command = || entry.spec.work.command_line().chars().take(COMMAND_CHARACTERS).collect();
        QueuedJob {
            owner: entry.spec.owner,
            name: entry.spec.name.clone(),
            priority: catalog.priority(&entry.spec),
            submitted_at: entry.spec.submitted_at,
            chunks: entry.divisible().map_or(0, |work| work.chunks()),
            computed: progress.map_or(0, |progress| progress.computed),
            command: concerns(known, site, job, entry).then(command),
            running_here: if entry.ending.is_none() {
                chunks_here.max(entry.ranks_at(site))
            } else {
                0
            },
            stored_bytes: entry.stored_bytes(),
            is_stopped: entry.resumable().is_some(),
            expires_in: entry.expires_at.map(|time| time.saturating_sub(catalog.clock())),
        }
    });
    Response::Queue(Box::new(Queue {
        jobs: lines.collect(),
        open_jobs: jobs.len() as u64,
        allowances: catalog.allowances().clone(),
        stored_bytes: catalog.stored_bytes().map(|(owner, bytes)| (owner.user(), bytes)).collect(),
    }))
}
