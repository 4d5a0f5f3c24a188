//! Streams a partial from a node to a replica. The gateway keeps none of it.

use std::{io, net::SocketAddr, sync::Arc};

use gridspan_fabric::wire;
use gridspan_model::{JobId, PartialId, Peer, Priority};
use gridspan_schedule::{call::Call, gateway::ShipFault};

use super::Context;
use crate::{
    calls,
    transfer::{self, Broken, FAR_STALL, NEAR_STALL, within},
};

pub async fn ship(
    context: Arc<Context>,
    job: JobId,
    partial: PartialId,
    from: SocketAddr,
    to: Peer,
) -> Result<(), ShipFault> {
    carry(&context, job, partial, from, to).await.unwrap_or_else(|broken| {
        tracing::info!(%job, %partial, %from, %to, ?broken, "cannot ship a partial");
        Err(match broken {
            Broken::Source(_) => ShipFault::Unreadable,
            Broken::Sink(_) => ShipFault::Undelivered,
        })
    })
}

/// Returns the replica's answer.
async fn carry(
    context: &Context,
    job: JobId,
    partial: PartialId,
    from: SocketAddr,
    to: Peer,
) -> Result<Result<(), ShipFault>, Broken> {
    let node = context.dial_node(from, &Call::Partial { job, partial }).await;
    let mut node = node.map_err(Broken::Source)?;
    let bytes = transfer::receive_length(&mut node, NEAR_STALL).await.map_err(Broken::Source)?;
    let begin = async {
        let call = Call::Store { job, partial };
        let mut replica = calls::call_far(&context.fabric, to, Priority::Urgent, &call).await?;
        wire::write(&mut replica, &Some(bytes)).await.map(|()| replica)
    };
    let mut replica = within(FAR_STALL, begin).await.map_err(Broken::Sink)?;
    // The node may give up while the wide area is slow. Only a new attempt shows that it is at fault.
    let relayed = transfer::relay((&mut node, NEAR_STALL), (&mut replica, FAR_STALL)).await;
    if relayed.map_err(Broken::Sink)? != bytes {
        return Err(Broken::Source(io::ErrorKind::UnexpectedEof.into()));
    }
    within(FAR_STALL, wire::read(&mut replica)).await.map_err(Broken::Sink)
}
