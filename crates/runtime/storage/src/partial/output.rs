//! The files that kernels write to. Many programs overlook a failed write, so no write may fail:
//! an output is in memory, or on the disk in room that was reserved for it.

use std::{
    fs::File,
    io::{self, Seek},
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use gridspan_model::Digest;
use nix::{
    fcntl::{FallocateFlags, FcntlArg, SealFlag, fallocate, fcntl},
    sys::{
        memfd::{MFdFlags, memfd_create},
        statvfs::fstatvfs,
    },
};
use tempfile::NamedTempFile;

use super::{Guard, MemoryBudget, Partials, pool::Reservation};

/// A guess at a job's first outputs, unless each must be the whole result.
const FIRST_OUTPUT_BYTES: u64 = 64 << 20;

/// Extra room that a valid output never reaches. If it is no longer allocated afterwards, the
/// reservation was lost.
const MARGIN_BYTES: u64 = 1 << 20;

/// A chunk whose output outgrows its room runs again, so there is room for this many times the
/// largest so far, as long as that is a small part of what is free. It is given back when the
/// kernel ends.
const GROWTH: u64 = 8;
const PARTS_OF_DISK: u64 = 32;

/// From this size on, the unused part of an output's last huge page hardly counts.
const HUGE_BYTES: u64 = 4 << 20;

/// The unit of [`MetadataExt::blocks`].
const BLOCK_BYTES: u64 = 512;

/// What one job's outputs have been like on this machine.
#[derive(Default)]
pub struct Outputs {
    /// Zero until there has been one.
    largest_bytes: AtomicU64,
    /// Set once a reservation has been lost: the kernel truncates its output, or the file system
    /// only pretends.
    avoids_disk: AtomicBool,
    /// The last output on the disk changed behind its kernel. If the next does too, that is taken
    /// for the kernel's own doing.
    has_changed: AtomicBool,
    /// An output's start has changed behind its kernel. If another's does, the kernel fills in headers.
    had_other_header: AtomicBool,
    /// The disk was full during the last one. If it is again, the kernel may be what fills it.
    was_disk_full: AtomicBool,
    /// Makes a file in memory that is quicker to fill and to read, if it is large.
    pub(super) new_huge_file: Option<fn() -> Option<File>>,
}

/// An empty file for a kernel to write to.
pub enum KernelOutput {
    /// It has no reservation if it is here only because the disk cannot be trusted with it.
    InMemory(File, Option<Reservation>),
    OnDisk {
        file: NamedTempFile,
        room_bytes: u64,
        /// Whether a valid output can be longer than the room.
        may_outgrow: bool,
        guard: Guard,
    },
}

impl Outputs {
    /// Makes an output file. It is in memory, safe from disk faults too, if there is room for one
    /// as large as any so far.
    pub fn create(&self, files: &Partials, memory: &MemoryBudget) -> io::Result<KernelOutput> {
        let (expected, is_guess) = match (self.largest_bytes.load(Relaxed), files.result_bytes()) {
            (0, Some(whole)) if !files.output.has_windows() => (whole, false),
            (0, whole) => (FIRST_OUTPUT_BYTES.min(whole.unwrap_or(u64::MAX)), true),
            (largest, _) => (largest, false),
        };
        let reservation = memory.reserve(expected);
        if reservation.is_none() && !self.avoids_disk.load(Relaxed) {
            let file = files.scratch()?;
            if let Some(room_bytes) = reserve(file.as_file(), expected, files.result_bytes()) {
                let guard = Guard::start(file.as_file())?;
                let may_outgrow = files.output.has_windows() || files.result_bytes().is_none();
                return Ok(KernelOutput::OnDisk { file, room_bytes, may_outgrow, guard });
            }
        }
        let is_huge = expected >= HUGE_BYTES && !is_guess;
        if let Some(file) = self.new_huge_file.filter(|_| is_huge).and_then(|create| create()) {
            return Ok(KernelOutput::InMemory(file, reservation));
        }
        let file = memfd_create("output", MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING)?;
        Ok(KernelOutput::InMemory(file.into(), reservation))
    }

    /// For an output whose length is known before it is made.
    pub fn expect(&self, bytes: u64) {
        self.largest_bytes.fetch_max(bytes, Relaxed);
    }

    /// The length of an output whose kernel has ended, or `None` if it may have rotted or a write
    /// to it may have failed. The next output is then given more room, or is kept in memory. Call it
    /// for a failed kernel too, which may have failed because its output did not fit.
    pub fn measure(&self, output: &KernelOutput) -> io::Result<Option<u64>> {
        let metadata = output.file().metadata()?;
        let bytes = metadata.len();
        self.largest_bytes.fetch_max(bytes, Relaxed);
        let KernelOutput::OnDisk { file, room_bytes, may_outgrow, guard } = output else {
            return Ok(Some(bytes));
        };
        let findings = guard.finish()?;
        if bytes > *room_bytes {
            return Ok(None);
        }
        // A write that fails after a seek leaves the length as it was, and the offset beyond it.
        if file.as_file().stream_position()? > *room_bytes {
            self.avoids_disk.store(true, Relaxed);
            return Ok(None);
        }
        if metadata.blocks() * BLOCK_BYTES < room_bytes + MARGIN_BYTES {
            self.avoids_disk.store(true, Relaxed);
            return Ok(None);
        }
        // A failed `pwrite` leaves no trace at all.
        let may_be_cut = findings.was_disk_full && *may_outgrow;
        if self.was_disk_full.swap(may_be_cut, Relaxed) && may_be_cut {
            self.avoids_disk.store(true, Relaxed);
        }
        if may_be_cut
            || !self.has_changed.swap(findings.has_changed, Relaxed) && findings.has_changed
            || findings.has_other_header && !self.had_other_header.swap(true, Relaxed)
        {
            return Ok(None);
        }
        // A page that the disk has refused may have been dropped since, and would read as zeros.
        // SAFETY: the descriptor is open, and the call touches no memory.
        if unsafe {
            libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WAIT_BEFORE)
        } < 0
        {
            return Err(io::Error::last_os_error());
        }
        file.as_file().set_len(bytes).map(|()| Some(bytes))
    }
}

