//! What the members' reports say about the links, this member's own included.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use gridspan_model::{
    Link, Network, Peer, Priority, Rate, Role, Site, Time, Uplink, config::Config,
};

use super::{Router, reports::BUSY_REPORTS};
use crate::{
    frame::{HopReport, Incarnation, PRIORITIES, Report},
    measure::{
        self, CROWDED, LinkUsage, Siblings, SiteUsage, control_delay, hop::INSIDE_SITE, scaled,
        share,
    },
    route::{Edge, Forecast, Topology},
};

/// Assumed of a link between sites until its first probe ends.
const UNMEASURED: Rate = Rate { bytes_per_second: 12.5e6 };

/// Reported rates are kept within these, so that arithmetic on them is safe.
const SLOWEST_BYTES_PER_SECOND: f64 = 1e3;
const FASTEST_BYTES_PER_SECOND: f64 = 1e12;

/// Another pair of gateways must send this many times as much as the first, for its estimate of the
/// link to be used.
const FIRST_PAIR_WEIGHT: f64 = 2.0;

/// Below this part of a link, a queue at one pair of gateways does not hold back the others.
const FULL_LINK: f64 = 0.95;

/// An uplink is full from this part of its estimate, which is never exact.
const FULL: f64 = 0.85;

/// A gateway may be at its limit from this part of its measured throughput on. That figure is of TCP
/// inside the site, which costs the processor less than the wide area does.
const GATEWAY_MAY_BE_FULL: f64 = 0.5;

/// A gateway that carries this part of its site's traffic carries it alone.
const ALONE: f64 = 0.8;

/// The first measurement is not over until no link has appeared for this long.
const SETTLING: Duration = Duration::from_millis(700);

/// The first measurement waits this long after the start for configured sites that are missing.
const WAIT_FOR_SITES: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Default)]
struct LinkEstimate {
    capacity: Option<Rate>,
    available: Option<Rate>,
    used: Rate,
    usage: LinkUsage,
}

/// One pair of gateways on a link.
#[derive(Clone, Copy, Default)]
struct Pair {
    sent: Rate,
    control_delay: Duration,
    /// The part of the link that it may take.
    part: Option<f64>,
    /// Its queues by its last two reports, for each priority with all the higher ones.
    ahead_bytes: [[u64; PRIORITIES.len()]; 2],
    /// For each priority, what waits at higher ones for the link's other pairs, if it is full.
    outranked_bytes: [u64; PRIORITIES.len()],
}

/// Into a site, or out of it.
#[derive(Clone, Copy)]
pub enum Way {
    In,
    Out,
}

/// The part of a site's uplink that is in use.
#[derive(Clone, Copy, Default)]
struct Fullness {
    inbound: f64,
    outbound: f64,
}

/// What this member knows of all the links and uplinks, from the members' reports.
#[derive(Default)]
pub struct View {
    /// By site and not by gateway, so that a gateway that takes over inherits them.
    links: HashMap<(Site, Site), LinkEstimate>,
    /// Each pair of gateways that carries bulk between sites.
    pairs: HashMap<(Incarnation, Incarnation), Pair>,
    /// The hops inside sites that their members last reported on.
    hops: HashMap<(Incarnation, Incarnation), Rate>,
    uplinks: BTreeMap<Site, Uplink>,
    fullness: BTreeMap<Site, Fullness>,
    forecasts: HashMap<(Incarnation, Incarnation), Forecast>,
    probed: BTreeSet<(Incarnation, Incarnation)>,
    link_appeared_at: Time,
    /// Stays true once it is.
    measured: bool,
    /// Cached until something changes.
    network: Option<Arc<Network>>,
}

