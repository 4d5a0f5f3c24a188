//! Brings a job's files to this host, down the site's tree.

use std::{
    fs::{self, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{TryStreamExt, stream};
use gridspan_schedule::{call::Call, worker::Upstream};
use tokio::time::sleep;

use super::{Context, job::Job};
use crate::{
    arriving::Arriving,
    transfer::{self, Broken, NEAR_STALL},
};

/// The upstream is usually told of the job in the same instant, so the first retry is quick.
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// Small files do not wait for a large one, and many files do not take many connections.
const CONCURRENT_FILES: usize = 4;

pub struct Copy {
    folder: PathBuf,
    pub files: Vec<Arriving>,
}

pub async fn prepare(
    context: Arc<Context>,
    job: io::Result<Arc<Job>>,
    from: Upstream,
) -> Result<(), String> {
    let outcome = async { fill(&context, &*job?, from).await }.await;
    outcome.map_err(|error| format!("cannot keep the job's files: {error}"))
}

async fn fill(context: &Context, job: &Job, from: Upstream) -> io::Result<()> {
    let (copy, began) = (resume(job)?, Instant::now());
    let files = stream::iter((0..copy.files.len()).map(Ok));
    let fetch = |file| fetch(context, Call::Pieces { job: job.id, file }, from, &copy.files[file]);
    files.try_for_each_concurrent(CONCURRENT_FILES, fetch).await?;
    tracing::info!(job = %job.id, seconds = began.elapsed().as_secs_f64(), "the files have arrived");
    job.on_host.publish(&copy.folder)
}

fn resume(job: &Job) -> io::Result<Arc<Copy>> {
    let mut slot = job.copy.lock().unwrap();
    let is_sound = |copy: &Arc<Copy>| {
        job.paths_in(&copy.folder).all(|path| path.exists())
            && (!copy.files.iter().all(Arriving::is_whole) || is_intact(job, &copy.folder))
    };
    if let Some(copy) = slot.clone().filter(is_sound) {
        return Ok(copy);
    }
    let folder = job.on_host.new_copy()?;
    let files = job.paths_in(&folder).zip(&job.work.files);
    let files =
        files.map(|(path, file)| create(&path, file.origin.bytes())).collect::<Result<_, _>>();
    let files = files.inspect_err(|_| drop(fs::remove_dir_all(&folder)))?;
    Ok(slot.insert(Arc::new(Copy { folder, files })).clone())
}

pub fn is_intact(job: &Job, copy: &Path) -> bool {
    let mut files = job.paths_in(copy).zip(&job.work.files);
    files.all(|(path, file)| path.metadata().is_ok_and(|about| about.len() == file.origin.bytes()))
}

/// Any of them may be a program, and none is for a kernel to change.
fn create(path: &Path, bytes: u64) -> io::Result<Arriving> {
    path.parent().map_or(Ok(()), fs::create_dir)?;
    let file = Arriving::create(path, bytes)?;
    fs::set_permissions(path, Permissions::from_mode(0o500))?;
    Ok(file)
}

async fn fetch(context: &Context, call: Call, from: Upstream, file: &Arriving) -> io::Result<()> {
    let mut pause = FIRST_PAUSE;
    while !file.is_whole() {
        match take_pieces(context, &call, from, file).await {
            Ok(()) => {}
            Err(Broken::Sink(error)) => return Err(error),
            Err(Broken::Source(error)) => {
                tracing::debug!(?from, %error, "the upstream is away");
                sleep(pause).await;
                pause = LONGEST_PAUSE.min(pause * 2);
            }
        }
    }
    Ok(())
}

async fn take_pieces(
    context: &Context,
    call: &Call,
    from: Upstream,
    file: &Arriving,
) -> Result<(), Broken> {
    let stream = match from {
        Upstream::Gateway(gateway) => context.call_gateway(gateway, call).await,
        Upstream::Node(address) => transfer::call_node(&context.fabric, address, call).await,
    };
    let (mut stream, mut bytes) = (stream.map_err(Broken::Source)?, Vec::new());
    file.ask(&mut stream).await.map_err(Broken::Source)?;
    while !file.is_whole() {
        let piece = file.receive(&mut stream, &mut bytes, NEAR_STALL).await;
        file.store(piece.map_err(Broken::Source)?, &bytes).map_err(Broken::Sink)?;
    }
    Ok(())
}
