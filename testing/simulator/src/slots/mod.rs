//! Who gets the slots, and who is blamed: scripted consortia, judged by the kernels that they ran.

mod absences;
mod allocations;
mod blame;
mod costs;
mod failing_fast;
mod kept_work;
mod large_sites;
mod leases;
mod loading;
mod many_users;
mod mishaps;
mod node_sets;
mod policies;
mod preemption;
mod queue;
mod ranks;
mod recipients;
mod room;
mod shapes;
mod shares;
mod stalls;
mod verify;

use std::{collections::BTreeSet, ops::Range, rc::Rc, sync::Arc, time::Duration};

use gridspan_checkers::CheckedJob;
use gridspan_model::{
    Needs, Role,
    cost::Costs,
    job::{JobSpec, Percentage, Work},
    status::{JobRecord, Outcome},
    workload::{Compute, Dtype, Hot, Image, Topology},
};
use gridspan_protocol::request::{Request, Response};

use crate::{
    job::{Outputs, SimulatedJob, describe},
    process::{Death, Machine, Pid},
    totals::KernelRun,
    world::{Shape, Trace, World},
};

const CHUNK_BYTES: u64 = 1000;
/// More chunks than any test lets a job compute.
const ENDLESS: u64 = 100_000;

fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

/// Sites `a`, `b`, … with so many nodes of `slots` cores, two nodes to a host, all linked.
fn consortium(nodes: &[u32], slots: u32) -> World {
    let mut world = unstarted_consortium(nodes, slots, |_, _| true);
    world.run_for(seconds(3.0));
    world
}

fn unstarted_consortium(nodes: &[u32], slots: u32, are_linked: fn(char, char) -> bool) -> World {
    let names = || ('a'..).take(nodes.len());
    let sites = names().zip(nodes).enumerate().map(|(place, (name, nodes))| {
        let replicas = u32::from(place < 3);
        format!(
            "[[site]]\nname = '{name}'\nnodes = {nodes}\nslots = {slots}\nreplicas = {replicas}\n"
        )
    });
    let pairs = names().flat_map(|one| ('a'..one).map(move |other| (one, other)));
    let links = pairs
        .filter(|&(a, b)| are_linked(a, b))
        .map(|(a, b)| format!("[[link]]\nbetween = ['{a}', '{b}']\nmbit = 200\nrtt_ms = 40\n"));
    let topology = Topology::parse("the test", &sites.chain(links).collect::<String>()).unwrap();
    let shape = Shape { topology, nodes_per_host: 2, buffer_bytes: 1 << 28 };
    let mut world = World::new(0, shape, Trace::Off);
    world.totals.kernels = Some(Default::default());
    world
}

/// A job whose input is at the first site.
#[derive(Clone)]
struct Submission {
    name: String,
    chunks: u64,
    chunk_s: f64,
    chunk_bytes: u64,
    priority: i8,
    needs: Needs,
    doomed: BTreeSet<u64>,
    skip_failed: u64,
    verify: Option<Percentage>,
    /// With any, the job runs on the same survey as the world's first, if that is as long.
    hot: Vec<Hot>,
    /// What the user says of them.
    costs: Option<Costs>,
    /// Unless its outputs are tiny.
    image: Option<Image>,
    /// Its outputs, if their values matter.
    exact: Option<CheckedJob>,
    chunk_timeout: Option<Duration>,
}

fn job(name: &str, chunks: u64, chunk_s: f64) -> Submission {
    let (needs, doomed, skip_failed, hot, costs) = Default::default();
    Submission {
        name: name.into(),
        chunks,
        chunk_s,
        chunk_bytes: CHUNK_BYTES,
        priority: 0,
        needs,
        doomed,
        skip_failed,
        verify: None,
        hot,
        costs,
        image: None,
        exact: None,
        chunk_timeout: None,
    }
}

impl Submission {
    fn priority(self, priority: i8) -> Self {
        Self { priority, ..self }
    }

    fn needing(mut self, change: impl FnOnce(&mut Needs)) -> Self {
        change(&mut self.needs);
        self
    }

    fn cpus(self, cpus: &str) -> Self {
        self.needing(|needs| needs.cpus = cpus.parse().unwrap())
    }

