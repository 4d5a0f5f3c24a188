//! One folder for an MPI job: a script leaves the same files across sites as on one machine.

mod apps;

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use gridspan_checkers::folder::Tree;
use gridspan_lab::testing::{STOCK_MPIRUN, THREE_SITES, TestLab, site};

const BINARY: &str = env!("GRIDSPAN_PROGRAM");
const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/folder");
/// Rank 0 is at the first site, so this user's files are not where it is.
const HOME: &str = "east";

/// Runs `NAME.sh` in a new folder, with `launcher` defining its `mpirun.openmpi` and `mpirun.mpich`.
fn run_script(mut bash: Command, folder: &Path, name: &str, launcher: &str) -> Tree {
    fs::create_dir_all(folder).unwrap();
    let script = format!(
        r#"export SOURCES={SOURCES} OMP_NUM_THREADS=1
        {launcher}
        mpirun() {{ mpirun.openmpi "$@"; }}
        cd "$0"
        . "$SOURCES/{name}.sh""#
    );
    let output = bash.args(["-euxc", &script]).arg(folder).stdin(Stdio::null()).output().unwrap();
    assert!(output.status.success(), "{name}.sh: {}", String::from_utf8_lossy(&output.stderr));
    Tree::read(folder).unwrap()
}

fn on_one_machine(name: &str) -> Tree {
    let launcher = format!(r#"mpirun.openmpi() {{ command {STOCK_MPIRUN} "$@"; }}"#);
    run_script(Command::new("bash"), tempfile::tempdir().unwrap().path(), name, &launcher)
}

fn folder_of(lab: &TestLab, name: &str) -> PathBuf {
    lab.dir(site(HOME)).join(name)
}

/// Neighbouring ranks are at different sites.
fn across_sites(lab: &TestLab, name: &str, options: &str) -> Tree {
    let launcher = format!(
        r#"mpirun.openmpi() {{ timeout 1800 gridspan mpirun --map-by round-robin {options} "$@"; }}
        mpirun.mpich() {{ mpirun.openmpi "$@"; }}"#
    );
    run_script(lab.exec(site(HOME), "bash"), &folder_of(lab, name), name, &launcher)
}

#[test]
fn programs_leave_the_same_files_as_on_one_machine() {
    let lab = TestLab::up(BINARY, THREE_SITES);
    for name in ["habits/posix", "habits/languages", "habits/mpi_io"] {
        let differences = across_sites(&lab, name, "").differences(&on_one_machine(name));
        assert!(differences.is_empty(), "{name}: {differences:#?}");
    }
}

#[test]
fn ranks_follow_a_folder_that_another_node_moves() {
    let (lab, name) = (TestLab::up(BINARY, THREE_SITES), "habits/moves");
    let ours = across_sites(&lab, name, "--max-restarts 0 --outage-limit 600");
    assert_eq!(ours.differences(&on_one_machine(name)), [""; 0]);
}

#[test]
fn a_store_through_a_mapping_outlasts_another_nodes_write() {
    let (lab, name) = (TestLab::up(BINARY, THREE_SITES), "habits/stores");
    assert_eq!(across_sites(&lab, name, "").differences(&on_one_machine(name)), [""; 0]);
}

#[test]
fn offsets_dates_and_locks_are_right_after_another_nodes_turn() {
    let (lab, name) = (TestLab::up(BINARY, THREE_SITES), "habits/handovers");
    let ours = across_sites(&lab, name, "--sites north");
    assert_eq!(ours.differences(&on_one_machine(name)), [""; 0]);
}

fn lab_of_two_slots_a_node() -> TestLab {
    TestLab::up(BINARY, &THREE_SITES.replace("nodes = 2", "nodes = 2, slots = 2"))
}

/// Two nodes have two ranks each.
#[test]
fn any_lock_guards_any_file_however_it_ends() {
    let (lab, name) = (lab_of_two_slots_a_node(), "habits/locks");
    let ours = across_sites(&lab, name, "--sites north -N 2");
    assert_eq!(ours.differences(&on_one_machine(name)), [""; 0]);
}

#[test]
fn random_programs_without_races_get_the_answers_of_a_real_folder() {
    let (lab, name) = (lab_of_two_slots_a_node(), "habits/generated");
    println!("SEED={} replays this", std::env::var("SEED").unwrap_or("1".into()));
    let ours = across_sites(&lab, name, "--sites north -N 2");
    assert_eq!(ours.differences(&on_one_machine(name)), [""; 0]);
}

#[test]
fn ranks_of_one_node_see_each_others_writes_and_their_dates() {
    let (lab, name) = (lab_of_two_slots_a_node(), "habits/one_node");
    let ours = across_sites(&lab, name, "--sites north -N 2");
    assert_eq!(ours.differences(&on_one_machine(name)), [""; 0]);
}

/// The record's bytes come over a link as they are written, so that one write lasts for seconds.
#[test]
fn another_nodes_appends_do_not_cut_into_a_long_one() {
    let lab = TestLab::up(
        BINARY,
        &THREE_SITES.replace("mbit = 200", "mbit = 20").replace("mbit = 100", "mbit = 10"),
    );
    lab.run(HOME, &format!("cp {SOURCES}/append.py . && head -c 12M /dev/urandom >record"));
    let job = "timeout 600 gridspan mpirun -n 2 --sites north /usr/bin/python3 append.py";
    assert_eq!(lab.run(HOME, job), "True\n");
    lab.run(HOME, &format!("cp {SOURCES}/pieces.py . && head -c 8M /dev/urandom >record"));
    assert_eq!(lab.run(HOME, &job.replace("append.py", "pieces.py")), "True\n");
}

/// The file is too short for any node to be out of its parent's reach, however they are timed.
#[test]
fn a_sites_nodes_pass_a_file_on_to_each_other() {
    const FILE_BYTES: u64 = 6_000_000;
    let lab = TestLab::up(BINARY, &THREE_SITES.replacen("nodes = 2", "nodes = 12", 1));
    // What gateways send also has probes and the cache's copies, at times of their own.
    let sent_by = |host: &str| {
        let mut awk = lab.exec_on(site("north"), host.parse().unwrap(), "awk");
        let sum = "/ (eth0|lo):/ { bytes += $10 } END { print bytes }";
        let output = awk.args([sum, "/proc/net/dev"]).output().unwrap();
        String::from_utf8_lossy(&output.stdout).trim().parse::<u64>().unwrap()
    };
    let sent = || sent_by("host0") + sent_by("host1");
    let sum = lab.run(HOME, &format!("head -c {FILE_BYTES} /dev/urandom | tee model | cksum"));
    let before = sent();
    let sums = lab.run(HOME, "gridspan mpirun -n 12 --sites north sh -c 'cksum < model'");
    let copies = (sent() - before) / FILE_BYTES;
    assert_eq!(sums, sum.repeat(12));
    assert!(copies >= 6, "12 nodes passed only {copies} copies on");
}

/// A lost packet holds up the log at the reader's site, while the writer's frees the old bytes.
#[test]
fn a_file_that_another_site_keeps_overwriting_can_always_be_read() {
    let lab = TestLab::up(BINARY, &THREE_SITES.replace("rtt_ms", "loss_percent = 5, rtt_ms"));
    lab.run(HOME, &format!("cp {SOURCES}/overwrite.sh . && head -c 1000 /dev/zero >file"));
    let job = "timeout 600 gridspan mpirun -n 3 --map-by round-robin sh overwrite.sh";
    assert_eq!(lab.run(HOME, job), "read\n");
}
