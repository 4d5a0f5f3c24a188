//! What must be put in packs to save a tree, and the checkpoint or the result that those make.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::{Path, PathBuf},
};

use gridspan_model::{
    folder::{
        Browsed, Change, ChangeSet, Content, Entry, Extent, Kind, Origin, RawPath, Rest, SiteFiles,
    },
    job::Blob,
};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::{Found, Inode, InodeId, Place, Source, Store, Tree};

/// Of one site, in one checkpoint. Every pack is named in the replicated log.
const MOST_SMALL_PACKS: usize = 16;

/// Some bytes of a store.
pub type Span = (Store, Range<u64>);

/// Where in packs the bytes of other stores are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Packed(BTreeMap<Store, RangeMap<u64, Source>>);

impl Packed {
    /// The pack holds these spans, back to back.
    pub fn add(&mut self, pack: Blob, spans: &[Span]) {
        let mut position = 0;
        for (store, range) in spans {
            let source = Source::new(Store::Pack(pack), range.start, position);
            self.0.entry(*store).or_default().insert(range.clone(), source);
            position += range.end - range.start;
        }
    }

    /// The parts of a span that no pack holds.
    pub fn lacking(&self, (store, range): &Span) -> Vec<Span> {
        match self.0.get(store) {
            Some(packed) => packed.gaps(range).map(|gap| (*store, gap)).collect(),
            None => vec![(*store, range.clone())],
        }
    }

    /// Only what is in these spans.
    pub fn of(&self, spans: &[Span]) -> Self {
        let mut kept = Self::default();
        for span in spans {
            kept.0.entry(span.0).or_default().extend(self.parts(span));
        }
        kept
    }

    /// Forgets packs that are not worth keeping, so that their bytes are packed anew: those that are
    /// mostly unused, and the `small` ones once they are many. Each checkpoint of a growing log
    /// would otherwise hold on to one more.
    pub fn compact(&mut self, small_bytes: u64) {
        let mut used = BTreeMap::<Blob, u64>::new();
        for (range, source) in self.0.values().flat_map(RangeMap::iter) {
            let Store::Pack(pack) = source.store else { continue };
            *used.entry(pack).or_default() += range.end - range.start;
        }
        let are_many = used.keys().filter(|it| it.bytes < small_bytes).count() > MOST_SMALL_PACKS;
        used.retain(|pack, used| {
            2 * *used >= pack.bytes && !(are_many && pack.bytes < small_bytes)
        });
        self.forget(|pack| !used.contains_key(&pack));
    }

    /// The bytes of these packs are lacking from now on.
    pub fn forget(&mut self, is_forgotten: impl Fn(Blob) -> bool) {
        let is_kept = |it: &(_, Source)| matches!(it.1.store, Store::Pack(it) if !is_forgotten(it));
        for parts in self.0.values_mut() {
            *parts = std::mem::take(parts).into_iter().filter(is_kept).collect();
        }
    }

    pub fn extend(&mut self, other: Self) {
        other.0.into_iter().for_each(|(store, it)| self.0.entry(store).or_default().extend(it));
    }

    pub fn packs(&self) -> BTreeSet<Blob> {
        packs_of(self.0.values())
    }

    fn parts(&self, (store, range): &Span) -> impl Iterator<Item = (Range<u64>, Source)> {
        let parts = self.0.get(store).into_iter().flat_map(move |it| it.overlapping(range));
        parts.map(|(part, &source)| (part.start.max(range.start)..part.end.min(range.end), source))
    }
}

fn packs_of<'a>(maps: impl Iterator<Item = &'a RangeMap<u64, Source>>) -> BTreeSet<Blob> {
    let stores = maps.flat_map(RangeMap::iter).map(|(_, source)| source.store);
    stores.filter_map(|it| if let Store::Pack(blob) = it { Some(blob) } else { None }).collect()
}

impl Tree {
    /// All that ranks of this incarnation have written, in the order of the stores.
    pub fn written(&self) -> Vec<Span> {
        spans(self.inodes.values(), |store| matches!(store, Store::Piece(_)))
    }

    /// What is left of the user's bytes in files that the job has changed or moved. A result holds
    /// those too, since it is delivered over the files that they are in.
    pub fn inherited(&self) -> Vec<Span> {
        let paths = self.paths().into_iter();
        let changed: BTreeSet<_> =
            paths.filter(|(path, id)| !self.is_original(path, *id)).map(|(_, id)| id).collect();
        spans(changed.iter().map(|id| &self.inodes[id]), |it| matches!(it, Store::Original(_)))
    }

