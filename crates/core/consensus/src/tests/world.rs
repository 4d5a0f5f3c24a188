//! Replicas in virtual time. After every event it checks that no two of them disagree, and that no
//! term has two leaders.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use gridspan_model::{Link, Network, Peer, Rate, Role, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::{
    ClocksAtStart, Consensus, Durable, Effect, Envelope, Event, Machine, Note, Reading, Readings,
    Receipt, SiteAtStart, SiteWitness, Start, Summary, Write, WriteNumber,
};

const TICK_MS: u64 = 50;

/// Between the five sites of `halvard.toml` that have replicas. A sixth replica is 100 ms from all.
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [0, 5, 18, 28, 85],
    [5, 0, 22, 24, 90],
    [18, 22, 0, 15, 70],
    [28, 24, 15, 0, 80],
    [85, 90, 70, 80, 0],
];

/// A state machine that appends each command to a list.
#[derive(Default, Serialize, Deserialize)]
pub struct List(pub Vec<u64>);

impl Machine for List {
    type Command = u64;

    fn apply(&mut self, command: u64) {
        self.0.push(command);
    }
}

/// One replica's process and disk.
#[derive(Default)]
pub struct Host {
    pub process: Option<Consensus<List>>,
    pub disk: Option<Durable>,
    pub paused: bool,
    pub disk_hangs: bool,
    /// The disk as the last process vouched for it, until the host loses its memory.
    pub mark: Option<Durable>,
    /// The mark's other half.
    pub readings: Readings,
    /// What is left of a log that was damaged.
    pub damaged: Option<Summary>,
    boot: u64,
    unsynced: VecDeque<(u64, WriteNumber, Write, bool)>,
}

/// A machine's disk and memory.
pub type Snapshot = (Option<Durable>, Option<Durable>, Readings);

/// How many gateways witness each replica's writes, in a world that has any.
pub const GATEWAYS: usize = 2;

/// A message on its way, between two replicas or between one and a gateway of its site.
#[derive(Clone)]
enum Post {
    Envelope(Envelope),
    Note(usize, Note),
    Receipt(usize, Receipt),
}

/// Replicas on a simulated network.
pub struct World {
    pub hosts: Vec<Host>,
    /// Each host's, or none at all. One that is down is `None`.
    pub gateways: Vec<[Option<SiteWitness>; GATEWAYS]>,
    /// The one whose gateways run on its own machine.
    pub host_with_gateways: Option<usize>,
    pub random: ChaCha8Rng,
    pub now_ms: u64,
    /// Directions in which messages are lost.
    pub cut: BTreeSet<(usize, usize)>,
    /// Directions in which messages wait.
    pub held: BTreeSet<(usize, usize)>,
    /// Whether messages are at times lost, doubled and seconds late.
    pub rough: bool,
    /// Whether the wall clock reads the same at every start, as on a machine that has gone back.
    pub has_stopped_clock: bool,
    /// The longest list that any replica has applied.
    pub history: Vec<u64>,
    pub leaders: BTreeMap<u64, usize>,
    founders: usize,
    network: Arc<Network>,
    in_flight: BTreeMap<(u64, u64), (usize, usize, Post)>,
    pub sent: u64,
}

/// Each host is a site of its own, except that those from this one on share a site.
pub const FIRST_AT_THE_LAST_SITE: usize = 6;

pub fn peer(host: usize) -> Peer {
    let name = |host| format!("r{host}").parse().unwrap();
    let site = gridspan_model::Site(name(host.min(FIRST_AT_THE_LAST_SITE)));
    Peer { site, role: Role::Replica, name: name(host) }
}

fn gateway(host: usize, number: usize) -> Peer {
    Peer { role: Role::Gateway, name: format!("g{number}").parse().unwrap(), ..peer(host) }
}

fn host_of(peer: Peer) -> usize {
    peer.name.as_str()[1..].parse().unwrap()
}

