//! Puts a job's drafts in place, and makes its other changes. It can be run again after any
//! interruption, and it destroys nothing that the job did not see.

use std::{
    collections::HashSet,
    ffi::OsString,
    fs::{self, File, Permissions},
    io::{self, ErrorKind, Read, Seek},
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use gridspan_model::{
    codec,
    folder::{Change, ChangeSet, Content, Entry, Kind, Original},
};
use gridspan_storage::base::{Followed, original};

use super::Target;
use crate::Error;

/// A message names this many paths, and counts the rest.
const NAMED_PATHS: usize = 20;

/// Syncs that are under way together share one commit of the file system's journal.
const SYNCS_AT_ONCE: usize = 16;

/// A sentence for each path that is not as the job left it, or whose contents were moved aside.
#[derive(Default)]
pub struct Conflicts(Vec<String>);

/// What is at a path, compared with what the job found there.
#[derive(Clone, Copy, PartialEq)]
enum Found {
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

struct Commit<'a> {
    target: &'a Target,
    followed: Followed,
    id: &'a str,
    /// This is the folder that the job worked on, and not just one to fetch into.
    is_own: bool,
    /// The job's marker, which is there until its changes have been delivered once.
    marker: Option<&'a Path>,
    conflicts: Conflicts,
}

/// Without `changes`, the job saved none.
pub fn commit(
    target: Target,
    changes: Option<&ChangeSet>,
    id: &str,
    is_own: bool,
    marker: Option<&Path>,
) -> Result<Conflicts, Error> {
    let (followed, conflicts) = (Followed::load(&target.state), Conflicts::default());
    let mut commit = Commit { target: &target, followed, id, is_own, marker, conflicts };
    let all = changes.map_or(&[][..], |it| &it.changes);
    let outcome = finish_drafts(&target, all).and_then(|()| {
        let outcome = target.alone(|| commit.run(all, changes.is_some()));
        outcome.map_err(|error| Error::in_file(&target.root, error))?
    });
    outcome.inspect_err(|_| target.remove_drafts())?;
    target.finish(marker);
    Ok(commit.conflicts)
}

impl Commit<'_> {
    fn run(&mut self, changes: &[Change], are_saved: bool) -> Result<(), Error> {
        let (target, at) = (self.target, |path| move |error| Error::in_file(path, error));
        let (all, refused): (Vec<_>, Vec<_>) =
            changes.iter().enumerate().partition(|it| target.allows(&it.1.path));
        for (_, change) in refused.iter().filter(|it| !it.1.path.as_os_str().is_empty()) {
            self.note(&change.path, "was left alone, since a job may not write there");
        }
        // Before any change, since one name of a file changes the stamp under its others.
        let mut found = Vec::from_iter(all.iter().map(|(_, change)| self.compare(change)));
        self.find_foreign(&all, &mut found).map_err(at(&*target.root))?;
        let stays = |(_, change): &(_, &Change), found| {
            matches!(
                (change.now.as_ref().map(|it| &it.content), found),
                (Some(Content::File { .. }), Found::Followed)
                    | (Some(Content::Directory), Found::Expected)
            )
        };
        let staying = all.iter().zip(&found).filter(|(it, found)| stays(it, **found));
        let staying: HashSet<&Path> = staying.map(|((_, change), _)| &*change.path).collect();
        for path in self.followed.paths().iter().rev().filter(|it| !staying.contains(&***it)) {
            let was = changes.iter().find(|it| it.path == *path).and_then(|it| it.was.as_ref());
            self.unfollow(path, was, are_saved).map_err(|error| Error::in_file(path, error))?;
        }
        for (&(_, change), &found) in all.iter().zip(&found).rev().filter(|it| it.0.1.now.is_none())
        {
            self.remove(&change.path, found).map_err(at(&*change.path))?;
        }
        for (&(number, change), &found) in all.iter().zip(&found) {
            if let Some(entry) = &change.now {
                self.write(&change.path, entry, &target.draft(number), found)
                    .map_err(at(&*change.path))?;
            }
        }
        // Last, since a folder's mode may forbid writing in it, and writing changes its time.
        for (_, change) in all.iter().rev() {
            if let Some(entry @ Entry { content: Content::Directory | Content::Unchanged, .. }) =
                &change.now
            {
                self.adjust(&change.path, entry).map_err(at(&*change.path))?;
            }
        }
        let folders = HashSet::<&Path>::from_iter(all.iter().flat_map(|it| it.1.path.parent()));
        let mut folders = folders.into_iter().flat_map(|it| File::open(target.root.join(it)));
        folders
            .try_for_each(|it| it.sync_all())
            .map_err(|error| Error::in_file(&target.root, error))
    }

    /// Only the first attempt can tell others' changes from the job's own, so it records them.
    fn find_foreign(&self, all: &[(usize, &Change)], found: &mut [Found]) -> io::Result<()> {
        if !self.marker.is_some_and(Path::is_symlink) {
            return Ok(());
        }
        let record = self.target.state.join("foreign");
        let earlier = fs::read(&record).ok().and_then(|bytes| codec::decode(&bytes).ok());
        let is_foreign = |&place: &usize| {
            let Change { path, now, .. } = all[place].1;
            let is_gone = || self.target.root.join(&**path).symlink_metadata().is_err();
            found[place] == Found::Other || now.is_none() && is_gone()
        };
        let foreign: Vec<usize> =
            earlier.unwrap_or_else(|| (0..all.len()).filter(is_foreign).collect());
        fs::write(&record, codec::encode(&foreign))?;
        for place in foreign {
            found.get_mut(place).into_iter().for_each(|it| *it = Found::Foreign);
        }
        Ok(())
    }

    fn compare(&self, Change { path, was, now }: &Change) -> Found {
        let found = self.target.place(path).and_then(|it| original(&it.path)).ok().flatten();
        let is_same = |found: &Original| {
            was.as_ref().is_some_and(|was| match was.kind {
                Kind::File if self.is_own => was.stamp == found.stamp,
                Kind::File => (&found.kind, found.bytes) == (&was.kind, was.bytes),
                _ => was.kind == found.kind,
            })
        };
        // A folder that was made for a log's copy has changed with each copy that was put in it.
        let is_for_logs = found.as_ref().is_some_and(|it| it.kind == Kind::Directory)
            && self.followed.before(path) == Some(None);
        let is_followed = is_for_logs || self.followed.is_untouched(path, found.as_ref());
        let before = if is_followed { self.followed.original(path, None) } else { found.clone() };
        match before {
            // A fetch replaces files, as it does any output, but removes only copies of the originals.
            Some(it) if !self.is_own && now.is_some() && it.kind == Kind::File => Found::Expected,
            // Python makes its own again whenever they are missing, and any copy will do.
            Some(_) if path.iter().any(|part| part == "__pycache__") => Found::Expected,
            Some(before) if !is_same(&before) => Found::Other,
            _ if is_followed && found.is_some_and(|it| it.kind == Kind::File) => Found::Followed,
            _ => Found::Expected,
        }
    }

    /// Undoes the copying of a log that is not among the job's final files. If the job saved no
    /// changes, the copies of its new logs are all that is left of them, so those stay.
    fn unfollow(&mut self, path: &Path, was: Option<&Original>, are_saved: bool) -> io::Result<()> {
        let Ok(place) = self.target.place(path) else { return Ok(()) };
        let is_untouched =
            self.followed.is_untouched(path, original(&place.path).ok().flatten().as_ref());
        match self.followed.before(path).flatten() {
            Some((kept, _)) if is_untouched => fs::rename(kept, &place.path),
            // The copy took the place of somebody else's work, and has been replaced in turn.
            Some((kept, stamp)) if was.is_none_or(|was| was.stamp != stamp) && kept.exists() => {
                let aside = self.free_name(path, &place.path, "before");
                self.note(
                    path,
                    &format!("was changed meanwhile, and an earlier one is {}", aside.0.display()),
                );
                fs::rename(kept, aside.1)
            }
            None if are_saved && is_untouched && place.path.is_file() => {
                fs::remove_file(&place.path)
            }
            _ => {
                let _ = fs::remove_dir(&place.path);
                Ok(())
            }
        }
    }

    fn remove(&mut self, path: &Path, found: Found) -> io::Result<()> {
        let removal = self.target.place(path).and_then(|place| match found {
            Found::Other | Found::Foreign => {
                place.path.symlink_metadata().and(Err(ErrorKind::DirectoryNotEmpty.into()))
            }
            _ if place.path.symlink_metadata()?.is_dir() => fs::remove_dir(&place.path),
            _ => fs::remove_file(&place.path),
        });
        match removal.as_ref().map_err(io::Error::kind) {
            Err(ErrorKind::DirectoryNotEmpty) => {
                self.note(path, "was removed by the job, but is kept")
            }
            Err(ErrorKind::NotFound) if found == Found::Foreign => {
                self.note(path, "was removed by the job, and by somebody else meanwhile")
            }
            Err(ErrorKind::NotFound) => {}
            _ => return removal,
        }
        Ok(())
    }

    fn write(&mut self, path: &Path, entry: &Entry, draft: &Path, found: Found) -> io::Result<()> {
        if entry.content == Content::Unchanged {
            return Ok(());
        }
        let folders = path.ancestors().skip(1).take_while(|above| self.target.allows(above));
        for above in Vec::from_iter(folders).into_iter().rev() {
            let place = self.target.place(above)?;
            place.path.symlink_metadata().map(drop).or_else(|_| fs::create_dir(&place.path))?;
        }
        let place = self.target.place(path)?;
        let (place, there) = (&place.path, place.path.symlink_metadata().ok());
        let is_file = there.as_ref().is_some_and(|it| it.is_file());
        let is_same = match &entry.content {
            Content::Directory => there.as_ref().is_some_and(|it| it.is_dir()),
            Content::Link(to) => place.read_link().is_ok_and(|it| it == **to),
            _ => false,
        };
        match &entry.content {
            _ if is_same => {
                if found == Found::Foreign {
                    self.note(path, "was made by the job, and by somebody else meanwhile");
                }
                return Ok(());
            }
            Content::Patch { start, .. } => {
                let (name, aside) = self.free_name(path, place, "from");
                let name = name.display();
                self.note(
                    path,
                    &format!(
                        "changed meanwhile. What the job wrote from byte {start} on is in {name}"
                    ),
                );
                return rename(draft, &aside, entry);
            }
            Content::Link(to) => symlink(&**to, draft)?,
            Content::HardLink(first) => {
                let first = self.target.place(first)?;
                if there.as_ref().map(|it| it.ino()) == Some(first.path.symlink_metadata()?.ino()) {
                    return Ok(());
                }
                fs::hard_link(&first.path, draft)?
            }
            // A log is completed in place, so that `tail -f` sees its end. Any other file may be
            // whole already, from an earlier attempt.
            Content::File { bytes, .. }
                if is_file && matches!(found, Found::Followed | Found::Other) =>
            {
                let length = there.as_ref().map_or(0, |it| it.len());
                if (found == Found::Followed || length == *bytes)
                    && begins_with(draft, place, length)?
                {
                    return complete(place, draft, length, entry);
                }
            }
            _ => {}
        }
        if let Some(there) = there {
            let is_in_the_way = matches!(found, Found::Other | Found::Foreign)
                || there.is_dir() && fs::remove_dir(place).is_err();
            if is_in_the_way {
                self.move_aside(path, place)?;
            } else if entry.content == Content::Directory {
                fs::remove_file(place)?;
            }
        }
        match entry.content {
            Content::Directory => fs::create_dir(place),
            _ => rename(draft, place, entry),
        }
    }

    fn adjust(&mut self, path: &Path, entry: &Entry) -> io::Result<()> {
        let opened =
            self.target.place(path).and_then(|place| match place.path.symlink_metadata()? {
                found if found.is_file() || found.is_dir() => File::open(&place.path),
                _ => Err(ErrorKind::NotFound.into()),
            });
        match opened.and_then(|it| set_attributes(&it, entry)) {
            // Somebody else's folder, in which the user may write, keeps its own time.
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) =>
            {
                Ok(())
            }
            other => other,
        }
    }

    fn move_aside(&mut self, path: &Path, place: &Path) -> io::Result<()> {
        let (name, aside) = self.free_name(path, place, "before");
        self.note(path, &format!("is now the job's, and yours is {}", name.display()));
        fs::rename(place, aside)
    }

    /// An unused name such as `table.before-ID`, for a path and for the place that it leads to.
    fn free_name(&self, path: &Path, place: &Path, word: &str) -> (PathBuf, PathBuf) {
        let suffix = |n| format!(".{word}-{}{}", self.id, "~".repeat(n));
        let beside = |path: &Path, suffix: &str| {
            PathBuf::from(OsString::from_iter([path.as_os_str(), suffix.as_ref()]))
        };
        let suffix = (0..).map(suffix).find(|it| beside(place, it).symlink_metadata().is_err());
        let suffix = suffix.expect("some name is free");
        (beside(path, &suffix), beside(place, &suffix))
    }

    fn note(&mut self, path: &Path, what: &str) {
        self.conflicts.0.push(format!("{} {what}", path.display()));
    }
}

