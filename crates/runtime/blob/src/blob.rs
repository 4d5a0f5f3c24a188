//! Bytes that arrive block by block, in any order, and can be read while others are still to come.

use std::{
    collections::HashSet,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    sync::{Arc, Mutex},
};

use bytes::{Bytes, BytesMut};
use gridspan_model::blocks::{Block, Blocks};
use gridspan_recorder::{Purpose, count_written};
use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate};
use tokio::sync::{OnceCell, watch};

use crate::{Allotment, Reservation, Store, append_from};

/// Some or all of the blocks of one chunk or file.
///
/// The transport protects a block in transit. On a disk it is protected by a checksum, which stays
/// in memory. A block that fails it is no longer held, and so can be fetched again.
pub struct Blob {
    store: Store,
    blocks: Blocks,
    /// If blocks may stay in memory: what those that do have taken, and what the others will be
    /// charged to, unless the blob has room of its own.
    memory: Option<(Mutex<Reservation>, Option<Allotment>)>,
    /// Empty until a block needs it.
    file: OnceCell<OnDisk>,
    contents: watch::Sender<Contents>,
}

/// A blob's place in a file.
pub(crate) struct OnDisk {
    pub backing: Backing,
    pub is_closed: AtomicBool,
    /// Where the blob begins in the file.
    pub offset: u64,
    /// `None` for a file that has a name.
    pub charge: Option<Mutex<Charge>>,
}

/// How a blob's file is reached.
#[derive(Clone)]
pub(crate) enum Backing {
    Unnamed(Arc<File>),
    /// It is opened for each block. A job may have a thousand such files, and one may be run.
    Named(Arc<Path>),
}

impl Backing {
    fn open(&self, access: OFlags) -> io::Result<Arc<File>> {
        match self {
            Self::Unnamed(file) => Ok(file.clone()),
            Self::Named(path) => {
                let flags = access | OFlags::CLOEXEC | OFlags::NOFOLLOW | OFlags::NONBLOCK;
                Ok(Arc::new(rustix::fs::open(&**path, flags, Mode::empty())?.into()))
            }
        }
    }
}

impl OnDisk {
    pub(crate) fn unnamed((file, offset): (Arc<File>, u64), charge: Charge) -> Self {
        Self {
            backing: Backing::Unnamed(file),
            is_closed: false.into(),
            offset,
            charge: Some(Mutex::new(charge)),
        }
    }
}

/// What a blob has paid for. A block is paid for once, however often its write is begun.
pub(crate) struct Charge {
    allotment: Allotment,
    /// For each block.
    paid_bytes: Vec<u64>,
}

impl Charge {
    pub(crate) fn new(allotment: Allotment, blocks: Blocks) -> Self {
        Self { allotment, paid_bytes: vec![0; blocks.count()] }
    }

    fn pay(&mut self, block: Block, bytes: u64) -> io::Result<()> {
        self.allotment.charge(bytes - self.paid_bytes[block])?;
        self.paid_bytes[block] = bytes;
        Ok(())
    }

    fn refund(&mut self, block: Block) {
        self.allotment.refund(std::mem::take(&mut self.paid_bytes[block]));
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.allotment.refund(self.paid_bytes.iter().sum());
    }
}

struct Contents {
    slots: Vec<Slot>,
    held_count: usize,
    /// The blocks in the order of their arrival. One that was fetched again is here twice.
    arrivals: Vec<Block>,
    was_damaged: bool,
}

#[derive(Clone)]
enum Slot {
    Absent,
    InMemory(Bytes),
    InFile {
        checksum: u32,
    },
    /// It has failed its checksum, or was evicted. Only the same bytes may take its place.
    Lost {
        checksum: u32,
    },
}

impl Slot {
    fn is_held(&self) -> bool {
        matches!(self, Self::InMemory(_) | Self::InFile { .. })
    }
}

impl Contents {
    /// Returns whether the block was in the file.
    fn lose(&mut self, block: Block) -> bool {
        let Slot::InFile { checksum } = self.slots[block] else { return false };
        self.slots[block] = Slot::Lost { checksum };
        self.held_count -= 1;
        true
    }
}

impl Blob {
    pub(crate) fn in_memory(
        store: &Store,
        blocks: Blocks,
        nothing: Reservation,
        overflow: Option<Allotment>,
    ) -> Arc<Self> {
        Self::new(store, blocks, Some((Mutex::new(nothing), overflow)), OnceCell::new())
    }

    pub(crate) fn on_disk(store: &Store, blocks: Blocks, place: OnDisk) -> Arc<Self> {
        Self::new(store, blocks, None, place.into())
    }

