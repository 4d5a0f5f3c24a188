//! What a site's leader keeps of one job.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use gridspan_model::{
    Chunk, FileId, JobId,
    job::{ChunkIndex, Divisible},
};
use tokio::sync::watch;

use super::{buffer::Kept, gather::Door};

pub struct Job {
    pub id: JobId,
    pub work: Arc<Divisible>,
    pub index: ChunkIndex,
    /// A chunk has its place from when its fetch begins, so a fetch that is stopped leaves nothing.
    pub chunks: Mutex<HashMap<Chunk, Arc<Kept>>>,
    /// The files whose broadcast this site has joined.
    pub files: watch::Sender<HashMap<FileId, Door>>,
}

impl Job {
    pub fn new(id: JobId, work: Arc<Divisible>) -> Self {
        let index = ChunkIndex::new(work.clone());
        Self { id, work, index, chunks: Mutex::default(), files: watch::Sender::default() }
    }
}
