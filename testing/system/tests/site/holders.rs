//! No job runs on part of its input, whoever is down when it is submitted.

use std::{fs, os::unix::fs::symlink, thread::sleep, time::Duration};

use gridspan_lab::testing::wait_until;

use crate::{ONE_BUSY_SITE, World};

const KILL_NODES: &str = r#"{ do = "kill", what = "nodes", site = "north", fraction = 1.0 }"#;
const PAUSE_NODES: &str = r#"{ do = "pause", what = "nodes", site = "north", fraction = 1.0 }"#;

impl World {
    fn put_on(&self, host: &str, name: &str, text: &str) {
        fs::write(self.lab.folder().host_export(&self.host(host)).join(name), text).unwrap();
    }

    /// The exit code, and the result or else the complaint. Other sites have no nodes.
    fn copy(&self, input: &str) -> (i32, String) {
        let job = format!("gridspan run -i '{input}' --split file --reduce concat -o out -- cat");
        let output = self.lab.attempt("east", &format!("timeout 100 {job} >/dev/null && cat out"));
        let said = if output.status.success() { output.stdout } else { output.stderr };
        (output.status.code().unwrap(), String::from_utf8(said).unwrap())
    }

    /// The exit code and the complaint of a submit, which needs no node.
    fn offer(&self, input: &str) -> (i32, String) {
        let job = format!("gridspan submit -i '{input}' --split file --reduce concat -- cat");
        let output = self.lab.attempt("east", &job);
        (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
    }

    #[track_caller]
    fn expect_refusal(&self, input: &str, host: &str) {
        let mut said = String::new();
        // It may first be refused for another reason, but never accepted.
        wait_until("the refusal names the host", || {
            let code;
            (code, said) = self.offer(input);
            assert_eq!(code, 3, "{input}: {said}");
            said.contains(host)
        });
        assert!(said.contains("gridspan forget"), "{said}");
    }

    fn forget(&self, hosts: &str) -> bool {
        self.forget_at("gateway0", hosts)
    }

    fn forget_at(&self, gateway: &str, hosts: &str) -> bool {
        let gateway = self.host(gateway);
        let mut command = self.lab.exec_on(gateway.site, gateway.name, "sh");
        let home = self.lab.folder().home(&gateway);
        let script = format!("gridspan forget --home {} {hosts}", home.display());
        command.args(["-c", &script]).status().unwrap().success()
    }
}

#[test]
fn a_dead_hosts_files_are_missed_through_every_restart_until_it_is_forgotten() {
    let world = World::new(ONE_BUSY_SITE);
    fs::write(world.exported("part-1"), "a").unwrap();
    world.lab.event(KILL_NODES);
    // No daemon has ever seen this file.
    world.put_on("host1", "part-2", "b");
    world.expect_refusal("north:part-*", "north-host1");
    world.expect_refusal("north:part-2", "north-host1");
    world.lab.event(r#"{ do = "kill", what = "all", for_s = 0.1 }"#);
    world.expect_refusal("north:part-*", "north-host1");
    for what in ["gateway", "leader"] {
        let event = r#"do = "kill", site = "north", disk = "empty", for_s = 0.1"#;
        world.lab.event(&format!(r#"{{ what = "{what}", {event} }}"#));
    }
    world.expect_refusal("north:part-*", "north-host1");

    let shared = format!("north:{}", world.exported("part-*").display());
    assert_eq!(world.offer(&shared).0, 0);
    assert_eq!(world.offer(&shared.replace("part-*", "absent")).0, 2);
    assert_eq!(world.offer("north:part-1").0, 0);

    assert!(!world.forget("north-gateway0"));
    assert!(world.forget("north-host0 north-host1"));
    assert_eq!(world.offer("north:part-*").0, 0);
    world.lab.event(r#"{ do = "heal" }"#);
    world.lab.wait_until_whole().unwrap();
    assert_eq!(world.copy("north:part-*"), (0, "ab".into()));
    world.lab.event(KILL_NODES);
    world.expect_refusal("north:part-*", "north-host1");
}

#[test]
fn a_glob_has_the_files_of_both_gateways_and_of_a_frozen_host_or_is_refused() {
    let world = World::new(ONE_BUSY_SITE);
    world.put_on("gateway0", "part-1", "a");
    world.put_on("gateway1", "part-2", "b");
    assert_eq!(world.copy("north:part-*"), (0, "ab".into()));
    assert!(!world.forget("north-gateway1"), "a running gateway has lost nothing");
    let dead = world.lab.event(r#"{ do = "kill", what = "leader", site = "north" }"#)[0];
    world.expect_refusal("north:part-*", &format!("north-{}", dead.name));
    world.lab.event(r#"{ do = "heal" }"#);

    fs::write(world.exported("mixed-1"), "a").unwrap();
    world.put_on("host1", "mixed-2", "b");
    world.lab.event(PAUSE_NODES);
    world.expect_refusal("north:mixed-*", "north-host1");
}

#[test]
fn a_host_that_is_stopped_is_missed_only_if_it_had_files() {
    let world = World::new(ONE_BUSY_SITE);
    fs::write(world.exported("part-1"), "a").unwrap();
    world.put_on("host1", "part-2", "b");
    // The lab starts again what ends by itself, unless it takes it for paused.
    world.lab.event(PAUSE_NODES);
    world.signal_nodes("host0", "TERM CONT");
    world.signal_nodes("host1", "TERM CONT");
    wait_until("only the host with a file is missed", || {
        let (_, said) = world.offer("north:part-*");
        said.contains("north-host1") && !said.contains("north-host0")
    });
}

#[test]
fn a_host_that_has_lost_its_exported_folder_does_not_speak_for_it() {
    let world = World::new(ONE_BUSY_SITE);
    fs::write(world.exported("part-1"), "a").unwrap();
    world.put_on("host1", "part-2", "b");
    let folder = world.lab.folder().host_export(&world.host("host1"));
    fs::rename(&folder, folder.with_extension("away")).unwrap();
    world.expect_refusal("north:part-*", "north-host1");
    world.lab.event(KILL_NODES);
    world.lab.event(r#"{ do = "heal" }"#);
    wait_until("a job runs", || world.copy("north:part-1").0 == 0);
    world.lab.wait_until_whole().unwrap();
    world.expect_refusal("north:part-*", "north-host1");
    assert!(world.forget("north-host1"));
    assert_eq!(world.copy("north:part-*"), (0, "a".into()));
    fs::rename(folder.with_extension("away"), &folder).unwrap();
    assert_eq!(world.copy("north:part-*"), (0, "ab".into()));
}

#[test]
fn files_of_one_name_on_two_hosts_count_once_if_they_are_copies_and_are_refused_if_not() {
    let world = World::new(ONE_BUSY_SITE);
    world.put_on("host0", "shot", "AAAA");
    for (other, code) in [("BBBB", 2), ("AAA", 2), ("AAAA", 0)] {
        world.put_on("host1", "shot", other);
        for input in ["north:shot", "north:sho*"] {
            let (exit, said) = world.copy(input);
            assert_eq!(exit, code, "{input} beside {other}: {said}");
            assert!(if code == 0 { said == "AAAA" } else { said.contains("host1/export/shot") });
        }
    }
}

#[test]
fn a_long_list_that_one_host_makes_for_all_still_has_the_other_hosts_own_files() {
    let world = World::new(ONE_BUSY_SITE);
    world.lab.run("north", "seq -f part-%05.0f 10000 | xargs truncate -s 1");
    world.put_on("host1", "part-x", "b");
    world.submit("job", "-i 'north:part-*' --split file --reduce concat", "sleep 600");
    assert!(world.lab.run("north", "gridspan status job").contains("of 10001 chunks"));
}

#[test]
fn an_export_that_is_emptied_in_place_is_missed_until_it_is_marked() {
    let world = World::new(ONE_BUSY_SITE);
    world.put_on("host0", "part-1", "a");
    world.put_on("host1", "part-2", "b");
    assert_eq!(world.copy("north:part-*"), (0, "ab".into()));
    fs::remove_file(world.lab.folder().host_export(&world.host("host1")).join("part-2")).unwrap();
    world.lab.event(r#"{ do = "kill", what = "all", for_s = 0.1 }"#);
    world.lab.wait_until_whole().unwrap();
    let (code, said) = world.offer("north:part-*");
    assert!(code == 3 && said.contains("north-host1 has held files"), "{code}: {said}");
    world.put_on("host1", "gridspan-export.toml", "keep = true");
    assert_eq!(world.copy("north:[gp]*"), (0, "a".into()));
}

#[test]
fn so_is_one_whose_files_came_and_went_while_nobody_looked() {
    let world = World::new(ONE_BUSY_SITE);
    world.put_on("host0", "part-1", "a");
    assert_eq!(world.copy("north:part-*"), (0, "a".into()));
    world.put_on("host1", "part-2", "b");
    fs::remove_file(world.lab.folder().host_export(&world.host("host1")).join("part-2")).unwrap();
    let (code, said) = world.offer("north:part-*");
    assert!(code == 3 && said.contains("north-host1 has held files"), "{code}: {said}");
}

#[test]
fn a_host_is_missed_if_a_link_on_the_globs_way_leads_to_its_disk() {
    let world = World::new(ONE_BUSY_SITE);
    let own = world.lab.folder().host_export(&world.host("host1")).join("two");
    for folder in [&own, &world.exported("one")] {
        fs::create_dir(folder).unwrap();
        fs::write(folder.join("shot"), "a").unwrap();
    }
    symlink(&own, world.exported("two")).unwrap();
    // The other hosts have only the empty mount point.
    for gateway in ["gateway0", "gateway1"].map(|name| world.host(name)) {
        let mut mkdir = world.lab.exec_on(gateway.site, gateway.name, "mkdir");
        assert!(mkdir.arg("-p").arg(&own).status().unwrap().success());
    }
    let glob = format!("north:{}", world.exported("*/shot").display());
    world.lab.event(KILL_NODES);
    world.expect_refusal(&glob, "north-host1");
}

#[test]
fn a_gateway_that_was_forgotten_while_it_was_frozen_is_missed_again() {
    const PAUSE: &str = r#"{ do = "pause", what = "gateway", site = "north" }"#;
    let world = World::new(ONE_BUSY_SITE);
    world.put_on("gateway0", "part-1", "a");
    world.put_on("gateway1", "part-2", "b");
    assert_eq!(world.copy("north:part-*"), (0, "ab".into()));
    let frozen = world.lab.event(PAUSE)[0].name.to_string();
    let other = if frozen == "gateway0" { "gateway1" } else { "gateway0" };
    wait_until("it is forgotten", || world.forget_at(other, &format!("north-{frozen}")));
    // A glob would find it, so none is tried while it is up.
    wait_until("it is missed again", || {
        world.lab.event(r#"{ do = "heal" }"#);
        sleep(Duration::from_secs(6));
        let paused = world.lab.event(PAUSE)[0].name.to_string();
        world.offer("north:part-*").1.contains(&format!("north-{paused}"))
    });
}