    fn new(
        store: &Store,
        blocks: Blocks,
        memory: Option<(Mutex<Reservation>, Option<Allotment>)>,
        file: OnceCell<OnDisk>,
    ) -> Arc<Self> {
        let slots = vec![Slot::Absent; blocks.count()];
        let contents = Contents { slots, held_count: 0, arrivals: Vec::new(), was_damaged: false };
        let contents = watch::Sender::new(contents);
        let blob = Self { store: store.clone(), blocks, memory, file, contents };
        if blob.is_whole() {
            blob.close();
        }
        Arc::new(blob)
    }

    pub fn blocks(&self) -> Blocks {
        self.blocks
    }

    pub fn has(&self, block: Block) -> bool {
        self.contents.borrow().slots[block].is_held()
    }

    pub fn is_whole(&self) -> bool {
        self.contents.borrow().held_count == self.blocks.count()
    }

    /// Keeps a block, unless it is held already. `InvalidData` means that the bytes differ from
    /// those that the block had before. Any other error is this host's disk's.
    pub async fn write(&self, block: Block, bytes: Bytes) -> io::Result<()> {
        let range = self.blocks.range(block);
        assert_eq!(bytes.len() as u64, range.end - range.start, "the length of block {block}");
        let before = self.contents.borrow().slots[block].clone();
        let slot = match before {
            Slot::InMemory(_) | Slot::InFile { .. } => return Ok(()),
            Slot::Absent if self.takes_memory(bytes.len() as u64) => Slot::InMemory(bytes),
            before => {
                let OnDisk { backing, is_closed, offset, charge } = self.place_on_disk().await?;
                let checksum = crc32fast::hash(&bytes);
                if matches!(before, Slot::Lost { checksum: old } if old != checksum) {
                    return Err(invalid("a block differs from its earlier copy"));
                }
                if let Some(charge) = charge {
                    charge.lock().unwrap().pay(block, bytes.len() as u64)?;
                }
                if is_closed.load(Relaxed) {
                    return Err(io::Error::other("the file is closed"));
                }
                let backing = backing.clone();
                // Chunks wait in memory if they can, and a job's files go straight to the disk.
                let purpose = if self.memory.is_some() { Purpose::Input } else { Purpose::Files };
                count_written(purpose, bytes.len() as u64);
                let start = offset + range.start;
                let write = move || backing.open(OFlags::WRONLY)?.write_all_at(&bytes, start);
                self.store.io(write).await?;
                Slot::InFile { checksum }
            }
        };
        self.contents.send_modify(|contents| {
            if !std::mem::replace(&mut contents.slots[block], slot).is_held() {
                contents.held_count += 1;
                contents.arrivals.push(block);
            }
            // Before those who wait for the blob are woken, since they may run the file.
            if contents.held_count == self.blocks.count() {
                self.close();
            }
        });
        Ok(())
    }

    /// Fails with `NotFound` if the block is not held, and with `InvalidData` if it is damaged. Any other
    /// error says nothing of the block.
    pub async fn read(&self, block: Block) -> io::Result<Bytes> {
        let slot = self.contents.borrow().slots[block].clone();
        let (backing, offset, checksum) = match (slot, self.file.get()) {
            (Slot::InMemory(bytes), _) => return Ok(bytes),
            (Slot::InFile { checksum }, Some(OnDisk { backing, offset, .. })) => {
                (backing.clone(), *offset, checksum)
            }
            _ => return Err(io::ErrorKind::NotFound.into()),
        };
        let range = self.blocks.range(block);
        let read = move |file: &File| {
            let mut bytes = BytesMut::new();
            append_from(file, offset + range.start..offset + range.end, &mut bytes)?;
            let is_sound = crc32fast::hash(&bytes) == checksum;
            is_sound.then_some(bytes).ok_or_else(|| invalid("a block fails its checksum"))
        };
        let read = self.store.io(move || match backing.open(OFlags::RDONLY) {
            Ok(file) => Ok(read(&file)),
            Err(gone) if gone.kind() == io::ErrorKind::NotFound => Ok(Err(gone)),
            Err(error) => Err(error),
        });
        read.await?.map(Bytes::from).map_err(|error| {
            self.contents.send_modify(|contents| {
                // It may have been evicted during the read.
                if contents.lose(block) {
                    tracing::error!(%error, "a block is damaged on the disk");
                    contents.was_damaged = true;
                }
            });
            invalid(error)
        })
    }

