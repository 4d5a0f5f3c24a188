//! A site decides who runs on its nodes, and its operator ends what runs there.

use std::fs;

use gridspan_lab::testing::wait_until;
use serde_json::{Value, json};

use crate::world::*;

const OPERATOR: &str = "b/gateway/g0";
const PARTNER: &str = "b/gateway/g1";

/// Holds a lock for as long as it lives, and ends once the gate is open.
const HELD: &str = r#"sh -c 'exec 9>$(mktemp $0/$GRIDSPAN_SITE.XXXXXX); flock 9
    until test -e $0/gate; do sleep 0.1; done; echo $GRIDSPAN_SITE' $OPEN"#;

/// Site b has five cores, and the others have one.
fn world() -> World {
    let mut world = World::for_ranks();
    let node = "b/node/n1";
    world.join(node, &world.invite("b/node"));
    let start = "exec gridspan node --data $GRIDSPAN_HOME.data --cores 4 --writable open 2>$GRIDSPAN_HOME.log";
    world.adopt(node, world.shell(node, start).spawn().unwrap());
    world.wait_for_nodes(4);
    world
}

fn write_policy(world: &World, text: &str) {
    fs::write(world.path("draft"), text).unwrap();
    fs::rename(world.path("draft"), world.home(OPERATOR).join("policy.toml")).unwrap();
}

/// By their locks, and not by any daemon's word.
fn alive_at(world: &World, site: &str) -> usize {
    let held =
        format!("for file in $(find open -name '{site}.*'); do flock -n $file true || echo; done");
    world.run("", &held).len()
}

#[track_caller]
fn wait_for_kernels(world: &World, site: &str, count: usize) {
    wait_until(&format!("{count} programs run at {site}"), || alive_at(world, site) == count);
}

#[track_caller]
fn wait_for_reason(world: &World, job: &str, words: &str) {
    wait_until(words, || world.status(job).to_string().contains(words));
}

fn listed(world: &World) -> Value {
    let jobs = world.run(OPERATOR, "gridspan site jobs --json");
    let jobs: Vec<Value> = serde_json::from_str(&jobs).unwrap();
    jobs.iter().map(|job| json!([job["user"], job["id"], job["kind"], job["cores"]])).collect()
}

#[test]
fn a_policy_binds_running_chunks_survives_a_mistake_and_holds_at_the_next_leader() {
    let mut world = world();
    write_policy(&world, "[[allow]]\nsites = ['b']\n\n[[allow]]\nusers = ['ada@a']\ncores = 3\n");
    assert!(world.run(OPERATOR, "gridspan site policy").contains("at most 3 cores"));
    for id in ["one", "two"] {
        let job = format!("--id {id} --sites b --tasks 6 --reduce concat -- {HELD}");
        world.run(USER, &format!("OPEN=$PWD/open; gridspan submit {job}"));
    }
    wait_for_kernels(&world, "b", 3);
    wait_until("the plan knows of the cap", || {
        let status = world.status("two");
        let mut sites = status["sites"].as_array().into_iter().flatten();
        sites.any(|site| site["site"] == "b" && site["slots"] == 3)
    });
    wait_for_kernels(&world, "b", 3);
    write_policy(&world, "[[allow]]\ncores = 1\n");
    wait_for_kernels(&world, "b", 1);

    let hours = world.run("", "date -d +2hours +%H:00-; date -d +3hours +%H:00").replace('\n', "");
    let closed = format!("[[allow]]\nhours = '{hours}'\n");
    write_policy(&world, &closed);
    wait_for_kernels(&world, "b", 0);
    wait_for_reason(&world, "one", "the policy of b does not let ada@a run there now");

    write_policy(&world, "[[allow]]\n\ncore = 4\n");
    world.fails(OPERATOR, "gridspan site policy", "policy.toml: line 3: unknown field `core`");
    world.fails(AUTHORITY, "gridspan doctor", "line 3: unknown field `core`");
    world.kill(OPERATOR);
    world.start(OPERATOR);
    world.add(PARTNER);
    let copy = world.home(PARTNER).join("policy.toml");
    wait_until("the new gateway has it", || {
        fs::read_to_string(&copy).is_ok_and(|text| text == closed)
    });
    // With a core less in the consortium, the next job would rightly queue behind the other two.
    for node in ["b/node/n0", "b/node/n1"] {
        wait_until("the nodes have heard of it", || world.log(node).contains(PARTNER));
    }
    world.kill(OPERATOR);
    world.run(
        USER,
        "touch open/gate; gridspan submit --id late --sites b --tasks 1 --reduce concat -- id",
    );
    wait_for_reason(&world, "late", "the policy of b does not let ada@a run there now");
    assert_eq!(world.status("one")["computed"], 0);

    fs::write(&copy, "[[allow]]\n").unwrap();
    let fetch =
        "for id in one two; do timeout 120 gridspan wait $id; gridspan fetch $id -o $id; done >&2";
    assert_eq!(world.run(USER, &format!("{fetch}; cat one two")), "b\n".repeat(12));
}

