//! Turns Linux's FUSE requests into questions to a [`View`](crate::View).
//!
//! Nothing in a view ever changes, so Linux may keep each answer for good, and need not tell of opens.
//! A listing gives Linux no attributes, or a kernel could learn of a file that has not been pinned.

use std::{
    collections::HashMap,
    ffi::OsStr,
    io,
    os::{fd::OwnedFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, UNIX_EPOCH},
};

use fuser::*;
use futures::FutureExt;
use gridspan_model::{
    base::{BLOCK_BYTES, Listing},
    folder::{Kind, Original},
};
use rustix::process::{getegid, geteuid};
use tokio::{runtime, sync::OnceCell};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    tree::{BARE_FOLDER, Tree},
    view::Failure,
};

const FOR_GOOD: Duration = Duration::from_secs(1 << 30);

/// One export in one sandbox.
struct Mount {
    tree: Arc<Tree>,
    runtime: runtime::Handle,
    /// Ends the requests that wait. Linux cannot kill a process until its request is answered.
    ended: CancellationToken,
    inodes: Arc<Mutex<HashMap<INodeNo, Arc<Inode>>>>,
}

struct Inode {
    path: PathBuf,
    entry: Original,
    /// Linux reads a long listing in many parts.
    names: OnceCell<Arc<Listing>>,
}

/// Serves one export until its sandbox has gone. To drop what this returns ends the requests that wait.
pub fn serve(
    tree: Tree,
    export: &Path,
    device: OwnedFd,
    runtime: runtime::Handle,
) -> io::Result<DropGuard> {
    let ended = CancellationToken::new();
    let top = Inode { path: export.into(), entry: BARE_FOLDER, names: OnceCell::new() };
    let inodes = Arc::new(Mutex::new([(INodeNo::ROOT, Arc::new(top))].into()));
    let mount = Mount { tree: Arc::new(tree), runtime, ended: ended.clone(), inodes };
    let session = Session::from_fd(mount, device, SessionACL::Owner, Config::default())?;
    std::thread::Builder::new().name("view".into()).spawn(move || session.run())?;
    Ok(ended.drop_guard())
}

impl Mount {
    /// Linux asks only about what it has looked up, and nothing is forgotten here.
    fn inode(&self, number: INodeNo) -> Arc<Inode> {
        self.inodes.lock().unwrap()[&number].clone()
    }

    /// Starts on this thread, so that a request which need not wait costs no switch to another.
    fn run(&self, request: impl Future<Output = ()> + Send + 'static) {
        let _entered = self.runtime.enter();
        let mut request = Box::pin(self.ended.clone().run_until_cancelled_owned(request));
        if (&mut request).now_or_never().is_none() {
            tokio::spawn(request);
        }
    }
}

impl Filesystem for Mount {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let silent_opens = InitFlags::FUSE_NO_OPEN_SUPPORT | InitFlags::FUSE_NO_OPENDIR_SUPPORT;
        if !config.capabilities().contains(silent_opens) {
            return Err(io::Error::other("a view needs Linux 5.1 or later"));
        }
        let _ = config
            .add_capabilities(InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_CACHE_SYMLINKS);
        Ok(())
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let tree = self.tree.clone();
        let inodes = self.inodes.clone();
        let path = self.inode(parent).path.join(name);
        self.run(async move {
            let found = match tree.entry(&path).await {
                Err(failure) => return reply.error(failure.into()),
                // An entry with no number tells Linux to remember that the name is absent.
                Ok(None) => attributes(INodeNo(0), &BARE_FOLDER),
                Ok(Some(entry)) => {
                    let number = number_of(&path, &entry);
                    let new = || Arc::new(Inode { path, entry, names: OnceCell::new() });
                    attributes(
                        number,
                        &inodes.lock().unwrap().entry(number).or_insert_with(new).entry,
                    )
                }
            };
            reply.entry(&FOR_GOOD, &found, Generation(0))
        })
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&FOR_GOOD, &attributes(number, &self.inode(number).entry))
    }

    fn readlink(&self, _: &Request, number: INodeNo, reply: ReplyData) {
        let tree = self.tree.clone();
        let link = self.inode(number);
        self.run(async move {
            let Kind::Link(target) = &link.entry.kind else { return reply.error(Errno::EINVAL) };
            match tree.require_way_on(&link.path, target).await {
                Ok(()) => reply.data(target.as_os_str().as_bytes()),
                Err(failure) => reply.error(failure.into()),
            }
        })
    }

    /// After this answer Linux opens every file by itself, and keeps its pages.
    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS)
    }

    /// The same for folders and their names.
    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS)
    }

    fn read(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let tree = self.tree.clone();
        let file = self.inode(number);
        self.run(async move {
            let Inode { path, entry, .. } = &*file;
            let end = offset.saturating_add(size.into());
            match tree
                .view
                .ask(|view| async move { view.read(path, entry, offset..end).await })
                .await
            {
                Ok(bytes) => reply.data(&bytes),
                Err(failure) => reply.error(failure.into()),
            }
        })
    }

    fn readdir(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let tree = self.tree.clone();
        let folder = self.inode(number);
        self.run(async move {
            let listing = || tree.names(&folder.path);
            let listing = match folder.names.get_or_try_init(listing).await {
                Ok(listing) => listing,
                Err(failure) => return reply.error(failure.into()),
            };
            let dots = [".", ".."].map(|name| (Path::new(name), &folder.entry));
            let names =
                dots.into_iter().chain(listing.iter().map(|(name, entry)| (&**name, entry)));
            for (place, (name, entry)) in names.enumerate().skip(offset as usize) {
                let number =
                    if place == 0 { number } else { number_of(&folder.path.join(name), entry) };
                let is_full = reply.add(number, place as u64 + 1, file_type(&entry.kind), name);
                if is_full {
                    break;
                }
            }
            reply.ok()
        })
    }
}

impl From<Failure> for Errno {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Denied => Self::EACCES,
            Failure::Broken => Self::EIO,
        }
    }
}

/// The same on every node, whatever has been looked up before. The names of one file have one stamp.
fn number_of(path: &Path, entry: &Original) -> INodeNo {
    let stamp = entry.stamp.to_le_bytes();
    let hash = blake3::hash(if entry.is_linked { &stamp } else { path.as_os_str().as_bytes() });
    INodeNo((u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]) >> 1).max(INodeNo::ROOT.0 + 1))
}

fn file_type(kind: &Kind) -> FileType {
    match kind {
        Kind::File => FileType::RegularFile,
        Kind::Directory => FileType::Directory,
        Kind::Link(_) => FileType::Symlink,
    }
}

fn attributes(number: INodeNo, entry: &Original) -> FileAttr {
    let age = Duration::from_nanos(entry.modified.unsigned_abs());
    let date = if entry.modified < 0 { UNIX_EPOCH - age } else { UNIX_EPOCH + age };
    let size = if entry.kind == Kind::Directory { 0 } else { entry.bytes };
    FileAttr {
        ino: number,
        size,
        blocks: size.div_ceil(512),
        atime: date,
        mtime: date,
        ctime: date,
        crtime: date,
        kind: file_type(&entry.kind),
        // Everything seems to be the node's own, so nothing may be setuid.
        perm: entry.mode as u16 & 0o777,
        // For a folder this tells `find` that it must look for the folders within.
        nlink: if entry.is_linked { 2 } else { 1 },
        uid: geteuid().as_raw(),
        gid: getegid().as_raw(),
        rdev: 0,
        blksize: BLOCK_BYTES as u32,
        flags: 0,
    }
}
