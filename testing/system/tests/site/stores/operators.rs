//! Operators give up disks as soon as their commands allow it.

use std::thread;

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

impl Consortium {
    fn dismiss_and_wipe(&self, at: &str, host: &str) {
        self.operate(at, &format!("dismiss {at}/store/{host}"));
        self.on(at, host, "find . -type f -delete; true");
    }

    fn at_every_site_at_once(&self, act: impl Fn(&'static str, u64) + Sync) {
        thread::scope(|scope| {
            for (at, number) in SITES.into_iter().zip(0..) {
                let act = &act;
                scope.spawn(move || act(at, number));
            }
        });
    }

    /// Returns a site that is left, once it has a scheduler.
    fn lose_site(&self, lost: usize) -> &'static str {
        self.lab.event(&format!("{{ do = 'kill', what = 'site', site = '{}' }}", SITES[lost]));
        let left = SITES[(lost + 1) % SITES.len()];
        let answers = || self.lab.attempt(left, "gridspan status night").status.success();
        wait_until("the others have a scheduler", answers);
        left
    }
}

#[test]
fn results_and_kept_work_outlive_the_dismissal_of_all_store_hosts_at_once() {
    let consortium = Consortium::with_a_result(1);
    let kept = consortium.stop_a_job();
    consortium.at_every_site_at_once(|at, _| consortium.dismiss_and_wipe(at, "store0"));
    assert!(consortium.preview() == kept, "the kept work is gone");
    consortium.fetch(consortium.lose_site(0));
}

#[test]
fn operators_are_told_of_a_result_that_a_replica_has_yet_to_copy() {
    let consortium = Consortium::with(0, 2);
    consortium.operate("north", "upgrade wait");
    consortium.fill_disk("west");
    consortium.submit(&format!("--input plain --split bytes:{CHUNK_BYTES} --reduce concat"), 2);
    consortium.wait();
    for command in ["upgrade wait --timeout 1s", "doctor"] {
        let said = consortium.operate("north", &format!("{command} 2>&1 && exit 1; true"));
        assert!(said.contains("west/replica/replica0 has not recovered"), "{command}: {said}");
    }
    consortium.on("west", "replica0", "rm filler");
    consortium.operate("north", "upgrade wait");
    consortium.on("west", "replica0", "ls blob_store/*-6000000");
}

#[test]
fn a_store_host_that_has_been_emptied_does_not_pass_for_a_copy() {
    let consortium = Consortium::with_a_result(1);
    consortium.on("east", "store0", "rm shares/*");
    consortium.operate("north", "upgrade wait");
    assert!(consortium.shares("east")[0] >= consortium.result.len());
}

#[test]
fn a_job_is_not_resumed_without_the_work_of_store_hosts_that_are_away() {
    let consortium = Consortium::with(1, 1);
    let lab = &consortium.lab;
    let kept = consortium.stop_a_job();
    SITES.into_iter().for_each(|at| _ = consortium.on(at, "store0", "kill -STOP $daemon"));
    wait_until("the hosts are missed", || lab.logged("a store host has left").len() >= SITES.len());
    let refused = lab.attempt("north", "gridspan resume stopped");
    assert!(String::from_utf8_lossy(&refused.stderr).contains("out of touch"), "{refused:?}");
    SITES.into_iter().for_each(|at| _ = consortium.on(at, "store0", "kill -CONT $daemon"));
    consortium.operate("north", "upgrade wait");
    assert!(consortium.preview() == kept);
    lab.run("north", "gridspan resume stopped");
}

#[test]
fn a_replica_does_not_wait_for_the_store_host_of_another() {
    let topology = TOPOLOGY.replacen("replicas = 1", "replicas = 2", 2);
    let consortium = Consortium::on_topology(&topology, 1, 2);
    let lab = &consortium.lab;
    consortium.dismiss_and_wipe("north", "store1");
    consortium.submit(&format!("--input plain --split bytes:{CHUNK_BYTES} --reduce concat"), 2);
    consortium.wait();
    consortium.operate("north", "upgrade wait");
    consortium.on("north", "store0", "kill -STOP $daemon");
    let is_in_reach = || lab.run("north", "gridspan status --json").contains("north/store/store0");
    wait_until("the host is missed", || !is_in_reach());
    consortium.on("north", "replica1", "rm blob_store/*-6000000 && kill -KILL $daemon");
    let has_it = || !consortium.on("north", "replica1", "ls blob_store/*-6000000; true").is_empty();
    wait_until("the replica has the result again", has_it);
}

/// `$GRIDSPAN_SEED` picks other faults.
#[test]
fn results_outlive_overlapping_dismissals_among_rot_and_outages_and_then_a_site() {
    let seed = std::env::var("GRIDSPAN_SEED").map_or(1, |seed| seed.parse().unwrap());
    let consortium = Consortium::with_a_result(2);
    let lab = &consortium.lab;
    consortium.at_every_site_at_once(|at, number| {
        let mut random = StdRng::seed_from_u64(seed * 3 + number);
        for round in 0..2 {
            let output = lab.shared().join(format!("{at}{round}"));
            let job = format!(
                "gridspan run --id {at}{round} --tasks 2 --reduce concat -o {} -- head -c 3000000 /dev/urandom",
                output.display()
            );
            let faults = [
                "kill -KILL $daemon",
                "kill -STOP $daemon; sleep 1; kill -CONT $daemon",
                // No file can be opened meanwhile.
                "most=$(prlimit -p $daemon -n -o SOFT --noheadings --raw); \
                 prlimit -p $daemon -n3:; sleep 1; prlimit -p $daemon -n$most:",
                "for file in shares/*; do echo rot | dd of=$file conv=notrunc,nocreat; break; done",
            ];
            // A result that is done may have only two copies, so only one site's disks rot.
            let fault = faults[random.random_range(0..if number == seed % 3 { 4 } else { 3 })];
            let struck = format!("store{}", random.random_range(round..2));
            let [fault_after, dismiss_after] = [(); 2].map(|()| random.random_range(0.0..1.5));
            thread::scope(|scope| {
                scope.spawn(|| lab.run(at, &job));
                scope.spawn(|| consortium.on(at, &struck, &format!("sleep {fault_after}; {fault}; true")));
                thread::sleep(std::time::Duration::from_secs_f64(dismiss_after));
                consortium.dismiss_and_wipe(at, &format!("store{round}"));
            });
        }
    });
    let left = consortium.lose_site(StdRng::seed_from_u64(seed).random_range(0..SITES.len()));
    consortium.fetch(left);
    for job in SITES.iter().flat_map(|at| [0, 1].map(|round| format!("{at}{round}"))) {
        let first = lab.shared().join(&job);
        lab.run(left, &format!("gridspan fetch {job} -o again && cmp again {}", first.display()));
    }
}
