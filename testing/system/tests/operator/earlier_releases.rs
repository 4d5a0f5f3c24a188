//! Consortia of the real earlier releases are upgraded with one stop.

use std::{fs, process::Command};

use gridspan_lab::testing::wait_until;

use crate::{ROOT, setup::Hosts, world::*};

const BOB: &str = "b/user/bob";
const EVE: &str = "c/user/eve";
/// The same person as `MOVED_FROM`, whom 0.3 let take her name to another site.
const MOVED: &str = "b/user/mia";
const MOVED_FROM: &str = "c/user/mia";

const JOB: &str = "-i a:input --split bytes:999 --reduce concat";

/// Leaves a job running whose checkpoint rests on a file of the user's, as a continued run's does.
const LEAVE_A_CHECKPOINT: &str = "mkdir export/case; cd export/case; echo yesterday >run.log; \
    gridspan mpirun --id open -n 1 --mpi mpich --checkpoint-on 'restart.*' sh -c \
    'echo today >>run.log; seq 99999 >rows; for step in 1 2 3; do echo >restart.$step; sleep 1; done; \
    sleep 600' </dev/null >/dev/null 2>&1 & \
    until gridspan status open | grep 'checkpoint [1-9] saved'; do sleep 0.2; done; kill -9 $!";

fn the_checkpoints_files_come_back(world: &World) {
    world.fails(USER, "cd export/case; gridspan wait open", "upgraded to Gridspan 0.7");
    // What the job appended comes back beside the log, and is in it too if `mpirun` had followed it.
    let log = world.run(USER, "cd export/case; seq 99999 | cmp - rows; sort -u run.log*");
    assert_eq!(log, "today\nyesterday\n");
    world.run(USER, "echo | cmp - export/case/restart.1");
}

/// Makes `gridspan` that release for the rest of a script.
pub fn with_release(version: &str) -> String {
    let mut build = Command::new(format!("{ROOT}/scripts/build-release"));
    let built = build.arg(version).output().unwrap();
    assert!(built.status.success(), "{}", said(&built));
    format!("PATH={}:$PATH;", String::from_utf8(built.stdout).unwrap().trim())
}

#[test]
fn results_owners_members_and_revocations_of_0_3_survive_the_break() {
    let old = with_release("0.3.0");
    let mut hosts = Hosts(World::empty(), Vec::new());
    let file = String::from_iter(SITES.map(|site| hosts.describe(site)));
    let (world, first) = (&hosts.0, hosts.host("a"));
    fs::write(world.path("consortium.toml"), file).unwrap();
    let as_before = |who: &str, script: &str| world.run(who, &format!("{old} {script}"));
    assert_eq!(as_before("", "gridspan --version"), "gridspan 0.3.0\n");
    as_before("", &format!("gridspan init --folder {first} consortium.toml; mv {first}/secrets ."));
    hosts.on_all(|site, host| format!("{old} {} --node", hosts.command(site, host)));
    let admit = |user: &str| {
        let invite = hosts.order("a", &format!("invite {user} --existing"));
        as_before(user, &format!("{invite} | gridspan join -"));
    };
    [USER, BOB, EVE, MOVED_FROM].into_iter().for_each(admit);
    as_before(USER, "seq 9999 >export/input; until gridspan status; do sleep 0.2; done");
    as_before(USER, &format!("gridspan run --id image {JOB} -o out -- cat"));
    as_before(USER, "gridspan run --id sums --tasks 3 --result n=sum:u32 -o sums -- printf 1111");
    as_before(
        USER,
        "mkdir ranks; cd ranks; gridspan mpirun --id ranks -n 2 --mpi mpich --no-shared-folder echo hello",
    );
    as_before(BOB, "gridspan run --id image --tasks 1 --reduce concat -o out -- echo bob");
    as_before(MOVED_FROM, "gridspan run --id hers --tasks 1 --reduce concat -o out -- echo mia");
    as_before(USER, LEAVE_A_CHECKPOINT);
    as_before(BOB, &format!("gridspan submit --id unfinished {JOB} -- sleep 600"));
    admit(MOVED);
    for order in ["revoke c/user/eve", "revoke c/user/mia", "queue allow bob --max-priority 3"] {
        as_before("", &hosts.order("a", order));
    }

    hosts.on_all(|_, host| format!("{old} gridspan down --folder {host}"));
    let third = hosts.host("c");
    world.run(USER, &format!("cp -a $GRIDSPAN_HOME old-user; cp -a {third}/replica old-replica"));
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
    world.fails(BOB, "gridspan wait unfinished", "upgraded to Gridspan 0.7");
    the_checkpoints_files_come_back(world);
    for revoked in [EVE, MOVED_FROM] {
        world.fails(revoked, "gridspan status", "revoked");
    }
    world.fails("", &hosts.order("c", "invite c/user/eve"), "is taken");
    world.fails(
        USER,
        &format!("{old} gridspan status --home old-user"),
        "no version of the protocol in common",
    );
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

    the_old_release_cannot_harm_the_disk(world, &old, third);
}

