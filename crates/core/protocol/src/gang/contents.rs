//! What a checkpoint or a result holds, and which of the ranks' files it would lose.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use gridspan_model::{
    codec,
    folder::{Modified, RawPath, SavedChanges},
    job::Blob,
    mpi::{Folder, Rank, Transcript},
};
use serde::{Deserialize, Serialize};

/// A file set's list is one entry of the log, and must fit a frame with room to spare.
pub const MAX_FILES: usize = 50_000;

/// Stands for what the ranks print, among the names of [`Loss::Repeated`].
pub const STANDARD_OUTPUT: &str = "standard output";

/// As [`MAX_FILES`], for files with long names: a frame has 16 MiB.
const MAX_LIST_BYTES: usize = (16 << 20) - (64 << 10);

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
    pub changes: SavedChanges,
    /// What else is to be known of the ranks' own folders in `folders`.
    #[serde(default)]
    pub layouts: BTreeMap<Rank, Layout>,
    /// Only in the log of release 0.4.
    #[serde(default)]
    pub looks: BTreeSet<u64>,
    /// Only from a node to its gateway: the sizes of the files in folders that go with the job.
    #[serde(default)]
    pub scratch_sizes: BTreeSet<u64>,
    /// At this checkpoint, or one that the job has restarted from, such a folder may have held the
    /// only copy of a file of the user's.
    #[serde(default)]
    pub has_strays: bool,
}

/// What a rank's own folder has besides its files' bytes. It repeats no name that the list of those
/// files has, or implies.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    links_and_empty_folders: BTreeMap<PathBuf, Shape>,
    /// When each name was last written, in the order of all names.
    times: Vec<Modified>,
}

impl Layout {
    pub fn new(names: BTreeMap<PathBuf, (Shape, Modified)>) -> Self {
        let parents = BTreeSet::from_iter(names.keys().filter_map(|name| name.parent()));
        let shapes = names.iter().map(|(name, (shape, _))| (name, shape));
        let others =
            shapes.filter(|&(name, shape)| *shape != Shape::File && !parents.contains(&**name));
        Self {
            links_and_empty_folders: others
                .map(|(name, shape)| (name.clone(), shape.clone()))
                .collect(),
            times: names.values().map(|&(_, time)| time).collect(),
        }
    }

    /// Every name in the folder that has these files, with what it is and when it was last written.
    pub fn names(&self, files: &Folder) -> BTreeMap<PathBuf, (Shape, Modified)> {
        let mut shapes = BTreeMap::<&Path, &Shape>::new();
        let files = files.keys().map(|name| (name, &Shape::File));
        for (name, shape) in files.chain(&self.links_and_empty_folders) {
            shapes.insert(name, shape);
            for folder in name.ancestors().skip(1).filter(|it| !it.as_os_str().is_empty()) {
                shapes.entry(folder).or_insert(&Shape::Folder);
            }
        }
        let timed = shapes.into_iter().zip(&self.times);
        timed.map(|((name, shape), &time)| (name.into(), (shape.clone(), time))).collect()
    }
}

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
    Mapping,
    /// It is in the ranks' own `/tmp` or `/var/tmp`, or under a dot in their home, and may be scratch
    /// or an output.
    Temporary,
    /// Ranks read this file of the user's, and nobody could confirm that it has not changed since.
    Unchecked,
    /// It had grown after the restart file from which the job went on, and was then appended to again.
    Repeated,
}

impl Loss {
    /// Whether it fails the job. Otherwise the job is done, and its commands exit with 5.
    pub fn is_fatal(self) -> bool {
        !matches!(self, Self::Temporary | Self::Unchecked | Self::Repeated)
    }
}

impl FileGroup {
    pub fn rank(self) -> Rank {
        let (Self::Rank(rank) | Self::Written(rank, _) | Self::Leftover(rank)) = self;
        rank
    }
}

impl Contents {
    /// Messages hold these names as text, and they are only ever shown.
    pub fn lose(&mut self, lost: impl IntoIterator<Item = (Loss, PathBuf)>) {
        let as_text = |name: PathBuf| name.to_string_lossy().into_owned().into();
        self.lost.extend(lost.into_iter().map(|(loss, name)| (loss, as_text(name))));
    }

    pub fn extend(&mut self, other: Self) {
        self.folders.extend(other.folders);
        self.printed.extend(other.printed);
        self.written.extend(other.written);
        self.lost.extend(other.lost);
        self.changes.extend(other.changes);
        self.layouts.extend(other.layouts);
        self.scratch_sizes.extend(other.scratch_sizes);
        self.has_strays |= other.has_strays;
    }

