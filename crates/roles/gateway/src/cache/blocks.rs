//! The blocks of MPI jobs' base layers in the site's cache.
//!
//! All that one user has read from one site shares a [`FileKey`], so a job lists it once. A client
//! can name any digest, and must not get another user's block by it.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use gridspan_daemon::get::put::Source;
use gridspan_gang::site_proxy::{Cache, CachedBlock};
use gridspan_model::{
    Digest, Site, User,
    base::{BLOCK_BYTES, block_range},
};
use gridspan_protocol::cache::{
    Dataset, DatasetId, Export, FileKey, Host, Key, Kind, NewEntry, Request,
};
use gridspan_site::{cache::Directory, gateway::SourceFault};
use tokio::{sync::OnceCell, time::timeout};

use super::{Context, InUse, PATIENCE, ask, ask_each, chunks, get, hosts, keep_later};

/// One gang's view of the cache.
pub struct BlockCache {
    context: Arc<Context>,
    user: User,
    origin: Site,
    file_key: FileKey,
    /// As it was when the ranks first read.
    listed: OnceCell<Mutex<Listed>>,
}

#[derive(Default)]
struct Listed {
    entries: BTreeMap<Key, (Host, Digest)>,
    directory: Directory,
    /// Each file is a dataset, which is not evicted while the job runs.
    in_use: HashMap<u64, InUse>,
}

impl BlockCache {
    pub fn new(context: Arc<Context>, user: User, origin: Site) -> Self {
        let hash = blake3::derive_key("gridspan base layer", format!("{origin}/{user}").as_bytes());
        Self {
            context,
            user,
            origin,
            file_key: FileKey(hash.as_chunks().0[0]),
            listed: OnceCell::new(),
        }
    }

    fn key(&self, path: &Path, block: u64) -> Key {
        let hash = blake3::keyed_hash(
            blake3::hash(&self.file_key.0).as_bytes(),
            path.as_os_str().as_encoded_bytes(),
        );
        Key { file: self.file_key, start: DatasetId::of(Digest(hash.into())).0, end: block }
    }

    /// A site does not cache its own files.
    async fn listed(&self) -> &Mutex<Listed> {
        let list = async || {
            let (context, mut listed) = (&*self.context, Listed::default());
            let is_remote = self.origin != context.fabric.peer().site;
            let list = |host| chunks::list(context, host, Some(vec![self.file_key]));
            let hosts = if is_remote { hosts(context) } else { Vec::new() };
            for (host, (room, entries)) in ask_each(hosts, PATIENCE, list).await {
                listed.directory.add_host(host, room, BTreeMap::new());
                listed
                    .entries
                    .extend(entries.into_iter().map(|(key, it)| (key, (host, it.digest))));
            }
            Mutex::new(listed)
        };
        self.listed.get_or_init(list).await
    }

    /// Also returns whether the job uses this file for the first time.
    fn use_file<'a>(
        &self,
        all: &'a mut HashMap<u64, InUse>,
        block: &CachedBlock,
    ) -> (&'a InUse, bool) {
        let (id, bytes) = (self.key(&block.path, 0).start, block.file_bytes);
        let is_first = !all.contains_key(&id);
        let start = || {
            self.context.cache.start_using(Dataset {
                id: DatasetId(id),
                kind: Kind::File,
                size: (bytes.div_ceil(BLOCK_BYTES), bytes),
                name: format!("{}:{}", self.origin, block.path.display()),
                user: self.user,
            })
        };
        (all.entry(id).or_insert_with(start), is_first)
    }

    async fn load(&self, host: Host, block: &CachedBlock) -> Result<Bytes, SourceFault> {
        let length = block_range(block.block, block.file_bytes).count() as u64;
        let bytes = get(&self.context, host, block.digest, length).await?.take(length).await?;
        self.context.metrics.cached_bytes.inc_by(length);
        Ok(bytes)
    }
}

impl Cache for BlockCache {
    fn digest<'a>(&'a self, path: &'a Path, block: u64) -> BoxFuture<'a, Option<Digest>> {
        let find = move |it: &Mutex<Listed>| {
            Some(it.lock().unwrap().entries.get(&self.key(path, block))?.1)
        };
        self.listed().map(find).boxed()
    }

    fn get<'a>(&'a self, block: &'a CachedBlock) -> BoxFuture<'a, Option<Bytes>> {
        async move {
            let (listed, key) = (self.listed().await, self.key(&block.path, block.block));
            let (host, first_use) = {
                let Listed { entries, in_use, .. } = &mut *listed.lock().unwrap();
                let &(host, _) = entries.get(&key).filter(|(_, digest)| *digest == block.digest)?;
                let (in_use, is_first) = self.use_file(in_use, block);
                (host, is_first.then(|| Dataset::clone(&in_use.dataset)))
            };
            if let Some(dataset) = first_use {
                let _ = ask::<()>(&self.context, host, Request::Use(dataset, Vec::new())).await;
            }
            let loaded = timeout(PATIENCE, self.load(host, block)).await;
            if loaded.is_err() {
                // A frozen host must not hold up block after block.
                listed.lock().unwrap().entries.retain(|_, (at, _)| *at != host);
            }
            loaded.ok()?.ok()
        }
        .boxed()
    }

    fn keep(&self, block: &CachedBlock, bytes: Bytes) {
        let Some(listed) = self.listed.get() else { return };
        let Listed { entries, directory, in_use } = &mut *listed.lock().unwrap();
        let (key, length) = (self.key(&block.path, block.block), bytes.len() as u64);
        // Where an older version lies, this one replaces it.
        let here = Host::Gateway(self.context.fabric.peer());
        let Some(host) = entries.get(&key).map(|it| it.0).or_else(|| directory.place(here, length))
        else {
            return;
        };
        let placement = self.use_file(in_use, block).0.placement(host, block.block);
        let export =
            block.export.clone().map(|folder| Arc::new(Export { site: self.origin, folder }));
        let put = NewEntry { key, bytes: length, stamp: None, export, placement };
        keep_later(&self.context, put, Source::Memory(bytes));
    }
}
