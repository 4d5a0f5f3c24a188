//! Taking over the log of a release that this one does not talk to.

use std::sync::Arc;

use gridspan_model::{User, status::Outcome, version::ProtocolVersion};
use gridspan_protocol::gang::Record;

use super::{Catalog, Ending};

/// From this version on, a user's name includes the site.
const NAMES_HAVE_SITES: ProtocolVersion = ProtocolVersion(4);

/// From this version on, a checkpoint without a manifest becomes its job's result. An earlier
/// takeover has dropped its blobs, and must not name them again when the log is replayed.
const BARE_TREES_ARE_DELIVERED: ProtocolVersion = ProtocolVersion(6);

/// From this version on, no job takes over the partials of an earlier release, whose kernels were given other
/// arguments and headers.
const KEPT_WORK_IS_DROPPED: ProtocolVersion = ProtocolVersion(6);

fn keep_bare_tree(record: &mut Record) {
    let checkpointed = &record.checkpoint.contents.changes;
    if record.changes.list().is_none() && checkpointed.manifest.is_none() {
        record.changes = checkpointed.clone();
    }
}

impl Catalog {
    /// False in the log of an earlier release, until [`super::Command::TakeOverAt`].
    pub fn is_taken_over(&self) -> bool {
        self.is_past(ProtocolVersion::NEWEST)
    }

    fn is_past(&self, version: ProtocolVersion) -> bool {
        self.last_break.or(self.is_taken_over.then_some(NAMES_HAVE_SITES)) >= Some(version)
    }

    pub(super) fn take_over(&mut self, version: ProtocolVersion, users: &[User]) {
        if self.is_past(version) {
            return;
        }
        let outcome = Outcome::Failed(format!(
            "the consortium was upgraded to Gridspan 0.{version} before the job ended: remove it, \
             and submit it again"
        ));
        for job in Vec::from_iter(self.open_jobs().map(|(job, _)| job)) {
            if version >= BARE_TREES_ARE_DELIVERED {
                self.change(job, |entry| keep_bare_tree(&mut entry.gang));
            }
            self.end(job, Ending { outcome: outcome.clone(), job_record: Arc::default() });
        }
        for entry in self.jobs.values_mut() {
            entry.kept.is_salvaging = false;
            entry.kept.inheritance = None;
            entry.kept.is_discredited |= version >= KEPT_WORK_IS_DROPPED;
        }
        if !self.is_past(NAMES_HAVE_SITES) {
            self.give_names_sites(users);
        }
        self.is_taken_over = true;
        self.last_break = Some(version);
    }

    fn give_names_sites(&mut self, users: &[User]) {
        self.allowances.give_names_sites(users);
        for entry in self.jobs.values_mut() {
            // A name used to hold at every site, so its owner may have moved since.
            let owner = entry.spec.owner.user();
            let namesake = users.iter().find(|user| user.name == owner.name);
            if let Some(namesake) = namesake.filter(|_| !users.contains(&owner)) {
                Arc::make_mut(&mut entry.spec).owner = namesake.peer();
            }
        }
    }
}
