//! Random faults within the fault model, and then calm, in which all must come to agree.
//!
//! `GRIDSPAN_SEEDS=FROM..TO` runs other seeds.

use rand::{Rng, seq::IndexedRandom};

use super::world::{GATEWAYS, World};
use crate::Durable;

/// From here on, gateways witness the writes, and fail too.
const FIRST_SEED_WITH_GATEWAYS: u64 = 400;

struct Storm {
    world: World,
    replicas: usize,
    /// Every disk that each host has had.
    backups: Vec<Vec<Option<Durable>>>,
    /// The one replica that has lost data, until it votes again.
    suspect: Option<usize>,
    /// Confirmations under way: the leader, its term, the number, and how much had been applied.
    confirmations: Vec<(usize, u64, crate::Confirmation, usize)>,
}

impl Storm {
    fn run(seed: u64) -> (u64, Vec<u64>) {
        let replicas = if seed.is_multiple_of(3) { 3 } else { 5 };
        let has_gateways = seed >= FIRST_SEED_WITH_GATEWAYS;
        let mut world = match has_gateways {
            true => World::with_gateways(replicas, seed),
            false => World::new(replicas, seed),
        };
        world.rough = true;
        let backups = vec![Vec::new(); replicas];
        let mut storm = Self { world, replicas, backups, suspect: None, confirmations: Vec::new() };
        for value in 0..600 {
            storm.load(value);
            if storm.world.random.random_bool(0.15) {
                storm.strike();
            }
            // The seeds from 300 on also restart processes whose hosts stay up.
            if seed >= 300 && storm.world.random.random_bool(0.05) {
                let host = storm.world.random.random_range(0..replicas);
                storm.world.restart_process(host);
            }
            if has_gateways && storm.world.random.random_bool(0.05) {
                let host = storm.world.random.random_range(0..replicas);
                let number = storm.world.random.random_range(0..GATEWAYS);
                match storm.world.random.random_bool(0.3) {
                    true => storm.world.gateways[host][number] = None,
                    false => storm.world.start_gateway(host, number),
                }
            }
            let pause_ms = storm.world.random.random_range(1..200);
            storm.world.run(pause_ms);
        }
        storm.calm();
        let mut world = storm.world;
        world.rough = false;
        world.commit(u64::MAX);
        world.until(|world| (0..replicas).all(|host| world.list(host) == Some(&world.history)));
        world.until(|world| world.voting() == replicas);
        (world.sent, world.history)
    }

    /// Every replica that believes that it leads is given a proposal and a confirmation.
    fn load(&mut self, value: u64) {
        let world = &mut self.world;
        self.confirmations.retain(|&(host, term, number, known)| {
            let leader = world.hosts[host].process.as_ref().filter(|p| p.leading() == Some(term));
            let confirmed = leader.is_some_and(|leader| leader.confirmed() >= number);
            assert!(!confirmed || world.list(host).unwrap().len() >= known, "a stale read");
            leader.is_some() && !confirmed
        });
        for host in 0..self.replicas {
            self.backups[host].push(world.hosts[host].disk.clone());
            let awake = world.hosts[host].process.as_ref().filter(|_| !world.hosts[host].paused);
            if let Some(term) = awake.and_then(|process| process.leading()) {
                let number = world.act(host, |leader| leader.confirm()).unwrap();
                self.confirmations.push((host, term, number, world.history.len()));
                world.act(host, |leader| leader.propose(&(value * 10 + host as u64)));
            }
        }
    }

    fn strike(&mut self) {
        let world = &mut self.world;
        let anyone = world.random.random_range(0..self.replicas);
        let host = world.leader().filter(|_| world.random.random()).unwrap_or(anyone);
        match world.random.random_range(0..14) {
            0 => world.kill(host),
            1 => world.start(host),
            2 => world.hosts[host].paused = true,
            3 => world.partition(&[host, anyone]),
            4 => world.cut.extend((0..self.replicas).map(|other| (other, host))),
            5 => world.held.extend([(host, anyone), (anyone, host)]),
            6 => (0..self.replicas).for_each(|host| world.start(host)),
            7..10 => self.spoil_disk(host),
            _ => self.calm(),
        }
    }

    fn spoil_disk(&mut self, host: usize) {
        if self.suspect.is_some_and(|suspect| suspect != host && !self.has_recovered(suspect)) {
            return;
        }
        let world = &mut self.world;
        let backups = &self.backups[host];
        let recent = &backups[backups.len().saturating_sub(5)..];
        let choices = if world.random.random() { recent } else { backups };
        let old = choices.choose(&mut world.random).unwrap().clone();
        // With three, a restart while one identity is lost waits for an operator.
        let identity = |disk: &Option<Durable>| disk.as_ref().map(|disk| disk.identity);
        let wiped = self.replicas > 3 && world.random.random_bool(0.2);
        if self.replicas > 3 || identity(&old) == identity(&world.hosts[host].disk) {
            world.restart_from(host, old.filter(|_| !wiped));
            self.suspect = Some(host);
        }
    }

    /// It follows a leader as a voter, on what its own disk holds.
    fn has_recovered(&self, host: usize) -> bool {
        let Some(disk) = &self.world.hosts[host].disk else { return false };
        let applied = self.world.hosts[host].process.as_ref().map_or(0, |p| p.applied());
        self.world.list(host).is_some()
            && disk.end().1 >= applied
            && disk.memberships().iter().all(|members| members.is_voter(disk.identity))
    }

    fn calm(&mut self) {
        self.world.cut.clear();
        self.world.held.clear();
        for host in 0..self.replicas {
            self.world.hosts[host].paused = false;
            for number in 0..GATEWAYS {
                if self.world.gateways.get(host).is_some_and(|all| all[number].is_none()) {
                    self.world.start_gateway(host, number);
                }
            }
            if self.world.hosts[host].process.is_none() {
                self.world.start(host);
            }
        }
    }
}

#[test]
fn replicas_agree_through_storms() {
    let seeds = std::env::var("GRIDSPAN_SEEDS").unwrap_or_else(|_| "0..600".into());
    let (from, to) = seeds.split_once("..").expect("GRIDSPAN_SEEDS is FROM..TO");
    let seeds = from.parse::<u64>().unwrap()..to.parse().unwrap();
    let mut committed = 0;
    for seed in seeds.clone() {
        let Ok((_, history)) = std::panic::catch_unwind(|| Storm::run(seed)) else {
            panic!("replay with GRIDSPAN_SEEDS={seed}..{}", seed + 1);
        };
        committed += history.len();
    }
    println!("{committed} commands were committed");
    assert!(committed > 20 * seeds.count(), "the storms leave too little to disagree about");
}

#[test]
fn one_seed_gives_one_trace() {
    assert_eq!(Storm::run(1), Storm::run(1));
}
