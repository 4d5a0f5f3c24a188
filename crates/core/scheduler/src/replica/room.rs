//! Refuses a job whose result the replicas are known to be unable to save.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{
    Peer,
    job::{JobSpec, Work},
};

use crate::catalog::{Catalog, declared_bytes};

/// How many more bytes each replica last said that it can store.
pub type Rooms = BTreeMap<Peer, u64>;

pub fn require_two_sites(voters: &[Peer]) -> Result<(), String> {
    match voters {
        [first, others @ ..] if others.iter().all(|other| other.site == first.site) => {
            Err(format!(
                "a result is saved only once it is at two sites, and all replicas are at {}: have the \
             operator add replicas at two more sites (`gridspan invite`), or use --local",
                first.site
            ))
        }
        _ => Ok(()),
    }
}

/// What a new job counts for in its user's quota.
pub fn needed_bytes(work: &Work) -> u64 {
    work.uploads()
        .into_iter()
        .map(|blob| blob.bytes)
        .fold(declared_bytes(work), u64::saturating_add)
}

/// Keeps one user from filling the replicas for everybody. Without a quota, a user who keeps more
/// than is left free is refused, and so stops at about half.
pub fn require_quota(
    catalog: &Catalog,
    spec: &JobSpec,
    proposed_bytes: u64,
    voters: &[Peer],
    rooms: &Rooms,
) -> Result<(), String> {
    let user = spec.owner.user();
    let stored = catalog.stored_by(spec.owner).saturating_add(proposed_bytes);
    let advice = "`gridspan remove` old jobs, or ask the authority's operator for a larger quota";
    if let Some(quota) = catalog.allowance(spec.owner).quota_bytes {
        let needed = needed_bytes(&spec.work);
        let fits = stored.saturating_add(needed) <= quota;
        return fits.then_some(()).ok_or_else(|| {
            format!("{user} keeps {stored} bytes on the replicas, the job needs {needed} more, and the quota is {quota}: {advice}")
        });
    }
    let kept = catalog.saved_by(spec.owner);
    let short = voters.iter().filter(|voter| rooms.get(voter).is_some_and(|&room| room < kept));
    let fits = short.count() <= voters.len() / 2;
    fits.then_some(()).ok_or_else(|| {
        format!("{user} keeps {kept} bytes on the replicas, which is more than the room that is left for all users: {advice}")
    })
}

/// A result is saved on a majority, at two sites. A replica that has not said is taken to have
/// room. A resumed job that `has_partials` on the disks is not charged for them again.
pub fn require_room(
    work: &Work,
    has_partials: bool,
    voters: &[Peer],
    rooms: &Rooms,
) -> Result<(), String> {
    let Work::Divisible(work) = work else { return Ok(()) };
    let Some(sections) = work.output.sections() else { return Ok(()) };
    // The result is made from partials on the same disk, and without windows each is as large.
    let needed = sections.bytes() * if has_partials || work.output.has_windows() { 1 } else { 2 };
    let (full, roomy): (Vec<Peer>, Vec<Peer>) =
        voters.iter().partition(|voter| rooms.get(voter).is_some_and(|&room| room < needed));
    let sites: BTreeSet<_> = roomy.iter().map(|replica| replica.site).collect();
    if full.is_empty() || (roomy.len() > voters.len() / 2 && sites.len() >= 2) {
        return Ok(());
    }
    let full: Vec<_> = full.iter().map(|it| format!("{it} has {}", rooms[it])).collect();
    Err(format!(
        "the replicas have no room for the result, which needs {needed} bytes on each of a \
         majority: {}. Use fewer --cells, or `gridspan remove` old results",
        full.join(", ")
    ))
}
