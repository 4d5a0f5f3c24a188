//! Tells whether an MPI job that is done would read the same if it ran now.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use gridspan_model::{
    folder::{
        BYTECODE_FOLDER, Browsed, Change, ChangeSet, Content, Entry, Kind, Modified, Original,
        RawPath, SharedFolder,
    },
    job::Work,
    mpi::Mpi,
    status::Outcome,
};
use gridspan_protocol::request::{JobStatus, different_job};
use gridspan_storage::base::{is_state, original};

use crate::{
    Client, Error,
    installations::{Comparison, OwnPrograms, Purpose, unconfirmed},
    mpi::sharing::own_outputs,
};

/// File systems keep a time to so many nanoseconds: most of them, NTFS and Lustre.
const TIME_GRAINS: [Modified; 3] = [1, 100, 1_000_000_000];

impl Client {
    /// Refuses unless all is known to be as it was that the job's ranks have read, written, listed,
    /// found by name or looked for in vain.
    /// A job that is still running finds that out for itself.
    pub(crate) async fn require_same_inputs(&self, job: &JobStatus) -> Result<(), Error> {
        let (Work::Mpi(work), Some(Outcome::Saved(_))) = (&job.spec.work, &job.outcome) else {
            return Ok(());
        };
        let id = &job.spec.name;
        let installations =
            self.compare_installations(job, &OwnPrograms::new(), Purpose::Attach).await?;
        if let Comparison::Changed(what) = &installations {
            return Err(Error::Invalid(different_job(id, &format!("{what} has changed"))));
        }
        let Some(folder) = work.folder.as_ref() else {
            return Err(outdated(
                id,
                &work.directory,
                "may have changed, for nothing records what its ranks read there",
            ));
        };
        if folder.site != self.site {
            return Err(unconfirmed(id, &format!("its folder is at {}", folder.site)));
        }
        let saved = self.change_set(id).await?.unwrap_or_default();
        self.require_same_folder(id, work, folder, &saved)?;
        self.require_same_consulted(id, &saved.consulted).await?;
        match installations {
            Comparison::Unknown(why) => Err(unconfirmed(id, &why)),
            _ if saved.seen.is_none() => {
                Err(unconfirmed(id, "there is no record of what its ranks looked at"))
            }
            _ => Ok(()),
        }
    }

    fn require_same_folder(
        &self,
        id: &str,
        work: &Mpi,
        folder: &SharedFolder,
        saved: &ChangeSet,
    ) -> Result<(), Error> {
        let changes = saved.changes.iter();
        let origins = changes.clone().filter_map(|change| Some(&change.origin.as_ref()?.path));
        let own = changes.map(|change| &change.path).chain(origins);
        let own = BTreeSet::from_iter(own.map(|path| work.directory.join(&**path)));
        // An export need not be mounted on this machine.
        let is_empty = |top: &&PathBuf| top.read_dir().is_ok_and(|mut all| all.next().is_none());
        let hidden = folder.exports.iter().filter(|top| !top.exists() || is_empty(top));
        let hidden = Vec::from_iter(hidden.filter(|top| !work.directory.starts_with(top)));
        let looked_at = (saved.inputs.iter().chain(saved.seen.iter().flatten()))
            .map(|(path, _)| path)
            .chain(&saved.missed)
            .chain(saved.browsed.iter().map(|folder| &folder.path));
        for path in looked_at {
            if let Some(top) = hidden.iter().find(|top| path.starts_with(top)) {
                return Err(unconfirmed(id, &format!("{} cannot be seen here", top.display())));
            }
        }
        // A delivery that moves or removes one of a file's names moves the stamp of the others.
        let is_relinked = |file: &Original| {
            let mut changed = saved.changes.iter().flat_map(|change| {
                change.was.iter().chain(change.origin.iter().map(|origin| &origin.original))
            });
            file.is_linked && changed.any(|other| other.is_linked && is_alike(other, file))
        };
        let logs = Vec::from_iter(own_outputs());
        let counts = |path: &Path| {
            !own.contains(path) && !logs.iter().any(|log| log == path) && !is_incidental(path)
        };
        let read = saved.inputs.iter().filter(|(path, _)| !own.contains(&**path));
        let seen = saved.seen.iter().flatten().filter(|(path, _)| counts(path));
        let looks = read.map(|file| (file, true)).chain(seen.map(|file| (file, false)));
        for ((path, was), is_read) in looks {
            // `cp -p` keeps a size and a date.
            let is_same = original(path).ok().flatten().is_some_and(|now| {
                is_alike(&now, was)
                    && (now.kind != Kind::File || now.mode == was.mode)
                    && (!is_read || now.stamp == was.stamp || is_relinked(was))
            });
            if !is_same {
                let how = if is_read { "read" } else { "looked at" };
                let what = format!("{}, which its ranks have {how}, has changed", path.display());
                return Err(Error::Invalid(different_job(id, &what)));
            }
        }
        let has_come = |path: &&RawPath| !own.contains(&***path) && path.exists();
        if let Some(path) = saved.missed.iter().find(has_come) {
            let what = format!("{}, which its ranks looked for, is new", path.display());
            return Err(Error::Invalid(different_job(id, &what)));
        }
        // A delivery that is under way can tell its own files from the user's, and reports those.
        if !self.is_amid_delivery(id, work)
            && let Some(path) = changed_again(saved, &work.directory)
        {
            return Err(outdated(id, &path, "has changed since the job wrote or removed it"));
        }
        saved
            .browsed
            .iter()
            .flat_map(come_or_gone)
            .find(|path| counts(path))
            .map_or(Ok(()), |path| {
                Err(outdated(id, &path, "has come or gone, in a folder that its ranks listed"))
            })
    }
}

