//! `--nodes`: a chunk that is an MPI program on several nodes of one site.

use std::fs;

use gridspan_lab::testing::{THREE_SITES, wait_until};

use crate::{EIGHT, Workstation};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/jobs/node_set.c");

/// North has four nodes, and the other sites too few for a node set of three.
fn workstation() -> Workstation {
    let workstation = Workstation::on(&THREE_SITES.replacen("nodes = 2", "nodes = 4", 1));
    workstation.run(&format!("for it in openmpi mpich; do mpicc.$it -o $it {SOURCE}; done"));
    workstation
}

fn expected(nodes: u64) -> Vec<u8> {
    let chunk =
        |&byte: &u8| [u64::from(byte) * nodes * (nodes + 1) / 2].into_iter().chain(1..nodes);
    b"abcdefgh".iter().flat_map(chunk).flat_map(u64::to_le_bytes).collect()
}

#[test]
fn a_chunk_is_one_world_under_either_mpi_and_behind_a_script() {
    let workstation = workstation();
    for mpi in ["openmpi", "mpich"] {
        workstation.expect(&format!("{EIGHT} --nodes 3 -- ./{mpi}"), &expected(3));
        workstation.expect(&format!("{EIGHT} --nodes 2 -b it={mpi} -- sh -c {{it}}"), &expected(2));
    }
    let run = format!("gridspan run {EIGHT} -o out");
    workstation.fails(&format!("{run} --nodes 5 -- ./mpich"), 2, &["has 4 of the 5 nodes"]);
    workstation.fails(
        &format!("{run} --nodes 2 -x ABORT=1 -- ./openmpi"),
        1,
        &["chunk 2", "rank 1"],
    );
    let shirker = "-b it=mpich -- sh -c '[ $GRIDSPAN_RANK = 1 ] || {it}'";
    workstation.fails(&format!("{run} --nodes 2 {shirker}"), 1, &["without calling MPI_Init"]);
}

#[test]
fn a_node_runs_several_ranks_of_a_chunk_each_with_its_own_cores() {
    let workstation = Workstation::on(&THREE_SITES.replace("nodes = 2", "nodes = 2, slots = 4"));
    workstation.run(&format!("for it in openmpi mpich; do mpicc.$it -o $it {SOURCE}; done"));
    workstation.expect(&format!("{EIGHT} --nodes 2 --ranks-per-node 2 -- ./mpich"), &expected(4));
    workstation.expect(&format!("{EIGHT} --ranks-per-node 3 -- ./openmpi"), &expected(3));
    let run = "gridspan run --tasks 1 --reduce concat -o /dev/stdout --nodes 2 --ranks-per-node";
    let kernel = "sh -c 'echo $GRIDSPAN_RANK/$GRIDSPAN_RANKS $GRIDSPAN_CPUS $(uname -n)'";
    let said = workstation.run(&format!("{run} 2 --cpus 2 -- {kernel}"));
    let (ranks, hosts): (Vec<_>, Vec<_>) =
        said.lines().flat_map(|line| line.rsplit_once(' ')).unzip();
    assert_eq!(ranks, ["0/4 2", "1/4 2", "2/4 2", "3/4 2"]);
    assert!(hosts[0] == hosts[1] && hosts[1] != hosts[2] && hosts[2] == hosts[3], "{said}");
    workstation.fails(&format!("{run} 3 --cpus 2 -- true"), 2, &["4 of the 6 cores"]);
    workstation.fails(&format!("{run} 2 --cpus all -- true"), 2, &["not --cpus all"]);
    // Rank 1 is beside rank 0, and rank 3 is not.
    for rank in [1, 3] {
        let failing = format!("{run} 2 -- sh -c 'echo; [ $GRIDSPAN_RANK != {rank} ]'");
        workstation.fails(&failing, 1, &[&format!("at rank {rank}")]);
    }
    let shirker = "-b it=mpich -- sh -c '[ $GRIDSPAN_RANK = 3 ] || {it}'";
    workstation.fails(&format!("{run} 2 {shirker}"), 1, &["without calling MPI_Init"]);
}

