//! What ranks have written counts, as on one machine, although they have not closed or synced it.

use crate::{SOURCES, User};

fn user_with_solver() -> User {
    let user = User::at("north");
    user.compile("mpicc", "openmpi", "unsynced.c", "solver");
    user
}

#[test]
fn a_copy_of_a_mapped_file_has_its_stores() {
    let user = user_with_solver();
    user.mpirun("-n 1 ./solver copy");
    assert_eq!(user.run("tr -cd x <copy | wc -c"), "1048576\n");
    assert_eq!(user.run("tar -xOf archive | tr -cd x | wc -c"), "1048576\n");
}

#[test]
fn a_store_to_bytes_that_another_node_has_not_synced_fails_the_job_and_one_beside_them_counts() {
    let user = User::at("north");
    user.run(&format!("cp {SOURCES}/turns.py .; head -c 4096 /dev/zero | tr '\\0' a >counter"));
    let job = "-n 2 --map-by round-robin /usr/bin/python3 turns.py";
    user.mpirun(&format!("{job} 1"));
    assert_eq!(user.run("head -c 4 counter"), "abca");
    user.fails(&format!("{job} 2"), 1, "counter cannot be kept coherent");
}

#[test]
fn stores_through_a_mapping_outlast_another_ranks_failure() {
    let user = user_with_solver();
    let job = "timeout 900 gridspan mpirun -n 2 --map-by round-robin ./solver fail";
    assert_eq!(user.run(&format!("{job} || echo $?")), "3\n");
    assert_eq!(user.run("tr -cd x <cells | wc -c"), "100000\n");
}

/// The ranks' halves meet within a page.
#[test]
fn millions_of_stores_through_a_mapping_outlast_a_failure() {
    let user = user_with_solver();
    let job = "timeout 900 gridspan mpirun -n 2 --map-by round-robin ./solver halves";
    assert_eq!(user.run(&format!("{job} || echo $?")), "3\n");
    let counts = user.run("tr -cd x <cells | wc -c; tr -cd y <cells | wc -c");
    assert_eq!(counts, "2500000\n2500000\n");
}

#[test]
fn millions_of_stores_between_another_nodes_are_refused() {
    let job = "timeout 900 gridspan mpirun -n 2 --map-by round-robin ./solver interleave";
    let said = user_with_solver().run(&format!("{job} 2>&1 || echo exit $?"));
    assert!(said.contains("cells is not whole") && said.ends_with("exit 1\n"), "{said}");
}
