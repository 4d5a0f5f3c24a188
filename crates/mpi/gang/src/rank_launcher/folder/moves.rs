//! Makes `..` and `getcwd` right for ranks that work in a folder which another node moves.
//!
//! Linux answers both without asking the mount, and moves its own entry of a folder only when it
//! finds the folder under another name. So a folder's move returns only once every other node that
//! knows the folder has looked up its new path.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, Weak},
    thread::JoinHandle,
    time::Duration,
};

use fuser::INodeNo;
use gridspan_executor::sandbox::HeldFolder;
use gridspan_folder::InodeId;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{Folder, server::Server};
use crate::{
    folder_protocol::{Reply, Request},
    lock,
};

/// A lookup waits or fails while a call on this node has one of the two parents locked. It is given
/// this long before the node checks whether any rank needs it.
const LOOKUP_TIME: Duration = Duration::from_millis(20);

const LENGTH_PATIENCE: Duration = Duration::from_secs(5);

/// Two nodes that move each other's working folders at once hold the locks that the other needs.
/// Attempts are counted, and not seconds, so that a node which was paused does not give up.
const MAX_ATTEMPTS: usize = 1000;

/// The mount points of one node, each with its path.
#[derive(Default)]
pub struct Mounts(Mutex<Vec<(PathBuf, Weak<Server>)>>);

impl Mounts {
    pub fn add(&self, path: PathBuf, server: &Arc<Server>) {
        lock(&self.0).push((path, Arc::downgrade(server)));
    }

    fn have_shown(&self, folder: InodeId) -> bool {
        let mounts = lock(&self.0);
        let mut servers = mounts.iter().filter_map(|(_, server)| server.upgrade());
        servers.any(|server| lock(&server.aliases).knows(folder))
    }

    fn inode_of(&self, held: &HeldFolder) -> Option<InodeId> {
        let mounts = lock(&self.0);
        let (_, server) = mounts.iter().find(|(root, _)| held.path.starts_with(root))?;
        Some(server.upgrade()?.id(INodeNo(held.inode)))
    }
}

impl Folder {
    /// Another node has moved this folder. Returns once no process here has it in its old place.
    pub(super) async fn follow(&self, moved: InodeId) {
        let Some(programs) = self.programs.get() else { return };
        let mut lookup = None;
        for _ in 0..MAX_ATTEMPTS {
            let path = self.path_of(moved).await;
            let Some(path) = path.filter(|_| self.mounts.have_shown(moved)) else { return };
            let ended = lookup.get_or_insert_with(|| {
                let thread = programs.look_up(path);
                spawn_blocking(|| drop(thread.map(JoinHandle::join)))
            });
            let has_ended = timeout(LOOKUP_TIME, ended).await.is_ok();
            if self.misplaced_within(moved).await.is_none() {
                return;
            }
            if has_ended {
                lookup = None;
                sleep(LOOKUP_TIME).await;
            }
        }
        let Some(path) = self.misplaced_within(moved).await else { return };
        let why = format!(
            "another node has moved {}, in which a process here works, and Linux could not follow. \
             Have ranks leave a folder before it is moved",
            path.display()
        );
        self.halt(io::Error::other(why), false).await
    }

    /// `None` if the file has no name, or a call that may wait for this one keeps its folder locked.
    pub(super) async fn length_after_lookup(&self, file: InodeId) -> Option<u64> {
        let thread = self.programs.get()?.look_up(self.path_of(file).await?).ok()?;
        timeout(LENGTH_PATIENCE, spawn_blocking(|| thread.join())).await.ok()?.ok()?.ok()?
    }

    /// A folder within this one that a process works in or has open, and that Linux has elsewhere.
    async fn misplaced_within(&self, moved: InodeId) -> Option<PathBuf> {
        let is_served = |path: &Path| {
            self.roots.iter().any(|(root, _)| path.starts_with(root) && path != root)
                && !self.kept.iter().any(|kept| path.starts_with(kept))
        };
        let top = self.path_of(moved).await?;
        for held in self.programs.get()?.held_folders(is_served) {
            let Some(inode) = self.mounts.inode_of(&held) else { continue };
            let path = self.path_of(inode).await;
            if path.is_some_and(|path| path.starts_with(&top) && path != held.path) {
                return Some(held.path);
            }
        }
        None
    }

    pub(super) async fn path_of(&self, folder: InodeId) -> Option<PathBuf> {
        let Ok(Reply::Path(path)) = self.proxy.ask(Request::Path(folder)).await else {
            return None;
        };
        Some(path.to_path_buf())
    }
}
