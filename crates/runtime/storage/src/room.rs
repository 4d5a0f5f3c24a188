//! The free space of a replica's disk, which its writers reserve before they use it.
//!
//! The file system's own figure does not count what other writers are about to add. If each went by
//! that alone, they would together take the log's reserve.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// Kept free for the log, whose failure stops the replica: this, or a twentieth of a small disk.
const RESERVE_BYTES: u64 = 512 << 20;

/// With fewer inodes than this, or than a tenth of a small disk's, a job's partials may not fit.
const RESERVE_FILES: u64 = 1000;

/// What is left of one disk. Its clones share the claims. Everything here blocks.
#[derive(Clone, Debug)]
pub struct Room {
    folder: PathBuf,
    claims: Arc<Mutex<Vec<Weak<Promise>>>>,
}

/// The room that one file may fill. What it has not filled goes back when this is dropped.
#[derive(Debug, Default)]
pub struct Claim(Option<(Room, Arc<Promise>)>);

#[derive(Debug)]
struct Promise {
    file: File,
    bytes: AtomicU64,
}

/// Writes a file from its start, and claims room for each write that goes beyond the claim.
pub struct ClaimingWriter<'a> {
    file: &'a File,
    claim: &'a Claim,
    written_bytes: u64,
}

impl Room {
    /// That of the disk with this folder. A process must have only one for each disk.
    pub fn of(folder: &Path) -> Self {
        Self { folder: folder.into(), claims: Arc::default() }
    }

    /// How many more bytes would leave the log its reserve, and every claim its room.
    pub fn free_bytes(&self) -> io::Result<u64> {
        self.free_beside(&mut self.claims.lock().unwrap())
    }

    /// The same, but none if the disk can hardly make another file. A quota shows only in a trial.
    pub fn usable_bytes(&self) -> io::Result<u64> {
        let disk = nix::sys::statvfs::statvfs(&self.folder)?;
        if disk.files_available() < RESERVE_FILES.min(disk.files() / 10) {
            return Ok(0);
        }
        let trial = tempfile::tempfile_in(&self.folder).and_then(|mut file| file.write_all(&[0]));
        match trial.map_err(|error| error.kind()) {
            Err(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => Ok(0),
            _ => self.free_bytes(),
        }
    }

    /// How many bytes would be free if the disk were empty. A file system that does not say has no limit.
    pub fn whole_bytes(&self) -> u64 {
        let disk = nix::sys::statvfs::statvfs(&self.folder).ok().filter(|disk| disk.blocks() > 0);
        let bytes = disk.map_or(u64::MAX, |disk| disk.blocks() * disk.fragment_size());
        bytes - reserve_bytes(bytes)
    }

    /// `StorageFull` unless so many bytes are free just now. It reserves nothing.
    pub fn require(&self, bytes: u64) -> io::Result<()> {
        self.judge(bytes, self.free_bytes()?)
    }

    /// Reserves room for an empty file to grow to this size, or fails with `StorageFull`.
    pub fn claim(&self, file: &File, bytes: u64) -> io::Result<Claim> {
        self.claim_leaving(file, bytes, 0)
    }

    /// The same, provided that `spare_bytes` are still free afterwards.
    pub fn claim_leaving(&self, file: &File, bytes: u64, spare_bytes: u64) -> io::Result<Claim> {
        let mut claims = self.claims.lock().unwrap();
        self.judge(bytes.saturating_add(spare_bytes), self.free_beside(&mut claims)?)?;
        let promise = Arc::new(Promise { file: file.try_clone()?, bytes: bytes.into() });
        claims.push(Arc::downgrade(&promise));
        Ok(Claim(Some((self.clone(), promise))))
    }

    /// The files are measured first, so what is written meanwhile counts twice and never not at all.
    fn free_beside(&self, claims: &mut Vec<Weak<Promise>>) -> io::Result<u64> {
        claims.retain(|claim| claim.strong_count() > 0);
        let promised: u64 = claims.iter().flat_map(Weak::upgrade).map(|it| it.unfilled()).sum();
        let disk = nix::sys::statvfs::statvfs(&self.folder)?;
        let reserve = reserve_bytes(disk.blocks() * disk.fragment_size());
        Ok((disk.blocks_available() * disk.fragment_size()).saturating_sub(reserve + promised))
    }

    fn judge(&self, bytes: u64, free_bytes: u64) -> io::Result<()> {
        if bytes > free_bytes {
            let why = format!("{}: no room for {bytes} more bytes", self.folder.display());
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        Ok(())
    }
}

fn reserve_bytes(disk_bytes: u64) -> u64 {
    RESERVE_BYTES.min(disk_bytes / 20)
}

impl Promise {
    fn unfilled(&self) -> u64 {
        let filled = self.file.metadata().map_or(0, |about| about.blocks() * 512);
        self.bytes.load(Relaxed).saturating_sub(filled)
    }
}

impl Claim {
    /// Lets the file take so many bytes in all, or fails with `StorageFull`. The default claim is
    /// for a disk that holds no log, and never fails.
    pub fn raise_to(&self, bytes: u64) -> io::Result<()> {
        let falls_short =
            |(_, promise): &&(Room, Arc<Promise>)| promise.bytes.load(Relaxed) < bytes;
        let Some((room, promise)) = self.0.as_ref().filter(falls_short) else { return Ok(()) };
        let mut claims = room.claims.lock().unwrap();
        let more = bytes.saturating_sub(promise.bytes.load(Relaxed));
        room.judge(more, room.free_beside(&mut claims)?)?;
        promise.bytes.fetch_add(more, Relaxed);
        Ok(())
    }

    pub fn writer<'a>(&'a self, file: &'a File) -> ClaimingWriter<'a> {
        ClaimingWriter { file, claim: self, written_bytes: 0 }
    }
}

impl Write for ClaimingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.claim.raise_to(self.written_bytes + bytes.len() as u64)?;
        self.file.write(bytes).inspect(|&taken| self.written_bytes += taken as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