fn round_trip_ms(from: usize, to: usize) -> u64 {
    ROUND_TRIPS_MS.get(from).and_then(|row| row.get(to)).copied().unwrap_or(100)
}

impl World {
    /// Founded and running, with one host to spare. The fabric never notices a death here.
    pub fn new(founders: usize, seed: u64) -> Self {
        let mut world = Self::unstarted(founders, seed);
        (0..founders).for_each(|host| world.start(host));
        world
    }

    /// The same, where gateways witness the replicas' writes.
    pub fn with_gateways(founders: usize, seed: u64) -> Self {
        let mut world = Self::unstarted(founders, seed);
        world.gateways = vec![Default::default(); founders + 1];
        for host in 0..=founders {
            (0..GATEWAYS).for_each(|number| world.start_gateway(host, number));
        }
        (0..founders).for_each(|host| world.start(host));
        world
    }

    pub fn start_gateway(&mut self, host: usize, number: usize) {
        let machine = u64::from(self.host_with_gateways != Some(host));
        let witness = SiteWitness::new(gateway(host, number), machine, self.random.random());
        self.gateways[host][number] = Some(witness);
    }

    fn unstarted(founders: usize, seed: u64) -> Self {
        let link = |from, to| Link {
            from: peer(from).site,
            to: peer(to).site,
            capacity: Rate::default(),
            used: Rate::default(),
            round_trip: Duration::from_millis(round_trip_ms(from, to)),
        };
        let all = 0..=founders;
        let links =
            all.clone().flat_map(|from| all.clone().map(move |to| link(from, to))).collect();
        let network =
            Network { links, reachable: all.clone().map(peer).collect(), ..Network::default() };
        let disk = |host| Durable::found(peer(host), (0..founders).map(peer));
        Self {
            hosts: all.map(|host| Host { disk: disk(host), ..Host::default() }).collect(),
            gateways: Vec::new(),
            host_with_gateways: None,
            random: ChaCha8Rng::seed_from_u64(seed),
            now_ms: 0,
            cut: BTreeSet::new(),
            held: BTreeSet::new(),
            rough: false,
            has_stopped_clock: false,
            history: Vec::new(),
            leaders: BTreeMap::new(),
            founders,
            network: Arc::new(network),
            in_flight: BTreeMap::new(),
            sent: 0,
        }
    }

    pub fn start(&mut self, host: usize) {
        self.start_with(host, false);
    }

    pub fn start_with(&mut self, host: usize, trust_disk: bool) {
        self.kill(host);
        self.launch(host, trust_disk);
    }

    /// Only the process ends, so the host keeps its mark.
    pub fn restart_process(&mut self, host: usize) {
        self.end_process(host);
        self.launch(host, false);
    }

    pub fn end_process(&mut self, host: usize) {
        let Host { disk, mark, readings, boot, .. } = std::mem::take(&mut self.hosts[host]);
        self.hosts[host] = Host { disk, mark, readings, boot, ..Host::default() };
    }

    /// Of a machine whose process has ended.
    pub fn snapshot(&self, host: usize) -> Snapshot {
        let Host { disk, mark, readings, .. } = &self.hosts[host];
        (disk.clone(), mark.clone(), readings.clone())
    }

    pub fn go_back(&mut self, n: usize, snapshot: &Snapshot) {
        let host = &mut self.hosts[n];
        (host.disk, host.mark, host.readings) = snapshot.clone();
        self.restart_process(n);
    }

