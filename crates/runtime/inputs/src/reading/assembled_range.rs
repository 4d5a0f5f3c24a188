//! A range of an object or of a slab, on its export's terms. Everything here blocks.

use std::{
    io::{self, ErrorKind, Read as _, Seek, SeekFrom},
    path::{Path, PathBuf},
    sync::Mutex,
};

use gridspan_daemon::get::Refusal;
use gridspan_model::{
    Site,
    job::{SiteFile, Slab, ZARR_METADATA, is_object},
};
use gridspan_protocol::{
    cache::{Export, Terms},
    call::Read,
};
use gridspan_site::gateway::SourceFault;
use gridspan_sources::{DiskStore, Source, Store, is_lasting};
use gridspan_storage::exports;

use super::{
    exported_file::{open_file, terms},
    fatal, out_of_reach,
};
use crate::{
    assembled::{buckets, sources},
    buckets::{NO_SUCH_BUCKET, as_folder},
};

/// A reader of bytes that lie in no single file of this host.
pub struct AssembledRange {
    request: Read,
    disk: Box<dyn Store + Send + Sync>,
    /// It is opened by the first read, since a site that has the range cached may need none.
    source: Mutex<Option<Box<dyn Source>>>,
}

impl AssembledRange {
    /// Also returns the headers that come before the range.
    pub fn open(
        exports: Vec<PathBuf>,
        hidden: Vec<PathBuf>,
        here: Site,
        request: &Read,
    ) -> Result<(Self, Vec<u8>, Terms), Refusal> {
        let named = &request.file;
        let array_on_disk =
            Slab::at(&named.path).map(|slab| slab.array).filter(|array| !is_object(array));
        let own_terms = match &array_on_disk {
            Some(array) => {
                let open = |name| open_file(&exports, &hidden, &array.join(name), named);
                let mut opened = ZARR_METADATA.into_iter().map(open);
                let metadata = opened.find(|opened| !matches!(opened, Err(Refusal::Missing)));
                // Its blocks' own stamps may miss a write.
                let of_array = terms(&exports, here, &metadata.ok_or(Refusal::Missing)??, request)?;
                Terms { is_immutable: false, ..of_array }
            }
            None => bucket_terms(here, request)?,
        };
        let may_keep = own_terms.may_keep;
        let reader = request.clone();
        // A block may be a link to a place with other rules.
        let disk = DiskStore(move |path: &Path| {
            let file = exports::open_input(&exports, &hidden, path)?;
            let why = "one of its blocks lies under stricter rules";
            match terms(&exports, here, &file, &reader) {
                Ok(terms) if terms.may_keep || !may_keep => Ok(file),
                Err(SourceFault::OutOfReach(why)) => Err(io::Error::other(why)),
                _ => Err(io::Error::new(ErrorKind::PermissionDenied, why)),
            }
        });
        let opened =
            Self { request: request.clone(), disk: Box::new(disk), source: Mutex::default() };
        // Another host may have the copy that was listed, and is looked for only if this one refuses now.
        if array_on_disk.is_some() || request.range.is_empty() {
            opened.require_unchanged()?;
        }
        if request.header_bytes == 0 || Slab::at(&named.path).is_some() {
            return Ok((opened, Vec::new(), own_terms));
        }
        let chunk = sources().open_chunk(&request.chunk, &*opened.disk);
        let (headers, source) = chunk.map_err(|error| fault_of(named, error))?;
        Ok((Self { source: Mutex::new(Some(source)), ..opened }, headers, own_terms))
    }

    pub fn require_unchanged(&self) -> Result<(), SourceFault> {
        let named = &self.request.file;
        sources().require_unchanged(named, &*self.disk).map_err(|error| fault_of(named, error))
    }

    pub fn read_at(&self, bytes: &mut [u8], start: u64) -> Result<(), SourceFault> {
        let Read { chunk, .. } = &self.request;
        let mut read = || {
            let mut source = self.source.lock().unwrap();
            let source = match &mut *source {
                Some(source) => source,
                empty => {
                    empty.insert(sources().open(&chunk.file, chunk.range.clone(), &*self.disk)?)
                }
            };
            source.seek(SeekFrom::Start(start))?;
            source.read_exact(bytes)
        };
        read().map_err(|error| fault_of(&chunk.file, error))
    }
}

/// An entity tag changes with the bytes, so a bucket is as good as an immutable export.
fn bucket_terms(here: Site, request: &Read) -> Result<Terms, Refusal> {
    let named = &request.file;
    let bucket =
        buckets().config_for(&named.path).ok_or_else(|| match buckets().are_read_here() {
            true => fatal(named, NO_SUCH_BUCKET).into(),
            false => Refusal::Missing,
        })?;
    if let Some(why) = bucket.rules.refusal(&request.access, here) {
        return Err(fatal(named, why).into());
    }
    let export = Export { site: here, folder: as_folder(bucket).path };
    Ok(Terms { export, may_keep: bucket.rules.keep, is_immutable: true })
}

fn fault_of(named: &SiteFile, error: io::Error) -> SourceFault {
    if is_lasting(&error) { fatal(named, error) } else { out_of_reach(named, error) }
}