    /// The user's files that the job has changed, moved or removed, by their absolute paths.
    pub fn replaced(&self) -> impl Iterator<Item = RawPath> {
        let paths = self.paths().into_iter();
        let kept = BTreeSet::from_iter(
            paths.filter(|(path, id)| self.is_original(path, *id)).map(|it| it.1),
        );
        let own = self.found.iter().filter(|(_, it)| self.is_writable(&it.path));
        own.filter(move |(id, _)| !kept.contains(id)).map(|(_, it)| it.path.clone())
    }

    /// The files that may have some rows twice, by their paths from the working directory.
    pub fn repeated(&self) -> impl Iterator<Item = PathBuf> {
        self.repeated.iter().map(|path| path.strip_prefix(&*self.directory).unwrap_or(path).into())
    }

    /// The sizes of the files in `$GRIDSPAN_CHECKPOINT`.
    pub fn own_sizes(&self) -> impl Iterator<Item = u64> {
        let own = self.inodes.iter().filter(|(id, _)| self.encloses(Self::OWN_FOLDERS, **id));
        own.map(|(_, inode)| inode.bytes).filter(|&bytes| bytes > 0)
    }

    /// Empties `$GRIDSPAN_CHECKPOINT`, which is no part of a result.
    pub fn drop_own_folders(&mut self) {
        for name in Vec::from_iter(self.inodes[&Self::OWN_FOLDERS].entries.keys().cloned()) {
            self.unbind(&Place { folder: Self::OWN_FOLDERS, name }, 0, &mut Vec::new());
        }
    }

    /// The user's folders that have moved, and whose entries a result therefore needs.
    pub fn moved_unlisted(&self) -> Vec<InodeId> {
        let is_wanted =
            |(path, id): &(RawPath, _)| !self.inodes[id].is_listed && !self.is_original(path, *id);
        self.paths().into_iter().filter(is_wanted).map(|(_, id)| id).collect()
    }

    /// Makes the files name packs wherever those hold their bytes.
    pub fn relocate(&mut self, packed: &Packed) {
        for inode in self.inodes.values_mut() {
            for (range, old) in inode.extents.clone() {
                let span = (old.store, old.locate(&range));
                for (part, new) in packed.parts(&span) {
                    let start = range.start + (part.start - span.1.start);
                    let source = Source::new(new.store, start, new.locate(&part).start);
                    inode.extents.insert(start..start + (part.end - part.start), source);
                }
            }
        }
    }

    pub fn packs(&self) -> BTreeSet<Blob> {
        packs_of(self.inodes.values().map(|it| &it.extents))
    }

