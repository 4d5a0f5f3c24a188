//! A node whose disk is full takes no work until it can write again. It still serves its inputs.

use std::{
    io::{self, Write},
    path::Path,
    sync::Arc,
    time::Duration,
};

use tokio::{task::spawn_blocking, time::sleep};

use super::Context;
use crate::health;

/// Long enough for a job to restart on other nodes: its own files' removal makes some room.
const LEAST_ABSENCE: Duration = Duration::from_secs(60);
const PROBE_EVERY: Duration = Duration::from_secs(2);

/// A few free blocks would be gone at once. It takes this part of a small disk, or these bytes.
const ROOM_ONE_PART_IN: u64 = 20;
const ROOM_BYTES: u64 = 1 << 30;

pub async fn return_when_fit(context: Arc<Context>) {
    let mut aside = context.is_aside.subscribe();
    while aside.wait_for(|&is_aside| is_aside).await.is_ok() {
        tracing::warn!("the disk is full: standing aside until it has room");
        sleep(LEAST_ABSENCE).await;
        while !can_write(&context).await {
            sleep(PROBE_EVERY).await;
        }
        tracing::info!("the disk has room again");
        context.is_aside.send_replace(false);
    }
}

async fn can_write(context: &Context) -> bool {
    let folders = [context.scratch.clone(), context.options.host_data.clone()];
    let probe = move || folders.iter().all(|it| has_room(it) && write_a_file(it).is_ok());
    spawn_blocking(probe).await.unwrap_or(false)
}

fn has_room(folder: &Path) -> bool {
    health::disk(folder)
        .is_some_and(|disk| disk.free_bytes >= ROOM_BYTES.min(disk.bytes / ROOM_ONE_PART_IN))
}

/// Free bytes do not show a quota, or a lack of inodes.
fn write_a_file(folder: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&[1; 4096])?;
    file.sync_all()
}
