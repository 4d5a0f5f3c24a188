//! What ranks ask of the names in a folder, and whether they may have it.

use std::collections::BTreeMap;

use gridspan_model::folder::{ENVIRONMENT_MARKS, Kind, Original, RawPath};
use serde::{Deserialize, Serialize};

use crate::{Change, Inode, InodeId, Place, Tree};

/// Keeps a message far below the limit of a frame, even if every entry is a long link.
const LISTED_AT_ONCE: usize = 2048;

/// A change to names. Unlike a write it can be refused, so a rank waits for the sequencer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    /// Unless it `is_exclusive`, a file that is there already will do.
    Make {
        at: Place,
        kind: Kind,
        mode: u32,
        is_exclusive: bool,
    },
    Link {
        inode: InodeId,
        at: Place,
    },
    Remove {
        at: Place,
        is_folder: bool,
    },
    Move {
        from: Place,
        to: Place,
        may_replace: bool,
    },
}

/// Why a request was not carried out. Most stand for an `errno`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// To be asked again once this folder of the user's has been listed.
    Unlisted(InodeId),
    Missing,
    Exists,
    NotFolder,
    IsFolder,
    NotEmpty,
    /// A folder would be moved into itself.
    Loop,
    /// It is outside the working directory.
    ReadOnly,
    /// The inode has lost its last name.
    Stale,
    Locked,
    /// The user's site will not show it, for this reason.
    Denied(String),
}

impl Tree {
    pub fn entries(&self, folder: InodeId) -> Result<&BTreeMap<RawPath, InodeId>, Refusal> {
        match self.inode(folder).ok_or(Refusal::Missing)? {
            it if it.kind != Kind::Directory => Err(Refusal::NotFolder),
            it if !it.is_listed => Err(Refusal::Unlisted(folder)),
            it => Ok(&it.entries),
        }
    }

    pub fn look_up(&self, at: &Place) -> Result<InodeId, Refusal> {
        self.entries(at.folder)?.get(&at.name).copied().ok_or(Refusal::Missing)
    }

    /// Whether the folder is, or lies in, a Python or Conda environment.
    pub fn is_in_environment(&self, folder: InodeId) -> bool {
        let parent = |id: &InodeId| Some(self.inode(*id)?.parent).filter(|it| it != id);
        let is_marked = |folder| {
            let has = |name| self.at(&Place { folder, name: RawPath::new(name) }).is_some();
            ENVIRONMENT_MARKS.into_iter().any(has)
        };
        std::iter::successors(Some(folder), parent).any(is_marked)
    }

    /// How many of the user's files and folders have been listed.
    pub fn listed_count(&self) -> usize {
        self.found.len()
    }

    /// The inode that the operation is about, and the change that it takes, if any.
    pub fn decide(&self, operation: Operation) -> Result<(InodeId, Option<Change>), Refusal> {
        match operation {
            Operation::Make { at, kind, mode, is_exclusive } => match self.look_up(&at) {
                Ok(id) if !is_exclusive && self.inodes[&id].kind == Kind::File => Ok((id, None)),
                Ok(_) => Err(Refusal::Exists),
                Err(_) => {
                    self.changeable(&at)?;
                    Ok((self.next, Some(Change::Make { inode: self.next, at, kind, mode })))
                }
            },
            Operation::Link { inode, at } => match (self.changeable(&at)?, self.inode(inode)) {
                (Some(_), _) => Err(Refusal::Exists),
                (_, None) => Err(Refusal::Missing),
                (_, Some(Inode { kind: Kind::Directory, .. })) => Err(Refusal::IsFolder),
                (_, Some(Inode { is_writable: false, .. })) => Err(Refusal::ReadOnly),
                _ => Ok((inode, Some(Change::Link { inode, at }))),
            },
            Operation::Remove { at, is_folder } => {
                let inode = self.changeable(&at)?.ok_or(Refusal::Missing)?;
                self.removable(inode, is_folder)?;
                Ok((inode, Some(Change::Remove { inode, at })))
            }
            Operation::Move { from, to, may_replace } => {
                let (moved, replaced) = (self.changeable(&from)?, self.changeable(&to)?);
                let inode = moved.ok_or(Refusal::Missing)?;
                match replaced {
                    Some(_) if !may_replace => return Err(Refusal::Exists),
                    Some(same) if same == inode => return Ok((inode, None)),
                    _ if self.encloses(inode, to.folder) => return Err(Refusal::Loop),
                    Some(old) => {
                        self.removable(old, self.inodes[&inode].kind == Kind::Directory)?
                    }
                    None => {}
                }
                Ok((inode, Some(Change::Move { inode, from, to })))
            }
        }
    }

    /// The changes that record a listing of one of the user's folders, unless it has one.
    pub fn listing(&self, folder: InodeId, entries: &[(RawPath, Original)]) -> Vec<Change> {
        if self.entries(folder) != Err(Refusal::Unlisted(folder)) {
            return Vec::new();
        }
        let part = |start: usize| {
            let end = entries.len().min(start + LISTED_AT_ONCE);
            let (first, is_last) = (InodeId(self.next.0 + start as u64), end == entries.len());
            Change::Listed { folder, first, entries: entries[start..end].to_vec(), is_last }
        };
        (0..entries.len().max(1)).step_by(LISTED_AT_ONCE).map(part).collect()
    }

    /// What is at a place whose name may be given or taken away.
    fn changeable(&self, at: &Place) -> Result<Option<InodeId>, Refusal> {
        let found = self.entries(at.folder)?.get(&at.name).copied();
        if self.inodes[&at.folder].is_writable { Ok(found) } else { Err(Refusal::ReadOnly) }
    }

    fn removable(&self, inode: InodeId, as_folder: bool) -> Result<(), Refusal> {
        match (self.inodes[&inode].kind == Kind::Directory, as_folder) {
            (true, false) => Err(Refusal::IsFolder),
            (false, true) => Err(Refusal::NotFolder),
            (true, true) if !self.entries(inode)?.is_empty() => Err(Refusal::NotEmpty),
            _ => Ok(()),
        }
    }
}
