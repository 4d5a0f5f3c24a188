//! Streams a partial from a node to a replica. The gateway keeps none of it.
//!
//! However full the links are, only the loss of the replica or the node ends an upload. The site's
//! leader replaces one whose replica is sick.

use std::{io, net::SocketAddr, sync::Arc, time::Instant};

use gridspan_catalog::ways;
use gridspan_daemon::calls;
use gridspan_io::transfer::{self, INTRA_SITE_STALL, TransferError, UNTIL_LOST, within};
use gridspan_model::{JobId, PartialId, Peer, Priority, User, stores::LEAST_SPREAD_BYTES};
use gridspan_protocol::{call::Call, message::LARGE_BYTES};
use gridspan_site::gateway::UploadFault;
use gridspan_transport::{Fabric, Stream, wire};
use tokio::io::AsyncReadExt;

use super::Context;

/// A partial, the node that has it, and the replica that is to get it.
#[derive(Clone, Copy)]
pub struct Upload {
    pub job: JobId,
    pub partial: PartialId,
    pub from: SocketAddr,
    pub to: Peer,
    /// About how large it is.
    pub bytes: u64,
    pub priority: Priority,
    /// The job's owner.
    pub user: User,
}

/// The leader's side. It waits for `via` without a limit, and uploads anew if that is out of reach.
pub async fn upload(context: Arc<Context>, upload: Upload, via: Peer) -> Result<(), UploadFault> {
    if via == context.fabric.peer() {
        return upload_here(&context, upload).await;
    }
    let Upload { job, partial, from, to, bytes, priority, user } = upload;
    let exchange = async {
        let call = Call::Upload { job, partial, from, to, bytes, priority, user };
        let mut stream =
            calls::call_member(&context.fabric, via, Priority::Interactive, &call).await?;
        wire::read(&mut stream).await
    };
    exchange.await.unwrap_or(Err(UploadFault::Undelivered))
}

/// The side of a gateway that does not lead. It stops if the leader hangs up.
pub async fn serve(context: &Context, upload: Upload, mut stream: Stream) -> io::Result<()> {
    tokio::select! {
        outcome = upload_here(context, upload) => calls::reply(stream, &outcome).await,
        _ = stream.read_u8() => Ok(()),
    }
}

async fn upload_here(context: &Context, upload: Upload) -> Result<(), UploadFault> {
    let Upload { job, partial, from, to, .. } = upload;
    carry(context, upload).await.unwrap_or_else(|broken| {
        tracing::info!(%job, %partial, %from, %to, ?broken, "cannot upload a partial");
        Err(match broken {
            TransferError::Source(error) if transfer::is_lateness(&error) => UploadFault::Late,
            TransferError::Source(_) => UploadFault::Unreadable,
            TransferError::Sink(_) => UploadFault::Undelivered,
        })
    })
}

/// The replica itself, or the store host that it names.
async fn host_for(fabric: &Fabric, replica: Peer, job: JobId, bytes: u64) -> io::Result<Peer> {
    if bytes < LEAST_SPREAD_BYTES
        || !fabric.network().reachable.iter().any(|&host| calls::may_serve(host, replica))
    {
        return Ok(replica);
    }
    let call = Call::PlacePartial { job, bytes };
    let mut stream = calls::call_member(fabric, replica, Priority::Interactive, &call).await?;
    let host = wire::read(&mut stream).await?;
    Ok(if calls::may_serve(host, replica) { host } else { replica })
}

/// A stream on which the node is about to send the partial, its length, and its index if it is
/// large.
pub async fn open_partial(
    context: &Context,
    node: SocketAddr,
    job: JobId,
    partial: PartialId,
) -> io::Result<(Stream, u64, Vec<u8>)> {
    let mut stream =
        calls::call_node(&context.fabric, node, &Call::Partial { job, partial }).await?;
    transfer::wait_until_ready(&mut stream, INTRA_SITE_STALL).await?;
    let index = within(INTRA_SITE_STALL, wire::read(&mut stream)).await?;
    let bytes = transfer::receive_length(&mut stream, INTRA_SITE_STALL).await?;
    Ok((stream, bytes, index))
}

/// Returns the replica's answer.
async fn carry(
    context: &Context,
    Upload { job, partial, from, to, bytes, priority, user }: Upload,
) -> Result<Result<(), UploadFault>, TransferError> {
    let queued = Instant::now();
    let here = context.fabric.peer().site;
    let rate = context.fabric.network().outbound(here);
    let _turn = match to.site == here {
        true => None,
        false => Some(context.upload_queue.wait_for_turn(to, priority, bytes, rate).await),
    };
    let started = Instant::now();
    let (mut node, bytes, index) =
        open_partial(context, from, job, partial).await.map_err(TransferError::Source)?;
    let begin = async {
        let to = host_for(&context.fabric, to, job, bytes).await?;
        let route = ways::route_for(&context.fabric.network(), here, to.site, bytes);
        let mut replica = context.fabric.open(to, priority, route)?;
        calls::send(&mut replica, &Call::Store { job, partial }).await?;
        // Tiles would wait for a partial that crosses a thin link, and hold up those that need not.
        wire::write(&mut replica, &if to.site == here || std::env::var_os("GRIDSPAN_TRY_PASSING").is_some() { index } else { Vec::new() }).await?;
        wire::write(&mut replica, &Some(bytes)).await.map(|()| replica)
    };
    let mut replica = begin.await.map_err(TransferError::Sink)?;
    // Either end may have failed. Only a new attempt shows that the node is at fault.
    let relayed = transfer::relay((&mut node, INTRA_SITE_STALL), (&mut replica, UNTIL_LOST)).await;
    if relayed.map_err(TransferError::Sink)? != bytes {
        return Err(TransferError::Source(io::ErrorKind::UnexpectedEof.into()));
    }
    if to.site != here {
        context.accounts.count_wide_area(user, bytes);
    }
    let verdict = wire::read(&mut replica).await.map_err(TransferError::Sink)?;
    if bytes >= LARGE_BYTES || queued.elapsed() > INTRA_SITE_STALL {
        let waited_s = (started - queued).as_secs_f64();
        let took_s = started.elapsed().as_secs_f64();
        let behind = context.upload_queue.waiting();
        tracing::info!(
            %job, %partial, %to, bytes, ?priority, waited_s, took_s, behind, "sent a large partial"
        );
    }
    Ok(verdict)
}
