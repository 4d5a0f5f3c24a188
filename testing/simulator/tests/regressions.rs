//! Seeds that once found a bug, as `journal/what-the-simulator-found.md` tells.
//!
//! Their courses have shifted since. The scripts in `src/chaos/regressions.rs` are what keeps each
//! bug from coming back.

use gridspan_simulator::{Trace, Verdict};

#[track_caller]
fn pass(seeds: &[u64]) {
    for verdict in seeds.iter().map(|&seed| Verdict::of_seed(seed, Trace::Off)) {
        assert!(verdict.passed(), "{verdict}");
    }
}

#[test]
fn a_chunk_that_always_fails_ends_its_job_though_it_moves_between_sites() {
    pass(&[77, 749]);
}

#[test]
fn a_reducer_pulls_again_when_a_discard_has_stopped_its_pull() {
    pass(&[133, 700]);
}

#[test]
fn the_only_node_of_a_site_cannot_fail_a_job() {
    pass(&[404, 537, 805, 823, 1046, 2713, 2852]);
}

#[test]
fn chunks_that_wait_for_a_second_node_are_still_offered_to_other_sites() {
    pass(&[5213]);
}

#[test]
fn a_site_whose_nodes_have_either_failed_a_chunk_or_hung_is_not_waited_for() {
    pass(&[5421]);
}

#[test]
fn outputs_that_a_new_leader_finds_are_checked_although_another_site_has_the_credit() {
    pass(&[2000000183]);
}

#[test]
fn a_split_vote_is_not_repeated() {
    pass(&[5009]);
}

#[test]
fn a_site_whose_nodes_hang_in_their_first_chunks_is_not_waited_for() {
    pass(&[121, 596, 756, 1867, 1933]);
}

#[test]
fn uploads_that_failed_do_not_lengthen_the_wait_for_one_that_is_lost() {
    pass(&[22113, 58688, 82180, 89703]);
}

#[test]
fn an_order_for_the_files_outlives_a_broken_session() {
    pass(&[52728]);
}

#[test]
fn a_chunk_that_was_passed_on_can_still_be_helped_with() {
    pass(&[58838, 78084]);
}

#[test]
fn a_job_whose_only_chunk_hangs_is_finished_at_another_site() {
    pass(&[4294967380, 5294977377]);
}

#[test]
fn a_sample_that_hangs_is_not_excused_by_its_own_overrun() {
    pass(&[20102607]);
}

#[test]
fn failures_on_a_node_that_has_been_mended_do_not_fail_a_job() {
    pass(&[1020206656]);
}

#[test]
fn a_job_is_cancelled_only_by_a_call_that_meant_it() {
    pass(&[4325086261, 1030210299]);
}

#[test]
fn a_failed_chunk_does_not_wait_for_a_node_without_the_files() {
    pass(&[1030212220]);
}

#[test]
fn a_site_that_is_long_gone_is_not_awaited_by_every_resumption() {
    pass(&[6325480268]);
}

#[test]
fn a_bad_chunk_that_hangs_beside_idle_slots_is_condemned() {
    pass(&[1030214806]);
}

#[test]
fn a_bad_node_is_not_taken_for_the_only_one_after_a_change_of_scheduler() {
    pass(&[1040310689]);
}

#[test]
fn chunks_do_not_move_for_ever_without_arriving() {
    pass(&[40005452]);
}

#[test]
fn a_bad_node_is_not_the_only_one_while_a_site_has_yet_to_elect_a_leader() {
    pass(&[50006027]);
}

#[test]
fn a_resumed_job_does_not_wait_again_for_a_site_that_cannot_run_it() {
    pass(&[4345027139]);
}

#[test]
fn a_partial_does_not_wait_for_a_sibling_that_another_site_has_delivered() {
    pass(&[500000044, 500000098]);
}

#[test]
fn a_new_copy_that_rots_is_found_although_several_large_ones_are_ahead_of_it() {
    pass(&[809300889, 809301135, 810301115]);
}
