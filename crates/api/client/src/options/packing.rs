//! Makes a job's software and its broadcast folders into files like its others.

use std::{
    collections::BTreeSet,
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_model::{
    job::Program,
    software::{FILE_NAME, Software},
};
use gridspan_software::{Packed, PackedFolder};
use tempfile::TempPath;

use super::{Location, ValidJob};
use crate::{
    Error,
    environment::{NO_SOFTWARE, SearchPath, environment_of, is_own, user_packages},
};

/// Software that has been packed once, for any number of jobs.
#[derive(Clone)]
pub struct FixedSoftware(Arc<Packed>);

impl FixedSoftware {
    /// Blocks.
    pub fn pack(path: &Path) -> Result<Self, Error> {
        let packed = gridspan_software::pack(path).map_err(|error| software_error(path, error))?;
        Ok(Self(Arc::new(packed)))
    }
}

impl fmt::Debug for FixedSoftware {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("FixedSoftware").field(&self.0.essence).finish()
    }
}

impl ValidJob {
    /// Makes the nodes run what the user's shell would. An environment that the command uses becomes
    /// the job's software. Any other program of the user's own is expected on the nodes. Blocks.
    pub(crate) fn with_users_environment(mut self) -> Result<Self, Error> {
        // Nothing is known of what an archive, an image or `none` holds.
        if self.software.as_ref().is_some_and(|path| !path.is_dir() || path == NO_SOFTWARE) {
            return Ok(self);
        }
        let program = match &self.kernel.program {
            Program::Installed(name) => PathBuf::from(name),
            Program::Sent(name) => {
                let sent = self.files.iter().find(|(known, _)| known == name);
                sent.map(|(_, location)| location.path.clone()).unwrap_or_default()
            }
        };
        let search_path = SearchPath::of_job(&self.kernel.environment);
        let mentions = search_path.mentions(&program, self.kernel.arguments.iter().map(|it| &**it));
        let mut own = BTreeSet::new();
        for word in mentions.certain.iter().chain(&mentions.words) {
            let Some(found) = mentions.programs.get(word).cloned() else { continue };
            let bin = found.parent().unwrap_or(&found);
            let is_name = word.components().count() == 1;
            let is_certain = mentions.certain.contains(word);
            if let Some(prefix) = environment_of(bin).filter(|_| is_name || is_certain) {
                self.software.get_or_insert_with(|| prefix.into());
            }
            // Where no other program has the name, a node without it fails by itself.
            if is_name && is_own(bin) && (is_certain || search_path.has_installed(word)) {
                own.insert((word, found));
            }
        }
        let brings = |name| {
            let folders = self.software.iter().flat_map(|it| [it.join("bin"), it.join("usr/bin")]);
            folders.into_iter().any(|bin| bin.join(name).symlink_metadata().is_ok())
        };
        own.retain(|(name, _)| !brings(*name));
        self.kernel.expected = own.into_iter().map(|(_, found)| found).collect();
        let is_python = |word: &PathBuf| {
            word.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"python"))
        };
        match user_packages()
            .filter(|_| self.software.is_none() && mentions.certain.iter().any(is_python))
        {
            None => Ok(self),
            Some((base, _)) => Err(Error::Invalid(format!(
                "your Python finds packages in {}, which the nodes lack. Work in a virtual \
                 environment, which is sent to them, or give `--software none` to use each site's",
                base.display()
            ))),
        }
    }

    /// The same job with archives for its folders, which last as long as the returned paths, and
    /// warnings of what those lack. Blocks.
    pub(crate) fn packed(mut self) -> Result<(Self, Vec<TempPath>, Vec<String>), Error> {
        let mut warnings = Vec::new();
        let mut archives = Vec::new();
        for (name, location) in &mut self.files {
            let is_kernel = self.kernel.program == Program::Sent(name.clone());
            if self.crops.iter().any(|crop| crop.name == *name)
                && (is_kernel || location.path.is_dir())
            {
                return Err(Error::Invalid(format!(
                    "--crop {name}: only a file of data can be cropped"
                )));
            }
            if location.site.is_none() && location.path.is_dir() && !is_kernel {
                let PackedFolder { archive, keys, essence } =
                    gridspan_software::pack_folder(&location.path).map_err(|error| {
                        Error::Invalid(format!("--broadcast {name}: {error:#}"))
                    })?;
                if !keys.is_empty() {
                    let keys = Vec::from_iter(keys.iter().map(|key| key.display().to_string()));
                    warnings.push(format!(
                        "--broadcast {name} is sent without {}: keys are never given to a job",
                        keys.join(", ")
                    ));
                }
                location.path = archive.to_path_buf();
                self.kernel.folders.push(name.clone());
                self.folder_essences.extend(essence.map(|it| (name.clone(), it)));
                archives.push(archive);
            }
        }
        if let Some(path) = self.software.take().filter(|path| path != NO_SOFTWARE) {
            self.pack_software(&path)?;
        }
        Ok((self, archives, warnings))
    }

    /// The archive lasts as long as the job.
    fn pack_software(&mut self, path: &Path) -> Result<(), Error> {
        let fixed = self.fixed_software.take().map_or_else(|| FixedSoftware::pack(path), Ok)?;
        let packed = self.fixed_software.insert(fixed).0.clone();
        // A program that is part of the software must run there, and not as a copy by itself.
        if let Program::Sent(name) = &self.kernel.program
            && let Some(place) = self.files.iter().position(|(known, _)| known == name)
            && let Some(program) = packed.program(&self.files[place].1.path)
        {
            self.files.remove(place);
            self.kernel.program = Program::Installed(program);
        }
        if self.files.iter().any(|(name, _)| name == FILE_NAME) {
            let why = format!("no other file of the job may then be named `{FILE_NAME}`");
            return Err(software_error(path, why));
        }
        let file = std::path::absolute(packed.archive.as_deref().unwrap_or(path));
        let file = file.map_err(|error| software_error(path, error))?;
        self.files.push((FILE_NAME.into(), Location { site: None, path: file }));
        (self.kernel.software, self.needs.platform) = (Some(packed.kind), packed.needs.clone());
        self.software_essence = packed.essence;
        self.software_digest = packed.digest;
        Ok(())
    }

    /// Whether the file of this name was made by [`packed`](Self::packed), and so will not last.
    pub(crate) fn is_archive(&self, name: &str) -> bool {
        let is_packed = matches!(self.kernel.software, Some(Software::Folder | Software::Root));
        (is_packed && name == FILE_NAME) || self.kernel.folders.iter().any(|it| it == name)
    }
}

pub fn software_error(path: &Path, why: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("--software {}: {why:#}", path.display()))
}
