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
    /// A gateway's way to its own site's nodes, or its leader's way to one compute host.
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
    /// A disk that does not give back what it is given. It is as useless as a hung one, and counts as one.
    #[serde(default)]
    pub is_faulty: bool,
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

    pub fn has_hung_part(&self, member: Peer) -> bool {
        self.0.iter().any(|sick| sick.is_hung && sick.host == SickHost::Member(member))
    }

    /// Whether the gateway is sick, and another of its site can do its work better. One that is slow
    /// is better than one that hangs. Gateways that are alike all carry on as well as they can.
    pub fn passes_over(&self, gateway: Peer, mut reachable: impl Iterator<Item = Peer>) -> bool {
        let degree = |peer| (self.is_sick(peer), self.has_hung_part(peer));
        let can_stand_in = |other: Peer| {
            (other.site, other.role) == (gateway.site, Role::Gateway)
                && degree(other) < degree(gateway)
        };
        self.is_sick(gateway) && reachable.any(can_stand_in)
    }

    /// The compute hosts that cannot be relied on to finish a chunk. A hung mount is enough, since a
    /// sandbox shows the exports.
    pub fn hung_hosts(&self) -> impl Iterator<Item = HostId> {
        self.0.iter().filter_map(|sick| match sick.host {
            SickHost::Compute { id, .. }
                if sick.is_hung
                    && matches!(
                        sick.part,
                        HostPart::Disk | HostPart::Mount | HostPart::NodeNetwork
                    ) =>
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
            _ if self.is_faulty => " has a disk that does not give back what is written to it",
            (HostPart::Disk, false) => " has a slow disk",
            (HostPart::Disk, true) => " has a hung disk, or one that has failed",
            (HostPart::Mount, false) => " has a slow mount of its exports",
            (HostPart::Mount, true) => " has a hung mount of its exports",
            (HostPart::Cable, _) => " has a slow network cable or interface",
            (HostPart::Processor, false) => " is starved of processor time",
            (HostPart::Processor, true) => " does not answer",
            (HostPart::NodeNetwork, _) if matches!(self.host, SickHost::Compute { .. }) => {
                " takes no connections from its site's leader"
            }
            (HostPart::NodeNetwork, _) => " cannot reach its site's nodes",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_gateway_stands_in_for_a_hung_one() {
        let [hung, slow] = ["g0", "g1"].map(|it| Peer {
            site: "a".parse().unwrap(),
            role: Role::Gateway,
            name: it.parse().unwrap(),
        });
        let part = |(peer, is_hung)| SickPart {
            host: SickHost::Member(peer),
            part: HostPart::Disk,
            is_hung,
            is_faulty: false,
        };
        let sick = SickParts([(hung, true), (slow, false)].map(part).into());
        assert!(sick.passes_over(hung, [hung, slow].into_iter()));
        assert!(!sick.passes_over(slow, [hung, slow].into_iter()));
    }
}
