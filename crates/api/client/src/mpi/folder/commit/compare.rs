//! Tells what the job found in the folder from what somebody else has put there.

use std::{
    collections::HashSet,
    fs, io,
    path::{Path, PathBuf},
};

use gridspan_model::{
    codec,
    folder::{Change, Kind, Origin, Original},
};
use gridspan_storage::base::{digest_of_file, original};

use super::{
    super::shelf::Fingerprint,
    Commit, Numbered,
    journal::{FirstLook, Record},
};

/// What is at a path, compared with what the job found there.
#[derive(Clone, Copy, PartialEq)]
pub enum Found {
    /// What the job found, or nothing.
    Expected,
    /// The copy of a file that was followed while the job ran.
    Followed,
    /// Something else, which an earlier delivery of this job may have put there.
    Other,
    /// What the user or another job has done meanwhile. It is a conflict even if the job did the
    /// same: both may have taken one lock, or added one row.
    Foreign,
}

/// What was at a path a moment ago.
pub struct Look {
    pub there: Option<Original>,
    pub found: Found,
}

impl Look {
    /// What may go, if it is still the same once it has been moved aside.
    pub fn dispensable(&self) -> Option<Fingerprint> {
        let is_known = matches!(self.found, Found::Expected | Found::Followed);
        self.there.as_ref().filter(|_| is_known).map(Fingerprint::of)
    }
}

impl Commit<'_> {
    /// Records what differs before anything is changed, unless an earlier attempt has.
    pub(super) fn take_first_look(&mut self, all: &[Numbered]) -> io::Result<()> {
        if self.journal.first_look.is_none() {
            let paths = all.iter().map(|it| it.1.path.clone()).collect();
            let mut first = FirstLook { paths, ..FirstLook::default() };
            // An attempt by an earlier release left this list of places in `all` instead.
            let earlier = fs::read(self.target.state.join("foreign")).ok();
            let earlier: Option<Vec<usize>> = earlier.and_then(|it| codec::decode(&it).ok());
            for (place, &(number, change)) in all.iter().enumerate() {
                if earlier.as_ref().is_none_or(|it| it.contains(&place)) {
                    let Look { there, found } = self.look(number, change);
                    first.differing.extend((found == Found::Other).then_some(number));
                    first.gone.extend((change.now.is_none() && there.is_none()).then_some(number));
                }
                let has_origin = change.origin.as_ref().is_some_and(|it| self.has_origin(it));
                first.with_origin.extend(has_origin.then_some(number));
            }
            self.journal.add(Record::Looked(first))?;
        }
        let with_origin = all.iter().filter(|it| self.first_look().with_origin.contains(&it.0));
        let origins = with_origin.flat_map(|it| &it.1.origin).filter(|it| it.is_intact);
        let linked = all.iter().filter(|it| it.1.was.as_ref().is_some_and(|was| was.is_linked));
        let paths = origins.map(|it| it.path.clone()).chain(linked.map(|it| it.1.path.clone()));
        let paths = paths.chain(self.followed.paths()).map(|it| PathBuf::from(&*it));
        self.relinked = HashSet::from_iter(paths);
        Ok(())
    }

    pub(super) fn first_look(&self) -> &FirstLook {
        self.journal.first_look.as_ref().expect("it comes before any change")
    }

    pub(super) fn there(&self, path: &Path) -> Option<Original> {
        self.target.place(path).and_then(|it| original(&it.path)).ok().flatten()
    }

    pub(super) fn look(&self, number: usize, change: &Change) -> Look {
        let (path, there) = (&change.path, self.there(&change.path));
        let first = self.journal.first_look.as_ref();
        let differed = first.is_some_and(|it| it.differing.contains(&number));
        let was_gone = first.is_some_and(|it| it.gone.contains(&number));
        let is_copy = self.is_followed_copy(path, there.as_ref());
        let found = match &there {
            // Once it has been reported, the job's own file may be there.
            _ if self.is_first
                && (differed || was_gone)
                && !self.journal.notes.contains_key(path) =>
            {
                Found::Foreign
            }
            None => Found::Expected,
            Some(_) if self.protected.contains(&**path) => Found::Other,
            // Python makes its own again whenever they are missing, and any copy will do.
            Some(_) if path.iter().any(|part| part == "__pycache__") => Found::Expected,
            // The file whose place it took is on its own shelf, and is verified there.
            Some(it) if is_copy && it.kind == Kind::File => Found::Followed,
            Some(_) if is_copy => Found::Expected,
            Some(it) if self.is_what_was(change, it, differed) => Found::Expected,
            Some(_) => Found::Other,
        };
        Look { there, found }
    }

    pub(super) fn is_followed_copy(&self, path: &Path, there: Option<&Original>) -> bool {
        // A folder that was made for a log's copy has changed with each copy that was put in it.
        let is_for_logs = there.is_some_and(|it| it.kind == Kind::Directory)
            && self.followed.before(path) == Some(None);
        is_for_logs || self.followed.is_untouched(path, there)
    }

    fn is_what_was(&self, change: &Change, there: &Original, differed: bool) -> bool {
        let Some(was) = change.was.as_ref().filter(|was| was.kind == there.kind) else {
            return false;
        };
        let is_relinked = || {
            !differed
                && self.relinked.contains(&*change.path)
                && Fingerprint::of(was) == Fingerprint::of(there)
        };
        let is_copy = || {
            let digest = || self.target.place(&change.path).and_then(|it| digest_of_file(&it.path));
            !self.is_own
                && was.bytes == there.bytes
                && change.digest.is_some_and(|it| digest().ok() == Some(it))
        };
        was.kind != Kind::File || was.stamp == there.stamp || is_relinked() || is_copy()
    }

    fn has_origin(&self, Origin { path, original, .. }: &Origin) -> bool {
        let found = self.followed.original(path, self.there(path));
        found.is_some_and(|it| {
            it.kind == original.kind && (it.kind != Kind::File || it.stamp == original.stamp)
        })
    }
}
