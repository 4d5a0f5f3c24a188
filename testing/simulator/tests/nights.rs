//! The consortium's own nights, in virtual time: what a change of leader costs, and what is at risk.

use std::{fs, path::Path};

use gridspan_model::workload::{Event, Holder, Workload};
use gridspan_simulator::{Caching, Night, Ratios, Trace, load_workload};
use rayon::prelude::*;

fn night(file: &str, events: &[&str]) -> Night {
    night_of_seed(file, events, 0)
}

fn night_of_seed(file: &str, events: &[&str], seed: u64) -> Night {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let read = |file: &str| fs::read_to_string(folder.join(file));
    let mut workload =
        Workload::parse(file, &read(file).unwrap(), read).unwrap().shrink(20.0).thin(20);
    workload
        .events
        .extend(events.iter().map(|text| Event::parse(text, &workload.topology).unwrap()));
    Night::simulate(&workload, seed, Trace::Off, false).unwrap()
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

/// Two of its five replicas are near the work. The third reducer is behind 50 Mb/s.
#[test]
fn a_reducer_on_a_thin_link_catches_up_by_copying_combined_partials() {
    let workload = gridspan_floor::random_workload(247).unwrap().shrink(20.0).thin(10);
    let night = Night::simulate(&workload, 0, Trace::Off, false).unwrap();
    assert!(night.makespan_s - night.last_chunk_s() < night.floor_s / 5.0, "{night}");
}

fn uneven_night(seed: u64) -> Night {
    let workload = gridspan_floor::uneven_workload(seed).unwrap().shrink(20.0).thin(10);
    Night::simulate(&workload, 0, Trace::Off, false).unwrap()
}

/// The sites form a star, and two of the three reducers have thin links out. Partials that were
/// merely slow to be copied used to be uploaded again, and the night took over three floors.
#[test]
fn large_partials_do_not_pile_up_behind_a_thin_link() {
    let night = uneven_night(8014);
    assert!(night.ratio() < 1.6, "{night}");
}

/// The only sample of a ninefold stretch runs on a node whose previous chunk was costly too.
#[test]
fn a_costly_stretch_is_not_blamed_on_the_node_that_sampled_it() {
    let night = uneven_night(8037);
    assert!(night.ratio() < 1.1, "{night}");
}

/// Two stretches cost 16 and 20 times as much. Sites that took cheap chunks for costly ones used to
/// think themselves twenty times as fast, and then found most of the survey costly. The second
/// run then took 1.68 floors, and was forecast to take 2.1. It takes about 1.46, and took 1.22 in 0.3.0.
#[test]
fn an_overestimated_cost_does_not_spread_to_the_next_job() {
    let workload = gridspan_floor::uneven_workload(6053).unwrap().shrink(20.0).thin(10);
    let caching = Caching { is_staged: true, ..Caching::default() };
    let again = Night::simulate_with(&workload, 0, Trace::Off, false, caching).unwrap().remove(1);
    assert!(again.ratio() < 1.55 && again.forecast_s.unwrap() < 1.4 * again.floor_s, "{again}");
}

#[test]
fn random_nights_of_few_unequal_shots_come_near_longest_first_once_their_costs_are_known() {
    let first = gridspan_floor::Unevenness::FIRST_WITH_UNEQUAL_SHOTS;
    let second_run = |seed| {
        let workload = gridspan_floor::uneven_workload(seed).unwrap().shrink(50.0).thin(50);
        let runs = Night::simulate_runs(&workload, 0, Trace::Off, false).unwrap();
        assert!(
            runs[1].makespan_s < 1.05 * runs[0].makespan_s,
            "u{seed}: {}\n{}",
            runs[0],
            runs[1]
        );
        runs[1].ratio_to_reference()
    };
    let ratios: Vec<f64> = (first..first + 6).into_par_iter().map(second_run).collect();
    assert!(ratios.iter().sum::<f64>() / 6.0 < 1.3, "{ratios:?}");
}

/// The simulator is deterministic, so a change here is a change in the decisions.
#[test]
fn every_workload_is_as_near_its_floor_as_is_on_record() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let recorded = Ratios::recorded(&folder).unwrap();
    assert!(recorded.len() >= 11 && recorded.iter().all(|it| !it.runs.is_empty()));
    let moved = recorded.par_iter().filter_map(|then| {
        let now = then.measure(&folder, 0..Ratios::SEEDS).unwrap();
        let is_near =
            now.runs.iter().zip(&then.runs).all(|(a, b)| *a > 1.0 && (a - b).abs() <= 0.005);
        (!is_near).then(|| format!("{}: {:.3?}, and was {:.3?}", now.workload, now.runs, then.runs))
    });
    let moved: Vec<String> = moved.collect();
    assert!(moved.is_empty(), "{moved:#?}\nIf that is meant, record anew with `make ratios`.");
}

