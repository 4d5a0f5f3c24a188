//! Where a partial's bytes are read: on this host, or on another of the same replica.

use std::{fmt::Debug, fs::File, io, os::unix::fs::FileExt};

use gridspan_model::{JobId, PartialId};

/// The partials on a replica's other hosts. Its methods block.
pub trait Elsewhere: Debug + Send + Sync {
    fn list(&self, job: JobId) -> Vec<PartialId>;
    fn open(&self, job: JobId, id: PartialId) -> io::Result<Box<dyn RemoteFile>>;
}

/// A file on another host. If it is replaced meanwhile, its checksums tell.
pub trait RemoteFile: Send + Sync {
    fn bytes(&self) -> u64;
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
}

/// An open file, wherever it is.
pub enum Source {
    Here(File),
    Remote(Box<dyn RemoteFile>),
}

impl From<File> for Source {
    fn from(file: File) -> Self {
        Self::Here(file)
    }
}

impl Source {
    pub fn bytes(&self) -> io::Result<u64> {
        match self {
            Self::Here(file) => Ok(file.metadata()?.len()),
            Self::Remote(file) => Ok(file.bytes()),
        }
    }

    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match self {
            Self::Here(file) => file.read_exact_at(buffer, offset),
            Self::Remote(file) => file.read_exact_at(buffer, offset),
        }
    }
}
