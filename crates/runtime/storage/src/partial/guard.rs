//! Watches an output on the disk while its kernel runs, since no checksum covers it yet.

use std::{
    fs::File,
    io::{self, Seek},
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use nix::sys::statvfs::fstatvfs;

/// Far less than Linux keeps a written page in memory, where the disk cannot have damaged it.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Many kernels fill in a header last, so this much of the start is judged apart.
const HEADER_BYTES: u64 = 4096;

const PIECE_BYTES: u64 = 1 << 20;

const BLOCK_BYTES: u64 = 4096;

/// A disk with less room than this may be filled and freed again between two looks. A small disk
/// counts as full only below a part of its size.
const FULL_BELOW_BYTES: u64 = 256 << 20;
const PARTS_OF_DISK: u64 = 16;

/// Looks at the output again and again, until it is dropped.
pub struct Guard(Arc<Mutex<Watch>>);

struct Watch {
    /// Shares its offset with the kernel's descriptor.
    file: File,
    /// The bytes that the kernel has gone past, and their checksum as they were then.
    passed: Range<u64>,
    checksum: crc32fast::Hasher,
    /// Of the start, once the kernel has gone past it.
    header: Option<u32>,
    /// The kernel has moved back in its output, and so may write anything again.
    has_gone_back: bool,
    scattered: Scattered,
    was_disk_full: bool,
    is_over: bool,
}

/// What a kernel has written with `pwrite`, which leaves its offset at the start.
#[derive(Default)]
struct Scattered {
    /// The checksum of each block, from when it was first found written at both of its ends.
    blocks: Vec<Option<u32>>,
    /// Where the search goes on for blocks that were filled later than those after them.
    next: usize,
    /// The output was made longer than what was written, so it is probably mapped and added to.
    is_presized: bool,
}

/// What has happened to an output.
pub(super) struct Findings {
    pub(super) was_disk_full: bool,
    /// Some bytes that the kernel had gone past are no longer the same.
    pub(super) has_changed: bool,
    pub(super) has_other_header: bool,
}

impl Guard {
    pub(super) fn start(file: &File) -> io::Result<Self> {
        let watch = Arc::new(Mutex::new(Watch {
            file: file.try_clone()?,
            passed: HEADER_BYTES..HEADER_BYTES,
            checksum: crc32fast::Hasher::new(),
            header: None,
            has_gone_back: false,
            scattered: Scattered::default(),
            was_disk_full: false,
            is_over: false,
        }));
        let own = Arc::downgrade(&watch);
        thread::Builder::new().name("output".into()).spawn(move || {
            while let Some(Ok(has_more)) = own.upgrade().and_then(|it| {
                let mut watch = it.lock().unwrap();
                (!watch.is_over).then(|| watch.look())
            }) {
                if !has_more {
                    thread::sleep(LOOK_EVERY);
                }
            }
        })?;
        Ok(Self(watch))
    }

    /// Takes in at once all that has been written so far.
    pub fn catch_up(&self) -> io::Result<()> {
        while self.0.lock().unwrap().look()? {}
        Ok(())
    }

    /// For when the kernel has ended.
    pub(super) fn finish(&self) -> io::Result<Findings> {
        let watch = &mut *self.0.lock().unwrap();
        watch.is_over = true;
        watch.look()?;
        let mut now = crc32fast::Hasher::new();
        let is_sequential =
            !watch.has_gone_back && watch.file.stream_position()? == watch.file.metadata()?.len();
        for start in watch.passed.clone().step_by(PIECE_BYTES as usize).filter(|_| is_sequential) {
            now.update(&read(&watch.file, start..watch.passed.end)?);
        }
        let has_changed = is_sequential && now.finalize() != watch.checksum.clone().finalize()
            || watch.scattered.has_changed(&watch.file)?;
        let header = watch.header.filter(|_| is_sequential);
        let has_other_header = match header.or(watch.scattered.blocks.first().copied().flatten()) {
            Some(sum) => sum != crc32fast::hash(&read(&watch.file, 0..HEADER_BYTES)?),
            None => false,
        };
        Ok(Findings { was_disk_full: watch.was_disk_full, has_changed, has_other_header })
    }
}

impl Watch {
    /// Returns whether it has found more bytes.
    fn look(&mut self) -> io::Result<bool> {
        let disk = fstatvfs(&self.file)?;
        let free_bytes = disk.blocks_available().saturating_mul(disk.fragment_size());
        let disk_bytes = disk.blocks().saturating_mul(disk.fragment_size());
        self.was_disk_full |= free_bytes < FULL_BELOW_BYTES.min(disk_bytes / PARTS_OF_DISK);
        let bytes = self.file.metadata()?.len();
        let end = self.file.stream_position()?.min(bytes);
        self.has_gone_back |= !self.passed.is_empty() && end < self.passed.end;
        if self.has_gone_back || end <= self.passed.end {
            let is_scattered =
                self.passed.is_empty() && (end < bytes || !self.scattered.blocks.is_empty());
            return if is_scattered { self.scattered.look(&self.file, bytes) } else { Ok(false) };
        }
        if self.header.is_none() {
            self.header = Some(crc32fast::hash(&read(&self.file, 0..HEADER_BYTES)?));
        }
        let piece = read(&self.file, self.passed.end..end)?;
        self.checksum.update(&piece);
        self.passed.end += piece.len() as u64;
        Ok(self.passed.end < end)
    }
}

impl Scattered {
    /// Returns whether the output has more blocks than it has looked at.
    fn look(&mut self, file: &File, bytes: u64) -> io::Result<bool> {
        let (known, whole) = (self.blocks.len(), (bytes / BLOCK_BYTES) as usize);
        if whole > known && !self.is_presized {
            self.is_presized = read(file, bytes - BLOCK_BYTES..bytes)?.iter().all(|&it| it == 0);
        }
        if self.is_presized || whole < known {
            self.blocks.clear();
            return Ok(false);
        }
        let unwritten = || (self.next..known).find(|&block| self.blocks[block].is_none());
        let Some(first) = (whole > known).then_some(known).or_else(unwritten) else {
            self.next = 0;
            return Ok(false);
        };
        let piece = read(file, first as u64 * BLOCK_BYTES..whole as u64 * BLOCK_BYTES)?;
        self.next = first + piece.len() / BLOCK_BYTES as usize;
        self.blocks.resize(known.max(self.next), None);
        for (sum, block) in self.blocks[first..].iter_mut().zip(piece.chunks(BLOCK_BYTES as usize))
        {
            if sum.is_none() && !block.starts_with(&[0; 4]) && !block.ends_with(&[0; 4]) {
                *sum = Some(crc32fast::hash(block));
            }
        }
        Ok(self.blocks.len() < whole)
    }

    fn has_changed(&self, file: &File) -> io::Result<bool> {
        let starts = (0..file.metadata()?.len().saturating_sub(BLOCK_BYTES - 1))
            .step_by(BLOCK_BYTES as usize);
        for (start, sum) in starts.zip(&self.blocks).filter(|it| it.0 >= HEADER_BYTES) {
            if let Some(sum) = sum
                && *sum != crc32fast::hash(&read(file, start..start + BLOCK_BYTES)?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The first piece of the range.
fn read(file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut piece = vec![0; PIECE_BYTES.min(range.end - range.start) as usize];
    file.read_exact_at(&mut piece, range.start).map(|()| piece)
}
