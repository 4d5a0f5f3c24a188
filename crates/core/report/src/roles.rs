//! What each role's daemons and hosts spent while a job ran.

use std::collections::BTreeMap;

use gridspan_model::{
    Role,
    counters::{Counter, Counts, HostCounter, Purpose},
};
use gridspan_protocol::activity::Load;
use serde::{Deserialize, Serialize};

use crate::share;

/// All the daemons of one role. They count their work for every job, and not only for this one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoleLoad {
    pub role: String,
    #[serde(flatten)]
    pub all: Figures,
    /// Every gateway, replica and store host, and the few compute hosts that have sent the most.
    pub each: Vec<DaemonLoad>,
}

/// One daemon, or the nodes of one host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DaemonLoad {
    pub name: String,
    #[serde(flatten)]
    pub figures: Figures,
}

/// What some daemons have spent, and what their hosts have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Figures {
    pub daemons: u64,
    /// Without kernels.
    pub processor_s: f64,
    pub peak_memory_bytes: u64,
    pub received_bytes: BTreeMap<Purpose, u64>,
    pub sent_bytes: BTreeMap<Purpose, u64>,
    /// To files, which may lie in memory.
    pub written_bytes: BTreeMap<Purpose, u64>,
    /// As Linux counts them.
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
    pub dropped_bytes: u64,
    pub resent_bytes: u64,
    pub fetched_again_bytes: u64,
    pub fetched_in_vain_bytes: u64,
    /// Parts of the time of all the hosts' cores.
    pub host_busy: f64,
    pub host_waiting_for_disks: f64,
    pub host_stolen: f64,
    /// On the hosts' interfaces, from any process.
    pub host_received_bytes: u64,
    pub host_sent_bytes: u64,
}

/// A consortium has thousands of compute hosts, and a few show whether one is overloaded.
const NAMED_COMPUTE_HOSTS: usize = 3;

pub fn by_role(loads: &[Load]) -> Vec<RoleLoad> {
    let of_role = |role: Role| {
        let mut loads = Vec::from_iter(loads.iter().filter(|load| load.peer.role == role));
        let all = (!loads.is_empty()).then(|| Figures::of(&loads))?;
        let name = |load: &Load| match role {
            Role::Node => format!("{}/{}", load.peer.site, load.host),
            _ => load.peer.to_string(),
        };
        loads.sort_by_key(|load| name(load));
        let own = |&load: &&Load| DaemonLoad { name: name(load), figures: Figures::of(&[load]) };
        let mut each = Vec::from_iter(loads.iter().map(own));
        if role == Role::Node {
            each.sort_by_key(|host| std::cmp::Reverse(host.figures.all_sent_bytes()));
            each.truncate(NAMED_COMPUTE_HOSTS);
        }
        Some(RoleLoad { role: role.to_string(), all, each })
    };
    [Role::Gateway, Role::Replica, Role::Store, Role::Node]
        .into_iter()
        .filter_map(of_role)
        .collect()
}

impl Figures {
    fn of(loads: &[&Load]) -> Self {
        let hosts =
            BTreeMap::from_iter(loads.iter().map(|load| ((load.peer.site, &load.host), load)));
        let mut totals = Counts::new();
        let is_of_host = |(counter, _): &(&Counter, &u64)| matches!(counter, Counter::Host(_));
        let own = loads.iter().flat_map(|load| &load.counts).filter(|count| !is_of_host(count));
        let of_hosts = hosts.values().flat_map(|load| &load.counts).filter(is_of_host);
        for (&counter, &amount) in own.chain(of_hosts) {
            let total = totals.entry(counter).or_default();
            *total = total.saturating_add(amount);
        }
        let total = |counter| totals.get(&counter).copied().unwrap_or(0);
        let by_purpose = |kind: fn(Purpose) -> Counter| {
            let purposes = totals.keys().filter_map(|&counter| match counter {
                Counter::Received(purpose) | Counter::Sent(purpose) | Counter::Written(purpose) => {
                    (kind(purpose) == counter).then_some((purpose, total(counter)))
                }
                _ => None,
            });
            purposes.collect()
        };
        let [busy, idle, waiting, stolen] = {
            use HostCounter::*;
            [Busy, Idle, WaitingForDisks, Stolen].map(|kind| total(Counter::Host(kind)) as f64)
        };
        let of_cores = |time| share(time, busy + idle + waiting + stolen);
        Self {
            daemons: loads.iter().map(|load| u64::from(load.daemons)).sum(),
            processor_s: total(Counter::Processor) as f64 / 1e3,
            peak_memory_bytes: loads.iter().map(|load| load.peak_memory_bytes).max().unwrap_or(0),
            received_bytes: by_purpose(Counter::Received),
            sent_bytes: by_purpose(Counter::Sent),
            written_bytes: by_purpose(Counter::Written),
            disk_read_bytes: total(Counter::DiskRead),
            disk_written_bytes: total(Counter::DiskWritten),
            dropped_bytes: total(Counter::Dropped),
            resent_bytes: total(Counter::Resent),
            fetched_again_bytes: total(Counter::FetchedAgain),
            fetched_in_vain_bytes: total(Counter::FetchedInVain),
            host_busy: of_cores(busy),
            host_waiting_for_disks: of_cores(waiting),
            host_stolen: of_cores(stolen),
            host_received_bytes: total(Counter::Host(HostCounter::Received)),
            host_sent_bytes: total(Counter::Host(HostCounter::Sent)),
        }
    }

    pub fn all_received_bytes(&self) -> u64 {
        self.received_bytes.values().copied().fold(0, u64::saturating_add)
    }

    pub fn all_sent_bytes(&self) -> u64 {
        self.sent_bytes.values().copied().fold(0, u64::saturating_add)
    }
}
