//! A user's request on the leader: confirm the majority, propose if need be, and answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridspan_catalog::{
    Catalog, Class, Command, Ending, Entry,
    copies::roll_call::{PAGE_BLOBS, Question, RollCalls, Standing, Subject},
    validate, validate_reuse,
};
use gridspan_consensus::{Confirmation, Consensus, Index};
use gridspan_model::{
    Digest, FileId, JobId, Peer, Role, Site, Time,
    job::{Blob, JobSpec, NamedFile, Origin, Work},
    status::{JobRecord, Outcome},
};
use gridspan_protocol::{
    carried::{Carried, MOST_CARRIED_BYTES},
    exports::{Changes, MOST_FOLDERS_A_SITE},
    gang::{self, GangId},
    reads::{Reads, Report, Verdict},
    recovery::{Resumption, Verified},
    request::{
        FILE_IS_GONE, MOST_KEPT_UPLOADS, NODES_ARE_AWAY, Request, Response, STILL_COPYING,
        different_job,
    },
    series::Series,
};

use super::{
    Effect, Environment, Replica, Ticket,
    carrying::can_carry_more,
    drafts::Drafts,
    operations::{self, Next},
    ownership::may_name,
    responses::LeaderView,
    retry::difference,
    room::{self, require_fair_share, require_room, require_two_sites},
    scrubber::UPLOAD_LEASE,
};
use crate::scheduler::{fit::Refusal, record_for_the_log};

/// A new job is proposed on the strength of a confirmation this recent. A client looks its name up
/// just before it submits, so this saves a round trip at the start of every job.
const CONFIRMATION_LASTS: Duration = Duration::from_secs(1);

/// A job is refused only if it still fits on no node after this long. A site's leader that has just
/// started reports its nodes while they are still connecting.
const TIME_TO_FIT: Duration = Duration::from_secs(1);

/// A gateway gives up on an answer after five seconds. So a job whose files are not saved by now is
/// refused, and its client asks again.
const TIME_TO_COUNT_COPIES: Duration = Duration::from_secs(3);

/// Every open job takes room in each replica's memory, and in every snapshot of the log.
pub(super) const MOST_OPEN_JOBS_A_USER: usize = 20_000;

/// The same of all users together. One who has no open job may still submit one.
pub(super) const MOST_OPEN_JOBS: usize = 50_000;

/// A lease is never queued, and is open at every site.
const MOST_LEASES_A_USER: usize = 16;

/// While fewer divisible jobs than this have been started, a new one is started as it is accepted,
/// which saves it a write. Each takes some of every round of the scheduler, even if it must wait.
pub(super) const STARTED_AT_ONCE: usize = 128;

/// Smooth enough for a progress bar, and it tells the waiter that the leader is alive.
const PROGRESS_EVERY: Duration = Duration::from_millis(250);

/// The requests that the leader has not finished answering.
#[derive(Default)]
pub struct Requests {
    open: BTreeMap<Ticket, Open>,
    /// When the latest confirmation that succeeded was asked for.
    confirmed_at: Option<Time>,
}

struct Open {
    ticket: Ticket,
    user: Peer,
    request: Request,
    /// When it was first found to be a job that fits on no node.
    unfit_since: Option<Time>,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    New,
    Confirming {
        number: Confirmation,
        asked_at: Time,
    },
    /// Stays here only while the log takes no proposals, or a new job's files are being counted.
    Confirmed,
    /// A new job that fits on no node waits here, and then begins again.
    Unfit,
    Proposed(Index),
    Watching {
        job: JobId,
        next_update: Time,
    },
}

enum Step {
    Stay,
    Enter(Stage),
    Tell(Response, Stage),
    End(Response),
}

impl Requests {
    pub fn add(&mut self, ticket: Ticket, user: Peer, request: Request) {
        self.open
            .insert(ticket, Open { ticket, user, request, unfit_since: None, stage: Stage::New });
    }

    pub fn is_open(&self, ticket: Ticket) -> bool {
        self.open.contains_key(&ticket)
    }

