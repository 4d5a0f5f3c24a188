//! Debian's own MPI programs, as they are installed, across three sites.

use gridspan_lab::testing::wait_until;

use crate::{MPIS, SOURCES, User};

const MELT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/lammps/melt.in");

/// Every round trip of these programs' many small messages counts, so the links are short.
const SHORT_LINKS: &str = r#"
site = [
  { name = "north", nodes = 2, replicas = 1 },
  { name = "east",  nodes = 1, replicas = 1 },
  { name = "west",  nodes = 1, replicas = 1 },
]
link = [
  { between = ["north", "east"], mbit = 400, rtt_ms = 0.2 },
  { between = ["north", "west"], mbit = 400, rtt_ms = 0.2 },
  { between = ["east", "west"],  mbit = 400, rtt_ms = 0.2 },
]
"#;

#[test]
fn hpcc_passes() {
    let user = User::on(SHORT_LINKS, "north");
    user.run(&format!("cp {SOURCES}/hpccinf.txt ."));
    user.mpirun("-n 4 hpcc");
    let report = user.read("hpccoutf.txt");
    assert!(report.contains("CommWorldProcs=4") && report.contains("Success=1"), "{report}");
}

#[test]
fn scalapacks_own_tests_pass() {
    let user = User::on(SHORT_LINKS, "north");
    for mpi in MPIS {
        let tests = format!("/usr/lib/*/scalapack/{mpi}-tests");
        for (program, data) in [("xdlu", "LU.dat"), ("xdinv", "INV.dat")] {
            // The first two sizes of each list of problems, on every grid.
            user.run(&format!(
                "sed -E 's/^[0-9]+(\\s+number of (prob|NB|NRHS))/2\\1/I' {tests}/{data} > {data}"
            ));
            let report = user.mpirun(&format!("-n 4 {tests}/{program}")).join("\n");
            let count = |what: &str| {
                let line = report.lines().find(|line| line.contains(what)).expect(&report);
                line.split_whitespace().next().unwrap().parse::<u32>().unwrap()
            };
            let counts = [
                count("completed and passed"),
                count("completed and failed"),
                count("tests skipped"),
            ];
            assert!(counts[0] > 0 && counts[1..] == [0, 0], "{program} with {mpi}: {report}");
        }
    }
}

#[test]
fn lammps_loses_the_site_that_wrote_its_checkpoint_and_finishes_from_that_checkpoint() {
    let user = User::at("east");
    user.run(&format!("mkdir alone && cp {MELT} . && cd alone && lmp -in ../melt.in"));
    let wait = format!("until [ -e {} ]; do sleep 0.05; done", user.gate());
    std::fs::write(user.path("wait"), wait).unwrap();
    std::fs::write(user.path("held.in"), "include melt.in\nshell sh wait\n").unwrap();
    let mut job = user.start("melt", "-n 6 --checkpoint-on melt.restart lmp -in held.in");
    wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"].as_u64() > Some(0));
    user.lab.event(r#"{ do = "kill", what = "site", site = "north" }"#);
    user.open_gate();
    job.expect_exit(5);
    assert!(user.read("melt.err").contains("rows twice: standard output\n"));

    let incarnations = &job.status()["mpi"]["incarnations"];
    let step = 25 * incarnations[1]["from_checkpoint"].as_u64().unwrap();
    assert!(
        step > 0 && job.output().contains(&format!("Starting from step {step}\n")),
        "{incarnations}"
    );
    let [alone, across] = ["alone", "."].map(|folder| {
        let energy = user.read(&format!("{folder}/energy"));
        energy.trim().strip_prefix("400 ").expect(&energy).parse::<f64>().unwrap()
    });
    assert!((alone - across).abs() < 0.01, "the energy is {across}, and {alone} on one machine");
}

#[test]
fn a_program_that_begins_with_a_session_gets_gridspans_collectives() {
    let user = User::at("north");
    user.compile("mpicc", "mpich", "sessions.c", "solver");
    for job in ["./solver", "--map-by round-robin ./solver", "--map-by round-robin ./solver both"] {
        assert_eq!(user.mpirun(&format!("-n 3 --reproducible {job}")), ["0 0 2"], "{job}");
    }
}

#[test]
fn a_split_across_sites_keeps_its_error_handler() {
    let user = User::at("north");
    for mpi in crate::MPIS {
        user.compile("mpicc", mpi, "trials.c", "trials");
        user.mpirun("-n 2 --map-by round-robin ./trials handler");
    }
}

#[test]
fn a_restart_of_mpich_lacks_no_row_of_another_stream_or_of_a_child() {
    let user = User::at("north");
    let source = r#"#include <dlfcn.h>
        #include <mpi.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <unistd.h>
        int gridspan_checkpoint(void) __attribute__((weak));
        int main(void) {
            MPI_Init(0, 0);
            if (atoi(getenv("GRIDSPAN_RESTARTS"))) return MPI_Finalize();
        #ifdef CHILD
            popen("perl -e 'print qq(row\n); mkdir qq(printed); sleep 600'", "w");
            while (rmdir("printed")) usleep(10000);
            gridspan_checkpoint();
        #else
            fputs("row\n", fopen("/dev/stdout", "w"));
            ((int (*)(void))dlsym(0, "gridspan_checkpoint"))();
        #endif
            sleep(600);
        }"#;
    std::fs::write(user.path("solver.c"), source).unwrap();
    for (id, flag) in [("stream", ""), ("child", "-DCHILD")] {
        user.run(&format!("mpicc.mpich {flag} -o solver solver.c"));
        let mut job = user.start(id, "-n 1 ./solver");
        wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
        job.kill_rank(0);
        job.expect_exit(0);
        assert_eq!(job.output(), "row\n", "{id}");
    }
}

#[test]
fn a_rank_of_mpich_prints_to_a_pipe_and_is_restarted_though_its_script_hides_a_kill() {
    let user = User::at("north");
    let source = r#"#include <mpi.h>
        #include <signal.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <unistd.h>
        int main(int count, char **words) {
            MPI_Init(0, 0);
            if (count > 1 && !atoi(getenv("GRIDSPAN_RESTARTS"))) raise(atoi(words[1]));
            puts(isatty(1) ? "terminal" : "pipe");
            return MPI_Finalize();
        }"#;
    std::fs::write(user.path("solver.c"), source).unwrap();
    user.run("mpicc.mpich -o solver solver.c");
    assert_eq!(user.mpirun("-n 1 ./solver"), ["pipe"]);
    assert_eq!(user.mpirun("-n 1 --checkpoint-on state ./solver"), ["terminal"]);
    for after in ["true", "[ $? = 0 ] || sleep 600"] {
        let printed = user.mpirun(&format!("-n 1 --mpi mpich sh -c './solver 9; {after}'"));
        assert_eq!(printed, ["terminal"]);
    }
    user.fails("-n 1 --mpi mpich sh -c './solver 6; true'", 1, "without calling MPI_Finalize");
}
