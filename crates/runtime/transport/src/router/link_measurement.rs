//! Measures this member's own links, and reports on them.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{LinkTraffic, Rate, Site, Time, caps::LinkPolicy};

use super::{
    Arrival, Router, Session,
    lanes::{Lanes, MIN_LANES},
    neighbour::Neighbour,
    view::Way,
};
use crate::{
    frame::{HopReport, LinkReport, PRIORITIES, Report},
    measure::{
        LinkContext, MOST_WINDOW_BYTES, ProbeTarget, Prober, UplinkFinder,
        carrier::{WORTH_LANES_BYTES, outgrows_quic},
        faster,
        hop::INSIDE_SITE,
        slower,
    },
    route::Edge,
    window_limits,
};

/// The span over which a link's use is reported.
const USE_WINDOW: Duration = Duration::from_millis(500);

/// A member's probes, its counts of traffic and its estimate of the uplink.
#[derive(Default)]
pub struct LinkMeasurement {
    prober: Prober,
    /// Since the process began, by the site at the other end.
    pub traffic: BTreeMap<Site, LinkTraffic>,
    /// While this gateway is on its site's first rail.
    uplink: Option<UplinkFinder>,
}

impl Router {
    pub(super) fn measure(&mut self, now: Time, elapsed: Duration) {
        let links: Vec<Edge> = self.topology.own_links().copied().collect();
        self.read_meters(now, &links);
        let first: Vec<Edge> = links.iter().copied().filter(|edge| edge.is_first).collect();
        self.find_uplink(elapsed, &first);
        self.probe(now, &first);
        let report = self.write_report(now, &links);
        self.send_report(now, &report, !links.is_empty());
        self.view.check_measured(now, &self.topology, &self.config);
    }

    fn read_meters(&mut self, now: Time, links: &[Edge]) {
        self.view.find_fullness(&self.topology);
        // Sessions that carry no bulk still carry reports and consensus, which count against a cap.
        let mut unreported: BTreeMap<Site, Rate> = BTreeMap::new();
        for neighbour in self.neighbours.values().filter(|it| !leads_to(links, it)) {
            unreported.entry(neighbour.peer.site).or_default().bytes_per_second +=
                neighbour.meter.rate_over(USE_WINDOW).bytes_per_second;
        }
        let extra_window_bytes = self.extra_window_bytes();
        let mut leaving_lanes = Vec::new();
        for neighbour in self.neighbours.values_mut() {
            let sites = (self.me.site, neighbour.peer.site);
            if sites.0 == sites.1 {
                neighbour.hop_meter.record(now, neighbour.send_queue.drained());
                neighbour.tune_lanes(neighbour.hop_meter.rate(), self.lateness);
                continue;
            }
            neighbour.tune_lanes(self.view.capacity(sites), self.lateness);
            if !leads_to(links, neighbour) {
                neighbour.meter.forget();
            } else if let (None, Some(inherited)) =
                (neighbour.meter.capacity(), self.view.measured_capacity(sites))
            {
                neighbour.meter.raise(inherited);
            }
            neighbour.link_delay = self.view.control_delay(&self.topology, sites);
            let policy = LinkPolicy::of(&self.config.caps, sites.1, self.local_time);
            let context = LinkContext {
                siblings: self.view.siblings(
                    &self.topology,
                    sites,
                    (self.incarnation, neighbour.session.incarnation),
                ),
                yields: policy.yields,
                cap: policy.cap,
                crowded: self.view.is_congested(sites) || self.link_measurement.prober.fills_all(),
                lateness: self.lateness,
                extra_window_bytes: if neighbour.sends_bulk_by_tcp() {
                    extra_window_bytes
                } else {
                    0
                },
            };
            neighbour.measure(now, context, unreported.get(&sites.1).copied().unwrap_or_default());
            leaving_lanes.extend(neighbour.choose_carrier().then_some(neighbour.session));
            if neighbour.is_udp_throttled(now) {
                self.arrivals.push(Arrival::UdpThrottled(neighbour.peer, neighbour.session));
            }
            let (traffic, (before, after)) = (
                self.link_measurement.traffic.entry(sites.1).or_default(),
                neighbour.meter.last_step(),
            );
            traffic.delivered_bytes += after.delivered_bytes - before.delivered_bytes;
            traffic.resent_bytes += after.lost_bytes - before.lost_bytes;
        }
        leaving_lanes.into_iter().for_each(|session| self.lose_lanes(now, session));
    }

    /// A source keeps what is in flight, so the links that are sending share its memory for that.
    fn extra_window_bytes(&self) -> u64 {
        let is_sending =
            |neighbour: &&Neighbour| outgrows_quic(neighbour.meter.sent(), neighbour.round_trip);
        let links = self.neighbours.values().filter(is_sending).count().max(1) as u64;
        (window_limits::by_memory(self.config.memory()) / links).saturating_sub(MOST_WINDOW_BYTES)
    }

    pub(super) fn flying_bytes(&self) -> u64 {
        let flying = |neighbour: &Neighbour| neighbour.meter.sent().bytes_in(neighbour.round_trip);
        self.neighbours.values().map(flying).sum()
    }

    /// Tells the streams what the straightest path from each member holds, at its slowest link.
    pub(super) fn note_paths(&mut self) {
        for member in self.topology.reachable() {
            let edges = member.straightest.iter().flatten().map(|&edge| &self.topology.edges[edge]);
            let links = edges.filter(|edge| edge.is_wide());
            let round_trip: Duration = links.clone().map(|edge| edge.round_trip).sum();
            let rates = links.map(|edge| self.view.capacity((edge.sites.1, edge.sites.0)));
            let rate = rates.reduce(slower).unwrap_or_default();
            self.streams.note_path(member.peer, rate.bytes_in(round_trip));
        }
    }

