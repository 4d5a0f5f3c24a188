//! A named stage may be the only copy of a survey.

use std::{fs, process::Stdio, thread, time::Duration};

use gridspan_lab::testing::wait_until;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde_json::Value;

use crate::world::*;

const CHUNKS: usize = 16;
const READ: &str =
    "timeout 60 gridspan run -i stage:s --reduce concat -o copy -- cat; cmp copy survey";

impl World {
    /// The survey then leaves its export.
    fn stage(&self, options: &str) {
        self.run(USER, &format!(
            "head -c {CHUNKS}0000 /dev/urandom >export/survey
             gridspan stage --name s -i export/survey --split bytes:10000 {options}; mv export/survey .
             gridspan cache --clear"
        ));
    }

    /// Each with a gateway and a node.
    fn add_sites(&mut self, sites: &[&str]) {
        for site in sites {
            self.add(&format!("{site}/gateway/g0"));
            self.add(&format!("{site}/node/n0"));
        }
        self.wait_for_nodes(3 + sites.len() as u64);
        // This tells her home of them.
        self.shell(USER, "gridspan doctor").output().unwrap();
    }

    fn wipe(&mut self, who: &str) {
        self.kill(who);
        self.run(who, "rm -r $GRIDSPAN_HOME.data/cache");
    }

    fn name_cache(&self, who: &str, folder: &str, more: &str) {
        let path = self.home(who).join("gridspan.toml");
        let settings = fs::read_to_string(&path).unwrap();
        let others = settings.lines().filter(|line| !line.starts_with("cache = "));
        let cache = format!("cache = [{{ folder = {:?}{more} }}]", self.path(folder));
        fs::write(path, Vec::from_iter([&*cache].into_iter().chain(others)).join("\n")).unwrap();
    }

    fn objects(&self, who: &str) -> usize {
        fs::read_dir(self.home(who).with_extension("data").join("cache/objects"))
            .map_or(0, Iterator::count)
    }
}

#[test]
fn a_gateway_hands_over_a_stage_that_is_still_being_made() {
    let mut world = World::whole("");
    world.run(USER, "head -c 600000 /dev/urandom >export/survey; cp export/survey .");
    let stage = "exec timeout 300 gridspan stage --name s -i export/survey --split bytes:4000 --sites b --copies 1";
    let mut staging = world.shell(USER, stage).spawn().unwrap();
    wait_until("it has begun", || world.status("stage:s")["saved"].as_u64() > Some(0));
    world.kill("b/node/n0");
    world.add("b/gateway/g1");
    world.run(AUTHORITY, "gridspan dismiss b/gateway/g0");
    world.wipe("b/gateway/g0");
    world.add("b/node/n0");
    assert!(staging.wait().unwrap().success());
    world.run(USER, READ);
}

#[test]
fn a_cancelled_stage_that_has_no_chunk_holds_up_no_dead_gateways_dismissal() {
    let mut world = World::whole("");
    world.add("b/gateway/g1");
    wait_until("the node knows it", || world.log("b/node/n0").contains("b/gateway/g1"));
    world.run(USER, "head -c 100000 /dev/urandom >export/survey");
    world.pause("b/node/n0");
    let stage = "exec gridspan stage --name s -i export/survey --split file --sites b --copies 1";
    let mut staging = world.shell(USER, stage).spawn().unwrap();
    wait_until("it is accepted", || world.status("stage:s")["saved"] == 0);
    world.run(USER, "gridspan cancel stage:s");
    assert!(!staging.wait().unwrap().success());
    world.kill("b/node/n0");
    world.kill("b/gateway/g1");
    let said = world.run(AUTHORITY, "timeout 100 gridspan dismiss b/gateway/g1");
    assert!(said.contains("its invitations are void"), "{said}");
}

