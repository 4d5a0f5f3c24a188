//! A restart is a crash: a checkpoint is the job's folder as it really was at one instant.

use std::{fs, process::Command};

use gridspan_checkers::folder::Tree;
use gridspan_lab::testing::{STOCK_MPIRUN, wait_until};

use crate::{MPIS, Running, SOURCES, User, files::at_first};

const TWO_SITES: &str = "--sites north,east --map-by round-robin";

#[track_caller]
fn wait_for_checkpoint(job: &Running, number: u64) {
    wait_until("it is saved", || job.status()["mpi"]["checkpoint"].as_u64() >= Some(number));
}

#[track_caller]
fn wait_for_words(job: &Running, words: &str) {
    wait_until(words, || job.user.read(&format!("{}.err", job.id)).contains(words));
}

/// Kills rank 0, and demands that the job then ends with this code from this checkpoint.
#[track_caller]
fn end_from(job: &mut Running, number: u64, code: i32) {
    if number > 0 {
        wait_for_checkpoint(job, number);
    }
    job.kill_rank(0);
    job.expect_exit(code);
    assert_eq!(job.status()["mpi"]["incarnations"][1]["from_checkpoint"], number);
}

/// Runs a script's first start up to its end, and the `second` after a restart from that checkpoint.
#[track_caller]
fn across_restart<'a>(
    (user, id): (&'a User, &'static str),
    options: &str,
    [first, second]: [&str; 2],
    (number, code): (u64, i32),
) -> Running<'a> {
    let first = at_first(&format!("{first}; echo stopped >&2; exec sleep 600"));
    user.run(&format!("mkdir -p {id}"));
    fs::write(user.path(&format!("{id}.sh")), format!("cd {id}; {first}; {second}")).unwrap();
    let mut job =
        user.start(id, &format!("-n 1 --sites east --mpi openmpi {options} bash {id}.sh"));
    wait_for_words(&job, "stopped");
    end_from(&mut job, number, code);
    job
}

fn sorted(text: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.lines());
    lines.sort();
    lines
}

