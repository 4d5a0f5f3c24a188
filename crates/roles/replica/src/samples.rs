//! A file of samples for each of the latest jobs. None is synced, since only charts depend on them.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
};

use gridspan_daemon::{claims::ClaimedFolder, records};
use gridspan_model::{JobId, status::Sample};

/// A job's samples, or `None` if its file is to be removed.
pub type Change = (JobId, Option<Arc<[Sample]>>);

fn folder(data: &ClaimedFolder) -> PathBuf {
    data.entry(".gridspan-samples")
}

/// The oldest job first. A file that is damaged is removed. It blocks.
pub fn read(data: &ClaimedFolder) -> Vec<(JobId, Arc<[Sample]>)> {
    let mut found = Vec::new();
    for file in fs::read_dir(folder(data)).into_iter().flatten().flatten() {
        let bytes = fs::read(file.path()).unwrap_or_default();
        match records::read::<(JobId, Arc<[Sample]>)>(&bytes).next() {
            Some(record) => found.push(record),
            None => drop(fs::remove_file(file.path())),
        }
    }
    found.sort_by_key(|&(job, _)| job);
    found
}

/// Starts the thread that makes the changes, in order.
pub fn start(data: &ClaimedFolder) -> mpsc::Sender<Change> {
    let folder = folder(data);
    let (changes, waiting) = mpsc::channel::<Change>();
    thread::spawn(move || waiting.into_iter().for_each(|change| make(&folder, change)));
    changes
}

fn make(folder: &Path, (job, samples): Change) {
    let path = folder.join(job.to_string());
    let Some(samples) = samples else { return drop(fs::remove_file(path)) };
    let bytes = records::encode(&(job, samples));
    if let Err(error) = fs::create_dir_all(folder).and_then(|()| fs::write(path, bytes)) {
        tracing::warn!(%job, %error, "cannot store the job's samples");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_are_read_back_in_order_unless_they_are_dropped_or_damaged() {
        let top = tempfile::tempdir().unwrap();
        let data = ClaimedFolder::new(top.path(), &[]).unwrap();
        let file = |job: u64| folder(&data).join(job.to_string());
        for job in [10, 9, 8, 7] {
            make(&folder(&data), (JobId(job), Some([].into())));
        }
        make(&folder(&data), (JobId(7), None));
        fs::write(file(8), "torn").unwrap();
        let jobs = Vec::from_iter(read(&data).into_iter().map(|(job, _)| job.0));
        assert_eq!(jobs, [9, 10]);
        assert!(!file(8).exists());
    }
}