impl View {
    pub fn receive_report(
        &mut self,
        now: Time,
        topology: &Topology,
        from: Incarnation,
        report: &Report,
    ) {
        let Some(member) = topology.living(from) else { return };
        for edge in topology.edges[member.edges.clone()].iter().filter(|edge| edge.carries_bulk) {
            if !edge.is_wide() {
                let hop = report.hops.iter().find(|hop| hop.to == edge.incarnations.1);
                self.receive_hop(now, member.delay, edge, hop);
                continue;
            }
            let Some(link) = report.links.iter().find(|link| link.to == edge.incarnations.1) else {
                continue;
            };
            let pair = self.pairs.entry(edge.incarnations).or_default();
            pair.sent = sane_or_zero(link.sent);
            pair.control_delay = link.control_delay.min(control_delay::LONGEST);
            pair.ahead_bytes = [link.ahead_bytes, pair.ahead_bytes[0]];
            self.probed.extend(link.probed.then_some(edge.incarnations));
            if self.has_best_estimate(topology, edge) {
                let known = self.links.entry(edge.sites).or_default();
                *known = LinkEstimate {
                    capacity: link.capacity.map(sane).or(known.capacity),
                    available: link.available.map(sane),
                    used: link.used,
                    usage: link.usage,
                };
            }
            self.divide_link(topology, edge.sites);
            let rate = self.available_on(edge);
            self.forecast(edge).reported(now, member.delay, link.ahead_bytes, rate);
        }
        if let Some(Uplink { inbound, outbound, .. }) = report.uplink {
            let (inbound, outbound) = (inbound.map(sane), outbound.map(sane));
            let uplink = Uplink { inbound, outbound, ..Uplink::default() };
            self.uplinks.insert(member.peer.site, uplink);
            self.uplinks.retain(|_, uplink| *uplink != Uplink::default());
        }
        self.network = None;
    }

    /// `age` is how long the report took to come.
    fn receive_hop(&mut self, now: Time, age: Duration, edge: &Edge, hop: Option<&HopReport>) {
        if let Some(hop) = hop {
            self.hops.insert(edge.incarnations, sane(hop.rate));
            self.forecast(edge).reported(now, age, hop.ahead_bytes, sane(hop.rate));
        } else if let Some(forecast) = self.forecasts.get_mut(&edge.incarnations) {
            self.hops.remove(&edge.incarnations);
            forecast.reported(now, age, <_>::default(), INSIDE_SITE);
        }
    }

    /// Every pair of gateways estimates the whole link. The first does the probing, but one that
    /// sends far more has seen more.
    fn has_best_estimate(&self, topology: &Topology, edge: &Edge) -> bool {
        let weight = |edge: &Edge| {
            let sent = self.pair(edge.incarnations).sent.bytes_per_second;
            if edge.is_first { FIRST_PAIR_WEIGHT * (sent + SLOWEST_BYTES_PER_SECOND) } else { sent }
        };
        topology.pairs(edge.sites).all(|other| weight(other) <= weight(edge))
    }

    fn pair(&self, incarnations: (Incarnation, Incarnation)) -> Pair {
        self.pairs.get(&incarnations).copied().unwrap_or_default()
    }

    /// The pairs of gateways on a link, other than `pair`.
    pub fn siblings(
        &self,
        topology: &Topology,
        sites: (Site, Site),
        pair: (Incarnation, Incarnation),
    ) -> Siblings {
        let pairs = topology.pairs(sites);
        let others = || pairs.clone().filter(|edge| edge.incarnations != pair);
        let rate = measure::total(others().map(|edge| self.pair(edge.incarnations).sent));
        Siblings { rate, count: others().count() }
    }

    /// The longest that any gateway at either end of the link has reported.
    pub fn control_delay(&self, topology: &Topology, (from, to): (Site, Site)) -> Duration {
        let pairs = topology.pairs((from, to)).chain(topology.pairs((to, from)));
        pairs.map(|edge| self.pair(edge.incarnations).control_delay).max().unwrap_or_default()
    }

    /// The rate at which an edge's queue drains: its part of what its link has available.
    pub fn available_on(&self, edge: &Edge) -> Rate {
        if !edge.is_wide() {
            return self.hops.get(&edge.incarnations).copied().unwrap_or(INSIDE_SITE);
        }
        scaled(self.available(edge.sites), self.pair(edge.incarnations).part.unwrap_or(1.0))
    }

    /// Pairs share a full link as equals, so priorities hold across them only if each waits for the
    /// others' more urgent bytes as for its own.
    pub fn outranked_bytes(&self, edge: &Edge, priority: Priority) -> u64 {
        self.pairs.get(&edge.incarnations).map_or(0, |pair| pair.outranked_bytes[priority as usize])
    }

    fn divide_link(&mut self, topology: &Topology, sites: (Site, Site)) {
        let pairs = topology.pairs(sites);
        let edges = || pairs.clone();
        let available = self.available(sites);
        let is_full = measure::total(edges().map(|edge| self.pair(edge.incarnations).sent))
            >= scaled(available, FULL_LINK);
        for edge in edges() {
            let siblings = self.siblings(topology, sites, edge.incarnations);
            let others = edges().filter(|other| is_full && other.incarnations != edge.incarnations);
            let mut outranked_bytes = [0_u64; PRIORITIES.len()];
            for [last, before] in others.map(|other| self.pair(other.incarnations).ahead_bytes) {
                for (higher, bytes) in outranked_bytes[1..].iter_mut().enumerate() {
                    *bytes = bytes.saturating_add(last[higher].min(before[higher]));
                }
            }
            let pair = self.pairs.entry(edge.incarnations).or_default();
            pair.part = Some(share::part(pair.sent, siblings, available));
            pair.outranked_bytes = outranked_bytes;
        }
    }

