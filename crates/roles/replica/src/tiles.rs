//! Slices and tiles: made here, fetched from other replicas, and given to them.

use std::{collections::BTreeMap, fs, io, sync::Arc, time::Instant};

use gridspan_catalog::tuning::TILE_SETTLING;
use gridspan_daemon::{calls, claims::ClaimedFolder};
use gridspan_io::{
    tasks::{BackgroundDrop, blocking},
    transfer::{self, TransferError, UNTIL_LOST},
};
use gridspan_model::{
    InputDigest, JobId, PartialId, Peer, Priority,
    tiles::{Ingredient, Slice, Tile, TileName},
};
use gridspan_protocol::{call::Call, message::CombineFault};
use gridspan_recorder::{Purpose, count_written};
use gridspan_reduce::reducer::{Event, TileFault, TileOrder, Wanted};
use gridspan_storage::partial::{self, TileWriter, TiledResult};
use gridspan_store::partial_files::{self, receive_into};
use gridspan_transport::Stream;
use tokio::{io::AsyncWriteExt, task::spawn_blocking};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Context,
    partials::{check, partials_of},
    stores::spread,
};

/// The folder of all jobs' slices, and of the partials that previews borrow, within the replica's.
pub const SLICES: &str = "slices";

/// The fetches under way, each of which stops when it is removed.
#[derive(Default)]
pub struct TileIo {
    fetches: BTreeMap<(JobId, Wanted), AbortOnDropHandle<()>>,
}

/// Slices do not outlive the process that fetched them.
pub fn remove_old_slices(data: &ClaimedFolder) {
    for folder in fs::read_dir(data.entry(SLICES)).into_iter().flatten().flatten() {
        spawn_blocking(move || fs::remove_dir_all(folder.path()));
    }
}

impl TileIo {
    pub fn retain(&mut self, context: &Context, is_kept: impl Fn(JobId) -> bool) {
        self.fetches.retain(|&(job, _), _| is_kept(job));
        let mut all = context.tiled.lock().unwrap();
        drop(BackgroundDrop::new(Vec::from_iter(all.extract_if(.., |&job, _| !is_kept(job)))));
    }

    pub async fn carry_out(&mut self, context: Arc<Context>, job: JobId, order: TileOrder) {
        match order {
            TileOrder::Fetch { wanted, from, priority } => {
                let result = open(&context, job).await;
                self.fetches.retain(|_, fetch| !fetch.is_finished());
                let task = tokio::spawn(async move {
                    let outcome = fetch(&context, job, result, wanted, from, priority).await;
                    context.tell_reducer(Event::Fetched { job, wanted, outcome }).await;
                });
                self.fetches.insert((job, wanted), AbortOnDropHandle::new(task));
            }
            TileOrder::Abandon(wanted) => drop(self.fetches.remove(&(job, wanted))),
            TileOrder::Discard(slice) => {
                if let Some(result) = tiles_of(&context, job) {
                    blocking(move || result.remove_slice(slice)).await;
                }
            }
            TileOrder::Make { tile, ingredients } => {
                let result = open(&context, job).await.map_err(disk_fault);
                let writer =
                    result.and_then(|result| result.writer(tile).ok_or(TileFault::Passing));
                tokio::spawn(async move {
                    let outcome = make(&context, job, writer, ingredients).await;
                    check_once_settled(&context, job);
                    context.tell_reducer(Event::Made { job, tile, outcome }).await;
                });
            }
            TileOrder::Seal { names, inputs } => {
                context.finishing.send_modify(|results| *results += 1);
                let is_spread = !context.stores.placement(|all| all.tiles_by_host(job)).is_empty();
                let own = if is_spread { None } else { Some(open(&context, job).await) };
                tokio::spawn(seal(context, job, own, names, inputs));
            }
            TileOrder::DiscardAll => self.retain(&context, |other| other != job),
        }
    }
}

pub fn tiles_of(context: &Context, job: JobId) -> Option<Arc<TiledResult>> {
    context.tiled.lock().unwrap().get(&job).cloned()
}

async fn open(context: &Context, job: JobId) -> io::Result<Arc<TiledResult>> {
    if let Some(result) = tiles_of(context, job) {
        return Ok(result);
    }
    let partials = partials_of(context, job)?;
    let blob_store = context.blob_store.clone();
    let folder = context.data.entry(SLICES);
    let begin = move || {
        fs::create_dir_all(&folder)?;
        gridspan_daemon::private::keep_from_accounts(&folder);
        TiledResult::new(&partials, &blob_store, &folder)
    };
    let result = Arc::new(blocking(begin).await?);
    context.tiled.lock().unwrap().insert(job, result.clone());
    Ok(result)
}

/// For when a tile has just been written. A check that is passed over because another runs is made up
/// for by the next tile's, or by the seal.
fn check_once_settled(context: &Context, job: JobId) {
    let Some(result) = context.tiled.lock().unwrap().get(&job).map(Arc::downgrade) else { return };
    let written_at = Instant::now();
    tokio::spawn(async move {
        tokio::time::sleep(TILE_SETTLING).await;
        spawn_blocking(move || {
            result.upgrade().map(|result| result.check_tiles_written_before(written_at))
        });
    });
}

fn disk_fault(error: impl ToString) -> TileFault {
    let why = error.to_string();
    tracing::warn!(why, "cannot keep a slice or a tile");
    TileFault::Disk(why)
}

