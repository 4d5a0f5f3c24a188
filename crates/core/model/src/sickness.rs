//! The parts of a host that can be slow or hung while its daemon still answers.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};

use crate::{HostId, Peer, Role, Site};

/// A part of a host on which its daemon's work depends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HostPart {
    /// The disk with the daemon's own data.
    Disk,
    /// The file system that holds what the host exports.
    Mount,
    /// Its network interface.
    Cable,
    Processor,
    /// A gateway's way to its own site's nodes.
    NodeNetwork,
}

/// A machine that has a sick part.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SickHost {
    /// That of a gateway or a replica.
    Member(Peer),
    Compute {
        site: Site,
        id: HostId,
        name: String,
    },
}

/// A part that has been measured to do far too little work, or none.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SickPart {
    pub host: SickHost,
    pub part: HostPart,
    pub is_hung: bool,
}

/// The parts that are sick just now. A part leaves the set as soon as it works again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SickParts(pub BTreeSet<SickPart>);

impl SickHost {
    pub fn site(&self) -> Site {
        match *self {
            Self::Member(peer) => peer.site,
            Self::Compute { site, .. } => site,
        }
    }
}

impl SickParts {
    pub fn is_sick(&self, member: Peer) -> bool {
        self.0.iter().any(|sick| sick.host == SickHost::Member(member))
    }

    /// Whether the gateway is sick, and another of its site can do its work. If all of a site's
    /// gateways are sick, they all carry on as well as they can.
    pub fn passes_over(&self, gateway: Peer, mut reachable: impl Iterator<Item = Peer>) -> bool {
        let can_stand_in = |other: Peer| {
            (other.site, other.role) == (gateway.site, Role::Gateway) && !self.is_sick(other)
        };
        self.is_sick(gateway) && reachable.any(can_stand_in)
    }

    /// The compute hosts that cannot be relied on to finish a chunk. A hung mount is enough, since a
    /// sandbox shows the exports.
    pub fn hung_hosts(&self) -> impl Iterator<Item = HostId> {
        self.0.iter().filter_map(|sick| match sick.host {
            SickHost::Compute { id, .. }
                if sick.is_hung && matches!(sick.part, HostPart::Disk | HostPart::Mount) =>
            {
                Some(id)
            }
            _ => None,
        })
    }
}

impl fmt::Display for SickPart {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.host {
            SickHost::Member(peer) => write!(f, "{peer}"),
            SickHost::Compute { site, name, .. } => write!(f, "{site}/node on {name}"),
        }?;
        f.write_str(match (self.part, self.is_hung) {
            (HostPart::Disk, false) => " has a slow disk",
            (HostPart::Disk, true) => " has a hung disk",
            (HostPart::Mount, false) => " has a slow mount of its exports",
            (HostPart::Mount, true) => " has a hung mount of its exports",
            (HostPart::Cable, _) => " has a slow network cable or interface",
            (HostPart::Processor, false) => " is starved of processor time",
            (HostPart::Processor, true) => " does not answer",
            (HostPart::NodeNetwork, _) => " cannot reach its site's nodes",
        })
    }
}