    /// Gives the budget back the older half of the blocks that are on the disk, and returns whether
    /// there were any. They can be written again.
    pub async fn evict_older_half(&self) -> bool {
        let Some(OnDisk { backing: Backing::Unnamed(file), offset, charge: Some(charge), .. }) =
            self.file.get()
        else {
            return false;
        };
        let mut holes = Vec::new();
        self.contents.send_modify(|contents| {
            let (mut seen, mut held) = (HashSet::new(), contents.arrivals.clone());
            held.reverse();
            held.retain(|&block| {
                matches!(contents.slots[block], Slot::InFile { .. }) && seen.insert(block)
            });
            for &block in &held[held.len() / 2..] {
                contents.lose(block);
                charge.lock().unwrap().refund(block);
                holes.push(self.blocks.range(block));
            }
        });
        let (file, offset, has_evicted) = (file.clone(), *offset, !holes.is_empty());
        let free = move |hole: Range<u64>| punch(&file, offset + hole.start, hole.end - hole.start);
        self.store.io(move || holes.into_iter().for_each(free)).await;
        has_evicted
    }

    /// The length and the checksum of a file that has been whole, as its blocks arrived.
    pub fn checksum(&self) -> (u64, u32) {
        let mut whole = crc32fast::Hasher::new();
        for (block, slot) in self.contents.borrow().slots.iter().enumerate() {
            let (Slot::InFile { checksum } | Slot::Lost { checksum }) = *slot else {
                panic!("block {block} has never been in a file");
            };
            let range = self.blocks.range(block);
            whole.combine(&crc32fast::Hasher::new_with_initial_len(
                checksum,
                range.end - range.start,
            ));
        }
        (self.blocks.bytes(), whole.finalize())
    }

    /// The blocks that have arrived since the first `known` did.
    pub fn arrivals(&self, known: usize) -> Vec<Block> {
        self.contents.borrow().arrivals[known..].to_vec()
    }

    /// Waits until more than `known` blocks have arrived.
    pub async fn grown(&self, known: usize) {
        self.wait_for(|contents| contents.arrivals.len() > known).await;
    }

    /// Waits until the block is held.
    pub async fn arrival(&self, block: Block) {
        self.wait_for(|contents| contents.slots[block].is_held()).await;
    }

    /// Waits until the block has been held, although it may since have been lost.
    pub async fn first_arrival(&self, block: Block) {
        self.wait_for(|contents| !matches!(contents.slots[block], Slot::Absent)).await;
    }

    /// Waits until every block is held.
    pub async fn whole(&self) {
        self.wait_for(|contents| contents.held_count == contents.slots.len()).await;
    }

    /// Waits until a read has found some block damaged.
    pub async fn damaged(&self) {
        self.wait_for(|contents| contents.was_damaged).await;
    }

    async fn wait_for(&self, is_met: impl FnMut(&Contents) -> bool) {
        self.contents.subscribe().wait_for(is_met).await.expect("the sender is here");
    }

    fn takes_memory(&self, bytes: u64) -> bool {
        self.memory.as_ref().is_some_and(|(taken, _)| taken.lock().unwrap().grow(bytes).is_ok())
    }

    async fn place_on_disk(&self) -> io::Result<&OnDisk> {
        let overflow = || async {
            let (taken, allotment) =
                self.memory.as_ref().expect("any other blob begins with a file");
            // Two blobs could otherwise each fill half of the disk, and both begin again for ever.
            let rest_bytes = self.blocks.bytes() - taken.lock().unwrap().bytes();
            let allotment = allotment.clone().unwrap_or_else(|| self.store.disk.allot(rest_bytes));
            let place = self.store.share_file(self.blocks.bytes()).await?;
            Ok(OnDisk::unnamed(place, Charge::new(allotment, self.blocks)))
        };
        self.file.get_or_try_init(overflow).await
    }

    /// A file with no name stays open, so that a damaged block can be replaced.
    fn close(&self) {
        if let Some(OnDisk { is_closed, charge: None, .. }) = self.file.get() {
            is_closed.store(true, Relaxed);
        }
    }
}

impl Drop for Blob {
    /// Freeing a large file's pages would hold up every other task.
    fn drop(&mut self) {
        let Some(OnDisk { backing: Backing::Unnamed(file), offset, charge, .. }) = self.file.take()
        else {
            return;
        };
        let bytes = self.blocks.bytes();
        drop(self.store.threads.run(move || {
            if charge.is_some() {
                punch(&file, offset, bytes);
            }
        }));
    }
}

/// Where a file system cannot do this, the room comes back with the file's last blob.
fn punch(file: &File, offset: u64, bytes: u64) {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    if let Err(error) = fallocate(file, flags, offset, bytes) {
        tracing::debug!(%error, "cannot free a part of a file");
    }
}

