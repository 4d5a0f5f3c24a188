//! A partial that is arriving from another host.
//!
//! Its index comes first, and has a checksum for each block. So every block is checked as it
//! arrives, and can be passed on at once. And all of them are of one version of the partial,
//! although two attempts of a kernel may write different bits.

use std::{fs::File, os::unix::fs::FileExt, sync::Arc};

use gridspan_model::{Extent, PartialId};
use tempfile::NamedTempFile;

use super::{
    Error, Partials,
    format::{BLOCK_BYTES, BlockChecksums, Partial},
};

/// A partial's file while its body is written, from front to back. It leaves nothing behind unless
/// it is kept.
pub struct Incoming {
    file: NamedTempFile,
    partial: Arc<Partial>,
    written: BlockChecksums,
    checked_bytes: u64,
}

impl Partials {
    /// Begins a partial whose body has so many bytes. `index` is all that follows them in its file.
    pub fn receive(&self, id: PartialId, index: &[u8], body_bytes: u64) -> Result<Incoming, Error> {
        let file = self.scratch()?;
        file.as_file().write_all_at(index, body_bytes)?;
        let partial = Arc::new(self.open_file(id, file.as_file().try_clone()?)?);
        if partial.body_bytes() != body_bytes {
            return Err(Error::Unreadable(id));
        }
        Ok(Incoming { file, partial, written: BlockChecksums::default(), checked_bytes: 0 })
    }

    /// Puts a partial that has arrived whole among the others.
    pub fn adopt(&self, incoming: Incoming) -> Result<Extent, Error> {
        incoming.require_whole()?;
        self.keep(incoming.partial.id(), incoming.file, incoming.partial.extent())
    }
}

impl Incoming {
    /// It can be read as far as [`Self::checked_bytes`].
    pub fn partial(&self) -> &Arc<Partial> {
        &self.partial
    }

    /// How much of the body has been written, in blocks that match their checksums.
    pub fn checked_bytes(&self) -> u64 {
        self.checked_bytes
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let (start, body_bytes) = (self.written.bytes(), self.partial.body_bytes());
        let end = start + bytes.len() as u64;
        if end > body_bytes {
            return Err(self.partial.damaged());
        }
        self.file.as_file().write_all_at(bytes, start)?;
        self.written.append(bytes);
        let whole = if end == body_bytes { end } else { end - end % BLOCK_BYTES };
        let [first, last] = [self.checked_bytes, whole].map(|at| at.div_ceil(BLOCK_BYTES) as usize);
        if self.written.so_far()[first..last] != self.partial.checksums()[first..last] {
            return Err(self.partial.damaged());
        }
        self.checked_bytes = whole;
        Ok(())
    }

    /// As a file with no name, to be a part of a combine.
    pub fn into_file(self) -> Result<File, Error> {
        self.require_whole().map(|()| self.file.into_file())
    }

    fn require_whole(&self) -> Result<(), Error> {
        let is_whole = self.checked_bytes == self.partial.body_bytes();
        if is_whole { Ok(()) } else { Err(self.partial.damaged()) }
    }
}
