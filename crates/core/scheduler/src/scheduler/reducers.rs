//! Which replicas collect the partials, and when a result counts as saved.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_catalog::{View, copies::is_saved, tuning::SLOW};
use gridspan_model::{ChunkSet, Network, Peer, Rate, Site, Time, planted::Bug, status::Outcome};
use gridspan_protocol::message::{LARGE_BYTES, Reducers};
use gridspan_reduce::reducer::Inventory;

use super::job::ScheduledJob;

/// How often the flows from the sites to the replicas are worked out again.
const FLOW_INTERVAL: Duration = Duration::from_secs(2);
/// One round does that for so many sites. All of a large consortium's would hold up the log.
const SITES_A_ROUND: usize = 12;

/// The rate that is assumed to a replica that is out of a site's reach: a megabit a second.
const TRICKLE: Rate = Rate { bytes_per_second: 125e3 };
/// Links congest under partials that are so large that their round trips do not matter.
const LARGE_PARTIAL_BYTES: u64 = 1 << 30;

/// Dense partials take so long that a near replica is preferred only within this factor of the best.
const ALIKE_FOR_DENSE: f64 = 1.1;

/// The chosen reducers, and the rates by which they were chosen.
#[derive(Default)]
pub struct ReducerSelection {
    pub reducers: Reducers,
    /// From each site to each site with a replica, over all routes.
    flows: BTreeMap<(Site, Site), Rate>,
    /// From each site to each other.
    round_trips: BTreeMap<Site, BTreeMap<Site, Duration>>,
    next_flows: Time,
    next_dealing: Time,
    /// The sites whose turn it has yet to be.
    stale: Vec<Site>,
}

fn majority(view: View) -> usize {
    view.voters.len() / 2 + 1
}

/// The one site at which the open jobs' large results will be fetched.
#[derive(Clone, Copy)]
pub struct Recipient {
    site: Site,
    /// No replica has any work of these jobs, so a new reducer has nothing to copy.
    is_early: bool,
}

impl Recipient {
    /// `None` if they were submitted at several sites, which would displace each other's replicas.
    pub fn of<'a>(mut jobs: impl Iterator<Item = &'a ScheduledJob> + Clone) -> Option<Self> {
        let is_large = |run: &&ScheduledJob| {
            run.work.output.sections().is_some_and(|result| result.bytes() >= LARGE_BYTES)
        };
        let mut sites = jobs.clone().filter(is_large).map(|run| run.spec.owner.site);
        let site = sites.next().filter(|&first| sites.all(|site| site == first))?;
        let is_early = jobs.all(|run| {
            !run.learning && run.inherited.all.is_empty() && run.ledger.kept().is_empty()
        });
        Some(Self { site, is_early })
    }
}

