//! Takes the outputs that this site's nodes have made for later jobs, and a stage's copies.
//!
//! An output is first offered to the gateway that will most likely keep it, at this site and at each other
//! that holds the stage. If that fails for any reason it goes through the leaders, whose word is final.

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
use gridspan_protocol::call::{Call, KeepingOrder};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Context, buffer, cache::kept, job::GatewayJob, peers::gateway_of};

/// An output that waits in this gateway's store until it is kept.
type Buffered = std::sync::Arc<gridspan_blob::Blob>;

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

/// Answers [`Call::Keep`].
pub async fn keep(
    context: &Context,
    (job, chunk): (JobId, Chunk),
    output: Blob,
    mut stream: Stream,
) -> io::Result<()> {
    let led = context.job(job);
    let work = led.as_ref().map(|led| &*led.work);
    let buffered = receive(context, (work, &[]), output, &mut stream).await?;
    let site = context.fabric.peer().site;
    let keep_everywhere = async {
        let buffered = buffered?;
        let order = match led {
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
            true => kept::put(context, order.user, &order.keeping, output, &buffered).await,
            false => copy_to(context, holder, (&order, output), &buffered).await,
        };
        try_join_all(Vec::from_iter(holders.into_iter().map(keep_at))).await?;
        Ok::<_, SourceFault>(Receipt { number: order.number, output, site, path: order.path })
    };
    calls::reply_after(stream, keep_everywhere).await
}

async fn ask_leader(
    context: &Context,
    job: JobId,
    chunk: Chunk,
) -> Option<Result<KeepingOrder, SourceFault>> {
    let leader = context.leader_of(context.fabric.peer().site)?;
    let call = Call::KeepingOrder { job, chunk };
    let stream = calls::call_member(&context.fabric, leader, Priority::Interactive, &call);
    heartbeat::listen(&mut stream.await.ok()?).await.ok()?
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
    context.metrics.output_bytes_taken.inc_by(output.bytes);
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

async fn copy_to(
    context: &Context,
    holder: Site,
    (order, output): (&KeepingOrder, Blob),
    buffered: &Buffered,
) -> Result<(), SourceFault> {
    let leader = gateway_of_holder(context, holder)?;
    let first = kept::first_gateway(context, holder, output).filter(|&first| first != leader);
    if let Some(first) = first
        && send_copy(context, first, (order, output), buffered).await.is_ok()
    {
        return Ok(());
    }
    send_copy(context, leader, (order, output), buffered).await
}

async fn send_copy(
    context: &Context,
    gateway: Peer,
    (order, output): (&KeepingOrder, Blob),
    buffered: &Buffered,
) -> Result<(), SourceFault> {
    let holder = gateway.site;
    let silent = |why: &dyn std::fmt::Display| SourceFault::OutOfReach(format!("{holder}: {why}"));
    let sending = async {
        let mut stream = context.fabric.open(gateway, Priority::Normal, order.route)?;
        let call =
            Call::KeepCopy { user: order.user, keeping: order.keeping.clone().into(), output };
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
