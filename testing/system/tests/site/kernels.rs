//! What a kernel can do to a job, and to its node.

use std::{collections::BTreeSet, fs};

use gridspan_lab::testing::{site, wait_until};

use gridspan_model::config::NodeConfig;

use crate::{ONE_BUSY_SITE, World};

const FOUR_CHUNKS: &str = "-i letters --split bytes:4 --reduce sum:u32 --cells 1";

/// The folder of the kernel's node, which lies four above its own.
const NODE: &str = "$(cd ../../../..; pwd)";

fn sum_of_letters() -> Vec<u8> {
    let words = b"abcdefghijklmnop".as_chunks().0.iter().map(|&word| u32::from_le_bytes(word));
    words.fold(0, u32::wrapping_add).to_le_bytes().into()
}

fn lines(world: &World, name: &str) -> Vec<String> {
    fs::read_to_string(world.outside(name)).unwrap().lines().map(String::from).collect()
}

#[test]
fn a_chunk_that_crashes_hangs_or_is_malformed_once_is_computed_on_another_node() {
    let world = World::new(ONE_BUSY_SITE);
    let misdeeds = [("crash", "cat; kill -SEGV $$"), ("hang", "sleep 600"), ("junk", "echo junk")];
    for (id, misdeed) in misdeeds {
        let kernel = format!(
            "if [ $GRIDSPAN_CHUNK = 2 ]; then if ln -sT {NODE} $OUTSIDE/{id}.first; \
             then {misdeed}; else echo {NODE} >> $OUTSIDE/{id}; fi; fi; cat"
        );
        world.submit(id, &format!("{FOUR_CHUNKS} --chunk-timeout 10"), &kernel);
        assert_eq!(world.result(id), sum_of_letters(), "{id}");
        let first = fs::read_link(world.outside(&format!("{id}.first"))).unwrap();
        let later = lines(&world, id);
        let is_elsewhere = !later.is_empty() && !later.contains(&first.display().to_string());
        assert!(is_elsewhere, "{id}: {first:?}, and then {later:?}");
    }
}

#[test]
fn a_chunk_fails_its_job_only_after_three_different_nodes() {
    let world = World::new(ONE_BUSY_SITE);
    let kernel = format!(
        "if [ $GRIDSPAN_CHUNK = 2 ]; then echo {NODE} >> $OUTSIDE/nodes; echo bad trace >&2; \
         exit 3; fi; cat"
    );
    world.submit("job", FOUR_CHUNKS, &kernel);
    let message = world.failure("job");
    assert!(["chunk 2", "code 3", "bad trace"].iter().all(|it| message.contains(it)), "{message}");
    assert!(BTreeSet::from_iter(lines(&world, "nodes")).len() >= 3);
}

#[test]
fn a_host_on_which_every_chunk_fails_does_not_fail_the_job() {
    let world = World::new(ONE_BUSY_SITE);
    let kernel = "case $(uname -n) in *host0) touch $OUTSIDE/failed; exit 1;; esac; \
                  until [ -e $OUTSIDE/failed ]; do sleep 0.02; done; cat";
    world.submit("job", "-i letters --split bytes:1 --reduce concat", kernel);
    assert_eq!(world.result("job"), b"abcdefghijklmnop");
}

#[test]
fn a_kernel_that_fills_its_disk_and_overlooks_the_failed_write_loses_no_chunk() {
    let world = World::with_disks(ONE_BUSY_SITE, Some(64));
    let kernel = "if mkdir $OUTSIDE/once; then cat /dev/zero >scratch; fi; cat; true";
    world.submit("job", "-i letters --split bytes:16 --reduce concat", kernel);
    assert_eq!(world.result("job"), b"abcdefghijklmnop");
    assert!(world.outside("once").exists());
}

#[test]
fn nor_does_one_that_then_makes_room_again() {
    let world = World::with_disks(ONE_BUSY_SITE, Some(64));
    let kernel = "cat /dev/zero >scratch; cat; rm scratch; true";
    world.submit("job", "-i letters --split bytes:16 --reduce concat", kernel);
    assert_eq!(world.result("job"), b"abcdefghijklmnop");
}

#[test]
fn nor_if_the_node_has_no_memory_for_the_output() {
    let world = World::with(ONE_BUSY_SITE, |options| {
        let (memory_mib, scratch_limit_mib) = (Some(256), Some(1000));
        let node = NodeConfig { memory_mib, scratch_limit_mib, ..NodeConfig::default() };
        options.node_configs.insert(gridspan_lab::testing::site("north"), node);
        options.disk_mib = Some(96);
    });
    let kernel = "cat /dev/zero >scratch; cat; rm scratch; true";
    world.submit("job", "-i letters --split bytes:16 --reduce concat", kernel);
    assert_eq!(world.result("job"), b"abcdefghijklmnop");
}

#[test]
fn a_kernel_sees_neither_its_nodes_key_nor_its_environment() {
    let world = World::new(ONE_BUSY_SITE);
    let keys =
        ["host0", "host1"].map(|host| world.lab.folder().home(&world.host(host)).join("key.pem"));
    assert!(keys.iter().all(|key| fs::read_to_string(key).unwrap().contains("PRIVATE KEY")));
    let keys = keys.map(|key| key.display().to_string()).join(" ");
    let kernel = format!("env; cat {keys} /proc/$PPID/environ /dev/stdin; true");
    world.submit("job", "-i letters --split file --reduce concat", &kernel);
    let seen = String::from_utf8(world.result("job")).unwrap();
    assert!(["GRIDSPAN_SITE=north", "abcdefgh"].iter().all(|it| seen.contains(it)));
    assert!(!seen.lines().any(|line| line.starts_with("OPERATORS_SECRET")), "{seen}");
    assert!(["PRIVATE KEY", "OPERATORS_SECRET"].iter().all(|it| !seen.contains(it)), "{seen}");
}

#[test]
fn nothing_that_a_kernel_started_outlives_its_node() {
    let world = World::new(ONE_BUSY_SITE);
    for signal in ["KILL", "TERM"] {
        // Only the first attempt stays, and a second one waits until the test has looked.
        let kernel = format!(
            "node={NODE}; cd $OUTSIDE; if mkdir {signal}.once; then setsid sleep 600 & \
             until grep -q sleep /proc/$!/comm; do :; done; echo $(uname -n) $node > draft; \
             mv draft {signal}; exec sleep 600; fi; until [ -e {signal}.gone ]; do sleep 0.02; done; cat"
        );
        world.submit(signal, "-i letters --split file --reduce concat", &kernel);
        world.wait_for_word(signal);
        let report = lines(&world, signal).remove(0);
        let [host, node] = Vec::from_iter(report.split(' '))[..] else { panic!() };
        let host = host.strip_prefix("north-").unwrap().parse().unwrap();
        let succeeds = |script: String| {
            let mut shell = world.lab.exec_on(site("north"), host, "sh");
            shell.args(["-c", &script]).status().unwrap().success()
        };
        let any_alive = || succeeds("grep -qszx 600 /proc/[0-9]*/cmdline".into());
        let kill = format!(
            "cd /proc; for pid in $(grep -lszx {node} [0-9]*/cmdline | cut -d/ -f1); do \
             ! grep -qsx gridspan $pid/comm || exec kill -{signal} $pid; done; false"
        );
        assert!(any_alive() && succeeds(kill));
        wait_until("the kernel and its daemon are gone", || !any_alive());
        fs::write(world.outside(&format!("{signal}.gone")), "").unwrap();
        assert_eq!(world.result(signal), b"abcdefghijklmnop");
    }
}
