//! Sites with enough ranks that several speak for each, and that a root's blocks take turns.

use gridspan_lab::testing::TestLab;

use super::{MPIS, compile};

/// North and west have no link, so east's speakers add or pass on their values.
const TOPOLOGY: &str = r#"
site = [
  { name = "north", nodes = 8, replicas = 1 },
  { name = "east",  nodes = 5, replicas = 1 },
  { name = "west",  nodes = 1, replicas = 1 },
]
link = [
  { between = ["north", "east"], mbit = 1000, rtt_ms = 2 },
  { between = ["east", "west"],  mbit = 1000, rtt_ms = 2 },
]
"#;

/// Each rank has a host of its own.
fn lab() -> TestLab {
    TestLab::up_with(env!("GRIDSPAN_PROGRAM"), TOPOLOGY, |options| options.hosts = 8)
}

fn mpirun(arguments: &str) -> String {
    format!("timeout 300 gridspan mpirun -n 14 {arguments}")
}

#[test]
fn random_calls_match_the_vendor_and_the_documented_order() {
    let lab = lab();
    for (mpi, arguments) in
        MPIS.into_iter().zip(["./program 5 100 1", "--map-by round-robin ./program 6 100 1"])
    {
        let sources = "-pthread trials.c movements.c reductions.c requests.c";
        compile(&lab, &format!("mpicc.{mpi}"), sources);
        assert_eq!(lab.run("north", &mpirun(arguments)), "100 trials passed\n", "{mpi}");
    }
}

#[test]
fn speakers_pass_values_on_in_reductions_that_are_longer_than_the_window() {
    let lab = lab();
    compile(&lab, "mpicc.openmpi", "../../../../examples/collectives/timed.c");
    // The program checks every word.
    let calls = "./program Reduce,Allreduce,Reduce_scatter 72000000,72000000,72000000 1";
    assert_eq!(lab.run("north", &mpirun(calls)).lines().count(), 4);
}

#[test]
fn a_reduce_scatter_brings_no_rank_much_more_than_one_copy_from_its_site() {
    let lab = lab();
    compile(&lab, "mpicc.openmpi", "received.c");
    let copies: f64 = lab.run("north", &mpirun("./program 40000")).trim().parse().unwrap();
    // Each of eight ranks merges seven eighths. Among five, the first merges ten eighths.
    assert!((0.875..1.4).contains(&copies), "{copies} copies");
}
