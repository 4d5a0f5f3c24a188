//! Finds out whether the whole delivery can be done, and readies each draft on the file system where
//! it is to go. None of the user's files is changed yet.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt, lchown},
    path::{Path, PathBuf},
    rc::Rc,
};

use gridspan_model::folder::{Change, Content, Entry, Kind, Origin, RawPath};
use gridspan_storage::base::original;
use rustix::process::geteuid;

use super::{
    super::{
        Target,
        files::{
            Heritage, Pinned, begins_with, copy_holes, copy_with_holes, identity, identity_at,
            is_protected,
        },
        inherit::{Admission, DefaultList, is_new},
        shelf::{Fingerprint, Shelf, key},
        target::Place,
    },
    Commit, Download, Numbered, RENEWING, at,
    journal::Record,
};
use crate::Error;

/// Syncs that are under way together share one commit of the file system's journal.
const SYNCS_AT_ONCE: usize = 16;

/// Lets a folder's owner list it and change its entries.
pub const OPEN: u32 = 0o700;

impl Commit<'_> {
    pub(super) fn prepare(&mut self, all: &[Numbered], download: Download) -> Result<(), Error> {
        let target = self.target;
        target.make_shelf().map_err(at(&target.root))?;
        for &(number, change) in all {
            self.record_interrupted_copy(number, &change.path).map_err(at(&change.path))?;
        }
        let followed = self.followed.paths();
        let renamed = all.iter().filter(|it| content(it.1) != Some(&Content::Unchanged));
        let renamed =
            Vec::from_iter(renamed.map(|it| &*it.1.path).chain(followed.iter().map(|it| &**it)));
        self.open_folders(all, &renamed)?;
        self.check_ways(all)?;
        for folder in self.journal.shelves.iter().filter(|it| !it.as_os_str().is_empty()) {
            let _ = Shelf::of(target, folder).map(|it| it.clear());
        }
        for path in renamed {
            self.find_shelf(path).and_then(|()| self.check_owner(path)).map_err(at(path))?;
        }
        self.protected = self.find_protected(all);
        self.take_first_look(all).map_err(at(&target.root))?;
        let mut held = HashMap::<String, Vec<PathBuf>>::new();
        let shelves =
            Vec::from_iter(self.journal.shelves.iter().flat_map(|it| Shelf::of(target, it)));
        for file in shelves.iter().flat_map(Shelf::held).flatten() {
            held.entry(file.key).or_default().push(file.file);
        }
        let mut lacking = Vec::new();
        for &(number, change) in all.iter().filter(|it| intact_origin(it.1).is_some()) {
            if self.link_origin(number, change, &held).map_err(at(&change.path))? {
                self.moved.insert(number);
            } else if !target.draft(number).exists() {
                lacking.push((number, change));
            }
        }
        if !lacking.is_empty() {
            download(lacking.iter().map(|it| it.0).collect())?;
            sync_drafts(target, &lacking)?;
        }
        let mut rewritten = Vec::new();
        for &(number, change) in all {
            rewritten.extend(self.ready(number, change, &held).map_err(at(&change.path))?);
        }
        in_parallel(&rewritten, |it| File::open(it)?.sync_all()).map_err(at(&target.root))
    }

    /// A command that was killed while it copied a log has left no record of that. What it left is
    /// no edit of the user's if it is nothing, the original, or the beginning of the job's file.
    fn record_interrupted_copy(&self, number: usize, path: &Path) -> io::Result<()> {
        let (sign, Some(before)) = (self.target.sign_of_copying(path), self.followed.before(path))
        else {
            return Ok(());
        };
        let Some(place) = self.target.place(path).ok().filter(|_| sign.exists()) else {
            return Ok(());
        };
        let is_copy = place.path.symlink_metadata().ok().is_none_or(|found| {
            before.is_some_and(|(kept, _)| identity_at(&kept) == Some(identity(&found)))
                || found.is_file()
                    && begins_with(&self.target.draft(number), &place.path, found.len())
        });
        if is_copy {
            self.followed.note_written(path, &place.path)?;
        }
        fs::remove_file(sign)
    }

    /// A job may have opened a protected folder for a moment, or have written to a file in it.
    fn open_folders(&mut self, all: &[Numbered], renamed: &[&Path]) -> Result<(), Error> {
        let target = self.target;
        let mut needed = BTreeMap::new();
        for (_, change) in all {
            needed.extend(target.folders_above(&change.path).into_iter().map(|it| (it, 0o100)));
        }
        for path in renamed {
            // Those that are missing are made in the nearest that is there.
            let mut folders = target.folders_above(path);
            while let Some(folder) = folders.pop() {
                if needed.insert(folder, OPEN) == Some(OPEN) || target.folder(folder).is_ok() {
                    break;
                }
            }
        }
        for (folder, bits) in needed {
            let Ok(place) = target.folder(folder) else { continue };
            let found = place.path.metadata().map_err(at(folder))?;
            if found.mode() & bits != bits && found.uid() == geteuid().as_raw() {
                let mode = found.mode() & 0o7777;
                let recorded = self.journal.add(Record::Opened(RawPath::new(folder), mode));
                let open = Permissions::from_mode(mode | OPEN);
                recorded
                    .and_then(|()| fs::set_permissions(&place.path, open))
                    .map_err(at(folder))?;
            }
        }
        Ok(())
    }

    /// Fails if something that the job does not replace stands where its files need a folder.
    fn check_ways(&self, all: &[Numbered]) -> Result<(), Error> {
        let made = all.iter().filter(|it| content(it.1) == Some(&Content::Directory));
        let made = HashSet::<&Path>::from_iter(made.map(|it| &*it.1.path));
        let written =
            all.iter().filter(|it| content(it.1).is_some_and(|it| *it != Content::Unchanged));
        let above = written.flat_map(|it| self.target.folders_above(&it.1.path));
        for folder in BTreeSet::from_iter(above).into_iter().filter(|it| !made.contains(it)) {
            if self.there(folder).is_some_and(|it| it.kind != Kind::Directory) {
                return Err(Error::in_file(folder, "the job wrote in it, and it is no folder"));
            }
        }
        Ok(())
    }

    /// Ranks see every file as their own, so they can write to one that their user cannot. The
    /// delivery must not do that for them by replacing it.
    fn find_protected(&self, all: &[Numbered]) -> HashSet<PathBuf> {
        let written =
            all.iter().filter_map(|(_, change)| match (&change.origin, content(change)) {
                (Some(origin), _) => (!origin.is_intact).then_some(&origin.path),
                (None, Some(Content::File { .. })) => {
                    self.may_be_written_in_copy(change).then_some(&change.path)
                }
                (None, _) => None,
            });
        let stays = |path: &&RawPath| {
            self.there(path).is_some_and(|it| it.kind == Kind::File)
                && self.target.place(path).is_ok_and(|it| is_protected(&it.path))
        };
        written.filter(stays).map(|it| it.to_path_buf()).collect()
    }

    /// In a folder such as /tmp, only a file's owner may replace it.
    fn check_owner(&self, path: &Path) -> io::Result<()> {
        let Ok(place) = self.target.place(path) else { return Ok(()) };
        let Ok(found) = place.path.symlink_metadata() else { return Ok(()) };
        let (folder, user) = (place.path.with_file_name("").metadata()?, geteuid().as_raw());
        match folder.mode() & libc::S_ISVTX == 0 || [0, folder.uid(), found.uid()].contains(&user) {
            true => Ok(()),
            false => {
                Err(io::Error::new(ErrorKind::PermissionDenied, "only its owner may replace it"))
            }
        }
    }

    /// Takes the uppermost shelf from which the folder of `path` can be reached.
    fn find_shelf(&mut self, path: &Path) -> io::Result<()> {
        let (target, parent) = (self.target, path.parent().unwrap_or(path));
        if self.shelves.contains_key(parent) {
            return Ok(());
        }
        let mut folders = target.folders_above(path);
        while folders.len() > 1
            && folders.last().is_some_and(|it| {
                target.folder(it).is_err_and(|it| it.kind() == ErrorKind::NotFound)
            })
        {
            folders.pop();
        }
        let nearest = *folders.last().ok_or(ErrorKind::NotFound)?;
        let mut outcome = self.shelves.get(nearest).cloned().ok_or(ErrorKind::NotFound.into());
        for folder in folders {
            if outcome.is_ok() {
                break;
            }
            if !self.journal.shelves.contains(&RawPath::new(folder)) {
                self.journal.add(Record::Shelf(RawPath::new(folder)))?;
            }
            // One handle for each shelf, however many folders use it.
            let shelf = match self.open_shelves.get(folder) {
                Some(shelf) => shelf.clone(),
                None => Rc::new(Shelf::of(target, folder)?),
            };
            outcome = shelf.reach(target, nearest).map(|()| shelf.clone());
            self.open_shelves.insert(folder.into(), shelf);
        }
        let shelf = outcome?;
        self.shelves.extend([(nearest.into(), shelf.clone()), (parent.into(), shelf)]);
        Ok(())
    }

    pub(super) fn shelf(&self, path: &Path) -> Rc<Shelf> {
        self.shelves[path.parent().unwrap_or(path)].clone()
    }

    /// Makes the draft another name of the user's own file, if it can. `held` has what earlier
    /// attempts displaced.
    fn link_origin(
        &self,
        number: usize,
        change: &Change,
        held: &HashMap<String, Vec<PathBuf>>,
    ) -> io::Result<bool> {
        let origin =
            intact_origin(change).filter(|_| self.first_look().with_origin.contains(&number));
        let Some((origin, source)) = origin.and_then(|it| Some((it, self.locate(it, held)?)))
        else {
            return Ok(false);
        };
        let draft = self.shelf(&change.path).draft(number);
        let link = draft.with_extension("link");
        // Another file may have taken the name meanwhile.
        if fs::hard_link(&source.path, &link).is_err() || !is_origin(&link, origin) {
            return Ok(false);
        }
        fs::rename(link, draft).map(|()| true)
    }

    /// Returns the draft if it has to be synced again.
    fn ready(
        &mut self,
        number: usize,
        change: &Change,
        held: &HashMap<String, Vec<PathBuf>>,
    ) -> io::Result<Option<PathBuf>> {
        if self.moved.contains(&number) {
            return Ok(None);
        }
        let origin =
            change.origin.as_ref().filter(|_| self.first_look().with_origin.contains(&number));
        let source = origin.and_then(|it| self.locate(it, held));
        let heritage = source.as_ref().and_then(|it| Heritage::of(&it.path));
        let Some(entry) = &change.now else { return Ok(None) };
        if entry.content == Content::Directory && self.is_to_be_renewed(number, &change.path) {
            let admission = match change.origin {
                Some(_) => source.as_ref().and_then(|it| Admission::of(&it.path)),
                None => Admission::of_new_folder(self.target, &change.path),
            };
            self.admissions.extend(admission.map(|it| (change.path.to_path_buf(), it)));
        }
        if !matches!(entry.content, Content::File { .. } | Content::Patch { .. }) {
            self.heritage.extend(heritage.map(|it| (number, it)));
            return Ok(None);
        }
        let (draft, downloaded) =
            (self.shelf(&change.path).draft(number), self.target.draft(number));
        if let Some(source) = &source {
            let _ = copy_holes(&source.path, &downloaded);
        }
        if draft != downloaded {
            copy_with_holes(&downloaded, &draft)?;
        }
        let folder =
            self.target.nearest_folder(&change.path).and_then(|it| it.path.metadata().ok());
        match (&heritage, folder.filter(|it| it.mode() & libc::S_ISGID != 0)) {
            (Some(heritage), _) => heritage.pass_to(&draft),
            // As if it had been made there.
            (None, Some(folder)) => _ = lchown(&draft, None, Some(folder.gid())),
            (None, None) => {}
        }
        let list = DefaultList::above(self.target, &change.path);
        let list = list.filter(|_| is_new(self.target, change)).inspect(|it| it.pass_to(&draft));
        let is_rewritten = draft != downloaded || heritage.is_some() || list.is_some();
        if is_rewritten {
            set_draft_attributes(&draft, entry)?;
        }
        Ok(is_rewritten.then_some(draft))
    }

    /// Whether the job's folder could have the group and lists of one that it replaces, or has been
    /// moved into. Once any has been renewed, a moved one's old path no longer tells what that had.
    fn is_to_be_renewed(&self, number: usize, path: &Path) -> bool {
        let has_origins = || self.is_first && !self.target.state.join(RENEWING).exists();
        let is_wanted = match self.target.is_in_moved(path) {
            true => has_origins(),
            false => self.target.is_in_replaced(path),
        };
        is_wanted && !self.first_look().differing.contains(&number)
    }

    /// An origin is at its old path, unless it was followed or an earlier attempt has moved it.
    fn locate(&self, origin: &Origin, held: &HashMap<String, Vec<PathBuf>>) -> Option<Place> {
        if let Some(place) =
            self.target.place(&origin.path).ok().filter(|it| is_origin(&it.path, origin))
        {
            return Some(place);
        }
        let kept = self.followed.before(&origin.path).flatten().map(|(kept, _)| kept);
        let mut others = kept.iter().chain(held.get(&key(&origin.path)).into_iter().flatten());
        others.find(|it| is_origin(it, origin)).cloned().map(Place::from)
    }
}

