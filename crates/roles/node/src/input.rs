//! A chunk on the node, which may wait there for hours and is then read by the kernel itself.
//!
//! It is held in memory if there is room, where it cannot rot and any write shows in the file's
//! times. On a disk it is read again, before the kernel starts and after it has ended.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::UNIX_EPOCH,
};

use gridspan_executor::Task;
use gridspan_io::{
    tasks::{SMALL_BYTES, blocking},
    transfer::steps,
};
use gridspan_model::{Chunk, Digest};
use gridspan_recorder::{Purpose, count_written};
use gridspan_storage::{
    input::Label,
    partial::{MemoryBudget, Reservation},
};
use rustix::fs::{MemfdFlags, OFlags, fcntl_setfl, memfd_create};

/// One job's chunks on the node.
pub struct Inputs {
    /// For those that do not fit in memory.
    folder: PathBuf,
    memory: MemoryBudget,
    loaded: Mutex<HashMap<Chunk, Input>>,
    spare: Mutex<Vec<Storage>>,
}

/// A file with no name, and what tells whether it is still as it was written.
pub struct Input {
    storage: Storage,
    bytes: u64,
    hasher: Box<blake3::Hasher>,
    /// Kept only for a file on a disk.
    checksum: crc32fast::Hasher,
    /// Its length and its stamp, once it is whole.
    stamp: Option<(u64, u64)>,
    /// If its boxes could be cut while it waited for a slot.
    pub task: Option<Task>,
    pub label: Label,
}

/// A file that holds one chunk after another, since new pages cost more than filling them does.
struct Storage {
    file: Arc<File>,
    /// `None` on a disk.
    memory: Option<Reservation>,
}

impl Inputs {
    pub fn new(folder: &Path, memory: MemoryBudget) -> Self {
        Self { folder: folder.into(), memory, loaded: Mutex::default(), spare: Mutex::default() }
    }

    /// A file to be filled with a chunk of this length.
    pub fn create(&self, bytes: u64) -> io::Result<Input> {
        let spare = self.spare.lock().unwrap().pop();
        // Its old reservation is given back first.
        let spare = spare.map(|it| (it.file, it.memory.is_some()));
        let memory = self.memory.reserve(bytes);
        let file = match spare.filter(|&(_, is_in_memory)| is_in_memory == memory.is_some()) {
            Some((file, _)) => file,
            None if memory.is_some() => {
                Arc::new(memfd_create("chunk", MemfdFlags::CLOEXEC)?.into())
            }
            None => Arc::new(tempfile::tempfile_in(&self.folder)?),
        };
        let (hasher, checksum, stamp) = Default::default();
        Ok(Input {
            storage: Storage { file, memory },
            bytes: 0,
            hasher,
            checksum,
            stamp,
            task: None,
            label: Label::default(),
        })
    }

    /// Keeps a whole chunk for its kernel. It cuts off what is left of the file's earlier chunk, and
    /// dates the file back so that even a write in the same tick of the clock shows.
    pub fn insert(&self, chunk: Chunk, mut input: Input) -> io::Result<()> {
        input.file().set_len(input.bytes)?;
        input.file().set_modified(UNIX_EPOCH)?;
        input.stamp = Some(stamp_of(input.file())?);
        self.loaded.lock().unwrap().insert(chunk, input);
        Ok(())
    }

    pub fn take(&self, chunk: Chunk) -> Option<Input> {
        self.loaded.lock().unwrap().remove(&chunk)
    }

    /// Keeps the file for a later chunk. The kernel that read it must have exited.
    pub fn recycle(&self, input: Input) {
        if Arc::strong_count(&input.storage.file) == 1
            && fcntl_setfl(input.file(), OFlags::empty()).is_ok()
        {
            self.spare.lock().unwrap().push(input.storage);
        }
    }
}

impl Input {
    pub fn file(&self) -> &File {
        &self.storage.file
    }

    /// The digest of what has been written to it.
    pub fn digest(&self) -> Digest {
        Digest(self.hasher.finalize().into())
    }

    /// Whether the file still reads as it was written.
    pub async fn is_intact(&self) -> bool {
        if self.storage.memory.is_some() {
            return stamp_of(self.file()).is_ok_and(|stamp| Some(stamp) == self.stamp);
        }
        let file = self.storage.file.clone();
        let expected = (self.bytes, self.checksum.clone().finalize());
        let check = move || checksum_of(&file).ok() == Some(expected);
        if self.bytes <= SMALL_BYTES { check() } else { blocking(check).await }
    }
}

impl Write for Input {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.file().write_at(bytes, self.bytes)?;
        count_written(Purpose::Input, written as u64);
        if self.storage.memory.is_none() {
            self.checksum.update(&bytes[..written]);
        }
        self.hasher.update(&bytes[..written]);
        self.bytes += written as u64;
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn stamp_of(file: &File) -> io::Result<(u64, u64)> {
    file.metadata().map(|about| (about.len(), gridspan_storage::exports::stamp(&about)))
}

/// The length and the checksum of a whole file. It blocks.
fn checksum_of(file: &File) -> io::Result<(u64, u32)> {
    let (bytes, mut buffer) = (file.metadata()?.len(), Vec::new());
    let mut checksum = crc32fast::Hasher::new();
    for step in steps(0..bytes) {
        buffer.resize((step.end - step.start) as usize, 0);
        file.read_exact_at(&mut buffer, step.start)?;
        checksum.update(&buffer);
    }
    Ok((bytes, checksum.finalize()))
}
