//! Keeps an output out of a Zarr array that its job reads. A new file there may be a block that was absent.

use std::{
    collections::BTreeSet,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use gridspan_model::job::{Listing, SiteFile, Slab, is_object};
use gridspan_storage::input::is_zarr;

use crate::{Error, OutputFile, objects::OWN_DISKS};

/// The places that an output lies in, or is.
#[derive(Clone, Default)]
pub(crate) struct Surroundings {
    /// The Zarr arrays and groups among its folders.
    arrays: Vec<PathBuf>,
    /// Its own path, if that is in a store.
    object: Option<PathBuf>,
}

impl Surroundings {
    pub fn of(output: &Path) -> Self {
        if is_object(output) {
            return Self { arrays: Vec::new(), object: Some(output.into()) };
        }
        let ways = std::path::absolute(output).into_iter().chain(OutputFile::real_path(output));
        let ways = Vec::from_iter(ways);
        // What comes before a `..` is not above it.
        let above = ways
            .iter()
            .flat_map(|way| way.ancestors().take_while(|part| part.file_name().is_some()));
        Self {
            arrays: above.filter(|folder| is_zarr(folder)).map(PathBuf::from).collect(),
            object: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.arrays.is_empty() && self.object.is_none()
    }

    /// Refuses if the output lies in this array or group, or in a group around it.
    pub fn spare_named(&self, array: &Path) -> Result<(), Error> {
        let inode = |path: &Path| path.metadata().ok().map(|about| (about.dev(), about.ino()));
        let real = array.canonicalize().unwrap_or_default();
        let around = BTreeSet::from_iter(real.ancestors().filter_map(inode));
        let is_inside = self.object.iter().any(|object| object.starts_with(array))
            || self
                .arrays
                .iter()
                .filter_map(|folder| inode(folder))
                .any(|own| around.contains(&own));
        if is_inside { Err(inside(array)) } else { Ok(()) }
    }

    /// This machine may have the array at another path than its site, but a slab's stamp gives it away.
    pub fn spare_listed(&self, slab: &Slab, listed: &SiteFile) -> Result<(), Error> {
        self.spare_named(&slab.array)?;
        let name = slab.array.file_name().unwrap_or_default();
        let mut places = self.arrays.iter().flat_map(|folder| [folder.clone(), folder.join(name)]);
        let is_same = |array| {
            gridspan_zarr::require_stamp(OWN_DISKS, &Slab { array, ..slab.clone() }, listed.stamp)
                .is_ok()
        };
        if places.any(is_same) { Err(inside(&slab.array)) } else { Ok(()) }
    }
}

fn inside(array: &Path) -> Error {
    Error::in_file(array, "the job reads this array, and --output would write in it: name another")
}

/// One slab of each array in the listing.
pub(crate) fn arrays_in(listing: &Listing) -> Vec<(Slab, SiteFile)> {
    let mut seen = BTreeSet::new();
    let files = listing.segments().flatten().map(|segment| segment.input.file);
    let slabs = files.map_while(|file| Some((Slab::at(&file.path)?, file)));
    slabs.filter(|(slab, _)| seen.insert(slab.array.clone())).collect()
}
