//! The tiles of a job's cropped files on this node, and the boxes that are cut from them.

use std::{
    fs, io,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::future::try_join_all;
use gridspan_blob::Medium;
use gridspan_executor::Task;
use gridspan_fetch::Holder;
use gridspan_io::{tasks::blocking, transfer::INTRA_SITE_STALL};
use gridspan_model::{
    Chunk, FileId,
    blocks::Block,
    job::{Boxes, Crop, Origin},
};
use gridspan_protocol::message::ChunkFault;
use gridspan_software::shared_folder::is_in_memory;
use gridspan_store::download::{Download, Stop};
use tokio::{
    runtime::Handle,
    sync::OnceCell,
    time::{sleep, timeout},
};

use super::{
    Context, compute::own_fault, host::SharedFolder, job::NodeJob, prepare::HostProviders,
};

/// The pause before a disk that has refused a tile is tried again.
const RETRY: Duration = Duration::from_secs(1);

/// A node's state for one job's crops.
#[derive(Default)]
pub struct Tiles {
    /// For each crop.
    downloads: OnceCell<Vec<Arc<Download>>>,
    /// For each crop, once the host has the job's other files.
    boxes: OnceCell<Vec<Boxes>>,
    folder: Mutex<Option<SharedFolder>>,
    /// Why the disk last refused a tile.
    trouble: Arc<Mutex<Option<String>>>,
}

impl Tiles {
    /// The copy of a cropped file, which other hosts may ask for tiles.
    pub fn of_file(&self, file: FileId) -> Option<Arc<Download>> {
        self.downloads.get()?.iter().find(|download| download.file == file).cloned()
    }

    /// Where the chunks' boxes are, if the job has had any cut.
    pub fn folder(&self) -> Option<PathBuf> {
        self.folder.lock().unwrap().as_ref().map(|folder| folder.path.clone())
    }

    fn folder_in_place(&self) -> Option<PathBuf> {
        self.folder.lock().unwrap().as_ref().filter(|it| it.is_in_place()).map(|it| it.path.clone())
    }

    /// Whether the boxes that a kernel has just read were as they had been cut. Memory does not rot.
    pub async fn has_stayed_intact(&self, task: Task) -> bool {
        match self.folder().is_none_or(|folder| is_in_memory(&folder)) {
            true => has_boxes(&task),
            false => blocking(move || task.is_intact()).await,
        }
    }
}

impl Drop for Tiles {
    fn drop(&mut self) {
        self.downloads.get().into_iter().flatten().for_each(|download| download.closed.cancel());
    }
}

/// One for each crop. They fetch whatever is wanted for as long as the job is open.
pub async fn downloads<'a>(
    context: &Arc<Context>,
    job: &'a NodeJob,
) -> io::Result<&'a [Arc<Download>]> {
    let start = async |crop: &Crop| {
        let file = job.work.file_named(&crop.name).ok_or(io::ErrorKind::NotFound)?;
        let blob = context.store.create(crop.tiling.blocks(), Medium::Disk).await?;
        let download = Download::new(job.id, file, blob);
        download.assume_whole(Holder::Leader);
        io::Result::Ok(download)
    };
    let start_all = || async {
        let all = try_join_all(Vec::from_iter(job.work.crops.iter().map(start))).await?;
        for download in &all {
            let fetching =
                keep_fetching(context.clone(), download.clone(), job.tiles.trouble.clone());
            tokio::spawn(download.closed.clone().run_until_cancelled_owned(fetching));
        }
        Ok(all)
    };
    job.tiles.downloads.get_or_try_init(start_all).await.map(Vec::as_slice)
}

async fn keep_fetching(
    context: Arc<Context>,
    download: Arc<Download>,
    trouble: Arc<Mutex<Option<String>>>,
) {
    loop {
        let why =
            match download.run(&HostProviders { context: &context, download: &download }).await {
                Stop::Disk(error) => error.to_string(),
                Stop::Fatal(why) => why,
            };
        *trouble.lock().unwrap() = Some(format!("cannot keep a cropped file's tiles: {why}"));
        sleep(RETRY).await;
    }
}