#[test]
fn a_gather_is_not_cut_in_two_by_a_stage_of_two_sites_files_that_have_one_path() {
    let world = World::whole("");
    let trace = |cdp: u8| {
        let mut trace = [0; 244];
        (trace[20], trace[114], trace[116]) = (cdp, 1, 100);
        trace
    };
    fs::write(world.path("export/line"), [trace(1), trace(2)].concat()).unwrap();
    world.run(USER, "gridspan stage --name s -i a:line b:line --split file");
    let job = "gridspan run -i stage:s --split su:cdp --reduce concat -o out -- wc -c";
    world.fails(USER, job, "a chunk in each");
}

#[test]
fn a_dismissed_holder_is_replaced_and_two_cannot_leave_together() {
    let mut world = World::whole("");
    world.add_sites(&["d", "e"]);
    world.stage("--sites d,e");
    let dismissals = ["d", "e"].map(|site| {
        let dismiss = format!("exec timeout 60 gridspan dismiss {site}");
        (site, world.shell(AUTHORITY, &dismiss).spawn().unwrap())
    });
    let codes = dismissals.map(|(site, mut dismissal)| (site, dismissal.wait().unwrap().code()));
    assert!(codes.iter().all(|(_, code)| matches!(code, Some(0 | 1))), "{codes:?}");
    let (left, _) = codes.iter().find(|(_, code)| *code == Some(1)).expect("one is refused");
    world.run(USER, &format!("{READ}; gridspan remove stage:s"));

    // The exporting site is chosen last.
    world.stage(&format!("--sites a,b,{left}"));
    world.run(AUTHORITY, &format!("gridspan dismiss {left}"));
    world.wipe(&format!("{left}/gateway/g0"));
    world.run(USER, "timeout 60 gridspan wait stage:s");
    assert_eq!(world.status("stage:s")["copies"], 2);
    world.wipe("b/gateway/g0");
    world.run(USER, READ);
}

#[test]
fn a_holder_that_is_away_has_lost_nothing_and_holds_up_only_the_other_holders() {
    let mut world = World::whole("");
    world.add_sites(&["d"]);
    world.stage("--sites c,d");
    world.kill("d/gateway/g0");
    world.run("a/replica/r0", "gridspan upgrade wait --timeout 60s");
    wait_until("a wait at the other holder names the stage, but not to a node", || {
        let wait = world.shell("c/node/n0", "gridspan upgrade wait --timeout 0s").output().unwrap();
        !wait.status.success() && said(&wait).contains("a user's stage has 1 of 2 copies")
    });

    world.wipe("c/gateway/g0");
    world.start("c/gateway/g0");
    world.add("d/gateway/g1");
    world.run(AUTHORITY, "gridspan revoke d/gateway/g0");
    wait_until("both holders answer", || {
        let status = said(&world.shell(USER, "gridspan status stage:s").output().unwrap());
        assert!(!status.contains("gridspan remove"), "{status}");
        status.contains("c has 16 chunks") && status.contains("d/gateway/g0 is out of touch")
    });
}

#[test]
fn a_stages_only_copy_outlives_the_gateway_that_had_it() {
    let mut world = World::whole("");
    world.stage("--sites b --copies 1");
    world.add("b/gateway/g1");
    world.run(AUTHORITY, "gridspan dismiss b/gateway/g0");
    world.wipe("b/gateway/g0");
    assert_eq!(world.objects("b/gateway/g1"), CHUNKS);
    world.run(USER, READ);
}

#[test]
fn a_stages_only_copy_is_not_left_behind_by_a_new_host_or_a_new_cache_folder() {
    let mut world = World::whole("");
    let holder = "b/gateway/g0";
    world.stage("--sites b --copies 1");
    let said = world.run(AUTHORITY, "gridspan invite c/gateway/g0 2>&1");
    assert!(!said.contains("named stage"), "{said}");
    for folder in ["larger", "largest"] {
        world.kill(holder);
        world.name_cache(holder, folder, "");
        world.start(holder);
        world.run(USER, &format!("{READ}; gridspan remove stage:s"));
        world.wait_for_nodes(3);
        world.stage("--sites b --copies 1");
    }
    let refusal = "last copy of a named stage";
    world.fails(AUTHORITY, "gridspan invite b/gateway/g0", refusal);
    world.kill(holder);
    world.fails(AUTHORITY, "gridspan invite b/gateway/g0", refusal);
    world.invite("b/gateway/g0 --risk-stages");
}