    /// Whether ranks have left files in folders that go with the job.
    pub fn tells_of_strays(&self) -> bool {
        self.has_strays
            || self.lost.iter().any(|(loss, _)| matches!(loss, Loss::Uncollected | Loss::Temporary))
    }

    /// Why it cannot go into the log, if it cannot.
    pub fn excess(&self) -> Option<String> {
        if self.folders.values().map(BTreeMap::len).sum::<usize>() + self.written.len() > MAX_FILES
        {
            return Some(format!("the ranks have left over {MAX_FILES} files to be saved at once"));
        }
        (codec::encode(self).len() > MAX_LIST_BYTES).then(|| {
            "the list of the ranks' files would take over 16 MiB: use fewer files or shorter names".into()
        })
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
            Loss::Mapping,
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
        (
            Loss::Repeated,
            "the job went on from a restart file, and added again to outputs that had grown after \
             it, as it would after a crash on one cluster. These may have some rows twice",
        ),
    ];
    let at_home = "ranks left these in their own home, which is gone. To keep them, name their \
                   folder with --share";
    let sentence = |(loss, reason): (Loss, &str)| {
        let is_at_home = |name: &Path| loss == Loss::Temporary && name.starts_with("~");
        let files = lost.iter().filter(|(why, _)| *why == loss);
        let files = files.filter(|(_, name)| is_at_home(name) == (reason == at_home));
        let mut names: Vec<_> = files.map(|(_, name)| name.display().to_string()).collect();
        if let Some(more @ 1..) = names.len().checked_sub(NAMED_FILES) {
            names.splice(NAMED_FILES.., [format!("and {more} more")]);
        }
        (!names.is_empty()).then(|| format!("{reason}: {}", names.join(", ")))
    };
    let reasons = reasons.into_iter().chain([(Loss::Temporary, at_home)]);
    let sentences: Vec<_> = reasons.filter_map(sentence).collect();
    (!sentences.is_empty()).then(|| sentences.join("; "))
}

/// The files that a cancelled job's ranks wrote at one site, if it cannot save them with the other
/// sites. It keeps them until it is in reach, and then saves them by itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Leftovers {
    Awaited,
    /// They are about to be stored.
    Drafted(SavedChanges),
    Saved(SavedChanges),
    Lost(String),
}

impl Leftovers {
    /// It never falls.
    pub fn stage(&self) -> u8 {
        match self {
            Self::Awaited => 0,
            Self::Drafted(_) => 1,
            Self::Saved(_) | Self::Lost(_) => 2,
        }
    }

    pub fn is_settled(&self) -> bool {
        matches!(self, Self::Saved(_) | Self::Lost(_))
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::{Digest, mpi::File};

    use super::*;

    #[test]
    fn a_lost_file_whose_name_is_not_utf8_can_be_reported() {
        use std::{ffi::OsStr, os::unix::ffi::OsStrExt};
        let mut contents = Contents::default();
        contents.lose([(Loss::Uncollected, OsStr::from_bytes(b"bl\xe5").into())]);
        assert_eq!(contents.excess(), None);
        assert!(describe(&contents.lost).unwrap().contains("bl\u{fffd}"));
    }

    /// Each file lies in a folder of its own. There are also an empty folder and a link.
    fn checkpoint(files: usize, name_bytes: usize) -> Contents {
        let file = File { blob: Blob { digest: Digest([7; 32]), bytes: 1 }, executable: false };
        let (mut folder, mut names) = (Folder::new(), BTreeMap::new());
        for index in 0..files {
            let name = PathBuf::from(format!("{index:0name_bytes$}/a"));
            names.insert(name.parent().unwrap().into(), (Shape::Folder, 1 << 60));
            names.insert(name.clone(), (Shape::File, (1 << 60) + index as Modified));
            folder.insert(name, file);
        }
        names.insert("0-empty".into(), (Shape::Folder, 1));
        names.insert("links".into(), (Shape::Folder, 2));
        names.insert("links/up".into(), (Shape::Link(RawPath::new("..")), 3));
        let layout = Layout::new(names.clone());
        assert!(layout.names(&folder) == names);
        let mut contents = Contents::default();
        contents.folders.insert(FileGroup::Rank(0), folder);
        contents.layouts.insert(0, layout);
        contents
    }

    #[test]
    fn only_files_count_towards_the_limit_and_each_name_is_listed_once() {
        assert_eq!(checkpoint(MAX_FILES, 200).excess(), None);
        assert!(checkpoint(MAX_FILES + 1, 5).excess().unwrap().contains("50000 files"));
        assert!(checkpoint(5_000, 4_000).excess().unwrap().contains("16 MiB"));
    }
}
