//! The plan before a job, the dashboard during it, and the report after it.

use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use gridspan_lab::testing::wait_until;
use serde_json::Value;

use crate::{BINARY, EIGHT, Workstation};

const BROWSER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/jobs/browser.py");

/// Paints its chunk's band, brighter to the right. Chunk 2 is slow, and chunk 7 waits at the gate.
const PAINTER: &str = r#"#!/usr/bin/python3
import array, os, sys, time
chunk = int(os.environ["GRIDSPAN_CHUNK"])
time.sleep(3 * (chunk == 2))
while chunk == 7 and not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
print("</script><img src=x>", file=sys.stderr)
cells = ((chunk + 1) * (cell % 60) * (cell // 300 == chunk) for cell in range(2400))
sys.stdout.buffer.write(array.array("f", cells))
"#;

#[test]
fn a_browser_shows_a_running_job_and_then_its_report() {
    let workstation = Workstation::new();
    let gate = workstation.gate().display().to_string();
    workstation.write("paint", PAINTER);
    let job = "--input eight --split bytes:1 --reduce sum:f32 --cells 2400 --broadcast model=model";
    workstation.run(&format!(
        "chmod +x paint; head -c 2000000 /dev/urandom >model
         gridspan submit --id watched {job} -- ./paint {gate}"
    ));
    let mut server = workstation.lab.shell("north", "exec gridspan dashboard --json");
    let mut server = server.stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(server.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let url = serde_json::from_str::<Value>(&line).unwrap()["url"].as_str().unwrap().to_owned();

    let get = |url: &str| {
        let script = format!("python3 -c 'import urllib.request as u; u.urlopen(\"{url}\")'");
        workstation.lab.attempt("north", &script).status.success()
    };
    assert!(get(&format!("{url}state")));
    assert!(!get("http://127.0.0.1:7480/state"), "it answers without the secret");
    assert!(!get(&url.replace("127.0.0.1", "north-login")), "it listens beyond this host");
    let watched = workstation
        .lab
        .attempt("north", &format!("no_proxy='*' /usr/bin/python3 {BROWSER} {url} {gate}"));
    server.kill().and_then(|()| server.wait()).unwrap();
    assert!(watched.status.success(), "{}", String::from_utf8_lossy(&watched.stderr));
    workstation.fails("gridspan report watched --shape 3x3", 2, &["product is 2400"]);

    workstation.run(&format!("gridspan run --id quick {EIGHT} -o out -- cat"));
    let comparison = workstation.json("gridspan report watched --against quick --json");
    assert_eq!(comparison["ids"], serde_json::json!(["watched", "quick"]));
    assert_eq!(comparison["chunks"], serde_json::json!([8, 8]));
    workstation.fails("gridspan report watched --against absent", 2, &["absent"]);
}

#[test]
fn a_table_counts_the_kernels_that_still_run() {
    let workstation = Workstation::new();
    workstation.run("gridspan submit --id endless --tasks 1 --reduce concat -- sleep 9999");
    wait_until("the table has the attempt", || {
        let report = workstation.json("gridspan report endless --table --json");
        let mut sites = report["where"]["sites"].as_array().unwrap().iter();
        sites.any(|site| site["kernels"]["attempts"].as_u64() > Some(0))
    });
}

#[test]
fn a_plan_gives_out_every_chunk_and_runs_nothing() {
    let workstation = Workstation::new();
    workstation.fails(&format!("gridspan plan {EIGHT} -- cat"), 2, &["--chunk-seconds"]);
    let plan = workstation.json(&format!("gridspan plan --json --chunk-seconds 5 {EIGHT} -- cat"));
    let shares = plan["shares"].as_object().unwrap().values();
    assert_eq!(shares.map(|share| share.as_u64().unwrap()).sum::<u64>(), 8);
    assert_eq!(workstation.json("gridspan status --json")["jobs"], Value::Array(vec![]));
}

#[test]
fn costs_steer_a_job_and_the_plan_for_the_next_one_and_change_no_result() {
    let workstation = Workstation::new();
    workstation.write("short", "1 2 3");
    workstation.fails(
        &format!("gridspan run --costs short {EIGHT} -o out -- cat"),
        2,
        &["3 numbers", "8 chunks"],
    );
    workstation.write("wrong", "1\n-2\n");
    workstation.fails(
        &format!("gridspan run --costs wrong {EIGHT} -o out -- cat"),
        2,
        &["line 2", "-2"],
    );

    let forecast_s = |options: &str| {
        let plan = workstation.json(&format!("gridspan plan --json {options} {EIGHT} -- cat"));
        plan["forecast_s"].as_f64().unwrap()
    };
    workstation.write("costs", "1 1 1 1 1 1 1 64\n");
    assert!(forecast_s("--chunk-seconds 10") < 100.0);
    assert!(forecast_s("--chunk-seconds 10 --costs costs") > 630.0);

    workstation.run(&format!("gridspan run --id first --costs costs {EIGHT} -o out -- cat"));
    assert_eq!(workstation.read("out"), b"abcdefgh");
    assert!(forecast_s("") > 0.0);
}

#[test]
fn a_workload_is_planned_with_no_cluster() {
    let night = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/night.toml");
    let output = Command::new(BINARY).args(["plan", night, "--json"]).output().unwrap();
    let plan: Value = serde_json::from_slice(&output.stdout).unwrap();
    // Above the floor, and far below the 1,800 s that direct links allow.
    assert!((1332.0..1400.0).contains(&plan["forecast_s"].as_f64().unwrap()), "{plan}");
    assert!(plan["bottleneck"].as_str().unwrap().starts_with("5 links into luanda"), "{plan}");
}

#[test]
fn a_minute_without_progress_is_explained_and_only_a_hung_kernel_is_an_alarm() {
    let workstation = Workstation::new();
    let stall = |id| workstation.json(&format!("gridspan status {id} --json"))["stall"].clone();
    let long_shot = "--input eight --split file --reduce concat -- sleep 600";
    workstation.run(&format!("gridspan submit --id long {long_shot}"));
    workstation.run(&format!("gridspan submit --id hung {EIGHT} {}", workstation.gated()));
    assert!(stall("long").is_null());
    wait_until("both are explained", || {
        stall("hung")["is_alarm"] == true && stall("long")["is_alarm"] == false
    });
    assert!(workstation.run("gridspan status hung").contains("the kernel may hang"));
    let said = workstation.run("! gridspan doctor");
    assert!(said.contains("PROBLEM: job hung") && said.contains("note: job long"), "{said}");
    workstation.open_gate();
    workstation.run("gridspan wait hung");
    // An election is another true reason for a complaint, and passes.
    wait_until("the doctor is content", || {
        let output = workstation.lab.attempt("north", "gridspan doctor");
        let said = String::from_utf8_lossy(&output.stdout);
        assert!(!said.contains("job hung"), "{said}");
        output.status.success()
    });
}

#[test]
fn progress_names_the_file_that_a_site_waits_for_with_its_bytes_and_its_rate() {
    let workstation = Workstation::on(
        r#"site = [{ name = "north", nodes = 1, replicas = 1 }, { name = "east", nodes = 1, replicas = 1 }, { name = "west", nodes = 1, replicas = 1 }]
        link = [{ between = ["north", "east"], mbit = 100, rtt_ms = 4 }, { between = ["north", "west"], mbit = 4, rtt_ms = 4 }]"#,
    );
    // It would take longer to cross than the test may.
    workstation.run("head -c 100000000 /dev/urandom >model");
    workstation
        .run(&format!("gridspan submit --id slow --sites west -b velocity=model {EIGHT} -- cat"));
    wait_until("the model is on its way", || {
        let arriving = &workstation.json("gridspan status slow --json")["arriving"][0];
        let is_model = arriving["site"] == "west" && arriving["of_bytes"] == 100_000_000;
        is_model
            && arriving["bytes"].as_u64() > Some(0)
            && arriving["bytes_per_second"].as_f64() > Some(0.0)
    });
    workstation.run("timeout 120 gridspan wait slow >said 2>&1 & until grep -q MB/s said; do kill -0 $! || exit 1; sleep .1; done; kill $!");
    let said = String::from_utf8(workstation.read("said")).unwrap();
    let line = said
        .lines()
        .find(|line| line.contains("waiting: the file `velocity` is on its way to west: "));
    assert!(
        line.is_some_and(|line| line.starts_with("0 of 8 chunks") && line.contains(" of 100.0 MB")),
        "{said}"
    );
}
