use std::{fs, path::Path};

use super::*;

fn read(name: &str) -> std::io::Result<String> {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(name))
}

pub(crate) fn workload(name: &str) -> Workload {
    Workload::parse(name, &read(&format!("{name}.toml")).unwrap(), read).unwrap()
}

#[test]
fn the_floors_are_those_in_the_workloads_readme() {
    let readme = read("README.md").unwrap();
    let rows: Vec<_> = readme.lines().filter(|line| line.ends_with(" s |")).collect();
    assert_eq!(rows.len(), 24);
    for row in rows {
        let cells: Vec<_> = row.split('|').map(|cell| cell.trim().trim_matches('`')).collect();
        let workload = workload(cells[1]);
        for (cell, found) in
            [(cells[3], floor(&workload)), (cells[4], floor_without_relays(&workload))]
        {
            let listed: f64 = cell.replace([',', ' ', 's'], "").parse().unwrap();
            let found = found.unwrap().seconds;
            assert!((found - listed).abs() < 0.75, "{row}: {found}");
        }
    }
}

#[test]
fn a_survey_that_need_not_move_has_a_lower_floor() {
    assert!((warm_floor(&workload("remigration")).unwrap().seconds - 338.0).abs() < 0.75);
}

#[test]
fn after_an_edit_only_the_chunks_that_read_it_count() {
    assert!((warm_floor(&workload("rework")).unwrap().seconds - 78.0).abs() < 0.75);
}

#[test]
fn shrinking_divides_the_floor_and_thinning_leaves_it() {
    let night = workload("bad-night");
    let small = floor(&night.clone().shrink(20.0).thin(50)).unwrap().seconds;
    assert!((20.0 * small / floor(&night).unwrap().seconds - 1.0).abs() < 1e-3);
}

#[test]
fn scaling_leaves_the_floor() {
    for name in ["link-drop", "uplinks", "gradient"] {
        let scaled = solve_floor(&workload(name).scale(40.0)).unwrap().seconds;
        let full = solve_floor(&workload(name)).unwrap().seconds;
        assert!((scaled / full - 1.0).abs() < 1e-3, "{name}: {scaled} and {full}");
    }
}

#[test]
fn stored_floors_are_found_at_any_size_and_the_small_ones_are_what_solving_gives() {
    let mut solved = 0;
    for name in StoredFloor::all().into_keys() {
        let full = workload(&name);
        for sized in [full.clone().shrink(10.0).thin(20), full.clone().scale(300.0).thin(7), full] {
            let stored = StoredFloor::find(&sized);
            let stored = stored.unwrap_or_else(|| panic!("run `gridspan-simulator floors {name}`"));
            if sized.topology.sites.len() <= 6 {
                let seconds = solve_floor(&sized).unwrap().seconds;
                assert!((stored.seconds / seconds - 1.0).abs() < 1e-3, "{stored:?}: {seconds}");
                solved += 1;
            }
        }
    }
    assert!(solved > 0);
}

#[test]
fn an_edited_workload_has_no_stored_floor() {
    let edits: [fn(&mut Workload); 4] = [
        |league| league.survey.gb += 1.0,
        |league| league.topology.links[3].mbit += 1.0,
        |league| league.topology.sites[5].nodes += 1,
        |league| league.events = workload("link-drop").events,
    ];
    for edit in edits {
        let mut league = workload("league");
        edit(&mut league);
        assert_eq!(StoredFloor::find(&league), None);
    }
}

#[test]
fn nodes_count_until_their_notice_ends_and_a_site_that_starts_down_never_does() {
    let floor_with = |event: String| {
        let mut night = workload("night");
        night.events.push(gridspan_model::workload::Event::parse(&event, &night.topology).unwrap());
        floor(&night).unwrap().seconds
    };
    let nodes = "site = 'oslo', fraction = 0.5";
    assert_eq!(
        floor_with(format!(
            "{{ at_s = 100, do = 'reclaim', {nodes}, notice_s = 60, for_s = 360 }}"
        )),
        floor_with(format!("{{ at_s = 160, do = 'kill', what = 'nodes', {nodes}, for_s = 300 }}"))
    );
    let kill = "do = 'kill', what = 'site', site = 'oslo'";
    assert_eq!(
        floor_with(format!("{{ when = 'start', {kill} }}")),
        floor_with(format!("{{ at_s = 0, {kill} }}"))
    );
}

#[test]
fn losing_the_only_holder_for_good_has_no_floor() {
    let text = read("bad-night.toml").unwrap().replace("delft", "bergen").replace("900", "100");
    assert!(matches!(floor(&Workload::parse("", &text, read).unwrap()), Err(Error::Endless)));
}

#[test]
fn uneven_workloads_are_valid_and_have_floors() {
    for workload in (0..12).map(|seed| uneven_workload(seed).unwrap()) {
        workload.validate().unwrap();
        assert!(warm_floor(&workload).unwrap().seconds <= floor(&workload).unwrap().seconds + 1.0);
    }
}

#[test]
fn random_workloads_are_valid_repeatable_and_about_a_night_long() {
    for seed in 0..40 {
        let workload = random_workload(seed).unwrap();
        workload.validate().unwrap();
        let seconds = floor(&workload).unwrap().seconds;
        assert!((600.0..15_000.0).contains(&seconds), "seed {seed}: {seconds}");
    }
    assert_eq!(random_workload(7).unwrap(), random_workload(7).unwrap());
}
