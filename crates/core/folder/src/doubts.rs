//! Changes that seem to begin the next step, and may as well belong to the present one. The two
//! make the same calls, so the checkpoint that is at stake is skipped.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::mpi::Rank;
use rangemap::RangeSet;

use crate::{InodeId, Intent, Operation, Place};

/// Why a cut may lie within a step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Doubt {
    /// A part of a new restart file is written again. That may be its header.
    Header,
    /// The restart file has been given a number. It may be a backup, or have been a draft.
    Renamed,
    /// This rank's first change to the restart state has come after the restart file.
    LateRank(Rank),
}

/// What tells a doubtful change from a sure one.
#[derive(Default)]
pub(crate) struct Evidence {
    /// The restart files that this step has made or emptied, with what their first writer wrote.
    renewed: BTreeMap<InodeId, Option<RangeSet<u64>>>,
    /// The name with a number that a restart file was last given, by the name that it had.
    numbered: BTreeMap<Place, Place>,
    /// The ranks that have changed the restart state in this step.
    changers: BTreeSet<Rank>,
}

impl Evidence {
    pub(crate) fn begin_step(&mut self) {
        self.renewed.clear();
        self.changers.clear();
    }

    pub(crate) fn note_renewed(&mut self, inode: InodeId) {
        self.renewed.insert(inode, None);
    }

    pub(crate) fn note_finished(&mut self, inode: InodeId, written: Option<&RangeSet<u64>>) {
        if let Some(first @ None) = self.renewed.get_mut(&inode) {
            *first = written.cloned();
        }
    }

    pub(crate) fn note_changer(&mut self, rank: Rank) {
        self.changers.insert(rank);
    }

    /// Returns whether the change gives a restart file a number that it did not get last time.
    pub(crate) fn note_renaming(&mut self, intent: &Intent) -> bool {
        let Some((from, to, _)) = extension(intent).filter(|_| !self.is_backup(intent)) else {
            return false;
        };
        self.numbered.insert(from.clone(), to.clone());
        true
    }

    pub(crate) fn may_be_header(&self, intent: &Intent) -> bool {
        let Intent::Write(inode, range) = intent else { return false };
        let Some(Some(written)) = self.renewed.get(inode) else { return false };
        written.overlapping(range).any(|run| run.start < range.start || range.end < run.end)
    }

    pub(crate) fn may_be_late(&self, rank: Rank) -> bool {
        !self.changers.is_empty() && !self.changers.contains(&rank)
    }

    /// A draft that is renamed into place makes the same calls as a file that is renamed to a backup
    /// before the next is written. Only the names differ: a backup's is the file's with an ending,
    /// which has no number or always the same.
    pub(crate) fn is_backup(&self, intent: &Intent) -> bool {
        extension(intent).is_some_and(|(from, to, has_number)| {
            !has_number || self.numbered.get(from) == Some(to)
        })
    }
}

/// The two names of a move that adds an ending to a name, and whether that has a number.
fn extension(intent: &Intent) -> Option<(&Place, &Place, bool)> {
    let Intent::Operate(Operation::Move { from, to, .. }) = intent else { return None };
    let [old, new] = [from, to].map(|place| place.name.to_string_lossy());
    let ending = new.strip_prefix(&*old).filter(|ending| !ending.is_empty())?;
    Some((from, to, ending.contains(char::is_numeric)))
}
