//! Users who submit, retry with the same id, give up, wait, cancel and fetch, from any site.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use gridspan_checkers::{Answer, ClientCall, State};
use gridspan_model::{Site, job::Origin};
use gridspan_protocol::request::Request;
use rand::Rng;

use super::{repairs, scenario};
use crate::{
    job::SimulatedJob,
    world::{SiteIndex, World},
};

/// A group of simulated users. Clones refer to the same group.
#[derive(Clone, Default)]
pub struct Users(Rc<RefCell<Shared>>);

#[derive(Default)]
struct Shared {
    /// The jobs that somebody is still submitting or waiting for.
    pending: BTreeMap<String, Rc<SimulatedJob>>,
    closed: bool,
}

pub(super) fn any_site(world: &mut World) -> SiteIndex {
    world.random.random_range(0..world.topology.sites.len())
}

impl Users {
    pub fn arrive(&self, world: &mut World, window: Duration) {
        for _ in 0..world.random.random_range(1..=3) {
            let (users, delay) =
                (self.clone(), window.mul_f64(world.random.random_range(0.0..0.6)));
            world.after(delay, move |world| {
                let site = any_site(world);
                users.begin(world, site, 6.0);
            });
        }
    }

    pub fn stop_arriving(&self) {
        self.0.borrow_mut().closed = true;
    }

    /// New jobs and new faults stop together.
    pub fn faults_are_allowed(&self) -> bool {
        !self.0.borrow().closed
    }

    pub fn are_done(&self) -> bool {
        self.0.borrow().pending.is_empty()
    }

    pub fn pending(&self) -> Vec<Rc<SimulatedJob>> {
        self.0.borrow().pending.values().cloned().collect()
    }

    /// Whether the site holds a file of a pending job.
    pub fn need(&self, site: Site) -> bool {
        self.0.borrow().pending.values().any(|job| {
            let mut origins = job.work.files.iter().map(|file| &file.origin);
            job.work.survey.stretches.iter().any(|stretch| stretch.site == site)
                || origins
                    .any(|origin| matches!(origin, Origin::Exported(file) if file.site == site))
        })
    }

    /// Submits a new job that takes up to about `seconds`.
    pub fn begin(&self, world: &mut World, site: SiteIndex, seconds: f64) {
        if self.faults_are_allowed() {
            let mut job = scenario::job(world, seconds);
            if world.has_bad_shots {
                repairs::spoil(world, &mut job);
                repairs::cancel_perhaps(world, self, &job);
            }
            self.follow(world, site, job);
        }
    }

    pub fn follow(&self, world: &mut World, site: SiteIndex, job: SimulatedJob) {
        let job = Rc::new(job);
        let work = job.work.clone();
        world.log(format_args!("client: {} is {work:?}", job.name));
        world.jobs.push(job.clone());
        self.expect(&job);
        self.clone().submit(world, site, job.clone(), false);
        for _ in 0..3 {
            let (users, name, delay) =
                (self.clone(), job.name.clone(), world.some_seconds(0.0..12.0));
            world.after(delay, move |world| users.interfere(world, &name));
        }
    }

    pub(super) fn expect(&self, job: &Rc<SimulatedJob>) {
        self.0.borrow_mut().pending.insert(job.name.clone(), job.clone());
    }

    fn submit(self, world: &mut World, site: SiteIndex, job: Rc<SimulatedJob>, may_exist: bool) {
        world.submit(site, job.clone(), move |world, answer| match answer {
            Answer::Job { .. } => self.wait(world, job),
            Answer::Refused if !may_exist && world.chance(0.4) => self.leave(&job),
            _ => {
                let site = any_site(world);
                self.submit(world, site, job, may_exist || answer != Answer::Refused);
            }
        });
    }

    pub(super) fn wait(self, world: &mut World, job: Rc<SimulatedJob>) {
        let site = any_site(world);
        world.enquire(site, &job.name.clone(), Request::Wait, move |world, answer| match answer {
            Answer::Job { state: Some(State::Done(_) | State::Incomplete(..)), .. } => {
                world.fetch_result(site, &job.name, ClientCall::Fetch);
                self.leave(&job);
            }
            Answer::Job { state, .. } => {
                self.carry_on(world, &job, state.as_ref());
                self.leave(&job);
            }
            Answer::NoSuchJob => self.leave(&job),
            _ => self.wait(world, job),
        });
    }

    fn leave(&self, job: &SimulatedJob) {
        self.0.borrow_mut().pending.remove(&job.name);
    }

    /// A second client of the same user, at the same time as the first.
    fn interfere(self, world: &mut World, name: &str) {
        let site = any_site(world);
        match world.random.random_range(0..20) {
            _ if !self.faults_are_allowed() => {}
            0 => world.cancel(site, name),
            // It could not tell a resumed job's result from the stopped one's.
            1..5 if !world.has_bad_shots => world.fetch_result(site, name, ClientCall::Fetch),
            _ => world.enquire(site, name, Request::Status, |_, _| {}),
        }
    }
}
