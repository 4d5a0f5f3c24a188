//! What becomes of the ranks' changes to their folder when disks fill and jobs end badly.

use std::{fs, thread, time::Duration};

use gridspan_lab::testing::{site, wait_until};

use crate::User;

/// The checks share one lab, whose hosts have disks of 128 MiB.
#[test]
fn changes_outlast_a_cancelled_job_a_last_restart_and_a_full_disk() {
    let user = &User::with_small_disks("north");
    scratch_files_stay_in_their_site_and_go_back_to_the_disk(user);
    a_cancelled_job_keeps_even_what_it_has_not_closed(user);
    a_job_that_cannot_restart_leaves_its_checkpoint(user);
    ranks_have_the_users_umask(user);
    a_folder_may_hold_the_nodes_own_data(user);
    user.run("echo a >first; ln first second");
    user.fails("-n 1 sh -c 'echo more >>first'", 2, "several hard links");
    a_full_disk_costs_a_restart(user);
    so_it_does_without_a_shared_folder(user);
}

fn ranks_have_the_users_umask(user: &User) {
    for (mask, options, modes) in [("077", "", "700 600"), ("002", "--no-shared-folder", "775 664")]
    {
        let job = format!(
            "timeout 300 gridspan mpirun {options} -n 1 sh -c 'mkdir made; echo >made/file'"
        );
        let script = format!(
            "mkdir {mask}; cd {mask}; umask {mask}; {job} && stat -c %a made made/file | xargs"
        );
        assert_eq!(user.run(&script).trim(), modes);
    }
}

fn so_it_does_without_a_shared_folder(user: &User) {
    let script = "[ $GRIDSPAN_RESTARTS = 1 ] || cat /dev/zero >$TMPDIR/all 2>&-
                  seq 100000 >table.new 2>&-; mv table.new table";
    let job = format!(
        "timeout 300 gridspan mpirun --no-shared-folder -n 1 --sites west sh -c '{script}'"
    );
    let rows =
        user.run(&format!("mkdir copied; cd copied; echo old >table; {job} && wc -l <table"));
    assert_eq!(rows, "100000\n");
}

fn scratch_files_stay_in_their_site_and_go_back_to_the_disk(user: &User) {
    let left =
        || ["north", "east"].map(|to| user.lab.bytes_between("west", to)).iter().sum::<u64>();
    let before = left();
    let each =
        "head -c 8000000 /dev/urandom >scratch; wc -c <scratch; cksum scratch >sum; rm scratch";
    let script =
        format!("[ $GRIDSPAN_SITE = west ] || exit 0; for i in $(seq 20); do {each}; done");
    let options = "-n 2 --sites north,west --map-by round-robin --max-restarts 0";
    assert_eq!(user.mpirun(&format!("{options} sh -ec '{script}'")), ["8000000"; 20]);
    assert!(left() - before < 8_000_000, "{}", left() - before);
}

fn a_cancelled_job_keeps_even_what_it_has_not_closed(user: &User) {
    let script = r#"exec 3>open$GRIDSPAN_RANK; printf "\0" >&3; echo up; exec sleep 600"#;
    let mut job = user.start("cancelled", &format!("-n 3 --map-by round-robin sh -c '{script}'"));
    job.wait_for_lines(3);
    assert_eq!(user.run("gridspan cancel cancelled"), "job cancelled is cancelled\n");
    job.expect_exit(1);
    assert_eq!(user.run("cat open0 open1 open2"), "\0\0\0");
}

