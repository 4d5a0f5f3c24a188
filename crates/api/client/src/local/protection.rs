//! Gives a local job's kernels what a node would: files that they cannot change, and their own `/tmp`.

use std::{
    collections::BTreeSet,
    env,
    fs::{self, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
    path::{Component, Path, PathBuf},
};

use gridspan_executor::sandbox::{Isolation, Policy, Spared, TEMPORARY_FOLDERS, can_shield};
use gridspan_model::{
    job::{Divisible, Kernel},
    software::Software,
};
use walkdir::{DirEntry, WalkDir};

use crate::{Error, environment::SearchPath};

/// Each file that is protected takes a mount in each sandbox. Beyond this, their folders are.
const MOST_MOUNTS: usize = 256;

/// A larger file that is write-protected is handed out as it is. It is no file of parameters.
const MOST_COPIED_BYTES: u64 = 256 << 20;

const COPIES: &str = "copies";

/// How the user's files are kept from a local job's kernels.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Protection {
    /// A node's sandbox, which a root file system needs.
    Sandbox,
    /// Read-only mounts, and temporary folders of each kernel's own.
    Shield,
    /// No mounts can be made, so each call that would change a file is judged.
    Calls,
    /// Nor can that be done. Kernels get copies, and only their `TMPDIR` is their own.
    Copies,
}

impl Protection {
    pub(super) fn best(work: &Divisible, scratch: &Path) -> Self {
        match work.kernel.software {
            Some(Software::Root) => Self::Sandbox,
            _ if can_shield(scratch) => Self::Shield,
            kind if (Policy {
                has_wrapper: kind == Some(Software::Image),
                ..Policy::default()
            })
            .can_spare() =>
            {
                Self::Calls
            }
            _ => Self::Copies,
        }
    }

    /// Where kernels are to find the job's file of this name.
    pub(super) fn hand_out(
        self,
        name: &str,
        path: &Path,
        is_watched: bool,
        scratch: &Path,
    ) -> io::Result<PathBuf> {
        // A mount protects what a link leads to, and not the link. A folder that `..` leaves may be hidden.
        let is_direct =
            !path.is_symlink() && !path.components().any(|it| it == Component::ParentDir);
        // A node's folders have no name that a line of shell would cut or expand.
        let is_plain =
            |byte: &u8| byte.is_ascii_alphanumeric() || b"/._+-".contains(byte) || !byte.is_ascii();
        let is_direct = is_direct
            && path.with_file_name("").as_os_str().as_encoded_bytes().iter().all(is_plain);
        // `cp` passes a file's mode on, and on a node a kernel can write to what it has copied.
        let about = path.metadata()?;
        // Only a copy holds still if the stamp may miss a write. It must leave room for the job.
        let disk = rustix::fs::statvfs(scratch)?;
        let has_room = about.len() <= disk.f_bavail.saturating_mul(disk.f_frsize) / 2;
        let needs_copy = (about.mode() & 0o200 == 0 || !is_watched && has_room)
            && about.len() <= MOST_COPIED_BYTES;
        if !needs_copy && (self == Self::Sandbox || self != Self::Copies && is_direct) {
            return Ok(path.to_owned());
        }
        let folder = scratch.join(COPIES).join(name);
        fs::create_dir_all(&folder)?;
        let copy = folder.join(path.file_name().unwrap_or(name.as_ref()));
        if !needs_copy && self != Self::Copies {
            return symlink(path.canonicalize()?, &copy).map(|()| copy);
        }
        fs::copy(path, &copy)?;
        // Where nothing else protects the copy, its mode must.
        let mode = about.mode() & 0o555 | if self == Self::Copies { 0o400 } else { 0o600 };
        fs::set_permissions(&copy, Permissions::from_mode(mode))?;
        Ok(copy)
    }

    /// `originals` are the job's files and folders, where the user keeps them.
    pub(super) fn policy(
        self,
        kernel: &Kernel,
        program: &Path,
        originals: &[PathBuf],
        scratch: &Path,
    ) -> Result<Policy, Error> {
        let plain = Policy { scratch: scratch.into(), ..Policy::default() };
        let real = BTreeSet::from_iter(originals.iter().flat_map(fs::canonicalize));
        let project = temporary_project();
        let is_in_project = |path: &Path| project.iter().any(|it| path.starts_with(it));
        Ok(match self {
            Self::Sandbox => Policy { isolation: Isolation::Namespaces, ..plain },
            Self::Shield => {
                // Any other file in a temporary folder is out of sight, or shown read-only.
                let protect = |mut paths: BTreeSet<PathBuf>| {
                    paths.retain(|it| !is_temporary(it) || is_in_project(it));
                    mounts_over(paths)
                };
                let protected = &protect(real.clone()) | &protect(link_targets(&real));
                let mut writable = named_places(kernel, program);
                writable.retain(|path| {
                    is_in_project(path) && !protected.iter().any(|it| path.starts_with(it))
                });
                let mut readable = temporary_needs(kernel, program);
                readable.retain(|path| !is_in_project(path));
                // It may be the kernel's input, or a scratch file that a trial by hand has left.
                let is_data = |path: &&PathBuf| {
                    let is_writable = |it: fs::Metadata| it.is_file() && it.mode() & 0o311 == 0o200;
                    path.metadata().is_ok_and(is_writable)
                        && path.canonicalize().is_ok_and(|it| !real.contains(&it))
                };
                let copied = readable.iter().filter(is_data).cloned().collect();
                readable.extend(protected);
                readable.extend(project.filter(|it| !writable.contains(it)));
                readable.push(scratch.into());
                Policy { is_shielded: true, copied, readable, writable, ..plain }
            }
            Self::Calls => {
                let mut writable = named_places(kernel, program);
                writable.retain(|path| is_in_project(path));
                let copies = scratch.canonicalize().map(|scratch| scratch.join(COPIES));
                let files = link_targets(&real).into_iter().chain(real).chain(copies);
                Policy { spared: Some(Spared::new(files.collect(), writable)), ..plain }
            }
            Self::Copies => match real
                .iter()
                .chain(&project)
                .find(|path| is_temporary(path) && !is_gridspans(path))
            {
                Some(exposed) => {
                    return Err(Error::Invalid(format!(
                        "--local: {} lies in a temporary folder, which kernels may clear, and this \
                         machine has neither user namespaces nor seccomp to keep it from them. Move it elsewhere",
                        exposed.display()
                    )));
                }
                None => plain,
            },
        })
    }
}

