//! A chunk's checkpoints, by which its next attempt goes on where this one was stopped.

use std::{fs, io, path::PathBuf};

/// Names the chunk's own folder, in a job with `--checkpoint-signal` or `--checkpoint-every`.
pub const VARIABLE: &str = "GRIDSPAN_CHECKPOINT";
/// In that folder: a checkpoint is declared whole by renaming it to this.
pub const STATE: &str = "state";
/// An attempt that was signalled counts only if it leaves this.
pub const DONE: &str = "done";
/// The node makes this whenever it asks for a checkpoint, so that the library needs no handler.
pub const NOTICE: &str = ".notice";
const DRAFT: &str = ".draft";

/// Where one attempt saves its state.
#[derive(Clone, Debug)]
pub struct Checkpoints {
    folder: PathBuf,
}

impl Checkpoints {
    pub(crate) fn among(variables: &[(String, String)]) -> Option<Self> {
        let (_, folder) = variables.iter().find(|(name, _)| name == VARIABLE)?;
        Some(Self { folder: folder.into() })
    }

    /// Whether the node has asked for a checkpoint since the last was declared.
    pub fn has_notice(&self) -> bool {
        self.folder.join(NOTICE).exists()
    }

    /// The last state that this attempt or an earlier one has declared, if that was kept.
    pub fn state(&self) -> Option<PathBuf> {
        Some(self.folder.join(STATE)).filter(|path| path.exists())
    }

    /// The file in which to write the next state.
    pub fn draft(&self) -> PathBuf {
        self.folder.join(DRAFT)
    }

    /// Declares that the draft is whole. It must not be written to again.
    pub fn declare(&self) -> io::Result<()> {
        let _ = fs::remove_file(self.folder.join(NOTICE));
        fs::rename(self.draft(), self.folder.join(STATE))
    }

    /// If this fails, an attempt that was signalled goes on from its last checkpoint.
    pub(crate) fn finish(self) {
        let _ = fs::write(self.folder.join(DONE), "");
    }
}
