//! `gridspan usage` and `gridspan chunks`, against the kernels' own records.

use std::{fs, time::Instant};

use gridspan_lab::testing::wait_until;
use serde_json::{Value, json};

use crate::world::*;

const BOB: &str = "b/user/bob";
const GATEWAYS: [&str; 2] = ["b/gateway/g0", "b/gateway/g1"];

/// Notes for how long it has run, by a clock that never jumps and that counts hundredths.
const TIMED: &str = r#"sh -c 'read a _ </proc/uptime; sleep 1; read b _ </proc/uptime
    echo $a $b >>$0; test $GRIDSPAN_CHUNK != 1 || ! mkdir $0.failed && cat' $PWD/open/times"#;

/// The lines of `usage --json`. It may have exited with 5.
fn usage(world: &World, who: &str, options: &str) -> Vec<Value> {
    let output = world.shell(who, &format!("gridspan usage --json {options}")).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}

fn figure(lines: &[Value], user: &str, site: &str, name: &str) -> f64 {
    let line = lines.iter().find(|line| line["user"] == user && line["site"] == site);
    line.map_or(0.0, |line| line[name].as_f64().unwrap())
}

#[test]
fn usage_adds_up_is_shown_to_whom_it_concerns_and_outlasts_gateways_and_their_disks() {
    let mut world = World::for_ranks();
    world.add(GATEWAYS[1]);
    world.join(BOB, &world.invite(BOB));
    world.run(USER, "head -c 3000000 /dev/urandom >export/input");
    let began = Instant::now();
    let job = "--sites b --input a:input --split bytes:1000000 --reduce concat -o out";
    world.run(USER, &format!("gridspan run {job} -- {TIMED}"));
    let elapsed_s = began.elapsed().as_secs_f64();
    world.run(BOB, "mkdir ranks; cd ranks; gridspan mpirun --mpi mpich --sites c -n 1 sleep 1");

    let own = world.run("", "awk '{ sum += $2 - $1 - 0.01 } END { print sum }' open/times");
    let own_s: f64 = own.trim().parse().unwrap();
    let mut lines = Vec::new();
    wait_until("the failed attempt and the others are booked", || {
        lines = usage(&world, GATEWAYS[1], "");
        println!("{own_s} s by the kernels' own word, {elapsed_s} s for the job: {lines:?}");
        figure(&lines, "ada@a", "b", "core_seconds") >= own_s
            && figure(&lines, "ada@a", "b", "wide_area_bytes") >= 3e6
            && figure(&lines, "bob@b", "c", "core_seconds") >= 1.0
    });
    // The site has one core.
    assert!(figure(&lines, "ada@a", "b", "core_seconds") <= elapsed_s);
    assert!(figure(&lines, "ada@a", "b", "wide_area_bytes") < 2e7);

    let mut of_ada = Vec::new();
    wait_until("the scheduler answers", || {
        of_ada = usage(&world, USER, "--since 1day");
        figure(&of_ada, "ada@a", "a", "stored_bytes") > 0.0
    });
    assert!(of_ada.iter().all(|line| line["user"] == "ada@a"), "{of_ada:?}");
    assert_eq!(figure(&of_ada, "ada@a", "a", "stored_bytes"), 3e6);
    let at_c = world.run("c/gateway/g0", "gridspan usage --csv | cut -d, -f1,2");
    assert_eq!(at_c, "user,site\nbob@b,c\n");
    assert_eq!(
        figure(&usage(&world, USER, "--until 2020-01-01"), "ada@a", "b", "core_seconds"),
        0.0
    );
    world.fails(USER, "gridspan usage --since yesterday", "expected the likes of");
    let metrics = format!("curl -s --noproxy '*' {}:7490/metrics", world.host(GATEWAYS[1]));
    let page = world.run("", &format!("{metrics} | tee page | promtool check metrics; cat page"));
    assert!(page.contains(r#"gridspan_core_seconds_total{site="b",user="ada@a"} "#), "{page}");

    // The node cannot tell them again. The second gateway has copied the first's before it answered.
    let shown = lines.iter().find(|line| line["user"] == "ada@a").unwrap();
    world.kill("b/node/n0");
    for loses_its_disk in GATEWAYS {
        GATEWAYS.iter().for_each(|gateway| world.kill(gateway));
        fs::remove_dir_all(world.home(loses_its_disk).with_extension("data")).unwrap();
        GATEWAYS.iter().for_each(|gateway| world.start(gateway));
        wait_until("the accounts are back", || {
            let now = usage(&world, loses_its_disk, "");
            println!("after {loses_its_disk} has lost its disk: {now:?}");
            let is_kept = |name| figure(&now, "ada@a", "b", name) >= shown[name].as_f64().unwrap();
            assert!(figure(&now, "ada@a", "b", "core_seconds") <= elapsed_s);
            let copy = world.home(loses_its_disk).with_extension("data").join("accounts");
            is_kept("core_seconds") && is_kept("wide_area_bytes") && copy.exists()
        });
    }
}

#[test]
fn usage_has_the_checks_and_all_that_each_gateway_heard_alone_or_says_that_it_may_not() {
    let mut world = World::whole("");
    let node = "b/node/n0";
    world.add(GATEWAYS[1]);
    wait_until("the node has heard of it", || world.log(node).contains(GATEWAYS[1]));
    let job = "--sites b --tasks 1 --reduce concat --check 'sleep 1' -o out -- echo";
    let exit_code =
        |world: &World| world.shell(USER, "gridspan usage").output().unwrap().status.code();
    for (round, gateway) in (1..).zip(GATEWAYS) {
        world.kill(gateway);
        world.run(USER, &format!("timeout 120 gridspan run {job}"));
        wait_until("the check is booked", || {
            figure(&usage(&world, USER, ""), "ada@a", "b", "core_seconds") >= f64::from(round)
        });
        assert_eq!(exit_code(&world), Some(5));
        world.kill(node);
        world.start(gateway);
        world.start(node);
        wait_until("every gateway answers", || exit_code(&world) == Some(0));
    }
}

#[test]
fn chunks_lists_every_chunk_across_a_resumption_and_finds_the_odd_ones() {
    let world = World::whole("");
    // Each writes 1.0, but for a spike of -1e6 and a NaN. The first fails until it is mended.
    let kernel = r#"sh -c 'case $GRIDSPAN_CHUNK in
        0) test -e $0/mended && printf "\0\0\200\77";;
        2) printf "\0\44\164\311";;
        3) sleep 1; printf "\0\0\200\77";;
        5) printf "\0\0\300\177";;
        *) printf "\0\0\200\77";; esac' $PWD/open"#;
    let job =
        "--id job -i a:one,two --split bytes:1 --chunks 0,2-5 --reduce sum:f32 --cells 1 -o out";
    world.run(USER, "printf 123456 >export/one,two");
    world.fails(USER, &format!("gridspan run {job} -- {kernel}"), "chunk 0");
    world.run(USER, "touch open/mended; gridspan resume job; gridspan wait job");
    let chunks = |options: &str| world.shell(USER, &format!("gridspan chunks job {options}"));
    wait_until("every node has told its site", || chunks("").output().unwrap().status.success());

    let rows: Vec<Value> =
        serde_json::from_slice(&chunks("--json").output().unwrap().stdout).unwrap();
    let column = |name: &str| Value::from_iter(rows.iter().map(|row| row[name].clone()));
    assert_eq!(column("chunk"), json!([0, 2, 3, 4, 5]));
    assert_eq!(column("largest"), json!([1.0, 1e6, 1.0, 1.0, "NaN"]));
    assert_eq!(column("output_bytes"), json!([4, 4, 4, 4, 4]));
    assert!(rows[0]["attempts"].as_u64() > Some(1), "{rows:?}");
    assert!(rows[2]["seconds"].as_f64() >= Some(1.0), "{rows:?}");
    assert!(rows.iter().all(|row| row["site"].is_string() && row["host"].is_string()), "{rows:?}");
    let sorted = world.run(USER, "gridspan chunks job --csv --sort largest | head -3 | cut -c-13");
    assert_eq!(sorted, "chunk,key,fil\n5,,\"one,two\",\n2,,\"one,two\",\n");
}
