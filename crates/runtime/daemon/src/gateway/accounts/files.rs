//! The accounts' folder: a file for each day, and one of attempts for each of the latest jobs. All blocks.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    str::FromStr,
    sync::Arc,
};

use gridspan_model::JobId;
use gridspan_protocol::usage::Attempt;

use super::day::Day;
use crate::{claims, records};

const DAY: &str = "day-";
const JOB: &str = "job-";

/// Beyond either, the oldest jobs' attempts are dropped. An attempt takes about 80 bytes.
const MOST_JOBS: usize = 10_000;
const MOST_BYTES: u64 = 256 << 20;

/// The folder, and the size of each job's file.
pub struct Files {
    folder: PathBuf,
    jobs: BTreeMap<JobId, u64>,
}

impl Files {
    /// In a gateway's data folder.
    pub fn open(data: &Path) -> io::Result<Self> {
        claims::claim(data, claims::ACCOUNTS)?;
        let mut files = Self { folder: data.join("accounts"), jobs: BTreeMap::new() };
        let size = |path: PathBuf| path.metadata().map_or(0, |metadata| metadata.len());
        files.jobs = files.numbered(JOB).map(|(job, path)| (job, size(path))).collect();
        Ok(files)
    }

    fn numbered<N: FromStr>(&self, prefix: &str) -> impl Iterator<Item = (N, PathBuf)> {
        self.folder.read_dir().into_iter().flatten().flatten().filter_map(move |entry| {
            Some((entry.file_name().to_str()?.strip_prefix(prefix)?.parse().ok()?, entry.path()))
        })
    }

    fn path_of(&self, job: JobId) -> PathBuf {
        self.folder.join(format!("{JOB}{job}"))
    }

    fn make_folder(&self) -> io::Result<()> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)
    }

    /// A damaged file is set aside, and its day is copied from the site's other gateways.
    pub fn days(&self) -> BTreeMap<u32, Arc<Day>> {
        let read = |(number, path): (u32, PathBuf)| {
            let day = records::read(&fs::read(&path).unwrap_or_default()).next();
            if day.is_none() {
                tracing::error!(path = %path.display(), "a day's accounts are damaged");
                let _ = fs::rename(&path, path.with_extension("damaged"));
            }
            Some((number, day?))
        };
        self.numbered(DAY).filter_map(read).collect()
    }

    pub fn save_day(&self, number: u32, day: &Day) -> io::Result<()> {
        self.make_folder()?;
        records::replace(&self.folder.join(format!("{DAY}{number}")), &records::encode(day))
    }

    /// Nothing is synced, since nobody is charged by these.
    pub fn add_attempts(&mut self, job: JobId, attempts: &[Attempt]) -> io::Result<()> {
        self.make_folder()?;
        let bytes = records::encode(attempts);
        *self.jobs.entry(job).or_default() += bytes.len() as u64;
        File::options().create(true).append(true).open(self.path_of(job))?.write_all(&bytes)
    }

    pub fn drop_oldest_attempts(&mut self) {
        let mut bytes: u64 = self.jobs.values().sum();
        while (bytes > MOST_BYTES || self.jobs.len() > MOST_JOBS)
            && let Some((job, freed)) = self.jobs.pop_first()
        {
            bytes -= freed;
            let _ = fs::remove_file(self.path_of(job));
        }
    }

    pub fn attempts(&self, job: JobId) -> Vec<Attempt> {
        let bytes = fs::read(self.path_of(job)).unwrap_or_default();
        records::read::<Vec<Attempt>>(&bytes).flatten().collect()
    }
}
