//! Costly chunks start first, however their cost comes to be known.

use super::*;

/// Two rounds of 48 slots, whose last eight chunks take five times as long.
fn long_shots(name: &str) -> Submission {
    let hot = vec![Hot { from: 88.0 / 96.0, to: 1.0, factor: 5.0 }];
    Submission { hot, ..job(name, 96, 10.0) }
}

/// When the last of these chunks first started, in seconds after the job's first chunk.
fn last_start_s(world: &World, name: &str, chunks: Range<u64>) -> f64 {
    let start =
        |chunk| world.kernels(name).filter(|run| run.chunk == chunk).map(|it| it.began).min();
    let first = world.kernels(name).map(|run| run.began).min().unwrap();
    (chunks.map(|chunk| start(chunk).unwrap()).max().unwrap() - first).as_secs_f64()
}

#[test]
fn the_users_costs_put_the_long_shots_in_the_first_round() {
    let mut world = consortium(&[16; 3], 1);
    let costs = Some(Costs::from_steps([(88, 1.0), (96, 5.0)]));
    Submission { costs, ..long_shots("job") }.follow(&mut world);
    world.saves_within("job", 70.0);
    assert!(last_start_s(&world, "job", 88..96) < 2.0);
}

#[test]
fn the_last_job_on_the_survey_does_the_same() {
    let mut world = consortium(&[16; 3], 1);
    let starts_s = ["first", "second"].map(|name| {
        long_shots(name).follow(&mut world);
        world.saves_within(name, 100.0);
        last_start_s(&world, name, 88..96)
    });
    assert!(starts_s[0] > 7.0 && starts_s[1] < 2.0, "{starts_s:?}");
}

#[test]
fn samples_find_a_costly_stretch_at_the_surveys_end_and_few_are_wasted() {
    let mut world = consortium(&[16; 3], 1);
    let hot = vec![Hot { from: 0.98, to: 1.0, factor: 20.0 }];
    Submission { hot, ..job("job", 4000, 0.5) }.follow(&mut world);
    world.saves_within("job", 66.0);
    assert!(last_start_s(&world, "job", 3920..4000) < 35.0);
    assert!(world.kernels("job").count() < 4040);
}

#[test]
fn a_sample_is_computed_once_even_if_its_neighbours_move() {
    let dense = Image { gb: 0.001, dtype: Dtype::F32, aperture: 1.0 };
    let mut world = consortium(&[16; 3], 1);
    Submission { image: Some(dense), ..job("job", 4000, 0.5) }.follow(&mut world);
    world.run_for(seconds(10.0));
    world.alter(1, |machine| machine.slowness = Some(4.0));
    world.saves_within("job", 70.0);
    let samples = world.kernels("job").filter(|run| run.chunk % 64 == 0);
    assert_eq!(samples.count(), 63);
}

#[test]
fn a_site_whose_first_chunks_crawl_loses_those_that_it_has_fetched() {
    let mut world = consortium(&[4, 2, 4], 1);
    world.alter(1, |machine| machine.slowness = Some(1000.0));
    job("job", 40, 1.0).follow(&mut world);
    world.saves_within("job", 20.0);
}

#[test]
fn slots_do_not_wait_for_the_second_plan_of_a_job_of_short_chunks() {
    let mut world = consortium(&[4; 3], 8);
    job("job", ENDLESS, 0.1).leave(&mut world);
    world.run_for(seconds(2.0));
    let first = world.kernels("job").map(|run| run.began).min().unwrap();
    let busy = world.mean_running("job", &(first + seconds(0.1)..first + seconds(0.5)));
    assert!(busy > 0.87 * 96.0, "{busy} of 96 slots were busy");
}

/// Every chunk of the smallest site's first rounds is costly, so it cannot tell that from being slow.
#[test]
fn a_site_that_begins_slowly_has_its_samples_timed_elsewhere_too() {
    let mut world = consortium(&[16, 16, 4], 1);
    let hot = vec![Hot { from: 0.85, to: 1.0, factor: 3.0 }];
    Submission { hot, ..job("job", 4000, 0.5) }.follow(&mut world);
    world.run_for(seconds(12.0));
    let sites = |chunk| {
        let runs = world.kernels("job").filter(|run| run.chunk == chunk);
        BTreeSet::from_iter(runs.map(|run| world.processes[run.node].site))
    };
    let samples = Vec::from_iter((3456..4000).step_by(64).map(sites));
    assert!(samples.iter().any(|sites| sites.len() > 1), "the samples ran at {samples:?}");
    world.saves_within("job", 80.0);
}