pub fn content(change: &Change) -> Option<&Content> {
    change.now.as_ref().map(|it| &it.content)
}

/// Python compiles modules wherever it can, and does without where the user may not write.
pub fn is_needless_cache(target: &Target, path: &Path) -> bool {
    path.iter().any(|part| part == "__pycache__")
        && target.nearest_folder(path).is_some_and(|it| is_protected(&it.path))
}

/// The user's file, if the change only gives it a new name.
fn intact_origin(change: &Change) -> Option<&Origin> {
    let is_file = matches!(content(change), Some(Content::File { .. }));
    change.origin.as_ref().filter(|it| is_file && it.is_intact)
}

/// Whether a link to the user's own file is likely to do for this change's draft.
pub fn may_be_linked(target: &Target, change: &Change) -> bool {
    let is_there =
        |origin: &Origin| target.place(&origin.path).is_ok_and(|it| is_origin(&it.path, origin));
    intact_origin(change).is_some_and(is_there) && target.allows(&change.path)
}

pub fn is_origin(path: &Path, origin: &Origin) -> bool {
    let is_same = |it: &_| Fingerprint::of(it) == Fingerprint::of(&origin.original);
    let found = original(path).ok().flatten().filter(|it| it.kind == origin.original.kind);
    found.is_some_and(|it| it.kind == Kind::Directory || it.kind == Kind::File && is_same(&it))
}

