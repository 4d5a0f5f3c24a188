//! From where a site's hosts and users may join, so that a leaked invitation is useless elsewhere.

use std::net::IpAddr;

use gridspan_model::{Peer, Role, config::Config};
use ipnet::IpNet;
use nix::{ifaddrs::getifaddrs, sys::socket::SockaddrStorage};
use tokio::net::lookup_host;

/// The networks from which a gateway takes callers.
#[derive(Debug)]
pub enum Networks {
    /// The operator's list. It binds all who join, and nodes whenever they connect.
    Listed(Vec<IpNet>),
    /// The gateway's own private subnet, with any other that its name has an address in. They bind only
    /// hosts that join, since users roam.
    Guessed(Vec<IpNet>),
    Any,
}

impl Networks {
    pub async fn of(config: &Config, gateway: Peer) -> Self {
        if let Some(listed) = &config.networks {
            return Self::Listed(listed.clone());
        }
        let inside = config.address(gateway.site, gateway).unwrap_or_default();
        // A host's own name often resolves to a loopback address, which says nothing of the site.
        let is_literal = inside.parse::<std::net::SocketAddr>().is_ok();
        let tells = |subnet: &IpNet| match subnet.addr() {
            address if address.is_loopback() => is_literal,
            // A cloud's hosts are often given a subnet of one address.
            _ if subnet.prefix_len() + 1 >= subnet.max_prefix_len() => false,
            IpAddr::V4(address) => address.is_private(),
            IpAddr::V6(address) => address.is_unique_local(),
        };
        let own = subnets_of(inside).await;
        match own.first().is_some_and(tells) {
            true => Self::Guessed(own.iter().map(IpNet::trunc).collect()),
            false => Self::Any,
        }
    }

    pub fn check_joining(&self, peer: Peer, from: Option<IpAddr>) -> Result<(), String> {
        match self {
            Self::Listed(listed) => check(listed, peer, from),
            Self::Guessed(own) if peer.role != Role::User => check(own, peer, from),
            _ => Ok(()),
        }
    }

    pub fn check_connection(&self, peer: Peer, from: Option<IpAddr>) -> Result<(), String> {
        match self {
            Self::Listed(listed) if peer.role == Role::Node => check(listed, peer, from),
            _ => Ok(()),
        }
    }
}

fn check(networks: &[IpNet], peer: Peer, from: Option<IpAddr>) -> Result<(), String> {
    let from = from.ok_or("the caller has no address")?;
    networks.iter().any(|network| network.contains(&from)).then_some(()).ok_or_else(|| {
        let site = peer.site;
        format!(
            "{from} is outside the networks of {site}, {networks:?}. If it is one of {site}'s own \
             addresses, add its network to `networks` in the gateways' gridspan.toml"
        )
    })
}

/// This host's subnet that has the address, if any has.
pub async fn subnet_of(address: &str) -> Option<IpNet> {
    subnets_of(address).await.first().copied()
}

/// A name may have an address of each kind, and callers may come by either.
async fn subnets_of(address: &str) -> Vec<IpNet> {
    let ip = |address: SockaddrStorage| -> Option<IpAddr> {
        let four = address.as_sockaddr_in().map(|socket| socket.ip().into());
        four.or(address.as_sockaddr_in6().map(|socket| socket.ip().into()))
    };
    let targets = Vec::from_iter(lookup_host(address).await.into_iter().flatten());
    let subnets = getifaddrs().into_iter().flatten().filter_map(|interface| {
        IpNet::with_netmask(ip(interface.address?)?, ip(interface.netmask?)?).ok()
    });
    subnets.filter(|subnet| targets.iter().any(|target| subnet.contains(&target.ip()))).collect()
}
