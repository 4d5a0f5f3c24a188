//! Recorded consortia of the real earlier releases are upgraded with one stop.

use std::process::Command;

use gridspan_lab::testing::wait_until;
use gridspan_model::version::ProtocolVersion;

use crate::{ROOT, setup::Hosts, world::*};

const BOB: &str = "b/user/bob";
const EVE: &str = "c/user/eve";
/// The same person as `MOVED_FROM`, whom 0.3 let take her name to another site.
const MOVED: &str = "b/user/mia";
const MOVED_FROM: &str = "c/user/mia";

const UPGRADED: &str = concat!("upgraded to Gridspan 0.", env!("CARGO_PKG_VERSION_MINOR"));

/// Where the records of a replica's log begin.
const FIRST_RECORD: usize = 4096;

const JOB: &str = "-i a:input --split bytes:999 --reduce concat";

fn the_checkpoints_files_come_back(world: &World) {
    world.fails(USER, "cd export/case; gridspan wait open", UPGRADED);
    // What the job appended comes back beside the log, and is in it too if `mpirun` had followed it.
    let log = world.run(USER, "cd export/case; seq 99999 | cmp - rows; sort -u run.log*");
    assert_eq!(log, "today\nyesterday\n");
    world.run(USER, "echo | cmp - export/case/restart.1");
    // Files that `mpirun` had followed were there already, and show nothing of what the replicas have.
    world.fails(USER, "gridspan fetch open -o checkpoint", "is in run.log.from-open");
    let appended =
        "cd checkpoint; seq 99999 | cmp - rows; echo | cmp - restart.1; cat run.log.from-open";
    assert_eq!(world.run(USER, appended), "today\n");
}

#[test]
fn results_owners_members_and_revocations_of_0_3_survive_the_break() {
    let hosts = Hosts::recorded("0.3.0", "log");
    let (world, first) = (&hosts.0, hosts.host("a"));
    hosts.on_all(|_, host| format!("gridspan up --folder {host}"));
    hosts.wait_for_voters(3);
    world.run(USER, "gridspan fetch image -o image; cmp image export/input");
    let rerun = format!("gridspan run --id image {JOB} -o rerun -- cat");
    wait_until("the export is known", || {
        let list = format!("gridspan run {JOB} -o listed -- cat");
        world.shell(USER, &list).output().unwrap().status.success()
    });
    // Nothing says what its kernels read on the nodes, so it cannot stand for a job that runs now.
    world.fails(USER, &rerun, "`gridspan fetch image`");
    world.run(USER, "sed -i s/7/8/ export/input");
    world.fails(USER, &rerun, "different job");
    world.run(USER, "seq 9999 >export/input");
    world.run(USER, "gridspan fetch sums -o again; cmp again/n sums/n");
    assert_eq!(world.status("ranks")["state"], "done");
    let fetch = |user, id| world.run(user, &format!("gridspan fetch {id} -o out; cat out"));
    assert_eq!([fetch(BOB, "image"), fetch(MOVED, "hers")], ["bob\n", "mia\n"]);
    world.fails(BOB, "gridspan fetch sums -o stolen", "no job");
    world.fails(BOB, "gridspan wait unfinished", UPGRADED);
    the_checkpoints_files_come_back(world);
    for revoked in [EVE, MOVED_FROM] {
        world.fails(revoked, "gridspan status", "revoked");
    }
    world.fails("", &hosts.order("c", "invite c/user/eve"), "is taken");
    hosts.copy_input(BOB, "new", "");

    // Each gateway is now its site's issuer, and the old authority's key is the root's.
    hosts.admit("c/user/bob");
    world.fails("c/user/bob", "gridspan fetch image -o stolen", "no job");
    wait_until("the daemons have their own site's certificates", || {
        let home = |role| world.path(&format!("{}/{role}", hosts.host("b")));
        let load = |role| gridspan_transport::Credentials::load(&home(role)).unwrap();
        ["replica", "node"].map(load).iter().all(|member| !member.has_lost_its_issuer())
    });
    world.run(
        "",
        &format!("mkdir offline; mv {first}/gateway/authority-key.pem offline/root-key.pem"),
    );
    world.run("", &hosts.order("a", "revoke c/user/bob --root offline"));
    wait_until("it is heard", || {
        !world.shell("c/user/bob", "gridspan status").output().unwrap().status.success()
    });
    the_log_is_closed_to_earlier_releases(&hosts);
}

#[test]
fn results_owners_members_and_revocations_of_0_4_survive_the_break() {
    upgrade_from("0.4.0");
}

#[test]
fn results_stages_owners_members_and_revocations_of_0_5_survive_the_break() {
    upgrade_from("0.5.0");
}

#[test]
fn results_stages_owners_members_and_revocations_of_0_6_survive_the_break() {
    upgrade_from("0.6.0");
}

