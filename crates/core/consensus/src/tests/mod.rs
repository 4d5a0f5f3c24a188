mod disks;
mod elections;
mod gateways;
mod snapshots;
mod storms;
mod world;

use world::World;

/// Replicas that all vote and have committed the value 1.
fn settled(replicas: usize, seed: u64) -> World {
    let mut world = World::new(replicas, seed);
    world.until(|world| world.voting() == replicas);
    world.commit(1);
    world
}

fn all_but(world: &World, host: usize) -> Vec<usize> {
    (0..world.hosts.len() - 1).filter(|&other| other != host).collect()
}
