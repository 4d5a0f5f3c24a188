//! With `--no-shared-folder`, each rank has a copy of the folder. A job that loses a change never
//! exits with 0.

use std::fs;

use gridspan_lab::testing::wait_until;

use crate::{User, files::at_first};

const COPIED: &str = "--no-shared-folder --map-by site";

/// The checks share one lab.
#[test]
fn every_file_is_copied_and_every_change_comes_back() {
    let user = &User::at("north");
    a_rank_finds_the_users_files_also_after_a_restart(user);
    an_output_wins_over_an_earlier_jobs_whatever_dates_they_bear(user);
    links_holes_and_removals_come_back(user);
    two_ranks_that_change_one_file_fail_the_job_by_name_and_lose_no_byte(user);
    nothing_of_the_hosts_comes_back(user);
    a_folder_that_another_rank_has_removed_costs_no_file(user);
    a_private_folder_stays_private_when_it_is_moved(user);
    a_folder_of_python_modules_can_be_moved(user);
    stores_through_a_mapping_come_back_also_after_a_checkpoint(user);
    links_lead_into_the_users_folder_and_hard_links_do_not_part_unnoticed(user);
    no_checkpoint_holds_part_of_an_ended_ranks_changes(user);
}

/// Rank 0 calls for a checkpoint as rank 1's copy is being returned.
fn no_checkpoint_holds_part_of_an_ended_ranks_changes(user: &User) {
    user.run("mkdir parts; for n in $(seq 500); do echo old >parts/$n; done");
    let gate = format!("{}-ended", user.gate());
    let first = format!(
        "if [ $GRIDSPAN_RANK = 1 ]; then for part in parts/*; do echo new >$part; done; echo up; exit; fi
         until [ -e {gate} ]; do sleep .02; done; {}; exec sleep 600", user.lab.checkpoint()
    );
    let options = format!("{COPIED} -n 2 --sites east,west");
    let script = format!("[ $GRIDSPAN_RESTARTS != 0 ] || {{ {first}; }}");
    let mut job = user.start("ended", &format!("{options} sh -c '{script}'"));
    job.wait_for_lines(1);
    fs::write(gate, "").unwrap();
    wait_until("it is skipped", || user.read("ended.err").contains("is skipped"));
    job.kill_rank(0);
    job.expect_exit(0);
    assert_eq!(user.run("ls -A | grep -m3 gridspan-job || true"), "");
    assert_eq!(user.run("cat parts/*; rm -r parts"), "old\n".repeat(500));
}

fn links_lead_into_the_users_folder_and_hard_links_do_not_part_unnoticed(user: &User) {
    user.run("echo old >twin1; ln twin1 twin2");
    user.mpirun(&format!("{COPIED} -n 1 sh -c 'ln -s $PWD/twin1 absolute'"));
    assert_eq!(user.read("absolute"), "old\n");
    user.fails(&format!("{COPIED} -n 1 sh -c 'echo more >>absolute'"), 1, "several hard links");
}

