//! A closer bound than the floor: it also charges hosts' cables, the model's and the result's bytes
//! on the links, and the costliest chunk. `workloads/README.md` argues that no schedule beats it.
//!
//! The floor follows the night from moment to moment. This counts only totals, which keeps its
//! linear program small, and is never taken to be less than the floor.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{
    Site,
    workload::{DirectedLink, Topology, Workload},
};
use microlp::Variable;

use crate::{
    Error, NEVER_S, PRECISION,
    ground::Ground,
    program::{GB_PER_MBIT, Program, Terms, net_outflow},
    schedule::{Stock, supply},
    timeline::Timeline,
};

const HOST_MBIT: f64 = 10_000.0;
/// The chance that a run's costs are drawn so low that it has no chunk as costly as is charged.
const LUCK: f64 = 1e-3;

/// Which of a workload's runs is meant.
#[derive(Clone, Copy, PartialEq)]
pub enum Run {
    First,
    /// One with no events, whose survey already lies wherever it is wanted.
    Later,
}

/// In seconds. `floor_s` is the same run's floor, and each replica has so many `stores`.
pub fn limit(workload: &Workload, run: Run, stores: u32, floor_s: f64) -> Result<f64, Error> {
    let mut one_run = match run {
        Run::First => crate::one_run(workload),
        Run::Later => Workload { events: Vec::new(), ..crate::later_run(workload) },
    };
    one_run.survey.staged |= run == Run::Later;
    cap_uplinks_by_gateways(&mut one_run.topology);
    let totals = Totals::new(workload, &one_run, stores)?;

    let mut best = None;
    for majority in majorities(&workload.topology) {
        let low = floor_s.max(totals.costliest_chunk_saved_s(&majority));
        let finishes = |deadline| totals.finishes_by(deadline, &majority);
        if best.is_some_and(|best| best <= low) || !best.map_or(Ok(true), finishes)? {
            continue;
        }
        best = earliest(low, finishes)?.or(best);
    }
    best.ok_or(Error::Endless)
}

/// A time from `low` on that is just too short, or `low` itself if that is enough.
fn earliest(
    mut low: f64,
    finishes: impl Fn(f64) -> Result<bool, Error>,
) -> Result<Option<f64>, Error> {
    let mut high = low.max(PRECISION) * (1.0 + 2.0 * PRECISION);
    if finishes(high)? {
        return Ok(Some(low));
    }
    loop {
        (low, high) = (high, 2.0 * high);
        if high > NEVER_S {
            return Ok(None);
        } else if finishes(high)? {
            break;
        }
    }
    while high - low > high * PRECISION {
        let middle = low.midpoint(high);
        *(if finishes(middle)? { &mut high } else { &mut low }) = middle;
    }
    Ok(Some(low))
}

/// All that a site sends to the others or gets from them passes one of its gateways' cables.
fn cap_uplinks_by_gateways(topology: &mut Topology) {
    let each_mbit = topology.gateways.mbit.unwrap_or(HOST_MBIT * topology.host_speed);
    let all_mbit = each_mbit * f64::from(topology.gateways.count);
    for site in &mut topology.sites {
        site.uplink_mbit = Some(site.uplink_mbit.map_or(all_mbit, |mbit| mbit.min(all_mbit)));
    }
}

/// The sets of sites that have a majority of the replicas, and no site to spare.
fn majorities(topology: &Topology) -> Vec<BTreeSet<Site>> {
    let all: u32 = topology.sites.iter().map(|site| site.replicas).sum();
    let mut sites = Vec::from_iter(topology.sites.iter().filter(|site| site.replicas > 0));
    sites.sort_by_key(|site| std::cmp::Reverse(site.replicas));
    let (mut short, mut enough) = (vec![(BTreeSet::new(), 0)], Vec::new());
    for site in sites {
        for (mut members, replicas) in short.clone() {
            members.insert(site.name);
            match replicas + site.replicas {
                replicas if 2 * replicas > all => enough.push(members),
                replicas => short.push((members, replicas)),
            }
        }
    }
    enough
}

