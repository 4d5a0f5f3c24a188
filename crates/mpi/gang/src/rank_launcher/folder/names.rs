//! Looking up, listing and changing the names in the folder.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    io::Write,
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use fuser::Errno;
use gridspan_folder::{InodeId, Operation, Place, Refusal};
use gridspan_model::{
    folder::{Kind, RawPath},
    mpi::Rank,
};
use tokio::task::spawn_blocking;

use super::{Folder, Outcome, copies::failure, open_file::OpenFile};
use crate::{
    folder_protocol::{Attributes, BLOCK_BYTES, Reply, Request, Submission},
    lock,
};

/// Stubs are numbered from here, far above any inode of the folder.
const FIRST_STUB: u64 = 1 << 62;

/// As many as Linux follows in one path.
const MAX_LINKS: usize = 40;

const MAX_NAME_BYTES: usize = 255;

/// Empty folders that only this node shows. Its own folders are mounted on them.
#[derive(Default)]
pub struct Stubs(BTreeMap<Place, InodeId>);

impl Stubs {
    /// Shows an inode of the folder's that no folder lists.
    pub fn insert(&mut self, at: Place, id: InodeId) {
        self.0.insert(at, id);
    }
}

/// Where an absolute path leads, once the links in the shared folder have been followed.
pub enum Resolved {
    Shared {
        inode: InodeId,
        is_program: bool,
    },
    /// Out of the shared folder.
    Elsewhere(PathBuf),
    Missing,
}

pub fn place(folder: InodeId, name: &OsStr) -> Outcome<Place> {
    let at = Place { folder, name: RawPath::new(name) };
    if name.len() > MAX_NAME_BYTES { Err(Errno::ENAMETOOLONG) } else { Ok(at) }
}

impl Folder {
    pub(super) async fn look_up(&self, at: Place) -> Outcome<Attributes> {
        let stub = lock(&self.stubs).0.get(&at).copied();
        let attributes = match stub {
            Some(id) => return self.attributes(id).await,
            None => attributes_in(self.ask(|| Request::LookUp(at.clone())).await),
        };
        self.with_drafts(attributes.map_err(|it| self.errno(it))?).await
    }

    pub(super) async fn attributes(&self, id: InodeId) -> Outcome<Attributes> {
        if id.0 >= FIRST_STUB {
            return Ok(stub(id));
        }
        let open = lock(&self.handles).file(id);
        match open {
            Some(file) => file.refresh(self).await,
            None => {
                let reply =
                    self.ask(|| Request::Describe { inode: id, from: 0, stretches: 0 }).await;
                attributes_in(reply).map_err(|it| self.errno(it))
            }
        }
    }

    /// The site does not know of what ranks here have written and not yet published.
    pub(super) async fn with_drafts(&self, attributes: Attributes) -> Outcome<Attributes> {
        let open = lock(&self.handles).file(attributes.id);
        match open {
            Some(file) => file.refresh(self).await,
            None => Ok(attributes),
        }
    }

    /// As [`Self::entries`], for a rank's own call.
    pub(super) async fn browse(&self, folder: InodeId) -> Outcome<Vec<(RawPath, InodeId, Kind)>> {
        self.entries(folder, true).await
    }

    pub(super) async fn entries(
        &self,
        folder: InodeId,
        is_browsing: bool,
    ) -> Outcome<Vec<(RawPath, InodeId, Kind)>> {
        let parent = self.attributes(folder).await.map_or(folder, |it| it.parent);
        let dots = [(".", folder), ("..", parent)];
        let mut all = Vec::from(dots.map(|(name, id)| (RawPath::new(name), id, Kind::Directory)));
        if folder.0 >= FIRST_STUB {
            return Ok(all);
        }
        loop {
            let after = all[2..].last().map(|it| it.0.clone());
            match self.ask(|| Request::Entries { folder, after: after.clone(), is_browsing }).await
            {
                Ok(Reply::Entries(page)) if !page.is_empty() => all.extend(page),
                Ok(_) => break,
                Err(refusal) => return Err(self.errno(refusal)),
            }
        }
        Ok(all)
    }

    pub(super) async fn operate(&self, rank: Rank, operation: Operation) -> Outcome<Reply> {
        let request = || Request::Submit(rank, Submission::Operate(operation.clone()));
        self.ask(request).await.map_err(|it| self.errno(it))
    }

    /// As `operate`, for a rank's own call: a file that it removes stays readable for those who have
    /// it open on this node.
    pub(super) async fn operate_for(
        self: &Arc<Self>,
        rank: Rank,
        operation: Operation,
    ) -> Outcome<Reply> {
        let removed = match &operation {
            Operation::Remove { at, is_folder: false }
            | Operation::Move { to: at, may_replace: true, .. } => {
                attributes_in(self.ask(|| Request::LookUp(at.clone())).await).ok()
            }
            _ => None,
        };
        let removed = removed.filter(|it| it.links == 1);
        if let (Operation::Remove { .. }, Some(file)) = (&operation, &removed) {
            self.look_for_copy(file).await;
        }
        match removed.and_then(|it| lock(&self.handles).readable_file(it.id)) {
            Some(file) => file.outlast(self, rank, self.operate(rank, operation)).await,
            None => self.operate(rank, operation).await,
        }
    }

