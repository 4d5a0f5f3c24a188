//! Partitions, and what users are told on each side.

use std::thread;

use anyhow::{Result, ensure};
use gridspan_checkers::Answer;
use gridspan_lab::IoFault;
use gridspan_model::Role;
use gridspan_nemesis::{Fault, Phase};

use crate::{
    job::TestJob,
    pause,
    phase::{CHUNKS, HOME, WatchedJob},
    trial::Trial,
    wait_until,
};

/// Until then a majority that was confirmed before the partition may still let a proposal leave.
const DOUBT_S: f64 = 2.1;

/// The checker verifies that the refusals came in time, and that these jobs never appear.
fn expect_refusals(trial: &Trial, sites: &[&str]) -> Result<()> {
    pause(DOUBT_S);
    thread::scope(|scope| {
        let ask = |site: &str| {
            let answer = trial.user(site).submit(&trial.small_job(site)?)?;
            ensure!(answer == Answer::Refused, "{site} has no majority, and answered {answer:?}");
            Ok(())
        };
        let calls = Vec::from_iter(sites.iter().map(|site| scope.spawn(move || ask(site))));
        calls.into_iter().try_for_each(|call| call.join().unwrap())
    })
}

pub fn a_minority_refuses_in_two_way_and_one_way_partitions(trial: &Trial) -> Result<()> {
    let ways = [
        (Phase::Midway, ""),
        (Phase::Reduce, ", one_way = 'in'"),
        (Phase::Save, ", one_way = 'out'"),
    ];
    for (phase, way) in ways {
        let mut minority = Vec::new();
        let job = WatchedJob::inject_in(trial, phase, |leaders| {
            // The scheduler is on the wrong side, unless it is with the survey.
            let scheduler = leaders.scheduler.iter().map(|it| it.site.to_string());
            minority
                .extend(scheduler.filter(|site| site != HOME && site != "e").chain(["e".into()]));
            trial.inject(&format!("do = 'partition', sites = {minority:?}{way}")).map(drop)
        })?;
        expect_refusals(trial, &Vec::from_iter(minority.iter().map(String::as_str)))?;
        job.finish_at(HOME)?;
        trial.heal()?;
    }
    Ok(())
}

pub fn all_refuse_in_a_three_way_partition_and_flapping_harms_nothing(trial: &Trial) -> Result<()> {
    let job = WatchedJob::inject_in(trial, Phase::Save, |_| {
        trial.inject("do = 'partition', sites = ['a', 'b']")?;
        trial.inject("do = 'partition', sites = ['c', 'd']").map(drop)
    })?;
    expect_refusals(trial, &trial.sites())?;
    trial.heal()?;
    job.finish_at(HOME)?;
    let flap =
        |for_s| trial.inject(&format!("do = 'partition', sites = ['a', 'b'], for_s = {for_s}"));
    let job = WatchedJob::inject_in(trial, Phase::Midway, |_| flap(0.3).map(drop))?;
    for for_s in [0.2, 0.5, 1.0, 1.5, 2.0] {
        pause(0.5);
        flap(for_s)?;
        pause(for_s);
    }
    job.finish_at(HOME)
}

/// While no replica can sync its log, a majority can be confirmed and a proposal cannot commit.
fn stall_a_proposal(
    trial: &Trial,
    submit: impl FnOnce(&TestJob) -> Result<Answer> + Send,
) -> Result<()> {
    let (user, replicas) = (trial.user(HOME), trial.hosts(Role::Replica));
    let spec = trial.small_job(HOME)?;
    trial.fault_injection.start(&replicas, IoFault::HangSyncs, "/log", 0)?;
    trial.count(Fault::HangSyncs);
    let answer = submit(&spec)?;
    ensure!(trial.fault_injection.has_hit(&replicas), "nothing was proposed");
    let is_accepted = matches!(answer, Answer::Job { .. });
    ensure!(!is_accepted, "a job was accepted before any replica had synced it");
    trial.note(if answer == Answer::Unknown { "stalled: unknown" } else { "stalled: refused" });
    trial.inject("do = 'partition', sites = ['b', 'c'], for_s = 2")?;
    trial.fault_injection.stop(&replicas)?;
    user.submit_until_accepted(&spec)?;
    trial.user("e").submit_again(&spec, user)?;
    user.settle(&spec.id)?;
    trial.heal()
}

pub fn an_unknown_outcome_is_retried_and_gives_one_job(trial: &Trial) -> Result<()> {
    stall_a_proposal(trial, |spec| trial.user(HOME).submit(spec))?;
    stall_a_proposal(trial, |spec| trial.user(HOME).submit_but_die(spec, 4.0))
}

pub fn a_site_with_one_link_left_is_not_partitioned(trial: &Trial) -> Result<()> {
    let cut = |one, other| {
        trial.inject(&format!("do = 'link', between = ['{one}', '{other}'], mbit = 0"))
    };
    let job = WatchedJob::inject_in(trial, Phase::Midway, |_| {
        ["b", "c", "d"].into_iter().try_for_each(|other| cut(HOME, other).map(drop))
    })?;
    job.finish_at(HOME)?;
    let job = WatchedJob::submit(trial, Phase::Midway)?;
    job.open_gate()?;
    job.finish_at(HOME)?;
    ensure!(!job.ended_at("b").is_empty(), "no chunk was relayed to b");
    Ok(())
}

pub fn a_job_whose_survey_is_out_of_reach_waits_and_says_why(trial: &Trial) -> Result<()> {
    let away = ["do = 'partition', sites = ['a']", "do = 'kill', what = 'site', site = 'a'"];
    for keys in away {
        let job = WatchedJob::inject_in(trial, Phase::Midway, |_| trial.inject(keys).map(drop))?;
        let (user, id) = (trial.user("b"), &job.spec.id);
        wait_until("the status says why the job waits", || {
            let status = user.report(&["status", id])?;
            ensure!(status.is_null() || status["state"] == "running", "it has ended: {status}");
            Ok(status["waiting_for"].as_str().is_some_and(|why| why.contains("a is out of reach")))
        })?;
        user.wait(id, 2.0)?;
        let fetched = matches!(user.fetch(id)?, Answer::Fetched(_));
        ensure!(!fetched, "a result came from {} of {CHUNKS} chunks", job.ended().len());
        trial.heal()?;
        job.finish_at(HOME)?;
    }
    Ok(())
}
