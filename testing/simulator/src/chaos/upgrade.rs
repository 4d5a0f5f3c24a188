//! A rolling upgrade, as `docs/guide/upgrading.md` has it, while jobs run and faults are injected.
//!
//! Every process runs this build's code. One that stands for the previous release differs in what
//! it can read: the production codec must find its messages and its log to need nothing newer.

use std::{fmt::Debug, time::Duration};

use gridspan_catalog::Catalog;
use gridspan_model::{Role, codec::Encoded, version::ProtocolVersion, workload::Victim};
use gridspan_nemesis::Fault;
use gridspan_protocol::request::{Operation, Request, Response};
use rand::seq::SliceRandom;
use serde::Serialize;

use super::users::{Users, any_site};
use crate::{
    process::{Death, Pid, Program},
    world::World,
};

const PREVIOUS: ProtocolVersion = ProtocolVersion(ProtocolVersion::NEWEST.0 - 1);
/// As `gridspan upgrade wait` does, the operators look again after this long.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// How far the consortium's upgrade has come.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Upgrade {
    /// The consortium was founded at the newest version.
    #[default]
    Needless,
    /// So many sequences of restarts have yet to end.
    Rolling(usize),
    /// The authority's operator has asked for the version to be raised.
    Finishing,
    /// The operator was told at this time that it has been.
    Finished(Duration),
}

/// One daemon is restarted as another release.
#[derive(Clone, Copy)]
struct Restart {
    pid: Pid,
    is_rollback: bool,
}

impl Upgrade {
    pub fn is_pending(self) -> bool {
        matches!(self, Self::Rolling(_) | Self::Finishing)
    }
}

/// Makes a world that has not yet run a consortium of the previous release, and starts its
/// operators. The replicas take turns, and each site's other daemons do so among themselves.
pub fn begin(world: &mut World, users: &Users) {
    let catalog = Catalog::founded_at(PREVIOUS);
    for disk in world.disks.values_mut() {
        disk.log = disk.log.take().map(|log| log.starting_from(&catalog));
    }
    world.processes.iter_mut().for_each(|process| process.machine.has_previous_release = true);
    let mut groups = vec![world.with_role(Role::Replica)];
    for site in 0..world.topology.sites.len() {
        groups.push([world.at(site, Role::Gateway), world.at(site, Role::Node)].concat());
    }
    world.upgrade = Upgrade::Rolling(groups.len());
    for group in groups {
        // Taken from the end, so that each daemon's first entry here is its last restart.
        let mut restarts = Vec::new();
        for pid in group {
            let times = if world.chance(0.15) { 3 } else { 1 };
            restarts.extend(std::iter::repeat_n(pid, times));
        }
        restarts.shuffle(&mut world.random);
        let restart = |(place, &pid): (usize, &Pid)| {
            let later = restarts[..place].iter().filter(|&&other| other == pid).count();
            Restart { pid, is_rollback: later % 2 == 1 }
        };
        let (restarts, users) = (restarts.iter().enumerate().map(restart).collect(), users.clone());
        let delay = world.some_seconds(0.5..4.0);
        world.after(delay, move |world| roll(world, users, restarts));
    }
}

fn roll(world: &mut World, users: Users, mut restarts: Vec<Restart>) {
    let Some(&next) = restarts.last() else { return end_sequence(world, users) };
    let take_turn = move |world: &mut World, is_clear: bool| {
        let mut pause = POLL_INTERVAL;
        if is_clear && world.may_restart(next.pid) {
            let down = world.some_seconds(0.01..0.5);
            restart(world, next, down);
            restarts.pop();
            pause = down + world.some_seconds(0.1..0.6);
        }
        world.after(pause, move |world| roll(world, users, restarts));
    };
    let process = &world.processes[next.pid];
    if process.peer.role != Role::Replica {
        return take_turn(world, true);
    }
    world.ask(process.site, Request::Cluster, move |world, response| {
        let all_vote = matches!(response, Response::Cluster(status)
            if status.replicas.iter().filter(|it| it.voting).count() == world.disks.len());
        take_turn(world, all_vote && versions(world).all(|it| it.is_some()));
    });
}

