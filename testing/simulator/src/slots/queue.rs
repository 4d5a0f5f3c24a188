//! Four users queue five short nights each, on links that can barely feed the slots.

use std::path::Path;

use gridspan_model::workload::Victim;

use super::*;
use crate::load_workload;

#[test]
fn a_step_of_priority_doubles_a_share_in_a_queue_of_short_jobs() {
    let night = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/night.toml");
    let night = load_workload(&night).unwrap().shrink(100.0).thin(50);
    let shape =
        Shape { topology: night.topology.clone(), nodes_per_host: 4, buffer_bytes: 1 << 29 };
    let mut world = World::new(0, shape, Trace::Off);
    world.totals.kernels = Some(Default::default());
    world.run_for(seconds(5.0));
    for number in 0..20 {
        let (user, chunks) = (number % 4, night.survey.chunks() / 10);
        let site = night.topology.sites[user].name;
        let model = Some((site, night.model.bytes() / 10));
        let job = Rc::new(SimulatedJob {
            name: format!("user{user}.{number}"),
            priority: i8::from(user == 3),
            work: describe(number, [(site, chunks)], night.survey.chunk_bytes(), model, None),
            compute: night.compute.clone(),
            crop: None,
            outputs: Outputs::Sized(Image { gb: night.image.gb / 10.0, ..night.image }, None),
            doomed: BTreeSet::new(),
        });
        world.jobs.push(job.clone());
        world.submit_and_wait(user, job);
    }
    assert!(world.run_until(seconds(60.0), |world| world.clients.results().count() == 20));

    let users = ["user0", "user1", "user2", "user3"];
    let last_starts = users.map(|user| world.kernels(user).map(|run| run.began).max().unwrap());
    let until = last_starts.into_iter().min().unwrap();
    let counts =
        users.map(|user| world.kernels(user).filter(|run| run.began <= until).count() as f64);
    let ratio = 3.0 * counts[3] / counts[..3].iter().sum::<f64>();
    assert!((1.9..2.1).contains(&ratio), "{ratio} from {counts:?}");
}

#[test]
fn a_long_queue_keeps_slots_busy_outlasts_its_scheduler_and_holds_up_no_unlike_job() {
    const JOBS: usize = 210;
    let mut world = consortium(&[2; 3], 2);
    for number in 0..JOBS {
        let user = number % 2;
        let queued = job(&format!("user{user}.{number}"), 4, 0.4).enter(&mut world);
        world.submit_and_wait(user, queued);
    }
    let during = world.observe(2.0, 5.0);
    assert!(world.job_record_of("user0.208").progress.is_queued);
    for user in 0..2 {
        let running = world.mean_running(&format!("user{user}"), &during);
        assert!(running > 0.4 * 12.0, "user {user} had {running} slots");
    }

    let newcomer = job("newcomer", 1, 0.4).enter(&mut world);
    world.submit_and_wait(2, newcomer);
    job("urgent", 4, 0.4).priority(1).follow(&mut world);
    world.saves_within("newcomer", 3.0);
    world.saves_within("urgent", 3.0);

    let scheduler = world.victims(Victim::Scheduler, None, None);
    world.kill_all(scheduler, Death::Killed, None, Some(seconds(3.0)));
    let during = world.observe(5.0, 10.0);
    let running = world.mean_running("user", &during);
    assert!(running > 0.85 * 12.0, "{running} slots were busy");
    assert!(world.run_until(seconds(20.0), |world| world.clients.results().count() == JOBS + 2));
}
