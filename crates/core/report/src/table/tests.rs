//! Jobs of 100 s at two sites with four slots each, whose samples show every slot busy all the time.

use gridspan_model::status::{Progress, Sample, SiteSample};
use gridspan_protocol::usage::Attempt;

use super::*;
use crate::{
    against::Comparison,
    kernels::{
        SiteAttempts, summarise,
        tests::{period, success},
    },
};

const SITES: [&str; 2] = ["oslo", "perth"];

/// On each of four hosts, a chunk starts every `every_s` and takes `took_s`.
fn steady(every_s: [f64; 4], took_s: [f64; 4]) -> SiteAttempts {
    let of_host = |host: usize| {
        (0..(100.0 / every_s[host]) as u64).map(move |round| {
            let start_s = round as f64 * every_s[host];
            success(4 * round + host as u64, &format!("h{host}"), start_s..start_s + took_s[host])
        })
    };
    SiteAttempts { ended: (0..4).flat_map(of_host).collect(), ..SiteAttempts::default() }
}

fn sound() -> SiteAttempts {
    steady([5.0; 4], [5.0; 4])
}

fn table(attempts: [SiteAttempts; 2]) -> Table {
    table_with(attempts, |_| {})
}

fn table_with(attempts: [SiteAttempts; 2], alter: impl Fn(&mut SiteSample)) -> Table {
    let mut activity = Activity::default();
    let mut progress = Progress { elapsed_s: 100.0, ..Progress::default() };
    let mut samples = Vec::new();
    for (name, attempts) in SITES.into_iter().zip(attempts) {
        let site: Site = name.parse().unwrap();
        let chunks = attempts.ended.len() as u64;
        activity.kernels.insert(site, summarise(&attempts, &period(100.0)));
        progress.chunks += chunks;
        progress.computed += chunks;
        progress.sites.push(SiteProgress {
            site,
            slots: 4,
            busy_slots: 0,
            chunks,
            unsaved: 0,
            planned: chunks,
            set_aside: None,
            chunk_s: None,
            started_s: Some(0.0),
            finished_s: Some(100.0),
            forecast_s: None,
        });
        samples.push(SiteSample {
            site,
            chunks: 0,
            planned: chunks,
            busy_slots: 4,
            memory: Default::default(),
            slots: 4,
            idle_slots: 0,
            has_files: true,
        });
    }
    samples.iter_mut().for_each(alter);
    let sample = |at_s: u32| Sample {
        at_s: at_s.into(),
        sites: samples.clone(),
        links: Vec::new(),
        computed: 0,
        saved: 0,
    };
    let samples = (0..100).map(sample).collect();
    Table::new(&JobRecord { progress, samples, ..JobRecord::default() }, &activity)
}

fn uses(table: &Table) -> Vec<(&str, f64)> {
    let rounded = table.slots.iter().map(|used| (used.cause.as_str(), used.seconds.round()));
    rounded.filter(|&(_, seconds)| seconds > 0.0).collect()
}

#[test]
fn a_slot_that_has_a_chunk_and_runs_no_kernel_is_not_computing() {
    let table = table([sound(), steady([25.0; 4], [5.0; 4])]);
    let waiting = "loading chunks onto their nodes";
    assert_eq!(uses(&table), [(COMPUTING, 60.0), (waiting, 40.0)]);
}

#[test]
fn a_slow_site_costs_what_it_would_have_done_at_the_usual_speed() {
    let table = table([sound(), steady([25.0; 4], [25.0; 4])]);
    assert_eq!(uses(&table), [(COMPUTING, 60.0), ("slow nodes at perth", 40.0)]);
}

#[test]
fn so_does_a_slow_host_and_it_is_named_if_it_ends_last() {
    let table = table([
        steady([5.0, 5.0, 5.0, 25.0], [4.99, 4.99, 4.99, 25.0]),
        steady([5.0; 4], [4.99; 4]),
    ]);
    assert_eq!(uses(&table), [(COMPUTING, 90.0), ("slow nodes at oslo", 10.0)]);
    let last = &table.last_hosts[0];
    assert_eq!(last.host, "h3");
    assert!(last.why.starts_with("its chunks took 5.0 times"), "{}", last.why);
}

#[test]
fn second_attempts_with_nothing_left_to_start_are_put_down_to_the_last_chunks() {
    let mut racing = sound();
    racing.ended.retain(|attempt| attempt.ended <= period(60.0).end);
    racing.interrupted = (0..4).map(|chunk| success(chunk, "spare", 60.0..100.0)).collect();
    let table = table_with([sound(), racing], |site| site.chunks = site.planned);
    assert_eq!(uses(&table), [(COMPUTING, 80.0), ("the last chunks", 20.0)]);
}

#[test]
fn what_was_lost_with_a_node_is_work_done_again() {
    let mut reclaimed = sound();
    let is_early = |attempt: &Attempt| attempt.ended <= period(40.0).end;
    reclaimed.ended.retain(|attempt| !is_early(attempt));
    reclaimed.interrupted = (0..4).map(|chunk| success(32 + chunk, "lent", 0.0..40.0)).collect();
    let table = table([sound(), reclaimed]);
    assert_eq!(uses(&table), [(COMPUTING, 80.0), ("work that was done again", 20.0)]);
}

#[test]
fn a_comparison_begins_with_the_cause_that_explains_the_most() {
    let usual = Table { elapsed_s: 60.0, ..table([sound(), steady([25.0; 4], [25.0; 4])]) };
    let usual = Table { slots: usual.slots[..1].to_vec(), ..usual };
    let slow = table([sound(), steady([25.0; 4], [25.0; 4])]);
    let because = "The largest part of that, 40.0 s, is slow nodes at perth.";
    let verdict = Comparison::new(["tuesday", "monday"], [&slow, &usual]).verdict();
    assert_eq!(verdict, format!("tuesday took 40.0 s longer than monday. {because}"));
    let verdict = Comparison::new(["monday", "tuesday"], [&usual, &slow]).verdict();
    assert_eq!(verdict, format!("monday took 40.0 s less than tuesday. {because}"));
}

#[test]
fn a_site_is_not_called_slow_for_a_few_costly_chunks() {
    let table = table([sound(), steady([100.0; 4], [100.0; 4])]);
    assert_eq!(uses(&table), [(COMPUTING, 100.0)]);
}
