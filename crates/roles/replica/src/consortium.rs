//! Ties a log host's or a store host's folder to one consortium.
//!
//! Partials are named by their jobs' numbers, which begin at 1 in every consortium. So an earlier
//! consortium's disk would give its work to a new job. A consortium is known by its root key.
//! That may be replaced, so it is also known by each joining of a replica or a store host, which bears
//! its millisecond and stays listed. The folder notes these signs, and must share one with the membership.

use std::{collections::BTreeSet, fs, io};

use anyhow::{Context, ensure};
use gridspan_daemon::{claims::ClaimedFolder, records};
use gridspan_model::{Role, membership::Member};
use gridspan_transport::Home;

/// The file in the folder, with one record for each sign.
const NOTE: &str = ".gridspan-consortium";

/// Fails, and changes nothing, if the folder is another consortium's.
pub fn bind(home: &Home, data: &ClaimedFolder) -> anyhow::Result<()> {
    let Some(membership) = home.credentials.membership() else { return Ok(()) };
    let members = membership.members.iter().copied().chain([home.credentials.holder().member()]);
    let keeps_data = |member: &Member| matches!(member.peer.role, Role::Replica | Role::Store);
    let joinings =
        members.filter(keeps_data).map(|member| format!("{} {}", member.peer, member.joined.0));
    let joinings = BTreeSet::from_iter(joinings);
    let mut known = joinings.clone();
    known.insert(membership.trust().root.fingerprint());
    // A root key can found another consortium. So for a store host, which has no log to go with its
    // partials, the key is enough only while no other site's record has been heard.
    let me = home.credentials.peer();
    let is_elsewhere = |member: &Member| keeps_data(member) && member.peer.site != me.site;
    let needs_joining = me.role == Role::Store && membership.members.iter().any(is_elsewhere);
    let signs = if needs_joining { &joinings } else { &known };
    let path = data.entry(NOTE);
    let noted: BTreeSet<String> = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => BTreeSet::new(),
        bytes => records::read(&bytes.with_context(|| path.display().to_string())?).collect(),
    };
    // `rm -r *` leaves the note behind.
    let has_data =
        || ["partials", "shares", "blob_store"].iter().any(|name| data.top().join(name).exists());
    ensure!(
        noted.is_empty() || !noted.is_disjoint(signs) || !has_data(),
        "{} holds the data of another consortium. Nothing has been changed. Give this host an empty \
         folder. If you know that the data is this consortium's, remove {}",
        data.top().display(),
        path.display()
    );
    if !known.is_subset(&noted) {
        let bytes = Vec::from_iter(known.union(&noted).flat_map(records::encode));
        // A disk that is full or read-only still serves what it has.
        if let Err(error) = records::replace(&path, &bytes) {
            tracing::warn!(%error, "cannot note which consortium the folder belongs to");
        }
    }
    Ok(())
}
