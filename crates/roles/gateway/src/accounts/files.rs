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

use gridspan_daemon::{claims, records};
use gridspan_model::JobId;
use gridspan_protocol::usage::Attempt;

use super::day::Day;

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
        files.jobs =
            files.numbered(JOB)?.into_iter().map(|(job, path)| (job, size(path))).collect();
        Ok(files)
    }

    fn numbered<N: FromStr>(&self, prefix: &str) -> io::Result<Vec<(N, PathBuf)>> {
        let entries = match self.folder.read_dir() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let numbered = |path: PathBuf| {
            Some((path.file_stem()?.to_str()?.strip_prefix(prefix)?.parse().ok()?, path))
        };
        Ok(entries.iter().map(fs::DirEntry::path).filter_map(numbered).collect())
    }

    fn path_of(&self, job: JobId) -> PathBuf {
        self.folder.join(format!("{JOB}{job}"))
    }

    fn make_folder(&self) -> io::Result<()> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)
    }

    /// A file that cannot be read is set aside, so that the day's next save does not replace it.
    pub fn days(&self) -> io::Result<BTreeMap<u32, Arc<Day>>> {
        let mut days = BTreeMap::new();
        for (number, path) in self.numbered(DAY)? {
            if path.extension().is_some() {
                continue;
            } else if let Some(day) = read_day(&path) {
                days.insert(number, Arc::new(day));
            } else {
                tracing::error!(path = %path.display(), "a day's accounts cannot be read");
                fs::rename(
                    &path,
                    path.with_extension(format!("damaged-{:x}", rand::random::<u32>())),
                )?;
            }
        }
        Ok(days)
    }

    /// The files that have been set aside, with the contents of those that can be read after all.
    pub fn set_aside(&self) -> io::Result<Vec<(u32, Result<Day, PathBuf>)>> {
        let aside = self.numbered(DAY)?.into_iter().filter(|(_, path)| {
            path.extension().is_some_and(|end| end.to_string_lossy().starts_with("damaged"))
        });
        Ok(aside.map(|(number, path)| (number, read_day(&path).ok_or(path))).collect())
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

fn read_day(path: &Path) -> Option<Day> {
    records::read(&fs::read(path).ok()?).next()
}