#[test]
fn a_stage_is_neither_called_lost_nor_forgotten_while_its_disk_is_not_mounted() {
    let mut world = World::whole("");
    let holder = "b/gateway/g0";
    let restart = |world: &mut World, cache: &str, is_mounted: bool| {
        world.kill(holder);
        world.name_cache(holder, cache, "");
        let mount = if is_mounted { "mount --bind device disk" } else { "true" };
        let start = format!(
            "mkdir -p device disk
             exec unshare -rm sh -ec '{mount}; exec gridspan gateway --data $GRIDSPAN_HOME.data'"
        );
        let gateway = world.shell(holder, &start).stderr(Stdio::null()).spawn().unwrap();
        world.adopt(holder, gateway);
    };
    world.kill("b/node/n0");
    world.wait_for_nodes(2);
    restart(&mut world, "disk", true);
    world.start("b/node/n0");
    world.wait_for_nodes(3);
    world.stage("--sites b --copies 1");
    for cache in ["disk", "larger"] {
        restart(&mut world, cache, false);
        wait_until("the holder answers", || {
            let status = said(&world.shell(USER, "gridspan status stage:s").output().unwrap());
            assert!(!status.contains("gridspan remove"), "{status}");
            status.contains("b has 16 chunks to copy") && !status.contains("out of touch")
        });
    }
    restart(&mut world, "larger", true);
    world.run(USER, READ);
}

#[test]
fn a_gateway_whose_successor_is_invited_takes_no_only_copy() {
    let mut world = World::whole("");
    let holder = "b/gateway/g0";
    let invitation = world.invite(holder);
    let version = |who| world.credentials(who).membership().unwrap().charter().version;
    wait_until("it has heard", || version(holder) == version(AUTHORITY));
    let stage =
        "echo 1 >export/shot; timeout 120 gridspan stage -i export/shot --split file --name";
    world.fails(USER, &format!("{stage} one --sites b --copies 1"), "being replaced");
    world.run(USER, &format!("{stage} two --sites b,c"));

    world.wipe(holder);
    world.join(holder, &invitation);
    world.start(holder);
    // For a while the status still counts the nodes that its predecessor had.
    world
        .run(USER, "timeout 120 gridspan run --tasks 1 --sites b --reduce concat -o out -- echo 1");
    world.stage("--sites b --copies 1");
    world.run(USER, READ);
}

