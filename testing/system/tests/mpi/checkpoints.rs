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
fn ranks_resume_at_one_step_after_a_look_by_one_and_an_idle_step_of_another() {
    let user = User::at("north");
    for (mpi, id) in MPIS.into_iter().zip(["a", "b"]) {
        user.compile("mpicc", mpi, "idle_steps.c", "solver");
        user.run("head -c 16 /dev/zero | tee state.0 >state.1");
        let options = "-n 2 --sites north,east --map-by round-robin --checkpoint-each 'state.*'";
        let mut job = user.start(id, &format!("{options} ./solver"));
        restart_from(&mut job, 4);
        assert_eq!(job.output(), "40\n");
    }
}

#[test]
fn rows_that_ranks_had_buffered_are_in_the_checkpoint() {
    let user = User::at("north");
    user.compile("mpicxx", "mpich", "buffered_rows.cpp", "rows");
    let mut job = user.start("rows", "-n 2 --checkpoint-on restart ./rows");
    restart_from(&mut job, 1);
    let output = job.output();
    let mut rows = Vec::from_iter(output.lines());
    rows.sort();
    assert_eq!(rows, ["rank 0 step 1", "rank 0 step 2", "rank 1 step 1", "rank 1 step 2"]);
    assert_eq!(user.read("table"), "1\n2\n");
}

