//! Software that this host has unpacked is neither fetched nor read again for the next job.

use std::{
    collections::HashMap,
    io,
    path::Path,
    sync::{Arc, Mutex, Weak},
    time::{Duration, Instant},
};

use gridspan_model::Digest;
use gridspan_software::{Store, Unpacked};

/// The software whose seals this node has open. An open seal is checked without reading a file.
#[derive(Default)]
pub struct OpenSoftware {
    by_archive: Mutex<HashMap<Digest, Weak<Unpacked>>>,
    /// Stays open between jobs. Warm kernels keep their own open.
    latest: Mutex<Option<(Arc<Unpacked>, Instant)>>,
}

impl OpenSoftware {
    /// It blocks.
    pub fn find(&self, store: &Store, archive: Digest) -> Option<Arc<Unpacked>> {
        let open = self.by_archive.lock().unwrap().get(&archive).and_then(Weak::upgrade);
        let intact = open.filter(|software| software.is_intact());
        Some(self.remember(archive, intact.or_else(|| store.find(archive).map(Arc::new))?))
    }

    /// It blocks.
    pub fn install(
        &self,
        store: &Store,
        archive: Digest,
        path: &Path,
    ) -> io::Result<Arc<Unpacked>> {
        match self.find(store, archive) {
            Some(software) => Ok(software),
            None => Ok(self.remember(archive, Arc::new(store.install(path)?))),
        }
    }

    fn remember(&self, archive: Digest, software: Arc<Unpacked>) -> Arc<Unpacked> {
        let earlier = self.latest.lock().unwrap().replace((software.clone(), Instant::now()));
        drop(earlier);
        let mut by_archive = self.by_archive.lock().unwrap();
        by_archive.retain(|_, open| open.strong_count() > 0);
        by_archive.insert(archive, Arc::downgrade(&software));
        software
    }

    /// The latest, if no job has asked for it in this time. Dropping it blocks.
    pub fn take_unused(&self, time: Duration) -> Option<Arc<Unpacked>> {
        Some(self.latest.lock().unwrap().take_if(|(_, asked_at)| asked_at.elapsed() > time)?.0)
    }
}
