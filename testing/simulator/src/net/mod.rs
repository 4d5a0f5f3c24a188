//! Stands in for the fabric: what is truly connected, what its members believe, and their messages.

mod allocate;
mod streams;
mod view;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridspan_model::{
    Network, Peer, Rails, Rate, Role,
    workload::{self, Topology},
};
use gridspan_nemesis::Fault;
pub use streams::{StreamId, Transfer};

use crate::{
    process::{Incarnation, Pid},
    world::{SiteIndex, World},
};

/// One way, inside a site.
pub const INTRA_SITE_DELAY: Duration = Duration::from_micros(200);
/// 10 Gb/s.
const INTRA_SITE_RATE: Rate = Rate { bytes_per_second: 1.25e9 };
/// What is left of a link after the headers of IP, TCP, TLS and the fabric.
const PAYLOAD_SHARE: f64 = 0.98;
/// How long the fabric takes to learn of a silence, and of a reset or a new connection.
const SILENCE_NOTICED: Duration = Duration::from_millis(1200);
const UPDATE_DELAY: Duration = Duration::from_millis(80);

/// The simulated wide area: its links, routes and streams.
pub struct Net {
    pub lanes: Vec<Lane>,
    pub noise: Noise,
    /// The rate between the hosts of one site.
    pub cable: Rate,
    uplinks: Vec<Option<Rate>>,
    /// How many gateways a site has, and each one's interface if that can bind.
    gateways: (usize, Option<Rate>),
    /// By site, as the fabric believes them to be.
    rails: Vec<Rails>,
    /// By site and rail: the last rail of the same gateway. Sharing the links asks for it very often.
    gateway_places: Vec<Vec<usize>>,
    members: BTreeMap<Pid, Liveness>,
    /// By sender and receiver: the delay, if the route that the fabric believes in works.
    routes: Vec<Vec<Option<Duration>>>,
    /// By site.
    views: Vec<Arc<Network>>,
    streams: streams::Streams,
}

/// One direction of a link.
pub struct Lane {
    pub spec: workload::DirectedLink,
    pub carried_bytes: f64,
    /// Of that, what was on its way to a replica in the present run.
    pub result_bytes: f64,
    /// What it had carried when the present run began.
    pub counted_from: f64,
    from: SiteIndex,
    to: SiteIndex,
    back: usize,
    rate: Rate,
    open: Liveness,
    /// Whether streams can use it: both directions work, and so do the gateways at its ends.
    carries_bulk: bool,
    meter: view::Meter,
}

/// The chances of each fault, for each message between members.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    pub lost: f64,
    pub doubled: f64,
    pub late: f64,
}

/// Whether something works, and whether the fabric thinks so.
#[derive(Clone, Copy, Default)]
struct Liveness {
    truly: bool,
    believed: bool,
    noticed_at: Duration,
}

impl Liveness {
    /// Returns how long the fabric takes to notice, if this is a change.
    fn set(&mut self, now: Duration, truly: bool, silently: bool) -> Option<Duration> {
        let lag = if silently { SILENCE_NOTICED } else { UPDATE_DELAY };
        (truly != self.truly).then(|| (self.truly, self.noticed_at) = (truly, now + lag))?;
        Some(lag)
    }

    fn catch_up(&mut self, now: Duration) {
        if now >= self.noticed_at {
            self.believed = self.truly;
        }
    }
}

