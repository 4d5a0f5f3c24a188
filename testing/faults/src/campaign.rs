//! Runs trials side by side, and adds up what was injected and what was answered.

use std::{collections::BTreeSet, fmt, path::Path, sync::Mutex, thread, time::Instant};

use anyhow::Result;
use gridspan_checkers::{Answer, ClientCall, State};
use gridspan_lab::Options;
use gridspan_model::workload::Topology;
use gridspan_nemesis::Counts;

use crate::{Records, trial::Trial};

/// Adds how each kind of call was answered, and how many jobs were tried and done.
pub fn count_calls(counts: &mut Counts, records: &Records) {
    let mut done = BTreeSet::new();
    for call in &records.calls {
        let answer = match &call.answer {
            Answer::Job { state: Some(State::Done(_)), .. } if call.ask == ClientCall::Status => {
                done.insert(&call.job);
                "answered"
            }
            Answer::Job { .. } | Answer::Fetched(_) => "answered",
            Answer::NoSuchJob => "no such job",
            Answer::Refused => "refused",
            Answer::Unknown => "unknown or killed",
        };
        counts.note(&format!("call: {:?}, {answer}", call.ask).to_lowercase(), 1);
    }
    counts.note("jobs: tried", records.specs.len() as u64);
    counts.note("jobs: done", done.len() as u64);
}

/// Five sites, `a` to `e`, each with a replica and two nodes, on uneven links.
pub(crate) fn five_sites(binary: &Path) -> Options {
    let sites = ["a", "b", "c", "d", "e"];
    let site = |name| format!("{{ name = '{name}', nodes = 2, replicas = 1 }}");
    let pairs = (0..sites.len()).flat_map(|far| (0..far).map(move |near| (near, far)));
    let links = Vec::from_iter(pairs.map(|(near, far)| {
        let (between, mbit, rtt_ms) = ([sites[near], sites[far]], 60 - 10 * far, 4 * far * far);
        format!("{{ between = {between:?}, mbit = {mbit}, rtt_ms = {rtt_ms} }}")
    }));
    let text = format!("site = [{}]\nlink = [{}]", sites.map(site).join(","), links.join(","));
    let topology = Topology::parse("five sites", &text).expect("it is well formed");
    Options { hosts: 2, stores: Some(0), ..Options::new(binary, topology) }
}

pub(crate) fn trial(options: Options, script: impl FnOnce(&Trial) -> Result<()>) -> Outcome {
    match Trial::up(options) {
        Ok(trial) => trial.run(script),
        Err(error) => (Counts::default(), Err(error.context("the lab did not come up"))),
    }
}

/// What a trial injected, and whether it passed.
pub type Outcome = (Counts, Result<()>);

/// Prints a line for each trial and then the counts. Returns whether all passed.
pub fn run<T: fmt::Display>(
    trials: impl Iterator<Item = T> + Send,
    side_by_side: usize,
    run: impl Fn(&T) -> Outcome + Sync,
) -> bool {
    let (trials, total) = (Mutex::new(trials), Mutex::new(Counts::default()));
    let next = || trials.lock().unwrap().next();
    let work = || {
        while let Some(trial) = next() {
            let start = Instant::now();
            let (counts, outcome) = run(&trial);
            let mut total = total.lock().unwrap();
            total.merge(&counts);
            total.note(if outcome.is_ok() { "trials: passed" } else { FAILED }, 1);
            let verdict =
                outcome.map_or_else(|error| format!("FAILED: {error:#}"), |()| "ok".into());
            println!("{trial} ({:.0} s): {verdict}", start.elapsed().as_secs_f64());
        }
    };
    thread::scope(|scope| (0..side_by_side).for_each(|_| drop(scope.spawn(work))));
    let total = total.into_inner().unwrap();
    print!("{total}");
    total.noted(FAILED) == 0
}

const FAILED: &str = "trials: failed";
