//! What a plan is made from.

use gridspan_model::{Network, Rate, Site};
use serde::{Deserialize, Serialize};

/// A link that has changed by less than this factor is not worth new plans.
const TOLERANCE: f64 = 1.1;
/// Nor is a round trip that has changed by less than this.
const ROUND_TRIP_SLACK_MICROSECONDS: u32 = 2000;
/// The least that is believed of a link.
const LEAST_KBIT: u32 = 100;

/// The wide area as one site has measured it, in whole numbers and few bytes. Sites that hold the
/// same measurements make the same plans.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurements {
    /// Ascending.
    pub(super) sites: Vec<MeasuredSite>,
    /// Ascending.
    pub(super) links: Vec<MeasuredLink>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MeasuredSite {
    pub name: Site,
    /// What all its links share, outwards and then inwards.
    pub uplink_kbit: [Option<u32>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct MeasuredLink {
    /// Indices of sites.
    pub from: usize,
    pub to: usize,
    pub kbit: u32,
    pub round_trip_microseconds: u32,
}

impl Measurements {
    pub fn of(network: &Network) -> Self {
        let mut names = Vec::from_iter(network.links.iter().flat_map(|link| [link.from, link.to]));
        names.sort();
        names.dedup();
        let index = |site| names.binary_search(&site).expect("both ends are listed");
        let kbit = |rate: Rate| ((rate.mbit() * 1e3) as u32).max(LEAST_KBIT);
        let mut links = Vec::from_iter(network.links.iter().map(|link| MeasuredLink {
            from: index(link.from),
            to: index(link.to),
            kbit: kbit(link.capacity),
            round_trip_microseconds: link.round_trip.as_micros().try_into().unwrap_or(u32::MAX),
        }));
        links.sort();
        let site = |&name: &Site| {
            let uplink = network.uplinks.get(&name).copied().unwrap_or_default();
            let caps = [uplink.outbound, uplink.inbound];
            MeasuredSite { name, uplink_kbit: caps.map(|cap| cap.map(kbit)) }
        };
        Self { sites: names.iter().map(site).collect(), links }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("they are plain data")
    }

    /// `None` if these bytes did not come from [`encode`](Self::encode).
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let found: Self = postcard::from_bytes(bytes).ok()?;
        let is_sane =
            |link: &MeasuredLink| link.from.max(link.to) < found.sites.len() && link.kbit > 0;
        let has_no_cap_of_zero =
            found.sites.iter().all(|site| !site.uplink_kbit.contains(&Some(0)));
        (found.links.iter().all(is_sane) && has_no_cap_of_zero).then_some(found)
    }

    /// Whether the link from one site to another has lost a third of what it carried `earlier`.
    pub fn has_slowed(&self, earlier: &Self, from: Site, to: Site) -> bool {
        let kbit = |measurements: &Self| {
            let name = |index: usize| measurements.sites[index].name;
            let mut links = measurements.links.iter();
            let link = links.find(|link| (name(link.from), name(link.to)) == (from, to));
            link.map_or(0, |link| u64::from(link.kbit))
        };
        3 * kbit(self) < 2 * kbit(earlier)
    }

    /// Whether the plans made from one would serve as well for the other.
    pub fn resembles(&self, other: &Self) -> bool {
        let is_near =
            |one: u32, two: u32| f64::from(one.max(two)) <= TOLERANCE * f64::from(one.min(two));
        let is_same_site = |(one, two): (&MeasuredSite, &MeasuredSite)| {
            let mut caps = one.uplink_kbit.iter().zip(two.uplink_kbit);
            one.name == two.name
                && caps.all(|(one, two)| is_near(one.unwrap_or(0), two.unwrap_or(0)))
        };
        let is_same_link = |(one, two): (&MeasuredLink, &MeasuredLink)| {
            let (before, after) = (one.round_trip_microseconds, two.round_trip_microseconds);
            (one.from, one.to) == (two.from, two.to)
                && is_near(one.kbit, two.kbit)
                && (is_near(before, after)
                    || before.abs_diff(after) < ROUND_TRIP_SLACK_MICROSECONDS)
        };
        (self.sites.len(), self.links.len()) == (other.sites.len(), other.links.len())
            && self.sites.iter().zip(&other.sites).all(is_same_site)
            && self.links.iter().zip(&other.links).all(is_same_link)
    }
}
