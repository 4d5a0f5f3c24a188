//! A job that has lost a file, or some of what it printed, never exits with 0.

use std::{fs, process::Stdio, thread, time::Duration};

use gridspan_lab::testing::{site, wait_until};

use crate::{User, files::at_first, signal};

#[test]
fn files_beside_the_working_directory_or_at_home_fail_the_job_but_caches_and_scratch_do_not() {
    let user = User::at("north");
    let strays = "sh -c 'mkdir -p ../tmp; touch ../above ../tmp/wave ~/result'";
    user.fails(&format!("-n 1 --sites east {strays}"), 1, "/tmp/wave, ~/result\n");
    user.fails("-n 1 sh -c 'touch ~/result'", 1, ": ~/result\n");
    // Where the user's folder lies in /tmp, `..` is in the ranks' own /tmp, and else read-only.
    user.fails("-n 1 touch ../above", 1, "/above");
    user.mpirun("-n 4 sh -c 'mkdir -p ~/.cache; touch ~/.cache/font ~/.log /tmp/x $TMPDIR/x'");
    let hidden =
        "mkdir ~/.solver ~/.cache; echo 1 | tee ~/.solver/result ~/.cache/font ~/.python_history";
    user.fails(&format!("-n 1 sh -c '{hidden}'"), 5, "with --share: ~/.solver/result\n");
    // The rank that moves it is not at the site of rank 0.
    user.run("echo shots | tee survey unread");
    let put_away = "[ $GRIDSPAN_RANK = 0 ] || { mv survey ~; rm unread; }";
    user.fails(&format!("-n 2 --map-by round-robin sh -c '{put_away}'"), 1, ": ~/survey\n");
    assert_eq!(user.run("cat survey; [ ! -e unread ]"), "shots\n");
    let replace = "mv survey ~; echo new >survey";
    user.fails(&format!("--id failed -n 1 sh -c '{replace}; exit 3'"), 3, "survey.before-failed");
    assert_eq!(user.run("cat survey.before-failed survey"), "shots\nnew\n");
    let odd = "sh -c 'mkdir 7; ln -s 7 latest; ln -s step9 dangling; echo after >>log'";
    user.run("echo before >log");
    user.mpirun(&format!("-n 1 --sites east {odd}"));
    assert_eq!(user.run("readlink latest dangling; cat log"), "7\nstep9\nbefore\nafter\n");
}

#[test]
fn a_folder_of_the_users_in_shared_memory_is_not_taken_for_the_ranks_scratch() {
    let (user, folder) = (User::at("north"), tempfile::tempdir_in("/dev/shm").unwrap());
    let start = format!("cd {}; echo shots | tee survey >as-long", folder.path().display());
    let job = "timeout 100 gridspan mpirun -n 1 sh -c 'cat survey; rm survey'";
    assert_eq!(user.run(&format!("{start}; {job} && ls -A")), "shots\nas-long\n");
}

#[test]
fn a_file_whose_only_copy_may_be_in_scratch_is_kept() {
    let user = User::at("north");
    for place in ["$TMPDIR", "~/.solver-cache", "$GRIDSPAN_CHECKPOINT", "/dev/shm"] {
        user.run("echo shots >survey");
        user.fails(&format!("-n 1 sh -c 'mv survey {place}; exit 3'"), 3, "survey");
        assert_eq!(user.read("survey"), "shots\n", "{place}");
    }
    let own = "-n 1 --checkpoint-on state sh -c 'mv survey $GRIDSPAN_CHECKPOINT; exit 3'";
    user.fails(own, 3, "survey");
    assert_eq!(user.read("survey"), "shots\n");
    user.fails(&own.replace("exit 3", "true"), 5, "survey");
    assert_eq!(user.read("survey"), "shots\n");
    let dated = "mv survey $TMPDIR; tr s t <$TMPDIR/survey >out; touch -r $TMPDIR/survey out";
    user.fails(&format!("-n 1 sh -c '{dated}'"), 5, "survey");
    let sized = "mv survey $TMPDIR; truncate -s 6 survey; exit 3";
    user.fails(&format!("--id sized -n 1 sh -c '{sized}'"), 3, "survey.before-sized");
    assert_eq!(user.run("mv survey.before-sized survey; cat survey"), "shots\n");
    let filter = "cp survey /tmp; false </tmp/survey >survey";
    user.fails(&format!("--id filter -n 1 sh -c '{filter}'"), 1, "survey.before-filter");
    assert_eq!(user.read("survey.before-filter"), "shots\n");
    for options in ["", "--no-shared-folder"] {
        user.run("echo shots >survey");
        user.fails(&format!("{options} -n 1 sh -c 'mv survey $TMPDIR'"), 5, "survey");
        assert_eq!(user.read("survey"), "shots\n");
        for (id, then, kept) in [
            ("as-long", "tr s t <$TMPDIR/survey >filtered", "survey"),
            ("link", "ln -s $TMPDIR/survey .", "survey.before-link*"),
        ] {
            let script = format!("mv survey $TMPDIR; {then}");
            user.fails(&format!("--id {id}{options} {options} -n 1 sh -c '{script}'"), 5, "survey");
            let look = format!("cat {kept}; rm -f survey* filtered; echo shots >survey");
            assert_eq!(user.run(&look), "shots\n");
        }
        user.mpirun(&format!("{options} -n 1 sh -c 'cp survey $TMPDIR; mv survey used'"));
        user.run("[ ! -e survey ] && mv used survey");
        // A job that succeeds has meant to replace a file, or to remove its copy too.
        user.mpirun(&format!(
            "{options} -n 1 sh -c 'mv survey $TMPDIR; wc <$TMPDIR/survey >survey'"
        ));
        user.mpirun(&format!("{options} -n 1 sh -c 'mv survey $TMPDIR; rm $TMPDIR/survey'"));
        assert!(!user.path("survey").exists());
    }
}

