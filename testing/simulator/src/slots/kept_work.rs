//! No finished chunk waits for another site, and none is lost when its job stops.

use gridspan_model::workload::Victim;

use super::{
    mishaps::{Mishap, counting},
    *,
};

impl World {
    fn chunks_on_replicas(&self) -> u64 {
        let tree = self.jobs[0].tree();
        let partials = self.disks.values().flat_map(|disk| disk.partials.keys());
        BTreeSet::from_iter(partials.flat_map(|&(_, id)| tree.span(id))).len() as u64
    }
}

/// Its last chunk hangs, while a busy machine holds the others' kernels up at random. Demands that
/// all of those are saved.
fn saves_the_others(chunks: u64, seed: u64) {
    let mut state = seed.wrapping_mul(0x9E37_79B9_7F4A_7C15) | 1;
    let mut draw = move || {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        (state >> 11) as f64 / (1u64 << 53) as f64
    };
    let topology = unstarted_consortium(&[2; 3], 1, |_, _| true).topology;
    let shape = Shape { topology, nodes_per_host: 1, buffer_bytes: 1 << 28 };
    let mut world = World::new(seed, shape, Trace::Off);
    world.run_for(seconds(3.0));
    let hot = vec![Hot { from: 1.0 - 1.0 / chunks as f64, to: 1.0, factor: 1e6 }];
    Submission { hot, ..counting(chunks, 0.02) }.follow(&mut world);
    let [_, _, load] = [(); 3].map(|()| draw() * 0.7);
    for _ in 0..100 {
        for node in (0..3).map(|site| world.at(site, Role::Node)).collect::<Vec<_>>().concat() {
            let slowness = if draw() < load { 1.0 + 80.0 * draw() * draw() } else { 1.0 };
            world.processes[node].machine.slowness = Some(slowness);
        }
        world.run_for(seconds(0.05));
    }
    (0..3).for_each(|site| drop(world.alter(site, |it| it.slowness = None)));
    world.run_for(seconds(25.0));
    let progress = world.job_record_of("job").progress;
    assert_eq!(progress.saved, chunks - 1, "{:?}", progress.waiting_for);
}

#[test]
fn no_output_waits_behind_second_attempts_at_a_chunk_that_hangs() {
    for (chunks, seed) in [(8, 812), (8, 868), (8, 876), (8, 928), (2, 801), (2, 805)] {
        saves_the_others(chunks, seed);
    }
}

/// Partials of 40 MB are not worth sending early, so most are still on the nodes at the cancel.
#[test]
fn a_cancel_keeps_every_chunk_that_was_shown_as_computed_although_the_sites_leader_is_lost() {
    let losses = [None, Some(0.0), Some(0.05), Some(0.1), Some(0.2), Some(0.4)];
    for (at_s, loss_s) in [3.0, 100.0].into_iter().flat_map(|at_s| losses.map(|loss| (at_s, loss)))
    {
        let mut world = consortium(&[2, 2, 0], 1);
        world.alter(1, |machine| machine.slowness = Some(1e6));
        let hot = vec![Hot { from: 0.0, to: 0.125, factor: 1e6 }];
        let image = Some(Image { gb: 0.04, dtype: Dtype::F32, aperture: 1.0 });
        Submission { hot, image, ..job("job", 8, 0.2) }.follow(&mut world);
        world.run_for(seconds(at_s));
        let progress = world.job_record_of("job").progress;
        assert!(progress.computed > 0);
        world.ask(0, Request::Cancel("job".into()), |_, _| {});
        if let Some(loss_s) = loss_s {
            world.run_for(seconds(loss_s));
            world.suffer(Mishap::Loss(Victim::Leader, Some(0)));
        }
        world.run_for(seconds(20.0));
        assert_eq!(progress.computed, world.chunks_on_replicas(), "{at_s} s, then {loss_s:?}");
    }
}

#[test]
fn an_outage_at_all_sites_fails_the_job_and_keeps_its_work() {
    let mut world = consortium(&[2; 3], 1);
    counting(200, 1.0).follow(&mut world);
    world.run_for(seconds(10.0));
    let computed = world.job_record_of("job").progress.computed;
    (0..3).for_each(|site| drop(world.alter(site, |machine| machine.kernels_fail = true)));
    assert!(matches!(world.outcome_within("job", 20.0), Outcome::Failed(_)));
    world.run_for(seconds(5.0));
    assert!(computed > 0 && world.chunks_on_replicas() >= computed, "{computed}");
}
