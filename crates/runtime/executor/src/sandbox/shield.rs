//! Guards a user's own kernels against accidents on the user's own machine, where they must still
//! find all that the user has installed. See [`Policy::is_shielded`].

use std::{
    fs::{self, File},
    io,
    os::{fd::OwnedFd, unix::fs::symlink},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rustix::{
    fs::{Mode, OFlags},
    mount::{self, MountFlags, MountPropagationFlags},
};

use super::{
    Policy, Sandbox, TEMPORARY_FOLDERS, View, account,
    mounts::{path_of, set_read_only},
    view::Access,
};

/// Something in the host's temporary folders that programs must still find there.
enum Shown {
    Link(PathBuf),
    Mount(OwnedFd),
}

/// Whether this host can shield a sandbox, found by trying it in `scratch`.
pub fn can_shield(scratch: &Path) -> bool {
    let policy = Policy { is_shielded: true, scratch: scratch.into(), ..Policy::default() };
    Sandbox::start_blocking(&policy).is_ok()
}

/// For the subreaper, while it has one thread.
pub(super) fn arrange(policy: &Policy, view: &View, identity: account::Identity) -> Result<()> {
    // Root needs no user namespace, in which it would lose its rights to others' files.
    if unshare(libc::CLONE_NEWNS).is_err() {
        unshare(libc::CLONE_NEWUSER | libc::CLONE_NEWNS)?;
        account::map(identity)?;
    }
    // What the automounter brings in later still appears.
    mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    for path in policy.readable.iter().flat_map(fs::canonicalize) {
        let protected =
            mount::mount_bind_recursive(&path, &path).and_then(|()| set_read_only(&path, true));
        protected.with_context(|| format!("cannot protect {path:?}"))?;
    }
    let [on_disk @ .., in_memory] = TEMPORARY_FOLDERS.map(|it| fs::canonicalize(it).ok());
    let covered = Vec::from_iter(on_disk.iter().chain([&in_memory]).flatten());
    let shown = find_shown(view, &covered)?;
    let own = locate(view.temporary())?;
    for folder in on_disk.iter().flatten() {
        mount::mount_bind(path_of(&own), folder)?;
    }
    if let Some(folder) = &in_memory {
        mount::mount("tmpfs", folder, "tmpfs", MountFlags::NOSUID | MountFlags::NODEV, c"")?;
    }
    for (path, shown) in shown {
        show(path, shown).with_context(|| format!("cannot mount {path:?}"))?;
    }
    Ok(())
}

/// What the policy names within the folders that are about to be `covered`.
fn find_shown<'a>(view: &'a View, covered: &[&PathBuf]) -> Result<Vec<(&'a Path, Shown)>> {
    let mut found: Vec<(&Path, Shown)> = Vec::new();
    for (path, access) in &view.rules {
        let is_covered = covered.iter().any(|folder| path.starts_with(folder));
        let is_found = found.iter().any(|(outer, _)| path.starts_with(outer));
        if is_covered && !covered.contains(&path) && !is_found {
            let shown = match access {
                Access::Link => Shown::Link(path.read_link()?),
                _ => Shown::Mount(locate(path)?),
            };
            found.push((path, shown));
        }
    }
    Ok(found)
}

fn show(path: &Path, shown: Shown) -> io::Result<()> {
    fs::create_dir_all(path.parent().unwrap_or(path))?;
    match shown {
        Shown::Link(target) => symlink(target, path),
        Shown::Mount(source) => {
            let source = path_of(&source);
            match Path::new(&source).is_dir() {
                true => fs::create_dir_all(path)?,
                false => drop(File::create_new(path)?),
            }
            Ok(mount::mount_bind_recursive(source, path)?)
        }
    }
}

fn locate(path: &Path) -> rustix::io::Result<OwnedFd> {
    rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
}

fn unshare(flags: libc::c_int) -> io::Result<()> {
    // SAFETY: the call takes no pointer, and these flags leave the descriptors as they are.
    if unsafe { libc::unshare(flags) } == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
