//! What a gateway provides to the site proxies that it runs.

use std::{io, ops::Range, path::Path, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use gridspan_blob::{Blob as StoredBlob, Store};
use gridspan_gang::{
    mux::Channel,
    site_proxy::{Cache, Services},
};
use gridspan_model::{JobId, Peer, Priority, Site, User, job::Blob};
use gridspan_protocol::gang::{GangId, GangStatus};
use gridspan_store::blob_store;
use gridspan_transport::Fabric;
use tokio::io::AsyncRead;

use super::{Context, cache, client_api, notification::Notification};

impl Services for Context {
    fn fabric(&self) -> &Fabric {
        &self.fabric
    }

    fn store(&self) -> &Store {
        &self.store
    }

    fn scratch(&self) -> &Path {
        &self.data
    }

    fn load(&self, blob: Blob, range: Range<u64>) -> Box<dyn AsyncRead + Send + Unpin> {
        Box::new(blob_store::load(&self.fabric, blob, range, Priority::Urgent))
    }

    fn is_a_keeper_away(&self) -> bool {
        let Some(known) = self.fabric.credentials().membership() else { return false };
        let network = self.fabric.network();
        let replicas = known.replicas();
        let stores = known.store_hosts().into_iter();
        let stores = stores.filter(|host| replicas.iter().any(|replica| replica.site == host.site));
        let joined = replicas.iter().copied().filter(|&replica| known.has_joined(replica));
        joined.chain(stores).any(|host| !network.reachable.contains(&host))
    }

    fn save<'a>(
        &'a self,
        blob: Blob,
        path: &'a Path,
        lease: Duration,
    ) -> BoxFuture<'a, io::Result<()>> {
        async move { blob_store::save_for(&self.fabric, &self.voters(), blob, path, lease).await }
            .boxed()
    }

    fn count_wide_area(&self, user: User, bytes: u64) {
        self.accounts.count_wide_area(user, bytes);
    }

    fn report(&self, gang: GangId, status: GangStatus) -> BoxFuture<'_, ()> {
        self.notifications.send(Notification::Gang(gang, status)).map(drop).boxed()
    }

    fn serve_client_api<'a>(
        &'a self,
        user: Peer,
        parent: JobId,
        channel: &'a mut Channel,
    ) -> BoxFuture<'a, io::Result<()>> {
        client_api::serve(self, user, Some(parent), channel).boxed()
    }

    fn load_through_cache<'a>(
        self: Arc<Self>,
        file: (Blob, String, User),
        load: BoxFuture<'a, io::Result<Arc<StoredBlob>>>,
    ) -> BoxFuture<'a, io::Result<Arc<StoredBlob>>> {
        async move { cache::load_upload(&self, file, load).await }.boxed()
    }

    fn block_cache(self: Arc<Self>, user: User, origin: Site) -> Box<dyn Cache> {
        Box::new(cache::BlockCache::new(self, user, origin))
    }

    fn gateway_of(&self, site: Site) -> Option<Peer> {
        super::peers::gateway_of(self, site)
    }
}
