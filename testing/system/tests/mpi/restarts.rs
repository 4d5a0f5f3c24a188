//! Losses halt a job, and it restarts from its last checkpoint. The result is the same.

use std::{fs, path::Path, process::Command, thread, time::Duration};

use gridspan_lab::testing::wait_until;
use gridspan_model::Role;
use serde_json::Value;

use crate::{Running, SOURCES, User, signal};

const RANKS: u64 = 6;
const STEPS: u64 = 20;

/// Starts `steps.c`, and returns once it waits half way with that checkpoint saved.
fn half_way<'a>(user: &'a User, mpi: &str, way: &str, options: &str) -> Running<'a> {
    user.compile("mpicc", mpi, "steps.c", "steps");
    let program = format!("./steps {way} {STEPS} {0} {0}-end", user.gate());
    let job = user.start("steps", &format!("-n {RANKS} --map-by site {options} {program}"));
    wait_until("half is saved", || job.status()["mpi"]["checkpoint"] == STEPS / 2);
    job.wait_for_lines(RANKS as usize);
    job
}

/// Waits until all ranks have started again from half way, and demands that reason for it.
#[track_caller]
fn expect_restart(job: &Running, number: usize, reason: &str) {
    let started = |line: &&str| line.starts_with(&format!("start {number} "));
    wait_until("the job restarts", || {
        job.output().lines().filter(started).count() == RANKS as usize
    });
    let output = job.output();
    assert!(output.lines().filter(started).all(|line| line.ends_with("step 10")), "{output}");
    let status = job.status();
    let halted = status["mpi"]["incarnations"][number - 1]["halted"].as_str().unwrap();
    assert!(halted.contains(reason), "{halted}");
}

#[track_caller]
fn finish(mut job: Running, restarts: u32) {
    job.user.open_gate();
    fs::write(job.user.gate() + "-end", "").unwrap();
    job.expect_exit(0);
    assert_eq!(job.status()["mpi"]["restarts"], restarts, "{}", job.status());
    let mix = |sum: u64, step| {
        (0..RANKS).fold(0, |all: u64, rank| {
            all.wrapping_add(sum.wrapping_mul(rank + 3)).wrapping_add(step)
        })
    };
    let expected = format!("{}\n", (1..=STEPS).fold(1, mix));
    job.user.run("gridspan fetch steps --output fetched");
    for name in (0..RANKS).flat_map(|rank| [".", "fetched"].map(|it| format!("{it}/rank{rank}"))) {
        assert_eq!(job.user.read(&name), expected, "{name}");
    }
}