#[test]
fn in_a_ranks_copy_a_renamed_file_stands_for_one_original_and_an_emptied_log_is_no_loss() {
    let user = User::at("north");
    user.run("echo first >shot1; echo other >shot2; touch -d 2020-01-01 shot?");
    let moves = "mv shot1 $TMPDIR; mv shot2 shot2.done";
    user.fails(&format!("--no-shared-folder -n 1 sh -c '{moves}'"), 5, "shot1");
    assert_eq!(user.run("cat shot1 shot2.done"), "first\nother\n");

    user.run("echo no such model >errors");
    user.mpirun("--no-shared-folder -n 1 sh -c 'exec 2>errors; echo >$TMPDIR/work'");
    assert_eq!(user.run("cat errors*"), "");
}

#[test]
fn ranks_destroy_nothing_that_is_write_protected() {
    let user = User::at("north");
    user.run("mkdir raw; echo shots | tee raw/a raw/b raw/c >d; chmod -R a-w raw d");
    let careless =
        "rm -f raw/a; sed -i s/s/t/ raw/b; mv raw/c .; touch raw/e; perl -e 'truncate d, 0'";
    fs::write(user.path("careless.sh"), careless).unwrap();
    for options in ["", "--no-shared-folder"] {
        user.mpirun(&format!("{options} -n 1 sh careless.sh"));
        assert_eq!(user.run("echo $(ls raw; cat raw/* d)"), "a b c shots shots shots shots\n");
    }
    // Ranks know the working folder's own mode only if it lies in an export.
    let outside = user.lab.shared().join("raw").display().to_string();
    let remove = "timeout 300 gridspan mpirun -n 1 rm -f a; echo $?; cat a";
    let inside =
        user.run(&format!("cp -a raw {outside}; cd raw; {remove}; cd {outside}; {remove}"));
    assert_eq!(inside, "1\nshots\n5\nshots\n");
    user.mpirun("-n 1 sh -c 'chmod u+w raw; rm -f raw/a; chmod u-w raw'");
    user.mpirun("--no-shared-folder -n 1 sh -c 'chmod u+w raw; rm -f raw/b'");
    assert_eq!(user.run("ls raw"), "c\n");
}

#[test]
fn a_share_in_the_users_home_is_in_that_of_ranks_that_work_in_place() {
    let job = "timeout 300 gridspan mpirun --in-place --share ~/done -n 1 sh -c 'mv shot ~/done/'";
    let script =
        format!("HOME=$PWD; mkdir done run; cd run; echo shots >shot; {job} && cat ~/done/shot");
    assert_eq!(User::at("north").run(&script), "shots\n");
}

