//! A checkpoint is a state that the program was in. One that may not be is skipped.

use std::fs;

use gridspan_lab::testing::{THREE_SITES, wait_until};

use crate::{MPIS, Running, User, files::at_first, signal};

fn wait_for_checkpoint(job: &Running, number: u64) {
    wait_until("it is saved", || job.status()["mpi"]["checkpoint"].as_u64() >= Some(number));
}

fn wait_for_words(job: &Running, words: &str) {
    wait_until(words, || job.user.read(&format!("{}.err", job.id)).contains(words));
}

/// Kills a rank, and demands that the job then ends well from this checkpoint.
#[track_caller]
fn restart_from(job: &mut Running, number: u64) {
    wait_for_checkpoint(job, number);
    job.processes("GRIDSPAN_RANK=0").into_iter().take(1).for_each(|it| signal(it, libc::SIGKILL));
    job.expect_exit(0);
    assert_eq!(job.status()["mpi"]["incarnations"][1]["from_checkpoint"], number);
}

#[test]
fn a_restart_file_of_mpi_io_counts_once_when_all_ranks_have_written_it() {
    let user = User::at("north");
    let ways = [
        ("each", "same", 3, ["a", "b"]),
        ("on", "numbered", 3, ["c", "d"]),
        ("each", "noted", 6, ["e", "f"]),
    ];
    for (index, mpi) in MPIS.into_iter().enumerate() {
        user.compile("mpicc", mpi, "restart_file.c", "solver");
        for (trigger, way, last, ids) in ways {
            user.run("rm -f restart.*");
            let options = format!("-n 3 --sites north,east --checkpoint-{trigger} 'restart.*'");
            let mut job = user.start(ids[index], &format!("{options} ./solver {way}"));
            wait_for_words(&job, "stopped");
            restart_from(&mut job, last);
        }
    }
}

#[test]
fn a_restart_file_that_a_full_disk_has_cut_short_replaces_no_checkpoint() {
    let user = User::with_small_disks("north");
    let first = at_first(&format!(
        "echo 1 >state.1; until [ -e {} ]; do sleep 0.05; done; \
         cat /dev/zero >$TMPDIR/all; echo 2 >state.2; exec sleep 600",
        user.gate()
    ));
    let script = format!("cd $GRIDSPAN_CHECKPOINT; {first}; cat state.*");
    let options = "-n 1 --sites east,west --checkpoint-on 'state.*'";
    let mut job = user.start("full", &format!("{options} sh -c '{script}'"));
    wait_for_checkpoint(&job, 1);
    user.open_gate();
    job.expect_exit(0);
    assert_eq!(job.output(), "1\n");
    // By that error the node is blamed, and not the job, even if the disk has room again at once.
    let why = "a checkpoint could not be taken: the node's disk is full: No space left on device";
    assert!(user.read("full.err").contains(why));
}

#[test]
fn what_counts_as_a_checkpoint_and_what_comes_back() {
    let user = &User::at("north");
    a_library_that_only_looks_at_a_file_takes_no_checkpoint(user);
    files_come_back_with_their_times_links_and_empty_folders(user);
    a_pattern_may_have_a_folder_and_one_that_never_matches_is_named(user);
    a_checkpoint_with_an_rmdir_and_without_the_moves_before_it_is_skipped(user);
    a_rank_that_is_far_ahead_does_not_wait_for_another(user);
}

