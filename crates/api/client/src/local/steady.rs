//! Has a local job use one state of each of its files. A stamp shows that cheaply. Bytes decide where
//! a stamp may miss a write, or has moved only as far as a `chmod` moves it.

use std::{collections::HashSet, fs::File, path::Path, sync::Mutex};

use gridspan_model::{Digest, job::SiteFile};
use gridspan_protocol::recovery::CHANGED_UNSEEN;
use gridspan_storage::{exports::times_show_writes, input::FileSource};

use crate::Error;

/// What a local job's files held before anything was read of them.
#[derive(Default)]
pub struct Originals {
    /// Those whose stamps may miss a write.
    unwatched: Vec<(SiteFile, Digest)>,
    /// The slabs of arrays of which that is so.
    unwatched_slabs: Vec<SiteFile>,
    /// Those that kernels open for themselves.
    handed_out: Vec<(SiteFile, Digest)>,
    /// Later states of those, which have been found to have the same bytes.
    confirmed: Mutex<HashSet<SiteFile>>,
    /// Those that had another stamp as a chunk or a box was read of them.
    touched: Mutex<HashSet<SiteFile>>,
}

impl Originals {
    /// Says whether the file's stamp will show every write.
    pub fn add(
        &mut self,
        source: &FileSource,
        file: &SiteFile,
        is_handed_out: bool,
    ) -> Result<bool, Error> {
        let digest = source.hash_unless_watched(file).map_err(Error::Invalid)?;
        self.unwatched.extend(digest.map(|digest| (file.clone(), digest)));
        if is_handed_out {
            let digest = digest.map_or_else(|| source.hash(file), Ok).map_err(Error::Invalid)?;
            self.handed_out.push((file.clone(), digest));
        }
        Ok(digest.is_none())
    }

    /// Reading a slab checks its blocks' stamps. Where those may miss a write, it is read again at the end.
    pub fn add_array(&mut self, folder: &Path, slabs: &[SiteFile]) {
        if !File::open(folder).is_ok_and(|opened| times_show_writes(&opened)) {
            self.unwatched_slabs.extend_from_slice(slabs);
        }
    }

    /// The present stamps of the files that kernels open, unless their bytes have changed. An attempt counts
    /// only if they are the same before and after it.
    pub fn stamps(&self, source: &FileSource) -> Result<Vec<u64>, Error> {
        let stamp = |original @ (file, _): &(SiteFile, Digest)| {
            let now = source.describe(file.path.clone()).map_err(Error::Failed)?;
            let mut confirmed = self.confirmed.lock().expect("no holder panics");
            if now != *file && !confirmed.contains(&now) {
                require_bytes(source, original)?;
                confirmed.insert(now.clone());
            }
            Ok(now.stamp)
        };
        self.handed_out.iter().map(stamp).collect()
    }

    /// For a file that has just been read. Fails if its time or length has changed.
    pub fn note_read(&self, source: &FileSource, file: &SiteFile) -> Result<(), Error> {
        if source.open(file).is_err() {
            source.open_even_if_touched(file).map_err(Error::Failed)?;
            self.touched.lock().expect("no holder panics").insert(file.clone());
        }
        Ok(())
    }

    /// For the job's end. Returns the files whose stamps do not vouch for what was read of them.
    pub fn doubtful(&self, source: &FileSource) -> Result<HashSet<SiteFile>, Error> {
        self.stamps(source)?;
        self.unwatched.iter().try_for_each(|original| require_bytes(source, original))?;
        let touched = self.touched.lock().expect("no holder panics");
        let unwatched = self.unwatched.iter().map(|(file, _)| file).chain(&self.unwatched_slabs);
        Ok(touched.iter().chain(unwatched).cloned().collect())
    }
}

fn require_bytes(source: &FileSource, (file, digest): &(SiteFile, Digest)) -> Result<(), Error> {
    require_same(file, source.hash(file).map_err(Error::Failed)? == *digest)
}

pub fn require_same(file: &SiteFile, is_same: bool) -> Result<(), Error> {
    is_same
        .then_some(())
        .ok_or_else(|| Error::Failed(format!("{}: {CHANGED_UNSEEN}", file.path.display())))
}
