//! Tells a file that a rank has just removed from its copy from one that it may have moved to scratch.

use std::{
    collections::{HashMap, HashSet},
    mem::MaybeUninit,
    os::fd::OwnedFd,
    path::Path,
};

use gridspan_folder::InodeId;
use gridspan_model::mpi::Rank;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

/// An account may have only 8,192 watches, and a job's software needs some.
const MOST_WATCHED: usize = 1024;

/// Learns of each watched file which comes first: that it is opened, or that its last name goes.
/// Nothing is known of any other.
#[derive(Default)]
pub struct Unread {
    events: Option<OwnedFd>,
    watched: HashMap<i32, (Rank, InodeId)>,
    destroyed: HashSet<(Rank, InodeId)>,
}

impl Unread {
    /// For a rank's copy of one of the user's files, before the rank has started.
    pub fn watch(&mut self, path: &Path, rank: Rank, inode: InodeId) {
        if self.events.is_none() {
            self.events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        }
        if let Some(events) = self.events.as_ref().filter(|_| self.watched.len() < MOST_WATCHED) {
            let first = WatchFlags::OPEN | WatchFlags::DELETE_SELF | WatchFlags::ONESHOT;
            let watch = inotify::add_watch(events, path, first | WatchFlags::DONT_FOLLOW);
            self.watched.extend(watch.map(|watch| (watch, (rank, inode))));
        }
    }

    pub fn was_destroyed(&mut self, rank: Rank, inode: InodeId) -> bool {
        let Some(events) = &self.events else { return false };
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut reader = inotify::Reader::new(events, &mut buffer);
        while let Ok(event) = reader.next() {
            let file = self.watched.remove(&event.wd());
            self.destroyed.extend(file.filter(|_| event.events().contains(ReadFlags::DELETE_SELF)));
        }
        self.destroyed.contains(&(rank, inode))
    }
}
