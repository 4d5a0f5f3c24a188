//! The short form of the fault suite. `make chaos` runs the long one.

use gridspan_faults::{random, scenarios};

const BINARY: &str = env!("GRIDSPAN_PROGRAM");

macro_rules! scenarios {
    ($($name:ident,)*) => {$(
        #[test]
        fn $name() {
            scenarios::run(BINARY.as_ref(), stringify!($name)).1.unwrap();
        }
    )*};
}

scenarios![
    all_leaders_are_frozen_in_each_phase_and_wake_later,
    new_leaders_keep_what_the_nodes_have_computed,
    all_refuse_in_a_three_way_partition_and_flapping_harms_nothing,
    a_job_whose_survey_is_out_of_reach_waits_and_says_why,
    old_disks_return_in_mid_job,
    nothing_is_done_while_a_majority_s_syncs_fail,
    caches_rot_vanish_and_come_back_old,
    a_series_reuses_only_what_is_unchanged_whatever_is_lost,
];

#[test]
fn a_random_schedule_keeps_the_promises() {
    random::run(BINARY.as_ref(), 0).1.unwrap();
}

#[cfg(feature = "planted")]
#[test]
fn a_planted_cache_that_trusts_stamps_is_caught() {
    let bug = gridspan_model::planted::Bug::StaleCache;
    let (_, outcome) =
        scenarios::run_with(BINARY.as_ref(), "caches_rot_vanish_and_come_back_old", bug);
    let breaches = format!("{:#}", outcome.unwrap_err());
    assert!(breaches.contains("cells are wrong"), "{breaches}");
}

#[cfg(feature = "planted")]
#[test]
fn a_planted_reuse_of_stale_blocks_is_caught() {
    let bug = gridspan_model::planted::Bug::StaleBlockReused;
    let scenario = "a_series_reuses_only_what_is_unchanged_whatever_is_lost";
    let (_, outcome) = scenarios::run_with(BINARY.as_ref(), scenario, bug);
    let breaches = format!("{:#}", outcome.unwrap_err());
    assert!(breaches.contains("cells are wrong"), "{breaches}");
}
