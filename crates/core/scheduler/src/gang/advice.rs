//! Tells the user of a job on several sites what those have cost it, and what its own times say
//! would be faster.

use gridspan_model::{
    Network, Peer,
    mpi::{Mpi, Pace},
};
use gridspan_protocol::gang::Waiting;

use super::{
    balance::{Balance, Offer},
    placement,
};

/// Advice is given only if it should save this part of the time, which is more than the prediction errs by.
const LEAST_SAVING: f64 = 0.2;

/// A site that had no ranks is taken to be so many times slower than the slowest that had.
const UNMEASURED_SLOWNESS: f64 = 4.0;

/// `offers` are all the slots that each site has for such ranks.
pub fn advice(
    work: &Mpi,
    waiting: Waiting,
    pace: &Pace,
    offers: &[Offer],
    network: &Network,
) -> String {
    let said = format!(
        "ranks at {} sites waited for other sites, or for slower ranks, {:.0}% of the time",
        pace.busy.len(),
        100.0 * waiting.waited.div_duration_f64(waiting.elapsed).min(1.0)
    );
    let enough_s = (1.0 - LEAST_SAVING) * waiting.elapsed.as_secs_f64() / f64::from(pace.ranks);
    let slots = Vec::from_iter(offers.iter().map(|offer| (offer.gateway, offer.slots)));
    if let [(gateway, slots)] = placement::nearest(pace.ranks, &slots, work.origin(), network)[..]
        && slots >= pace.ranks
        && seconds_at(pace, gateway) < enough_s
    {
        return format!("{said}. `--sites {}` would probably be faster", gateway.site);
    }
    let best = Balance::new(work, pace, offers, network).best();
    let Some(best) = best.filter(|best| best.seconds < enough_s && work.programs.is_empty()) else {
        return said;
    };
    let sites = Vec::from_iter(best.parts.iter().map(|part| part.gateway.site.to_string()));
    format!(
        "{said}. If the program divides its work equally among any number of ranks, \
         `--sites {} -n auto` would probably be faster",
        sites.join(",")
    )
}

/// How long the same ranks would take at this site alone.
fn seconds_at(pace: &Pace, gateway: Peer) -> f64 {
    let slowest = pace.busy.values().max().copied().unwrap_or_default();
    let measured = pace.busy.get(&gateway.site).map(|busy| busy.as_secs_f64());
    measured.unwrap_or(UNMEASURED_SLOWNESS * slowest.as_secs_f64())
}
