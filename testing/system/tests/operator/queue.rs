//! Operators see and clear all users' jobs.

use gridspan_lab::testing::wait_until;
use serde_json::{Value, json};

use crate::world::*;

const BOB: &str = "b/user/bob";

fn submit(world: &World, user: &str, id: &str) {
    let job = "--input a:input --split file --reduce concat --sites a,c --priority 5 -- sleep 600";
    world.run(user, &format!("gridspan submit --id {id} {job}"));
}

/// Each open job's id and priority.
fn queue(world: &World) -> Value {
    let report = world.run("c/gateway/g0", "gridspan queue list --json");
    let report: Value = serde_json::from_str(&report).unwrap();
    report["jobs"].as_array().unwrap().iter().map(|it| json!([it["id"], it["priority"]])).collect()
}

#[test]
fn operators_list_cap_and_cancel_jobs_and_a_revoked_users_jobs_end() {
    let mut world = World::whole("");
    world.join(BOB, &world.invite(BOB));
    world.run(USER, "echo 1 >export/input");
    [(USER, "a1"), (USER, "a2"), (BOB, "b1"), (BOB, "b2"), (BOB, "b3")]
        .into_iter()
        .for_each(|(user, id)| submit(&world, user, id));
    world.fails(USER, "gridspan queue list", "a gateway's home");

    world.fails("b/gateway/g0", "gridspan queue allow bob --weight 9", "only the authority's");
    world.fails(AUTHORITY, "gridspan queue allow bob --weight 0", "a weight is from");
    world.run(AUTHORITY, "gridspan queue allow --default --max-priority -1");
    world.run(AUTHORITY, "gridspan queue allow ada --max-priority 2 --weight 3");
    assert_eq!(queue(&world), json!([["a1", 2], ["a2", 2], ["b1", -1], ["b2", -1], ["b3", -1]]));
    world.run(AUTHORITY, "gridspan queue allow --default --reset");

    world.fails("b/gateway/g0", "gridspan queue cancel ada a1", "only the operator of a");
    world.run("b/gateway/g0", "gridspan queue cancel bob b2");
    world.fails(BOB, "gridspan wait b2", "cancelled");
    assert!(world.run(BOB, "gridspan logs b2").contains("by the operator of b/gateway/g0"));
    assert_eq!(queue(&world), json!([["a1", 2], ["a2", 2], ["b1", 5], ["b3", 5]]));

    world.run("b/gateway/g0", "gridspan revoke b/user/bob");
    wait_until("his jobs have ended", || queue(&world) == json!([["a1", 2], ["a2", 2]]));
    world.join(BOB, &world.invite("b/user/bob --existing"));
    assert!(world.run(BOB, "gridspan logs b1").contains("its owner has been revoked"));
    world.run(AUTHORITY, "gridspan queue cancel ada --all");
    assert_eq!(queue(&world), json!([]));
    world.run(BOB, "gridspan run -i a:input --split file --reduce concat -o out -- sleep 2");
}

/// Restarts the site's gateway with more lines in its settings.
fn set_policy(world: &mut World, site: &str, lines: &str) {
    let gateway = format!("{site}/gateway/g0");
    world.kill(&gateway);
    world.run(&gateway, &format!("cat >>$GRIDSPAN_HOME/gridspan.toml <<END\n{lines}\nEND"));
    world.start(&gateway);
    let (site, replicas) = (peer(&gateway).site, SITES.map(|site| format!("{site}/replica/r0")));
    wait_until("the replicas know the policy", || {
        let knows = |who: &String| {
            world.credentials(who).membership().unwrap().policies.contains_key(&site)
        };
        replicas.iter().all(knows)
    });
}

