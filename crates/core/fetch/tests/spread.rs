//! Files spread in virtual time, over links with bandwidth. `--nocapture` shows the times.

use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    time::Duration,
};

use gridspan_fetch::{
    Effect, Expectation, Fetcher, Holder, Provider, Swarm,
    providers::{announcement_delay, neighbours},
};
use gridspan_model::{
    Link, Network, Rate, Site, Time,
    blocks::{Block, Blocks},
};

const MB: u64 = 1_000_000;

/// Receivers, by number, that take blocks from each other. Number 0 has them all.
struct World {
    now: Time,
    step: Duration,
    blocks: Blocks,
    members: Vec<Member>,
    /// By sender and receiver.
    paths: BTreeMap<(usize, usize), Path>,
    /// By time and serial number.
    due: BTreeMap<(Time, usize), Event>,
    serial: usize,
    /// One request in so many fails.
    failing_one_in: usize,
    /// Whether the fetcher is left to notice that for itself.
    fails_silently: bool,
}

struct Member {
    name: Holder,
    fetcher: Fetcher,
    /// What all of its transfers share, each way.
    interface: Rate,
    finished_s: Option<f64>,
    sent_bytes: f64,
    received_bytes: f64,
}

struct Path {
    rate: Rate,
    round_trip: Duration,
    announcement_delay: Duration,
    /// The requested blocks, with the bytes that are left of each.
    queue: VecDeque<(Block, f64)>,
}

enum Event {
    Asked(usize, usize, Effect),
    Arrived(usize, usize, Block),
    Announced(usize, usize, Vec<Block>),
}

impl World {
    fn new(bytes: u64, step: Duration, names: Vec<Holder>, interface: Rate) -> Self {
        let (blocks, now) = (Blocks::of(bytes), Time::default());
        let member = |(number, name)| {
            let mut fetcher = Fetcher::new(blocks, number as u64);
            if number == 0 {
                blocks.all().for_each(|block| fetcher.arrived(now, None, block));
            }
            fetcher.want(now, blocks.all());
            Member {
                name,
                fetcher,
                interface,
                finished_s: None,
                sent_bytes: 0.0,
                received_bytes: 0.0,
            }
        };
        let members = names.into_iter().enumerate().map(member).collect();
        Self {
            now,
            step,
            blocks,
            members,
            paths: BTreeMap::new(),
            due: BTreeMap::new(),
            serial: 0,
            failing_one_in: usize::MAX,
            fails_silently: false,
        }
    }

    fn connect(
        &mut self,
        from: usize,
        to: usize,
        rate: Rate,
        round_trip: Duration,
        delay: Duration,
    ) {
        let path = Path { rate, round_trip, announcement_delay: delay, queue: VecDeque::new() };
        self.paths.insert((from, to), path);
        let held = self.blocks.all().filter(|&block| self.members[from].fetcher.has(block));
        self.after(delay, Event::Announced(from, to, held.collect()));
    }

