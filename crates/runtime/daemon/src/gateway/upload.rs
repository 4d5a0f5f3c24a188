//! Streams a partial from a node to a replica. The gateway keeps none of it.

use std::{io, net::SocketAddr, sync::Arc};

use gridspan_model::{JobId, PartialId, Peer, Priority};
use gridspan_protocol::{
    call::{Call, Machine},
    get::{BlobName, Get},
    message::priority_of_partial,
};
use gridspan_scheduler::gateway::UploadFault;
use gridspan_transport::{Stream, wire};
use tokio::io::AsyncReadExt;

use super::Context;
use crate::{
    calls,
    transfer::{INTER_SITE_STALL, within},
};

/// A partial, the node that has it, and the replica that is to get it.
#[derive(Clone, Copy)]
pub struct Upload {
    pub job: JobId,
    pub partial: PartialId,
    pub from: SocketAddr,
    pub to: Peer,
}

/// The leader's side. It waits for `via` without a limit, and uploads anew if that is out of reach.
pub async fn upload(context: Arc<Context>, upload: Upload, via: Peer) -> Result<(), UploadFault> {
    if via == context.fabric.peer() {
        return upload_here(&context, upload).await;
    }
    let Upload { job, partial, from, to } = upload;
    let exchange = async {
        let call = Call::Upload { job, partial, from, to };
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
    let Upload { job, partial, from, to } = upload;
    let get = Get::whole(BlobName::Partial { job, partial });
    let answer = context.connections.get(Machine::Node(from), Priority::Normal, get).await;
    let answer = answer.map_err(|error| {
        tracing::info!(%job, %partial, %from, ?error, "cannot read a partial");
        UploadFault::Unreadable
    })?;
    let (fabric, bytes) = (&context.fabric, answer.bytes());
    let carry = async {
        let route = calls::route_for(fabric, fabric.peer().site, to.site, bytes);
        let mut replica = fabric.open(to, priority_of_partial(bytes), route)?;
        within(INTER_SITE_STALL, wire::write(&mut replica, &Call::Store { job, partial })).await?;
        answer.relay(&mut replica).await?;
        if to.site != fabric.peer().site {
            context.meter.count_wide_area(job, bytes);
        }
        within(INTER_SITE_STALL, wire::read(&mut replica)).await
    };
    // If the node has broken off, only a new attempt shows that it is at fault.
    carry.await.unwrap_or_else(|error| {
        tracing::info!(%job, %partial, %from, %to, %error, "cannot upload a partial");
        Err(UploadFault::Undelivered)
    })
}