    fn launch(&mut self, host: usize, trust_disk: bool) {
        let (listed, disk) =
            ((0..self.founders).map(peer).collect(), self.hosts[host].disk.clone());
        let is_disk_current = disk.is_some() && disk == self.hosts[host].mark;
        let wall_clock = if self.has_stopped_clock { Duration::ZERO } else { self.now().0 };
        let start = Start {
            me: peer(host),
            listed,
            disk,
            damaged: self.hosts[host].damaged,
            site: (!self.gateways.is_empty()).then(|| SiteAtStart {
                machine: 0,
                gateways: (0..GATEWAYS).map(|number| gateway(host, number)).collect(),
            }),
            trust_disk,
            disk_current_at: is_disk_current.then_some(wall_clock),
            clocks: ClocksAtStart {
                own: Some(Reading { boot: self.hosts[host].boot, since_boot: self.now().0 }),
                noted: self.hosts[host].readings.clone(),
            },
            seed: self.random.random(),
        };
        self.hosts[host].process = Some(Consensus::new(self.now(), start));
        self.collect(host);
    }

    pub fn restart_from(&mut self, host: usize, disk: Option<Durable>) {
        self.hosts[host].disk = disk;
        self.start(host);
    }

    /// The machine restarts, and finds its log's records damaged.
    pub fn restart_damaged(&mut self, host: usize) {
        self.kill(host);
        let lost = self.hosts[host].disk.take().map(Write::Replace);
        self.hosts[host].damaged = lost.and_then(|disk| Summary::after(None, &disk));
        self.launch(host, false);
    }

    /// Unsynced writes are lost.
    pub fn kill(&mut self, host: usize) {
        let (disk, boot) = (self.hosts[host].disk.take(), self.hosts[host].boot + 1);
        self.hosts[host] = Host { disk, boot, ..Host::default() };
    }

    /// Cuts `side` off from the rest, both ways, and heals all else.
    pub fn partition(&mut self, side: &[usize]) {
        let all = 0..self.hosts.len();
        let pairs = all.clone().flat_map(|from| all.clone().map(move |to| (from, to)));
        self.cut = pairs.filter(|(from, to)| side.contains(from) != side.contains(to)).collect();
    }

    /// Has the fabric report a queue between two hosts' sites.
    pub fn report_queue(&mut self, (from, to): (usize, usize), queue_ms: u64) {
        let link = (peer(from).site, peer(to).site);
        Arc::make_mut(&mut self.network).queues = [(link, Duration::from_millis(queue_ms))].into();
    }

    pub fn process(&self, host: usize) -> &Consensus<List> {
        self.hosts[host].process.as_ref().unwrap()
    }

    pub fn list(&self, host: usize) -> Option<&[u64]> {
        Some(&self.hosts[host].process.as_ref()?.state()?.0.0)
    }

    /// The waking replica that leads in the highest term.
    pub fn leader(&self) -> Option<usize> {
        let awake = self.hosts.iter().enumerate().filter(|(_, host)| !host.paused);
        let terms = awake.filter_map(|(n, host)| Some((host.process.as_ref()?.leading()?, n)));
        terms.max().map(|(_, host)| host)
    }

    pub fn voting(&self) -> usize {
        let voting = |leader| {
            (0..self.hosts.len()).filter(move |&n| self.process(leader).is_voting(peer(n)))
        };
        self.leader().map_or(0, |leader| voting(leader).count())
    }

    pub fn act<T>(&mut self, host: usize, act: impl FnOnce(&mut Consensus<List>) -> T) -> T {
        let outcome = act(self.hosts[host].process.as_mut().unwrap());
        self.collect(host);
        outcome
    }

    /// Proposes until the value has been applied somewhere.
    pub fn commit(&mut self, value: u64) {
        for _ in 0..100 {
            if let Some(leader) = self.leader() {
                self.act(leader, |process| process.propose(&value));
            }
            self.run(300);
            if self.history.contains(&value) {
                return;
            }
        }
        panic!("{value} was never committed");
    }

    /// Returns the milliseconds that it took.
    #[track_caller]
    pub fn until(&mut self, holds: impl Fn(&Self) -> bool) -> u64 {
        let start = self.now_ms;
        while !holds(self) {
            assert!(self.now_ms - start < 60_000, "it never came to hold");
            self.run(1);
        }
        self.now_ms - start
    }

