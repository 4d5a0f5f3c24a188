//! Turns Linux's FUSE requests into calls on a [`Folder`].

use std::{
    ffi::OsStr,
    io,
    os::{fd::OwnedFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::Ordering::{Relaxed, SeqCst},
    },
    time::SystemTime,
};

use fuser::*;
use futures::FutureExt;
use gridspan_folder::{InodeId, Intent, Lock, LockKind, Operation};
use gridspan_model::folder::{Kind, RawPath};
use gridspan_rank::protocol::{CLOSE_FOLDER_IOCTL, LOCK_FOLDER_IOCTL, ORIGINAL_STAMP_IOCTL};
use tokio::runtime;
use tokio_util::sync::CancellationToken;

use super::{
    Folder, Outcome,
    appends::BETWEEN_WRITES,
    handles::Handle,
    names::place,
    open_file::OpenFile,
    server::{PREFERRED_BYTES, Server, file_attributes, file_type, inode_in},
};
use crate::{
    folder_protocol::{self, Recall, Reply, Submission, nanoseconds},
    lock,
};

/// Threads only copy bytes to and from the node's disk, so a few serve any number of ranks.
const MOST_THREADS: usize = 4;

/// One mount point of a folder.
struct Mount(Arc<Server>);

/// Serves a mount point until its sandbox has gone.
pub fn serve(
    folder: &Arc<Folder>,
    (path, root): &(PathBuf, InodeId),
    device: OwnedFd,
    runtime: &runtime::Handle,
    ended: &CancellationToken,
) -> io::Result<()> {
    let (kernel, listings, aliases, waits) = Default::default();
    let locked_folders = Default::default();
    let (folder, runtime, ended) = (folder.clone(), runtime.clone(), ended.clone());
    let mut config = Config::default();
    config.n_threads = Some(folder.ranks.len().min(MOST_THREADS));
    let server = Arc::new(Server {
        folder,
        root: *root,
        runtime,
        ended,
        kernel,
        listings,
        locked_folders,
        aliases,
        waits,
    });
    server.folder.mounts.add(path.clone(), &server);
    let session = Session::from_fd(Mount(server.clone()), device, SessionACL::Owner, config)?;
    let _ = server.kernel.set(session.notifier());
    std::thread::Builder::new().name("folder".into()).spawn(move || session.run()).map(drop)
}

/// Runs a request, and gives Linux its answer or its error.
macro_rules! answer {
    ($mount:ident, $reply:ident, |$server:ident| $work:expr, |$value:pat_param| $success:expr) => {{
        let $server = $mount.0.clone();
        $mount.run(async move {
            let outcome: Outcome<_> = async { $work }.await;
            match outcome {
                Ok($value) => $success,
                Err(errno) => $reply.error(errno),
            }
        })
    }};
}

impl Mount {
    /// Starts on this thread, so that a request which need not wait costs no switch to another.
    fn run(&self, request: impl Future<Output = ()> + Send + 'static) {
        let (mut request, _entered) = (Box::pin(request), self.0.runtime.enter());
        if (&mut request).now_or_never().is_none() {
            tokio::spawn(self.0.ended.clone().run_until_cancelled_owned(request));
        }
    }

    /// Unlike other requests, this goes on when the ranks have been killed.
    fn write_back(&self, handle: Outcome<Handle>, offset: u64, pages: Vec<u8>, reply: ReplyWrite) {
        let (server, _entered) = (self.0.clone(), self.0.runtime.enter());
        let mut request = Box::pin(async move {
            match async { server.write_back(handle?, offset, &pages).await }.await {
                Ok(()) => reply.written(pages.len() as u32),
                Err(errno) => reply.error(errno),
            }
        });
        if (&mut request).now_or_never().is_none() {
            tokio::spawn(request);
        }
    }