impl ReducerSelection {
    /// Picks the replicas that the output can reach soonest, given how much `work` each site has.
    /// When a save is `stuck`, every replica is needed.
    pub fn revise(
        &mut self,
        now: Time,
        view: View,
        work: &BTreeMap<Site, u64>,
        recipient: Option<Recipient>,
        stuck: bool,
    ) {
        self.refresh_flows(now, view, work.keys().copied());
        // A new reducer has everything to copy, so an old one stays unless it is plainly slower.
        let incumbency = |reducer: &Peer| match self.reducers.needed.contains(reducer) {
            true => SLOW,
            false if self.reducers.reserve == Some(*reducer) => SLOW.sqrt(),
            false => 1.0,
        };
        let cost = |reducer: &Peer| {
            let times =
                work.iter().map(|(&site, &n)| n as f64 / self.flow(site, reducer).bytes_per_second);
            (times.sum::<f64>() + f64::MIN_POSITIVE) / incumbency(reducer)
        };
        let mut needed = view.voters.to_vec();
        needed.retain(|&voter| {
            stuck && view.network.reachable.contains(&voter) || view.can_reduce(voter)
        });
        // A result that is not saved at its recipient's site crosses again while the user waits. So a
        // replica there displaces another unless it is plainly slower, but only while that costs no copies.
        let cost_with_fetch = |reducer: &Peer| {
            let advantage = match recipient.filter(|recipient| recipient.site == reducer.site) {
                Some(_) if self.reducers.needed.contains(reducer) => SLOW,
                Some(Recipient { is_early: true, .. }) => SLOW * SLOW / incumbency(reducer),
                _ => 1.0,
            };
            cost(reducer) / advantage
        };
        needed.sort_by(|a, b| cost_with_fetch(a).total_cmp(&cost_with_fetch(b)));
        let able = needed.clone();
        let reserve = needed.get(majority(view)).copied().filter(|_| !stuck);
        needed.truncate(if stuck { usize::MAX } else { majority(view) });
        // A new keeper too has everything to copy.
        let keeping =
            |it: &Peer| cost(it) / if self.reducers.keeper == Some(*it) { SLOW } else { 1.0 };
        let keeper = needed.iter().copied().min_by(|a, b| keeping(a).total_cmp(&keeping(b)));
        // A congested site sends one copy only, to the first reducer, which must pass it on.
        let all = needed.clone();
        needed.sort_by_key(|reducer| self.spreading_time(reducer, &all, LARGE_PARTIAL_BYTES));
        let is_alike = BTreeSet::from_iter(&able) == BTreeSet::from_iter(&self.reducers.able);
        let stripes =
            if is_alike { std::mem::take(&mut self.reducers.stripes) } else { BTreeMap::new() };
        self.reducers = Reducers { needed, reserve, able, keeper, stripes };
    }

    /// Deals the tiles of the jobs with dense results, which have so much `work` at each site. Slices
    /// that have crossed would cross again to a new owner, so that is revised only while one `is_young`.
    pub fn deal_tiles(
        &mut self,
        now: Time,
        network: &Network,
        work: &BTreeMap<Site, u64>,
        is_young: bool,
    ) {
        let total: u64 = work.values().sum();
        if total == 0 {
            return self.reducers.stripes.clear();
        }
        if now >= self.next_dealing && (is_young || self.reducers.stripes.is_empty()) {
            self.next_dealing = now + FLOW_INTERVAL;
            // A site with a mean share makes about two.
            let partials = |chunks| 0.5 + 1.5 * work.len() as f64 * chunks as f64 / total as f64;
            let busy = work.iter().filter(|&(_, &chunks)| chunks > 0);
            let partials = busy.map(|(&site, &chunks)| (site, partials(chunks))).collect();
            let Reducers { able, needed, stripes, .. } = &mut self.reducers;
            *stripes = gridspan_planner::deal_tiles(network, &partials, able, needed);
        }
    }

    fn refresh_flows(&mut self, now: Time, view: View, sites: impl Iterator<Item = Site>) {
        let replicas = || view.voters.iter().map(|voter| voter.site);
        let senders = BTreeSet::from_iter(sites.chain(replicas()));
        let is_known = |&from: &Site| replicas().all(|to| self.flows.contains_key(&(from, to)));
        if self.stale.is_empty() && (now >= self.next_flows || !senders.iter().all(is_known)) {
            self.next_flows = now + FLOW_INTERVAL;
            self.flows.retain(|(from, _), _| senders.contains(from));
            self.round_trips.retain(|from, _| senders.contains(from));
            self.stale.extend(senders);
        }
        if self.stale.is_empty() {
            return;
        }
        let flows = gridspan_planner::Flows::of(view.network);
        for from in self.stale.drain(self.stale.len().saturating_sub(SITES_A_ROUND)..) {
            self.flows.extend(replicas().map(|to| ((from, to), flows.between(from, to))));
            self.round_trips.insert(from, view.network.round_trips(from));
        }
    }