#[test]
fn a_job_that_an_operator_cancels_keeps_its_files_and_says_who_did_it() {
    let user = User::at("north");
    let script = r#"exec 3>open$GRIDSPAN_RANK; printf "\0" >&3; echo up; exec sleep 600"#;
    let mut job = user.start("stopped", &format!("-n 3 --map-by round-robin sh -c '{script}'"));
    job.wait_for_lines(3);
    let host = user.lab.options().host(site("north"), "gateway0".parse().ok()).unwrap();
    let operate = |words: &[&str]| {
        let mut command = user.lab.exec_on(host.site, host.name, crate::BINARY);
        command.args(words).arg("--home").arg(user.lab.folder().home(&host));
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let queue: serde_json::Value =
        serde_json::from_str(&operate(&["queue", "list", "--json"])).unwrap();
    let owner = queue["jobs"][0]["user"].as_str().unwrap();
    assert!(operate(&["queue", "cancel", owner, "stopped"]).starts_with("Cancelled 1 "));
    job.expect_exit(1);
    assert_eq!(user.run("cat open0 open1 open2"), "\0\0\0");
    assert!(user.run("gridspan logs stopped").contains("by the operator of north/gateway"));

    // So does one whose owner is revoked.
    let script = r#"echo more >>log; printf "\0" >result; echo up; exec sleep 600"#;
    user.run("echo first >log");
    let mut job = user.start("revoked", &format!("-n 1 --sites east sh -c '{script}'"));
    job.wait_for_lines(1);
    let member = format!("north/user/{}", owner.rsplit('/').next().unwrap());
    operate(&["revoke", &member]);
    wait_until("the job has ended", || !operate(&["queue", "list"]).contains("revoked"));
    let _ = (job.command.kill(), job.command.wait());
    let invitation = operate(&["invite", "--existing", &member]);
    let fetch =
        "gridspan fetch revoked --output fetched; cat fetched/result; cat fetched/log* | tail -1";
    let join = format!("export GRIDSPAN_HOME=$PWD/anew; gridspan join {} >&2", invitation.trim());
    assert_eq!(user.run(&format!("{join}; {fetch}")), "\0more\n");
}

#[test]
fn a_cancel_waits_for_a_site_that_is_away_and_then_saves_its_files() {
    let user = User::at("north");
    let script = r#"printf "\0" >$GRIDSPAN_SITE; echo up; exec sleep 600"#;
    let options = "-n 2 --sites north,east --map-by round-robin --outage-limit 600";
    let mut job = user.start("away", &format!("{options} sh -c '{script}'"));
    job.wait_for_lines(2);
    let near = format!("/proc/{}", job.rank(0));
    user.lab.event(r#"{ do = "partition", sites = ["east"] }"#);
    wait_until("it is known", || job.status()["waiting_for"] == "east is out of reach");
    let mut cancel = user.lab.shell("north", "gridspan cancel away").spawn().unwrap();
    wait_until("the rank at north is gone", || !fs::exists(&near).unwrap());
    // Longer than the change of a site's leader takes, which is waited for anyway.
    thread::sleep(Duration::from_secs(7));
    user.lab.event(r#"{ do = "heal" }"#);
    assert!(cancel.wait().unwrap().success());
    job.expect_exit(1);
    assert_eq!(["north", "east"].map(|name| user.read(name)), ["\0"; 2]);
}

#[test]
fn a_cancel_saves_the_files_of_the_sites_in_reach_if_another_stays_away() {
    let user = User::at("north");
    user.run("echo shots >survey");
    let script = r#"printf "\0" >$GRIDSPAN_SITE; [ $GRIDSPAN_SITE != east ] || rm survey
        : >ready.$GRIDSPAN_RANK; until [ $(ls ready.* | wc -l) = 3 ]; do sleep .05; done
        echo up; exec sleep 600"#;
    let options = "-n 3 --sites north,east,west --map-by round-robin --outage-limit 15";
    let mut job = user.start("away", &format!("{options} sh -c '{script}'"));
    job.wait_for_lines(3);
    user.lab.event(r#"{ do = "partition", sites = ["east"] }"#);
    user.run("gridspan cancel away");
    job.expect_exit(1);
    assert_eq!(["north", "west", "survey"].map(|name| user.read(name)), ["\0", "\0", "shots\n"]);
    let said = user.read("away.err");
    assert!(!user.path("east").exists() && said.contains("ranks at east wrote"), "{said}");
    user.lab.event(r#"{ do = "heal" }"#);
    wait_for_files(&user, "away", "east");
    assert_eq!(user.read("east"), "\0");
    // They are delivered once.
    assert_eq!(user.run("rm east; gridspan wait away; ls -A | grep -e east -e gridspan; true"), "");
}

/// Until `gridspan wait` has brought this file of a site that has come back.
fn wait_for_files(user: &User, id: &str, path: &str) {
    wait_until(path, || {
        user.run(&format!("gridspan wait {id} 2>&1; true"));
        user.path(path).exists()
    });
}

/// East has rank 0, and so the folder's log. It is frozen, with its nodes, for longer than they wait.
#[test]
fn a_cancel_drops_no_file_if_the_site_of_rank_0_stays_away() {
    let user = User::at("north");
    let script = r#"mkdir -p out; exec 3>out/$GRIDSPAN_SITE; printf "\0" >&3
        printf $GRIDSPAN_RANK | dd of=both bs=1 seek=$GRIDSPAN_RANK conv=notrunc status=none
        echo up; while :; do printf "\0" >&3; sleep .1; done"#;
    let options = "-n 2 --sites east,north --map-by round-robin --outage-limit 15";
    let mut job = user.start("away", &format!("{options} sh -c '{script}'"));
    job.wait_for_lines(2);
    user.lab.event(r#"{ do = "pause", what = "site", site = "east", for_s = 3600 }"#);
    user.run("gridspan cancel away");
    job.expect_exit(1);
    assert!(user.read("out/north").starts_with('\0') && !user.path("out/east").exists());
    assert_eq!(user.read("left-by-job-away-at-north/both.partial").as_bytes()[1], b'1');
    user.lab.event(r#"{ do = "heal" }"#);
    wait_for_files(&user, "away", "out/east");
    assert!(user.read("out/east").starts_with('\0'));
    let first = "cat both left-by-job-away-at-east/both* 2>/dev/null | head -c 1";
    assert_eq!(user.run(first), "0");
}

#[test]
fn a_cancel_keeps_what_was_written_since_the_checkpoint_apart_from_it() {
    let user = User::at("north");
    let take = user.lab.checkpoint();
    let script = format!(
        r#"printf "early\0" | tee state.$GRIDSPAN_SITE >frame.$GRIDSPAN_SITE; {take}
        printf "late\0" >>state.$GRIDSPAN_SITE; echo up; exec sleep 600"#
    );
    let options = "-n 2 --sites north,east --map-by round-robin --outage-limit 15";
    let mut job = user.start("away", &format!("{options} bash -c '{script}'"));
    job.wait_for_lines(2);
    wait_until("it is saved", || job.status()["mpi"]["checkpoint"] == 1);
    user.lab.event(r#"{ do = "partition", sites = ["east"] }"#);
    user.run("gridspan cancel away");
    job.expect_exit(1);
    assert_eq!(user.run("cat state.north state.east"), "early\0early\0");
    assert_eq!(user.read("left-by-job-away-at-north/state.north"), "early\0late\0");
    user.lab.event(r#"{ do = "heal" }"#);
    wait_for_files(&user, "away", "left-by-job-away-at-east/state.east");
    for folder in [".", "fetched"] {
        user.run(&format!("gridspan fetch away --output {folder} 2>&1; true"));
        let apart = user.run(&format!("cd {folder}; cat state.east left-by-job-*/*"));
        assert_eq!(apart, "early\0early\0late\0early\0late\0");
    }
}

/// The user's folder is in no export, so only their command could give the start of `log`. That is
/// too long to have come whole with a stray read.
#[test]
fn a_cancelled_job_saves_what_it_can_without_the_users_machine() {
    let user = User::at("north");
    let (hidden, up) = (user.lab.shared().display().to_string(), user.path("up"));
    let rank = r#"echo more >>log; printf "\0" >result; echo up; exec sleep 600"#;
    fs::write(user.path("rank"), rank).unwrap();
    let script = format!(
        "mount -t tmpfs mine {hidden} && cp rank {hidden} && cd {hidden} && seq 3000000 >log
         gridspan mpirun --id alone -n 1 --sites east sh rank >{up} &
         until [ -s {up} ]; do sleep .05; done; kill -9 $!",
        up = up.display()
    );
    user.run(&format!("timeout 300 unshare -rm sh -c '{script}'"));
    user.run("timeout 300 gridspan cancel alone");
    let fetch = "gridspan fetch alone --output fetched; cat fetched/result fetched/log.from-alone";
    assert_eq!(user.run(fetch), "\0more\n");
}

fn a_job_that_cannot_restart_leaves_its_checkpoint(user: &User) {
    let wait = format!("until [ -e {} ]; do sleep 0.05; done", user.gate());
    let take = user.lab.checkpoint();
    let script = format!(
        r#"printf "early\0" >state; : >done; {take}; printf "\0" >>state; {wait}; kill -9 $$"#
    );
    let options = "-n 1 --sites west --max-restarts 0";
    let mut job = user.start("lost", &format!("{options} bash -c '{script}'"));
    wait_until("it is saved", || job.status()["mpi"]["checkpoint"] == 1);
    user.open_gate();
    job.expect_exit(1);
    assert_eq!(user.read("state"), "early\0");
    assert!(user.read("lost.err").contains("those of checkpoint 1"));

    // A checkpoint has none of the bytes that these two files began with.
    user.run(&format!("rm {} done; echo earlier | tee run.log input", user.gate()));
    let script =
        format!("echo later >>run.log; mv input used; echo 1 >frame; {take}; {wait}; kill -9 $$");
    let mut job = user.start("appended", &format!("{options} bash -c '{script}'"));
    wait_until("it is saved", || job.status()["mpi"]["checkpoint"] == 1);
    user.open_gate();
    job.expect_exit(1);
    assert_eq!(user.run("cat frame input; cat run.log* | sort -u"), "1\nearlier\nearlier\nlater\n");
}

/// As a home folder does, on a cluster whose nodes are started from it.
fn a_folder_may_hold_the_nodes_own_data(user: &User) {
    let host = user.lab.options().all_hosts().next().unwrap();
    let disk = user.lab.folder().small_disk(&host);
    let above = disk.ancestors().find(|it| user.path("").starts_with(it)).unwrap();
    let script = "echo $GRIDSPAN_RANK >$TMPDIR/own; cat $TMPDIR/own >>all";
    let line =
        format!("cd {}; timeout 120 gridspan mpirun -n 6 sh -ec '{script}'", above.display());
    assert_eq!(user.run(&format!("{line} && sort all | xargs")), "0 1 2 3 4 5\n");
}

/// The program would carry on after an error, with less of its file.
fn a_full_disk_costs_a_restart(user: &User) {
    let script = "[ $GRIDSPAN_RESTARTS = 1 ] || cat /dev/zero >$TMPDIR/all 2>&-
                  head -c 2000000 /dev/zero >image; echo $GRIDSPAN_RESTARTS >>image";
    user.mpirun(&format!("-n 1 --sites east sh -c '{script}'"));
    assert!(user.read("image") == "\0".repeat(2_000_000) + "1\n");
}

#[test]
fn a_last_checkpoints_update_is_made_in_the_file() {
    let user = User::at("north");
    user.run("head -c 3M /dev/urandom | tee image >before; cp image wanted");
    let update = "printf update | dd of=$0 bs=1 seek=5000 conv=notrunc; truncate -s 2M $0; truncate -s +9 $0";
    fs::write(user.path("update"), update.replace("$0", "$1")).unwrap();
    user.run("sh update wanted 2>&1");
    let script = format!("sh update image; {}; exec sleep 600", user.lab.checkpoint());
    let mut job =
        user.start("job", &format!("-n 1 --sites east --max-restarts 0 sh -c '{script}'"));
    wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
    job.kill_rank(0);
    job.expect_exit(1);
    user.run("cmp image wanted && cmp image.before-job before");
}

#[test]
fn a_last_checkpoint_cuts_a_file_and_adds_to_a_log_that_is_followed() {
    let user = User::at("north");
    user.run("echo first | tee log short >long");
    let change = "truncate -s 2 short; truncate -s 9 long; echo second >>log";
    let script = format!("{change}; {}; exec sleep 600", user.lab.checkpoint());
    let mut job =
        user.start("job", &format!("-n 1 --sites east --max-restarts 0 sh -c '{script}'"));
    wait_until("a checkpoint is saved", || job.status()["mpi"]["checkpoint"] == 1);
    wait_until("the log is followed", || user.read("log") == "first\nsecond\n");
    job.kill_rank(0);
    job.expect_exit(1);
    let found = ["short", "long", "log", "log.before-job"].map(|name| user.read(name));
    assert_eq!(found, ["fi", "first\n\0\0\0", "first\nsecond\n", "first\n"]);
}

#[test]
fn a_cancel_keeps_no_original_of_a_file_whose_successor_came_from_scratch() {
    let user = User::at("north");
    user.run("echo 8 >counter");
    let script = "tr 8 9 <counter >$TMPDIR/new; mv $TMPDIR/new counter; echo up; exec sleep 600";
    let mut job = user.start("job", &format!("-n 1 sh -c '{script}'"));
    job.wait_for_lines(1);
    user.run("gridspan cancel job");
    job.expect_exit(1);
    assert_eq!(user.run("cat counter*"), "9\n");
}