/// Without the library, MPICH sometimes hangs in `MPI_Finalize`.
#[test]
fn a_script_whose_interpreter_is_found_on_the_path_gets_gridspans_library() {
    let kernel = "sh -c 'printenv LD_PRELOAD | grep -q libgridspan_ && cat'";
    workstation().expect(&format!("{EIGHT} --nodes 2 -- {kernel}"), b"abcdefgh");
}

#[test]
fn a_kernel_that_cannot_have_gridspans_library_runs_and_is_told_why() {
    let workstation = Workstation::new();
    workstation.write("inside.c", "int MPI_Init() { return 0; } int main(int n) { return n - 1; }");
    let run = format!("gridspan run {EIGHT} --nodes 2 --allow-empty");
    workstation.run(&format!("cc -w -o inside inside.c && {run} --id inside -- ./inside"));
    let why = ["without Gridspan's MPI library", "statically linked"];
    let logs = workstation.run("gridspan logs inside");
    assert!(why.iter().all(|it| logs.contains(it)), "{logs}");
    workstation.fails(&format!("{run} -- ./inside fail"), 1, &why);
}

#[test]
fn a_chunk_that_loses_a_node_or_its_sites_leader_runs_again_and_counts_once() {
    let workstation = workstation();
    let folder = workstation.outside("").display().to_string();
    workstation.run(&format!("gridspan submit --id job {EIGHT} --nodes 4 -- ./openmpi {folder}"));
    let starts =
        || fs::read_to_string(workstation.outside("starts")).unwrap_or_default().lines().count();
    wait_until("a node set runs", || starts() >= 4);
    // More often than a chunk may fail.
    for (turn, what) in (2..).zip(["nodes", "nodes", "leader", "nodes", "nodes"]) {
        let part = if what == "nodes" { ", fraction = 0.25" } else { "" };
        workstation
            .lab
            .event(&format!(r#"{{ do = "kill", what = "{what}", site = "north"{part} }}"#));
        workstation.lab.event(r#"{ do = "heal" }"#);
        wait_until("a node set runs again", || starts() >= 4 * turn);
    }
    workstation.open_gate();
    workstation.run("gridspan wait job && gridspan fetch job -o out");
    assert_eq!(workstation.read("out"), expected(4));
    assert!(
        !workstation.run("gridspan logs job").contains("failed on"),
        "a loss was taken for a failure"
    );
}

#[test]
fn narrow_chunks_do_not_starve_a_node_set_of_all_the_sites_nodes() {
    let workstation = workstation();
    workstation.write("many", vec![0; 100_000]);
    let uneven = "sh -c 'sleep 0.$((GRIDSPAN_CHUNK % 7 + 1)); cat'";
    workstation.run(&format!(
        "gridspan submit --id narrow -i many --split bytes:1 --reduce concat -- {uneven}"
    ));
    workstation.wait_until_computed("narrow", 10);
    workstation.run(&format!("timeout 100 gridspan run {EIGHT} --nodes 4 -o out -- ./mpich"));
    assert_eq!(workstation.read("out"), expected(4));
}

#[test]
fn a_program_that_loads_the_mpich_of_its_own_software_gets_gridspans_library() {
    let workstation = workstation();
    let source = "#include <mpi.h>\n#include <stdlib.h>\n#include <string.h>
        int main(void) { return MPI_Init(0, 0) || MPI_Finalize() || !strstr(getenv(\"LD_PRELOAD\"), \"libgridspan_\"); }";
    workstation.write("guarded.c", source);
    workstation.run(&format!(
        "set -e; mkdir -p app/bin app/lib; mpicc.mpich -o app/bin/guarded guarded.c; cp mpich app/bin/sums
         cp $(ldd mpich | grep -o '/[^ ]*libmpich[^ ]*') app/lib
         gridspan run {EIGHT} --nodes 2 --software app --allow-empty -o out -- guarded"
    ));
    workstation.expect(&format!("{EIGHT} --nodes 2 --software app -- sums"), &expected(2));
}
