//! The chooser on small graphs, with links that drain in virtual time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridspan_model::{Peer, Priority, Rate, Role, Time};

use super::{Chooser, Demand, Edge, Forecast, Load, Topology};
use crate::frame::{Adjacency, Advert, Incarnation};

const STEP: Duration = Duration::from_millis(2);

/// Two gateways, a rate in Mb/s and a round trip in milliseconds. A gateway is named by its
/// site's letter and a digit, and the graph is seen from `a0`.
type Wire = (&'static str, &'static str, f64, u64);

fn gateway(name: &str) -> Peer {
    Peer { site: name[..1].parse().unwrap(), role: Role::Gateway, name: name.parse().unwrap() }
}

fn incarnation(name: &str) -> Incarnation {
    Incarnation(u64::from_str_radix(name, 16).unwrap())
}

fn adverts(wires: &[Wire]) -> BTreeMap<Peer, Advert> {
    let mut adverts = BTreeMap::new();
    for &(a, b, _, milliseconds) in wires {
        for (from, to) in [(a, b), (b, a)] {
            let (peer, round_trip) = (gateway(from), Duration::from_millis(milliseconds));
            let blank = Advert {
                peer,
                incarnation: incarnation(from),
                version: 0,
                throughput: None,
                neighbours: vec![],
                dead: vec![],
                sick: vec![],
            };
            let adjacency = Adjacency { incarnation: incarnation(to), round_trip, generation: 0 };
            adverts.entry(peer).or_insert(blank).neighbours.push(adjacency);
        }
    }
    adverts
}

fn topology(adverts: BTreeMap<Peer, Advert>) -> Topology {
    Topology::new(
        gateway("a0"),
        &adverts.into_iter().map(|(peer, a)| (peer, Arc::new(a))).collect(),
    )
}

/// For ten seconds, gives each destination bytes at its rate in Mb/s. Returns the rate that each
/// got, and what all links carried together.
fn deliver(wires: &[Wire], offered: &[(&str, f64)]) -> (Vec<f64>, f64) {
    let (topology, span) = (topology(adverts(wires)), Duration::from_secs(10));
    let load = |(from, to)| {
        let joins = |wire: &&Wire| {
            [(from, to), (to, from)].contains(&(incarnation(wire.0), incarnation(wire.1)))
        };
        let capacity = Rate::from_mbit(wires.iter().find(joins).unwrap().2);
        Load { capacity, ahead_bytes: 0, bars_detours: false, lacks_credit: false }
    };
    let mut loads: Vec<Load> = topology.edges.iter().map(|edge| load(edge.incarnations)).collect();
    let demand = |&(name, _): &(&str, f64)| Demand {
        member: topology.index_of(gateway(name)).unwrap(),
        may_detour: true,
        waiting_bytes: 0,
        stalled: Duration::ZERO,
        served_bytes: 0,
    };
    let (mut demands, mut carried_bytes) = (offered.iter().map(demand).collect::<Vec<_>>(), 0);
    for _ in 0..span.div_duration_f64(STEP) as u32 {
        for (demand, (_, mbit)) in demands.iter_mut().zip(offered) {
            demand.waiting_bytes += Rate::from_mbit(*mbit).bytes_in(STEP);
        }
        carried_bytes += send_all(&topology, &mut loads, &mut demands);
        for load in &mut loads {
            load.ahead_bytes = load.ahead_bytes.saturating_sub(load.capacity.bytes_in(STEP));
        }
    }
    let mbit = |bytes| Rate::of(bytes, span).mbit();
    (demands.iter().map(|demand| mbit(demand.served_bytes)).collect(), mbit(carried_bytes))
}

fn send_all(topology: &Topology, loads: &mut [Load], demands: &mut [Demand]) -> u64 {
    let mut carried_bytes = 0;
    loop {
        let places: Vec<usize> =
            (0..demands.len()).filter(|&d| demands[d].waiting_bytes > 0).collect();
        let waiting: Vec<Demand> = places.iter().map(|&place| demands[place]).collect();
        let chooser =
            Chooser { topology, priority: Priority::Normal, loads, lateness: Duration::ZERO };
        let Some(choice) = chooser.choose(&waiting) else { return carried_bytes };
        let demand = &mut demands[places[choice.demand]];
        let bytes = choice.segment_bytes.min(demand.waiting_bytes);
        demand.waiting_bytes -= bytes;
        demand.served_bytes += bytes;
        choice.edges.iter().for_each(|&edge| loads[edge].ahead_bytes += bytes);
        carried_bytes += bytes * choice.edges.len() as u64;
    }
}

const DIAMOND: [Wire; 5] = [
    ("a0", "b0", 1000.0, 5),
    ("a0", "c0", 1000.0, 20),
    ("a0", "d0", 50.0, 150),
    ("b0", "d0", 50.0, 150),
    ("c0", "d0", 100.0, 120),
];

#[test]
fn traffic_that_fits_the_direct_link_takes_no_relay() {
    let (rates, carried) = deliver(&DIAMOND, &[("d0", 45.0)]);
    assert!(rates[0] > 44.0 && carried == rates[0], "{rates:?} {carried}");
}

#[test]
fn a_slow_site_gets_its_whole_cut_beside_greedy_neighbours() {
    let (rates, _) = deliver(&DIAMOND, &[("b0", 2000.0), ("c0", 2000.0), ("d0", 400.0)]);
    assert!(rates[2] > 0.97 * 200.0, "{rates:?}");
    assert!(rates.iter().sum::<f64>() > 0.97 * 2050.0, "{rates:?}");
}

