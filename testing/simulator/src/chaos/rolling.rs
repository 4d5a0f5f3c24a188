//! Operators restart every daemon in turn, while jobs run and faults are injected.

use std::time::Duration;

use gridspan_model::Role;
use gridspan_protocol::request::{Request, Response};
use rand::seq::SliceRandom;

use crate::{
    process::{Death, Pid, Program},
    world::World,
};

/// As `gridspan upgrade wait` does, the operators look again after this long.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The replicas take turns, and each site's other daemons do so among themselves.
pub fn begin(world: &mut World) {
    let mut groups = vec![world.with_role(Role::Replica)];
    for site in 0..world.topology.sites.len() {
        groups.push([world.at(site, Role::Gateway), world.at(site, Role::Node)].concat());
    }
    for group in groups {
        let mut restarts = Vec::new();
        for pid in group {
            let times = if world.chance(0.15) { 3 } else { 1 };
            restarts.extend(std::iter::repeat_n(pid, times));
        }
        restarts.shuffle(&mut world.random);
        world.planned_restarts += restarts.len();
        let delay = world.some_seconds(0.5..4.0);
        world.after(delay, move |world| roll(world, restarts));
    }
}

fn roll(world: &mut World, mut restarts: Vec<Pid>) {
    let Some(&next) = restarts.last() else { return };
    let take_turn = move |world: &mut World, is_clear: bool| {
        let mut pause = POLL_INTERVAL;
        if is_clear && world.may_restart(next) {
            let down = world.some_seconds(0.01..0.5);
            world.count_note("a daemon was restarted in its turn");
            world.kill_all(vec![next], Death::Killed, None, Some(down));
            world.planned_restarts -= 1;
            restarts.pop();
            pause = down + world.some_seconds(0.1..0.6);
        }
        world.after(pause, move |world| roll(world, restarts));
    };
    let process = &world.processes[next];
    if process.peer.role != Role::Replica {
        return take_turn(world, true);
    }
    world.ask(process.site, Request::Cluster, move |world, response| {
        let all_vote = matches!(response, Response::Cluster(status)
            if status.replicas.iter().filter(|it| it.voting).count() == world.disks.len());
        take_turn(world, all_vote && all_have_caught_up(world));
    });
}

fn all_have_caught_up(world: &World) -> bool {
    world.disks.keys().all(|&pid| match &world.processes[pid].program {
        Program::Replica(driver) => driver.replica.catalog().is_some(),
        _ => false,
    })
}
