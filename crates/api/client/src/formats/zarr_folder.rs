//! A Zarr group on a disk, which appears whole or not at all.

use std::{
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use gridspan_model::job::ZARR_METADATA;
use gridspan_zarr::writing::arrays_of_result;
use rustix::fs::{Access, AtFlags, CWD, accessat};
use tempfile::TempDir;
use walkdir::WalkDir;

/// It is written beside its place. Dropping it removes that, and leaves an older group untouched.
pub(super) struct ZarrFolder {
    path: PathBuf,
    draft: TempDir,
}

impl ZarrFolder {
    pub fn create(path: &Path) -> io::Result<Self> {
        let path: PathBuf =
            path.canonicalize().or_else(|_| std::path::absolute(path))?.components().collect();
        let draft = beside(&path)?;
        if let Some(old) = replaceable(&path)? {
            // The draft of a private group must be private too.
            let _ = std::os::unix::fs::chown(
                &draft,
                None,
                Some(std::os::unix::fs::MetadataExt::gid(&old)),
            );
            fs::set_permissions(&draft, old.permissions())?;
        }
        Ok(Self { path, draft })
    }

    pub fn put(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        let path = self.draft.path().join(key);
        fs::create_dir_all(path.parent().expect("it is in the draft"))?;
        fs::write(path, bytes)
    }

    /// The old group goes aside before the new one comes, so a kill may leave none, but never a mixture.
    pub fn keep(mut self) -> io::Result<()> {
        for entry in WalkDir::new(&self.draft).contents_first(true) {
            File::open(entry?.path())?.sync_all()?;
        }
        let old = replaceable(&self.path)?.map(|_| beside(&self.path)).transpose()?;
        old.iter().try_for_each(|aside| fs::rename(&self.path, aside))?;
        if let Err(error) = fs::rename(&self.draft, &self.path) {
            old.into_iter().try_for_each(|aside| fs::rename(aside.keep(), &self.path))?;
            return Err(error);
        }
        self.draft.disable_cleanup(true);
        File::open(self.path.parent().expect("it is absolute"))?.sync_all()
    }
}

fn beside(path: &Path) -> io::Result<TempDir> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(".gridspan-").permissions(Permissions::from_mode(0o777));
    let made = builder.tempdir_in(path.parent().ok_or(ErrorKind::InvalidInput)?);
    made.map_err(|error| io::Error::new(error.kind(), format!("cannot write it: {}", error.kind())))
}

/// `None` if nothing is there. Only an empty folder is replaced, or an earlier result to which nothing has been added.
fn replaceable(path: &Path) -> io::Result<Option<fs::Metadata>> {
    let about = match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        found => found?,
    };
    let refusal = |why| Err(io::Error::other(format!("{why}: name another, or remove it first")));
    if !about.is_dir() {
        return refusal("it is there already, and is no folder");
    }
    if accessat(CWD, path, Access::WRITE_OK, AtFlags::EACCESS).is_err() {
        return refusal("it is write-protected");
    }
    let own = ZARR_METADATA[0];
    let arrays = fs::read(path.join(own)).ok().and_then(|group| arrays_of_result(&group));
    let is_number = |name: &str| name.bytes().all(|byte| byte.is_ascii_digit());
    for entry in WalkDir::new(path).min_depth(1) {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy();
        let is_written = arrays.as_ref().is_some_and(|arrays| match entry.depth() {
            1 => name == own || arrays.contains(&name.into_owned()),
            2 => name == own || name == "c",
            _ => is_number(&name),
        });
        if !is_written {
            return refusal("it is a folder with files that are no part of an earlier result");
        }
    }
    Ok(Some(about))
}
