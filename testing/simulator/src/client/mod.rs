//! Stands in for the client's calls, and records each in the history.

mod client_api;
mod resume;
mod series;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use gridspan_catalog::Ticket;
use gridspan_checkers::{Answer, Call, ClientCall, Inspection, State};
use gridspan_model::{
    JobId, Peer, Priority, Role,
    job::{Blob, JobSpec, Work},
    status::{JobRecord, Outcome},
};
use gridspan_nemesis::Phase;
use gridspan_protocol::{
    carried::Carried,
    request::{JobStatus, Request, Response},
};

use self::client_api::Exchange;
use crate::{
    job::SimulatedJob,
    process::Pid,
    world::{SiteIndex, World},
};

const FETCH_LIMIT: Duration = Duration::from_secs(30);

type Callback<T> = Box<dyn FnOnce(&mut World, T)>;

/// What the simulated clients have asked and been told.
#[derive(Default)]
pub struct Clients {
    /// Every copy of a result that has ever been synced.
    pub synced: BTreeSet<(Blob, Pid)>,
    /// The results that some replica has offered to the log.
    pub offered: Carried,
    /// How each job was first seen to have ended, and when.
    pub endings: BTreeMap<String, (Duration, Outcome)>,
    /// The latest that any client was told.
    pub job_record: JobRecord,
    /// The numbers of the jobs that were last seen to have failed or been cancelled, by their ids.
    pub stopped: BTreeMap<String, JobId>,
    /// The latest job of a series that has a result, and whose partials therefore stay.
    pub latest_in_series: Option<JobId>,
    /// These are not in the history yet.
    pub open_cancellations: usize,
    exchanges: BTreeMap<Ticket, Exchange>,
    fetches: BTreeMap<u64, Callback<Answer>>,
}

impl Clients {
    fn note_stop(&mut self, status: &JobStatus) {
        let is_in_series = status.spec.work.divisible().is_some_and(|work| work.series.is_some());
        if is_in_series && status.outcome.as_ref().and_then(Outcome::result).is_some() {
            self.latest_in_series = self.latest_in_series.max(Some(status.job));
        }
        let id = &status.spec.name;
        if self.stopped.get(id).is_some_and(|&earlier| earlier < status.job) {
            self.stopped.remove(id);
        }
        if matches!(status.outcome, Some(Outcome::Failed(_) | Outcome::Cancelled)) {
            self.stopped.entry(id.clone()).or_insert(status.job);
        }
    }

    /// Those that a client has been told are saved.
    pub fn results(&self) -> impl Iterator<Item = Blob> {
        self.endings.values().filter_map(|(_, outcome)| outcome.result())
    }
}

/// A job called `bob.night` is Bob's, and one with no dot in its name is Alice's.
pub fn user(world: &World, job: &str) -> Peer {
    let name = job.split_once('.').map_or("alice", |(user, _)| user).parse().expect("a word");
    Peer { site: world.topology.sites[0].name, role: Role::User, name }
}

/// What the user calls a job, which stays the same when it is resumed.
fn id_of(name: &str) -> String {
    name.split('#').next().unwrap_or(name).into()
}

impl World {
    /// Notes the answer to a submission that begins now, and passes it on.
    fn submission_recorder<F: FnOnce(&mut Self, Answer)>(
        &self,
        site: SiteIndex,
        job: &SimulatedJob,
        then: F,
    ) -> impl FnOnce(&mut Self, Response) + use<F> {
        let asked = (site, job.name.clone(), ClientCall::Submit, self.now);
        move |world, response| {
            let answer = world.record(asked, response);
            then(world, answer);
        }
    }

    /// Looks the name up, which confirms a majority, and then proposes the job if it is new.
    pub fn submit(
        &mut self,
        site: SiteIndex,
        job: Rc<SimulatedJob>,
        then: impl FnOnce(&mut Self, Answer) + 'static,
    ) {
        let record = self.submission_recorder(site, &job, then);
        self.ask(site, Request::Status(job.name.clone()), move |world, response| match response {
            Response::NoSuchJob => {
                let (owner, submitted_at) =
                    (user(world, &job.name), world.wall_clock(world.processes[0].incarnation));
                let work = Work::Divisible(job.work.clone());
                let spec = JobSpec {
                    name: job.name.clone(),
                    owner,
                    priority: job.priority,
                    parent: None,
                    uploaded_from: Vec::new(),
                    owner_revoked_before: <_>::default(),
                    step_of: None,
                    keep: None,
                    is_lease: false,
                    submission: Default::default(),
                    globs: Default::default(),
                    programs: Default::default(),
                    submitted_at,
                    work,
                };
                let both = (Arc::new(spec), job.clone());
                world.prepare_submission(site, both, move |world, prepared| match prepared {
                    Ok(request) => world.ask(site, request, record),
                    Err(response) => record(world, response),
                });
            }
            response => record(world, response),
        });
    }

    /// `request` is `Status` or `Wait`.
    pub fn enquire(
        &mut self,
        site: SiteIndex,
        name: &str,
        request: fn(String) -> Request,
        then: impl FnOnce(&mut Self, Answer) + 'static,
    ) {
        let (began, name, request) = (self.now, name.to_owned(), request(id_of(name)));
        self.ask(site, request, move |world, response| {
            let answer = world.record((site, name, ClientCall::Status, began), response);
            then(world, answer);
        });
    }

