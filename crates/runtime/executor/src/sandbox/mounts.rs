//! The files that a sandbox with namespaces sees: an empty root in memory, on which all that its
//! [`View`] shows is mounted.

use std::{
    collections::BTreeSet,
    ffi::{CString, OsString},
    fs, io,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::{ffi::OsStringExt, fs::symlink},
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rustix::{
    fs::{FileType, Mode, OFlags, StatVfsMountFlags, fstat, statvfs},
    io::Errno,
    mount::{self, MountFlags, MountPropagationFlags},
};

use super::{Policy, View, account, root, view::Access};

const DEVICE_LINKS: [(&str, &str); 5] = [
    ("/dev/fd", "/proc/self/fd"),
    ("/dev/stdin", "/proc/self/fd/0"),
    ("/dev/stdout", "/proc/self/fd/1"),
    ("/dev/stderr", "/proc/self/fd/2"),
    ("/dev/ptmx", "pts/ptmx"),
];

/// Builds the new root and enters it. It stays writable, for [`super::served`] to add to.
pub(super) fn arrange(policy: &Policy, view: &View, anchors: &BTreeSet<PathBuf>) -> Result<()> {
    // Opening a path first has the automounter bring it in.
    let located = |path: &Path| rustix::fs::open(path, OFlags::PATH, Mode::empty()).is_ok();
    let is_there = |(path, access): &&(PathBuf, Access)| *access != Access::Served && located(path);
    let rules = Vec::from_iter(view.rules.iter().filter(is_there));
    mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)
        .context("cannot use a mount namespace")?;
    let shown = rules.iter().map(|(path, _)| path);
    let root = policy.root.as_ref().map(fs::canonicalize).transpose()?;
    protect_host_mounts(&Vec::from_iter(shown.cloned().chain(root)))?;
    let stage = root::stage()?;
    let staged = |path: &Path| stage.join(path.strip_prefix("/").unwrap_or(path));
    let mut placed: Vec<(&Path, Access)> = Vec::new();
    let mut unfinished = Vec::new();
    for (index, (path, access)) in rules.iter().enumerate() {
        let around = placed.iter().rfind(|(outer, _)| path.starts_with(outer)).map(|it| it.1);
        let is_shown = matches!(around, Some(Access::Link | Access::Readable | Access::Writable));
        let is_needed = match access {
            Access::Link => !is_shown,
            Access::Readable => around != Some(Access::Readable),
            Access::Hidden => is_shown,
            _ => true,
        };
        if !is_needed {
            continue;
        }
        let failure = || format!("cannot mount {path:?}");
        if *access == Access::Hidden {
            let Some(handle) = locate_exactly(&staged(path)).with_context(failure)? else {
                // Whoever can write beside a key must not keep others' sandboxes from starting.
                ensure!(policy.keys.contains(path), "{path:?} was replaced while the job started");
                continue;
            };
            // What is shown within it needs a place to be made there.
            let is_shown_within =
                |it: &&(PathBuf, _)| it.1 != Access::Hidden && it.0.starts_with(path);
            let needs_places = rules[index..].iter().any(is_shown_within);
            match cover(&handle, needs_places) {
                Err(Errno::NOENT) if policy.keys.contains(path) => continue,
                outcome => outcome.with_context(failure)?,
            }
            unfinished.extend(needs_places.then_some(path));
        } else if (*access, around) == (Access::Readable, Some(Access::Writable)) {
            // A program in an older sandbox can put a link at either end meanwhile.
            let ends = locate_exactly(path)?.zip(locate_exactly(&staged(path))?);
            let Some((source, place)) = ends else { continue };
            mount::mount_bind_recursive(path_of(&source), path_of(&place)).with_context(failure)?;
        } else {
            if *access == Access::Writable {
                anchor(path, anchors, staged).with_context(failure)?;
            }
            place(path, *access, &staged(path), policy, view).with_context(failure)?;
        }
        placed.push((path, *access));
    }
    for pinned in &policy.pinned {
        pinned.confirm_rule(policy, view)?;
        pinned.confirm(&staged(&pinned.path).symlink_metadata()?)?;
    }
    for path in unfinished {
        set_read_only(&staged(path), true)?;
    }
    mount_own_processes(&staged("/proc".as_ref()), policy)?;
    let terminals = staged("/dev/pts".as_ref());
    fs::create_dir_all(&terminals)?;
    let _ = mount::mount("devpts", terminals, "devpts", MountFlags::NOSUID, c"ptmxmode=0666");
    DEVICE_LINKS.iter().try_for_each(|(link, target)| symlink(target, staged(link.as_ref())))?;
    if let Some(users_root) = &policy.root {
        let taken = placed.iter().map(|&(path, _)| path).chain(["/dev", "/proc"].map(Path::new));
        root::mirror(users_root, stage, &Vec::from_iter(taken.map(staged)))?;
    }
    root::enter(stage)
}

/// Makes read-only each of the host's mounts of which any part is shown. A copy of it then is too.
fn protect_host_mounts(shown: &[PathBuf]) -> Result<()> {
    let is_shown = |point: &PathBuf| {
        shown.iter().any(|path| path.starts_with(point) || point.starts_with(path))
    };
    for point in mount_points()?.into_iter().filter(is_shown) {
        match set_read_only(&point, true) {
            // It lies under another mount, or out of the account's reach.
            Ok(()) | Err(Errno::NOENT | Errno::ACCESS | Errno::INVAL | Errno::STALE) => {}
            Err(error) => Err(error).with_context(|| format!("cannot protect {point:?}"))?,
        }
    }
    Ok(())
}

