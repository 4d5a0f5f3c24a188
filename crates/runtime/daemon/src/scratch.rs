//! Where a gateway or a node keeps what can be fetched or computed again.

use std::{
    fs, io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use gridspan_blob::{Budget, Store};
use gridspan_io::tasks::{blocking, ticks};
use gridspan_model::config::Config;

use crate::{claims, health, private};

/// Starts empty: a disk may have been rolled back or damaged since the process last ran.
pub fn wipe(data: &Path) -> anyhow::Result<PathBuf> {
    let scratch = data.join("scratch");
    fs::create_dir_all(data).with_context(|| format!("cannot prepare {}", data.display()))?;
    claims::claim(data, claims::SCRATCH)?;
    let removed = gridspan_executor::remove_tree(&scratch);
    removed
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
        .and_then(|()| fs::create_dir_all(&scratch))
        // Programs choose the modes of their own files, which no other account may read or run.
        .and_then(|()| fs::set_permissions(&scratch, fs::Permissions::from_mode(0o700)))
        .and_then(|()| scratch.canonicalize())
        .inspect(|_| private::keep_from_jobs(data))
        .with_context(|| format!("cannot prepare {}", scratch.display()))
}

/// Unless its operator says otherwise, a store leaves half of the free disk to everything else.
const PARTS_OF_FREE_DISK: u64 = 2;

const MEASURING_INTERVAL: Duration = Duration::from_secs(1);

/// The daemon's store, in the folder that [`wipe`] has prepared.
pub fn open_store(config: &Config, scratch: &Path, memory_bytes: u64) -> io::Result<Store> {
    if let Some(mib) = config.disk_mib {
        return Store::new(scratch, memory_bytes, mib.saturating_mul(1 << 20));
    }
    let store = Store::new(scratch, memory_bytes, default_budget(scratch))?;
    tokio::spawn(follow_free_disk(store.disk.clone(), scratch.into()));
    Ok(store)
}

/// What the store's disk budget would be if nothing else were on its disk.
pub fn greatest_budget(config: &Config, scratch: &Path) -> u64 {
    let disk_bytes = health::disk(scratch).map(|disk| disk.bytes).filter(|&bytes| bytes > 0);
    let disk_bytes = disk_bytes.unwrap_or(u64::MAX);
    match config.disk_mib {
        Some(mib) => mib.saturating_mul(1 << 20).min(disk_bytes),
        None => disk_bytes / PARTS_OF_FREE_DISK,
    }
}

fn default_budget(scratch: &Path) -> u64 {
    health::free_bytes(scratch).unwrap_or(0) / PARTS_OF_FREE_DISK
}

/// Something else may have filled the disk when the daemon started. The budget never falls, since
/// what the store holds is not free either.
async fn follow_free_disk(budget: Budget, scratch: Arc<Path>) {
    let mut ticks = ticks(MEASURING_INTERVAL);
    loop {
        ticks.tick().await;
        let scratch = scratch.clone();
        budget.raise_to(blocking(move || default_budget(&scratch)).await);
    }
}

/// Raises the limit on open files from the usual 1,024 as far as this user may.
pub fn allow_many_files() -> io::Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
