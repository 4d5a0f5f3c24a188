//! One seed: a small consortium under faults, which is then healed and must finish its jobs.

mod campaign;
mod inject;
pub(crate) mod mpi;
#[cfg(test)]
mod operator;
mod permanent;
mod profiles;
#[cfg(test)]
mod regressions;
mod remigration;
mod repairs;
mod rolling;
mod scenario;
mod series;
mod stores;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod tiles;
mod users;

use std::{
    cell::Cell,
    fmt,
    ops::Range,
    panic::{self, AssertUnwindSafe, catch_unwind},
    sync::Once,
    time::Duration,
};

pub use campaign::Campaign;
use gridspan_checkers::{ClientCall, Violation};
use gridspan_model::{
    Resources, Role,
    workload::{Action, SiteSpec, Victim},
};
use gridspan_nemesis::{Counts, Fault, Generator};
use gridspan_protocol::request::Request;
pub use mpi::MpiUsers;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
pub use repairs::FIRST_SEED as FIRST_SEED_WITH_BAD_SHOTS;

use self::users::Users;
use crate::{
    job::SimulatedJob,
    net::Noise,
    process::{Death, Program},
    world::{Trace, World},
};

/// After healing, for all jobs to end. Undisturbed, they take under 20 s together. Only if the nodes
/// that are left need longer than this just to compute them, the limit is twice what those need.
const ENDING_LIMIT: Duration = Duration::from_secs(120);
const TIDYING_LIMIT: Duration = Duration::from_secs(10);
/// Covers a scrub of every result, which finds the copies that have rotted.
const REPAIR_LIMIT: Duration = Duration::from_secs(120);
const AUDIT_LIMIT: Duration = Duration::from_secs(40);

/// The outcome of one seed.
pub struct Verdict {
    pub seed: u64,
    pub violations: Vec<Violation>,
    /// A panic, or what did not happen in time after healing.
    pub failure: Option<String>,
    pub faults: Counts,
    pub calls: usize,
    pub saved_jobs: usize,
    pub simulated: Duration,
    /// Of the trace, if it was hashed.
    pub hash: Option<blake3::Hash>,
}

impl Verdict {
    /// These seeds, up to the first with slots, end with an `--incremental` series of cropped jobs.
    pub const FIRST_WITH_SERIES: u64 = 900_000_000;

    /// From this seed on, nodes have several slots, and jobs have several shapes and owners.
    /// The same holds from this far into the seeds with bad shots.
    pub const FIRST_WITH_SLOTS: u64 = 1_000_000_000;

    /// In these seeds results are so small that they ride in the log.
    pub const WITH_SMALL_RESULTS: Range<u64> = 400_000_000..500_000_000;

    /// In these seeds results are large. So they are made in tiles.
    pub const WITH_LARGE_RESULTS: Range<u64> = 500_000_000..Self::FIRST_WITH_SLOTS;

    /// In these of them, outputs are windows that slide over more tiles, some of which settle early.
    pub const WITH_SLIDING_OUTPUTS: Range<u64> = 700_000_000..800_000_000;

    /// In these of them, half with such windows, results are spread over store hosts that fail.
    pub const WITH_STORE_HOSTS: Range<u64> = 790_000_000..810_000_000;

    /// In these of them, half with such store hosts, narrow partials have homes.
    pub const WITH_HOMES: Range<u64> = 809_000_000..811_000_000;

    /// From this seed on, some chunks also span two nodes, and some nodes' allocations end.
    pub const FIRST_WITH_NODE_SETS: u64 = 2_000_000_000;

    /// From this seed on, MPI jobs run beside the others.
    pub const FIRST_WITH_RANKS: u64 = 3_000_000_000;

    /// From this seed up to those with bad shots, every daemon is also restarted in turn.
    pub const FIRST_WITH_RESTARTS: u64 = 4_000_000_000;

    /// From this seed on, links also blip, and parts of hosts are slow or hung.
    pub const FIRST_WITH_SICK_PARTS: u64 = 2 * repairs::FIRST_SEED;

    /// With these, gateways witness the replicas' writes, and vouch for their disks after a restart.
    pub const WITH_SITE_WITNESSES: Range<u64> = 300_000_000..310_000_000;

