//! Delivers the files that a cancelled job's sites have saved apart. They replace nothing.

use std::{
    collections::BTreeSet,
    fs,
    io::Write,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use gridspan_model::{
    Site, codec,
    folder::{Change, ChangeSet, Content, Entry, Kind, RawPath, SiteFiles},
    job::Blob,
    mpi::{LeftoversStatus, Mpi},
};
use gridspan_storage::base::{STATE_PREFIX, original};

use super::{Target, claim, marker, target::id_in_names, undelivered};
use crate::{Client, Error, JobStatus};

/// What is missing from an MPI job's files, or in doubt.
pub fn shortfall(job: &JobStatus) -> Option<String> {
    let id = &job.spec.name;
    let of_sites = leftovers(job).map(|(site, status)| {
        let fate = match status {
            LeftoversStatus::Awaited => {
                format!("is still there: `gridspan wait {id}` brings it once {site} is in reach and has saved it")
            }
            LeftoversStatus::Saved(_) => format!(
                "is saved apart: what cannot have its own name is put in {}",
                folder_apart(id, site).display()
            ),
            LeftoversStatus::Lost(why) => format!("has not been saved: {why}"),
        };
        format!("what its ranks at {site} wrote {fate}")
    });
    let general = job.job_record.progress.mpi.as_ref()?.shortfall.clone();
    let all = Vec::from_iter(general.into_iter().chain(of_sites));
    (!all.is_empty()).then(|| all.join("; "))
}

fn leftovers(job: &JobStatus) -> impl Iterator<Item = (Site, &LeftoversStatus)> {
    let all = job.job_record.progress.mpi.iter().flat_map(|mpi| &mpi.leftovers);
    all.map(|(&site, status)| (site, status))
}

fn folder_apart(id: &str, site: Site) -> PathBuf {
    format!("left-by-job-{}-at-{site}", id_in_names(id)).into()
}

/// It is in the job's folder until that site's files have been delivered.
fn marker_of(job: &JobStatus, work: &Mpi, site: Site) -> PathBuf {
    work.directory.join(format!("{STATE_PREFIX}{}@{site}.awaited", id_in_names(&job.spec.name)))
}

/// To be called before the job's own marker goes, since a site may come back long after that.
pub(super) fn mark(job: &JobStatus, work: &Mpi) -> Result<(), Error> {
    for (site, _) in leftovers(job).filter(|_| marker(work).is_some()) {
        let path = marker_of(job, work, site);
        if !path.is_symlink() {
            symlink(site.to_string(), &path)
                .and_then(|()| fs::File::open(&work.directory)?.sync_all())
                .map_err(|error| Error::in_file(&path, error))?;
        }
    }
    Ok(())
}

impl Client {
    /// Brings into the job's own folder those that are saved and still marked. False if there are none.
    pub(super) async fn deliver_leftovers(
        &self,
        job: &JobStatus,
        work: &Mpi,
    ) -> Result<bool, Error> {
        let mut has_delivered = false;
        for (site, status) in leftovers(job) {
            let marker = marker_of(job, work, site);
            match status {
                LeftoversStatus::Awaited => continue,
                &LeftoversStatus::Saved(list) if marker.is_symlink() => {
                    self.apply_leftovers(job, site, list, &work.directory).await?;
                    has_delivered = true;
                }
                LeftoversStatus::Saved(_) | LeftoversStatus::Lost(_) => {}
            }
            let _ = fs::remove_file(marker);
        }
        Ok(has_delivered)
    }

    pub(super) async fn fetch_leftovers(
        &self,
        job: &JobStatus,
        folder: &Path,
    ) -> Result<(), Error> {
        for (site, status) in leftovers(job) {
            if let &LeftoversStatus::Saved(list) = status {
                self.apply_leftovers(job, site, list, folder).await?;
            }
        }
        Ok(())
    }

    async fn apply_leftovers(
        &self,
        job: &JobStatus,
        site: Site,
        list: Blob,
        folder: &Path,
    ) -> Result<(), Error> {
        let id = &job.spec.name;
        let applying = async {
            let files = self.site_files(id, list).await?;
            let mut target = Target::new(folder, &format!("{id}@{site}"), self.secrets());
            target.find_room_for_state();
            let mut conflicts = claim(&mut target, job).await?;
            let has_checkpoint =
                job.job_record.progress.mpi.as_ref().is_some_and(|mpi| mpi.checkpoint > 0);
            let changes = place(&target, files, &folder_apart(id, site), has_checkpoint);
            conflicts
                .extend(self.download_and_commit(id, (target, false), Some(changes), None).await?);
            Ok(conflicts)
        };
        applying.await.map_err(|error| undelivered(job, folder, error))?.into_result()
    }

    async fn site_files(&self, id: &str, list: Blob) -> Result<SiteFiles, Error> {
        let attempt = async || {
            let mut connection = self.ask_for_changes(id, Some(vec![list])).await?.0;
            let mut bytes = Vec::new();
            let take = |_, step: &[u8]| bytes.write_all(step).map_err(Error::unwritable);
            connection.receive_blob(list, "their list", take).await?;
            codec::decode(&bytes)
                .map_err(|error| Error::Invalid(format!("their list cannot be read: {error}")))
        };
        self.retry_from_start(attempt).await
    }
}

/// A whole file gets its own name if that is free. It does not beside a checkpoint's files, from
/// which a program could no longer go on. All others go below `apart`.
fn place(target: &Target, files: SiteFiles, apart: &Path, has_checkpoint: bool) -> ChangeSet {
    let at =
        |path: &Path| target.place(path).and_then(|place| original(&place.path)).ok().flatten();
    let is_there = |path: &Path, entry: &Entry| {
        at(path).is_some_and(|there| {
            matches!(entry.content, Content::File { bytes, .. } if bytes == there.bytes)
                && there.modified == entry.modified
        })
    };
    let is_free = |path: &Path| {
        let is_folder_or_free = |above| at(above).is_none_or(|there| there.kind == Kind::Directory);
        path.is_relative() && at(path).is_none() && path.ancestors().skip(1).all(is_folder_or_free)
    };
    let whole = files.whole.into_iter().map(|file| (file, true));
    let mut changes = Vec::new();
    let mut folders = BTreeSet::new();
    for ((own, entry), is_whole) in whole.chain(files.partial.into_iter().map(|file| (file, false)))
    {
        let mut path = apart.join(own.strip_prefix("/").unwrap_or(&own));
        if !is_whole {
            path.add_extension("partial");
        } else if !has_checkpoint && (is_free(&own) || is_there(&own, &entry)) {
            path = own.to_path_buf();
        }
        if is_there(&path, &entry) {
            continue;
        }
        for above in path.ancestors().skip(1).filter(|above| above.file_name().is_some()) {
            if at(above).is_none() && folders.insert(above.to_owned()) {
                let folder = Entry { mode: 0o700, content: Content::Directory, ..entry };
                changes.push(Change::new(RawPath::new(above), None, Some(folder)));
            }
        }
        changes.push(Change::new(RawPath::new(path), None, Some(entry)));
    }
    changes.sort_by(|one, other| one.path.cmp(&other.path));
    ChangeSet { changes, ..ChangeSet::default() }
}