    fn make(
        &self,
        request: &Request,
        (parent, name): (INodeNo, &OsStr),
        kind: Kind,
        mode: Mode,
        reply: ReplyEntry,
    ) {
        let (thread, mode) = (request.pid(), mode.bits().into());
        let at = place(self.0.id(parent), name);
        answer!(
            self,
            reply,
            |it| {
                let operation = Operation::Make { at: at?, kind, mode, is_exclusive: true };
                inode_in(it.operate(thread, operation).await?)
            },
            |(made, _)| it.entry(reply, (parent, thread), &made)
        )
    }

    fn set_lock(
        &self,
        request: &Request,
        handle: FileHandle,
        lock: Lock,
        sleep: bool,
        reply: ReplyEmpty,
    ) {
        super::lock(&self.0.folder.handles).note_locker(handle.0, request.pid());
        let (id, waiting) = (request.request_id(), sleep.then(CancellationToken::new));
        super::lock(&self.0.waits).extend(waiting.clone().map(|it| (id, it)));
        answer!(
            self,
            reply,
            |it| {
                let outcome = it.folder.lock_file(handle.0, lock, waiting).await;
                super::lock(&it.waits).remove(&id);
                outcome
            },
            |()| reply.ok()
        )
    }
}

// A line for each argument would double its length.
#[rustfmt::skip]
impl Filesystem for Mount {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let locks = InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS;
        config
            .add_capabilities(locks)
            .map_err(|_| io::Error::other("this Linux has no locks in FUSE"))?;
        let _ = config.add_capabilities(InitFlags::FUSE_PARALLEL_DIROPS);
        // The dropping has no flag of its own. It came with this one, in Linux 6.6.
        let drops = config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP).is_ok();
        self.0.folder.drops_stale_pages.store(drops, Relaxed);
        Ok(())
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), Errno> {
        lock(&self.0.waits).get(&id).inspect(|wait| wait.cancel());
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (thread, at) = (request.pid(), place(self.0.id(parent), name));
        lock(&self.0.aliases).note_use(parent, thread);
        answer!(
            self,
            reply,
            |it| match it.folder.look_up(at?).await {
                // Linux keeps a missing name as an entry with no inode.
                Err(Errno::ENOENT) if it.folder.is_alone => Ok(super::names::stub(InodeId(0))),
                found => found,
            },
            |found| it.entry(reply, (parent, thread), &found)
        )
    }

    fn getattr(&self, request: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let id = self.0.id_reached(request, inode);
        answer!(self, reply, |it| it.folder.attributes(id).await, |found| reply
            .attr(&it.lease(&found), &file_attributes(&found)))
    }

    fn setattr(
        &self, request: &Request, inode: INodeNo, set: SetAttr, number: Option<FileHandle>, _: bool,
        reply: ReplyAttr,
    ) {
        let (thread, id) = (request.pid(), self.0.id_reached(request, inode));
        answer!(
            self,
            reply,
            |it| {
                let folder = &it.folder;
                let present = folder.attributes(id).await?;
                let FileAttr { uid, gid, .. } = file_attributes(&present);
                if set.uid.is_some_and(|it| it != uid) || set.gid.is_some_and(|it| it != gid) {
                    return Err(folder.refuse(
                        Errno::EPERM,
                        "files in the job's folder cannot be given to another owner",
                    ));
                }
                // Only a truncation by path needs the file's mode to allow writing.
                folder.admit(&present, libc::O_WRONLY, set.size.is_none() || number.is_some())?;
                let modified = set.mtime.map(|time| match time {
                    TimeOrNow::SpecificTime(time) => nanoseconds(time),
                    TimeOrNow::Now => nanoseconds(SystemTime::now()),
                });
                let file =
                    lock(&folder.handles).file(id).unwrap_or_else(|| OpenFile::new(id).into());
                let (rank, mode) =
                    (folder.rank_of(thread).await, set.mode.map(|it| it.bits().into()));
                let change = file.set(folder, rank, set.size, mode, modified);
                let Some(bytes) = set.size else { return change.await };
                let handle = number.and_then(|number| folder.handle(number.0).ok());
                folder.truncating((&file, handle), rank, bytes, change).await
            },
            |found| reply.attr(&it.lease(&found), &file_attributes(&found))
        )
    }

    fn access(&self, request: &Request, inode: INodeNo, wanted: AccessFlags, reply: ReplyEmpty) {
        let id = self.0.id_reached(request, inode);
        answer!(
            self,
            reply,
            |it| match it.folder.attributes(id).await? {
                found if wanted.contains(AccessFlags::W_OK) && !found.is_writable =>
                    Err(Errno::EROFS),
                found if wanted.bits() as u32 & !(found.mode >> 6) & 0o3 != 0 => Err(Errno::EACCES),
                _ => Ok(()),
            },
            |()| reply.ok()
        )
    }

    fn readlink(&self, _: &Request, inode: INodeNo, reply: ReplyData) {
        answer!(
            self,
            reply,
            |it| it.folder.read_link(it.id(inode)).await,
            |target| reply.data(target.as_os_str().as_bytes())
        )
    }

    fn mknod(
        &self, request: &Request, parent: INodeNo, name: &OsStr, kind: FileType, mode: Mode,
        _: Mode, _: u32, _: Owner, _: &[SecurityContext], reply: ReplyEntry,
    ) {
        if kind != FileType::RegularFile {
            let _entered = self.0.runtime.enter();
            let why = format!(
                "{name:?} cannot be made: the job's folder holds no named pipes, sockets or \
                 devices. Put it in $TMPDIR"
            );
            return reply.error(self.0.folder.refuse(Errno::EPERM, &why));
        }
        self.make(request, (parent, name), Kind::File, mode, reply)
    }

    fn mkdir(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode, _: Owner,
        _: &[SecurityContext], reply: ReplyEntry,
    ) {
        self.make(request, (parent, name), Kind::Directory, mode, reply)
    }

    fn symlink(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target: &Path, _: Owner,
        _: &[SecurityContext], reply: ReplyEntry,
    ) {
        let (kind, mode) = (Kind::Link(RawPath::new(target)), Mode::from_bits_truncate(0o777));
        self.make(request, (parent, name), kind, mode, reply)
    }

    fn link(
        &self, request: &Request, inode: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry,
    ) {
        let (thread, at) = (request.pid(), place(self.0.id(parent), name));
        answer!(
            self,
            reply,
            |it| {
                it.operate(thread, Operation::Link { inode: it.id(inode), at: at? }).await?;
                it.folder.attributes(it.id(inode)).await
            },
            |linked| it.entry(reply, (parent, thread), &linked)
        )
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (thread, at) = (request.pid(), place(self.0.id(parent), name));
        answer!(
            self,
            reply,
            |it| it.operate(thread, Operation::Remove { at: at?, is_folder: false }).await,
            |_| reply.ok()
        )
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (thread, at) = (request.pid(), place(self.0.id(parent), name));
        answer!(
            self,
            reply,
            |it| it.operate(thread, Operation::Remove { at: at?, is_folder: true }).await,
            |_| reply.ok()
        )
    }

    fn rename(
        &self, request: &Request, parent: INodeNo, name: &OsStr, new_parent: INodeNo,
        new_name: &OsStr, flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        let (thread, from, to) =
            (request.pid(), place(self.0.id(parent), name), place(self.0.id(new_parent), new_name));
        answer!(
            self,
            reply,
            |it| {
                if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
                    return Err(it.folder.refuse(
                        Errno::EINVAL,
                        "as on NFS, two names cannot be exchanged in one step",
                    ));
                }
                let operation =
                    Operation::Move { from: from?, to: to?, may_replace: flags.is_empty() };
                if let Reply::Inode(moved, _) = it.operate(thread, operation).await? {
                    lock(&it.aliases).note_move(moved.id, new_parent, thread);
                    if moved.kind == Kind::Directory && !it.folder.is_alone {
                        let _ = it.folder.proxy.recall(Recall::Place(moved.id)).await;
                    }
                }
                Ok(())
            },
            |()| reply.ok()
        )
    }

    fn open(&self, request: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let thread = request.pid();
        answer!(self, reply, |it| it.open(thread, it.id(inode), flags.0, None).await, |(
            handle,
            _,
            how,
        )| {
            reply.opened(handle, how)
        })
    }

    fn create(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode,
        OpenFlags(flags): OpenFlags, _: bool, _: Owner, _: &[SecurityContext], reply: ReplyCreate,
    ) {
        let (thread, at) = (request.pid(), place(self.0.id(parent), name));
        answer!(
            self,
            reply,
            |it| {
                let (mode, is_exclusive) = (mode.bits().into(), flags & libc::O_EXCL != 0);
                let made = it
                    .operate_to(
                        thread,
                        Operation::Make { at: at?, kind: Kind::File, mode, is_exclusive },
                        true,
                    )
                    .await;
                // Linux then looks the name up again, and finds the folder or follows the link.
                let made = inode_in(made.map_err(|it| {
                    if it == Errno::EEXIST && !is_exclusive { Errno::ESTALE } else { it }
                })?)?;
                let (handle, mut opened, how) =
                    it.open(thread, made.0.id, flags, Some(made)).await?;
                // Another rank has made it first.
                if flags & libc::O_TRUNC != 0 && opened.bytes > 0 {
                    let Handle { file, rank, .. } = it.folder.handle(handle.0)?;
                    opened = file.set(&it.folder, rank, Some(0), None, None).await?;
                }
                Ok((handle, opened, how))
            },
            |(handle, made, how)| reply.created(
                &it.lease(&made),
                &file_attributes(&made),
                Generation(0),
                handle,
                how
            )
        )
    }

    fn read(
        &self, _: &Request, _: INodeNo, number: FileHandle, offset: u64, bytes: u32, _: OpenFlags,
        process: Option<LockOwner>, reply: ReplyData,
    ) {
        answer!(
            self,
            reply,
            |it| {
                let (folder, end) = (&it.folder, offset + u64::from(bytes));
                let handle = folder.handle(number.0)?;
                let _reading = handle.file.reading.read().await;
                if handle.is_uncached() && !folder.is_alone {
                    // Only a mapping has Linux cache such a file.
                    if process.is_none() {
                        let mapping = folder_protocol::Request::MayMap(handle.file.id, handle.rank);
                        let _ = folder.proxy.ask(mapping).await;
                    }
                    handle.file.refresh(folder).await?;
                }
                let run_start = lock(&folder.handles).note_read(number.0, offset, end);
                // Linux names no process when it reads for its cache.
                handle.file.read(folder, offset..end, run_start, process.is_none()).await
            },
            |bytes| reply.data(&bytes)
        )
    }

    fn write(
        &self, _: &Request, _: INodeNo, number: FileHandle, offset: u64, bytes: &[u8],
        how: WriteFlags, flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let folder = &self.0.folder;
        let (handle, length) = (folder.handle(number.0), bytes.len() as u32);
        if how.contains(WriteFlags::FUSE_WRITE_CACHE) {
            return self.write_back(handle, offset, bytes.to_vec(), reply);
        }
        let offset = (flags.0 & libc::O_APPEND == 0).then_some(offset);
        // The usual write waits for nothing, so its bytes need no copy.
        let plain = handle.as_ref().ok().filter(|it| !it.is_uncached() && folder.restarts.permits(it));
        let failure = match plain.and_then(|it| it.file.write_now(folder, it, offset, bytes)) {
            Some(Ok(())) if folder.restarts.writes_through() => {
                return answer!(self, reply, |it| {
                    handle?.file.publish(&it.folder, None).await;
                    Ok(())
                }, |()| reply.written(length));
            }
            Some(Ok(())) => return reply.written(length),
            outcome => outcome.and_then(Result::err),
        };
        let bytes = bytes.to_vec();
        answer!(
            self,
            reply,
            |it| match failure {
                Some(error) => it.folder.halt(error, true).await,
                None => it.write(handle?, offset, &bytes, false).await,
            },
            |()| reply.written(length)
        )
    }

    fn flush(
        &self, request: &Request, _: INodeNo, number: FileHandle, owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        let thread = request.pid();
        answer!(self, reply, |it| it.folder.close(number.0, owner.0, thread).await, |()| reply.ok())
    }

    fn release(
        &self, _: &Request, _: INodeNo, number: FileHandle, _: OpenFlags, _: Option<LockOwner>,
        _: bool, reply: ReplyEmpty,
    ) {
        let folder = self.0.folder.clone();
        self.run(async move { (folder.release(number.0).await, reply.ok()).0 })
    }

    fn fsync(&self, _: &Request, _: INodeNo, number: FileHandle, _: bool, reply: ReplyEmpty) {
        answer!(
            self,
            reply,
            |it| {
                let handle = it.folder.handle(number.0)?;
                handle.file.publish(&it.folder, None).await;
                handle.file.recall_stores(&it.folder).await;
                match handle.flags & libc::O_ACCMODE == libc::O_WRONLY || handle.is_uncached() {
                    true => Ok(()),
                    false => it.folder.revalidate(&handle.file).await,
                }
            },
            |()| reply.ok()
        )
    }

    fn removexattr(&self, _: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (folder, id) = (self.0.folder.clone(), self.0.id(inode));
        let file = lock(&folder.handles).file(id).filter(|_| name == BETWEEN_WRITES);
        self.run(async move {
            if let Some(file) = file {
                file.publish(&folder, None).await;
                file.boundaries.fetch_add(1, SeqCst);
            }
            reply.error(Errno::EOPNOTSUPP)
        })
    }

    fn fallocate(
        &self, _: &Request, _: INodeNo, number: FileHandle, offset: u64, bytes: u64,
        how: FallocateFlags, reply: ReplyEmpty,
    ) {
        answer!(
            self,
            reply,
            |it| {
                let handle = it.folder.handle(number.0)?;
                it.folder.prepare_change(&handle, Intent::Continue(handle.file.id)).await;
                let Handle { file, rank, .. } = handle;
                let keeps_size = how.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
                let end = (offset + bytes).min(if keeps_size {
                    file.refresh(&it.folder).await?.bytes
                } else {
                    u64::MAX
                });
                let is_zeroed = !FallocateFlags::FALLOC_FL_KEEP_SIZE.contains(how);
                file.punch(&it.folder, rank, if is_zeroed { offset.min(end) } else { end }..end)
                    .await;
                Ok(())
            },
            |()| reply.ok()
        )
    }

    fn lseek(
        &self, _: &Request, _: INodeNo, number: FileHandle, offset: u64, to: Whence,
        reply: ReplyLseek,
    ) {
        answer!(
            self,
            reply,
            |it| it
                .folder
                .handle(number.0)?
                .file
                .seek(&it.folder, offset, to == Whence::Hole)
                .await,
            |found| reply.offset(found)
        )
    }

    fn opendir(&self, request: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.0.id_reached(request, inode);
        let opened = &mut lock(&self.0.listings).0;
        *opened += 1;
        reply.opened(FileHandle(*opened), FopenFlags::empty());
    }

    fn readdir(
        &self, _: &Request, inode: INodeNo, number: FileHandle, offset: u64,
        mut reply: ReplyDirectory,
    ) {
        answer!(
            self,
            reply,
            |it| {
                let known = lock(&it.listings).1.get(&number.0).filter(|_| offset > 0).cloned();
                let entries = match known {
                    Some(entries) => entries,
                    None => Arc::new(it.folder.browse(it.id(inode)).await?),
                };
                lock(&it.listings).1.insert(number.0, entries.clone());
                Ok(entries)
            },
            |entries| {
                let mut rest = entries.iter().zip(1..).skip(offset as usize);
                rest.any(|((name, id, kind), next)| {
                    reply.add(INodeNo(id.0), next, file_type(kind), &**name)
                });
                reply.ok()
            }
        )
    }

    fn releasedir(
        &self, _: &Request, inode: INodeNo, number: FileHandle, _: OpenFlags, reply: ReplyEmpty,
    ) {
        lock(&self.0.listings).1.remove(&number.0);
        let server = self.0.clone();
        self.run(async move {
            if lock(&server.locked_folders).contains(&number.0) {
                let _ = server.lock_folder(inode, number, LockType::Unlock).await;
                lock(&server.locked_folders).remove(&number.0);
            }
            reply.ok()
        })
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        match rustix::fs::statvfs(self.0.folder.pieces.folder()) {
            Ok(it) => reply.statfs(
                it.f_blocks,
                it.f_bfree,
                it.f_bavail,
                it.f_files,
                it.f_ffree,
                PREFERRED_BYTES,
                255,
                it.f_frsize as u32,
            ),
            Err(_) => reply.error(Errno::EIO),
        }
    }

    fn getlk(
        &self, _: &Request, inode: INodeNo, _: FileHandle, owner: LockOwner, start: u64, last: u64,
        kind: LockType, reply: ReplyLock,
    ) {
        let test = Submission::TestLock(self.0.lock_on(inode, owner, false, (start, last), kind));
        answer!(
            self,
            reply,
            |it| Ok(it.folder.proxy.ask(folder_protocol::Request::Submit(0, test)).await),
            |found| match found {
                Ok(Reply::Conflict(Lock { range, kind, .. })) => {
                    let kind = if kind == Some(LockKind::Shared) {
                        LockType::Read
                    } else {
                        LockType::Write
                    };
                    reply.locked(range.start, range.end - 1, kind, 0)
                }
                _ => reply.locked(start, last, LockType::Unlock, 0),
            }
        )
    }

    fn setlk(
        &self, request: &Request, inode: INodeNo, number: FileHandle, owner: LockOwner, start: u64,
        last: u64, kind: LockType, _: u32, sleep: bool, reply: ReplyEmpty,
    ) {
        self.set_lock(
            request,
            number,
            self.0.lock_on(inode, owner, false, (start, last), kind),
            sleep,
            reply,
        )
    }

    fn flock(
        &self, request: &Request, inode: INodeNo, number: FileHandle, _: LockOwner,
        kind: LockType, _: u32, sleep: bool, reply: ReplyEmpty,
    ) {
        // Linux names the owner after the open file's address, which the next `open` may get again.
        let owner = LockOwner(number.0);
        self.set_lock(
            request,
            number,
            self.0.lock_on(inode, owner, true, (0, u64::MAX), kind),
            sleep,
            reply,
        )
    }

    fn ioctl(
        &self, _: &Request, inode: INodeNo, number: FileHandle, flags: IoctlFlags, command: u32,
        argument: &[u8], _: u32, reply: ReplyIoctl,
    ) {
        if command == LOCK_FOLDER_IOCTL && flags.contains(IoctlFlags::FUSE_IOCTL_DIR) {
            let kind = match argument.try_into().map(i32::from_ne_bytes) {
                Ok(libc::LOCK_SH) => LockType::Read,
                Ok(libc::LOCK_EX) => LockType::Write,
                Ok(libc::LOCK_UN) => LockType::Unlock,
                _ => return reply.error(Errno::EINVAL),
            };
            return answer!(self, reply, |it| it.lock_folder(inode, number, kind).await, |()| reply
                .ioctl(0, &[]));
        }
        if command == CLOSE_FOLDER_IOCTL && flags.contains(IoctlFlags::FUSE_IOCTL_DIR) {
            return answer!(self, reply, |it| {
                if lock(&it.locked_folders).contains(&number.0) {
                    it.folder.publish_guarded().await;
                }
                Ok(())
            }, |()| reply.ioctl(0, &[]));
        }
        // Programs ask of every file whether it is a terminal.
        if command != ORIGINAL_STAMP_IOCTL {
            return reply.error(Errno::ENOTTY);
        }
        answer!(
            self,
            reply,
            |it| it.folder.handle(number.0)?.file.original_stamp(&it.folder).await,
            |stamp| reply.ioctl(0, &stamp.to_ne_bytes())
        )
    }
}
