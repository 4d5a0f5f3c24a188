//! The state of a folder, and what each change does to it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_model::{
    folder::{Consulted, Kind, Modified, Original, RawPath},
    mpi::Rank,
};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::{Change, InodeId, Logged, PieceId, Place, Source, Store, Stretch};

/// FUSE keeps the number 1 for the root of each mount.
const FIRST_INODE: u64 = 2;

/// Each is looked up again when a command attaches to the job.
const MOST_CONSULTED: usize = 4096;

/// All that the ranks have seen of the user's files, with their changes. A checkpoint saves one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tree {
    /// The working directory. Outside it, only `shares` can change.
    pub(crate) directory: RawPath,
    pub(crate) inodes: BTreeMap<InodeId, Inode>,
    /// Everything that has been listed, by the inode that it began as.
    pub(crate) found: BTreeMap<InodeId, Arc<Found>>,
    pub(crate) read: BTreeSet<RawPath>,
    pub(crate) next: InodeId,
    #[serde(default)]
    pub(crate) shares: Vec<PathBuf>,
    /// The files that had grown past the restart files of a checkpoint from which the job has
    /// restarted, and that it has not written since.
    #[serde(default)]
    pub(crate) overrun: BTreeSet<InodeId>,
    /// Those to whose end it has then added, so that they may have some rows twice. They are kept
    /// by path, since the rows may go into other files before these are removed.
    #[serde(default)]
    pub(crate) repeated: BTreeSet<RawPath>,
    /// The names that ranks have looked for in vain.
    #[serde(default)]
    pub(crate) missed: BTreeSet<Place>,
    /// The folders that ranks have listed.
    #[serde(default)]
    pub(crate) browsed: BTreeSet<InodeId>,
    /// All of the user's that they have found by name. `None` if an earlier release began the tree,
    /// or not all that they have `consulted` is recorded.
    #[serde(default)]
    pub(crate) seen: Option<BTreeSet<InodeId>>,
    /// For files that are `repeated` by a write at an offset: their old end, and who wrote past it.
    #[serde(default)]
    pub(crate) passed_ends: BTreeMap<InodeId, (u64, Rank)>,
    #[serde(default)]
    pub(crate) consulted: BTreeSet<Consulted>,
    /// For the user's files that a rank has destroyed unopened: how many ranks have not done so.
    #[serde(default)]
    pub(crate) dropped: BTreeMap<InodeId, Rank>,
}

/// One of the user's files, and its absolute path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Found {
    pub path: RawPath,
    pub original: Original,
}

/// A file, folder or link that has a name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inode {
    pub kind: Kind,
    pub mode: u32,
    pub modified: Modified,
    pub bytes: u64,
    pub links: u32,
    /// Counts the changes to a file's contents.
    pub version: u64,
    pub is_writable: bool,
    /// The folder that holds it, or itself at a mount point.
    pub parent: InodeId,
    /// False for a folder of the user's until all its entries are known.
    pub(crate) is_listed: bool,
    pub(crate) entries: BTreeMap<RawPath, InodeId>,
    pub(crate) extents: RangeMap<u64, Source>,
    /// The rank that made it. Ranks with copies of the folder make every file anew that they change.
    #[serde(default)]
    pub maker: Option<Rank>,
    /// A rank has set its mode since it was made.
    #[serde(default)]
    pub(crate) is_mode_chosen: bool,
    /// The latest name that it was given, which is in `parent`. Empty at a mount point.
    #[serde(default)]
    pub(crate) name: RawPath,
    /// See [`Change::Renew`].
    #[serde(default)]
    pub(crate) is_renewed: bool,
}

/// Bytes of a piece that a tree no longer uses. No byte of a piece is ever used twice.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Freed {
    pub piece: PieceId,
    pub range: Range<u64>,
    /// The file that has gone with them, and that a rank may still have open.
    pub removed: Option<InodeId>,
}

/// The outermost of the working directory and the exports, each with its inode.
pub fn mount_points(directory: &Path, exports: &[PathBuf]) -> Vec<(PathBuf, InodeId)> {
    let mut paths: Vec<_> = exports.iter().cloned().chain([directory.to_owned()]).collect();
    // Sorted, a folder comes just before what lies in it.
    paths.sort();
    paths.dedup_by(|inner, outer| inner.starts_with(outer));
    paths.into_iter().zip((FIRST_INODE..).map(InodeId)).collect()
}

