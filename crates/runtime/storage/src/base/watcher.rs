//! Has Linux report which folders have changed, so that a search need not look at the others.
//!
//! Linux queues a report before the call that made the change returns. So whoever takes the reports
//! knows of every change that had been made by then. That holds only where all changes pass through
//! this host's kernel: a folder on a network's file system is never watched.

use std::{
    collections::HashMap,
    ffi::OsStr,
    fs::{self, File},
    io,
    mem::MaybeUninit,
    os::{
        fd::OwnedFd,
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::Path,
    sync::Arc,
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags},
    io::Errno,
};

/// ext4, XFS, Btrfs, ZFS, F2FS, tmpfs and overlayfs.
const LOCAL_FILE_SYSTEMS: [u32; 7] =
    [0xEF53, 0x5846_5342, 0x9123_683E, 0x2FC1_2FC1, 0xF2F5_2010, 0x0102_1994, 0x794C_7630];

/// One watcher takes at most this part of the account's watches, which other programs need too.
const PARTS_OF_WATCHES: usize = 2;

const CHANGES: WatchFlags = WatchFlags::CREATE
    .union(WatchFlags::DELETE)
    .union(WatchFlags::MOVE)
    .union(WatchFlags::ATTRIB)
    .union(WatchFlags::MOVE_SELF)
    .union(WatchFlags::DELETE_SELF);

/// Linux's number for the watch on one folder.
pub type Watch = i32;

/// An inotify instance, and the paths under which its folders are known.
pub struct Watcher {
    reports: OwnedFd,
    /// It becomes ready when anything is mounted or unmounted, which no watch reports.
    mounts: File,
    /// A folder that is mounted in two places has one watch.
    folders: HashMap<Watch, Vec<Arc<Path>>>,
    /// Whether each device's file system is local.
    devices: HashMap<u64, bool>,
    most_watches: usize,
}

/// What a watcher has noticed.
pub enum Change {
    /// This folder has gained or lost a file of that name.
    File(Arc<Path>, Box<OsStr>),
    /// This folder has come, gone or been replaced, or has another owner or mode.
    Folder(Arc<Path>),
    /// Reports were lost, or the mounts have changed.
    Unknown,
}

/// The account has no watches left.
pub struct Exhausted;

impl Watcher {
    pub fn new() -> io::Result<Self> {
        let limit = fs::read_to_string("/proc/sys/fs/inotify/max_user_watches")?;
        let limit: usize = limit.trim().parse().map_err(io::Error::other)?;
        Ok(Self {
            reports: inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?,
            mounts: File::open("/proc/self/mountinfo")?,
            folders: HashMap::new(),
            devices: HashMap::new(),
            most_watches: limit / PARTS_OF_WATCHES,
        })
    }

    /// `None` if changes to the folder would not all be reported.
    pub fn watch(&mut self, folder: &Arc<Path>) -> Result<Option<Watch>, Exhausted> {
        if self.folders.len() >= self.most_watches || !self.is_local(folder) {
            return Ok(None);
        }
        let flags = CHANGES | WatchFlags::ONLYDIR | WatchFlags::DONT_FOLLOW;
        match inotify::add_watch(&self.reports, &**folder, flags) {
            Ok(watch) => {
                let paths = self.folders.entry(watch).or_insert_with(|| Vec::with_capacity(1));
                paths.push(folder.clone());
                Ok(Some(watch))
            }
            Err(Errno::NOSPC) => Err(Exhausted),
            Err(_) => Ok(None),
        }
    }

    /// Undoes one call of [`watch`](Self::watch).
    pub fn release(&mut self, watch: Watch, folder: &Path) {
        let Some(paths) = self.folders.get_mut(&watch) else { return };
        paths.iter().position(|path| **path == *folder).map(|place| paths.swap_remove(place));
        if paths.is_empty() {
            self.folders.remove(&watch);
            // Linux has ended the watch itself if the folder has gone.
            let _ = inotify::remove_watch(&self.reports, watch);
        }
    }

    /// All that has changed since the last call.
    pub fn take_changes(&mut self) -> Vec<Change> {
        let mut changes = Vec::new();
        let mut mounts = [PollFd::new(&self.mounts, PollFlags::PRI)];
        if poll(&mut mounts, Some(&Timespec::default())) != Ok(0) {
            self.devices.clear();
            changes.push(Change::Unknown);
        }
        // Only what is queued now is read, or a busy folder could keep this from returning.
        let Ok(queued_bytes) = rustix::io::ioctl_fionread(&self.reports) else {
            return vec![Change::Unknown];
        };
        if queued_bytes == 0 {
            return changes;
        }
        let mut buffer = vec![MaybeUninit::uninit(); queued_bytes as usize + align_of::<u64>()];
        let mut reports = inotify::Reader::new(&self.reports, &mut buffer);
        loop {
            let Ok(report) = reports.next() else { return vec![Change::Unknown] };
            let kind = report.events();
            let name = report.file_name().map(|name| OsStr::from_bytes(name.to_bytes()));
            if kind.contains(ReadFlags::QUEUE_OVERFLOW) {
                changes.push(Change::Unknown);
            }
            let folders = self.folders.get(&report.wd()).into_iter().flatten();
            changes.extend(folders.map(|folder| match name {
                None => Change::Folder(folder.clone()),
                Some(name) if kind.contains(ReadFlags::ISDIR) => {
                    Change::Folder(folder.join(name).into())
                }
                Some(name) => Change::File(folder.clone(), name.into()),
            }));
            if reports.is_buffer_empty() {
                return changes;
            }
        }
    }

    fn is_local(&mut self, folder: &Path) -> bool {
        let Ok(about) = folder.symlink_metadata() else { return false };
        *self.devices.entry(about.dev()).or_insert_with(|| {
            let system = rustix::fs::statfs(folder);
            system.is_ok_and(|system| LOCAL_FILE_SYSTEMS.contains(&(system.f_type as u32)))
        })
    }
}
