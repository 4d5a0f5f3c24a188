//! Cuts a stream of cells into the blocks of a Zarr group.

use std::{
    io::{self, Write},
    iter::Peekable,
    path::{Path, PathBuf},
};

use gridspan_model::job::{NamedResult, ZARR_METADATA, is_object};
use gridspan_objects::Puts;
use gridspan_zarr::writing::{self, Block};

use super::zarr_folder::ZarrFolder;
use crate::objects::bucket_of;

pub(crate) struct ZarrWriter {
    place: Place,
    blocks: Peekable<Box<dyn Iterator<Item = Block> + Send>>,
    /// The cells that have come of the next block.
    cells: Vec<u8>,
    metadata: Vec<(String, Vec<u8>)>,
}

enum Place {
    Folder(ZarrFolder),
    /// No block is ever replaced, so of two results that are written at once, at most one gets its metadata.
    Store(PathBuf, Puts),
    /// A group in a store that is there already, and must be the same.
    Finished(PathBuf, Puts),
}

impl ZarrWriter {
    pub fn create(path: &Path, arrays: &[NamedResult]) -> io::Result<Self> {
        let place = if is_object(path) {
            let bucket = bucket_of(path)?;
            let found = bucket.describe(&ZARR_METADATA.map(|name| path.join(name)))?;
            let place =
                if found.iter().any(Option::is_some) { Place::Finished } else { Place::Store };
            place(path.into(), Puts::new(bucket))
        } else {
            Place::Folder(ZarrFolder::create(path)?)
        };
        let blocks: Box<dyn Iterator<Item = Block> + Send> =
            Box::new(writing::blocks(arrays.into()));
        Ok(Self {
            place,
            blocks: blocks.peekable(),
            cells: Vec::new(),
            metadata: writing::metadata(arrays),
        })
    }

    pub fn finish(mut self) -> io::Result<()> {
        if self.blocks.peek().is_some() {
            return Err(io::Error::other("the result has fewer cells than its shape"));
        }
        for (key, bytes) in self.metadata {
            self.place.wait()?;
            self.place.put(&key, bytes)?;
        }
        match self.place {
            Place::Folder(folder) => folder.keep(),
            mut place => place.wait(),
        }
    }
}

impl Place {
    fn put(&mut self, key: &str, bytes: Vec<u8>) -> io::Result<()> {
        match self {
            Self::Folder(folder) => folder.put(key, &bytes),
            Self::Store(group, puts) => puts.put(group.join(key), bytes.into()),
            Self::Finished(group, puts) => puts.require(&group.join(key), &bytes),
        }
    }

    fn wait(&mut self) -> io::Result<()> {
        if let Self::Store(_, puts) = self { puts.wait() } else { Ok(()) }
    }
}

impl Write for ZarrWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if bytes.is_empty() {
            return Ok(0);
        }
        let too_many = || io::Error::other("the result has more cells than its shape");
        let block = self.blocks.peek().ok_or_else(too_many)?;
        let taken = bytes.len().min(block.cell_bytes as usize - self.cells.len());
        self.cells.reserve_exact(block.stored_bytes as usize - self.cells.len());
        self.cells.extend_from_slice(&bytes[..taken]);
        if let Some(block) =
            self.blocks.next_if(|block| block.cell_bytes == self.cells.len() as u64)
        {
            self.cells.resize(block.stored_bytes as usize, 0);
            self.place.put(&block.key, std::mem::take(&mut self.cells))?;
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