/// As on machines that are short of cores: every site is slow, by a factor that keeps changing.
#[test]
fn slow_nodes_do_not_multiply_the_traffic() {
    let sites = ["bergen", "oslo", "aberdeen", "delft", "halifax", "luanda"];
    let factors = [1.9, 4.0, 3.8, 2.3, 3.0, 2.8, 3.5];
    let periods = (0..8).flat_map(|period| sites.iter().enumerate().map(move |it| (period, it)));
    let events = periods.map(|(period, (place, site))| {
        let (at_s, factor) = (20 * period, factors[(place + 3 * period) % factors.len()]);
        let lasting = if period < 7 { ", for_s = 19.99" } else { "" };
        format!(r#"{{ at_s = {at_s}, do = "slow", site = "{site}", fraction = 1, factor = {factor}{lasting} }}"#)
    });
    let events: Vec<String> = events.collect();
    let events: Vec<&str> = events.iter().map(String::as_str).collect();
    (0..3).into_par_iter().for_each(|seed| {
        let night = night_of_seed("salt.toml", &events, seed);
        assert!(night.wide_surveys() <= 1.5, "seed {seed}: {night}");
    });
}

/// Worse: each site's pace changes eightfold from one second to the next, so no plan lasts.
#[test]
fn paces_that_swing_do_not_multiply_the_traffic() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/salt.toml");
    let mut workload = load_workload(&file).unwrap().shrink(80.0).thin(20);
    let factors = [1.5, 12.0, 6.0, 2.0, 9.0, 1.5, 4.0];
    for at_s in 0..40 {
        for (place, site) in workload.topology.sites.iter().map(|it| it.name).enumerate() {
            let factor = factors[(place + 3 * at_s) % factors.len()];
            let text = format!(
                r#"{{ at_s = {at_s}, do = "slow", site = "{site}", fraction = 1, factor = {factor}, for_s = 0.999 }}"#
            );
            workload.events.push(Event::parse(&text, &workload.topology).unwrap());
        }
    }
    (0..2).into_par_iter().for_each(|seed| {
        let night = Night::simulate(&workload, seed, Trace::Off, false).unwrap();
        assert!(night.wide_surveys() <= 1.5, "seed {seed}: {night}");
    });
}

#[test]
fn a_repeated_job_is_forecast_within_five_percent() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    for name in ["night.toml", "salt.toml", "long-shots.toml"] {
        let workload = Workload { runs: 2, ..load_workload(&folder.join(name)).unwrap() };
        let runs = Night::simulate_runs(&workload.shrink(20.0).thin(50), 0, Trace::Off, false);
        let again = runs.unwrap().remove(1);
        assert!(
            (again.forecast_s.unwrap() / again.makespan_s - 1.0).abs() < 0.05,
            "{name}: {again}"
        );
    }
}

#[test]
fn a_job_of_one_chunk_brings_its_model_to_one_site() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/night.toml");
    let mut workload = load_workload(&file).unwrap().shrink(20.0).thin(20);
    workload.survey.gb = workload.survey.chunk_mb / 1e3;
    workload.topology.sites[0].nodes = 0;
    let night = Night::simulate(&workload, 0, Trace::Off, false).unwrap();
    let models = night.wide_surveys() * workload.survey.gb / workload.model.gb;
    assert!((1.0..1.5).contains(&models), "{models} models crossed: {night}");
}

