//! The tiles of a job's cropped files on this host, and the boxes that a node cuts from them.

mod box_list;
mod sources;
mod store;
mod supply;

use std::{
    fs, io,
    ops::Range,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use gridspan_executor::{SpareBox, Task};
use gridspan_io::tasks::blocking;
use gridspan_model::{
    Chunk,
    blocks::Block,
    job::{Crop, Origin},
};
use gridspan_protocol::{message::ChunkFault, tiles::TileList};
use gridspan_software::shared_folder::is_in_memory;
use tokio::sync::OnceCell;
use tokio_util::sync::CancellationToken;

use self::{
    box_list::BoxList,
    sources::Sources,
    store::{Room, TileStore},
    supply::Supply,
};
use super::{Context, compute::own_fault, host::SharedFolder, job::NodeJob};

/// One job's tiles may take this part of the node's budget for the disk.
const PARTS_OF_DISK: u64 = 2;

/// A node's state for one job's crops.
#[derive(Default)]
pub struct Tiles {
    /// For each crop.
    supplies: OnceCell<Vec<Arc<Supply>>>,
    /// For each crop, once the host has the job's other files.
    box_lists: Mutex<Vec<BoxList>>,
    folder: Mutex<Option<SharedFolder>>,
    /// `None` unless every kernel of the job exits after its chunk, and none can change its box.
    spare_boxes: Mutex<Option<Vec<SpareBox>>>,
    closed: CancellationToken,
}

impl Tiles {
    /// Where the chunks' boxes are, if the job has had any cut.
    pub fn folder(&self) -> Option<PathBuf> {
        self.folder.lock().unwrap().as_ref().map(|folder| folder.path.clone())
    }

    fn folder_in_place(&self) -> Option<PathBuf> {
        self.folder.lock().unwrap().as_ref().filter(|it| it.is_in_place()).map(|it| it.path.clone())
    }

    /// Gives their memory back. It blocks.
    pub fn drop_spare_boxes(&self) {
        let spare_boxes = self.spare_boxes.lock().unwrap().as_mut().map(std::mem::take);
        drop(spare_boxes);
    }

    fn spare_box(&self) -> Option<SpareBox> {
        self.spare_boxes.lock().unwrap().get_or_insert_default().pop()
    }

    /// Whether the boxes that a kernel has just read were as they had been cut. Memory does not rot.
    pub async fn has_stayed_intact(&self, task: Task) -> bool {
        match self.folder().is_none_or(|folder| is_in_memory(&folder)) {
            true if !has_boxes(&task) => false,
            true => {
                if let Some(spare_boxes) = &mut *self.spare_boxes.lock().unwrap() {
                    spare_boxes.extend(task.into_spare_boxes());
                }
                true
            }
            false => blocking(move || task.is_intact()).await,
        }
    }
}

impl Drop for Tiles {
    fn drop(&mut self) {
        self.closed.cancel();
    }
}

/// The supply of the tiles that another node asks for, if this one has their job.
pub async fn supply_of(context: &Context, list: &TileList) -> io::Result<Arc<Supply>> {
    let job = context.job(list.job).ok_or(io::ErrorKind::NotFound)?;
    let found = supplies(context, &job).await?.iter().find(|supply| supply.file == list.file);
    found.cloned().ok_or(io::ErrorKind::NotFound.into())
}

/// One for each crop.
async fn supplies<'a>(context: &Context, job: &'a NodeJob) -> io::Result<&'a [Arc<Supply>]> {
    let open_all = || async {
        let sources = Arc::new(Sources::new(job.id));
        let crop_count = job.work.crops.len() as u64;
        let open = |crop: &Crop| {
            let file = job.work.file_named(&crop.name).ok_or(io::ErrorKind::NotFound)?;
            let on_host = context.host.join(job.id)?;
            let spare_bytes = context.hello.resources.spare_memory_bytes(&job.work.needs);
            let room = Room {
                memory_bytes: on_host.room_in_memory(spare_bytes) / crop_count,
                disk_bytes: context.store.disk.total_bytes() / PARTS_OF_DISK / crop_count,
            };
            let store = TileStore::new(on_host, &job.work, (file, crop), room);
            let tile_count = crop.tiling.blocks().count();
            let closed = job.tiles.closed.clone();
            io::Result::Ok(Supply::new((job.id, file), tile_count, store, sources.clone(), closed))
        };
        job.work.crops.iter().map(open).collect::<io::Result<_>>()
    };
    job.tiles.supplies.get_or_try_init(open_all).await.map(Vec::as_slice)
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
    let boxes = read_boxes(job, task.number).await?;
    let folder = job.tiles.folder_in_place().map_or_else(|| new_folder(context, job), Ok)?;
    let supplies = supplies(context, job).await.map_err(own_fault)?;
    for (place, (supply, region)) in supplies.iter().zip(boxes).enumerate() {
        supply.obtain(context, job.work.crops[place].tiling.blocks_of(&region).collect()).await?;
        let may_reuse = !job.work.kernel.long_lived && context.isolation.isolates_users();
        if let Some(spare) = may_reuse.then(|| job.tiles.spare_box()).flatten() {
            task.reuse(spare);
        }
        let (context, job) = (context.clone(), job.clone());
        let (supply, folder) = (supply.clone(), folder.clone());
        let cut = move || {
            let read = |tile| supply.read(&context, tile as Block);
            task.add_box(&job.work.crops[place], &region, &folder, read).map(|()| task)
        };
        task = blocking(cut).await.map_err(|error| match error.kind() {
            // A lost tile has not come again, or the folder has just gone. The next attempt replaces either.
            io::ErrorKind::NotFound => ChunkFault::Input,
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

/// The chunk's box of each crop. A copy whose list is damaged is removed, and so is made again.
async fn read_boxes(job: &Arc<NodeJob>, number: u64) -> Result<Vec<Vec<Range<u64>>>, ChunkFault> {
    let copy = job.files.on_host.ready_copy().ok_or(ChunkFault::Unprepared)?;
    let job = job.clone();
    let read = move || {
        let paths = Vec::from_iter(job.files.paths_in(&copy));
        // Held meanwhile, since all the slots ask for their first box at once.
        let mut lists = job.tiles.box_lists.lock().unwrap();
        let mut read = |(place, crop): (usize, &Crop)| {
            let file = job.work.file_named(&Crop::boxes_file(&crop.name))?;
            if place == lists.len() {
                let text = fs::read(&paths[file.0]).ok()?;
                let is_sound = matches!(job.work.file(file).origin, Origin::Uploaded(blob) if blake3::hash(&text) == blob.digest.0);
                lists.push(is_sound.then(|| BoxList::of(&text))??);
            }
            lists[place].read(&paths[file.0], number, &crop.tiling.shape)
        };
        let boxes: Option<_> = job.work.crops.iter().enumerate().map(&mut read).collect();
        if boxes.is_none() {
            let _ = fs::remove_dir_all(&copy);
        }
        boxes
    };
    blocking(read).await.ok_or(ChunkFault::Unprepared)
}