fn upgrade_from(release: &str) {
    let has_stages = release != "0.4.0";
    let hosts = Hosts::recorded(release, "log");
    let world = &hosts.0;
    if release == "0.5.0" {
        a_stage_is_not_lost_while_nodes_may_have_it(&hosts);
    }
    hosts.on_all(|_, host| format!("gridspan up --folder {host}"));
    hosts.wait_for_voters(3);
    world.run(USER, "gridspan fetch image -o image; cmp image export/input");
    world.run(USER, "gridspan fetch sums -o again; cmp again/n sums/n");
    assert_eq!(world.run(USER, "gridspan fetch ranks -o fetched >&2; cat fetched/said"), "hello\n");
    assert_eq!(world.run(BOB, "gridspan fetch image -o out; cat out"), "bob\n");
    world.fails(BOB, "gridspan fetch sums -o stolen", "no job");
    world.fails(BOB, "gridspan wait unfinished", UPGRADED);
    the_checkpoints_files_come_back(world);
    for input in ["stage:raw", "job:kept --split bytes:999"].into_iter().filter(|_| has_stages) {
        let copy = format!("gridspan run -i {input} --reduce concat -o copy -- cat");
        world.run(USER, &format!("{copy}; cmp copy export/input; rm copy"));
    }
    for input in ["job:copied", "stage:linked"].into_iter().filter(|_| has_stages) {
        let copy = format!("gridspan run -i {input} --split file --reduce concat -o copy -- cat");
        let rules = "export/inner/gridspan-export.toml";
        world.fails(USER, &format!("echo 'users = []' >{rules}; {copy}"), "does not let");
        world.run(USER, &format!("echo 'keep = true' >{rules}; {copy}; cmp copy export/input"));
    }
    let rerun = "gridspan run --id image --tasks 1 --reduce concat -o out -- echo bob";
    match release {
        // Nothing says what its kernels read on the nodes.
        "0.4.0" => world.fails(BOB, rerun, "`gridspan fetch image`"),
        _ => assert!(world.run(BOB, &format!("{rerun} 2>&1")).contains("attached to it")),
    }
    world.fails(EVE, "gridspan status", "revoked");
    hosts.copy_input(BOB, "new", "");
    the_log_is_closed_to_earlier_releases(&hosts);
}

#[test]
fn a_snapshot_of_0_3_opens_whole() {
    open_snapshot_of("0.3.0");
}

#[test]
fn a_snapshot_of_0_4_opens_whole() {
    open_snapshot_of("0.4.0");
}

#[test]
fn a_snapshot_and_a_store_host_of_0_5_open_whole() {
    open_snapshot_of("0.5.0");
}

#[test]
fn a_snapshot_and_a_store_host_of_0_6_open_whole() {
    open_snapshot_of("0.6.0");
}

/// The other upgrades replay a short log, and have only small results.
fn open_snapshot_of(release: &str) {
    const JOBS: usize = 70;
    let has_store_host = release >= "0.5.0";
    let mut hosts = Hosts::recorded(release, "snapshot");
    let store = hosts.0.host("store");
    let world = &hosts.0;
    if has_store_host {
        // Only the store host has the large result now.
        world.run("", "find */replica-data/blob_store -size +1M -delete");
        world.run("", &format!("gridspan up --folder {store}"));
    }
    hosts.on_all(|_, host| format!("gridspan up --folder {host}"));
    world.run("", &hosts.order("a", "upgrade wait --timeout 5m"));
    world.run(USER, "gridspan fetch large -o large; cmp large input");
    let fetch =
        format!("for n in $(seq {JOBS}); do gridspan fetch job$n -o again >&2; cat again; done");
    assert_eq!(world.run(BOB, &fetch), world.run("", &format!("seq {JOBS}")));
    let queue = world.run("", &hosts.order("a", "queue list"));
    assert!(queue.lines().any(|line| line.contains("bob") && line.contains(" 3 ")), "{queue}");
    if has_store_host {
        world.run(BOB, "gridspan fetch ada@a/large -o shared; cmp shared input");
        world.run(USER, "gridspan run -i stage:raw --reduce concat -o copy -- cat; cmp copy input");
    }
}

/// Without their caches, the gateways are as those whose nodes had all of it. They get them back.
fn a_stage_is_not_lost_while_nodes_may_have_it(hosts: &Hosts) {
    hosts.on_all(|_, host| {
        format!("mv {host}/gateway-data/cache {host}/away; gridspan up --folder {host}")
    });
    wait_until("both holders answer", || {
        let status = said(&hosts.0.shell(USER, "gridspan status stage:raw").output().unwrap());
        assert!(!status.contains("gridspan remove"), "{status}");
        status.matches("chunks to copy").count() == 2 && status.contains("start those")
    });
    hosts.on_all(|_, host| {
        format!("gridspan down --folder {host}; cd {host}; rm -rf gateway-data/cache; mv away gateway-data/cache")
    });
}

/// Every release refuses a log whose records begin with a later version than its own.
fn the_log_is_closed_to_earlier_releases(hosts: &Hosts) {
    let log =
        std::fs::read(hosts.0.path(&format!("{}/replica-data/log", hosts.host("c")))).unwrap();
    assert_eq!(log[FIRST_RECORD], ProtocolVersion::NEWEST.0);
}

#[test]
#[ignore = "it builds the earlier releases: `make earlier-releases` runs it"]
fn earlier_programs_are_refused_and_cannot_harm_the_disk() {
    for line in include_str!("../../../../packaging/releases.txt").lines() {
        let release = line.split(' ').next().unwrap();
        let built =
            Command::new(format!("{ROOT}/scripts/build-release")).arg(release).output().unwrap();
        assert!(built.status.success(), "{}", said(&built));
        let old = format!("{}/gridspan", String::from_utf8(built.stdout).unwrap().trim());
        let hosts = Hosts::recorded(release, "log");
        let (world, host) = (&hosts.0, hosts.host("c"));
        world
            .run(USER, &format!("cp -a $GRIDSPAN_HOME old-user; cp -a {host}/replica old-replica"));
        hosts.on_all(|_, host| format!("gridspan up --folder {host}"));
        hosts.wait_for_voters(3);
        let client = format!("{old} status --home old-user");
        world.fails(USER, &client, "no version of the protocol in common");

        let listing = format!("find {host}/replica-data -type f -exec cksum {{}} + | sort");
        world.run("", &format!("gridspan down --folder {host}"));
        let before = world.run("", &listing);
        let replica =
            format!("timeout 60 {old} replica --home old-replica --data {host}/replica-data");
        world.fails("", &replica, "from a newer release");
        assert_eq!(world.run("", &listing), before);
    }
}
