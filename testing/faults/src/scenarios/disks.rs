//! Disks that are lost, rolled back, damaged, full or failing while jobs run.

use std::{fs, os::unix::fs::MetadataExt, sync::atomic::Ordering::Relaxed, thread};

use anyhow::{Context, Result, ensure};
use gridspan_lab::IoFault;
use gridspan_model::{Peer, Role};
use gridspan_nemesis::{Fault, Phase};

use crate::{
    job::TestJob,
    pause,
    phase::{CELLS, CHUNKS, HOME, PHASES, WatchedJob},
    trial::Trial,
    wait_until,
};

pub const SMALL_DISK_MIB: u32 = 32;

fn return_in_each_phase(trial: &Trial, disk: &str) -> Result<()> {
    let victims = ["'scheduler'", "'leader', site = 'a'", "'nodes', site = 'b', fraction = 1"];
    for phase in PHASES {
        let job = WatchedJob::inject_in(trial, phase, |leaders| {
            victims.iter().try_for_each(|what| {
                let keys = format!("do = 'kill', what = {what}, for_s = 0.3, disk = '{disk}'");
                trial.inject_knowing(&keys, Some(leaders)).map(drop)
            })
        })?;
        // The next old disk is one from the middle of a job.
        trial.heal()?;
        trial.lab.snapshot()?;
        job.finish_at(HOME).with_context(|| format!("in {phase:?}"))?;
    }
    Ok(())
}

pub fn empty_disks_return_in_mid_job(trial: &Trial) -> Result<()> {
    return_in_each_phase(trial, "empty")
}

pub fn old_disks_return_in_mid_job(trial: &Trial) -> Result<()> {
    return_in_each_phase(trial, "old")
}

pub fn corrupt_disks_return_in_mid_job(trial: &Trial) -> Result<()> {
    return_in_each_phase(trial, "corrupt")
}

fn on_disks(trial: &Trial, hosts: &[Peer], script: &str) -> Result<()> {
    hosts.iter().try_for_each(|peer| {
        let host = trial.lab.options().host(peer.site, Some(peer.name))?;
        let mut shell = trial.lab.exec_on(peer.site, peer.name, "sh");
        shell.args(["-c", script]).arg(trial.lab.folder().small_disk(&host).join("ballast"));
        ensure!(shell.status()?.success(), "`{script}` failed on {peer}");
        Ok(())
    })
}

