//! Guards a user's files against accidents of the user's own kernels, on a host that can mount
//! nothing. Kernels have the machine's real `/tmp` there, so the owner answers each call that would
//! change a file: in a temporary folder, a kernel may change only what its job has made.
//!
//! This is no guard against a program that means harm.

use std::{
    collections::{HashMap, HashSet},
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, Weak},
};

use libc::{c_int, c_long};
use rustix::io::Errno;

use super::{
    ProcessWatch, TEMPORARY_FOLDERS,
    seccomp::{Answer, Call},
};

/// What a call does to a path.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Change {
    /// With the flags in this argument.
    Opens(u8),
    Writes,
    /// It opens the file to read and write. If that is refused, Fortran opens it only to read.
    Updates,
    /// It puts another file in its place.
    Replaces,
    Removes,
    /// It fails if anything is there.
    Makes,
}

impl Change {
    /// Nothing is lost by a write to a device or a pipe, or by an unnamed file in a folder.
    pub(super) fn cannot_harm(self, there: &fs::Metadata) -> bool {
        self == Self::Makes || matches!(self, Self::Writes | Self::Updates) && !there.is_file()
    }
}

/// One of the paths that a call may change.
pub(super) struct Target {
    pub(super) path: Result<PathBuf, Errno>,
    pub(super) change: Change,
    /// As `open` takes them.
    pub(super) flags: c_int,
}

impl Target {
    pub(super) fn appends(&self) -> bool {
        self.flags & (libc::O_APPEND | libc::O_TRUNC) == libc::O_APPEND
    }
}

pub(super) fn targets(call: &Call) -> impl Iterator<Item = Target> {
    let argument = |place: u8| call.arguments[usize::from(place)];
    let rows = CALLS.iter().filter(|row| call.is_native && row.0 == call.number);
    rows.map(move |&(_, folder, path, change)| {
        let flags = match change {
            Change::Opens(flags) => argument(flags) as c_int,
            _ => libc::O_WRONLY,
        };
        let change = match change {
            Change::Opens(_) if flags & libc::O_EXCL != 0 => Change::Makes,
            Change::Opens(_) if flags & (libc::O_ACCMODE | libc::O_TRUNC) == libc::O_RDWR => {
                Change::Updates
            }
            Change::Opens(_) => Change::Writes,
            other => other,
        };
        let folder = folder.map_or(libc::AT_FDCWD, |place| argument(place) as c_int);
        Target { path: call.full_path(folder, argument(path)), change, flags }
    })
}

/// Which argument has the folder that a path starts from, and which the path.
pub(super) const CALLS: &[(c_long, Option<u8>, u8, Change)] = &[
    (libc::SYS_openat, Some(0), 1, Change::Opens(2)),
    (libc::SYS_truncate, None, 0, Change::Writes),
    (libc::SYS_unlinkat, Some(0), 1, Change::Removes),
    (libc::SYS_renameat2, Some(0), 1, Change::Removes),
    (libc::SYS_renameat2, Some(2), 3, Change::Replaces),
    (RENAMEAT, Some(0), 1, Change::Removes),
    (RENAMEAT, Some(2), 3, Change::Replaces),
    (libc::SYS_mkdirat, Some(0), 1, Change::Makes),
    (libc::SYS_mknodat, Some(0), 1, Change::Makes),
    (libc::SYS_symlinkat, Some(1), 2, Change::Makes),
    (libc::SYS_linkat, Some(2), 3, Change::Makes),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_open, None, 0, Change::Opens(1)),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_creat, None, 0, Change::Writes),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_unlink, None, 0, Change::Removes),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rmdir, None, 0, Change::Removes),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rename, None, 0, Change::Removes),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rename, None, 1, Change::Replaces),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_mkdir, None, 0, Change::Makes),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_symlink, None, 1, Change::Makes),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_link, None, 1, Change::Makes),
];

/// The C library's list lacks it for AArch64.
const RENAMEAT: c_long = if cfg!(target_arch = "aarch64") { 38 } else { 264 };

/// What one job's kernels may not change. All its paths are real ones.
#[derive(Clone, Debug, Default)]
pub struct Spared {
    /// The job's files and folders, wherever they lie.
    files: Vec<PathBuf>,
    /// In the temporary folders: where the command means to write.
    writable: Vec<PathBuf>,
    /// The folders of the sandbox whose calls are answered.
    own: Vec<PathBuf>,
    temporary: Vec<PathBuf>,
    /// What kernels have made in the temporary folders, each with the attempt that last wrote it.
    made: Arc<Mutex<HashMap<PathBuf, Weak<()>>>>,
    /// The files there to which an attempt has added after somebody else. Each may be a log, which none reads.
    shared: Arc<Mutex<HashSet<PathBuf>>>,
}