    fn after(&mut self, delay: Duration, event: Event) {
        self.serial += 1;
        self.due.insert((self.now + delay, self.serial), event);
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Asked(from, to, Effect::Request(provider, block))
                if self.serial.is_multiple_of(self.failing_one_in)
                    || !self.members[from].fetcher.has(block) =>
            {
                self.serial += 1;
                if !self.fails_silently {
                    self.members[to].fetcher.failed(self.now, provider, block);
                }
            }
            Event::Asked(from, to, Effect::Request(_, block)) => {
                let bytes = self.blocks.range(block).count() as f64;
                self.paths.get_mut(&(from, to)).unwrap().queue.push_back((block, bytes));
            }
            Event::Asked(from, to, Effect::Cancel(_, block)) => {
                self.paths.get_mut(&(from, to)).unwrap().queue.retain(|&(other, _)| other != block);
            }
            Event::Announced(from, to, blocks) => {
                let name = self.members[from].name;
                self.members[to].fetcher.announced(name, blocks);
            }
            Event::Arrived(from, to, block) => {
                let name = self.members[from].name;
                self.members[to].fetcher.arrived(self.now, Some(name.into()), block);
                let onward = self.paths.range((to, 0)..(to + 1, 0));
                let delays = onward.map(|(&(_, next), path)| {
                    (next, path.round_trip / 2 + path.announcement_delay)
                });
                for (next, delay) in Vec::from_iter(delays) {
                    self.after(delay, Event::Announced(to, next, vec![block]));
                }
            }
        }
    }

    /// An interface is shared equally, and what one transfer cannot use goes to the others.
    fn move_bytes(&mut self) {
        let seconds = self.step.as_secs_f64();
        let room =
            self.members.iter().map(|member| [member.interface.bytes_per_second * seconds; 2]);
        let mut room = Vec::from_iter(room);
        let mut busy = Vec::from_iter(
            self.paths
                .iter_mut()
                .map(|(&ends, path)| (ends, path.rate.bytes_per_second * seconds, path)),
        );
        let mut arrivals = Vec::new();
        for _round in 0..4 {
            busy.retain(|(_, path_room, path)| !path.queue.is_empty() && *path_room > 0.0);
            let mut users = vec![[0.0; 2]; room.len()];
            for &((from, to), ..) in &busy {
                users[from][0] += 1.0;
                users[to][1] += 1.0;
            }
            let before = room.clone();
            for ((from, to), path_room, path) in &mut busy {
                let share =
                    f64::min(before[*from][0] / users[*from][0], before[*to][1] / users[*to][1]);
                let mut share = share.min(*path_room);
                while let Some((block, left)) = path.queue.front_mut().filter(|_| share > 0.0) {
                    let moved = share.min(*left);
                    for rest in [&mut share, &mut *left, &mut *path_room, &mut room[*from][0]] {
                        *rest -= moved;
                    }
                    room[*to][1] -= moved;
                    self.members[*from].sent_bytes += moved;
                    self.members[*to].received_bytes += moved;
                    if *left <= 0.0 {
                        arrivals.push((path.round_trip / 2, Event::Arrived(*from, *to, *block)));
                        path.queue.pop_front();
                    }
                }
            }
        }
        arrivals.into_iter().for_each(|(delay, event)| self.after(delay, event));
    }

    /// Runs until the time is up, or all but the `excused` have the file.
    fn run(
        &mut self,
        seconds: f64,
        excused: &[usize],
        list: impl Fn(usize, Time, &Fetcher) -> Providers,
    ) {
        let is_done = |(number, member): (usize, &Member)| {
            member.finished_s.is_some() || excused.contains(&number)
        };
        while self.now.0.as_secs_f64() < seconds && !self.members.iter().enumerate().all(is_done) {
            while let Some(due) = self.due.first_entry().filter(|due| due.key().0 <= self.now) {
                let event = due.remove();
                self.handle(event);
            }
            for to in 0..self.members.len() {
                let Member { fetcher, finished_s, .. } = &mut self.members[to];
                if fetcher.is_whole() {
                    finished_s.get_or_insert(self.now.0.as_secs_f64());
                } else {
                    fetcher.set_providers(&list(to, self.now, fetcher));
                    fetcher.advance(self.now);
                }
                while let Some(effect) = self.members[to].fetcher.poll() {
                    let (Effect::Request(provider, _) | Effect::Cancel(provider, _)) = effect;
                    let from = self
                        .members
                        .iter()
                        .position(|member| member.name == provider.holder)
                        .unwrap();
                    self.after(
                        self.paths[&(from, to)].round_trip / 2,
                        Event::Asked(from, to, effect),
                    );
                }
            }
            self.move_bytes();
            self.now = self.now + self.step;
        }
    }

    fn copies_into(&self, member: usize) -> f64 {
        self.members[member].received_bytes / self.blocks.bytes() as f64
    }
}

type Providers = BTreeMap<Provider, Expectation>;

/// Sites that are linked as the table says, in megabits a second and milliseconds.
struct Sites {
    world: World,
    swarm: Swarm,
    /// As they were measured at the start.
    network: Network,
}

