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
};
use crate::gang::protocol::FolderId;

/// Seconds and nanoseconds, by a file system's clock.
type Stamp = (i64, i64);

pub struct Outputs {
    root: PathBuf,
    mark: PathBuf,
    /// Before any rank was started.
    began: Stamp,
}

impl Outputs {
    pub fn prepare(seat: &Seat, root: PathBuf) -> io::Result<Self> {
        // Only the ranks that write to it need it.
        let _ = fs::create_dir_all(&root);
        // A file system's clock is coarser than the node's, and may be another machine's.
        let probe = tempfile::tempfile_in(&root).and_then(|file| file.metadata());
        let began = changed(&probe.or_else(|_| seat.scratch.root().metadata())?);
        let mark = root.join(format!(".gridspan-{}-{}", seat.gang.job, seat.gang.incarnation));
        Ok(Self { root, mark, began })
    }

    /// Seats learn that they share the folder from a mark in it. Its inode and its time of birth would
    /// not do: machines that are alike make folders that are alike.
    pub fn mark(&self) -> Option<FolderId> {
        let drawn = rand::random::<u128>();
        self.root.is_dir().then_some(())?;
        // A link is made whole or not at all, on a network file system too.
        let _ = symlink(drawn.to_string(), &self.mark);
        let found = self.mark.read_link().ok().and_then(|target| target.to_str()?.parse().ok());
        Some(FolderId(found.unwrap_or(drawn)))
    }

    pub fn shelve(&self, rank: Rank) -> Result<BTreeMap<Shelf, Files>> {
        self.unmark();
        let mut shelves = BTreeMap::<_, Files>::new();
        for (name, path) in files_under(&self.root)? {
            shelves.entry(self.shelf_for(&path, rank)?).or_default().push((name, path));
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
