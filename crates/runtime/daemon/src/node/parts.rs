//! A partial on its way from this node, or to it.
//!
//! From one node's memory to another's it travels as bare cells, which are read straight into place.
//! Otherwise it travels as its file.

use std::{io, net::SocketAddr, sync::Arc};

use gridspan_model::{PartialId, Priority, codec};
use gridspan_protocol::{
    call::Machine,
    get::{BlobName, Get},
};
use gridspan_storage::partial::{Fetched, Outgoing, Resident};
use gridspan_transport::Stream;

use super::{Context, job::NodeJob};
use crate::{
    get::{
        self, Refusal,
        partial::{self, Failure},
    },
    tasks::blocking,
    transfer::INTRA_SITE_STALL,
};

/// Answers a request for [`BlobName::Cells`].
pub async fn send_cells(stream: &mut Stream, job: &NodeJob, id: PartialId) -> io::Result<()> {
    job.adopted(id).await;
    match job.partials.resident(id).and_then(|it| Some((it.layout()?, it))) {
        Some((layout, resident)) => {
            partial::send_from_memory(stream, &codec::encode(&layout), resident.cells()).await
        }
        None => get::refuse(stream, Refusal::Missing).await,
    }
}

/// Answers a request for [`BlobName::Partial`].
pub async fn send(stream: &mut Stream, job: Arc<NodeJob>, id: PartialId) -> io::Result<()> {
    job.adopted(id).await;
    let (name, holder) = (BlobName::Partial { job: job.id, partial: id }, job.clone());
    match blocking(move || holder.partials.outgoing(id)).await {
        Some(Outgoing::Memory(it)) => partial::send_from_memory(stream, &it.index, it.body()).await,
        Some(Outgoing::File(file)) => {
            if !partial::send_file(stream, &name, file.into()).await? {
                // The next request finds it missing, and so it is computed again.
                job.discard(id).await;
            }
            Ok(())
        }
        None => get::refuse(stream, Refusal::Missing).await,
    }
}

pub async fn fetch(
    context: &Context,
    job: &Arc<NodeJob>,
    id: PartialId,
    from: SocketAddr,
) -> Result<Fetched, Failure> {
    if let Some(resident) = fetch_cells(context, job, id, from).await? {
        return Ok(Fetched::Memory(resident));
    }
    let get = Get::whole(BlobName::Partial { job: job.id, partial: id });
    let mut answer = context.connections.get(Machine::Node(from), Priority::Normal, get).await?;
    let incoming = partial::begin_file(&mut answer, job.partials.files(), id).await?;
    let incoming = partial::fill_file(&mut answer, incoming, INTRA_SITE_STALL, |_| Ok(())).await?;
    Ok(Fetched::File(blocking(|| incoming.into_file()).await?))
}

/// `None` unless the holder has it in memory, and there is room for it here.
async fn fetch_cells(
    context: &Context,
    job: &Arc<NodeJob>,
    id: PartialId,
    from: SocketAddr,
) -> Result<Option<Resident>, Failure> {
    if job.partials.files().result_bytes().is_none() {
        return Ok(None);
    }
    let get = Get::whole(BlobName::Cells { job: job.id, partial: id });
    let asking = context.connections.try_get(Machine::Node(from), Priority::Normal, get);
    let mut answer = match asking.await {
        Ok(answer) => answer,
        Err(Refusal::Missing) => return Ok(None),
        Err(Refusal::Fault(fault)) => return Err(fault.into()),
    };
    let ((layout, _), job) = (partial::description(&mut answer).await?, job.clone());
    let make_room = move || job.partials.make_room_for(codec::decode(&layout).ok()?);
    let Some(mut room) = blocking(make_room).await else { return Ok(None) };
    for mut cells in room.cells_mut() {
        while !cells.is_empty() {
            let step = answer.up_to(cells.len()).await?;
            let (filled, rest) = cells.split_at_mut(step.len());
            filled.copy_from_slice(&step);
            cells = rest;
        }
    }
    Ok(Some(room))
}
