//! The replaced collectives, under `gridspan mpirun` on a lab. The programs are in this folder.

mod wide_sites;

use std::{collections::BTreeSet, fs, path::Path, process::Command};

use gridspan_lab::testing::{TestLab, site, wait_until};

/// Sites of different sizes, and two sites with no link between them.
const TOPOLOGY: &str = r#"
site = [
  { name = "north", nodes = 3, replicas = 1 },
  { name = "east",  nodes = 1, replicas = 1 },
  { name = "west",  nodes = 2, replicas = 1 },
  { name = "south", nodes = 3 },
]
link = [
  { between = ["north", "east"], mbit = 400, rtt_ms = 2 },
  { between = ["north", "west"], mbit = 200, rtt_ms = 4 },
  { between = ["east", "west"],  mbit = 400, rtt_ms = 2 },
  { between = ["east", "south"], mbit = 200, rtt_ms = 2 },
  { between = ["west", "south"], mbit = 300, rtt_ms = 4 },
]
"#;
const RANKS: usize = 9;
const MPIS: [&str; 2] = ["openmpi", "mpich"];

fn lab() -> TestLab {
    TestLab::up(env!("GRIDSPAN_PROGRAM"), TOPOLOGY)
}

fn sources() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/collectives"))
}

/// Leaves `./program` in north's folder.
fn compile(lab: &TestLab, compiler: &str, arguments: &str) {
    let mut command = Command::new(compiler);
    command.current_dir(sources()).arg("-O2").args(arguments.split(' '));
    let built = command.arg("-o").arg(lab.dir(site("north")).join("program")).status().unwrap();
    assert!(built.success(), "{compiler} {arguments}");
}

fn mpirun(arguments: &str) -> String {
    format!("timeout 300 gridspan mpirun -n {RANKS} {arguments}")
}

fn random_calls_match_the_vendor_and_the_documented_order(mpi: &str) {
    let lab = lab();
    compile(&lab, &format!("mpicc.{mpi}"), "-pthread trials.c movements.c reductions.c requests.c");
    for (arguments, trials) in [
        ("./program 1 120 1", 120),
        ("--map-by round-robin ./program 2 120 1", 120),
        ("--map-by round-robin --reproducible ./program 3 60 1 reproducible", 60),
        ("./program 4 20 3", 60),
    ] {
        assert_eq!(lab.run("north", &mpirun(arguments)), format!("{trials} trials passed\n"));
    }
}

#[test]
fn open_mpi_s_random_calls_match_the_vendor_and_the_documented_order() {
    random_calls_match_the_vendor_and_the_documented_order("openmpi");
}

#[test]
fn mpich_s_random_calls_match_the_vendor_and_the_documented_order() {
    random_calls_match_the_vendor_and_the_documented_order("mpich");
}

