//! A result's file, which appears whole or not at all.

use std::{
    fs::{self, File, Permissions},
    io::{self, Seek, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use gridspan_model::Digest;
use tempfile::NamedTempFile;

use crate::{Error, options::site_prefix};

/// A file that is written under a temporary name, and gets its real name from [`keep`](Self::keep).
/// Dropping it removes what was written, and leaves any older file at the path untouched.
pub struct OutputFile {
    path: PathBuf,
    draft: NamedTempFile,
    /// A pipe or a device, which must be written to and never replaced.
    is_special: bool,
}

impl OutputFile {
    pub fn create(path: &Path) -> Result<Self, Error> {
        let failed = |reason: &dyn std::fmt::Display| {
            Error::in_file(path, format!("cannot write it: {reason}"))
        };
        Self::require_here(path)?;
        if path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/") {
            return Err(failed(&"it is a folder"));
        }
        let is_special = path.exists() && !path.is_file();
        let target = path.canonicalize().or_else(|_| std::path::absolute(path));
        let target = target.map_err(|error| failed(&error))?;
        let folder = target.parent().filter(|_| !is_special);
        let draft = tempfile::Builder::new()
            .prefix(".gridspan-")
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(folder.map_or_else(std::env::temp_dir, Path::to_owned))
            .map_err(|error| failed(&error.kind()))?;
        Ok(Self { path: target, draft, is_special })
    }

    /// Refuses `SITE:PATH`, which would otherwise make a file of that name on this machine.
    pub fn require_here(path: &Path) -> Result<(), Error> {
        let Some((site, _)) = path.to_str().and_then(site_prefix) else { return Ok(()) };
        let why = format!(
            "an output is written on this machine, and cannot be sent to {site}: run `gridspan \
             fetch` there, or begin with ./ if the colon is part of a name"
        );
        Err(Error::in_file(path, why))
    }

    pub fn is_special(&self) -> bool {
        self.is_special
    }

    /// Syncs the file and gives it its name.
    pub fn keep(self) -> Result<(), Error> {
        let path = self.path.clone();
        self.publish().map_err(|error| Error::in_file(&path, error))
    }

    fn publish(mut self) -> io::Result<()> {
        if self.is_special {
            self.draft.rewind()?;
            let mut target = fs::OpenOptions::new().write(true).open(&self.path)?;
            return io::copy(&mut self.draft, &mut target).map(drop);
        }
        self.draft.as_file().sync_all()?;
        self.draft.persist(&self.path)?;
        self.path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.draft.as_file_mut().write(bytes);
        written.map_err(|error| {
            io::Error::new(error.kind(), format!("{}: {error}", self.path.display()))
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Hashes what is written to a sink.
pub(crate) struct Digesting<W> {
    pub sink: W,
    hasher: blake3::Hasher,
}

impl<W> Digesting<W> {
    pub fn new(sink: W) -> Self {
        Self { sink, hasher: blake3::Hasher::new() }
    }

    pub fn bytes(&self) -> u64 {
        self.hasher.count()
    }

    pub fn digest(&self) -> Digest {
        Digest(self.hasher.finalize().into())
    }
}

impl<W: Write> Write for Digesting<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.sink.write(bytes)?;
        self.hasher.update(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}