#[test]
fn a_sites_policy_says_who_runs_there_when_and_on_how_many_cores() {
    let mut world = World::whole("");
    world.add("c/node/n1");
    world.add("c/node/n2");
    world.join(BOB, &world.invite(BOB));
    let later = "$(date -d +2hours +%R)-$(date -d +3hours +%R)";
    set_policy(&mut world, "b", "[[allow]]\nsites = ['b']");
    let permits = format!("[[allow]]\nusers = ['ada@a']\ncores = 2\n[[allow]]\nhours = '{later}'");
    set_policy(&mut world, "c", &permits);
    world.wait_for_nodes(5);
    let sites_of = |user, options: &str| {
        let job = format!(
            "{options} --tasks 30 --reduce concat -o sites -- sh -c 'sleep 0.2; echo $GRIDSPAN_SITE'"
        );
        world.run(user, &format!("timeout 120 gridspan run {job} >&2; sort -u sites | xargs"))
    };
    assert!(!sites_of(USER, "").contains('b') && !sites_of(BOB, "").contains('c'));
    assert_eq!(sites_of(BOB, "--sites b"), "b\n");
    world.fails(
        USER,
        "gridspan submit --sites b --tasks 1 --reduce concat -- true",
        "do not let ada@a",
    );
    world.fails(
        USER,
        "timeout 60 gridspan mpirun --sites c --mpi mpich -n 3 true",
        "do not let ada@a",
    );
    world.run(BOB, "gridspan submit --id early --sites c --tasks 1 --reduce concat -- true");
    wait_until("it says why it waits", || {
        world.run(BOB, "gridspan status early").contains("at this hour")
    });

    // Two jobs share the permit. Each chunk says how many were running beside it.
    let kernel = "sh -c 'touch $0/$1$GRIDSPAN_CHUNK; sleep 0.3; ls $0 | wc -l; rm $0/$1$GRIDSPAN_CHUNK' $PWD/open/busy";
    let run = |id| {
        format!(
            "timeout 120 gridspan run --sites c --tasks 12 --reduce concat -o {id} -- {kernel} {id} >&2"
        )
    };
    let script = format!(
        "mkdir open/busy; {} & {}; wait $!; sort -n one two | tail -n 1",
        run("one"),
        run("two")
    );
    assert_eq!(world.run(USER, &script), "2\n");
}

#[test]
fn an_operator_sees_what_runs_on_their_nodes_and_puts_it_off_them() {
    let (world, operator) = (World::whole(""), "b/gateway/g0");
    // At b a chunk never ends, and keeps a file young for as long as it runs.
    let kernel = "sh -c 'test $GRIDSPAN_SITE != b || while sleep 0.1; do touch $0/at-b; done
                  until [ -e $0/go ]; do sleep 0.1; done; echo $GRIDSPAN_CHUNK; echo secret-$((6 * 7)) >&2' $PWD/open";
    world.run(USER, &format!("gridspan submit --id job --tasks 9 --reduce concat -- {kernel}"));
    wait_until("it is listed", || {
        let here = world.run(operator, "gridspan queue list --here");
        world.path("open/at-b").exists() && here.contains("ada") && here.contains("touch $0/at-b")
    });
    let names_it = |line: &str| line.contains("ada@a") && line.contains("at-b");
    assert!([operator, "b/node/n0"].iter().all(|who| world.log(who).lines().any(names_it)));

    world.run(operator, "gridspan queue evict ada job");
    wait_until("its kernel has stopped", || {
        world.run("", "rm -f open/at-b; sleep 1");
        !world.path("open/at-b").exists()
    });
    assert!(world.log(operator).contains("Evict"));
    world.run(USER, "touch open/go; timeout 120 gridspan wait job; gridspan fetch job -o out; seq 0 8 | cmp - out");
    assert!(!world.path("open/at-b").exists());

    assert!(world.run(USER, "gridspan logs job").contains("secret-42"));
    world.run(operator, "gridspan status ada@a/job; gridspan report job -o report.html");
    assert!(!world.run(operator, "gridspan logs job; cat report.html").contains("secret-42"));
    for order in ["fetch job -o stolen", "remove job", "submit --tasks 1 --reduce concat -- true"] {
        world.fails(operator, &format!("gridspan {order}"), "never its data");
    }
    world.run(
        USER,
        "gridspan run --id elsewhere --sites a --tasks 1 --reduce concat -o out -- true",
    );
    world.fails(operator, "gridspan status elsewhere", "no job");
    let failing = "gridspan run --id bad --tasks 1 --reduce concat -o out -- sh -c 'echo secret-$((6 * 7)) >&2; exit 7'";
    world.fails(USER, failing, "secret-42");
    let shown = world.run(AUTHORITY, "gridspan status bad; gridspan logs bad");
    assert!(shown.contains("failed") && !shown.contains("secret-42"), "{shown}");
}

