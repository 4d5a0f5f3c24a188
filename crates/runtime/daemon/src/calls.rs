//! Making and answering the [`Call`] with which every stream begins.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use futures::TryFutureExt;
use gridspan_io::transfer::{INTER_SITE_STALL, INTRA_SITE_STALL, UNTIL_LOST, within};
use gridspan_model::{Peer, Priority, Role, Route};
use gridspan_protocol::call::Call;
use gridspan_transport::{Fabric, Stream, heartbeat, wire};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{io::AsyncWriteExt, sync::mpsc};

/// Reads the call that opens a stream, and refuses one that the caller may not make.
pub async fn accept(stream: &mut Stream, caller: Peer, callee: Peer) -> io::Result<Call> {
    // On the overlay, the call may wait with the bytes that follow it, behind older streams.
    let limit = if stream.priority().is_some() { UNTIL_LOST } else { INTER_SITE_STALL };
    accept_within(limit, stream, caller, callee).await
}

/// The same on a connection that may be idle for so long.
pub async fn accept_within(
    limit: Duration,
    stream: &mut Stream,
    caller: Peer,
    callee: Peer,
) -> io::Result<Call> {
    let call: Call = within(limit, wire::read(stream)).await?;
    if !call.is_allowed(caller, callee) {
        tracing::warn!(%caller, "refused a call that the caller's role does not allow");
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    stream.count_as(call.purpose());
    Ok(call)
}

/// Sends the call that opens a stream.
pub async fn send(stream: &mut Stream, call: &Call) -> io::Result<()> {
    stream.count_as(call.purpose());
    wire::write(stream, call).await
}

/// Calls on a gateway or a replica, through the fabric.
pub async fn call_member(
    fabric: &Fabric,
    callee: Peer,
    priority: Priority,
    call: &Call,
) -> io::Result<Stream> {
    let mut stream = fabric.open(callee, priority, Route::Any)?;
    within(INTER_SITE_STALL, send(&mut stream, call)).await?;
    Ok(stream)
}

/// Asks a gateway or a replica what it answers with [`reply_after`].
pub async fn ask<T: DeserializeOwned>(fabric: &Fabric, callee: Peer, call: &Call) -> io::Result<T> {
    heartbeat::listen(&mut call_member(fabric, callee, Priority::Interactive, call).await?).await
}

/// The same for [`reply_in_bulk`].
pub async fn ask_in_bulk<T: DeserializeOwned>(
    fabric: &Fabric,
    callee: Peer,
    call: &Call,
) -> io::Result<T> {
    heartbeat::listen_in_bulk(&mut call_member(fabric, callee, Priority::Interactive, call).await?)
        .await
}

/// Asks a replica for a partial, a slice or a tile, and then the store host that it names, if any.
pub async fn call_replica(
    fabric: &Fabric,
    replica: Peer,
    priority: Priority,
    call: &Call,
) -> io::Result<Stream> {
    let mut callee = replica;
    loop {
        let mut stream = call_member(fabric, callee, priority, call).await?;
        match within(INTER_SITE_STALL, wire::read(&mut stream)).await? {
            None => return Ok(stream),
            Some(host) if callee == replica && may_serve(host, replica) => callee = host,
            Some(_) => return Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

/// Whether the host could be one of the replica's store hosts.
pub fn may_serve(host: Peer, replica: Peer) -> bool {
    (host.site, host.role) == (replica.site, Role::Store)
}

/// Calls on a node of this site.
pub async fn call_node(fabric: &Fabric, address: SocketAddr, call: &Call) -> io::Result<Stream> {
    make(dial_node(fabric, address).await?, call).await
}

pub async fn dial_node(fabric: &Fabric, address: SocketAddr) -> io::Result<Stream> {
    dial_intra_site(fabric, &address.to_string(), Role::Node).await
}

/// Connects to whoever listens at `address`, provided that it has that role in this site.
pub async fn dial_intra_site(fabric: &Fabric, address: &str, role: Role) -> io::Result<Stream> {
    let (callee, stream) = within(INTRA_SITE_STALL, fabric.dial(address)).await?;
    if (callee.site, callee.role) != (fabric.peer().site, role) {
        return Err(io::Error::other(format!("{callee} answered at {address}, not a {role}")));
    }
    Ok(stream)
}

/// Makes a call on a connection inside the site.
pub async fn make(mut stream: Stream, call: &Call) -> io::Result<Stream> {
    within(INTRA_SITE_STALL, send(&mut stream, call)).await?;
    Ok(stream)
}

/// Answers each incoming stream in a task of its own.
pub async fn answer_all<C, F>(
    context: Arc<C>,
    mut streams: mpsc::Receiver<(Peer, Stream)>,
    answer: impl Fn(Arc<C>, Peer, Stream) -> F,
) where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    while let Some((caller, stream)) = streams.recv().await {
        let answering = answer(context.clone(), caller, stream);
        tokio::spawn(answering.inspect_err(move |error| {
            tracing::debug!(%caller, %error, "a call ended early");
        }));
    }
}

/// Writes a call's only answer, and ends the stream.
pub async fn reply(mut stream: Stream, answer: &impl Serialize) -> io::Result<()> {
    within(INTER_SITE_STALL, wire::write(&mut stream, answer)).await?;
    within(INTER_SITE_STALL, stream.shutdown()).await
}

/// The same for an answer that takes a while. The caller hears heartbeats until then.
pub async fn reply_after(
    mut stream: Stream,
    work: impl Future<Output = impl Serialize>,
) -> io::Result<()> {
    heartbeat::answer(&mut stream, work).await?;
    stream.shutdown().await
}

/// The same for an answer of any size.
pub async fn reply_in_bulk(
    mut stream: Stream,
    work: impl Future<Output = impl Serialize>,
) -> io::Result<()> {
    heartbeat::answer_in_bulk(&mut stream, work).await?;
    stream.shutdown().await
}