struct Totals<'a> {
    run: &'a Workload,
    timeline: Timeline<'a>,
    costs: Vec<f64>,
    supply: BTreeMap<Stock, f64>,
    /// The least that a GB of the survey needs of the model, and adds to the image, in GB.
    model_per_survey: f64,
    image_per_survey: f64,
    /// GB a second into a replica's log host and store hosts together.
    replica_rate: f64,
    /// Until the smallest box of the model can be at a site.
    first_s: BTreeMap<Site, f64>,
    /// For the smallest output to go from a node of one site to a replica of another, or of its own.
    last_s: BTreeMap<(Site, Site), f64>,
    /// On a reference node.
    costliest_chunk_s: f64,
}

impl<'a> Totals<'a> {
    /// The geometry is that of the `whole` workload, of which the `run` may compute a part.
    fn new(whole: &Workload, run: &'a Workload, stores: u32) -> Result<Self, Error> {
        let Workload { topology, model, image, .. } = run;
        let (timeline, chunks) = (Timeline::new(&run.events), whole.survey.chunks());
        let reads = Ground::of(&whole.model_geometry(), chunks);
        let writes = Ground::of(&whole.image_geometry(), chunks);
        let host_rate = HOST_MBIT * topology.host_speed * GB_PER_MBIT;
        let rate = |from, to| match from == to {
            true => Ok(host_rate),
            false => timeline.max_flow(topology, from, to).map(|rate| rate.min(host_rate)),
        };

        let (mut first_s, mut last_s) = (BTreeMap::new(), BTreeMap::new());
        for site in topology.sites.iter().map(|site| site.name) {
            let box_gb = if site == model.at { 0.0 } else { model.gb * reads.least_box };
            first_s.insert(site, box_gb / rate(model.at, site)?);
            for replica in topology.sites.iter().filter(|site| site.replicas > 0) {
                let seconds = image.gb * writes.least_box / rate(site, replica.name)?;
                last_s.insert((site, replica.name), seconds);
            }
        }
        let (costs, supply) = supply(run);
        let chunk_gb = whole.survey.chunk_bytes() as f64 / 1e9;
        Ok(Self {
            run,
            timeline,
            costs,
            supply,
            model_per_survey: model.gb * reads.least_owned / chunk_gb,
            image_per_survey: image.gb * writes.least_owned / chunk_gb,
            replica_rate: host_rate * f64::from(stores + 1),
            first_s,
            last_s,
            costliest_chunk_s: costliest_chunk_s(whole, run.survey.gb / whole.survey.gb),
        })
    }

    fn last_s(&self, site: Site, majority: &BTreeSet<Site>) -> f64 {
        majority.iter().map(|&replica| self.last_s[&(site, replica)]).fold(0.0, f64::max)
    }

    fn costliest_chunk_saved_s(&self, majority: &BTreeSet<Site>) -> f64 {
        let ways = self.run.topology.sites.iter().map(|site| {
            let computing_s = self.costliest_chunk_s / site.speed;
            self.first_s[&site.name] + computing_s + self.last_s(site.name, majority)
        });
        ways.fold(f64::INFINITY, f64::min)
    }

