//! A node whose disk is full is cordoned: it takes no work until it can write again. It still
//! serves its inputs.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
    sync::Arc,
    time::Duration,
};

use gridspan_daemon::health;
use gridspan_executor::is_disk_full;
use tokio::{task::spawn_blocking, time::sleep};

use super::Context;

/// Long enough for a job to restart on other nodes. Removing its files frees some room here, which
/// must not bring it straight back.
const LEAST_ABSENCE: Duration = Duration::from_secs(60);
const PROBE_EVERY: Duration = Duration::from_secs(2);

/// The node returns only with this part of the disk free, or with these bytes if that is less. A
/// few free blocks would be gone at once.
const ROOM_ONE_PART_IN: u64 = 20;
const ROOM_BYTES: u64 = 1 << 30;

pub async fn return_when_fit(context: Arc<Context>) {
    let mut cordoned = context.is_cordoned.subscribe();
    while cordoned.wait_for(|&is_cordoned| is_cordoned).await.is_ok() {
        tracing::warn!("the disk is full: taking no work until it has room");
        sleep(LEAST_ABSENCE).await;
        while !can_write(&context).await {
            sleep(PROBE_EVERY).await;
        }
        tracing::info!("the disk has room again");
        context.is_cordoned.send_replace(false);
    }
}

async fn can_write(context: &Context) -> bool {
    let folders = [context.scratch.clone(), context.options.host_data.clone()];
    let syncs = |folder: &Path| write_a_file(folder).and_then(|file| file.sync_all()).is_ok();
    let probe = move || folders.iter().all(|it| has_room(it) && syncs(it));
    spawn_blocking(probe).await.unwrap_or(false)
}

/// Whether a program that has just failed here may have done so for lack of room. It syncs nothing,
/// since the failure's report waits for it.
pub async fn is_full(context: &Context) -> bool {
    let scratch = context.scratch.clone();
    let probe =
        move || is_disk_full(&scratch) || write_a_file(&scratch).is_err_and(|it| wants_room(&it));
    spawn_blocking(probe).await.unwrap_or(false)
}

pub fn is_lack_of_room(error: &anyhow::Error) -> bool {
    error.chain().filter_map(|cause| cause.downcast_ref()).any(wants_room)
}

fn wants_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn has_room(folder: &Path) -> bool {
    !is_disk_full(folder)
        && health::disk(folder)
            .is_some_and(|disk| disk.free_bytes >= ROOM_BYTES.min(disk.bytes / ROOM_ONE_PART_IN))
}

/// Only a write shows that a quota is used up.
fn write_a_file(folder: &Path) -> io::Result<File> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&[1; 4096])?;
    Ok(file)
}