#[test]
fn what_ranks_in_place_move_to_their_own_tmp_or_home_is_put_in_the_working_folder() {
    let user = User::at("north");
    let job = "timeout 300 gridspan mpirun --in-place --max-restarts 0 -n 1 sh -c";
    for (script, code, kept) in [
        ("mv sur* /tmp", 5, "tmp/survey"),
        ("mkdir ~/raw; mv sur* ~/raw", 1, "home/raw/survey"),
        ("mv sur* /tmp; exit 3", 3, "tmp/survey"),
        ("mv sur* /tmp; kill -9 $$", 1, "tmp/survey"),
        ("mv sur* $TMPDIR; [ -z \"$(find . -type f)\" ]", 0, "TMPDIR/survey"),
        ("mv sur* $TMPDIR; mv $TMPDIR/survey $TMPDIR/survey.old; exit 3", 3, "TMPDIR/survey.old"),
    ] {
        user.run("rm -rf run; mkdir run; echo shots >run/survey");
        let said = user.run(&format!("cd run; {job} '{script}' 2>&1; echo $?"));
        assert!(said.ends_with(&format!("\n{code}\n")), "{said}");
        let look = format!("cat run/left-by-job-*/{kept} 2>/dev/null; true");
        wait_until(script, || user.run(&look) == "shots\n");
    }
    let sparse = "mkdir -m 700 /tmp/own; echo 1 >/tmp/own/grid; truncate -s 99M /tmp/own/grid";
    let look = "cd left*/tmp; stat -c %a own; stat -c %s own/grid; du -m own/grid | cut -f 1";
    let found = user.run(&format!("mkdir sparse; cd sparse; {job} '{sparse}'; {look}"));
    assert_eq!(found, format!("700\n{}\n1\n", 99 << 20));
    let sound = "echo 1 | tee $TMPDIR/scratch ~/.lesshst >result; : >/tmp/lock";
    assert_eq!(user.run(&format!("mkdir sound; cd sound; {job} '{sound}' && ls")), "result\n");
    // Nothing is kept of a file that has been brought back, or removed there too.
    for (then, left) in
        [("echo 1 >$TMPDIR/log; mv $TMPDIR/result .", "result\n"), ("rm $TMPDIR/res*", "")]
    {
        let script = format!("cd sound; {job} 'mv res* $TMPDIR; {then}' && ls -A");
        assert_eq!(user.run(&script), left);
    }
}

#[test]
fn scratch_of_ranks_in_place_is_kept_however_the_users_files_got_there() {
    let user = User::at("north");
    let job = "timeout 300 gridspan mpirun --in-place -n 1 sh -ec";
    let unpack = "gzip sur*; mv sur* $TMPDIR; gunzip $TMPDIR/sur*; exit 3";
    for (script, code, kept) in [
        ("cp sur* $TMPDIR/other; rm sur*; exit 3", 3, "TMPDIR/other"),
        ("cp sur* $TMPDIR/other; rm sur*", 0, "TMPDIR/other"),
        ("for f in sur*; do cp $f $TMPDIR/other; : >$f; done", 0, "TMPDIR/other"),
        ("for f in sur*; do cp $f $TMPDIR/other; echo half >$f; done; exit 3", 3, "TMPDIR/other"),
        (unpack, 3, "TMPDIR/survey"),
        ("for f in sur*; do mv $f $TMPDIR; rev <$TMPDIR/$f >$f; done", 0, "TMPDIR/survey"),
        ("mkdir -p $TMPDIR/a/b; cat sur* >$TMPDIR/a/b/c; rm sur*; exit 3", 3, "TMPDIR/a/b/c"),
        ("mv sur* /dev/shm; exit 3", 3, "shm/survey"),
        ("mv sur* /tmp/.hidden", 0, "tmp/.hidden"),
        ("mkdir ~/.cache; mv sur* ~/.cache", 0, "home/.cache/survey"),
    ] {
        user.run("rm -rf run; mkdir run; echo shots >run/survey");
        let said = user.run(&format!("cd run; {job} '{script}' 2>&1; echo $?"));
        assert!(said.ends_with(&format!("\n{code}\n")), "{script}: {said}");
        assert_eq!(user.run(&format!("cat run/left-by-job-*/{kept}")), "shots\n", "{script}");
    }
    // A job that ends well, with all the user's files in their places, leaves no scratch.
    user.run("rm -rf run; mkdir -p run/shots; echo 1 >run/shots/1; echo 2 >run/shots/2");
    let there_and_back =
        "fast=$(mktemp -d); mv shot[s] $fast; echo wave >$fast/field; mv $fast/shots .
        umask 222; mv shots/[1] $TMPDIR; mv shots/[2] $TMPDIR; mv $TMPDIR/[12] shots";
    assert_eq!(user.run(&format!("cd run; {job} '{there_and_back}' && ls -A")), "shots\n");
}

#[test]
fn a_file_that_arrives_after_ranks_in_place_have_started_is_kept_if_they_move_it_to_scratch() {
    let user = User::at("north");
    for (id, script, kept) in [
        ("moved", "mv lat[e]/survey $TMPDIR", "TMPDIR/survey"),
        ("folder", "mv lat[e] /dev/shm", "shm/late/survey"),
        ("copied", "ln -s $PWD /tmp/up; cp lat[e]/* $TMPDIR; rm /tmp/up/lat[e]/*", "TMPDIR/survey"),
        ("replaced", "cd lat[e]; cp survey $TMPDIR; echo 1 >new; mv new survey", "TMPDIR/survey"),
    ] {
        user.run("rm -rf late left-by-job-*");
        let wait = "echo up; until [ -e lat[e] ]; do sleep 0.05; done";
        let mut job = user.start(id, &format!("--in-place -n 1 sh -ec '{wait}; {script}'"));
        job.wait_for_lines(1);
        user.run("mkdir coming; echo shots >coming/survey; mv coming late");
        job.expect_exit(0);
        assert_eq!(user.run(&format!("cat left-by-job-*/{kept}")), "shots\n", "{script}");
    }
    // A result that gets its final name within the user's folder has not left it.
    let job = "timeout 300 gridspan mpirun --in-place -n 1 sh -ec";
    let sound = "echo 1 | tee $TMPDIR/field >part; mv part result";
    assert_eq!(user.run(&format!("mkdir sound; cd sound; {job} '{sound}' && ls")), "result\n");
}

