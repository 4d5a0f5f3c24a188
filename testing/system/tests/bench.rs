//! The benchmark, end to end, on a night small enough for two cores. No time is asserted.

use std::{
    fs,
    io::Read,
    process::{Command, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use gridspan_lab::testing::{THREE_SITES, TestLab, site};
use serde_json::Value;
use tempfile::TempDir;

const GRIDSPAN: &str = env!("GRIDSPAN_PROGRAM");

/// 120 chunks of 0.2 s, the last one shorter.
const NIGHT: &str = r#"
topology = "sites.toml"
survey  = { gb = 0.00599, chunk_mb = 0.05, at = [{ site = "north", share = 0.7 }, { site = "east", share = 0.3 }] }
model   = { gb = 0.001, at = "north" }
image   = { gb = 0.001, dtype = "f32", aperture = 0.1 }
compute = { node_seconds_per_gb = 4000, spread = 0.2, hot = [{ from = 0.5, to = 0.6, factor = 2 }] }
"#;

/// The exit code, and the last line of the output.
fn bench(workload: &str, options: &[&str]) -> (Option<i32>, Value) {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("sites.toml"), THREE_SITES).unwrap();
    fs::write(folder.path().join("night.toml"), workload).unwrap();
    let mut command = Command::new(GRIDSPAN);
    command.current_dir(&folder).env("GRIDSPAN_LAB", "lab").stderr(Stdio::inherit());
    command.args(["bench", "night.toml", "--seed", "7", "--hosts", "2", "--json"]).args(options);
    let output = command.output().unwrap();
    assert!(!folder.path().join("lab").exists());
    let text = String::from_utf8(output.stdout).unwrap();
    println!("{text}");
    (output.status.code(), serde_json::from_str(text.lines().last().unwrap_or("null")).unwrap())
}

/// The sum of one figure over a list.
fn total_of(list: &Value, figure: &str) -> f64 {
    list.as_array().unwrap().iter().filter_map(|entry| entry.pointer(figure)?.as_f64()).sum()
}

#[test]
fn a_run_that_times_out_still_says_where_its_time_went() {
    let endless = NIGHT.replace("= 4000,", "= 4000000,");
    let (code, report) = bench(&endless, &["--timeout", "2"]);
    assert_eq!((code, &report["finished"]), (Some(1), &Value::Bool(false)));
    assert_eq!(report["where"]["chunks"], 120, "{report}");
}

#[test]
fn a_night_with_events_gives_the_bits_of_a_quiet_one() {
    let (code, quiet) = bench(NIGHT, &[]);
    assert_eq!((code, &quiet["correct"]), (Some(0), &Value::Bool(true)));
    let chunks = quiet["sites"].as_object().unwrap().values().map(|site| site["chunks"].as_u64());
    assert!(chunks.clone().all(|chunks| chunks > Some(0)) && chunks.flatten().sum::<u64>() >= 120);
    assert!(quiet["ratio"].as_f64() > Some(1.0));
    let times = ["floor_s", "limit_s", "makespan_s"].map(|key| quiet[key].as_f64().unwrap());
    assert!(times.is_sorted(), "{times:?}");
    assert!(total_of(&quiet["where"]["sites"], "/kernels/attempts") >= 120.0);
    // The model is a megabyte.
    assert!(total_of(&quiet["where"]["roles"], "/received_bytes/files") >= 1e6);
    assert!(total_of(&quiet["where"]["roles"], "/written_bytes/input") >= 1e6);

    let events = r#"event = [
      { at_s = 0.5, do = "slow", site = "east", fraction = 0.5, factor = 3 },
      { at_s = 1, do = "link", between = ["north", "west"], mbit = 0, for_s = 1 },
      { at_s = 2, do = "kill", what = "nodes", site = "west", fraction = 0.5 },
      { when = "reduce", do = "kill", what = "leader", site = "east" },
    ]"#;
    let (code, troubled) = bench(&format!("{NIGHT}{events}"), &[]);
    assert_eq!((code, troubled["events_fired"].as_u64()), (Some(0), Some(4)));
    assert_eq!(troubled["result_digest"], quiet["result_digest"]);
}

#[test]
fn a_run_in_which_an_event_never_fired_fails() {
    let dense = NIGHT.replace("aperture = 0.1", "aperture = 1.0").replace("f32", "i64");
    let late = r#"event = [{ at_s = 9999, do = "kill", what = "scheduler" }]"#;
    let logs = TempDir::new().unwrap();
    let options = ["--shrink", "4", "--logs", logs.path().to_str().unwrap()];
    let (code, report) = bench(&format!("{dense}{late}"), &options);
    assert_eq!((code, report["events_fired"].as_u64()), (Some(1), Some(0)));
    assert_eq!(report["correct"], true);
}

