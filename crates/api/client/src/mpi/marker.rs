//! Lets nodes tell the user's folders from others that have the same paths.

use std::{
    fs,
    io::{self, ErrorKind},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use gridspan_model::Peer;
use gridspan_protocol::client_api::Marks;
use gridspan_storage::base::STATE_PREFIX;

use crate::{Client, Error, gateways::Gateways};

/// A symbolic link in the working directory whose target is the user's name. It is removed when
/// dropped, unless a job may still need it.
#[derive(Default)]
pub struct DirectoryMarker {
    pub(super) name: Option<String>,
    /// A job may need it, so it stays even if this command ends.
    pub is_in_use: bool,
    is_new: bool,
    user: Option<Peer>,
    /// It, and the links of a job that works in place.
    links: Vec<PathBuf>,
}

impl Client {
    /// Creates the marker. There is none in a directory that the user cannot write to, or when the
    /// caller is a rank.
    pub fn mark_directory(&self, id: &str) -> Result<DirectoryMarker, Error> {
        let mut marker = DirectoryMarker::default();
        let Gateways::Dialled { credentials, .. } = &self.gateways else { return Ok(marker) };
        let (name, user) = (format!("{STATE_PREFIX}{id}"), credentials.peer());
        marker.is_new = match mark(".".as_ref(), &name, user) {
            Ok(is_new) => is_new,
            Err(it)
                if matches!(
                    it.kind(),
                    ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem
                ) =>
            {
                return Ok(marker);
            }
            Err(error) => return Err(Error::in_file(name.as_ref(), error)),
        };
        marker.is_in_use = !marker.is_new;
        marker.links.push(name.clone().into());
        marker.name = Some(name);
        marker.user = Some(user);
        Ok(marker)
    }
}

/// False if the link was there already.
fn mark(folder: &Path, name: &str, user: Peer) -> io::Result<bool> {
    match symlink(user.to_string(), folder.join(name)) {
        // Without it, `wait` would take the job's changes for delivered.
        Ok(()) => fs::File::open(folder)?.sync_all().map(|()| true),
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        Err(error) => Err(error),
    }
}

impl DirectoryMarker {
    /// Whether this command made it.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// Marks these folders too, which proves to nodes that the user may write in them. Jobs of one
    /// id may share folders, such as those of software, so each has links of its own name.
    pub(super) fn extend(
        &mut self,
        directory: &Path,
        folders: Vec<PathBuf>,
    ) -> Result<Marks, Error> {
        let needs = "--in-place needs folders in which you may write";
        let (name, user) = self.name.clone().zip(self.user).ok_or(Error::Invalid(needs.into()))?;
        let job = blake3::hash(format!("{user} {}", directory.display()).as_bytes());
        let name = format!("{name}+{}", &job.to_hex()[..12]);
        for folder in &folders {
            mark(folder, &name, user)
                .map_err(|error| Error::in_file(folder, format!("{error}: {needs}")))?;
            self.links.push(folder.join(&name));
        }
        Ok(Marks { folders, name, user })
    }

    pub fn remove(&self) {
        for link in &self.links {
            let _ = fs::remove_file(link);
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