async fn make(
    context: &Context,
    job: JobId,
    writer: Result<TileWriter, TileFault>,
    ingredients: Vec<Ingredient>,
) -> Result<(), TileFault> {
    let writer = writer?;
    let (outcome, ingredients) = blocking(move || (writer.make(&ingredients), ingredients)).await;
    let Err(partial::Error::Unreadable(id)) = outcome else { return outcome.map_err(disk_fault) };
    let culprit = ingredients.into_iter().find(|ingredient| ingredient.partial().id == id);
    let culprit = culprit.expect("only the ingredients are read");
    if let Ingredient::Whole(_) = culprit {
        report_anew(context, job, id).await;
    }
    Err(TileFault::Unreadable(culprit))
}

/// Tells the reducer what has become of a partial that is not as it was described.
async fn report_anew(context: &Context, job: JobId, partial: PartialId) {
    let Ok(partials) = partials_of(context, job) else { return };
    let event = match check(&partials, partial).await {
        Some(extent) => Event::Stored { job, partial, extent },
        None => Event::Damaged { job, partial },
    };
    context.tell_reducer(event).await;
}

/// Carries on if the job ends meanwhile: every replica is to have the result.
/// Without tiles of its `own`, it has the store hosts seal theirs.
async fn seal(
    context: Arc<Context>,
    job: JobId,
    own: Option<io::Result<Arc<TiledResult>>>,
    names: Vec<TileName>,
    inputs: InputDigest,
) {
    let started = Instant::now();
    let sealed = match own {
        Some(result) => blocking(move || result?.seal(&names)).await,
        None => spread::seal(&context, job, &names).await,
    };
    let has_failed = sealed.is_err();
    match &sealed {
        Ok(_) => {
            tracing::info!(%job, took_s = started.elapsed().as_secs_f64(), "made the result from tiles")
        }
        Err(error) => tracing::warn!(%job, %error, "cannot make the result from tiles"),
    }
    let outcome =
        sealed.map(|blob| (blob, inputs)).map_err(|error| CombineFault::Disk(error.to_string()));
    context.tell_reducer(Event::Finished { job, outcome }).await;
    if has_failed {
        context.stores.placement(|placement| placement.unseal(job));
    }
    context.finishing.send_modify(|results| *results -= 1);
}

/// It has no limit. The reducer gives up on a replica that is sick.
async fn fetch(
    context: &Context,
    job: JobId,
    result: io::Result<Arc<TiledResult>>,
    wanted: Wanted,
    from: Peer,
    priority: Priority,
) -> Result<(), TileFault> {
    // The last to let go of it removes its files.
    let result = BackgroundDrop::new(result.map_err(disk_fault)?);
    let explain = |broken| match broken {
        TransferError::Sink(error) => disk_fault(error),
        TransferError::Source(error) => {
            tracing::debug!(%job, ?wanted, %from, %error, "could not fetch for a tile");
            TileFault::Passing
        }
    };
    let call = match wanted {
        Wanted::Slice(slice) => Call::Slice { job, slice },
        Wanted::Tile(tile, name) => Call::Tile { job, tile, name },
    };
    let stream = calls::call_replica(&context.fabric, from, priority, &call).await;
    let mut stream = stream.map_err(TransferError::Source).map_err(explain)?;
    match wanted {
        Wanted::Slice(slice) => receive_slice(&mut stream, &result, slice).await.map_err(explain),
        Wanted::Tile(tile, name) => {
            let writer = result.writer(tile).ok_or(TileFault::Passing)?;
            let place = result.layout().bytes(tile);
            let received =
                receive_into(&mut stream, writer, place.end - place.start, UNTIL_LOST).await;
            received.map_err(explain)?.finish(name);
            check_once_settled(context, job);
            Ok(())
        }
    }
}

async fn receive_slice(
    stream: &mut Stream,
    result: &Arc<TiledResult>,
    slice: Slice,
) -> Result<(), TransferError> {
    transfer::wait_until_ready(stream, UNTIL_LOST).await.map_err(TransferError::Source)?;
    let bytes =
        transfer::receive_length(stream, UNTIL_LOST).await.map_err(TransferError::Source)?;
    let shared = result.clone();
    let (file, _claim) =
        blocking(move || shared.begin_slice(bytes)).await.map_err(TransferError::Sink)?;
    let file = receive_into(stream, file, bytes, UNTIL_LOST).await?;
    count_written(Purpose::Partials, bytes);
    let shared = result.clone();
    let adopted = blocking(move || shared.adopt_slice(slice, file)).await;
    adopted.map_err(|error| TransferError::Sink(io::Error::other(error)))
}

pub async fn give_slice(
    context: &Context,
    job: JobId,
    slice: Slice,
    stream: &mut Stream,
) -> io::Result<()> {
    let partials = partials_of(context, job)?;
    let cutting = blocking(move || partials.cut(slice));
    // The caller gives up by itself on a replica that is sick.
    let cut = transfer::get_ready(stream, cutting, std::future::pending()).await?;
    if let Err(partial::Error::Unreadable(id)) = cut {
        report_anew(context, job, id).await;
    }
    partial_files::send(stream, cut.ok()).await
}

pub async fn give_tile(
    context: &Context,
    job: JobId,
    tile: Tile,
    name: TileName,
    stream: &mut Stream,
) -> io::Result<()> {
    let result = tiles_of(context, job).filter(|result| tile < result.layout().count());
    let result = BackgroundDrop::new(result.ok_or(io::ErrorKind::NotFound)?);
    for number in result.blocks(tile) {
        let result = Arc::clone(&result);
        let block = blocking(move || result.read_block(tile, name, number)).await?;
        stream.write_all(&block).await?;
    }
    Ok(())
}
