//! The promises under random faults.

use gridspan_simulator::{Campaign, FIRST_SEED_WITH_BAD_SHOTS as BAD_SHOTS, Trace, Verdict};

#[test]
fn five_hundred_seeds_keep_the_promises_and_finish() {
    let campaign = Campaign::run(0..500, |failure| println!("{failure}"));
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert!(campaign.saved_jobs > 500 && campaign.faults.kinds() > 40, "too tame:\n{campaign}");
}

#[test]
fn jobs_that_skip_bad_shots_or_are_resumed_keep_the_promises_and_finish() {
    let campaign = Campaign::run(BAD_SHOTS..BAD_SHOTS + 200, |failure| println!("{failure}"));
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert!(campaign.faults.noted("a job was resumed on repaired input") > 0, "{campaign}");
}

#[test]
fn so_do_seeds_with_slots_and_with_jobs_of_several_shapes_and_owners() {
    let first = Verdict::FIRST_WITH_SLOTS;
    let campaign = Campaign::run(first..first + 300, |failure| println!("{failure}"));
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert!(campaign.saved_jobs > 300, "too tame:\n{campaign}");
}

#[test]
fn so_do_seeds_with_both_slots_and_bad_shots() {
    let first = BAD_SHOTS + Verdict::FIRST_WITH_SLOTS + 10_000;
    let campaign = Campaign::run(first..first + 100, |failure| println!("{failure}"));
    assert!(campaign.failures.is_empty(), "{campaign}");
}

#[test]
fn so_do_incremental_jobs_on_cropped_models() {
    let first = Verdict::FIRST_WITH_SERIES;
    let campaign = Campaign::run(first..first + 60, |failure| println!("{failure}"));
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert!(campaign.faults.noted("a job reused an earlier one's work") > 30, "{campaign}");
}

#[test]
fn so_do_seeds_with_sick_parts() {
    let first = Verdict::FIRST_WITH_SICK_PARTS;
    let campaign = Campaign::run(first..first + 150, |failure| println!("{failure}"));
    assert!(campaign.failures.is_empty(), "{campaign}");
}

#[test]
fn so_do_seeds_whose_results_ride_in_the_log() {
    for first in [0, BAD_SHOTS].map(|base| base + Verdict::WITH_SMALL_RESULTS.start) {
        let campaign = Campaign::run(first..first + 100, |failure| println!("{failure}"));
        assert!(campaign.failures.is_empty(), "{campaign}");
        let carried = campaign.faults.noted("a log had a result before its store did");
        assert!(carried > 100, "too tame:\n{campaign}");
    }
}

#[test]
fn one_seed_gives_one_trace() {
    let hash = |seed| Verdict::of_seed(seed, Trace::Hash(Box::default())).hash;
    for seed in (0..10).chain(Verdict::FIRST_WITH_RANKS..Verdict::FIRST_WITH_RANKS + 3) {
        assert_eq!(hash(seed), hash(seed), "seed {seed}");
    }
    assert_ne!(hash(0), hash(1));
}

#[test]
fn so_do_seeds_with_chunks_on_several_nodes_and_with_allocations_that_end() {
    let first = Verdict::FIRST_WITH_NODE_SETS;
    let campaign = Campaign::run(first..first + 300, |failure| println!("{failure}"));
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert!(campaign.saved_jobs > 300, "too tame:\n{campaign}");
}

#[test]
fn so_do_seeds_with_mpi_jobs_that_halt_and_restart() {
    let first = Verdict::FIRST_WITH_RANKS;
    let campaign = Campaign::run(first..first + 500, |failure| println!("{failure}"));
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert!(campaign.faults.noted("an MPI job was done from a checkpoint") > 30, "{campaign}");
    assert!(campaign.faults.noted("an MPI program failed") > 30, "{campaign}");
}

#[test]
fn so_do_seeds_in_which_every_daemon_is_restarted_in_turn() {
    let first = Verdict::FIRST_WITH_RESTARTS;
    let campaign = Campaign::run(first..first + 100, |failure| println!("{failure}"));
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert!(campaign.faults.noted("a daemon was restarted in its turn") > 100, "{campaign}");
}

/// The site's free slots are all on one node, where no chunk that spans two can start.
#[test]
fn hung_chunks_are_backed_up_while_the_last_ones_wait_for_their_slots() {
    let campaign = Campaign::run(2_000_005_868..2_000_005_869, |failure| println!("{failure}"));
    assert!(campaign.failures.is_empty(), "{campaign}");
}

#[test]
fn so_do_seeds_whose_results_are_made_in_tiles() {
    for first in [0, BAD_SHOTS].map(|it| it + Verdict::WITH_LARGE_RESULTS.start) {
        let campaign = Campaign::run(first..first + 100, |failure| println!("{failure}"));
        assert!(campaign.failures.is_empty(), "{campaign}");
        assert!(campaign.saved_jobs > 50, "too tame:\n{campaign}");
        assert!(campaign.faults.noted("a result was sealed from tiles") > 50, "{campaign}");
    }
}

#[test]
fn so_do_seeds_whose_outputs_slide_over_the_tiles() {
    for first in [0, BAD_SHOTS].map(|base| base + Verdict::WITH_SLIDING_OUTPUTS.start) {
        let campaign = Campaign::run(first..first + 100, |failure| println!("{failure}"));
        assert!(campaign.failures.is_empty(), "{campaign}");
        assert!(campaign.faults.noted("a tile was made from slices") > 200, "{campaign}");
        assert!(campaign.faults.noted("a partial was read while it arrived") > 20, "{campaign}");
        let made_again = campaign.faults.noted("a tile was made again from another attempt");
        assert!(made_again > 0 || first >= BAD_SHOTS, "{campaign}");
    }
}

#[test]
fn so_do_seeds_whose_results_are_spread_over_store_hosts_that_fail() {
    let middle = Verdict::WITH_STORE_HOSTS.start.midpoint(Verdict::WITH_STORE_HOSTS.end);
    let campaign = Campaign::run(middle - 100..middle + 100, |failure| println!("{failure}"));
    assert!(campaign.failures.is_empty(), "{campaign}");
    assert!(campaign.faults.noted("a store host lost pieces of a result") > 20, "{campaign}");
}

#[test]
fn so_do_seeds_whose_partials_have_homes() {
    let middle = Verdict::WITH_HOMES.start.midpoint(Verdict::WITH_HOMES.end);
    for middle in [middle, BAD_SHOTS + middle] {
        let campaign = Campaign::run(middle - 25..middle + 25, |failure| println!("{failure}"));
        assert!(campaign.failures.is_empty(), "{campaign}");
        assert!(campaign.faults.noted("a partial was sent to a home") > 500, "{campaign}");
    }
}