#[test]
fn results_owners_members_and_revocations_of_0_4_survive_the_break() {
    upgrade_from("0.4.0");
}

#[test]
fn results_stages_owners_members_and_revocations_of_0_5_survive_the_break() {
    upgrade_from("0.5.0");
}

fn upgrade_from(release: &str) {
    let has_stages = release != "0.4.0";
    let old = with_release(release);
    let mut hosts = Hosts(World::empty(), Vec::new());
    let file = String::from_iter(SITES.map(|site| hosts.describe(site)));
    let (world, third) = (&hosts.0, hosts.host("c"));
    fs::write(world.path("consortium.toml"), file).unwrap();
    let as_before = |who: &str, script: &str| world.run(who, &format!("{old} {script}"));
    assert_eq!(as_before("", "gridspan --version"), format!("gridspan {release}\n"));
    as_before("", "gridspan init --folder offline consortium.toml; mv offline/secrets .");
    hosts.on_all(|site, host| format!("{old} {} --node", hosts.command(site, host)));
    for user in [USER, BOB, EVE] {
        let invite = hosts.order(&user[..1], &format!("invite {user}"));
        as_before(user, &format!("{invite} | gridspan join -"));
    }
    let has_all_nodes = "gridspan status --json | jq -e '[.sites[].nodes] | add == 3'";
    as_before(USER, &format!("until {has_all_nodes}; do sleep 0.2; done"));
    as_before(
        USER,
        &format!("seq 9999 >export/input; gridspan run --id image {JOB} -o out -- cat"),
    );
    as_before(USER, "gridspan run --id sums --tasks 3 --result n=sum:u32 -o sums -- printf 1111");
    as_before(
        USER,
        "mkdir ranks; cd ranks; gridspan mpirun --id ranks -n 1 --mpi mpich sh -c 'echo hello >said'",
    );
    as_before(BOB, "gridspan run --id image --tasks 1 --reduce concat -o out -- echo bob");
    if has_stages {
        let stage = "gridspan stage --name raw -i a:survey --split bytes:999";
        as_before(USER, &format!("cp export/input export/survey; {stage}; rm export/survey"));
        as_before(USER, &format!("gridspan run --id kept --intermediate {JOB} -- cat"));
        as_before(
            USER,
            "set -e; mkdir export/inner; cp export/input export/inner; ln -s inner/input export/link
             gridspan stage --name linked -i a:link --split file
             gridspan run --id copied --intermediate -i stage:linked --reduce concat -- cat",
        );
    }
    as_before(USER, LEAVE_A_CHECKPOINT);
    as_before(BOB, &format!("gridspan submit --id unfinished {JOB} -- sleep 600"));
    as_before("", &hosts.order("c", "revoke c/user/eve"));

    hosts.on_all(|_, host| format!("{old} gridspan down --folder {host}"));
    world.run(USER, &format!("cp -a $GRIDSPAN_HOME old-user; cp -a {third}/replica old-replica"));
    if has_stages {
        a_stage_is_not_lost_while_nodes_may_have_it(&hosts);
    }
    hosts.on_all(|_, host| format!("gridspan up --folder {host}"));
    hosts.wait_for_voters(3);
    world.run(USER, "gridspan fetch image -o image; cmp image export/input");
    world.run(USER, "gridspan fetch sums -o again; cmp again/n sums/n");
    assert_eq!(world.run(USER, "gridspan fetch ranks -o fetched >&2; cat fetched/said"), "hello\n");
    assert_eq!(world.run(BOB, "gridspan fetch image -o out; cat out"), "bob\n");
    world.fails(BOB, "gridspan fetch sums -o stolen", "no job");
    world.fails(BOB, "gridspan wait unfinished", "upgraded to Gridspan 0.7");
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
    let old_client = format!("{old} gridspan status --home old-user");
    world.fails(USER, &old_client, "no version of the protocol in common");
    hosts.copy_input(BOB, "new", "");
    the_old_release_cannot_harm_the_disk(world, &old, third);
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

/// The other upgrades replay a short log, and have only small results.
fn open_snapshot_of(release: &str) {
    /// Each takes two entries or more, and a log is compacted at 128.
    const JOBS: usize = 70;
    let is_0_5 = release == "0.5.0";
    let old = with_release(release);
    let mut hosts = Hosts(World::empty(), Vec::new());
    let file = String::from_iter(SITES.map(|site| hosts.describe(site)));
    let store = hosts.0.host("store");
    let (world, first) = (&hosts.0, hosts.host("a"));
    fs::write(world.path("consortium.toml"), file).unwrap();
    let as_before = |who: &str, script: &str| world.run(who, &format!("{old} {script}"));
    as_before("", &format!("gridspan init --folder {first} consortium.toml; mv {first}/secrets ."));
    hosts.on_all(|site, host| {
        format!("{old} {} {}", hosts.command(site, host), if site == "b" { "" } else { "--node" })
    });
    for user in [USER, BOB] {
        let invite = hosts.order(&user[..1], &format!("invite {user}"));
        as_before(user, &format!("{invite} | gridspan join -"));
    }
    let has_all_nodes = "gridspan status --json | jq -e '[.sites[].nodes] | add == 2'";
    as_before(USER, &format!("until {has_all_nodes}; do sleep 0.2; done"));
    as_before(USER, "head -c 20000000 /dev/urandom >export/input");
    let large = "-i a:input --split bytes:3000000";
    let save = format!("gridspan run --id large {large} --reduce concat -o out -- cat");
    if is_0_5 {
        save_on_a_store_host(&hosts, &old, &store, &save);
        as_before(USER, &format!("gridspan share large bob@b; gridspan stage --name raw {large}"));
    } else {
        as_before(USER, &save);
    }
    as_before(USER, "mv export/input .");
    let bob = if release == "0.3.0" { "bob" } else { "bob@b" };
    as_before("", &hosts.order("a", &format!("queue allow {bob} --weight 3")));
    let small = "gridspan run --id job{} --tasks 1 --reduce concat -o out{} -- echo {}";
    as_before(BOB, &format!("seq {JOBS} | xargs -P4 -I{{}} {small}"));

    hosts.on_all(|_, host| format!("{old} gridspan down --folder {host}"));
    if is_0_5 {
        as_before("", &format!("gridspan down --folder {store}"));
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
    if is_0_5 {
        world.run(BOB, "gridspan fetch ada@a/large -o shared; cmp shared input");
        world.run(USER, "gridspan run -i stage:raw --reduce concat -o copy -- cat; cmp copy input");
    }
}

/// Meanwhile b's log host has so small a disk that it leaves the result to its store host, and c's is
/// paused, so that the job is done only once b has it.
fn save_on_a_store_host(hosts: &Hosts, old: &str, store: &str, save: &str) {
    let (host, invite) = (hosts.host("b"), hosts.order("b", "invite b/store/s0"));
    let data = format!("{host}/replica-data");
    let third = hosts.host("c");
    let on_a_small_disk = format!(
        "mount --bind {data} disk; mount -t tmpfs -o size=200m none {data}; cp -a disk/. {data}
         gridspan up --folder {host}
         timeout 120 sh -c 'until grep -q \"a store host has joined\" {host}/replica.log; do sleep 0.2; done'
         gridspan upgrade wait; paused=$(cat {third}/replica.pid); trap 'kill -CONT $paused' EXIT
         kill -STOP $paused; timeout 300 {save}; kill -CONT $paused; gridspan upgrade wait
         gridspan down --folder {host}; cp -a {data}/. disk"
    );
    fs::write(hosts.0.path("script"), on_a_small_disk).unwrap();
    let join = format!("{invite} | gridspan join --home {store}/store -");
    hosts.0.run(
        "",
        &format!("{old} {join}; gridspan down --folder {host}; gridspan up --folder {store}"),
    );
    hosts.0.run(USER, &format!("{old} mkdir disk; unshare -rm bash -e script"));
    hosts.0.run("", &format!("{old} gridspan up --folder {host}"));
    assert_ne!(hosts.0.run("", &format!("find {store}/store-data/shares -size +1M")), "");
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

fn the_old_release_cannot_harm_the_disk(world: &World, old: &str, host: &str) {
    let listing = format!("find {host}/replica-data -type f -exec cksum {{}} + | sort");
    world.run("", &format!("gridspan down --folder {host}"));
    let before = world.run("", &listing);
    let replica =
        format!("{old} timeout 60 gridspan replica --home old-replica --data {host}/replica-data");
    world.fails("", &replica, "from a newer release");
    assert_eq!(world.run("", &listing), before);
}
