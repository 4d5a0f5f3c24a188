//! Places the ranks of a program that divides its work equally, so that all sites end a step together.
//!
//! Such a program waits for its slowest rank. So a slot that is k times as fast as another gets k
//! ranks, which share its core, and a site is left out if its distance costs more than it computes.

use std::collections::BTreeMap;

use gridspan_model::{
    Cpus, Network, Peer, Site,
    mpi::{Mpi, Pace, Part},
};

use super::placement::RoundTrips;

/// Each further rank on a core adds its own messages and its own start, which nothing here predicts.
const MOST_RANKS_A_SLOT: u32 = 8;

/// More ranks are chosen only for a larger gain than this. A measurement is no more exact.
const NEGLIGIBLE_GAIN: f64 = 0.05;

/// Ranks need room for so many times the memory that they have been seen to take.
const MEMORY_MARGIN: u64 = 2;

/// The slots that a site has for a job.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Offer {
    pub gateway: Peer,
    pub slots: u32,
    /// The least that any of those slots has.
    pub slot_memory_bytes: u64,
}

/// A placement, and how long the job that was measured would have taken on it.
#[derive(Clone, Debug)]
pub struct Choice {
    pub parts: Vec<Part>,
    pub seconds: f64,
}

/// Predicts a program's time on the sites that have been measured for it.
pub struct Balance<'a> {
    work: &'a Mpi,
    pace: &'a Pace,
    sites: Vec<RatedSite>,
    round_trips: RoundTrips,
    /// How long the program communicates for each second of its longest round trip.
    communication_factor: f64,
}

/// An offer, and what is known of the program there.
struct RatedSite {
    offer: Offer,
    /// Of one rank on one slot, as in [`Pace::busy`].
    busy_s: f64,
    /// How many ranks one slot can have.
    most_depth: u32,
}

/// Some sites, each with as many ranks on a slot as can end within one time.
struct Filling<'a> {
    /// Each site, and the ranks on each of its slots.
    depths: Vec<(&'a RatedSite, u32)>,
    /// That time, for ranks that have as much to do as those that were measured.
    busy_s: f64,
    communication_s: f64,
}

impl RatedSite {
    /// When each of so many ranks on a slot would end.
    fn ends(&self) -> impl Iterator<Item = f64> {
        (1..=self.most_depth).map(|depth| self.busy_s * f64::from(depth))
    }
}

impl Filling<'_> {
    fn ranks(&self) -> u32 {
        let each = self.depths.iter().map(|(site, depth)| site.offer.slots.saturating_mul(*depth));
        each.fold(0, u32::saturating_add)
    }
}

impl Choice {
    pub fn ranks(&self) -> u32 {
        self.parts.iter().map(|part| part.ranks).sum()
    }

    pub fn slots(&self) -> u32 {
        self.parts.iter().map(|part| part.slots).sum()
    }
}

impl<'a> Balance<'a> {
    pub fn new(work: &'a Mpi, pace: &'a Pace, offers: &[Offer], network: &Network) -> Self {
        let rate = |&offer: &Offer| {
            let busy_s = pace.busy.get(&offer.gateway.site)?.as_secs_f64();
            Some(RatedSite { offer, busy_s, most_depth: most_depth(work, pace, offer) })
        };
        let measured = Vec::from_iter(pace.busy.keys().copied());
        let round_trips = RoundTrips::from(measured.iter().copied(), network);
        let communication_factor =
            pace.communication.as_secs_f64() / round_trips.longest(&measured).max(f64::EPSILON);
        let sites = offers.iter().filter(|offer| offer.slots > 0).filter_map(rate).collect();
        Self { work, pace, sites, round_trips, communication_factor }
    }

    /// The placement of as many ranks as should end the job soonest.
    pub fn best(&self) -> Option<Choice> {
        let mut fillings = self.fillings();
        fillings.retain(|filling| self.has_memory(filling, filling.ranks(), 1));
        let seconds = |filling: &Filling| self.seconds(filling, filling.ranks());
        let least = fillings.iter().map(seconds).reduce(f64::min)?;
        let near = fillings.iter().filter(|it| seconds(it) <= least * (1.0 + NEGLIGIBLE_GAIN));
        self.best_for(near.map(Filling::ranks).min()?)
    }

