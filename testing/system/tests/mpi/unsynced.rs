//! What ranks have written counts, as on one machine, although they have not closed or synced it.

use crate::User;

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
fn stores_through_a_mapping_outlast_another_ranks_failure() {
    let user = user_with_solver();
    let job = "timeout 900 gridspan mpirun -n 2 --map-by round-robin ./solver fail";
    assert_eq!(user.run(&format!("{job} || echo $?")), "3\n");
    assert_eq!(user.run("tr -cd x <cells | wc -c"), "100000\n");
}