    pub fn note_topology(&mut self, now: Time, topology: &Topology, earlier: &Topology) {
        let alive = |(from, to): &(Incarnation, Incarnation)| {
            topology.living(*from).and(topology.living(*to)).is_some()
        };
        self.forecasts.retain(|incarnations, _| alive(incarnations));
        self.hops.retain(|incarnations, _| alive(incarnations));
        self.probed.retain(alive);
        let in_use: HashSet<_> = topology.links().map(|edge| edge.incarnations).collect();
        self.pairs.retain(|incarnations, _| in_use.contains(incarnations));
        if topology.first_edges().count() > earlier.first_edges().count() {
            self.link_appeared_at = now;
        }
        self.network = None;
    }

    pub fn check_measured(&mut self, now: Time, topology: &Topology, config: &Config) {
        if self.measured {
            return;
        }
        let present = |site: Site| topology.reachable().any(|member| member.peer.site == site);
        self.measured = now - self.link_appeared_at >= SETTLING
            && (now.0 >= WAIT_FOR_SITES || config.sites.iter().all(|site| present(site.name)))
            && topology.first_edges().all(|edge| self.probed.contains(&edge.incarnations));
        self.network = None;
    }

    pub fn measured_capacity(&self, sites: (Site, Site)) -> Option<Rate> {
        self.links.get(&sites)?.capacity
    }

    pub fn capacity(&self, sites: (Site, Site)) -> Rate {
        self.measured_capacity(sites).unwrap_or(UNMEASURED)
    }

    pub fn available(&self, sites: (Site, Site)) -> Rate {
        self.links
            .get(&sites)
            .and_then(|known| known.available)
            .unwrap_or_else(|| self.capacity(sites))
    }

    pub fn uplink(&self, site: Site) -> Uplink {
        self.uplinks.get(&site).copied().unwrap_or_default()
    }

    /// Of the working links whose two sites pass the test.
    pub fn usages(
        &self,
        topology: &Topology,
        test: impl Fn((Site, Site)) -> bool,
    ) -> Vec<LinkUsage> {
        let edges = topology.first_edges().filter(|edge| test(edge.sites));
        edges.filter_map(|edge| Some(self.links.get(&edge.sites)?.usage)).collect()
    }

    pub fn site_usage(&self, topology: &Topology, site: Site, way: Way) -> SiteUsage {
        let end = |edge: &Edge| match way {
            Way::In => edge.to,
            Way::Out => edge.from,
        };
        let mut by_gateway = BTreeMap::<usize, f64>::new();
        for edge in topology.links().filter(|edge| topology.members[end(edge)].peer.site == site) {
            let sent = self.pair(edge.incarnations).sent;
            *by_gateway.entry(end(edge)).or_default() += sent.bytes_per_second;
        }
        let total: f64 = by_gateway.values().sum();
        let limits = by_gateway.keys().map(|&gateway| {
            let throughput = topology.members[gateway].throughput.unwrap_or_default();
            match way {
                Way::In => throughput.inbound,
                Way::Out => throughput.outbound,
            }
        });
        let least_limit = limits.reduce(measure::slower).unwrap_or_default();
        let is_its = |(from, to)| match way {
            Way::In => to == site,
            Way::Out => from == site,
        };
        let has_unhindered_link = topology
            .first_edges()
            .filter(|edge| is_its(edge.sites))
            .filter_map(|edge| self.links.get(&edge.sites))
            .any(|link| link.usage.is_unhindered(link.capacity.unwrap_or_default()));
        SiteUsage {
            links: self.usages(topology, is_its),
            // Links into the site are measured, and reported, by their far ends.
            skew: match way {
                Way::In => BUSY_REPORTS * 2,
                Way::Out => Duration::ZERO,
            },
            has_unhindered_link,
            by_one_gateway: by_gateway.len() > 1
                && by_gateway.values().any(|it| *it > ALONE * total),
            gateway_carries_easily: scaled(least_limit, GATEWAY_MAY_BE_FULL),
        }
    }

