//! What users ask about MPI jobs: their ranks' terminals, and the files that they leave.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use futures::StreamExt;
use gridspan_io::transfer::STEP_BYTES;
use gridspan_model::{
    Needs, Peer, Priority, Route,
    job::Blob,
    mpi::{BlindHosts, Folder, Printer, Transcript},
};
use gridspan_protocol::{
    call::{Call, Machine},
    client_api::{ApiError, HostQuery, Marks},
    request::{Request, Response},
};
use gridspan_store::blob_store;
use gridspan_transport::{heartbeat, wire};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};

use super::{Context, no_result, relay};
use crate::peers::ask_host;

/// The starts of so many files are read ahead, to hide the round trips when they are small.
const FILES_AHEAD: usize = 32;

/// Each question holds a connection.
const HOSTS_AT_ONCE: usize = 64;

/// Also returns the slots of the hosts that do see the marks. One that does not answer is blind.
pub async fn blind_hosts(
    context: &Context,
    marks: &Marks,
    needs: &Needs,
) -> Result<(BlindHosts, u32), ApiError> {
    let nodes = context.hosts.nodes();
    let hosts = BTreeMap::from_iter(nodes.iter().map(|hello| (hello.host, hello.address)));
    let if_blind = |(host, address)| async move {
        let asking = ask_host(context, Machine::Node(address), HostQuery::Sees(marks.clone()));
        let sees = tokio::time::timeout(heartbeat::SILENCE, asking).await;
        (sees != Ok(Ok(true))).then_some(host)
    };
    let blind = futures::stream::iter(hosts).map(if_blind).buffer_unordered(HOSTS_AT_ONCE);
    let hosts: BTreeSet<_> = blind.collect::<Vec<_>>().await.into_iter().flatten().collect();
    let slots_of = |is_blind| {
        let nodes = nodes.iter().filter(|hello| hosts.contains(&hello.host) == is_blind);
        nodes.map(|hello| hello.resources.slots(needs)).fold(0, u32::saturating_add)
    };
    let (slots, seeing) = (slots_of(true), slots_of(false));
    Ok((BlindHosts { hosts, slots }, seeing))
}

pub async fn console(
    context: &Context,
    gateway: Peer,
    call: Call,
    client: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<()> {
    let mut site_proxy = context.fabric.open_lasting(gateway, Priority::Interactive, Route::Any)?;
    wire::write(&mut site_proxy, &call).await?;
    let step = STEP_BYTES as usize;
    tokio::io::copy_bidirectional_with_sizes(client, &mut site_proxy, step, step).await.map(drop)
}

pub async fn outputs(
    context: &Context,
    user: Peer,
    job: String,
    skip: usize,
    client: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let folder = heartbeat::during(client, list(context, user, job)).await?;
    wire::write(client, &Some(&folder)).await?;
    let blobs: Vec<Blob> =
        folder.iter().flat_map(|it| it.values()).skip(skip).map(|it| it.blob).collect();
    send_blobs(context, blobs, client).await
}

pub async fn changes(
    context: &Context,
    user: Peer,
    job: String,
    packs: Option<Vec<Blob>>,
    client: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let asking = relay::ask(context, user, Request::Changes(job.clone()));
    let saved = match heartbeat::during(client, asking).await? {
        Response::Changes(saved) if packs.iter().flatten().all(|it| saved.packs.contains(it)) => {
            Ok(saved)
        }
        other => Err(no_result(other, &job)),
    };
    wire::write(client, &Some(&saved)).await?;
    let blobs = saved.map(|saved| packs.unwrap_or_else(|| saved.list().into_iter().collect()));
    send_blobs(context, blobs.unwrap_or_default(), client).await
}

pub async fn printed(
    context: &Context,
    user: Peer,
    job: String,
    seen: BTreeMap<Printer, u64>,
    client: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let asking = relay::ask(context, user, Request::Printed(job.clone()));
    let mut unseen = match heartbeat::during(client, asking).await? {
        Response::Printed(transcript) => Ok(Transcript::clone(&transcript)),
        other => Err(no_result(other, &job)),
    };
    for (printer, segments) in unseen.iter_mut().flatten() {
        segments.retain(|segment| segment.end() > seen.get(printer).copied().unwrap_or(0));
    }
    wire::write(client, &Some(&unseen)).await?;
    let segments = unseen.iter().flat_map(Transcript::values).flatten();
    let blobs = segments.map(|segment| segment.blob).collect();
    send_blobs(context, blobs, client).await
}

async fn send_blobs(
    context: &Context,
    blobs: Vec<Blob>,
    client: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let open = |blob: Blob| {
        let bytes = blob_store::load(&context.fabric, blob, 0..blob.bytes, Priority::Urgent);
        let mut bytes = BufReader::with_capacity(STEP_BYTES as usize, bytes);
        async { bytes.fill_buf().await.map(drop).map(|()| bytes) }
    };
    let mut files = futures::stream::iter(blobs).map(open).buffered(FILES_AHEAD);
    while let Some(bytes) = files.next().await {
        tokio::io::copy_buf(&mut bytes?, client).await?;
    }
    Ok(())
}

async fn list(context: &Context, user: Peer, job: String) -> Result<Arc<Folder>, ApiError> {
    match relay::ask(context, user, Request::Outputs(job.clone())).await {
        Response::Outputs(folder) => Ok(folder),
        other => Err(no_result(other, &job)),
    }
}
