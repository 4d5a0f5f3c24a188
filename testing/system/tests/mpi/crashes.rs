//! Crosses ways of writing restart files with patterns and buffers, kills the program after each of
//! its operations, and compares what it leaves with an undisturbed run.

use crate::{SOURCES, User};

/// The ways of `crashes.py`, each with the options that a user would give.
const WAYS: [(&str, &str); 12] = [
    ("emptied", "--checkpoint-on state"),
    ("overwritten", "--checkpoint-each state"),
    ("draft", "--checkpoint-on state"),
    ("draft-wide", "--checkpoint-on 'state*'"),
    ("backup", "--checkpoint-on state"),
    ("backup-wide", "--checkpoint-each 'state*'"),
    ("twice", "--checkpoint-on state"),
    ("parts", "--checkpoint-on 'state*'"),
    ("parts-named", "--checkpoint-on state --restart-files state.field"),
    ("numbered", "--checkpoint-each 'state.{step}'"),
    ("numbered_draft", "--checkpoint-on 'state.{step}'"),
    ("numbered_parts", "--checkpoint-on 'state.{step}.*'"),
];

#[test]
fn a_kill_after_any_operation_loses_no_row_and_doubles_none_unnoticed() {
    let seed = std::env::var("SEED").unwrap_or("1".into());
    println!("SEED={seed} replays this");
    let user =
        User::on(&gridspan_lab::testing::THREE_SITES.replace("nodes = 2", "nodes = 4"), "north");
    user.run(&format!("cp {SOURCES}/crashes.py ."));
    let program = |way: &str| format!("/usr/bin/python3 crashes.py {way} {seed}");
    let start = |(way, options)| {
        user.start(
            way,
            &format!("-n 1 --mpi openmpi --max-restarts 20 {options} {} {way}", program(way)),
        )
    };
    for mut job in WAYS.map(start) {
        let way = job.id;
        let printed = user.run(&format!("{} {way}.alone", program(way)));
        gridspan_lab::testing::wait_until("it ends", || job.command.try_wait().unwrap().is_some());
        let said = user.read(&format!("{way}.err"));
        let doubted = said.split_once("rows twice: ").map(|(_, names)| names);
        job.expect_exit(if doubted.is_some() { 5 } else { 0 });
        let file = |name| {
            (name, user.read(&format!("{way}/{name}")), user.read(&format!("{way}.alone/{name}")))
        };
        for (name, ours, theirs) in
            [file("python"), file("stdio"), ("standard output", job.output(), printed)]
        {
            let mut rows = Vec::from_iter(ours.lines());
            if doubted.is_some_and(|names| names.contains(name)) {
                rows.sort();
                rows.dedup();
            }
            assert_eq!(rows, Vec::from_iter(theirs.lines()), "{way}, {name}: {said}");
        }
        let status = job.status();
        let last = status["mpi"]["incarnations"].as_array().unwrap().last().unwrap();
        assert!(last["from_checkpoint"].as_u64() > Some(0), "{way}: {said}");
    }
}