/// Sixteen shots a site, each of which adds to all of an 8 MB image.
#[test]
fn a_short_dense_job_sends_one_partial_a_site_and_copies_none() {
    let sites = (0..6).map(|at| {
        format!("{{ name = 's{at}', nodes = 1, slots = 2, replicas = {} }}", u8::from(at < 5))
    });
    let pairs = (0..6).flat_map(|to| (0..to).map(move |from| (from, to)));
    let links = pairs
        .map(|(from, to)| format!("{{ between = ['s{from}', 's{to}'], mbit = 100, rtt_ms = 20 }}"));
    let [sites, links] = [Vec::from_iter(sites), Vec::from_iter(links)].map(|it| it.join(","));
    let topology = format!("site = [{sites}]\nlink = [{links}]");
    let text = "topology = 'six'
        survey = { gb = 0.000096, chunk_mb = 0.001, at = [{ site = 's0', share = 1.0 }] }
        model = { gb = 0.008, at = 's0' }
        image = { gb = 0.008, dtype = 'f32', aperture = 1.0 }
        compute = { node_seconds_per_gb = 2000000, spread = 0.01 }";
    let workload =
        Workload::parse("dense", text, |_| std::io::Result::Ok(topology.clone())).unwrap();
    for seed in 0..5 {
        let night = Night::simulate(&workload, seed, Trace::Off, false).unwrap();
        assert!(night.uploads.count <= 8 && night.copies.count == 0, "seed {seed}: {night}");
    }
}

/// Beside a corner's output, a quarter of the size, any other looks like a sum worth sending early.
#[test]
fn small_outputs_at_a_surveys_edges_do_not_break_up_the_sites_sums() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/seabed.toml");
    let workload = load_workload(&file).unwrap().shrink(20.0).thin(10);
    (0..2).into_par_iter().for_each(|seed| {
        let night = Night::simulate(&workload, seed, Trace::Off, false).unwrap();
        assert!(night.uploads.count <= 70, "seed {seed}: {night}");
    });
}

/// The order by place interleaves the holders' chunks where their lines meet, and in the infill.
#[test]
fn several_holders_of_one_map_do_not_cut_it_into_slivers() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/racetrack.toml");
    let mut workload = load_workload(&file).unwrap().shrink(10.0).thin(20);
    let shares = [("bergen", 0.4), ("oslo", 0.3), ("delft", 0.3)];
    workload.survey.at =
        shares.map(|(site, share)| Holder { site: site.parse().unwrap(), share }).into();
    workload.survey.staged = false;
    let night = Night::simulate(&workload, 0, Trace::Off, false).unwrap();
    assert!(night.uploads.count <= 100, "{night}");
}

#[test]
fn a_site_that_is_down_from_the_start_computes_nothing_until_it_comes_up() {
    let down = "when = 'start', do = 'kill', what = 'site'";
    let for_good = format!("{{ {down}, site = 'oslo' }}");
    let for_a_while = format!("{{ {down}, site = 'luanda', for_s = 20 }}");
    let night = night("night.toml", &[&for_good, &for_a_while]);
    assert!(night.sites[1].chunks == 0 && night.sites[5].first_s > 20.0, "{night}");
}

#[test]
fn a_notice_saves_most_of_what_reclaimed_nodes_would_lose() {
    let repeated = |notice_s: u32| {
        let times = format!("at_s = {}, notice_s = {notice_s}", 30 - notice_s);
        let event = format!("{{ {times}, do = 'reclaim', site = 'oslo', fraction = 0.5 }}");
        night("night.toml", &[&event]).sites.iter().map(|site| site.repeated).sum::<u64>()
    };
    let (with, without) = (repeated(15), repeated(0));
    assert!(with < without / 2, "{with} chunks were repeated with a notice, {without} without");
}

