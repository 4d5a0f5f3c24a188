//! Gives a local job's kernels what a node would: files that they cannot change, and their own `/tmp`.

use std::{
    env,
    fs::{self, Permissions},
    io,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use gridspan_executor::sandbox::{Isolation, Policy, TEMPORARY_FOLDERS, can_shield};
use gridspan_model::{
    job::{Divisible, Kernel, Program},
    software::Software,
};

/// How the user's files are kept from a local job's kernels.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Protection {
    /// A node's sandbox, which a root file system needs.
    Sandbox,
    /// Read-only mounts, and temporary folders of each kernel's own.
    Shield,
    /// Kernels get copies, and only their `TMPDIR` is their own.
    Copies,
}

impl Protection {
    pub(super) fn best(work: &Divisible, scratch: &Path) -> Self {
        match work.kernel.software {
            Some(Software::Root) => Self::Sandbox,
            // The ranks of one machine share memory, which they cannot from namespaces of their own.
            _ if work.needs.nodes.get() == 1 && can_shield(scratch) => Self::Shield,
            _ => Self::Copies,
        }
    }

    /// Where kernels are to find the job's file of this name.
    pub(super) fn hand_out(self, name: &str, path: &Path, scratch: &Path) -> io::Result<PathBuf> {
        // A mount protects what a link leads to, and not the link.
        if self == Self::Sandbox || self == Self::Shield && !path.is_symlink() {
            return Ok(path.to_owned());
        }
        let folder = scratch.join("copies").join(name);
        fs::create_dir_all(&folder)?;
        let copy = folder.join(path.file_name().unwrap_or(name.as_ref()));
        if self == Self::Shield {
            return symlink(path.canonicalize()?, &copy).map(|()| copy);
        }
        fs::copy(path, &copy)?;
        let mode = copy.metadata()?.permissions().mode();
        fs::set_permissions(&copy, Permissions::from_mode(mode & 0o555 | 0o400))?;
        Ok(copy)
    }

    pub(super) fn policy(self, kernel: &Kernel, scratch: &Path) -> Policy {
        let plain = Policy { scratch: scratch.into(), ..Policy::default() };
        match self {
            Self::Sandbox => Policy { isolation: Isolation::Namespaces, ..plain },
            Self::Shield => {
                let mut writable = temporary_installations(kernel);
                writable.extend(temporary_project().into_iter().chain([scratch.into()]));
                Policy { is_shielded: true, writable, ..plain }
            }
            Self::Copies => plain,
        }
    }
}

/// For a user who works in `/tmp/project` or below it: that folder, which holds no kernel's scratch files.
fn temporary_project() -> Option<PathBuf> {
    let here = env::current_dir().ok()?;
    let is_temporary = |folder: &Path| TEMPORARY_FOLDERS.iter().any(|it| folder == Path::new(it));
    here.ancestors().find(|it| it.parent().is_some_and(is_temporary)).map(Path::to_owned)
}

/// The programs that the kernel may need and that its own `/tmp` would hide, such as a virtual
/// environment there.
fn temporary_installations(kernel: &Kernel) -> Vec<PathBuf> {
    let installed = match &kernel.program {
        Program::Installed(name) => Some(name),
        Program::Sent(_) => None,
    };
    let is_program = |path: &PathBuf| {
        path.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o111 != 0)
    };
    let words = installed.into_iter().chain(&kernel.arguments);
    let programs = words.map(PathBuf::from).filter(is_program);
    let given = kernel.environment.iter().filter(|(name, _)| name.ends_with("PATH"));
    let lists = Vec::from_iter(given.map(|(_, list)| list.into()).chain(env::var_os("PATH")));
    let is_temporary = |path: &Path| {
        let is_within = |folder| path.starts_with(folder) && path != Path::new(folder);
        TEMPORARY_FOLDERS.into_iter().any(is_within)
    };
    let with_prefix = |path: PathBuf| {
        let bin = path.ancestors().take(2).find(|it| it.ends_with("bin"));
        let prefix = bin.and_then(Path::parent).filter(|it| is_temporary(it));
        prefix.map_or_else(|| path.clone(), Path::to_owned)
    };
    let paths = programs.chain(lists.iter().flat_map(env::split_paths));
    let with_targets = paths.flat_map(|path| path.canonicalize().into_iter().chain([path]));
    with_targets.filter(|path| is_temporary(path)).map(with_prefix).collect()
}