fn restart(world: &mut World, Restart { pid, is_rollback }: Restart, down: Duration) {
    world.count_note(match is_rollback {
        true => "a daemon was rolled back",
        false => "a daemon was upgraded",
    });
    world.kill_all(vec![pid], Death::Killed, None, Some(down));
    world.processes[pid].machine.has_previous_release = is_rollback;
}

fn end_sequence(world: &mut World, users: Users) {
    let Upgrade::Rolling(left) = world.upgrade else { unreachable!("a sequence was running") };
    world.upgrade = Upgrade::Rolling(left - 1);
    if left == 1 {
        world.upgrade = Upgrade::Finishing;
        let delay = world.some_seconds(0.0..0.3);
        world.after(delay, strike_the_scheduler);
        finish(world, users);
    }
}

/// The entry that raises the version is in flight for too short a time for other faults to hit it.
fn strike_the_scheduler(world: &mut World) {
    let victims = world.victims(Victim::Scheduler, None, None);
    if victims.is_empty() || world.upgrade != Upgrade::Finishing {
        return;
    }
    let (lasting, hits) = (Some(world.some_seconds(0.1..4.0)), world.faults.hits);
    let fault = if world.chance(0.5) {
        world.kill_all(victims, Death::PowerCut, None, lasting);
        Fault::Kill(Victim::Scheduler)
    } else {
        world.pause_all(victims, lasting);
        Fault::Pause(Victim::Scheduler)
    };
    if world.faults.hits > hits {
        world.count_qualified_fault(fault, "as the version is raised");
    }
}

/// `gridspan upgrade finish`, until it succeeds. A user then tries a feature of the new version.
fn finish(world: &mut World, users: Users) {
    let request = Request::Operate(Operation::RaiseVersion(ProtocolVersion::NEWEST));
    let site = world.processes[world.authority()].site;
    world.ask(site, request, move |world, response| match response {
        Response::Confirmed => {
            world.upgrade = Upgrade::Finished(world.now);
            world.count_note(match users.faults_are_allowed() {
                true => "the version was raised among faults",
                false => "the version was raised after healing",
            });
            let site = any_site(world);
            users.begin(world, site, 2.0);
        }
        Response::Unavailable { .. } | Response::Unknown => finish(world, users),
        other => panic!("raising the version was answered with {other:?}"),
    });
}

/// Of each replica, if it is running and has caught up.
fn versions(world: &World) -> impl Iterator<Item = Option<ProtocolVersion>> {
    world.disks.keys().map(|&pid| match &world.processes[pid].program {
        Program::Replica(driver) => driver.replica.catalog().map(Catalog::version),
        _ => None,
    })
}

/// Whether the version that the operator was told of is in force at every replica.
pub fn is_kept(world: &World) -> bool {
    !matches!(world.upgrade, Upgrade::Finished(_))
        || versions(world).all(|it| it == Some(ProtocolVersion::NEWEST))
}

impl World {
    /// Panics if the process is of the previous release, and would refuse the value.
    pub fn assert_readable(&self, reader: Pid, value: &(impl Serialize + Debug)) {
        let process = &self.processes[reader];
        assert!(
            !process.machine.has_previous_release || Encoded::of(value).version() <= PREVIOUS,
            "{} runs the previous release, which cannot read {value:?}",
            process.peer
        );
    }

    /// Checks the refusal of a job that was submitted at `asked_at` and needs the newest version.
    pub fn note_early_feature(&mut self, asked_at: Duration, why: &str) {
        let is_early = match self.upgrade {
            Upgrade::Finished(at) => asked_at <= at,
            other => other.is_pending(),
        };
        assert!(is_early && why.contains("needs version"), "a sound job was rejected: {why}");
        self.count_note("a new feature was refused before the version was raised");
    }

    /// Checks that a job which needs the newest version may exist.
    pub fn note_new_feature(&mut self) {
        assert!(!matches!(self.upgrade, Upgrade::Rolling(_)), "a new feature was accepted early");
        self.count_note("a new feature was accepted");
    }
}