#[test]
fn a_folder_that_ranks_in_place_have_put_in_scratch_outlasts_a_cancel() {
    let user = User::at("north");
    let fill = "rm -rf left-by-job-*; mkdir shots; seq 300 | split -l 1 - shots/";
    let count = |kept: &str| user.run(&format!("cat {kept}/shots/* 2>/dev/null | wc -l"));
    let start = |id, script: &str| {
        user.run(fill);
        let job =
            user.start(id, &format!("--in-place -n 1 sh -c '{script}; echo up; exec sleep 600'"));
        job.wait_for_lines(1);
        job
    };
    for (id, script, kept) in [
        ("own", "mv shot[s] /tmp", "left-by-job-*/tmp"),
        ("moved", "mv shot[s] $TMPDIR", "left-by-job-*/TMPDIR"),
    ] {
        let mut job = start(id, script);
        user.run(&format!("gridspan cancel {id}"));
        job.expect_exit(1);
        wait_until(id, || count(kept) == "300\n");
    }
}

#[test]
fn a_cache_is_not_taken_for_a_file_that_a_rank_has_removed_from_its_copy_unread() {
    let user = User::at("north");
    let job = "--no-shared-folder -n 2 --sites north sh -c";
    let cache = "mkdir -p ~/.cache; echo x >~/.cache/fonts";
    user.run("seq 99 >old.log");
    user.mpirun(&format!("{job} '{cache}; rm old.log'"));
    assert!(!user.path("old.log").exists());
    for away in ["mv old.log $TMPDIR", "gzip <old.log >~/.cache/log", "ln old.log $TMPDIR"] {
        user.run("seq 99 >old.log");
        let script = format!("{cache}; [ $GRIDSPAN_RANK = 0 ] || {away}; rm -f old.log");
        user.fails(&format!("{job} '{script}'"), 5, "old.log");
        assert_eq!(user.read("old.log").lines().count(), 99, "{away}");
    }
    let apart = "if [ $GRIDSPAN_RANK = 0 ]; then rm old.log; else gzip <old.log >$TMPDIR/log; fi";
    user.fails(&format!("{job} '{apart}'"), 5, "old.log");
}

#[test]
fn an_empty_file_or_another_as_long_does_not_stand_for_one_that_is_in_scratch() {
    let user = User::at("north");
    for (id, options, then) in [
        ("empty", "", ": >survey"),
        ("empty-copy", "--no-shared-folder", ": >survey"),
        ("touched", "--no-shared-folder", "touch other"),
    ] {
        user.run("rm -f survey*; echo shots >survey; echo fresh >other");
        let job = format!("--id {id} {options} -n 1 sh -c 'mv survey $TMPDIR; {then}'");
        user.fails(&job, 5, "survey");
        assert_eq!(user.run("cat survey*"), "shots\n");
    }
}

/// The first start's write fails unchecked. The disk is full for long enough to be seen under load.
#[test]
fn a_disk_that_has_been_full_costs_neither_a_checkpoint_nor_a_file() {
    let user = User::with_small_disks("north");
    let when_full = |write| format!("cat /dev/zero >$TMPDIR/all; {write}; sleep 3; rm $TMPDIR/all");
    let (gate, take) = (user.gate(), user.lab.checkpoint());
    let first = at_first(&format!(
        "echo 1 >state; {take}; until [ -e {gate} ]; do sleep .05; done; {}; {take}; exit 9",
        when_full("seq 9999 >new; mv new state")
    ));
    let script = format!("cd $GRIDSPAN_CHECKPOINT; {first}; cat state");
    let mut job = user.start("job", &format!("-n 1 sh -c '{script}'"));
    wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
    user.open_gate();
    job.expect_exit(0);
    assert_eq!(job.output(), "1\n");

    user.run("seq 9999 >table");
    let reverse = "tac table >new; mv new table";
    let first = at_first(&format!("{}; exit", when_full(reverse)));
    user.mpirun(&format!("--no-shared-folder -n 1 sh -c '{first}; {reverse}'"));
    user.run("seq 9999 | tac | cmp - table");
}

