//! What daemons tell an operator about themselves.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{HostPart, LinkTraffic, Network, Peer, Site};
use serde::{Deserialize, Serialize};

use crate::request::ClusterStatus;

/// One daemon's report on itself, for `gridspan doctor`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Health {
    pub peer: Peer,
    pub host: String,
    /// The release that it runs.
    pub version: String,
    /// For a replica: why it takes no part in the log yet.
    pub waiting: Option<String>,
    /// Its certificate's validity period, and what is left of it.
    pub certificate_validity: Duration,
    pub certificate_left: Duration,
    pub disk: Option<Disk>,
    /// For a node: what users' programs can do there that a sandbox should prevent.
    pub unenforced: Vec<String>,
    /// For a running node: whether cgroups keep its sandboxes' limits, or else why not.
    pub cgroup: Option<Result<(), String>>,
    /// The gateways that it should be able to dial, and cannot.
    pub dial_failures: Vec<DialFailure>,
    /// Only from a running gateway.
    pub gateway: Option<GatewayHealth>,
    /// For a node: why it cannot mount an MPI job's folder, if so.
    #[serde(default)]
    pub mount_failure: Option<String>,
    /// From a site's leader: whether the site has ranks, or chunks that are not saved.
    #[serde(default)]
    pub is_site_busy: Option<bool>,
    /// The gateways of its own site of which it has heard.
    pub own_gateways: Vec<Peer>,
    /// From a replica that has the log, unless it or one of its store hosts was too slow to answer.
    #[serde(default)]
    pub copies: Option<CopiesHealth>,
    /// From a store host: its replica.
    #[serde(default)]
    pub serves: Option<Peer>,
}

/// What a replica has of the saved data, as it found after it was asked.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CopiesHealth {
    /// It has verified all that the log had named by this entry, but for what no replica has.
    pub stored_through: u64,
    /// Of the results and files that it has yet to copy or to verify.
    pub lacking_bytes: u64,
    /// Why a copy has lately failed, if one has.
    pub obstacle: Option<String>,
    /// The store hosts that are in touch with it.
    pub hosts: Vec<Peer>,
    /// The store hosts that it knows to be leaving. Nothing on them is counted above.
    pub leaving_hosts: Vec<Peer>,
    /// The store hosts that may have some of its copies, and are out of touch.
    pub absent_hosts: Vec<Peer>,
}

/// A daemon's answer when a gateway of its site examines it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Examination {
    pub host_name: String,
    /// From a node: its host's sick parts, and whether each is hung. Others advertise their own.
    pub sick: Vec<(HostPart, bool)>,
    /// From a gateway: how many of the site's compute hosts it can reach.
    pub hosts_in_reach: Option<usize>,
}

/// The answer to a ping, which is a fixed number of bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pong {
    /// From the ping's first byte to its last. A slow cable lengthens that, while a busy processor
    /// mostly delays both alike.
    pub spread: Duration,
    /// What the host's interface has received and sent so far.
    pub interface_bytes: [u64; 2],
    /// What its daemon has used so far.
    pub processor_time: Duration,
}

/// What decides whether a gateway's host can fill its links.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayHealth {
    /// By the site at the other end.
    pub links: BTreeMap<Site, LinkTraffic>,
    /// The largest receive buffer that the kernel grants.
    pub udp_buffer_bytes: u64,
    /// What one fast link can have in flight, as far as `net.ipv4.tcp_wmem` allows.
    pub tcp_send_window_bytes: u64,
    /// The same for a link into the site, by `net.ipv4.tcp_rmem`.
    pub tcp_receive_window_bytes: u64,
    /// What all its fast links can have in flight, as far as `memory_mib` allows.
    pub memory_window_bytes: u64,
    /// Those that the process may use.
    pub cores: u32,
    pub has_aes: bool,
    /// How many nodes have a session with it. An earlier build does not say.
    #[serde(default)]
    pub nodes: Option<u64>,
    pub standing: crate::site::Standing,
}

/// The size and free space of the disk that holds a daemon's data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Disk {
    pub folder: String,
    pub bytes: u64,
    pub free_bytes: u64,
}

/// A gateway that a daemon could not connect to, and why.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DialFailure {
    pub gateway: Peer,
    pub address: String,
    pub kind: DialFailureKind,
    pub detail: String,
}

/// The cause of a [`DialFailure`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DialFailureKind {
    /// No answer, no route, or no such name.
    Blocked,
    /// The host answers that nothing listens.
    Closed,
    Certificate,
    Version,
    /// Another member answers there.
    Impostor,
}

/// The consortium's links, sites and jobs, as one gateway sees them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    /// As the gateway that answers sees it, which needs no scheduler.
    pub network: Network,
    /// Or why no scheduler answers.
    pub cluster: Result<ClusterStatus, String>,
}
