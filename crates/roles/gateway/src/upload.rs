//! Streams a partial from a node to a replica. The gateway keeps none of it.

use std::{io, net::SocketAddr, sync::Arc, time::Instant};

use gridspan_catalog::ways;
use gridspan_daemon::calls;
use gridspan_io::transfer::{self, INTER_SITE_STALL, INTRA_SITE_STALL, TransferError, within};
use gridspan_model::{JobId, PartialId, Peer, Priority, User, stores::LEAST_SPREAD_BYTES};
use gridspan_protocol::{
    call::Call,
    message::{LARGE_BYTES, priority_of_partial},
};
use gridspan_site::gateway::UploadFault;
use gridspan_transport::{Fabric, Stream, wire};
use tokio::io::AsyncReadExt;

use super::Context;

/// A partial of this size takes long enough to send that a round trip to another site is cheap.
const WORTH_A_ROUND_TRIP_BYTES: u64 = 32 << 20;

/// A partial, the node that has it, and the replica that is to get it.
#[derive(Clone, Copy)]
pub struct Upload {
    pub job: JobId,
    pub partial: PartialId,
    pub from: SocketAddr,
    pub to: Peer,
    /// The job's owner.
    pub user: User,
}

/// The leader's side. It waits for `via` without a limit, and uploads anew if that is out of reach.
pub async fn upload(context: Arc<Context>, upload: Upload, via: Peer) -> Result<(), UploadFault> {
    if via == context.fabric.peer() {
        return upload_here(&context, upload).await;
    }
    let Upload { job, partial, from, to, user } = upload;
    let exchange = async {
        let call = Call::Upload { job, partial, from, to, user };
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
    let is_near = replica.site == fabric.peer().site;
    if bytes < if is_near { LEAST_SPREAD_BYTES } else { WORTH_A_ROUND_TRIP_BYTES }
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
    Upload { job, partial, from, to, user }: Upload,
) -> Result<Result<(), UploadFault>, TransferError> {
    let started = Instant::now();
    let (mut node, bytes, index) =
        open_partial(context, from, job, partial).await.map_err(TransferError::Source)?;
    let begin = async {
        let to = host_for(&context.fabric, to, job, bytes).await?;
        let route =
            ways::route_for(&context.fabric.network(), context.fabric.peer().site, to.site, bytes);
        let mut replica = context.fabric.open(to, priority_of_partial(bytes), route)?;
        calls::send(&mut replica, &Call::Store { job, partial }).await?;
        // Tiles would wait for a partial that crosses a thin link, and hold up those that need not.
        let is_near = to.site == context.fabric.peer().site;
        wire::write(&mut replica, &if is_near { index } else { Vec::new() }).await?;
        wire::write(&mut replica, &Some(bytes)).await.map(|()| replica)
    };
    let mut replica = within(INTER_SITE_STALL, begin).await.map_err(TransferError::Sink)?;
    // The node may give up while the wide area is slow. Only a new attempt shows that it is at
    // fault.
    let relayed =
        transfer::relay((&mut node, INTRA_SITE_STALL), (&mut replica, INTER_SITE_STALL)).await;
    if relayed.map_err(TransferError::Sink)? != bytes {
        return Err(TransferError::Source(io::ErrorKind::UnexpectedEof.into()));
    }
    if bytes >= LARGE_BYTES {
        let took_s = started.elapsed().as_secs_f64();
        tracing::info!(%job, %partial, %to, bytes, took_s, "sent a large partial");
    }
    if to.site != context.fabric.peer().site {
        context.accounts.count_wide_area(user, bytes);
    }
    within(INTER_SITE_STALL, wire::read(&mut replica)).await.map_err(TransferError::Sink)
}
