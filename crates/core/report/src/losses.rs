//! Where a job's time went, from its record. Nothing is decided by it.
//!
//! At each sample, every slot that is not computing is put down to one cause. A cause costs the time
//! in which all the sites together would have done what those slots could have.

use std::{collections::BTreeMap, fmt};

use gridspan_model::{
    Site,
    status::{JobRecord, LinkSample, Progress, Sample, SiteSample},
};
use gridspan_protocol::activity::Kernels;

use crate::{kernels::within, quantile, share, sorted};

/// Links count as full from this part of their measured rate on. That rate is a peak, and no
/// transfer holds it all the time.
const FULL: f32 = 0.6;

/// A site counts as slow if its chunks take this many times as long as the fastest site's, and a host if
/// they do against its site's typical host. Less than that lies between generations of hardware.
pub(crate) const SLOW: f64 = 2.5;

/// A site that has computed fewer may only have drawn costly chunks, so it is not called slow.
const LEAST_CHUNKS_TO_JUDGE: u64 = 8;

/// Why slots did not compute, or computed to no purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// The job was queued, its sites had not answered, or its files were on their way over idle links.
    Start,
    LinksInto(Site),
    LinksOutOf(Site),
    /// Chunks came too slowly, and no link was full.
    Input,
    /// It had fewer slots than at its best: its nodes were gone, cut off or withheld.
    NodesAway(Site),
    /// A node had been given a chunk, and no kernel ran: it was fetching the chunk or its boxes,
    /// making a sandbox, or keeping an output.
    OnTheNodes,
    SlowNodes(Site),
    /// Kernels ran, and their outputs were not used.
    Repeated,
    OtherJobs,
    LastChunks,
    Saving,
    /// The samples of an earlier scheduler have gone with it.
    Unrecorded,
}

/// The seconds that each cause has cost, the most first. The rest of the job's time was computing.
///
/// At a site that has no `kernels`, a slot counts as computing whenever it has been given a chunk.
pub fn of(record: &JobRecord, kernels: &BTreeMap<Site, Kernels>) -> Vec<(Cause, f64)> {
    until(record, kernels, record.progress.elapsed_s)
}

/// The same for the job's first so many seconds.
pub fn until(
    record: &JobRecord,
    kernels: &BTreeMap<Site, Kernels>,
    until_s: f64,
) -> Vec<(Cause, f64)> {
    let JobRecord { progress, samples, .. } = record;
    let Some(first) = samples.first() else { return Vec::new() };
    let sites = capacities(record, kernels);
    let made_twice = share_made_twice(progress);
    let end_s = end_of_computing_s(progress).min(until_s);
    let has_begun = first.sites.iter().any(|site| site.chunks > 0);
    let mut costs = BTreeMap::new();
    costs.insert(if has_begun { Cause::Unrecorded } else { Cause::Start }, first.at_s.min(end_s));
    costs.insert(Cause::Saving, until_s - end_s);
    let ends = samples.iter().skip(1).map(|sample| sample.at_s).chain([end_s]);
    let mut has_had_slots = BTreeMap::<Site, bool>::new();
    for (sample, next_s) in samples.iter().zip(ends) {
        let stretch_s = sample.at_s..next_s.min(end_s);
        let seconds = stretch_s.end - stretch_s.start;
        if seconds <= 0.0 {
            continue;
        }
        let moment = Moment::new(sample, progress.chunks.saturating_sub(progress.reused));
        for (&site, capacity) in &sites {
            let most_slots = capacity.slots as f64;
            *costs.entry(Cause::SlowNodes(site)).or_default() +=
                seconds * capacity.lost_weight * most_slots;
            let mut charge = |cause, slots: f64| {
                *costs.entry(cause).or_default() += seconds * capacity.weight * slots;
            };
            let own = sample.sites.iter().find(|own| own.site == site);
            let mean_slots =
                |bins: &[f64]| within(bins, progress.elapsed_s, stretch_s.clone()) / seconds;
            let sampled_busy = own.map_or(0.0, |own| own.busy_slots as f64);
            let (running, repeated) = match kernels.get(&site) {
                Some(kernels) => (mean_slots(&kernels.running_s), mean_slots(&kernels.repeated_s)),
                None => (sampled_busy, 0.0),
            };
            // A sample is of one moment, and the attempts cover the whole stretch.
            let running = running.min(most_slots);
            let repeated = repeated.min(running);
            let busy = sampled_busy.max(running);
            let slots = own.map_or(0.0, |own| own.slots as f64).max(busy);
            let has_had_slots = has_had_slots.entry(site).or_default();
            *has_had_slots |= slots > 0.0;
            let is_away = *has_had_slots || sample.sites.iter().any(|other| other.chunks > 0);
            charge(if is_away { Cause::NodesAway(site) } else { Cause::Start }, most_slots - slots);
            charge(Cause::OnTheNodes, busy - running);
            let used_here = running - repeated;
            // Once every chunk has started, a second attempt takes a slot that would have idled.
            let in_vain =
                if moment.has_unstarted_chunks { Cause::Repeated } else { Cause::LastChunks };
            charge(in_vain, repeated);
            charge(Cause::Repeated, made_twice * used_here);
            charge(Cause::SlowNodes(site), (1.0 - made_twice) * used_here * capacity.slow_share);
            if let Some(own) = own {
                let idle = (slots - busy).min(own.idle_slots as f64);
                charge(Cause::OtherJobs, slots - busy - idle);
                charge(moment.why_idle(own), idle);
            }
        }
    }
    let mut costs = Vec::from_iter(costs.into_iter().filter(|&(_, seconds)| seconds > 0.0));
    costs.sort_by(|first, second| second.1.total_cmp(&first.1));
    costs
}

