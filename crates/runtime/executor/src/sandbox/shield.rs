//! Guards a user's own kernels against accidents on the user's own machine, where they must still
//! find all that the user has installed. See [`Policy::is_shielded`].

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::{CString, OsStr},
    fs::{self, File},
    io,
    os::{fd::OwnedFd, unix::fs::symlink},
    path::{Path, PathBuf},
    slice,
};

use anyhow::{Context, Result};
use rustix::{
    fs::{AtFlags, Mode, OFlags},
    mount::{self, MountFlags, MountPropagationFlags},
};

use super::{
    Folder, Policy, Sandbox, TEMPORARY_FOLDERS, View, account,
    mounts::{path_of, set_read_only},
    view::Access,
};

/// Whether this host can shield a sandbox, found by trying it in `scratch`.
pub fn can_shield(scratch: &Path) -> bool {
    let policy = Policy { is_shielded: true, scratch: scratch.into(), ..Policy::default() };
    Sandbox::start_blocking(&policy).is_ok()
}

/// For the subreaper, while it has one thread.
pub(super) fn arrange(
    policy: &Policy,
    folder: &Folder,
    view: &View,
    identity: account::Identity,
) -> Result<()> {
    // Root needs no user namespace, in which it would lose its rights to others' files.
    if unshare(libc::CLONE_NEWNS).is_err() {
        unshare(libc::CLONE_NEWUSER | libc::CLONE_NEWNS)?;
        account::map(identity)?;
    }
    // What the automounter brings in later still appears.
    mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    let [on_disk @ .., in_memory] = TEMPORARY_FOLDERS.map(|it| fs::canonicalize(it).ok());
    let covered = Vec::from_iter(on_disk.iter().chain([&in_memory]).flatten());
    // All is found before anything is covered. The longer path decides, and else the read-only one.
    let own = [folder.home(), folder.temporary()];
    let writable = policy.writable.iter().chain(&own).map(|path| (path, false));
    let named = writable.chain(policy.readable.iter().map(|path| (path, true)));
    let named =
        named.filter_map(|(path, is_read_only)| Some((path.canonicalize().ok()?, is_read_only)));
    let mounts = BTreeSet::from_iter(
        named.filter(|(it, _)| it.parent().is_some() && !covered.contains(&it)),
    );
    let sources = mounts.iter().map(|(path, _)| locate(path)).collect::<Result<Vec<_>, _>>()?;
    let is_covered = |path: &PathBuf| covered.iter().any(|it| path.starts_with(it) && path != *it);
    let links =
        view.rules.iter().filter(|(path, access)| *access == Access::Link && is_covered(path));
    let links =
        BTreeMap::from_iter(links.filter_map(|(path, _)| Some((path, path.read_link().ok()?))));
    let copied = BTreeSet::from_iter(policy.copied.iter().flat_map(fs::canonicalize));
    let is_copied = |path: &PathBuf| {
        let is_enclosed = mounts.iter().any(|(above, _)| above != path && path.starts_with(above));
        copied.contains(path) && is_covered(path) && !is_enclosed
    };
    // A program that empties its temporary folders must not find those in which it could do harm.
    let unlisted_in = |folders: &[Option<PathBuf>]| {
        let open =
            mounts.iter().filter(|(path, is_read_only)| !is_read_only && !own.contains(path));
        let within = open.flat_map(|(path, _)| {
            folders.iter().flatten().filter_map(|it| path.strip_prefix(it).ok()?.iter().next())
        });
        BTreeSet::from_iter(within)
    };
    let on_cover = Overlay::over(unlisted_in(&on_disk), |names| {
        // Neither NFS nor another overlay can be an upper layer.
        Overlay::mount(&folder.cover(), &folder.layers(), names).or_else(|| {
            let layers = folder.layers_in_memory();
            fs::create_dir_all(&layers).ok()?;
            mount::mount("tmpfs", &layers, "tmpfs", MountFlags::empty(), c"").ok()?;
            Overlay::mount(&layers.join("upper"), &layers, names)
        })
    })?;
    let cover = locate(on_cover.as_ref().map_or(&folder.cover(), |it| &it.merged))?;
    let mut overlays = Vec::from_iter(on_cover);
    for folder in on_disk.iter().flatten() {
        mount::mount_bind(path_of(&cover), folder)?;
    }
    if let Some(folder) = &in_memory {
        mount::mount("tmpfs", folder, "tmpfs", MountFlags::NOSUID | MountFlags::NODEV, c"")?;
        let (layers, names) = (folder.join(".layers"), unlisted_in(slice::from_ref(&in_memory)));
        let mount = |names: &_| Overlay::mount(&layers.join("upper"), &layers, names);
        if let Some(overlay) = Overlay::over(names, mount)? {
            mount::mount_bind(&overlay.merged, folder)?;
            overlays.push(overlay);
        }
    }
    for (path, target) in links {
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        // Two temporary folders share one cover.
        if !path.is_symlink() {
            symlink(target, path)?;
        }
    }
    for ((path, is_read_only), source) in mounts.iter().zip(&sources) {
        if is_copied(path) {
            fs::create_dir_all(path.parent().unwrap_or(path))?;
            copy(source, path).with_context(|| format!("cannot copy {path:?}"))?;
        } else {
            show(source, path, *is_read_only).with_context(|| format!("cannot mount {path:?}"))?;
        }
    }
    overlays.iter().for_each(Overlay::unlist);
    Ok(())
}

