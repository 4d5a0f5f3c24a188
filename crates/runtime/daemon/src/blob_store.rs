//! Saves blobs on the replicas, and loads them back.

use std::{
    collections::BTreeSet, fs::File, io, ops::Range, os::unix::fs::FileExt, path::Path, sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::TryFutureExt;
use gridspan_blob::Store;
use gridspan_model::{Peer, Priority, Rate, job::Blob};
use gridspan_protocol::{
    call::Call,
    get::{BlobName, Get},
};
use gridspan_transport::{Fabric, wire};
use tokio::io::{AsyncRead, AsyncWriteExt};

use crate::{
    calls,
    get::{self, FIRST_PATIENCE},
    retry::hedge,
    transfer::{INTER_SITE_STALL, steps, within},
};

/// A save that is slower than this, in megabits a second, brings in one more replica.
const EXPECTED_MBIT: f64 = 100.0;

/// Saves a file. The rest is as for [`save`].
pub async fn save_file(
    (fabric, store): (&Fabric, &Store),
    blob: Blob,
    path: &Path,
    lease: Duration,
) -> io::Result<()> {
    let path = path.to_owned();
    let file = Arc::new(store.io(|| File::open(path)).await?);
    let read = |range: Range<u64>| {
        let (file, mut bytes) = (file.clone(), vec![0; (range.end - range.start) as usize]);
        store.io(move || file.read_exact_at(&mut bytes, range.start).map(|()| bytes.into()))
    };
    save(fabric, blob, lease, read).await
}

/// Returns once the blob is synced on a majority of the replicas, at two sites or more. A replica
/// that has it already is sent nothing. They keep it for `lease`, and for as long as the catalog
/// names it; the others then copy it for themselves. `read` gives each of its [`steps`].
pub async fn save<F: Future<Output = io::Result<Bytes>>>(
    fabric: &Fabric,
    blob: Blob,
    lease: Duration,
    read: impl Fn(Range<u64>) -> F,
) -> io::Result<()> {
    let replicas = &Vec::from_iter(fabric.config().replicas());
    let patience = FIRST_PATIENCE + Rate::from_mbit(EXPECTED_MBIT).time_for(blob.bytes);
    let offer = |peer| {
        let named = move |error| io::Error::other(format!("{peer}: {error}"));
        offer(fabric, peer, blob, lease, &read).map_err(named)
    };
    let saving =
        hedge(nearest_first(fabric, replicas), patience, |some| is_enough(some, replicas), offer);
    let too_few = |error| io::Error::other(format!("too few replicas took the file: {error}"));
    saving.await.map(drop).map_err(too_few)
}

fn is_enough(holders: &[Peer], replicas: &[Peer]) -> bool {
    let sites = |peers: &[Peer]| peers.iter().map(|peer| peer.site).collect::<BTreeSet<_>>().len();
    holders.len() > replicas.len() / 2 && sites(holders) >= sites(replicas).min(2)
}

async fn offer<F: Future<Output = io::Result<Bytes>>>(
    fabric: &Fabric,
    to: Peer,
    blob: Blob,
    lease: Duration,
    read: impl Fn(Range<u64>) -> F,
) -> io::Result<()> {
    let mut stream =
        calls::call_member(fabric, to, Priority::Urgent, &Call::Save { blob, lease }).await?;
    if within(INTER_SITE_STALL, wire::read(&mut stream)).await? {
        return Ok(());
    }
    for step in steps(0..blob.bytes) {
        within(INTER_SITE_STALL, stream.write_all(&read(step).await?)).await?;
    }
    within(INTER_SITE_STALL, stream.flush()).await?;
    let kept: bool = within(INTER_SITE_STALL, wire::read(&mut stream)).await?;
    kept.then_some(()).ok_or_else(|| io::Error::other("it could not keep the bytes"))
}

/// The blob's bytes from `offset` on, from the nearest sound copy. If that fails, another takes
/// over where it stopped. A replica checks each block before it sends it.
pub fn load(
    fabric: &Fabric,
    replicas: &[Peer],
    blob: Blob,
    offset: u64,
    priority: Priority,
) -> impl AsyncRead + Send + Unpin + use<> {
    load_range(fabric, replicas, blob, offset..blob.bytes, priority)
}

/// As [`load`], for a part of the blob.
pub fn load_range(
    fabric: &Fabric,
    replicas: &[Peer],
    blob: Blob,
    left: Range<u64>,
    priority: Priority,
) -> impl AsyncRead + Send + Unpin + use<> {
    let (holders, fabric) = (nearest_first(fabric, replicas), fabric.clone());
    get::from_any(Get::new(BlobName::Saved(blob), left), holders, move |holder: Peer, bytes| {
        let route = calls::route_for(&fabric, holder.site, fabric.peer().site, bytes);
        fabric.open(holder, priority, route)
    })
}

/// Those that are sick or out of reach come last.
pub fn nearest_first(fabric: &Fabric, replicas: &[Peer]) -> Vec<Peer> {
    let network = fabric.network();
    let round_trips = network.round_trips(fabric.peer().site);
    let mut replicas = replicas.to_vec();
    replicas.sort_by_key(|peer| {
        let round_trip = round_trips.get(&peer.site).copied().unwrap_or(Duration::MAX);
        (!network.reachable.contains(peer), network.sick.is_sick(*peer), round_trip)
    });
    replicas
}
