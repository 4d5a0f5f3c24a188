//! The colleagues whom a job's owner lets read it. They name it as `ada@oslo/night`.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{JobId, Peer, Role, SubmissionId, User, job::JobSpec};

use super::Catalog;

/// By owner, id and submission. A job keeps those when it is resumed, and a later one of its name does not.
pub type Readers = BTreeMap<(Peer, String, Option<SubmissionId>), BTreeSet<User>>;

fn key(spec: &JobSpec) -> (Peer, String, Option<SubmissionId>) {
    (spec.owner, spec.name.clone(), spec.submission)
}

impl Catalog {
    pub fn readers(&self, job: JobId) -> BTreeSet<User> {
        let readers = self.job(job).and_then(|entry| self.readers.get(&key(&entry.spec)));
        readers.cloned().unwrap_or_default()
    }

    /// The colleague's job that the user means by this name, and may read.
    pub fn shared_with(&self, user: Peer, name: &str) -> Option<JobId> {
        let (owner, id) = name.split_once('/')?;
        let job = self.named(owner.parse::<User>().ok()?.peer(), id)?;
        (user.role == Role::User && self.readers(job).contains(&user.user())).then_some(job)
    }

    /// Also forgets the readers of jobs that have been removed.
    pub(super) fn share(
        &mut self,
        job: JobId,
        users: &BTreeSet<User>,
        may_read: bool,
        after: Option<u64>,
    ) {
        if let Some(after) = after {
            match self.jobs.get_mut(&job).filter(|entry| entry.sharings == after) {
                Some(entry) => entry.sharings += 1,
                None => return,
            }
            self.jobs.reindex();
        }
        let mut all = std::mem::take(&mut self.readers);
        if let Some(entry) = self.job(job) {
            let readers = all.entry(key(&entry.spec)).or_default();
            *readers = if may_read { &*readers | users } else { &*readers - users };
        }
        all.retain(|shared, readers| {
            let entry = self.named(shared.0, &shared.1).and_then(|job| self.job(job));
            !readers.is_empty() && entry.is_some_and(|entry| key(&entry.spec) == *shared)
        });
        self.readers = all;
    }
}