/// The stock MPI is killed at the instant of the cut, and run again.
fn compare_with_a_crash(mpi: &str, ways: [&'static str; 5]) {
    let user = User::at("north");
    user.compile("mpicc", mpi, "restart_file.c", "solver");
    for way in ways {
        let stock = tempfile::tempdir().unwrap();
        let run = format!("{STOCK_MPIRUN} -n 3 sh -c 'exec ../solver $0 $1 >>../rows' {way}");
        let script = format!(
            "mpicc.openmpi -o solver {SOURCES}/restart_file.c && mkdir work && cd work && \
             ! {run} killed && {run}"
        );
        let ran = Command::new("sh").args(["-c", &script]).current_dir(&stock).output().unwrap();
        assert!(ran.status.success(), "{ran:?}");

        let trigger = if way == "each" { "each" } else { "on" };
        let pattern = if way == "numbered" { "restart.{step}" } else { "restart.*" };
        let options = format!("-n 3 {TWO_SITES} --mpi {mpi} --checkpoint-{trigger} '{pattern}'");
        user.run(&format!("mkdir {way}"));
        let mut job = user.start(way, &format!("{options} sh -c 'cd {way}; exec ../solver {way}'"));
        job.wait_for_lines(3 * 7);
        end_from(&mut job, 1, 5);
        let said = user.read(&format!("{way}.err"));
        let mut names =
            [format!("{way}/table.0, {way}/table.1, {way}/table.2"), "standard output".into()];
        names.sort();
        let named = format!("rows twice: {}\n", names.join(", "));
        assert!(said.contains(&named), "{said}");
        // The cut falls just after `MPI_File_open`, for which Open MPI has made a lock file.
        user.run(&format!("rm -f {way}/*.lock"));
        let [ours, theirs] = [user.path(way), stock.path().join("work")].map(|it| Tree::read(&it));
        assert_eq!(ours.unwrap().differences(&theirs.unwrap()), [""; 0], "{way}");
        let rows = fs::read_to_string(stock.path().join("rows")).unwrap();
        assert_eq!(sorted(&job.output()), sorted(&rows), "{way}");
    }
}

#[test]
fn a_restart_under_open_mpi_leaves_what_a_crash_of_the_stock_mpi_does() {
    compare_with_a_crash("openmpi", ["renamed", "turns", "each", "mpi-io", "mpi-io-over"]);
}

#[test]
fn a_restart_under_mpich_leaves_what_a_crash_of_the_stock_mpi_does() {
    compare_with_a_crash("mpich", ["numbered", "header", "overwritten", "mpi-io", "mpi-io-over"]);
}

#[test]
fn an_old_restart_file_is_never_paired_with_newer_state() {
    let user = &User::at("north");
    let step = "echo $step >field; echo $step >>rows; echo $step >state";
    let steps = format!("for step in 1 2; do {step}; done");
    let script = [&*steps, "cat field rows state 2>/dev/null | xargs"];
    let job = across_restart((user, "skipped"), "--checkpoint-on state", script, (0, 0));
    assert_eq!(job.output(), "\n");
    wait_for_words(&job, "skipped/field was overwritten or removed");
    let named = "--checkpoint-on state --restart-files field";
    assert_eq!(across_restart((user, "named"), named, script, (1, 0)).output(), "1 1 1\n");

    let steps_of_two =
        "for step in 1 2 3; do echo $step >state.step; echo $step >state.field; done";
    let script = [steps_of_two, "cat state.* | xargs"];
    let job = across_restart((user, "two"), "--checkpoint-on 'state.*'", script, (2, 0));
    assert_eq!(job.output(), "2 2\n");

    // As GROMACS does, the program cuts its table back to where the restart file left it.
    let script =
        [&*steps.replace("echo $step >field;", ""), "truncate -s 2 rows; echo 2 >>rows; cat rows"];
    assert_eq!(
        across_restart((user, "cut"), "--checkpoint-on state", script, (1, 0)).output(),
        "1\n2\n"
    );
}

#[test]
fn the_numbered_parts_of_a_step_are_saved_together_or_not_at_all() {
    let user = &User::at("north");
    let parts = "for name in part.{1,2,3}.{1,2}; do echo >$name; done";
    let script = [parts, "ls | xargs"];
    let job = across_restart((user, "unmarked"), "--checkpoint-on 'part.*'", script, (0, 0));
    assert_eq!(job.output(), "\n");
    wait_for_words(&job, "unmarked/part.1.1 and unmarked/part.1.2 may be two steps, or parts");
    let job = across_restart((user, "marked"), "--checkpoint-on 'part.{step}.*'", script, (2, 0));
    assert_eq!(job.output(), "part.1.1 part.1.2 part.2.1 part.2.2\n");
    let script = ["echo 1 >state0; echo 1 >state1; echo 2 >state0; echo 2 >state1", "cat state*"];
    let job = across_restart((user, "parts"), "--checkpoint-on 'state*'", script, (1, 0));
    assert_eq!(job.output(), "1\n1\n");
}

/// Each command in the braces closes a duplicate of the descriptor.
#[test]
fn no_checkpoint_holds_a_restart_file_that_is_still_open() {
    let user = &User::at("north");
    let first = "{ env echo head; :>field; env echo body; } >state; :>state";
    let options = "--checkpoint-on state --restart-files field";
    let job = across_restart((user, "open"), options, [first, "cat state"], (1, 0));
    assert_eq!(job.output(), "head\nbody\n");
    wait_for_words(&job, "a restart file was still open");
}

#[test]
fn a_link_from_a_ranks_own_folder_into_the_jobs_stays_a_link() {
    let user = &User::at("north");
    let save = format!(
        "echo 1 >state; ln -s $PWD/state $GRIDSPAN_CHECKPOINT/latest; {}",
        user.lab.checkpoint()
    );
    let script = [&*save, "echo 2 >>state; cat $GRIDSPAN_CHECKPOINT/latest"];
    assert_eq!(across_restart((user, "link"), "", script, (1, 0)).output(), "1\n2\n");
}

#[test]
fn a_line_that_has_not_ended_is_in_the_checkpoint() {
    let user = &User::at("north");
    let script = [":>state; printf %04000d 0; :>state", "echo 1"];
    let job = across_restart((user, "line"), "--checkpoint-on state", script, (1, 5));
    assert!(job.output() == "0".repeat(4000) + "1\n");

    // The ranks' lines stay apart, both in a run that goes on and in a restart.
    let part = "printf %2000s | tr ' ' $GRIDSPAN_RANK";
    let take = user.lab.checkpoint();
    let first = at_first(&format!("{part}; {take}; {part}; echo; {part}; {take}; exec sleep 600"));
    fs::write(user.path("parts.sh"), format!("{first}; {part}; echo")).unwrap();
    let mut job = user.start("parts", "-n 2 bash parts.sh");
    end_from(&mut job, 2, 0);
    assert!(sorted(&job.output()) == ["0", "0", "1", "1"].map(|rank| rank.repeat(4000)));
}

#[test]
fn a_header_that_is_written_last_is_in_the_checkpoint() {
    let user = &User::at("north");
    let script = ["echo 0 cells >state; printf 1 1<>state; :>state", "cat state"];
    let job = across_restart((user, "header"), "--checkpoint-on 'state*'", script, (1, 0));
    assert_eq!(job.output(), "1 cells\n");
}

#[test]
fn a_backup_begins_the_next_step() {
    let user = &User::at("north");
    let script = ["echo 1 >state; mv state state.old; echo 2 >state", "grep -H . state*"];
    let job = across_restart((user, "backup"), "--checkpoint-on 'state*'", script, (1, 0));
    assert_eq!(job.output(), "state:1\n");
    let steps = "echo 1 >state; for step in 2 3; do mv state state.1; echo $step >state; done";
    let script = [steps, "grep -H . state*"];
    let job = across_restart((user, "numbered"), "--checkpoint-on 'state*'", script, (1, 0));
    assert_eq!(job.output(), "state:2\nstate.1:1\n");
}

#[test]
fn what_counts_as_a_restart_file_and_what_comes_back() {
    let user = &User::at("north");
    a_library_that_only_looks_at_a_file_takes_no_checkpoint(user);
    files_come_back_with_their_times_links_and_empty_folders(user);
    for (pattern, name) in [("*/*.dat", "a.dat"), ("./*.dat", "in/a.dat")] {
        let job =
            format!("-n 1 --checkpoint-each '{pattern}' sh -c 'mkdir -p in; :>{name}; :>{name}'");
        user.fails(&job, 0, "the job took no checkpoint");
    }
    for refused in ["--no-shared-folder", "--in-place"] {
        user.fails(
            &format!("-n 1 {refused} --checkpoint-on state true"),
            2,
            "gridspan_checkpoint()",
        );
    }
    user.fails("-n 1 --checkpoint-on 'state[' true", 2, "pattern");
    user.fails("-n 1 --restart-files field true", 2, "--checkpoint-on");
}

/// Each file's second write takes a checkpoint, also one through a mapping.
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
    let script = ["../write; /usr/bin/python3 ../write.py", "xargs <state.txt"];
    let job = across_restart((user, "looks"), "--checkpoint-on 'state.*'", script, (3, 0));
    assert_eq!(job.output(), "2\n");
}

