//! Nights with a planted cause. The report must name it, at about the time that it has really cost.

use std::path::Path;

use gridspan_model::workload::{Event, Workload};
use gridspan_report::losses;
use gridspan_simulator::{Night, Trace};

fn workload() -> Workload {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let read = |file: &str| std::fs::read_to_string(folder.join(file));
    Workload::parse("night.toml", &read("night.toml").unwrap(), read).unwrap().shrink(20.0).thin(20)
}

fn night(events: &[String]) -> Night {
    let mut workload = workload();
    let events = events.iter().map(|text| Event::parse(text, &workload.topology).unwrap());
    workload.events = events.collect();
    Night::simulate(&workload, 0, Trace::Off, false).unwrap()
}

/// Cuts all of the site's links to this rate.
fn cut(site: &str, mbit: u32, at_s: u32) -> Vec<String> {
    let others = ["bergen", "oslo", "aberdeen", "delft", "halifax", "luanda"].into_iter();
    let event = |other| {
        format!(
            r#"{{ at_s = {at_s}, do = "link", between = ["{site}", "{other}"], mbit = {mbit} }}"#
        )
    };
    others.filter(|&other| other != site).map(event).collect()
}

#[test]
fn a_report_names_the_planted_cause_and_its_cost() {
    let calm_s = night(&[]).makespan_s;
    let kill = r#"{ at_s = 15, do = "kill", what = "nodes", site = "oslo", fraction = 0.9 }"#;
    let mut misses = Vec::new();
    for (events, planted) in [
        (cut("oslo", 8, 0), "the links into oslo"),
        (cut("oslo", 8, 15), "the links into oslo"),
        (cut("delft", 8, 15), "the links into delft"),
        (cut("bergen", 100, 15), "the links out of bergen"),
        (vec![kill.into()], "the nodes that oslo lacked"),
    ] {
        let night = night(&events);
        let (found, cost_s) =
            (losses::of(&night.job_record, &Default::default()), night.makespan_s - calm_s);
        println!("{planted} cost {cost_s:.1} s on top of {calm_s:.1} s: {found:.1?}");
        let (cause, seconds) = found[0];
        if cause.to_string() != planted || !(0.5..2.0).contains(&(seconds / cost_s)) {
            misses.push(planted);
        }
    }
    assert_eq!(misses, [""; 0]);
}