/// Gives the downloaded drafts their modes and times, and makes them durable.
pub fn sync_drafts(target: &Target, changes: &[Numbered]) -> Result<(), Error> {
    let finish = |&(number, change): &Numbered| match &change.now {
        _ if intact_origin(change).is_some() && !target.draft(number).exists() => Ok(()),
        Some(entry @ Entry { content: Content::File { .. } | Content::Patch { .. }, .. }) => {
            let draft = target.draft(number);
            set_draft_attributes(&draft, entry)
                .and_then(|()| File::open(draft)?.sync_all())
                .map_err(at(&change.path))
        }
        _ => Ok(()),
    };
    in_parallel(changes, finish)
}

/// A draft can be read and written until it leaves its shelf.
fn set_draft_attributes(draft: &Path, entry: &Entry) -> io::Result<()> {
    let mode = entry.mode & 0o777 | 0o600;
    Pinned::open(draft)?.set_attributes(&Entry {
        mode,
        modified: entry.modified,
        content: Content::Unchanged,
    })
}

fn in_parallel<T: Sync, E: Send>(
    all: &[T],
    work: impl Fn(&T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    std::thread::scope(|scope| {
        let shares = all.chunks(all.len().div_ceil(SYNCS_AT_ONCE).max(1));
        let threads =
            Vec::from_iter(shares.map(|it| scope.spawn(|| it.iter().try_for_each(&work))));
        threads.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
    })
}
