//! Where every rank is, on which ports it listens and which MPI it has, as learnt at the fences.

use std::{
    collections::{BTreeSet, HashMap},
    net::{Ipv4Addr, SocketAddrV4},
};

use anyhow::{Result, bail};
use gridspan_executor::sandbox::Firewall;
use gridspan_launcher::Build;
use gridspan_model::{Site, mpi::Rank};
use gridspan_protocol::gang::GangId;
use gridspan_rank::World;

use crate::protocol::{Contribution, LaunchSpec};

/// The addresses and listening ports of all of a gang's ranks.
pub struct Directory {
    /// As this rank launcher's first rank sees it.
    pub world: World,
    /// That of the ranks here, which is told where their peers at this site listen.
    pub firewall: Firewall,
    listeners: HashMap<SocketAddrV4, Rank>,
    /// The ports of this rank launcher's ranks: the only ones to which it opens tunnels.
    own: BTreeSet<(Rank, u16)>,
    /// What the next fence is to tell the other nodes.
    unannounced: Contribution,
}

impl Directory {
    pub fn new(gang: GangId, spec: &LaunchSpec) -> Self {
        let site_of = spec.work.map_by.assign(&spec.parts);
        let world = World {
            job: gang.job,
            incarnation: gang.incarnation,
            rank: spec.ranks.keys().next().copied().unwrap_or(0),
            reproducible: spec.work.reproducible,
            sites: spec.parts.iter().map(|part| part.gateway.site).collect(),
            addresses: vec![Ipv4Addr::UNSPECIFIED; site_of.len()],
            site_of,
            first_site_of: spec.work.map_by.assign(&spec.first_parts),
        };
        Self {
            world,
            firewall: Firewall::default(),
            listeners: HashMap::new(),
            own: BTreeSet::new(),
            unannounced: Contribution::default(),
        }
    }

    /// The rank says that it listens on this port. A false claim would open a way to a service of
    /// the host's.
    pub fn listen(&mut self, rank: Rank, port: u16) {
        let address = SocketAddrV4::new(self.world.addresses[rank as usize], port);
        if self.firewall.may_listen_at(address) && self.own.insert((rank, port)) {
            self.unannounced.listeners.push((rank, port));
        }
    }

    pub fn is_listening(&self, rank: Rank, port: u16) -> bool {
        self.own.contains(&(rank, port))
    }

    /// A rank here is entering `MPI_Init` with this MPI. Two on one node would never reach a fence.
    pub fn loaded(&mut self, build: Build, site: Site) -> Result<()> {
        self.unannounced.builds.insert(Some(build), site);
        require_one_mpi(&self.unannounced)
    }

    pub fn announce(&mut self) -> Contribution {
        // Ranks say where they listen only if the job spans sites. Any rank here stands for them.
        let first = self.world.rank;
        for port in self.firewall.publish_ports(self.world.addresses[first as usize]) {
            if self.own.iter().all(|&(_, known)| known != port) {
                self.listen(first, port);
            }
        }
        std::mem::take(&mut self.unannounced)
    }

    /// Sites may use the same private addresses, unless two ranks then also draw the same port.
    pub fn learn(&mut self, combined: &Contribution) -> Result<()> {
        require_one_mpi(combined)?;
        for &(rank, address) in &combined.addresses {
            self.world.addresses.get_mut(rank as usize).into_iter().for_each(|at| *at = address);
        }
        for &(rank, port) in &combined.listeners {
            let Some(&address) = self.world.addresses.get(rank as usize) else { continue };
            let address = SocketAddrV4::new(address, port);
            if self.site_of(rank) == self.site_of(self.world.rank) {
                self.firewall.allow(address);
            }
            if let Some(other) = self.listeners.insert(address, rank)
                && self.site_of(other) != self.site_of(rank)
            {
                bail!(
                    "ranks {other} and {rank} both listen at {address}: their sites' addresses overlap"
                );
            }
        }
        Ok(())
    }

    /// The rank that listens there, if it can be reached only through the tunnel.
    pub fn remote_rank_at(&self, address: SocketAddrV4) -> Option<Rank> {
        let rank = *self.listeners.get(&address)?;
        (self.site_of(rank) != self.site_of(self.world.rank)).then_some(rank)
    }

    fn site_of(&self, rank: Rank) -> Option<u16> {
        self.world.site_of.get(rank as usize).copied()
    }
}

fn require_one_mpi(contribution: &Contribution) -> Result<()> {
    let builds = contribution.builds.iter();
    let builds = builds.filter_map(|(build, site)| Some(format!("{site} has {}", build.as_ref()?)));
    if let builds @ [_, _, ..] = &Vec::from_iter(builds)[..] {
        bail!(
            "the ranks have MPIs that cannot talk to each other: {}. Install one version at \
                 every site, or bring one with --software",
            builds.join("; ")
        );
    }
    Ok(())
}