/// When the last chunk ended, or now if one has yet to.
pub(crate) fn end_of_computing_s(progress: &Progress) -> f64 {
    let last_chunk_s = progress.sites.iter().filter_map(|site| site.finished_s).reduce(f64::max);
    let is_computed = progress.computed + progress.skipped.count() >= progress.chunks;
    last_chunk_s.filter(|_| is_computed).unwrap_or(progress.elapsed_s).min(progress.elapsed_s)
}

/// The part of the chunks that sites have computed which another site has computed too, or must.
fn share_made_twice(progress: &Progress) -> f64 {
    let at_sites: u64 = progress.sites.iter().map(|site| site.chunks).sum();
    let distinct = progress.computed.saturating_sub(progress.reused);
    share(at_sites.saturating_sub(distinct) as f64, at_sites as f64)
}

/// What one site could compute.
struct Capacity {
    /// The most that it has had.
    slots: u64,
    /// The part of all the sites' speed that one of them is.
    weight: f64,
    /// At a slow site: how much more that would be at the other sites' speed.
    lost_weight: f64,
    /// The part of its kernels' time that slow hosts took beyond what its other hosts need.
    slow_share: f64,
}

fn capacities(record: &JobRecord, kernels: &BTreeMap<Site, Kernels>) -> BTreeMap<Site, Capacity> {
    let timed = record.progress.sites.iter().filter_map(|site| {
        let measured_s = kernels.get(&site.site).map(|kernels| kernels.median_s);
        let chunk_s = site.chunk_s.or(measured_s).filter(|&seconds| seconds > 0.0)?;
        Some((site.site, 1.0 / chunk_s))
    });
    let speeds = BTreeMap::from_iter(timed);
    let fastest = speeds.values().copied().fold(0.0, f64::max);
    let is_slow = |speed: f64| speed * SLOW < fastest;
    let sound = sorted(speeds.values().copied().filter(|&speed| !is_slow(speed)));
    let usual = quantile(&sound, 0.5).unwrap_or(1.0);
    let mut sites = BTreeMap::new();
    for own in record.samples.iter().flat_map(|sample| &sample.sites).filter(|own| own.slots > 0) {
        let capacity = sites.entry(own.site).or_insert_with(|| {
            let speed = speeds.get(&own.site).copied().unwrap_or(usual);
            let mut progress = record.progress.sites.iter();
            let is_judged =
                progress.any(|site| site.site == own.site && site.chunks >= LEAST_CHUNKS_TO_JUDGE);
            Capacity {
                slots: 0,
                weight: speed,
                lost_weight: if is_judged && is_slow(speed) { usual - speed } else { 0.0 },
                slow_share: kernels.get(&own.site).map_or(0.0, share_of_slow_hosts),
            }
        });
        capacity.slots = capacity.slots.max(own.slots);
    }
    let whole = |site: &Capacity| site.slots as f64 * (site.weight + site.lost_weight);
    let total: f64 = sites.values().map(whole).sum();
    for site in sites.values_mut() {
        site.weight /= total;
        site.lost_weight /= total;
    }
    sites
}

