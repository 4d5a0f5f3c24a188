//! The host's table of mounts. A sandbox with namespaces keeps the one with which it began, while its
//! owner stamps and hashes what the host has now.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read},
    path::PathBuf,
    sync::{Arc, Mutex},
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::mounts::unescape;

/// Each mount's point, and what is mounted there.
#[derive(Clone)]
pub(super) struct HostMounts(Arc<BTreeSet<(PathBuf, Vec<u8>)>>);

impl HostMounts {
    pub(super) fn now() -> io::Result<Self> {
        static LATEST: Mutex<Option<(File, HostMounts)>> = Mutex::new(None);
        let latest = &mut *LATEST.lock().unwrap();
        // Linux marks an open table when a mount changes.
        latest.take_if(|(file, _)| {
            poll(&mut [PollFd::new(file, PollFlags::PRI)], Some(&Timespec::default())) != Ok(0)
        });
        if let Some((_, mounts)) = latest {
            return Ok(mounts.clone());
        }
        let mut file = File::open("/proc/self/mountinfo")?;
        let mut table = Vec::new();
        file.read_to_end(&mut table)?;
        let mounts = Self(Arc::new(table.split(|&byte| byte == b'\n').filter_map(parse).collect()));
        *latest = Some((file, mounts.clone()));
        Ok(mounts)
    }

    pub(super) fn changed_points(&self) -> io::Result<Vec<PathBuf>> {
        let now = Self::now()?;
        if Arc::ptr_eq(&self.0, &now.0) {
            return Ok(Vec::new());
        }
        Ok(self.0.symmetric_difference(&now.0).map(|(point, _)| point.clone()).collect())
    }
}

/// A server's folder gets another device each time that an automounter brings it in again.
fn parse(line: &[u8]) -> Option<(PathBuf, Vec<u8>)> {
    let fields = Vec::from_iter(line.split(|&byte| byte == b' '));
    let &[_, _, device, root, point, .., source, _] = &fields[..] else { return None };
    let origin = if source.contains(&b':') { source } else { device };
    Some((unescape(point), [origin, root].join(&b' ')))
}
