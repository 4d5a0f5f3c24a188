//! What the log holds of an MPI job. It is the fence: only the live incarnation can change it.

use std::sync::Arc;

use gridspan_model::{
    Digest,
    job::Blob,
    mpi::{Folder, Incarnation, Life, Part},
};
use serde::{Deserialize, Serialize};

use super::{Cargo, Checkpoint, Folders};

/// Applying one twice, or for an incarnation that is not the live one, changes nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    Start(Vec<Part>),
    /// These files, of every rank, are about to be stored.
    Draft(Cargo, Arc<Folders>),
    /// They are on a majority of replicas.
    Seal(Cargo),
    Halt(String),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub lives: Vec<Life>,
    pub checkpoint: Checkpoint,
    pub draft: Option<(Cargo, Arc<Folders>)>,
    /// The job's result, once it is saved.
    pub outputs: Option<Arc<Folder>>,
}

impl Record {
    pub fn live(&self) -> Option<(Incarnation, &Life)> {
        let life = self.lives.last().filter(|life| life.halted.is_none())?;
        Some((Incarnation(self.lives.len() as u32 - 1), life))
    }

    pub fn next(&self) -> Incarnation {
        Incarnation(self.lives.len() as u32)
    }

    pub fn apply(&mut self, incarnation: Incarnation, step: Step) {
        let live = self.live().map(|(live, _)| live);
        match step {
            _ if self.outputs.is_some() => {}
            Step::Start(parts) if live.is_none() && incarnation == self.next() => {
                self.lives.push(Life {
                    parts,
                    from_checkpoint: self.checkpoint.number,
                    halted: None,
                });
            }
            Step::Start(_) => {}
            _ if live != Some(incarnation) => {}
            Step::Draft(cargo, folders) if self.may_draft(cargo) => {
                self.draft = Some((cargo, folders))
            }
            Step::Draft(..) => {}
            Step::Seal(cargo) => self.seal(cargo),
            Step::Halt(why) => {
                self.lives[incarnation.0 as usize].halted = Some(why);
                self.draft = None;
            }
        }
    }

    fn may_draft(&self, cargo: Cargo) -> bool {
        match (cargo, &self.draft) {
            (Cargo::Checkpoint(number), None) => number > self.checkpoint.number,
            (Cargo::Outputs, None | Some((Cargo::Checkpoint(_), _))) => true,
            _ => false,
        }
    }

    fn seal(&mut self, cargo: Cargo) {
        let Some((_, folders)) = self.draft.take_if(|(drafted, _)| *drafted == cargo) else {
            return;
        };
        match cargo {
            Cargo::Checkpoint(number) => self.checkpoint = Checkpoint { number, folders },
            Cargo::Outputs => {
                let mut outputs = Folder::new();
                folders.values().rev().for_each(|folder| outputs.extend(folder.clone()));
                self.outputs = Some(Arc::new(outputs));
            }
        }
    }

    /// The job has ended, and needs only its result.
    pub fn close(&mut self) {
        (self.checkpoint.folders, self.draft) = Default::default();
    }

    /// What the replicas must keep, and repair.
    pub fn saved(&self) -> impl Iterator<Item = Blob> {
        let folders = self.checkpoint.folders.values().chain(self.outputs.as_deref());
        folders.flat_map(Folder::values).map(|file| file.blob)
    }

    /// What they must keep if they have it.
    pub fn drafted(&self) -> impl Iterator<Item = Blob> {
        let folders = self.draft.iter().flat_map(|(_, folders)| folders.values());
        folders.flat_map(Folder::values).map(|file| file.blob)
    }
}

/// Stands for a folder: the hash of what `b3sum` prints for its files in order, and their size.
pub(super) fn summary(folder: &Folder) -> Blob {
    let mut hasher = blake3::Hasher::new();
    for (path, file) in folder {
        hasher.update(format!("{}  {}\n", file.blob.digest, path.display()).as_bytes());
    }
    let bytes = folder.values().fold(0, |sum: u64, file| sum.saturating_add(file.blob.bytes));
    Blob { digest: Digest(hasher.finalize().into()), bytes }
}