    /// `None` if the measured sites cannot hold so many.
    pub fn best_for(&self, ranks: u32) -> Option<Choice> {
        let fillings = self.fillings().into_iter();
        // The user has chosen that a slot must hold one of them.
        let fitting = fillings.filter(|it| it.ranks() >= ranks && self.has_memory(it, ranks, 2));
        let best = fitting
            .min_by(|one, other| self.seconds(one, ranks).total_cmp(&self.seconds(other, ranks)))?;
        Some(Choice { parts: self.parts(&best, ranks), seconds: self.seconds(&best, ranks) })
    }

    fn seconds(&self, filling: &Filling, ranks: u32) -> f64 {
        filling.busy_s * f64::from(self.pace.ranks) / f64::from(ranks) + filling.communication_s
    }

    /// From each site, a set grows by the next nearest. Each is filled up to every time at which one of
    /// its sites would end.
    fn fillings(&self) -> Vec<Filling<'_>> {
        let mut sets = BTreeMap::new();
        for first in &self.sites {
            let distance = |site: &Site| self.round_trips.between(first.offer.gateway.site, *site);
            let mut sites = Vec::from_iter(self.sites.iter().map(|site| site.offer.gateway.site));
            sites.sort_by(|one, other| distance(one).total_cmp(&distance(other)));
            for count in 1..=sites.len() {
                let mut set = sites[..count].to_vec();
                set.sort();
                sets.entry(set).or_insert_with_key(|set| self.round_trips.longest(set));
            }
        }
        let mut fillings = Vec::new();
        for (set, round_trip_s) in sets {
            let sites = self.sites.iter().filter(|site| set.contains(&site.offer.gateway.site));
            let sites = Vec::from_iter(sites);
            let depth = |site: &RatedSite, busy_s| site.ends().filter(|&end| end <= busy_s).count();
            fillings.extend(sites.iter().flat_map(|site| site.ends()).map(|busy_s| Filling {
                depths: sites.iter().map(|&site| (site, depth(site, busy_s) as u32)).collect(),
                busy_s,
                communication_s: self.communication_factor * round_trip_s,
            }));
        }
        fillings
    }

    /// Whether every slot with at least `least_depth` ranks has room for them. One rank a slot has
    /// been seen to fit, unless fewer ranks now divide the data.
    fn has_memory(&self, filling: &Filling, ranks: u32, least_depth: u32) -> bool {
        filling.depths.iter().all(|&(site, depth)| {
            let needed =
                rank_memory_bytes(self.work, self.pace, ranks).saturating_mul(depth.into());
            depth < least_depth
                || depth == 1 && ranks >= self.pace.ranks
                || needed <= site.offer.slot_memory_bytes
        })
    }

    /// The places that are not needed are taken from the sites that would end last.
    fn parts(&self, filling: &Filling, ranks: u32) -> Vec<Part> {
        let mut layers = Vec::from_iter(filling.depths.iter().flat_map(|&(site, depth)| {
            site.ends().take(depth as usize).map(|end| (end, site.offer))
        }));
        layers.sort_by(|one, other| one.0.total_cmp(&other.0));
        let mut counts = BTreeMap::<Peer, u32>::new();
        let mut left = ranks;
        for (_, offer) in layers {
            let taken = offer.slots.min(left);
            *counts.entry(offer.gateway).or_default() += taken;
            left -= taken;
        }
        let part = |&Offer { gateway, slots, .. }: &Offer| {
            let ranks = *counts.get(&gateway).filter(|&&ranks| ranks > 0)?;
            Some(Part { gateway, slots: slots.min(ranks), ranks })
        };
        self.sites.iter().map(|site| &site.offer).filter_map(part).collect()
    }
}

/// Threads that spin and GPUs do not take turns well, and `-N` has said how many go on a node.
fn most_depth(work: &Mpi, pace: &Pace, offer: Offer) -> u32 {
    let needs = &work.needs;
    let has_one_core = matches!(needs.cpus, Cpus::Count(cores) if cores.get() == 1);
    let may_share = has_one_core && needs.gpus == 0 && needs.ranks_per_node.is_none();
    let by_memory = offer.slot_memory_bytes / rank_memory_bytes(work, pace, pace.ranks).max(1);
    by_memory.clamp(1, if may_share { MOST_RANKS_A_SLOT.into() } else { 1 }) as u32
}

fn rank_memory_bytes(work: &Mpi, pace: &Pace, ranks: u32) -> u64 {
    pace.memory_on(ranks).saturating_mul(MEMORY_MARGIN).max(work.needs.memory_bytes)
}
