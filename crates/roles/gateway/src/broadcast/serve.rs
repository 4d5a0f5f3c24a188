//! Answers other sites, the site's other gateways and its hosts about a job's files.

use std::{io, sync::Arc, time::Duration};

use gridspan_fetch::{Holder, Swarm, providers::announcement_delay};
use gridspan_io::transfer::{INTER_SITE_STALL, INTRA_SITE_STALL, within};
use gridspan_model::{
    FileId, JobId, Peer, Role,
    blocks::Block,
    job::{Divisible, Origin},
};
use gridspan_protocol::{call::HostPlace, get::Get, tiles::TileList};
use gridspan_store::download::Directions;
use gridspan_transport::{Stream, wire};
use tokio::io::AsyncReadExt;

use super::{Context, GatewayJob, SharedFile, carrier};

/// A host that passes no block on hears of each no sooner than the host at this place.
const SOURCES_PLACE: u32 = 6;

/// The leader alone gives its hosts a smaller file, which takes it a fraction of a second.
const LEAST_SHARED_BYTES: u64 = 16 << 20;

/// Waits, since a caller may have heard of the job before this gateway has.
async fn find_job(context: &Context, job: JobId) -> io::Result<Arc<GatewayJob>> {
    let mut jobs = context.jobs.subscribe();
    let open =
        async { jobs.wait_for(|jobs| jobs.contains_key(&job)).await.map(|it| it[&job].clone()) };
    tokio::time::timeout(INTER_SITE_STALL, open).await?.map_err(io::Error::other)
}

/// Waits until this site's leader has begun to fetch the file, or the job has ended.
async fn find_file(job: Arc<GatewayJob>, file: FileId) -> io::Result<SharedFile> {
    let mut files = job.files.subscribe();
    drop(job);
    let is_open = |copy: &SharedFile| !copy.download.closed.is_cancelled();
    let found = files.wait_for(|files| files.get(&file).is_some_and(is_open)).await;
    Ok(found.map_err(io::Error::other)?[&file].clone())
}

async fn demand_file(context: &Context, job: JobId, file: FileId) -> io::Result<SharedFile> {
    let job = find_job(context, job).await?;
    job.note_demand(file);
    find_file(job, file).await
}

fn admit(file: &SharedFile, caller: Peer) -> io::Result<()> {
    let sites = &file.carriage.sites;
    let is_allowed = sites.is_empty() || sites.contains(&caller.site);
    is_allowed.then_some(()).ok_or(io::ErrorKind::PermissionDenied.into())
}

/// Answers a [`Get`] for a file. `from` is the gateway from which the leader wants it fetched.
pub async fn give(
    context: &Arc<Context>,
    caller: Peer,
    (job, file, from): (JobId, FileId, Option<Peer>),
    get: &Get,
    stream: &mut Stream,
) -> io::Result<()> {
    let me = context.fabric.peer();
    let leader = match from {
        Some(_) => Some(caller),
        // The site's other gateways ask only the one that they take for the leader.
        None if (caller.site, caller.role) == (me.site, Role::Gateway) => None,
        None => context.leader_of(me.site).filter(|&leader| leader != me),
    };
    let copy = match leader {
        Some(leader) => carrier::find(context, leader, job, file).await?,
        None => demand_file(context, job, file).await?,
    };
    admit(&copy, caller)?;
    let wanted = Vec::from_iter(copy.carriage.blocks.covering(&get.range).unwrap_or_default());
    if let Some(from) = from {
        // The leader drops its stream when another provider has been quicker.
        tokio::select! {
            brought = carrier::bring(context, &copy, &wanted, from) => brought?,
            _ = stream.read_u8() => return Ok(()),
        }
    }
    copy.download.fetch_and_send_each(&wanted, stream).await
}

/// Answers a request for tiles from within the site. By asking for none, the leader of a cropped file's
/// origin has this gateway read its bands.
pub async fn give_tiles(
    context: &Arc<Context>,
    caller: Peer,
    TileList { job, file, tiles }: TileList,
    stream: &mut Stream,
) -> io::Result<()> {
    let me = context.fabric.peer();
    let copy = match context.leader_of(me.site).filter(|&leader| leader != me) {
        Some(leader) => carrier::find(context, leader, job, file).await?,
        None => demand_file(context, job, file).await?,
    };
    admit(&copy, caller)?;
    if let Some(array) = copy.array.as_ref().filter(|_| caller.role == Role::Gateway) {
        if tiles.is_empty() {
            array.begin_reading();
        }
        // This gateway's window may be full of requests to the caller, as the caller's is of these.
        return copy.download.make_and_send_each(&tiles, stream, |tile| array.cut(tile)).await;
    }
    copy.download.fetch_and_send_each(&tiles, stream).await?;
    if caller.role == Role::Node {
        let sent_bytes = tiles.len() as u64 * copy.carriage.blocks.block_bytes();
        context.metrics.tile_bytes_sent.inc_by(sent_bytes);
    }
    Ok(())
}

