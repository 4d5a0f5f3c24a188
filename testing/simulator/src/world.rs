//! Virtual time, and everything that lives in it.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BinaryHeap},
    fmt,
    ops::Range,
    rc::Rc,
    time::Duration,
};

use gridspan_checkers::History;
use gridspan_model::{Peer, workload::Topology};
use gridspan_nemesis::Phase;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    chaos::MpiUsers,
    client::Clients,
    driver::{Caches, Disk, Gangs, Hosts},
    faults::Faults,
    hardware::{Hardware, Queues},
    job::SimulatedJob,
    net::Net,
    process::{Pid, Process},
    totals::Totals,
};

/// Something that happens at one instant.
pub type Step = Box<dyn FnOnce(&mut World)>;

/// A site's place in the topology's list.
pub type SiteIndex = usize;

/// One simulation: its clock, its queue of events, and every process, link and disk.
pub struct World {
    pub now: Duration,
    pub random: ChaCha8Rng,
    pub topology: Topology,
    pub processes: Vec<Process>,
    /// The gateways and replicas.
    pub members: BTreeMap<Peer, Pid>,
    pub disks: BTreeMap<Pid, Disk>,
    pub hosts: Hosts,
    pub hardware: Hardware,
    pub queues: Queues,
    pub caches: Caches,
    pub net: Net,
    pub jobs: Vec<Rc<SimulatedJob>>,
    pub clients: Clients,
    pub gangs: Gangs,
    pub mpi_users: MpiUsers,
    pub faults: Faults,
    /// Most jobs have chunks that always fail, and users resume those that stop.
    pub has_bad_shots: bool,
    /// The bytes of a night's model that differ from one run to the next.
    pub edited: std::ops::Range<u64>,
    /// Some jobs' chunks span two nodes.
    pub has_node_sets: bool,
    pub has_large_results: bool,
    pub has_sliding_outputs: bool,
    /// Outputs are so narrow, and surveys so large, that partials have homes.
    pub has_homes: bool,
    /// Whether a replica's writes wait until a gateway of its site knows of them, as real ones do.
    pub has_site_witnesses: bool,
    /// Even results of a few megabytes go to the store hosts.
    pub spreads_all_results: bool,
    /// Those that are small enough ride in the log.
    pub has_small_results: bool,
    /// How many restarts the operators have yet to make.
    pub planned_restarts: usize,
    pub history: History,
    pub totals: Totals,
    pub trace: Trace,
    pub buffer_bytes: u64,
    triggers: Vec<(Phase, Step)>,
    queue: BinaryHeap<Due>,
    serial: u64,
}

/// The sites and sizes from which a [`World`] is built.
pub struct Shape {
    pub topology: Topology,
    pub nodes_per_host: u32,
    /// What a gateway may fetch ahead of its nodes.
    pub buffer_bytes: u64,
}

/// What is done with a line for each event that a state machine is given.
pub enum Trace {
    Off,
    Hash(Box<blake3::Hasher>),
    Print,
}

struct Due {
    at: Duration,
    serial: u64,
    step: Step,
}

impl World {
    /// Every process is about to start, and the replicas' disks are newly founded.
    pub fn new(seed: u64, shape: Shape, trace: Trace) -> Self {
        let Shape { topology, nodes_per_host, buffer_bytes } = shape;
        let mut world = Self {
            now: Duration::ZERO,
            random: ChaCha8Rng::seed_from_u64(seed),
            processes: Vec::new(),
            members: BTreeMap::new(),
            disks: BTreeMap::new(),
            hosts: Hosts::new(nodes_per_host),
            hardware: Hardware::default(),
            queues: Queues::default(),
            caches: Caches::default(),
            net: Net::new(&topology),
            jobs: Vec::new(),
            clients: Clients::default(),
            gangs: Gangs::default(),
            mpi_users: MpiUsers::default(),
            faults: Faults::default(),
            has_bad_shots: false,
            edited: 0..0,
            has_node_sets: false,
            has_large_results: false,
            has_sliding_outputs: false,
            has_homes: false,
            has_site_witnesses: false,
            spreads_all_results: false,
            has_small_results: false,
            planned_restarts: 0,
            history: History::default(),
            totals: Totals::new(topology.sites.len()),
            triggers: Vec::new(),
            queue: BinaryHeap::new(),
            serial: 0,
            topology,
            trace,
            buffer_bytes,
        };
        world.populate();
        world.measure_forever();
        world
    }

    pub fn after(&mut self, delay: Duration, step: impl FnOnce(&mut Self) + 'static) {
        let (at, serial) = (self.now + delay, self.fresh_number());
        self.queue.push(Due { at, serial, step: Box::new(step) });
    }

    /// Takes the step the next time that a job reaches the phase.
    pub fn upon(&mut self, phase: Phase, step: impl FnOnce(&mut Self) + 'static) {
        self.triggers.push((phase, Box::new(step)));
    }

    pub fn reach(&mut self, phase: Phase) {
        let due: Vec<_> = self.triggers.extract_if(.., |(at, _)| *at == phase).collect();
        due.into_iter().for_each(|(_, step)| self.after(Duration::ZERO, step));
    }

    /// Whether the goal was reached within the limit.
    pub fn run_until(&mut self, limit: Duration, goal: impl Fn(&Self) -> bool) -> bool {
        /// Asking after every step would cost more than the steps.
        const LOOK_EVERY: Duration = Duration::from_millis(100);
        let deadline = self.now + limit;
        while !goal(self) {
            if self.now >= deadline {
                return false;
            }
            self.run_for(LOOK_EVERY);
        }
        true
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while self.queue.peek().is_some_and(|due| due.at <= end) {
            let Due { at, step, .. } = self.queue.pop().expect("it was just seen");
            self.now = at;
            step(self);
        }
        self.now = end;
    }

    pub fn fresh_number(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random_bool(probability)
    }

    pub fn some_seconds(&mut self, range: Range<f64>) -> Duration {
        Duration::from_secs_f64(self.random.random_range(range))
    }

    pub fn log(&mut self, line: fmt::Arguments) {
        let now = self.now.as_secs_f64();
        match &mut self.trace {
            Trace::Off => {}
            Trace::Hash(hasher) => drop(hasher.update(format!("{now} {line}").as_bytes())),
            Trace::Print => println!("{now:10.4} {line}"),
        }
    }
}

/// The earliest is the greatest, and of two at one instant the one that was scheduled first.
impl Ord for Due {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.serial).cmp(&(self.at, self.serial))
    }
}

impl PartialOrd for Due {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Due {
    fn eq(&self, other: &Self) -> bool {
        self.serial == other.serial
    }
}

impl Eq for Due {}
