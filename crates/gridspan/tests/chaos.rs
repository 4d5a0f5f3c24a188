//! The short form of the fault suite. `make chaos` runs the long one.

use gridspan_chaos::{random, scenarios};

const BINARY: &str = env!("CARGO_BIN_EXE_gridspan");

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
];

#[test]
fn a_random_schedule_keeps_the_promises() {
    random::run(BINARY.as_ref(), 0).1.unwrap();
}