    /// How the working directory differs from what the job found. Also returns the paths that it
    /// leaves out: files with bytes that no pack holds, and folders that have moved unlisted. The
    /// user's originals of those are the only copies, so a delivery is not told that they may go.
    pub fn change_set(&self) -> (ChangeSet, Vec<RawPath>) {
        let originals = self.found.values().filter(|it| self.is_writable(&it.path));
        let mut paths: BTreeMap<_, _> =
            originals.map(|it| (it.path.clone(), (Some(it), None))).collect();
        for (path, id) in self.paths() {
            paths.entry(path).or_default().1 = Some(id);
        }
        paths.retain(|path, (was, _)| {
            was.is_none_or(|it| it.original.kind != Kind::Directory)
                || self.writable_roots().all(|root| root != &**path)
        });
        let (mut changes, mut first_names, mut left_out) =
            (Vec::new(), BTreeMap::new(), Vec::new());
        let mut only_copies = BTreeSet::new();
        let relative = |it: &Path| RawPath::new(it.strip_prefix(&*self.directory).unwrap_or(it));
        for (absolute, (was, id)) in paths {
            let path = relative(&absolute);
            let was = was.map(|it| it.original.clone());
            let Some(id) = id else {
                changes.push(Change::new(path, was, None));
                continue;
            };
            let inode @ &Inode { mode, modified, .. } = &self.inodes[&id];
            let content = match first_names.get(&id) {
                _ if self.is_original(&absolute, id) => Content::Unchanged,
                Some(first) => Content::HardLink(RawPath::clone(first)),
                None => match inode.content() {
                    Some(content) => content,
                    None => {
                        let rest = self.rest(&absolute, id);
                        // A file that has only been cut or lengthened has nothing in a pack.
                        let is_resized = rest.is_some() && inode.version > 0;
                        let empty =
                            Content::Patch { start: inode.bytes, bytes: 0, extents: vec![] };
                        if let Some(content) = inode.patch().or(is_resized.then_some(empty)) {
                            let now = Some(Entry { mode, modified, content });
                            changes.push(Change { rest, ..Change::new(path.clone(), was, now) });
                        }
                        left_out.push(path);
                        only_copies.extend(self.found.get(&id).map(|it| it.path.to_path_buf()));
                        continue;
                    }
                },
            };
            // The result must hold the bytes under some name, and it has none of an unchanged file.
            if content != Content::Unchanged {
                first_names.entry(id).or_insert_with(|| path.clone());
            }
            // A folder's time changes with its entries, and does so again when those are delivered.
            let is_same = was.as_ref().is_some_and(|it| {
                it.mode == mode && (it.modified == modified || it.kind == Kind::Directory)
            });
            if content != Content::Unchanged || !is_same {
                let origin = self
                    .found
                    .get(&id)
                    .filter(|_| content != Content::Unchanged && !inode.is_renewed);
                let origin = origin.map(|it| Origin {
                    path: relative(&it.path),
                    original: it.original.clone(),
                    is_intact: inode.version == 0,
                });
                let now = Some(Entry { mode, modified, content });
                let is_mode_chosen = inode.is_mode_chosen;
                changes.push(Change { origin, is_mode_chosen, ..Change::new(path, was, now) });
            }
        }
        for change in &mut changes {
            // A delivery keeps, under another name, what it does not expect to find.
            change.was.take_if(|_| only_copies.contains(&self.directory.join(&*change.path)));
        }
        // Of the working directory and of a shared folder, only the mode can change.
        for (id, found) in &self.found {
            let Some(&Inode { mode, modified, .. }) = self.inodes.get(id) else { continue };
            if found.original.kind == Kind::Directory
                && found.original.mode != mode
                && self.writable_roots().any(|root| root == &*found.path)
            {
                let (was, content) = (Some(found.original.clone()), Content::Unchanged);
                let now = Some(Entry { mode, modified, content });
                changes.push(Change::new(relative(&found.path), was, now));
            }
        }
        let files = self.read_files().filter(|found| found.original.kind == Kind::File);
        let inputs = files.map(|found| (found.path.clone(), found.original.clone())).collect();
        let missed = self
            .missed
            .iter()
            .filter(|at| self.at(at).is_none())
            .filter_map(|at| Some(RawPath::new(self.users_path(at.folder)?.join(&*at.name))));
        let seen = self.seen.as_ref().map(|seen| {
            let seen = seen.iter().filter_map(|id| self.found.get(id));
            let unread = seen.filter(|found| !self.read.contains(&found.path));
            unread.map(|found| (found.path.clone(), found.original.clone())).collect()
        });
        let browsed = self.browsed();
        let consulted = self.consulted.iter().cloned().collect();
        (
            ChangeSet { changes, inputs, missed: missed.collect(), browsed, seen, consulted },
            left_out,
        )
    }

    /// Each file that has bytes in one of the `new` packs, with all that packs hold of it.
    pub fn site_files(&self, new: &BTreeSet<Blob>) -> SiteFiles {
        let mut files = SiteFiles::default();
        for (path, id) in self.paths() {
            let file @ &Inode { mode, modified, bytes, .. } = &self.inodes[&id];
            let extents = Vec::from_iter(file.extents.iter().filter_map(packed_extent));
            if extents.iter().any(|extent| new.contains(&extent.pack)) {
                let is_whole = extents.len() == file.extents.len();
                let list = if is_whole { &mut files.whole } else { &mut files.partial };
                let path = RawPath::new(path.strip_prefix(&*self.directory).unwrap_or(&path));
                list.push((
                    path,
                    Entry { mode, modified, content: Content::File { bytes, extents } },
                ));
            }
        }
        files
    }

