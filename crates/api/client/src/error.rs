use std::{fmt::Display, path::Path};

use gridspan_model::{ChunkSet, status::list_chunks};
use gridspan_protocol::request::{FILE_IS_GONE, NOT_SENT};

/// Why a call did not succeed. Each kind has an exit code of its own.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// The job failed or was cancelled.
    #[error("{0}")]
    Failed(String),
    /// Bad arguments or input. Nothing was submitted.
    #[error("{0}")]
    Invalid(String),
    /// No majority could be reached. This call changed nothing.
    #[error("{0}")]
    Unavailable(String),
    /// The user's certificate was not accepted. This call changed nothing.
    #[error("{0}")]
    Forbidden(String),
    /// The request may or may not have been committed. Repeating the call with the same id is safe.
    #[error("{0}")]
    Unknown(String),
    /// The output was written, but it lacks the chunks in `missing`.
    #[error("{why}")]
    Incomplete { why: String, missing: ChunkSet },
}

impl Error {
    pub fn exit_code(&self) -> u8 {
        match self {
            Self::Failed(_) => 1,
            Self::Invalid(_) => 2,
            Self::Unavailable(_) | Self::Forbidden(_) => 3,
            Self::Unknown(_) => 4,
            Self::Incomplete { .. } => 5,
        }
    }

    /// Ignores [`Incomplete`](Self::Incomplete), after which the output is still worth keeping.
    pub fn unless_incomplete(self) -> Result<(), Self> {
        if matches!(self, Self::Incomplete { .. }) { Ok(()) } else { Err(self) }
    }

    /// The error for a result that lacks the chunks that its job has skipped.
    pub fn skipped(id: &str, chunks: u64, skipped: ChunkSet) -> Self {
        let (count, list) = (skipped.count(), list_chunks(&skipped));
        let why = format!(
            "the result of job {id} lacks {count} of {chunks} chunks, which failed and were skipped: {list}"
        );
        Self::Incomplete { why, missing: skipped }
    }

    /// For an MPI job's output, which has no chunks.
    pub fn incomplete(why: String) -> Self {
        Self::Incomplete { why, missing: ChunkSet::default() }
    }

    pub(crate) fn in_file(path: &Path, reason: impl Display) -> Self {
        Self::Invalid(format!("{}: {reason}", path.display()))
    }

    /// For an output whose own errors name it.
    pub(crate) fn unwritable(error: std::io::Error) -> Self {
        Self::Invalid(error.to_string())
    }

    /// For a fault of the temporary folder.
    pub(crate) fn in_scratch(error: std::io::Error) -> Self {
        Self::in_file(&std::env::temp_dir(), error)
    }

    /// Whether a job was refused because a gateway, or the replicas, have forgotten one of its files.
    pub(crate) fn wants_files_again(&self) -> bool {
        matches!(self, Self::Unavailable(why) | Self::Unknown(why) if why.contains(NOT_SENT))
            || matches!(self, Self::Invalid(why) if why == FILE_IS_GONE)
    }

    /// Whether asking again may help.
    pub(crate) fn is_transient(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::Unknown(_))
    }
}
