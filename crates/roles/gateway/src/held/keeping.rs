//! Takes the outputs that this site's nodes have made for later jobs, and a stage's copies.

use std::io;

use bytes::BytesMut;
use futures::future::try_join_all;
use gridspan_blob::Medium;
use gridspan_daemon::{calls, get::PATIENCE};
use gridspan_io::transfer::{STEP_BYTES, steps, within};
use gridspan_model::{
    Chunk, JobId, Peer, Priority, Route, Site, User,
    blocks::Blocks,
    job::{Blob, Divisible, Keeping, MAX_CHUNK_BYTES, Receipt},
};
use gridspan_protocol::call::Call;
use gridspan_site::gateway::SourceFault;
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Context, buffer, cache::kept, job::GatewayJob, peers::gateway_of};

/// An output that waits in this gateway's store until it is kept.
type Buffered = std::sync::Arc<gridspan_blob::Blob>;

/// Answers [`Call::Keep`].
pub async fn keep(
    context: &Context,
    (job, chunk): (JobId, Chunk),
    output: Blob,
    mut stream: Stream,
) -> io::Result<()> {
    let job = context.job(job).ok_or(io::ErrorKind::NotFound)?;
    let keeping = job.work.chain.keeping.as_ref().ok_or(io::ErrorKind::InvalidInput)?;
    // Nodes hand their outputs only to the leader.
    let buffered = receive(context, (Some(&job.work), &[]), output, &mut stream).await?;
    let site = context.fabric.peer().site;
    let keep_everywhere = async {
        let buffered = buffered?;
        let (holders, path) = match &keeping.stage {
            None => ([site].into(), keeping.job.clone()),
            Some(stage) => {
                let read = job.manifest.locate(&context.fabric, chunk).await?;
                (stage.holders.clone(), read.file.path.to_string_lossy().into())
            }
        };
        let keep_at = async |holder| match holder == site {
            true => kept::put(context, job.owner.user(), keeping, output, &buffered).await,
            false => send_copy(context, &job, holder, (keeping, output), &buffered).await,
        };
        try_join_all(Vec::from_iter(holders.into_iter().map(keep_at))).await?;
        Ok::<_, SourceFault>(Receipt {
            number: job.work.survey.number_of(chunk),
            output,
            site,
            path,
        })
    };
    calls::reply_after(stream, keep_everywhere).await
}

/// Answers [`Call::KeepCopy`].
pub async fn keep_copy(
    context: &Context,
    (user, keeping): (User, &Keeping),
    output: Blob,
    mut stream: Stream,
) -> io::Result<()> {
    let buffered = receive(context, (None, &context.other_gateways()), output, &mut stream).await?;
    let put = async {
        let buffered = buffered?;
        kept::put(context, user, keeping, output, &buffered).await
    };
    calls::reply_after(stream, put).await
}

async fn receive(
    context: &Context,
    gateways: (Option<&Divisible>, &[Peer]),
    output: Blob,
    stream: &mut Stream,
) -> io::Result<Result<Buffered, SourceFault>> {
    if output.bytes > MAX_CHUNK_BYTES {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    if let Err(fault) =
        buffer::require_room_somewhere(context, gateways, output.bytes, "an output").await
    {
        // The sender listens only once it has sent all.
        let mut step = vec![0; STEP_BYTES as usize];
        for range in steps(0..output.bytes) {
            within(PATIENCE, stream.read_exact(&mut step[..(range.end - range.start) as usize]))
                .await?;
        }
        return Ok(Err(fault));
    }
    let blocks = Blocks::new(output.bytes, STEP_BYTES);
    let buffered = context.store.create(blocks, Medium::Any).await?;
    let mut hasher = blake3::Hasher::new();
    for block in blocks.all() {
        let range = blocks.range(block);
        let mut bytes = BytesMut::zeroed((range.end - range.start) as usize);
        within(PATIENCE, stream.read_exact(&mut bytes)).await?;
        hasher.update(&bytes);
        buffered.write(block, bytes.freeze()).await?;
    }
    (hasher.finalize() == output.digest.0)
        .then_some(Ok(buffered))
        .ok_or(io::ErrorKind::InvalidData.into())
}

/// No chunk of a stage is fetched while one of its holders could not take it.
pub fn check_holders(context: &Context, job: &GatewayJob) -> Result<(), SourceFault> {
    let stage = job.work.chain.keeping.as_ref().and_then(|keeping| keeping.stage.as_ref());
    let mut holders = stage.into_iter().flat_map(|stage| &stage.holders);
    holders.try_for_each(|&holder| gateway_of_holder(context, holder).map(drop))
}

fn gateway_of_holder(context: &Context, holder: Site) -> Result<Peer, SourceFault> {
    if gridspan_store::held::is_dismissed(&context.fabric, holder) {
        return Err(SourceFault::Fatal(format!(
            "{holder} was to hold the stage, and has been dismissed: remove the stage, and make it again"
        )));
    }
    gateway_of(context, holder).ok_or_else(|| {
        SourceFault::OutOfReach(format!("{holder} is to hold the stage, and is out of reach"))
    })
}

async fn send_copy(
    context: &Context,
    job: &GatewayJob,
    holder: Site,
    (keeping, output): (&Keeping, Blob),
    buffered: &Buffered,
) -> Result<(), SourceFault> {
    let silent = |why: &dyn std::fmt::Display| SourceFault::OutOfReach(format!("{holder}: {why}"));
    let gateway = gateway_of_holder(context, holder)?;
    let sending = async {
        let route = job.manifest.access.route(Route::Any);
        let mut stream = context.fabric.open(gateway, Priority::Normal, route)?;
        let call =
            Call::KeepCopy { user: job.owner.user(), keeping: keeping.clone().into(), output };
        gridspan_daemon::calls::send(&mut stream, &call).await?;
        for block in buffered.blocks().all() {
            within(PATIENCE, stream.write_all(&buffered.read(block).await?)).await?;
        }
        within(PATIENCE, stream.flush()).await?;
        // The bytes may queue on the links for long, and heartbeats begin once they have arrived.
        match within(PATIENCE, wire::read(&mut stream)).await? {
            Some(answer) => Ok(answer),
            None => heartbeat::listen(&mut stream).await,
        }
    };
    tokio::select! {
        answer = sending => answer.map_err(|error| silent(&error))?,
        () = super::until_gone(context, gateway) => Err(silent(&"it is out of reach")),
    }
}
