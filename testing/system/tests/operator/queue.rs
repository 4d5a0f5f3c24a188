//! Operators see and clear all users' jobs.

use gridspan_lab::testing::wait_until;
use serde_json::{Value, json};

use crate::world::*;

const BOB: &str = "b/user/bob";

fn submit(world: &World, user: &str, id: &str) {
    let job = "--input a:input --split file --reduce concat --priority 5 -- sleep 600";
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
    world.run(
        BOB,
        "gridspan run -i a:input --split file --reduce concat -o out --allow-empty -- sleep 2",
    );
}

#[test]
fn operators_see_and_remove_what_a_revoked_user_has_left_on_the_replicas() {
    let mut world = World::whole("");
    world.join(BOB, &world.invite(BOB));
    world.run(USER, "echo 1 >export/input");
    for user in [USER, BOB] {
        world.run(user, "gridspan run --id done --tasks 1 --reduce concat -o out -- echo four");
    }
    submit(&world, BOB, "open");
    let ended = || -> Value {
        let report = world.run("c/gateway/g0", "gridspan queue list --ended --json");
        let report: Value = serde_json::from_str(&report).unwrap();
        report["jobs"].as_array().unwrap().iter().map(|it| json!([it["user"], it["id"]])).collect()
    };
    assert_eq!(ended(), json!([["ada", "done"], ["bob", "done"]]));
    assert!(
        world.run(AUTHORITY, "gridspan queue list --ended --json").contains("\"saved_bytes\":5")
    );
    world.fails("b/gateway/g0", "gridspan queue remove bob open", "no such job that has ended");
    world.fails("b/gateway/g0", "gridspan queue remove ada --all", "only the operator of a");

    world.run("b/gateway/g0", "gridspan revoke b/user/bob");
    wait_until("his job has ended", || queue(&world) == json!([]));
    world.run("b/gateway/g0", "gridspan queue remove bob@b done");
    assert_eq!(ended(), json!([["ada", "done"], ["bob", "open"]]));
    world.run("b/gateway/g0", "gridspan queue remove bob@b --all");
    assert_eq!(ended(), json!([["ada", "done"]]));
    world.run(USER, "gridspan fetch done -o again");
}

#[test]
fn a_colleague_reads_a_job_only_while_it_is_shared_and_can_change_nothing() {
    let mut world = World::whole("");
    world.join(BOB, &world.invite(BOB));
    let run = "gridspan run --id night --tasks 2 --reduce concat -o out -- echo";
    world.run(USER, &format!("{run} image"));
    world.run(BOB, &format!("{run} his own"));
    let fetch = "gridspan fetch ada@a/night -o got; cat got";
    let unknown = said(&world.shell(BOB, "gridspan status ada@a/never").output().unwrap());
    let unknown = unknown.replace("never", "night");
    world.fails(BOB, fetch, &unknown);

    world.fails(USER, "gridspan share night bob", "there is no user bob@a");
    assert_eq!(world.run(USER, "gridspan share night bob@b"), "job night is shared with bob@b\n");
    assert_eq!(world.run(BOB, fetch), "image\nimage\n");
    world.run(BOB, "for look in status wait logs report; do gridspan $look ada@a/night; done");
    for change in ["cancel", "remove"] {
        world.fails(BOB, &format!("gridspan {change} ada@a/night"), "only for reading");
    }
    world.fails(BOB, "gridspan share ada@a/night bob@b", "only a job's owner");
    assert_eq!(world.run(BOB, "gridspan fetch night -o got; cat got"), "his own\nhis own\n");

    world.run(USER, "gridspan share night bob@b --undo");
    world.fails(BOB, fetch, &unknown);
    world.run(USER, &format!("gridspan share night bob@b; gridspan remove night; {run} secret"));
    world.fails(BOB, fetch, &unknown);
}
