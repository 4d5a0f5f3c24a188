//! Learns when a kernel renames something to `state`. Nothing else declares a checkpoint whole, and a
//! look at the folder could not tell that from a file which is still being written under that name.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    mem::MaybeUninit,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    sync::{Arc, Mutex},
};

use gridspan_collect::FileTime;
use gridspan_kernel::checkpoint::STATE;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

/// One for the whole process, since Linux allows an account only 128.
static WATCHER: Mutex<Option<Watcher>> = Mutex::new(None);

struct Watcher {
    inotify: OwnedFd,
    /// By watch.
    folders: BTreeMap<i32, (Arc<File>, Option<Declaration>)>,
    count: u64,
}

/// One rename to `state`.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Declaration {
    pub(super) number: u64,
    /// When it happened. Unknown if more was made in the folder before the event was read.
    pub(super) at: Option<FileTime>,
}

/// Watches one attempt's folder until it is dropped.
pub(super) struct Declarations(i32);

impl Declarations {
    pub(super) fn watch(folder: Arc<File>) -> io::Result<Self> {
        let mut watcher = WATCHER.lock().unwrap();
        let watcher = match &mut *watcher {
            Some(watcher) => watcher,
            none => {
                let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
                none.insert(Watcher { inotify, folders: BTreeMap::new(), count: 0 })
            }
        };
        let events =
            WatchFlags::MOVE | WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MODIFY;
        let path = format!("/proc/self/fd/{}", folder.as_raw_fd());
        let watch = inotify::add_watch(&watcher.inotify, path, events | WatchFlags::EXCL_UNLINK)?;
        watcher.folders.insert(watch, (folder, None));
        Ok(Self(watch))
    }

    /// That of what is now named `state`, if it came by a rename and has not been written to since.
    pub(super) fn standing(&self) -> Option<Declaration> {
        let mut watcher = WATCHER.lock().unwrap();
        let watcher = watcher.as_mut()?;
        watcher.read_events();
        watcher.folders[&self.0].1
    }
}

impl Drop for Declarations {
    fn drop(&mut self) {
        if let Some(watcher) = &mut *WATCHER.lock().unwrap() {
            watcher.folders.remove(&self.0);
            let _ = inotify::remove_watch(&watcher.inotify, self.0);
        }
    }
}

impl Watcher {
    fn read_events(&mut self) {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.inotify, &mut buffer);
        // The folders whose time of change is that of their declaration.
        let mut datable = Vec::new();
        while let Ok(event) = events.next() {
            if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                self.folders.values_mut().for_each(|(_, standing)| *standing = None);
            }
            let Some((_, standing)) = self.folders.get_mut(&event.wd()) else { continue };
            if event.file_name().is_some_and(|name| name.to_bytes() == STATE.as_bytes()) {
                self.count += 1;
                let is_declared = event.events().contains(ReadFlags::MOVED_TO);
                *standing = is_declared.then_some(Declaration { number: self.count, at: None });
                datable.push(event.wd());
            } else if event.events().intersects(ReadFlags::CREATE | ReadFlags::MOVED_TO) {
                datable.retain(|&watch| watch != event.wd());
            }
        }
        for watch in datable {
            if let Some((folder, Some(declaration))) = self.folders.get_mut(&watch) {
                declaration.at =
                    folder.metadata().ok().map(|about| (about.mtime(), about.mtime_nsec()));
            }
        }
    }
}