#[test]
fn a_sum_s_bits_depend_on_neither_links_nor_root_and_if_reproducible_not_on_sites() {
    let lab = lab();
    compile(&lab, "mpicc.openmpi", "sums.c");
    let hashes = |options: &str| -> BTreeSet<String> {
        let output = lab.run("north", &mpirun(&format!("{options} ./program 1000000")));
        assert_eq!(output.lines().count(), 3);
        output.lines().map(str::to_owned).collect()
    };
    let (plain, reproducible) = (hashes(""), hashes("--reproducible"));
    assert_eq!((plain.len(), reproducible.len()), (1, 1));
    assert_ne!(plain, reproducible, "these values must show their order");
    assert_eq!(hashes("--reproducible --map-by round-robin"), reproducible);
    lab.event(r#"{ do = "link", between = ["north", "east"], mbit = 20 }"#);
    lab.event(r#"{ do = "link", between = ["west", "south"], mbit = 40 }"#);
    assert_eq!(hashes(""), plain);
    lab.event(r#"{ do = "link", between = ["east", "west"], mbit = 0 }"#);
    assert_eq!(hashes(""), plain);
}

#[test]
fn a_restart_at_other_sites_changes_no_bit_of_a_sum_or_a_scan_in_any_form() {
    let lab = lab();
    let (gate, said) = (lab.shared().join("gate"), lab.shared().join("said"));
    // Each job loses a site. The first then has three, and the second only one.
    for (mpi, options, lost) in
        [("openmpi", "--map-by round-robin", "south"), ("mpich", "", "west")]
    {
        compile(&lab, &format!("mpicc.{mpi}"), "restarted.c");
        let ranks = if lost == "south" { "-n 9" } else { "-n 5 --sites north,west" };
        let job = format!(
            "timeout 300 gridspan mpirun {ranks} {options} ./program {} >{mpi} 2>{}",
            gate.display(),
            said.display()
        );
        let sorted = || lab.run("north", &format!("sort {mpi}"));
        fs::write(&gate, "").unwrap();
        lab.run("north", &job);
        let undisturbed = sorted();
        [&gate, &said].into_iter().for_each(|path| fs::remove_file(path).unwrap());
        let mut job = lab.shell("north", &job).spawn().unwrap();
        let starts = || fs::read_to_string(&said).unwrap_or_default().matches("waiting\n").count();
        wait_until("the ranks have started", || starts() == 1);
        lab.event(&format!(
            r#"{{ do = "kill", what = "nodes", site = "{lost}", fraction = 1.0 }}"#
        ));
        wait_until("they have started again", || starts() == 2);
        fs::write(&gate, "").unwrap();
        assert!(job.wait().unwrap().success(), "{}", fs::read_to_string(&said).unwrap());
        assert_eq!(sorted(), undisturbed, "{mpi}");
    }
}

#[test]
fn a_users_operator_runs_on_the_programs_thread_in_a_non_blocking_call() {
    let lab = lab();
    for mpi in MPIS {
        compile(&lab, &format!("mpicc.{mpi}"), "operator.c");
        lab.run("north", &mpirun("./program"));
        lab.run("north", &mpirun("./program threads"));
    }
}

#[test]
fn ranks_that_disagree_within_one_site_stop_the_job_and_are_named() {
    let lab = lab();
    for mpi in MPIS {
        compile(&lab, &format!("mpicc.{mpi}"), "disagree.c");
        let short = "! timeout 120 gridspan mpirun -n 3 --sites north ./program short 1 2>&1";
        assert!(lab.run("north", short).contains("ranks disagree"), "{mpi}");
        // The first would end well, and the others never.
        for (how, complaint) in [
            ("root 2", "rank 2 called MPI_Bcast of 4 bytes with root 2"),
            ("skip 1", "rank 1 called MPI_Finalize"),
            ("ahead 1", "rank 1 called MPI_Bcast of 0 bytes"),
        ] {
            let job = format!("timeout 120 gridspan mpirun -n 3 --sites north ./program {how}");
            let output = lab.attempt("north", &job);
            let said = String::from_utf8_lossy(&output.stderr);
            assert_eq!(output.status.code(), Some(1), "{mpi}, {how}: {said}");
            assert!(
                said.contains("call 1 on MPI_COMM_WORLD") && said.contains(complaint),
                "{said}"
            );
        }
    }
}

#[test]
fn so_do_ranks_that_disagree_with_their_neighbours_or_another_group() {
    let lab = lab();
    for mpi in MPIS {
        compile(&lab, &format!("mpicc.{mpi}"), "unbalanced.c");
        let (near, far) = ("--sites north", "--map-by round-robin");
        let wrong = [(near, "ring"), (far, "line"), (near, "groups"), (far, "persistent")];
        for (place, how) in [(near, "none"), (far, "none")].into_iter().chain(wrong) {
            let job = format!("timeout 120 gridspan mpirun -n 3 {place} ./program {how}");
            let output = lab.attempt("north", &job);
            let said = String::from_utf8_lossy(&output.stderr);
            assert_eq!(output.status.success(), how == "none", "{mpi}, {how}: {said}");
            assert_eq!(said.contains("ranks disagree"), how != "none", "{mpi}, {how}: {said}");
        }
    }
    let job = "! timeout 120 gridspan mpirun -n 3 --sites north ./program blocking 2>&1";
    assert!(lab.run("north", job).contains("rank 1 called MPI_Barrier without blocking"));
}

#[test]
fn the_habits_of_programs_under_the_stock_launcher_do_no_harm() {
    let lab = lab();
    for mpi in MPIS {
        compile(&lab, &format!("mpicc.{mpi}"), "habits.c");
        assert_eq!(lab.run("north", &mpirun("./program")), "36\n");
    }
}

#[test]
fn a_large_broadcast_enters_each_site_once() {
    const BYTES: u64 = 100_000_000;
    let lab = lab();
    compile(&lab, "mpicc.openmpi", "../../../../examples/collectives/timed.c");
    // Bytes on the wire also have headers, heartbeats and probes, which grow with the time taken.
    let entered = |name| lab.metric(name, "gridspan_link_payload_received_bytes_total") as u64;
    let before = ["east", "west", "south"].map(|name| (name, entered(name)));
    lab.run("north", &mpirun(&format!("--map-by round-robin ./program Bcast {BYTES} 1")));
    for (name, before) in before {
        let copies = (entered(name) - before) as f64 / BYTES as f64;
        // One piece in fifty may be asked for twice. The rest is the program, and the ranks' messages.
        assert!((1.0..=1.025).contains(&copies), "{copies} copies entered {name}");
    }
}

#[test]
fn ranks_that_disagree_stop_the_job_and_are_named() {
    let lab = lab();
    compile(&lab, "mpicc.openmpi", "disagree.c");
    // Rank 3 is alone at its site; the others here have a parent within theirs.
    for (how, complaint) in [
        ("kind 3", "rank 3 called MPI_Reduce of 4 bytes"),
        ("kind 7", "rank 7 called MPI_Reduce of 4 bytes"),
        ("root 3", "rank 3 called MPI_Bcast of 4 bytes with root 3"),
        ("size 3", "rank 3 called MPI_Allreduce of 8 bytes"),
        ("block 5", "rank 5 sent 8 bytes, but rank 0 expected 4"),
        ("skip 8", "rank 8 called MPI_Finalize"),
    ] {
        let output = lab.attempt("north", &mpirun(&format!("./program {how}")));
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{how}: {said}");
        assert!(said.contains("call 1 on MPI_COMM_WORLD") && said.contains(complaint), "{said}");
    }
}

#[test]
fn every_binding_reaches_the_replaced_collectives() {
    let lab = lab();
    let run_and_read_the_log = |program: &str| {
        let log = tempfile::tempdir_in(lab.shared()).unwrap();
        let variable = format!("GRIDSPAN_COLLECTIVE_LOG={}", log.path().display());
        lab.run("north", &mpirun(&format!("-x {variable} {program}")));
        let logs = (0..RANKS).map(|rank| log.path().join(format!("0-{rank}.jsonl")));
        let calls: BTreeSet<_> = logs.map(|path| kinds_and_hashes(&path)).collect();
        assert_eq!(calls.len(), 1, "{program}: {calls:?}");
        let kinds = Vec::from_iter(calls.iter().flatten().map(|(kind, _)| kind));
        assert_eq!(kinds, ["Bcast", "Allreduce", "Allgatherv", "Barrier"], "{program}");
    };
    for mpi in MPIS {
        for binding in [77, 90, 2008] {
            compile(&lab, &format!("mpif90.{mpi}"), &format!("-DBINDING={binding} binding.F90"));
            run_and_read_the_log("./program");
        }
        compile(&lab, &format!("mpicxx.{mpi}"), "binding.cpp");
        run_and_read_the_log("./program");
    }
    run_and_read_the_log(&format!("/usr/bin/python3 {}", sources().join("binding.py").display()));
}

fn kinds_and_hashes(log: &Path) -> Vec<(String, u64)> {
    let call = |line: &str| {
        let line: serde_json::Value = serde_json::from_str(line).unwrap();
        (line["kind"].as_str().unwrap().to_owned(), line["received"].as_u64().unwrap())
    };
    fs::read_to_string(log).unwrap().lines().map(call).collect()
}

#[test]
#[ignore = "needs 16 GB of memory and minutes"]
fn buffers_may_exceed_two_gibibytes() {
    let lab = lab();
    for mpi in MPIS {
        compile(&lab, &format!("mpicc.{mpi}"), "huge.c");
        let script = "gridspan mpirun -n 5 --map-by round-robin ./program";
        assert_eq!(lab.run("north", script), "passed\n");
    }
}