    /// `None` unless all that no pack holds of the file is the user's, and still in its place.
    fn rest(&self, path: &RawPath, id: InodeId) -> Option<Rest> {
        let (found, file) = (self.found.get(&id).filter(|it| it.path == *path)?, &self.inodes[&id]);
        let unpacked = file.extents.iter().filter(|(_, it)| !matches!(it.store, Store::Pack(_)));
        let own = Source::new(Store::Original(id), 0, 0);
        let kept = unpacked.map(|(range, source)| (*source == own).then(|| range.clone()));
        let kept = kept.collect::<Option<_>>()?;
        Some(Rest { original: found.original.clone(), bytes: file.bytes, kept })
    }

    /// Where the same job would find a folder. The next run does not make one that this has left.
    fn users_path(&self, folder: InodeId) -> Option<PathBuf> {
        let found = self.found.get(&folder).map(|found| found.path.to_path_buf());
        found.or_else(|| self.path_of(folder))
    }

    fn browsed(&self) -> Vec<Browsed> {
        let mut folders = BTreeMap::new();
        for path in self.browsed.iter().filter_map(|&id| self.users_path(id)) {
            let folder = Browsed { path: RawPath::new(&path), names: BTreeSet::new() };
            folders.insert(path, folder);
        }
        for found in self.found.values() {
            if let Some(folder) = found.path.parent().and_then(|parent| folders.get_mut(parent)) {
                folder.names.extend(found.path.file_name().map(RawPath::new));
            }
        }
        folders.into_values().collect()
    }

    /// Has a delivery keep the user's files that ranks have read and then removed or rewritten. That
    /// is all that a move to another file system looks like, so they may be the only copies of lost
    /// files. A patch leaves its original anyway.
    pub fn spare_read_files(&self, changes: &mut ChangeSet) {
        let spent = self.found.iter().filter(|(id, _)| {
            self.inodes.get(id).is_none_or(|it| it.kind == Kind::File && it.version > 0)
        });
        let read = spent.map(|(_, it)| &it.path).filter(|path| self.read.contains(path));
        let read = BTreeSet::from_iter(read.map(|path| path.to_path_buf()));
        for change in &mut changes.changes {
            if !matches!(change.now, Some(Entry { content: Content::Patch { .. }, .. })) {
                change.was.take_if(|_| read.contains(&self.directory.join(&*change.path)));
            }
        }
    }

    /// Whether ranks have read a file of the user's that had one of these sizes, and have left none
    /// as long in its place. One that is as long has been moved back, or is the next restart file.
    pub fn may_have_moved_away(&self, sizes: &BTreeSet<u64>) -> bool {
        let gone = self.found.iter().filter(|(id, it)| {
            sizes.contains(&it.original.bytes)
                && self.read.contains(&it.path)
                && self.inodes.get(id).is_none_or(|now| now.bytes != it.original.bytes)
        });
        let mut gone =
            BTreeSet::from_iter(gone.map(|(_, it)| (it.path.clone(), it.original.bytes)));
        if !gone.is_empty() {
            for (path, id) in self.paths() {
                gone.remove(&(path, self.inodes[&id].bytes));
            }
        }
        !gone.is_empty()
    }

    /// Whether ranks have read a file of the user's that had one of these sizes, and have put another
    /// in its place. Only its date tells the same file, moved back, from a successor that is as long.
    pub fn has_replaced_one_of(&self, sizes: &BTreeSet<u64>) -> bool {
        let dates = self.paths().into_iter().map(|(path, id)| (path, self.inodes[&id].modified));
        let dates = BTreeMap::from_iter(dates);
        self.gone_originals().any(|Found { path, original }| {
            sizes.contains(&original.bytes)
                && self.read.contains(path)
                && dates.get(path) != Some(&original.modified)
        })
    }

    /// Whether a file of the user's is gone, and no file has taken its place. An empty one does not
    /// count if scratch has the original's size. One that a rank has renamed in its copy of the
    /// folder comes back as a new file of its length and date.
    pub fn lacks_an_original(&self, scratch_sizes: &BTreeSet<u64>, is_copied: bool) -> bool {
        let files = self.paths().into_iter().map(|(path, id)| (path, &self.inodes[&id]));
        let files = BTreeMap::from_iter(files.filter(|(_, file)| file.kind == Kind::File));
        let mut renamed = BTreeMap::<_, usize>::new();
        for file in files.values().filter(|file| is_copied && file.maker.is_some()) {
            *renamed.entry((file.bytes, file.modified)).or_default() += 1;
        }
        self.gone_originals().any(|Found { path, original }| {
            let may_be_empty = !scratch_sizes.contains(&original.bytes);
            if files.get(path).is_some_and(|file| file.bytes > 0 || may_be_empty) {
                return false;
            }
            let alike = renamed.entry((original.bytes, original.modified)).or_default();
            std::mem::replace(alike, alike.saturating_sub(1)) == 0
        })
    }

