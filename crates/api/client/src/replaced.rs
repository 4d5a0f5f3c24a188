//! Keeps an output from replacing a file that its job reads, by whatever name either is given.

use std::{
    collections::BTreeSet,
    fs::Metadata,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use gridspan_model::{
    Site,
    job::{
        Acceptance, Divisible, Kernel, Listing, Manifest, Origin, Output, SiteFile, Split, Work,
        ZARR_METADATA, is_object,
    },
};
use gridspan_protocol::{
    client_api::Inspection,
    request::{Request, Response},
};
use gridspan_storage::input::{self, FileSource};
use walkdir::{DirEntry, WalkDir};

use crate::{
    Client, Error, JobStatus, Location, OutputFile, ValidJob,
    client::unexpected,
    environment::parts,
    output_kind, rank_view,
    replaced_arrays::{Surroundings, arrays_in},
};

/// The files that exist already, and that writing a job's results to some path would replace.
#[derive(Clone, Default)]
pub(crate) struct Replaced {
    files: Vec<(SiteFile, Metadata)>,
    surroundings: Surroundings,
}

impl Replaced {
    /// `site` is this machine's.
    pub(crate) fn by(path: &Path, output: &Output, site: Site) -> Self {
        let named = output.named().into_iter().map(|(result, _)| path.join(&result.name));
        // A Zarr group is replaced whole. Its metadata stands for it wherever a folder is read.
        let group = path
            .extension()
            .is_some_and(|ending| ending == "zarr")
            .then(|| path.join(ZARR_METADATA[0]));
        let paths = named.chain(group).chain([path.to_owned()]).flat_map(std::path::absolute);
        let files = paths.filter_map(|path| {
            let metadata = path.metadata().ok().filter(Metadata::is_file)?;
            // A rank sees the files of its job's folder at any site.
            let sites = BTreeSet::from_iter(rank_view::origin(&path).into_iter().chain([site]));
            let at = move |site| {
                (
                    FileSource::unrestricted(site).site_file(path.clone(), &metadata),
                    metadata.clone(),
                )
            };
            Some(sites.into_iter().map(at))
        });
        Self { files: files.flatten().collect(), surroundings: Surroundings::of(path) }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.files.is_empty() && self.surroundings.is_empty()
    }

    /// Refuses if a result would lie in an array whose slabs are listed, or replace what a link there leads to.
    pub(crate) fn spare_arrays(&self, listing: &Listing) -> Result<(), Error> {
        if self.is_empty() {
            return Ok(());
        }
        arrays_in(listing).iter().try_for_each(|(slab, listed)| {
            self.surroundings.spare_listed(slab, listed)?;
            self.spare_within(&slab.array)
        })
    }

    /// As the user gave them, and as they really are.
    pub(crate) fn paths(&self) -> BTreeSet<PathBuf> {
        let given = self.files.iter().map(|(file, _)| file.path.clone());
        given.clone().flat_map(std::fs::canonicalize).chain(given).collect()
    }

    /// Refuses if a file that a site has just listed is one of them. The lower half of its stamp
    /// gives it away, which neither a move nor a `chmod` changes.
    pub(crate) fn spare_listed(&self, listed: &SiteFile) -> Result<(), Error> {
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

    /// Refuses if an argument, a variable or the check has the absolute path of one of them.
    pub(crate) fn spare_named(
        &self,
        kernel: &Kernel,
        acceptance: &Acceptance,
    ) -> Result<(), Error> {
        let words = kernel.arguments.iter().chain(kernel.environment.iter().map(|(_, it)| it));
        self.spare_kernels_paths(words.chain(&acceptance.check).flat_map(|word| parts(word)))
    }

    pub(crate) fn spare_kernels_paths<'a>(
        &self,
        paths: impl Iterator<Item = &'a Path>,
    ) -> Result<(), Error> {
        // To the kernel, such a path means something else.
        let is_own = |path: &Path| {
            path.starts_with("/proc") || path.starts_with("/dev") && !path.starts_with("/dev/shm")
        };
        let mut paths = paths.filter(|it| it.is_absolute() && !is_own(it));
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

    /// For a folder of which only this is known: a removed job has read some of its files.
    fn spare_below(&self, folder: &Path) -> Result<(), Error> {
        let real = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.into());
        let is_below =
            |path: &Path| path.starts_with(folder) || real(path).starts_with(real(folder));
        let found = self.files.iter().find(|(file, _)| file.bytes > 0 && is_below(&file.path));
        let why = "--output would replace this file, which a removed job of the chain may have read: \
                   name another, or remove it first";
        found.map_or(Ok(()), |(file, _)| Err(Error::in_file(&file.path, why)))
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
        let why = "the job, or one that it builds on, reads this file, and --output would replace it: name another";
        let found = self.files.iter().find(|(file, metadata)| is_read(file, metadata));
        found.map_or(Ok(()), |(file, _)| Err(Error::in_file(&file.path, why)))
    }
}

impl Client {
    /// Refuses a `path` for the job's result or report that is at another site, or is one of the
    /// job's files: an input, a broadcast file, the kernel, its software or a file of options. The
    /// files of the jobs and stages that it reads count as its own.
    pub async fn check_output_path(&self, status: &JobStatus, path: &Path) -> Result<(), Error> {
        OutputFile::require_here(path)?;
        let replaced = Replaced::by(path, output_kind(status), self.site);
        if replaced.is_empty() {
            return Ok(());
        }
        self.spare_chain(vec![status.clone()], &replaced).await
    }

    /// For a result that is to be passed on as bare bytes.
    pub fn require_users_byte_order(status: &JobStatus) -> Result<(), Error> {
        if let Some(Err(why)) =
            status.spec.work.divisible().map(|work| work.require_users_byte_order())
        {
            return Err(Error::Invalid(format!("job {}: {why}", status.spec.name)));
        }
        Ok(())
    }

    /// As [`check_output_path`](Self::check_output_path), for a file that is to get the result's bare bytes.
    pub async fn check_result_path(&self, status: &JobStatus, path: &Path) -> Result<(), Error> {
        Self::require_users_byte_order(status)?;
        if is_object(path) && status.spec.work.divisible().is_some() {
            return self
                .spare_chain(
                    vec![status.clone()],
                    &Replaced::by(path, output_kind(status), self.site),
                )
                .await;
        }
        self.check_output_path(status, path).await
    }

    /// As [`check_output_path`](Self::check_output_path), for the jobs and stages that a new job reads.
    pub(crate) async fn spare_earlier_jobs(&self, job: &ValidJob) -> Result<(), Error> {
        let replaced = job.wanted_input(self.site).replaced;
        if replaced.is_empty() {
            return Ok(());
        }
        let read = job.inputs.iter().chain(job.files.iter().map(|(_, location)| location));
        let ids = BTreeSet::from_iter(read.filter_map(Location::job).map(|(id, _)| id));
        let mut jobs = Vec::new();
        for id in ids {
            jobs.extend(self.find(&id).await?);
        }
        self.spare_chain(jobs, &replaced).await
    }

    /// The part of [`check_output_path`](Self::check_output_path) that cannot be done at the submission.
    pub async fn check_output_against_reads(
        &self,
        status: &JobStatus,
        path: &Path,
    ) -> Result<(), Error> {
        let replaced = Replaced::by(path, output_kind(status), self.site);
        if replaced.is_empty() {
            return Ok(());
        }
        for status in self.with_sources(vec![status.clone()], usize::MAX).await? {
            self.spare_reads(&status, &replaced).await?;
        }
        Ok(())
    }

    /// Spares what the job's kernels are known to have read, such as a file in a folder that they were given.
    pub(crate) async fn spare_reads(
        &self,
        status: &JobStatus,
        replaced: &Replaced,
    ) -> Result<(), Error> {
        if replaced.files.is_empty() || !status.has_reads {
            return Ok(());
        }
        // Only its owner may see the whole record.
        let request = match status.spec.name.clone() {
            shared if shared.contains('/') => Request::ReadsAmong(shared, replaced.paths()),
            own => Request::Reads(own),
        };
        match self.read(request).await? {
            Response::Reads(_, reads) => replaced.spare_kernels_paths(reads.opened()),
            Response::NoSuchJob => Ok(()),
            other => Err(unexpected(other)),
        }
    }

    /// Spares the files of these jobs, and of all that they were made from.
    async fn spare_chain(&self, jobs: Vec<JobStatus>, replaced: &Replaced) -> Result<(), Error> {
        for status in self.with_sources(jobs, usize::MAX).await? {
            self.spare_job(&status, replaced).await?;
            self.spare_removed(&status, replaced).await?;
        }
        Ok(())
    }

    pub(crate) async fn with_sources(
        &self,
        mut jobs: Vec<JobStatus>,
        most: usize,
    ) -> Result<Vec<JobStatus>, Error> {
        let mut seen = BTreeSet::new();
        let mut all = Vec::new();
        while let Some(status) = jobs.pop() {
            all.push(status.clone());
            let Some(work) = status.spec.work.divisible() else { continue };
            // A colleague sees those of them that are shared too.
            let owner = status.spec.name.rfind('/').map_or("", |end| &status.spec.name[..=end]);
            for id in work.earlier().map(|earlier| &earlier.job).chain(&status.removed_sources.jobs)
            {
                if seen.len() < most && seen.insert(id.clone()) {
                    jobs.extend(self.find(&format!("{owner}{id}")).await?);
                }
            }
        }
        Ok(all)
    }

    async fn spare_removed(&self, reader: &JobStatus, replaced: &Replaced) -> Result<(), Error> {
        let id = &reader.spec.name;
        let sources = &reader.removed_sources;
        sources.exported.iter().try_for_each(|file| replaced.spare_exported(file))?;
        sources
            .uploaded_from
            .iter()
            .chain(&sources.named)
            .try_for_each(|path| replaced.spare_file(path))?;
        replaced.spare_kernels_paths(sources.others.iter().map(PathBuf::as_path))?;
        let older = replaced.existing_at(sources.others_until);
        sources.folders().try_for_each(|folder| older.spare_below(folder))?;
        for manifest in &sources.inputs {
            self.spare_manifest(id, manifest, replaced).await?;
        }
        Ok(())
    }

    /// Returns the patterns that the files were found by.
    async fn spare_manifest(
        &self,
        id: &str,
        manifest: &Manifest,
        replaced: &Replaced,
    ) -> Result<Vec<(Site, PathBuf)>, Error> {
        let (listing, selection) = match self.manifest(id, manifest).await {
            Ok(listed) => listed,
            Err(why) => return replaced.spare_unlisted(id, &why).map(|()| Vec::new()),
        };
        listing.segments().try_for_each(|segment| replaced.spare_exported(&segment?.input.file))?;
        replaced.spare_arrays(&listing)?;
        Ok(selection.patterns)
    }

    async fn spare_job(&self, status: &JobStatus, replaced: &Replaced) -> Result<(), Error> {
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
                older.spare_named(&work.kernel, &work.acceptance)?;
                self.spare_reads(status, replaced).await?;
                self.spare_inputs(&status.spec.name, work, replaced, &older).await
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
        // What other jobs hold is listed under names that are no paths.
        if !work.survey.is_exported() {
            return Ok(());
        }
        let patterns = self.spare_manifest(id, &work.whole_survey().manifest, replaced).await?;
        if work.whole_survey().subset.is_none() {
            return Ok(());
        }
        // The list lacks the files that `--chunks` has left out.
        for (site, pattern) in patterns.into_iter().filter(|it| it.0 == self.site) {
            replaced.surroundings.spare_named(&pattern)?;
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
            header_words: Vec::new(),
        };
        let listing = self.inspect(inspection).await.unwrap_or_default().listing;
        listing.segments().flatten().map(|segment| segment.input.file).collect()
    }
}
