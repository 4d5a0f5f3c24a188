//! Folders that a sandbox's owner serves to its programs through FUSE, without root.
//!
//! Only a process in the sandbox's user namespace may open the device for a mount there. So the
//! subreaper opens it, mounts it, and hands it to the owner.

use std::{
    collections::HashSet,
    ffi::CString,
    fs::{self, File},
    io::{self, Read},
    os::{
        fd::{AsFd, AsRawFd, OwnedFd, RawFd},
        unix::net::UnixStream,
    },
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result};
use rustix::{
    fs::{
        AtFlags, CWD, FileType, Mode, OFlags, ResolveFlags, StatxFlags, fstat, open, openat,
        openat2, removexattr, statx,
    },
    mount::{self, MountFlags},
    process::{Pid, getegid, geteuid},
};

use super::{Policy, View, mounts::path_of, protocol, readiness, root, view::Access};

const DEVICE: &str = "/dev/fuse";

/// Answers for folders that never change while a sandbox has them.
pub trait FolderServer: std::fmt::Debug + Send + Sync {
    /// Starts to answer on the FUSE device of one of [`Policy::served`]. What it returns is dropped
    /// with the sandbox, and must then end all requests that wait. The host's own files are mounted
    /// at the `kept` paths, so those must be found without waiting.
    fn serve(
        &self,
        folder: &Path,
        kept: &[PathBuf],
        device: OwnedFd,
    ) -> io::Result<Box<dyn Send + Sync>>;

    /// A number that no other server has, once programs have learnt anything from this one.
    fn mark(&self) -> Option<u64>;
}

/// Tells which of a sandbox's programs a thread descends from. Ids are those in the sandbox.
pub struct Programs(OwnedFd);

/// A folder that a process works in or has open, where Linux believes it to be.
#[derive(PartialEq, Eq, Hash)]
pub struct HeldFolder {
    pub path: PathBuf,
    pub inode: u64,
}

impl Programs {
    /// Those whose paths are wanted. No mount is asked anything.
    pub fn held_folders(&self, is_wanted: impl Fn(&Path) -> bool) -> HashSet<HeldFolder> {
        let held = |link: PathBuf| {
            let path = fs::read_link(&link).ok().filter(|path| is_wanted(path))?;
            let wanted = StatxFlags::TYPE | StatxFlags::INO;
            let about = statx(CWD, link, AtFlags::STATX_DONT_SYNC, wanted).ok()?;
            let is_folder = FileType::from_raw_mode(about.stx_mode.into()).is_dir();
            is_folder.then_some(HeldFolder { path, inode: about.stx_ino })
        };
        let links = |process: PathBuf| paths_in(process.join("fd")).chain([process.join("cwd")]);
        self.processes().flat_map(links).filter_map(held).collect()
    }

    /// Whether a thread has a descriptor of this inode of a served mount. No mount is asked anything.
    pub fn has_open(&self, thread: u32, inode: u64, path: &Path) -> bool {
        let is_same = |link: PathBuf| {
            fs::read_link(&link).is_ok_and(|target| target == path)
                && statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)
                    .is_ok_and(|about| about.stx_ino == inode)
        };
        paths_in(PathBuf::from(path_of(&self.0)).join(format!("{thread}/fd"))).any(is_same)
    }

    /// Starts a thread that looks up a path as the programs would, and returns the length that Linux
    /// then has for it.
    pub fn look_up(&self, path: PathBuf) -> io::Result<thread::JoinHandle<Option<u64>>> {
        self.visit(path, |file| {
            fstat(file).ok()?;
            let known = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            Some(statx(file, "", known, StatxFlags::SIZE).ok()?.stx_size)
        })
    }

    /// Starts a thread that asks to remove an extended attribute of a file. Linux passes that on to
    /// the mount only between two writes to the file.
    pub fn remove_attribute(
        &self,
        path: PathBuf,
        name: &'static str,
    ) -> io::Result<thread::JoinHandle<Option<()>>> {
        self.visit(path, move |file| {
            removexattr(format!("/proc/thread-self/fd/{}", file.as_raw_fd()), name).ok()
        })
    }

    fn visit<T: Send + 'static>(
        &self,
        path: PathBuf,
        act: impl FnOnce(&OwnedFd) -> Option<T> + Send + 'static,
    ) -> io::Result<thread::JoinHandle<Option<T>>> {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let roots = Vec::from_iter(self.processes().map(|process| process.join("root")));
        let kept = self.0.as_raw_fd();
        let walk = move || {
            keep_only_descriptor(kept).ok()?;
            let mut folder = roots.iter().find_map(|root| open(root, flags, Mode::empty()).ok())?;
            for name in path.iter().skip(1) {
                folder = openat(folder, name, flags | OFlags::NOFOLLOW, Mode::empty()).ok()?;
            }
            act(&folder)
        };
        thread::Builder::new().name("lookup".into()).spawn(walk)
    }

    fn processes(&self) -> impl Iterator<Item = PathBuf> {
        let is_number = |name: &str| name.parse::<u32>().is_ok();
        paths_in(path_of(&self.0).into()).filter(move |path| {
            path.file_name().and_then(|name| name.to_str()).is_some_and(is_number)
        })
    }

    /// `None` if the thread has ended.
    pub fn ancestor_of(&self, mut thread: i32) -> Option<i32> {
        loop {
            let (path, mut status) = (format!("{thread}/status"), Vec::new());
            let file = openat(&self.0, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
            File::from(file.ok()?).read_to_end(&mut status).ok()?;
            let status = String::from_utf8_lossy(&status);
            let field =
                |name| status.lines().find_map(|it| it.strip_prefix(name)?.trim().parse().ok());
            match field("PPid:")? {
                ..=1 => return field("Tgid:"),
                parent => thread = parent,
            }
        }
    }
}

