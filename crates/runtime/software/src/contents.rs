//! A job's files as its kernels see them.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_model::{
    job::Kernel,
    software::{FILE_NAME, Software},
};

use crate::{Installed, Memory, Seal, Store, Unpacked, is_refusal, refusal::refusal};

/// A job's files on this machine, with its software and its folders unpacked.
pub struct Contents {
    /// Each file's name in the job, and its path.
    pub files: Vec<(String, PathBuf)>,
    pub software: Option<Installed>,
    unpacked: Vec<Arc<Unpacked>>,
}

impl Contents {
    /// Unpacks those of `files` that are archives, unless they are in the host's stores already.
    pub fn unpack(
        kernel: &Kernel,
        files: impl IntoIterator<Item = (String, PathBuf)>,
        host_data: &Path,
        memory: Option<&Memory>,
        wrapper: &[String],
    ) -> io::Result<Self> {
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
                let explain = |error: io::Error| {
                    let why = format!("unpacking `{name}`: {error}");
                    if is_refusal(&error) {
                        refusal(why)
                    } else {
                        io::Error::new(error.kind(), why)
                    }
                };
                let unpacked = store.install(&path).map_err(explain)?;
                path = unpacked.path();
                contents.unpacked.push(unpacked.into());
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

    /// For software that was not among the files, since it has been unpacked already.
    pub fn add_software(&mut self, kind: Software, unpacked: Arc<Unpacked>) {
        self.software = Some(Installed { kind, path: unpacked.path(), wrapper: Vec::new() });
        self.unpacked.push(unpacked);
    }

    /// Those of all that was unpacked.
    pub fn seals(&self) -> impl Iterator<Item = &Seal> {
        self.unpacked.iter().map(|it| &it.seal)
    }
}