fn invalid(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::Medium;

    fn store(memory_bytes: u64, disk_bytes: u64) -> Store {
        Store::new(&std::env::temp_dir(), memory_bytes, disk_bytes).unwrap()
    }

    #[tokio::test]
    async fn a_block_that_has_changed_on_the_disk_is_not_passed_on_and_can_be_replaced() {
        let blob = store(0, 8).create(Blocks::new(8, 4), Medium::Any).await.unwrap();
        blob.write(1, "last".into()).await.unwrap();
        blob.write(0, "good".into()).await.unwrap();
        assert_eq!(blob.checksum(), (8, crc32fast::hash(b"goodlast")));
        blob.file
            .get()
            .unwrap()
            .backing
            .open(OFlags::WRONLY)
            .unwrap()
            .write_all_at(b"f", 0)
            .unwrap();

        assert_eq!(blob.read(0).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
        blob.damaged().await;
        assert!(!blob.has(0) && !blob.is_whole());
        assert_eq!(blob.read(1).await.unwrap(), "last");
        assert!(blob.write(0, "evil".into()).await.is_err());
        blob.write(0, "good".into()).await.unwrap();
        assert_eq!(blob.read(0).await.unwrap(), "good");
    }

    #[tokio::test]
    async fn blobs_fill_the_memory_and_then_the_disk_and_give_both_back() {
        let store = store(4, 4);
        let create = async || {
            let blob = store.create(Blocks::new(4, 4), Medium::Any).await?;
            blob.write(0, "four".into()).await.map(|()| blob)
        };
        let held = [create().await.unwrap(), create().await.unwrap()];
        assert_eq!(create().await.err().unwrap().kind(), io::ErrorKind::StorageFull);
        drop(held);
        while store.disk.free_bytes() == 0 {
            tokio::task::yield_now().await;
        }
        assert_eq!([store.memory.free_bytes(), store.disk.free_bytes()], [4, 4]);
    }

    #[tokio::test]
    async fn only_blocks_that_have_come_take_memory_and_the_rest_of_a_blob_goes_to_the_disk() {
        let store = store(4, 4);
        let _empty = store.create(Blocks::new(4, 4), Medium::Any).await.unwrap();
        let blob = store.create(Blocks::new(8, 4), Medium::Any).await.unwrap();
        blob.write(1, "fits".into()).await.unwrap();
        assert_eq!([store.memory.free_bytes(), store.disk.free_bytes()], [0, 4]);
        blob.write(0, "over".into()).await.unwrap();
        assert_eq!(store.disk.free_bytes(), 0);
        assert_eq!([blob.read(0).await.unwrap(), blob.read(1).await.unwrap()], ["over", "fits"]);
    }

    #[tokio::test]
    async fn of_two_blobs_that_overflow_and_fit_only_one_at_a_time_the_first_becomes_whole() {
        let store = store(0, 8);
        let create = async || store.create(Blocks::new(8, 4), Medium::Any).await.unwrap();
        let [first, second] = [create().await, create().await];
        first.write(0, "half".into()).await.unwrap();
        assert!(second.write(0, "late".into()).await.is_err());
        first.write(1, "rest".into()).await.unwrap();
    }

    #[tokio::test]
    async fn an_evicted_block_is_paid_back_and_only_the_same_bytes_replace_it() {
        let store = store(0, 8);
        let blob = store.create(Blocks::new(12, 4), Medium::Disk).await.unwrap();
        blob.write(1, "old.".into()).await.unwrap();
        blob.write(0, "new.".into()).await.unwrap();
        assert!(blob.write(2, "more".into()).await.is_err());
        assert!(blob.evict_older_half().await);
        assert_eq!((blob.has(1), store.disk.free_bytes()), (false, 4));
        assert_eq!(blob.read(0).await.unwrap(), "new.");
        assert!(blob.write(1, "evil".into()).await.is_err());
        blob.write(1, "old.".into()).await.unwrap();
        assert_eq!((blob.read(1).await.unwrap(), store.disk.free_bytes()), ("old.".into(), 0));
    }

    #[tokio::test]
    async fn a_disk_that_hangs_does_not_stop_blobs_in_memory() {
        let store = store(4, 0);
        let (release, hung) = mpsc::channel::<()>();
        let work = store.threads.run(move || hung.recv());
        let blob = store.create(Blocks::new(4, 4), Medium::Any).await.unwrap();
        blob.write(0, "four".into()).await.unwrap();
        assert_eq!(blob.read(0).await.unwrap(), "four");
        drop(release);
        work.await.unwrap_err();
    }
}