impl Inode {
    fn new(original: &Original, parent: InodeId, is_writable: bool) -> Self {
        let Original { ref kind, mode, bytes, modified, .. } = *original;
        let (entries, extents) = Default::default();
        let (kind, links, version, is_listed) = (kind.clone(), 0, 0, true);
        Self {
            kind,
            mode,
            modified,
            bytes,
            links,
            version,
            is_writable,
            parent,
            name: RawPath::default(),
            is_listed,
            entries,
            extents,
            maker: None,
            is_mode_chosen: false,
            is_renewed: false,
        }
    }

    /// The stretches that cover `range`, in order.
    pub fn stretches(&self, range: Range<u64>) -> impl Iterator<Item = Stretch> {
        let mut at = range.start;
        std::iter::from_fn(move || {
            let rest = Some(at..range.end).filter(|it| !it.is_empty())?;
            let (end, source) = match self.extents.overlapping(&rest).next() {
                Some((extent, &source)) if extent.start <= at => (extent.end, Some(source)),
                Some((extent, _)) => (extent.start, None),
                None => (rest.end, None),
            };
            at = end.min(rest.end);
            Some((rest.start..at, source))
        })
    }

    pub fn extent_count(&self) -> usize {
        self.extents.len()
    }

    fn put(&mut self, (range, source): Stretch, freed: &mut Vec<Freed>) {
        if range.is_empty() {
            return;
        }
        freed.extend(self.stretches(range.clone()).filter_map(|it| Freed::of(&it, None)));
        match source {
            Some(source) => self.extents.insert(range, source),
            None => self.extents.remove(range),
        }
    }
}

impl Freed {
    fn of((range, source): &Stretch, removed: Option<InodeId>) -> Option<Self> {
        let source = (*source)?;
        let Store::Piece(piece) = source.store else { return None };
        Some(Self { piece, range: source.locate(range), removed })
    }
}

impl Tree {
    /// The absolute paths of the user's folders that ranks have moved, removed or made again.
    pub fn displaced_folders(&self) -> impl Iterator<Item = &Path> {
        let is_in_place = |id, path: &Path| {
            let Some(inode) = self.inodes.get(&id).filter(|it| !it.is_renewed) else {
                return false;
            };
            let parent = self.found.get(&inode.parent);
            inode.parent == id || parent.is_some_and(|it| it.path.join(&*inode.name) == path)
        };
        let folders = self.found.iter().filter(|(_, it)| it.original.kind == Kind::Directory);
        folders.filter(move |(id, it)| !is_in_place(**id, &it.path)).map(|(_, it)| &*it.path)
    }

    /// Holds `$GRIDSPAN_CHECKPOINT` for a job with restart files. It is in no folder, so checkpoints
    /// have it and the result does not.
    pub const OWN_FOLDERS: InodeId = InodeId(1 << 60);

    /// The name under which nodes show it in the working directory, though not in its listing.
    pub const OWN_FOLDERS_NAME: &str = ".gridspan-checkpoint";

    /// The folder as it was submitted, of which nothing is listed yet.
    pub fn new(directory: &Path, others: &[PathBuf], shares: Vec<PathBuf>) -> Self {
        let (inodes, found, read) = Default::default();
        let mut tree = Self {
            directory: RawPath::new(directory),
            inodes,
            found,
            read,
            next: InodeId(0),
            shares,
            overrun: BTreeSet::new(),
            repeated: BTreeSet::new(),
            missed: BTreeSet::new(),
            browsed: BTreeSet::new(),
            seen: Some(BTreeSet::new()),
            passed_ends: BTreeMap::new(),
            consulted: BTreeSet::new(),
            dropped: BTreeMap::new(),
        };
        let original = Original {
            kind: Kind::Directory,
            mode: 0o755,
            bytes: 0,
            modified: 0,
            stamp: 0,
            is_linked: false,
        };
        for (path, id) in mount_points(directory, others) {
            let found = Found { path: RawPath::new(path), original: original.clone() };
            tree.discover(id, id, found).links = 1;
        }
        let own = Inode { links: 1, ..Inode::new(&original, Self::OWN_FOLDERS, true) };
        tree.inodes.insert(Self::OWN_FOLDERS, own);
        tree
    }