#[test]
fn a_disk_that_is_full_only_while_a_rank_writes_costs_no_file() {
    let user = User::with_small_disks("north");
    let script = r#"
import ctypes, os, sys
rows, libc = b"row\n" * 9999, ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
stream = ctypes.c_void_p(libc.fopen(b"table", b"w"))
def fill(name, spare):
    with open(name, "wb") as file:
        disk = os.statvfs(name)
        os.posix_fallocate(file.fileno(), 0, disk.f_bavail * disk.f_frsize - spare)
is_first = os.environ["GRIDSPAN_RESTARTS"] == "0"
if is_first:
    fill("most", 1200 << 10)
    fill("rest", 8192)
if sys.argv[1] == "write":
    os.write(libc.fileno(stream), rows)
else:
    libc.fputs(rows, stream)
libc.fclose(stream)
if is_first:
    os.remove("rest")
    os.remove("most")
"#;
    fs::write(user.path("fill.py"), script).unwrap();
    for way in ["write", "stream"] {
        user.mpirun(&format!("--no-shared-folder -n 1 /usr/bin/python3 fill.py {way}"));
        assert_eq!(user.run("wc -l <table; rm table"), "9999\n", "{way}");
    }
}

#[test]
fn so_is_one_that_was_changed_there_or_lies_among_many_others() {
    let user = User::at("north");
    let moved = "mv survey $TMPDIR/work; cd $TMPDIR";
    let crowded =
        "(cd $TMPDIR; seq 20000 | xargs touch); mv survey $TMPDIR; cd $TMPDIR; echo >>survey";
    for script in [&format!("{moved}; echo more >>work"), &format!("{moved}; gzip work"), crowded] {
        user.run("echo shots >survey");
        user.fails(&format!("-n 1 sh -c '{script}; exit 3'"), 3, "survey");
        assert_eq!(user.read("survey"), "shots\n", "{script}");
    }
    for (id, take) in [("moved", "mv"), ("copied", "cp")] {
        let filter = format!("{take} survey $TMPDIR; (head -c 2; false) <$TMPDIR/survey >survey");
        user.fails(&format!("--id {id} -n 1 sh -c '{filter}'"), 1, "survey.before-");
        assert_eq!(user.read(&format!("survey.before-{id}")), "shots\n");
        user.run("echo shots >survey");
    }
    // Scratch files that are no copies keep nothing.
    user.fails("-n 1 sh -c 'wc -l <survey >$TMPDIR/count; rm survey; exit 3'", 3, "");
    assert!(!user.path("survey").exists());
}

#[test]
fn so_is_one_that_was_there_at_a_checkpoint_however_often_the_job_restarts() {
    let user = User::at("north");
    user.run("echo shots >survey");
    let take = user.lab.checkpoint();
    let script = format!(
        "case $GRIDSPAN_RESTARTS in 2) exit;; 1) {take};; \
                  0) mv survey /tmp; {take}; mv /tmp/survey .; esac; echo up; exec sleep 600"
    );
    let mut job = user.start("job", &format!("-n 1 sh -c '{script}'"));
    for checkpoint in [1, 2] {
        job.wait_for_lines(1);
        wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == checkpoint);
        job.kill_rank(0);
    }
    job.expect_exit(5);
    assert_eq!(user.read("survey"), "shots\n");
}

#[test]
fn so_is_one_that_a_node_without_rank_0_had_there_at_a_checkpoint() {
    let user = User::at("north");
    user.run("echo shots >survey");
    let script = "[ $GRIDSPAN_RESTARTS = 0 ] || exit 0; \
                  if [ $GRIDSPAN_RANK = 1 ]; then mv survey $TMPDIR; : >moved; \
                  else until [ -e moved ]; do sleep 0.05; done; :>state; :>state; fi; exec sleep 600";
    let options = "-n 2 --sites north,east --map-by round-robin --checkpoint-on state";
    let mut job = user.start("job", &format!("{options} sh -c '{script}'"));
    wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
    job.kill_rank(0);
    job.expect_exit(5);
    assert_eq!(user.read("survey"), "shots\n");
}

#[test]
fn so_is_one_whose_unfinished_successor_is_as_long_in_the_last_checkpoint() {
    let user = User::at("north");
    let take = user.lab.checkpoint();
    for (id, options, place) in [
        ("job", "", "$TMPDIR"),
        ("copy", "--no-shared-folder", "$TMPDIR"),
        ("own", "--no-shared-folder", "$GRIDSPAN_CHECKPOINT"),
    ] {
        user.run("rm -f survey*; echo shots >survey");
        let script = format!("mv survey {place}; truncate -s 6 survey; {take}; exec sleep 600");
        let mut job = user.start(id, &format!("{options} -n 1 --max-restarts 0 sh -c '{script}'"));
        wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
        job.kill_rank(0);
        job.expect_exit(1);
        assert_eq!(user.read(&format!("survey.before-{id}")), "shots\n", "{id}");
    }
}