    pub fn find_fullness(&mut self, topology: &Topology) {
        let part = |usages: Vec<LinkUsage>, cap: Option<Rate>| {
            let rate = measure::total(usages.iter().map(|usage| usage.rate));
            cap.map_or(0.0, |cap| rate.bytes_per_second / cap.bytes_per_second)
        };
        let fullness = |(&site, uplink): (&Site, &Uplink)| {
            let inbound = part(self.usages(topology, |(_, to)| to == site), uplink.inbound);
            let outbound = part(self.usages(topology, |(from, _)| from == site), uplink.outbound);
            (site, Fullness { inbound, outbound })
        };
        self.fullness = self.uplinks.iter().map(fullness).collect();
    }

    /// The part in use of the fuller of the two uplinks that bytes pass between these sites.
    fn fullness(&self, (from, to): (Site, Site)) -> f64 {
        let of = |site| self.fullness.get(&site).copied().unwrap_or_default();
        of(from).outbound.max(of(to).inbound)
    }

    pub fn is_congested(&self, sites: (Site, Site)) -> bool {
        self.fullness(sites) >= CROWDED
    }

    /// Relaying would cost such a site some of its own traffic.
    pub fn has_full_uplink(&self, site: Site) -> bool {
        self.fullness((site, site)) >= FULL
    }

    /// Detours cannot help where an uplink, and not the direct link itself, is what holds the bytes
    /// back.
    pub fn detours_help(&self, sites: (Site, Site)) -> bool {
        let capacity = self.capacity(sites);
        let squeezed =
            self.fullness(sites) >= FULL && self.available(sites) < scaled(capacity, FULL);
        let mut caps =
            self.uplink(sites.0).outbound.into_iter().chain(self.uplink(sites.1).inbound);
        !squeezed && caps.all(|cap| capacity < scaled(cap, FULL))
    }

    pub fn forecast(&mut self, edge: &Edge) -> &mut Forecast {
        self.forecasts.entry(edge.incarnations).or_default()
    }

    pub fn ahead_bytes(&self, now: Time, edge: &Edge, priority: Priority, capacity: Rate) -> u64 {
        let forecast = self.forecasts.get(&edge.incarnations);
        forecast.map_or(0, |forecast| forecast.ahead_bytes(now, priority, capacity))
    }

    fn describe(&self, topology: &Topology) -> Network {
        let link = |edge: &Edge| Link {
            from: edge.sites.0,
            to: edge.sites.1,
            capacity: self.capacity(edge.sites),
            used: self.links.get(&edge.sites).map(|known| known.used).unwrap_or_default(),
            round_trip: edge.round_trip,
        };
        let mut links: Vec<Link> = topology.first_edges().map(link).collect();
        links.sort_by_key(|link| (link.from, link.to));
        let mut uplinks = self.uplinks.clone();
        for &site in topology.rails.keys() {
            let is_its = |peer: Peer| (peer.site, peer.role) == (site, Role::Gateway);
            let gateways = topology.reachable().filter(|member| is_its(member.peer));
            // One that has not been measured may be able to do anything.
            if let Some(all) = gateways.map(|it| it.throughput).collect::<Option<Vec<_>>>() {
                let uplink = uplinks.entry(site).or_default();
                uplink.gateways_in = Some(measure::total(all.iter().map(|it| sane(it.inbound))));
                uplink.gateways_out = Some(measure::total(all.iter().map(|it| sane(it.outbound))));
            }
        }
        let reachable = topology.reachable().map(|member| member.peer).collect();
        let queue = |link: &Link| {
            let delay = self.control_delay(topology, (link.from, link.to));
            (!delay.is_zero()).then_some(((link.from, link.to), delay))
        };
        Network {
            queues: links.iter().filter_map(queue).collect(),
            links,
            uplinks,
            reachable,
            rails: topology.rails.clone(),
            measured: self.measured,
            sick: topology.sick.clone(),
        }
    }
}

impl Router {
    pub fn network(&mut self) -> Arc<Network> {
        let cached = self.view.network.take();
        let network = cached.unwrap_or_else(|| Arc::new(self.view.describe(&self.topology)));
        self.view.network.insert(network).clone()
    }
}

fn sane(rate: Rate) -> Rate {
    let within = rate.bytes_per_second.clamp(SLOWEST_BYTES_PER_SECOND, FASTEST_BYTES_PER_SECOND);
    Rate { bytes_per_second: if within.is_nan() { SLOWEST_BYTES_PER_SECOND } else { within } }
}

/// The same for a rate that may be zero.
fn sane_or_zero(rate: Rate) -> Rate {
    if rate.bytes_per_second < SLOWEST_BYTES_PER_SECOND { Rate::default() } else { sane(rate) }
}
