//! A gateway's part in a file that another gateway of its site fetches.
//!
//! It decides nothing. It brings in the blocks that the leader asks for on its rail, and keeps them,
//! so that other sites can have them without loading the leader. What it is asked for and lacks, it
//! gets from the leader. At a cropped file's origin it cuts tiles instead, as the leader does.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use gridspan_daemon::{calls, get::Answer};
use gridspan_fetch::{Expectation, Fetcher, Holder, Provider};
use gridspan_io::transfer::{INTER_SITE_STALL, within};
use gridspan_model::{FileId, JobId, Peer, Priority, Time, blocks::Block};
use gridspan_protocol::call::{Call, Carriage, Machine};
use gridspan_site::gateway::SourceFault;
use gridspan_store::download::{Download, Providers, Stop};
use gridspan_transport::wire;
use tokio::{io::AsyncReadExt, sync::OnceCell};

use super::{Array, Context, SharedFile, create, providers::source_of, room};

type Key = (Peer, JobId, FileId);

/// The files that this gateway carries, by their leaders.
#[derive(Default)]
pub struct Carried(Mutex<HashMap<Key, Arc<OnceCell<SharedFile>>>>);

struct CarrierProviders<'a> {
    context: &'a Context,
    leader: Peer,
    copy: &'a SharedFile,
}

/// This gateway's copy, which the first request begins.
pub async fn find(
    context: &Arc<Context>,
    leader: Peer,
    job: JobId,
    file: FileId,
) -> io::Result<SharedFile> {
    let key = (leader, job, file);
    let cell = context.carried.0.lock().unwrap().entry(key).or_default().clone();
    let found = cell.get_or_try_init(|| begin(context, key)).await.cloned();
    found.inspect_err(|_| drop(context.carried.0.lock().unwrap().remove(&key)))
}

/// The copy lasts until the leader closes the stream or is deposed, or the disk fails.
async fn begin(context: &Arc<Context>, key: Key) -> io::Result<SharedFile> {
    let (leader, job, file) = key;
    let call = Call::Carry { job, file };
    let mut stream =
        calls::call_member(&context.fabric, leader, Priority::Interactive, &call).await?;
    let carriage: Carriage = within(INTER_SITE_STALL, wire::read(&mut stream)).await?;
    // It will hold only the blocks of its own rail, and those that it is asked for.
    let blob = create(context, context.store.disk.allot(0), carriage.blocks).await?;
    let download = Download::new(job, file, blob);
    download.assume_whole(Holder::Leader);
    let mut array = None;
    if let Some(source) = carriage.array.clone() {
        let blocks = Array::blocks(&source.tiling);
        let blob = create(context, context.store.disk.allot(0), blocks).await?;
        array = Some(Array::new(context, key, source, blob));
    }
    let copy = SharedFile { download, carriage: Arc::new(carriage), source: None, array };
    let (context, carried) = (context.clone(), copy.clone());
    tokio::spawn(async move {
        let providers = CarrierProviders { context: &context, leader, copy: &carried };
        let reading_array = async {
            match &carried.array {
                Some(array) => tokio::select! {
                    () = keep_fetching(&carried, &array.download, &**array) => {}
                    () = array.read_own_bands() => {}
                },
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            () = keep_fetching(&carried, &carried.download, &providers) => {}
            () = reading_array => {}
            _ = stream.read_u8() => {}
            () = context.deposed(leader) => {}
        }
        context.carried.0.lock().unwrap().remove(&key);
        carried.download.closed.cancel();
    });
    Ok(copy)
}

/// Ends if the file has changed, which the leader knows, or if the disk fails.
async fn keep_fetching(copy: &SharedFile, download: &Download, providers: &impl Providers) {
    while let Stop::Disk(error) = download.run(providers).await {
        let is_full = error.kind() == io::ErrorKind::StorageFull;
        if !(is_full && room::evict_older_half(&copy.download.blob).await) {
            return tracing::warn!(job = %download.job, %error, "cannot carry a file for the leader");
        }
    }
}

/// Fetches the blocks of a request from another site.
pub async fn bring(
    context: &Context,
    copy: &SharedFile,
    wanted: &[Block],
    from: Peer,
) -> io::Result<()> {
    let SharedFile { download, carriage, .. } = copy;
    for &block in wanted {
        if !download.blob.has(block) {
            let get = download.request(block, None);
            let length = get.range.end - get.range.start;
            let stream = context.fabric.open(from, Priority::Urgent, carriage.route);
            download.keep(None, block, Answer::ask(stream, get).await?.take(length).await?).await?;
        }
    }
    Ok(())
}

impl Providers for CarrierProviders<'_> {
    fn list(&self, _: Time, _: &Fetcher) -> BTreeMap<Provider, Expectation> {
        let expected = match self.copy.array {
            Some(_) => source_of(self.copy.carriage.blocks),
            None => Expectation::SOURCE,
        };
        [(Holder::Leader.into(), expected)].into()
    }

    async fn get(&self, _: Provider, block: Block) -> Result<Bytes, SourceFault> {
        if let Some(array) = &self.copy.array {
            return Ok(array.tile(&self.copy.download, block).await);
        }
        let get = self.copy.download.request(block, None);
        self.context.connections.get_all(Machine::Gateway(self.leader), Priority::Urgent, get).await
    }
}