#[test]
fn rows_that_ranks_append_to_one_log_stay_whole() {
    let one_node = gridspan_lab::testing::THREE_SITES.replace("nodes = 2", "nodes = 1, slots = 2");
    let user = User::on(&one_node, "north");
    user.compile("mpicxx", "openmpi", "appended_rows.cpp", "rows");
    user.mpirun("-n 2 --sites north --checkpoint-on restart sh -c 'exec ./rows >>log'");
    assert_eq!(user.run("sort -u log"), "begun and ended\nwhole\n");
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

#[test]
fn a_restart_file_that_is_emptied_first_counts_when_all_ranks_have_filled_it() {
    let user = User::at("north");
    user.compile("mpicc", "mpich", "emptied_file.c", "solver");
    let options = "-n 2 --sites north,east --map-by round-robin --checkpoint-on state";
    let mut job = user.start("emptied", &format!("{options} ./solver"));
    wait_for_words(&job, "emptied again");
    // Step 1 takes three, since only it shows how the file is written. Step 2 takes one.
    restart_from(&mut job, 4);
    assert_eq!(job.output(), "12\n");
}

#[test]
fn a_rank_that_is_idle_at_its_first_step_is_not_taken_to_be_reading() {
    let user = User::at("north");
    let steps = r#"
        [ $GRIDSPAN_RESTARTS = 0 ] || exit 0
        state=state.$GRIDSPAN_RANK
        if [ $GRIDSPAN_RANK = 0 ]; then read step 0<>$state; echo 1 >$state
        else read step <$state; true 3<>$state; fi
        echo 2 >$state
        exec sleep 600"#;
    fs::write(user.path("steps.sh"), steps).unwrap();
    user.run("echo 0 | tee state.0 >state.1");
    let options = "-n 2 --sites north,east --map-by round-robin --checkpoint-each 'state.*'";
    let job = user.start("first", &format!("{options} bash steps.sh"));
    let saved = || job.status()["mpi"]["checkpoint"].as_u64() >= Some(1);
    wait_until("it is skipped or saved", || user.read("first.err").contains("skipped") || saved());
    assert!(!saved());
}

#[test]
fn rows_in_a_fortran_unit_are_in_the_checkpoint() {
    let user = User::at("north");
    let fortran = "character(9) :: text\n\
        open(8, file='below'); open(10, file='above'); write(8, *) 8; write(10, *) 10\n\
        write(text, *) 'inner'\n\
        open(9, file='state'); write(9, *) 1; close(9); call sleep(600)\nend\n";
    fs::write(user.path("rows.f90"), fortran).unwrap();
    user.run("gfortran -o rows rows.f90");
    let script = format!("{}; cat below above | xargs", at_first("exec ./rows"));
    let options = "-n 1 --mpi openmpi --checkpoint-on state";
    let mut job = user.start("units", &format!("{options} sh -c '{script}'"));
    restart_from(&mut job, 1);
    assert_eq!(job.output(), "8 10\n");
}

#[test]
fn rows_in_a_new_unit_or_a_python_file_are_in_the_checkpoint() {
    let user = User::at("north");
    let fortran = "character(9) :: text\n\
        open(newunit=n, file='new'); open(4000, file='high'); write(n, *) 1; write(4000, *) 2\n\
        write(text, *) 'inner'\n\
        open(newunit=m, file='state'); write(m, *) 1; close(m); call sleep(600)\nend\n";
    fs::write(user.path("rows.f90"), fortran).unwrap();
    user.run("gfortran -o rows rows.f90");
    let python = r#"
import h5py, time
text, binary = open("text", "w"), open("binary", "w+b")
print(3, file=text)
with open("state", "w") as state: print(1, file=state)
binary.write(b"4\n")
with h5py.File("state", "w") as state: state["step"] = 2
time.sleep(600)
"#;
    fs::write(user.path("rows.py"), python).unwrap();
    let ways = [
        ("fortran", "exec ./rows", "new high", 1, "1 2\n"),
        ("python", "exec /usr/bin/python3 rows.py", "text binary", 2, "3 4\n"),
    ];
    for (id, program, tables, checkpoint, rows) in ways {
        let script = format!("{}; cat {tables} | xargs", at_first(program));
        let options = "-n 1 --mpi openmpi --checkpoint-on state";
        let mut job = user.start(id, &format!("{options} sh -c '{script}'"));
        restart_from(&mut job, checkpoint);
        assert_eq!(job.output(), rows);
    }
}

#[test]
fn a_restart_file_with_only_its_header_replaces_no_checkpoint() {
    let user = User::at("north");
    user.compile("mpicc", "mpich", "file_with_header.c", "solver");
    let options = "-n 2 --sites north,east --map-by round-robin --checkpoint-on 'state.*'";
    // Step 1 takes one more for each part that comes late. Step 2 takes one.
    for (way, checkpoint) in [("all", 4), ("others", 3)] {
        let mut job = user.start(way, &format!("{options} ./solver {way}"));
        wait_for_words(&job, "begun again");
        restart_from(&mut job, checkpoint);
        assert_eq!(job.output(), "12\n");
    }
}

#[test]
fn a_rank_that_reads_its_file_again_at_an_idle_first_step_is_not_taken_to_be_in_step() {
    let user = User::at("north");
    let steps = r#"
        [ $GRIDSPAN_RESTARTS = 0 ] || exit 0
        state=state.$GRIDSPAN_RANK
        if [ $GRIDSPAN_RANK = 0 ]; then read step 0<>$state; echo 1 >$state
        else read step <$state; read step 0<>$state; fi
        echo 2 >$state
        exec sleep 600"#;
    fs::write(user.path("steps.sh"), steps).unwrap();
    user.run("echo 0 | tee state.0 >state.1");
    let options = "-n 2 --sites north,east --map-by round-robin --checkpoint-each 'state.*'";
    let job = user.start("first", &format!("{options} bash steps.sh"));
    let saved = || job.status()["mpi"]["checkpoint"].as_u64() >= Some(1);
    wait_until("it is skipped or saved", || user.read("first.err").contains("skipped") || saved());
    assert!(!saved());
}

#[test]
fn a_checkpoint_leaves_alone_a_unit_that_reads_a_pipe_or_is_written_in_the_background() {
    let user = User::at("north");
    let fortran = "integer, asynchronous :: traces(1000, 2000)\ninteger :: back(1000)\ncharacter(2) :: row\n\
        open(10, file='/dev/stdin', access='stream')\n\
        open(11, file='traces', access='stream', asynchronous='yes')\n\
        do step = 0, 8\n\
        read(10) row; write(*, '(a)', advance='no') row(1:1)\n\
        do i = 1, 2000; traces(:, i) = step * 2000 + i; end do\n\
        do i = 1, 2000; write(11, asynchronous='yes') traces(:, i); end do\n\
        open(9, file='state'); write(9, *) step; close(9); wait(11)\n\
        end do\n\
        close(11); open(11, file='traces', access='stream')\n\
        do i = 1, 18000; read(11) back; if (any(back /= i)) stop 1; end do\n\
        close(11, status='delete'); print '(a)', '.'\nend\n";
    fs::write(user.path("units.f90"), format!("integer :: step\n{fortran}")).unwrap();
    user.run("gfortran -o units units.f90");
    let printed = user.mpirun("-n 1 --mpi openmpi --checkpoint-on state sh -c 'seq 9 | ./units'");
    assert_eq!(printed, ["123456789."]);
}

#[test]
fn no_barrier_saves_an_open_file_and_no_test_of_one_ends_the_checkpoints() {
    let user = User::at("north");
    let steps = r#"
import os, sys, time
from mpi4py import MPI
world, name = MPI.COMM_WORLD, f"{sys.argv[1]}.{MPI.COMM_WORLD.rank}"
if os.environ["GRIDSPAN_RESTARTS"] != "0":
    if not world.rank: print(open(name).read())
    sys.exit()
if sys.argv[1] == "history": open(name, "w").close()
else:
    open(name).close()
    if not world.rank: os.close(os.open(name, os.O_RDWR))
for step in b"1", b"2":
    with open(name, "ab", buffering=0) as file:
        file.write(step)
        world.Barrier()
        if step == b"2": print("stopped", file=sys.stderr, flush=True), time.sleep(600)
        file.write(b".")
"#;
    fs::write(user.path("steps.py"), steps).unwrap();
    user.run("touch tested.0 tested.1");
    for (id, ranks, trigger, checkpoint) in [("history", 1, "on", 2), ("tested", 2, "each", 1)] {
        let options = format!("-n {ranks} --mpi openmpi --checkpoint-{trigger} '{id}.*'");
        let mut job = user.start(id, &format!("{options} /usr/bin/python3 steps.py {id}"));
        wait_for_words(&job, "stopped");
        restart_from(&mut job, checkpoint);
        assert_eq!(job.output(), "1.\n");
    }
}

#[test]
fn a_restart_file_that_is_emptied_in_any_way_takes_no_checkpoint() {
    let user = User::at("north");
    let python = r#"
import ctypes, os, time
libc, flags = ctypes.CDLL(None), os.O_WRONLY | os.O_CREAT
os.close(libc.creat(b"state.a", 0o666))
os.close(libc.openat(-100, b"state.b", flags | os.O_TRUNC, 0o666))
with open("state.c", "r+") as file: file.truncate()
os.unlink("state.d"), os.close(os.open("state.d", flags))
with open("state.e", "w") as file: print(2, file=file)
time.sleep(600)
"#;
    fs::write(user.path("empty.py"), python).unwrap();
    user.run("echo 1 | tee state.a state.b state.c state.d");
    let script = format!("{}; cat state.*", at_first("exec /usr/bin/python3 empty.py"));
    let options = "-n 1 --mpi openmpi --checkpoint-on 'state.*'";
    let mut job = user.start("ways", &format!("{options} sh -c '{script}'"));
    restart_from(&mut job, 1);
    assert_eq!(job.output(), "2\n");
}

/// `checkpoint` is the number of the second step's. The first step takes one for each part.
fn restart_after_two_whole_steps(way: &'static str, checkpoint: u64, found: &str) {
    let user = User::at("north");
    user.compile("mpicc", "openmpi", "whole_steps.c", "solver");
    let options = format!("-n 3 --sites north,east --map-by round-robin --checkpoint-on {way}");
    let mut job = user.start(way, &format!("{options} ./solver {way}"));
    wait_for_words(&job, "stopped");
    restart_from(&mut job, checkpoint);
    assert_eq!(job.output(), found);
}

#[test]
fn a_file_that_mpi_io_has_filled_takes_no_checkpoint_in_the_next_step() {
    restart_after_two_whole_steps("filled", 3, "2222 12\n");
}

#[test]
fn a_file_that_is_renamed_over_a_shorter_one_takes_no_checkpoint_in_the_next_step() {
    restart_after_two_whole_steps("renamed", 3, "22 12\n");
}

#[test]
fn a_file_that_three_ranks_write_in_turn_counts_after_the_last() {
    restart_after_two_whole_steps("turns", 4, "222 12\n");
}

#[test]
fn what_a_step_wrote_after_its_restart_file_is_kept_or_named() {
    let user = User::at("north");
    let steps = r#"
        [ $GRIDSPAN_RESTARTS = 0 ] && steps="1 2 3" || steps="4 5"
        for step in $steps; do echo $step >state; echo $step >frame$step; echo row $step; done
        [ $step = 5 ] || exec sleep 600"#;
    fs::write(user.path("steps.sh"), steps).unwrap();
    let mut job = user.start("late", "-n 1 --checkpoint-on state bash steps.sh");
    job.wait_for_lines(3);
    wait_until("the command has seen the last frame", || user.path("frame3").exists());
    wait_for_checkpoint(&job, 3);
    job.processes("GRIDSPAN_RANK=0").into_iter().take(1).for_each(|it| signal(it, libc::SIGKILL));
    job.expect_exit(5);
    assert_eq!(job.output(), "row 1\nrow 2\nrow 3\nrow 4\nrow 5\n");
    let said = user.read("late.err");
    assert!(
        said.contains("went on from a restart file") && said.contains("again: frame3."),
        "{said}"
    );
}

#[test]
fn a_marker_beside_a_file_that_mpi_io_has_filled_takes_a_checkpoint() {
    let user = User::at("north");
    user.compile("mpicc", "openmpi", "marked.c", "solver");
    let mut job = user.start("marked", "-n 1 --checkpoint-on 'state.*' ./solver");
    wait_for_words(&job, "stopped");
    restart_from(&mut job, 3);
    assert_eq!(job.output(), "state.1 state.1.done\n");
}