    pub fn traffic(&self) -> BTreeMap<Site, LinkTraffic> {
        let mut traffic = self.link_measurement.traffic.clone();
        traffic.remove(&self.me.site);
        for neighbour in
            self.neighbours.values().filter(|it| it.quic.is_none() && it.lanes.count() > 0)
        {
            traffic.entry(neighbour.peer.site).and_modify(|link| {
                link.uses_tcp = true;
                link.lacks_bbr |= !neighbour.lanes.use_bbr();
            });
        }
        traffic
    }

    fn find_uplink(&mut self, elapsed: Duration, links: &[Edge]) {
        let inherited = || UplinkFinder::inherit(self.view.uplink(self.me.site));
        let mut finder = self.link_measurement.uplink.take().unwrap_or_else(inherited);
        let [inbound, outbound] =
            [Way::In, Way::Out].map(|way| self.view.site_usage(&self.topology, self.me.site, way));
        finder.observe(elapsed, &inbound, &outbound);
        self.link_measurement.prober.has_met_cap = finder.has_met_cap();
        self.link_measurement.uplink = (!links.is_empty()).then_some(finder);
    }

    fn probe(&mut self, now: Time, links: &[Edge]) {
        let mut chosen: Vec<&mut Neighbour> = self.neighbours.values_mut().collect();
        chosen.retain(|neighbour| leads_to(links, neighbour));
        // Each site starts with the next one by name, so that few probe the same site at once.
        chosen.sort_by_key(|neighbour| (neighbour.peer.site < self.me.site, neighbour.peer.site));
        let targets = chosen.into_iter().map(|neighbour| ProbeTarget {
            to: neighbour.session.incarnation,
            lanes: match (neighbour.quic, neighbour.lanes.count()) {
                (Some(_), count) if neighbour.carrier.uses_lanes() => count + 1,
                (Some(_), _) => 1,
                (None, ..MIN_LANES) => 0,
                (None, count) => count,
            },
            reverse: self.view.measured_capacity((neighbour.peer.site, self.me.site)),
            meter: &mut neighbour.meter,
        });
        self.link_measurement.prober.advance(now, &mut targets.collect::<Vec<_>>());
        for (&incarnation, neighbour) in &mut self.neighbours {
            let filling =
                leads_to(links, neighbour) && self.link_measurement.prober.fills(incarnation);
            neighbour.send_queue.set_filling(filling);
        }
    }

    fn write_report(&mut self, now: Time, links: &[Edge]) -> Report {
        let credits = self.grant_credits(now);
        let carries_bulk = |neighbour: &&Neighbour| leads_to(links, neighbour);
        let ahead_bytes = |neighbour: &Neighbour| {
            PRIORITIES.map(|priority| neighbour.send_queue.ahead_bytes(priority))
        };
        let is_notable_hop = |neighbour: &&Neighbour| {
            neighbour.peer.site == self.me.site
                && (neighbour.send_queue.bulk_bytes() > 0
                    || neighbour.hop_meter.rate() != INSIDE_SITE)
        };
        let describe_hop = |neighbour: &Neighbour| HopReport {
            to: neighbour.session.incarnation,
            rate: neighbour.hop_meter.rate(),
            ahead_bytes: ahead_bytes(neighbour),
        };
        let describe = |neighbour: &Neighbour| LinkReport {
            to: neighbour.session.incarnation,
            capacity: neighbour.meter.capacity(),
            available: neighbour.meter.available(),
            usage: neighbour.meter.usage(),
            sent: neighbour.meter.sent(),
            used: neighbour.meter.link_rate_over(USE_WINDOW),
            ahead_bytes: ahead_bytes(neighbour),
            control_delay: neighbour.control_delay.get(),
            probed: self.link_measurement.prober.has_probed(neighbour.session.incarnation),
        };
        Report {
            links: self.neighbours.values().filter(carries_bulk).map(describe).collect(),
            hops: self.neighbours.values().filter(is_notable_hop).map(describe_hop).collect(),
            credits,
            uplink: self.link_measurement.uplink.as_ref().map(UplinkFinder::uplink),
        }
    }

    pub fn ration_probes(&mut self, rationed: bool) {
        self.link_measurement.prober.rationed = rationed;
    }

    /// How many more lanes a session needs for the faster of its link's two directions.
    /// `lacks_udp` says that QUIC has been tried in vain, or may not be.
    pub fn lanes_missing(&self, now: Time, session: Session, lacks_udp: bool) -> usize {
        let Some(neighbour) = self.neighbours.get(&session.incarnation) else { return 0 };
        let (here, there) = (self.me.site, neighbour.peer.site);
        let capacity = |sites| self.view.measured_capacity(sites).unwrap_or_default();
        let capacity = faster(capacity((here, there)), capacity((there, here)));
        let gains = outgrows_quic(capacity, neighbour.round_trip)
            && neighbour.carried_bytes >= WORTH_LANES_BYTES
            && !neighbour.carrier.is_resting(now)
            && self.topology.own_links().any(|edge| edge.incarnations.1 == session.incarnation);
        if !(if neighbour.quic.is_some() { gains } else { lacks_udp }) {
            return 0;
        }
        Lanes::needed_for(capacity, neighbour.round_trip).saturating_sub(neighbour.lanes.count())
    }
}

fn leads_to(links: &[Edge], neighbour: &Neighbour) -> bool {
    links.iter().any(|edge| edge.incarnations.1 == neighbour.session.incarnation)
}