pub fn make_room(trial: &Trial, hosts: &[Peer]) -> Result<()> {
    on_disks(trial, hosts, r#"rm "$0""#)
}

pub fn fill(trial: &Trial, hosts: &[Peer]) -> Result<()> {
    hosts.iter().for_each(|host| trial.count(Fault::FullDisk(host.role)));
    on_disks(trial, hosts, r#"cat /dev/zero 2>&1 >>"$0" | grep -q 'No space left'"#)
}

pub fn full_disks_lose_nothing(trial: &Trial) -> Result<()> {
    trial.may_crash.store(true, Relaxed);
    let everywhere =
        [Role::Replica, Role::Gateway, Role::Node].map(|role| trial.hosts(role)).concat();
    let (site, replicas) = ("b".parse()?, trial.hosts(Role::Replica));
    let at_one_site = Vec::from_iter(everywhere.iter().copied().filter(|host| host.site == site));
    let empty = |hosts| make_room(trial, hosts);
    // There is room for half of the model, so the disks fill up in the broadcast.
    fill(trial, &at_one_site)?;
    on_disks(trial, &at_one_site, r#"truncate -s -3M "$0""#)?;
    let job = WatchedJob::submit(trial, Phase::Broadcast)?;
    wait_until("the job's model has met a full disk", || {
        let status = trial.user(HOME).report(&["status", &job.spec.id])?;
        Ok(status["waiting_for"].as_str().is_some_and(|why| why.contains("No space left")))
    })?;
    job.open_gate()?;
    job.finish_at(HOME).context("after one site's disks filled up in the broadcast")?;
    trial.heal()?;
    let job = WatchedJob::inject_in(trial, Phase::Midway, |_| fill(trial, &at_one_site))?;
    job.finish_at(HOME).context("with one site's disks full")?;
    empty(&at_one_site)?;
    trial.heal()?;
    for hosts in [&replicas, &everywhere] {
        let job = WatchedJob::submit(trial, Phase::Reduce)?;
        wait_until("some chunks are computed", || Ok(!job.ended().is_empty()))?;
        fill(trial, hosts)?;
        job.open_gate()?;
        pause(5.0);
        empty(hosts)?;
        job.finish_at(HOME).with_context(|| format!("after {} disks were full", hosts.len()))?;
        trial.heal()?;
    }
    Ok(())
}

pub fn nothing_is_done_while_a_majority_s_syncs_fail(trial: &Trial) -> Result<()> {
    trial.may_crash.store(true, Relaxed);
    let replicas = trial.hosts(Role::Replica);
    // A result of up to 32 KiB is saved in the log, and needs no majority of the stores.
    for (failing, files, cells) in
        [(3, "/blob_store", 3 * CELLS), (3, "/log", CELLS), (1, "/", CELLS)]
    {
        let job = WatchedJob::submit_sized(trial, Phase::Save, cells)?;
        let failing = &replicas[..failing];
        wait_until("most chunks are computed", || Ok(job.ended().len() >= CHUNKS * 3 / 4))?;
        trial.fault_injection.start(failing, IoFault::FailSyncs, files, 0)?;
        trial.count(Fault::FailSyncs);
        job.open_gate()?;
        wait_until("a sync has failed", || Ok(trial.fault_injection.has_hit(failing)))?;
        if failing.len() > 1 {
            trial.user(HOME).wait(&job.spec.id, 4.0)?;
            job.expect_running()?;
            trial.fault_injection.stop(failing)?;
        }
        job.finish_at(HOME).with_context(|| format!("after syncs of {files} failed"))?;
        trial.heal()?;
    }
    a_small_result_needs_only_the_logs(trial)
}

/// It is done on the logs' word, so it must outlast the only replicas whose stores have it.
fn a_small_result_needs_only_the_logs(trial: &Trial) -> Result<()> {
    trial.may_crash.store(true, Relaxed);
    let replicas = trial.hosts(Role::Replica);
    let (failing, sound) = replicas.split_at(3);
    let job = WatchedJob::submit(trial, Phase::Save)?;
    wait_until("most chunks are computed", || Ok(job.ended().len() >= CHUNKS * 3 / 4))?;
    trial.fault_injection.start(failing, IoFault::FailSyncs, "/blob_store", 0)?;
    trial.count(Fault::FailSyncs);
    job.open_gate()?;
    wait_until("a sync has failed", || Ok(trial.fault_injection.has_hit(failing)))?;
    job.finish_at(HOME).context("while a majority's stores cannot sync")?;
    for peer in sound {
        trial.inject(&format!("do = 'kill', what = 'replica', site = '{}'", peer.site))?;
    }
    trial.fault_injection.stop(failing)?;
    job.finish_at(HOME).context("without the replicas whose stores could sync")
}

pub fn the_log_is_compacted_past_a_dead_replica(trial: &Trial) -> Result<()> {
    const USERS: usize = 8;
    /// Two entries each, where the log is compacted after 128.
    const JOBS: usize = 25;
    let members = trial.lab.processes()?.into_iter().map(|process| process.member);
    let replica = members.filter(|it| it.peer.role == Role::Replica).min_by_key(|it| it.peer);
    let path = trial.lab.folder().data(&replica.context("there are replicas")?).join("log");
    // Holding the file keeps its number from being used again.
    let first = fs::File::open(&path)?;
    trial.inject("do = 'kill', what = 'replica', site = 'b'")?;
    let submit = || {
        (0..JOBS).try_for_each(|_| {
            let (spec, user) =
                (TestJob::new(&trial.new_id("tiny"), 1, None, 0.0), trial.user(HOME));
            user.prepare(&spec)?;
            user.submit_until_accepted(&spec).map(drop)
        })
    };
    thread::scope(|scope| {
        let users = Vec::from_iter((0..USERS).map(|_| scope.spawn(submit)));
        users.into_iter().try_for_each(|user| user.join().unwrap())
    })?;
    wait_until("the log is rewritten", || Ok(path.metadata()?.ino() != first.metadata()?.ino()))?;
    trial.heal()?;
    // Every answer from here on needs the replica that was sent a snapshot.
    trial.inject("do = 'kill', what = 'replica', site = 'a'")?;
    trial.inject("do = 'kill', what = 'replica', site = 'c'")?;
    let spec = trial.small_job(HOME)?;
    trial.user(HOME).submit_until_accepted(&spec)?;
    trial.user(HOME).settle(&spec.id)
}