impl Net {
    pub fn new(topology: &Topology) -> Self {
        let index = |site| topology.index_of(site).expect("the topology is valid");
        let lanes = topology.directed_links().enumerate().map(|(place, spec)| Lane {
            spec,
            carried_bytes: 0.0,
            result_bytes: 0.0,
            counted_from: 0.0,
            from: index(spec.from),
            to: index(spec.to),
            back: place ^ 1,
            rate: payload_rate(spec, spec.mbit),
            open: Liveness { truly: true, believed: true, noticed_at: Duration::ZERO },
            carries_bulk: false,
            meter: view::Meter::new(payload_rate(spec, spec.mbit)),
        });
        let uplink = |mbit| Rate::from_mbit(mbit * PAYLOAD_SHARE);
        let sites = topology.sites.len();
        Self {
            lanes: lanes.collect(),
            noise: Noise::default(),
            cable: topology.host_rate(INTRA_SITE_RATE),
            uplinks: topology.sites.iter().map(|site| site.uplink_mbit.map(uplink)).collect(),
            gateways: (topology.gateways.count as usize, topology.gateways.mbit.map(uplink)),
            rails: vec![Rails::default(); sites],
            gateway_places: vec![Vec::new(); sites],
            members: BTreeMap::new(),
            routes: vec![vec![None; sites]; sites],
            views: vec![Arc::default(); sites],
            streams: streams::Streams::default(),
        }
    }

    /// Starts counting the lanes' bytes afresh.
    pub fn reset_counters(&mut self) {
        for lane in &mut self.lanes {
            lane.counted_from = lane.carried_bytes;
            lane.result_bytes = 0.0;
        }
    }

    pub fn view(&self, site: SiteIndex) -> Arc<Network> {
        self.views[site].clone()
    }
}

fn payload_rate(lane: workload::DirectedLink, mbit: f64) -> Rate {
    Rate::from_mbit(mbit * PAYLOAD_SHARE * (1.0 - lane.loss_percent / 100.0))
}

impl Lane {
    fn delay(&self) -> Duration {
        Duration::from_secs_f64(self.spec.rtt_ms / 2e3)
    }
}

impl World {
    pub fn set_lane(&mut self, index: usize, mbit: f64) {
        let lane = &mut self.net.lanes[index];
        let rate = payload_rate(lane.spec, mbit);
        if std::mem::replace(&mut lane.rate, rate) != rate {
            let lag = lane.open.set(self.now, mbit > 0.0, mbit == 0.0);
            self.reroute_now_and_after(lag);
        }
    }

    pub fn member_changed(&mut self, pid: Pid, silently: bool) {
        let process = &self.processes[pid];
        if process.peer.role != Role::Node {
            let belief = self.net.members.entry(pid).or_default();
            let lag = belief.set(self.now, process.is_running(), silently);
            self.reroute_now_and_after(lag);
        }
    }

    fn reroute_now_and_after(&mut self, lag: Option<Duration>) {
        self.reroute();
        lag.into_iter().for_each(|lag| self.after(lag, Self::reroute));
    }

    /// For each site, whether any of its gateways is so.
    fn any_gateway(&self, is: impl Fn(&Liveness) -> bool) -> Vec<bool> {
        let mut found = vec![false; self.topology.sites.len()];
        for (&pid, belief) in &self.net.members {
            let process = &self.processes[pid];
            found[process.site] |= process.peer.role == Role::Gateway && is(belief);
        }
        found
    }

    /// Messages still cross a link whose other direction is cut, which TCP allows only briefly: the
    /// protocols above must not depend on that.
    pub fn reroute(&mut self) {
        let now = self.now;
        self.net.members.values_mut().for_each(|belief| belief.catch_up(now));
        self.net.lanes.iter_mut().for_each(|lane| lane.open.catch_up(now));
        self.assign_rails();
        let believed = self.any_gateway(|gateway| gateway.believed);
        let working = self.any_gateway(|gateway| gateway.believed && gateway.truly);
        let black_holing = self.black_holing();
        let mut best = vec![vec![None; believed.len()]; believed.len()];
        (0..believed.len()).for_each(|site| best[site][site] = Some((Duration::ZERO, true)));
        for index in 0..self.net.lanes.len() {
            let back = self.net.lanes[self.net.lanes[index].back].open;
            let lane = &mut self.net.lanes[index];
            let (from, to, open) = (lane.from, lane.to, lane.open);
            let works = open.truly && working[from] && working[to];
            if open.believed && believed[from] && believed[to] {
                best[from][to] = Some((lane.delay(), works));
            }
            lane.carries_bulk = works
                && (open.believed && back.truly && back.believed)
                && !(black_holing[from] || black_holing[to]);
        }
        shorten(&mut best);
        let delay =
            |route: Option<(Duration, bool)>| route.filter(|r| r.1).map(|r| r.0 + INTRA_SITE_DELAY);
        self.net.routes =
            best.into_iter().map(|row| row.into_iter().map(delay).collect()).collect();
        self.net.streams.forget_rates();
        self.publish_views();
    }

