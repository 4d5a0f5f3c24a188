//! Scripted faults. Each script runs under load, and then the whole record is judged.

mod caches;
mod disks;
mod links;
mod processes;
mod series;

use std::path::Path;

use anyhow::Result;
use gridspan_lab::Options;
use gridspan_model::planted::Bug;

use crate::{
    campaign::{self, Outcome, five_sites},
    trial::Trial,
};

type Script = fn(&Trial) -> Result<()>;

macro_rules! named {
    ($($family:ident::$name:ident,)*) => { &[$((stringify!($name), $family::$name)),*] };
}

const SCENARIOS: &[(&str, Script)] = named![
    processes::a_site_leader_is_killed_in_each_phase,
    processes::a_site_leader_is_frozen_in_each_phase_and_wakes_later,
    processes::the_scheduler_is_killed_in_each_phase,
    processes::the_scheduler_is_frozen_in_each_phase_and_wakes_later,
    processes::all_leaders_are_killed_in_each_phase,
    processes::all_leaders_are_frozen_in_each_phase_and_wake_later,
    processes::new_leaders_keep_what_the_nodes_have_computed,
    processes::nodes_die_pause_return_and_join,
    processes::a_lost_site_s_unsaved_work_is_redone_elsewhere,
    processes::results_are_fetched_with_any_site_gone_and_after_all_restart,
    processes::clocks_jump_both_ways,
    links::a_minority_refuses_in_two_way_and_one_way_partitions,
    links::all_refuse_in_a_three_way_partition_and_flapping_harms_nothing,
    links::an_unknown_outcome_is_retried_and_gives_one_job,
    links::a_site_with_one_link_left_is_not_partitioned,
    links::a_job_whose_survey_is_out_of_reach_waits_and_says_why,
    series::a_series_reuses_only_what_is_unchanged_whatever_is_lost,
    disks::empty_disks_return_in_mid_job,
    disks::old_disks_return_in_mid_job,
    disks::corrupt_disks_return_in_mid_job,
    disks::full_disks_lose_nothing,
    disks::nothing_is_done_while_a_majority_s_syncs_fail,
    disks::the_log_is_compacted_past_a_dead_replica,
    caches::caches_rot_vanish_and_come_back_old,
    caches::full_disks_empty_the_caches_and_change_no_answer,
];

pub fn names() -> impl Iterator<Item = &'static str> + Send {
    SCENARIOS.iter().map(|(name, _)| *name)
}

pub fn run(binary: &Path, name: &str) -> Outcome {
    run_in(five_sites(binary), name)
}

/// With daemons that have this bug, if they were built with the feature `planted`.
pub fn run_with(binary: &Path, name: &str, bug: Bug) -> Outcome {
    let mut options = five_sites(binary);
    options.environment.push(("GRIDSPAN_PLANT".into(), format!("{bug:?}")));
    run_in(options, name)
}

fn run_in(options: Options, name: &str) -> Outcome {
    let (_, script) = SCENARIOS.iter().find(|(known, _)| *known == name).expect("one of `names`");
    let disk_mib = name.starts_with("full_disks").then_some(disks::SMALL_DISK_MIB);
    campaign::trial(Options { disk_mib, in_memory: name.starts_with("caches"), ..options }, script)
}
