//! A job's files as its kernels see them.

use std::{
    io,
    path::{Path, PathBuf},
};

use gridspan_model::{
    Digest, FileId,
    job::{Divisible, Origin},
    software::{FILE_NAME, Software},
};

use crate::{Installed, Memory, Seal, Store, Unpacked};

/// A job's files on this machine, with its software and its folders unpacked.
pub struct Contents {
    /// Each file's name in the job, and its path.
    pub files: Vec<(String, PathBuf)>,
    pub software: Option<Installed>,
    unpacked: Vec<Unpacked>,
}

impl Contents {
    /// Unpacks those of `files` that are archives, unless they are in the host's stores already.
    pub fn unpack(
        work: &Divisible,
        files: impl IntoIterator<Item = (String, PathBuf)>,
        host_data: &Path,
        memory: Option<&Memory>,
        wrapper: &[String],
    ) -> io::Result<Self> {
        let kernel = &work.kernel;
        let mut contents = Self { files: Vec::new(), software: None, unpacked: Vec::new() };
        for (name, mut path) in files {
            let kind = kernel.software.filter(|_| name == FILE_NAME);
            let store = match kind {
                Some(Software::Folder | Software::Root) => {
                    Some(Store::for_software(host_data, memory))
                }
                _ => kernel.folders.contains(&name).then(|| Store::for_folders(host_data, memory)),
            };
            if let Some(store) = store {
                let explain =
                    |it: io::Error| io::Error::new(it.kind(), format!("unpacking `{name}`: {it}"));
                let unpacked = match uploaded_software(work).filter(|_| kind.is_some()) {
                    Some((_, digest)) => store.install_upload(&path, digest),
                    None => store.install(&path),
                };
                let unpacked = unpacked.map_err(explain)?;
                path = unpacked.path();
                contents.unpacked.push(unpacked);
            }
            match kind {
                Some(kind) => {
                    contents.software = Some(Installed { kind, path, wrapper: wrapper.into() })
                }
                None => contents.files.push((name, path)),
            }
        }
        Ok(contents)
    }

    /// Those of all that was unpacked.
    pub fn seals(&self) -> impl Iterator<Item = &Seal> {
        self.unpacked.iter().map(|it| &it.seal)
    }
}

/// The job's software, if it is an archive that was uploaded. A host may still have it unpacked.
pub fn uploaded_software(work: &Divisible) -> Option<(FileId, Digest)> {
    let is_archive = matches!(work.kernel.software, Some(Software::Folder | Software::Root));
    let file = work.file_named(FILE_NAME).filter(|_| is_archive)?;
    let Origin::Uploaded(blob) = work.file(file).origin else { return None };
    Some((file, blob.digest))
}