/// Each site's nodes need more input than one gateway's cable carries, and outputs are ten times
/// as large as chunks.
#[test]
fn a_step_whose_costs_are_known_sends_no_more_partials_than_the_first() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/steps.toml");
    let workload = Workload { runs: 2, ..load_workload(&file).unwrap() }.thin(25);
    let steps = Night::simulate_runs(&workload, 0, Trace::Off, false).unwrap();
    let [first, second] = &steps[..] else { panic!("there are two runs") };
    assert!(second.uploads.count <= first.uploads.count, "{first}\n{second}");
    assert!(first.ratio() < 1.5 && second.ratio() < 1.5, "{first}\n{second}");
}

/// Each chunk that another site finishes in luanda's place leaves luanda some eight partials more.
/// Unpriced, such copies made the save take 35 s. A site that is slow throughout is still helped.
#[test]
fn stragglers_behind_thin_links_are_copied_only_if_their_pieces_can_leave_in_time() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/inversion.toml");
    [("0.3", 3), ("1", 40)].into_par_iter().for_each(|(fraction, factor)| {
        let mut workload = Workload { runs: 1, ..load_workload(&file).unwrap() }.thin(3);
        let slow = format!(
            "{{ at_s = 40, do = 'slow', site = 'luanda', fraction = {fraction}, factor = {factor} }}"
        );
        workload.events.push(Event::parse(&slow, &workload.topology).unwrap());
        let night = Night::simulate(&workload, 0, Trace::Off, false).unwrap();
        assert!(night.ratio() < 1.6, "{night}");
    });
}

/// Two of oslo's nodes are taken every other second. Those that go first may have no mirrors.
#[test]
fn nodes_that_are_often_taken_lose_little_finished_work() {
    let events = (3..30).map(|turn| {
        let at_s = 2 * turn;
        format!("{{ at_s = {at_s}, do = 'kill', what = 'nodes', site = 'oslo', fraction = 0.05, for_s = 0.5 }}")
    });
    let events = Vec::from_iter(events);
    let night = night("wide-aperture.toml", &Vec::from_iter(events.iter().map(String::as_str)));
    let repeated: u64 = night.sites.iter().map(|site| site.repeated).sum();
    assert!(repeated < night.sites[1].chunks / 10, "{night}");
}

#[test]
fn once_costs_are_known_nodes_with_one_slot_add_up_most_large_outputs_themselves() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/inversion.toml");
    let workload = Workload { runs: 2, ..load_workload(&file).unwrap() }.thin(10);
    let steps = Night::simulate_runs(&workload, 0, Trace::Off, false).unwrap();
    let [first, second] = &steps[..] else { panic!("there are two runs") };
    assert!(second.bytes_between_nodes < first.bytes_between_nodes * 2 / 3, "{first}\n{second}");
    assert!(second.ratio() < first.ratio() + 0.05, "{first}\n{second}");
}

#[test]
fn a_new_leader_that_has_yet_to_hear_of_its_share_sends_no_fragments() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/inversion.toml");
    let uploads = |victims: &[&str]| {
        let mut workload = Workload { runs: 1, ..load_workload(&file).unwrap() }.thin(10);
        let kill = |victim| format!("{{ at_s = 20, do = 'kill', {victim} }}");
        let event = |victim| Event::parse(&kill(victim), &workload.topology).unwrap();
        workload.events = victims.iter().map(event).collect();
        Night::simulate(&workload, 0, Trace::Off, false).unwrap().uploads.count
    };
    let leader = "what = 'leader', site = 'oslo'";
    let (told_at_once, told_late) = (uploads(&[leader]), uploads(&[leader, "what = 'scheduler'"]));
    assert!(told_late < told_at_once * 3 / 2, "{told_late} uploads, against {told_at_once}");
}

/// Most chunks run at three sites at one end of a chain, and most replicas lie at the other. Dealt by
/// the replicas' links, the slices of 24 partials crossed 70 Mb/s, and the night took over four floors.
#[test]
fn a_dense_result_is_added_up_before_a_thin_link_from_few_partials() {
    let workload = gridspan_floor::dense_workload(70005).unwrap().shrink(20.0).thin(30);
    let night = Night::simulate(&workload, 0, Trace::Off, false).unwrap();
    assert!(night.ratio() < 2.0 && night.uploads.count <= 10, "{night}");
}