#[test]
fn evicted_chunks_and_ranks_go_on_elsewhere_and_ranks_wait_for_a_cap() {
    let world = world();
    let job = format!("--id chunks --sites b,c --tasks 12 --reduce concat -- {HELD}");
    world.run(USER, &format!("OPEN=$PWD/open; gridspan submit {job}"));
    wait_for_kernels(&world, "b", 5);
    wait_until("it is listed", || listed(&world) == json!([["ada@a", "chunks", "chunks", 5]]));
    world.fails(USER, "gridspan site evict ada chunks", "a gateway's home");
    world.fails(OPERATOR, "gridspan site evict ada other", "no such job at this site");
    world.run(OPERATOR, "gridspan site evict ada chunks");
    wait_for_kernels(&world, "b", 0);
    world.run(USER, "touch open/gate; timeout 120 gridspan wait chunks; rm open/gate");
    assert_eq!(world.run(USER, "gridspan fetch chunks -o out; cat out"), "c\n".repeat(12));
    wait_for_kernels(&world, "c", 0);

    write_policy(&world, "[[allow]]\ncores = 1\n");
    world.run(OPERATOR, "gridspan site policy");
    let ranks = format!("--id ranks --mpi mpich --sites b,c --map-by site -n 3 {HELD}");
    let script =
        format!("OPEN=$PWD/open; mkdir job; cd job; exec gridspan mpirun {ranks} >../printed");
    let mut mpirun = world.shell(USER, &script).spawn().unwrap();
    wait_for_reason(&world, "ranks", "the policy of b gives ada@a at most 1 core now");
    write_policy(&world, "[[allow]]\ncores = 3\n");
    wait_for_kernels(&world, "b", 3);
    assert_eq!(listed(&world), json!([["ada@a", "ranks", "ranks", 3]]));
    world.run(OPERATOR, "gridspan site evict ada --all");
    wait_for_kernels(&world, "b", 0);
    wait_for_reason(&world, "ranks", "the operator of b has evicted the job");
    world.run(USER, "touch open/gate");
    assert!(mpirun.wait().unwrap().success());
    assert_eq!(world.run(USER, "cat printed"), "c\n".repeat(3));
}

#[test]
fn a_gateway_that_has_missed_the_last_policy_lets_nobody_run() {
    let mut world = World::whole("");
    let job = "--sites b --tasks 1 --reduce concat -- sh -c \"touch $PWD/open/ran; echo\"";
    write_policy(&world, "[[allow]]\n");
    world.run(OPERATOR, "gridspan site policy; mkdir earlier; cp $GRIDSPAN_HOME/policy* earlier");
    write_policy(&world, "[[allow]]\nsites = ['a']\n");
    world.run(OPERATOR, "gridspan site policy");
    // The report that ends this job tells the scheduler of the edit, if no earlier one has.
    world.run(USER, &format!("timeout 120 gridspan run -o out {job}; rm open/ran"));

    for (id, loss) in
        [("old", "cp earlier/* $GRIDSPAN_HOME"), ("none", "rm $GRIDSPAN_HOME/policy*")]
    {
        world.kill(OPERATOR);
        world.run(OPERATOR, loss);
        world.run(USER, &format!("gridspan submit --id {id} {job}"));
        world.start(OPERATOR);
        wait_until("the job is told why it waits", || {
            assert!(!world.path("open/ran").exists(), "a kernel has run");
            world.status(id).to_string().contains("the policy of b has not reached")
        });
        world.fails(OPERATOR, "gridspan site policy", "no copy of the site's policy");
        world.run(USER, &format!("gridspan cancel {id}"));
    }
    write_policy(&world, "[[allow]]\n");
    world.run(USER, &format!("timeout 120 gridspan run -o out {job}"));
}

