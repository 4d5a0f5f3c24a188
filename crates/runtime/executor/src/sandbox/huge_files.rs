//! Files in memory that are made of huge pages.
//!
//! Linux takes three times as long over a `memfd`'s small pages as over the bytes that go into them.
//! An old file would spare that, but a kernel's output must start empty. A `tmpfs` may ask for huge
//! pages whatever the host's default, and anybody may make one in a user namespace.

use std::{
    fs::File,
    io,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::net::UnixStream,
    },
    sync::OnceLock,
};

use rustix::{
    fs::{Mode, OFlags, openat},
    mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags},
    process::{self, Pid, WaitOptions},
};

use super::{account, protocol};

/// The root of this process's file system, which is mounted nowhere.
static ROOT: OnceLock<OwnedFd> = OnceLock::new();

/// Lets [`create`] succeed. Call it before any sandbox starts, or its programs may be unable to open
/// such a file again, as they do by way of `/dev/stdout`.
pub fn prepare() -> io::Result<()> {
    let (ours, theirs) = UnixStream::pair()?;
    let identity = (process::geteuid(), process::getegid());
    // SAFETY: the child ends with `_exit` and never returns to the caller. It takes no lock that
    // another thread may have held, apart from the allocator's, which `fork` resets.
    let child = unsafe { libc::fork() };
    if child < 0 {
        return Err(io::Error::last_os_error());
    }
    let Some(child) = Pid::from_raw(child) else {
        let _ = new_root(identity).map(|root| protocol::send_descriptors(&theirs, &[root.as_fd()]));
        // SAFETY: `_exit` takes no pointer, and runs none of the owner's exit handlers.
        unsafe { libc::_exit(0) }
    };
    drop(theirs);
    let root = protocol::receive_descriptors(&ours).and_then(|mut all| all.pop());
    let _ = rustix::io::retry_on_intr(|| process::waitpid(Some(child), WaitOptions::empty()));
    let _ = ROOT.set(root.ok_or_else(|| io::Error::other("this host allows no tmpfs with them"))?);
    Ok(())
}

/// For a process with one thread.
fn new_root(identity: account::Identity) -> io::Result<OwnedFd> {
    // SAFETY: the call takes no pointer, and leaves the descriptors shared as they were.
    if unsafe { libc::unshare(libc::CLONE_NEWUSER | libc::CLONE_NEWNS) } < 0 {
        return Err(io::Error::last_os_error());
    }
    account::map(identity)?;
    let draft = mount::fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    // No write may fail, so it has no size.
    for (option, value) in [("huge", "always"), ("size", "0"), ("mode", "700")] {
        mount::fsconfig_set_string(&draft, option, value)?;
    }
    mount::fsconfig_create(&draft)?;
    Ok(mount::fsmount(&draft, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_NOSUID)?)
}

pub(super) fn root() -> Option<BorrowedFd<'static>> {
    ROOT.get().map(AsFd::as_fd)
}

/// An empty file with no name, whose memory is taken 2 MiB at a time. It cannot be sealed.
pub fn create() -> Option<File> {
    let flags = OFlags::TMPFILE | OFlags::EXCL | OFlags::RDWR | OFlags::CLOEXEC;
    openat(root()?, ".", flags, Mode::RUSR | Mode::WUSR).ok().map(File::from)
}
