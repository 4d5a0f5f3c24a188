//! Leagues that nobody has tuned for: 16 to 40 sites around a core of five, with lent nodes, a link
//! that drops and a site that is lost.

use gridspan_model::workload::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::random::{log_uniform, rounded};

/// The first sites are large, and have the replicas, the survey and the fast links.
const CORE: usize = 5;
/// What the slots alone would take.
const NIGHT_S: f64 = 2500.0;

/// At full size, to be shrunk and thinned like any other. One seed always gives the same one.
pub fn random_league(seed: u64) -> Workload {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let topology = topology(random);
    let power: f64 = topology.sites.iter().map(|site| site.total_slots() as f64 * site.speed).sum();
    let node_seconds_per_gb = f64::from(random.random_range(6000..=9000));
    let holders = topology.sites[..random.random_range(2..=4)].iter();
    let weights = Vec::from_iter(holders.map(|site| (site.name, random.random_range(1.0..4.0))));
    let total: f64 = weights.iter().map(|(_, weight)| weight).sum();
    let at = weights.iter().map(|&(site, weight)| Holder { site, share: weight / total }).collect();
    let from = rounded(random.random_range(0.0..0.9));
    let hot =
        Hot { from, to: rounded(from + 0.06), factor: rounded(random.random_range(1.5..3.0)) };
    let aperture = f64::from(random.random_range(5..=30)) / 1000.0;
    let gb = log_uniform(20.0..80.0, random).round();
    Workload {
        runs: 1,
        survey: Survey {
            gb: (NIGHT_S * power / node_seconds_per_gb).round(),
            chunk_mb: random.random_range(10..=30).into(),
            at,
            compressible: false,
            staged: false,
            batch: None,
        },
        model: Model { gb, at: weights[0].0, aperture: 0.01, edit: None },
        image: Image { gb, dtype: Dtype::F32, aperture },
        map: None,
        compute: Compute {
            node_seconds_per_gb,
            spread: rounded(random.random_range(0.1..0.5)),
            hot: vec![hot],
        },
        events: events(&topology, random),
        topology,
    }
}

/// Each site is linked to the two or three nearest of those before it, so no one loss cuts any off.
fn topology(random: &mut impl Rng) -> Topology {
    let mut sites: Vec<SiteSpec> = Vec::new();
    let mut places: Vec<(f64, f64)> = Vec::new();
    let mut links = Vec::new();
    for index in 0..random.random_range(16..=40) {
        let name = format!("site{index}").parse().expect("a word and digits");
        let is_core = index < CORE;
        let place = (random.random_range(0.0..150.0), random.random_range(0.0..150.0));
        let distances = places.iter().map(|other| f64::hypot(place.0 - other.0, place.1 - other.1));
        let mut nearest = Vec::from_iter(distances.zip(&sites));
        nearest.sort_by(|one, other| one.0.total_cmp(&other.0));
        for (distance, other) in nearest.into_iter().take(random.random_range(2..=3)) {
            let mbit = log_uniform(if is_core { 10e3..40e3 } else { 1e3..20e3 }, random);
            links.push(LinkSpec {
                between: [other.name, name],
                mbit: (mbit / 250.0).round() * 250.0,
                mbit_back: None,
                rtt_ms: (5.0 + distance).round(),
                loss_percent: 0.0,
            });
        }
        places.push(place);
        sites.push(SiteSpec {
            name,
            nodes: 100 * random.random_range(if is_core { 6..=12 } else { 2..=6 }),
            slots: *[2, 4, 4, 6].choose(random).expect("not empty"),
            speed: rounded(random.random_range(0.6..1.3)),
            replicas: is_core.into(),
            uplink_mbit: None,
        });
    }
    let gateways = GatewaySpec::default().with(Some(8), Some(10e3));
    Topology { sites, links, gateways, host_speed: 1.0 }
}

/// The site that is lost holds none of the survey.
fn events(topology: &Topology, random: &mut impl Rng) -> Vec<Event> {
    let LinkSpec { between, mbit, .. } = *topology.links.choose(random).expect("not empty");
    let [lost, raided, reclaimed] =
        [(); 3].map(|()| topology.sites[CORE - 1..].choose(random).expect("not empty").name);
    let kill = |what, site, fraction| Action::Kill { what, site: Some(site), fraction, disk: None };
    let faults = [
        (Action::Link { between, mbit: mbit / 4.0, mbit_back: None }, None),
        (kill(Victim::Site, lost, None), None),
        (kill(Victim::Nodes, raided, Some(0.3)), Some(300.0)),
        (Action::Reclaim { site: reclaimed, fraction: 0.5, notice_s: 120.0 }, Some(600.0)),
    ];
    let event = |(action, for_s)| {
        let at_s = Some((NIGHT_S * random.random_range(0.1..0.7)).round());
        Event { at_s, when: None, action, for_s }
    };
    faults.map(event).into()
}