#[test]
fn a_damaged_copy_in_one_cache_folder_does_not_hide_a_stage_in_another() {
    let mut world = World::whole("");
    let holder = "b/gateway/g0";
    world.stage("--sites b --copies 1");
    world.kill(holder);
    world.name_cache(holder, "larger", "");
    world.start(holder);
    world.run(USER, "timeout 120 gridspan wait stage:s");
    let plant = "cp $GRIDSPAN_HOME.data/cache/objects/* larger/objects
        for object in larger/objects/*; do echo rot 1<>$object; done";
    world.run(holder, plant);
    world.run(USER, READ);
}

#[test]
fn a_reserve_that_has_no_room_is_passed_over() {
    let mut world = World::whole("");
    world.add_sites(&["d", "e"]);
    world.run(USER, "head -c 3000000 /dev/urandom >export/survey; cp export/survey .");
    world
        .run(USER, "gridspan stage --name s -i export/survey --split bytes:500000 --sites a,b,d,e");
    // The exporting site is the last reserve, so the first is the other one that has nothing.
    let gateway = |site: &str| format!("{site}/gateway/g0");
    let mut sites = ["d", "e", "b"];
    sites.sort_by_key(|site| world.objects(&gateway(site)) == 0);
    let [leaving, staying, small] = sites;
    world.kill(&gateway(small));
    world.name_cache(&gateway(small), "small", ", quota_mib = 1");
    world.start(&gateway(small));
    world.run(AUTHORITY, &format!("timeout 120 gridspan dismiss {leaving}"));
    world.wipe(&gateway(leaving));
    world.run(USER, "timeout 120 gridspan wait stage:s");
    assert_eq!(world.status("stage:s")["copies"], 2);
    world.wipe(&gateway(staying));
    world.run(USER, READ);
}

#[test]
fn a_site_is_not_dismissed_with_a_stages_last_sound_copy() {
    let mut world = World::whole("");
    world.add_sites(&["d"]);
    world.stage("--sites d --copies 1");
    world.fails(AUTHORITY, "gridspan dismiss d", "last copy of a named stage");
    world.run(USER, "gridspan remove stage:s");
    world.run(USER, "echo \"sites = ['b', 'd']\" >export/gridspan-export.toml");
    world.stage("--sites b,d");
    let rot = "for object in $GRIDSPAN_HOME.data/cache/objects/*; do echo rot 1<>$object; done";
    world.run("b/gateway/g0", rot);
    world.join("d/store/s0", &world.invite("d/store/s0"));
    world.run(AUTHORITY, "gridspan dismiss d");
    let report = said(&world.shell(AUTHORITY, "gridspan doctor").output().unwrap());
    assert!(!report.contains("d/store/s0"), "{report}");
    world.wipe("d/gateway/g0");
    world.run(USER, READ);
    assert_eq!(world.status("stage:s")["copies"], 1);
}

#[test]
fn a_stage_is_whole_once_a_wait_ends_and_fails_its_readers_only_if_it_is_gone() {
    let mut world = World::whole("");
    let holders = ["b/gateway/g0", "c/gateway/g0"];
    world.stage("--sites b,c");
    let waits = [(USER, "gridspan wait stage:s"), (AUTHORITY, "gridspan upgrade wait")];
    for (holder, (who, wait)) in holders.into_iter().zip(waits) {
        world.wipe(holder);
        world.start(holder);
        world.run(who, wait);
        assert_eq!(world.objects(holder), CHUNKS, "{wait}");
    }

    world.kill(holders[0]);
    world.wipe(holders[1]);
    world.start(holders[1]);
    wait_until("no copy is in reach", || world.status("stage:s")["copies"] == 0);
    assert_eq!(world.status("stage:s")["state"], "kept");
    world.run(holders[0], "rm -r $GRIDSPAN_HOME.data/cache");
    world.start(holders[0]);
    let gone = "no site has all of stage:s";
    world.fails(USER, READ, gone);
    world.fails(USER, "gridspan wait stage:s", gone);
    world.fails(AUTHORITY, "gridspan doctor", gone);
    assert_eq!(world.status("stage:s")["state"], "lost");
}

#[test]
fn a_stage_whose_list_of_chunks_is_lost_holds_up_no_recovery() {
    let mut world = World::whole("");
    // With such a path the receipts are too long to be carried in the log.
    let survey = format!("export/{}survey", format!("{}/", "x".repeat(250)).repeat(10));
    world.run(
        USER,
        &format!(
            "head -c 20000 /dev/urandom | install -D /dev/stdin {survey}
         gridspan stage --name s -i {survey} --split bytes:1000 --sites b,c"
        ),
    );
    world.run(AUTHORITY, "gridspan upgrade wait");
    let replicas = SITES.map(|site| format!("{site}/replica/r0"));
    for replica in &replicas {
        world.kill(replica);
    }
    for replica in &replicas {
        world.run(replica, "rm $GRIDSPAN_HOME.data/blob_store/*");
        world.start(replica);
    }
    world.run(AUTHORITY, "gridspan upgrade wait --timeout 90s");
    let status = world.run(USER, "timeout 60 gridspan status stage:s --json");
    assert_eq!(serde_json::from_str::<Value>(&status).unwrap()["state"], "lost");
    for (command, code) in [("wait stage:s", 1), ("run -i stage:s --reduce concat -- cat", 2)] {
        let said =
            world.run(USER, &format!("timeout 60 gridspan {command} 2>&1 || test $? = {code}"));
        assert!(said.contains("stage the survey again"), "{said}");
    }
}

#[test]
fn copies_of_a_stage_that_stood_in_for_a_gateways_are_dropped_when_it_is_back() {
    let mut world = World::whole("");
    let [first, second] = ["b/gateway/g0", "b/gateway/g1"];
    world.stage("--sites b,c");
    // This leaves what an absence of each in turn would.
    let data = world.home(second).with_extension("data");
    world.run(first, &format!("mkdir {0}; cp -a $GRIDSPAN_HOME.data/cache {0}", data.display()));
    world.add(second);
    wait_until("each chunk is held once", || {
        let caches: Value =
            serde_json::from_str(&world.run(USER, "gridspan cache --json")).unwrap();
        let site = &caches["sites"][1];
        let is_once = |dataset: &Value| dataset["kind"] == "kept" && dataset["entries"] == CHUNKS;
        site["disks"][1].is_object() && site["datasets"].as_array().unwrap().iter().any(is_once)
    });
    world.kill("c/gateway/g0");
    world.run(USER, READ);
}

#[test]
fn a_stage_that_waits_for_a_holder_leaves_the_slots_to_other_jobs() {
    let mut world = World::whole("");
    world.run(USER, "head -c 1000000 /dev/urandom >export/survey; cp export/survey .");
    let stage = "exec gridspan stage --name s -i export/survey --split bytes:5000 --sites b,c";
    let mut staging = world.shell(USER, stage).spawn().unwrap();
    wait_until("it has begun", || world.objects("c/gateway/g0") > 0);
    world.kill("c/gateway/g0");
    world.run(
        USER,
        "timeout 60 gridspan run --tasks 1 --sites b --reduce concat -o out -- echo hello",
    );
    assert!(staging.try_wait().unwrap().is_none());
    world.start("c/gateway/g0");
    assert!(staging.wait().unwrap().success());
    world.run(USER, READ);
}

#[test]
fn a_stage_outlives_overlapping_replacements_among_rot_and_restarts_and_then_a_site() {
    let seed = std::env::var("GRIDSPAN_SEED").map_or(1, |seed| seed.parse().unwrap());
    println!("to replay, set GRIDSPAN_SEED={seed}");
    let mut random = StdRng::seed_from_u64(seed);
    let mut world = World::whole("");
    world.stage("--sites b,c");
    let mut sites = ["b", "c"];
    sites.shuffle(&mut random);
    let rotten = random.random_range(1..=CHUNKS);
    let rot = format!(
        "for object in $(ls $GRIDSPAN_HOME.data/cache/objects/* | head -{rotten}); do echo rot 1<>$object; done"
    );
    world.run(&format!("{}/gateway/g0", sites[0]), &rot);
    sites.shuffle(&mut random);
    sites.iter().for_each(|site| world.add(&format!("{site}/gateway/g1")));
    let mut dismissals = Vec::new();
    for site in sites {
        let old = format!("{site}/gateway/g0");
        let mut dismissal =
            world.shell(AUTHORITY, &format!("exec timeout 120 gridspan dismiss {old}"));
        dismissals.push((old, dismissal.spawn().unwrap()));
        thread::sleep(Duration::from_millis(random.random_range(0..1500)));
        let restarted = format!("{site}/gateway/g{}", random.random_range(0..2));
        world.kill(&restarted);
        world.start(&restarted);
    }
    wait_until("both gateways are let go", || {
        dismissals.retain_mut(|(old, dismissal)| {
            let Some(status) = dismissal.try_wait().unwrap() else { return true };
            assert!(status.success(), "the dismissal of {old}");
            world.wipe(old);
            false
        });
        dismissals.is_empty()
    });
    world.wipe(&format!("{}/gateway/g1", sites[random.random_range(0..2)]));
    world.run(USER, READ);
}