/// Rank 0's changes are returned at its checkpoint, before rank 1 writes.
fn a_folder_that_another_rank_has_removed_costs_no_file(user: &User) {
    user.run("mkdir spare tables; for n in $(seq 40); do echo precious >tables/$n; done");
    let second = format!(
        "until [ -e {} ]; do sleep 0.05; done; echo new >spare/file
         for table in tables/*; do echo more >>$table; done",
        user.gate()
    );
    let script = format!(
        "[ $GRIDSPAN_RANK = 1 ] || rmdir spare; {}; [ $GRIDSPAN_RANK = 0 ] || {{ {second}; }}",
        user.lab.checkpoint()
    );
    let mut job = user.start(
        "spare",
        &format!(
            "{COPIED} -n 2 sh -c '{script}; until [ -e {} ]; do sleep 0.05; done'",
            user.gate()
        ),
    );
    wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
    user.open_gate();
    job.expect_exit(1);
    assert_eq!(user.run("cat tables/* spare/file"), "precious\nmore\n".repeat(40) + "new\n");
    user.run("rm -r spare* tables");
}

fn a_folder_of_python_modules_can_be_moved(user: &User) {
    user.run("mkdir -p modules/__pycache__; echo 1 | tee modules/a.py modules/__pycache__/a.pyc");
    user.mpirun(&format!("{COPIED} -n 1 mv modules old-modules"));
    assert_eq!(user.run("find *modules"), "old-modules\nold-modules/a.py\n");
}

fn a_private_folder_stays_private_when_it_is_moved(user: &User) {
    user.run("mkdir -m 700 private");
    user.mpirun(&format!("{COPIED} -n 1 mv private moved"));
    assert_eq!(user.run("stat -c %a moved"), "700\n");
}

fn stores_through_a_mapping_come_back_also_after_a_checkpoint(user: &User) {
    let gate = format!("{}-mapped", user.gate());
    let program = format!(
        "import ctypes, mmap, os, time
file = open('image', 'w+b'); file.truncate(3); image = mmap.mmap(file.fileno(), 0)
image[:] = b'one'; ctypes.CDLL(None).gridspan_checkpoint()
while not os.path.exists('{gate}'): time.sleep(0.05)
image[:] = b'two'"
    );
    fs::write(user.path("mapped.py"), program).unwrap();
    let options = format!("{COPIED} -n 1 --mpi mpich");
    let mut job = user.start("mapped", &format!("{options} /usr/bin/python3 mapped.py"));
    wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
    fs::write(gate, "").unwrap();
    job.expect_exit(0);
    assert_eq!(user.read("image"), "two");
}

fn a_rank_finds_the_users_files_also_after_a_restart(user: &User) {
    user.run("mkdir -p deep/er; echo unnamed >deep/er/table");
    for path in ["deep/er/table".into(), user.path("deep/er/table").display().to_string()] {
        let script = format!("{}; cat {path}", at_first(&format!("echo other >{path}")));
        assert_eq!(
            user.mpirun(&format!("{COPIED} -n 1 --sites east sh -c '{script}'")),
            ["unnamed"]
        );
    }
    user.mpirun(&format!("{COPIED} -n 1 --sites east sh -c 'echo more >>deep/er/table' >log 2>&1"));
    assert_eq!(user.read("deep/er/table"), "unnamed\nmore\n");
}

fn an_output_wins_over_an_earlier_jobs_whatever_dates_they_bear(user: &User) {
    for (stale, fresh) in [("now", "2001-01-01"), ("tomorrow", "now"), ("2001-01-01", "2001-01-01")]
    {
        user.run(&format!("mkdir -p out; echo stale >out/result; touch -d {stale} out/result"));
        let write = format!("{}; echo fresh >$0; touch -d {fresh} $0", at_first("echo half >$0"));
        user.mpirun(&format!(
            "{COPIED} -n 6 sh -c '[ $GRIDSPAN_RANK = 5 ] || exit 0; {write}' out/result"
        ));
        assert_eq!(user.read("out/result"), "fresh\n", "{stale} and {fresh}");
    }
}

fn links_holes_and_removals_come_back(user: &User) {
    let script = "mkdir 7; echo x >7/x; ln -s 7 latest; ln -s step9 dangling; mkfifo pipe
                  truncate -s 500M holes; echo end >>holes; rm -r deep out; echo file >out";
    user.mpirun(&format!("{COPIED} -n 1 --sites east sh -ec '{script}'"));
    let found = user
        .run("cat latest/x out; readlink dangling; tail -c 4 holes; rm holes out; [ ! -e deep ]");
    assert_eq!(found, "x\nfile\nstep9\nend\n");
}

fn two_ranks_that_change_one_file_fail_the_job_by_name_and_lose_no_byte(user: &User) {
    user.run("echo 1 >table");
    let append = "mkdir -p out; echo done >>out/log; echo done >>table; echo >out/$GRIDSPAN_RANK";
    user.fails(&format!("{COPIED} -n 2 --sites east sh -c '{append}'"), 1, ": out/log, table");
    assert_eq!(user.run("cat out/log* table* | grep -c done; cat out/0 out/1"), "4\n\n\n");
    user.fails(&format!("{COPIED} -n 1 touch ../above"), 1, "../above");
    // Scratch files lose nothing.
    user.mpirun(&format!("{COPIED} -n 4 sh -c 'echo >scratch; rm scratch'"));
}

fn nothing_of_the_hosts_comes_back(user: &User) {
    let folder = tempfile::tempdir_in("/tmp").unwrap();
    let (input, secret) = (folder.path().join("input"), folder.path().join("secret"));
    fs::write(&input, "sent\n").unwrap();
    fs::write(&secret, "the host's").unwrap();
    let script = format!("mkdir loot; cp $0 loot/copy; ln -s {} loot", secret.display());
    user.mpirun(&format!("{COPIED} -n 1 sh -c '{script}' {}", input.display()));
    assert_eq!(user.run("find loot -type f -exec cat {} +"), "sent\n");
}

#[test]
fn a_restart_keeps_a_ranks_changes_up_to_its_checkpoint_or_fails_the_job_by_name() {
    let user = User::at("north");
    let take = user.lab.checkpoint();
    let first = format!(
        "echo 1 >early; echo 1 >log; echo 1 >again; {take}; echo late >>log; exec sleep 600"
    );
    let script =
        format!("[ $GRIDSPAN_RESTARTS != 0 ] || {{ {first}; }}; echo 2 >>log; seq 2 >again");
    for site in ["east", "north"] {
        let mut job = user.start(site, &format!("{COPIED} -n 1 --sites {site} sh -c '{script}'"));
        wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
        job.kill_rank(0);
        job.expect_exit(0);
        assert_eq!(user.run("cat early log again; rm early log again"), "1\n1\n2\n1\n2\n");
    }
    // A restart does not make one rank's file another's.
    let first = format!("[ $GRIDSPAN_RANK = 1 ] || echo 0 >both; {take}; exec sleep 600");
    let script = format!(
        "[ $GRIDSPAN_RESTARTS != 0 ] || {{ {first}; }}; [ $GRIDSPAN_RANK = 0 ] || echo 1 >both"
    );
    let mut job = user.start("two", &format!("{COPIED} -n 2 sh -c '{script}'"));
    wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
    job.kill_rank(0);
    job.expect_exit(1);
    assert_eq!(user.run("cat both both.from-rank-1"), "0\n1\n");
}

#[test]
fn a_file_that_a_rank_has_moved_to_scratch_and_changed_outlasts_a_failure() {
    let user = User::at("north");
    user.run("echo shots >survey");
    let script = "mv survey $TMPDIR; gzip $TMPDIR/survey; exit 3";
    user.fails(&format!("{COPIED} -n 1 sh -c '{script}'"), 3, "survey");
    assert_eq!(user.read("survey"), "shots\n");
    let begun_anew = script.replace("exit", "echo header >survey; exit");
    user.fails(&format!("{COPIED} --id anew -n 1 sh -c '{begun_anew}'"), 3, "survey.before-anew");
    user.run("mv survey.before-anew survey");
    user.fails(&format!("{COPIED} -n 1 sh -c 'echo >$TMPDIR/note; mv survey used; exit 3'"), 3, "");
    assert_eq!(user.run("cat used; [ ! -e survey ]"), "shots\n");
}

/// Fresh disks give the same inodes to folders that are made in the same tick of the clock.
#[test]
fn hosts_whose_disks_are_alike_each_deliver_their_outputs() {
    let user = User::with_small_disks("north");
    for out in (0..10).map(|turn| format!("out{turn}")) {
        user.mpirun(&format!("{COPIED} -n 6 sh -c 'mkdir {out}; echo >{out}/$GRIDSPAN_RANK'"));
        assert_eq!(user.run(&format!("ls -A {out} | xargs")), "0 1 2 3 4 5\n");
    }
}

#[test]
fn a_cancel_returns_a_copys_files_from_a_full_disk() {
    let user = User::with_small_disks("north");
    let make = "seq 500000 >whole; ln whole same; echo end | dd of=sparse bs=1M seek=5 status=none";
    let script = format!("{make}; cat /dev/zero >$TMPDIR/all; echo filled; exec sleep 600");
    let mut job = user.start("full", &format!("{COPIED} -n 1 --sites east sh -c '{script}'"));
    wait_until("the disk is full", || job.output().contains("filled"));
    user.run("gridspan cancel full");
    job.expect_exit(1);
    user.run(&format!("mkdir own; cd own; {make}; for it in *; do cmp $it ../$it || exit; done"));
    assert!(user.read("full.err").contains("may be cut short"));
}

#[test]
fn a_log_that_grows_while_it_is_copied_is_not_taken_for_a_failed_disk() {
    let user = User::at("north");
    user.run(
        "mkdir work; cd work; seq 9 >log
         (for row in $(seq 30000); do [ -e ../over ] && break; echo $row >>log; sleep 0.01; done) &
         timeout 300 gridspan mpirun --id job -n 2 --no-shared-folder true 2>../said; echo $? >../over; wait",
    );
    let said = user.read("said");
    let has_ended = user.read("over") == "0\n" || said.contains("log has changed");
    assert!(has_ended && !said.contains("restart"), "{said}");
}