/// All that links within these lead to, outside them.
fn link_targets(originals: &BTreeSet<PathBuf>) -> BTreeSet<PathBuf> {
    let mut targets = BTreeSet::new();
    let mut unsearched = Vec::from_iter(originals.iter().cloned());
    while let Some(path) = unsearched.pop() {
        let links = WalkDir::new(path).into_iter().flatten().filter(DirEntry::path_is_symlink);
        for target in links.flat_map(|link| link.path().canonicalize()) {
            let is_data = target.is_file() || target.is_dir();
            if is_data
                && !target.ancestors().any(|it| originals.contains(it) || targets.contains(it))
            {
                targets.insert(target.clone());
                unsearched.push(target);
            }
        }
    }
    targets
}

/// Where a command may mean to write: what its words, its variables and its scripts name, or the
/// folder of that if it is not there yet.
fn named_places(kernel: &Kernel, program: &Path) -> Vec<PathBuf> {
    let variables = kernel.environment.iter().filter(|(name, _)| !name.ends_with("PATH"));
    let words = kernel.arguments.iter().chain(variables.map(|(_, it)| it)).map(String::as_str);
    let words = SearchPath::of_job(&kernel.environment).mentions(program, words).words;
    let place = |word: &PathBuf| word.ancestors().take(2).find_map(|it| it.canonicalize().ok());
    words.iter().filter(|it| it.is_absolute()).filter_map(place).collect()
}

/// Few enough paths that enclose all of these.
fn mounts_over(mut paths: BTreeSet<PathBuf>) -> BTreeSet<PathBuf> {
    while paths.len() > MOST_MOUNTS {
        let deepest = paths.iter().map(|it| it.components().count()).max().unwrap_or(1);
        paths = paths.iter().map(|it| it.components().take(deepest - 1).collect()).collect();
    }
    paths
}

fn is_temporary(path: &Path) -> bool {
    TEMPORARY_FOLDERS.into_iter().any(|it| path.starts_with(it) && path != Path::new(it))
}

/// Whether it lies in a folder that was made for this job, as a fetched result does.
fn is_gridspans(path: &Path) -> bool {
    let within = env::temp_dir().canonicalize().ok().and_then(|top| path.strip_prefix(top).ok());
    within.is_some_and(|rest| rest.as_os_str().as_encoded_bytes().starts_with(b"gridspan-"))
}

/// For a user who works in `/tmp/project` or below it: that folder, which holds no kernel's scratch files.
fn temporary_project() -> Option<PathBuf> {
    let here = env::current_dir().ok()?;
    let is_temporary = |folder: &Path| TEMPORARY_FOLDERS.iter().any(|it| folder == Path::new(it));
    here.ancestors().find(|it| it.parent().is_some_and(is_temporary)).map(Path::to_owned)
}

/// What the kernel may need and its own `/tmp` would hide: programs with their installations, such
/// as a virtual environment, and the files that its arguments and variables name. A path within a
/// line of shell may be a scratch file, which an old one of the same name must not stand in for.
fn temporary_needs(kernel: &Kernel, program: &Path) -> Vec<PathBuf> {
    let values = kernel.arguments.iter().chain(kernel.environment.iter().map(|(_, it)| it));
    let words = values.flat_map(|it| it.split_once('=').map(|it| it.1).into_iter().chain([&**it]));
    let words = words.map(Path::new).chain([program]);
    let files = Vec::from_iter(words.filter(|it| it.is_absolute() && it.is_file()));
    let search_path = SearchPath::of_job(&kernel.environment);
    let with_interpreters = |file: &&Path| search_path.mentions(file, std::iter::empty()).certain;
    // A script may import its neighbours.
    let with_folder = |file: PathBuf| {
        let is_program = file.extension().is_some_and(|end| end == "py")
            || file.metadata().is_ok_and(|it| it.permissions().mode() & 0o111 != 0);
        file.parent().filter(|_| is_program).map(Path::to_owned).into_iter().chain([file])
    };
    let given = kernel.environment.iter().filter(|(name, _)| name.ends_with("PATH"));
    let lists = Vec::from_iter(given.map(|(_, list)| list.into()).chain(env::var_os("PATH")));
    let with_prefix = |path: PathBuf| {
        let bin = path.ancestors().take(2).find(|it| it.ends_with("bin"));
        let prefix = bin.and_then(Path::parent).filter(|it| is_temporary(it));
        prefix.map_or_else(|| path.clone(), Path::to_owned)
    };
    let files = files.iter().flat_map(with_interpreters).filter(|it| it.is_absolute());
    let paths = files.flat_map(with_folder).chain(lists.iter().flat_map(env::split_paths));
    let with_targets = paths.flat_map(|path| path.canonicalize().into_iter().chain([path]));
    with_targets.filter(|path| is_temporary(path)).map(with_prefix).collect()
}
