//! What a schedule costs, with its partials.
//!
//! Each largest subtree that lies in one share ends in a partial as large as a whole output. So a
//! chunk that moves costs its own partial, and one for each piece into which it splits its block.

use super::{
    List, Place,
    machine::{Load, Machine},
};
use crate::tuning::{DELAY_PER_PARTIAL, PARTIALS_AT_ONCE};

/// Where each shot runs, and what that costs.
pub(super) struct Schedule {
    pub places: Vec<Option<Place>>,
    /// By site: how many times as long its fetches take as they would on idle links.
    pub crowding: Vec<f64>,
    /// If no partial waited for another.
    pub finish_s: f64,
    pub price_s: f64,
    /// How long its partials would take, one after another.
    pub sending_s: f64,
}

/// A subtree, and when it would be saved if it had the links to itself.
#[derive(Clone, Copy)]
struct Partial {
    place: Option<Place>,
    level: u32,
    saved_s: f64,
}

impl List<'_> {
    pub(super) fn priced(&self, places: Vec<Option<Place>>) -> Schedule {
        let placed =
            || self.shots.iter().zip(&places).filter_map(|(shot, &place)| Some((shot, place?)));
        let mut loads = vec![Load::new(self.costs.len()); self.machines.len()];
        placed().for_each(|(shot, place)| self.machines[place].add(&mut loads[place], shot));
        let crowding = self.crowding(&loads);
        let ends_s = self.machines.iter().zip(&loads).zip(&crowding);
        let ends_s: Vec<Vec<f64>> = ends_s
            .map(|((machine, load), &crowding)| {
                machine.ends_s(load, &self.costs, crowding).collect()
            })
            .collect();
        let finish_s = ends_s.iter().flatten().copied().fold(0.0, f64::max);
        let running_s = Vec::from_iter(self.machines.iter().map(Machine::running_s));
        // Chunks that would outlast the others are backed up, and must not hide what moves can gain.
        let started_s = |place: Place| running_s[place].min(finish_s);
        let leaves = self.owners.iter().map(|&place| Partial {
            place,
            level: 0,
            saved_s: place.map_or(0.0, started_s),
        });
        let mut leaves = Vec::from_iter(leaves);
        for (shot, place) in placed() {
            let saved_s = ends_s[place][shot.class];
            leaves[shot.chunk as usize] = Partial { place: Some(place), level: 0, saved_s };
        }
        let partials = combined(leaves);
        let senders = partials.iter().filter_map(|partial| partial.place);
        let sending_s = senders.map(|place| self.machines[place].slots.return_s).sum();
        Schedule { places, crowding, finish_s, sending_s, price_s: self.price_s(partials) }
    }

    /// The sites that are still fetching share the sources' links, in proportion to their routes.
    fn crowding(&self, loads: &[Load]) -> Vec<f64> {
        let outflows = self.problem.sources.iter().map(|source| {
            self.problem.sending_s(self.problem.network.outbound(source.site)).recip()
        });
        let chunks_a_second: f64 = outflows.sum();
        let fetches = Vec::from_iter(loads.iter().map(Load::fetches));
        let crowding = fetches.iter().map(|&(_, own_s)| {
            let fetching = fetches.iter().filter(|&&(count, _)| count > 0.0);
            let wanted: f64 = fetching.map(|&(count, seconds)| count / seconds.max(own_s)).sum();
            (wanted / chunks_a_second).max(1.0)
        });
        crowding.collect()
    }

    /// Partials queue on their own site's way out, and on the replicas' links, which all share.
    fn price_s(&self, mut partials: Vec<Partial>) -> f64 {
        partials.sort_by(|one, other| one.saved_s.total_cmp(&other.saved_s));
        let shared_s = self.problem.least_return_s() / PARTIALS_AT_ONCE;
        let mut sites_done_s = vec![0.0; self.machines.len()];
        let mut replicas_done_s = 0.0;
        let mut delay_s = 0.0;
        for Partial { place, saved_s, .. } in partials {
            let Some(place) = place else { continue };
            let return_s = self.machines[place].slots.return_s;
            sites_done_s[place] = saved_s.max(sites_done_s[place] + return_s);
            replicas_done_s = saved_s.max(replicas_done_s + shared_s);
            delay_s += DELAY_PER_PARTIAL * shared_s;
        }
        sites_done_s.into_iter().fold(replicas_done_s, f64::max) + delay_s
    }
}

/// Joins siblings that are at one site, as far up the tree as that goes.
fn combined(leaves: Vec<Partial>) -> Vec<Partial> {
    let mut partials: Vec<Partial> = Vec::new();
    for (chunk, mut partial) in leaves.into_iter().enumerate() {
        while partial.level < chunk.trailing_ones()
            && let Some(sibling) =
                partials.pop_if(|last| (last.place, last.level) == (partial.place, partial.level))
        {
            partial.level += 1;
            partial.saved_s = partial.saved_s.max(sibling.saved_s);
        }
        partials.push(partial);
    }
    partials
}
