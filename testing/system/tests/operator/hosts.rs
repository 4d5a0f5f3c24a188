//! Hosts with little memory, odd file systems, and settings as people type them.

use std::fs;

use crate::world::{USER, World};

#[test]
fn a_node_keeps_files_in_memory_only_if_its_chunks_leave_room_and_finds_an_export_under_its_home() {
    let mut world = World::whole("");
    let who = "c/node/small";
    world.join(who, &world.invite("c/node"));
    let settings = world.home(who).join("gridspan.toml");
    let export = world.path("export").display().to_string();
    fs::write(&settings, fs::read_to_string(&settings).unwrap().replace(&export, "~/own")).unwrap();
    world.run("", "mkdir own; echo shot >own/survey; echo fast >model");
    let node = "HOME=$PWD exec gridspan node --data $GRIDSPAN_HOME.data --cores 2 --memory-mib 1000 \
                --tag small 2>$GRIDSPAN_HOME.log";
    world.adopt(who, world.shell(who, node).spawn().unwrap());
    world.wait_for_nodes(4);
    for (memory, is_in_memory) in [("100MiB", true), ("500MiB", false)] {
        let job = format!("--require small --mem {memory} -i c:survey --split file -b m=model");
        let run = format!("gridspan run {job} --reduce concat -o /dev/stdout -- echo {{m}}");
        let model = world.run(USER, &run);
        assert_eq!(model.starts_with("/dev/shm/gridspan"), is_in_memory, "{memory}: {model}");
    }
}

#[test]
fn the_new_folders_of_a_users_key_are_synced() {
    let world = World::whole("");
    let join = format!("gridspan join --home above/new/home {}", world.invite("a/user/new"));
    let traced = format!("mkdir above && strace -f -y -e trace=fsync -o syncs {join}");
    world.run("", &format!("{traced} && grep '/above>' syncs && grep '/above/new>' syncs"));
}

#[test]
fn a_replica_whose_file_system_has_no_locks_says_so() {
    let mut world = World::founded("");
    let who = "a/replica/r0";
    world.join(who, &world.invite(who));
    let replica = "gridspan replica --found --data $GRIDSPAN_HOME.data";
    let without_locks = format!("strace -f -o /dev/null -e inject=flock:error=ENOSYS {replica}");
    world.fails(who, &without_locks, "cannot lock the folder with flock");
}

#[test]
fn work_is_not_reused_once_a_mark_in_a_writable_folder_has_come_or_gone() {
    let world = World::whole("");
    let run =
        "timeout 120 gridspan run --json --incremental night --sites c --tasks 2 --reduce concat";
    let kernel = "sh -c '[ -e $0/mark ] && echo with || echo without' $PWD/open";
    for (change, expected, reused) in [
        (":", "without\n", 0),
        ("touch open/unused", "without\n", 2),
        ("touch open/mark", "with\n", 0),
        (":", "with\n", 2),
        ("rm open/mark", "without\n", 0),
        ("mkdir open/mark", "with\n", 0),
    ] {
        let status = world.run(USER, &format!("{change}; {run} -o out -- {kernel}"));
        let status: serde_json::Value = serde_json::from_str(&status).unwrap();
        assert_eq!(fs::read_to_string(world.path("out")).unwrap(), expected.repeat(2), "{change}");
        assert_eq!(status["reused"], reused, "{change}");
    }
    let retry = format!("{run} --id once -o out -- {kernel} >&2");
    assert_eq!(
        world.run(USER, &format!("{retry}; rmdir open/mark; {retry}; cat out")),
        "with\nwith\n"
    );
}