#[test]
fn reading_ahead_goes_round_a_link_that_higher_priorities_fill() {
    let topology = topology(adverts(&DIAMOND));
    let load = |edge: &Edge| {
        let is_direct = edge.incarnations == (incarnation("a0"), incarnation("d0"));
        let ahead_bytes = if is_direct { 750_000 } else { 0 };
        Load {
            capacity: Rate::from_mbit(200.0),
            ahead_bytes,
            bars_detours: false,
            lacks_credit: false,
        }
    };
    let loads: Vec<Load> = topology.edges.iter().map(load).collect();
    let (priority, lateness) = (Priority::Background, Duration::ZERO);
    let chooser = Chooser { topology: &topology, priority, loads: &loads, lateness };
    let hops = |waiting_bytes| {
        let member = topology.index_of(gateway("d0")).unwrap();
        let stalled = Duration::ZERO;
        let demand = Demand { member, may_detour: true, waiting_bytes, stalled, served_bytes: 0 };
        chooser.choose(&[demand]).map(|choice| choice.edges.len())
    };
    assert_eq!(hops(4 << 20), Some(2));
    assert_eq!(hops(64 << 10), None);
}

#[test]
fn a_site_behind_a_relay_is_not_starved_by_the_relays_own_traffic() {
    let chain = [("a0", "b0", 100.0, 10), ("b0", "c0", 100.0, 10)];
    let (rates, _) = deliver(&chain, &[("b0", 200.0), ("c0", 200.0)]);
    assert!(rates.iter().all(|rate| *rate > 45.0), "{rates:?}");
}

/// Three gateways at `a` and three at `b`, all of which hear each other.
fn three_rails() -> Vec<Wire> {
    let names = ["a0", "a1", "a2", "b0", "b1", "b2"];
    let pairs = names.into_iter().flat_map(|a| names.map(|b| (a, b))).filter(|(a, b)| a < b);
    pairs.map(|(a, b)| if a[..1] == b[..1] { (a, b, 1e4, 0) } else { (a, b, 100.0, 50) }).collect()
}

fn rails_from_a(topology: &Topology) -> Vec<(Incarnation, Incarnation)> {
    let edges = topology.links().filter(|edge| edge.sites.0 == gateway("a0").site);
    edges.map(|edge| edge.incarnations).collect()
}

#[test]
fn a_lost_gateways_rail_goes_to_the_next_and_the_other_rails_stay() {
    let pairs = |names: [(&str, &str); 3]| names.map(|(a, b)| (incarnation(a), incarnation(b)));
    let mut adverts = adverts(&three_rails());
    let whole = topology(adverts.clone());
    assert_eq!(rails_from_a(&whole), pairs([("a0", "b0"), ("a1", "b1"), ("a2", "b2")]));
    adverts.get_mut(&gateway("b0")).unwrap().neighbours.clear();
    let rest = topology(adverts);
    assert_eq!(rails_from_a(&rest), pairs([("a0", "b1"), ("a1", "b1"), ("a2", "b2")]));
}

#[test]
fn bulk_changes_rail_only_if_it_must() {
    let (rates, carried) = deliver(&three_rails(), &[("b0", 400.0)]);
    assert!(rates[0] > 99.0 && carried == rates[0], "{rates:?} {carried}");
    let (rates, carried) = deliver(&three_rails(), &[("b1", 50.0)]);
    assert!(rates[0] > 49.0 && carried == 2.0 * rates[0], "{rates:?} {carried}");
}

#[test]
fn a_link_that_only_one_end_hears_is_no_link() {
    let mut adverts = adverts(&[("a0", "b0", 100.0, 10)]);
    let whole = topology(adverts.clone());
    adverts.get_mut(&gateway("b0")).unwrap().neighbours.clear();
    let cut = topology(adverts);
    assert_eq!(cut.reachable().count(), 1);
    assert!(cut.broken_since(&whole).contains(&(incarnation("a0"), incarnation("b0"))));
}

#[test]
fn a_report_does_not_erase_segments_that_it_cannot_have_seen() {
    let (at, way) = (|ms| Time(Duration::from_millis(ms)), Duration::from_millis(50));
    let (capacity, mut forecast) = (Rate { bytes_per_second: 1e6 }, Forecast::default());
    forecast.sent(at(1000), way, Priority::Normal, 500_000, capacity);
    forecast.reported(at(1080), way, [0; 4], capacity);
    assert_eq!(forecast.ahead_bytes(at(1125), Priority::Normal, capacity), 375_000);
    assert_eq!(forecast.ahead_bytes(at(1125), Priority::Urgent, capacity), 0);
    forecast.reported(at(1130), way, [0; 4], capacity);
    assert_eq!(forecast.ahead_bytes(at(1130), Priority::Normal, capacity), 0);
}

#[test]
fn a_link_that_higher_priorities_fill_stays_closed_between_reports() {
    let (at, way) = (|ms| Time(Duration::from_millis(ms)), Duration::from_millis(50));
    let (capacity, mut forecast) = (Rate { bytes_per_second: 1e6 }, Forecast::default());
    forecast.reported(at(1000), way, [0, 0, 30_000, 30_000], capacity);
    assert_eq!(forecast.ahead_bytes(at(1200), Priority::Background, capacity), 30_000);
    assert_eq!(forecast.ahead_bytes(at(1200), Priority::Normal, capacity), 0);
}