    fn enter(self, world: &mut World) -> Rc<SimulatedJob> {
        let Self {
            name,
            chunks,
            chunk_s,
            chunk_bytes,
            priority,
            needs,
            doomed,
            skip_failed,
            verify,
            hot,
            costs,
            image,
            exact,
            chunk_timeout,
        } = self;
        let survey = [(world.topology.sites[0].name, chunks)];
        let mut work = describe(world.jobs.len(), survey, chunk_bytes, None, None);
        Arc::make_mut(&mut work).needs = needs;
        Arc::make_mut(&mut work).costs = costs;
        Arc::make_mut(&mut work).kernel.timeout = chunk_timeout;
        Arc::make_mut(&mut work).skip_failed = skip_failed;
        Arc::make_mut(&mut work).acceptance.verify = verify;
        if let Some(first) =
            world.jobs.first().filter(|it| !hot.is_empty() && it.work.chunks() == chunks)
        {
            Arc::make_mut(&mut work).survey = first.work.survey.clone();
        }
        let node_seconds_per_gb = chunk_s * 1e9 / chunk_bytes as f64;
        let compute = Compute { node_seconds_per_gb, spread: 0.2, hot };
        let image = image.unwrap_or(Image { gb: 1e-6, dtype: Dtype::F32, aperture: 1.0 });
        let counting = || CheckedJob::counting(&name, chunks as usize);
        let outputs = match exact.or_else(|| (skip_failed > 0).then(counting)) {
            Some(job) => Outputs::Exact { job, cell_bytes: 8 },
            None => Outputs::Sized(image, None),
        };
        let job = SimulatedJob { name, priority, work, compute, crop: None, outputs, doomed };
        world.jobs.push(Rc::new(job));
        world.jobs.last().unwrap().clone()
    }

    /// Submits it and waits for it.
    fn follow(self, world: &mut World) {
        let job = self.enter(world);
        world.submit_and_wait(0, job);
    }

    /// The same, with its input at another site.
    fn follow_from(self, site: usize, world: &mut World) {
        let survey = [(world.topology.sites[site].name, self.chunks)];
        let work = describe(world.jobs.len(), survey, CHUNK_BYTES, None, None);
        drop(self.enter(world));
        let entered = world.jobs.last_mut().unwrap();
        Rc::get_mut(entered).unwrap().work = work;
        let entered = entered.clone();
        world.submit_and_wait(0, entered);
    }

    /// Submits it and goes away.
    fn leave(self, world: &mut World) {
        let job = self.enter(world);
        world.submit(0, job, |_, _| {});
    }
}

impl World {
    #[track_caller]
    fn outcome_within(&mut self, job: &str, limit_s: f64) -> Outcome {
        let has_ended = self.run_until(seconds(limit_s), |it| it.clients.endings.contains_key(job));
        if !has_ended {
            let job_record = self.job_record_of(job);
            panic!(
                "{job} has not ended after {limit_s} s: {:#?}\n{:?}",
                job_record.progress, job_record.notes
            );
        }
        self.clients.endings[job].1.clone()
    }

    #[track_caller]
    fn saves_within(&mut self, job: &str, limit_s: f64) {
        let outcome = self.outcome_within(job, limit_s);
        assert!(matches!(outcome, Outcome::Saved(_)), "{outcome:?}");
    }

    fn spec(&self, name: &str, work: Work) -> JobSpec {
        JobSpec {
            name: name.into(),
            owner: crate::client::user(self, name),
            priority: 0,
            submitted_at: self.now,
            parent: None,
            uploaded_from: Vec::new(),
            keep: None,
            is_lease: false,
            owner_revoked_before: <_>::default(),
            step_of: None,
            submission: Default::default(),
            globs: Default::default(),
            programs: Default::default(),
            work,
        }
    }

    fn answer(&mut self, request: Request) -> Response {
        let answer = Rc::new(std::cell::OnceCell::new());
        let place = answer.clone();
        self.ask(0, request, move |_, response| drop(place.set(response)));
        assert!(self.run_until(seconds(5.0), |_| answer.get().is_some()));
        answer.get().unwrap().clone()
    }

    fn job_record_of(&mut self, job: &str) -> JobRecord {
        let Response::Job(status) = self.answer(Request::JobRecord(job.into())) else { panic!() };
        status.job_record
    }

    fn alter(&mut self, site: usize, change: fn(&mut Machine)) -> Vec<Pid> {
        let nodes = self.at(site, Role::Node);
        nodes.iter().for_each(|&node| change(&mut self.processes[node].machine));
        nodes
    }

    /// Restarts a site's nodes on changed machines.
    fn refit(&mut self, site: usize, change: fn(&mut Machine)) {
        let nodes = self.alter(site, change);
        self.kill_all(nodes, Death::Killed, None, Some(seconds(0.1)));
        self.run_for(seconds(2.0));
    }

    /// Those of the jobs whose names begin so.
    fn kernels(&self, jobs: &str) -> impl Iterator<Item = &KernelRun> {
        self.totals
            .kernels
            .iter()
            .flat_map(|it| it.values())
            .filter(move |it| it.job.starts_with(jobs))
    }

    /// How many of their kernels ran at once in that time, on average.
    fn mean_running(&self, jobs: &str, during: &Range<Duration>) -> f64 {
        let overlap = |run: &KernelRun| {
            run.ended
                .unwrap_or(self.now)
                .min(during.end)
                .saturating_sub(run.began.max(during.start))
        };
        self.kernels(jobs)
            .map(overlap)
            .sum::<Duration>()
            .div_duration_f64(during.end - during.start)
    }

    /// Lets things settle, and then runs on for the time that is returned.
    fn observe(&mut self, settling_s: f64, lasting_s: f64) -> Range<Duration> {
        self.run_for(seconds(settling_s));
        let start = self.now;
        self.run_for(seconds(lasting_s));
        start..self.now
    }
}
