//! Tells a program that submits many jobs whether its software is still as it was packed, without
//! looking at every file.
//!
//! Linux reports each change to a local file or folder before the call that made it returns. Only a write
//! through a mapping goes unreported until the mapping ends, so each file that somebody has opened is
//! asked for its writers. What cannot be watched in this way, as on NFS, is known by its stamp.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::{self, File},
    mem::MaybeUninit,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::{Path, PathBuf},
    thread,
    time::SystemTime,
};

use gridspan_storage::{
    exports::{has_writer, is_in_memory, times_show_writes},
    input::vouchers::{has_settled, stamp_will_show_writes},
};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags},
    io::Errno,
};

use crate::{digests::Stamp, tree::Sources};

/// One guard takes at most this part of the account's watches, which other programs need too.
const PARTS_OF_WATCHES: usize = 4;

/// On a network's file system each stamp is a round trip, so threads share a long list.
const STAMPS_A_THREAD: usize = 256;
const MOST_THREADS: usize = 16;

/// Well within a program's usual limit of descriptors.
const MOST_OPEN_FILES: usize = 64;

const CHANGES: WatchFlags = WatchFlags::ALL_EVENTS.difference(READS);
const READS: WatchFlags =
    WatchFlags::OPEN.union(WatchFlags::ACCESS).union(WatchFlags::CLOSE_NOWRITE);

/// Linux's number for the watch on one file.
type Watch = i32;

/// Watches over all that one archive is made from.
pub struct Guard {
    reports: OwnedFd,
    /// It becomes ready when anything is mounted or unmounted, which no watch reports.
    mounts: File,
    watched_files: HashMap<Watch, PathBuf>,
    /// Those that may have a writer now.
    opened: BTreeSet<Watch>,
    stamped: Vec<(PathBuf, Stamp)>,
    /// What each of the sources' ways has led to, if to anything.
    ways: Vec<(PathBuf, Option<[u64; 2]>)>,
}

impl Guard {
    /// To be called before the sources are read. `None` if a change to one of them could go unseen.
    pub fn begin(sources: &Sources, now: SystemTime) -> Option<Self> {
        let limit = fs::read_to_string("/proc/sys/fs/inotify/max_user_watches").unwrap_or_default();
        let most_watches = limit.trim().parse().unwrap_or(0) / PARTS_OF_WATCHES;
        Self::with_watches(sources, now, most_watches)
    }

    fn with_watches(sources: &Sources, now: SystemTime, most_watches: usize) -> Option<Self> {
        let mut guard = Self {
            reports: inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?,
            mounts: File::open("/proc/self/mountinfo").ok()?,
            watched_files: HashMap::new(),
            opened: BTreeSet::new(),
            stamped: Vec::new(),
            ways: sources.ways.iter().map(|way| (way.clone(), inode_at(way))).collect(),
        };
        let mut is_local = BTreeMap::new();
        let mut watches = 0..most_watches;
        for path in sources.folders.iter().chain(&sources.files) {
            let file = File::open(path).ok()?;
            let about = file.metadata().ok()?;
            let ask = || times_show_writes(&file) || is_in_memory(&file);
            let can_be_watched = *is_local.entry(about.dev()).or_insert_with(ask)
                && (about.is_dir() || has_writer(&file).is_some())
                && watches.next().is_some();
            match can_be_watched.then(|| guard.watch(&file, CHANGES)).flatten() {
                Some(watch) if about.is_file() => {
                    _ = guard.watched_files.insert(watch, path.clone())
                }
                Some(_) => {}
                None => {
                    let stamp = Stamp::of_open(&file).ok()?;
                    (has_settled(&file, now) && stamp_will_show_writes(&file)).then_some(())?;
                    guard.stamped.push((path.clone(), stamp));
                }
            }
        }
        Some(guard)
    }

    /// To be called once they have been read, since each of those readings would be reported.
    pub fn follow_openings(self) -> Option<Self> {
        let is_quiet = |(&watch, path): (&Watch, &PathBuf)| {
            File::open(path).is_ok_and(|file| {
                self.watch(&file, CHANGES | WatchFlags::OPEN) == Some(watch)
                    && has_writer(&file) == Some(false)
            })
        };
        self.watched_files.iter().all(is_quiet).then_some(self)
    }

    fn watch(&self, file: &File, events: WatchFlags) -> Option<Watch> {
        let handle = format!("/proc/self/fd/{}", file.as_raw_fd());
        inotify::add_watch(&self.reports, handle, events).ok()
    }

    /// Whether the sources have stayed as they were. Once it has said no, the guard is spent.
    pub fn holds(&mut self) -> bool {
        let mut mounts = [PollFd::new(&self.mounts, PollFlags::PRI)];
        poll(&mut mounts, Some(&Timespec::default())) == Ok(0)
            && self.has_only_readers()
            && self.ways.iter().all(|(way, inode)| inode_at(way) == *inode)
            && self.have_stamps_stayed()
    }

    fn has_only_readers(&mut self) -> bool {
        // Readers that never stop could keep this from returning.
        for _ in 0..=self.watched_files.len() / MOST_OPEN_FILES + 8 {
            if !self.take_reports() {
                return false;
            }
            let open =
                |watch: &Watch| Some((*watch, File::open(self.watched_files.get(watch)?).ok()?));
            let some = self.opened.iter().take(MOST_OPEN_FILES);
            let Some(files) = some.map(open).collect::<Option<Vec<_>>>() else { return false };
            if files.is_empty() {
                return true;
            }
            // Those openings are reported too, and look like anybody's. So the reports are taken before
            // the files are asked. A writer that ends meanwhile is reported in the next round.
            if !self.take_reports() || files.iter().any(|(_, file)| has_writer(file) != Some(false))
            {
                return false;
            }
            files.iter().for_each(|(watch, _)| _ = self.opened.remove(watch));
        }
        false
    }

    /// False if one is of a change, or some were lost.
    fn take_reports(&mut self) -> bool {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.reports, &mut buffer);
        loop {
            match reader.next() {
                Ok(report) if report.events() == ReadFlags::OPEN => {
                    _ = self.opened.insert(report.wd())
                }
                ended => return matches!(ended, Err(Errno::AGAIN)),
            }
        }
    }

    fn have_stamps_stayed(&self) -> bool {
        let have_stayed = |share: &[(PathBuf, Stamp)]| {
            share.iter().all(|(path, stamp)| Stamp::at(path).is_ok_and(|now| now == *stamp))
        };
        let each = self.stamped.len().div_ceil(MOST_THREADS).max(STAMPS_A_THREAD);
        thread::scope(|scope| {
            let shares = self.stamped.chunks(each);
            let threads =
                Vec::from_iter(shares.map(|share| scope.spawn(move || have_stayed(share))));
            threads.into_iter().all(|thread| thread.join().expect("no thread panics"))
        })
    }
}

fn inode_at(path: &Path) -> Option<[u64; 2]> {
    Stamp::at(path).ok().map(Stamp::inode)
}

#[cfg(test)]
mod tests;
