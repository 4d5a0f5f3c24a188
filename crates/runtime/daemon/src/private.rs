//! Keeps the folders that hold users' data from other users and other accounts.
//!
//! A failure is only logged, since a daemon must start on a full disk too.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use gridspan_storage::hidden::mark_private;

/// Keeps any host from serving the folder as part of an export.
pub fn keep_from_jobs(folder: &Path) {
    if let Err(error) = mark_private(folder) {
        tracing::warn!(%error, "cannot mark {} as private", folder.display());
    }
}

/// Makes the folder if it is missing, and closes it to other accounts. This is not for a folder that
/// the operator has named, in which others may have files.
pub fn keep_from_accounts(folder: &Path) {
    let close = |it: fs::Metadata| Permissions::from_mode(it.permissions().mode() & !0o077);
    let made = fs::create_dir_all(folder).and_then(|()| folder.metadata());
    if let Err(error) = made.and_then(|it| fs::set_permissions(folder, close(it))) {
        tracing::warn!(%error, "cannot close {} to other accounts", folder.display());
    }
}