    /// The reducers in the order in which `site` should try them with partials of this size: its
    /// own, and then by how soon all would have a copy. The nearest may have a thin way out.
    pub fn for_site(&self, site: Site, bytes: u64) -> Reducers {
        let mut reducers = self.reducers.clone();
        reducers.needed.sort_by_key(|first| {
            let spreading = self.spreading_time(first, &self.reducers.needed, bytes);
            (first.site != site, self.transfer_time(site, first, bytes) + spreading)
        });
        // A tiled job's partial goes on once, in slices to all. Sites spread their partials over the
        // replicas by each taking the nearest that is not plainly slower.
        let able = &self.reducers.able;
        let stripes = &self.reducers.stripes;
        let time = |first: &Peer| {
            let slices = stripes
                .iter()
                .map(|(owner, &count)| self.transfer_time(first.site, owner, bytes) * count);
            let slicing = slices.sum::<Duration>().checked_div(stripes.values().sum());
            self.transfer_time(site, first, bytes)
                + slicing
                    .unwrap_or_else(|| self.spreading_time(first, able, bytes) / able.len() as u32)
        };
        let longest_s = (if stripes.is_empty() { SLOW } else { ALIKE_FOR_DENSE })
            * able.iter().map(time).min().unwrap_or_default().as_secs_f64();
        reducers.able.sort_by_cached_key(|first| {
            (
                first.site != site,
                time(first).as_secs_f64() > longest_s,
                self.transfer_time(site, first, 0),
            )
        });
        reducers
    }

    fn transfer_time(&self, from: Site, to: &Peer, bytes: u64) -> Duration {
        let round_trip = self.round_trips.get(&from).and_then(|all| all.get(&to.site));
        self.flow(from, to).time_for(bytes) + round_trip.copied().unwrap_or_default()
    }

    /// How long `from` takes to give each of the reducers a copy, one after another.
    fn spreading_time(&self, from: &Peer, reducers: &[Peer], bytes: u64) -> Duration {
        reducers.iter().map(|to| self.transfer_time(from.site, to, bytes)).sum()
    }

    fn flow(&self, from: Site, reducer: &Peer) -> Rate {
        self.flows
            .get(&(from, reducer.site))
            .copied()
            .filter(|&rate| rate > TRICKLE)
            .unwrap_or(TRICKLE)
    }

    /// How long a site's partial takes to reach the slowest of the reducers.
    pub fn saving_time(&self, site: Site, bytes: u64) -> Duration {
        let times =
            self.reducers.needed.iter().map(|reducer| self.flow(site, reducer).time_for(bytes));
        times.max().unwrap_or_default()
    }
}

/// Promise 1: the result that a majority of replicas, at two sites or more, has synced.
pub fn saved_result(view: View, inventories: &[(Peer, &Inventory)]) -> Option<Outcome> {
    let result_of = |inventory: &Inventory| {
        Some(Outcome::of_result(inventory.holding.result?, inventory.holding.left_out.clone()))
    };
    inventories.iter().filter_map(|(_, inventory)| result_of(inventory)).find(|result| {
        let holds = |(peer, inventory): &&(Peer, &Inventory)| {
            let writing = || inventories.iter().all(|(_, other)| other.chunks == inventory.chunks);
            view.voters.contains(peer) && result_of(inventory).as_ref() == Some(result)
                || Bug::DoneBeforeSync.is_planted() && writing()
        };
        if Bug::SaveWithinOneSite.is_planted() {
            return inventories
                .chunk_by(|a, b| a.0.site == b.0.site)
                .any(|site| site.iter().all(|c| holds(&c)));
        }
        is_saved(inventories.iter().filter(holds).map(|&(peer, _)| peer), view.voters)
    })
}

/// The chunks that some replica holds, and those that replicas at two sites hold.
pub fn coverage(inventories: &[(Peer, &Inventory)]) -> (ChunkSet, ChunkSet) {
    let (mut anywhere, mut at_two_sites) = (ChunkSet::default(), ChunkSet::default());
    for site in inventories.chunk_by(|a, b| a.0.site == b.0.site) {
        let here: ChunkSet =
            site.iter().flat_map(|(_, inventory)| inventory.chunks.ranges()).collect();
        at_two_sites.extend(anywhere.shared_with(&here).ranges());
        anywhere.extend(here.ranges());
    }
    (anywhere, at_two_sites)
}
