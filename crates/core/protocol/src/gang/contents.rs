//! What a checkpoint or a result holds, and which of the ranks' files it would lose.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use gridspan_model::{
    folder::{Modified, RawPath, SavedChanges},
    job::Blob,
    mpi::{Folder, Rank, Transcript},
    version::{Ignorable, Requires, Since},
};
use serde::{Deserialize, Serialize};

/// A file set's list is one entry of the log, and must fit a frame with room to spare.
pub const MAX_FILES: usize = 50_000;

/// A message names this many lost files for each reason, and counts the rest.
const NAMED_FILES: usize = 20;

/// The files and the printed output of one checkpoint, or of a job's end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    pub folders: BTreeMap<FileGroup, Folder>,
    pub printed: Transcript,
    /// Only in the log of release 0.3: what the ranks had written to the output folder so far.
    pub written: BTreeMap<PathBuf, Blob>,
    /// Files that the result will lack. In a checkpoint: if the job restarts from it.
    pub lost: BTreeSet<(Loss, PathBuf)>,
    /// The ranks' changes to their shared folder.
    #[serde(default)]
    pub changes: Since<3, SavedChanges>,
    /// What else is to be known of the ranks' own folders in `folders`.
    #[serde(default)]
    pub layouts: Ignorable<BTreeMap<Rank, Layout>>,
}

/// Every name in a rank's own folder, with what it is and when it was last written.
pub type Layout = BTreeMap<PathBuf, (Shape, Modified)>;

/// What a name in a [`Layout`] is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shape {
    File,
    Folder,
    /// A symbolic link, with its target.
    Link(RawPath),
    /// Another name of the file that has this one.
    HardLink(PathBuf),
}

/// Whose files a folder holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileGroup {
    /// A rank's restart files.
    Rank(Rank),
    /// Only in the log of release 0.3, as is the next: changed in this rank's output folder.
    Written(Rank, FolderId),
    /// In this rank's output folder, but not changed in this incarnation.
    Leftover(Rank),
}

/// The same for all nodes that share an output folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FolderId(pub u128);

/// Why a file that a rank wrote is not in the result as it would be on one cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Loss {
    /// It is in a scratch folder, which is deleted when the job ends.
    Uncollected,
    /// Ranks that share no folder each wrote a file of this name.
    Conflict,
    /// It was written before the checkpoint that the job restarted from.
    Restart,
    /// The checkpoint that the job restarted from may hold later writes to a file in this folder.
    /// Only in earlier logs, since such a checkpoint is now skipped.
    Mapping(Requires<3>),
    /// It is in the ranks' own `/tmp` or `/var/tmp`, and may be scratch or an output.
    Temporary,
    /// Ranks read this file of the user's, and nobody could confirm that it has not changed since.
    Unchecked,
}

impl Loss {
    /// Whether it fails the job. Otherwise the job is done, and its commands exit with 5.
    pub fn is_fatal(self) -> bool {
        !matches!(self, Self::Temporary | Self::Unchecked)
    }
}

impl FileGroup {
    pub fn rank(self) -> Rank {
        let (Self::Rank(rank) | Self::Written(rank, _) | Self::Leftover(rank)) = self;
        rank
    }
}

impl Contents {
    pub fn extend(&mut self, other: Self) {
        self.folders.extend(other.folders);
        self.printed.extend(other.printed);
        self.written.extend(other.written);
        self.lost.extend(other.lost);
        self.changes.extend(other.changes.0);
        self.layouts.extend(other.layouts.0);
    }

    pub fn file_count(&self) -> usize {
        let files = self.folders.values().map(BTreeMap::len).sum::<usize>();
        files.max(self.layouts.values().map(BTreeMap::len).sum()) + self.written.len()
    }

    /// All that is stored for it.
    pub fn blobs(&self) -> impl Iterator<Item = Blob> {
        let files = self.folders.values().flat_map(Folder::values).map(|file| file.blob);
        let printed = self.printed.values().flatten().map(|segment| segment.blob);
        files.chain(printed).chain(self.changes.blobs())
    }

    /// Merges the output folders of a job that began from the checkpoint `start`. Also returns
    /// messages that name the fatal losses and the others, if there are any.
    pub fn outputs(&self, start: &Self) -> (Folder, Option<String>, Option<String>) {
        let (mut outputs, mut writers, mut lost) =
            (Folder::new(), BTreeMap::new(), self.lost.clone());
        // The groups of written files come first, so a leftover never hides one.
        for (&group, folder) in &self.folders {
            for (name, &file) in folder {
                let first = *outputs.entry(name.clone()).or_insert(file);
                let conflicts = match group {
                    // Even with equal bytes, since each rank may have appended its own line.
                    FileGroup::Written(_, id) => *writers.entry(name).or_insert(id) != id,
                    _ => !writers.contains_key(name) && first.blob != file.blob,
                };
                lost.extend(conflicts.then(|| (Loss::Conflict, name.clone())));
            }
        }
        let gone = start.written.keys().filter(|&name| !outputs.contains_key(name));
        lost.extend(gone.map(|name| (Loss::Restart, name.clone())));
        for (_, name) in
            lost.iter().filter(|(loss, _)| loss.is_fatal() && *loss != Loss::Uncollected)
        {
            outputs.remove(name);
        }
        lost.extend(start.lost.iter().cloned());
        let (fatal, others) = lost.into_iter().partition(|(loss, _)| loss.is_fatal());
        (outputs, describe(&fatal).map(|it| format!("files were lost: {it}")), describe(&others))
    }
}

fn describe(lost: &BTreeSet<(Loss, PathBuf)>) -> Option<String> {
    let reasons = [
        (
            Loss::Uncollected,
            "ranks wrote these in a folder that goes with the job, and only the job's own \
             folder comes back",
        ),
        (
            Loss::Conflict,
            "ranks that share no folder have each changed these. Later versions are beside them, as \
             NAME.from-rank-N",
        ),
        (
            Loss::Restart,
            "these outputs were written before the checkpoint that the job restarted from, by \
             ranks that take no checkpoints and share no folder",
        ),
        (
            Loss::Mapping(Requires),
            "ranks of one node wrote through mappings of one file while only some had taken the \
             checkpoint that the job restarted from. Give each rank a file of its own, or call \
             msync and a barrier before each checkpoint and a barrier after it. The file is in",
        ),
        (
            Loss::Temporary,
            "ranks left these in their own /tmp or /var/tmp, which are gone. Have outputs written \
             to the job's folder (for Madagascar, DATAPATH=./), and scratch to $TMPDIR",
        ),
        (
            Loss::Unchecked,
            "your site could not confirm that these inputs stayed as the ranks read them, so check \
             that nobody changed them while the job ran",
        ),
    ];
    let sentence = |(loss, reason): (Loss, &str)| {
        let files = lost.iter().filter(|(why, _)| *why == loss);
        let mut names: Vec<_> = files.map(|(_, name)| name.display().to_string()).collect();
        if let Some(more @ 1..) = names.len().checked_sub(NAMED_FILES) {
            names.splice(NAMED_FILES.., [format!("and {more} more")]);
        }
        (!names.is_empty()).then(|| format!("{reason}: {}", names.join(", ")))
    };
    let sentences: Vec<_> = reasons.into_iter().filter_map(sentence).collect();
    (!sentences.is_empty()).then(|| sentences.join("; "))
}