#[test]
fn a_file_whose_copy_is_a_restored_restart_file_is_kept_unless_that_is_removed_too() {
    let user = User::at("north");
    let take = user.lab.checkpoint();
    for (id, options, filter, then, code) in [
        ("copied", "", "cat", "true", 5),
        ("packed", "--no-shared-folder", "gzip", "exit 3", 3),
        ("tidy", "", "cat", "rm $GRIDSPAN_CHECKPOINT/copy", 0),
    ] {
        user.run("echo shots >survey");
        let first = format!("{filter} <survey >$GRIDSPAN_CHECKPOINT/copy; {take}; exec sleep 600");
        let script = format!("{}; rm survey; {then}", at_first(&first));
        let mut job = user.start(id, &format!("{options} -n 1 sh -c '{script}'"));
        wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
        job.kill_rank(0);
        job.expect_exit(code);
        assert_eq!(user.read("survey"), if code == 0 { "" } else { "shots\n" }, "{id}");
    }
}

#[test]
fn a_restart_file_that_comes_back_keeps_an_updated_file_only_if_the_job_fails() {
    let user = User::at("north");
    for (id, code) in [("sound", 0), ("failed", 3)] {
        user.run("printf 9 >counter");
        let first = format!(
            "cp counter $GRIDSPAN_CHECKPOINT; printf 10 >counter; {}",
            user.lab.checkpoint()
        );
        let script = format!("{}; exit {code}", at_first(&format!("{first}; exec sleep 600")));
        let mut job = user.start(id, &format!("-n 1 sh -c '{script}'"));
        wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
        job.kill_rank(0);
        job.expect_exit(code);
        let kept = if code == 0 { "" } else { "9" };
        assert_eq!(
            [user.read("counter"), user.read(&format!("counter.before-{id}"))],
            ["10", kept]
        );
    }
}

#[test]
fn a_restart_file_is_not_taken_for_the_one_before_it_that_was_moved_to_scratch() {
    let user = User::at("north");
    user.run("echo 1 >restart.1");
    let script = "case $GRIDSPAN_RESTARTS in 2) exit;; 0) echo 2 >restart.2; :>restart.3;; \
                  1) cat restart.1 >&2; rm restart.1; echo 3 >restart.3; :>restart.4; esac; exec sleep 600";
    let mut job =
        user.start("job", &format!("-n 1 --checkpoint-on 'restart.{{step}}' sh -c '{script}'"));
    for checkpoint in [1, 2] {
        wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == checkpoint);
        job.kill_rank(0);
    }
    job.expect_exit(0);
    assert!(!user.path("restart.1").exists());
}

/// The folder is in no export and its command is dead, so the image's other bytes cannot be had.
#[test]
fn a_cancel_that_cannot_apply_an_update_keeps_what_it_was_made_of() {
    let user = User::at("north");
    let fold = "dd if=shot of=image bs=1M seek=4 conv=notrunc; rm shot; echo up; exec sleep 600";
    fs::write(user.path("fold"), fold).unwrap();
    let (hidden, top) = (user.lab.shared().display().to_string(), user.path(""));
    let script = format!(
        "mount -t tmpfs mine {hidden} && cp fold {hidden} && cd {hidden} || exit
         head -c 8M /dev/urandom >image; echo shot >shot
         gridspan mpirun --id job -n 1 --sites east sh fold >{top}/up &
         until [ -s {top}/up ]; do sleep .05; done; kill -9 $!; : >{top}/killed
         until [ -e {top}/cancelled ]; do sleep .05; done; gridspan wait job >&2; cat shot",
        top = top.display()
    );
    let mut command = user.lab.shell("north", &format!("timeout 300 unshare -rm sh -c '{script}'"));
    let command = command.stdout(Stdio::piped()).spawn().unwrap();
    wait_until("the command is dead", || user.path("killed").exists());
    user.run("gridspan cancel job");
    user.run(": >cancelled");
    assert_eq!(command.wait_with_output().unwrap().stdout, b"shot\n");
}

#[test]
fn a_leader_whose_disk_stays_full_gives_way_to_its_standby_for_a_job_that_has_no_other_site() {
    let user = User::with_small_disks("north");
    let script = format!(
        "echo up; until [ -e {} ]; do sleep .05; done; head -c 20M /dev/urandom >result",
        user.gate()
    );
    let mut job =
        user.start("job", &format!("-n 1 --sites east --outage-limit 3 sh -c '{script}'"));
    job.wait_for_lines(1);
    let leader = job.status()["mpi"]["incarnations"][0]["parts"][0]["gateway"]["name"].take();
    let leader = leader.as_str().unwrap().parse().unwrap();
    let host = user.lab.options().host(site("east"), Some(leader)).unwrap();
    let fill =
        r#"until cat /dev/zero >>"$0" 2>/dev/null; [ -e "$1" ]; do touch "$2"; sleep .1; done"#;
    let [stop, full] = ["stop", "full"].map(|name| user.lab.shared().join(name));
    let mut filler = user.lab.exec_on(host.site, host.name, "sh");
    filler.args(["-c", fill]).arg(user.lab.folder().small_disk(&host).join("ballast"));
    let mut filler = filler.args([&stop, &full]).spawn().unwrap();
    wait_until("the disk is full", || full.exists());
    user.open_gate();
    job.expect_exit(0);
    assert_eq!(std::fs::metadata(user.path("result")).unwrap().len(), 20 << 20);
    std::fs::write(stop, "").unwrap();
    filler.wait().unwrap();
}

