//! Keeps other nodes' appends from cutting into one that is under way.
//!
//! Linux hands a write over in parts if it is long or has many pieces, and does not mark the last.
//! But it keeps the file locked meanwhile. So the node makes a call of its own that needs that lock,
//! and publishes when the call reaches the mount.

use std::sync::{Arc, atomic::Ordering::SeqCst};

use tokio::task::spawn_blocking;

use super::{Folder, open_file::OpenFile};

/// The call is the removal of this extended attribute, which no file has.
pub const BETWEEN_WRITES: &str = "user.gridspan.between-writes";

/// A write in one piece has no part that is shorter.
const LEAST_PART_BYTES: usize = 124 << 10;

/// Binary data seldom has so many bytes in a row that could be text.
const TEXT_BYTES: usize = 32;

/// Whether these are a few whole rows of text, after which it is safe to publish without that call.
pub fn is_whole(appended: &[u8]) -> bool {
    let tail = &appended[appended.len().saturating_sub(TEXT_BYTES)..];
    appended.len() < LEAST_PART_BYTES && tail.ends_with(b"\n") && tail.is_ascii()
}

impl Folder {
    /// For the regular publishing. If the file is renamed meanwhile, its next turn comes in a second.
    pub(super) async fn publish_between_writes(self: Arc<Self>, file: Arc<OpenFile>) {
        if let Ok(_only) = file.awaiting_append.try_lock() {
            self.ask_between_writes(&file).await;
        }
    }

    /// Returns once the site has every write that had ended, which is all that a lock can guard.
    pub(super) async fn publish_ended_writes(&self, file: &OpenFile) {
        if file.publish_if_named(self).await {
            return self.proxy.all_recorded().await;
        }
        let earlier = file.boundaries.load(SeqCst);
        self.ask_between_writes(file).await;
        match file.boundaries.load(SeqCst) == earlier {
            // The file has just been renamed or removed.
            true => file.publish(self, None).await,
            false => self.proxy.all_recorded().await,
        }
    }

    async fn ask_between_writes(&self, file: &OpenFile) -> Option<()> {
        let path = self.path_of(file.id).await?;
        let thread = self.programs.get()?.remove_attribute(path, BETWEEN_WRITES).ok()?;
        spawn_blocking(|| thread.join()).await.ok()?.ok()?
    }
}