/// Reserves at least `expected` bytes, and returns how many.
fn reserve(file: &File, expected: u64, result_bytes: Option<u64>) -> Option<u64> {
    let disk = fstatvfs(file).ok()?;
    let free = disk.blocks_available().saturating_mul(disk.fragment_size());
    let longest = result_bytes.map_or(u64::MAX, |bytes| bytes.saturating_add(MARGIN_BYTES));
    let room = expected.saturating_mul(GROWTH).min(longest).min(free / PARTS_OF_DISK).max(expected);
    let length = Some(room.saturating_add(MARGIN_BYTES)).filter(|&length| length < free)?;
    fallocate(file, FallocateFlags::FALLOC_FL_KEEP_SIZE, 0, length.try_into().ok()?).ok()?;
    Some(room)
}

impl KernelOutput {
    pub fn file(&self) -> &File {
        match self {
            Self::InMemory(file, _) => file,
            Self::OnDisk { file, .. } => file.as_file(),
        }
    }

    /// Of all that the kernel has written.
    pub fn digest(&self) -> io::Result<Digest> {
        let mut file = self.file();
        file.rewind()?;
        Ok(Digest(blake3::Hasher::new().update_reader(file)?.finalize().into()))
    }

    /// Makes sure that a kernel which lives on cannot change it. False if that cannot be done: it is
    /// on the disk or of huge pages, or the kernel still has it mapped.
    /// False too if no memory is reserved for it.
    pub(super) fn seal(&self) -> bool {
        let seals = SealFlag::F_SEAL_WRITE | SealFlag::F_SEAL_GROW | SealFlag::F_SEAL_SHRINK;
        matches!(self, Self::InMemory(file, Some(_)) if fcntl(file, FcntlArg::F_ADD_SEALS(seals)).is_ok())
    }

    /// As a file among the partials.
    pub fn store(self, files: &Partials) -> io::Result<NamedTempFile> {
        match self {
            Self::OnDisk { file, .. } => Ok(file),
            Self::InMemory(mut written, _) => {
                let mut file = files.scratch()?;
                written.rewind()?;
                io::copy(&mut written, file.as_file_mut())?;
                Ok(file)
            }
        }
    }
}