/// Each of the six writes takes one checkpoint.
fn a_library_that_only_looks_at_a_file_takes_no_checkpoint(user: &User) {
    let python = r#"
import h5py, numpy
for step in 1, 2:
    with h5py.File("state.h5", "w") as file: file["step"] = step
numpy.save("state.npy", [1])
numpy.load("state.npy", mmap_mode="r+")[0] = 2
open("state.npy", "r+b").close()
"#;
    let fortran = "integer :: step\n\
        open(9, file='state.txt'); write(9, *) 1; close(9)\n\
        open(9, file='state.txt'); read(9, *) step; close(9)\n\
        open(9, file='state.txt'); write(9, *) step + 1; close(9)\nend\n";
    fs::write(user.path("write.py"), python).unwrap();
    fs::write(user.path("write.f90"), fortran).unwrap();
    user.run("gfortran -o write write.f90");
    let first = at_first("/usr/bin/python3 write.py; ./write; echo written >&2; exec sleep 600");
    let options = "-n 1 --mpi openmpi --checkpoint-on 'state.*'";
    let mut job = user.start("looks", &format!("{options} sh -c '{first}; cat state.txt'"));
    wait_for_words(&job, "written");
    restart_from(&mut job, 6);
    assert_eq!(job.output().trim(), "2");
}

fn files_come_back_with_their_times_links_and_empty_folders(user: &User) {
    let save = "echo old >b; touch -d 2001-01-01 b; mkdir done.1; echo new >a; ln a same; \
                ln -s a latest; ln -s $PWD/b done.1/../whole; ln -s none gone; \
                touch -d 2002-01-01 done.1; :>state; exec sleep 600";
    let load = "ls -F | xargs; ls -td a b done.1 | xargs; cat latest whole; stat -c %h a";
    let script = format!("cd $GRIDSPAN_CHECKPOINT; {}; {load}", at_first(save));
    let mut job = user.start("kept", &format!("-n 1 --checkpoint-each state sh -c '{script}'"));
    restart_from(&mut job, 1);
    assert_eq!(
        job.output(),
        "a b done.1/ gone@ latest@ same state whole@\na done.1 b\nnew\nold\n2\n"
    );
}

fn a_pattern_may_have_a_folder_and_one_that_never_matches_is_named(user: &User) {
    let script = at_first("mkdir restart; echo 7 >restart/a.bin; exec sleep 600");
    let options = "-n 1 --checkpoint-each 'restart/*.bin'";
    restart_from(&mut user.start("within", &format!("{options} sh -c '{script}'")), 1);
    assert!(!user.read("within.err").contains("no checkpoint"));
    user.fails(&format!("{options} true"), 0, "the job took no checkpoint");
}

fn a_checkpoint_with_an_rmdir_and_without_the_moves_before_it_is_skipped(user: &User) {
    user.run("mkdir todo done; echo precious >todo/input");
    let farm = r#"
        echo 1 >farm.$GRIDSPAN_RANK
        until [ -e $1 ]; do sleep 0.05; done
        if [ $GRIDSPAN_RANK = 0 ]; then until rmdir todo 2>/dev/null; do sleep 0.05; done; fi
        echo 2 >farm.$GRIDSPAN_RANK
        if [ $GRIDSPAN_RANK = 1 ]; then mv todo/input done; fi
        exec sleep 600"#;
    fs::write(user.path("farm.sh"), format!("[ $GRIDSPAN_RESTARTS = 0 ] || exit 0{farm}")).unwrap();
    let options = "-n 2 --map-by round-robin --checkpoint-each 'farm.?'";
    let mut job = user.start("farm", &format!("{options} sh farm.sh {}", user.gate()));
    wait_for_checkpoint(&job, 1);
    user.open_gate();
    wait_for_words(&job, "checkpoint 2 is skipped");
    restart_from(&mut job, 1);
    assert_eq!(user.read("todo/input"), "precious\n");
}

fn a_rank_that_is_far_ahead_does_not_wait_for_another(user: &User) {
    let script = "if [ $GRIDSPAN_RANK = 1 ]; then until [ -e over ]; do sleep 0.05; done; \
                  else for step in $(seq 50); do echo $step >ahead; done; :>over; fi";
    user.mpirun(&format!("-n 2 --checkpoint-each ahead sh -c '{script}'"));
    assert_eq!(user.read("ahead"), "50\n");
}

