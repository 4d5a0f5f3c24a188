//! Hands an output to the site, which keeps it for later jobs. Its receipt takes its place.

use std::{
    fs::File,
    io::{self, Seek},
    time::{Duration, Instant},
};

use gridspan_daemon::{backoff::Backoff, get::put::Source};
use gridspan_io::{
    tasks::blocking,
    transfer::{INTER_SITE_STALL, INTRA_SITE_STALL},
};
use gridspan_model::{
    Chunk, Digest, Peer,
    job::{Blob, Keeping, MAX_CHUNK_BYTES, Receipt, TraceFormat},
};
use gridspan_protocol::{
    call::{Call, Machine},
    message::ChunkFault,
    put::Put,
};
use gridspan_site::gateway::SourceFault;

use super::{Context, compute::own_fault, job::NodeJob};

/// A stage's chunk that its holders cannot take keeps its slot for so long. A gateway that restarts is back sooner.
const HOLDERS_WAIT: Duration = Duration::from_secs(10);

/// Waits for as long as the site's leader is out of reach.
pub async fn hand_over(
    context: &Context,
    (job, keeping): (&NodeJob, &Keeping),
    chunk: Chunk,
    file: &File,
) -> Result<Receipt, ChunkFault> {
    let copy = file.try_clone().map_err(own_fault)?;
    let traces = keeping.traces;
    let output = blocking(move || examine(&copy, traces)).await?;
    let put = Put::Output { job: job.id, chunk, output };
    let source = Source::File(file.try_clone().map_err(own_fault)?, output.bytes);
    if let Some(receipt) = offer_beside_leader(context, &put, &source, output).await {
        return Ok(receipt);
    }
    let mut backoff = Backoff::default();
    let began = Instant::now();
    loop {
        let why = match send_to_leader(context, &put, &source).await {
            Ok(Ok(receipt)) => return Ok(receipt),
            // Another site may have room.
            Ok(Err(SourceFault::Fatal(why) | SourceFault::TooLarge(why))) => {
                return Err(ChunkFault::Kernel(why));
            }
            // It costs nothing to make again.
            Ok(Err(SourceFault::OutOfReach(why)))
                if keeping.stage.is_some() && began.elapsed() > HOLDERS_WAIT =>
            {
                return Err(ChunkFault::Node(why));
            }
            Ok(Err(SourceFault::OutOfReach(why))) => why,
            Err(error) => error.to_string(),
        };
        tracing::info!(job = %job.id, chunk, why, "an output is not kept yet");
        backoff.pause().await;
        let copy = file.try_clone().map_err(own_fault)?;
        if blocking(move || examine(&copy, None)).await? != output {
            // It has rotted on this node's disk, and the leader would refuse it for ever.
            return Err(ChunkFault::Input);
        }
    }
}

fn examine(mut file: &File, traces: Option<TraceFormat>) -> Result<Blob, ChunkFault> {
    let mut hasher = blake3::Hasher::new();
    file.rewind().and_then(|()| hasher.update_reader(file).map(drop)).map_err(own_fault)?;
    let output = Blob { digest: Digest(hasher.finalize().into()), bytes: hasher.count() };
    if output.bytes > MAX_CHUNK_BYTES {
        return Err(ChunkFault::Kernel(
            "an output of over 64 GiB cannot be kept: use a finer --split".into(),
        ));
    }
    let format = traces.filter(|_| output.bytes > 0).map(gridspan_storage::seismic_format);
    match format.map(|format| gridspan_seismic::body(file, format)) {
        Some(Err(gridspan_seismic::Error::Io(error))) => Err(own_fault(error)),
        Some(Err(error)) => {
            Err(ChunkFault::Kernel(format!("the kernel's output is malformed: {error}")))
        }
        _ => Ok(output),
    }
}

/// Hands the output to the gateway that the leader names. `None` if that is the leader itself, or if
/// anything fails.
async fn offer_beside_leader(
    context: &Context,
    put: &Put,
    source: &Source,
    output: Blob,
) -> Option<Receipt> {
    let leader = (*context.leader.lock().unwrap())?;
    let question = Call::PlaceOutput(output);
    let placing = context.connections.ask::<Peer>(Machine::Gateway(leader), &question);
    let gateway = placing.await.ok().filter(|&gateway| gateway != leader)?;
    context
        .connections
        .put(Machine::Gateway(gateway), put, source, INTRA_SITE_STALL)
        .await
        .ok()?
        .ok()
}

async fn send_to_leader(
    context: &Context,
    put: &Put,
    source: &Source,
) -> io::Result<Result<Receipt, SourceFault>> {
    let leader = (*context.leader.lock().unwrap()).ok_or(io::ErrorKind::NotConnected)?;
    context.connections.put(Machine::Gateway(leader), put, source, INTER_SITE_STALL).await
}