fn files_come_back_with_their_times_links_and_empty_folders(user: &User) {
    let save = "cd $GRIDSPAN_CHECKPOINT; echo old >b; touch -d 2001-01-01 b; mkdir done.1 in; echo new >a; \
                ln a same; ln -s a latest; ln -s $PWD/b done.1/../whole; ln -s none gone; \
                touch -d 2002-01-01 done.1; :>in/state";
    let load = "ls -A . ..|grep checkpoint; cd $GRIDSPAN_CHECKPOINT; ls -F | xargs; ls -td a b done.1 | xargs; \
                cat latest whole; stat -c %h a";
    let ways = [
        ("called", "", user.lab.checkpoint()),
        ("watched", "--checkpoint-each './in/s*'", ":>in/state".into()),
    ];
    for (id, options, take) in ways {
        let job = across_restart((user, id), options, [&format!("{save}; {take}"), load], (1, 0));
        let expected = "a b done.1/ gone@ in/ latest@ same whole@\na done.1 b\nnew\nold\n2\n";
        assert_eq!(job.output(), expected, "{id}");
    }
    assert_eq!(user.run("find . -name '*checkpoint*' -o -name latest"), "");
}

#[test]
fn ranks_are_never_paired_at_different_steps_and_none_waits_for_one_that_will_not_come() {
    let user = User::at("north");
    let steps = r#"
        [ $GRIDSPAN_RESTARTS = 0 ] || exec cat $GRIDSPAN_CHECKPOINT/state
        await() { until [ -e $1 ]; do sleep 0.05; done; }
        save() { for step; do echo $step >$GRIDSPAN_CHECKPOINT/state; done; }
        if [ $GRIDSPAN_RANK = 0 ]; then save $(seq 5); :>ahead; await level; save 6; echo stopped >&2
        else await ahead; save $(seq 5); :>level; fi
        exec sleep 600"#;
    fs::write(user.path("steps.sh"), steps).unwrap();
    let mut job =
        user.start("drift", &format!("-n 2 {TWO_SITES} --checkpoint-each state sh steps.sh"));
    wait_for_words(&job, "stopped");
    end_from(&mut job, 1, 0);
    assert_eq!(job.output(), "5\n5\n");

    user.compile("mpicc", "mpich", "idle_steps.c", "solver");
    user.run("head -c 16 /dev/zero | tee state.0 >state.1");
    let mut job =
        user.start("idle", &format!("-n 2 {TWO_SITES} --checkpoint-each 'state.*' ./solver"));
    end_from(&mut job, 2, 0);
    assert_eq!(job.output(), "40\n");

    for mpi in MPIS {
        user.compile("mpicc", mpi, "progress.c", "solver");
        user.fails(&format!("-n 2 {TWO_SITES} ./solver"), 0, "gridspan_checkpoint() equally often");
    }
}

