//! Whether a checkpoint can leave out some changes of the log and hold later ones.
//!
//! It cannot if a change that it holds may have depended on one that it leaves out: an `rmdir` on
//! the moves that emptied the folder, say. The folder was never in that state, and never could be.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use rangemap::RangeSet;

use crate::{Change, InodeId, Place, Tree};

/// A rank changed this file or folder before its checkpoint, and on top of what another had done
/// after its own.
#[derive(Debug, PartialEq)]
pub struct Entangled {
    /// Its name within its folder, for messages.
    pub name: PathBuf,
}

/// The changes that a checkpoint has left out so far, as it goes through the log.
#[derive(Default)]
pub(crate) struct Omissions {
    /// The names that they gave or took away.
    names: BTreeSet<Place>,
    /// What they changed, and all the folders above that.
    changed: BTreeSet<InodeId>,
    moved: BTreeSet<InodeId>,
    /// The bytes that they wrote or cut off.
    written: BTreeMap<InodeId, RangeSet<u64>>,
}

impl Omissions {
    /// `tree` is the checkpoint's, up to this change.
    pub fn leave_out(&mut self, tree: &Tree, change: &Change) {
        let (inode, taken, given) = change.touches();
        self.names.extend(taken.into_iter().chain(given).cloned());
        self.changed.extend(involved(tree, change));
        let Some(inode) = inode else { return };
        match change {
            Change::Move { .. } => _ = self.moved.insert(inode),
            Change::Write { stretches, .. } => {
                let ranges = stretches.iter().map(|it| it.0.clone()).filter(|it| !it.is_empty());
                self.written.entry(inode).or_default().extend(ranges);
            }
            &Change::Set { bytes: Some(bytes), .. } if bytes < u64::MAX => {
                self.written.entry(inode).or_default().insert(bytes..u64::MAX);
            }
            _ => {}
        }
    }

    /// Whether the checkpoint can hold this change. It `is_late` if it is held only because a
    /// change that comes later needs the file or folder that it makes.
    pub fn admit(&mut self, tree: &Tree, change: &Change, is_late: bool) -> bool {
        let (Some(inode), taken, given) = change.touches() else { return true };
        let replaced = given.and_then(|at| tree.at(at));
        let depends = match change {
            Change::Link { .. } | Change::Remove { .. } | Change::Move { .. } => {
                replaced.iter().chain([&inode]).any(|it| self.changed.contains(it))
            }
            Change::Write { stretches, .. } => self.written.get(&inode).is_some_and(|written| {
                stretches.iter().any(|(range, _)| !range.is_empty() && written.overlaps(range))
            }),
            // Nothing is left of what the others did to it.
            Change::Set { bytes: Some(0), .. } => {
                self.written.remove(&inode);
                false
            }
            _ => false,
        };
        if is_late {
            self.changed.extend(involved(tree, change));
        }
        !depends
            && !taken.into_iter().chain(given).any(|name| self.names.contains(name))
            && (self.moved.is_empty() || !involved(tree, change).any(|it| self.moved.contains(&it)))
    }
}

impl Entangled {
    pub(crate) fn new(tree: &Tree, change: &Change) -> Self {
        let (inode, taken, given) = change.touches();
        let in_its_folder = || {
            let entries = &tree.inode(tree.inode(inode?)?.parent)?.entries;
            Some(entries.iter().find(|(_, id)| Some(**id) == inode)?.0)
        };
        let name = taken.or(given).map(|it| &it.name).or_else(in_its_folder);
        Self { name: name.map_or("a file".into(), |it| it.to_path_buf()) }
    }
}

/// The change's inode, and the folders above it and above the names that it gives or takes away.
fn involved(tree: &Tree, change: &Change) -> impl Iterator<Item = InodeId> {
    let (inode, taken, given) = change.touches();
    let folders = taken.into_iter().chain(given).map(|it| it.folder);
    folders.chain(inode).flat_map(|id| tree.ancestors(id))
}
