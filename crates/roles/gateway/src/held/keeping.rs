//! Takes the outputs that this site's nodes have made for later jobs, and a stage's copies.
//!
//! An output is first offered to the gateway that will most likely keep it, at this site and at each other
//! that holds the stage. If that fails for any reason it goes through the leaders, whose word is final.

use std::io;

use futures::future::try_join_all;
use gridspan_blob::Medium;
use gridspan_daemon::{
    calls,
    get::{
        PATIENCE,
        put::{self, Source},
    },
};
use gridspan_io::transfer::STEP_BYTES;
use gridspan_model::{
    Chunk, JobId, Peer, Priority, Route, Site,
    blocks::Blocks,
    job::{Blob, MAX_CHUNK_BYTES, Receipt},
};
use gridspan_protocol::{
    call::{Call, KeepingOrder},
    put::Put,
};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::Stream;

use crate::{Context, buffer, cache::kept, job::GatewayJob, peers::gateway_of};

/// Answers [`Call::PlaceOutput`].
pub fn place_output(context: &Context, output: Blob) -> Peer {
    let me = context.fabric.peer();
    kept::first_gateway(context, me.site, output).unwrap_or(me)
}

/// Answers [`Call::KeepingOrder`]. `None` unless this gateway leads such a job.
pub async fn keeping_order(
    context: &Context,
    job: JobId,
    chunk: Chunk,
) -> Option<Result<KeepingOrder, SourceFault>> {
    let job = context.job(job).filter(|job| chunk < job.work.chunks())?;
    let keeping = job.work.chain.keeping.clone()?;
    let path = match keeping.stage {
        None => Ok(keeping.job.clone()),
        Some(_) => {
            let read = job.manifest.locate(&context.fabric, chunk).await;
            read.map(|read| read.file.path.to_string_lossy().into())
        }
    };
    Some(path.map(|path| KeepingOrder {
        user: job.owner.user(),
        keeping,
        route: job.manifest.access.route(Route::Any),
        number: job.work.survey.number_of(chunk),
        path,
    }))
}

/// Answers a [`Put::Output`] or a [`Put::StageCopy`], and gives the stream back.
pub async fn take(context: &Context, put: Put, output: Blob, stream: Stream) -> io::Result<Stream> {
    if output.bytes > MAX_CHUNK_BYTES {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    let (led, others) = match put {
        Put::Output { job, .. } => (context.job(job), Vec::new()),
        _ => (None, context.other_gateways()),
    };
    let gateways = (led.as_ref().map(|led| &*led.work), &others[..]);
    if let Err(fault) =
        buffer::require_room_somewhere(context, gateways, output.bytes, "an output").await
    {
        return put::refuse(stream, &put, fault).await;
    }
    let buffered = context.store.create(Blocks::new(output.bytes, STEP_BYTES), Medium::Any).await?;
    // The sender reads each block from a disk that may stall, and would begin again for ever.
    let mut answer = put::accept(stream, &put).await?.within(PATIENCE);
    let mut hasher = blake3::Hasher::new();
    answer.fill(&buffered, |bytes| _ = hasher.update(bytes)).await??;
    context.metrics.output_bytes_taken.inc_by(output.bytes);
    if hasher.finalize() != output.digest.0 {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let source = &Source::Stored(buffered);
    match put {
        Put::Output { job, chunk, .. } => {
            put::conclude(answer, keep_everywhere(context, job, chunk, output, source)).await
        }
        Put::StageCopy { user, keeping, .. } => {
            put::conclude(answer, kept::put(context, user, &keeping, output, source)).await
        }
        Put::Entry(_) | Put::Checkpoint { .. } => unreachable!("it is no output"),
    }
}

async fn keep_everywhere(
    context: &Context,
    job: JobId,
    chunk: Chunk,
    output: Blob,
    source: &Source,
) -> Result<Receipt, SourceFault> {
    let site = context.fabric.peer().site;
    let order = match context.job(job) {
        Some(_) => keeping_order(context, job, chunk).await,
        None => ask_leader(context, job, chunk).await,
    };
    let order = order
        .ok_or_else(|| SourceFault::OutOfReach(format!("no leader of {site} has the job")))??;
    let holders = match &order.keeping.stage {
        None => [site].into(),
        Some(stage) => stage.holders.clone(),
    };
    let keep_at = async |holder| match holder == site {
        true => kept::put(context, order.user, &order.keeping, output, source).await,
        false => copy_to(context, holder, (&order, output), source).await,
    };
    try_join_all(Vec::from_iter(holders.into_iter().map(keep_at))).await?;
    Ok(Receipt { number: order.number, output, site, path: order.path })
}

async fn ask_leader(
    context: &Context,
    job: JobId,
    chunk: Chunk,
) -> Option<Result<KeepingOrder, SourceFault>> {
    let leader = context.leader_of(context.fabric.peer().site)?;
    let call = Call::KeepingOrder { job, chunk };
    calls::ask(&context.fabric, leader, &call).await.ok()?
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

async fn copy_to(
    context: &Context,
    holder: Site,
    (order, output): (&KeepingOrder, Blob),
    source: &Source,
) -> Result<(), SourceFault> {
    let leader = gateway_of_holder(context, holder)?;
    let first = kept::first_gateway(context, holder, output).filter(|&first| first != leader);
    if let Some(first) = first
        && send_copy(context, first, (order, output), source).await.is_ok()
    {
        return Ok(());
    }
    send_copy(context, leader, (order, output), source).await
}

async fn send_copy(
    context: &Context,
    gateway: Peer,
    (order, output): (&KeepingOrder, Blob),
    source: &Source,
) -> Result<(), SourceFault> {
    let holder = gateway.site;
    let silent = |why: &dyn std::fmt::Display| SourceFault::OutOfReach(format!("{holder}: {why}"));
    let sending = async {
        let mut stream = context.fabric.open(gateway, Priority::Normal, order.route)?;
        let put =
            Put::StageCopy { user: order.user, keeping: order.keeping.clone().into(), output };
        put::send(&mut stream, &put, source, PATIENCE).await
    };
    tokio::select! {
        answer = sending => answer.map_err(|error| silent(&error))?,
        () = super::until_gone(context, gateway) => Err(silent(&"it is out of reach")),
    }
}
