//! Broadcasts in virtual time, over links with bandwidth. `--nocapture` shows the times.

mod common;

use std::{collections::BTreeMap, time::Duration};

use common::{halvard, link, site};
use gridspan_collective::broadcast::{Broadcast, Effect, Pieces, Plan};
use gridspan_model::{Network, Rate, Site, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MB: u64 = 1_000_000;
const STEP: Duration = Duration::from_millis(1);

struct World {
    now: Time,
    plan: Plan,
    real: Network,
    believed: Network,
    sites: BTreeMap<Site, Broadcast>,
    /// By arrival time and serial number: the sender, and what it sent.
    flying: BTreeMap<(Time, u64), (Site, Effect)>,
    sent: u64,
    busy_until: BTreeMap<(Site, Site), Time>,
    entered: BTreeMap<Site, u64>,
    finished: BTreeMap<Site, f64>,
}

impl World {
    fn new(network: Network, origin: &str, bytes: u64) -> Self {
        let members = network.links.iter().map(|link| link.to).collect();
        let plan = Plan { origin: site(origin), bytes, members };
        let start = |&me| (me, Broadcast::new(Time::default(), me, &plan));
        Self {
            now: Time::default(),
            sites: plan.members.iter().map(start).collect(),
            plan,
            real: network.clone(),
            believed: network,
            flying: BTreeMap::new(),
            sent: 0,
            busy_until: BTreeMap::new(),
            entered: BTreeMap::new(),
            finished: BTreeMap::new(),
        }
    }

    fn halvard(bytes: u64) -> Self {
        Self::new(halvard(), "bergen", bytes)
    }

    fn step(&mut self) {
        while let Some(due) = self.flying.first_entry().filter(|due| due.key().0 <= self.now) {
            match due.remove() {
                (from, Effect::Tell(to, message)) => {
                    self.sites.entry(to).and_modify(|site| site.hear(self.now, from, message));
                }
                (from, Effect::Send(to, piece)) => {
                    self.sites.entry(to).and_modify(|site| site.arrived(self.now, from, piece));
                }
            }
        }
        let mut effects = Vec::new();
        for (&me, site) in &mut self.sites {
            site.advance(self.now, &self.believed);
            effects.extend(std::iter::from_fn(|| site.poll()).map(|effect| (me, effect)));
            if site.complete() {
                self.finished.entry(me).or_insert(self.now.0.as_secs_f64());
            }
        }
        effects.into_iter().for_each(|(from, effect)| self.transmit(from, effect));
        self.now = self.now + STEP;
    }

    fn transmit(&mut self, from: Site, effect: Effect) {
        let (Effect::Tell(to, _) | Effect::Send(to, _)) = effect;
        // The fabric relays between sites that have no link.
        let link = self.real.link(from, to).copied().unwrap_or(link(from, to, 40.0, 200.0));
        let mut leaves = self.now;
        if let Effect::Send(_, piece) = effect {
            assert!(self.sites[&from].has(piece));
            let range = Pieces::of(self.plan.bytes).range(piece).unwrap();
            let busy = self.busy_until.entry((from, to)).or_default();
            *busy = self.now.max(*busy) + link.capacity.time_for(range.end - range.start);
            *self.entered.entry(to).or_default() += range.end - range.start;
            leaves = *busy;
        }
        self.sent += 1;
        self.flying.insert((leaves + link.round_trip / 2, self.sent), (from, effect));
    }

    fn run_for(&mut self, milliseconds: u32) {
        (0..milliseconds).for_each(|_| self.step());
    }

    /// Returns the last site's time, and the most copies that entered one site.
    fn finish(&mut self) -> (f64, f64) {
        while !self.sites.values().all(Broadcast::complete) {
            assert!(self.now.0.as_secs() < 300, "stuck, with only {:?} done", self.finished);
            self.step();
        }
        let most = self.entered.values().max().copied().unwrap_or(0);
        let copies = most as f64 / self.plan.bytes.max(1) as f64;
        println!("{} bytes: {copies:.3} copies, {:?}", self.plan.bytes, self.finished);
        (self.now.0.as_secs_f64(), copies)
    }
}

#[test]
fn every_site_gets_close_to_its_own_max_flow() {
    let mut world = World::halvard(100 * MB);
    assert!(world.finish().1 < 1.05);
    let flows = [("oslo", 2050.0), ("aberdeen", 2350.0), ("delft", 2100.0), ("halifax", 850.0)];
    for (name, mbit) in flows.into_iter().chain([("luanda", 300.0)]) {
        let floor = Rate::from_mbit(mbit).time_for(100 * MB).as_secs_f64();
        assert!(world.finished[&site(name)] < floor * 1.05 + 0.25, "{name}");
    }
    world.run_for(100);
    assert!(world.sites.values().all(Broadcast::released));
    world.run_for(500);
    assert!(world.flying.is_empty(), "a finished broadcast falls silent");
}

#[test]
fn any_size_from_any_origin_enters_each_site_once() {
    for origin in ["bergen", "halifax", "luanda"] {
        for bytes in [0, 1, 100_000, 8 * MB, 200 * MB] {
            let (seconds, copies) = World::new(halvard(), origin, bytes).finish();
            assert!(copies < 1.05 && seconds < bytes as f64 / 37.5e6 * 1.05 + 0.5);
        }
    }
}

#[test]
fn a_stalled_host_costs_no_extra_copies() {
    let mut world = World::halvard(8 * MB);
    world.run_for(100);
    let is_from_delft = |_: &_, (from, _): &mut (Site, Effect)| *from == site("delft");
    let held_up: Vec<_> = world.flying.extract_if(.., is_from_delft).collect();
    assert!(held_up.iter().any(|(_, (_, effect))| matches!(effect, Effect::Send(..))));
    world.run_for(5000);
    world.flying.extend(held_up);
    assert_eq!(world.finish().1, 1.0);
}

#[test]
fn a_collapsed_link_is_left_once_it_is_measured() {
    let mut world = World::halvard(100 * MB);
    world.run_for(1000);
    let into_luanda = (site("delft"), site("luanda"));
    let link = world.real.links.iter_mut().find(|link| (link.from, link.to) == into_luanda);
    link.unwrap().capacity = Rate::from_mbit(1.0);
    world.run_for(1000);
    world.believed = world.real.clone();
    let (seconds, copies) = world.finish();
    assert!(seconds < 4.0 && copies < 1.05);
}

#[test]
fn random_sparse_graphs_with_wrong_measurements_end() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..20 {
        let sites: Vec<Site> = (0..8).map(|index| site(&format!("s{index}"))).collect();
        let mut network = Network::default();
        for (to, from) in (1..8).flat_map(|to| (0..to).map(move |from| (to, from))) {
            if from == to / 2 || random.random_bool(0.2) {
                for (from, to) in [(sites[from], sites[to]), (sites[to], sites[from])] {
                    let mbit = random.random_range(20.0..1000.0);
                    network.links.push(link(from, to, mbit, random.random_range(5.0..150.0)));
                }
            }
        }
        let mut world = World::new(network, "s3", 30 * MB);
        for link in &mut world.believed.links {
            link.capacity.bytes_per_second *= random.random_range(0.5..2.0);
        }
        assert!(world.finish().1 < 1.05);
    }
}
