//! Brings home a job's collected files, and gives the caller what its kernels have printed.

use std::io::{self, Read, Seek, Write};

use gridspan_client::{Client, Destination, Error, JobStatus};

use crate::{
    failed,
    jobs::{buffer, warn},
};

/// `None` unless the job collects files.
pub fn destination(status: &JobStatus, folder: &str) -> Option<Destination> {
    Destination::of(status.spec.work.divisible()?, folder.as_ref(), None)
}

/// # Safety
/// As for [`buffer`].
pub async unsafe fn fetch_files(
    client: &Client,
    status: &JobStatus,
    destination: &Destination,
    (printed, capacity): (*mut u8, usize),
    printed_bytes: Option<&mut u64>,
) -> Result<(), Error> {
    let id = &status.spec.name;
    let mut all = tempfile::tempfile().map_err(failed)?;
    let delivered = client.fetch_archive(status, destination).await?.deliver(id, &mut all)?;
    delivered.warnings.into_iter().for_each(|warning| warn(id, Some(warning)));
    let bytes = all.stream_position().map_err(failed)?;
    all.rewind().map_err(failed)?;
    printed_bytes.into_iter().for_each(|length| *length = bytes);
    if printed.is_null() && !destination.is_reduced() {
        // They are only messages, and the files have come all the same.
        let _ = io::copy(&mut all, &mut io::stdout()).and_then(|_| io::stdout().flush());
    } else {
        // SAFETY: the caller lends `capacity` bytes.
        all.read_exact(unsafe { buffer(printed, capacity, bytes) }?).map_err(failed)?;
    }
    Client::result_of(status).and(delivered.shortfall.map_or(Ok(()), Err))
}
