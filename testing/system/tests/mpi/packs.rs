//! The replicas keep every pack that a job may yet name.

use std::fs;

use gridspan_lab::testing::wait_until;
use gridspan_model::Role;

use crate::{User, signal};

/// After a restart, rank 1 takes checkpoint 2 and then moves a file of checkpoint 1 out of its folder.
/// Rank 0 removes that folder before it takes its own checkpoint 2, which so may lack the file.
const STEPS: &str = r#"
point() { head -c $1 /dev/zero >$GRIDSPAN_CHECKPOINT/state; }
if [ ! -e $GRIDSPAN_CHECKPOINT/state ]; then
    [ $GRIDSPAN_RANK = 0 ] || seq 100000 >todo/shot
    point 12345; exec sleep 600
fi
if [ $GRIDSPAN_RANK = 1 ]; then point 1; mv todo/shot done/
else until rmdir todo 2>/dev/null; do sleep .1; done; point 1; fi
until [ -e $1 ]; do sleep .1; done
"#;

#[test]
fn a_file_from_before_a_restart_outlives_a_checkpoint_that_lacks_it() {
    let user = User::at("north");
    user.run("mkdir todo done");
    fs::write(user.path("steps.sh"), STEPS).unwrap();
    let options = "-n 2 --sites east,west --map-by round-robin --checkpoint-each state";
    let mut job = user.start("steps", &format!("{options} bash steps.sh {}", user.gate()));
    wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
    signal(job.processes("GRIDSPAN_RANK=0")[0], libc::SIGKILL);
    wait_until("the next is saved", || job.status()["mpi"]["checkpoint"] == 2);
    let members = user.lab.processes().unwrap().into_iter().map(|process| process.member);
    let replicas = members.filter(|member| member.peer.role == Role::Replica);
    let stores = Vec::from_iter(replicas.map(|it| user.lab.folder().data(&it).join("blob_store")));
    wait_until("the first checkpoint is dropped", || {
        let mut files = stores.iter().flat_map(|store| fs::read_dir(store).unwrap().flatten());
        !files.any(|file| file.file_name().to_string_lossy().ends_with("-12345"))
    });
    user.open_gate();
    job.expect_exit(0);
    assert_eq!(job.status()["mpi"]["restarts"], 1);
    user.run("seq 100000 | cmp done/shot");
}