impl Conflicts {
    pub fn into_result(mut self) -> Result<(), Error> {
        if let Some(more @ 1..) = self.0.len().checked_sub(NAMED_PATHS) {
            self.0.splice(NAMED_PATHS.., [format!("and {more} more")]);
        }
        let why = format!(
            "some of the job's changes meet files that have changed meanwhile, or that it may not \
             touch. Compare them:\n  {}",
            self.0.join("\n  ")
        );
        self.0.is_empty().then_some(()).ok_or(Error::incomplete(why))
    }
}

/// Gives the drafts their modes and times, and makes them durable.
fn finish_drafts(target: &Target, changes: &[Change]) -> Result<(), Error> {
    let all = Vec::from_iter(changes.iter().enumerate());
    let finish = |&(number, change): &(usize, &Change)| match &change.now {
        Some(entry @ Entry { content: Content::File { .. } | Content::Patch { .. }, .. }) => {
            File::open(target.draft(number))
                .and_then(|it| set_attributes(&it, entry).and_then(|()| it.sync_all()))
                .map_err(|error| Error::in_file(&change.path, error))
        }
        _ => Ok(()),
    };
    std::thread::scope(|scope| {
        let shares = all.chunks(all.len().div_ceil(SYNCS_AT_ONCE).max(1));
        let threads =
            Vec::from_iter(shares.map(|it| scope.spawn(|| it.iter().try_for_each(finish))));
        threads.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
    })
}

