//! A job's broadcast files, kernel and software in the site's cache.
//!
//! A file is found by its length and its digest, whatever its name. The site that starts its
//! broadcast works out the digest as it reads the file.

use std::{io, sync::Arc};

use gridspan_blob::{Blob as StoredBlob, Medium};
use gridspan_model::{
    Digest, User,
    blocks::Blocks,
    job::{Blob, NamedFile, Origin},
};
use gridspan_protocol::cache::{
    Dataset, DatasetId, Host, Key, Kind, LEAST_BYTES, Listed, Put, Selection, Terms,
};

use super::{Context, InUse, check, claim, get, keep, list_all};
use crate::transfer::INTRA_SITE_STALL;

/// One file of one job, and the cached files that it may turn out to equal.
pub struct FileCache {
    key: Key,
    bytes: u64,
    in_use: InUse,
    candidates: Vec<(Host, Listed)>,
}

impl FileCache {
    /// `None` for a file that is not worth caching here.
    pub async fn open(context: &Context, file: &NamedFile, user: User) -> Option<Self> {
        let bytes = Some(file.origin.bytes()).filter(|&bytes| bytes >= LEAST_BYTES)?;
        let (key, name) = match &file.origin {
            Origin::Uploaded(blob) => (Key::of_blob(*blob), file.name.clone()),
            Origin::Exported(file) if file.site == context.fabric.peer().site => return None,
            Origin::Exported(file) => {
                (Key::of_file(file), format!("{}:{}", file.site, file.path.display()))
            }
        };
        let dataset =
            Dataset { id: DatasetId::of_file(key), kind: Kind::File, size: (1, bytes), name, user };
        let in_use = context.cache.start_using(dataset);
        let (_, mut candidates) = list_all(context, Selection::Length(bytes)).await;
        // Anybody can name a digest, which must not get them a file from somebody's export.
        let is_exported = matches!(file.origin, Origin::Exported(_));
        candidates.retain(|(_, entry)| is_exported || entry.key == key);
        Some(Self { key, bytes, in_use, candidates })
    }

    /// Whether this very file was cached, and has not been touched since as far as its stamp shows.
    pub fn is_likely_there(&self) -> bool {
        self.candidates.iter().any(|(_, entry)| entry.key == self.key)
    }

    pub fn has(&self, digest: Digest) -> bool {
        self.candidates.iter().any(|(_, entry)| entry.version.digest == digest)
    }

    /// Fills an empty copy. Nobody may read it unless this succeeds.
    pub async fn restore(
        &self,
        context: &Context,
        digest: Digest,
        copy: &StoredBlob,
    ) -> io::Result<()> {
        let found = self.candidates.iter().find(|(_, entry)| entry.version.digest == digest);
        let &(host, Listed { key, .. }) = found.ok_or(io::ErrorKind::NotFound)?;
        let loading = async {
            get(context, host, digest, self.bytes).await?.fill(copy, INTRA_SITE_STALL).await
        };
        let outcome = loading.await.inspect(|()| context.metrics.cached_bytes.inc_by(self.bytes));
        // A check removes the entry if it is damaged.
        let _ = match outcome {
            Ok(()) => claim(context, host, &self.in_use.dataset, vec![(key, 0)]).await.map(drop),
            Err(_) => check(context, host, key).await.map(drop),
        };
        Ok(outcome?)
    }

    /// Caches a file that is whole. `terms` are those of its export, if it has one.
    pub async fn keep(
        &self,
        context: &Context,
        copy: Arc<StoredBlob>,
        terms: Option<Terms>,
    ) -> io::Result<bool> {
        if terms.as_ref().is_some_and(|terms| !terms.may_keep) {
            return Ok(false);
        }
        let (mut directory, _) = list_all(context, Selection::Nothing).await;
        let host = directory.place(Host::Gateway(context.fabric.peer()), self.bytes);
        let placement = self.in_use.placement(host.ok_or(io::ErrorKind::StorageFull)?, 0);
        let export = terms.map(|terms| Arc::new(terms.export));
        let put = Put { key: self.key, bytes: self.bytes, stamp: None, export, placement };
        keep(context, put, copy).await
    }
}

/// An MPI job's uploaded file: from the cache, or else by `load`.
pub async fn load_upload(
    context: &Arc<Context>,
    (blob, name, user): (Blob, String, User),
    load: impl Future<Output = io::Result<Arc<StoredBlob>>>,
) -> io::Result<Arc<StoredBlob>> {
    let file = NamedFile { name, origin: Origin::Uploaded(blob) };
    let Some(cache) = FileCache::open(context, &file, user).await else { return load.await };
    let copy = context.store.create(Blocks::of(blob.bytes), Medium::SharedFile).await?;
    if cache.restore(context, blob.digest, &copy).await.is_ok() {
        return Ok(copy);
    }
    let copy = load.await?;
    let (context, kept) = (context.clone(), copy.clone());
    tokio::spawn(async move { cache.keep(&context, kept, None).await });
    Ok(copy)
}