    pub fn remove(&mut self, ticket: Ticket) {
        self.open.remove(&ticket);
    }

    /// The requests that are left, each with whether it has been proposed.
    pub fn abandon(self) -> impl Iterator<Item = (Ticket, bool)> {
        self.open
            .into_iter()
            .map(|(ticket, open)| (ticket, matches!(open.stage, Stage::Proposed(_))))
    }
}

impl Replica {
    pub(super) fn serve_requests(&mut self, now: Time) {
        let Some(lead) = &mut self.lead else { return };
        let Requests { open, confirmed_at } = &mut lead.requests;
        let (me, scheduler, network) = (self.me, &lead.scheduler, &self.environment.network);
        let authority = self.environment.membership.as_ref().map(|membership| membership.authority);
        let membership = self.environment.membership.as_deref();
        let (watchdog, copies) = (&lead.watchdog, &self.environment.copies);
        let (seals, scrubber) = (&lead.seals, &self.scrubber);
        let known = LeaderView {
            now,
            wall_clock: self.environment.wall_clock,
            me,
            scheduler,
            network,
            watchdog,
            authority,
            membership,
            copies,
            samples: &self.samples,
            seals,
            scrubber,
        };
        let environment = &self.environment;
        let mut pass = Pass {
            now,
            log: &mut self.log,
            drafts: &mut lead.drafts,
            known,
            environment,
            roll_calls: &mut self.roll_calls,
            renewals: Vec::new(),
            renewed_leases: Vec::new(),
            confirmed_at,
            confirmation: None,
        };
        open.retain(|&ticket, open| {
            loop {
                let (response, last) = match pass.step(open) {
                    Step::Stay => return true,
                    Step::Enter(stage) => {
                        open.stage = stage;
                        continue;
                    }
                    Step::Tell(response, stage) => {
                        open.stage = stage;
                        (response, false)
                    }
                    Step::End(response) => (response, true),
                };
                let response = super::sharing::show_to(open.user, response);
                self.effects.push_back(Effect::Respond { ticket, response, last });
                return !last;
            }
        });
        let Pass { renewals, renewed_leases, .. } = pass;
        renewed_leases.into_iter().for_each(|job| lead.scheduler.renew(now, job));
        for blobs in renewals.chunks(PAGE_BLOBS).map(<[_]>::to_vec).collect::<Vec<_>>() {
            self.ask_replicas(now, Question { blobs, pin: UPLOAD_LEASE, ..Question::default() });
        }
    }
}

/// One pass over the open requests.
struct Pass<'a> {
    now: Time,
    log: &'a mut Consensus<Catalog>,
    drafts: &'a mut Drafts,
    known: LeaderView<'a>,
    environment: &'a Environment,
    roll_calls: &'a mut RollCalls,
    /// The uploads whose leases are to begin again.
    renewals: Vec<Blob>,
    renewed_leases: Vec<JobId>,
    confirmed_at: &'a mut Option<Time>,

    /// The one confirmation that serves all that are new in this pass.
    confirmation: Option<Confirmation>,
}

