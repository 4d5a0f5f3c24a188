//! What a replica's decisions may look at.

use std::{collections::BTreeSet, time::Duration};

use gridspan_model::{Network, Peer, Site, membership::Membership};

use crate::{Catalog, room::Rooms};

/// A replica's read-only view of the consortium at one instant.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub catalog: &'a Catalog,
    pub network: &'a Network,
    pub voters: &'a [Peer],
    /// Every enrolled host, even one that has never been in reach.
    pub members: &'a [Peer],
    /// `None` until the replica has heard one.
    pub membership: Option<&'a Membership>,
    /// Sites that finish what they have started, and get no more.
    pub draining: &'a BTreeSet<Site>,
    pub rooms: &'a Rooms,
    /// Since the Unix epoch. Only for the times that users are shown.
    pub wall_clock: Duration,
}

impl View<'_> {
    /// Whether the site has left for good. The log and the list of members still name it.
    pub fn is_dismissed(&self, site: Site) -> bool {
        self.membership.is_some_and(|it| it.has_dismissed(site))
    }

    /// The leader of each site that has had one and still belongs.
    pub fn site_leaders(&self) -> impl Iterator<Item = Peer> {
        let leaders = self.catalog.leaderships().map(|leadership| leadership.gateway);
        leaders.filter(|leader| !self.is_dismissed(leader.site))
    }

    /// Whether the replica is in reach, and is healthy or else needed for a majority.
    pub fn can_reduce(&self, replica: Peer) -> bool {
        let Network { reachable, sick, .. } = self.network;
        let is_healthy = |voter: &&Peer| reachable.contains(voter) && !sick.is_sick(**voter);
        let is_needed = || self.voters.iter().filter(is_healthy).count() <= self.voters.len() / 2;
        reachable.contains(&replica) && (!sick.is_sick(replica) || is_needed())
    }
}
