//! Holds what a job's kernels have read against this machine's files, and a preview's against the sites'.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::File,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Mutex,
    time::{Duration, SystemTime},
};

use gridspan_model::{
    Digest,
    folder::RawPath,
    job::{JobSpec, Kernel, Work},
};
use gridspan_protocol::{
    pins::Pins,
    reads::{Depth, Present, Reads, Use},
    request::{JobStatus, Request, Response},
};
use gridspan_software::Stamp;
use gridspan_storage::input::vouchers::{has_settled, stamp_will_show_writes};

use crate::{
    Client, Error,
    client::unexpected,
    installations::{digest_of_data, may_be_built},
};

/// The earlier jobs of a loop have been compared as it went.
const MOST_JOBS: usize = 32;

/// Several interpreters' modules.
const MOST_OWN_DIGESTS: usize = 50_000;

/// As [`digest_of_data`]. Every step of a loop reads the same files, so a file is not read again while
/// it keeps a stamp that would show any write. It blocks.
fn own_digest(path: &Path) -> Option<Digest> {
    // A child of `fork` may inherit it locked, so nobody waits for it.
    static KNOWN: Mutex<BTreeMap<OsString, (Stamp, Digest)>> = Mutex::new(BTreeMap::new());
    let stamp = Stamp::at(path).ok();
    let known = KNOWN.try_lock().ok().and_then(|known| known.get(path.as_os_str()).copied());
    if let Some((_, digest)) = known.filter(|&(earlier, _)| Some(earlier) == stamp) {
        return Some(digest);
    }
    let is_watched =
        |file: File| has_settled(&file, SystemTime::now()) && stamp_will_show_writes(&file);
    let stamp = stamp.filter(|_| path.is_file() && File::open(path).is_ok_and(is_watched));
    let digest = digest_of_data(path);
    if let (Some(stamp), Some(digest), Ok(mut known)) = (stamp, digest, KNOWN.try_lock()) {
        if known.len() >= MOST_OWN_DIGESTS {
            known.clear();
        }
        known.insert(path.into(), (stamp, digest));
    }
    digest
}

impl Client {
    /// Fails if a job that has just been saved has read other bytes on the nodes than it would
    /// have read here. Which files those are is known only once they have been read.
    /// So it does for the jobs that it was made from, for which nobody may have waited.
    pub async fn require_own_versions(&self, status: &JobStatus) -> Result<(), Error> {
        if !is_saved(status) {
            return Ok(());
        }
        let chain = loop {
            match self.with_sources(vec![status.clone()], MOST_JOBS).await {
                Err(error) if error.is_transient() => self.back_off().await,
                found => break found?,
            }
        };
        for job in chain {
            self.require_own_versions_of(&job).await?;
        }
        Ok(())
    }

    /// A job that is sent to other sites may be meant for the files that they have.
    fn is_for_here(&self, spec: &JobSpec) -> bool {
        spec.owner.site == self.site
            && !spec.name.contains('/')
            && match &spec.work {
                Work::Divisible(work) => work.needs.allows_site(self.site),
                Work::Mpi(work) => work.sites.is_empty() || work.sites.contains(&self.site),
            }
    }

    /// A file that this job's kernels have read, and of which this machine has another version now.
    pub(crate) async fn changed_here(&self, spec: &JobSpec, reads: Reads) -> Option<String> {
        (spec.work.divisible().is_some() && self.is_for_here(spec)).then_some(())?;
        blocking(move || {
            first_that_differs_here(&reads, Duration::MAX, true)
                .map(|used| used.to_string())
                .or_else(|| first_served_otherwise(&reads.pins, Duration::MAX))
        })
        .await
    }

    /// Whether this machine has another version of one of the `files` that a lease's step has read.
    pub(crate) async fn has_other_version(
        &self,
        spec: &JobSpec,
        files: BTreeMap<RawPath, Digest>,
        pins: Pins,
    ) -> bool {
        let differs = |(path, theirs): (&RawPath, &Digest)| {
            own_digest(path).is_some_and(|own| own != *theirs)
        };
        let submitted_at = spec.submitted_at;
        !(files.is_empty() && pins.is_empty())
            && self.is_for_here(spec)
            && blocking(move || {
                files.iter().any(differs) || first_served_otherwise(&pins, submitted_at).is_some()
            })
            .await
    }

