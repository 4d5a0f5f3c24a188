//! The checkers can fail: each bug, planted in the production logic, breaks the promise that it
//! should, within the seeds that `seeds.rs` runs without it.

use gridspan_checkers::Promise;
use gridspan_model::planted::Bug;
use gridspan_simulator::{FIRST_SEED_WITH_BAD_SHOTS, Trace, Verdict};

#[track_caller]
fn is_caught(bug: Bug, promise: Promise, words: &str) {
    is_caught_from(0, bug, promise, words);
}

#[track_caller]
fn is_caught_from(first_seed: u64, bug: Bug, promise: Promise, words: &str) {
    bug.plant();
    let caught = (first_seed..first_seed + 500).find_map(|seed| {
        let mut violations = Verdict::of_seed(seed, Trace::Off).violations.into_iter();
        Some((seed, violations.find(|v| v.promise == promise && v.what.contains(words))?))
    });
    let (seed, violation) = caught.unwrap_or_else(|| panic!("{bug:?} was never caught"));
    println!("{bug:?} is caught by seed {seed}: {violation}");
}

#[test]
fn done_before_sync() {
    is_caught(Bug::DoneBeforeSync, Promise::Saved, "done while synced only at");
}

#[test]
fn a_save_within_one_site() {
    is_caught(Bug::SaveWithinOneSite, Promise::Saved, "done while synced only at");
}

#[test]
fn a_partial_added_twice() {
    is_caught(Bug::PartialAddedTwice, Promise::ExactlyOnce, "is 2, not 1");
}

#[test]
fn combining_in_arrival_order() {
    is_caught(Bug::ArrivalOrder, Promise::ExactlyOnce, "cells are wrong");
}

#[test]
fn a_minority_accepting_a_job() {
    is_caught(Bug::MinorityAccepts, Promise::Minority, "on a side with no majority");
}

#[test]
fn a_rolled_back_replica_voting() {
    is_caught(Bug::RolledBackReplicaVotes, Promise::Saved, "NoSuchJob");
}

#[test]
fn a_cache_that_trusts_a_stamp() {
    is_caught(Bug::StaleCache, Promise::ExactlyOnce, "cells are wrong");
}

#[test]
fn a_resumed_job_keeping_the_work_of_a_repaired_shot() {
    is_caught_from(
        FIRST_SEED_WITH_BAD_SHOTS,
        Bug::StalePartialInherited,
        Promise::ExactlyOnce,
        "cells are wrong",
    );
}

#[test]
fn a_series_reusing_a_block_whose_model_was_edited() {
    let first = Verdict::FIRST_WITH_SERIES;
    is_caught_from(first, Bug::StaleBlockReused, Promise::ExactlyOnce, "cells are wrong");
}

#[test]
fn a_skipped_chunk_going_unreported() {
    is_caught_from(
        FIRST_SEED_WITH_BAD_SHOTS,
        Bug::SkipUnreported,
        Promise::ExactlyOnce,
        "cells are wrong",
    );
}

#[test]
fn combining_in_arrival_order_before_a_home() {
    let first = Verdict::WITH_HOMES.start;
    is_caught_from(first, Bug::ArrivalOrder, Promise::ExactlyOnce, "cells are wrong");
}

#[test]
fn a_save_within_one_site_of_tiles_from_homes() {
    let first = Verdict::WITH_HOMES.start;
    is_caught_from(first, Bug::SaveWithinOneSite, Promise::Saved, "done while synced only at");
}

/// The simulated seal itself stops at tiles that disagree, so no client sees the result.
#[test]
fn homes_whose_tiles_mix_two_attempts() {
    Bug::TileNamedByCount.plant();
    let has_panicked =
        |seed| Verdict::of_seed(seed, Trace::Off).failure == Some("it panicked".into());
    assert!(Verdict::WITH_HOMES.take(100).any(has_panicked));
}

const WITH_RANKS: u64 = Verdict::FIRST_WITH_RANKS;

#[test]
fn a_checkpoint_of_some_sites_only() {
    is_caught_from(WITH_RANKS, Bug::CheckpointOfSomeSites, Promise::Ranks, "is a mix");
}

#[test]
fn a_checkpoint_sealed_before_every_site_has_stored_it() {
    is_caught_from(WITH_RANKS, Bug::CheckpointSealedEarly, Promise::Saved, "before they were");
}

#[test]
fn a_restart_from_before_the_saved_checkpoint() {
    is_caught_from(WITH_RANKS, Bug::CheckpointForgotten, Promise::Ranks, "went back");
}
