//! Notices any write to a tree, at no cost while there is none.

use std::{io, mem::MaybeUninit, os::fd::OwnedFd, path::Path};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

/// So many of a tree's files have a watch of their own, which also sees a write through another link.
const WATCHED_FILES: usize = 64;

/// An inotify watch on every folder of a tree.
pub struct Watch(OwnedFd);

impl Watch {
    /// Fails if the account has no watches left.
    pub fn over(root: &Path) -> io::Result<Self> {
        let reports = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        let harmless = WatchFlags::ACCESS | WatchFlags::OPEN | WatchFlags::CLOSE_NOWRITE;
        let mut files = 0..WATCHED_FILES;
        for entry in walkdir::WalkDir::new(root) {
            let entry = entry?;
            if entry.file_type().is_dir() {
                inotify::add_watch(&reports, entry.path(), WatchFlags::ALL_EVENTS - harmless)?;
            } else if entry.file_type().is_file() && files.next().is_some() {
                inotify::add_watch(
                    &reports,
                    entry.path(),
                    WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE,
                )?;
            }
        }
        Ok(Self(reports))
    }

    pub fn has_seen_nothing(&self) -> bool {
        rustix::io::ioctl_fionread(&self.0) == Ok(0)
    }

    /// Forgets what it has seen, and says whether any of that was a change. The rest are files that
    /// were open for writing and have been closed: a write through a mapping shows in no other way.
    pub fn take_changes(&self) -> bool {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.0, &mut buffer);
        while let Ok(event) = events.next() {
            if event.events() != ReadFlags::CLOSE_WRITE {
                return true;
            }
        }
        false
    }
}