    pub fn inode(&self, id: InodeId) -> Option<&Inode> {
        self.inodes.get(&id)
    }

    /// What the inode began as, if that is one of the user's files.
    pub fn found(&self, id: InodeId) -> Option<&Arc<Found>> {
        self.found.get(&id)
    }

    /// The user's files that any rank has read.
    pub fn read_files(&self) -> impl Iterator<Item = &Arc<Found>> {
        self.found.values().filter(|it| self.read.contains(&it.path))
    }

    /// A measure of its memory: the extents of all files, and one for each inode that has none.
    pub fn size(&self) -> usize {
        self.inodes.values().map(|it| it.extent_count().max(1)).sum()
    }

    /// An inode as it will be after these changes to it, if no other comes before them.
    pub fn preview<'a>(
        &self,
        id: InodeId,
        changes: impl Iterator<Item = &'a Logged>,
    ) -> Option<Inode> {
        let inodes = [(id, self.inode(id)?.clone())].into();
        let (directory, found, read, shares, overrun, repeated, missed) = Default::default();
        let mut alone = Self {
            directory,
            inodes,
            found,
            read,
            next: self.next,
            shares,
            overrun,
            repeated,
            missed,
            browsed: BTreeSet::new(),
            seen: Some(BTreeSet::new()),
            passed_ends: BTreeMap::new(),
            consulted: BTreeSet::new(),
            dropped: BTreeMap::new(),
        };
        changes.for_each(|it| alone.apply(it, &mut Vec::new()));
        alone.inodes.remove(&id)
    }

    pub fn apply(&mut self, Logged { rank, time, change }: &Logged, freed: &mut Vec<Freed>) {
        self.note_repeats(*rank, change);
        match change {
            Change::Missed(at) => self.missed.extend(self.at(at).is_none().then(|| at.clone())),
            &Change::Seen(inode) => self.seen.iter_mut().for_each(|seen| _ = seen.insert(inode)),
            Change::Consulted(found) if self.consulted.len() < MOST_CONSULTED => {
                self.consulted.insert(found.clone());
            }
            Change::Consulted(_) => self.seen = None,
            Change::Dropped { inode, copies } => {
                if self.found.contains_key(inode) {
                    let others = self.dropped.entry(*inode).or_insert(*copies);
                    *others = others.saturating_sub(1);
                }
            }
            &Change::Browsed(folder) => _ = self.browsed.insert(folder),
            Change::Listed { folder, first, entries, is_last } => {
                self.list(*folder, *first, entries, *is_last)
            }
            Change::Read(path) => _ = self.read.insert(path.clone()),
            Change::Make { inode, at, kind, mode } => {
                self.next = self.next.max(InodeId(inode.0 + 1));
                if self.inodes.contains_key(&at.folder) {
                    let bytes = if let Kind::Link(to) = kind { to.as_os_str().len() } else { 0 };
                    let (kind, mode, bytes) = (kind.clone(), *mode, bytes as u64);
                    let new =
                        Original { kind, mode, bytes, modified: *time, stamp: 0, is_linked: false };
                    let new = Inode { maker: Some(*rank), ..Inode::new(&new, at.folder, true) };
                    self.inodes.insert(*inode, new);
                    self.bind(at, *inode, *time, freed);
                }
            }
            Change::Link { inode, at } => self.bind(at, *inode, *time, freed),
            Change::Remove { inode, at } if self.at(at) == Some(*inode) => {
                self.unbind(at, *time, freed)
            }
            Change::Move { inode, from, to }
                if self.at(from) == Some(*inode)
                    && self.inodes.contains_key(&to.folder)
                    && !self.encloses(*inode, to.folder) =>
            {
                self.bind(to, *inode, *time, freed);
                self.unbind(from, *time, freed);
            }
            Change::Write { inode, stretches } => self.write(*inode, stretches, *time, freed),
            &Change::Append { inode, piece, bytes } => {
                let end = self.inodes.get(&inode).map_or(0, |it| it.bytes);
                let source = Source::new(Store::Piece(piece), end, 0);
                self.write(inode, &[(end..end.saturating_add(bytes), Some(source))], *time, freed);
            }
            Change::Renew(id) => {
                let folder = self.inodes.get_mut(id).filter(|inode| inode.kind == Kind::Directory);
                folder.into_iter().for_each(|folder| folder.is_renewed = true);
            }
            &Change::Set { inode, bytes, mode, modified } => {
                let Some(inode) = self.inodes.get_mut(&inode) else { return };
                if let Some(bytes) = bytes {
                    inode.put((bytes..inode.bytes, None), freed);
                    (inode.bytes, inode.modified) = (bytes, *time);
                    inode.version += 1;
                }
                inode.mode = mode.unwrap_or(inode.mode);
                inode.is_mode_chosen |= mode.is_some();
                inode.modified = modified.unwrap_or(inode.modified);
            }
            Change::Remove { .. } | Change::Move { .. } | Change::Cut { .. } | Change::Ended(_) => {
            }
        }
    }

    /// A program that cuts a file back, or writes over its end, does not have its rows twice. One that
    /// replaces it by an edited copy that is no shorter may. Ranks that each rewrite their own
    /// records publish them in any order, so the old last one may come after a new one.
    fn note_repeats(&mut self, rank: Rank, change: &Change) {
        let (Some(id), _, given) = change.touches() else { return };
        let length_of = |id| self.inodes.get(&id).map_or(0, |file: &Inode| file.bytes);
        let length = length_of(id);
        if let Some(replaced) = given.and_then(|place| self.at(place))
            && self.overrun.contains(&replaced)
            && length >= length_of(replaced)
        {
            self.overrun.insert(id);
        }
        if let Some(&(end, passer)) = self.passed_ends.get(&id)
            && let Change::Write { stretches, .. } = change
            && passer != rank
            && stretches.iter().any(|(range, _)| !range.is_empty() && range.end == end)
            && let Some(path) = self.path_of(id)
        {
            self.passed_ends.remove(&id);
            self.repeated.remove(&RawPath::new(path));
        }
        if !self.overrun.contains(&id) {
            return;
        }
        let spans = match change {
            Change::Write { stretches, .. } => {
                Vec::from_iter(stretches.iter().map(|(range, _)| range.clone()))
            }
            _ => Vec::from_iter(change.span(length)),
        };
        if spans.iter().any(|span| span.start < length && length <= span.end) {
            self.overrun.remove(&id);
        } else if spans.iter().any(|span| span.end > length) {
            self.overrun.remove(&id);
            let is_new = self.path_of(id).is_some_and(|it| self.repeated.insert(RawPath::new(it)));
            self.passed_ends.remove(&id);
            if is_new && matches!(change, Change::Write { .. }) {
                self.passed_ends.insert(id, (length, rank));
            }
        }
    }

    /// `None` at a mount point, and for an inode that is gone.
    pub(crate) fn place_of(&self, id: InodeId) -> Option<Place> {
        let inode = self.inodes.get(&id).filter(|inode| inode.parent != id)?;
        Some(Place { folder: inode.parent, name: inode.name.clone() })
    }

    /// The absolute path of its latest name.
    pub fn path_of(&self, id: InodeId) -> Option<PathBuf> {
        let mut way = Vec::from_iter(self.ancestors(id));
        let mut path = match way.pop()? {
            Self::OWN_FOLDERS => self.directory.join(Self::OWN_FOLDERS_NAME),
            top => self.found.get(&top)?.path.to_path_buf(),
        };
        path.extend(way.iter().rev().map(|id| &*self.inodes[id].name));
        Some(path)
    }

    /// As [`path_of`](Self::path_of), but by a name that it still has. That may take a search.
    pub fn path_to(&self, id: InodeId) -> Option<PathBuf> {
        self.inode(id)?;
        if self.place_of(id).is_none_or(|place| self.at(&place) == Some(id)) {
            return self.path_of(id);
        }
        self.inodes.iter().find_map(|(&folder, inode)| {
            let (name, _) = inode.entries.iter().find(|&(_, &entry)| entry == id)?;
            Some(self.path_of(folder)?.join(&**name))
        })
    }

    /// The working directory and the shares.
    pub(crate) fn writable_roots(&self) -> impl Iterator<Item = &Path> {
        self.shares.iter().map(PathBuf::as_path).chain([&*self.directory])
    }

    pub(crate) fn is_writable(&self, path: &Path) -> bool {
        self.writable_roots().any(|root| path.starts_with(root))
    }

    pub(crate) fn at(&self, place: &Place) -> Option<InodeId> {
        self.inodes.get(&place.folder)?.entries.get(&place.name).copied()
    }

    /// Whether `folder` is `outer`, or lies in it.
    pub(crate) fn encloses(&self, outer: InodeId, folder: InodeId) -> bool {
        self.ancestors(folder).any(|id| id == outer)
    }

    /// The inode itself, and then each folder above it.
    pub(crate) fn ancestors(&self, id: InodeId) -> impl Iterator<Item = InodeId> {
        let parent = |id: &InodeId| Some(self.inodes.get(id)?.parent).filter(|it| it != id);
        std::iter::successors(Some(id), parent)
    }

    fn discover(&mut self, id: InodeId, parent: InodeId, found: Found) -> &mut Inode {
        let mut inode = Inode::new(&found.original, parent, self.is_writable(&found.path));
        inode.is_listed = inode.kind != Kind::Directory;
        if inode.kind == Kind::File && inode.bytes > 0 {
            inode.extents.insert(0..inode.bytes, Source::new(Store::Original(id), 0, 0));
        }
        self.next = self.next.max(InodeId(id.0 + 1));
        self.found.insert(id, Arc::new(found));
        self.inodes.entry(id).or_insert(inode)
    }

    fn list(
        &mut self,
        id: InodeId,
        first: InodeId,
        entries: &[(RawPath, Original)],
        is_last: bool,
    ) {
        let Some(path) = self.found.get(&id).map(|it| it.path.clone()) else { return };
        let Some(mut folder) = self.inodes.remove(&id) else { return };
        for ((name, original), child) in entries.iter().zip((first.0..).map(InodeId)) {
            // A checkpoint may hold only the first part of a listing, which is then made again.
            if folder.entries.contains_key(name) {
                continue;
            }
            let path = RawPath::new(path.join(&**name));
            let inode = self.discover(child, id, Found { path, original: original.clone() });
            (inode.links, inode.name) = (1, name.clone());
            folder.entries.insert(name.clone(), child);
        }
        folder.is_listed = is_last;
        self.inodes.insert(id, folder);
    }

    fn write(
        &mut self,
        id: InodeId,
        stretches: &[Stretch],
        time: Modified,
        freed: &mut Vec<Freed>,
    ) {
        let Some(inode) = self.inodes.get_mut(&id) else {
            return freed.extend(stretches.iter().filter_map(|it| Freed::of(it, Some(id))));
        };
        for stretch in stretches {
            inode.bytes = inode.bytes.max(stretch.0.end);
            inode.put(stretch.clone(), freed);
        }
        inode.modified = time;
        inode.version += 1;
    }

    fn bind(&mut self, at: &Place, id: InodeId, time: Modified, freed: &mut Vec<Freed>) {
        if !self.inodes.contains_key(&at.folder) {
            return;
        }
        let Some(inode) = self.inodes.get_mut(&id) else { return };
        (inode.links, inode.parent) = (inode.links + 1, at.folder);
        inode.name = at.name.clone();
        self.unbind(at, time, freed);
        self.inodes.entry(at.folder).and_modify(|it| _ = it.entries.insert(at.name.clone(), id));
    }

    /// A folder takes along whatever is in it, though no rank can remove one that is not empty.
    pub(crate) fn unbind(&mut self, at: &Place, time: Modified, freed: &mut Vec<Freed>) {
        let Some(folder) = self.inodes.get_mut(&at.folder) else { return };
        folder.modified = time;
        let mut unbound = Vec::from_iter(folder.entries.remove(&at.name));
        while let Some(id) = unbound.pop() {
            let inode = self.inodes.get_mut(&id).expect("an inode lasts as long as its names");
            inode.links -= 1;
            if inode.links == 0 {
                freed
                    .extend(inode.stretches(0..u64::MAX).filter_map(|it| Freed::of(&it, Some(id))));
                unbound.extend(inode.entries.values());
                self.inodes.remove(&id);
            }
        }
    }
}
