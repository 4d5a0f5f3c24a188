//! The night with one part of one host sick from its twentieth second on.

use std::path::Path;

use gridspan_model::workload::{Action, Event, Victim, Workload};
use gridspan_nemesis::{Choice, Fault, Generator, Lasting};
use gridspan_simulator::{Night, Trace, load_workload};
use rayon::prelude::*;

/// What any one sick part may cost, beyond the loss of a compute host's slots.
const ALLOWANCE_S: f64 = 10.0;

#[test]
fn no_sick_part_costs_the_night_more_than_ten_seconds() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/night.toml");
    let calm = load_workload(&path).unwrap().shrink(20.0).thin(20);
    let night_with = |action: Option<Action>| {
        let event = |action| Event { at_s: Some(20.0), when: None, action, for_s: None };
        let workload = Workload { events: Vec::from_iter(action.map(event)), ..calm.clone() };
        Night::simulate(&workload, 0, Trace::Off, false).unwrap()
    };
    let calm_s = night_with(None).makespan_s;
    let mut generator = Generator::new(0, &calm.topology);
    let draw = |fault| generator.draw(&[Choice::new(1, fault, &[Lasting::UntilHealed])]);
    let injections = Vec::from_iter(Fault::sick_parts().into_iter().map(draw));
    injections.into_par_iter().for_each(|injection| {
        let action = injection.events[0].action.clone();
        let without_it_s = match action.target() {
            Some((what @ Victim::Host, site, _)) => {
                night_with(Some(Action::Kill { what, site, fraction: None, disk: None })).makespan_s
            }
            _ => calm_s,
        };
        let night = night_with(Some(action.clone()));
        assert!(night.makespan_s <= without_it_s + ALLOWANCE_S, "{action:?}: {night}");
    });
}
