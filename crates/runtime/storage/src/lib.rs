//! What Gridspan keeps on disk. Nothing that is read back is trusted.

pub mod base;
pub mod blob_store;
pub mod exports;
pub mod hidden;
pub mod input;
pub mod moved;
pub mod partial;
pub mod passing;
pub mod real_paths;
pub mod room;
pub mod rules_file;
pub mod volumes;

use std::{fs::File, io, path::Path};

use gridspan_model::job::TraceFormat;
use gridspan_seismic::Format;

/// Makes the names in a folder durable, as syncing a file does for its bytes.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Creates a folder, and makes its name durable, and those of the folder above it and of any other
/// that it has made.
pub fn create_synced_folder(folder: &Path) -> io::Result<()> {
    let missing = folder.ancestors().take_while(|above| !above.exists()).count();
    std::fs::create_dir_all(folder)?;
    let folder = folder.canonicalize()?;
    // A folder that may not be read was not made here, so it is durable already.
    let readable = folder.ancestors().map_while(|above| File::open(above).ok());
    readable.take(missing.max(2) + 1).try_for_each(|above| above.sync_all())
}

pub fn seismic_format(format: TraceFormat) -> Format {
    match format {
        TraceFormat::Segy => Format::Segy,
        TraceFormat::Su => Format::Su,
    }
}

/// Starts these bytes' way to the disk, so that the next sync has little left to do.
pub fn start_write_back(file: &std::fs::File, bytes: std::ops::Range<u64>) {
    use std::os::fd::AsRawFd;
    let [offset, length] = [bytes.start, bytes.end - bytes.start].map(|number| number as i64);
    // SAFETY: the descriptor is open, and the call takes no pointer. It is a hint, and the next
    // sync reports any error.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, libc::SYNC_FILE_RANGE_WRITE) };
}