/// Answers [`Call::ReadBlock`](gridspan_protocol::call::Call::ReadBlock).
pub async fn supervise_reading(
    context: &Context,
    (job, file): (JobId, FileId),
    block: Block,
    stream: Stream,
) -> io::Result<()> {
    let job = context.job(job).ok_or(io::ErrorKind::NotFound)?;
    let source = job.files.borrow().get(&file).and_then(|copy| copy.source.clone());
    source.ok_or(io::ErrorKind::NotFound)?.supervise(context, &job, block, stream).await
}

/// Answers [`Call::Carry`](gridspan_protocol::call::Call::Carry).
pub async fn serve_carrier(
    context: &Context,
    (job, file): (JobId, FileId),
    mut stream: Stream,
) -> io::Result<()> {
    let copy = demand_file(context, job, file).await?;
    wire::write(&mut stream, &*copy.carriage).await?;
    copy.download.closed.run_until_cancelled(stream.read_u8()).await;
    Ok(())
}

/// Answers [`Call::Holdings`](gridspan_protocol::call::Call::Holdings).
///
/// A host first lists what it has, since a new leader lacks what its predecessor brought in. It
/// writes a byte whenever it is starving. If other hosts have the files already, that is what makes a
/// new leader fetch them. It is given its [`Directions`] before any announcement.
pub async fn serve_holdings(
    context: &Context,
    caller: Peer,
    (job, file): (JobId, FileId),
    host: Option<HostPlace>,
    mut stream: Stream,
) -> io::Result<()> {
    let job = find_job(context, job).await?;
    let theirs: Vec<Block> = match caller.role {
        Role::Node => within(INTRA_SITE_STALL, wire::read(&mut stream)).await?,
        _ => Vec::new(),
    };
    host.inspect(|_| job.note_demand(file));
    let work = job.work.clone();
    let wants_files = job.wants_files.clone();
    let (mut from_caller, mut to_caller) = tokio::io::split(stream);
    let listening = async {
        loop {
            from_caller.read_u8().await?;
            host.inspect(|_| wants_files.cancel());
        }
    };
    let announcing = async {
        let copy = find_file(job, file).await?;
        admit(&copy, caller)?;
        let (download, mut delay) = (&copy.download, Duration::ZERO);
        if let Some(HostPlace { address, place }) = host {
            let blob = &download.blob;
            if theirs.iter().any(|&block| block < blob.blocks().count() && !blob.has(block)) {
                download.tell(|fetcher, _| fetcher.announced(Holder::Host(address), theirs));
            }
            let rails = rails_for_hosts(context, &work, file);
            let mut is_source = false;
            if !rails.is_empty()
                && let Origin::Exported(exported) = &work.file(file).origin
            {
                blob.grown(0).await;
                is_source = context.readers.host_that_reads(exported) == Some(address.ip());
            }
            wire::write(&mut to_caller, &Directions { rails, is_source }).await?;
            let place = if is_source { place.max(SOURCES_PLACE) } else { place };
            delay = announcement_delay(place, blob.blocks().bytes());
        }
        download.announce(&mut to_caller, delay).await
    };
    tokio::select! {
        outcome = announcing => outcome,
        outcome = listening => outcome,
    }
}

/// The gateways that get the file's blocks anyway, because it is striped between the sites.
fn rails_for_hosts(context: &Context, work: &Divisible, file: FileId) -> Vec<Peer> {
    let network = context.fabric.network();
    let swarm = Swarm {
        me: context.fabric.peer().site,
        origin: super::origin(work, file),
        sites: super::sites(context, work, file),
        bytes: work.file(file).origin.bytes(),
        is_wanted_whole: true,
    };
    let is_striped = |&site: &_| site != swarm.me && swarm.rails_to(&network, site) > 1;
    match network.rails.get(&swarm.me) {
        Some(rails)
            if rails.count() > 1
                && swarm.bytes >= LEAST_SHARED_BYTES
                && swarm.sites.iter().any(is_striped) =>
        {
            (0..rails.count()).filter_map(|rail| rails.gateway(rail)).collect()
        }
        _ => Vec::new(),
    }
}
