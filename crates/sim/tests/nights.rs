//! The consortium's own nights, in virtual time: what a change of leader costs, and what is at risk.

use std::{fs, path::Path};

use gridspan_model::workload::{Event, Workload};
use gridspan_sim::{Night, Trace};

fn night(file: &str, events: &[&str]) -> Night {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let read = |file: &str| fs::read_to_string(folder.join(file));
    let mut workload =
        Workload::parse(file, &read(file).unwrap(), read).unwrap().shrink(20.0).thin(20);
    workload
        .events
        .extend(events.iter().map(|text| Event::parse(text, &workload.topology).unwrap()));
    Night::simulate(&workload, 0, Trace::Off, false).unwrap()
}

#[test]
fn every_night_ends_and_none_beats_its_floor() {
    for name in ["link-drop", "uplinks", "wide-aperture", "leader-death", "bad-night", "dense"] {
        let night = night(&format!("{name}.toml"), &[]);
        assert!(night.ratio() > 1.0, "{name}: {night}");
    }
}

#[test]
fn no_site_holds_more_unsaved_work_than_it_does_in_a_tenth_of_the_floor() {
    let night = night("night.toml", &[]);
    let within = |unsaved_s| 0.0 < unsaved_s && unsaved_s < night.floor_s / 10.0;
    assert!(night.sites.iter().all(|site| within(site.most_unsaved_s)), "{night}");
}

#[test]
fn a_frozen_leader_is_replaced_in_three_seconds_and_its_nodes_work_is_kept() {
    let pause = r#"{ at_s = 20, do = "pause", what = "leader", site = "luanda", for_s = 10 }"#;
    let night = night("night.toml", &[pause]);
    assert!(night.longest_takeover_s.is_some_and(|seconds| seconds < 3.0), "{night}");
    assert!(night.sites.iter().all(|site| site.repeated * 100 <= site.chunks), "{night}");
}

#[test]
fn all_leaders_at_once_are_replaced_in_six_seconds() {
    let sites = ["bergen", "oslo", "aberdeen", "delft", "halifax", "luanda"];
    let leaders = sites
        .map(|site| format!(r#"{{ at_s = 20, do = "pause", what = "leader", site = "{site}" }}"#));
    let mut events: Vec<&str> = leaders.iter().map(String::as_str).collect();
    events.push(r#"{ at_s = 20, do = "pause", what = "scheduler" }"#);
    let night = night("night.toml", &events);
    assert!(night.longest_takeover_s.is_some_and(|seconds| seconds < 6.0), "{night}");
}

/// Two of its five replicas are near the work. The third keeper is behind 50 Mb/s.
#[test]
fn a_keeper_on_a_thin_link_catches_up_by_copying_combined_partials() {
    let workload = gridspan_floor::random_workload(247).unwrap().shrink(20.0).thin(10);
    let night = Night::simulate(&workload, 0, Trace::Off, false).unwrap();
    assert!(night.makespan_s - night.last_chunk_s() < night.floor_s / 5.0, "{night}");
}
