//! The file that describes a consortium, and the secret that each site is given from it.
//!
//! A site's secret is a bundle of ordinary invitations: one for each of its gateways and replicas
//! that has yet to join, which serves once, and one for its nodes. So once those hosts have joined,
//! it can only add nodes to that site.

use std::{collections::BTreeMap, fmt, path::Path, str::FromStr, time::Duration};

use anyhow::{Context, Result, ensure};
use gridspan_model::{
    Name, Peer, Role, Site,
    config::{Config, GatewayConfig, SiteConfig},
    membership::Membership,
};
use gridspan_transport::{Authority, Credentials, Home};
use serde::{Deserialize, Serialize};

use crate::{
    Invitation, Invitee, amend,
    authority::{NO_MEMBERSHIP, invite},
    first_membership,
};

/// The contents of `consortium.toml`.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Consortium {
    #[serde(rename = "site")]
    sites: Vec<SiteDescription>,
}

#[derive(Debug, Deserialize)]
struct SiteDescription {
    name: Site,
    /// Each with `INSIDE[,OUTSIDE]`.
    gateways: BTreeMap<Name, String>,
    /// Each with its host.
    #[serde(default)]
    replicas: BTreeMap<Name, String>,
    /// Any lines of `gridspan.toml`.
    #[serde(flatten)]
    settings: toml::Table,
}

/// All that a site's hosts need to join. It is TOML, so that the site's operator can read it.
#[derive(Debug, Serialize, Deserialize)]
pub struct SiteSecret {
    nodes: String,
    settings: toml::Table,
    #[serde(rename = "member")]
    pub members: Vec<ListedMember>,
}

/// A gateway or a replica in a [`SiteSecret`].
#[derive(Debug, Serialize, Deserialize)]
pub struct ListedMember {
    pub peer: Peer,
    pub host: String,
    /// None if it had joined when the secret was made.
    invitation: Option<String>,
}

impl Consortium {
    /// Makes a new authority, and the home of the first gateway, which holds it.
    pub fn found(&self, folder: &Path, lifetime: Duration) -> Result<()> {
        let sites: Vec<_> =
            self.sites.iter().map(SiteDescription::config).collect::<Result<_>>()?;
        let (me, entry) = sites[0].gateway_peers().next().expect("parsing has checked that");
        ensure!(
            sites.len() > 1,
            "a result is saved only once it is at two sites, so a consortium of one could save \
             none: describe three sites or more, or use `gridspan run --local`"
        );
        ensure!(
            entry.outside.is_some(),
            "{me} will hold the authority, so other sites must reach it: put another site first"
        );
        let membership = first_membership(me, sites, lifetime);
        amend::check_placement(&membership)?;
        let authority = Authority::create()?;
        let credentials = authority.issue(me, lifetime)?;
        credentials.adopt_membership(authority.sign(membership)?.text())?;
        authority.save(folder)?;
        Ok(Home { config: Config::default(), credentials }.save(folder)?)
    }

    /// Makes each site's secret, in the authority's home. Changes nothing until one is used.
    pub fn secrets(&self, folder: &Path, valid_for: Duration) -> Result<Vec<(Site, SiteSecret)>> {
        let (authority, credentials) = (Authority::load(folder)?, Credentials::load(folder)?);
        let current = credentials.membership().context(NO_MEMBERSHIP)?;
        let planned = self.plan(&current)?;
        let secret = |site: &SiteDescription| {
            let invite = |invitee| invite(&authority, &planned, site.name, invitee, valid_for);
            let listed = |peer: Peer, host: &str, invitee: Option<Invitee>| {
                let invitation = invitee.map(invite).transpose()?.map(|it| it.to_string());
                anyhow::Ok(ListedMember { peer, host: host.into(), invitation })
            };
            let (config, mut members) = (site.config()?, Vec::new());
            for (peer, entry) in config.gateway_peers() {
                let is_settled = current.member(peer).is_some()
                    && current.gateways().any(|listed| listed == (peer, entry));
                let addresses = Some((entry.inside.clone(), entry.outside.clone()));
                let invitee = Invitee::Gateway { name: peer.name, addresses };
                let (host, _) = entry.inside.rsplit_once(':').expect("parsing has checked that");
                members.push(listed(peer, host, (!is_settled).then_some(invitee))?);
            }
            for (peer, host) in config.replica_peers().zip(site.replicas.values()) {
                let invitee = current.member(peer).is_none().then_some(Invitee::Replica(peer.name));
                members.push(listed(peer, host, invitee)?);
            }
            let (nodes, settings) = (invite(Invitee::Nodes)?.to_string(), site.settings.clone());
            Ok((site.name, SiteSecret { nodes, settings, members }))
        };
        self.sites.iter().map(secret).collect()
    }

