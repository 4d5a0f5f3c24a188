//! Decodes slabs within a bound on memory.

use std::{
    io::{self, Cursor, Write},
    path::Path,
    sync::{Condvar, Mutex},
};

use gridspan_model::job::{SiteFile, Slab};
use gridspan_zarr::Store;

use crate::Source;

/// The slabs that a process decodes at a time have no more bytes than this, unless there is only one.
const DECODED_AT_ONCE_BYTES: u64 = 256 << 20;

/// A larger one waits for its reader on the disk, since a slow link may take minutes over it.
const MOST_HELD_BYTES: u64 = 4 << 20;

static DECODING_BYTES: Mutex<u64> = Mutex::new(0);
static DECODED: Condvar = Condvar::new();

pub fn open(
    store: &dyn Store,
    slab: &Slab,
    listed: &SiteFile,
    scratch: &Path,
) -> io::Result<Box<dyn Source>> {
    // The length in a request may be anybody's word, so it only counts for the bound.
    let bytes = listed.bytes.min(DECODED_AT_ONCE_BYTES);
    let is_full = |taken: &mut u64| *taken + bytes > DECODED_AT_ONCE_BYTES;
    *DECODED.wait_while(DECODING_BYTES.lock().unwrap(), is_full).unwrap() += bytes;
    let opened = gridspan_zarr::decode(store, slab, listed.stamp).and_then(|cells| {
        if cells.len() as u64 <= MOST_HELD_BYTES {
            return Ok(Box::new(Cursor::new(cells)) as Box<dyn Source>);
        }
        let mut file = tempfile::tempfile_in(scratch)?;
        file.write_all(&cells)?;
        Ok(Box::new(file))
    });
    *DECODING_BYTES.lock().unwrap() -= bytes;
    DECODED.notify_all();
    opened
}
