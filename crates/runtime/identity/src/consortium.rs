//! The file that describes a consortium, and the secret that each site is given from it.
//!
//! A site's secret is a bundle of ordinary invitations: one for each of its gateways and replicas
//! that has yet to join, which serves once, and one for its nodes. So once those hosts have joined,
//! it can only add nodes to that site.

use std::{collections::BTreeMap, fmt, path::Path, str::FromStr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use gridspan_model::{
    Name, Peer, Role, Site,
    config::{Config, GatewayConfig, SiteConfig},
};
use serde::{Deserialize, Serialize};

use crate::{Invitation, Invitee, Root, first_charter};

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
    /// By which a gateway that has joined hears of new sites, addresses and roots.
    pub charter: String,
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
    /// Makes a new root in `folder`.
    pub fn found(&self, folder: &Path, lifetime: Duration) -> Result<Root> {
        let (sites, authority) = self.listing()?;
        ensure!(
            sites.len() > 1,
            "a result is saved only once it is at two sites, so a consortium of one could save \
             none: describe three sites or more, or use `gridspan run --local`"
        );
        let is_reachable =
            sites.iter().flat_map(|site| &site.gateways).any(|entry| entry.outside.is_some());
        ensure!(is_reachable, "every gateway can only dial out, but other sites must reach one");
        Root::found(folder, first_charter(authority, sites, lifetime))
    }

    /// Signs the file's list of gateways and replicas, and makes each site's secret. The consortium
    /// hears of the list when one of them is used.
    pub fn secrets(&self, root: &mut Root, valid_for: Duration) -> Result<Vec<(Site, SiteSecret)>> {
        let (sites, authority) = self.listing()?;
        root.list(&sites, authority)?;
        let known = &root.known;
        let listed = |peer: Peer, host: &str, invitee: Invitee| {
            // An offline root may not know who has joined. So a place keeps its version until it is
            // vacated, and a new secret cannot take it from the host that has it.
            let vacations = known.revocations.iter().chain(&known.retirements);
            let vacated = vacations.filter(|record| record.whom.covers(peer));
            let under = vacated.map(|record| record.before).max().unwrap_or_default();
            let invite = || root.invite(peer.site, invitee, under, valid_for);
            let invitation = known.member(peer).is_none().then(invite).transpose()?;
            let invitation = invitation.as_ref().map(Invitation::to_string);
            anyhow::Ok(ListedMember { peer, host: host.into(), invitation })
        };
        let secret = |(site, config): (&SiteDescription, &SiteConfig)| {
            let mut members = Vec::new();
            for (peer, entry) in config.gateway_peers() {
                let (host, _) = entry.inside.rsplit_once(':').expect("parsing has checked that");
                members.push(listed(
                    peer,
                    host,
                    Invitee::Gateway { name: peer.name, addresses: None },
                )?);
            }
            for (peer, host) in config.replica_peers().zip(site.replicas.values()) {
                members.push(listed(peer, host.trim(), Invitee::Replica(peer.name))?);
            }
            let nodes = root.invite(site.name, Invitee::Nodes, known.latest(None), valid_for)?;
            let secret = SiteSecret {
                nodes: nodes.to_string(),
                charter: known.charter_text().into(),
                settings: site.settings.clone(),
                members,
            };
            Ok((site.name, secret))
        };
        self.sites.iter().zip(&sites).map(secret).collect()
    }

    /// The sites, and the first gateway.
    fn listing(&self) -> Result<(Vec<SiteConfig>, Peer)> {
        let sites = self.sites.iter().map(SiteDescription::config).collect::<Result<Vec<_>>>()?;
        let (first, _) = sites[0].gateway_peers().next().expect("parsing has checked that");
        Ok((sites, first))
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
            site.check().with_context(|| format!("the site {name}"))?;
        }
        Ok(Self { sites })
    }
}

impl SiteDescription {
    fn check(&self) -> Result<()> {
        let mut settings: Config = self.settings.clone().try_into()?;
        if let Some(path) = settings.paths_mut().find(|path| path.starts_with("~")) {
            bail!(
                "{}: `~` is another folder for each account, so give the whole path",
                path.display()
            );
        }
        for host in self.replicas.values() {
            ensure!(is_host(host.trim()), "`{host}` is not a host's name or address");
        }
        self.config().map(drop)
    }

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
        Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => Err(format!("`{text}` is not HOST:PORT")),
    };
    let (inside, outside) = text.split_once(',').unwrap_or((text, text));
    let [inside, outside] = [inside, outside].map(str::trim);
    Ok((address(inside)?, (outside != "dial-out").then(|| address(outside)).transpose()?))
}