/// Drops a file's setuid and setgid bits, with which a job could gain the user's identity.
fn set_attributes(file: &File, entry: &Entry) -> io::Result<()> {
    let allowed = if file.metadata()?.is_dir() { 0o3777 } else { 0o777 };
    file.set_modified(UNIX_EPOCH + Duration::from_nanos(entry.modified.max(0) as u64))?;
    file.set_permissions(Permissions::from_mode(entry.mode & allowed))
}

fn begins_with(long: &Path, short: &Path, length: u64) -> io::Result<bool> {
    let hash = |path| {
        let start = File::open(path).map(|it| it.take(length));
        start.and_then(|it| Ok(blake3::Hasher::new().update_reader(it)?.finalize())).ok()
    };
    Ok(hash(long).is_some_and(|it| Some(it) == hash(short)))
}

/// Appends the rest of the draft.
fn complete(place: &Path, draft: &Path, length: u64, entry: &Entry) -> io::Result<()> {
    if draft.metadata()?.len() > length {
        let mut rest = File::open(draft)?;
        rest.seek(io::SeekFrom::Start(length))?;
        io::copy(&mut rest, &mut File::options().append(true).open(place)?)?;
    }
    let file = File::open(place)?;
    set_attributes(&file, entry).and_then(|()| file.sync_all())
}

/// Copies instead, where another file system is mounted inside the folder.
fn rename(draft: &Path, place: &Path, entry: &Entry) -> io::Result<()> {
    match (fs::rename(draft, place), &entry.content) {
        (Err(error), Content::File { .. } | Content::Patch { .. })
            if error.kind() == ErrorKind::CrossesDevices =>
        {
            let mut copy = tempfile::NamedTempFile::new_in(place.parent().unwrap_or(place))?;
            io::copy(&mut File::open(draft)?, &mut copy)?;
            set_attributes(copy.as_file(), entry).and_then(|()| copy.as_file().sync_all())?;
            Ok(copy.persist(place).map(drop)?)
        }
        (Err(error), Content::Link(to)) if error.kind() == ErrorKind::CrossesDevices => {
            let _ = fs::remove_file(place);
            symlink(&**to, place)
        }
        (outcome, _) => outcome,
    }
}

#[cfg(test)]
mod tests;