    async fn require_own_versions_of(&self, status: &JobStatus) -> Result<(), Error> {
        let spec = &status.spec;
        let (is_for_here, is_saved) = (self.is_for_here(spec), is_saved(status));
        if !(status.has_compared_reads && (is_for_here || self.is_in_rank()) && is_saved) {
            return Ok(());
        }
        let reads = self.reads_of(status).await?;
        let submitted_at = spec.submitted_at;
        let home = spec.owner.site;
        let search = move || {
            // A rank at any site has its job's folder, which may be newer than what was served.
            let counts = |path: &Path| is_for_here || crate::rank_view::is_in_folder(home, path);
            let served = || first_served_otherwise_among(&reads.pins, submitted_at, counts);
            let differing = first_that_differs_here(&reads, submitted_at, is_for_here)
                .map(|used| used.to_string())
                .or_else(served);
            let missed = is_for_here.then(|| only_here(&reads, submitted_at));
            (differing, missed.unwrap_or_default())
        };
        let (differing, (unserved, missed)) = blocking(search).await;
        let missed = match spec.work.divisible() {
            Some(work) => self.first_in_a_folder_of_the_nodes(&work.kernel, missed).await?,
            None => None,
        };
        let found = match (differing, unserved.or(missed)) {
            (Some(used), _) => {
                format!(
                    "has read {used} on the nodes, and this machine has another version of that file"
                )
            }
            (_, Some(used)) => {
                format!("has missed {used} on the nodes, and this machine has that file")
            }
            _ => return Ok(()),
        };
        Err(Error::Failed(format!(
            "job {0} {found}. Make them the same, or send yours with the job, and run the job under \
             another id. If the nodes are right, `gridspan fetch {0}` gives the result",
            spec.name
        )))
    }

    /// A folder that the nodes lack altogether is this machine's own, such as the one in which the kernel was built.
    async fn first_in_a_folder_of_the_nodes(
        &self,
        kernel: &Kernel,
        missed: Vec<Use>,
    ) -> Result<Option<Use>, Error> {
        if missed.is_empty() {
            return Ok(None);
        }
        let folder_of = |used: &Use| {
            let folder = used.path().parent().unwrap_or(used.path());
            Use { path: RawPath::new(folder), depth: Depth::Looked }
        };
        let now = self.present(kernel.clone(), missed.iter().map(folder_of).collect()).await?;
        let is_shown = |place: usize| {
            let has_it = |node: &Present| node.get(place).is_some_and(|it| it.contents.is_some());
            now.is_empty() || now.values().flatten().any(has_it)
        };
        Ok(missed.into_iter().enumerate().find(|&(place, _)| is_shown(place)).map(|(_, used)| used))
    }

    /// For a job that has had no closing check. Fails if each site has another version of a file that
    /// some other site's chunks have read, and that this other site still has.
    pub(crate) async fn require_one_version(&self, status: &JobStatus) -> Result<(), Error> {
        // Only its owner may see what it has read.
        let may_mix = status.has_compared_reads && !status.spec.name.contains('/');
        let Some(work) = status.spec.work.divisible().filter(|_| may_mix) else { return Ok(()) };
        let reads = self.reads_of(status).await?;
        let is_open = |used: &Use| (1..reads.sites.len()).contains(&reads.compared(used).count());
        let uses = Vec::from_iter(reads.inputs().into_iter().filter(is_open));
        if uses.is_empty() {
            return Ok(());
        }
        let now = self.present(work.kernel.clone(), uses.clone()).await?;
        let versions = |site, place: usize| {
            let nodes = now.get(&site).into_iter().flatten();
            Vec::from_iter(nodes.filter_map(|node| Some(node.get(place)?.contents)))
        };
        let dispute = |&site| {
            uses.iter().enumerate().find_map(|(place, used)| {
                let (reader, read) = reads.compared(used).next()?;
                let own = versions(site, place);
                let is_rival = !own.contains(&read) && own.iter().any(Option::is_some);
                (is_rival && versions(reader, place).contains(&read))
                    .then_some((used, site, reader))
            })
        };
        let answering = reads.sites.keys().filter(|site| now.contains_key(site));
        match answering.map(dispute).collect::<Option<Vec<_>>>().unwrap_or_default().first() {
            None => Ok(()),
            Some((used, site, reader)) => Err(Error::Failed(format!(
                "a preview of job {} would mix two sites' files: {used} differs between {reader} and \
                 {site}. Make them the same, and run the job again",
                status.spec.name
            ))),
        }
    }

