//! Loads a dispatched chunk from wherever the leader says that it is.

use std::{
    io::{self, Write},
    sync::Arc,
};

use gridspan_model::{Chunk, Peer, Priority};
use gridspan_protocol::{
    call::{Call, Location, Machine, Read},
    message::ChunkFault,
};
use gridspan_scheduler::gateway::SourceFault;

use super::{Context, compute::own_fault, input::Input, job::NodeJob};
use crate::{
    reading::OpenRange,
    tasks::blocking,
    transfer::{self, TransferError},
};

/// A few loads at once overlap their round trips. More would only delay the first chunk, and each
/// takes a connection.
pub const LOADS_AT_ONCE: usize = 3;

pub async fn load(
    context: Arc<Context>,
    job: io::Result<Arc<NodeJob>>,
    chunk: Chunk,
    leader: Peer,
) -> Result<(), ChunkFault> {
    let job = job.map_err(own_fault)?;
    let _permit = context.loads.acquire().await;
    let loaded = match *job.work.survey.has_no_input {
        true => job.inputs.create(0).map_err(TransferError::Sink),
        false => follow(&context, leader, &job, chunk).await,
    };
    let input = loaded.map_err(|broken| match broken {
        TransferError::Sink(error) => own_fault(error),
        TransferError::Source(error) => {
            tracing::info!(job = %job.id, chunk, %error, "cannot load a chunk");
            ChunkFault::Input
        }
    })?;
    job.inputs.insert(chunk, input).map_err(own_fault)
}

/// Asks the leader where the chunk is, and reads it from there.
async fn follow(
    context: &Context,
    leader: Peer,
    job: &NodeJob,
    chunk: Chunk,
) -> Result<Input, TransferError> {
    let call = Call::Chunk { job: job.id, chunk };
    let location = context.connections.ask::<Option<Location>>(Machine::Gateway(leader), &call);
    let location = location.await.and_then(|found| found.ok_or(io::ErrorKind::NotFound.into()));
    let Location { get, holder } = location.map_err(TransferError::Source)?;
    if let Some(read) = get.as_read()
        && let Ok(opened) = OpenRange::open(&context.home, &read).await
    {
        let mut input = job.inputs.create(read.bytes()).map_err(TransferError::Sink)?;
        return blocking(move || copy(&opened, &read, &mut input).map(|()| input)).await;
    }
    let answer = context.connections.get(holder, Priority::Normal, get).await;
    let mut answer = answer.map_err(source_fault)?;
    let mut input = job.inputs.create(answer.bytes()).map_err(TransferError::Sink)?;
    while let Some(bytes) = answer.next().await.map_err(source_fault)? {
        input.write_all(&bytes).map_err(TransferError::Sink)?;
    }
    Ok(input)
}

fn copy(opened: &OpenRange, read: &Read, input: &mut Input) -> Result<(), TransferError> {
    input.write_all(opened.headers()).map_err(TransferError::Sink)?;
    let mut bytes = Vec::new();
    for step in transfer::steps(read.range.clone()) {
        bytes.resize((step.end - step.start) as usize, 0);
        opened.read_at(&mut bytes, step.start).map_err(source_fault)?;
        input.write_all(&bytes).map_err(TransferError::Sink)?;
    }
    Ok(())
}

fn source_fault(fault: SourceFault) -> TransferError {
    TransferError::Source(fault.into())
}