/// What the chunk's kernel is given. It waits for the chunk's tiles.
pub async fn task(
    context: &Arc<Context>,
    job: &Arc<NodeJob>,
    chunk: Chunk,
) -> Result<Task, ChunkFault> {
    let mut task = Task::from(job.work.survey.number_of(chunk));
    if job.work.crops.is_empty() {
        return Ok(task);
    }
    let boxes = job.tiles.boxes.get_or_try_init(|| read_boxes(job)).await?;
    let folder = job.tiles.folder_in_place().map_or_else(|| new_folder(context, job), Ok)?;
    let downloads = downloads(context, job).await.map_err(own_fault)?;
    for (place, download) in downloads.iter().enumerate() {
        let region = boxes[place].of(task.number).to_vec();
        let tiles = job.work.crops[place].tiling.blocks_of(&region);
        let lacking = Vec::from_iter(tiles.filter(|&tile| !download.blob.has(tile)));
        download.want(lacking.iter().copied());
        for tile in lacking {
            while timeout(INTRA_SITE_STALL, download.blob.arrival(tile)).await.is_err() {
                if download.starved_for() >= INTRA_SITE_STALL {
                    let trouble = job.tiles.trouble.lock().unwrap().take();
                    return Err(trouble.map_or(ChunkFault::Input, own_fault));
                }
            }
        }
        let (job, download, folder) = (job.clone(), download.clone(), folder.clone());
        let cut = move || {
            let read = |tile| Handle::current().block_on(download.blob.read(tile as Block));
            task.add_box(&job.work.crops[place], &region, &folder, read).map(|()| task)
        };
        task = blocking(cut).await.map_err(|error| match error.kind() {
            // A tile has rotted, or the folder has just gone. The next attempt replaces either.
            io::ErrorKind::InvalidData | io::ErrorKind::NotFound => ChunkFault::Input,
            _ => own_fault(error),
        })?;
    }
    Ok(task)
}

/// False if they have been removed since they were cut.
pub fn has_boxes(task: &Task) -> bool {
    task.files().all(|(_, path)| path.exists())
}

/// The job's runner goes with the old folder, since its sandboxes show no other.
fn new_folder(context: &Context, job: &NodeJob) -> Result<PathBuf, ChunkFault> {
    let mut runner = job.runner.lock().unwrap();
    if let Some(folder) = job.tiles.folder_in_place() {
        return Ok(folder);
    }
    let copy = job.files.on_host.ready_copy().filter(|copy| copy.exists());
    let folder =
        context.host.folder_beside(&copy.ok_or(ChunkFault::Unprepared)?).map_err(own_fault)?;
    let path = folder.path.clone();
    *job.tiles.folder.lock().unwrap() = Some(folder);
    runner.take().inspect(|(.., runner)| runner.stop_idle_kernels());
    Ok(path)
}

async fn read_boxes(job: &Arc<NodeJob>) -> Result<Vec<Boxes>, ChunkFault> {
    let copy = job.files.on_host.ready_copy().ok_or(ChunkFault::Unprepared)?;
    let job = job.clone();
    let read = move || {
        let paths = Vec::from_iter(job.files.paths_in(&copy));
        let read = |crop: &Crop| {
            let file = job.work.file_named(&Crop::boxes_file(&crop.name))?;
            let text = fs::read(&paths[file.0]).ok()?;
            // They are kept for the whole job, so a check of the copy around each chunk would not do.
            let is_sound = matches!(job.work.file(file).origin, Origin::Uploaded(blob) if blake3::hash(&text) == blob.digest.0);
            if !is_sound {
                let _ = fs::remove_dir_all(&copy);
                return None;
            }
            Boxes::parse(&text, &crop.tiling.shape, job.work.survey.input_chunks()).ok()
        };
        job.work.crops.iter().map(read).collect::<Option<_>>()
    };
    blocking(read).await.ok_or(ChunkFault::Unprepared)
}