#[test]
fn a_restart_file_that_a_full_disk_has_cut_short_replaces_no_checkpoint() {
    let user = User::with_small_disks("north");
    let (gate, checkpoint) = (user.gate(), user.lab.checkpoint());
    let first = at_first(&format!(
        "echo 1 >state.1; {checkpoint}; until [ -e {gate} ]; do sleep 0.05; done; \
         cat /dev/zero >$TMPDIR/all; echo 2 >state.2; {checkpoint}; exec sleep 600"
    ));
    let script = format!("cd $GRIDSPAN_CHECKPOINT; {first}; cat state.*");
    let mut job = user.start("full", &format!("-n 1 --sites east,west sh -c '{script}'"));
    wait_for_checkpoint(&job, 1);
    user.open_gate();
    job.expect_exit(0);
    assert_eq!(job.output(), "1\n");
    // By that error the node is blamed, and not the job, even if the disk has room again at once.
    let why = "a checkpoint could not be taken: the node's disk is full: No space left on device";
    assert!(user.read("full.err").contains(why));
}

#[test]
fn rows_that_ranks_had_buffered_are_in_the_checkpoint() {
    let user = &User::at("north");
    user.compile("mpicxx", "mpich", "buffered_rows.cpp", "rows");
    let mut job = user.start("rows", "-n 2 --sites north --checkpoint-on restart ./rows");
    end_from(&mut job, 1, 0);
    let rows = ["rank 0 step 1", "rank 0 step 2", "rank 1 step 1", "rank 1 step 2"];
    assert_eq!(sorted(&job.output()), rows);
    assert_eq!(user.read("table"), "1\n2\n");

    let fortran = "character(9) :: text\n\
        open(8, file='1'); open(10, file='2'); open(newunit=n, file='3'); open(4000, file='4')\n\
        write(8, *) 1; write(10, *) 2; write(n, *) 3; write(4000, *) 4; write(text, *) 'inner'\n\
        do i = 1, 2; open(newunit=m, file='state'); write(m, *) i; close(m); end do\nend\n";
    fs::write(user.path("rows.f90"), fortran).unwrap();
    user.run("gfortran -o rows rows.f90");
    let python = r#"
import h5py
text, binary = open("1", "w"), open("2", "w+b")
print(1, 2, file=text)
with open("state", "w") as state: print(1, file=state)
binary.write(b"3 4\n")
for step in 2, 3:
    with h5py.File("state", "w") as state: state["step"] = step
"#;
    fs::write(user.path("rows.py"), python).unwrap();
    for (id, program, number) in
        [("fortran", "../rows", 1), ("python", "/usr/bin/python3 ../rows.py", 2)]
    {
        let script = [program, "cat ? | xargs"];
        let job = across_restart((user, id), "--checkpoint-on state", script, (number, 0));
        assert_eq!(job.output(), "1 2 3 4\n", "{id}");
    }
}