#[test]
fn a_node_without_a_leader_stops_its_kernels_once_it_is_revoked_or_their_user_is_barred() {
    let mut world = World::whole("");
    for site in ["b", "c"] {
        let job = format!("--sites {site} --tasks 1 --reduce concat -- {HELD}");
        world.run(USER, &format!("OPEN=$PWD/open; gridspan submit {job}"));
        wait_for_kernels(&world, site, 1);
    }
    world.run("c/gateway/g0", "gridspan revoke c/node");
    wait_for_kernels(&world, "c", 0);

    [AUTHORITY, "c/gateway/g0", OPERATOR].iter().for_each(|gateway| world.kill(gateway));
    world.kill("b/replica/r0");
    let sessions = |world: &World| world.log("b/node/n0").matches("joined").count();
    let before = sessions(&world);
    world.start(OPERATOR);
    wait_until("the node has a session again", || sessions(&world) > before);
    world.run(OPERATOR, "gridspan site policy");
    assert_eq!(alive_at(&world, "b"), 1, "a kernel that is allowed goes on");
    write_policy(&world, "allow = []\n");
    wait_for_kernels(&world, "b", 0);
}

#[test]
fn no_nodes_are_asked_for_a_waiting_job_nor_at_once_by_a_new_leader() {
    let mut world = World::whole("");
    let kind = |name| {
        format!(
            "[[allocation]]\nname = '{name}'\nsubmit = 'echo >>{name}'\nlist = 'true'\nmax = 9\ncores = 2\n"
        )
    };
    write_policy(&world, &format!("[[allow]]\n{}{}", kind("idle"), kind("used")));
    world.run(OPERATOR, "gridspan site policy");
    for job in
        ["first --sites c", "waits --require idle -b m=job:first", "runs --require used --cpus 2"]
    {
        let submit = format!("gridspan submit --tasks 99 --reduce concat --id {job} -- sleep 600");
        wait_until("it is accepted", || {
            world.shell(USER, &submit).output().unwrap().status.success()
        });
    }
    wait_until("nodes are asked for", || world.path("used").exists());
    assert!(!world.path("idle").exists());

    world.kill(OPERATOR);
    world.run("", "rm used");
    world.start(OPERATOR);
    let wait_for_a_review = |world: &World, nodes: &str| {
        let count = "gridspan site policy | awk '$1 == \"used\" { print $3 }'";
        wait_until("the leader counts the nodes", || world.run(OPERATOR, count).trim() == nodes);
    };
    wait_for_a_review(&world, "0");
    let node = "b/node/n0";
    world.kill(node);
    let start = "exec gridspan node --data $GRIDSPAN_HOME.data --cores 1 --tag used 2>/dev/null";
    world.adopt(node, world.shell(node, start).spawn().unwrap());
    wait_for_a_review(&world, "1");
    // Nodes are asked for only once two reviews running have wanted them.
    world.kill(node);
    wait_for_a_review(&world, "0");
    world.adopt(node, world.shell(node, start).spawn().unwrap());
    wait_for_a_review(&world, "1");
    assert!(!world.path("used").exists(), "the earlier leader's request may still be under way");
}

#[test]
fn a_stage_is_made_by_day_at_a_holder_that_opens_at_night() {
    let world = world();
    let hours = world.run(USER, "echo $(date -d +3hours +%H):00-$(date -d +9hours +%H):00");
    write_policy(&world, &format!("[[allow]]\nhours = '{}'\n", hours.trim()));
    world.run(USER, "gridspan submit --id later --sites b --tasks 1 --reduce concat -- sleep 600");
    wait_for_reason(&world, "later", "does not let");
    world.run(
        USER,
        "echo shot >export/shots; timeout 100 gridspan stage --name s -i a:shots --split file --sites a,b",
    );
}

#[test]
fn a_stage_passes_over_a_site_whose_policy_bars_its_user() {
    let world = world();
    let job = "--tasks 1 --reduce concat -- sleep 600";
    world.run(USER, &format!("gridspan submit --id barred --sites b {job}"));
    write_policy(&world, "allow = []\n");
    wait_for_reason(&world, "barred", "does not let");
    world.fails(USER, &format!("gridspan submit --sites b {job}"), "ask the operator of b");
    world.run(USER, "timeout 100 gridspan run --sites b,c --tasks 1 --reduce concat -o out -- id");
    let stage =
        "echo shot >export/shots; timeout 100 gridspan stage --name s -i a:shots --split file";
    assert!(world.run(USER, &format!("{stage} --copies 3 2>&1 || test $? = 2")).contains("(a, c)"));
    world.run(USER, stage);
}
