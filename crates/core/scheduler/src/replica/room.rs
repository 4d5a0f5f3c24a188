//! Refuses a job whose result the replicas are known to be unable to save.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{Peer, job::Work};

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
    // Sites do not combine each other's, so two must fit if two sites may share the chunks.
    let partials = match work.chunks() == 1 || work.needs.sites.len() == 1 {
        _ if has_partials || work.output.has_windows() => 0,
        true => 1,
        false => 2,
    };
    let needed = sections.bytes().saturating_mul(1 + partials);
    let (full, roomy): (Vec<Peer>, Vec<Peer>) =
        voters.iter().partition(|voter| rooms.get(voter).is_some_and(|&room| room < needed));
    let sites: BTreeSet<_> = roomy.iter().map(|replica| replica.site).collect();
    if full.is_empty() || (roomy.len() > voters.len() / 2 && sites.len() >= 2) {
        return Ok(());
    }
    let full: Vec<_> = full.iter().map(|it| format!("{it} has {}", rooms[it])).collect();
    Err(format!(
        "the replicas have no room for the result, which needs {needed} bytes on each of a \
         majority: {}. Use fewer --cells, or `gridspan remove` old jobs. An operator can \
         remove other users' with `gridspan queue remove`",
        full.join(", ")
    ))
}
