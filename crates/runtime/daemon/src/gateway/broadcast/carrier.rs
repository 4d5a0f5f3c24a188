//! A gateway's part in a file that another gateway of its site fetches.
//!
//! It decides nothing. It brings in the blocks that the leader asks for on its rail, and keeps them,
//! so that other sites can have them without loading the leader. What it is asked for and lacks, it
//! gets from the leader, or from the export if the file lies at this site.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use gridspan_fetch::{Expectation, Fetcher, Holder, Provider};
use gridspan_model::{FileId, JobId, Peer, Priority, Time, blocks::Block};
use gridspan_protocol::{
    call::{Call, Carriage, Machine},
    get::Get,
};
use gridspan_scheduler::gateway::SourceFault;
use gridspan_transport::{Stream, wire};
use tokio::{
    io::{AsyncReadExt, WriteHalf},
    sync::OnceCell,
};

use super::{Context, SharedFile, create};
use crate::{
    calls,
    download::{Download, Providers, Stop},
    gateway::exports,
    get::Answer,
    reading::out_of_reach,
    transfer::{INTER_SITE_STALL, within},
};

type Key = (Peer, JobId, FileId);

/// The files that this gateway carries, by their leaders.
#[derive(Default)]
pub struct Carried(Mutex<HashMap<Key, Arc<OnceCell<SharedFile>>>>);

struct CarrierProviders<'a> {
    context: &'a Context,
    leader: Peer,
    copy: &'a SharedFile,
    /// Takes the checksum of each block that is read from the export, for the leader to compare.
    to_leader: &'a tokio::sync::Mutex<WriteHalf<Stream>>,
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
    let download = Download::new(job, file, create(context, carriage.blocks).await?);
    download.assume_whole(Holder::Leader);
    download.assume_whole(Holder::Source);
    let copy = SharedFile { download: download.clone(), carriage: Arc::new(carriage) };
    let (context, carried) = (context.clone(), copy.clone());
    tokio::spawn(async move {
        let (mut from_leader, to_leader) = tokio::io::split(stream);
        let to_leader = &to_leader.into();
        let providers = CarrierProviders { context: &context, leader, copy: &carried, to_leader };
        tokio::select! {
            Stop::Disk(error) = download.run(&providers) => {
                tracing::warn!(%job, %error, "cannot carry a file for the leader");
            }
            _ = from_leader.read_u8() => {}
            () = context.deposed(leader) => {}
        }
        context.carried.0.lock().unwrap().remove(&key);
        download.closed.cancel();
    });
    Ok(copy)
}

/// Fetches the blocks of a request from another site.
pub async fn bring(context: &Context, copy: &SharedFile, get: &Get, from: Peer) -> io::Result<()> {
    let SharedFile { download, carriage } = copy;
    for block in carriage.blocks.covering(&get.range).ok_or(io::ErrorKind::InvalidInput)? {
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
        // The leader's interface is the site's busiest, so it only stands in for the export.
        let is_last_resort = self.copy.carriage.source.is_some();
        let leader = (Holder::Leader.into(), Expectation { is_last_resort, ..Expectation::SOURCE });
        let source = is_last_resort.then(|| (Holder::Source.into(), Expectation::SOURCE));
        source.into_iter().chain([leader]).collect()
    }

    async fn get(&self, provider: Provider, block: Block) -> Result<Bytes, SourceFault> {
        let Self { context, leader, copy, to_leader } = *self;
        let get = copy.download.request(block, None);
        match copy.carriage.source.as_ref().filter(|_| provider.holder == Holder::Source) {
            // The leader may have read the whole file before it changed, so no fault here is fatal.
            Some(source) => {
                match exports::read(context, &source.with_range(get.range.clone())).await {
                    Ok((bytes, _)) => {
                        let read = (get.range, crc32fast::hash(&bytes));
                        let told = wire::write(&mut *to_leader.lock().await, &read).await;
                        told.map(|()| bytes).map_err(|error| out_of_reach(&source.file, error))
                    }
                    Err(SourceFault::Fatal(why) | SourceFault::OutOfReach(why)) => {
                        Err(SourceFault::OutOfReach(why))
                    }
                }
            }
            None => {
                context.connections.get_all(Machine::Gateway(leader), Priority::Urgent, get).await
            }
        }
    }
}