#[test]
fn a_rank_with_nothing_to_write_is_not_paired_with_another_step() {
    let user = User::at("north");
    // Rank 1 writes nothing at step 2, so its second write is that of step 3.
    let steps = r#"
        cd $GRIDSPAN_CHECKPOINT
        [ $GRIDSPAN_RESTARTS = 0 ] || exec cat state
        echo 1 >state
        until [ -e $1 ]; do sleep 0.05; done
        if [ $GRIDSPAN_RANK = 0 ]; then echo 2 >state; else true 3<>state; echo 3 >state; fi
        exec sleep 600"#;
    fs::write(user.path("steps.sh"), steps).unwrap();
    let options = "-n 2 --sites north,east --map-by round-robin --checkpoint-each state";
    let mut job = user.start("idle", &format!("{options} bash steps.sh {}", user.gate()));
    wait_for_checkpoint(&job, 1);
    user.open_gate();
    wait_until("it is skipped or saved", || {
        user.read("idle.err").contains("checkpoint 2 is skipped")
            || job.status()["mpi"]["checkpoint"] == 2
    });
    restart_from(&mut job, 1);
    assert_eq!(job.output(), "1\n1\n");
}

#[test]
fn a_pattern_matches_in_the_folder_that_it_names() {
    let user = User::at("north");
    user.fails("-n 1 --checkpoint-each '*/*.dat' sh -c ':>a.dat'", 0, "took no checkpoint");
    let below = "mkdir in; :>in/a.dat";
    user.fails(
        &format!("-n 1 --checkpoint-each './*.dat' sh -c '{below}'"),
        0,
        "took no checkpoint",
    );
    let script = at_first(":>a.dat; exec sleep 600");
    let job = format!("-n 1 --checkpoint-each './*.dat' sh -c '{script}'");
    restart_from(&mut user.start("here", &job), 1);
}

#[test]
fn a_file_of_mpi_io_that_matches_for_one_rank_alone_takes_a_checkpoint() {
    // Both ranks of one node can reach the file.
    let topology = THREE_SITES.replacen("nodes = 2", "nodes = 1, slots = 2", 1);
    let user = User::on(&topology, "north");
    for (id, mpi) in ["a", "b"].into_iter().zip(MPIS) {
        user.compile("mpicc", mpi, "own_file.c", "solver");
        let options = "-n 2 --sites north --checkpoint-on 'restart/*.bin'";
        restart_from(&mut user.start(id, &format!("{options} ./solver")), 1);
    }
}

#[test]
fn a_write_through_a_mapping_counts_where_it_leaves_the_files_time_alone() {
    let user = User::at("north");
    let python = r#"
import mmap, os
name = f"/dev/shm/state.{os.urandom(8).hex()}"
with open(name, "wb") as file: file.write(b"0")
with open(name, "r+b") as file, mmap.mmap(file.fileno(), 1) as cells: cells[0] += 1
open(name, "r+b").close()
os.remove(name)
open("state.last", "w").close()
"#;
    fs::write(user.path("map.py"), python).unwrap();
    let script = at_first("/usr/bin/python3 map.py; echo written >&2; exec sleep 600");
    let mut job =
        user.start("mapped", &format!("-n 1 --checkpoint-each 'state.*' sh -c '{script}'"));
    wait_for_words(&job, "written");
    restart_from(&mut job, 3);
}

#[test]
fn saving_goes_on_while_one_rank_is_far_behind_another() {
    let user = User::at("north");
    let steps = r#"
        [ $GRIDSPAN_RESTARTS = 0 ] || exec cat $GRIDSPAN_CHECKPOINT/state
        last=64
        if [ $GRIDSPAN_RANK = 1 ]; then last=40; until [ -e over ]; do sleep 0.05; done; fi
        for step in $(seq $last); do echo $step >$GRIDSPAN_CHECKPOINT/state; done
        :>over; exec sleep 600"#;
    fs::write(user.path("steps.sh"), steps).unwrap();
    let mut job = user.start("drift", "-n 2 --checkpoint-each state sh steps.sh");
    restart_from(&mut job, 40);
    assert_eq!(job.output(), "40\n40\n");
}