    pub fn of_seed(seed: u64, trace: Trace) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(!seed);
        let mut shape = scenario::shape(&mut random);
        let has_slots = seed % repairs::FIRST_SEED >= Self::FIRST_WITH_SLOTS;
        if has_slots {
            shape
                .topology
                .sites
                .iter_mut()
                .for_each(|site| site.slots = random.random_range(2..=6));
        }
        let has_node_sets = seed % repairs::FIRST_SEED >= Self::FIRST_WITH_NODE_SETS;
        if has_node_sets {
            // Any site may be lost for good, so two must have room for a node set.
            shape.topology.sites[1].nodes = shape.topology.sites[1].nodes.max(2);
        }
        let has_homes = Self::WITH_HOMES.contains(&(seed % repairs::FIRST_SEED));
        if has_homes {
            scenario::widen_for_large_surveys(&mut shape);
        }
        let mut world = World::new(seed, shape, trace);
        world.has_homes = has_homes;
        world.has_site_witnesses = Self::WITH_SITE_WITNESSES.contains(&seed);
        world.has_node_sets = has_node_sets;
        world.has_large_results = Self::WITH_LARGE_RESULTS.contains(&(seed % repairs::FIRST_SEED));
        world.has_sliding_outputs =
            Self::WITH_SLIDING_OUTPUTS.contains(&(seed % repairs::FIRST_SEED));
        world.spreads_all_results = Self::WITH_STORE_HOSTS.contains(&(seed % repairs::FIRST_SEED));
        world.has_small_results = Self::WITH_SMALL_RESULTS.contains(&(seed % repairs::FIRST_SEED));
        world.has_bad_shots = seed >= repairs::FIRST_SEED;
        if has_node_sets || has_homes && seed.is_multiple_of(3) {
            scenario::limit_some_allocations(&mut world);
        }
        if has_slots {
            scenario::expose_some_sites(&mut world);
        }
        name_the_seed_on_panic(seed);
        let ending = catch_unwind(AssertUnwindSafe(|| play(&mut world, seed)));

        Self {
            seed,
            violations: [gridspan_checkers::check(&world.history), mpi::check(&world)].concat(),
            failure: ending.unwrap_or_else(|_| Err("it panicked".into())).err(),
            calls: world.history.calls.len(),
            saved_jobs: world.clients.results().count(),
            simulated: world.now,
            faults: world.faults.injected,
            hash: match world.trace {
                Trace::Hash(hasher) => Some(hasher.finalize()),
                Trace::Off | Trace::Print => None,
            },
        }
    }

    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.failure.is_none()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let seed = self.seed;
        if self.passed() {
            return write!(f, "seed {seed} passed");
        }
        self.failure.iter().try_for_each(|what| writeln!(f, "seed {seed}: {what}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "seed {seed}: {violation}"))?;
        f.write_str(&replay(seed))
    }
}

fn replay(seed: u64) -> String {
    format!("  replay: cargo run --release -p gridspan-simulator -- seed {seed} --trace")
}

/// A release build aborts at a panic, before any verdict.
fn name_the_seed_on_panic(seed: u64) {
    thread_local!(static SEED: Cell<Option<u64>> = const { Cell::new(None) });
    static HOOKED: Once = Once::new();
    SEED.set(Some(seed));
    HOOKED.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            usual(info);
            SEED.get().into_iter().for_each(|seed| eprintln!("{}", replay(seed)));
        }));
    });
}

