//! Decides whether what has been read of a file may be used again without reading it.

use std::{
    collections::HashMap,
    fs::File,
    mem::MaybeUninit,
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    sync::Mutex,
    time::{Duration, SystemTime},
};

use rustix::{
    fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags},
    io::Errno,
    rand::{GetRandomFlags, getrandom},
};

use crate::exports;

/// Two writes within one tick of a file system's clock leave the same stamp. Lustre's tick is a second.
const LONGEST_TICK: Duration = Duration::from_secs(2);

/// An account's watches are few, and other programs need some.
const MOST_WATCHES: usize = 4096;

/// Whether the file was last changed so long ago that another change would move its stamp.
pub fn has_settled(file: &File, now: SystemTime) -> bool {
    let settled = now.duration_since(SystemTime::UNIX_EPOCH + LONGEST_TICK).unwrap_or_default();
    file.metadata().is_ok_and(|about| about.ctime() < settled.as_secs() as i64)
}

/// Whether no reader on this host can get other bytes from the file before its stamp has moved.
///
/// A server of NFS or Lustre dates each write that it takes, and other hosts see none sooner. Opening a
/// file asks the server for its times. This host's own pages are cleaned here, so that the next write
/// through a mapping is dated too.
pub fn stamp_will_show_writes(file: &File) -> bool {
    const NFS_AND_LUSTRE: [u32; 2] = [0x6969, 0x0BD0_0BD0];
    let kind = nix::sys::statfs::fstatfs(file).map(|about| about.filesystem_type().0 as u32);
    if !exports::times_show_writes(file) && !kind.is_ok_and(|kind| NFS_AND_LUSTRE.contains(&kind)) {
        return false;
    }
    exports::watch_mappings(file) || exports::has_writer(file).is_none()
}

/// Follows the writers of files that lie in memory, where a write through a mapping moves no stamp.
///
/// Every writer has the file open for writing, and a mapping keeps it so. Linux tells whether any has
/// it now, and reports each that lets go.
#[derive(Default)]
pub struct Writers(Mutex<Option<Watches>>);

struct Watches {
    reports: OwnedFd,
    /// By a file's watch: its number since its last writer.
    numbers: HashMap<i32, u128>,
}

impl Writers {
    /// A number that stays the same for as long as nobody opens the file for writing. `None` if
    /// somebody has it open, or if that cannot be told.
    pub fn quiet_spell(&self, file: &File) -> Option<u128> {
        let mut slot = self.0.lock().unwrap();
        slot.take_if(|watches| watches.numbers.len() > MOST_WATCHES);
        if slot.is_none() {
            let reports = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
            *slot = Some(Watches { reports, numbers: HashMap::new() });
        }
        let watches = slot.as_mut()?;
        let writes = WatchFlags::CLOSE_WRITE | WatchFlags::MODIFY;
        let watch = inotify::add_watch(&watches.reports, exports::by_handle(file), writes).ok()?;
        // A writer is reported before it stops counting as one, so in this order none is missed.
        let is_quiet = exports::has_writer(file) == Some(false);
        watches.forget_written();
        let mut drawn = [0; 16];
        getrandom(&mut drawn, GetRandomFlags::empty()).ok().filter(|_| is_quiet)?;
        Some(*watches.numbers.entry(watch).or_insert(u128::from_ne_bytes(drawn)))
    }
}

impl Watches {
    fn forget_written(&mut self) {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.reports, &mut buffer);
        loop {
            match reader.next() {
                Err(Errno::AGAIN) => return,
                Err(_) => return self.numbers.clear(),
                Ok(report) if report.events().contains(ReadFlags::QUEUE_OVERFLOW) => {
                    self.numbers.clear();
                }
                Ok(report) => _ = self.numbers.remove(&report.wd()),
            }
        }
    }
}