impl Spared {
    pub fn new(files: Vec<PathBuf>, writable: Vec<PathBuf>) -> Self {
        Self {
            files,
            writable,
            own: Vec::new(),
            temporary: TEMPORARY_FOLDERS.iter().flat_map(fs::canonicalize).collect(),
            made: Arc::default(),
            shared: Arc::default(),
        }
    }

    /// For one sandbox, which may do as it likes within these folders.
    pub(super) fn for_sandbox(&self, own: impl Iterator<Item = PathBuf>) -> Self {
        Self { own: own.collect(), ..self.clone() }
    }

    /// `None` for a call that changes no file.
    pub(super) fn answer(
        &self,
        call: &Call,
        processes: &ProcessWatch,
    ) -> Option<Result<Answer, Errno>> {
        let mut targets = targets(call).peekable();
        targets.peek()?;
        let judge = |target: Target| {
            let Target { flags, change, .. } = target;
            let appends = target.appends();
            let only_reads = flags & libc::O_ACCMODE == libc::O_RDONLY;
            let path = match target.path {
                Err(Errno::NOENT | Errno::FAULT) => return Ok(()),
                Err(_) if only_reads => return Ok(()),
                outcome => outcome?,
            };
            if flags & libc::O_ACCMODE != libc::O_WRONLY
                && flags & (libc::O_TRUNC | libc::O_EXCL) == 0
            {
                self.judge_reading(&path, processes)?;
            }
            if only_reads {
                return Ok(());
            }
            real_path(&path, change)
                .map_or(Ok(()), |real| self.judge(real, change, appends, processes))
        };
        Some(targets.try_for_each(judge).map(|()| Answer::Proceeds))
    }

    /// On a node, a kernel would find nothing that another has left in a temporary folder.
    fn judge_reading(&self, path: &Path, processes: &ProcessWatch) -> Result<(), Errno> {
        if self.writable.iter().chain(&self.own).any(|folder| path.starts_with(folder)) {
            return Ok(());
        }
        let is_anothers = |maker: &Weak<()>| !maker.ptr_eq(&processes.attempt());
        let is_left = self.made.lock().unwrap().get(path).is_some_and(is_anothers)
            || self.shared.lock().unwrap().contains(path);
        if is_left && path.metadata().is_ok_and(|about| about.is_file() && about.len() > 0) {
            processes.note_trespass(path.into());
            return Err(Errno::NOENT);
        }
        Ok(())
    }

    fn judge(
        &self,
        path: PathBuf,
        change: Change,
        appends: bool,
        processes: &ProcessWatch,
    ) -> Result<(), Errno> {
        let is_in = |folders: &[PathBuf]| folders.iter().any(|folder| path.starts_with(folder));
        let there = path.symlink_metadata().ok();
        if there.as_ref().is_some_and(|about| change.cannot_harm(about)) {
            return Ok(());
        } else if is_in(&self.files) && !(change == Change::Removes && is_in(&self.temporary)) {
            return Err(Errno::ROFS);
        } else if !is_in(&self.temporary) || is_in(&self.own) && !self.own.contains(&path) {
            return Ok(());
        }
        let made = &mut *self.made.lock().unwrap();
        if made.len() == made.capacity() {
            made.retain(|path, maker| maker.strong_count() > 0 || path.symlink_metadata().is_ok());
            made.reserve(made.len() + 1);
        }
        let attempt = processes.attempt();
        let maker = path.ancestors().find_map(|part| made.get(part));
        let is_free =
            maker.is_some_and(|maker| maker.ptr_eq(&attempt) || maker.strong_count() == 0);
        let shared = &mut *self.shared.lock().unwrap();
        if there.is_none() || !appends && is_free && change != Change::Removes {
            shared.remove(&path);
        } else if appends && !maker.is_some_and(|maker| maker.ptr_eq(&attempt)) {
            shared.insert(path.clone());
        }
        match change {
            // It stays the kernel's, since the call may yet fail.
            Change::Removes if is_free => {}
            Change::Removes if is_in(&self.writable) && there.is_some() => return Err(Errno::ROFS),
            // So it would be on a node.
            Change::Removes => return Err(Errno::NOENT),
            _ if is_free || there.is_none() => _ = made.insert(path, attempt),
            _ if appends || is_in(&self.writable) => {}
            Change::Updates => return Err(Errno::ROFS),
            // A script might go on, and read the other's bytes for its own.
            _ => {
                processes.note_trespass(path);
                return Err(Errno::ROFS);
            }
        }
        Ok(())
    }
}

/// `None` if the call will fail by itself, or is for one of the caller's own descriptors.
pub(super) fn real_path(path: &Path, change: Change) -> Option<PathBuf> {
    let is_own = ["/dev/stdin", "/dev/stdout", "/dev/stderr", "/proc"];
    if is_own.iter().any(|own| path.starts_with(own)) {
        return None;
    }
    let followed = matches!(change, Change::Writes | Change::Updates)
        .then(|| path.canonicalize().ok())
        .flatten();
    followed.or_else(|| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?)))
}
