//! Ranks' locks on files and folders.
//!
//! Any lock may guard any file. So all that this node has written is published before the call that
//! ends a lock returns, and all its open files are refreshed before one that takes a lock returns.

use std::time::Duration;

use fuser::Errno;
use futures::future::join_all;
use gridspan_folder::{InodeId, Lock, LockOwner, Refusal};
use tokio::{task::spawn_blocking, time::timeout};
use tokio_util::sync::CancellationToken;

use super::{Folder, Outcome};
use crate::{
    folder_protocol::{Request, Submission},
    lock,
};

/// Linux may show a process's descriptors only after its `exec`, which waits for a close.
const LOOK_PATIENCE: Duration = Duration::from_secs(2);

impl Folder {
    /// Takes, converts or ends a lock through the handle of this number.
    pub(super) async fn lock_file(
        &self,
        number: u64,
        wanted: Lock,
        waiting: Option<CancellationToken>,
    ) -> Outcome<()> {
        let id = self.handle(number)?.file.id;
        let owner = wanted.kind.map(|_| wanted.owner);
        let note_owner = || {
            if let Some((lockers, owner)) = lock(&self.handles).lockers(id).zip(owner) {
                lockers.insert(owner, number);
            }
        };
        note_owner();
        let outcome = self.set_lock(wanted, waiting).await;
        // Another thread's close has made the node forget the owner, if it came during the wait.
        note_owner();
        outcome
    }

    /// With a token, it waits for the lock until that is cancelled.
    pub(super) async fn set_lock(
        &self,
        wanted: Lock,
        waiting: Option<CancellationToken>,
    ) -> Outcome<()> {
        self.publish_guarded().await;
        // Linux reports no close of a folder, so the sequencer cannot tell that its lock is ending.
        let waits = waiting.is_some() || lock(&self.handles).file(wanted.inode).is_none();
        let request = || Request::Submit(0, Submission::Lock { lock: wanted.clone(), waits });
        while let Err(refusal) = self.proxy.ask(request()).await {
            match (refusal, &waiting) {
                (Refusal::Locked, Some(wait)) if wait.is_cancelled() => return Err(Errno::EINTR),
                (Refusal::Locked, Some(_)) => {}
                (refusal, _) => return Err(self.errno(refusal)),
            }
        }
        if wanted.kind.is_some() {
            // A file that has been removed says so when it is read.
            let files = self.open_files().into_iter().filter(|_| !self.is_alone);
            join_all(files.map(|file| async move { _ = self.revalidate(&file).await })).await;
        }
        Ok(())
    }

    /// A lock may be about to end.
    pub(super) async fn publish_guarded(&self) {
        let files = self.open_files().into_iter().filter(|_| !self.is_alone);
        join_all(files.map(|file| async move {
            if self.compares_pages_of(file.id) {
                file.drop_pages().await;
            }
            file.note_unlock().await;
            self.publish_ended_writes(&file).await;
        }))
        .await;
    }

    /// Closing a descriptor ends the process's `fcntl` locks on its file. If it is the handle's
    /// last, the handle's own locks end too, which Linux reports only after the rank has gone on.
    /// An `fcntl` lock is known to be the handle's only if it outlasts a close by its own locker.
    pub(super) async fn unlock_at_close(
        &self,
        inode: InodeId,
        number: u64,
        process: u64,
        is_by_locker: bool,
    ) {
        let is_ended = |owner: &LockOwner, _| owner.id == process && !owner.is_flock;
        if self.has_locker(inode, |owner, through| through == number || is_ended(owner, through)) {
            self.unlock_where(inode, is_ended).await;
        }
        if !self.has_locker(inode, |_, through| through == number)
            || self.is_still_open(inode, number).await == Some(true)
        {
            return;
        }
        let notices = lock(&self.handles).lockers(inode).map(|lockers| {
            let own = lockers
                .iter()
                .filter(|&(owner, &through)| through == number && (owner.is_flock || is_by_locker));
            let notices = own.map(|(&owner, _)| Submission::MayUnlock(inode, owner));
            Vec::from_iter(notices.map(|notice| self.proxy.ask(Request::Submit(0, notice))))
        });
        join_all(notices.unwrap_or_default()).await;
    }

    /// Whether the locker still has a descriptor of this handle, so that only a duplicate was closed.
    async fn is_still_open(&self, inode: InodeId, number: u64) -> Option<bool> {
        let locker = || lock(&self.handles).locker_of_only(number);
        let thread = locker()?;
        let path = self.path_of(inode).await?;
        let folder = self.launcher.upgrade()?.folder.get()?.clone();
        let look = move || Some(folder.programs.get()?.has_open(thread, inode.0, &path));
        let is_open = timeout(LOOK_PATIENCE, spawn_blocking(look)).await.ok()?.ok()??;
        Some(is_open && locker().is_some())
    }

    pub(super) async fn unlock_at_release(&self, inode: InodeId, number: u64) {
        let is_ended = |_: &LockOwner, through| through == number;
        if self.has_locker(inode, is_ended) {
            self.unlock_where(inode, is_ended).await;
        }
    }

    fn has_locker(&self, inode: InodeId, is_meant: impl Fn(&LockOwner, u64) -> bool) -> bool {
        let mut handles = lock(&self.handles);
        handles
            .lockers(inode)
            .into_iter()
            .flatten()
            .any(|(owner, through)| is_meant(owner, *through))
    }

    async fn unlock_where(&self, inode: InodeId, is_ended: impl Fn(&LockOwner, u64) -> bool) {
        self.publish_guarded().await;
        // Linux gives an ended owner's name to the next. So each unlock is sent as its owner is
        // forgotten, and cannot come after that one's lock.
        let unlocks = lock(&self.handles).lockers(inode).map(|lockers| {
            let ended = lockers.extract_if(.., |owner, through| is_ended(owner, *through));
            Vec::from_iter(ended.map(|(owner, _)| {
                let lock = Lock { inode, owner, range: 0..u64::MAX, kind: None };
                self.proxy.ask(Request::Submit(0, Submission::Lock { lock, waits: false }))
            }))
        });
        join_all(unlocks.unwrap_or_default()).await;
    }
}