fn play(world: &mut World, seed: u64) -> Result<(), String> {
    let topology = world.topology.clone();
    world.log(format_args!("{topology:?}"));
    let generator = &mut Generator::new(seed, &topology);
    let (users, mut window) = (Users::default(), world.some_seconds(6.0..24.0));
    if (Verdict::FIRST_WITH_RESTARTS..repairs::FIRST_SEED).contains(&seed) {
        // The longer windows leave time for the restarts.
        window = world.some_seconds(18.0..24.0);
        rolling::begin(world);
        users.arrive(world, window);
    }
    world.faults.backups.push(world.disks.clone());
    users.arrive(world, window);
    let has_ranks = seed % repairs::FIRST_SEED >= Verdict::FIRST_WITH_RANKS;
    for _ in (0..2).filter(|_| has_ranks) {
        let delay = world.some_seconds(0.0..0.6 * window.as_secs_f64());
        mpi::arrive(world, delay);
    }
    inject::schedule(world, &users, generator, window);
    if seed >= Verdict::FIRST_WITH_SICK_PARTS {
        for (trigger, step) in profiles::sick_parts(generator, window) {
            inject::take_step(world, &users, trigger, step);
        }
    }
    if world.spreads_all_results {
        stores::schedule(world, window);
    }
    world.run_for(window);
    world.faults.spares_store_hosts = true;

    users.stop_arriving();
    (world.net.noise, world.faults.kernel_fault_chance) = (Noise::default(), 0.0);
    world.heal();
    let mut course =
        demand(world, ENDING_LIMIT, "the restarts end", |world| world.planned_restarts == 0);
    if course.is_ok() && world.chance(0.25) {
        course = do_without_a_site(world, &users);
    }
    course = course.and_then(|()| settle(world, &users));
    if course.is_ok() && world.chance(0.5) {
        let users = Users::default();
        permanent::begin(world, &users, generator);
        if has_ranks {
            mpi::arrive(world, Duration::ZERO);
        }
        course = settle(world, &users);
    }
    if course.is_ok() && !world.has_bad_shots && world.chance(0.25) {
        course = remigration::play(world, generator);
    }
    if course.is_ok() && (Verdict::FIRST_WITH_SERIES..Verdict::FIRST_WITH_SLOTS).contains(&seed) {
        course = series::play(world, generator);
    }
    course.and(audit(world))
}

fn settle(world: &mut World, users: &Users) -> Result<(), String> {
    let jobs = users.pending().into_iter().map(|job| (uncomputed_s(world, &job), job));
    let jobs: Vec<_> = jobs.collect();
    let have_ended = |world: &World| users.are_done() && world.mpi_users.are_done();
    demand(world, ENDING_LIMIT, "every job ends", have_ended).or_else(|failure| {
        // The nodes that are left may be too few for the work, however well they are used.
        let floor: Duration =
            jobs.iter().map(|(work_s, job)| computing_time(world, job, *work_s)).sum();
        let has_ended =
            floor > ENDING_LIMIT && world.run_until(2 * floor - ENDING_LIMIT, have_ended);
        has_ended.then_some(()).ok_or(failure)
    })?;
    users.stop_arriving();
    world.heal();
    demand(world, REPAIR_LIMIT, "every replica has every result", is_whole)?;
    tidy_up(world)
}

/// Sites keep a stopped job until its finished work is saved, which takes what the links need.
/// So the limit runs from the last arrival of such work at a replica.
fn tidy_up(world: &mut World) -> Result<(), String> {
    let salvaged = |world: &World| {
        let partials = world.disks.values().flat_map(|disk| disk.partials.keys());
        partials.filter(|(owner, _)| world.clients.stopped.values().any(|job| job == owner)).count()
    };
    loop {
        let before = salvaged(world);
        let has_moved_on = |world: &World| is_tidy(world) || salvaged(world) > before;
        demand(world, TIDYING_LIMIT, "all scratch is gone", has_moved_on)?;
        if is_tidy(world) {
            return Ok(());
        }
    }
}

/// The seconds of the job's chunks that no node has finished yet.
fn uncomputed_s(world: &World, job: &SimulatedJob) -> f64 {
    let runs = world.totals.names.iter().filter(|(_, name)| **name == job.name);
    let computed: Vec<_> = runs.map(|(id, _)| &world.totals.computed[id].0).collect();
    let left =
        (0..job.work.chunks()).filter(|&chunk| !computed.iter().any(|it| it.contains(chunk)));
    left.map(|chunk| job.seconds(chunk)).sum()
}

/// How long so much of the job would keep all the sound nodes busy. Zero if they cannot run it.
fn computing_time(world: &World, job: &SimulatedJob, work_s: f64) -> Duration {
    let needs = &job.work.needs;
    let speed_of = |(site, spec): (usize, &SiteSpec)| {
        let is_sound = |&pid: &usize| {
            let process = &world.processes[pid];
            process.is_running() && process.machine.slowness.is_none()
        };
        let nodes = world.at(site, Role::Node).into_iter().filter(is_sound).count() as u32;
        let slots = nodes * Resources::with_cores(spec.slots).slots(needs);
        if nodes < needs.nodes.get() { 0.0 } else { f64::from(slots / needs.nodes) * spec.speed }
    };
    let speed: f64 = world.topology.sites.iter().enumerate().map(speed_of).sum();
    Duration::try_from_secs_f64(work_s / speed).unwrap_or_default()
}

