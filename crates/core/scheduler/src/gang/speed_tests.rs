//! Placing by speed, and the advice, on six unequal sites.

use std::time::Duration;

use gridspan_model::{
    Link, Network,
    mpi::{Mpi, Pace},
};
use gridspan_protocol::gang::Waiting;

use super::{
    advice::advice,
    balance::{Balance, Choice, Offer},
    tests::{gateway, work},
};

const GIB: u64 = 1 << 30;

/// Each site's slots, their speed, and its place on a line in milliseconds.
type Row = (&'static str, u32, f64, u64);
const SITES: [Row; 6] = [
    ("a", 2, 0.6, 0),
    ("b", 3, 1.2, 5),
    ("c", 1, 3.0, 18),
    ("d", 2, 2.0, 28),
    ("e", 1, 0.9, 85),
    ("f", 3, 0.5, 150),
];

fn network() -> Network {
    let pairs = SITES.iter().flat_map(|from| SITES.map(|to| (from, to)));
    let link = |(from, to): (&Row, Row)| Link {
        from: gateway(from.0).site,
        to: gateway(to.0).site,
        capacity: Default::default(),
        used: Default::default(),
        round_trip: Duration::from_millis(from.3.abs_diff(to.3)),
    };
    Network { links: pairs.map(link).collect(), ..Network::default() }
}

fn offers(slot_memory_bytes: u64) -> [Offer; 6] {
    SITES.map(|(name, slots, ..)| Offer { gateway: gateway(name), slots, slot_memory_bytes })
}

/// Of a job that had a rank of 1 GiB on each slot, and 6 s of work for each at a speed of 1.
fn pace(communication_s: f64) -> Pace {
    let busy = SITES.map(|it| (gateway(it.0).site, Duration::from_secs_f64(6.0 / it.2)));
    let communication = Duration::from_secs_f64(communication_s);
    Pace { ranks: 12, busy: busy.into(), communication, rank_memory_bytes: GIB }
}

fn shape(choice: Option<Choice>) -> String {
    let parts = choice.into_iter().flat_map(|choice| choice.parts);
    Vec::from_iter(parts.map(|part| format!("{}{}", part.gateway.site, part.ranks))).join(" ")
}

fn best(work: &Mpi, communication_s: f64, slot_memory_bytes: u64) -> String {
    shape(Balance::new(work, &pace(communication_s), &offers(slot_memory_bytes), &network()).best())
}

#[test]
fn fast_slots_get_more_ranks_and_a_site_that_costs_more_than_it_computes_gets_none() {
    let work = work(None);
    assert_eq!(best(&work, 0.0, 64 * GIB), "a2 b6 c6 d8 e1 f3");
    assert_eq!(best(&work, 1.8, 64 * GIB), "a2 b6 c5 d6");
    assert_eq!(best(&work, 600.0, 64 * GIB), "d2");
}

#[test]
fn ranks_share_a_slot_only_if_it_has_twice_their_memory_and_they_have_one_core_each() {
    let mut work = work(None);
    assert_eq!(best(&work, 0.0, 4 * GIB), "a2 b6 c2 d4 e1");
    // Fewer ranks would each need more.
    assert_eq!(best(&work, 600.0, GIB), "a2 b3 c1 d2 e1 f3");
    work.needs.gpus = 1;
    assert_eq!(best(&work, 0.0, 64 * GIB), "b3 c1 d2");
}

#[test]
fn a_given_number_of_ranks_goes_where_it_ends_soonest_if_it_fits() {
    let (work, pace) = (work(None), pace(1.8));
    let balance = Balance::new(&work, &pace, &offers(64 * GIB), &network());
    let shapes = [2, 12, 97].map(|ranks| shape(balance.best_for(ranks)));
    assert_eq!(shapes, ["d2", "b3 c4 d4 e1", ""]);
}

#[test]
fn advice_is_given_only_where_the_jobs_own_times_show_a_gain() {
    let advised = |pace: &Pace| {
        let slowest = *pace.busy.values().max().unwrap();
        let elapsed = (slowest + pace.communication) * pace.ranks;
        let waiting = Waiting { elapsed, waited: elapsed / 2, ..Waiting::default() };
        let said = advice(&work(None), waiting, pace, &offers(64 * GIB), &network());
        said.split('`').nth(1).map(String::from)
    };
    assert_eq!(advised(&pace(1.8)).as_deref(), Some("--sites a,b,c,d -n auto"));
    let mut equal = pace(0.5);
    equal.busy.values_mut().for_each(|busy| *busy = Duration::from_secs(6));
    assert_eq!(advised(&equal), None);

    // Three ranks would fit at `b`, whose speed is not known.
    let mut fast = Pace { ranks: 3, ..pace(1.8) };
    fast.busy.retain(|&site, _| ["c", "d"].map(|name| gateway(name).site).contains(&site));
    fast.busy.values_mut().for_each(|busy| *busy = Duration::from_secs(6));
    assert_eq!(advised(&fast), None);
    fast.communication = Duration::from_secs(60);
    assert_eq!(advised(&fast).as_deref(), Some("--sites b"));
}
