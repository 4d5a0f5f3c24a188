//! Objects that the user's own credentials reach: outputs, and the inputs of a local job.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use gridspan_model::{Site, job::Split};
use gridspan_objects::{Account, Bucket, Object, is_object};
use gridspan_storage::input::no_match;

use crate::{Error, Location, ValidJob, describe::only, replaced::Replaced};

/// An object is downloaded in steps of this size, each of several requests at once.
const STEP_BYTES: u64 = 16 << 20;

/// `None` unless the path names an object.
pub(crate) fn bucket_of(path: &Path) -> io::Result<Option<Bucket>> {
    let open = |(name, _)| Bucket::open(name, &Account::from_environment()?);
    gridspan_objects::split(path).map(open).transpose()
}

/// Brings the objects that a local job reads into `folder`.
pub(crate) fn download_inputs(job: &mut ValidJob, site: Site, folder: &Path) -> Result<(), Error> {
    let replaced = &job.replaced(site);
    for (_, location) in &mut job.files {
        *location = only(download(location.clone(), Bucket::find, replaced, folder)?, location)?;
    }
    for input in std::mem::take(&mut job.inputs) {
        if matches!(job.split, Split::Zarr(_)) && is_own_object(&input) {
            replaced.spare_array(&input.path)?;
            download(input.clone(), Bucket::all_in, replaced, folder)?;
            job.inputs.push(copy_of(&input.path, folder));
        } else {
            job.inputs.extend(download(input, Bucket::find, replaced, folder)?);
        }
    }
    Ok(())
}

fn is_own_object(location: &Location) -> bool {
    location.site.is_none() && is_object(&location.path)
}

/// A key has no `..` in it, so the copy lies inside the folder.
fn copy_of(object: &Path, folder: &Path) -> Location {
    Location { site: None, path: folder.join(object).components().collect() }
}

/// The copies of what `pattern` names, or else itself.
fn download(
    pattern: Location,
    find: fn(&Bucket, &Path) -> io::Result<Vec<Object>>,
    replaced: &Replaced,
    folder: &Path,
) -> Result<Vec<Location>, Error> {
    if !is_own_object(&pattern) {
        return Ok(vec![pattern]);
    }
    let failed = |error| Error::in_file(&pattern.path, error);
    let bucket = bucket_of(&pattern.path).map_err(failed)?.expect("it names an object");
    let copy = |object: &Object| {
        let copy = copy_of(&object.path, folder);
        fs::create_dir_all(copy.path.parent().expect("it is in the folder"))?;
        let mut file = File::create(&copy.path)?;
        for start in (0..object.bytes).step_by(STEP_BYTES as usize) {
            file.write_all(&bucket.read(object, start..object.bytes.min(start + STEP_BYTES))?)?;
        }
        Ok(copy)
    };
    let objects = find(&bucket, &pattern.path).map_err(failed)?;
    if objects.is_empty() {
        return Err(Error::Invalid(no_match(&pattern.path)));
    }
    objects.iter().try_for_each(|object| replaced.spare_object(&object.path))?;
    objects.iter().map(copy).collect::<io::Result<_>>().map_err(failed)
}
