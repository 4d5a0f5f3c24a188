//! Gives the job's files their names, and takes away those that it removed. What is displaced goes to a
//! shelf. Only another account's file is written over, once it has been verified.

use std::{
    collections::{HashMap, HashSet},
    ffi::OsStr,
    fs::{self, File},
    io::{self, ErrorKind, Seek},
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, symlink},
    },
    path::Path,
};

use gridspan_model::folder::{Change, Content, Entry, Kind};
use gridspan_storage::exports;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

use super::{
    super::{
        files::{
            Identity, Pinned, begins_with, copy_ranges, copy_with_holes, data_of, identity,
            identity_at, sync_and_evict,
        },
        inherit::{Admission, pass_group_on},
        shelf::Fingerprint,
        target::make_private_folder,
    },
    Commit, Numbered, at,
    compare::{Found, Look},
    prepare::{content, is_origin},
};
use crate::Error;

pub const KEPT: &str = "was removed by the job, but is kept";

impl Commit<'_> {
    pub(super) fn apply(&mut self, all: &[Numbered], are_saved: bool) -> Result<(), Error> {
        let changes = HashMap::<&Path, _>::from_iter(all.iter().map(|it| (&*it.1.path, it.1)));
        for path in self.followed.paths().iter().rev() {
            if !changes.get(&**path).is_some_and(|it| displaces(it)) {
                self.unfollow(path, are_saved).map_err(at(path))?;
            }
        }
        // A file that has moved gets its new name before it loses the old one, where that can be.
        let in_the_way = self.in_the_way(all);
        let (early, late): (Vec<&Numbered>, Vec<_>) = (all.iter().rev())
            .filter(|it| it.1.now.is_none())
            .partition(|it| it.1.path.ancestors().any(|above| in_the_way.contains(above)));
        for &(number, change) in early {
            self.remove(number, change).map_err(at(&change.path))?;
        }
        for &(number, change) in all {
            if let Some(entry) = change.now.as_ref().filter(|it| it.content != Content::Unchanged) {
                self.write(number, change, entry).map_err(at(&change.path))?;
                let written = self.identity(&change.path);
                self.written.extend(written.map(|it| (it, change.path.to_path_buf())));
            }
        }
        for &(number, change) in late {
            self.remove(number, change).map_err(at(&change.path))?;
        }
        // Last, since it changes these files under their old names too.
        for &(number, change) in all {
            self.adjust_file(number, change).map_err(at(&change.path))?;
        }
        Ok(())
    }

    /// The paths at and below which removals must come first. A folder that is to become something
    /// else must be emptied. And where a file system ignores case, a removed name may be another
    /// spelling of a written one, so that its removal would take the job's file. That may be so if
    /// both lead to one file now, or if the removed name leads to none.
    fn in_the_way<'a>(&self, all: &[Numbered<'a>]) -> HashSet<&'a Path> {
        let written = all.iter().filter(|it| it.1.now.is_some() && displaces(it.1));
        let taken =
            HashSet::<Identity>::from_iter(written.flat_map(|it| self.identity(&it.1.path)));
        let is_in_the_way = |change: &&Change| match content(change) {
            None => self.identity(&change.path).is_none_or(|it| taken.contains(&it)),
            Some(Content::Directory | Content::Unchanged) => false,
            Some(_) => true,
        };
        all.iter().map(|it| it.1).filter(is_in_the_way).map(|it| &*it.path).collect()
    }

    pub(super) fn identity(&self, path: &Path) -> Option<Identity> {
        identity_at(&self.target.place(path).ok()?.path)
    }

    /// A job may not write at some names. It may have moved a file of the user's there, so that
    /// file goes to the top of the folder, under a harmless name.
    pub(super) fn divert(&mut self, number: usize, change: &Change) -> io::Result<()> {
        let (path, why) = (&*change.path, "was left alone, since a job may not write there");
        let Some(entry @ Entry { content: Content::File { .. } | Content::Patch { .. }, .. }) =
            &change.now
        else {
            return self.note(path, why);
        };
        let draft = self.target.draft(number);
        Pinned::open(&draft)?.set_attributes(&Entry { mode: 0o600, ..entry.clone() })?;
        let flat = path.as_os_str().as_bytes().iter().map(|&it| if it == b'/' { b'_' } else { it });
        let flat = Vec::from_iter([b'_'].into_iter().chain(flat));
        let what =
            |name: &Path| (path.into(), format!("{why}. The job's file is {}", name.display()));
        let name = self.put_beside(&draft, (OsStr::from_bytes(&flat).as_ref(), "from"), what)?;
        self.placed.insert(path.into(), name);
        Ok(())
    }

    /// Undoes the copying of a log that is not among the job's final files. If the job saved no
    /// changes, the copies of its new logs are all that is left of them, so those stay.
    fn unfollow(&mut self, path: &Path, are_saved: bool) -> io::Result<()> {
        let Ok(place) = self.target.place(path) else { return Ok(()) };
        let (there, shelf) = (self.there(path), self.shelf(path));
        if !self.is_followed_copy(path, there.as_ref()) {
            return Ok(());
        }
        let copy = there.as_ref().map(Fingerprint::of);
        match (self.followed.before(path).flatten(), there.map(|it| it.kind)) {
            (Some((kept, _)), _) if identity_at(&kept) != identity_at(&place.path) => {
                let draft = shelf.draft("kept");
                fs::hard_link(kept, &draft)?;
                shelf.install(&draft, (path, &place.path), copy)
            }
            (None, Some(Kind::File)) if are_saved => shelf.hold(path, &place.path, copy).map(drop),
            (None, Some(Kind::Directory)) => fs::remove_dir(&place.path).or(Ok(())),
            _ => Ok(()),
        }
    }

    fn remove(&mut self, number: usize, change: &Change) -> io::Result<()> {
        let (path, look) = (&*change.path, self.look(number, change));
        let removal = self.target.place(path).and_then(|place| {
            match (place.path.symlink_metadata()?.is_dir(), look.dispensable()) {
                (_, None) => Err(ErrorKind::DirectoryNotEmpty.into()),
                (true, _) => fs::remove_dir(&place.path),
                (false, expected) => self.shelf(path).hold(path, &place.path, expected).map(drop),
            }
        });
        match removal.as_ref().map_err(io::Error::kind) {
            Err(ErrorKind::DirectoryNotEmpty | ErrorKind::NotADirectory) => self.note(path, KEPT),
            Err(ErrorKind::NotFound) if look.found == Found::Foreign => {
                self.note(path, "was removed by the job, and by somebody else meanwhile")
            }
            Err(ErrorKind::NotFound) => Ok(()),
            _ => removal,
        }
    }

    fn write(&mut self, number: usize, change: &Change, entry: &Entry) -> io::Result<()> {
        let path = &*change.path;
        self.make_folders_above(path)?;
        let (place, shelf) = (self.target.place(path)?, self.shelf(path));
        let (draft, look) = (shelf.draft(number), self.look(number, change));
        let kind = look.there.as_ref().map(|it| &it.kind);
        let is_same = match &entry.content {
            Content::Directory => kind == Some(&Kind::Directory),
            Content::Link(to) => kind == Some(&Kind::Link(to.clone())),
            _ => false,
        };
        match &entry.content {
            _ if is_same && look.found == Found::Foreign => {
                return self.note(path, "was made by the job, and by somebody else meanwhile");
            }
            // It may have been made for the copy of a log, which knew nothing of its origin.
            Content::Directory if is_same && self.followed.before(path) == Some(None) => {
                self.pass_heritage(number, entry, &place.path);
                return Ok(());
            }
            _ if is_same => return Ok(()),
            Content::Directory => {
                if place.path.symlink_metadata().is_ok() {
                    shelf.hold(path, &place.path, look.dispensable())?;
                }
                // It gets its own mode when all that is in it has.
                make_private_folder(&place.path)?;
                self.made.insert(number);
                self.pass_heritage(number, entry, &place.path);
                return Ok(());
            }
            Content::Patch { start, .. } => {
                let what =
                    format!("changed meanwhile. What the job wrote from byte {start} on is in");
                let what = |name: &Path| (path.into(), format!("{what} {}", name.display()));
                return self.put_beside(&draft, (path, "from"), what).map(drop);
            }
            Content::File { .. } if self.protected.contains(path) => {
                if !self.moved.contains(&number) {
                    Pinned::open(&draft)?.set_attributes(entry)?;
                }
                let what = "was left alone, since you may not write to it. The job's file is";
                let what = |name: &Path| (path.into(), format!("{what} {}", name.display()));
                let beside = self.put_beside(&draft, (path, "from"), what)?;
                self.placed.insert(path.into(), beside);
                return Ok(());
            }
            Content::Link(to) => symlink(&**to, &draft)?,
            Content::HardLink(first) => {
                if !self.link(first, &draft, entry)? {
                    let what = format!(
                        "is left out: it is a link to {}, which the result lacks",
                        first.display()
                    );
                    return self.note(path, &what);
                }
            }
            Content::File { .. } | Content::Unchanged => {}
        }
        self.placed.insert(path.into(), path.into());
        // The copy of a log was made in whatever folder had the path then.
        let is_misplaced = (self.target.is_in_moved(path) || self.target.is_in_replaced(path))
            && self.followed.before(path).is_some();
        let admission = is_misplaced.then(|| Admission::of(&draft)).flatten();
        if identity_at(&draft) == identity_at(&place.path) {
            return fs::remove_file(draft);
        } else if self.complete(number, change, entry, &look)?
            || self.rewrite(number, change, entry, &look)?
        {
            admission.inspect(|it| it.impose_on(&place.path));
            return Ok(());
        }
        if matches!(entry.content, Content::File { .. }) && !self.moved.contains(&number) {
            Pinned::open(&draft)?.set_attributes(entry)?;
        }
        if kind == Some(&Kind::Directory)
            && (look.dispensable().is_none() || fs::remove_dir(&place.path).is_err())
        {
            self.keep_beside(&place.path, path, "is now the job's")?;
        }
        shelf.install(&draft, (path, &place.path), look.dispensable())
    }

    fn pass_heritage(&self, number: usize, entry: &Entry, folder: &Path) {
        self.heritage.get(&number).inspect(|it| it.pass_to(folder));
        if entry.mode & libc::S_ISGID != 0 {
            let _ = pass_group_on(folder);
        }
    }

    fn make_folders_above(&self, path: &Path) -> io::Result<()> {
        if self.target.place(path).is_err() {
            for above in self.target.folders_above(path).into_iter().skip(1) {
                let place = self.target.place(above)?;
                place.path.symlink_metadata().map(drop).or_else(|_| fs::create_dir(&place.path))?;
            }
        }
        Ok(())
    }

    /// Makes `draft` another name of the job's file `first`, or a copy where no link can be made.
    /// An earlier release's result may not hold that file, which only the job's own folder then has.
    fn link(&self, first: &Path, draft: &Path, entry: &Entry) -> io::Result<bool> {
        let first = match self.placed.get(first) {
            Some(placed) => self.target.place(placed)?,
            None if self.is_own => self.target.place(first)?,
            None => return Ok(false),
        };
        if fs::hard_link(&first.path, draft).is_err() {
            copy_with_holes(&first.path, draft)?;
            let copy = File::open(draft)?;
            Pinned::open(draft)?.set_attributes(entry).and_then(|()| copy.sync_all())?;
        }
        Ok(true)
    }

    /// Appends the rest of the draft to the file that is there, if that is its beginning and should
    /// keep its inode: `tail -f` then sees the end of a log, and a process that has the file open
    /// goes on writing to it. Any other file may be whole already, from an earlier attempt.
    fn complete(
        &mut self,
        number: usize,
        change: &Change,
        entry: &Entry,
        look: &Look,
    ) -> io::Result<bool> {
        let (Content::File { bytes, .. }, Some(there)) = (&entry.content, &look.there) else {
            return Ok(false);
        };
        let (path, draft) = (&*change.path, self.shelf(&change.path).draft(number));
        let Ok(mut file) = Pinned::open(&self.target.place(path)?.path) else { return Ok(false) };
        let may_grow = file.found.nlink() == 1 && !self.moved.contains(&number);
        let stays = match look.found {
            Found::Followed => may_grow,
            Found::Expected => {
                may_grow
                    && (change.origin.as_ref().is_some_and(|it| it.path == change.path)
                        || self.may_be_written_in_copy(change))
                    && self.writers.may_have(&self.target.place(path)?.path)
            }
            Found::Other => {
                there.bytes == *bytes
                    || may_grow
                        && self.followed.before(path).is_some()
                        && !self.first_look().differing.contains(&number)
            }
            Found::Foreign => false,
        };
        let is_as_seen = file.found.is_file() && exports::stamp(&file.found) == there.stamp;
        if !stays
            || !is_as_seen
            || there.bytes > *bytes
            // Only the draft is known to be durable, and the user's original is about to go.
            || File::open(&file.path).and_then(|kept| sync_and_evict(&kept)).is_err()
            || !begins_with(&draft, &file.path, there.bytes)
        {
            return Ok(false);
        }
        let synced = File::open(&file.path)?;
        if there.bytes < *bytes {
            let Ok(mut end) = File::options().append(true).open(&file.path) else {
                return Ok(false);
            };
            let mut rest = File::open(&draft)?;
            rest.seek(io::SeekFrom::Start(there.bytes))?;
            io::copy(&mut rest, &mut end)?;
        }
        if synced.metadata()?.len() != *bytes {
            self.note(path, "has the job's bytes, and others that were added meanwhile")?;
        }
        // A file that the user had already keeps its own mode.
        if look.found != Found::Other || !self.first_look().differing.contains(&number) {
            file.found = synced.metadata()?;
            file.set_attributes(entry).or_else(unless_another_owns_it)?;
        }
        synced.sync_all().map(|()| true)
    }

    /// A rank's copy returns a file that it has written to as it does one that it has replaced.
    pub(super) fn may_be_written_in_copy(&self, change: &Change) -> bool {
        self.target.was_copied
            && change.origin.is_none()
            && !self.target.is_in_replaced(&change.path)
    }

    /// Writes the draft over another account's file that the job has written to. That account may
    /// have it open unseen, and its later rows would be in no file if this one were replaced.
    fn rewrite(
        &self,
        number: usize,
        change: &Change,
        entry: &Entry,
        look: &Look,
    ) -> io::Result<bool> {
        let (path, draft) = (&*change.path, self.shelf(&change.path).draft(number));
        let place = self.target.place(path)?;
        let (Content::File { bytes, .. }, Some(there), Ok(mut file)) =
            (&entry.content, &look.there, Pinned::open(&place.path))
        else {
            return Ok(false);
        };
        let is_due = look.found == Found::Expected
            && (change.origin.as_ref().is_some_and(|it| it.path == change.path && !it.is_intact)
                || self.may_be_written_in_copy(change))
            && file.found.nlink() == 1
            && self.writers.may_have(&place.path)
            && !self.writers.have(&place.path);
        let open = || File::options().write(true).open(&file.path).ok();
        let Some(over) = is_due.then(open).flatten() else { return Ok(false) };
        if exports::stamp(&over.metadata()?) != there.stamp {
            return Ok(false);
        }
        let draft = File::open(draft)?;
        let (new, mut old) = (data_of(&draft)?, data_of(&over)?);
        // A full disk must not leave it half new.
        for range in &new {
            let flags = FallocateFlags::KEEP_SIZE;
            if let Err(error @ (Errno::NOSPC | Errno::DQUOT)) =
                fallocate(&over, flags, range.start, range.end - range.start)
            {
                return Err(error.into());
            }
        }
        // What is a hole in both stays one.
        old.retain(|old| {
            let last = new[..new.partition_point(|new| new.start <= old.start)].last();
            last.is_none_or(|new| new.end < old.end)
        });
        copy_ranges(&draft, &over, &[old, new].concat())?;
        over.set_len(*bytes)?;
        file.found = over.metadata()?;
        file.set_attributes(entry).or_else(unless_another_owns_it)?;
        over.sync_all().map(|()| true)
    }

    /// Sets the mode and the time of one of the user's own files, which may have moved.
    fn adjust_file(&mut self, number: usize, change: &Change) -> io::Result<()> {
        let Some(entry) = &change.now else { return Ok(()) };
        let Ok(place) = self.target.place(&change.path) else { return Ok(()) };
        let Some(file) = Pinned::open(&place.path).ok().filter(|it| it.found.is_file()) else {
            return Ok(());
        };
        if file.found.nlink() > 1 {
            self.surviving.insert(identity(&file.found));
        }
        if entry.content == Content::Unchanged {
            let look = self.look(number, change);
            let stamp = look.there.as_ref().map(|it| it.stamp);
            if look.dispensable().is_none() || stamp != Some(exports::stamp(&file.found)) {
                // A log that is still being written, such as the command's own, keeps its later time.
                let is_log =
                    change.was.as_ref().zip(look.there.as_ref()).is_some_and(|(was, now)| {
                        exports::is_same_inode(was, &file.found)
                            && [was.mode, entry.mode].contains(&now.mode)
                    });
                if is_log && self.writers.have(&place.path) {
                    return file.set_mode(entry.mode).or_else(unless_another_owns_it);
                }
                // An earlier attempt may have done it.
                let is_done = look.there.is_some_and(|it| {
                    (it.mode & 0o777, it.modified) == (entry.mode & 0o777, entry.modified)
                });
                let what = "is not the file that the job found, so it does not get the job's mode and date";
                return if is_done { Ok(()) } else { self.note(&change.path, what) };
            }
        } else if !self.moved.contains(&number)
            || !change.origin.as_ref().is_some_and(|it| is_origin(&place.path, it))
        {
            return Ok(());
        }
        file.set_attributes(entry).or_else(unless_another_owns_it)
    }
}

/// Whether the change takes away what was at its path.
pub fn displaces(change: &Change) -> bool {
    !matches!(content(change), Some(Content::Unchanged | Content::Patch { .. }))
}

/// Somebody else's file or folder, in which the user may write, keeps its own mode and time.
pub fn unless_another_owns_it(error: io::Error) -> io::Result<()> {
    if error.kind() == ErrorKind::PermissionDenied { Ok(()) } else { Err(error) }
}
