//! Where a job's time went, from its record. Nothing is decided by it.
//!
//! At each sample, every slot that is not computing is put down to one cause. A cause costs the time
//! in which all the sites together would have done what those slots could have.

use std::{collections::BTreeMap, fmt};

use gridspan_model::{
    Site,
    status::{JobRecord, LinkSample, Sample, SiteSample},
};

/// Links count as full from this part of their measured rate on. That rate is a peak, and no
/// transfer holds it all the time.
const FULL: f32 = 0.6;

/// Why slots did not compute.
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
    OtherJobs,
    LastChunks,
    Saving,
    /// The samples of an earlier scheduler have gone with it.
    Unrecorded,
}

/// The seconds that each cause has cost, the most first. The rest of the job's time was computing.
pub fn of(record: &JobRecord) -> Vec<(Cause, f64)> {
    let JobRecord { progress, samples, .. } = record;
    let sites = weights(record);
    let mut costs = BTreeMap::new();
    let last_chunk_s = progress.sites.iter().filter_map(|site| site.finished_s).reduce(f64::max);
    let is_computed = progress.computed + progress.skipped.count() >= progress.chunks;
    let end_s = last_chunk_s.filter(|_| is_computed).unwrap_or(progress.elapsed_s);
    let end_s = end_s.min(progress.elapsed_s);
    let Some(first) = samples.first() else { return Vec::new() };
    let has_begun = first.sites.iter().any(|site| site.chunks > 0);
    costs.insert(if has_begun { Cause::Unrecorded } else { Cause::Start }, first.at_s.min(end_s));
    costs.insert(Cause::Saving, progress.elapsed_s - end_s);
    let ends = samples.iter().skip(1).map(|sample| sample.at_s).chain([end_s]);
    let mut has_had_slots = BTreeMap::<Site, bool>::new();
    for (sample, until_s) in samples.iter().zip(ends) {
        let seconds = (until_s.min(end_s) - sample.at_s).max(0.0);
        let moment = Moment::new(sample, progress.chunks.saturating_sub(progress.reused));
        for (&site, &(most_slots, weight)) in &sites {
            let mut charge = |cause, slots: u64| {
                *costs.entry(cause).or_default() += seconds * weight * slots as f64;
            };
            let own = sample.sites.iter().find(|own| own.site == site);
            let slots = own.map_or(0, |own| own.slots);
            let has_had_slots = has_had_slots.entry(site).or_default();
            *has_had_slots |= slots > 0;
            let is_away = *has_had_slots || sample.sites.iter().any(|other| other.chunks > 0);
            charge(if is_away { Cause::NodesAway(site) } else { Cause::Start }, most_slots - slots);
            if let Some(own) = own {
                let unused = slots.saturating_sub(own.busy_slots);
                charge(Cause::OtherJobs, unused.saturating_sub(own.idle_slots));
                charge(moment.why_idle(own), unused.min(own.idle_slots));
            }
        }
    }
    let mut costs = Vec::from_iter(costs.into_iter().filter(|&(_, seconds)| seconds > 0.0));
    costs.sort_by(|first, second| second.1.total_cmp(&first.1));
    costs
}

/// The most slots that each site has had, and the part of all the sites' speed that one of them is.
fn weights(record: &JobRecord) -> BTreeMap<Site, (u64, f64)> {
    let timed = record.progress.sites.iter().filter_map(|site| Some((site.site, site.chunk_s?)));
    let chunk_s = BTreeMap::from_iter(timed.filter(|&(_, seconds)| seconds > 0.0));
    let usual_s =
        if chunk_s.is_empty() { 1.0 } else { chunk_s.values().sum::<f64>() / chunk_s.len() as f64 };
    let mut sites = BTreeMap::new();
    for own in record.samples.iter().flat_map(|sample| &sample.sites).filter(|own| own.slots > 0) {
        let speed = 1.0 / chunk_s.get(&own.site).unwrap_or(&usual_s);
        let (most, _) = sites.entry(own.site).or_insert((0, speed));
        *most = own.slots.max(*most);
    }
    let total: f64 = sites.values().map(|&(slots, speed)| slots as f64 * speed).sum();
    sites.values_mut().for_each(|(_, speed)| *speed /= total);
    sites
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
            Self::OtherJobs => f.write_str("other jobs' shares"),
            Self::LastChunks => f.write_str("the last chunks"),
            Self::Saving => f.write_str("the final reduce and the save"),
            Self::Unrecorded => f.write_str("the time under an earlier scheduler"),
        }
    }
}
