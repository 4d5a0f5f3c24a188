//! The `fcntl` and `flock` locks of a whole job.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use gridspan_model::mpi::Rank;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::InodeId;

/// Whom Linux takes for the holder of a lock: a process, or an open file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockOwner {
    /// The first rank of its node.
    pub node: Rank,
    pub id: u64,
    /// The two families of locks do not see each other.
    pub is_flock: bool,
}

/// Whether a lock admits other readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockKind {
    Shared,
    Exclusive,
}

/// A lock on a range of a file, or a request for one. With no kind, it unlocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub inode: InodeId,
    pub owner: LockOwner,
    pub range: Range<u64>,
    pub kind: Option<LockKind>,
}

/// The locks that are held. They end with the incarnation, as its processes do.
#[derive(Default)]
pub struct Locks {
    held: BTreeMap<InodeId, BTreeMap<LockOwner, RangeMap<u64, LockKind>>>,
    closing: BTreeSet<(InodeId, LockOwner)>,
}

impl Locks {
    /// Linux reports the end of an open file's lock only some time after its last `close`.
    pub fn note_close(&mut self, inode: InodeId, owner: LockOwner) {
        self.closing.insert((inode, owner));
    }

    /// Whether the lock that is in the way may have ended already.
    pub fn may_soon_admit(&self, wanted: &Lock) -> bool {
        self.conflict(wanted).is_some_and(|held| self.closing.contains(&(held.inode, held.owner)))
    }

    /// Whether to wait for this `fcntl` lock would close a ring of owners that wait for each other.
    pub fn would_deadlock(&self, wanted: &Lock, waiting: &[&Lock]) -> bool {
        let holder = |lock: &Lock| Some(self.conflict(lock)?.owner);
        let next = |owner: &LockOwner| holder(waiting.iter().find(|lock| lock.owner == *owner)?);
        let mut holders = std::iter::successors(holder(wanted), next).take(waiting.len() + 1);
        !wanted.owner.is_flock && holders.any(|owner| owner == wanted.owner)
    }

    /// Another owner's lock that is in the way.
    pub fn conflict(&self, wanted: &Lock) -> Option<Lock> {
        let (inode, kind) = (wanted.inode, wanted.kind?);
        let is_rival = |it: &LockOwner| *it != wanted.owner && it.is_flock == wanted.owner.is_flock;
        self.held.get(&inode)?.iter().filter(|(it, _)| is_rival(it)).find_map(|(&owner, held)| {
            let mut held = held.overlapping(&wanted.range);
            let (range, &kind) =
                held.find(|(_, it)| [kind, **it].contains(&LockKind::Exclusive))?;
            Some(Lock { inode, owner, range: range.clone(), kind: Some(kind) })
        })
    }

    /// False if another lock is in the way. As on Linux, an owner that converts its `flock` then
    /// has lost the old one, so that two who convert cannot wait for each other.
    pub fn set(&mut self, lock: &Lock) -> bool {
        self.closing.remove(&(lock.inode, lock.owner));
        let is_free = self.conflict(lock).is_none();
        if !lock.range.is_empty() && (is_free || lock.owner.is_flock) {
            let owners = self.held.entry(lock.inode).or_default();
            let held = owners.entry(lock.owner).or_default();
            match lock.kind.filter(|_| is_free) {
                Some(kind) => held.insert(lock.range.clone(), kind),
                None => held.remove(lock.range.clone()),
            }
            if held.is_empty() && owners.remove(&lock.owner).is_some() && owners.is_empty() {
                self.held.remove(&lock.inode);
            }
        }
        is_free
    }
}
