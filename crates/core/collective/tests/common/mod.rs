use std::time::Duration;

use gridspan_model::{Link, Network, Rate, Site, workload::Topology};

pub fn site(name: &str) -> Site {
    name.parse().unwrap()
}

pub fn link(from: Site, to: Site, mbit: f64, round_trip_ms: f64) -> Link {
    let round_trip = Duration::from_secs_f64(round_trip_ms / 1e3);
    Link { from, to, capacity: Rate::from_mbit(mbit), used: Rate::default(), round_trip }
}

pub fn halvard() -> Network {
    network_of(include_str!("../../../../../workloads/halvard.toml"))
}

pub fn network_of(topology: &str) -> Network {
    let topology = Topology::parse("topology.toml", topology).unwrap();
    let links =
        topology.directed_links().map(|lane| link(lane.from, lane.to, lane.mbit, lane.rtt_ms));
    Network { links: links.collect(), measured: true, ..Network::default() }
}
