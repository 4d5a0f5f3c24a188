//! The network as the fabric would measure it: late, and a little wrong.

use std::{sync::Arc, time::Duration};

use gridspan_model::{Link, Network, Rate, Site, Uplink};
use rand::Rng;

use super::Lane;
use crate::world::{SiteIndex, World};

const MEASURE_EVERY: Duration = Duration::from_millis(250);
/// Each measurement is off by up to this part.
const ERROR: f64 = 0.03;
/// A link that is not full shows a new capacity only when it is probed again.
const PROBE_EVERY: Duration = Duration::from_secs(10);

/// What has been measured of one direction of a link.
pub struct Meter {
    capacity: Rate,
    used: Rate,
    carried_before: f64,
    measured_at: Duration,
}

impl Meter {
    pub fn new(capacity: Rate) -> Self {
        Self { capacity, used: Rate::default(), carried_before: 0.0, measured_at: Duration::ZERO }
    }
}

impl World {
    pub fn measure_forever(&mut self) {
        for Lane { meter, carried_bytes, rate, .. } in &mut self.net.lanes {
            let bytes =
                *carried_bytes - std::mem::replace(&mut meter.carried_before, *carried_bytes);
            meter.used = Rate::of(bytes as u64, MEASURE_EVERY);
            let rate = rate.bytes_per_second;
            let full = meter.used.bytes_per_second > 0.9 * rate;
            if rate > 0.0 && (full || self.now - meter.measured_at > PROBE_EVERY) {
                let seen = rate * (1.0 + self.random.random_range(-ERROR..ERROR));
                meter.capacity.bytes_per_second += (seen - meter.capacity.bytes_per_second) * 0.6;
                meter.measured_at = self.now;
            }
        }
        self.break_dead_streams();
        self.publish_views();
        self.after(MEASURE_EVERY, Self::measure_forever);
    }

    /// The sites that believe themselves connected share one view.
    pub(super) fn publish_views(&mut self) {
        let (routing, lanes) = (self.any_gateway(|gateway| gateway.believed), &self.net.lanes);
        let up = |lane: &&Lane| {
            lane.open.believed
                && lanes[lane.back].open.believed
                && routing[lane.from]
                && routing[lane.to]
        };
        let links: Vec<&Lane> = lanes.iter().filter(up).collect();
        let mut island: Vec<SiteIndex> = (0..routing.len()).collect();
        while let Some(lane) = links.iter().find(|lane| island[lane.from] < island[lane.to]) {
            island[lane.to] = island[lane.from];
        }
        let mut views: Vec<Arc<Network>> = Vec::new();
        for (site, &first) in island.iter().enumerate() {
            let shared = views.get(first).cloned();
            views.push(shared.unwrap_or_else(|| self.describe(&links, |s| island[s] == site)));
        }
        self.net.views = views;
    }

    fn describe(&self, lanes: &[&Lane], includes: impl Fn(SiteIndex) -> bool) -> Arc<Network> {
        let uplinks = &self.net.uplinks;
        let link = |lane: &&Lane| Link {
            from: lane.spec.from,
            to: lane.spec.to,
            capacity: [uplinks[lane.from], uplinks[lane.to]]
                .into_iter()
                .flatten()
                .fold(lane.meter.capacity, |least, cap| if cap < least { cap } else { least }),
            used: lane.meter.used,
            round_trip: 2 * lane.delay(),
        };
        let members = self.net.members.iter().filter(|(_, belief)| belief.believed);
        let members = members.map(|(&pid, _)| &self.processes[pid]);
        let sites = self.topology.sites.iter().enumerate().map(|(index, site)| (index, site.name));
        let uplink = |(index, site): (SiteIndex, Site)| {
            let rails = &self.net.rails[index];
            let live = rails.pairs(rails).len() as f64;
            let each = self.net.gateways.1.filter(|_| live > 0.0);
            let all = each.map(|each| Rate { bytes_per_second: each.bytes_per_second * live });
            let cap = uplinks[index];
            (site, Uplink { inbound: cap, outbound: cap, gateways_in: all, gateways_out: all })
        };
        let rails = sites.clone().filter(|&(index, _)| includes(index));
        let rails = rails.map(|(index, site)| (site, self.net.rails[index].clone()));
        let mut sick = self.sick_parts();
        sick.0.retain(|part| includes(self.site_index(part.host.site())));
        Arc::new(Network {
            links: lanes.iter().filter(|lane| includes(lane.from)).map(link).collect(),
            uplinks: sites.map(uplink).filter(|(_, it)| *it != Uplink::default()).collect(),
            rails: rails.filter(|(_, rails)| rails.gateway(0).is_some()).collect(),
            reachable: members.filter(|member| includes(member.site)).map(|m| m.peer).collect(),
            measured: true,
            sick,
            ..Network::default()
        })
    }
}
