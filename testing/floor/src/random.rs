//! Nights that nobody has tuned for: sparse and lopsided graphs, loss, shared uplinks, a survey at
//! many sites, a submitter far from it, and links that drop or flap.

use std::ops::Range;

use gridspan_model::workload::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::{Error, floor};

/// The consortium's real sizes. The survey is cut down where the links could not move it in a night.
const NODES: f64 = 3000.0;
const MOST_SURVEY_GB: f64 = 400.0;
const NIGHT_S: f64 = 1500.0;

/// At full size, to be shrunk and thinned like any other. One seed always gives the same one.
pub fn random_workload(seed: u64) -> Result<Workload, Error> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let topology = topology(random);
    let mut workload = job(topology, random);
    let mut seconds = fluid_floor_s(&workload)?;
    if seconds > NIGHT_S {
        workload.survey.gb = (workload.survey.gb * NIGHT_S / seconds).ceil();
        seconds = fluid_floor_s(&workload)?;
    }
    workload.events = events(&workload.topology, seconds, random);
    Ok(workload)
}

/// A random night in which every chunk writes all of a result of 1, 2 or 4% of the survey.
pub fn dense_workload(seed: u64) -> Result<Workload, Error> {
    let mut workload = random_workload(seed)?;
    workload.image.gb = workload.survey.gb * [0.01, 0.02, 0.04][(seed % 3) as usize];
    workload.image.aperture = 1.0;
    Ok(workload)
}

/// With no spread, the floor would count hundreds of rounds of whole chunks, which takes minutes.
fn fluid_floor_s(workload: &Workload) -> Result<f64, Error> {
    let compute = Compute { spread: 0.5, ..workload.compute.clone() };
    Ok(floor(&Workload { compute, ..workload.clone() })?.seconds)
}

fn topology(random: &mut impl Rng) -> Topology {
    let mut sites = sites(random);
    let count = sites.len();
    let replicas = if count >= 5 && random.random_bool(0.7) { 5 } else { 3 };
    sites.iter_mut().take(replicas).for_each(|site| site.replicas = 1);
    sites.shuffle(random);
    // Places on a map, in milliseconds of round trip, crowded towards one corner.
    let mut coordinate = || 105.0 * random.random::<f64>().powi(2);
    let places: Vec<_> = (0..count).map(|_| (coordinate(), coordinate())).collect();
    let (lopsided, lossy) = (random.random_bool(0.4), random.random_bool(0.3));
    let mut links = Vec::new();
    for (one, other) in pairs(count, random) {
        let distance = (places[one].0 - places[other].0).hypot(places[one].1 - places[other].1);
        let loses = lossy && random.random_bool(0.5);
        links.push(LinkSpec {
            between: [sites[one].name, sites[other].name],
            mbit: mbit(random),
            mbit_back: (lopsided && random.random_bool(0.5)).then(|| mbit(random)),
            rtt_ms: (3.0 + distance).round(),
            loss_percent: if loses { rounded(log_uniform(0.01..1.0, random)) } else { 0.0 },
        });
    }
    Topology { sites, links, gateways: Default::default(), host_speed: 1.0 }
}

fn sites(random: &mut impl Rng) -> Vec<SiteSpec> {
    let weights: Vec<_> =
        (0..random.random_range(4..=9)).map(|_| log_uniform(1.0..10.0, random)).collect();
    let (total, capped) = (weights.iter().sum::<f64>(), random.random_bool(0.25));
    let site = |(index, weight): (usize, &f64)| SiteSpec {
        name: format!("site{index}").parse().expect("a word and a digit"),
        nodes: (NODES * weight / total).round() as u32,
        slots: 1,
        speed: rounded(random.random_range(0.6..1.4)),
        replicas: 0,
        uplink_mbit: (capped && random.random_bool(0.6)).then(|| 2.0 * mbit(random)),
    };
    weights.iter().enumerate().map(site).collect()
}