    pub fn run(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now_ms += 1;
            self.deliver();
            for host in 0..self.hosts.len() {
                self.sync(host);
                if (self.now_ms + 7 * host as u64).is_multiple_of(TICK_MS) {
                    self.handle(host, Event::Tick(self.network.clone()));
                }
            }
        }
    }

    fn now(&self) -> Time {
        Time(Duration::from_millis(self.now_ms))
    }

    fn deliver(&mut self) {
        while let Some(first) = self.in_flight.first_entry().filter(|e| e.key().0 <= self.now_ms) {
            let ((_, number), (from, to, post)) = first.remove_entry();
            if self.hosts[to].paused || self.held.contains(&(from, to)) {
                self.in_flight.insert((self.now_ms + 20, number), (from, to, post));
                continue;
            }
            match post {
                _ if self.cut.contains(&(from, to)) => {}
                Post::Envelope(envelope) => {
                    self.handle(to, Event::Message { from: peer(from), envelope })
                }
                Post::Note(number, note) => {
                    let witness = self.gateways[to][number].as_mut();
                    if let Some(receipt) = witness.and_then(|it| it.answer(peer(from), note)) {
                        self.send(to, to, Post::Receipt(number, receipt));
                    }
                }
                Post::Receipt(number, receipt) => {
                    self.handle(to, Event::Receipt { from: gateway(to, number), receipt })
                }
            }
        }
    }

    fn sync(&mut self, n: usize) {
        let (host, now_ms) = (&mut self.hosts[n], self.now_ms);
        let working = !host.paused && !host.disk_hangs;
        if let Some((_, number, write, is_vouched)) =
            host.unsynced.pop_front_if(|w| working && w.0 <= now_ms)
        {
            write.apply_to(&mut host.disk);
            host.mark = host.disk.as_ref().filter(|_| is_vouched).cloned();
            self.handle(n, Event::Persisted(number));
        }
    }

    fn handle(&mut self, host: usize, event: Event) {
        let now = self.now();
        if let Host { process: Some(process), paused: false, readings, .. } = &mut self.hosts[host]
        {
            process.handle(now, event);
            readings.clone_from(process.readings());
            self.collect(host);
        }
    }

    fn collect(&mut self, from: usize) {
        while let Some(effect) = self.hosts[from].process.as_mut().and_then(Consensus::poll) {
            match effect {
                Effect::Send(to, envelope) => {
                    self.send(from, host_of(to), Post::Envelope(envelope))
                }
                Effect::Tell(to, note) => self.send(from, from, Post::Note(host_of(to), note)),
                Effect::Persist(number, write) => {
                    let due =
                        self.now_ms + self.random.random_range(1..if self.rough { 60 } else { 5 });
                    let is_vouched = self.process(from).vouches_for(number);
                    self.hosts[from].unsynced.push_back((due, number, write, is_vouched));
                }
            }
        }
        if let Some(term) = self.process(from).leading() {
            assert_eq!(*self.leaders.entry(term).or_insert(from), from, "two leaders in a term");
        }
        let list = self.list(from).unwrap_or_default();
        let shared = list.len().min(self.history.len());
        assert!(list[..shared] == self.history[..shared], "replicas have diverged");
        let new = list[shared..].to_vec();
        self.history.extend(new);
    }

    fn send(&mut self, from: usize, to: usize, post: Post) {
        let fate = if self.rough { self.random.random_range(0..100) } else { 100 };
        let extra_delays_ms = match fate {
            0..5 => vec![],
            5..8 => vec![0, self.random.random_range(0..4000)],
            8..14 => vec![self.random.random_range(0..2000)],
            _ => vec![0],
        };
        let is_inside_site = !matches!(post, Post::Envelope(_));
        let delay_ms = if is_inside_site { 1 } else { round_trip_ms(from, to).div_ceil(2) };
        for extra_ms in extra_delays_ms {
            self.sent += 1;
            let due = self.now_ms + delay_ms + extra_ms;
            self.in_flight.insert((due, self.sent), (from, to, post.clone()));
        }
    }
}