    /// A move to one of the node's folders shows here only as a read and a removal.
    async fn look_for_copy(&self, removed: &Attributes) {
        let original_bytes = lock(&self.read).get(&removed.id).copied();
        let private = self.launcher.upgrade().and_then(|it| it.private.get().cloned());
        if let Some((original_bytes, private)) = original_bytes.zip(private) {
            let bytes = removed.bytes;
            let _ = spawn_blocking(move || private.note_removal(bytes, original_bytes)).await;
        }
    }

    /// Makes sure that this node shows a folder at this path, by adding stubs where there is none.
    pub(super) async fn make_room_for(&self, path: &Path) {
        let Some((rest, mut folder)) = self.root_of(path) else { return };
        for name in rest {
            let at = Place { folder, name: RawPath::new(name) };
            folder = match self.look_up(at.clone()).await {
                Ok(found) if found.kind == Kind::Directory => found.id,
                _ => {
                    let stubs = &mut lock(&self.stubs).0;
                    let id = InodeId(FIRST_STUB + stubs.len() as u64);
                    *stubs.entry(at).or_insert(id)
                }
            };
        }
    }

    /// The rank launcher never opens a path in its own mount: a thread that waits for an answer
    /// from its own process cannot be killed.
    pub async fn resolve(&self, path: &Path) -> Resolved {
        let mut rest: Vec<PathBuf> = parts_backwards(path).collect();
        let (mut found, mut inodes, mut links) = (PathBuf::new(), Vec::<Attributes>::new(), 0);
        while let Some(part) = rest.pop() {
            match part.components().next() {
                Some(Component::RootDir) => (found, inodes) = (part, Vec::new()),
                Some(Component::ParentDir) => _ = (found.pop(), inodes.pop()),
                Some(Component::Normal(name)) => {
                    let outer = self.roots.iter().find(|root| root.0 == found).map(|root| root.1);
                    let Some(folder) = inodes.last().map(|it| it.id).or(outer) else {
                        found.push(name);
                        continue;
                    };
                    match self.look_up(Place { folder, name: RawPath::new(name) }).await {
                        Ok(Attributes { kind: Kind::Link(target), .. }) if links < MAX_LINKS => {
                            links += 1;
                            rest.extend(parts_backwards(&target));
                        }
                        Ok(inode) => _ = (found.push(name), inodes.push(inode)),
                        Err(_) => return Resolved::Missing,
                    }
                }
                _ => {}
            }
            if self.kept.contains(&found) {
                return Resolved::Elsewhere(rest.iter().rev().fold(found, |all, it| all.join(it)));
            }
        }
        match inodes.last() {
            Some(it) => Resolved::Shared {
                inode: it.id,
                is_program: it.kind == Kind::File && it.mode & 0o111 != 0,
            },
            None => Resolved::Elsewhere(found),
        }
    }

    /// The working directory.
    pub(super) async fn top(&self) -> Result<InodeId> {
        let directory = self.directory()?;
        if let Resolved::Shared { inode, .. } = self.resolve(&directory).await {
            return Ok(inode);
        }
        let root = self.roots.iter().find(|(path, _)| *path == directory);
        Ok(root.context("the job's folder is gone")?.1)
    }

    /// Writes out a file as the ranks here would read it.
    pub async fn copy(&self, inode: InodeId, to: &mut impl Write) -> Result<()> {
        let open = lock(&self.handles).file(inode);
        let file = open.unwrap_or_else(|| OpenFile::new(inode).into());
        let Attributes { kind: Kind::File, bytes, .. } =
            file.refresh(self).await.map_err(failure)?
        else {
            bail!("it is not a file")
        };
        for start in (0..bytes).step_by(BLOCK_BYTES as usize) {
            let part = file.read(self, start..start + BLOCK_BYTES, 0, false).await;
            to.write_all(&part.map_err(failure)?)?;
        }
        Ok(())
    }

    fn root_of<'a>(&self, path: &'a Path) -> Option<(&'a Path, InodeId)> {
        self.roots.iter().find_map(|(root, id)| Some((path.strip_prefix(root).ok()?, *id)))
    }
}

pub fn stub(id: InodeId) -> Attributes {
    let (kind, parent, found, mode, links) = (Kind::Directory, id, None, 0o555, 1);
    let (modified, bytes, stored_bytes, version, is_writable, was_linked) = Default::default();
    Attributes {
        id,
        kind,
        mode,
        modified,
        bytes,
        stored_bytes,
        links,
        version,
        is_writable,
        was_linked,
        parent,
        found,
        maker: None,
    }
}

fn attributes_in(answer: Result<Reply, Refusal>) -> Result<Attributes, Refusal> {
    match answer? {
        Reply::Inode(attributes, _) => Ok(attributes),
        _ => Err(Refusal::Stale),
    }
}

fn parts_backwards(path: &Path) -> impl Iterator<Item = PathBuf> {
    path.components().rev().map(|it| it.as_os_str().into())
}