    /// The membership with the gateways as the file has them, through which hosts will join.
    fn plan(&self, current: &Membership) -> Result<Membership> {
        let mut planned = current.clone();
        let sites: Vec<_> =
            self.sites.iter().map(SiteDescription::config).collect::<Result<_>>()?;
        let members = |site: &SiteConfig| -> Vec<Peer> {
            site.gateway_peers().map(|(peer, _)| peer).chain(site.replica_peers()).collect()
        };
        let described: Vec<_> = sites.iter().flat_map(members).collect();
        for peer in current.sites.iter().flat_map(members) {
            ensure!(
                described.contains(&peer),
                "{peer} is a member, but is not in the file: add it, or `gridspan dismiss` it"
            );
        }
        for (peer, entry) in sites.iter().flat_map(SiteConfig::gateway_peers) {
            let addresses = (entry.inside.clone(), entry.outside.clone());
            amend::list_gateway(&mut planned, peer, Some(addresses))?;
        }
        Ok(planned)
    }
}

impl FromStr for Consortium {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let Self { sites } = toml::from_str(text)?;
        ensure!(!sites.is_empty(), "describe each site in a [[site]] table");
        for (index, site) in sites.iter().enumerate() {
            let name = site.name;
            ensure!(sites[..index].iter().all(|it| it.name != name), "{name} is described twice");
            ensure!(!site.gateways.is_empty(), "{name} has no gateway: give it one");
            let settings = site.settings.clone().try_into::<Config>().map_err(anyhow::Error::from);
            settings.and_then(|_| site.config()).with_context(|| format!("the site {name}"))?;
        }
        Ok(Self { sites })
    }
}

impl SiteDescription {
    fn config(&self) -> Result<SiteConfig> {
        let gateway = |(&name, text): (&Name, &String)| {
            let (inside, outside) = parse_addresses(text).map_err(anyhow::Error::msg)?;
            Ok(GatewayConfig { name, inside, outside })
        };
        let gateways = self.gateways.iter().map(gateway).collect::<Result<_>>()?;
        Ok(SiteConfig {
            name: self.name,
            gateways,
            replicas: self.replicas.keys().copied().collect(),
        })
    }
}

/// Reads a gateway's `INSIDE[,OUTSIDE]`, where the second may be `dial-out`.
pub fn parse_addresses(text: &str) -> Result<(String, Option<String>), String> {
    let address = |text: &str| match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => Err(format!("`{text}` is not HOST:PORT")),
    };
    let (inside, outside) = text.split_once(',').unwrap_or((text, text));
    Ok((address(inside)?, (outside != "dial-out").then(|| address(outside)).transpose()?))
}

impl SiteSecret {
    pub fn for_nodes(&self) -> Result<Invitation> {
        self.nodes.parse()
    }

    /// Lays the site's settings for that role over a host's own. A node gets no exports or cache,
    /// since few compute hosts should have them.
    pub fn configure(&self, role: Role, own: &Config) -> Result<Config> {
        let mut table = toml::Table::try_from(own)?;
        table.extend(self.settings.clone().into_iter().filter(|(key, _)| match key.as_str() {
            "node" => role == Role::Node,
            "ports" => role != Role::Gateway,
            _ => role == Role::Gateway,
        }));
        Ok(table.try_into()?)
    }
}

impl ListedMember {
    pub fn invitation(&self) -> Result<Option<Invitation>> {
        self.invitation.as_deref().map(str::parse).transpose()
    }
}

impl FromStr for SiteSecret {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        // The parser's own message would quote the secret.
        let parsed = toml::from_str(text).ok();
        parsed.context("that is not a whole invitation or site's secret: copy it again")
    }
}

impl fmt::Display for SiteSecret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let text = toml::to_string(self).map_err(|_| fmt::Error)?;
        write!(f, "# Keep this secret. On each of the site's hosts: gridspan up THIS-FILE\n{text}")
    }
}
