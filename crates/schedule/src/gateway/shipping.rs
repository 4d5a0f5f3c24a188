//! When a partial is worth sending to the replicas, and to which.

use std::time::Duration;

use gridspan_model::Peer;

use super::context::Surroundings;
use crate::message::Pace;

/// A partial crosses the wide area about this many times, on its way to all the keepers.
const COPIES: u32 = 4;
/// Saving as the job runs may cost this part of the survey's bytes for each copy…
const PART_OF_INPUT: f64 = 0.025;
/// …or this part of the time of the site's links.
const PART_OF_TIME: f64 = 0.02;
/// Less of a site's work than this is not worth a trip, however small the partial.
const LEAST_WORK: Duration = Duration::from_millis(500);
/// Keeps the time of a partial's work from overflowing.
const MOST_ROUNDS: f64 = 1e3;

/// What a site stands to lose, and what saving costs it.
pub struct Economy {
    pub nodes: u64,
    pub chunk_bytes: u64,
    pub pace: Option<Pace>,
}

impl Economy {
    /// Whether a partial should leave although its sibling is coming: it holds half a round of the
    /// site's work, or a straggler has held it up; and in either case it is cheap to send.
    pub fn is_ripe(&self, site: &Surroundings, chunks: u64, bytes: u64, age: Duration) -> bool {
        let Some(pace) = self.pace else { return false };
        let work = pace.mean.mul_f64((chunks as f64 / self.nodes as f64).min(MOST_ROUNDS));
        let large = 2 * chunks + 2 > self.nodes && work >= LEAST_WORK;
        let held_up = age > 2 * pace.slow + 2 * LEAST_WORK;
        if !(large || held_up) {
            return false;
        }
        let sending = site.network.outbound(site.me.site).time_for(bytes).saturating_mul(COPIES);
        bytes as f64 <= PART_OF_INPUT * chunks as f64 * self.chunk_bytes as f64
            || sending <= work.max(age).mul_f64(PART_OF_TIME)
    }
}

/// The keepers in reach, nearest first and the reserve last. The others copy from whichever one is
/// sent a partial.
pub fn keepers_by_distance(site: &Surroundings) -> Vec<Peer> {
    let mut keepers = site.keepers.needed.clone();

    keepers.sort_by_key(|keeper| match site.network.link(site.me.site, keeper.site) {
        _ if keeper.site == site.me.site => Duration::ZERO,
        Some(link) => link.round_trip,
        None => Duration::MAX,
    });
    keepers.extend(site.keepers.reserve);
    keepers.retain(|keeper| site.network.reachable.contains(keeper));
    keepers
}
