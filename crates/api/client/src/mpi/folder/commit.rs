//! Puts a job's drafts in place, and makes its other changes. It can be run again after any
//! interruption.
//!
//! One rule holds at every instant. Bytes of the user's go only if, once moved aside, they are
//! verified to be what the job replaced or removed, and only once their successor is durable.
//! Whatever else is displaced is kept and named. So there are three stages:
//!
//! 1. [`prepare`] does all that can be refused or can fill a disk, and changes none of the user's files.
//! 2. [`apply`] only renames. What it displaces goes to a [shelf](super::shelf).
//! 3. [`settle`] makes that durable, and then verifies each displaced file, and drops or names it.

mod apply;
mod compare;
mod journal;
mod prepare;
mod settle;

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ffi::OsStr,
    fs, io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    rc::Rc,
};

use gridspan_model::folder::{Change, ChangeSet, RawPath};
use gridspan_storage::base::Followed;

use self::journal::{Journal, Record};
pub use self::prepare::{OPEN, may_be_linked};
use super::{
    Target,
    files::{Heritage, Identity, Writers, rename_to_new},
    inherit::Admission,
    shelf::Shelf,
    target::{id_in_names, step},
};
use crate::Error;

/// A message names this many paths, and counts the rest.
const NAMED_PATHS: usize = 20;

/// The longest name that Linux's file systems take.
const MAX_NAME_BYTES: usize = 255;

/// A file in the state folder, from when replaced folders begin to lose their groups and lists.
const RENEWING: &str = "renewing";

/// A sentence for each path that is not as the job left it, or whose contents were moved aside.
#[derive(Default)]
pub struct Conflicts(Vec<String>);

/// A change, with its place in the change set.
type Numbered<'a> = (usize, &'a Change);

struct Commit<'a> {
    target: &'a Target,
    id: &'a str,
    /// This is the folder that the job worked on, and not just one to fetch into.
    is_own: bool,
    /// The job's marker is there, so its changes have never been delivered whole.
    is_first: bool,
    followed: Followed,
    journal: Journal,
    writers: Writers,
    /// The shelf for each folder in which something changes.
    shelves: HashMap<PathBuf, Rc<Shelf>>,
    /// The same, by the folders that they are in.
    open_shelves: HashMap<PathBuf, Rc<Shelf>>,
    /// The changes for which this attempt has made a folder.
    made: HashSet<usize>,
    /// The paths of files whose stamps the delivery itself changes, by linking or unlinking them.
    relinked: HashSet<PathBuf>,
    /// The changes whose drafts are the user's own files under a new name.
    moved: HashSet<usize>,
    /// The files that the job has written to, and that the user may not write. They stay.
    protected: HashSet<PathBuf>,
    /// Of the folders that the job has moved, by the numbers of their changes.
    heritage: HashMap<usize, Heritage>,
    /// What the folders at and below moved or replaced ones are to get, by their paths.
    admissions: Vec<(PathBuf, Admission)>,
    /// Where each of the job's files has been put.
    placed: HashMap<PathBuf, PathBuf>,
    /// What was at each written path just afterwards.
    written: HashMap<Identity, PathBuf>,
    /// The files that have a name in the folder as the job left it, and another name too.
    surviving: HashSet<Identity>,
}

/// Brings the drafts of the changes that have these numbers. Blocks.
pub type Download<'a> = Box<dyn FnOnce(BTreeSet<usize>) -> Result<(), Error> + 'a>;

/// Without `changes`, the job saved none. A file that is one of the user's under a new name may
/// have no draft yet: `download` is asked for it if no link can be made.
pub fn commit(
    target: &Target,
    (changes, download): (Option<&ChangeSet>, Download),
    id: &str,
    is_own: bool,
    marker: Option<&Path>,
) -> Result<Conflicts, Error> {
    let all = changes.map_or(&[][..], |it| &it.changes);
    let run = || {
        let is_first = marker.is_some_and(Path::is_symlink);
        let mut commit = Commit::new(target, id, is_own, is_first)?;
        let outcome = commit.run(all, changes.is_some(), download);
        commit.conclude(outcome)
    };
    let outcome = prepare::sync_drafts(target, &Vec::from_iter(all.iter().enumerate()))
        .and_then(|()| target.alone(run).map_err(at(&target.root))?);
    let conflicts = outcome.inspect_err(|_| target.remove_drafts())?;
    // A next attempt would need the journal. Without the marker, `wait` only clears up.
    step();
    let _ = marker.map(fs::remove_file);
    step();
    remove_state(target);
    Ok(conflicts)
}

/// Removes a state folder for which no delivery is to come. The copies of logs stay as they are,
/// and whatever it holds of the user's is put back and named.
pub fn abandon(target: &Target, id: &str) -> Result<Conflicts, Error> {
    let run = || {
        let mut commit = Commit::new(target, id, false, false)?;
        let outcome = commit.settle(&[], false).map_err(at(&target.root));
        commit.conclude(outcome)
    };
    let conflicts = target.alone(run).map_err(at(&target.root))??;
    remove_state(target);
    Ok(conflicts)
}

/// The lock goes last, so that no other command begins in a state folder that is half gone.
fn remove_state(target: &Target) {
    let found = fs::read_dir(&target.state).into_iter().flatten().flatten();
    for entry in found.filter(|it| it.file_name() != "lock" && it.path() != target.shelf()) {
        let _ = fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()));
    }
    let _ = fs::remove_file(target.state.join("lock"));
    let _ = fs::remove_dir(&target.state);
}