fn paths_in(folder: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// A thread that waits for its own process's mount cannot be killed for as long as any thread has the
/// device open. So it first gives up its share of the process's descriptors.
fn keep_only_descriptor(kept: RawFd) -> io::Result<()> {
    // SAFETY: touches no memory.
    if unsafe { libc::unshare(libc::CLONE_FILES) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let names = fs::read_dir("/proc/thread-self/fd")?.flatten().map(|entry| entry.file_name());
    let all = Vec::from_iter(names.filter_map(|name| name.to_str()?.parse::<RawFd>().ok()));
    for descriptor in all.into_iter().filter(|&descriptor| descriptor > 2 && descriptor != kept) {
        // SAFETY: the table is now this thread's own, and it uses none of these.
        unsafe { libc::close(descriptor) };
    }
    Ok(())
}

/// In the subreaper, before it enters a root that may lack the device: one for each served folder.
pub(super) fn open_devices(policy: &Policy) -> Result<Vec<File>> {
    let devices = policy.served.iter().map(|_| File::options().read(true).write(true).open(DEVICE));
    devices.collect::<io::Result<_>>().with_context(|| format!("cannot open {DEVICE}"))
}

/// In the subreaper, once all else is mounted.
pub(super) fn mount_all(
    policy: &Policy,
    view: &View,
    devices: Vec<File>,
    control: &UnixStream,
) -> Result<()> {
    let located = |path: &Path| open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    let kept = kept_in_served(policy, view);
    let kept = Vec::from_iter(kept.iter().filter_map(|it| Some((it, located(it).ok()?))));
    let mut descriptors = vec![located("/proc".as_ref())?];
    // All places first: to look at a mount that nobody serves yet would wait for ever.
    for path in &policy.served {
        make_place(path).with_context(|| format!("cannot make a place for {path:?}"))?;
    }
    for (path, device) in policy.served.iter().zip(devices) {
        let (number, user, group) = (device.as_raw_fd(), geteuid().as_raw(), getegid().as_raw());
        let mut options = format!("fd={number},rootmode=40000,user_id={user},group_id={group}");
        let mut flags = MountFlags::NOSUID | MountFlags::NODEV;
        if policy.folder_server.is_some() {
            // Linux then judges modes itself, and does not ask for a file's time of access after a read.
            options += ",default_permissions";
            flags |= MountFlags::RDONLY;
        }
        mount::mount("gridspan", path, "fuse", flags, &*CString::new(options)?)
            .with_context(|| format!("cannot mount FUSE at {path:?}"))?;
        descriptors.push(device.into());
    }
    protocol::report(control, &Ok::<(), String>(()));
    for descriptor in descriptors {
        protocol::send_descriptors(control, &[descriptor.as_fd()])?;
    }
    // These wait for the owner to serve.
    kept.iter().try_for_each(|(path, source)| {
        mount::mount_bind_recursive(path_of(source), *path)
            .with_context(|| format!("cannot mount {path:?}"))
    })
}

/// What stays the host's or the sandbox's own within served folders. A server's folder covers nothing
/// that the policy shows.
fn kept_in_served(policy: &Policy, view: &View) -> Vec<PathBuf> {
    let mut kept = policy.kept.clone();
    for (path, access) in view.rules.iter().filter(|_| policy.folder_server.is_some()) {
        let is_within = |outer: &PathBuf| path.starts_with(outer) && path != outer;
        if !matches!(access, Access::Link | Access::Hidden | Access::Served)
            && policy.served.iter().any(is_within)
            && !kept.iter().any(|outer| path.starts_with(outer))
        {
            kept.push(path.clone());
        }
    }
    kept
}

/// The first bytes of a regular file in a served folder, as this process would find it. It blocks.
pub(super) fn read_as(process: Pid, path: PathBuf, most_bytes: u64) -> Option<Vec<u8>> {
    let read = move || {
        keep_only_descriptor(-1).ok()?;
        let root = format!("/proc/{}/root", process.as_raw_nonzero());
        let root = open(root, OFlags::PATH, Mode::empty()).ok()?;
        let handle =
            openat2(root, path, OFlags::PATH, Mode::empty(), ResolveFlags::IN_ROOT).ok()?;
        FileType::from_raw_mode(fstat(&handle).ok()?.st_mode).is_file().then_some(())?;
        let file = File::open(format!("/proc/thread-self/fd/{}", handle.as_raw_fd())).ok()?;
        let mut bytes = Vec::new();
        file.take(most_bytes).read_to_end(&mut bytes).ok().map(|_| bytes)
    };
    thread::Builder::new().name("lookup".into()).spawn(read).ok()?.join().ok()?
}

/// In the owner: the device of each served folder.
pub(super) fn receive(control: &UnixStream, served: usize) -> io::Result<(Vec<OwnedFd>, Programs)> {
    readiness(protocol::read_blocking(control)?)?;
    let next = || protocol::receive_descriptors(control).and_then(|mut it| it.pop());
    let next = || next().ok_or(io::ErrorKind::UnexpectedEof);
    let programs = Programs(next()?);
    Ok(((0..served).map(|_| next()).collect::<Result<_, _>>()?, programs))
}

/// In the owner: has the policy's server answer for each served folder. It blocks.
pub(super) fn hand_to_server(
    policy: &Policy,
    view: &View,
    control: &UnixStream,
) -> io::Result<Vec<Box<dyn Send + Sync>>> {
    let Some(server) = policy.folder_server.as_ref().filter(|_| !policy.served.is_empty()) else {
        return Ok(Vec::new());
    };
    let (devices, _) = receive(control, policy.served.len())?;
    let kept = kept_in_served(policy, view);
    policy
        .served
        .iter()
        .zip(devices)
        .map(|(folder, device)| server.serve(folder, &kept, device))
        .collect()
}

/// The host's folders are read-only. So where it lacks the path, a copy in memory takes the place
/// of the last folder that it has on the way there.
fn make_place(path: &Path) -> Result<()> {
    if fs::create_dir_all(path).is_ok() {
        return Ok(());
    }
    let outer = path.ancestors().find(|it| it.is_dir()).context("it is not absolute")?;
    let place = outer.canonicalize()?.join(path.strip_prefix(outer)?);
    root::with_place(&outer.canonicalize()?, &place)
}

/// Why a sandbox here cannot have served folders, if so.
pub fn why_none_is_served(scratch: &Path, isolation: super::Isolation) -> Option<String> {
    let served: Vec<PathBuf> = vec![scratch.join("served")];
    let policy = Policy { isolation, scratch: scratch.into(), served, ..Policy::default() };
    let attempt = super::Sandbox::begin(&policy).and_then(|sandbox| receive(&sandbox.control, 1));
    attempt.err().map(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use super::super::{Command, Isolation, Sandbox};
    use super::*;

    #[tokio::test]
    async fn a_folder_is_mounted_where_the_host_has_none_and_the_rest_is_as_before() {
        let scratch = tempfile::tempdir().unwrap();
        let served =
            ["/nowhere", "/usr/nobody/run", "/usr/nobody/survey"].map(PathBuf::from).to_vec();
        let (isolation, scratch) = (Isolation::Namespaces, scratch.path().into());
        let policy = Policy { isolation, scratch, served, ..Policy::default() };
        let sandbox = Sandbox::start_served(&policy, |_, _| Ok(())).await.unwrap();
        let script = "[ $(grep -cE '^gridspan /(nowhere|usr/nobody/.*) fuse' /proc/mounts) = 3 ] \
                      && touch /tmp/own && ! touch /new && ! touch /usr/new && ! touch /usr/bin/new";
        let mut command = Command::new("/bin/sh", "/");
        command.arguments.extend(["-c".into(), script.into()]);
        let ending = sandbox.spawn(&command, &[]).await.unwrap().wait().await.unwrap();
        assert!(ending.status().success() && !Path::new("/nowhere").exists());
    }
}