/// What a chunk takes on a site's typical host.
pub(crate) fn typical_host_s(kernels: &Kernels) -> Option<f64> {
    quantile(&sorted(kernels.hosts.iter().filter_map(|host| host.median_s)), 0.5)
}

fn share_of_slow_hosts(kernels: &Kernels) -> f64 {
    /// A host with fewer attempts may only have drawn costly chunks.
    const LEAST_ATTEMPTS: u64 = 3;
    let Some(typical_s) = typical_host_s(kernels) else { return 0.0 };
    let judged = kernels.hosts.iter().filter(|host| host.attempts >= LEAST_ATTEMPTS);
    let excess_s = judged.filter_map(|host| {
        let median_s = host.median_s.filter(|&median_s| median_s > SLOW * typical_s)?;
        Some(host.useful_s * (1.0 - typical_s / median_s))
    });
    share(excess_s.sum(), kernels.hosts.iter().map(|host| host.useful_s).sum())
}

/// One sample, and what it says of all sites alike.
struct Moment<'a> {
    sample: &'a Sample,
    has_unstarted_chunks: bool,
    /// The site that sends the most beyond what it receives, if its links are full.
    full_source: Option<Site>,
}

impl<'a> Moment<'a> {
    fn new(sample: &'a Sample, chunks: u64) -> Self {
        let mut net_mbit = BTreeMap::<Site, f32>::new();
        for link in &sample.links {
            *net_mbit.entry(link.from).or_default() += link.used_mbit;
            *net_mbit.entry(link.to).or_default() -= link.used_mbit;
        }
        let source = net_mbit.into_iter().max_by(|first, second| first.1.total_cmp(&second.1));
        let full_source =
            source.map(|(site, _)| site).filter(|&site| are_full(sample, |link| link.from == site));
        let started: u64 = sample.sites.iter().map(|site| site.chunks + site.busy_slots).sum();
        Self { sample, has_unstarted_chunks: started < chunks, full_source }
    }

    fn why_idle(&self, own: &SiteSample) -> Cause {
        if !self.has_unstarted_chunks {
            return Cause::LastChunks;
        }
        // A site that has finished its part waits for whatever holds up the one with the most left.
        let left = |site: &&SiteSample| site.planned.saturating_sub(site.chunks + site.busy_slots);
        let last = self.sample.sites.iter().max_by_key(left).filter(|_| left(&own) == 0);
        let of_last = || self.full_links(last?.site);
        let otherwise = match () {
            _ if !own.has_files && own.chunks == 0 && own.planned > 0 => Cause::Start,
            _ if last.is_some_and(|last| last.idle_slots == 0) => Cause::LastChunks,
            _ => Cause::Input,
        };
        self.full_links(own.site).or_else(of_last).unwrap_or(otherwise)
    }

    fn full_links(&self, site: Site) -> Option<Cause> {
        let inward =
            are_full(self.sample, |link| link.to == site).then_some(Cause::LinksInto(site));
        inward.or(self.full_source.filter(|&source| source != site).map(Cause::LinksOutOf))
    }
}

fn are_full(sample: &Sample, is_meant: impl Fn(&&LinkSample) -> bool) -> bool {
    let links = || sample.links.iter().filter(&is_meant);
    let used_mbit: f32 = links().map(|link| link.used_mbit).sum();
    used_mbit > FULL * links().map(|link| link.capacity_mbit).sum::<f32>()
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Start => f.write_str("the wait for its turn and its files"),
            Self::LinksInto(site) => write!(f, "the links into {site}"),
            Self::LinksOutOf(site) => write!(f, "the links out of {site}"),
            Self::Input => f.write_str("the wait for input, with no link full"),
            Self::NodesAway(site) => write!(f, "the nodes that {site} lacked"),
            Self::OnTheNodes => f.write_str("loading chunks onto their nodes"),
            Self::SlowNodes(site) => write!(f, "slow nodes at {site}"),
            Self::Repeated => f.write_str("work that was done again"),
            Self::OtherJobs => f.write_str("other jobs' shares"),
            Self::LastChunks => f.write_str("the last chunks"),
            Self::Saving => f.write_str("the final reduce and the save"),
            Self::Unrecorded => f.write_str("the time under an earlier scheduler"),
        }
    }
}