#[test]
fn buffers_are_flushed_also_if_the_pattern_marks_the_step() {
    let user = &User::at("north");
    let python = "table = open('table', 'w')\nprint(1, file=table)\n\
                  for step in 1, 2: open(f'state.{step}', 'w').close()\n";
    fs::write(user.path("rows.py"), python).unwrap();
    let script = ["/usr/bin/python3 ../rows.py", "cat table"];
    let job = across_restart((user, "marked"), "--checkpoint-on 'state.{step}'", script, (1, 0));
    assert_eq!(job.output(), "1\n");
}

#[test]
fn no_checkpoint_lacks_the_rows_of_a_cpp_stream() {
    let user = &User::at("north");
    user.run(&format!("c++ -o solver {SOURCES}/file_stream.cpp"));
    let watch = "--checkpoint-on state";
    for (way, options, number) in [
        ("held", watch, 0),
        ("flushed", watch, 2),
        ("late", watch, 2),
        ("moved", "", 2),
        ("called", "", 0),
    ] {
        // A table that grows after the restart file is always named.
        let code = if way == "late" { 5 } else { 0 };
        let run = format!("../solver {way}");
        let job = across_restart(
            (user, way),
            options,
            [&run, &format!("{run}; cat table")],
            (number, code),
        );
        assert_eq!(job.output(), "1\n2\n3\n", "{way}");
        assert_eq!(user.read(&format!("{way}.err")).contains("table has rows in"), number == 0);
    }
}

#[test]
fn no_checkpoint_lacks_the_rows_of_an_archive_or_an_asynchronous_unit() {
    let user = &User::at("north");
    let python = r#"
import gzip
for step in 1, 2, 3:
    table = gzip.open("table", "at")
    print(step, file=table)
    if step == 1: table.close()
    with gzip.open("state", "wt") as state: print(step, file=state)
"#;
    fs::write(user.path("packed.py"), python).unwrap();
    let script = ["/usr/bin/python3 ../packed.py", "zcat -f table state"];
    let options = "--checkpoint-on state --restart-files table";
    let job = across_restart((user, "packed"), options, script, (1, 0));
    assert_eq!(job.output(), "1\n1\n");
    wait_for_words(&job, "table is packed");

    let zlib = r#"
import ctypes
zlib = ctypes.CDLL("libz.so.1")
zlib.gzopen.restype = ctypes.c_void_p
for step in 1, 2, 3:
    for name in b"table.gz", b"state.gz":
        file = ctypes.c_void_p(zlib.gzopen(name, b"a" if name == b"table.gz" else b"w"))
        zlib.gzputs(file, b"%d\n" % step)
        if step == 1 or name == b"state.gz": zlib.gzclose(file)
"#;
    fs::write(user.path("zlib_table.py"), zlib).unwrap();
    let script = ["/usr/bin/python3 ../zlib_table.py", "zcat table.gz state.gz"];
    let job = across_restart((user, "zlib"), "--checkpoint-on state.gz", script, (1, 0));
    assert_eq!(job.output(), "1\n1\n");
    wait_for_words(&job, "table.gz is packed");

    let fortran = "open(10, file='table', asynchronous='yes'); write(10, *, asynchronous='yes') 1; wait(10)\n\
                   do i = 1, 2; open(9, file='state'); write(9, *) i; close(9); end do\nend\n";
    fs::write(user.path("unit.f90"), fortran).unwrap();
    user.run("gfortran -pthread -o write unit.f90");
    let script = ["../write", "xargs <table"];
    assert_eq!(
        across_restart((user, "unit"), "--checkpoint-on state", script, (1, 0)).output(),
        "1\n"
    );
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
fn a_file_of_mpi_io_in_the_ranks_own_folder_takes_a_checkpoint() {
    let user = User::at("north");
    for mpi in MPIS {
        user.compile("mpicc", mpi, "own_file.c", "solver");
        let options = format!("-n 2 {TWO_SITES} --checkpoint-on 'restart/*.bin'");
        end_from(&mut user.start(mpi, &format!("{options} ./solver")), 1, 0);
    }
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
