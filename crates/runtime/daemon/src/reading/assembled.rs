//! Inputs that are listed like files and are none: objects in a bucket, and the slabs of an array.
//!
//! Everything here blocks.

use std::{
    io::{self, ErrorKind, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Condvar, Mutex},
};

use bytes::Bytes;
use gridspan_model::job::SiteFile;
use gridspan_objects::{Object, is_object};
use gridspan_zarr::{Slab, Store};

use super::{
    buckets::{BucketStore, Buckets},
    remote::RemoteFile,
};
use crate::scratch;

/// The slabs that a process decodes at a time have no more bytes than this, unless there is only one.
const DECODED_AT_ONCE_BYTES: u64 = 128 << 20;

static DECODING_BYTES: Mutex<u64> = Mutex::new(0);
static DECODED: Condvar = Condvar::new();

type Fetch = Box<dyn FnMut(Range<u64>) -> io::Result<Bytes> + Send>;

/// An object or a slab. A read fails unless it is still as it was listed.
pub type Assembled = RemoteFile<Fetch>;

pub fn is_assembled(path: &Path) -> bool {
    is_object(path) || Slab::at(path).is_some()
}

/// Whether trying again cannot help.
pub fn is_lasting(error: &io::Error) -> bool {
    use ErrorKind::{InvalidData, InvalidInput, NotADirectory, PermissionDenied};
    matches!(error.kind(), InvalidData | InvalidInput | NotADirectory | PermissionDenied)
}

/// Where the array at this path lies.
pub fn store_of(
    path: &Path,
    buckets: &Buckets,
    disk: impl Store + Send + 'static,
) -> io::Result<Box<dyn Store + Send>> {
    Ok(if is_object(path) { Box::new(BucketStore(buckets.open(path)?)) } else { Box::new(disk) })
}

/// A slab is decoded only when it is first read.
pub fn open(
    file: &SiteFile,
    buckets: &Buckets,
    disk: impl Store + Send + 'static,
) -> io::Result<Assembled> {
    let SiteFile { path, bytes, stamp, .. } = file.clone();
    let Some(slab) = Slab::at(&path) else {
        let bucket = buckets.open(&path)?;
        let object = Object { path, bytes, stamp };
        bucket.read(&object, 0..0)?;
        return Ok(RemoteFile::new(bytes, Box::new(move |range| bucket.read(&object, range))));
    };
    let store = store_of(&path, buckets, disk)?;
    // Another host may have the copy that was listed, and is looked for only if this one refuses now.
    if !is_object(&path) {
        slab.require_stamp(&*store, stamp)?;
    }
    let mut decoded = None;
    let fetch = move |range: Range<u64>| {
        let decoded = match &mut decoded {
            Some(decoded) => decoded,
            empty => empty.insert(decode(&slab, &*store, bytes, stamp)?),
        };
        let mut cells = vec![0; (range.end - range.start) as usize];
        decoded.read_exact_at(&mut cells, range.start).map(|()| cells.into())
    };
    Ok(RemoteFile::new(bytes, Box::new(fetch)))
}

/// The cells go to a file, since a slow link may take minutes over them.
fn decode(slab: &Slab, store: &dyn Store, bytes: u64, stamp: u64) -> io::Result<std::fs::File> {
    let bytes = bytes.min(DECODED_AT_ONCE_BYTES);
    let is_full = |taken: &mut u64| *taken + bytes > DECODED_AT_ONCE_BYTES;
    *DECODED.wait_while(DECODING_BYTES.lock().unwrap(), is_full).unwrap() += bytes;
    let written = slab.decode(store, stamp).and_then(|cells| {
        let mut file = scratch::unnamed_file()?;
        file.write_all(&cells).map(|()| file)
    });
    *DECODING_BYTES.lock().unwrap() -= bytes;
    DECODED.notify_all();
    written
}