impl Pass<'_> {
    fn step(&mut self, open: &mut Open) -> Step {
        match open.stage {
            Stage::New => self.begin(open),
            Stage::Confirming { number, asked_at } if self.log.confirmed() >= number => {
                *self.confirmed_at = Some(asked_at).max(*self.confirmed_at);
                Step::Enter(Stage::Confirmed)
            }
            Stage::Confirmed => self.act(open),
            Stage::Unfit => {
                open.unfit_since.get_or_insert(self.now);
                if self.has_had_time_to_fit(open) { self.begin(open) } else { Step::Stay }
            }
            // The command has been applied, so serving the request again now gives its answer.
            Stage::Proposed(index) if self.log.applied() >= index => match open.request {
                Request::Remove(_) | Request::RemoveJob(..) => Step::End(Response::Removed),
                Request::AmendExports(_) => Step::End(Response::Confirmed),
                _ => self.act(open),
            },
            Stage::Watching { job, .. } if self.must_look_again(open, job) => self.act(open),
            Stage::Watching { job, next_update } => self.watch(open.user, job, next_update),
            Stage::Confirming { .. } | Stage::Proposed(_) => Step::Stay,
        }
    }

    fn begin(&mut self, open: &Open) -> Step {
        // Her gateway may not have heard. Or she has joined again, which this replica will soon hear.
        if open.user.role == Role::User
            && self.known.membership.is_some_and(|known| known.is_revoked(open.user))
        {
            let why = format!("the certificate of {} has been revoked", open.user);
            return Step::End(Response::Unavailable { leader: None, why });
        }
        if let Request::Submit(spec)
        | Request::SubmitToSeries(spec, _)
        | Request::SubmitWithFiles(spec, _) = &open.request
        {
            if let Err(why) = validate(spec, open.user) {
                return Step::End(Response::Rejected(why));
            }
            let lately = self.confirmed_at.is_some_and(|at| self.now - at < CONFIRMATION_LASTS);
            if lately && self.catalog().named(open.user, &spec.name).is_none() {
                return Step::Enter(Stage::Confirmed);
            }
        }
        // A broadcast or a chunk waits for these. The answer depends only on what is committed and cannot change,
        // or on a draft, whose job a new leader starts again. So a deposed leader does no harm.
        if matches!(open.request, Request::FileRead(job, ..) | Request::Read(job, ..) if self.catalog().job(job).is_some())
        {
            return Step::Enter(Stage::Confirmed);
        }
        // These concern this scheduler alone. If it has been deposed, it ends no job.
        if matches!(open.request, Request::Expected(_) | Request::Compared(..)) {
            return Step::Enter(Stage::Confirmed);
        }
        self.confirmation = self.confirmation.or_else(|| self.log.confirm());
        let confirming = |number| Step::Enter(Stage::Confirming { number, asked_at: self.now });
        self.confirmation.map_or(Step::Stay, confirming)
    }

    fn act(&mut self, open: &Open) -> Step {
        let (name, whole_job_record) = match &open.request {
            Request::Confirm => return Step::End(Response::Confirmed),
            Request::KeepUploads(blobs) => {
                self.renewals.extend(blobs.iter().take(MOST_KEPT_UPLOADS));
                return Step::End(Response::Confirmed);
            }
            &Request::Renew(job) => return Step::End(self.renew(open.user, job)),
            Request::MayName(files) => {
                return Step::End(may_name(self.catalog(), open.user, files));
            }
            Request::Cluster => return Step::End(self.known.cluster(self.log, open.user)),
            Request::Submit(spec) | Request::SubmitWithFiles(spec, _) => {
                return self.submit(open, spec, self.acceptance(spec));
            }
            Request::SubmitToSeries(spec, reuse) => {
                return match validate_reuse(spec, reuse) {
                    Ok(()) => self.submit(
                        open,
                        spec,
                        Command::SubmitToSeries(spec.clone(), reuse.clone()),
                    ),
                    Err(why) => Step::End(Response::Rejected(why)),
                };
            }
            Request::Series(name) => {
                let jobs = self.catalog().series(open.user, name);
                return Step::End(Response::Series(Series {
                    jobs,
                    revocations: self.known.revocations(),
                    has_unstated_order: self.catalog().has_unstated_order(open.user, name),
                }));
            }
            Request::Resume(resumption) => return self.resume(open, resumption),
            Request::Chain(request) => {
                return match super::chains::advance(&self.known, self.catalog(), open.user, request)
                {
                    Some(Next::Propose(command)) => self.propose(command),
                    Some(Next::Respond(response)) => Step::End(response),
                    None => Step::Stay,
                };
            }
            Request::Operate(operation) => {
                return match operations::advance(&self.known, self.catalog(), open.user, operation)
                {
                    Next::Propose(command) => self.propose(command),
                    Next::Respond(response) => Step::End(response),
                };
            }
            Request::Exports | Request::AmendExports(_) if open.user.role != Role::Gateway => {
                return Step::End(Response::Rejected(
                    "only a gateway may ask about exports".into(),
                ));
            }
            Request::Exports => {
                let exports = self.catalog().exports().of(open.user.site);
                return Step::End(Response::Exports(exports.clone()));
            }
            Request::AmendExports(changes) => return self.amend_exports(open.user.site, changes),
            Request::Read(job, report) => return self.read(open.user, *job, report),
            Request::Expected(_) | Request::Compared(..) if open.user.role != Role::Gateway => {
                return Step::End(Response::Rejected("only a gateway may ask that".into()));
            }
            &Request::Expected(job) => {
                let is_asked =
                    self.known.scheduler.has_asked_for_closing_check(job, open.user.site);
                return Step::End(match self.catalog().job(job).filter(|_| is_asked) {
                    Some(entry) => Response::Expected(entry.kept.reads.expected_at(open.user.site)),
                    None => Response::Rejected(
                        "the asker's site has not been asked to check that job".into(),
                    ),
                });
            }
            Request::Compared(..) => return Step::End(Response::Confirmed),
            Request::InputVerified(job, verdict) => {
                return self.input_verified(open.user, *job, verdict);
            }
            &Request::FileRead(job, file, digest) => {
                return self.file_read(open.user, job, file, digest);
            }
            Request::SuggestRanks(work) => {
                let view = self.environment.view(self.log).expect("a leader has caught up");
                let gangs = self.known.scheduler.gangs();
                return Step::End(gangs.suggest_ranks(self.now, view, open.user, work));
            }
            Request::LastGlob(name) => {
                let glob = self.catalog().last_glob(open.user.user(), name);
                return Step::End(Response::LastGlob(glob.cloned()));
            }
            Request::Share { job, users, may_read, after } => {
                let order = (users, *may_read);
                return match super::sharing::share(
                    &self.known,
                    self.catalog(),
                    (open.user, *job, *after),
                    order,
                ) {
                    Next::Propose(command) => self.propose(command),
                    Next::Respond(response) => Step::End(response),
                };
            }
            Request::JobRecord(name) => (name, true),
            Request::Status(name)
            | Request::Wait(name)
            | Request::WaitAmongRanks(name, _)
            | Request::Cancel(name)
            | Request::CancelJob(name, _)
            | Request::RemoveJob(name, _)
            | Request::Outputs(name)
            | Request::Printed(name)
            | Request::Changes(name)
            | Request::Reads(name)
            | Request::ReadsAmong(name, _)
            | Request::Remove(name) => (name, false),
        };
        let shared = || super::sharing::look_up(self.catalog(), open.user, name, &open.request);
        let job = match self.catalog().named(open.user, name).map_or_else(shared, Ok) {
            Ok(job) => job,
            Err(refusal) => return Step::End(*refusal),
        };
        match (&open.request, self.has_ended(job)) {
            (Request::Wait(_), false) => {
                Step::Enter(Stage::Watching { job, next_update: self.now })
            }
            (Request::Wait(_), true) => {
                Step::End(self.known.ended_job(self.catalog(), job, open.user))
            }
            (Request::Cancel(_), false) => self.cancel(job),
            (&Request::CancelJob(.., meant), false) if self.catalog().is_start_of(job, meant) => {
                self.cancel(job)
            }
            (&Request::RemoveJob(.., meant), _) if meant != job => Step::End(Response::Removed),
            (Request::Outputs(_), true) => {
                let outputs = self.catalog().job(job).and_then(|entry| entry.gang.outputs.clone());
                Step::End(Response::Outputs(outputs.unwrap_or_default()))
            }
            (Request::Changes(_), true) => {
                let record = &self.catalog().job(job).expect("it has a name").gang;
                let mut changes = record.changes.clone();
                changes.packs.extend(record.saved_leftovers());
                Step::End(Response::Changes(changes))
            }
            (Request::Reads(_), _) => {
                let entry = self.catalog().job(job).expect("it has a name");
                let mut reads = self.catalog().reads_of(&entry.kept);
                reads.is_partial |= self.catalog().has_outgrown_view_of(&entry.spec);
                Step::End(Response::Reads(job, reads))
            }
            (Request::ReadsAmong(_, paths), _) => {
                let entry = self.catalog().job(job).expect("it has a name");
                let Reads { mut sites, mut pins, .. } = self.catalog().reads_of(&entry.kept);
                pins.retain(|pin, _| paths.contains(&*pin.path));
                for table in sites.values_mut() {
                    Arc::make_mut(table).retain(|used, _| paths.contains(used.path()));
                }
                Step::End(Response::Reads(job, Reads { sites, pins, ..Reads::default() }))
            }
            (Request::Printed(_), _) => {
                let printed = self.catalog().job(job).map(|entry| entry.gang.printed.clone());
                Step::End(Response::Printed(printed.unwrap_or_default()))
            }
            (Request::Remove(_) | Request::RemoveJob(..), true) => {
                self.propose(Command::Remove(job))
            }
            (Request::Remove(_) | Request::RemoveJob(..), false) => {
                Step::End(Response::Rejected(format!("job {name} has not ended: cancel it first")))
            }
            _ => Step::End(self.known.job(self.catalog(), job, whole_job_record)),
        }
    }

    fn renew(&mut self, user: Peer, job: JobId) -> Response {
        let entry = self.catalog().job(job).filter(|entry| entry.belongs_to(user));
        if !entry.is_some_and(|entry| entry.spec.is_lease && entry.ending.is_none()) {
            return Response::Rejected("the lease has ended".into());
        }
        self.renewed_leases.push(job);
        Response::Grant(self.known.scheduler.grant_of(job))
    }

    /// A job that ranks submit is never queued, since they hold their slots while they wait for it.
    fn acceptance(&self, spec: &Arc<JobSpec>) -> Command {
        let uncommitted = self.log.last_entry().saturating_sub(self.log.applied()) as usize;
        let is_crowded = self.catalog().count(Class::Started) + uncommitted >= STARTED_AT_ONCE
            || self.catalog().count(Class::QueuedOf(spec.owner)) > 0;
        match is_crowded
            && !spec.is_lease
            && spec.parent.is_none()
            && spec.work.divisible().is_some()
        {
            true => Command::Enqueue(spec.clone()),
            false if self.catalog().expects_short(spec) => Command::SubmitShort(spec.clone()),
            false => Command::Submit(spec.clone()),
        }
    }

    /// Running ranks that share a folder are first stopped, and their files saved. The answer is
    /// then the status of a job that has yet to end.
    fn cancel(&mut self, job: JobId) -> Step {
        let entry = self.catalog().job(job).expect("it has a name");
        match entry.running_in_folder() {
            Some(_) if entry.gang.is_cancelled => {
                Step::End(self.known.job(self.catalog(), job, false))
            }
            Some(incarnation) => {
                self.propose(Command::Gang(GangId { job, incarnation }, gang::Step::Cancel))
            }
            None => {
                let job_record = self.known.scheduler.job_record(job).map(record_for_the_log);
                let progress = || self.known.unstarted_progress(entry);
                let unstarted = || JobRecord { progress: progress(), ..JobRecord::default() };
                let job_record = Arc::new(job_record.unwrap_or_else(unstarted));
                self.propose(Command::End {
                    job,
                    ending: Ending { outcome: Outcome::Cancelled, job_record },
                })
            }
        }
    }

    fn has_had_time_to_fit(&self, open: &Open) -> bool {
        open.unfit_since.is_some_and(|since| self.now - since >= TIME_TO_FIT)
    }

    /// Proposes a new or resumed job, unless it fits on no node, its result on too few disks, or
    /// its files are not saved.
    fn admit(&mut self, open: &Open, work: &Work, command: Command) -> Step {
        let needs = match work {
            Work::Divisible(work) => &work.needs,
            Work::Mpi(work) => &work.needs,
        };
        let Environment { voters, rooms, host_rooms, .. } = self.environment;
        if let Err(why) = require_two_sites(voters) {
            return Step::End(Response::Rejected(why));
        }
        if self.catalog().count(Class::OpenOf(open.user)) >= MOST_OPEN_JOBS_A_USER {
            return Step::End(Response::Rejected(format!(
                "you have {MOST_OPEN_JOBS_A_USER} open jobs, which is the most for one user: wait \
                 for some to end, or make many small jobs the --tasks of one"
            )));
        }
        if self.catalog().count_open_jobs() >= MOST_OPEN_JOBS
            && self.catalog().count(Class::OpenOf(open.user)) > 0
        {
            return Step::End(Response::Rejected(format!(
                "the consortium has {MOST_OPEN_JOBS} open jobs, which is the most that it takes: \
                 wait for some to end, or make many small jobs the --tasks of one"
            )));
        }
        let view = self.environment.view(self.log).expect("a leader has caught up");
        // An export's rules, or a job that is resumed, may name a site that has left since. Rules may
        // also name one that has yet to join.
        let is_of_rules = work.divisible().is_some_and(|work| work.unconfined().0.is_empty());
        let is_excused = |site| {
            view.is_dismissed(site)
                || is_of_rules && view.membership.is_some_and(|known| known.site(site).is_none())
        };
        let mut needs = needs.clone();
        if needs.sites.iter().any(|&site| !is_excused(site)) {
            needs.sites.retain(|&site| !is_excused(site));
        }
        let bar = || self.known.scheduler.standing_bar(view, open.user.user(), &needs);
        if let Some(Refusal { why, restarting }) =
            self.known.scheduler.refusal(self.now, view, &needs).or_else(bar)
        {
            return match restarting {
                _ if !self.has_had_time_to_fit(open) => Step::Enter(Stage::Unfit),
                None => Step::End(Response::Rejected(why)),
                Some(site) => {
                    let why = format!("{why}. But {site} {NODES_ARE_AWAY}");
                    Step::End(Response::Unavailable { leader: None, why })
                }
            };
        }
        let has_partials =
            matches!(&command, Command::Resume(it) if !it.inheritance.partials.is_empty());
        if let Err(why) = require_room(work, has_partials, voters, rooms).and_then(|()| {
            room::require_a_host(work, voters, host_rooms)?;
            require_fair_share(self.catalog(), open.user, work, room::of_majority(voters, rooms))
        }) {
            return Step::End(Response::Rejected(why));
        }
        let carried = match &open.request {
            Request::SubmitWithFiles(_, files) => files.only(work.uploads()),
            _ => Carried::default(),
        };
        self.await_files(open.ticket, work, &carried)
            .unwrap_or_else(|| self.propose_with_files(carried, command))
    }

    fn propose_with_files(&mut self, files: Carried, command: Command) -> Step {
        if files.is_empty() {
            self.propose(command)
        } else if files.bytes() > MOST_CARRIED_BYTES {
            Step::End(Response::Rejected("such large files must be uploaded first".into()))
        } else if !can_carry_more(self.catalog()) {
            Step::End(Response::Unavailable { leader: None, why: STILL_COPYING.into() })
        } else {
            self.propose_all(&[Command::Carry(files), command])
        }
    }

    /// `None` once the replicas have said that they hold the job's files, and will keep them.
    fn await_files(&mut self, ticket: Ticket, work: &Work, carried: &Carried) -> Option<Step> {
        let subject = Subject::Submission(ticket);
        let call = match self.roll_calls.get(subject) {
            Some(call) => call,
            None => {
                let mut blobs = BTreeSet::from_iter(work.uploads());
                blobs.retain(|blob| !carried.has(blob));
                let named = blobs.iter().filter(|blob| self.catalog().has_blob(blob));
                let named = named.copied().collect();
                self.roll_calls.begin(self.now, subject, blobs, named)
            }
        };
        let is_late = self.now - call.began >= TIME_TO_COUNT_COPIES;
        let unavailable = |why: &str| Response::Unavailable { leader: None, why: why.into() };
        Some(Step::End(match call.standing() {
            // The log has taken no proposal for so long that the replicas may not keep them.
            Standing::Saved if is_late => unavailable(STILL_COPYING),
            Standing::Saved => return None,
            Standing::Lost => Response::Rejected(FILE_IS_GONE.into()),
            _ if !is_late => return Some(Step::Stay),
            Standing::Unseen => unavailable("no replica in reach has one of the job's files"),
            Standing::Short => unavailable(STILL_COPYING),
        }))
    }

    fn submit(&mut self, open: &Open, spec: &Arc<JobSpec>, command: Command) -> Step {
        let catalog = self.catalog();
        let Some(job) = catalog.named(spec.owner, &spec.name) else {
            if spec.submission.is_some_and(|it| catalog.has_removed(it) || catalog.has_attached(it))
            {
                let why = format!("job {} was accepted, and has been removed since", spec.name);
                return Step::End(Response::Rejected(why));
            }
            let own = || catalog.divisible_jobs().filter(|(_, other, _)| other.owner == spec.owner);
            if spec.is_lease
                && own().filter(|(_, other, _)| other.is_lease).count() >= MOST_LEASES_A_USER
            {
                let why =
                    format!("you have {MOST_LEASES_A_USER} leases, which is the most for one user");
                return Step::End(Response::Rejected(why));
            }
            if let Some(why) = catalog.objection_to_globs(spec) {
                return Step::End(Response::Rejected(why));
            }
            return self.admit(open, &spec.work, command);
        };
        let earlier = &catalog.job(job).expect("it has the name").spec;
        let options =
            [("priority", earlier.priority != spec.priority), ("keep", earlier.keep != spec.keep)];
        let other_option = options.into_iter().find(|&(_, differs)| differs);
        let other_option = other_option.map(|(name, _)| format!("its --{name} differs"));
        let attaching = spec.submission.filter(|_| earlier.submission != spec.submission);
        match difference(&earlier.work, &spec.work).or(other_option) {
            // The job is open, so no removal can come first in the log.
            None if catalog.adoptee(spec).is_some() => self.propose(Command::Submit(spec.clone())),
            None => match attaching.filter(|&submission| !catalog.has_attached(submission)) {
                Some(submission) => self.propose(Command::Attach(job, submission)),
                None => Step::End(self.known.job(catalog, job, false)),
            },
            Some(what) => Step::End(Response::Rejected(different_job(&spec.name, &what))),
        }
    }

    fn resume(&mut self, open: &Open, resumption: &Resumption) -> Step {
        let (catalog, Resumption { spec, inheritance, .. }) = (self.catalog(), resumption);
        let Some(job) = catalog.named(open.user, &spec.name) else {
            return Step::End(Response::NoSuchJob);
        };
        let stopped = catalog.job(job).and_then(Entry::resumable);
        let Some(earlier) = stopped.filter(|_| job == inheritance.from) else {
            return Step::End(self.known.job(catalog, job, false));
        };
        match (validate(spec, open.user), &spec.work) {
            (Err(why), _) => Step::End(Response::Rejected(why)),
            (_, Work::Divisible(work)) if inheritance.fits(earlier, work) => {
                self.admit(open, &spec.work, Command::Resume(resumption.clone()))
            }
            _ => Step::End(Response::Rejected(
                "only a job's input may change when it is resumed".into(),
            )),
        }
    }

    fn file_read(&mut self, reader: Peer, job: JobId, file: FileId, digest: Digest) -> Step {
        let entry = self.catalog().job(job);
        let origin = entry.and_then(Entry::divisible).and_then(|work| work.files.get(file.0));
        let is_its_own = matches!(origin, Some(NamedFile { origin: Origin::Exported(it), .. }) if it.site == reader.site);
        // Two different digests already show that the file has changed.
        let known = entry.iter().flat_map(|it| &it.kept.file_digests).filter(|it| it.0 == file);
        if reader.role != Role::Gateway || !is_its_own {
            Step::End(Response::Rejected("no job has such a file at the asker's site".into()))
        } else if known.clone().any(|it| it.1 == digest) || known.count() > 1 {
            Step::End(Response::Confirmed)
        } else {
            self.propose(Command::FileRead(job, file, digest))
        }
    }

    fn input_verified(
        &mut self,
        gateway: Peer,
        job: JobId,
        verdict: &Result<Verified, String>,
    ) -> Step {
        let entry = self.catalog().job(job).filter(|entry| entry.ending.is_none());
        let work = entry.and_then(|it| it.divisible().filter(|work| it.kept.verifies_input(work)));
        if gateway.role != Role::Gateway
            || !work
                .is_some_and(|work| work.survey.stretches.iter().any(|it| it.site == gateway.site))
        {
            Step::End(Response::Rejected("no open job verifies input at the asker's site".into()))
        } else if entry.is_some_and(|entry| entry.kept.verified.contains_key(&gateway.site)) {
            Step::End(Response::Confirmed)
        } else {
            self.propose(Command::InputVerified(job, gateway.site, verdict.clone()))
        }
    }

    fn read(&mut self, gateway: Peer, job: JobId, report: &Report) -> Step {
        if gateway.role != Role::Gateway {
            return Step::End(Response::Rejected("only a gateway may say so".into()));
        }
        let (catalog, _) = self.log.state().expect("a leader has caught up");
        if self.drafts.admit(self.now, catalog, job, (gateway.site, report)) {
            return Step::End(Response::Verdict(Verdict::Admitted));
        }
        match catalog.verdict_on(job, gateway.site, report).filter(|_| !catalog.has_draft(job)) {
            Some(verdict) => Step::End(Response::Verdict(verdict)),
            None => self.propose(Command::Read(job, gateway.site, report.clone())),
        }
    }

    fn amend_exports(&mut self, site: Site, changes: &Changes) -> Step {
        let (known, news) = (
            self.catalog().exports().of(site),
            self.catalog().exports().effective_changes(site, changes),
        );
        let added = news.keys().filter(|place| !known.contains_key(place)).count();
        if news.is_empty() {
            Step::End(Response::Confirmed)
        } else if added > 0 && known.len() + added > MOST_FOLDERS_A_SITE {
            Step::End(Response::Rejected(format!("{site} has too many: `forget` its old hosts")))
        } else {
            self.propose(Command::AmendExports(site, news))
        }
    }

    fn watch(&self, user: Peer, job: JobId, next_update: Time) -> Step {
        let status = || self.known.job(self.catalog(), job, false);
        if self.has_ended(job) {
            Step::End(self.known.ended_job(self.catalog(), job, user))
        } else if self.now >= next_update {
            Step::Tell(status(), Stage::Watching { job, next_update: self.now + PROGRESS_EVERY })
        } else {
            Step::Stay
        }
    }

    fn propose(&mut self, command: Command) -> Step {
        self.propose_all(&[command])
    }

    fn propose_all(&mut self, commands: &[Command]) -> Step {
        let index = self.drafts.propose(self.log, commands);
        index.map_or(Step::Stay, |index| Step::Enter(Stage::Proposed(index)))
    }

    /// Whether a watched job has started again under another number, or is no longer shared with its watcher.
    fn must_look_again(&self, open: &Open, job: JobId) -> bool {
        let (Request::Wait(name), catalog) = (&open.request, self.catalog()) else { return false };
        let now =
            || catalog.named(open.user, name).or_else(|| catalog.shared_with(open.user, name));
        match catalog.job(job) {
            Some(entry) => !entry.belongs_to(open.user) && now().is_none(),
            None => now().is_some_and(|now| catalog.is_start_of(now, job)),
        }
    }

    fn has_ended(&self, job: JobId) -> bool {
        self.catalog().job(job).is_none_or(|entry| entry.ending.is_some())
    }

    fn catalog(&self) -> &Catalog {
        self.log.state().expect("a leader has caught up").0
    }
}