#[test]
fn a_cancel_waits_for_room_on_its_sites_disks() {
    let user = User::with_small_disks("north");
    let script = "echo image >result; echo up; exec sleep 600";
    let mut job = user.start("job", &format!("-n 1 --sites east sh -c '{script}'"));
    job.wait_for_lines(1);
    let on_hosts = |script: &str| {
        let hosts = user.lab.options().all_hosts();
        for host in hosts.filter(|it| it.hostname().starts_with("east-")) {
            let mut shell = user.lab.exec_on(host.site, host.name, "sh");
            shell.args(["-c", script]).arg(user.lab.folder().small_disk(&host).join("ballast"));
            assert!(shell.status().unwrap().success(), "{script}");
        }
    };
    on_hosts(r#"cat /dev/zero 2>&1 >>"$0" | grep -q 'No space left'"#);
    let mut cancel = user.lab.shell("north", "gridspan cancel job").spawn().unwrap();
    wait_until("the rank has stopped", || job.processes("GRIDSPAN_RANK=0").is_empty());
    thread::sleep(Duration::from_secs(3));
    on_hosts(r#"rm "$0""#);
    cancel.wait().unwrap();
    job.expect_exit(1);
    assert_eq!(user.read("result"), "image\n");
}

#[test]
fn a_folder_that_only_has_the_path_of_the_users_is_not_taken_for_it() {
    let user = User::at("north");
    let twin = user.lab.shared().display().to_string();
    let hide = format!("mount -t tmpfs mine {twin} && cd {twin}");
    let script = format!("unshare -rm sh -c '{hide} && gridspan mpirun -n 1 touch result; ls'");
    assert_eq!(user.run(&script), "result\n");
    assert!(!user.lab.shared().join("result").exists());
}

#[test]
fn a_restart_keeps_what_was_written_before_the_checkpoint_and_nothing_after_it() {
    let user = User::at("north");
    let take = user.lab.checkpoint();
    let first = format!(
        "echo 1 >early; echo 1 >log; echo >state; {take}; echo late >late; echo late >>log; echo up"
    );
    let script = format!("[ -e state ] || {{ {first}; exec sleep 600; }}; echo 2 >>log");
    for site in ["east", "north"] {
        let options = format!("-n 1 --sites {site}");
        let mut job = user.start(site, &format!("{options} sh -c '{script}'"));
        job.wait_for_lines(1);
        wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
        job.kill_rank(0);
        job.expect_exit(0);
        assert_eq!(user.run("cat early log; rm early log state; [ ! -e late ]"), "1\n1\n2\n");
    }
}

#[test]
fn printed_output_outlives_the_gateways_that_held_it() {
    let user = User::at("north");
    let wait = format!("until [ -e {} ]; do sleep .05; done", user.gate());
    let first = format!("echo up; {wait}; echo early; {}; exec sleep 600", user.lab.checkpoint());
    let script = format!("[ $GRIDSPAN_RESTARTS != 0 ] || {{ {first}; }}; seq 50000; echo oops >&2");
    let options = "-n 1 --sites east";
    let mut job = user.start("job", &format!("{options} sh -c '{script}'"));
    job.wait_for_lines(1);
    signal(job.command.id() as i32, libc::SIGSTOP);
    // Ends the connection of `mpirun`, so that nothing waits in its socket.
    user.lab.event(r#"{ do = "kill", what = "leader", site = "north" }"#);
    user.lab.event(r#"{ do = "heal" }"#);
    user.lab.wait_until_whole().unwrap();
    user.open_gate();
    wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
    user.lab.event(r#"{ do = "kill", what = "leader", site = "east" }"#);
    wait_until("the job is done", || job.status()["state"] == "done");
    user.lab.event(r#"{ do = "kill", what = "site", site = "east" }"#);
    signal(job.command.id() as i32, libc::SIGCONT);
    job.expect_exit(0);
    let all = format!("up\nearly\n{}", user.run("seq 50000"));
    assert!(job.output() == all && user.read("job.err").contains("oops\n"));
    assert!(user.lab.run("west", "gridspan logs job").starts_with(&all));
}

#[test]
fn a_used_id_gives_its_output_only_for_the_same_standard_input() {
    let user = User::at("north");
    let job = "--id sum -n 1 --sites east cksum";
    user.run("seq 500000 >same; sed s/^499999/499990/ same >other; seq 499999 >shorter");
    user.run("seq 500001 >longer");
    let answer = user.run(&format!("cat same | gridspan mpirun {job}"));
    assert_eq!(answer, user.run("cksum <same"));
    for gateway in ["which still has the output", "which is gone"] {
        for input in ["other", "shorter", "longer", "/dev/null"] {
            user.fails(&format!("{job} <{input} >printed"), 2, "other standard input");
            assert_eq!(user.read("printed"), "", "{input}, with a gateway {gateway}");
        }
        assert_eq!(user.run(&format!("gridspan mpirun {job} <same")), answer);
        user.lab.event(r#"{ do = "kill", what = "site", site = "east" }"#);
    }
}

#[test]
fn a_second_command_with_the_same_id_adds_nothing_to_a_running_jobs_input() {
    let user = User::at("north");
    let (job, gate) = ("gridspan mpirun --id twice -n 1 cat", user.gate());
    let script = format!("(echo one; until [ -e {gate} ]; do sleep 0.05; done) | {job} >first");
    let mut first = user.lab.shell("north", &script).spawn().unwrap();
    wait_until("rank 0 has its first line", || user.read("first") == "one\n");
    user.run("printf 'one\\ntwo\\n' >longer; printf 'uno\\ntwo\\n' >other");
    user.fails("--id twice -n 1 cat <other", 2, "other standard input");
    let mut second = user.lab.shell("north", &format!("{job} <longer >second")).spawn().unwrap();
    wait_until("the second command has attached", || user.read("second").starts_with("one\n"));
    user.open_gate();
    assert_eq!([first.wait(), second.wait()].map(|it| it.unwrap().code()), [Some(0), Some(2)]);
    assert_eq!(user.run("gridspan logs twice"), "one\n");
}

#[test]
fn a_command_with_the_same_input_stands_in_for_one_that_has_died() {
    let user = User::at("north");
    let mut first = user.lab.shell("north", "exec gridspan mpirun --id on -n 1 cat >first");
    let mut first = first.stdin(std::process::Stdio::piped()).spawn().unwrap();
    std::io::Write::write_all(first.stdin.as_mut().unwrap(), b"1\n").unwrap();
    wait_until("rank 0 has its first line", || user.read("first") == "1\n");
    first.kill().unwrap();
    let _open = first.stdin.take();
    first.wait().unwrap();
    assert_eq!(user.run("seq 2 | timeout 120 gridspan mpirun --id on -n 1 cat"), "1\n2\n");
}

#[test]
fn nothing_that_went_wrong_at_the_edges_exits_with_0() {
    let user = User::at("north");
    user.fails("--id full -n 1 echo answer >/dev/full", 1, "could not be written here");
    assert_eq!(user.run("gridspan logs full"), "answer\n");
    user.fails("--id bad -n 1 sh -c 'echo why; exit 3'", 3, "exited with code 3");
    assert!(user.run("gridspan logs bad").starts_with("why\n"));
    let abort =
        "#include <mpi.h>\nint main(void) { MPI_Init(0, 0); MPI_Abort(MPI_COMM_WORLD, 0); }";
    fs::write(user.path("abort.c"), abort).unwrap();
    user.run("mpicc.openmpi -o abort abort.c");
    user.fails("-n 1 ./abort", 1, "called MPI_Abort with code 0");
    let window = "#include <mpi.h>\n_Alignas(16) int cells[2]; MPI_Win it; int main(void) { MPI_Init(0, 0); \
                  MPI_Win_create(cells + 1, 4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &it); MPI_Finalize(); }";
    fs::write(user.path("window.c"), window).unwrap();
    user.run("mpicc.mpich -o window window.c");
    user.fails("-n 2 ./window", 1, "misplaces a window");
}

#[test]
fn a_disk_that_has_room_again_at_the_end_costs_a_restart_with_a_shared_folder_too() {
    let user = User::with_small_disks("north");
    for end in ["true", "exit 3"] {
        user.run("echo shots >table");
        let fill = "[ $GRIDSPAN_RESTARTS != 0 ] || { cat /dev/zero >$TMPDIR/all; sleep 1; }";
        let rewrite = "sort table >$TMPDIR/sorted; rm -f $TMPDIR/all; mv $TMPDIR/sorted table";
        let end = format!("[ $GRIDSPAN_RESTARTS != 0 ] || {end}");
        user.mpirun(&format!("-n 1 sh -c '{fill}; {rewrite}; {end}'"));
        assert_eq!(user.read("table"), "shots\n");
    }
}
