//! What goes wrong, and when.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{
    DirectedLink, Topology,
    invalid::{Invalid, not_negative, positive, require, within},
};
use crate::{HostPart, Site};

/// A fault or a change during a night, and when it happens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Seconds after submitting.
    pub at_s: Option<f64>,
    pub when: Option<Phase>,
    #[serde(flatten)]
    pub action: Action,
    /// After this long it is undone.
    pub for_s: Option<f64>,
}

/// A point in a job's progress at which an event may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// Before the job is submitted.
    Start,
    /// 99% of the chunks have been computed.
    Reduce,
    /// All have, and the result is not saved yet.
    Save,
}

/// What an [`Event`] does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "lowercase", deny_unknown_fields)]
pub enum Action {
    /// A rate of 0 cuts that direction.
    Link {
        between: [Site; 2],
        mbit: f64,
        mbit_back: Option<f64>,
    },
    /// The link loses every packet for `for_s`. That time is never shrunk, since timeouts are not.
    Blip {
        between: [Site; 2],
    },
    /// Cuts these sites off from all the others.
    Partition {
        sites: Vec<Site>,
        one_way: Option<Direction>,
    },
    /// That share of the site's nodes takes `factor` times as long.
    Slow {
        site: Site,
        fraction: f64,
        factor: f64,
    },
    Kill {
        what: Victim,
        site: Option<Site>,
        fraction: Option<f64>,
        disk: Option<Disk>,
    },
    Pause {
        what: Victim,
        site: Option<Site>,
        fraction: Option<f64>,
    },
    /// One part of a host is slow or hung, and its daemons live on.
    Sick {
        what: Victim,
        site: Option<Site>,
        part: HostPart,
        /// What a disk, a mount or a cable still carries. At 0 a disk or a mount hangs.
        mbit: Option<f64>,
        /// The part of the time for which the daemons still get a processor.
        share: Option<f64>,
    },
    /// That share of the site's nodes is told that it will be killed after `notice_s`, and is.
    /// The nodes come back empty.
    Reclaim {
        site: Site,
        fraction: f64,
        notice_s: f64,
    },
    /// New nodes join the site.
    Add {
        site: Site,
        nodes: u32,
    },
    /// Undoes every event that is still in force.
    Heal {},
}

/// Which packets a one-way partition loses, seen from the sites that it lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    In,
    Out,
}

/// The processes that an event hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Victim {
    /// The gateway that leads the site just then.
    Leader,
    /// One of the site's gateways that does not lead it.
    Gateway,
    /// The site's scheduler replica.
    Replica,
    /// The replica that leads just then.
    Scheduler,
    Nodes,
    /// The nodes of one of the site's compute hosts.
    Host,
    /// Every process of the site.
    Site,
    /// Every process of every site.
    All,
}

/// What a killed process finds when it comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disk {
    Empty,
    /// As it was when the job was submitted.
    Old,
    /// With a few bytes of every file changed.
    Corrupt,
}

impl Event {
    /// Reads one inline table, such as `{ do = "kill", what = "leader", site = "oslo" }`.
    pub fn parse(text: &str, topology: &Topology) -> Result<Self, Invalid> {
        let event = toml::de::ValueDeserializer::parse(text.trim())
            .and_then(Self::deserialize)
            .map_err(|error| Invalid::at("event", error.message().trim()))?;
        event.validate(topology).map_err(|error| error.under("event"))?;
        Ok(event)
    }

    pub fn validate(&self, topology: &Topology) -> Result<(), Invalid> {
        not_negative("at_s", self.at_s.unwrap_or(0.0))?;
        self.for_s.map_or(Ok(()), |seconds| not_negative("for_s", seconds))?;
        match self.action {
            Action::Link { between: [one, other], mbit, mbit_back } => {
                topology.joins(one, other)?;
                not_negative("mbit", mbit)?;
                not_negative("mbit_back", mbit_back.unwrap_or(mbit))
            }
            Action::Blip { between: [one, other] } => {
                require(self.for_s.is_some(), "for_s", "a blip must end")?;
                topology.joins(one, other)
            }
            Action::Partition { ref sites, .. } => {
                require(!sites.is_empty(), "sites", "name at least one")?;
                sites.iter().try_for_each(|&site| topology.knows("sites", site))
            }
            Action::Slow { site, fraction, factor } => {
                topology.knows("site", site)?;
                within("fraction", fraction, 1.0)?;
                positive("factor", factor)
            }
            Action::Kill { what, site, fraction, disk } => {
                let returns = disk.is_none() || self.for_s.is_some();
                require(returns, "disk", "only a kill with `for_s` comes back to a disk")?;
                what.validate(site, fraction, topology)
            }
            Action::Pause { what, site, fraction } => what.validate(site, fraction, topology),
            Action::Sick { what, site, part, mbit, share } => {
                what.validate_sick(part, mbit, share)?;
                what.validate(site, None, topology)
            }
            Action::Reclaim { site, fraction, notice_s } => {
                not_negative("notice_s", notice_s)?;
                let outlasts = self.for_s.is_none_or(|seconds| seconds > notice_s);
                require(outlasts, "for_s", "includes the notice, so it must be longer")?;
                require(self.when != Some(Phase::Start), "when", "a notice needs a running node")?;
                Victim::Nodes.validate(Some(site), Some(fraction), topology)
            }
            Action::Add { site, .. } => topology.knows("site", site),
            Action::Heal {} => require(self.for_s.is_none(), "for_s", "healing is not undone"),
        }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut text = String::new();
        self.serialize(toml::ser::ValueSerializer::new(&mut text)).map_err(|_| fmt::Error)?;
        f.write_str(&text)
    }
}

