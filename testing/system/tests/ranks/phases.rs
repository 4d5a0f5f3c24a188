//! Faults at the worst moments. Each moment is observed, and a fault that misses it fails the test.

use gridspan_lab::testing::wait_until;

use crate::{
    logs::RANKS,
    trial::{HEAVY_STEP, Trial},
};

/// Long enough that a busy machine is not taken for an outage.
const SILENT_LOSS: &str = "--outage-limit 5";
const KNOWN_DEATH: &str = "--outage-limit 600";

/// The one before the heavy step. A restart file is saved only once the next is begun.
const LAST_STEP: u64 = HEAVY_STEP - 1;

/// Returns once these ranks wait at that phase of the heavy step, with all that can be saved.
fn held(mpi: &str, way: &str, options: &str, phase: &str, first_rank: usize) -> Trial {
    let (mut trial, phase) = (Trial::prepare(mpi), format!("{HEAVY_STEP}-{phase}"));
    trial.logs.hold(&phase, first_rank..RANKS.end);
    trial.start(way, options);
    trial.wait_until_reached(0, &phase);
    trial.wait_until_saved(if way == "call" || first_rank > 0 { LAST_STEP } else { LAST_STEP - 1 });
    trial
}

/// Injects the fault when all ranks are in the collective, and part of its bytes have crossed the wide area.
fn inject_within(trial: &Trial, phase: &str, next: &str, inject: impl FnOnce()) {
    for pair in [r#""north", "east""#, r#""north", "west""#, r#""east", "west""#] {
        trial.lab.event(&format!(r#"{{ do = "link", between = [{pair}], mbit = 1 }}"#));
    }
    let crossed = || trial.lab.bytes().unwrap().iter().map(|link| link.bytes).sum::<u64>();
    trial.logs.release(&format!("{HEAVY_STEP}-{phase}"));
    let count = |note: &str, phase| trial.logs.count(0, &format!("{note} {HEAVY_STEP}-{phase}"));
    wait_until("all are in the call", || count("passed", phase) == RANKS.len());
    let before = crossed();
    wait_until("its bytes are crossing", || crossed() > before + 1_000_000);
    inject();
    assert!(count("reached", next) < RANKS.len(), "the {phase} was over before the fault");
}

#[track_caller]
fn expect_one_restart(mut trial: Trial, from: u64) {
    let run = trial.finish();
    let resumed: Vec<_> = run.incarnations.iter().map(|it| it.from_checkpoint).collect();
    assert_eq!(resumed, [0, from], "{}", trial.said());
}

#[test]
fn the_root_dies_in_mid_broadcast() {
    let trial = held("openmpi", "call", KNOWN_DEATH, "broadcast", 0);
    inject_within(&trial, "broadcast", "reduce", || {
        assert!(trial.logs.signal(0, 1, libc::SIGKILL))
    });
    trial.lab.event(r#"{ do = "heal" }"#);
    expect_one_restart(trial, LAST_STEP);
}

#[test]
fn the_rank_that_leads_a_site_dies_in_mid_reduce() {
    let trial = held("mpich", "each", KNOWN_DEATH, "reduce", 0);
    inject_within(&trial, "reduce", "rest", || assert!(trial.logs.signal(0, 2, libc::SIGKILL)));
    trial.lab.event(r#"{ do = "heal" }"#);
    expect_one_restart(trial, LAST_STEP - 1);
}

#[test]
fn the_gateway_that_leads_a_site_dies_in_mid_reduce() {
    let trial = held("openmpi", "on", KNOWN_DEATH, "reduce", 0);
    let kill = r#"{ do = "kill", what = "leader", site = "east" }"#;
    inject_within(&trial, "reduce", "rest", || assert_eq!(trial.lab.event(kill).len(), 1));
    trial.lab.event(r#"{ do = "heal" }"#);
    expect_one_restart(trial, LAST_STEP - 1);
}

#[test]
fn links_choked_in_mid_reduce_cost_only_time() {
    let mut trial = held("openmpi", "on", "", "reduce", 0);
    inject_within(&trial, "reduce", "rest", || {
        for _ in 0..5 {
            let crossed = || trial.lab.bytes_between("east", "north");
            let before = crossed();
            wait_until("more of it has crossed", || crossed() > before + 150_000);
            assert!(trial.lab.status().unwrap().scheduler.is_some(), "no scheduler answers");
        }
    });
    trial.lab.event(r#"{ do = "heal" }"#);
    assert_eq!(trial.finish().incarnations.len(), 1, "{}", trial.said());
}

/// Ranks 0 to 2 have written the heavy step's restart file, and ranks 3 to 5 have not.
fn half_written(mpi: &str, way: &str) -> Trial {
    let trial = held(mpi, way, SILENT_LOSS, "checkpoint", 3);
    // The call itself returns only once all have made it.
    let (note, phase) = if way == "call" { ("passed", "checkpoint") } else { ("reached", "pause") };
    let taken = || trial.logs.count(0, &format!("{note} {HEAVY_STEP}-{phase}"));
    wait_until("half have taken it", || taken() == 3);
    trial
}

#[test]
fn a_site_dies_while_half_the_ranks_have_written_a_checkpoint() {
    let trial = half_written("mpich", "call");
    trial.lab.event(r#"{ do = "kill", what = "site", site = "east" }"#);
    trial.logs.release(&format!("{HEAVY_STEP}-checkpoint"));
    expect_one_restart(trial, LAST_STEP);
}

#[test]
fn a_paused_site_wakes_and_cannot_complete_a_checkpoint_of_the_old_incarnation() {
    let mut trial = half_written("openmpi", "each");
    let broadcast = format!("{HEAVY_STEP}-broadcast");
    trial.logs.hold(&broadcast, RANKS);
    trial.lab.event(r#"{ do = "pause", what = "site", site = "east" }"#);
    trial.logs.release(&format!("{HEAVY_STEP}-checkpoint"));
    trial.wait_until_reached(1, &broadcast);
    assert_eq!(trial.logs.living(0), 2, "the paused ranks were gone before they woke");
    trial.lab.event(r#"{ do = "heal" }"#);
    wait_until("the old ranks are gone", || trial.logs.living(0) == 0);
    trial.lab.wait_until_whole().unwrap();
    trial.wait_until_saved(LAST_STEP);
    trial.logs.release(&broadcast);
    expect_one_restart(trial, LAST_STEP);
}

#[test]
fn the_site_that_wrote_the_last_checkpoint_dies_for_good() {
    let trial = held("openmpi", "on", SILENT_LOSS, "broadcast", 0);
    trial.lab.event(r#"{ do = "kill", what = "site", site = "north" }"#);
    trial.logs.release(&format!("{HEAVY_STEP}-broadcast"));
    expect_one_restart(trial, LAST_STEP - 1);
}

#[test]
fn the_scheduler_dies_as_the_job_halts_and_again_as_the_new_ranks_start() {
    let mut trial = held("mpich", "on", KNOWN_DEATH, "broadcast", 0);
    let kill = r#"{ do = "kill", what = "scheduler", for_s = 2 }"#;
    trial.logs.hold("0-start", RANKS);
    assert!(trial.logs.signal(0, 4, libc::SIGKILL));
    wait_until("it is halted", || trial.status()["incarnations"][0]["halted"].is_string());
    assert_eq!(trial.lab.event(kill).len(), 1);
    trial.lab.wait_until_whole().unwrap();
    let has_started =
        |incarnation| incarnation > 0 && trial.logs.all_reached(incarnation, "0-start");
    wait_until("the new ranks start", || has_started(trial.logs.latest()));
    assert_eq!(trial.lab.event(kill).len(), 1);
    assert_eq!(trial.logs.count(trial.logs.latest(), "resumed"), 0, "the restart was over");
    trial.logs.release("0-start");
    trial.logs.release(&format!("{HEAVY_STEP}-broadcast"));
    assert_eq!(trial.finish().incarnations.last().unwrap().from_checkpoint, LAST_STEP - 1);
}
