//! The checker must find bugs that are planted in the real programs. `make chaos-ranks` builds those.

use gridspan_checkers::ranks::check_ranks;
use gridspan_lab::testing::wait_until;

use crate::{
    logs::RANKS,
    trial::{Trial, undisturbed},
};

#[track_caller]
fn expect_violation(mut trial: Trial, words: &str) {
    let violations = check_ranks(&trial.record(), undisturbed());
    violations.iter().for_each(|violation| println!("{violation}"));
    assert!(violations.iter().any(|violation| violation.what.contains(words)));
}

#[test]
fn a_stale_message_is_caught() {
    let mut trial = Trial::prepare("openmpi");
    trial.start("call", "-x GRIDSPAN_PLANT=stale-message");
    expect_violation(trial, "diverge");
}

#[test]
fn a_mixed_checkpoint_is_caught() {
    let mut trial = Trial::prepare("mpich");
    trial.logs.hold("5-broadcast", RANKS);
    trial.start("call", "-x GRIDSPAN_PLANT=mixed-checkpoint");
    trial.wait_until_reached(0, "5-broadcast");
    trial.wait_until_saved(4);
    assert!(trial.logs.signal(0, 0, libc::SIGKILL));
    wait_until("the ranks have resumed", || trial.logs.count(1, "resumed") == RANKS.len());
    trial.logs.release("5-broadcast");
    expect_violation(trial, "is a mix");
}

#[test]
fn a_checkpoint_that_lacks_open_files_is_caught() {
    let mut trial = Trial::with_files("mpich");
    trial.logs.hold("5-broadcast", RANKS);
    trial.start("call", "-x GRIDSPAN_PLANT=open-files");
    trial.wait_until_saved(4);
    assert!(trial.logs.signal(0, 0, libc::SIGKILL));
    trial.logs.release("5-broadcast");
    assert_eq!(check_ranks(&trial.record(), undisturbed()), []);
    let differences = trial.folder_differences();
    println!("{differences:#?}");
    assert!(differences.iter().any(|it| it.starts_with("log")));
}