impl Action {
    /// Whom it hits, where, and what fraction of the nodes there. `None` if it hits no process.
    pub fn target(&self) -> Option<(Victim, Option<Site>, Option<f64>)> {
        match *self {
            Self::Kill { what, site, fraction, .. } | Self::Pause { what, site, fraction } => {
                Some((what, site, fraction))
            }
            Self::Slow { site, fraction, .. } | Self::Reclaim { site, fraction, .. } => {
                Some((Victim::Nodes, Some(site), Some(fraction)))
            }
            Self::Sick { what, site, .. } => Some((what, site, None)),
            _ => None,
        }
    }
}

impl Topology {
    fn joins(&self, one: Site, other: Site) -> Result<(), Invalid> {
        let reason = format_args!("no link joins `{one}` and `{other}`");
        require(self.link(one, other).is_some(), "between", reason)
    }
}

impl DirectedLink {
    /// Its rate while `actions` are in force, the latest last.
    pub fn mbit_under<'a>(&self, actions: impl IntoIterator<Item = &'a Action>) -> f64 {
        let mut rate = self.mbit;
        for action in actions {
            match *action {
                Action::Link { between, mbit, .. } if between == [self.from, self.to] => {
                    rate = mbit
                }
                Action::Link { between, mbit, mbit_back } if between == [self.to, self.from] => {
                    rate = mbit_back.unwrap_or(mbit);
                }
                Action::Blip { between }
                    if between.contains(&self.from) && between.contains(&self.to) =>
                {
                    return 0.0;
                }
                Action::Partition { ref sites, one_way } => {
                    match (sites.contains(&self.from), sites.contains(&self.to), one_way) {
                        (true, false, None | Some(Direction::Out))
                        | (false, true, None | Some(Direction::In)) => return 0.0,
                        _ => {}
                    }
                }
                _ => {}
            }
        }
        rate
    }
}

impl Victim {
    fn validate_sick(
        self,
        part: HostPart,
        mbit: Option<f64>,
        share: Option<f64>,
    ) -> Result<(), Invalid> {
        let is_one_host = !matches!(self, Self::Nodes | Self::Site | Self::All);
        require(is_one_host, "what", "must be one host")?;
        let has_rate = matches!(part, HostPart::Disk | HostPart::Mount | HostPart::Cable);
        require(mbit.is_some() == has_rate, "mbit", "is for a disk, a mount or a cable, always")?;
        let is_processor = part == HostPart::Processor;
        require(share.is_some() == is_processor, "share", "is for a processor, always")?;
        match part {
            HostPart::Disk | HostPart::Mount => not_negative("mbit", mbit.unwrap_or_default()),
            HostPart::Cable => positive("mbit", mbit.unwrap_or_default()),
            HostPart::Processor => within("share", share.unwrap_or_default(), 1.0),
            HostPart::NodeNetwork => {
                require(matches!(self, Self::Leader | Self::Gateway), "what", "must be a gateway")
            }
        }
    }

    fn validate(
        self,
        site: Option<Site>,
        fraction: Option<f64>,
        topology: &Topology,
    ) -> Result<(), Invalid> {
        let nodes = self == Self::Nodes;
        require(fraction.is_some() == nodes, "fraction", "is for `what = \"nodes\"`, always")?;
        within("fraction", fraction.unwrap_or(0.0), 1.0)?;
        if matches!(self, Self::Scheduler | Self::All) {
            return require(site.is_none(), "site", "does not go with this `what`");
        }
        let name = site.ok_or_else(|| Invalid::at("site", "is missing"))?;
        topology.knows("site", name)?;
        let has_replica = topology.site(name).is_some_and(|site| site.replicas > 0);
        require(
            self != Self::Replica || has_replica,
            "site",
            format_args!("`{name}` has no replica"),
        )
    }
}
