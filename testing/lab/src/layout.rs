//! Which hosts a lab has, and which processes run on them.

use std::{collections::BTreeMap, net::Ipv4Addr, path::PathBuf};

use anyhow::{Context, Result, ensure};
use gridspan_model::{
    Name, Peer, Role, Site,
    config::NodeConfig,
    workload::{SiteSpec, Topology},
};
use serde::{Deserialize, Serialize};

/// A site's number is the second byte of its addresses.
const MOST_SITES: usize = 250;
/// A Linux bridge has 1,023 ports.
const MOST_HOSTS: usize = 1000;
const GATEWAY_PORT: u16 = 7400;

/// Everything that decides how a lab is built.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Options {
    /// The `gridspan` binary.
    pub binary: PathBuf,
    /// If set, each host's daemons run `HOSTNAME/gridspan` in this folder instead, so that hosts can
    /// have different releases.
    pub installations: Option<PathBuf>,
    pub topology: Topology,
    /// How many hosts a site's nodes are spread over.
    pub hosts: u32,
    /// How many store hosts each replica has. By default, as many as its site has gateways.
    #[serde(default)]
    pub stores: Option<u32>,
    pub mtu: u16,
    /// The congestion control that every TCP connection must use, whatever its program asks for.
    pub tcp: Option<String>,
    /// Drops UDP between sites, as some firewalls do.
    pub block_udp: bool,
    /// Every gateway's memory bound, if not the default.
    pub memory_mib: Option<u64>,
    /// The quota of each of these sites' caches, over all its disks. The others have the default.
    pub cache_mib: BTreeMap<Site, u64>,
    /// Puts the caches on the nodes' hosts, and none on the gateways.
    pub cache_on_nodes: bool,
    /// Puts a test's lab on a memory file system, where no write through a mapping changes a file's
    /// stamp.
    pub in_memory: bool,
    /// Preloads the library with which events make a disk or a mount sick.
    pub sick_disks: bool,
    /// Lets every host use the wide area, and not only the gateways.
    pub open: bool,
    /// Starts no daemons.
    pub bare: bool,
    /// Decides which nodes an event hits.
    pub seed: u64,
    /// Added to every daemon's environment.
    pub environment: Vec<(String, String)>,
    /// Puts each host's data folders on a file system of this size, for a test to fill. It shows at
    /// [`Folder::small_disk`](crate::Folder::small_disk) on that host, and events cannot damage it.
    pub disk_mib: Option<u32>,
    /// What a site's operator has set for its nodes. The lab adds their cores and its own folders.
    pub node_configs: BTreeMap<Site, NodeConfig>,
    /// Folders of the real machine that the first site exports besides its own.
    #[serde(default)]
    pub exports: Vec<PathBuf>,
    /// Folders of the real machine that every site lets programs read, as it would its modules.
    #[serde(default)]
    pub readable: Vec<PathBuf>,
    /// What may differ between sites.
    #[serde(default)]
    pub per_site: Vec<PathBuf>,
    /// The shared folder is `writable` and not `per_site`, so nodes trace their kernels.
    #[serde(default)]
    pub traces_shared: bool,
}

/// One emulated machine.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    pub site: Site,
    pub name: Name,
    /// Who runs there. The host for users is named `login`.
    pub role: Role,
    pub address: Ipv4Addr,
}

/// A daemon, and the host on which it runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub peer: Peer,
    pub host: Host,
}

impl Host {
    pub fn hostname(&self) -> String {
        format!("{}-{}", self.site, self.name)
    }

    pub fn gateway_address(&self) -> String {
        format!("{}:{GATEWAY_PORT}", self.address)
    }

    /// Whom the host's certificate names.
    pub fn peer(&self) -> Peer {
        Peer { site: self.site, role: self.role, name: self.name }
    }
}

impl Options {
    pub const HOSTS: u32 = 4;
    pub const MTU: u16 = 9000;

    /// A new folder for a test's lab.
    pub fn temporary_root(&self, prefix: &str) -> std::io::Result<tempfile::TempDir> {
        let parent = if self.in_memory { "/dev/shm".into() } else { std::env::temp_dir() };
        tempfile::TempDir::with_prefix_in(prefix, parent)
    }