#[test]
fn ranks_that_are_put_off_a_site_restart_at_the_others() {
    let hosts = crate::setup::Hosts::whole("");
    let world = &hosts.0;
    world.wait_for_nodes(3);
    let ranks = "sh -c 'test $GRIDSPAN_SITE != b || sleep 600'";
    let mpirun = format!(
        "mkdir ranks; cd ranks; timeout 120 gridspan mpirun --id ranks --mpi mpich -n 3 {ranks}"
    );
    std::thread::scope(|scope| {
        scope.spawn(|| world.run(USER, &mpirun));
        wait_until("its ranks are listed", || {
            world.run("", &hosts.order("b", "queue list --here")).contains("ranks")
        });
        world.run("", &hosts.order("b", "queue cancel ada ranks"));
    });
}

#[test]
fn quotas_bound_what_a_user_keeps_and_results_go_only_when_somebody_asks() {
    let (mut world, operator) = (World::whole(""), "b/gateway/g0");
    world.join(BOB, &world.invite(BOB));
    let save = |id: &str, cells: u32| {
        format!(
            "timeout 120 gridspan run --id {id} --tasks 1 --windows --reduce sum:u32 --cells {cells} -o out -- true"
        )
    };
    world.run(AUTHORITY, "gridspan queue allow bob --quota-gb 0.01");
    world.run(BOB, &[save("one", 1_000_000), save("two", 1_000_001)].join(";"));
    world.fails(BOB, &save("three", 1_000_002), "the quota is 10000000");
    world.run(USER, &save("hers", 3_000_000));
    let half = "--tasks 2 --reduce concat -- sh -c 'head -c 500000 /dev/urandom; test $GRIDSPAN_CHUNK = 0 || sleep 600'";
    world.run(BOB, &format!("gridspan submit --id stopped {half}"));
    wait_until("one chunk is done", || {
        world.run(BOB, "gridspan status --json stopped").contains(r#""computed":1"#)
    });
    world.run(BOB, "gridspan cancel stopped");
    let stored = |id: &str| {
        let all: Value =
            serde_json::from_str(&world.run(operator, "gridspan queue stored --json")).unwrap();
        all["jobs"].as_array().unwrap().iter().find(|job| job["id"] == id).cloned()
    };
    assert_eq!(stored("one").unwrap()["stored_bytes"], 4_000_000);
    wait_until("the stopped job has an expiry", || {
        stored("stopped").unwrap()["expires_in_s"].is_f64()
    });
    wait_until("its partials are counted", || {
        stored("stopped").unwrap()["stored_bytes"].as_u64() >= Some(500_000)
    });
    assert!(stored("one").unwrap()["expires_in_s"].is_null());

    // A result does not expire while another job reads it.
    let reader = "--id reader --tasks 1 --broadcast two=job:two --reduce concat -- \
                  sh -c 'until [ -e $0/go ]; do sleep 0.1; done; wc -c <$1' $PWD/open {two}";
    world.run(AUTHORITY, "gridspan queue allow bob --reset");
    world.run(BOB, &format!("gridspan submit {reader}; gridspan expire two --after 0s"));
    world.run(BOB, "gridspan expire stopped --after 1s");
    wait_until("a later expiry has come", || stored("stopped").is_none());
    assert!(stored("two").is_some());
    let count = "touch open/go; timeout 120 gridspan wait reader >&2; gridspan fetch reader -o out >&2; cat out";
    assert_eq!(world.run(BOB, count), "4000004\n");

    wait_until("it has expired", || stored("two").is_none());

    world.run(BOB, &[save("four", 1), "gridspan remove reader four".into()].join(";"));
    world.run(operator, "gridspan revoke b/user/bob");
    world.fails(operator, "gridspan queue remove ada hers", "only the operator of a");
    world.fails(AUTHORITY, "gridspan queue remove bob one", "only the operator of b");
    world.run(operator, "gridspan queue remove bob --all");
    assert_eq!(
        ["one", "reader", "four", "hers"].map(|id| stored(id).is_some()),
        [false, false, false, true]
    );
    wait_until("the replicas have dropped his bytes", || {
        world.run("", "find ?-replica-r0.data/blob_store -type f -size +1M | wc -l") == "3\n"
    });
    world.run(USER, "gridspan fetch hers -o out");
}
