//! Loads a dispatched chunk from wherever the leader says that it is.

use std::{
    io::{self, Write},
    sync::Arc,
};

use gridspan_daemon::vitals;
use gridspan_inputs::reading::OpenRange;
use gridspan_io::{
    tasks::{blocking, on_another_core},
    transfer::{self, TransferError},
};
use gridspan_model::{Chunk, Priority};
use gridspan_protocol::{
    call::{Location, Machine, Read},
    get::Get,
    message::ChunkFault,
};
use gridspan_site::gateway::SourceFault;
use gridspan_storage::input::Label;

use super::{Context, compute::own_fault, input::Input, job::NodeJob, tiles};

/// A few loads at once overlap their round trips. More would only delay the first chunk, and each
/// takes a connection.
pub const LOADS_AT_ONCE: usize = 3;

/// Decrypting, hashing and storing take a core for each 8 Gb/s, so a chunk this large gets its own.
const LARGE_CHUNK_BYTES: u64 = 3 << 20;

pub async fn load(
    context: Arc<Context>,
    job: io::Result<Arc<NodeJob>>,
    chunk: Chunk,
    location: Option<Location>,
) -> Result<(), ChunkFault> {
    let job = job.map_err(own_fault)?;
    let permit = context.loads.acquire().await;
    let loaded = match job.work.survey.has_no_input {
        true => job.inputs.create(0).map_err(TransferError::Sink),
        false => read_and_label(&context, &job, location).await,
    };
    let mut input = loaded.map_err(|broken| match broken {
        TransferError::Sink(error) => own_fault(error),
        TransferError::Source(error) => {
            tracing::info!(job = %job.id, chunk, %error, "cannot load a chunk");
            ChunkFault::Input
        }
    })?;
    drop(permit);
    // If this fails it is tried again when the chunk runs, and the fault is reported then.
    input.task = tiles::task(&context, &job, chunk).await.ok();
    job.inputs.insert(chunk, input).map_err(own_fault)
}

/// There is no location if the leader has lost the chunk since it fetched it.
async fn read_and_label(
    context: &Arc<Context>,
    job: &Arc<NodeJob>,
    location: Option<Location>,
) -> Result<Input, TransferError> {
    let Location { get, holder, path } =
        location.ok_or(TransferError::Source(io::ErrorKind::NotFound.into()))?;
    let mut input = read(context, job, get, holder).await?;
    input.label = Label::read(&job.work, &path, input.file());
    Ok(input)
}

async fn read(
    context: &Arc<Context>,
    job: &Arc<NodeJob>,
    get: Get,
    holder: Machine,
) -> Result<Input, TransferError> {
    if let Some(read) = get.as_read()
        && let Some(outcome) = read_here(context, job, read, holder).await
    {
        return outcome;
    }
    let answer = context.connections.get(holder, Priority::Normal, get).await;
    let mut answer = answer.map_err(source_fault)?;
    let mut input = job.inputs.create(answer.bytes()).map_err(TransferError::Sink)?;
    let is_large = answer.bytes() >= LARGE_CHUNK_BYTES;
    let fill = async move {
        while let Some(bytes) = answer.next().await.map_err(source_fault)? {
            input.write_all(&bytes).map_err(TransferError::Sink)?;
        }
        Ok(input)
    };
    if is_large { on_another_core(fill).await } else { fill.await }
}

/// `None` if this host does not see the file, or if its mount is slow and a gateway can stand in.
async fn read_here(
    context: &Arc<Context>,
    job: &Arc<NodeJob>,
    read: Read,
    holder: Machine,
) -> Option<Result<Input, TransferError>> {
    let has_stand_in = matches!(holder, Machine::Gateway(_));
    let late_read = || context.late_read.lock().unwrap();
    if has_stand_in && late_read().as_ref().is_some_and(|read| !read.is_finished()) {
        return None;
    }
    let (node, job) = (context.clone(), job.clone());
    let mut reading = tokio::spawn(async move {
        let opened = OpenRange::open(&node.home, &read).await.ok()?;
        let load = move || {
            let mut input = job.inputs.create(read.bytes()).map_err(TransferError::Sink)?;
            copy(&opened, &read, &mut input).map(|()| input)
        };
        Some(blocking(load).await)
    });
    tokio::select! {
        outcome = &mut reading => return outcome.ok().flatten(),
        () = vitals::until_exports_are_slow(), if has_stand_in => {}
    }
    *late_read() = Some(reading.abort_handle());
    None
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