const HALVARD: &[(usize, usize, f64, u64)] = &[
    (0, 1, 1000.0, 5),
    (0, 2, 1000.0, 18),
    (0, 3, 200.0, 28),
    (0, 4, 100.0, 85),
    (0, 5, 50.0, 150),
    (1, 2, 300.0, 22),
    (1, 3, 600.0, 24),
    (1, 4, 100.0, 90),
    (1, 5, 50.0, 150),
    (2, 3, 1000.0, 15),
    (2, 4, 400.0, 70),
    (2, 5, 50.0, 140),
    (3, 4, 200.0, 80),
    (3, 5, 100.0, 125),
    (4, 5, 50.0, 150),
];

fn site(number: usize) -> Site {
    format!("s{number}").parse().unwrap()
}

impl Sites {
    fn new(links: &[(usize, usize, f64, u64)], bytes: u64) -> Self {
        let count = links.iter().map(|link| link.0.max(link.1) + 1).max().unwrap();
        let names = (0..count).map(|number| Holder::Site(site(number))).collect();
        let mut world = World::new(bytes, Duration::from_millis(2), names, Rate::from_mbit(1e4));
        let mut network = Network::default();
        for (from, to) in (0..count).flat_map(|from| (0..count).map(move |to| (from, to))) {
            let found =
                links.iter().find(|link| [(from, to), (to, from)].contains(&(link.0, link.1)));
            // The fabric relays between sites that have no link.
            let (mbit, milliseconds) = found.map_or((10.0, 200), |link| (link.2, link.3));
            let (capacity, round_trip) =
                (Rate::from_mbit(mbit), Duration::from_millis(milliseconds));
            world.connect(from, to, capacity, round_trip, Duration::ZERO);
            let link = Link {
                from: site(from),
                to: site(to),
                capacity,
                used: Rate::default(),
                round_trip,
            };
            network.links.extend(found.map(|_| link));
        }
        let sites = (0..count).map(site).collect();
        let swarm = Swarm { me: site(0), origin: site(0), sites, bytes, is_wanted_whole: true };
        Self { world, swarm, network }
    }

    fn run_until(&mut self, seconds: f64) {
        self.world.run(seconds, &[], |me, now, fetcher| {
            Swarm { me: site(me), ..self.swarm.clone() }.providers(now, &self.network, fetcher)
        });
    }

    fn set_link(&mut self, ends: (usize, usize), mbit: f64) {
        self.world.paths.get_mut(&ends).unwrap().rate = Rate::from_mbit(mbit);
    }

    fn finish(&mut self) -> Vec<f64> {
        self.run_until(300.0);
        let times =
            Vec::from_iter(self.world.members.iter().map(|member| member.finished_s.unwrap()));
        let copies = (1..times.len()).map(|site| self.world.copies_into(site)).fold(0.0, f64::max);
        println!("{times:.2?} s, and at most {copies:.3} copies into a site");
        times
    }
}

/// The least time in which a site can have the file: its size over the smallest cut from site 0.
fn bound_s(links: &[(usize, usize, f64, u64)], bytes: u64, site: usize) -> f64 {
    let cut = |inside: u32| {
        let crosses =
            |link: &&(usize, usize, f64, u64)| inside >> link.0 & 1 != inside >> link.1 & 1;
        links.iter().filter(crosses).map(|link| link.2).sum::<f64>()
    };
    let sides = (0..256).filter(|inside| inside & 1 == 1 && inside >> site & 1 == 0);
    Rate::from_mbit(sides.map(cut).fold(f64::MAX, f64::min)).time_for(bytes).as_secs_f64()
}

#[test]
fn every_site_gets_close_to_its_own_max_flow_and_one_copy() {
    let mut sites = Sites::new(HALVARD, 2000 * MB);
    for (site, seconds) in sites.finish().into_iter().enumerate().skip(1) {
        let bound = bound_s(HALVARD, 2000 * MB, site);
        assert!(seconds < 1.2 * bound, "site {site}: {seconds} s against {bound} s");
        assert!(sites.world.copies_into(site) < 1.01);
    }
}

