//! Finds and divides the inputs that this machine reads by itself.

use std::path::Path;

use gridspan_model::job::{Divided, SiteFile, Split, is_object};
use gridspan_sources::Sources;
use gridspan_storage::input::{self, FileSource};

use crate::{Error, objects::OWN_DISKS};

pub(crate) fn find(file_source: &FileSource, pattern: &Path) -> Result<Vec<SiteFile>, Error> {
    let pattern = std::path::absolute(pattern).map_err(|error| Error::in_file(pattern, error))?;
    let files = file_source.find(&pattern).map_err(Error::Invalid)?;
    if files.is_empty() { Err(Error::Invalid(input::no_match(&pattern))) } else { Ok(files) }
}

/// As [`find`], also for objects and slabs. There is at least one.
pub(crate) fn find_input(
    file_source: &FileSource,
    sources: &Sources,
    pattern: &Path,
    split: &Split,
) -> Result<Vec<SiteFile>, Error> {
    let found = match split {
        // The copy of a stage's slab is a file.
        Split::Zarr(axis) if !pattern.is_file() || !gridspan_sources::is_assembled(pattern) => {
            sources.slabs(pattern, axis, OWN_DISKS)
        }
        _ if is_object(pattern) => sources.find(pattern),
        _ => return find(file_source, pattern),
    };
    let found = found.map_err(Error::Invalid)?;
    if found.is_empty() { Err(Error::Invalid(input::no_match(pattern))) } else { Ok(found) }
}

pub(crate) fn divide(
    file_source: &FileSource,
    sources: &Sources,
    file: SiteFile,
    split: &Split,
) -> Result<Divided, Error> {
    let divided = if is_assembled(&file) {
        sources.divide(file, split)
    } else {
        file_source.divide(file, split)
    };
    divided.map_err(Error::Invalid)
}

/// Whether it is an object or a slab.
pub(crate) fn is_assembled(file: &SiteFile) -> bool {
    is_object(&file.path) || gridspan_sources::is_assembled(&file.path) && !file.path.is_file()
}