/// A star, a chain or any tree, and then each other pair with some probability.
fn pairs(count: usize, random: &mut impl Rng) -> Vec<(usize, usize)> {
    let shape = random.random_range(0..4);
    let density = *[0.0, 0.15, 0.3, 0.6, 1.0].choose(random).expect("not empty");
    let mut pairs = Vec::new();
    for site in 1..count {
        let parent = [0, site - 1].get(shape).copied().unwrap_or(random.random_range(0..site));
        let linked = (0..site).filter(|&other| other == parent || random.random_bool(density));
        pairs.extend(linked.map(|other| (other, site)));
    }
    pairs
}

fn job(topology: Topology, random: &mut impl Rng) -> Workload {
    let holders = *[1, 1, 2, 3, topology.sites.len()].choose(random).expect("not empty");
    let holders = topology.sites.choose_multiple(random, holders);
    let weights: Vec<_> = holders.map(|site| (site.name, random.random_range(1.0..4.0))).collect();
    let total: f64 = weights.iter().map(|(_, weight)| weight).sum();
    let at = weights.iter().map(|&(site, weight)| Holder { site, share: weight / total }).collect();
    let anywhere = topology.sites.choose(random).expect("not empty").name;
    let from = rounded(random.random_range(0.0..0.9));
    let hot = Hot { from, to: rounded(from + 0.05), factor: random.random_range(2..=4).into() };
    Workload {
        runs: 1,
        survey: Survey {
            gb: MOST_SURVEY_GB,
            chunk_mb: random.random_range(2..=5).into(),
            at,
            compressible: false,
            staged: false,
            batch: None,
        },
        model: Model {
            gb: rounded(random.random_range(0.5..2.0)),
            at: if random.random_bool(0.5) { anywhere } else { weights[0].0 },
            aperture: 1.0,
            edit: None,
        },
        image: Image {
            gb: rounded(random.random_range(0.5..2.0)),
            dtype: *Dtype::ALL.choose(random).expect("not empty"),
            aperture: f64::from(random.random_range(5..=30)) / 1000.0,
        },
        map: None,
        compute: Compute {
            node_seconds_per_gb: random.random_range(6000..=12_000).into(),
            spread: rounded(random.random_range(0.0..0.5)),
            hot: Vec::from_iter(random.random_bool(0.25).then_some(hot)),
        },
        events: Vec::new(),
        topology,
    }
}

fn events(topology: &Topology, night_s: f64, random: &mut impl Rng) -> Vec<Event> {
    let at = |share: f64, lasts: Option<f64>, action| Event {
        at_s: Some((share * night_s).round()),
        when: None,
        action,
        for_s: lasts.map(|share| (share * night_s).round()),
    };
    let mut events = Vec::new();
    if random.random_bool(0.35) {
        let LinkSpec { between, mbit, .. } = *topology.links.choose(random).expect("not empty");
        let mbit = (mbit * random.random_range(0.1..0.5)).round().max(25.0);
        let drop = Action::Link { between, mbit, mbit_back: None };
        events.push(at(random.random_range(0.2..0.7), None, drop));
    }
    if random.random_bool(0.3) {
        let between = topology.links.choose(random).expect("not empty").between;
        let (first, period) = (random.random_range(0.1..0.3), random.random_range(0.1..0.15));
        for flap in 0..random.random_range(2..=4) {
            let cut = Action::Link { between, mbit: 0.0, mbit_back: None };
            events.push(at(first + f64::from(flap) * period, Some(period / 3.0), cut));
        }
    }
    if random.random_bool(0.25) {
        let site = topology.sites.choose(random).expect("not empty").name;
        let fraction = rounded(random.random_range(0.1..1.0));
        let slow = Action::Slow { site, fraction, factor: random.random_range(2..=4).into() };
        events.push(at(random.random_range(0.1..0.6), None, slow));
    }
    events
}

fn mbit(random: &mut impl Rng) -> f64 {
    (log_uniform(50.0..1000.0, random) / 10.0).round() * 10.0
}

pub(crate) fn log_uniform(range: Range<f64>, random: &mut impl Rng) -> f64 {
    random.random_range(range.start.ln()..range.end.ln()).exp()
}

pub(crate) fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}