fn demand(
    world: &mut World,
    limit: Duration,
    what: &str,
    goal: impl Fn(&World) -> bool,
) -> Result<(), String> {
    let since_s = world.now.as_secs_f64();
    let failure = || format!("from {since_s:.1} s it takes over {limit:?} until {what}");
    world.run_until(limit, goal).then_some(()).ok_or_else(failure)
}

fn is_whole(world: &World) -> bool {
    world.faults.recovering.is_none() && world.disks.keys().all(|&pid| world.has_every_result(pid))
}

fn is_tidy(world: &World) -> bool {
    world.processes.iter().all(|process| match &process.program {
        Program::Gateway(gateway) => gateway.jobs.is_empty() && gateway.proxies.is_empty(),
        Program::Node(node) => node.jobs.is_empty() && node.launcher.is_none(),
        Program::Replica(_) => {
            let mut owners =
                world.disks[&process.incarnation.pid].partials.keys().map(|&(job, _)| job);
            let is_stopped = |owner| world.clients.stopped.values().any(|&job| job == owner);
            owners.all(|owner| is_stopped(owner) || world.clients.latest_in_series == Some(owner))
        }
        Program::Dead => false,
    })
}

/// The jobs must not wait for a site that holds none of their files.
fn do_without_a_site(world: &mut World, users: &Users) -> Result<(), String> {
    demand(world, REPAIR_LIMIT, "every replica has every result", is_whole)?;
    let dispensable = |site: &_| {
        let others_compute = world.topology.sites.iter().any(|s| s.name != *site && s.nodes > 0);
        others_compute && !users.need(*site) && scenario::stays_connected(&world.topology, *site)
    };
    let sites: Vec<_> = world.topology.sites.iter().map(|s| s.name).filter(dispensable).collect();
    if let Some(&site) = sites.choose(&mut world.random).filter(|_| !users.are_done()) {
        world.count_qualified_fault(Fault::Kill(Victim::Site), "until every job has ended");
        world.apply(
            Action::Kill { what: Victim::Site, site: Some(site), fraction: None, disk: None },
            None,
        );
    }
    Ok(())
}

/// Cuts the power everywhere, or destroys a site, or both, and then asks for every job and result.
fn audit(world: &mut World) -> Result<(), String> {
    if world.chance(0.5) {
        world.count_qualified_fault(Fault::PowerCut, "before the audit");
        let everyone = world.select(|_| true);
        world.kill_all(everyone, Death::PowerCut, None, Some(Duration::from_millis(100)));
        demand(world, REPAIR_LIMIT, "the replicas are back from a power cut", is_whole)?;
    }
    let names: Vec<_> = world.topology.sites.iter().map(|site| site.name).collect();
    let lost = *names.choose(&mut world.random).expect("there are sites");
    if scenario::stays_connected(&world.topology, lost) {
        world.count_qualified_fault(Fault::Kill(Victim::Site), "before the audit");
        let victims = world.victims(Victim::Site, Some(lost), None);
        world.kill_all(victims, Death::PowerCut, None, None);
    }
    let survivors =
        world.select(|process| process.peer.role == Role::Gateway && process.is_alive());
    let site = world.processes[*survivors.choose(&mut world.random).expect("sites are left")].site;
    for job in world.jobs.clone() {
        match world.clients.endings.get(&job.name) {
            Some((_, outcome)) if outcome.result().is_some() => {
                world.fetch_result(site, &job.name, ClientCall::Audit)
            }
            _ => world.enquire(site, &job.name, Request::Status, |_, _| {}),
        }
    }
    let calls = world.history.calls.len() + world.jobs.len();
    demand(world, AUDIT_LIMIT, "the audit ends", |world| {
        !world.is_fetching()
            && world.clients.open_cancellations == 0
            && world.history.calls.len() >= calls
    })
}
