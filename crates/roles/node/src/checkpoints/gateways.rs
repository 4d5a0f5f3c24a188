//! A node's requests to its site's gateways about one chunk's checkpoints.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Seek, Write},
    time::Duration,
};

use gridspan_daemon::get::put::Source;
use gridspan_io::{
    tasks::{blocking, in_place},
    transfer::{INTRA_SITE_STALL, within},
};
use gridspan_model::{Digest, Needs, Peer, Priority, Route, job::Blob};
use gridspan_protocol::{
    call::{Call, Machine},
    checkpoint::{Checkpoint, Held, Name, Request},
    get::{BlobName, Get},
    put::Put,
};
use gridspan_transport::{Stream, heartbeat};

use crate::{Context, job::NodeJob};

/// A checkpoint is fetched for as long as it would take to compute again, but at least for so long.
const LEAST_FETCH_TIME: Duration = Duration::from_secs(30);

/// Those with which the node has a session. Each chunk begins with another, which spreads the bytes.
fn in_order(context: &Context, name: Name) -> Vec<Peer> {
    let mut gateways = Vec::from_iter(context.gateways.lock().unwrap().iter().copied());
    let first = name.chunk as usize % gateways.len().max(1);
    gateways.rotate_left(first);
    gateways
}

async fn call_any(context: &Context, name: Name, request: Request) -> io::Result<Stream> {
    let gateway = *in_order(context, name).first().ok_or(io::ErrorKind::NotConnected)?;
    context.call_gateway(gateway, &Call::Checkpoint(request)).await
}

/// The one that has got furthest comes first.
pub async fn find(context: &Context, name: Name, needs: &Needs) -> io::Result<Vec<Held>> {
    let mut stream =
        call_any(context, name, Request::Find { name, sites: needs.sites.clone() }).await?;
    let mut found: Vec<Held> = heartbeat::listen_in_bulk(&mut stream).await?;
    found.retain(|held| held.checkpoint.name == name);
    found.sort_by_key(|held| std::cmp::Reverse(held.checkpoint.worked));
    Ok(found)
}

/// Its archive, checked against its digest.
pub async fn fetch(context: &Context, job: &NodeJob, held: Held) -> io::Result<File> {
    let Checkpoint { name, archive, worked } = held.checkpoint;
    let route = if job.work.needs.may_relay { Route::Any } else { Route::Unrelayed };
    let get = Get::new(BlobName::Checkpoint(held.into(), route), 0..archive.bytes);
    let gateways = in_order(context, name);
    let gateway = gateways.iter().find(|&&gateway| gateway == held.holder).or(gateways.first());
    let gateway = Machine::Gateway(*gateway.ok_or(io::ErrorKind::NotConnected)?);
    let fetching = async {
        let mut answer = context.connections.get(gateway, Priority::Normal, get).await?;
        let mut file = tempfile::tempfile_in(job.folder.path())?;
        while let Some(bytes) = answer.next().await? {
            in_place(|| file.write_all(&bytes))?;
        }
        Ok(file)
    };
    let (file, found) = describe(within(worked.max(LEAST_FETCH_TIME), fetching).await?).await?;
    (found == archive).then_some(file).ok_or_else(|| io::Error::other("it is damaged"))
}

pub async fn describe(mut archive: File) -> io::Result<(File, Blob)> {
    blocking(move || {
        let mut hasher = blake3::Hasher::new();
        archive.rewind()?;
        hasher.update_reader(&archive)?;
        Ok((archive, Blob { digest: Digest(hasher.finalize().into()), bytes: hasher.count() }))
    })
    .await
}

/// Returns the gateway that has taken it, or why the last has not.
pub async fn keep(
    context: &Context,
    checkpoint: Checkpoint,
    needs: &Needs,
    archive: &File,
) -> Result<Peer, String> {
    let put = Put::Checkpoint { checkpoint, sites: needs.sites.clone() };
    let source = Source::File(archive.try_clone().map_err(|error| error.to_string())?, put.bytes());
    let mut why = "no gateway is in reach".to_owned();
    for gateway in in_order(context, checkpoint.name) {
        let machine = Machine::Gateway(gateway);
        match context.connections.put(machine, &put, &source, INTRA_SITE_STALL).await {
            Ok(Ok(())) => return Ok(gateway),
            Ok(Err(refusal)) => why = io::Error::from(refusal).to_string(),
            Err(error) => why = format!("{gateway}: {error}"),
        }
    }
    Err(why)
}

pub async fn remove(context: &Context, name: Name, holders: BTreeSet<Peer>) -> io::Result<()> {
    heartbeat::listen(&mut call_any(context, name, Request::Remove { name, holders }).await?).await
}