#[test]
fn a_file_of_one_block_takes_one_round_trip() {
    let times = Sites::new(&[(0, 1, 100.0, 100)], 1000).finish();
    assert!(times[1] < 0.11);
}

/// The way round, through site 2, is twenty times slower than the link.
#[test]
fn a_link_that_was_silent_for_a_while_is_used_again_at_once() {
    let links = [(0, 1, 200.0, 5), (0, 2, 10.0, 150), (1, 2, 100.0, 150)];
    let calm = Sites::new(&links, 150 * MB).finish();
    let mut sites = Sites::new(&links, 150 * MB);
    sites.run_until(2.0);
    sites.set_link((0, 1), 0.0);
    sites.run_until(5.0);
    sites.set_link((0, 1), 200.0);
    assert!(sites.finish()[1] < calm[1] + 3.5);
}

#[test]
fn a_link_that_collapses_or_dies_unnoticed_does_not_hold_the_end() {
    for mbit in [0.0, 0.5] {
        let mut sites = Sites::new(HALVARD, 200 * MB);
        sites.run_until(0.5);
        sites.set_link((0, 1), mbit);
        let others =
            Vec::from_iter(HALVARD.iter().copied().filter(|link| (link.0, link.1) != (0, 1)));
        assert!(sites.finish()[1] < 1.2 * bound_s(&others, 200 * MB, 1) + 1.0);
    }
}

#[test]
fn a_file_passes_down_a_line_of_sites_and_enters_each_once() {
    let line = [(0, 1, 100.0, 20), (1, 2, 100.0, 20), (2, 3, 100.0, 20)];
    let mut sites = Sites::new(&line, 100 * MB);
    assert!(sites.finish()[3] < 1.1 * bound_s(&line, 100 * MB, 3));
    assert!(sites.world.copies_into(3) < 1.02);
}

#[test]
fn requests_that_fail_are_made_again_and_cost_no_extra_copies() {
    let mut sites = Sites::new(HALVARD, 100 * MB);
    sites.world.failing_one_in = 5;
    assert!(sites.finish()[5] < 5.0 && sites.world.copies_into(5) < 1.05);
}

#[test]
fn requests_that_are_lost_throughout_are_made_again() {
    for one_in in [20, 5] {
        let mut sites = Sites::new(HALVARD, 100 * MB);
        (sites.world.failing_one_in, sites.world.fails_silently) = (one_in, true);
        sites.finish();
    }
}

#[test]
fn a_link_into_the_last_site_collapses_and_costs_no_extra_copies() {
    let mut sites = Sites::new(HALVARD, 100 * MB);
    sites.run_until(1.0);
    sites.set_link((3, 5), 1.0);
    assert!(sites.finish()[5] < 4.0 && sites.world.copies_into(5) < 1.05);
}

#[test]
fn a_silent_site_holds_up_no_other_and_catches_up_when_it_is_back() {
    let mut sites = Sites::new(HALVARD, 100 * MB);
    let links = || HALVARD.iter().filter(|link| link.0 == 3 || link.1 == 3);
    let set_links = |sites: &mut Sites, share: f64| {
        for &(one, other, mbit, _) in links() {
            sites.set_link((one, other), share * mbit);
            sites.set_link((other, one), share * mbit);
        }
    };
    sites.run_until(0.2);
    set_links(&mut sites, 0.0);
    sites.run_until(5.0);
    let finished = sites.world.members.iter().map(|member| member.finished_s.is_some());
    assert_eq!(Vec::from_iter(finished), [true, true, true, false, true, true]);
    set_links(&mut sites, 1.0);
    assert!(sites.finish()[3] < 6.0);
}

/// The others still believe what it announced before.
#[test]
fn a_site_loses_its_copy_and_fetches_it_again() {
    let mut sites = Sites::new(HALVARD, 100 * MB);
    sites.run_until(0.3);
    let World { members, blocks, now, .. } = &mut sites.world;
    blocks.all().for_each(|block| members[3].fetcher.lose(block));
    members[3].fetcher.want(*now, blocks.all());
    let times = sites.finish();
    assert!(times[3] < 1.3 && times[5] < 5.0);
}

