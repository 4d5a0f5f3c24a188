//! Which site should cache which stretch of a survey, ahead of the survey's first job.
//!
//! With the survey in place the links no longer matter, so the shares go by slots. The first job
//! then moves what the sites' real speeds call for, over links that are otherwise idle.

use std::collections::BTreeMap;

use gridspan_model::{ChunkSet, Network, Site, cost::Costs, first_chunks, job::Survey};
use gridspan_planner::{Allotment, Candidate, Layout, Patches, open_links};
use gridspan_protocol::cache::{Assignment, Offer};

/// Staging does not wait for all of a share to pass thin links. The other sites take the rest
/// meanwhile, up to this part of their own shares, so a job that starts at once is at most that
/// much slower.
const MOST_EXTRA_WORK: f64 = 0.1;

/// Nothing is deferred unless that leaves at most this part of the wait.
const WORTH_DEFERRING: f64 = 0.8;

/// Gives each site that has made an offer its stretch.
pub fn assign(
    survey: &Survey,
    network: &Network,
    may_relay: bool,
    offers: &BTreeMap<Site, Offer>,
) -> BTreeMap<Site, Assignment> {
    // A new leader reports its nodes a moment before it has counted their slots. If no site had any
    // power, no chunk would be anybody's, and staging would succeed without doing anything.
    let candidate = |offer: &Offer| Candidate {
        power: offer.slots.max(1) as f64,
        cached: offer.cached.clone(),
        room: offer.room,
    };
    // No output has been seen, and a job that is ordered by place is taken to have large ones.
    let patches = Patches::new(survey, f64::INFINITY);
    let sites = offers.iter().map(|(&site, offer)| {
        let cached = patches.held_at(site, offer.cached.clone());
        (site, Candidate { cached, ..candidate(offer) })
    });
    let sites = sites.collect();
    let (sources, costs) = (&patches.sources, &Costs::default());
    let network = &*open_links(network, sources, may_relay);
    let layout = Layout { network, sources, costs, sites };
    let mut allotments = layout.allot();
    for (&site, allotment) in &mut allotments {
        let strays = patches.strays_at(site, &allotment.held).without(&offers[&site].cached);
        let room = offers[&site].room - allotment.to_fetch.count();
        allotment.to_fetch.extend(first_chunks(strays.ranges(), room));
        allotment.without_room += strays.count().saturating_sub(room);
    }
    let limits = limits(&layout, &allotments);

    let mut assignments = BTreeMap::new();
    let (mut substitutes, mut deferred_sources) = (BTreeMap::new(), sources.clone());
    for (site, Allotment { to_fetch, without_room, .. }) in allotments {
        let now: ChunkSet = first_chunks(to_fetch.ranges(), limits[&site]).collect();
        let (deferred, offer) = (to_fetch.without(&now), &offers[&site]);
        if deferred.is_empty() {
            let room = offer.room.min(limits[&site]) - now.count();
            substitutes.insert(site, Candidate { room, ..candidate(offer) });
        }
        assignments.insert(site, Assignment { now, deferred, without_room });
    }
    let deferred: ChunkSet = assignments.values().flat_map(|it| it.deferred.ranges()).collect();
    deferred_sources.iter_mut().for_each(|it| it.chunks = it.chunks.shared_with(&deferred));
    for (site, more) in
        (Layout { sources: &deferred_sources, sites: substitutes, ..layout }).allot()
    {
        assignments.entry(site).and_modify(|it| it.now.extend(more.to_fetch.ranges()));
    }
    assignments
}

/// How many chunks each site can fetch in the time that staging is to take. That is as long as the
/// survey needs to leave its sources, or longer if too much would then be deferred.
fn limits(layout: &Layout, allotments: &BTreeMap<Site, Allotment>) -> BTreeMap<Site, u64> {
    // Times are for chunks of one byte, since only their ratios matter.
    let need = |(&site, it): (&Site, &Allotment)| {
        (site, it.to_fetch.count() as f64, layout.inflow(site).bytes_per_second)
    };
    let needs: Vec<_> = allotments.iter().map(need).collect();
    let leaving = layout.sources.iter().map(|source| {
        let counts = allotments.values().map(|it| it.to_fetch.shared_with(&source.chunks).count());
        counts.sum::<u64>() as f64 / layout.network.outbound(source.site).bytes_per_second
    });
    let whole = needs.iter().map(|(_, count, rate)| count / rate).fold(0.0, f64::max);
    let deferred = |time: f64| -> f64 {
        needs.iter().map(|(_, count, rate)| (count - rate * time).max(0.0)).sum()
    };
    let least = leaving.fold(0.0, f64::max);
    let times = (0..=100).map(|percent| least + (whole - least) * f64::from(percent) / 100.0);
    let mut times = times.filter(|&time| time.is_finite() && time < WORTH_DEFERRING * whole);
    let time = times.find(|&time| {
        let in_time = needs.iter().filter(|(_, count, rate)| *count < rate * time);
        let shares = in_time.map(|(site, count, _)| count + allotments[site].held.count() as f64);
        deferred(time) <= MOST_EXTRA_WORK * shares.sum::<f64>()
    });
    let limit = |rate: f64| time.map_or(u64::MAX, |time| (rate * time).ceil() as u64);
    needs.into_iter().map(|(site, _, rate)| (site, limit(rate))).collect()
}

#[cfg(test)]
mod tests {
    use gridspan_model::job::Stretch;

    use super::*;

    #[test]
    fn every_chunk_is_accounted_for_even_if_no_site_has_counted_its_slots() {
        let [north, east, west] = ["north", "east", "west"].map(|name| name.parse().unwrap());
        let stretches = vec![Stretch { site: north, chunks: 32, bytes: 32 << 20 }];
        let survey = Survey { stretches, ..Survey::of(&[]) };
        for (slots, room) in [([0, 0], 32), ([0, 4], 32), ([4, 4], 32), ([0, 0], 5)] {
            let offers = slots.map(|slots| Offer { slots, room, ..Offer::default() });
            let offers = [east, west].into_iter().zip(offers).collect();
            let parts = assign(&survey, &Network::default(), true, &offers);
            let placed = parts.values().flat_map(|part| [&part.now, &part.deferred]);
            let placed: ChunkSet = placed.flat_map(ChunkSet::ranges).collect();
            let without_room: u64 = parts.values().map(|part| part.without_room).sum();
            assert_eq!(placed.count(), 32.min(2 * room), "{slots:?}: {parts:?}");
            assert_eq!(placed.count() + without_room, 32, "{slots:?}: {parts:?}");
        }
    }
}
