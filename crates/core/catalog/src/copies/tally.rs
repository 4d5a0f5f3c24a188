//! Whether a disk can be given up: the one question of `dismiss`, `upgrade wait` and `doctor`.
//!
//! The command learns the log's last entry, and only then asks each replica what it has. A host that
//! is to leave has stopped counting before that. So of two commands that overlap, at least one sees
//! the other's host as gone, and they cannot each count on the other's copy.

use gridspan_consensus::Index;
use gridspan_model::Peer;
use gridspan_protocol::{
    health::{CopiesHealth, Health},
    request::{ClusterStatus, ReplicaStatus},
};

use super::is_saved;

/// What the replicas have of all that the log had named by one entry.
pub struct Tally {
    entry: Index,
    pub replicas: Vec<Tallied>,
}

/// One replica in a [`Tally`].
pub struct Tallied {
    /// The scheduler's word, which may be older than the question.
    pub status: ReplicaStatus,
    pub is_in_reach: bool,
    /// Its own word. `None` if it gave none.
    pub copies: Option<CopiesHealth>,
}

impl Tally {
    /// The `members` must have been asked after the log had reached the `entry`.
    pub fn new(entry: Index, cluster: &ClusterStatus, members: &[Health]) -> Self {
        let tallied = |&status: &ReplicaStatus| {
            let health = members.iter().find(|health| health.peer == status.peer);
            let is_in_reach = health.is_some() || cluster.network.reachable.contains(&status.peer);
            Tallied { status, is_in_reach, copies: health.and_then(|health| health.copies.clone()) }
        };
        Self { entry, replicas: cluster.replicas.iter().map(tallied).collect() }
    }

    pub fn is_whole(&self, Tallied { status, copies, .. }: &Tallied) -> bool {
        status.has_results && copies.as_ref().is_some_and(|own| own.stored_through >= self.entry)
    }

    /// Whether all saved data is as safe on these replicas as a job's result must be to be done.
    pub fn is_safe(&self) -> bool {
        self.holders().count() == self.replicas.len() || self.are_enough(self.holders())
    }

    /// Whether no replica that could be heard still counts this store host.
    pub fn has_discounted(&self, host: Peer) -> bool {
        self.at_site_of(host).filter(|replica| replica.is_in_reach).all(|replica| {
            replica.copies.as_ref().is_some_and(|own| own.leaving_hosts.contains(&host))
        })
    }

    /// Whether a store host may be wiped, which an earlier tally [had discounted](Self::has_discounted).
    pub fn can_spare(&self, host: Peer) -> bool {
        let is_elsewhere = |replica: &Peer| replica.site != host.site;
        // Where the host's site has half of the replicas, the others can never be a majority.
        let is_safe_elsewhere = self.are_enough(self.holders().filter(is_elsewhere))
            || !self.are_enough(self.peers().filter(is_elsewhere));
        // Without the host, the rest of that copy would have to cross the links.
        let is_being_read = self.at_site_of(host).any(|replica| {
            let reads = |own: &CopiesHealth| own.hosts.contains(&host) && own.obstacle.is_none();
            !self.is_whole(replica) && replica.copies.as_ref().is_some_and(reads)
        });
        self.has_discounted(host) && self.is_safe() && is_safe_elsewhere && !is_being_read
    }

    fn are_enough(&self, holders: impl Iterator<Item = Peer>) -> bool {
        is_saved(holders, &Vec::from_iter(self.peers()))
    }

    fn peers(&self) -> impl Iterator<Item = Peer> {
        self.replicas.iter().map(|replica| replica.status.peer)
    }

    fn holders(&self) -> impl Iterator<Item = Peer> {
        let voting = self.replicas.iter().filter(|replica| replica.status.voting);
        voting.filter(|replica| self.is_whole(replica)).map(|replica| replica.status.peer)
    }

    fn at_site_of(&self, host: Peer) -> impl Iterator<Item = &Tallied> {
        self.replicas.iter().filter(move |replica| replica.status.peer.site == host.site)
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::Role;

    use super::*;
    use crate::examples::peer;

    const ENTRY: Index = 7;

    fn host() -> Peer {
        peer("a", Role::Store, "s")
    }

    /// A whole replica at each of these sites. The first has the host, which is leaving.
    fn tally(sites: &str) -> Tally {
        let tallied = |(number, site): (usize, char)| {
            let peer = peer(&site.to_string(), Role::Replica, &format!("r{number}"));
            let copies = CopiesHealth {
                stored_through: ENTRY,
                hosts: Vec::from_iter((number == 0).then(host)),
                leaving_hosts: vec![host()],
                ..CopiesHealth::default()
            };
            let status = ReplicaStatus { peer, voting: true, has_results: true, lacking_bytes: 0 };
            Tallied { status, is_in_reach: true, copies: Some(copies) }
        };
        Tally { entry: ENTRY, replicas: sites.chars().enumerate().map(tallied).collect() }
    }

    fn word_of(tally: &mut Tally, replica: usize) -> &mut CopiesHealth {
        tally.replicas[replica].copies.as_mut().unwrap()
    }

    #[test]
    fn the_schedulers_word_counts_for_nothing_without_the_replicas_own() {
        let mut tally = tally("abc");
        word_of(&mut tally, 1).stored_through = ENTRY - 1;
        assert!(tally.is_safe() && !tally.can_spare(host()));
        tally.replicas[2].copies = None;
        assert!(!tally.is_safe());
    }

    #[test]
    fn a_host_stays_while_its_replica_counts_it_or_can_still_copy_from_it() {
        let mut tally = tally("abc");
        word_of(&mut tally, 0).stored_through = 0;
        assert!(!tally.can_spare(host()));
        word_of(&mut tally, 0).obstacle = Some("no room".into());
        assert!(tally.can_spare(host()));
        word_of(&mut tally, 0).leaving_hosts.clear();
        assert!(!tally.can_spare(host()));
    }

    #[test]
    fn a_site_with_half_of_the_replicas_counts_its_own() {
        let mut tally = tally("aabc");
        assert!(tally.can_spare(host()));
        word_of(&mut tally, 0).obstacle = Some("no room".into());
        (0..2).for_each(|replica| word_of(&mut tally, replica).stored_through = 0);
        assert!(!tally.can_spare(host()));
    }
}