#[test]
fn the_origin_is_away_for_a_while() {
    let mut sites = Sites::new(HALVARD, 100 * MB);
    sites.run_until(0.15);
    let blocks = sites.world.blocks;
    blocks.all().for_each(|block| sites.world.members[0].fetcher.lose(block));
    sites.run_until(1.0);
    let World { members, now, .. } = &mut sites.world;
    blocks.all().for_each(|block| members[0].fetcher.arrived(*now, None, block));
    assert!(sites.finish()[5] < 4.0);
}

/// As when the only provider is frozen, and another process takes its place.
#[test]
fn requests_that_are_never_answered_are_made_again() {
    let mut sites = Sites::new(&[(0, 1, 100.0, 20)], 20 * MB);
    sites.run_until(0.5);
    sites.world.paths.get_mut(&(0, 1)).unwrap().queue.clear();
    sites.world.due.clear();
    assert!(sites.finish()[1] < 5.0);
}

#[test]
fn a_link_that_is_far_slower_than_was_measured_still_delivers() {
    let mut sites = Sites::new(&[(0, 1, 1000.0, 20)], 300_000);
    sites.set_link((0, 1), 0.05);
    assert!(sites.finish()[1] < 100.0);
}

#[test]
fn the_only_relay_never_takes_part() {
    let mut sites = Sites::new(&[(0, 1, 100.0, 20), (1, 2, 100.0, 20)], 10 * MB);
    sites.world.members[1].fetcher = Fetcher::new(sites.world.blocks, 1);
    sites.world.due.retain(|_, event| !matches!(event, Event::Announced(1, ..)));
    sites.run_until(10.0);
    assert!(sites.world.members[2].finished_s.is_some());
}

/// A leader that has the file, and its hosts, of which some have cables of 100 Mb/s. Returns the last
/// healthy host's time over that of one transfer, and how many copies the leader has sent.
fn among_hosts(count: usize, slow_places: &[usize]) -> (f64, f64) {
    let (bytes, cable) = (1000 * MB, Rate::from_mbit(1e4));
    let host = |place| Holder::Host(SocketAddr::from(([127, 0, 0, 1], place as u16)));
    let names = [Holder::Leader].into_iter().chain((0..count).map(host)).collect();
    let mut world = World::new(bytes, Duration::from_micros(500), names, cable);
    let round_trip = Duration::from_micros(200);
    for place in 0..count {
        world.connect(0, place + 1, cable, round_trip, announcement_delay(place as u32, bytes));
        for other in neighbours(place) {
            world.connect(other + 1, place + 1, cable, round_trip, Duration::ZERO);
            world.connect(place + 1, other + 1, cable, round_trip, Duration::ZERO);
        }
    }
    let slow = Vec::from_iter(slow_places.iter().map(|place| place + 1));
    slow.iter().for_each(|&member| world.members[member].interface = Rate::from_mbit(100.0));
    world.run(20.0, &slow, |_, _, fetcher| {
        fetcher.hosts().chain([(Holder::Leader.into(), Expectation::LEADER)]).collect()
    });
    let times = world.now.0.div_duration_f64(cable.time_for(bytes));
    let copies = world.members[0].sent_bytes / bytes as f64;
    println!("{count} hosts, {slow_places:?} slow: {times:.2} transfers' time, {copies:.2} copies");
    (times, copies)
}

#[test]
fn hosts_take_little_longer_than_one_transfer_and_a_slow_one_holds_up_no_other() {
    for count in [8, 48] {
        let (calm, copies) = among_hosts(count, &[]);
        assert!(calm < 1.7 && copies < 1.15);
        for slow_places in [&[0][..], &[1], &[count / 2]] {
            assert!(among_hosts(count, slow_places).0 < 1.2 * calm);
        }
    }
}
