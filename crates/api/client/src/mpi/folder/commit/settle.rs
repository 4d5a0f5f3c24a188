//! Decides about each file that a delivery has displaced. Only here is anything of the user's removed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use gridspan_model::folder::{Content, Entry, Kind};
use gridspan_storage::base::original;

use super::{
    super::{
        files::{Pinned, Writers, identity_at, rename_to_new},
        shelf::{Fingerprint, Shelf, key},
        target::step,
    },
    Commit, Numbered, RENEWING,
    apply::{KEPT, displaces, unless_another_owns_it},
    prepare::OPEN,
};

impl Commit<'_> {
    /// Unless the changes `are_made`, no file has a successor, and all are kept.
    pub(super) fn settle(&mut self, all: &[Numbered], are_made: bool) -> io::Result<()> {
        let target = self.target;
        let shelves =
            Vec::from_iter(self.journal.shelves.iter().flat_map(|it| Shelf::of(target, it)));
        let folders = all.iter().flat_map(|it| target.folders_above(&it.1.path));
        self.sync_folders(folders.chain([Path::new("")]).collect())?;
        shelves.iter().flat_map(|it| File::open(&it.path)).try_for_each(|it| it.sync_all())?;
        // A process may have opened a file up to the moment at which it was moved.
        self.writers = Writers::default();
        let followed = self.followed.paths();
        let known = self.journal.first_look.iter().flat_map(|it| &it.paths).chain(&followed);
        let paths = HashMap::<_, _>::from_iter(known.map(|it| (key(it), it.clone())));
        for shelf in &shelves {
            for held in shelf.held()? {
                match paths.get(&held.key).filter(|it| target.allows(it)) {
                    _ if held.is_draft => fs::remove_file(&held.file)?,
                    Some(path) => {
                        self.drop_or_keep(&held.file, path, held.expected.filter(|_| are_made))?
                    }
                    None => {}
                }
            }
        }
        let changes = HashMap::<&Path, _>::from_iter(all.iter().map(|it| (&*it.1.path, it.1)));
        for path in &followed {
            let Some((kept, stamp)) = self.followed.before(path).flatten() else { continue };
            let was =
                changes.get(&**path).filter(|it| displaces(it)).and_then(|it| it.was.as_ref());
            self.drop_or_keep(
                &kept,
                path,
                was.filter(|it| it.stamp == stamp).map(Fingerprint::of),
            )?;
        }
        shelves.iter().for_each(Shelf::clear);
        Ok(())
    }

    /// `file` was at `path`, where the job replaced or removed what is `expected`.
    fn drop_or_keep(
        &mut self,
        file: &Path,
        path: &Path,
        expected: Option<Fingerprint>,
    ) -> io::Result<()> {
        step();
        let Some(identity) = identity_at(file) else { return Ok(()) };
        let place = self.target.place(path);
        let there = place.as_ref().ok().and_then(|it| identity_at(&it.path));
        // In this order, since a last write may come just before the file is closed.
        let is_open = self.writers.have(file);
        let found = original(file)?.filter(|it| it.kind != Kind::Directory);
        let is_verified = expected.is_some() && expected == found.as_ref().map(Fingerprint::of);
        // Another of the job's names may have led to the same entry, and have displaced this file.
        let is_wanted =
            self.written.get(&identity).is_some_and(|it| self.identity(it) != Some(identity))
                && found.as_ref().is_some_and(|it| !it.is_linked);
        if is_verified && !is_open && !is_wanted
            || there == Some(identity)
            || self.surviving.contains(&identity)
        {
            return fs::remove_file(file);
        }
        let why =
            if is_open { "was open for writing. It is now the job's" } else { "is now the job's" };
        match place {
            Ok(place) if there.is_none() => {
                self.note(path, KEPT)?;
                step();
                match rename_to_new(file, &place.path) {
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                        self.keep_beside(file, path, why)
                    }
                    outcome => outcome,
                }
            }
            Ok(_) => self.keep_beside(file, path, why),
            Err(_) => {
                let mut folders = self.target.folders_above(path).into_iter().rev();
                let nearest =
                    folders.find(|it| self.target.folder(it).is_ok()).ok_or(ErrorKind::NotFound)?;
                let beside = nearest.join(path.file_name().unwrap_or_default());
                let what = |name: &Path| (path.into(), format!("{KEPT} as {}", name.display()));
                self.put_beside(file, (&beside, "before"), what).map(drop)
            }
        }
    }

    /// A folder that the job has replaced stays, for those who work in it, but must admit only whom the
    /// job's does. It comes late, since what was moved out of its place inherits from it until then.
    pub(super) fn renew_folders(&self) -> io::Result<()> {
        if !self.admissions.is_empty() {
            File::create(self.target.state.join(RENEWING))?;
        }
        for (folder, admission) in &self.admissions {
            if let Ok(place) = self.target.folder(folder) {
                admission.impose_on(&place.path.join("."));
            }
        }
        Ok(())
    }

    /// Closes the folders that were opened, and gives the job's folders their modes and times. It
    /// comes last, since a folder's mode may forbid writing in it, and writing changes its time.
    pub(super) fn finish_folders(&mut self, all: &[Numbered]) -> io::Result<()> {
        let opened = std::mem::take(&mut self.journal.opened);
        let mut folders = BTreeMap::<&Path, (Option<u32>, Option<&Entry>)>::new();
        folders.extend(opened.iter().map(|(folder, &mode)| (&**folder, (Some(mode), None))));
        for (number, change) in all {
            let is_folder = |it: &&Entry| match it.content {
                Content::Unchanged => {
                    change.was.as_ref().is_some_and(|it| it.kind == Kind::Directory)
                }
                _ => it.content == Content::Directory,
            };
            // A folder that somebody else has made keeps its own mode.
            let is_others =
                self.first_look().differing.contains(number) && !self.made.contains(number);
            if let Some(entry) = change.now.as_ref().filter(is_folder).filter(|_| !is_others) {
                folders.entry(&change.path).or_default().1 = Some(entry);
            }
        }
        for (folder, &(mode, entry)) in folders.iter().rev() {
            let Ok(place) = self.target.folder(folder) else { continue };
            let present = place.path.metadata()?.mode() & 0o7777;
            if let Some(mode) = mode.filter(|it| it | OPEN == present && entry.is_none()) {
                fs::set_permissions(&place.path, Permissions::from_mode(mode))?;
            }
            if let Some(entry) = entry {
                let folder = Pinned::open(&self.target.place(folder)?.path);
                folder.and_then(|it| it.set_attributes(entry)).or_else(unless_another_owns_it)?;
            }
        }
        self.sync_folders(folders.into_keys().collect())
    }

    fn sync_folders(&self, folders: BTreeSet<&Path>) -> io::Result<()> {
        // The job may have removed or replaced a folder, or closed it to its owner.
        const NOT_TO_BE_OPENED: [i32; 5] =
            [libc::ENOENT, libc::ENOTDIR, libc::ELOOP, libc::ENAMETOOLONG, libc::EACCES];
        folders.into_iter().try_for_each(|folder| match File::open(self.target.root.join(folder)) {
            Err(error) if NOT_TO_BE_OPENED.contains(&error.raw_os_error().unwrap_or(0)) => Ok(()),
            opened => opened?.sync_all(),
        })
    }
}
