//! How the user's files reach an MPI job's ranks: mounted, copied, or used in place.

mod links;

use std::{
    collections::BTreeSet,
    env, fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use gridspan_executor::sandbox::TEMPORARY_FOLDERS;
use gridspan_model::{
    Needs,
    folder::{Share, SharedFolder},
    mpi::{BlindHosts, InPlace},
};
use gridspan_protocol::client_api::ApiRequest;
use gridspan_storage::base::find_secret;
use walkdir::WalkDir;

use self::links::RealNames;
use super::DirectoryMarker;
use crate::{Client, Error, environment::is_system};

/// Every rank gets a copy of its own, which must not fill its node's disk.
const MAX_COPIED_BYTES: u64 = 1 << 30;
const MAX_COPIED_FILES: u64 = 100_000;

/// The options that say how ranks get the user's files.
#[derive(Clone, Debug, clap::Args)]
pub struct SharingOptions {
    /// Share this file or folder too, on the same terms as your working folder
    #[arg(long, value_name = "PATH")]
    share: Vec<PathBuf>,
    /// Stay at your site, and work directly in its file system. Your files are then not saved on the
    /// replicas, and not restored by a restart
    #[arg(long)]
    pub in_place: bool,
    /// For sites that cannot mount your folder: each rank gets a copy, and its changes come back
    #[arg(long, conflicts_with_all = ["in_place", "share"])]
    pub no_shared_folder: bool,
}

impl SharingOptions {
    /// Of all that ranks can change.
    pub(super) fn real_names(&self, directory: &Path) -> RealNames {
        let shares = self.share.iter().flat_map(fs::canonicalize);
        RealNames(shares.chain([directory.into()]).collect())
    }

    /// Leaves out what is shared anyway.
    fn shares(&self, directory: &Path) -> Result<Vec<Share>, Error> {
        let mut shares = Vec::new();
        for named in &self.share {
            let refuse = |why: &str| Error::Invalid(format!("--share {}: {why}", named.display()));
            let real = named.canonicalize().map_err(|error| refuse(&error.to_string()))?;
            let absolute =
                std::path::absolute(named).map_err(|error| refuse(&error.to_string()))?;
            let share = Share { is_file: !real.is_dir(), path: real };
            let folder = share.folder();
            if share.path.starts_with(directory) {
                continue;
            } else if share.is_file && self.in_place {
                return Err(refuse("--in-place takes only folders"));
            } else if folder.parent().is_none()
                || is_system(folder)
                || TEMPORARY_FOLDERS.iter().any(|it| folder == *it)
            {
                return Err(refuse(
                    "each node needs its own of that folder: move it to one of yours",
                ));
            }
            // A file of settings is often a link, and programs open it by the link's name.
            let place =
                absolute.parent().and_then(|it| it.canonicalize().ok()).zip(absolute.file_name());
            let link = place.map(|(folder, name)| folder.join(name)).filter(|it| it.is_symlink());
            let link = link.filter(|link| !link.starts_with(directory) && !self.in_place);
            shares.extend(link.map(|path| Share { path, is_file: true }));
            shares.push(share);
        }
        shares.sort_by(|one, other| one.path.cmp(&other.path));
        shares.dedup_by(|inner, outer| inner.path.starts_with(&outer.path));
        Ok(shares)
    }
}

impl Client {
    /// `software` are the user's own folders that ranks may need.
    pub(super) async fn describe_folder(
        &self,
        directory: &Path,
        options: &SharingOptions,
        mut software: BTreeSet<PathBuf>,
    ) -> Result<SharedFolder, Error> {
        if directory.parent().is_none() {
            let why = "ranks share your working folder, which cannot be `/`: change to another";
            return Err(Error::Invalid(why.into()));
        }
        let exports = self.retry_from_start(|| self.gateways.call(&ApiRequest::Exports)).await?;
        let mut folder = SharedFolder {
            exports,
            site: self.site,
            inode: directory.metadata().map_err(|error| Error::in_file(directory, error))?.ino(),
            software: Vec::new(),
            shares: options.shares(directory)?,
            home: env::home_dir().and_then(|home| home.canonicalize().ok()),
            copied_without: options
                .no_shared_folder
                .then(|| files_to_leave_out(directory))
                .transpose()?,
        };
        let roots = seen_by_ranks(&folder, directory);
        software.retain(|path| !roots.iter().any(|root| path.starts_with(root)));
        folder.software.extend(software);
        Ok(folder)
    }

    /// Marks the job's folders, and finds the hosts that cannot see them.
    pub(super) async fn describe_in_place(
        &self,
        folder: &SharedFolder,
        directory: &Path,
        (ranks, needs): (u32, &Needs),
        marker: &mut DirectoryMarker,
    ) -> Result<InPlace, Error> {
        let writable = [vec![directory.into()], folder.shared_paths()].concat();
        let readable = Vec::from_iter(folder.software.iter().flat_map(fs::canonicalize));
        if let Some(secret) = writable.iter().chain(&readable).find_map(|it| find_secret(it)) {
            return Err(Error::Invalid(format!(
                "--in-place would give the ranks {}, and keys are never given to a job. Work in a \
                 folder of its own, or leave --in-place out",
                secret.display()
            )));
        }
        let marks = marker.extend(directory, [&writable[..], &readable].concat())?;
        let named =
            Vec::from_iter(marks.folders.iter().map(|it| it.display().to_string())).join(" and ");
        let mark = Some(marks.name.clone());
        let request = ApiRequest::BlindHosts(marks, needs.clone());
        let (blind, slots): (BlindHosts, u32) =
            self.retry_from_start(|| self.gateways.call_in_bulk(&request)).await?;
        if slots < ranks && blind.slots > 0 {
            return Err(Error::Invalid(format!(
                "--in-place: the nodes of {} that see {named} have {slots} slots, and {ranks} are \
                 needed. Work on a file system that they mount, or leave --in-place out",
                self.site
            )));
        }
        Ok(InPlace { writable, readable, blind, home: folder.home.clone(), mark })
    }
}

/// The user's folders and files that ranks find under the same names.
pub fn seen_by_ranks(folder: &SharedFolder, directory: &Path) -> Vec<PathBuf> {
    let mut roots = vec![directory.into()];
    if !folder.is_copied() {
        roots.extend(
            folder.exports.iter().chain(&folder.software).cloned().chain(folder.shared_paths()),
        );
    }
    roots
}

/// The files to which this command's output goes. Fails if the folder is too large to copy.
fn files_to_leave_out(directory: &Path) -> Result<Vec<PathBuf>, Error> {
    let mut bytes = 0;
    for (count, entry) in (1..).zip(WalkDir::new(directory).into_iter().flatten()) {
        bytes += entry.metadata().map_or(0, |found| found.len());
        if bytes > MAX_COPIED_BYTES || count > MAX_COPIED_FILES {
            return Err(Error::Invalid(format!(
                "--no-shared-folder copies your folder for every rank, and it has over 1 GiB or \
                 {MAX_COPIED_FILES} files: work in a smaller one"
            )));
        }
    }
    Ok(own_outputs().filter(|path| path.starts_with(directory)).collect())
}

/// Where this command's standard output and error go.
pub(super) fn own_outputs() -> impl Iterator<Item = PathBuf> {
    ["/proc/self/fd/1", "/proc/self/fd/2"].into_iter().flat_map(fs::read_link)
}
