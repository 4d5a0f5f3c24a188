//! One job's saved result as the input of the next.

use std::{
    io::BufRead,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use gridspan_lab::testing::wait_until;
use serde_json::Value;

use crate::{Workstation, traces::Kind};

/// `south` has nodes and no replica.
const FOUR_SITES: &str = r#"
site = [
  { name = "north", nodes = 2, replicas = 1 },
  { name = "east",  nodes = 2, replicas = 1 },
  { name = "west",  nodes = 2, replicas = 1 },
  { name = "south", nodes = 2, replicas = 0 },
]
link = [
  { between = ["north", "east"], mbit = 500, rtt_ms = 4 },
  { between = ["north", "west"], mbit = 500, rtt_ms = 20 },
  { between = ["east", "west"],  mbit = 500, rtt_ms = 10 },
  { between = ["south", "east"], mbit = 500, rtt_ms = 10 },
  { between = ["south", "west"], mbit = 500, rtt_ms = 10 },
]
"#;

#[test]
fn a_saved_result_gives_the_bits_of_a_fetched_file() {
    let workstation = Workstation::new();
    workstation.write("line", Kind::Ibm.moving_survey());
    let filter = "-i line --split segy:fldr --reduce concat:segy -- cat";
    workstation.run(&format!("gridspan run --id filtered -o filtered {filter}"));
    let kernel = "--reduce concat -- sh -c 'echo $GRIDSPAN_FILE $GRIDSPAN_KEY; cksum'";
    workstation.write("other", Kind::Ieee.survey());
    for (inputs, split) in [
        ("@", "segy:fldr"),
        ("@", "segy:fldr --chunks 1,3"),
        ("@", "traces:4"),
        ("@", "bytes:1000"),
        ("other @", "segy:fldr:per-file"),
    ] {
        let job = |input| format!("-i {} --split {split} {kernel}", inputs.replace('@', input));
        workstation.run(&format!("gridspan run -o expected {}", job("filtered")));
        workstation.expect(&job("job:filtered"), &workstation.read("expected"));
    }

    let results =
        "--tasks 1 --result a=sum:u32:2 --result b=sum:u32:3 -- printf 0123456789abcdefghij";
    workstation.run(&format!("gridspan run --id named {results}"));
    workstation.expect("-i job:named/b --split bytes:5 --reduce concat -- cat", b"89abcdefghij");
    let run = |input: &str| format!("gridspan run -i {input} --reduce concat -- cat");
    workstation.fails(&run("job:named --split file"), 2, &["job:named/a"]);
    workstation.fails(&run("job:none --split file"), 2, &["no job with the id none"]);
    workstation.fails(
        &run("job:filtered --split segy:cdp"),
        2,
        &["job:filtered: it is not sorted"],
    );

    // It is kept for a job that has yet to read it, which can be resumed and debugged like any other.
    let gated =
        format!("-i job:filtered --split bytes:1050 --reduce concat {}", workstation.gated());
    workstation.run(&format!("gridspan submit --id second {gated}"));
    workstation.wait_until_computed("second", 7);
    workstation.run("gridspan remove filtered && gridspan cancel second && gridspan resume second");
    workstation.run("gridspan debug second 1 -o shot");
    assert_eq!(workstation.read("shot/input"), workstation.read("filtered")[1050..2100]);
    workstation.open_gate();
    workstation.run(&format!("gridspan run --id second -o out {gated}"));
    assert_eq!(workstation.read("out"), workstation.read("filtered"));
}

#[test]
fn a_saved_result_stays_off_the_links_and_outlasts_a_replica_and_a_site() {
    const LINE_BYTES: u64 = 48_000_000;
    let workstation = Workstation::on(FOUR_SITES);
    let lab = &workstation.lab;
    workstation.run(&format!(
        "head -c {LINE_BYTES} /dev/urandom >line; split -b 1000000 --filter cksum line >expected
         gridspan run --id filtered -i line --split bytes:1000000 --reduce concat -- cat"
    ));
    let crossed = || lab.bytes().unwrap().iter().map(|link| link.bytes).sum::<u64>();
    wait_until("every replica has its copy", || {
        let mut find = Command::new("find");
        find.arg(workstation.path("../..").canonicalize().unwrap())
            .args(["-path", &format!("*/replica*/*-{LINE_BYTES}")]);
        find.output().unwrap().stdout.lines().count() == 3
    });
    // What idle links carry is no part of the job, however long a busy machine takes over that.
    let crossed_in = |work: &mut dyn FnMut()| {
        let (before, began) = (crossed(), Instant::now());
        work();
        ((crossed() - before) as f64, began.elapsed().as_secs_f64())
    };
    let idle = [(); 3].map(|()| crossed_in(&mut || thread::sleep(Duration::from_millis(500))));
    let idle_rate =
        idle.map(|(bytes, seconds)| bytes / seconds).into_iter().fold(f64::MAX, f64::min);
    let job = "-i job:filtered --split bytes:1000000 --reduce concat";
    let (run, mut status) =
        (format!("gridspan run --json {job} -- sh -c 'sleep .3; cksum'"), String::new());
    let (bytes, seconds) = crossed_in(&mut || status = lab.run("south", &run));
    let bytes = bytes - idle_rate * seconds;
    assert!(bytes < LINE_BYTES as f64 / 10.0, "{bytes} bytes crossed the links");
    let sites = &serde_json::from_str::<Value>(&status).unwrap()["made_from"]["sites"];
    assert!(sites.as_array().unwrap().len() > 1 && !sites.to_string().contains("south"), "{sites}");

    let gate = workstation.gate().display().to_string();
    let kernel =
        format!("while [ $GRIDSPAN_CHUNK -gt 3 -a ! -e {gate} ]; do sleep .05; done; cksum");
    let sites = "--sites north,east,west,south";
    workstation.run(&format!("gridspan submit --id faults {sites} {job} -- sh -c '{kernel}'"));
    workstation.wait_until_computed("faults", 1);
    lab.event(r#"{ do = "kill", what = "site", site = "north" }"#);
    workstation.open_gate();
    let out = lab.run("east", "gridspan wait faults && gridspan fetch faults -o /dev/stdout");
    assert_eq!(out.as_bytes(), workstation.read("expected"));
}