fn at(path: &Path) -> impl Fn(io::Error) -> Error {
    move |error| Error::in_file(path, error)
}

impl<'a> Commit<'a> {
    fn new(target: &'a Target, id: &'a str, is_own: bool, is_first: bool) -> Result<Self, Error> {
        Ok(Self {
            target,
            id,
            is_own,
            is_first,
            followed: Followed::load(&target.state),
            journal: Journal::load(&target.state).map_err(at(&target.state))?,
            writers: Writers::default(),
            shelves: HashMap::new(),
            open_shelves: HashMap::new(),
            made: HashSet::new(),
            relinked: HashSet::new(),
            moved: HashSet::new(),
            protected: HashSet::new(),
            heritage: HashMap::new(),
            admissions: Vec::new(),
            placed: HashMap::new(),
            written: HashMap::new(),
            surviving: HashSet::new(),
        })
    }

    fn run(
        &mut self,
        changes: &[Change],
        are_saved: bool,
        download: Download,
    ) -> Result<(), Error> {
        let target = self.target;
        let all = changes.iter().enumerate().filter(|it| !it.1.path.as_os_str().is_empty());
        let all = all.filter(|it| !prepare::is_needless_cache(target, &it.1.path));
        let (allowed, refused): (Vec<_>, Vec<_>) = all.partition(|it| target.allows(&it.1.path));
        self.prepare(&allowed, download)?;
        for &(number, change) in &refused {
            self.divert(number, change).map_err(at(&change.path))?;
        }
        self.apply(&allowed, are_saved)?;
        self.settle(&allowed, true).map_err(at(&target.root))?;
        self.renew_folders().map_err(at(&target.root))?;
        self.finish_folders(&allowed).map_err(at(&target.root))
    }

    /// Also after an error, folders get their modes back, and drafts take no more room.
    fn conclude(&mut self, outcome: Result<(), Error>) -> Result<Conflicts, Error> {
        let mut holding = Vec::new();
        for folder in &self.journal.shelves {
            let Ok(shelf) = Shelf::of(self.target, folder) else { continue };
            shelf.clear();
            // NFS keeps a removed file under a name of its own for as long as it is open.
            if shelf.held().is_ok_and(|it| !it.is_empty()) {
                holding.extend(shelf.path.canonicalize().map(|it| it.display().to_string()));
            }
        }
        let closed = self.finish_folders(&[]).map_err(at(&self.target.root));
        let holding = Some(holding.join(" and ")).filter(|it| !it.is_empty());
        outcome.and(closed).map_err(|error| match &holding {
            Some(holding) => {
                Error::incomplete(format!("{error}. Your earlier files wait in {holding}"))
            }
            None => error,
        })?;
        let notes = self.journal.notes.iter();
        let notes =
            notes.flat_map(|(path, all)| all.iter().map(|it| format!("{} {it}", path.display())));
        let others = holding.map(|it| format!("{it} holds files that another job has displaced"));
        Ok(Conflicts(notes.chain(others).collect()))
    }

    /// Gives `file` an unused name such as `table.before-ID`, beside `path`. `what` is told the name.
    fn put_beside(
        &mut self,
        file: &Path,
        (path, word): (&Path, &str),
        what: impl Fn(&Path) -> (PathBuf, String),
    ) -> io::Result<PathBuf> {
        let name = path.file_name().unwrap_or_default().as_bytes();
        let folder = self.target.folder(path.parent().unwrap_or(path))?;
        for number in 0.. {
            let suffix = format!(".{word}-{}{}", id_in_names(self.id), "~".repeat(number));
            let kept = name.len().min(MAX_NAME_BYTES.saturating_sub(suffix.len()));
            let name = [&name[..kept], suffix.as_bytes()].concat();
            let name = OsStr::from_bytes(&name);
            match folder.path.join(name).symlink_metadata() {
                Ok(_) => continue,
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
            let beside = path.with_file_name(name);
            let (about, what) = what(&beside);
            self.note(&about, &what)?;
            step();
            match rename_to_new(file, &folder.path.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                outcome => return outcome.map(|()| beside),
            }
        }
        unreachable!("names become too long at last")
    }

    /// Keeps `file`, which was at `path`, beside what the job has put there.
    fn keep_beside(&mut self, file: &Path, path: &Path, why: &str) -> io::Result<()> {
        let what = |name: &Path| (path.into(), format!("{why}, and yours is {}", name.display()));
        self.put_beside(file, (path, "before"), what).map(drop)
    }

    /// An interruption does not lose a conflict: the next attempt reports it too.
    fn note(&mut self, path: &Path, what: &str) -> io::Result<()> {
        let path = RawPath::new(path);
        if self.journal.notes.get(&path).is_some_and(|it| it.contains(what)) {
            return Ok(());
        }
        self.journal.add(Record::Noted(path, what.into()))
    }
}

impl Conflicts {
    pub fn into_lines(mut self) -> Vec<String> {
        if let Some(more @ 1..) = self.0.len().checked_sub(NAMED_PATHS) {
            self.0.splice(NAMED_PATHS.., [format!("and {more} more")]);
        }
        self.0
    }

    pub fn extend(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub fn into_result(self) -> Result<(), Error> {
        let lines = self.into_lines();
        let why = format!(
            "some of the job's changes meet files that are not as the job found them, or that it \
             may not touch. Compare them:\n  {}",
            lines.join("\n  ")
        );
        lines.is_empty().then_some(()).ok_or(Error::incomplete(why))
    }
}

#[cfg(test)]
pub(super) mod tests;