    async fn reads_of(&self, status: &JobStatus) -> Result<Reads, Error> {
        if let Some(reads) = &status.reads {
            return Ok(reads.clone());
        }
        let id = &status.spec.name;
        loop {
            match self.read(Request::Reads(id.clone())).await {
                Ok(Response::Reads(job, reads)) if job == status.job => return Ok(reads),
                Ok(Response::Reads(..) | Response::NoSuchJob) => {
                    return Err(Error::Failed(format!(
                        "job {id} has been removed, or has started again"
                    )));
                }
                Ok(other) => return Err(unexpected(other)),
                Err(error) if error.is_transient() => self.back_off().await,
                Err(error) => return Err(error),
            }
        }
    }
}

fn is_saved(status: &JobStatus) -> bool {
    status.outcome.as_ref().is_some_and(|outcome| outcome.result().is_some())
}

async fn blocking<T: Send + 'static>(hash: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(hash).await.expect("hashing does not panic")
}

/// A file that has been written since the submission says nothing of the job.
fn was_here(path: &Path, submitted_at: Duration) -> bool {
    path.metadata().is_ok_and(|file| {
        file.is_file()
            && Duration::new(file.ctime() as u64, file.ctime_nsec() as u32) < submitted_at
    })
}

/// The files of data that kernels have looked for in vain, and that this machine has: the first in a
/// folder of their view, and all on their hosts. It blocks.
fn only_here(reads: &Reads, submitted_at: Duration) -> (Option<Use>, Vec<Use>) {
    let is_here = |used: &Use| was_here(used.path(), submitted_at) && !may_be_built(used.path());
    let looked = |path| Use { path: RawPath::new(path), depth: Depth::Looked };
    let mut unserved = gridspan_view::absent(&reads.pins).map(looked);
    let missed = reads.inputs().into_iter().filter(|used| reads.has_missed(used) && is_here(used));
    (unserved.find(|used| used.may_be_data() && is_here(used)), missed.collect())
}

/// A file of the view of which this machine has another version. It blocks.
fn first_served_otherwise(pins: &Pins, submitted_at: Duration) -> Option<String> {
    first_served_otherwise_among(pins, submitted_at, |_| true)
}

fn first_served_otherwise_among(
    pins: &Pins,
    submitted_at: Duration,
    counts: impl Fn(&Path) -> bool,
) -> Option<String> {
    let own = |path: &Path| {
        counts(path).then_some(())?;
        let real = path.canonicalize().ok().filter(|real| was_here(real, submitted_at))?;
        gridspan_storage::base::original(&real).ok()?
    };
    gridspan_view::first_that_differs_here(pins, own).map(|path| path.display().to_string())
}

/// Unless the job `is_for_here`, only the calling rank's folder is compared. It blocks.
fn first_that_differs_here(
    reads: &Reads,
    submitted_at: Duration,
    is_for_here: bool,
) -> Option<Use> {
    reads.inputs().into_iter().find(|used| {
        let differs = |theirs| {
            was_here(used.path(), submitted_at)
                && own_digest(used.path()).is_some_and(|own| own != theirs)
        };
        // What lies beside a linked program is entered without its prefix.
        used.depth == Depth::Opened
            && used.path().iter().all(|part| part != "..")
            && reads
                .compared(used)
                .find(|&(site, _)| is_for_here || crate::rank_view::is_in_folder(site, used.path()))
                .and_then(|(_, theirs)| theirs)
                .is_some_and(differs)
    })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn an_own_file_is_read_again_after_a_write_that_hides_its_date() {
        let file = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        fs::write(&file, "old").unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        while !has_settled(&File::open(&file).unwrap(), SystemTime::now()) {
            std::thread::sleep(Duration::from_millis(100));
        }
        for text in ["old", "new"] {
            let expected = Some(Digest(blake3::hash(text.as_bytes()).into()));
            assert_eq!([own_digest(&file), own_digest(&file)], [expected; 2]);
            fs::write(&file, "new").unwrap();
            File::open(&file).unwrap().set_modified(modified).unwrap();
        }
    }
}