    /// Whether a file of the user's is gone, and another is in its place.
    pub fn has_replaced_an_original(&self) -> bool {
        let paths = BTreeSet::from_iter(self.paths().into_iter().map(|(path, _)| path));
        self.gone_originals().any(|file| paths.contains(&file.path))
    }

    /// Whether any file of the user's is gone, and not just written to.
    pub fn has_lost_an_original(&self) -> bool {
        self.gone_originals().next().is_some()
    }

    fn gone_originals(&self) -> impl Iterator<Item = &Found> {
        let gone = self.found.iter().filter(|(id, _)| !self.inodes.contains_key(id));
        let gone = gone.filter(|(id, _)| self.dropped.get(id) != Some(&0));
        let gone = gone.map(|(_, file)| &**file);
        gone.filter(|file| file.original.kind == Kind::File && file.original.bytes > 0)
    }

    fn is_original(&self, path: &RawPath, id: InodeId) -> bool {
        self.found.get(&id).is_some_and(|it| it.path == *path)
            && self.inodes[&id].version == 0
            && !self.inodes[&id].is_renewed
    }

    /// Every name that ranks can change, as an absolute path.
    fn paths(&self) -> Vec<(RawPath, InodeId)> {
        let is_inner = |path: &Path| path.parent().is_some_and(|above| self.is_writable(above));
        let roots = self.found.iter().filter(|(id, it)| {
            self.writable_roots().any(|root| root == &*it.path)
                && !is_inner(&it.path)
                && self.inodes.contains_key(id)
        });
        let mut folders =
            Vec::from_iter(roots.clone().map(|(&id, it)| (PathBuf::from(&*it.path), id)));
        let files = roots.filter(|(_, it)| it.original.kind != Kind::Directory);
        let mut paths = Vec::from_iter(files.map(|(&id, it)| (it.path.clone(), id)));
        while let Some((folder, id)) = folders.pop() {
            for (name, &id) in &self.inodes[&id].entries {
                let path = folder.join(&**name);
                paths.push((RawPath::new(&path), id));
                folders.push((path, id));
            }
        }
        paths
    }
}

impl Inode {
    /// What packs hold of a file. `None` if that is nothing.
    fn patch(&self) -> Option<Content> {
        let mut extents = Vec::from_iter(self.extents.iter().filter_map(packed_extent));
        let start = extents.first()?.offset;
        extents.iter_mut().for_each(|extent| extent.offset -= start);
        let bytes = extents.last().map(|last| last.offset + last.bytes)?;
        Some(Content::Patch { start, bytes, extents })
    }

    /// `None` for a file that is not all in packs, or a folder whose entries are not all known.
    fn content(&self) -> Option<Content> {
        Some(match &self.kind {
            Kind::Directory => self.is_listed.then_some(Content::Directory)?,
            Kind::Link(target) => Content::Link(target.clone()),
            Kind::File => {
                let extents = self.extents.iter().map(packed_extent).collect::<Option<_>>()?;
                Content::File { bytes: self.bytes, extents }
            }
        })
    }
}

fn packed_extent((range, source): (&Range<u64>, &Source)) -> Option<Extent> {
    let Store::Pack(pack) = source.store else { return None };
    let bytes = range.end - range.start;
    Some(Extent { offset: range.start, bytes, pack, pack_offset: source.locate(range).start })
}

/// Neighbours in a store are joined, so that a piece that was scattered over a file is one span.
fn spans<'a>(
    inodes: impl Iterator<Item = &'a Inode>,
    is_wanted: impl Fn(Store) -> bool,
) -> Vec<Span> {
    let extents = inodes.flat_map(|it| it.extents.iter()).filter(|(_, it)| is_wanted(it.store));
    let mut spans: Vec<Span> = extents.map(|(range, it)| (it.store, it.locate(range))).collect();
    spans.sort_by_key(|(store, range)| (*store, range.start));
    spans.dedup_by(|next, last| {
        let is_adjacent = next.0 == last.0 && next.1.start == last.1.end;
        is_adjacent.then(|| last.1.end = next.1.end).is_some()
    });
    spans
}
