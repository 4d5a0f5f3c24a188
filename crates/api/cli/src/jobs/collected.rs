//! The part of `run` and `fetch` that brings home a job's collected files.

use std::{io, path::Path};

use gridspan_client::{CollectedFiles, Destination, Error, JobStatus, OutputFile};

use super::CommonOptions;

/// `None` unless the job collects files.
pub fn destination(status: &JobStatus, output: Option<&Path>) -> Option<Destination> {
    Destination::of(status.spec.work.divisible()?, ".".as_ref(), output)
}

/// Unpacks the archive that `files` has been given, and shows what the tasks have printed. The inner error
/// is for the command to end with, once it has reported.
pub fn deliver(
    files: CollectedFiles,
    id: &str,
    common: &CommonOptions,
) -> Result<Result<(), Error>, Error> {
    let stream = if common.json { "/dev/stderr" } else { "/dev/stdout" };
    let shown = files.destination().shows_printed().then(|| OutputFile::create(stream.as_ref()));
    let mut shown = shown.transpose()?;
    let delivered = match &mut shown {
        Some(shown) => files.deliver(id, shown),
        None => files.deliver(id, &mut io::sink()),
    }?;
    if let Err(error) = shown.map(OutputFile::keep).transpose() {
        eprintln!("warning: what the job has printed cannot all be shown: {error}");
    }
    delivered.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    if delivered.files > 0 {
        eprintln!("Collected {} files in {}.", delivered.files, delivered.folder.display());
    }
    Ok(delivered.shortfall.map_or(Ok(()), Err))
}

/// For a saved result that could not be delivered.
pub fn not_delivered(id: &str, error: Error) -> Error {
    Error::Failed(format!(
        "job {id} is saved, but its files were not written here: {error}. `gridspan fetch {id}` \
         tries again, and with `--range 0: --output all.tar` it gets them as an archive"
    ))
}
