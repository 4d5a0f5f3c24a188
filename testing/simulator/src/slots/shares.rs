//! Shares, by site before user, and by user before job.

use super::*;

#[test]
fn one_step_of_priority_gives_twice_the_share() {
    let pools = [([1, 0, 0], 1), ([2, 2, 2], 1), ([5, 3, 1], 1), ([4, 4, 4], 16)];
    let chunk_times = [(0.2, 0.2), (0.1, 1.0), (4.0, 0.5)];
    for ((nodes, slots), (high_s, low_s)) in
        pools.into_iter().flat_map(|it| chunk_times.map(|s| (it, s)))
    {
        for low in ["ada.low", "bob.low"] {
            let mut world = consortium(&nodes, slots);
            job(low, 10 * ENDLESS, low_s).leave(&mut world);
            job("ada.high", 10 * ENDLESS, high_s).priority(1).leave(&mut world);
            let during = world.observe(15.0, if slots == 1 { 120.0 } else { 20.0 });
            let [high, low] = ["ada.high", low].map(|job| world.mean_running(job, &during));
            let case =
                format!("{high} against {low} on {nodes:?} of {slots}, {high_s} s and {low_s} s");
            assert!((1.8..2.2).contains(&(high / low)), "{case}");
            assert!(high + low > 0.95 * f64::from(nodes.iter().sum::<u32>() * slots), "{case}");
        }
    }
}

#[test]
fn tiny_jobs_that_never_end_block_nobody() {
    let mut world = consortium(&[16; 3], 1);
    (0..32).for_each(|it| job(&format!("ada.{it}"), 1, 3600.0).priority(-8).leave(&mut world));
    world.run_for(seconds(5.0));
    job("bob.night", 1, 0.1).follow(&mut world);
    world.saves_within("bob.night", 4.0);
}

#[test]
fn a_thousand_queued_jobs_fill_the_slots_and_get_one_users_share() {
    let mut world = consortium(&[16; 3], 1);
    (0..1000).for_each(|it| job(&format!("ada.{it}"), 1, 5.0).leave(&mut world));
    let during = world.observe(10.0, 20.0);
    let alone = world.mean_running("ada", &during);
    assert!(alone > 0.9 * 48.0, "{alone} of 48 slots were busy");

    job("bob.night", ENDLESS, 1.0).leave(&mut world);
    let during = world.observe(10.0, 30.0);
    let [ada, bob] = ["ada", "bob"].map(|user| world.mean_running(user, &during));
    assert!((0.9..1.1).contains(&(ada / bob)) && ada + bob > 0.95 * 48.0, "{ada} and {bob}");
}

#[test]
fn a_site_gains_nothing_by_having_more_names() {
    for (nodes, slots) in [([2, 2, 2], 1), ([4, 4, 4], 16)] {
        let mut world = consortium(&nodes, slots);
        for user in ["many0", "many1", "many2", "many3", "one@b"] {
            job(&format!("{user}.night"), ENDLESS, 1.0).leave(&mut world);
        }
        let during = world.observe(15.0, 60.0);
        let [many, one] = ["many", "one"].map(|users| world.mean_running(users, &during));
        assert!((0.9..1.1).contains(&(many / one)), "{many} against {one}");
    }
}
