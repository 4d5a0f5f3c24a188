//! Which replicas collect the partials, and when a result counts as saved.

use std::collections::BTreeSet;

use gridspan_model::{ChunkSet, Peer, job::Blob};

use crate::{View, keeper::Claim};

fn majority(view: View) -> usize {
    view.voters.len() / 2 + 1
}

/// A majority and one to spare, so that one death at the end costs nothing; the best connected, so
/// that copies do not crowd a narrow link. Everyone, when a save is `stuck`.
pub fn choose(view: View, old: &[Peer], stuck: bool) -> Vec<Peer> {
    let mut keepers = view.voters.to_vec();
    keepers.retain(|voter| view.network.reachable.contains(voter));
    // A new keeper has everything to copy, so an old one stays unless another is twice as good.
    let merit = |peer: &Peer| {
        view.network.inbound(peer.site).bytes_per_second
            * if old.contains(peer) { 2.0 } else { 1.0 }
    };
    keepers.sort_by(|a, b| merit(b).total_cmp(&merit(a)));
    keepers.truncate(if stuck { usize::MAX } else { majority(view) + 1 });
    keepers
}

/// Promise 1: the result that a majority of replicas, at two sites or more, has synced.
pub fn saved_result(view: View, claims: &[(Peer, &Claim)]) -> Option<Blob> {
    claims.iter().filter_map(|(_, claim)| claim.holding.result).find(|&result| {
        let holds = |(peer, claim): &&(Peer, &Claim)| {
            view.voters.contains(peer) && claim.holding.result == Some(result)
        };
        let sites: BTreeSet<_> = claims.iter().filter(holds).map(|(peer, _)| peer.site).collect();
        claims.iter().filter(holds).count() >= majority(view) && sites.len() >= 2
    })
}

/// The chunks that some replica holds, and those that replicas at two sites hold.
pub fn coverage(claims: &[(Peer, &Claim)]) -> (ChunkSet, ChunkSet) {
    let (mut anywhere, mut at_two_sites) = (ChunkSet::default(), ChunkSet::default());
    for site in claims.chunk_by(|a, b| a.0.site == b.0.site) {
        let here: ChunkSet = site.iter().flat_map(|(_, claim)| claim.chunks.ranges()).collect();
        at_two_sites.extend(anywhere.shared_with(&here).ranges());
        anywhere.extend(here.ranges());
    }
    (anywhere, at_two_sites)
}
