//! The table of where one job's time went. Its fields are those of `where` in `gridspan report --json`.

use gridspan_model::{
    Site,
    status::{JobRecord, SiteProgress},
};
use gridspan_protocol::activity::{Activity, HostKernels, Kernels};
use serde::{Deserialize, Serialize};

use crate::{
    RoleLoad,
    losses::{self, SLOW},
    quantile, roles, share, sorted,
};

/// So many moments show how saving kept up with computing.
const MOMENTS: usize = 10;

/// So many of the hosts that ended last are named.
const LAST_HOSTS: usize = 3;

/// The use of slots' time that is no loss.
pub(crate) const COMPUTING: &str = "computing";

/// Where a job's time went. Times are seconds since it was submitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    pub elapsed_s: f64,
    pub chunks: u64,
    /// What the useful computing would have taken with every slot busy. It charges no link or disk.
    pub computing_limit_s: f64,
    pub phases: Vec<Phase>,
    /// The time from the last chunk's end to the job's.
    pub saving_s: f64,
    pub slots: Vec<SlotUse>,
    pub sites: Vec<SiteUse>,
    pub last_hosts: Vec<LastHost>,
    pub progress: Vec<Moment>,
    pub roles: Vec<RoleLoad>,
    /// Those that did not answer, and are left out.
    pub missing: Vec<String>,
}

/// When half of the compute hosts had got this far, when nine in ten had, and when the last had.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Phase {
    pub phase: String,
    pub hosts: usize,
    pub half_s: f64,
    pub ninety_percent_s: f64,
    pub last_s: f64,
}

/// One use of the slots' time. The seconds of all add up to the job's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotUse {
    pub cause: String,
    pub seconds: f64,
    /// Its part of the time until nine in ten hosts had ended their last chunk.
    pub share_before_tail: f64,
}

/// One site's part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SiteUse {
    pub site: Site,
    /// The most that it had.
    pub slots: u64,
    pub chunks: u64,
    /// `None` if its gateways did not answer.
    pub kernels: Option<KernelUse>,
}

/// What the attempts at one site add up to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KernelUse {
    pub attempts: u64,
    pub first_start_s: Option<f64>,
    pub last_end_s: Option<f64>,
    /// The part of its slots' time in which kernels ran, and in which they ran to no purpose.
    pub running: f64,
    pub repeated: f64,
    pub median_s: f64,
    pub slowest_percent_s: f64,
}

/// A host that was among the last to end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastHost {
    pub site: Site,
    pub host: String,
    pub ended_s: f64,
    pub why: String,
}

/// How many chunks had been computed at some time, and how many of those were saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moment {
    pub at_s: f64,
    pub computed: u64,
    pub saved: u64,
}

impl Table {
    pub fn new(record: &JobRecord, activity: &Activity) -> Self {
        let progress = &record.progress;
        let hosts = || activity.kernels.values().flat_map(|kernels| &kernels.hosts);
        let have_files = activity.loads.iter().filter_map(|load| load.has_files_s);
        let last_ends = hosts().filter(|host| host.useful_s > 0.0).map(|host| host.last_end_s);
        let last_ends = Phase::new("the last chunk ends", last_ends);
        let tail_s = last_ends.as_ref().map_or(f64::MAX, |phase| phase.ninety_percent_s);
        let phases = [
            Phase::new("the job's files are on the host", have_files),
            Phase::new("the first chunk starts", hosts().map(|host| host.first_start_s)),
            last_ends,
        ];
        let slots = slot_uses(record, activity, tail_s.min(progress.elapsed_s));
        let silent_nodes = activity.silent_nodes;
        let silent_nodes = (silent_nodes > 0).then(|| format!("{silent_nodes} nodes"));
        let site_use =
            |site: &SiteProgress| SiteUse::new(record, site, activity.kernels.get(&site.site));
        Self {
            elapsed_s: progress.elapsed_s,
            chunks: progress.chunks,
            computing_limit_s: slots.first().map_or(0.0, |computing| computing.seconds),
            phases: phases.into_iter().flatten().collect(),
            saving_s: progress.elapsed_s - losses::end_of_computing_s(progress),
            slots,
            sites: progress.sites.iter().map(site_use).collect(),
            last_hosts: last_hosts(activity),
            progress: moments(record),
            roles: roles::by_role(&activity.loads),
            missing: activity.silent.iter().map(ToString::to_string).chain(silent_nodes).collect(),
        }
    }
}

impl Phase {
    fn new(phase: &str, times_s: impl Iterator<Item = f64>) -> Option<Self> {
        let times_s = sorted(times_s);
        Some(Self {
            phase: phase.to_owned(),
            hosts: times_s.len(),
            half_s: quantile(&times_s, 0.5)?,
            ninety_percent_s: quantile(&times_s, 0.9)?,
            last_s: quantile(&times_s, 1.0)?,
        })
    }
}

