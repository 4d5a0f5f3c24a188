//! One survey run again, in virtual time: what warming, staging and a small cache gain.

use std::path::Path;

use gridspan_model::{Priority, workload::Workload};
use gridspan_simulator::{Caching, Night, Trace, load_workload};

fn last_run(file: &str, runs: u32, caching: Caching) -> Night {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(file);
    let workload = Workload { runs, ..load_workload(&file).unwrap() }.shrink(20.0).thin(20);
    Night::simulate_with(&workload, 0, Trace::Off, false, caching).unwrap().pop().unwrap()
}

fn surveys_fetched(night: &Night) -> f64 {
    let chunks = night.traffic.iter().filter(|(priority, _)| *priority >= Priority::Normal);
    chunks.map(|(_, surveys)| surveys).sum()
}

#[test]
fn idle_links_between_two_runs_spare_the_second_most_of_its_fetching() {
    let night = last_run("remigration.toml", 2, Caching { pause_s: 60.0, ..Caching::default() });
    assert!(
        night.ratio() < 1.1 && surveys_fetched(&night) < night.surveys_in_pause / 2.0,
        "{night}"
    );
}

#[test]
#[ignore = "it shows an open bug, and runs from testing/known-bugs"]
fn idle_links_between_two_runs_give_the_second_its_best_shares() {
    let night = last_run("remigration.toml", 2, Caching { pause_s: 60.0, ..Caching::default() });
    assert!(night.ratio() < 1.1 && surveys_fetched(&night) < 0.1, "{night}");
}

#[test]
fn a_night_that_its_links_did_not_hold_up_leaves_them_idle() {
    let night = last_run("long-shots.toml", 2, Caching { pause_s: 60.0, ..Caching::default() });
    assert!(night.surveys_in_pause < 0.01, "{} surveys: {night}", night.surveys_in_pause);
}

/// Luanda's share by slots would take its links three cold floors.
#[test]
fn staging_does_not_wait_for_the_thinnest_links() {
    let night = last_run("remigration.toml", 1, Caching { is_staged: true, ..Caching::default() });
    assert!(night.ratio() < 1.1 && night.staging_s < Some(90.0), "{night}");
}

/// With no cache the run takes 2.47 warm floors, and with a whole one 1.06.
#[test]
fn a_cache_of_half_the_size_gives_at_least_half_the_gain() {
    let caching = Caching { cache_size: Some(0.5), ..Caching::default() };
    let night = last_run("remigration.toml", 2, caching);
    assert!(night.ratio() < (2.47 + 1.06) / 2.0, "{night}");
}