/// A temporary folder with mount points that are found by their names, and are in no listing.
///
/// They are made in a lower layer, and removed from it once they are mounted on. Linux keeps the
/// entry of a mount point, and reads a listing from the layers.
struct Overlay<'a> {
    merged: PathBuf,
    lower: OwnedFd,
    names: BTreeSet<&'a OsStr>,
}

impl<'a> Overlay<'a> {
    /// `None` if there is nothing to leave out.
    fn over(
        names: BTreeSet<&'a OsStr>,
        mount: impl FnOnce(&BTreeSet<&'a OsStr>) -> Option<Self>,
    ) -> Result<Option<Self>> {
        let Some(project) = names.first() else { return Ok(None) };
        mount(&names).map(Some).with_context(|| {
            format!(
                "your folder {project:?} lies in a temporary folder, and this Linux allows no overlay \
                 to keep it from a kernel that clears that. Move your folder elsewhere"
            )
        })
    }

    /// `None` if this Linux or this file system allows no overlay.
    fn mount(upper: &Path, layers: &Path, names: &BTreeSet<&'a OsStr>) -> Option<Self> {
        let [lower, work, merged] = ["lower", "work", "merged"].map(|it| layers.join(it));
        [upper, &lower, &work, &merged].into_iter().try_for_each(fs::create_dir_all).ok()?;
        // Linux never asks a tmpfs whether an entry is still there.
        mount::mount("tmpfs", &lower, "tmpfs", MountFlags::empty(), c"").ok()?;
        names.iter().try_for_each(|name| fs::create_dir(lower.join(name))).ok()?;
        let held = [locate(&lower).ok()?, locate(upper).ok()?, locate(&work).ok()?];
        let [lower, upper, work] = held.each_ref().map(path_of);
        // Unless it is volatile, its end waits until the whole file system is synced.
        let options =
            format!("lowerdir={lower},upperdir={upper},workdir={work},userxattr,volatile");
        let options = CString::new(options).ok()?;
        mount::mount("overlay", &merged, "overlay", MountFlags::empty(), &*options).ok()?;
        let [lower, ..] = held;
        Some(Self { merged, lower, names: names.clone() })
    }

    fn unlist(&self) {
        for &name in &self.names {
            let _ = rustix::fs::unlinkat(&self.lower, name, AtFlags::REMOVEDIR);
        }
    }
}

fn copy(source: &OwnedFd, path: &Path) -> io::Result<()> {
    fs::copy(path_of(source), path)?;
    File::open(path)?.set_modified(fs::metadata(path_of(source))?.modified()?)
}

fn show(source: &OwnedFd, path: &Path, is_read_only: bool) -> io::Result<()> {
    let source = path_of(source);
    if Path::new(&source).is_dir() {
        fs::create_dir_all(path)?;
    } else if !path.exists() {
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        File::create_new(path)?;
    }
    mount::mount_bind_recursive(source, path)?;
    if is_read_only { Ok(set_read_only(path, true)?) } else { Ok(()) }
}

fn locate(path: &Path) -> rustix::io::Result<OwnedFd> {
    rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
}

fn unshare(flags: libc::c_int) -> io::Result<()> {
    // SAFETY: the call takes no pointer, and these flags leave the descriptors as they are.
    if unsafe { libc::unshare(flags) } == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
