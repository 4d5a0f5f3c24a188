//! Who may be asked for a job's file, and what to expect of each before it has delivered anything.

use std::{net::SocketAddr, time::Duration};

use gridspan_model::{Rate, Site};

/// With no block for this long, a receiver also asks those whom it would rather spare.
pub const STARVED: Duration = Duration::from_secs(2);

/// Somebody who has blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Holder {
    /// The user's own file, or the replicas for one that was uploaded.
    Source,
    Site(Site),
    /// The leader of the receiver's own site.
    Leader,
    /// Another host of the receiver's own site, by the address of the node that keeps its copy.
    Host(SocketAddr),
}

/// A way to a holder. Only another site can have several: one for each rail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Provider {
    pub holder: Holder,
    pub rail: usize,
}

/// What is assumed of a provider until its deliveries say otherwise.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Expectation {
    pub rate: Rate,
    pub round_trip: Duration,
    pub most_requests: usize,
    /// How many ways lead to its holder.
    pub rails: usize,
    /// It is asked only for blocks that no other healthy provider has.
    pub is_last_resort: bool,
}

impl From<Holder> for Provider {
    fn from(holder: Holder) -> Self {
        Self { holder, rail: 0 }
    }
}

impl Expectation {
    /// Of a machine in the same site. Each request under way takes a connection.
    pub const NEARBY: Self = Self {
        rate: Rate { bytes_per_second: 250e6 },
        round_trip: Duration::ZERO,
        most_requests: 8,
        rails: 1,
        is_last_resort: false,
    };

    /// Of a file's source, or of the leader as its other gateways see it. Other sites wait for these,
    /// and one connection may be slower than a site's links together.
    pub const SOURCE: Self = Self { most_requests: 16, ..Self::NEARBY };

    /// Of the leader, as the site's hosts see it. It has the other sites to serve too, and what a
    /// host has already asked of it cannot go to a neighbour that gets the block a moment later.
    pub const LEADER: Self = Self { is_last_resort: true, most_requests: 2, ..Self::NEARBY };
}

/// How long the leader waits before it tells a host of a block. `place` counts the hosts that were
/// sent for the job's files before this one.
///
/// The first host hears at once, and the others usually get the block from it, or from each other,
/// before they hear that the leader has it. So the leader sends little more than one copy, and yet
/// nobody depends on any one host.
pub fn announcement_delay(place: u32, file_bytes: u64) -> Duration {
    const STEP: Duration = Duration::from_millis(25);
    let whole_file = Expectation::NEARBY.rate.time_for(file_bytes) + 10 * STEP;
    STEP.saturating_mul(place.saturating_mul(place)).min(whole_file)
}

/// The places of the earlier hosts with which the host at this `place` trades blocks.
///
/// The first is its parent in a binary tree, so that a small file reaches all in a few steps. The
/// others are scattered, so that a large one keeps every host's interface busy.
pub fn neighbours(place: usize) -> Vec<usize> {
    let Some(previous) = place.checked_sub(1) else { return Vec::new() };
    let scattered = |salt| previous - mix(place as u64 * 2 + salt) as usize % place;
    let mut places = vec![previous / 2];
    for other in [previous, scattered(0), scattered(1)] {
        places.extend((!places.contains(&other)).then_some(other));
    }
    places
}

/// The last step of SplitMix64, which scatters consecutive numbers.
pub(crate) fn mix(mut number: u64) -> u64 {
    number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}
