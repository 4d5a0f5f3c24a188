//! A night whose partials have homes: what the replicas write, and what each loss costs.

use std::{fs, path::Path};

use gridspan_model::workload::{Event, Workload};
use gridspan_simulator::{Caching, Night, Trace, load_workload};
use rayon::prelude::*;

/// Its outputs take 2 MB, since smaller ones have no homes. Its floor is 133 s.
fn night(events: &[&str]) -> Night {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/night.toml");
    let mut workload = load_workload(&file).unwrap().shrink(10.0).thin(50);
    let events = events.iter().map(|text| Event::parse(text, &workload.topology).unwrap());
    workload.events = events.collect();
    Night::simulate(&workload, 0, Trace::Off, false).unwrap()
}

fn repeated(night: &Night) -> u64 {
    night.sites.iter().map(|site| site.repeated).sum()
}

#[test]
fn a_partial_is_written_once_and_its_work_still_leaves_its_site() {
    const RESULT_BYTES: u64 = 200_000_000;
    let night = night(&[]);
    assert_eq!(night.copies.count, 0, "{night}");
    assert!(night.partial_bytes_written < night.uploads.bytes * 5 / 4, "{night}");
    assert!(night.result_bytes_written < 4 * RESULT_BYTES, "{night}");
    assert!(night.sites.iter().all(|site| site.most_unsaved_s < night.floor_s / 5.0), "{night}");
    let midway = &night.job_record.samples[night.job_record.samples.len() / 2];
    assert!(midway.saved > midway.computed / 2, "users are told that the work is unsaved");
}

#[test]
fn a_lost_home_is_made_good_from_the_nodes_and_nothing_is_computed_again() {
    let calm = night(&[]);
    let sites = ["bergen", "oslo", "aberdeen", "delft", "halifax"];
    let lose = |site| {
        night(&[&format!("{{ at_s = 110, do = 'kill', what = 'replica', site = '{site}' }}")])
    };
    let nights: Vec<Night> = sites.into_par_iter().map(lose).collect();
    assert!(nights.iter().any(|night| night.uploads.bytes > calm.uploads.bytes * 5 / 4));
    for night in nights {
        assert!(repeated(&night) <= repeated(&calm) + 5, "{night}");
        assert!(night.makespan_s < 1.03 * calm.makespan_s, "{night}");
    }
}

#[test]
fn nodes_that_leave_with_notice_first_send_their_partials_to_a_second_replica() {
    let reclaim =
        "{ at_s = 80, notice_s = 15, do = 'reclaim', site = 'oslo', fraction = 1, for_s = 16 }";
    let kill = |site| format!("{{ at_s = 100, do = 'kill', what = 'replica', site = '{site}' }}");
    ["bergen", "aberdeen", "delft"].into_par_iter().for_each(|site| {
        let night = night(&[reclaim, &kill(site)]);
        assert!(repeated(&night) < night.sites[1].chunks / 10, "{night}");
    });
}

/// `offsets` on links that carry 85% of their nominal rates, as real ones do. Its floor is 216 s.
fn heavy_night(events: &[&str]) -> Night {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/offsets.toml");
    let mut workload = load_workload(&file).unwrap().thin(25);
    workload.topology.links.iter_mut().for_each(|link| link.mbit *= 0.85);
    let events = events.iter().map(|text| Event::parse(text, &workload.topology).unwrap());
    workload.events = events.collect();
    Night::simulate(&workload, 0, Trace::Off, false).unwrap()
}

#[test]
fn a_heavy_result_keeps_off_the_surveys_links_and_still_leaves_its_sites() {
    let night = heavy_night(&[]);
    let [bergen, others @ ..] = &night.sites[..] else { panic!("there are six sites") };
    assert!(bergen.result_bytes_out < 7e9 && night.ratio() < 1.18, "{night}");
    assert!(others.iter().all(|site| site.most_unsaved_s < 75.0), "{night}");
}

#[test]
fn a_site_that_is_lost_late_in_a_heavy_job_has_a_third_of_its_chunks_repeated_at_most() {
    [(1, "oslo"), (3, "delft")].into_par_iter().for_each(|(place, site)| {
        let night = heavy_night(&[&format!(
            "{{ at_s = 190, do = 'kill', what = 'site', site = '{site}' }}"
        )]);
        assert!(repeated(&night) < night.sites[place].chunks / 3, "{night}");
    });
}

/// `league-gathers` in small. Two stretches of this survey share six outputs' worth of the result.
#[test]
fn lines_that_lie_side_by_side_leave_in_few_partials_and_are_saved_soon_after_the_last_chunk() {
    let text = r#"
        topology = "halvard.toml"
        survey  = { gb = 48, chunk_mb = 2, at = [{ site = "bergen", share = 1.0 }] }
        model   = { gb = 0.01, at = "bergen" }
        image   = { gb = 8, dtype = "f32" }
        map     = { rows = 120, columns = 290, box = [20, 35], lines = 80, order = "lines", offsets = 8 }
        compute = { node_seconds_per_gb = 14000, spread = 0.3 }
    "#;
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let read = |file: &str| fs::read_to_string(folder.join(file));
    let workload = Workload::parse("gathers", text, read).unwrap().thin(4);
    let caching = Caching { has_rough_floor: true, ..Caching::default() };
    let night = Night::simulate_with(&workload, 0, Trace::Off, false, caching).unwrap().remove(0);
    assert!(night.uploads.count < 150 && night.uploads.bytes < 24_000_000_000, "{night}");
    assert!(night.makespan_s - night.last_chunk_s() < 10.0 && night.ratio() < 1.2, "{night}");
}
