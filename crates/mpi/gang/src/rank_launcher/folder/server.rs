//! What the requests of one mount point share, and the folder's values as Linux wants them.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Mutex, OnceLock, atomic::Ordering::Relaxed},
    time::{Duration, UNIX_EPOCH},
};

use fuser::*;
use gridspan_folder::{InodeId, Intent, Lock, LockKind, Operation, Role, Stretch};
use gridspan_model::folder::{Kind, RawPath};
use tokio::runtime;
use tokio_util::sync::CancellationToken;

use super::{
    Folder, Outcome,
    aliases::Aliases,
    handles::{Handle, effective},
};
use crate::{
    folder_protocol::{Attributes, Recall, Reply},
    lock,
};

/// Programs size their buffers by this, and each write costs a switch to the rank launcher.
pub const PREFERRED_BYTES: u32 = 128 << 10;

const FOREVER: Duration = Duration::from_secs(365 * 24 * 3600);

type Entries = Arc<Vec<(RawPath, InodeId, Kind)>>;

/// The state of one mount point.
pub struct Server {
    pub folder: Arc<Folder>,
    pub root: InodeId,
    pub runtime: runtime::Handle,
    /// The gang has ended. Requests that still wait are given up, since a rank cannot die while it
    /// has one open.
    pub ended: CancellationToken,
    pub kernel: OnceLock<Notifier>,
    /// The folders that are being read, each as it was at the first read.
    pub listings: Mutex<(u64, HashMap<u64, Entries>)>,
    /// The open folders through which a lock may be held.
    pub locked_folders: Mutex<HashSet<u64>>,
    pub aliases: Mutex<Aliases>,
    /// The requests that wait for a lock, which a signal ends.
    pub waits: Mutex<HashMap<RequestId, CancellationToken>>,
}

impl Server {
    pub fn id(&self, inode: INodeNo) -> InodeId {
        if inode == INodeNo::ROOT { self.root } else { lock(&self.aliases).inode(inode) }
    }

    /// As `id`, for the inode at which a call's path ends.
    pub fn id_reached(&self, request: &Request, inode: INodeNo) -> InodeId {
        let mut aliases = lock(&self.aliases);
        aliases.note_use(inode, request.pid());
        aliases.note_arrival(request.pid());
        drop(aliases);
        self.id(inode)
    }

    /// For how long Linux may keep an inode's name and attributes. Nothing else would tell it of
    /// another node's change in time, since messages within a site do not pass the gateway.
    pub fn lease(&self, inode: &Attributes) -> Duration {
        // A file's date moves when its writes are published, which Linux does not see.
        let is_settled = self.folder.is_alone && !lock(&self.folder.handles).is_written(inode.id);
        if is_settled || !inode.is_writable { FOREVER } else { Duration::ZERO }
    }

    /// A `stat` never shows an alias, since a folder that has one has no lease.
    pub fn entry(
        &self,
        reply: ReplyEntry,
        (parent, thread): (INodeNo, u32),
        attributes: &Attributes,
    ) {
        let (lease, mut shown) = (self.lease(attributes), file_attributes(attributes));
        if attributes.kind == Kind::Directory && lease.is_zero() {
            shown.ino = lock(&self.aliases).number(attributes.id, parent, thread);
        }
        reply.entry(&lease, &shown, Generation(0));
    }

    pub async fn operate(&self, thread: u32, operation: Operation) -> Outcome<Reply> {
        self.operate_to(thread, operation, false).await
    }

    /// The same, for a call that `opens` the file which it makes.
    pub async fn operate_to(
        &self,
        thread: u32,
        operation: Operation,
        opens: bool,
    ) -> Outcome<Reply> {
        lock(&self.aliases).note_arrival(thread);
        self.folder.operate_in_order(self.folder.rank_of(thread).await, operation, opens).await
    }

    pub async fn open(
        &self,
        thread: u32,
        id: InodeId,
        flags: i32,
        made: Option<(Attributes, Vec<Stretch>)>,
    ) -> Outcome<(FileHandle, Attributes, FopenFlags)> {
        lock(&self.aliases).note_arrival(thread);
        let (folder, access) = (&self.folder, flags & libc::O_ACCMODE);
        // Only writes need a rank, and a rank's program is opened before its start is known.
        let rank = if access == libc::O_RDONLY {
            folder.first_rank()
        } else {
            folder.rank_of(thread).await
        };
        let (number, attributes, is_cached) = folder.open(id, rank, flags, made).await?;
        if let Some((file, kernel)) = lock(&folder.handles).file(id).zip(self.kernel.get()) {
            file.kernel.get_or_init(|| kernel.clone());
        }
        let mut how = FopenFlags::empty();
        // Pages that may be written back must have been read since that became possible.
        how.set(
            FopenFlags::FOPEN_KEEP_CACHE,
            is_cached && (folder.is_alone || access != libc::O_RDWR),
        );
        let flags = effective(flags, &attributes);
        let is_direct = folder.bypasses_cache(flags);
        how.set(FopenFlags::FOPEN_DIRECT_IO, is_direct);
        let shared = lock(&folder.handles).shared_file(id).filter(|_| !is_direct);
        if let Some(file) = shared {
            // The first read meets the same error, and the handle must reach Linux to be released.
            let _ = file.push_length(folder).await;
        }
        Ok((FileHandle(number), attributes, how))
    }

