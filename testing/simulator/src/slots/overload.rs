//! A slow gateway slows its site, and costs it none of its work.

use super::*;

/// Twenty rounds of four seconds. Most slots are at the second site, and the input at the first.
#[test]
fn a_site_that_keeps_falling_silent_keeps_its_work() {
    let mut world = consortium(&[8, 40, 2], 1);
    mishaps::counting(1000, 4.0).follow(&mut world);
    world.run_for(seconds(15.0));
    for _ in 0..5 {
        let gateways = world.at(1, Role::Gateway);
        world.pause_all(gateways, Some(seconds(3.0)));
        world.run_for(seconds(6.0));
    }
    let begun = Vec::from_iter(world.kernels("job").map(|run| run.chunk));
    let kernels_per_chunk = begun.len() as f64 / BTreeSet::from_iter(&begun).len() as f64;
    assert!(kernels_per_chunk <= 1.03, "{kernels_per_chunk}");
    world.is_right_within(100.0).unwrap();
}
