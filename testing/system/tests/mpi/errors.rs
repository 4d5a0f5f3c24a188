//! What cannot work says why, and never hangs.

use crate::{MPIS, User};

#[test]
fn a_ranks_own_failure_ends_the_job_with_its_code_and_is_not_retried() {
    let user = User::at("north");
    for mpi in MPIS {
        user.compile("mpicc", mpi, "trials.c", "trials");
        for (how, code, words) in [
            ("abort", 42, "rank 5 at west called MPI_Abort with code 42"),
            ("exit", 7, "rank 5 at west exited with code 7"),
            ("crash", 139, "SIGSEGV"),
            ("leave", 1, "without calling MPI_Finalize"),
            ("spawn", 1, "MPI_Comm_spawn is not supported"),
            ("file", 1, "MPI_File_open of `/tmp/f` spans sites"),
            ("descriptors", 1, "run out of file descriptors"),
        ] {
            user.fails(
                &format!("--id {mpi}-{how} -n 6 --map-by round-robin ./trials {how}"),
                code,
                words,
            );
            assert!(user.run(&format!("gridspan status {mpi}-{how}")).contains("0 restarts"));
        }
        let skips_init = "-n 4 sh -c '[ $GRIDSPAN_RANK = 2 ] || ./trials hello'";
        user.fails(skips_init, 1, "rank 2 exited without calling MPI_Init");
    }
}

#[test]
fn a_job_that_cannot_start_says_why() {
    let user = User::at("north");
    user.fails("-n 2 ./missing", 2, "the program `./missing` was not found");
    user.fails("-n 2 missing", 1, "the program `missing` was not found");
    user.fails("-n 7 true", 1, "too many ranks: 7 were asked for, and there are 6 slots");
    user.fails("--id a/b -n 1 true", 2, "--id a/b: use 1 to 128 letters");
    user.fails("-n 0 true", 2, "-n must be");
    user.fails("-n 1 --sites south true", 2, "there is no site south");

    user.run(
        "echo 'int MPI_Init(void) { return 0; }' > other.c
         echo 'int MPI_Init(void); int main(void) { return MPI_Init(); }' > main.c
         cc -shared -fPIC -o libother.so other.c && cc -o other main.c -L. -lother -Wl,-rpath,$PWD
         cc -static -o static main.c other.c && cc -o inside main.c other.c",
    );
    user.fails("-n 2 ./other", 1, "uses an unknown MPI, libother.so");
    let unshared = "-n 2 --sites east --no-shared-folder ./other";
    user.fails(unshared, 1, "libother.so: cannot open shared object file");
    user.fails("-n 2 ./static", 2, "statically linked");
    user.fails("-n 2 ./inside", 2, "statically linked");
}

#[test]
fn a_node_that_runs_out_of_descriptors_fails_the_job() {
    let user = User::at("north");
    let lower = "cd /proc; for pid in $(grep -lsx gridspan [0-9]*/comm | cut -d/ -f1); do \
                 prlimit --pid $pid --nofile=100:; done";
    for host in ["host0", "host1"] {
        let mut shell = user.lab.exec_on("north".parse().unwrap(), host.parse().unwrap(), "sh");
        assert!(shell.args(["-c", lower]).status().unwrap().success());
    }
    let hoard = "import os, socket, time
held = [socket.socket(socket.AF_UNIX) for _ in range(100)]
for each in held: each.connect(chr(0) + os.environ['GRIDSPAN_RANK_SOCKET'])
time.sleep(600)";
    user.fails(
        &format!("-n 1 --sites north /usr/bin/python3 -c \"{hoard}\""),
        1,
        "the node has run out of file descriptors",
    );
}

#[test]
fn a_retry_attaches_and_another_program_under_its_id_is_refused() {
    let user = User::at("north");
    user.run("echo 'echo one; echo log > $1' > script");
    for _ in 0..2 {
        assert_eq!(user.mpirun("--id monday -n 1 --sites north sh script log"), ["one"]);
    }
    user.fails("--id monday -n 2 --sites north sh script log", 2, "different job");
    user.run("echo 'echo two' > script");
    user.fails("--id monday -n 1 --sites north sh script log", 2, "script has changed");

    // The program reads a file by a fixed name, and updates another.
    user.run(
        "echo 3 >INPUT; echo 0 >count; echo 'cat INP*; n=$(cat count); echo 1$n >count' >solver",
    );
    let job = "--id area -n 1 --sites north sh solver";
    for unread in ["1", "22"] {
        user.run(&format!("echo {unread} >notes"));
        assert_eq!(user.mpirun(job), ["3"]);
    }
    user.run("echo 5 >INPUT");
    user.fails(job, 2, "INPUT, which its ranks have read, has changed");
}

#[test]
fn a_rank_that_has_lost_gridspans_library_fails_the_job() {
    let user = User::at("north");
    for mpi in MPIS {
        user.compile("mpicc", mpi, "trials.c", "trials");
        let job = |preload| {
            format!("-n 2 --sites north --mpi {mpi} sh -c 'LD_PRELOAD={preload} ./trials hello'")
        };
        user.fails(&job("libm.so.6"), 1, "without Gridspan's library");
        assert_eq!(user.mpirun(&job(r#""libm.so.6 $LD_PRELOAD""#)).len(), 2);
    }
}

#[test]
fn ranks_with_copies_of_the_folder_cannot_write_one_file_together() {
    let user = User::at("north");
    user.compile("mpicc", "mpich", "trials.c", "trials");
    let job = "-n 2 --sites north --no-shared-folder --software none ./trials";
    user.fails(&format!("{job} image"), 1, "each rank has its own copy");
    user.mpirun(&format!("{job} images"));
    assert_eq!(user.run("cat 0 1"), "aa");
}