/// Puts at `staged` what programs are to find at `path`.
fn place(path: &Path, access: Access, staged: &Path, policy: &Policy, view: &View) -> Result<()> {
    match access {
        Access::Link => {
            fs::create_dir_all(staged.parent().unwrap_or(staged))?;
            Ok(symlink(path.read_link()?, staged)?)
        }
        Access::Readable => root::attach(path, staged),
        Access::Writable | Access::Temporary => {
            let source = if access == Access::Temporary { view.temporary() } else { path };
            root::attach(source, staged)?;
            // A device can be written to on a read-only mount, where its mode cannot be changed.
            if !(source.is_dir() || source.is_file()) {
                return Ok(());
            }
            match set_read_only(staged, false) {
                // The host itself has it read-only.
                Err(Errno::PERM) => Ok(()),
                outcome => Ok(outcome?),
            }
        }
        Access::SharedMemory => {
            // A page more, so that a full one is over the limit.
            let size = policy.limits.memory_bytes.map(|it| format!("size={}", it + 4096));
            let options = CString::new(size.unwrap_or_default())?;
            fs::create_dir_all(staged)?;
            let flags = MountFlags::NOSUID | MountFlags::NODEV;
            Ok(mount::mount("tmpfs", staged, "tmpfs", flags, &*options)?)
        }
        Access::Hidden | Access::Served => unreachable!("programs find nothing of the host's"),
    }
}

/// A handle on what is at `path` itself. `None` if nothing is, or if a link leads elsewhere, as one
/// can that a user has just put in the place of any part of the path.
pub(super) fn locate_exactly(path: &Path) -> io::Result<Option<OwnedFd>> {
    let handle = match rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) {
        Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::ACCESS) => return Ok(None),
        outcome => outcome?,
    };
    Ok((fs::read_link(path_of(&handle))? == path).then_some(handle))
}

/// Mounts something empty on the very file or folder of this handle.
fn cover(handle: &OwnedFd, is_writable: bool) -> rustix::io::Result<()> {
    if FileType::from_raw_mode(fstat(handle)?.st_mode) != FileType::Directory {
        return mount::mount_bind("/dev/null", path_of(handle));
    }
    let mut flags = MountFlags::NOSUID | MountFlags::NODEV;
    flags.set(MountFlags::RDONLY, !is_writable);
    mount::mount("tmpfs", path_of(handle), "tmpfs", flags, c"")
}

/// Linux lets no program rename or remove what has a mount on it anywhere in the program's namespace.
/// These mounts go on a copy of `folder` that the real one will cover, so that files can still be
/// moved and linked throughout it.
fn anchor(
    folder: &Path,
    anchors: &BTreeSet<PathBuf>,
    staged: impl Fn(&Path) -> PathBuf,
) -> Result<()> {
    let within =
        Vec::from_iter(anchors.iter().filter(|it| it.starts_with(folder) && *it != folder));
    if !within.is_empty() {
        root::attach(folder, &staged(folder))?;
    }
    for path in within.into_iter().rev() {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        cover(&rustix::fs::open(staged(path), flags, Mode::empty())?, false)?;
    }
    Ok(())
}

fn mount_own_processes(proc: &Path, policy: &Policy) -> Result<()> {
    fs::create_dir(proc)?;
    let plain = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
    mount::mount("proc", proc, "proc", plain, None).context("cannot mount /proc")?;
    if let Some(tasks) = policy.limits.tasks.filter(|_| account::is_linux_at_least(6, 14)) {
        // Only from Linux 6.14 on does each namespace have its own `pid_max`. It limits root too.
        let limit = account::hard_task_limit(tasks).to_string();
        let _ = fs::write(proc.join("sys/kernel/pid_max"), limit);
    }
    // Root needs no capability to change the settings there.
    let settings = ["sys", "sysrq-trigger", "irq", "bus"].map(|name| proc.join(name));
    for path in settings.iter().filter(|it| rustix::process::geteuid().is_root() && it.exists()) {
        mount::mount_bind_recursive(path, path)?;
        set_read_only(path, true)?;
    }
    Ok(())
}

/// The mount's other flags must be repeated, since a user namespace may not change them.
pub(super) fn set_read_only(point: &Path, is_read_only: bool) -> rustix::io::Result<()> {
    let (present, mut flags) = (statvfs(point)?.f_flag, MountFlags::BIND);
    flags.set(MountFlags::RDONLY, is_read_only);
    flags.set(MountFlags::NOSUID, present.contains(StatVfsMountFlags::NOSUID));
    flags.set(MountFlags::NODEV, present.contains(StatVfsMountFlags::NODEV));
    flags.set(MountFlags::NOEXEC, present.contains(StatVfsMountFlags::NOEXEC));
    mount::mount_remount(point, flags, "")
}

fn mount_points() -> Result<Vec<PathBuf>> {
    let table = fs::read("/proc/self/mountinfo")?;
    let lines = table.split(|&byte| byte == b'\n');
    let mut points: Vec<_> =
        lines.filter_map(|line| line.split(|&byte| byte == b' ').nth(4)).map(unescape).collect();
    points.sort();
    points.dedup();
    Ok(points)
}

/// The table writes a space as `\040`.
pub(super) fn unescape(field: &[u8]) -> PathBuf {
    let mut pieces = field.split(|&byte| byte == b'\\');
    let mut bytes = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(|piece| piece.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |value: u8, digit| value.wrapping_mul(8) | digit & 7));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}

pub(super) fn path_of(descriptor: &OwnedFd) -> String {
    format!("/proc/self/fd/{}", descriptor.as_raw_fd())
}
