//! Records what a site's ranks have learned of the user's folder without reading a file, so that the
//! job is not taken for the same once they would learn something else.

use std::collections::BTreeSet;

use gridspan_folder::{Change, InodeId, Place};

use super::Folder;
use crate::folder_protocol::Submission;

/// Bounds a checkpoint's list of the names that one site's ranks have looked for in vain. A further
/// one counts as a listing of its folder.
const MOST_MISSED: usize = 16_384;

/// What this site has put in the log already.
#[derive(Default)]
pub struct Looks {
    /// In the job's own folders, and in the user's.
    missed: [BTreeSet<Place>; 2],
    browsed: BTreeSet<InodeId>,
    seen: BTreeSet<InodeId>,
}

impl Folder {
    pub(super) fn note_miss(&self, at: &Place) {
        let whose = usize::from(self.state().mirror.head().found(at.folder).is_some());
        if self.state().looks.missed[whose].len() >= MOST_MISSED {
            return self.note_listing(at.folder);
        }
        self.note_look(Change::Missed(at.clone()), |looks| looks.missed[whose].insert(at.clone()));
    }

    pub(super) fn note_listing(&self, folder: InodeId) {
        self.note_look(Change::Browsed(folder), |looks| looks.browsed.insert(folder));
    }

    pub(super) fn note_find(&self, inode: InodeId) {
        if self.state().mirror.head().found(inode).is_some() {
            self.note_look(Change::Seen(inode), |looks| looks.seen.insert(inode));
        }
    }

    fn note_look(&self, look: Change, is_news: impl FnOnce(&mut Looks) -> bool) {
        if is_news(&mut self.state().looks) {
            self.submit(0, Submission::Record(look));
        }
    }
}