    pub fn new(binary: impl Into<PathBuf>, topology: Topology) -> Self {
        Self {
            binary: binary.into(),
            topology,
            hosts: Self::HOSTS,
            stores: None,
            mtu: Self::MTU,
            tcp: None,
            block_udp: false,
            memory_mib: None,
            cache_mib: BTreeMap::new(),
            cache_on_nodes: false,
            in_memory: false,
            sick_disks: false,
            open: false,
            bare: false,
            seed: 0,
            environment: Vec::new(),
            disk_mib: None,
            installations: None,
            node_configs: BTreeMap::new(),
            exports: Vec::new(),
            readable: Vec::new(),
            per_site: Vec::new(),
            traces_shared: false,
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        self.topology.validate()?;
        ensure!(self.topology.sites.len() <= MOST_SITES, "a lab has at most {MOST_SITES} sites");
        let replicas = self.topology.sites.iter().map(|site| site.replicas).max().unwrap_or(0);
        let of_replicas = replicas.saturating_mul(self.stores_each().saturating_add(1));
        let hosts = self.hosts.saturating_add(of_replicas) as usize;
        ensure!(self.hosts > 0 && hosts <= MOST_HOSTS, "--hosts is from 1 to {MOST_HOSTS}");
        Ok(())
    }

    /// How many store hosts each replica has.
    pub fn stores_each(&self) -> u32 {
        self.stores.unwrap_or(self.topology.gateways.count)
    }

    /// The replica that a store host serves.
    pub(crate) fn replica_of(&self, store: &Host) -> Name {
        let stores = self.hosts_at(store.site).into_iter().filter(|host| host.role == Role::Store);
        numbered(
            "replica",
            stores.take_while(|host| host != store).count() as u32 / self.stores_each(),
        )
    }

    pub fn sites(&self) -> impl Iterator<Item = Site> {
        self.topology.sites.iter().map(|site| site.name)
    }

    pub fn site(&self, name: Site) -> Result<&SiteSpec> {
        self.topology.site(name).with_context(|| format!("the lab has no site `{name}`"))
    }

    pub fn all_hosts(&self) -> impl Iterator<Item = Host> {
        self.sites().flat_map(|site| self.hosts_at(site))
    }

    pub fn hosts_at(&self, site: Site) -> Vec<Host> {
        let Some(index) = self.topology.index_of(site) else { return Vec::new() };
        let replicas = self.topology.sites[index].replicas;
        let many = |stem, role, count| (0..count).map(move |n| (numbered(stem, n), role));
        many("gateway", Role::Gateway, self.topology.gateways.count)
            .chain([("login".parse().expect("a plain word"), Role::User)])
            .chain(many("replica", Role::Replica, replicas))
            .chain(many("host", Role::Node, self.hosts))
            .chain(many("store", Role::Store, replicas * self.stores_each()))
            .zip(ROUTER + 1..)
            .map(|((name, role), number)| Host {
                site,
                name,
                role,
                address: address(index, number),
            })
            .collect()
    }

    /// The host of that name, or else the one for users.
    pub fn host(&self, site: Site, name: Option<Name>) -> Result<Host> {
        self.site(site)?;
        let hosts = self.hosts_at(site);
        let wanted = |host: &&Host| name.map_or(host.role == Role::User, |name| host.name == name);
        hosts.iter().find(wanted).copied().with_context(|| {
            let names: Vec<_> = hosts.iter().map(|host| host.name.as_str()).collect();
            format!("`{site}` has no such host; it has {}", names.join(", "))
        })
    }

    /// The site's nodes of these numbers. They are assigned to its compute hosts in turn.
    pub fn nodes(&self, site: Site, numbers: std::ops::Range<u32>) -> Vec<Member> {
        let mut hosts = self.hosts_at(site);
        hosts.retain(|host| host.role == Role::Node);
        let member = |number| Member {
            peer: Peer { site, role: Role::Node, name: numbered("node", number) },
            host: hosts[number as usize % hosts.len()],
        };
        numbers.map(member).collect()
    }

    /// In the order in which they start: nodes last, so that they find their gateways listening.
    pub(crate) fn members(&self) -> Vec<Member> {
        let with = |role| self.all_hosts().filter(move |host| host.role == role);
        let servers = with(Role::Gateway).chain(with(Role::Replica)).chain(with(Role::Store));
        let nodes =
            self.topology.sites.iter().flat_map(|site| self.nodes(site.name, 0..site.nodes));
        servers.map(|host| Member { peer: host.peer(), host }).chain(nodes).collect()
    }
}

fn numbered(stem: &str, number: u32) -> Name {
    format!("{stem}{number}").parse().expect("a short word and a number")
}

/// The number of each site's router. The gateways come next.
pub(crate) const ROUTER: u16 = 1;
pub(crate) const ALL_SITES_PREFIX: &str = "10.0.0.0/8";
pub(crate) const SITE_PREFIX_BITS: u8 = 16;

pub(crate) fn address(site_index: usize, number: u16) -> Ipv4Addr {
    let [high, low] = number.to_be_bytes();
    Ipv4Addr::new(10, site_index as u8 + 1, high, low)
}

pub(crate) fn site_index(address: Ipv4Addr) -> Option<usize> {
    let [first, second, ..] = address.octets();
    usize::from(second).checked_sub(1).filter(|_| first == 10)
}

pub(crate) fn is_gateway(address: Ipv4Addr, gateways: u32) -> bool {
    let number = address.to_bits() as u16;
    (ROUTER + 1..=ROUTER + gateways as u16).contains(&number)
}
