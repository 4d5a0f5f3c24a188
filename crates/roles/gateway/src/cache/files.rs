//! A job's broadcast files, kernel and software in the site's cache.
//!
//! A file is found by its length and its digest, whatever its name. The site that starts its
//! broadcast works out the digest as it reads the file.

use std::{collections::BTreeMap, io, sync::Arc};

use gridspan_blob::{Blob as StoredBlob, Medium};
use gridspan_daemon::get::put::Source;
use gridspan_io::transfer::INTRA_SITE_STALL;
use gridspan_model::{
    Digest, User,
    blocks::Blocks,
    job::{Blob, NamedFile, Origin},
};
use gridspan_protocol::cache::{
    Dataset, DatasetId, Host, Key, Kind, LEAST_BYTES, NewEntry, Request, Terms, Version,
};
use gridspan_site::cache::Directory;

use super::{Context, InUse, PATIENCE, ask, ask_each, check, chunks, get, hosts, sink};

/// One file of one job, and the cached files that it may turn out to equal.
pub struct FileCache {
    key: Key,
    bytes: u64,
    in_use: InUse,
    candidates: Vec<(Host, Key, Version)>,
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
        let ask = |host| ask::<Vec<(Key, Version)>>(context, host, Request::Files { bytes });
        let answers = ask_each(hosts(context), PATIENCE, ask).await.into_iter();
        let each =
            answers.flat_map(|(host, all)| all.into_iter().map(move |it| (host, it.0, it.1)));
        // Anybody can name a digest, which must not get them a file from somebody's export.
        let is_exported = matches!(file.origin, Origin::Exported(_));
        let candidates = each.filter(|&(_, other, _)| is_exported || other == key).collect();
        Some(Self { key, bytes, in_use, candidates })
    }

    /// Whether this very file was cached, and has not been touched since as far as its stamp shows.
    pub fn is_likely_there(&self) -> bool {
        self.candidates.iter().any(|&(_, key, _)| key == self.key)
    }

    pub fn has(&self, digest: Digest) -> bool {
        self.candidates.iter().any(|(_, _, version)| version.digest == digest)
    }

    /// Fills an empty copy. Nobody may read it unless this succeeds.
    pub async fn restore(
        &self,
        context: &Context,
        digest: Digest,
        copy: &StoredBlob,
    ) -> io::Result<()> {
        let found = self.candidates.iter().find(|(_, _, version)| version.digest == digest);
        let &(host, key, _) = found.ok_or(io::ErrorKind::NotFound)?;
        let loading = async {
            let answer = get(context, host, digest, self.bytes).await?;
            answer.within(INTRA_SITE_STALL).fill(copy, |_| {}).await??;
            context.metrics.cached_bytes.inc_by(self.bytes);
            Ok(())
        };
        let outcome = loading.await;
        // A claim keeps the entry from eviction for longer. A check removes it if it is damaged.
        let _ = match outcome {
            Ok(()) => {
                chunks::claim(context, host, &self.in_use.dataset, &[(key, 0)]).await.map(drop)
            }
            Err(_) => check(context, host, key).await.map(drop),
        };
        outcome
    }

    /// Caches a file that is whole. `terms` are those of its export, if it has one.
    pub async fn keep(
        &self,
        context: &Context,
        copy: Arc<StoredBlob>,
        terms: Option<Terms>,
    ) -> io::Result<()> {
        if terms.as_ref().is_some_and(|terms| !terms.may_keep) {
            return Ok(());
        }
        let mut directory = Directory::default();
        let room = |host| chunks::list(context, host, Some(Vec::new()));
        for (host, (room, _)) in ask_each(hosts(context), PATIENCE, room).await {
            directory.add_host(host, room, BTreeMap::new());
        }
        let host = directory.place(Host::Gateway(context.fabric.peer()), self.bytes);
        let placement = self.in_use.placement(host.ok_or(io::ErrorKind::StorageFull)?, 0);
        let export = terms.map(|terms| Arc::new(terms.export));
        let put = NewEntry { key: self.key, bytes: self.bytes, stamp: None, export, placement };
        sink::write(context, put, &Source::Stored(copy)).await
    }
}

/// An MPI job's uploaded file: from the cache, or else by `load`.
pub async fn load_upload(
    context: &Arc<Context>,
    (blob, name, user): (Blob, String, User),
    load: impl Future<Output = io::Result<Arc<StoredBlob>>>,
) -> io::Result<Arc<StoredBlob>> {
    let file = NamedFile::new(name, Origin::Uploaded(blob));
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
