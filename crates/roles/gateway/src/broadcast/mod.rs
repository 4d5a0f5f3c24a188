//! A job's files between sites. Each site's leader pulls their blocks from the other leaders, through
//! all the site's gateways, and the site's hosts pull them from it.

mod array;
mod arrival;
mod cached;
mod carrier;
mod providers;
mod room;
mod serve;
mod source;
mod tile_sources;
mod tiles;

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use gridspan_blob::{Allotment, Blob, Medium};
use gridspan_catalog::files::NO_ROOM;
pub use gridspan_catalog::files::origin;
use gridspan_io::tasks::SMALL_BYTES;
use gridspan_model::{FileId, Route, Site, blocks::Blocks, job::Divisible};
use gridspan_protocol::{call::Carriage, recovery::CHANGED_UNSEEN, tiles::ArraySource};
use gridspan_site::gateway::SourceFault;
use gridspan_store::download::{Download, Providers, Stop};
use tokio::time::sleep;

use self::{array::Array, providers::LeaderProviders, source::Source};
pub use self::{
    arrival::awaited_file,
    cached::{digest_here, run},
    carrier::Carried,
    room::Allotments,
    serve::{give, give_tiles, serve_carrier, serve_holdings, supervise_reading},
    tile_sources::{LatestTrees, tile_sources},
    tiles::fetch_tiles,
};
use super::{Context, job::GatewayJob, notification::Notification};

/// The pause before a full disk is tried again.
const RETRY: Duration = Duration::from_secs(1);

/// A gateway's copy of one of a job's files.
#[derive(Clone)]
pub struct SharedFile {
    pub download: Arc<Download>,
    carriage: Arc<Carriage>,
    /// On the leader.
    source: Option<Arc<Source>>,
    /// What a cropped file's tiles are cut from: on every leader, and on every gateway of its origin.
    array: Option<Arc<Array>>,
}

/// Those that may have the file.
fn sites(context: &Context, work: &Divisible, file: FileId) -> BTreeSet<Site> {
    let may_have = |site: &Site| work.needs.allows_site(*site) || *site == origin(work, file);
    context.fabric.config().sites.iter().map(|site| site.name).filter(may_have).collect()
}

/// The same by the job's own rule, so that a site which joins later is served too. Empty for any.
fn allowed_sites(work: &Divisible, file: FileId) -> BTreeSet<Site> {
    let named = &work.needs.sites;
    named.iter().copied().chain((!named.is_empty()).then(|| origin(work, file))).collect()
}

/// Fetches the file, unless it has come from the cache, and serves it. Ends only if it can never be
/// had.
async fn join(
    context: &Arc<Context>,
    job: &GatewayJob,
    file_id: FileId,
    restored: Option<Arc<Blob>>,
) -> SourceFault {
    let tiling = job.work.crop_of(&job.work.file(file_id).name).map(|crop| &crop.tiling);
    let whole = Blocks::of(job.work.file(file_id).origin.bytes());
    let allotment = room::allotment(context, job, file_id);
    let create = |allotment, blocks| create_when_possible(context, job, file_id, allotment, blocks);
    let blob = match (restored, tiling) {
        (Some(blob), _) => blob,
        (None, Some(tiling)) => create(context.store.disk.allot(0), tiling.blocks()).await,
        (None, None) => create(allotment.clone(), whole).await,
    };
    let (me, site) = (context.fabric.peer(), origin(&job.work, file_id));
    let array_source = tiling.map(|tiling| ArraySource {
        tiling: tiling.clone(),
        origin: job.work.file(file_id).origin.clone(),
        site,
        access: job.manifest.access.clone(),
    });
    let mut array = None;
    if let Some(source) = array_source.clone() {
        let blob = create(allotment, Array::blocks(&source.tiling)).await;
        array = Some(Array::new(context, (me, job.id, file_id), source, blob));
    }
    let source = Arc::new(Source::new(file_id, tiling.map_or(whole, Array::blocks)));
    // Sites pass a whole file on to each other. Tiles go to one site each, by every route.
    let route = if tiling.is_some() { Route::Any } else { Route::Direct };
    let carriage = Carriage {
        blocks: blob.blocks(),
        sites: allowed_sites(&job.work, file_id),
        route: job.manifest.access.route(route),
        array: array_source.filter(|_| site == me.site),
    };
    let download = Download::new(job.id, file_id, blob);
    let _closer = download.closed.clone().drop_guard();
    let file = SharedFile {
        download,
        carriage: Arc::new(carriage),
        source: Some(source.clone()),
        array: array.clone(),
    };
    let providers = LeaderProviders::new(context, job, &file, &source);
    let fetching_array = async {
        match &array {
            Some(array) => tokio::select! {
                fault = keep_fetching(context, job, &array.download, &**array) => fault,
                () = array.read_own_bands() => unreachable!("it waits for ever"),
            },
            None => std::future::pending().await,
        }
    };
    let publish = || job.files.send_modify(|files| drop(files.insert(file_id, file.clone())));
    let sharing = async {
        if site == me.site {
            let read_all = async {
                match &array {
                    Some(array) => array.read_everywhere(&source).await,
                    None => source::read_whole(&file.download).await,
                }
            };
            tokio::try_join!(
                source.share(context, job, publish, read_all),
                source.recheck_if_touched(context, job),
            )?;
        } else {
            file.download.want(file.download.blob.blocks().all().filter(|_| tiling.is_none()));
            publish();
            providers.follow_until_whole().await;
        }
        std::future::pending().await
    };
    tokio::select! {
        fault = keep_fetching(context, job, &file.download, &providers) => fault,
        fault = fetching_array => fault,
        Err::<(), _>(fault) = sharing => fault,
    }
}