#[test]
fn random_batches_of_boxes_on_a_map_are_right_in_every_cell() {
    let map = "map = { rows = 12, columns = 15, box = [4, 6], lines = 6, order = 'racetrack' }";
    let night = NIGHT.replace(", aperture = 0.1", "").replace("0.05,", "0.05, batch = 0.4,");
    let (code, report) = bench(&format!("runs = 2\n{map}{night}"), &["--shrink", "2"]);
    assert_eq!((code, &report["correct"]), (Some(0), &Value::Bool(true)));
    assert_eq!(report["chunks"], 48);
}

#[test]
fn each_run_of_a_series_has_a_new_model_and_is_checked() {
    let (_, first) = bench(NIGHT, &["--shrink", "4"]);
    let (code, series) = bench(&format!("runs = 2\n{NIGHT}"), &["--shrink", "4"]);
    assert_eq!((code, &series["correct"]), (Some(0), &Value::Bool(true)));
    assert_ne!(series["result_digest"], first["result_digest"]);
    let [_, last] = &series["runs"].as_array().unwrap()[..] else { panic!("{series}") };
    for figure in ["makespan_s", "wide_area_bytes"] {
        assert_eq!(last[figure], series[figure]);
    }
}

#[test]
fn a_broken_workload_gets_exit_code_2() {
    assert_eq!(bench(&NIGHT.replace("0.7", "0.9"), &[]).0, Some(2));
}

#[test]
fn the_stock_mpi_runs_the_same_night() {
    let (code, report) = bench(NIGHT, &["--stock-mpi", "--shrink", "2"]);
    assert_eq!((code, &report["correct"]), (Some(0), &Value::Bool(true)));
    assert!(report["wide_area_bytes"].as_u64() > Some(1_000_000));
}

#[test]
fn the_steps_work_one_at_a_time_on_a_running_cluster() {
    let lab = TestLab::up(GRIDSPAN, THREE_SITES);
    for name in ["north", "east"] {
        fs::write(lab.dir(site(name)).join("sites.toml"), THREE_SITES).unwrap();
        fs::write(lab.dir(site(name)).join("night.toml"), NIGHT.replace("f32", "f64")).unwrap();
    }
    let step = |step: &str| format!("gridspan bench {step} night.toml --shrink 2 --seed 3");
    for part in ["0/3", "1/3", "2/3"] {
        lab.run("north", &format!("{} --part {part} --dir .", step("generate")));
    }
    lab.run("east", &format!("{} --site east --dir .", step("generate")));
    let folders = lab.folder().export("%site");
    lab.run("north", &format!("{} --dir {} --output image", step("job"), folders.display()));
    let check = format!("rm -f survey-* model.bin; {} --result image", step("check"));
    assert!(lab.run("north", &check).starts_with("correct in all 62500 cells"));
    let other_seed = lab.attempt("north", &check.replace("--seed 3", "--seed 4"));
    assert_eq!(other_seed.status.code(), Some(1));
}

#[test]
fn the_kernel_does_not_count_the_time_that_it_was_paused() {
    let folder = TempDir::new().unwrap();
    let input = folder.path().join("input");
    fs::write(&input, [1; 1000]).unwrap();
    let start = Instant::now();
    // Two seconds for its 1,000 bytes, at speed 2.
    let mut kernel = Command::new(concat!(env!("GRIDSPAN_PROGRAM"), "-paced"))
        .arg(&input)
        .args(["f32", "4e-9", "1", "4e6", "0", "-"])
        .envs([("GRIDSPAN_CHUNK", "0"), ("GRIDSPAN_CHUNKS", "1"), ("GRIDSPAN_LAB_SPEED", "2")])
        .stdin(fs::File::open(&input).unwrap())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    kernel.stdout.take().unwrap().read_exact(&mut [0; 4]).unwrap();
    for signal in [libc::SIGSTOP, libc::SIGCONT] {
        // SAFETY: a signal to a child that has not been waited for.
        unsafe { libc::kill(kernel.id() as i32, signal) };
        sleep(Duration::from_millis(if signal == libc::SIGSTOP { 1500 } else { 0 }));
    }
    assert!(kernel.wait().unwrap().success());
    assert!(start.elapsed() > Duration::from_millis(3300), "{:?}", start.elapsed());
}
