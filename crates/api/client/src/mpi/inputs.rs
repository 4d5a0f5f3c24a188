//! Tells whether an MPI job that is done would read the same if it ran now.

use std::collections::BTreeSet;

use gridspan_model::{
    folder::{Original, RawPath},
    job::Work,
    status::Outcome,
};
use gridspan_protocol::request::{JobStatus, different_job};
use gridspan_storage::base::original;

use crate::{
    Client, Error,
    installations::{Comparison, OwnPrograms, Purpose},
};

impl Client {
    /// Refuses if a file that the job's ranks have read, and have left as it was, has changed since, or
    /// one has come that they missed.
    /// A job that is still running finds that out for itself.
    pub(crate) async fn require_same_inputs(&self, job: &JobStatus) -> Result<(), Error> {
        let (Work::Mpi(work), Some(Outcome::Saved(_))) = (&job.spec.work, &job.outcome) else {
            return Ok(());
        };
        let id = &job.spec.name;
        if let Comparison::Changed(what) =
            self.compare_installations(job, &OwnPrograms::new(), Purpose::Attach).await?
        {
            return Err(Error::Invalid(different_job(id, &format!("{what} has changed"))));
        }
        let Some(folder) = work.folder.as_ref().filter(|folder| folder.site == self.site) else {
            return Ok(());
        };
        let Some(saved) = self.change_set(id).await? else { return Ok(()) };
        let changes = saved.changes.iter();
        let origins = changes.clone().filter_map(|change| Some(&change.origin.as_ref()?.path));
        let own = changes.map(|change| &change.path).chain(origins);
        let own = BTreeSet::from_iter(own.map(|path| work.directory.join(&**path)));
        // A delivery's links move the rest of a file's stamp, and another host may give other inodes.
        let key = |file: &Original| (file.kind.clone(), file.bytes, file.modified);
        for (path, was) in saved.inputs.iter().filter(|(path, _)| !own.contains(&**path)) {
            let is_users = path.starts_with(&work.directory)
                || folder.shares.iter().any(|share| path.starts_with(&*share.path));
            let is_same = match original(path) {
                Ok(Some(now)) => key(&now) == key(was),
                // An export need not be visible on this machine.
                _ => !is_users,
            };
            if !is_same {
                let what = format!("{}, which its ranks have read, has changed", path.display());
                return Err(Error::Invalid(different_job(id, &what)));
            }
        }
        let has_come = |path: &&RawPath| !own.contains(&***path) && path.exists();
        saved.missed.iter().find(has_come).map_or(Ok(()), |path| {
            let what = format!("{}, which its ranks looked for, is new", path.display());
            Err(Error::Invalid(different_job(id, &what)))
        })
    }
}