async fn keep_fetching(
    context: &Context,
    job: &GatewayJob,
    download: &Download,
    providers: &impl Providers,
) -> SourceFault {
    loop {
        match download.run(providers).await {
            Stop::Fatal(why) => return SourceFault::Fatal(why),
            // A block that was read again, after rot, is not what it was.
            Stop::Disk(error) if error.kind() == io::ErrorKind::InvalidData => {
                return changed_unseen(job, download.file);
            }
            Stop::Disk(error)
                if error.kind() == io::ErrorKind::StorageFull && room::evict_tiles(job).await => {}
            Stop::Disk(error) => wait_for_room(context, job, download.file, error).await,
        }
    }
}

async fn create_when_possible(
    context: &Context,
    job: &GatewayJob,
    file: FileId,
    allotment: Allotment,
    blocks: Blocks,
) -> Arc<Blob> {
    loop {
        match create(context, allotment.clone(), blocks).await {
            Ok(blob) => return blob,
            Err(error) => wait_for_room(context, job, file, error).await,
        }
    }
}

async fn empty_copy(context: &Context, job: &GatewayJob, file: FileId) -> io::Result<Arc<Blob>> {
    create(
        context,
        room::allotment(context, job, file),
        Blocks::of(job.work.file(file).origin.bytes()),
    )
    .await
}

/// A large file goes to the disk, and leaves the memory to the chunks.
async fn create(context: &Context, allotment: Allotment, blocks: Blocks) -> io::Result<Arc<Blob>> {
    let medium = if blocks.bytes() <= SMALL_BYTES { Medium::Any } else { Medium::Disk };
    context.store.create_within(allotment, blocks, medium).await
}

async fn wait_for_room(context: &Context, job: &GatewayJob, file: FileId, error: io::Error) {
    let (me, name) = (context.fabric.peer(), &job.work.file(file).name);
    report_obstacle(context, job, format!("{me} {NO_ROOM}{name}`: {error}"));
    sleep(RETRY).await;
}

fn report_obstacle(context: &Context, job: &GatewayJob, why: String) {
    let notification = Notification::BroadcastFailed(job.id, SourceFault::OutOfReach(why));
    // A full queue may drop this, since an obstacle is reported for as long as it lasts.
    let _ = context.notifications.try_send(notification);
}

fn changed_unseen(job: &GatewayJob, file: FileId) -> SourceFault {
    SourceFault::Fatal(format!("the file `{}`: {CHANGED_UNSEEN}", job.work.file(file).name))
}