/// Whether it has only what a host's name or address can have.
fn is_host(text: &str) -> bool {
    let is_allowed = |letter: char| letter.is_ascii_alphanumeric() || "-_.:[]%".contains(letter);
    !text.is_empty() && text.chars().all(is_allowed)
}

impl SiteSecret {
    pub fn for_nodes(&self) -> Result<Invitation> {
        self.nodes.parse()
    }

    /// Lays the site's settings for that role over a host's own. A node gets no exports or cache,
    /// since few compute hosts should have them. A gateway gets all, and hands on the nodes'.
    pub fn configure(&self, role: Role, own: &Config) -> Result<Config> {
        overlay(own, settings_for(role, self.settings.clone()))
    }

    /// The names of those settings, one a line.
    pub fn names_of_settings(&self, role: Role) -> String {
        settings_for(role, self.settings.clone()).keys().map(|name| format!("{name}\n")).collect()
    }

    /// As [`configure`](Self::configure), in place of an earlier secret that had these `names`. A
    /// line that has been deleted from the consortium's file since goes back to its default.
    pub fn reconfigure(&self, role: Role, own: &Config, names: &str) -> Result<Config> {
        let mut table = toml::Table::try_from(own)?;
        table.retain(|name, _| !names.lines().any(|earlier| earlier == name));
        self.configure(role, &table.try_into()?)
    }
}

pub(crate) fn settings_for(role: Role, mut all: toml::Table) -> toml::Table {
    all.retain(|key, _| {
        role == Role::Gateway || key == "ports" || (key == "node" && role == Role::Node)
    });
    all
}

/// The site's settings replace the host's own, except that whatever the host hides stays hidden.
pub(crate) fn overlay(own: &Config, settings: toml::Table) -> Result<Config> {
    let mut table = toml::Table::try_from(own)?;
    table.extend(settings);
    let mut config: Config = table.try_into()?;
    for path in &own.node.hidden {
        if !config.node.hidden.contains(path) {
            config.node.hidden.push(path.clone());
        }
    }
    Ok(config)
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

const HEADING: &str = "# Keep this secret.";

impl SiteSecret {
    /// Whether a file with these bytes is an earlier secret, or what a crash has left of one.
    pub fn may_replace(bytes: &[u8]) -> bool {
        bytes.iter().zip(HEADING.as_bytes()).all(|(found, wanted)| found == wanted)
    }
}

impl fmt::Display for SiteSecret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let text = toml::to_string(self).map_err(|_| fmt::Error)?;
        write!(f, "{HEADING} On each of the site's hosts: gridspan up THIS-FILE\n{text}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spaces_around_an_address_are_dropped_and_what_can_never_be_dialled_is_refused() {
        let parsed = parse_addresses(" 10.0.0.1:7400, [::1]:7400 ");
        assert_eq!(parsed, Ok(("10.0.0.1:7400".into(), Some("[::1]:7400".into()))));
        assert_eq!(parse_addresses("gw:1, dial-out"), Ok(("gw:1".into(), None)));
        for text in ["a:1 b:2", "a:1;b:2", "a:1,b:2,c:3", "https://gw:1", "gw :1"] {
            assert!(parse_addresses(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_sites_paths_cannot_begin_at_a_home_folder() {
        for line in ["exports = ['~/data']", "node = { hidden = ['~/.ssh'] }"] {
            let text = format!("[[site]]\nname = 'a'\ngateways = {{ g0 = 'gw:1' }}\n{line}");
            let said = format!("{:#}", text.parse::<Consortium>().unwrap_err());
            assert!(said.starts_with("the site a: ~/") && said.contains("whole path"), "{said}");
        }
    }

    #[test]
    fn the_sites_settings_leave_hidden_what_a_host_hides() {
        let own = toml::from_str("node = { cores = 1, hidden = ['/both', '/own'] }").unwrap();
        let of_site = "node = { readable = ['/'], hidden = ['/both', '/site'] }";
        let expected = "node = { readable = ['/'], hidden = ['/both', '/site', '/own'] }";
        let config = overlay(&own, of_site.parse().unwrap()).unwrap();
        assert_eq!(config, toml::from_str(expected).unwrap());
    }
}