    /// With no offset, it appends.
    pub async fn write(
        &self,
        handle: Handle,
        offset: Option<u64>,
        bytes: &[u8],
        is_mapped: bool,
    ) -> Outcome<()> {
        let (folder, file, rank) = (&*self.folder, &handle.file, handle.rank);
        // Nobody knows when a page was stored to, so one of the other state spoils a cut and fires none.
        if !is_mapped || handle.role == Some(Role::Restart) {
            let write = |start| Intent::Write(file.id, start..start + bytes.len() as u64);
            folder.prepare_change(&handle, offset.map_or(Intent::Continue(file.id), write)).await;
        }
        let written = match offset.filter(|_| is_mapped) {
            Some(offset) => file.write_pages(folder, rank, offset, bytes).await?,
            None => file.write(folder, &handle, offset, bytes).await,
        };
        if let Err(error) = written {
            return folder.halt(error, true).await;
        }
        // No `close` need follow the end of a mapping.
        if is_mapped || handle.is_uncached() || folder.restarts.writes_through() {
            file.publish(folder, Some(rank)).await;
        }
        if let Some(start) =
            offset.filter(|_| handle.is_uncached() && !is_mapped && !folder.is_alone)
        {
            let synced = Recall::Synced(file.id, start..start + bytes.len() as u64);
            let _ = folder.proxy.recall(synced).await;
        }
        Ok(())
    }

    /// Writes back pages of a mapping. Their rank was told of no failure when it stored to them, and
    /// may be dead by now, so the job's log must tell of one.
    pub async fn write_back(&self, handle: Handle, offset: u64, pages: &[u8]) -> Outcome<()> {
        let (folder, write) = (&self.folder, self.write(handle, Some(offset), pages, true));
        match folder.storing_ended.run_until_cancelled(write).await.unwrap_or(Err(Errno::EIO)) {
            Ok(()) => {
                folder.has_stored.store(true, Relaxed);
                Ok(())
            }
            Err(errno) => Err(folder.refuse(
                errno,
                "some stores through a mapping could not be written back, so a mapped file may \
                 be partly as it was before them",
            )),
        }
    }

    /// One attempt at `flock` on an open folder, of which Linux itself tells no mount.
    pub async fn lock_folder(
        &self,
        inode: INodeNo,
        handle: FileHandle,
        kind: LockType,
    ) -> Outcome<()> {
        if self.folder.is_alone {
            return Err(Errno::ENOTTY);
        }
        lock(&self.locked_folders).insert(handle.0);
        let lock = self.lock_on(inode, LockOwner(handle.0), true, (0, u64::MAX), kind);
        self.folder.set_lock(lock, None).await
    }

    pub fn lock_on(
        &self,
        inode: INodeNo,
        owner: LockOwner,
        is_flock: bool,
        (start, last): (u64, u64),
        kind: LockType,
    ) -> Lock {
        let owner =
            gridspan_folder::LockOwner { node: self.folder.first_rank(), id: owner.0, is_flock };
        let kind = match kind {
            LockType::Read => Some(LockKind::Shared),
            LockType::Write => Some(LockKind::Exclusive),
            LockType::Unlock => None,
        };
        Lock { inode: self.id(inode), owner, range: start..last.saturating_add(1), kind }
    }
}

/// The file may have been removed as soon as it was made.
pub fn inode_in(reply: Reply) -> Outcome<(Attributes, Vec<Stretch>)> {
    let Reply::Inode(attributes, stretches) = reply else { return Err(Errno::ESTALE) };
    Ok((attributes, stretches))
}

pub fn file_type(kind: &Kind) -> FileType {
    match kind {
        Kind::File => FileType::RegularFile,
        Kind::Directory => FileType::Directory,
        Kind::Link(_) => FileType::Symlink,
    }
}

pub fn file_attributes(it: &Attributes) -> FileAttr {
    let since = Duration::from_nanos(it.modified.unsigned_abs());
    let time = if it.modified < 0 { UNIX_EPOCH - since } else { UNIX_EPOCH + since };
    static OWNER: std::sync::LazyLock<(u32, u32)> = std::sync::LazyLock::new(|| {
        (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw())
    });
    FileAttr {
        ino: INodeNo(it.id.0),
        size: it.bytes,
        // `tar` reads nothing of a file with no blocks, though a mapping may have filled it.
        blocks: it.stored_bytes.div_ceil(512).max(it.bytes.min(1)),
        atime: time,
        mtime: time,
        ctime: time,
        crtime: time,
        kind: file_type(&it.kind),
        // An overlay would copy a setuid file, as the node's own, into any folder that is writable.
        perm: it.mode as u16
            & if file_type(&it.kind) == FileType::Directory { 0o7777 } else { 0o1777 },
        nlink: it.links,
        uid: OWNER.0,
        gid: OWNER.1,
        rdev: 0,
        blksize: PREFERRED_BYTES,
        flags: 0,
    }
}

#[cfg(test)]
mod tests {
    use super::super::handles::bypasses_cache;

    /// A job on one node never tells Linux to drop a page, so it would read the old bytes for ever.
    #[test]
    fn no_write_of_a_job_on_one_node_bypasses_a_cache_that_would_stay_stale() {
        for access in [libc::O_WRONLY, libc::O_RDWR] {
            for more in [0, libc::O_APPEND, libc::O_DSYNC] {
                assert!(!bypasses_cache(access | more, true, true));
            }
        }
    }
}
