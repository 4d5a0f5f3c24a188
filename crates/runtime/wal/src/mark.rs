//! A note in the machine's memory of how the log's file was left.
//!
//! A disk cannot tell that it is old, but the mark does not go back with it. So a replica whose
//! process alone has restarted can see that its log is the one that it last wrote. A mark that is
//! missing, or does not match, shows nothing, and the replica asks the others.
//!
//! A snapshot of a machine with its memory does take the mark back. So a running replica keeps writing
//! the time into it, and it counts only for as long as a restart takes. It also holds readings of the
//! other replicas' clocks, by which they judge its age.

use std::{
    fs::{self, File},
    hash::{DefaultHasher, Hash, Hasher},
    io::Read,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use gridspan_consensus::{Reading, Readings};
use gridspan_model::codec;
use rustix::{
    fs::{Timespec, Timestamps, UTIME_NOW, futimens},
    time::{ClockId, clock_gettime},
};

/// How long a mark counts after it was last set.
const LIFE: Duration = Duration::from_secs(60);

/// A mark that no process has is removed after this long, by the next replica that starts.
const REMOVE_AFTER: Duration = Duration::from_secs(10 * 60);

const MEMORY: &str = "/dev/shm";

/// In case [`MEMORY`] is on a disk after all, a mark counts only in the boot that wrote it.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The length and the checksum of a log's records.
pub type Seal = (u64, u32);

/// The mark of one data folder.
pub struct Mark {
    file: File,
    path: PathBuf,
    boot: String,
}

impl Mark {
    /// `None` if there is no place for it that only this account can write.
    pub fn open(folder: &Path) -> Option<Self> {
        let (user, mut hasher) = (rustix::process::geteuid().as_raw(), DefaultHasher::new());
        folder.canonicalize().ok()?.hash(&mut hasher);
        let prefix = format!("gridspan-log-{user}-");
        let path = Path::new(MEMORY).join(format!("{prefix}{:016x}", hasher.finish()));
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let no_links = rustix::fs::OFlags::NOFOLLOW.bits() as i32;
        let file = options.custom_flags(no_links).open(&path).ok()?;
        let about = file.metadata().ok()?;
        let is_own = about.is_file() && about.uid() == user && about.nlink() == 1;
        let _ = file.try_lock();
        // By the clock that dates the other marks, which this process's own need not follow.
        let touch = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let touched = futimens(&file, &Timestamps { last_access: touch, last_modification: touch });
        if let (Ok(()), Ok(now)) = (touched, file.metadata().and_then(|about| about.modified())) {
            remove_abandoned(Path::new(MEMORY), &prefix, now);
        }
        let boot = fs::read_to_string(BOOT_ID).ok()?;
        (is_own && about.mode() & 0o077 == 0).then_some(Self { file, path, boot })
    }

    /// Some systems clear an account's files from [`MEMORY`] when it logs out.
    pub fn is_removed(&self) -> bool {
        self.file.metadata().is_ok_and(|about| about.nlink() == 0)
    }

    /// The readings, if the mark shows this seal. It is read once, as it is opened.
    pub fn read(&self, seal: Seal, now: SystemTime) -> Option<Readings> {
        let mut bytes = Vec::new();
        (&self.file).read_to_end(&mut bytes).ok().filter(|_| self.shows(seal, now))?;
        let readings = bytes.get(2 * self.line(None).len() + time_line(now).len()..)?;
        Some(codec::decode(readings).unwrap_or_default())
    }

    fn shows(&self, seal: Seal, now: SystemTime) -> bool {
        let wanted = self.line(Some(seal));
        let mut text = vec![0; 2 * wanted.len() + time_line(now).len()];
        let is_read = self.file.read_exact_at(&mut text, 0).is_ok();
        let (lines, time) = text.split_at(2 * wanted.len());
        let set_at = String::from_utf8_lossy(time).trim_end().parse::<u64>();
        is_read
            && set_at.is_ok_and(|set_at| set_at.abs_diff(seconds(now)) <= LIFE.as_secs())
            && lines.chunks(wanted.len()).any(|line| line == wanted.as_bytes())
    }

    /// There are two while a write is under way, since the process may die on either side of it.
    pub fn set(&self, seals: [Option<Seal>; 2], readings: &Readings) {
        let lines = seals.map(|seal| self.line(seal)).concat() + &time_line(SystemTime::now());
        if self.file.write_all_at(&codec::append(readings, lines.into_bytes()), 0).is_err() {
            let _ = self.file.set_len(0).or_else(|_| fs::remove_file(&self.path));
        }
    }

    /// All have one length. No log is without records.
    fn line(&self, seal: Option<Seal>) -> String {
        let (bytes, checksum) = seal.unwrap_or_default();
        format!("{bytes:016x} {checksum:08x} {}", self.boot)
    }
}

/// This machine's monotonic clock.
pub fn read_clock() -> Option<Reading> {
    let boot = fs::read_to_string(BOOT_ID).ok()?.trim().replace('-', "");
    let since_boot = clock_gettime(ClockId::Monotonic).try_into().ok()?;
    Some(Reading { boot: u128::from_str_radix(&boot, 16).ok()? as u64, since_boot })
}

fn seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

fn time_line(now: SystemTime) -> String {
    format!("{:020}\n", seconds(now))
}

/// A replica holds a lock on its mark, so one that is frozen keeps it.
fn remove_abandoned(memory: &Path, prefix: &str, now: SystemTime) {
    let entries = fs::read_dir(memory).into_iter().flatten().flatten();
    let user = rustix::process::geteuid().as_raw();
    for entry in entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix)) {
        let is_old = entry.metadata().is_ok_and(|about| {
            let is_own = about.is_file() && about.uid() == user;
            is_own && about.modified().is_ok_and(|set_at| set_at + REMOVE_AFTER < now)
        });
        if is_old && File::open(entry.path()).is_ok_and(|file| file.try_lock().is_ok()) {
            let _ = fs::remove_file(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_counts_only_for_as_long_as_a_restart_takes() {
        let (folder, seal) = (tempfile::tempdir().unwrap(), (1, 2));
        let (mark, now) = (Mark::open(folder.path()).unwrap(), SystemTime::now());
        mark.set([Some(seal), None], &Readings::default());
        let shown = [now - 10 * LIFE, now, now + 10 * LIFE].map(|at| mark.shows(seal, at));
        assert_eq!(shown, [false, true, false]);
    }

    #[test]
    fn only_old_marks_that_no_process_has_are_removed() {
        let (memory, now) = (tempfile::tempdir().unwrap(), SystemTime::now());
        let paths = ["mark-left", "mark-held", "other"].map(|name| memory.path().join(name));
        let files = paths.each_ref().map(|path| File::create(path).unwrap());
        files[1].lock().unwrap();
        for (at, left) in [(now, [true; 3]), (now + 2 * REMOVE_AFTER, [false, true, true])] {
            remove_abandoned(memory.path(), "mark-", at);
            assert_eq!(paths.each_ref().map(|path| path.exists()), left);
        }
    }
}