#[test]
fn a_killed_rank_node_or_gateway_costs_a_restart_each() {
    let user = User::at("north");
    let job = half_way(&user, "openmpi", "call", "--outage-limit 600");
    job.kill_rank(3);
    expect_restart(&job, 1, "rank 3 at east was killed");
    user.lab.event(r#"{ do = "kill", what = "nodes", site = "west", fraction = 0.5 }"#);
    expect_restart(&job, 2, "at west died");
    user.lab.event(r#"{ do = "kill", what = "leader", site = "north" }"#);
    expect_restart(&job, 3, "north/gateway");
    finish(job, 3);
}

#[test]
fn a_rank_behind_a_script_that_is_killed_or_paused_costs_a_restart() {
    let user = User::at("north");
    user.run(r#"printf '#!/bin/bash\n"$@"\nexit $?\n' >script; chmod +x script"#);
    let job = half_way(&user, "mpich", "call", "--outage-limit 3 ./script");
    let program = || {
        let name = |id: &i32| fs::read_to_string(format!("/proc/{id}/comm")).unwrap_or_default();
        let mut processes = job.processes("GRIDSPAN_RANK=3");
        processes.retain(|id| name(id) == "steps\n");
        processes[0]
    };
    signal(program(), libc::SIGKILL);
    expect_restart(&job, 1, "rank 3 at east was killed");
    signal(program(), libc::SIGSTOP);
    expect_restart(&job, 2, "rank 3 at east was paused");
    finish(job, 2);
    user.fails("-n 1 ./script sh -c 'exit 137'", 137, "exited with code 137");
}

/// Rank 3's copies of checkpoints now lie on a disk with no room for a file. Returns its host's name.
fn fail_next_checkpoint(job: &Running) -> String {
    let rank = job.rank(3);
    let parent = |id| procfs::process::Process::new(id).unwrap().stat().unwrap().ppid;
    let enter = format!("nsenter -t {} --all --preserve-credentials", parent(parent(rank)));
    let fill = format!(
        "own=$(tr '\\0' '\\n' </proc/{rank}/environ | sed -n 's/^GRIDSPAN_CHECKPOINT=//p') && \
         {enter} sh -c 'mount -t tmpfs -o nr_inodes=1 full \"${{0%/*/*}}\"/launcher-private-*/copies' \"$own\" \
         && {enter} uname -n"
    );
    let output = Command::new("sh").args(["-c", &fill]).output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap().trim().into()
}

#[test]
fn a_node_whose_disk_is_full_costs_one_restart() {
    let user = User::at("north");
    let job = half_way(&user, "mpich", "call", "--outage-limit 600");
    fail_next_checkpoint(&job);
    finish(job, 1);
}

#[test]
fn an_error_of_a_nodes_disk_costs_one_restart() {
    let user = User::at("north");
    let wait = format!("echo waiting; until [ -e {} ]; do sleep 0.05; done", user.gate());
    let script = format!("{wait}; echo 1 >$GRIDSPAN_CHECKPOINT/state; {}", user.lab.checkpoint());
    let mut job = user.start("bad", &format!("-n 1 sh -c '{script}'"));
    wait_until("it runs", || job.output().contains("waiting"));
    let process = |id| procfs::process::Process::new(id).ok();
    let ancestors = std::iter::successors(process(job.rank(0)), |it| process(it.stat().ok()?.ppid));
    // The sandbox's first process is a fork of the node.
    let node = ancestors
        .filter(|it| it.cmdline().is_ok_and(|it| it.get(1).is_some_and(|it| it == "node")))
        .last();
    let log = user.lab.shared().join("strace");
    let mut strace = Command::new("strace")
        .args(
            "-f -o /dev/null -e trace=copy_file_range -e inject=copy_file_range:error=EIO"
                .split(' '),
        )
        .args(["-p", &node.unwrap().pid.to_string()])
        .stderr(fs::File::create(&log).unwrap())
        .spawn()
        .unwrap();
    wait_until("it is attached", || fs::read_to_string(&log).unwrap().contains("attached"));
    user.open_gate();
    job.expect_exit(0);
    strace.kill().unwrap();
    strace.wait().unwrap();
    assert_eq!(job.status()["mpi"]["restarts"], 1);
}

#[test]
fn a_rank_that_fails_on_a_full_disk_costs_one_restart() {
    let user = User::with_small_disks("north");
    let script = "[ $GRIDSPAN_RESTARTS$GRIDSPAN_RANK != 03 ] || exec cat /dev/zero >$TMPDIR/all";
    let mut job = user.start("full", &format!("-n {RANKS} sh -c '{script}'"));
    job.expect_exit(0);
    assert_eq!(job.status()["mpi"]["restarts"], 1);
    assert!(
        user.read("full.err").contains("rank 3 at east exited with code 1, and its disk is full")
    );
}

#[test]
fn a_node_whose_disk_is_full_serves_its_inputs_and_returns_only_when_it_has_room() {
    let user = User::with_small_disks("north");
    let job = half_way(&user, "mpich", "call", "--outage-limit 600");
    let name = fail_next_checkpoint(&job);
    let host = user.lab.options().all_hosts().find(|host| host.hostname() == name).unwrap();
    let on_disk = |script: &str| {
        let mut shell = user.lab.exec_on(host.site, host.name, "sh");
        shell.args(["-c", script]).arg(user.lab.folder().small_disk(&host).join("ballast"));
        assert!(shell.status().unwrap().success(), "{script}");
    };
    let nodes = || {
        let status: Value = serde_json::from_str(&user.run("gridspan status --json")).unwrap();
        status["sites"].as_array().unwrap().iter().flat_map(|it| it["nodes"].as_u64()).sum::<u64>()
    };
    finish(job, 1);
    on_disk(r#"cat /dev/zero 2>&1 >>"$0" | grep -q 'No space left'"#);

    fs::write(user.lab.folder().host_export(&host).join("part-1"), "a").unwrap();
    fs::write(user.lab.dir(host.site).join("part-2"), "b").unwrap();
    user.run(
        "timeout 100 gridspan run -i 'east:part-*' --split file --reduce concat -o both -- cat",
    );
    assert_eq!(user.read("both").len(), 2);
    // Past the least time for which a node takes no work.
    let sessions_ended = || {
        let logs = fs::read_dir(user.lab.folder().logs()).unwrap();
        let logs = logs.map(|it| fs::read_to_string(it.unwrap().path()).unwrap());
        logs.map(|it| it.matches("the session ended").count()).sum::<usize>()
    };
    let before = sessions_ended();
    thread::sleep(Duration::from_secs(65));
    assert_eq!(nodes(), RANKS - 1);
    // A node whose sessions end over and over, about 170 times by now, is seen only by chance.
    assert!(sessions_ended() - before < 30);
    on_disk(r#"rm "$0""#);
    wait_until("the node is back", || nodes() == RANKS);
}

#[test]
fn a_job_within_one_site_notices_its_gateways_death_and_restarts_only_so_often() {
    let user = User::at("north");
    let options = "-n 2 --sites east --outage-limit 600 --max-restarts 1";
    let mut job = user.start("brief", &format!("{options} sh -c 'echo up; exec sleep 600'"));
    job.wait_for_lines(2);
    user.lab.event(r#"{ do = "kill", what = "leader", site = "east" }"#);
    job.wait_for_lines(4);
    job.kill_rank(0);
    job.expect_exit(1);
    assert!(user.read("brief.err").contains("--max-restarts 1 allows no more"));
}

#[test]
fn ranks_that_are_cut_off_stop_by_themselves_and_the_rest_share_nodes() {
    let user = User::at("east");
    let job = half_way(&user, "mpich", "each", "--checkpoint-each 'state*' --outage-limit 3");
    user.lab.event(r#"{ do = "partition", sites = ["north"] }"#);
    expect_restart(&job, 1, "north was out of reach");
    wait_until("the old ranks are gone", || job.processes("GRIDSPAN_RESTARTS=0").is_empty());
    finish(job, 1);
}

#[test]
fn a_paused_rank_or_node_is_given_up_and_cannot_come_back() {
    let user = User::at("north");
    let job = half_way(&user, "openmpi", "on", "--checkpoint-on 'state*' --outage-limit 3");
    signal(job.rank(4), libc::SIGSTOP);
    expect_restart(&job, 1, "rank 4 at west was paused");
    user.lab.event(r#"{ do = "pause", what = "nodes", site = "north", fraction = 1.0 }"#);
    expect_restart(&job, 2, "at north was silent");
    user.lab.event(r#"{ do = "heal" }"#);
    wait_until("the old ranks are gone", || job.processes("GRIDSPAN_RESTARTS=1").is_empty());
    finish(job, 2);
}

#[test]
fn a_cut_link_a_new_scheduler_and_a_short_outage_cost_only_time() {
    let user = User::at("north");
    let job = half_way(&user, "mpich", "call", "");
    user.lab.event(r#"{ do = "kill", what = "scheduler" }"#);
    user.lab.event(r#"{ do = "heal" }"#);
    user.lab.wait_until_whole().unwrap();
    user.lab.event(r#"{ do = "partition", sites = ["west"] }"#);
    user.open_gate();
    thread::sleep(Duration::from_secs(8));
    user.lab.event(r#"{ do = "heal" }"#);
    user.lab.event(r#"{ do = "link", between = ["north", "east"], mbit = 0 }"#);
    finish(job, 0);
}

fn large_files_under(folder: &Path) -> usize {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let count = |entry: fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => large_files_under(&entry.path()),
        found => usize::from(found.is_ok_and(|file| file.len() >= 2 << 20)),
    };
    entries.map(count).sum()
}

#[test]
fn unchanged_files_are_sent_once_and_removed_in_the_end() {
    let user = User::at("north");
    let sent = || user.received_at(&["north", "east", "west"]);
    let in_blob_stores = || {
        let processes = user.lab.processes().unwrap();
        let replicas = processes.iter().filter(|it| it.member.peer.role == Role::Replica);
        replicas.map(|it| large_files_under(&user.lab.folder().data(&it.member))).sum::<usize>()
    };
    user.compile("mpicc", "openmpi", "steps.c", "steps");
    let end = user.lab.shared().join("end");
    let program = format!("./steps call {STEPS} {} {}", user.gate(), end.display());
    let mut job = user.start("steps", &format!("-n {RANKS} -x TABLE=1 {program}"));
    wait_until("every replica has every table", || in_blob_stores() == 3 * RANKS as usize);
    wait_until("half is saved", || job.status()["mpi"]["checkpoint"] == STEPS / 2);

    let before = sent();
    user.open_gate();
    wait_until("all is saved", || job.status()["mpi"]["checkpoint"] == STEPS);
    let (bytes, tables) = (sent() - before, RANKS * (2 << 20));
    assert!(bytes < tables, "the second half sent {bytes} bytes");
    fs::write(end, "").unwrap();
    job.expect_exit(0);
    wait_until("the checkpoints are removed", || in_blob_stores() == 0);
}

#[test]
fn a_program_that_asks_to_be_run_again_loses_and_repeats_nothing_when_a_rank_is_killed() {
    let user = User::at("east");
    user.run(&format!("cp {SOURCES}/legs.py ."));
    let options = "--rerun-on 85 --max-restarts 1 -n 3 --map-by round-robin";
    user.run(&format!("timeout 300 gridspan mpirun {options} /usr/bin/python3 legs.py >rows"));
    assert_eq!(user.run("xargs <rows"), "1 2 3 4 5 6 7 8 9\n");
    let tables = user.run("for table in table.?; do zcat <$table | xargs; done");
    assert_eq!(tables, "3 6 9 12 15 18 21 24 27\n".repeat(3));
    let one_fails = "sh -c 'exit $((GRIDSPAN_RANK == 2 ? 3 : 85))'";
    user.fails(&format!("{options} {one_fails}"), 3, "rank 2 at west exited with code 3");
}
