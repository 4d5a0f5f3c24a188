//! Jobs with different needs on the same nodes.

use std::collections::BTreeMap;

use super::*;

#[test]
fn wide_and_narrow_chunks_share_the_nodes_equally_and_never_overbook_one() {
    for (cpus, cores) in [("4", 4), ("all", 8), ("3", 3)] {
        let mut world = consortium(&[6, 0, 0], 8);
        job("ada.narrow", ENDLESS, 1.0).leave(&mut world);
        world.run_for(seconds(5.0));
        job("bob.wide", ENDLESS, 3.0).cpus(cpus).leave(&mut world);
        let during = world.observe(10.0, 100.0);
        let narrow = world.mean_running("ada", &during);
        let wide = world.mean_running("bob", &during) * f64::from(cores);
        assert!(
            (0.85..1.15).contains(&(narrow / wide)) && narrow + wide > 0.9 * 48.0,
            "{cpus}: {narrow}, {wide}"
        );

        let mut changes = Vec::new();
        for run in world.kernels("") {
            let cores = if run.job == "bob.wide" { cores } else { 1 };
            changes.extend([
                (run.began, cores, run.node),
                (run.ended.unwrap_or(Duration::MAX), -cores, run.node),
            ]);
        }
        changes.sort();
        let mut used: BTreeMap<Pid, i32> = BTreeMap::new();
        for (_, change, node) in changes {
            *used.entry(node).or_default() += change;
            assert!(used[&node] <= 8);
        }
    }
}

#[test]
fn short_chunks_use_a_node_that_is_kept_for_a_wide_one_and_do_not_delay_it() {
    let mut world = consortium(&[1, 0, 0], 8);
    job("ada.long", 1, 100.0).leave(&mut world);
    job("ada.short", ENDLESS, 1.0).leave(&mut world);
    world.run_for(seconds(10.0));
    job("bob.wide", 1, 1.0).cpus("all").follow(&mut world);
    let during = world.observe(5.0, 50.0);
    let short = world.mean_running("ada.short", &during);
    assert!(short > 6.5, "{short} of 7 slots were used");
    world.saves_within("bob.wide", 70.0);
    let long_ended = world.kernels("ada.long").find_map(|run| run.ended).unwrap();
    assert!(world.kernels("bob").all(|run| run.began < long_ended + seconds(1.5)));
}

#[test]
fn chunks_run_only_where_their_needs_are_met() {
    let mut world = consortium(&[2, 2, 2], 4);
    world.refit(1, |machine| machine.gpus = 2);
    let c = world.topology.sites[2].name;
    job("gpu", 40, 0.5).needing(|needs| needs.gpus = 1).follow(&mut world);
    job("confined", 40, 0.5).needing(|needs| needs.sites = [c].into()).follow(&mut world);
    for (name, site, slots) in [("gpu", 1, 4), ("confined", 2, 8)] {
        world.saves_within(name, 12.0);
        assert!(world.kernels(name).all(|run| world.processes[run.node].site == site));
        let sites = world.job_record_of(name).progress.sites;
        assert_eq!(sites.iter().map(|site| site.slots).sum::<u64>(), slots);
    }
}

#[test]
fn a_job_that_fits_nowhere_is_refused_with_the_reason() {
    let mut world = consortium(&[2, 2, 0], 4);
    world.refit(1, |machine| machine.gpus = 2);
    let site = |name: &str| [name.parse().unwrap()].into();
    let any = || job("job", 1, 1.0);
    let cases = [
        (any().cpus("5"), "at a a node has 4 of the 5 cores"),
        (any().needing(|needs| needs.gpus = 3), "at b a node has 2 of the 3 GPUs"),
        (any().needing(|needs| needs.memory_bytes = 1 << 40), "--mem"),
        (any().needing(|needs| needs.tags = ["big".parse().unwrap()].into()), "lacks the tag big"),
        (any().needing(|needs| (needs.gpus, needs.sites) = (1, site("a"))), "0 of the 1 GPUs"),
        (any().needing(|needs| needs.sites = site("z")), "there is no site z; there are a, b, c"),
    ];
    for (job, reason) in cases {
        let work = Work::Divisible(job.enter(&mut world).work.clone());
        let spec = world.spec("job", work);
        let answer = world.answer(Request::Submit(spec.into()));
        assert!(matches!(&answer, Response::Rejected(why) if why.contains(reason)), "{answer:?}");
    }
}

#[test]
fn a_host_that_cannot_isolate_users_runs_one_users_work_at_a_time() {
    for nodes in [2, 8] {
        let mut world = consortium(&[nodes, 0, 0], 4);
        world.refit(0, |machine| machine.cannot_isolate = true);
        job("ada.one", ENDLESS, 1.0).leave(&mut world);
        job("ada.two", ENDLESS, 0.3).leave(&mut world);
        world.run_for(seconds(5.0));
        job("bob.one", ENDLESS, 1.0).leave(&mut world);
        let during = world.observe(10.0, 100.0);
        let [ada, bob] = ["ada", "bob"].map(|user| world.mean_running(user, &during));
        assert!(
            (0.8..1.25).contains(&(ada / bob)) && ada + bob > 0.75 * f64::from(4 * nodes),
            "{ada} and {bob}"
        );

        let mut last: BTreeMap<_, (&str, Duration)> = BTreeMap::new();
        for run in world.kernels("") {
            let (user, until) = last.entry(world.hosts.of(run.node)).or_default();
            assert!(*user == &run.job[..3] || *until <= run.began, "two users at {:?}", run.began);
            (*user, *until) = (&run.job[..3], run.ended.unwrap_or(world.now).max(*until));
        }
    }
}

#[test]
fn neighbouring_chunks_run_on_one_node() {
    let mut world = consortium(&[6, 6, 6], 16);
    job("job", 16_384, 3.0).follow(&mut world);
    world.saves_within("job", 200.0);
    let nodes: BTreeMap<u64, Pid> = world.kernels("job").map(|run| (run.chunk, run.node)).collect();
    let is_together =
        |block: &u64| (1..8).all(|it| nodes[&(8 * block + it)] == nodes[&(8 * block)]);
    let together = (0..2048).filter(is_together).count();
    assert!(together > 1600, "{together} of 2048 blocks of eight ran on one node");
}