/// Computing comes first, and then each loss by its size. Without samples there are none.
fn slot_uses(record: &JobRecord, activity: &Activity, tail_s: f64) -> Vec<SlotUse> {
    let has_had_slots =
        record.samples.iter().flat_map(|sample| &sample.sites).any(|site| site.slots > 0);
    if !has_had_slots {
        return Vec::new();
    }
    let with_computing = |until_s: f64| {
        let losses = losses::until(record, &activity.kernels, until_s);
        let lost_s: f64 = losses.iter().map(|(_, seconds)| seconds).sum();
        let named = losses.into_iter().map(|(cause, seconds)| (cause.to_string(), seconds));
        Vec::from_iter(
            [(COMPUTING.to_owned(), (until_s - lost_s).max(0.0))].into_iter().chain(named),
        )
    };
    let before_tail = with_computing(tail_s);
    let slot_use = |(cause, seconds): (String, f64)| {
        let early = before_tail.iter().find(|(early, _)| *early == cause);
        let early_s = early.map_or(0.0, |&(_, seconds)| seconds);
        SlotUse { cause, seconds, share_before_tail: share(early_s, tail_s) }
    };
    with_computing(record.progress.elapsed_s).into_iter().map(slot_use).collect()
}

impl SiteUse {
    fn new(record: &JobRecord, site: &SiteProgress, kernels: Option<&Kernels>) -> Self {
        let samples = record.samples.iter().flat_map(|sample| &sample.sites);
        let own = samples.filter(|sample| sample.site == site.site);
        let slots = own.map(|sample| sample.slots).fold(site.slots, u64::max);
        let of_slots =
            |bins: &[f64]| share(bins.iter().sum(), slots as f64 * record.progress.elapsed_s);
        let kernel_use = |kernels: &Kernels| KernelUse {
            attempts: kernels.hosts.iter().map(|host| host.attempts).sum(),
            first_start_s: kernels.hosts.iter().map(|host| host.first_start_s).reduce(f64::min),
            last_end_s: kernels.hosts.iter().map(|host| host.last_end_s).reduce(f64::max),
            running: of_slots(&kernels.running_s),
            repeated: of_slots(&kernels.repeated_s),
            median_s: kernels.median_s,
            slowest_percent_s: kernels.slowest_percent_s,
        };
        Self { site: site.site, slots, chunks: site.chunks, kernels: kernels.map(kernel_use) }
    }
}

fn last_hosts(activity: &Activity) -> Vec<LastHost> {
    let mut hosts = Vec::new();
    for (&site, kernels) in &activity.kernels {
        let typical_s = losses::typical_host_s(kernels).unwrap_or(f64::INFINITY);
        let useful = kernels.hosts.iter().filter(|host| host.useful_s > 0.0);
        hosts.extend(useful.map(|host| (site, host, typical_s)));
    }
    hosts.sort_by(|first, second| second.1.last_end_s.total_cmp(&first.1.last_end_s));
    let describe = |&(site, host, typical_s): &(Site, &HostKernels, f64)| LastHost {
        site,
        host: host.host.clone(),
        ended_s: host.last_end_s,
        why: why_last(host, typical_s),
    };
    hosts.iter().take(LAST_HOSTS).map(describe).collect()
}

fn why_last(host: &HostKernels, typical_s: f64) -> String {
    let slowness = host.median_s.unwrap_or(0.0) / typical_s;
    let length = host.last_took_s / typical_s;
    if slowness > SLOW && host.attempts > 1 {
        format!("its chunks took {slowness:.1} times as long as its site's other hosts'")
    } else if length > SLOW {
        format!("its last chunk took {length:.1} times as long as most")
    } else if host.is_last_a_retry {
        "it ran a chunk again".to_owned()
    } else {
        let start_s = host.last_end_s - host.last_took_s;
        format!("it got its last chunk, of usual length, at {start_s:.1} s")
    }
}

fn moments(record: &JobRecord) -> Vec<Moment> {
    let JobRecord { progress, samples, .. } = record;
    let before = |step: usize| {
        let at_s = progress.elapsed_s * step as f64 / MOMENTS as f64;
        samples[..samples.partition_point(|sample| sample.at_s <= at_s)].last()
    };
    let sampled = (1..MOMENTS).filter_map(before).chain(samples.last()).map(|sample| Moment {
        at_s: sample.at_s,
        computed: sample.computed,
        saved: sample.saved,
    });
    let mut moments = Vec::from_iter(sampled);
    moments.dedup_by(|later, earlier| later.at_s == earlier.at_s);
    moments
}

#[cfg(test)]
mod tests;
