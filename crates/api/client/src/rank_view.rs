//! Compares the files that an MPI rank sees with those on its site's disks.
//!
//! What ranks write reaches the user's disk only when their job ends, but a job's input is read
//! from that disk. So a job that a rank submits could run on other files than the rank means.

use std::{
    collections::BTreeMap,
    env,
    fs::File,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

use gridspan_model::{
    Site,
    job::{SiteFile, Split},
};
use gridspan_protocol::{
    client_api::{Inspected, Inspection},
    request::JobStatus,
};
use gridspan_rank::protocol::{FOLDER_SITE_VARIABLE, FOLDER_VARIABLE, ORIGINAL_STAMP_IOCTL};
use gridspan_storage::input::FileSource;
use rustix::{
    fs::{Access, access, statfs},
    io::Errno,
};
use tokio::task::spawn_blocking;

use crate::{Client, Error, Location, gateways::Gateways};

/// As many as Linux follows in one path.
const MAX_LINKS: usize = 40;

/// The site whose file the calling rank sees at this path, if the job has not changed it.
pub(crate) fn origin(path: &Path) -> Option<Site> {
    let site = env::var(FOLDER_SITE_VARIABLE).ok()?.parse().ok()?;
    original_stamp(path).map(|_| site)
}

/// Whether this path at this site is where the calling rank's job makes and removes files.
pub(crate) fn is_in_folder(site: Site, path: &Path) -> bool {
    env::var(FOLDER_SITE_VARIABLE).is_ok_and(|own| own == site.to_string())
        && path.is_absolute()
        && is_shared(path)
}

impl Client {
    pub(crate) fn is_in_rank(&self) -> bool {
        matches!(self.gateways, Gateways::Relayed(_))
    }

    /// The other site whose file the calling rank sees at this path, if the job has not changed it.
    pub(crate) fn distant_origin(&self, path: &Path) -> Option<Site> {
        origin(path).filter(|&site| self.is_in_rank() && site != self.site)
    }

    /// Refuses inputs that are not on the site's disks as the calling rank sees them. One that is
    /// written `SITE:PATH` means that site's disks.
    pub(crate) async fn require_ranks_view(&self, inputs: &[Location]) -> Result<(), Error> {
        for input in inputs.iter().filter(|input| self.is_in_rank() && input.site.is_none()) {
            if let Some((path, how)) = self.difference(self.site, &input.path).await? {
                let site = self.site;
                let why = format!(
                    "{how}, and --input is read from the disks of {site}, which get what ranks \
                     write only when their MPI job ends. Submit this job after that, or send the \
                     file with --broadcast. To use what those disks have now, write {site}:PATH"
                );
                return Err(Error::in_file(&path, why));
            }
        }
        Ok(())
    }

    /// The same for what a job that is resumed will read again. Only the disks of the rank's site
    /// and of the user's can be those that the rank sees.
    pub(crate) async fn require_ranks_view_again(
        &self,
        status: &JobStatus,
        patterns: &[(Site, PathBuf)],
    ) -> Result<(), Error> {
        let is_seen =
            |site| self.is_in_rank() && [self.site, status.spec.owner.site].contains(site);
        for (site, pattern) in patterns.iter().filter(|(site, _)| is_seen(site)) {
            if let Some((path, how)) = self.difference(*site, pattern).await? {
                let id = &status.spec.name;
                let why = format!(
                    "{how}, and job {id} reads it from the disks of {site}, which get what ranks \
                     write only when their MPI job ends. Resume the job after that"
                );
                return Err(Error::in_file(&path, why));
            }
        }
        Ok(())
    }

    /// A match of the pattern in which the two differ, and how.
    pub(crate) async fn difference(
        &self,
        site: Site,
        pattern: &Path,
    ) -> Result<Option<(PathBuf, &'static str)>, Error> {
        let mut listed = BTreeMap::new();
        for segment in self.inspect_whole(site, pattern, false).await?.listing.segments() {
            let file = segment?.input.file;
            listed.insert(file.path.clone(), file);
        }
        let (source, pattern) = (FileSource::unrestricted(self.site), pattern.to_owned());
        let seen = spawn_blocking(move || source.find(&pattern)).await.expect("it does not panic");
        // A rank need not see all of its site's exports, but it does see what it can change.
        for here in seen.unwrap_or_default() {
            match listed.remove(&here.path) {
                None => return Ok(Some((here.path, "only the MPI job has this file"))),
                Some(there) if self.has_same_bytes(&here, &there).await? => {}
                Some(_) => return Ok(Some((here.path, "this rank sees other bytes in it"))),
            }
        }
        let Some(folder) = env::var_os(FOLDER_VARIABLE) else { return Ok(None) };
        let removed = listed.into_keys().find(|path| path.starts_with(&folder) || is_shared(path));
        Ok(removed.map(|path| (path, "this rank cannot read it")))
    }

    /// Whether a file that the rank sees has the bytes of one that its site has listed. Neither is
    /// read if the first is the second, seen through the job's mount and unchanged.
    pub(crate) async fn has_same_bytes(
        &self,
        here: &SiteFile,
        there: &SiteFile,
    ) -> Result<bool, Error> {
        if here.bytes != there.bytes {
            return Ok(false);
        }
        if here == there || here.bytes == 0 || original_stamp(&here.path) == Some(there.stamp) {
            return Ok(true);
        }
        let (source, file) = (FileSource::unrestricted(self.site), here.clone());
        let own = spawn_blocking(move || source.hash(&file));
        let digests = self.inspect_whole(there.site, &there.path, true).await?.digests;
        Ok(digests == [own.await.expect("hashing does not panic").map_err(Error::Invalid)?])
    }

    pub(crate) async fn inspect_whole(
        &self,
        site: Site,
        pattern: &Path,
        hashes_chunks: bool,
    ) -> Result<Inspected, Error> {
        let inspection = Inspection {
            site,
            pattern: pattern.into(),
            split: Split::File,
            skips_silent_hosts: false,
            hashes_chunks,
            hashes_tiles: None,
            header_words: Vec::new(),
        };
        self.inspect(inspection).await
    }
}

/// Whether a path, which need not exist, leads to where the job's ranks can make and remove files.
fn is_shared(path: &Path) -> bool {
    let mut path = path.to_owned();
    for _ in 0..MAX_LINKS {
        let Some(last) = path.ancestors().find(|it| it.symlink_metadata().is_ok()) else { break };
        match (statfs(last), last.read_link()) {
            (Ok(found), _) => {
                return found.f_type == libc::FUSE_SUPER_MAGIC
                    && access(last, Access::WRITE_OK) != Err(Errno::ROFS);
            }
            (_, Ok(target)) => path = last.with_file_name(target),
            _ => break,
        }
    }
    false
}

/// `None` if the file is not in one of the job's mounts, or the job has made or changed it.
fn original_stamp(path: &Path) -> Option<u64> {
    let (file, mut stamp) = (File::open(path).ok()?, 0u64);
    // SAFETY: the request's number says that it writes 8 bytes, which `stamp` has.
    let code = unsafe { libc::ioctl(file.as_raw_fd(), ORIGINAL_STAMP_IOCTL as _, &raw mut stamp) };
    (code == 0).then_some(stamp)
}
