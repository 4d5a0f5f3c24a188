//! What ranks ask of the names in a folder, and whether they may have it.

use std::collections::BTreeMap;

use gridspan_model::folder::{Kind, Original, RawPath};
use serde::{Deserialize, Serialize};

use crate::{Change, Inode, InodeId, Place, Tree};

/// Keeps a message far below the limit of a frame, even if every entry is a long link.
const LISTED_AT_ONCE: usize = 2048;

/// Linux takes no longer path, so none could be delivered. Saving a tree spells out every path, and
/// without a bound its memory would grow as the square of the depth.
const MAX_PATH_BYTES: usize = 4096;

/// The reason with which a longer one is denied.
pub const TOO_LONG: &str = "a path in the job's folder may have at most 4,096 bytes";

/// The longest name that a rank can give, with its slash.
const MAX_STEP_BYTES: usize = 256;

/// The bits of a folder's mode that let its owner change its names.
const CHANGING: u32 = 0o300;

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
    /// A name would lead from the job's folder to a file of `$GRIDSPAN_CHECKPOINT`, or the other way.
    OtherDevice,
    /// The user's site will not show it, or the folder cannot hold it, for this reason.
    Denied(String),
    Deadlock,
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

    /// As [`decide`](Self::decide), for a rank's own call, which must obey the folders' modes.
    pub fn decide_for_rank(
        &self,
        operation: Operation,
    ) -> Result<(InodeId, Option<Change>), Refusal> {
        let (inode, change) = self.decide(operation)?;
        let (_, taken, given) = change.as_ref().map(Change::touches).unwrap_or_default();
        let is_protected = |at: &Place| self.inodes[&at.folder].mode & CHANGING != CHANGING;
        if taken.into_iter().chain(given).any(is_protected) {
            return Err(Refusal::Denied("the folder is write-protected".into()));
        }
        Ok((inode, change))
    }

    /// The inode that the operation is about, and the change that it takes, if any.
    pub fn decide(&self, operation: Operation) -> Result<(InodeId, Option<Change>), Refusal> {
        let is_own = |id| self.encloses(Self::OWN_FOLDERS, id);
        match operation {
            Operation::Link { inode, at } if is_own(inode) != is_own(at.folder) => {
                Err(Refusal::OtherDevice)
            }
            Operation::Move { from, to, .. } if is_own(from.folder) != is_own(to.folder) => {
                Err(Refusal::OtherDevice)
            }
            Operation::Make { at, kind, mode, is_exclusive } => match self.look_up(&at) {
                Ok(id) if !is_exclusive && self.inodes[&id].kind == Kind::File => Ok((id, None)),
                Ok(_) => Err(Refusal::Exists),
                Err(_) => {
                    self.changeable(&at)?;
                    self.require_room(&at, 0)?;
                    Ok((self.next, Some(Change::Make { inode: self.next, at, kind, mode })))
                }
            },
            Operation::Link { inode, at } => match (self.changeable(&at)?, self.inode(inode)) {
                (Some(_), _) => Err(Refusal::Exists),
                (_, None) => Err(Refusal::Missing),
                (_, Some(Inode { kind: Kind::Directory, .. })) => Err(Refusal::IsFolder),
                (_, Some(Inode { is_writable: false, .. })) => Err(Refusal::ReadOnly),
                _ => self.require_room(&at, 0).map(|()| (inode, Some(Change::Link { inode, at }))),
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
                if from.folder != to.folder || step_bytes(&to.name) > step_bytes(&from.name) {
                    self.require_room(&to, self.longest_path_within(inode))?;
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

    /// Refuses a name whose path from the mount point, with `more_bytes` after it, is too long.
    fn require_room(&self, at: &Place, more_bytes: usize) -> Result<(), Refusal> {
        let own_bytes = step_bytes(&at.name) + more_bytes;
        // A folder's name is found by searching the one above, which few paths are deep enough to need.
        if own_bytes + self.ancestors(at.folder).count() * MAX_STEP_BYTES <= MAX_PATH_BYTES {
            return Ok(());
        }
        let name_of = |id| {
            let beside = &self.inode(self.inode(id)?.parent)?.entries;
            beside.iter().find_map(|(name, &entry)| (entry == id).then_some(name))
        };
        let above_bytes: usize =
            self.ancestors(at.folder).filter_map(name_of).map(step_bytes).sum();
        if above_bytes + own_bytes <= MAX_PATH_BYTES {
            return Ok(());
        }
        Err(Refusal::Denied(TOO_LONG.into()))
    }

    fn longest_path_within(&self, folder: InodeId) -> usize {
        let (mut longest_bytes, mut waiting) = (0, vec![(folder, 0)]);
        while let Some((id, bytes)) = waiting.pop() {
            longest_bytes = longest_bytes.max(bytes);
            let entries = self.inodes[&id].entries.iter();
            waiting.extend(entries.map(|(name, &entry)| (entry, bytes + step_bytes(name))));
        }
        longest_bytes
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

/// What a name adds to a path.
fn step_bytes(name: &RawPath) -> usize {
    name.as_os_str().len() + 1
}