    fn finishes_by(&self, deadline: f64, majority: &BTreeSet<Site>) -> Result<bool, Error> {
        let Workload { topology, survey, model, compute, .. } = self.run;
        if self.image_per_survey * survey.gb > self.replica_rate * deadline {
            return Ok(false);
        }
        let mut program = Program::new();
        let mut work = BTreeMap::<Stock, Variable>::new();
        for site in &topology.sites {
            let span = self.first_s[&site.name]..deadline - self.last_s(site.name, majority);
            let node_seconds = self.timeline.total(span, |time| self.timeline.power(site, time));
            let terms =
                Terms::from_iter(self.costs.iter().map(|&cost| (program.variable(1.0), cost)));
            program.at_most(&terms, node_seconds / compute.node_seconds_per_gb);
            work.extend(terms.iter().enumerate().map(|(kind, &(gb, _))| ((site.name, kind), gb)));
        }
        let per_work = |site, factor| {
            let here = work.range((site, 0)..=(site, usize::MAX));
            here.map(move |(_, &gb)| (gb, factor))
        };
        let sites = || topology.sites.iter().map(|site| site.name);

        let mut charged = Vec::new();
        for kind in 0..self.costs.len() {
            let flows = new_flows(&mut program, topology);
            for site in sites() {
                let taken = net_outflow(&flows, site).chain([(work[&(site, kind)], 1.0)]);
                let held_gb = self.supply.get(&(site, kind)).copied().unwrap_or(0.0);
                program.at_most(&taken.collect::<Terms>(), held_gb);
            }
            charged.extend(flows.into_iter().filter(|_| !survey.staged));
        }
        let flows = new_flows(&mut program, topology);
        for site in sites().filter(|&site| site != model.at) {
            let taken = net_outflow(&flows, site).chain(per_work(site, self.model_per_survey));
            program.at_most(&taken.collect::<Terms>(), 0.0);
        }
        charged.extend(flows);

        // A byte on a link serves all the replicas beyond it, so their flows share one load.
        let loads = new_flows(&mut program, topology);
        for &replica in majority {
            let flows = new_flows(&mut program, topology);
            for (&(flow, _), &(load, _)) in flows.iter().zip(&loads) {
                program.at_most(&[(flow, 1.0), (load, -1.0)], 0.0);
            }
            for site in sites().filter(|&site| site != replica) {
                let inflow = net_outflow(&flows, site).map(|(flow, sign)| (flow, -sign));
                let left = inflow.chain(per_work(site, self.image_per_survey));
                program.at_most(&left.collect::<Terms>(), 0.0);
            }
        }
        charged.extend(loads);

        for link in topology.directed_links() {
            let on_it = charged.iter().filter(|(_, other)| *other == link);
            let mbit_s = self.timeline.total(0.0..deadline, |time| self.timeline.mbit(&link, time));
            program.at_most(
                &Terms::from_iter(on_it.map(|&(flow, _)| (flow, 1.0))),
                mbit_s * GB_PER_MBIT,
            );
        }
        program.limit_uplinks(topology, &charged, deadline);
        Ok(program.maximise()?.objective() >= survey.gb * (1.0 - 1e-6))
    }
}

fn new_flows(program: &mut Program, topology: &Topology) -> Vec<(Variable, DirectedLink)> {
    topology.directed_links().map(|link| (program.variable(0.0), link)).collect()
}

/// What some chunk all but surely costs, in a run that computes this `share` of them.
fn costliest_chunk_s(workload: &Workload, share: f64) -> f64 {
    let Workload { survey, compute, .. } = workload;
    let whole_chunks = survey.bytes() / survey.chunk_bytes();
    let mut by_heat = BTreeMap::<u64, (u64, f64)>::new();
    for chunk in 0..whole_chunks {
        let heat = compute.heat((chunk as f64 + 0.5) / survey.chunks() as f64);
        by_heat.entry(heat.to_bits()).or_insert((chunk, 0.0)).1 += 1.0;
    }
    let costs = by_heat.into_values().filter_map(|(chunk, count)| {
        // Each chunk is in the run, with a draw above this one, by the chance `share * (1 - draw)`.
        let draw = 1.0 - (1.0 - LUCK.powf(count.recip())) / share;
        (draw >= 0.0).then(|| compute.seconds(chunk, survey.chunks(), survey.chunk_bytes(), draw))
    });
    costs.fold(0.0, f64::max)
}

#[cfg(test)]
mod tests;
