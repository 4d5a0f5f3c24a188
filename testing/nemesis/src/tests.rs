use std::{collections::BTreeSet, time::Duration};

use gridspan_model::workload::{Action, Direction, Disk, Topology, Victim};

use crate::{Choice, Fault, Generator, Lasting, Profile, Step};

const BRIEFLY: &[Lasting] = &[Lasting::Uniform(1.0, 2.0)];

fn ring(sites: usize) -> Topology {
    let site = |it| format!("{{ name = 's{it}', nodes = 2, replicas = {} }}", u8::from(it < 3));
    let link =
        |it| format!("{{ between = ['s{it}', 's{}'], mbit = 100, rtt_ms = 10 }}", (it + 1) % sites);
    let [sites, links] = [Vec::from_iter((0..sites).map(site)), (0..sites).map(link).collect()];
    let text = format!("site = [{}]\nlink = [{}]", sites.join(","), links.join(","));
    Topology::parse("a ring", &text).unwrap()
}

/// Those that are a single event.
fn simple_choices() -> Vec<Choice> {
    use {Fault::*, Victim::*};
    let victims = [Leader, Gateway, Scheduler, Nodes, Site, All];
    let ways = [None, Some(Direction::In), Some(Direction::Out)];
    let others = [AddNodes, SlowNodes, StallNodes, CutLink, CutLinkOneWay, SlowLink, ChokeLink];
    let faults = [&victims.map(Kill)[..], &victims.map(Pause), &ways.map(Partition), &others];
    let choice = |fault| Choice::new(1, fault, BRIEFLY).disks(&[None, Some(Disk::Old)]);
    faults.concat().into_iter().map(choice).collect()
}

#[test]
fn a_drawn_event_is_valid_and_is_counted_as_the_fault_that_was_drawn() {
    let topology = ring(4);
    let (mut generator, choices) = (Generator::new(0, &topology), simple_choices());
    let sick = Fault::sick_parts().into_iter().chain([Fault::Blip]);
    let choices = [choices, sick.map(|fault| Choice::new(1, fault, BRIEFLY)).collect()].concat();
    for injection in (0..1000).map(|_| generator.draw(&choices)) {
        let [event] = &injection.events[..] else { panic!("{injection:?}") };
        event.validate(&topology).unwrap();
        assert_eq!(Fault::of(&event.action), Some(injection.fault));
    }
}

#[test]
fn a_three_way_partition_has_three_sides() {
    for (seed, sites) in (0..90).zip([3, 4, 5].into_iter().cycle()) {
        let choices = [Choice::new(1, Fault::ThreeWayPartition, BRIEFLY)];
        let events = Generator::new(seed, &ring(sites)).draw(&choices).events;
        let sides = Vec::from_iter(events.into_iter().map(|event| match event.action {
            Action::Partition { sites, .. } => BTreeSet::from_iter(sites),
            other => panic!("{other:?}"),
        }));
        assert!(sides[0].is_disjoint(&sides[1]) && sides.iter().all(|side| !side.is_empty()));
        assert!(sides[0].len() + sides[1].len() < sites, "{sides:?}");
    }
}

#[test]
fn a_seed_gives_one_schedule_of_a_few_kinds() {
    let choices = &simple_choices();
    let profile =
        Profile { choices, swarm: Some(2..=2), faults: 30..=30, share_in_phases: 0.5, backups: 1 };
    let schedule = |seed| Generator::new(seed, &ring(3)).schedule(&profile, Duration::from_secs(9));
    assert_eq!(schedule(1), schedule(1));
    assert_ne!(schedule(1), schedule(2));
    let kinds = schedule(1).into_iter().filter_map(|(_, step)| match step {
        Step::Inject(injection) => Some(injection.fault.to_string()),
        Step::BackUp => None,
    });
    assert_eq!(BTreeSet::from_iter(kinds).len(), 2);
}

#[test]
fn no_two_faults_have_one_name() {
    assert!(Fault::all().into_iter().all(|fault| Fault::named(&fault.to_string()) == Some(fault)));
}