    /// For each site, whether one of its rails leads through a gateway that has stopped.
    fn black_holing(&self) -> Vec<bool> {
        let has_stopped =
            |(gateway, _): &(Peer, Peer)| !self.net.members[&self.members[gateway]].truly;
        self.net.rails.iter().map(|rails| rails.pairs(rails).iter().any(has_stopped)).collect()
    }

    fn assign_rails(&mut self) {
        let is_up =
            |peer: &Peer| self.net.members.get(&self.members[peer]).is_some_and(|it| it.believed);
        let sick = self.sick_parts();
        let is_up = |&peer: &Peer| {
            is_up(&peer) && !sick.passes_over(peer, self.members.keys().copied().filter(is_up))
        };
        let rails = self.topology.sites.iter().map(|site| {
            let is_its = |peer: &Peer| (peer.site, peer.role) == (site.name, Role::Gateway);
            Rails::new(&self.members.keys().copied().filter(is_its).collect::<Vec<_>>(), is_up)
        });
        self.net.rails = rails.collect();
        let places = |rails: &Rails| {
            (0..rails.count()).filter_map(|rail| rails.rail_of(rails.gateway(rail)?)).collect()
        };
        self.net.gateway_places = self.net.rails.iter().map(places).collect();
    }

    pub fn route(&self, from: Pid, to: Pid) -> Option<Duration> {
        self.net.routes[self.processes[from].site][self.processes[to].site]
    }

    /// Sends a message, which may be lost, doubled or late, and so overtaken.
    pub fn send<M: Clone + 'static>(
        &mut self,
        from: Incarnation,
        to: Peer,
        message: M,
        deliver: fn(&mut Self, Incarnation, Peer, M),
    ) {
        let (sender, to) =
            (self.processes[from.pid].peer, self.processes[self.members[&to]].incarnation);
        let Some(delay) = self.route(from.pid, to.pid) else { return };
        let Noise { lost, doubled, late } = self.net.noise;
        if self.maybe_inject(Fault::LoseMessage, lost) {
            return;
        }
        let copies = 1 + usize::from(self.maybe_inject(Fault::DuplicateMessage, doubled));
        for message in std::iter::repeat_n(message, copies) {
            let lateness = match self.maybe_inject(Fault::DelayMessage, late) {
                true => self.some_seconds(0.0..1.0).mul_f64(self.random_spread()),
                false => Duration::ZERO,
            };
            // Whichever incarnation holds the address by then gets it.
            self.after(delay + lateness, move |world| {
                let to = world.processes[to.pid].incarnation;
                world.within(to, move |world| deliver(world, to, sender, message));
            });
        }
    }

    /// Mostly small, and now and then longer than any timeout.
    fn random_spread(&mut self) -> f64 {
        if self.chance(0.1) { 6.0 } else { 0.3 }
    }
}

/// Floyd and Warshall's, carrying along whether every hop works.
fn shorten(best: &mut [Vec<Option<(Duration, bool)>>]) {
    let sites = best.len();
    for (via, from, to) in
        (0..sites.pow(3)).map(|n| (n / sites / sites, n / sites % sites, n % sites))
    {
        if let (Some(first), Some(second)) = (best[from][via], best[via][to])
            && best[from][to].is_none_or(|known| first.0 + second.0 < known.0)
        {
            best[from][to] = Some((first.0 + second.0, first.1 && second.1));
        }
    }
}