/// The refusal for a change that the user may know to be harmless, such as a later job's output.
fn outdated(id: &str, path: &Path, what: &str) -> Error {
    let refusal = different_job(id, &format!("{} {what}", path.display()));
    Error::Invalid(format!("{refusal}. `gridspan wait {id}` still gives its outcome"))
}

/// A path that the job has changed, and that is now neither as it was before nor as the job left it.
/// One that ranks have not read counts too: they may have looked for it before they made it.
fn changed_again(saved: &ChangeSet, directory: &Path) -> Option<PathBuf> {
    let found = saved.inputs.iter().chain(saved.seen.iter().flatten());
    let found = BTreeSet::from_iter(found.map(|(path, _)| &**path));
    let left = saved.changes.iter().filter_map(|change| Some((&change.path, change.now.as_ref()?)));
    let left = BTreeMap::from_iter(left);
    let is_known = |path: &Path, change: &Change| {
        let Ok(Some(now)) = original(path) else {
            // A mere output is delivered again.
            return change.now.is_none() || !found.contains(path);
        };
        let entry = change.now.as_ref().and_then(|entry| match &entry.content {
            Content::HardLink(first) => left.get(first).copied(),
            _ => Some(entry),
        });
        change.was.as_ref().is_some_and(|was| is_alike(&now, was))
            || entry.is_some_and(|entry| is_as_left(&now, entry, change.was.as_ref()))
    };
    let paths = saved.changes.iter().map(|change| (directory.join(&*change.path), change));
    let mut paths = paths.filter(|(path, _)| !is_incidental(path));
    paths.find(|(path, change)| !is_known(path, change)).map(|(path, _)| path)
}

/// A delivery's links move the rest of a file's stamp, and another host may give other inodes.
fn is_alike(now: &Original, was: &Original) -> bool {
    now.kind == was.kind
        && (now.kind != Kind::File || (now.bytes, now.modified) == (was.bytes, was.modified))
}

fn is_as_left(now: &Original, left: &Entry, was: Option<&Original>) -> bool {
    let is_its_time = |grain: &_| now.modified == left.modified - left.modified.rem_euclid(*grain);
    let is_file_of =
        |bytes| now.kind == Kind::File && now.bytes == bytes && TIME_GRAINS.iter().any(is_its_time);
    match (&left.content, was) {
        (Content::File { bytes, .. }, _) => is_file_of(*bytes),
        (Content::Unchanged, Some(was)) => is_file_of(was.bytes),
        (Content::Directory, _) => now.kind == Kind::Directory,
        (Content::Link(target), _) => matches!(&now.kind, Kind::Link(now) if now == target),
        _ => false,
    }
}

/// The entries by which ranks would now find the folder to differ.
fn come_or_gone(folder: &Browsed) -> Vec<PathBuf> {
    let entries = folder.path.read_dir().into_iter().flatten().flatten();
    let served = entries.filter(|entry| matches!(original(&entry.path()), Ok(Some(_))));
    let now = BTreeSet::from_iter(served.map(|entry| RawPath::new(entry.file_name())));
    now.symmetric_difference(&folder.names).map(|name| folder.path.join(&**name)).collect()
}

/// Gridspan's and Python's own files come and go, and change no result.
fn is_incidental(path: &Path) -> bool {
    path.iter().any(|name| is_state(name) || name == BYTECODE_FOLDER)
}
