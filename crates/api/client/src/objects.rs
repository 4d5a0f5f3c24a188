//! Objects that the user's own credentials reach, and arrays on the user's own disks.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    path::Path,
    sync::{Arc, Mutex},
};

use gridspan_blob::Budget;
use gridspan_model::{
    Site,
    job::{bucket_and_key, is_object},
};
use gridspan_objects::{Account, Bucket};
use gridspan_sources::{DiskStore, Sources, Store};
use gridspan_storage::{input, room::Room};

use crate::{Error, Location, ValidJob, describe::only};

pub(crate) const OWN_DISKS: &dyn Store = &DiskStore(open_own);

fn open_own(path: &Path) -> io::Result<File> {
    gridspan_storage::exports::open(&["/".into()], path)
}

pub(crate) fn bucket_of(path: &Path) -> io::Result<Arc<Bucket>> {
    let (name, _) = bucket_and_key(path).ok_or(io::ErrorKind::InvalidInput)?;
    Bucket::open(name, &Account::from_environment()?)
}

/// Copies of objects go to `scratch`.
pub(crate) fn own_sources(site: Site, scratch: &Path) -> Sources {
    let open = Mutex::new(HashMap::<String, Arc<Bucket>>::new());
    let buckets = move |path: &Path| {
        let name = bucket_and_key(path).map_or("", |(name, _)| name);
        let mut open = open.lock().expect("no holder panics");
        if !open.contains_key(name) {
            open.insert(name.into(), bucket_of(path)?);
        }
        Ok(open[name].clone())
    };
    let disk = Budget::new(Room::of(scratch).free_bytes().unwrap_or(0));
    Sources::new(site, Box::new(buckets), scratch, disk)
}

/// Brings the objects that a local job broadcasts into `folder`, since kernels open them as files.
pub(crate) fn download_files(job: &mut ValidJob, site: Site, folder: &Path) -> Result<(), Error> {
    let sources = own_sources(site, folder);
    for (name, location) in &mut job.files {
        if location.site.is_some() || !is_object(&location.path) {
            continue;
        }
        let found = sources.find(&location.path).map_err(Error::Invalid)?;
        if found.is_empty() {
            return Err(Error::Invalid(input::no_match(&location.path)));
        }
        let object = only(found, location)?;
        let own = folder.join(format!("object-{name}"));
        let path = own.join(object.path.file_name().unwrap_or("file".as_ref()));
        let copy = || {
            fs::create_dir(&own)?;
            let mut source = sources.open(&object, 0..object.bytes, OWN_DISKS)?;
            io::copy(&mut source, &mut io::BufWriter::with_capacity(1 << 20, File::create(&path)?))
        };
        copy().map_err(|error| Error::in_file(&object.path, error))?;
        *location = Location { site: None, path };
    }
    Ok(())
}