    /// Looks the name up, and cancels the job that it then means.
    pub fn cancel(&mut self, site: SiteIndex, name: &str) {
        let mut call = (site, name.to_owned(), ClientCall::Cancel, self.now);
        self.clients.open_cancellations += 1;
        self.ask(site, Request::Status(id_of(name)), move |world, response| {
            let Response::Job(meant) = response else {
                world.clients.open_cancellations -= 1;
                world.record(call, response);
                return;
            };
            if let Work::Divisible(work) = &meant.spec.work {
                call.1.clone_from(&world.job_of(work).name);
            }
            let request = Request::cancel(&meant);
            world.ask(site, request, move |world, response| {
                world.clients.open_cancellations -= 1;
                let is_another = matches!(&response, Response::Job(it) if it.job != meant.job);
                world.record(call, if is_another { Response::Unknown } else { response });
            });
        });
    }

    /// Submits and waits, again and again until the job has ended.
    pub fn submit_and_wait(&mut self, site: SiteIndex, job: Rc<SimulatedJob>) {
        self.submit(site, job.clone(), move |world, _| {
            world.enquire(site, &job.name.clone(), Request::Wait, move |world, _| {
                if !world.clients.endings.contains_key(&job.name) {
                    world.submit_and_wait(site, job);
                }
            });
        });
    }

    pub fn fetch_result(&mut self, site: SiteIndex, name: &str, ask: ClientCall) {
        let (number, call) = (self.fresh_number(), (site, name.to_owned(), ask, self.now));
        self.clients.fetches.insert(number, Box::new(|world, answer| world.note(call, answer)));
        let end = move |world: &mut Self, answer| {
            world
                .clients
                .fetches
                .remove(&number)
                .into_iter()
                .for_each(|then| then(world, Answer::clone(&answer)));
        };
        self.after(FETCH_LIMIT, move |world| end(world, Answer::Unknown));
        self.ask(site, Request::Status(id_of(name)), move |world, response| {
            let (Response::Job(status), Some(client_api)) = (&response, world.client_api(site))
            else {
                let missing = matches!(response, Response::NoSuchJob);
                return end(world, if missing { Answer::NoSuchJob } else { Answer::Refused });
            };
            let Some(blob) = status.outcome.as_ref().and_then(Outcome::result) else {
                return end(world, answer(&response));
            };
            world.load_blob(
                (client_api, Priority::Urgent),
                blob,
                world.replicas_in_view(client_api),
                move |world, found| {
                    end(
                        world,
                        found.map_or(Answer::Unknown, |result| {
                            Answer::Fetched(result.values.to_vec())
                        }),
                    );
                },
            );
        });
    }

    pub fn is_fetching(&self) -> bool {
        !self.clients.fetches.is_empty()
    }

    fn record(
        &mut self,
        mut call: (SiteIndex, String, ClientCall, Duration),
        response: Response,
    ) -> Answer {
        if let Response::Job(status) = &response
            && let Work::Divisible(work) = &status.spec.work
        {
            call.1.clone_from(&self.job_of(work).name);
        }
        if let Response::Job(status) = &response {
            self.clients.note_stop(status);
            self.clients.job_record.clone_from(&status.job_record);
            if let Some(outcome) =
                status.outcome.clone().filter(|_| !self.clients.endings.contains_key(&call.1))
            {
                self.inspect(&call.1, &outcome);
                self.clients.endings.insert(call.1.clone(), (self.now, outcome));
            } else if call.2 == ClientCall::Submit {
                self.reach(Phase::Accepted);
            }
        }
        self.note(call, answer(&response));
        answer(&response)
    }

    fn inspect(&mut self, job: &str, outcome: &Outcome) {
        let Some(result) = &outcome.result() else { return };
        let copies = self.clients.synced.iter().filter(|(blob, _)| blob == result);
        let synced_at = copies.map(|&(_, pid)| self.processes[pid].peer.site.to_string()).collect();
        self.history.inspections.push(Inspection { job: job.into(), synced_at });
        self.reach(Phase::Done);
    }

    fn note(
        &mut self,
        (site, job, ask, began): (SiteIndex, String, ClientCall, Duration),
        answer: Answer,
    ) {
        let (start_s, end_s) = (began.as_secs_f64(), self.now.as_secs_f64());
        let call = Call {
            site: self.topology.sites[site].name.to_string(),
            job,
            ask,
            start_s,
            end_s,
            answer,
        };
        self.log(format_args!("client: {} {call}", call.job));
        self.history.calls.push(call);
    }
}

fn answer(response: &Response) -> Answer {
    match response {
        Response::Job(status) => {
            let state = match &status.outcome {
                None => State::Running,
                Some(Outcome::Saved(result)) => State::Done(result.digest.to_string()),
                Some(Outcome::Incomplete { result, skipped }) => {
                    let skipped = skipped.ranges().flatten().map(|chunk| chunk as usize);
                    State::Incomplete(result.digest.to_string(), skipped.collect())
                }
                Some(Outcome::Failed(why)) => State::Failed(why.clone()),
                Some(Outcome::Cancelled) => State::Cancelled,
            };
            Answer::Job { number: Some(status.job.0), state: Some(state) }
        }
        Response::NoSuchJob => Answer::NoSuchJob,
        Response::Unavailable { .. } => Answer::Refused,
        Response::Unknown => Answer::Unknown,
        other => panic!("a sound request about a job was answered with {other:?}"),
    }
}
