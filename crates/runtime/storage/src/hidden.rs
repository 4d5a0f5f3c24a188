//! What a host keeps from all users, although it lies under an export.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Mutex,
};

use crate::base::is_home;

/// An empty file in each folder where a daemon keeps users' data. It lies in the folder itself, since
/// the daemon that is asked for a file may be another one, or on another host.
pub(crate) const MARKER: &str = ".gridspan-private";

/// Keeps the folder from being served as part of an export.
pub fn mark_private(folder: &Path) -> io::Result<()> {
    match File::create_new(folder.join(MARKER)) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}

/// The name of the folder in memory in which this account's nodes keep jobs' files. It has no marker,
/// which a cleaner could remove.
pub fn memory_folder_name(account: u32) -> String {
    format!("gridspan-{account}")
}

/// Whether some daemon keeps users' data in this folder.
pub(crate) fn is_private(folder: &Path) -> bool {
    let name = folder.file_name().unwrap_or_default().to_string_lossy();
    let is_of_nodes = |it: fs::Metadata| name == memory_folder_name(it.uid());
    folder.join(MARKER).symlink_metadata().is_ok()
        || name.starts_with("gridspan-") && folder.metadata().is_ok_and(is_of_nodes)
}

/// Whether it is the log that `gridspan up` keeps beside a daemon's home.
pub(crate) fn is_daemons_log(real: &Path) -> bool {
    ["gateway.log", "replica.log", "node.log"].iter().any(|name| real.ends_with(name))
        && is_home(&real.with_extension(""))
}

/// Judges the files of one request.
pub struct Hidden {
    exports: Vec<PathBuf>,
    listed: Vec<PathBuf>,
    /// The folders whose files have been let through, so that a glob looks at each only once.
    cleared: Mutex<HashSet<PathBuf>>,
}

impl Hidden {
    /// `listed` is what the host's settings name as `hidden`.
    pub fn new(exports: &[PathBuf], listed: &[PathBuf]) -> Self {
        let real = |paths: &[PathBuf]| paths.iter().flat_map(fs::canonicalize).collect();
        Self { exports: real(exports), listed: real(listed), cleared: Mutex::default() }
    }

    /// Fails if the file at this real path is hidden. An export within a hidden folder is not.
    pub fn check(&self, real: &Path) -> io::Result<()> {
        let export = self.exports.iter().filter(|it| real.starts_with(it)).max();
        let (Some(export), Some(parent)) = (export, real.parent()) else { return Ok(()) };
        let refusal = |why: String| Err(io::Error::new(ErrorKind::PermissionDenied, why));
        let is_listed = |it: &PathBuf| real.starts_with(it) && !export.starts_with(it);
        if self.listed.iter().any(is_listed) || is_daemons_log(real) {
            return refusal("its host hides it from jobs".into());
        }
        if self.cleared.lock().unwrap().contains(parent) {
            return Ok(());
        }
        let mut folders = parent.ancestors().take_while(|it| it.starts_with(export));
        if let Some(own) = folders.find(|it| is_private(it) || it != export && is_home(it)) {
            return refusal(format!("Gridspan keeps its own files in {}", own.display()));
        }
        self.cleared.lock().unwrap().insert(parent.into());
        Ok(())
    }
}
