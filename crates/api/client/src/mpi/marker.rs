//! Lets nodes tell the user's working directory from another that has the same path.

use std::{fs, io, os::unix::fs::symlink};

use crate::{Client, Error, gateways::Gateways};

/// A symbolic link in the working directory whose target is the user's name. It is removed when
/// dropped, unless a job may still need it.
pub struct DirectoryMarker {
    pub(super) name: Option<String>,
    /// A job may need it, so it stays even if this command ends.
    pub is_in_use: bool,
    is_new: bool,
}

impl Client {
    /// Creates the marker. There is none in a directory that the user cannot write to, or when the
    /// caller is a rank.
    pub fn mark_directory(&self, id: &str) -> Result<DirectoryMarker, Error> {
        let (name, none) = (
            format!(".gridspan-job-{id}"),
            DirectoryMarker { name: None, is_in_use: false, is_new: false },
        );
        let Gateways::Dialled { credentials, .. } = &self.gateways else { return Ok(none) };
        use io::ErrorKind::{AlreadyExists, PermissionDenied, ReadOnlyFilesystem};
        // Without it, `wait` would take the job's changes for delivered.
        let sync = |()| fs::File::open(".")?.sync_all();
        match symlink(credentials.peer().to_string(), &name).and_then(sync) {
            Ok(()) => Ok(DirectoryMarker { name: Some(name), is_in_use: false, is_new: true }),
            Err(it) if it.kind() == AlreadyExists => {
                Ok(DirectoryMarker { name: Some(name), is_in_use: true, is_new: false })
            }
            Err(it) if matches!(it.kind(), PermissionDenied | ReadOnlyFilesystem) => Ok(none),
            Err(error) => Err(Error::in_file(name.as_ref(), error)),
        }
    }
}

impl DirectoryMarker {
    /// Whether this command made it.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    pub fn remove(&self) {
        if let Some(name) = &self.name {
            let _ = fs::remove_file(name);
        }
    }
}

impl Drop for DirectoryMarker {
    fn drop(&mut self) {
        if !self.is_in_use {
            self.remove();
        }
    }
}
