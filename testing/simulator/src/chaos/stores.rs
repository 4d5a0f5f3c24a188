//! Store hosts that stop, with or without their disks, among a seed's other faults.

use std::time::Duration;

use gridspan_nemesis::Phase;
use rand::{Rng, seq::IteratorRandom};

use crate::world::World;

/// Some stop at any time in the window, and some while a result is being sealed or just after.
pub fn schedule(world: &mut World, window: Duration) {
    for _ in 0..4 {
        let delay = world.some_seconds(0.0..window.as_secs_f64());
        world.after(delay, stop_one);
    }
    stop_during_saves(world, 3);
}

fn stop_during_saves(world: &mut World, count: u32) {
    world.upon(Phase::Finishing, move |world| {
        let longest_s = if world.chance(0.5) { 0.005 } else { 0.5 };
        let delay = world.some_seconds(0.0..longest_s);
        world.after(delay, move |world| {
            stop_one(world);
            if count > 1 {
                stop_during_saves(world, count - 1);
            }
        });
    });
}

fn stop_one(world: &mut World) {
    if world.faults.spares_store_hosts {
        return;
    }
    let replica = *world.disks.keys().choose(&mut world.random).expect("there are replicas");
    let number = world.random.random_range(0..world.topology.gateways.count as usize);
    let loses_disk = world.chance(0.5);
    let lasting = world.some_seconds(0.1..8.0);
    world.stop_store(replica, number, loses_disk, lasting);
}
