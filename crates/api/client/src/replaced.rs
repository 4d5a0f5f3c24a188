//! Keeps an output from replacing a file that its job reads, by whatever name either is given.
//!
//! An array is its whole folder. A new file there may be a block, so no output may lie in it.

use std::{
    collections::BTreeSet,
    fs::Metadata,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use gridspan_model::{
    Site,
    job::{Divisible, Kernel, Listing, Origin, Output, Selection, SiteFile, Split, Work},
};
use gridspan_objects::is_object;
use gridspan_protocol::client_api::Inspection;
use gridspan_storage::input::{self, FileSource};
use gridspan_zarr::{METADATA_FILES, Slab};
use walkdir::{DirEntry, WalkDir};

use crate::{Client, Error, JobStatus, OutputFile, environment::parts, output_kind};

const REPLACES_INPUT: &str = "the job reads this file, and --output would replace it: name another";

/// What writing a job's results to some path would change.
#[derive(Clone, Default)]
pub(crate) struct Replaced {
    /// The files that exist already.
    files: Vec<(SiteFile, Metadata)>,
    /// The folders of the Zarr arrays and groups in which a result would lie.
    arrays: Vec<PathBuf>,
    /// Whether or not they exist.
    objects: Vec<PathBuf>,
}

impl Replaced {
    /// `site` is this machine's.
    pub(crate) fn by(path: &Path, output: &Output, site: Site) -> Self {
        let named = output.places().into_iter().map(|(name, _)| path.join(name));
        let paths = named.chain([path.to_owned()]);
        if is_object(path) {
            return Self { objects: paths.collect(), ..Self::default() };
        }
        let paths = Vec::from_iter(paths.flat_map(std::path::absolute));
        let arrays = paths.iter().flat_map(|path| arrays_around(path)).collect();
        let source = FileSource::unrestricted(site);
        let files = paths.into_iter().filter_map(|path| {
            let metadata = path.metadata().ok().filter(Metadata::is_file)?;
            Some((source.site_file(path, &metadata), metadata))
        });
        Self { files: files.collect(), arrays, objects: Vec::new() }
    }

    fn is_nothing(&self) -> bool {
        self.files.is_empty() && self.arrays.is_empty() && self.objects.is_empty()
    }

    /// Refuses if a result would change an array that the job names, or whose slabs are listed.
    pub(crate) fn spare_arrays(
        &self,
        selection: &Selection,
        listing: &Listing,
    ) -> Result<(), Error> {
        if self.is_nothing() || !matches!(selection.split, Split::Zarr(_)) {
            return Ok(());
        }
        let mut folders = BTreeSet::new();
        for segment in listing.segments() {
            let listed = segment?.input.file;
            if let Some(slab) = Slab::at(&listed.path)
                && folders.insert(slab.array.clone())
            {
                self.spare_slab(&slab, &listed)?;
            }
        }
        let named = selection.patterns.iter().map(|(_, path)| path.clone());
        folders.extend(named.filter(|path| path.is_absolute() || is_object(path)));
        folders.iter().try_for_each(|folder| self.spare_array(folder))
    }

    /// This machine may have the array at another path than its site, but the stamp gives it away.
    fn spare_slab(&self, slab: &Slab, listed: &SiteFile) -> Result<(), Error> {
        let store = FileSource::unrestricted(listed.site).as_store();
        let stamp_in =
            |array: &PathBuf| Slab { array: array.clone(), ..slab.clone() }.stamp(&store);
        let is_around = self.arrays.iter().flat_map(stamp_in).any(|stamp| stamp == listed.stamp);
        if is_around { Err(inside_array(&slab.array)) } else { Ok(()) }
    }

    /// Refuses if a result would lie in this array or group, or replace what a link there leads to.
    pub(crate) fn spare_array(&self, folder: &Path) -> Result<(), Error> {
        let inode = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
        if self.objects.iter().any(|object| object.starts_with(folder))
            || self.arrays.iter().filter_map(|it| inode(it)).any(|it| Some(it) == inode(folder))
        {
            return Err(inside_array(folder));
        }
        self.spare_within(folder)
    }

    pub(crate) fn spare_object(&self, read: &Path) -> Result<(), Error> {
        let is_replaced = self.objects.iter().any(|object| object == read);
        if is_replaced { Err(Error::in_file(read, REPLACES_INPUT)) } else { Ok(()) }
    }

    /// Refuses if a file that a site has just listed is one of them. The lower half of its stamp
    /// gives it away, which neither a move nor a `chmod` changes.
    pub(crate) fn spare_listed(&self, listed: &SiteFile) -> Result<(), Error> {
        self.spare_object(&listed.path)?;
        self.refuse_if(|file, _| {
            (file.stamp as u32, file.bytes) == (listed.stamp as u32, listed.bytes)
                || (file.site, &file.path) == (listed.site, &listed.path)
        })
    }

    /// As [`spare_listed`](Self::spare_listed), for a file that may have been touched since.
    pub(crate) fn spare_exported(&self, exported: &SiteFile) -> Result<(), Error> {
        self.spare_listed(exported)?;
        let is_here = self.files.iter().any(|(file, _)| file.site == exported.site);
        if is_here { self.spare_file(&exported.path) } else { Ok(()) }
    }

    /// Refuses if this machine's file at `path`, or one in the folder there, is one of them.
    pub(crate) fn spare_within(&self, path: &Path) -> Result<(), Error> {
        if self.files.is_empty() {
            return Ok(());
        }
        // Packing follows links, except in a root file system.
        let entries = WalkDir::new(path).follow_links(!gridspan_software::is_root(path));
        // An empty file in a folder may be the one that the shell has just made for the output.
        let counts = |it: &DirEntry| it.depth() == 0 || it.metadata().is_ok_and(|it| it.len() > 0);
        entries.into_iter().flatten().filter(counts).try_for_each(|it| self.spare_file(it.path()))
    }

    /// Refuses if an argument or a variable has the absolute path of one of them.
    pub(crate) fn spare_named(&self, kernel: &Kernel) -> Result<(), Error> {
        let words = kernel.arguments.iter().chain(kernel.environment.iter().map(|(_, it)| it));
        // To the kernel, such a path means something else.
        let is_own = |path: &Path| {
            path.starts_with("/proc") || path.starts_with("/dev") && !path.starts_with("/dev/shm")
        };
        let mut paths = words.flat_map(|it| parts(it)).filter(|it| it.is_absolute() && !is_own(it));
        paths.try_for_each(|path| self.spare_file(path))
    }

    /// Refuses any that could be an input of a job whose list of them is lost, or out of reach. No
    /// input is empty.
    fn spare_unlisted(&self, id: &str, why: &Error) -> Result<(), Error> {
        let Some((file, _)) = self.files.iter().find(|(file, _)| file.bytes > 0) else {
            return Ok(());
        };
        let why = format!(
            "--output would replace this file, which may be an input of job {id}: name another, or \
             remove it first. That cannot be looked up: {why}"
        );
        Err(Error::in_file(&file.path, why))
    }

    fn spare_file(&self, path: &Path) -> Result<(), Error> {
        let Ok(read) = path.metadata() else { return Ok(()) };
        self.refuse_if(|_, old| (old.dev(), old.ino()) == (read.dev(), read.ino()))
    }

    /// Those that were there when a job was submitted. A later file in its folder, or one that its
    /// glob matches, is no file of the job's: it may be the result of an earlier `fetch`.
    fn existing_at(&self, submitted_at: Duration) -> Self {
        let was_there = |(_, file): &&(SiteFile, Metadata)| {
            let mut times = [file.created(), file.modified()].into_iter().flatten();
            times.any(|time| time <= SystemTime::UNIX_EPOCH + submitted_at)
        };
        Self { files: self.files.iter().filter(was_there).cloned().collect(), ..Self::default() }
    }

    fn refuse_if(&self, is_read: impl Fn(&SiteFile, &Metadata) -> bool) -> Result<(), Error> {
        let found = self.files.iter().find(|(file, metadata)| is_read(file, metadata));
        found.map_or(Ok(()), |(file, _)| Err(Error::in_file(&file.path, REPLACES_INPUT)))
    }
}

/// The arrays and groups above an output's absolute path, and above where it really leads.
fn arrays_around(path: &Path) -> Vec<PathBuf> {
    let real = OutputFile::real_path(path);
    let ways = [path].into_iter().chain(real.as_deref());
    // What comes before a `..` is not above it.
    let above = ways.flat_map(|way| way.ancestors().take_while(|it| it.file_name().is_some()));
    let is_array = |folder: &&Path| METADATA_FILES.iter().any(|name| folder.join(name).exists());
    above.filter(is_array).map(PathBuf::from).collect()
}

fn inside_array(array: &Path) -> Error {
    Error::in_file(array, "the job reads this array, and --output would write in it: name another")
}

impl Client {
    /// Refuses a `path` for the job's result or report that is at another site, or is one of the
    /// job's files: an input, a broadcast file, the kernel or its software.
    pub async fn check_output_path(&self, status: &JobStatus, path: &Path) -> Result<(), Error> {
        if !is_object(path) || status.spec.work.divisible().is_none() {
            OutputFile::require_here(path)?;
        }
        let replaced = Replaced::by(path, output_kind(status), self.site);
        if replaced.is_nothing() {
            return Ok(());
        }
        let older = replaced.existing_at(status.spec.submitted_at);
        for (_, original) in &status.spec.uploaded_from {
            replaced.spare_file(original)?;
            older.spare_within(original)?;
        }
        match &status.spec.work {
            Work::Divisible(work) => {
                for file in &work.files {
                    if let Origin::Exported(file) = &file.origin {
                        replaced.spare_exported(file)?;
                    }
                }
                older.spare_named(&work.kernel)?;
                self.spare_inputs(&status.spec.name, work, &replaced, &older).await
            }
            Work::Mpi(work) => {
                let mut words = work.command.iter().map(Path::new);
                let mut paths = work.files.keys().chain(work.pins.keys()).map(|it| &**it);
                paths.try_for_each(|path| replaced.spare_file(&work.directory.join(path)))?;
                words.try_for_each(|word| older.spare_file(&work.directory.join(word)))
            }
        }
    }

    async fn spare_inputs(
        &self,
        id: &str,
        work: &Divisible,
        replaced: &Replaced,
        older: &Replaced,
    ) -> Result<(), Error> {
        let (listing, selection) = match self.manifest(id, work).await {
            Ok(listed) => listed,
            Err(why) => return replaced.spare_unlisted(id, &why),
        };
        listing.segments().try_for_each(|it| replaced.spare_exported(&it?.input.file))?;
        replaced.spare_arrays(&selection, &listing)?;
        if work.survey.subset.is_none() {
            return Ok(());
        }
        // The list lacks the files that `--chunks` has left out.
        selection.patterns.iter().try_for_each(|(_, path)| replaced.spare_object(path))?;
        for (site, pattern) in selection.patterns.into_iter().filter(|it| it.0 == self.site) {
            if matches!(selection.split, Split::Zarr(_)) {
                for name in METADATA_FILES {
                    let found = self.matches(site, &pattern.join(name)).await;
                    let mut folders = found.iter().filter_map(|file| file.path.parent());
                    folders.try_for_each(|folder| replaced.spare_array(folder))?;
                }
                continue;
            }
            let replaced = if input::is_glob(&pattern) { older } else { replaced };
            if !replaced.files.is_empty() {
                let files = self.matches(site, &pattern).await;
                files.iter().try_for_each(|file| replaced.spare_exported(file))?;
            }
        }
        Ok(())
    }

    /// What a pattern of this machine's site matches now. Only the site knows the folders that a
    /// relative one begins in.
    async fn matches(&self, site: Site, pattern: &Path) -> Vec<SiteFile> {
        if pattern.is_absolute() {
            return FileSource::unrestricted(site).find(pattern).unwrap_or_default();
        }
        let inspection = Inspection {
            site,
            pattern: pattern.into(),
            split: Split::File,
            skips_silent_hosts: true,
            hashes_chunks: false,
            hashes_tiles: None,
        };
        let listing = self.inspect(inspection).await.unwrap_or_default().listing;
        listing.segments().flatten().map(|segment| segment.input.file).collect()
    }
}
