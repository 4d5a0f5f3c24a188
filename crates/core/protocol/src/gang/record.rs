//! What the log holds of an MPI job. Only the live incarnation can change it.

use std::{collections::BTreeMap, sync::Arc};

use gridspan_model::{
    Digest, Peer, Site,
    folder::SavedChanges,
    job::Blob,
    mpi::{Folder, Incarnation, IncarnationRecord, LeftoversStatus, Part, Transcript},
    planted::Bug,
};
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Contents, FileSet, Leftovers};

/// One change to a [`Record`]. Applying one twice, or for an incarnation that is not the live one,
/// changes nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    Start(Vec<Part>),
    /// These files, of every rank, are about to be stored.
    Draft(FileSet, Arc<Contents>),
    /// They are on a majority of replicas.
    Seal(FileSet),
    Halt(String),
    /// The user has cancelled the job, which ends once its shared folder is saved.
    Cancel,
    /// Only builds without roll calls write this: all replicas are to copy the drafted files before
    /// they are sealed.
    Replicate(FileSet),
    /// As `Cancel`, for an operator, with the note that tells the job's owner so.
    CancelWithNote(String),
    /// These gateways' own files have come so far. It counts even once the job has ended.
    Leftovers(BTreeMap<Peer, Leftovers>),
}

/// The log's state of one MPI job: its incarnations, its checkpoint and its result.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub incarnations: Vec<IncarnationRecord>,
    pub checkpoint: Checkpoint,
    /// What the checkpoints that the job restarted from say of the files that they do not hold.
    pub resumed: Contents,
    pub draft: Option<(FileSet, Arc<Contents>)>,
    /// The job's result, once it is saved.
    pub outputs: Option<Arc<Folder>>,
    /// Names the ranks' files that the result lacks. The job then fails.
    pub lost: Option<String>,
    /// What the ranks printed up to each incarnation's last checkpoint, or to its end.
    pub printed: Arc<Transcript>,
    /// This incarnation has failed, and all that it printed is saved.
    pub failed: Option<Incarnation>,
    /// What the job has done to its shared folder, once it has finished or failed.
    #[serde(default)]
    pub changes: SavedChanges,
    #[serde(default)]
    pub is_cancelled: bool,
    /// The file set that the replicas are to copy from each other, while it is the draft.
    #[serde(default)]
    pub replicating: Option<FileSet>,
    #[serde(default)]
    pub cancellation_note: Option<String>,
    /// What is missing from the result, or in doubt, although the job is done.
    #[serde(default)]
    pub shortfall: Option<String>,
    #[serde(default)]
    pub leftovers: BTreeMap<Peer, Leftovers>,
}

impl Record {
    pub fn live(&self) -> Option<(Incarnation, &IncarnationRecord)> {
        let record = self.incarnations.last().filter(|record| record.halted.is_none())?;
        Some((Incarnation(self.incarnations.len() as u32 - 1), record))
    }

    pub fn next(&self) -> Incarnation {
        Incarnation(self.incarnations.len() as u32)
    }

    pub fn apply(&mut self, incarnation: Incarnation, step: Step) {
        let live = self.live().map(|(live, _)| live);
        match step {
            Step::Cancel => self.is_cancelled = true,
            Step::CancelWithNote(note) => {
                (self.is_cancelled, self.cancellation_note) = (true, Some(note))
            }
            _ if self.outputs.is_some() => {}
            Step::Start(parts) if live.is_none() && incarnation == self.next() => {
                self.resumed.written.extend(self.checkpoint.contents.written.clone());
                self.resumed.lost.extend(self.checkpoint.contents.lost.clone());
                self.incarnations.push(IncarnationRecord {
                    parts,
                    from_checkpoint: self.checkpoint.number,
                    halted: None,
                });
                self.changes = Default::default();
            }
            Step::Start(_) => {}
            _ if live != Some(incarnation) => {}
            Step::Leftovers(news) => self.note_leftovers(news),
            Step::Draft(file_set, folders) if self.may_draft(file_set) => {
                self.draft = Some((file_set, folders))
            }
            Step::Draft(..) => {}
            Step::Replicate(file_set) => self.replicating = Some(file_set),
            Step::Seal(file_set) => self.seal(incarnation, file_set),
            Step::Halt(why) => {
                self.incarnations[incarnation.0 as usize].halted = Some(why);
                (self.draft, self.replicating) = (None, None);
                if Bug::CheckpointForgotten.is_planted() {
                    self.checkpoint = Checkpoint::default();
                }
            }
        }
    }

    fn note_leftovers(&mut self, news: BTreeMap<Peer, Leftovers>) {
        for (gateway, new) in news {
            match self.leftovers.get(&gateway) {
                // The draft may need that site. And the checkpoint must stay, since leftovers name its packs.
                None => self.draft = None,
                Some(known) if known.stage() < new.stage() => {}
                Some(_) => continue,
            }
            self.leftovers.insert(gateway, new);
        }
    }

