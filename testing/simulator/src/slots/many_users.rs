//! More users than slots, each with jobs of one chunk.

use gridspan_catalog::{Catalog, Class};
use gridspan_model::workload::Victim;

use super::*;
use crate::process::Program;

const USERS: usize = 120;
const SLOTS: usize = 36;

fn three_sites() -> World {
    consortium(&[3; 3], 4)
}

fn catalog(world: &World) -> &Catalog {
    let mut replicas = world.with_role(Role::Replica).into_iter();
    let of_replica = |pid: Pid| match &world.processes[pid].program {
        Program::Replica(driver) => driver.replica.catalog(),
        _ => None,
    };
    replicas.find_map(of_replica).expect("some replica has caught up")
}

#[test]
fn a_burst_starts_only_what_the_slots_can_run_fills_them_and_gives_every_user_her_turn() {
    let mut world = three_sites();
    // The first user has twenty times the jobs, and hers are older than most.
    for number in 0..5 {
        for user in 0..USERS {
            job(&format!("user{user}.{number}"), 1, 1.0).leave(&mut world);
        }
        world.run_for(seconds(0.1));
        (0..19).for_each(|more| job(&format!("user0.{number}-{more}"), 1, 1.0).leave(&mut world));
    }
    world.run_for(seconds(4.0));
    let began = world.now;
    let mut most_started = 0;
    for _ in 0..16 {
        world.run_for(seconds(0.25));
        most_started = most_started.max(catalog(&world).count(Class::Started));
    }
    assert!(most_started < 3 * SLOTS, "{most_started} jobs had started at once");

    job("newcomer.tiny", 1, 0.01).follow(&mut world);
    world.saves_within("newcomer.tiny", 2.0);
    world.run_for(began + seconds(9.0) - world.now);
    let busy = world.mean_running("user", &(began..world.now));
    assert!(busy > 0.9 * SLOTS as f64, "{busy} slots were busy");
    let runs_of = |user: usize| world.kernels(&format!("user{user}.")).count();
    let runs = Vec::from_iter((0..USERS).map(runs_of));
    assert!(runs.iter().all(|count| (2..=5).contains(count)), "{runs:?}");

    let scheduler = world.victims(Victim::Scheduler, None, None);
    world.kill_all(scheduler, Death::Killed, None, Some(seconds(3.0)));
    assert!(world.run_until(seconds(15.0), |world| catalog(world).count_open_jobs() == 0));
    assert_eq!(catalog(&world).count(Class::Stopped), 0);
}

#[test]
fn long_jobs_of_many_users_keep_out_no_urgent_job_and_none_that_needs_other_nodes() {
    let mut world = three_sites();
    let at_a = |needs: &mut Needs| needs.sites = ["a".parse().unwrap()].into();
    for user in 0..USERS {
        job(&format!("user{user}.long"), 1, 3600.0).needing(at_a).leave(&mut world);
    }
    world.run_for(seconds(5.0));
    job("bob.anywhere", 1, 0.1).follow(&mut world);
    world.saves_within("bob.anywhere", 3.0);

    job("ada.urgent", 1, 0.1).needing(at_a).priority(2).follow(&mut world);
    world.saves_within("ada.urgent", 20.0);
    assert!(world.job_record_of("user119.long").progress.is_queued);
}

#[test]
fn a_jobs_samples_stay_out_of_the_log_and_outlast_its_scheduler() {
    let mut world = three_sites();
    job("ada.night", 4 * SLOTS as u64, 1.0).follow(&mut world);
    world.saves_within("ada.night", 10.0);
    let samples = world.job_record_of("ada.night").samples;
    assert!(samples.len() > 10);
    world.run_for(seconds(1.0));
    let (_, entry) = catalog(&world).of_class(Class::Ended).next().unwrap();
    assert!(entry.ending.as_ref().unwrap().job_record.samples.is_empty());

    let scheduler = world.victims(Victim::Scheduler, None, None);
    world.kill_all(scheduler, Death::Killed, None, None);
    world.run_for(seconds(4.0));
    assert_eq!(world.job_record_of("ada.night").samples, samples);
}
