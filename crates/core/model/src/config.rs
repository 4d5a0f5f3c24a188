//! `gridspan.toml`, which lies in a member's home folder beside its key and certificates.

use std::{collections::BTreeSet, num::NonZeroU32, path::PathBuf};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{
    Name, Peer, Role, Site, caps::Cap, destination::Destination, memory::Memory, ports::Ports,
};

pub const FILE_NAME: &str = "gridspan.toml";

const DEFAULT_MEMORY_MIB: u64 = 1024;

/// A member's settings, as `gridspan.toml` gives them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The address to bind. By default a gateway takes the port that it is listed with, and the
    /// others take a free one of `ports`.
    pub listen: Option<String>,
    /// Where a node, its ranks and their tunnels listen. A replica takes one of these too.
    pub ports: Option<Ports>,
    /// The networks from which a gateway lets its site's hosts and users join. By default hosts
    /// may join from the gateway's own subnet, if that is a private one.
    pub networks: Option<Vec<IpNet>>,
    /// The only folders under which this site reads inputs.
    #[serde(default)]
    pub exports: Vec<PathBuf>,
    /// What a gateway may keep in memory; the rest goes to its disk.
    pub memory_mib: Option<u64>,
    /// What a daemon may keep on its disk of bytes that can be fetched again: chunks that it has
    /// read ahead, jobs' files and uploads. By default, half of what is free when it starts.
    #[serde(alias = "read_ahead_mib")]
    pub disk_mib: Option<u64>,
    /// This host's part of the site's cache. By default a gateway has one disk and a node has none.
    pub cache: Option<Vec<CacheDisk>>,
    /// Where a gateway or a replica serves `/metrics`. By default, only to its own host.
    pub metrics: Option<String>,
    #[serde(default, skip_serializing_if = "NodeConfig::is_default")]
    pub node: NodeConfig,
    /// False keeps a gateway to TCP, for a network that lets UDP through but throttles it.
    pub udp: Option<bool>,
    /// Limits on what this site sends over its links.
    #[serde(default, rename = "cap", skip_serializing_if = "Vec::is_empty")]
    pub caps: Vec<Cap>,
    /// The consortium's sites, in the order in which `mpirun` fills them. They come from the
    /// membership, in a home that has one.
    #[serde(default, rename = "site", skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<SiteConfig>,
}

/// The table `[node]`: what a node offers, where its operator knows better than it can find out, and
/// what users' programs may do there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    pub cores: Option<NonZeroU32>,
    pub gpus: Option<u32>,
    pub memory_mib: Option<u64>,
    /// For `--require`.
    pub tags: BTreeSet<Name>,
    /// Whether kernels are pinned to their cores. By default, if the node offers all that it may use.
    pub pin: Option<bool>,
    /// What one chunk, or one job's ranks, may write. By default half of the disk's free space.
    pub scratch_limit_mib: Option<u64>,
    /// How many processes and threads they may have.
    pub task_limit: Option<u64>,
    /// Folders that programs may read besides the system's, such as a tree of modules. The kernels
    /// of jobs that are submitted here see them at every site, unless they are `per_site`.
    pub readable: Vec<PathBuf>,
    /// What they may not read although it lies in one of those.
    pub hidden: Vec<PathBuf>,
    /// What they may connect to over TCP, such as a licence server.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub network: Vec<Destination>,
    /// After so many seconds without work, a node that runs in a batch system's allocation leaves.
    pub idle_limit_s: Option<u64>,
    /// True lets the node take work even if its host cannot contain users' programs.
    pub uncontained: Option<bool>,
    /// Folders in which every user's programs may write.
    pub writable: Vec<PathBuf>,
    /// False keeps the node from using user namespaces.
    pub namespaces: Option<bool>,
    /// The command that runs a kernel inside an image file, with `{image}` and `{binds}` in it.
    pub wrapper: Vec<String>,
    /// What MPI uses within the site: an IP interface, RDMA ports, or both.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub interconnect: Vec<String>,
    /// Files and folders that rightly differ from other sites', such as licences.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub per_site: Vec<PathBuf>,
    /// Folders that are too large to be searched for keys and for rules, and that hold none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unsearched: Vec<PathBuf>,
    /// False vouches that no user can run anything on the host outside a sandbox.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub users_log_in: Option<bool>,
}

impl NodeConfig {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// A folder in which other sites' chunks and jobs' files are kept from one job to the next.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CacheDisk {
    /// By default, `cache` in a gateway's data folder or in a node's host data folder.
    pub folder: Option<PathBuf>,
    /// By default, a tenth of the room that there is on the disk.
    pub quota_mib: Option<u64>,
}

impl CacheDisk {
    pub fn quota_bytes(&self) -> Option<u64> {
        self.quota_mib.map(|mib| mib.saturating_mul(1 << 20))
    }
}

/// One site's gateways and replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteConfig {
    pub name: Site,
    pub gateways: Vec<GatewayConfig>,
    #[serde(default)]
    pub replicas: Vec<Name>,
}

/// One gateway's name and addresses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    pub name: Name,
    /// `HOST:PORT`, as the site's own machines reach it.
    pub inside: String,
    /// `HOST:PORT`, as other sites reach it. None for a gateway that can only dial out.
    pub outside: Option<String>,
}

impl SiteConfig {
    pub fn replica_peers(&self) -> impl Iterator<Item = Peer> {
        self.replicas.iter().map(|&name| Peer { site: self.name, role: Role::Replica, name })
    }

    pub fn gateway_peers(&self) -> impl Iterator<Item = (Peer, &GatewayConfig)> {
        let peer = |name| Peer { site: self.name, role: Role::Gateway, name };
        self.gateways.iter().map(move |entry| (peer(entry.name), entry))
    }
}

impl Config {
    pub fn site(&self, site: Site) -> Option<&SiteConfig> {
        self.sites.iter().find(|entry| entry.name == site)
    }

    pub fn gateways(&self) -> impl Iterator<Item = (Peer, &GatewayConfig)> {
        self.sites.iter().flat_map(SiteConfig::gateway_peers)
    }

    /// Where a machine at the site `from` dials that gateway, if it can.
    pub fn address(&self, from: Site, gateway: Peer) -> Option<&str> {
        let (_, entry) = self.gateways().find(|&(peer, _)| peer == gateway)?;
        if from == gateway.site { Some(&entry.inside) } else { entry.outside.as_deref() }
    }

    pub fn replicas(&self) -> impl Iterator<Item = Peer> {
        self.sites.iter().flat_map(SiteConfig::replica_peers)
    }

    pub fn cache_disks(&self, role: Role) -> Vec<CacheDisk> {
        let default = || Vec::from_iter((role == Role::Gateway).then(CacheDisk::default));
        self.cache.clone().unwrap_or_else(default)
    }

    /// The folders and files that it names.
    pub fn paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let NodeConfig { readable, hidden, writable, unsearched, .. } = &mut self.node;
        let caches = self.cache.iter_mut().flatten().filter_map(|disk| disk.folder.as_mut());
        [&mut self.exports, readable, hidden, writable, unsearched]
            .into_iter()
            .flatten()
            .chain(caches)
    }

    pub fn memory(&self) -> Memory {
        Memory { bytes: self.memory_mib.unwrap_or(DEFAULT_MEMORY_MIB).saturating_mul(1 << 20) }
    }
}
