//! A seat's output folder: which seats share it, and which of its files the ranks have written.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
};

use anyhow::Result;
use gridspan_model::mpi::Rank;
use gridspan_schedule::gang::Shelf;

use super::{
    Seat,
    snapshots::{Files, files_under},
    workplace::Brought,
};
use crate::gang::protocol::FolderId;

/// Seconds and nanoseconds, by a file system's clock.
type Stamp = (i64, i64);

pub struct Outputs {
    root: PathBuf,
    mark: PathBuf,
    /// Before any rank was started.
    began: Stamp,
    /// By their names in this folder. An argument that names an earlier output has it sent along.
    brought: BTreeMap<PathBuf, Brought>,
}

impl Outputs {
    pub fn prepare(seat: &Seat, root: PathBuf, brought: Vec<Brought>) -> io::Result<Self> {
        // Only the ranks that write to it need it.
        let _ = fs::create_dir_all(&root);
        // A file system's clock is coarser than the node's, and may be another machine's.
        let probe = tempfile::tempfile_in(&root).and_then(|file| file.metadata());
        let began = changed(&probe.or_else(|_| seat.scratch.root().metadata())?);
        let mark = root.join(format!(".gridspan-{}-{}", seat.gang.job, seat.gang.incarnation));
        let inside = |it: Brought| Some((it.place.strip_prefix(&root).ok()?.to_owned(), it));
        let brought = brought.into_iter().filter_map(inside).collect();
        Ok(Self { root, mark, began, brought })
    }

    /// Seats learn that they share the folder from a mark in it. Its inode and its time of birth would
    /// not do: machines that are alike make folders that are alike.
    pub async fn mark(&self) -> Option<FolderId> {
        let drawn = rand::random::<u128>();
        for it in self.brought.values().filter(|it| it.path != it.place) {
            if it.is_rewritten().await {
                // No other seat can see this copy.
                return Some(FolderId(drawn));
            }
        }
        self.root.is_dir().then_some(())?;
        // A link is made whole or not at all, on a network file system too.
        let _ = symlink(drawn.to_string(), &self.mark);
        let found = self.mark.read_link().ok().and_then(|target| target.to_str()?.parse().ok());
        Some(FolderId(found.unwrap_or(drawn)))
    }

    pub async fn shelve(&self, rank: Rank) -> Result<BTreeMap<Shelf, Files>> {
        self.unmark();
        let mut found = BTreeMap::new();
        // Links beside the outputs often lead to a site's inputs, which are large.
        for (name, path) in files_under(&self.root, false)? {
            found.insert(name, (self.shelf_for(&path, rank)?, path));
        }
        for (name, it) in &self.brought {
            if it.is_rewritten().await {
                found.insert(name.clone(), (Shelf::Rank(rank), it.path.clone()));
            } else if it.path == it.place {
                found.entry(name.clone()).and_modify(|(shelf, _)| *shelf = Shelf::Leftover(rank));
            }
        }
        let mut shelves = BTreeMap::<_, Files>::new();
        for (name, (shelf, path)) in found {
            shelves.entry(shelf).or_default().push((name, path));
        }
        Ok(shelves)
    }

    /// A program can give a file any time of writing, but not any time of change.
    fn shelf_for(&self, path: &Path, rank: Rank) -> io::Result<Shelf> {
        let file = path.metadata()?;
        Ok(match () {
            _ if changed(&file) < self.began => Shelf::Leftover(rank),
            _ if (file.mtime(), file.mtime_nsec()) < self.began => Shelf::Backdated(rank),
            _ => Shelf::Rank(rank),
        })
    }

    fn unmark(&self) {
        let _ = fs::remove_file(&self.mark);
    }
}

impl Drop for Outputs {
    fn drop(&mut self) {
        self.unmark();
    }
}

fn changed(file: &fs::Metadata) -> Stamp {
    (file.ctime(), file.ctime_nsec())
}
