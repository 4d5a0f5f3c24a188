//! All that a site proxy needs of the process in which it runs.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use gridspan_blob::{Blob as StoredBlob, Store};
use gridspan_model::{Digest, JobId, NodeId, Peer, Site, User, folder::RawPath, job::Blob};
use gridspan_protocol::gang::{GangId, GangStatus};
use gridspan_transport::{Fabric, Stream};
use tokio::io::AsyncRead;

use crate::mux::Channel;

/// The services that a gateway provides to its site proxies.
pub trait Services: Send + Sync {
    /// The connection to the other sites.
    fn fabric(&self) -> &Fabric;

    /// Connects to one of the site's nodes.
    fn dial_node(&self, node: NodeId) -> BoxFuture<'_, io::Result<Stream>>;

    /// Where blocks wait for the ranks.
    fn store(&self) -> &Store;

    /// A folder for files that need not outlive the process.
    fn scratch(&self) -> &Path;

    /// A range of a blob, from the replicas.
    fn load(&self, blob: Blob, range: Range<u64>) -> Box<dyn AsyncRead + Send + Unpin>;

    /// Whether a replica or a store host is out of reach, and has not been dismissed.
    fn is_a_keeper_away(&self) -> bool;

    /// Puts a file on a majority of replicas, which keep it for `lease` unless the log names it.
    fn save<'a>(
        &'a self,
        blob: Blob,
        path: &'a Path,
        lease: Duration,
    ) -> BoxFuture<'a, io::Result<()>>;

    /// Books bytes that have come from another site for the user's ranks.
    fn count_wide_area(&self, user: User, bytes: u64);

    /// Passes the site's status on to the gang scheduler.
    fn report(&self, gang: GangId, status: GangStatus) -> BoxFuture<'_, ()>;

    /// Answers one request that a rank of the job `parent` makes in `user`'s name.
    fn serve_client_api<'a>(
        &'a self,
        user: Peer,
        parent: JobId,
        channel: &'a mut Channel,
    ) -> BoxFuture<'a, io::Result<()>>;

    /// A file from the site's cache, or else by `load`. `file` gives the contents, the name
    /// and the owner.
    fn load_through_cache<'a>(
        self: Arc<Self>,
        file: (Blob, String, User),
        load: BoxFuture<'a, io::Result<Arc<StoredBlob>>>,
    ) -> BoxFuture<'a, io::Result<Arc<StoredBlob>>>;

    /// The blocks that the site's cache has of this user's files at the site `origin`.
    fn block_cache(self: Arc<Self>, user: User, origin: Site) -> Box<dyn Cache>;

    /// The site's leader if it is in reach, or else any of its gateways that is.
    fn gateway_of(&self, site: Site) -> Option<Peer>;
}

/// The site's cache, for the blocks of a job's base layer.
pub trait Cache: Send + Sync {
    /// The digest of what was last kept as this block.
    fn digest<'a>(&'a self, path: &'a Path, block: u64) -> BoxFuture<'a, Option<Digest>>;

    /// The caller checks the bytes.
    fn get<'a>(&'a self, block: &'a CachedBlock) -> BoxFuture<'a, Option<Bytes>>;

    /// Does not wait for the disk, and may drop the block.
    fn keep(&self, block: &CachedBlock, bytes: Bytes);
}

/// One block of a file of the base layer.
pub struct CachedBlock {
    pub path: RawPath,
    pub file_bytes: u64,
    pub block: u64,
    pub digest: Digest,
    /// The export that it lies in, whose withdrawal clears it.
    pub export: Option<PathBuf>,
}