    /// Whether each site saves its own files, and nothing more is saved as a whole.
    pub fn is_disbanded(&self) -> bool {
        self.live().filter(|_| !self.leftovers.is_empty()).is_some_and(|(_, live)| {
            live.parts.iter().all(|part| self.leftovers.contains_key(&part.gateway))
        })
    }

    pub fn awaits_leftovers(&self) -> bool {
        self.leftovers.values().any(|leftovers| !leftovers.is_settled())
    }

    pub fn leftovers_status(&self) -> BTreeMap<Site, LeftoversStatus> {
        let status = |(gateway, leftovers): (&Peer, &Leftovers)| {
            let status = match leftovers {
                Leftovers::Awaited | Leftovers::Drafted(_) => LeftoversStatus::Awaited,
                Leftovers::Saved(saved) => LeftoversStatus::Saved(saved.manifest?),
                Leftovers::Lost(why) => LeftoversStatus::Lost(why.clone()),
            };
            Some((gateway.site, status))
        };
        self.leftovers.iter().filter_map(status).collect()
    }

    pub fn saved_leftovers(&self) -> impl Iterator<Item = Blob> {
        let saved = self.leftovers.values().filter_map(|leftovers| match leftovers {
            Leftovers::Saved(saved) => Some(saved),
            _ => None,
        });
        saved.flat_map(SavedChanges::blobs)
    }

    /// As [`drafted`](Self::drafted), for leftovers.
    pub fn drafted_leftovers(&self) -> impl Iterator<Item = Blob> {
        let drafted = self.leftovers.values().filter_map(|leftovers| match leftovers {
            Leftovers::Drafted(drafted) => Some(drafted),
            _ => None,
        });
        drafted.flat_map(SavedChanges::blobs)
    }

    fn may_draft(&self, file_set: FileSet) -> bool {
        match (file_set, &self.draft) {
            _ if self.is_disbanded() => false,
            (FileSet::Checkpoint(_), _) if !self.leftovers.is_empty() => false,
            (FileSet::Checkpoint(number), None) => number > self.checkpoint.number,
            (FileSet::Outputs | FileSet::Printed, None | Some((FileSet::Checkpoint(_), _))) => true,
            _ => false,
        }
    }

    fn seal(&mut self, incarnation: Incarnation, file_set: FileSet) {
        let Some((_, mut contents)) = self.draft.take_if(|(drafted, _)| *drafted == file_set)
        else {
            return;
        };
        let printed = std::mem::take(&mut Arc::make_mut(&mut contents).printed);
        Arc::make_mut(&mut self.printed).extend(printed);
        if !matches!(file_set, FileSet::Checkpoint(_)) {
            self.changes = contents.changes.clone();
        }
        match file_set {
            FileSet::Checkpoint(number) => self.checkpoint = Checkpoint { number, contents },
            FileSet::Outputs => {
                let (outputs, lost, shortfall) = contents.outputs(&self.resumed);
                (self.outputs, self.lost) = (Some(Arc::new(outputs)), lost);
                self.shortfall = shortfall;
            }
            FileSet::Printed => self.failed = Some(incarnation),
        }
    }

    /// The job has ended, and needs only its result. If its ranks were lost, that is its checkpoint.
    pub fn close(&mut self) {
        let checkpointed = &self.checkpoint.contents.changes;
        if self.changes.manifest.is_none() && checkpointed.manifest.is_some() {
            self.changes = SavedChanges { tree: None, ..checkpointed.clone() };
        }
        (self.checkpoint.contents, self.resumed, self.draft) = Default::default();
    }

    /// What the replicas must keep, and repair.
    pub fn saved(&self) -> impl Iterator<Item = Blob> {
        let outputs = self.outputs.iter().flat_map(|folder| folder.values()).map(|file| file.blob);
        let printed = self.printed.values().flatten().map(|segment| segment.blob);
        let sealed = self.checkpoint.contents.blobs().chain(outputs).chain(printed);
        let sealed = sealed.chain(self.saved_leftovers());
        sealed.chain(self.changes.blobs()).chain(self.drafted().filter(|_| self.is_replicating()))
    }

    pub fn is_replicating(&self) -> bool {
        self.draft.as_ref().is_some_and(|&(file_set, _)| self.replicating == Some(file_set))
    }

    /// The blobs of a file set that is being stored. Replicas keep them, but do not repair them.
    pub fn drafted(&self) -> impl Iterator<Item = Blob> {
        self.draft.iter().flat_map(|(_, contents)| contents.blobs())
    }
}

/// Stands for a folder: the hash of what `b3sum` prints for its files in order, and their size.
pub fn summary(folder: &Folder) -> Blob {
    let mut hasher = blake3::Hasher::new();
    for (path, file) in folder {
        hasher.update(format!("{}  {}\n", file.blob.digest, path.display()).as_bytes());
    }
    let bytes = folder.values().fold(0, |sum: u64, file| sum.saturating_add(file.blob.bytes));
    Blob { digest: Digest(hasher.finalize().into()), bytes }
}
