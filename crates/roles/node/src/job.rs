//! What a node keeps of one job. It all goes when the last task lets go of this.

use std::{
    collections::BTreeSet,
    io,
    sync::{Arc, Mutex, OnceLock, atomic::AtomicBool},
};

use gridspan_executor::{Runner, ScratchFolder, sandbox::huge_files};
use gridspan_io::tasks::{BackgroundDrop, blocking};
use gridspan_model::{JobId, Needs, PartialId, Resources, Tree, User, job::Divisible};
use gridspan_storage::partial::{MemoryBudget, PartialSet, Partials};
use tokio::sync::watch;

use super::{
    Context,
    copy::JobFiles,
    covers::{Alarm, Covered},
    input::Inputs,
    reads,
    tiles::Tiles,
    unpacked::{self, Unpacked},
    view::JobView,
};

/// All jobs' chunks, outputs and partials may take this part of the node's memory between them.
/// Beyond it they are files.
const PARTS_OF_MEMORY: u64 = 6;

/// A runner, with the files that its kernels are given and what is hidden from them.
pub type LatestRunner = (Arc<Unpacked>, Covered, Arc<Runner>);

/// A node's state for one open job.
pub struct NodeJob {
    pub id: JobId,
    pub owner: User,
    pub work: Arc<Divisible>,
    pub chunks: u64,
    pub partials: BackgroundDrop<PartialSet>,
    /// The leaves that have been reported, and whose outputs are still being taken in.
    pub adopting: watch::Sender<BTreeSet<PartialId>>,
    /// That has failed once. From then on it comes before the report, which can say why.
    pub adopts_first: AtomicBool,
    /// The most that one kernel's output takes of the memory.
    pub output_memory_bytes: u64,
    pub reads: Arc<reads::Watcher>,
    pub view: OnceLock<JobView>,
    /// What [`Context::shows_unpinned`] has found as the first runner was made.
    pub shows_unpinned: OnceLock<bool>,
    pub inputs: Inputs,
    pub tiles: Tiles,
    pub unpacked: unpacked::Latest,
    pub runner: Mutex<Option<LatestRunner>>,
    /// Held while a runner is made, since all the slots ask for the job's first at once.
    pub making_runner: tokio::sync::Mutex<()>,
    pub alarm: Arc<Alarm>,
    pub folder: BackgroundDrop<ScratchFolder>,
    pub files: JobFiles,
}

impl NodeJob {
    pub fn open(
        context: &Context,
        id: JobId,
        owner: User,
        work: Arc<Divisible>,
        chunks: u64,
    ) -> io::Result<Self> {
        if !(1..=Tree::MAX_CHUNKS).contains(&chunks) {
            return Err(io::Error::other(format!("a job cannot have {chunks} chunks")));
        }
        // Kernels' homes lie in it, and a socket's path is short, so it lacks the job's long number.
        let folder = ScratchFolder::new("job-", &context.scratch)?;
        let partials = folder.path().join("partials");
        let partials = Partials::new(partials, id, Tree::new(chunks), work.output.clone())?;
        let limit_bytes = memory_for_partials(&context.hello.resources, &work.needs);
        let memory = MemoryBudget { pool: context.pool.clone(), limit_bytes };
        let memory_for_inputs = MemoryBudget {
            pool: context.pool.clone(),
            limit_bytes: if context.host.has_memory() { limit_bytes } else { 0 },
        };
        // Twice the result, since an output in windows has headers besides its cells.
        let output_memory_bytes =
            partials.result_bytes().map_or(limit_bytes, |it| it.saturating_mul(2));
        Ok(Self {
            output_memory_bytes,
            adopting: watch::Sender::default(),
            adopts_first: AtomicBool::default(),
            id,
            owner,
            partials: BackgroundDrop::new(
                PartialSet::new(partials, memory).with_huge_files(huge_files::create),
            ),
            inputs: Inputs::new(folder.path(), memory_for_inputs),
            files: JobFiles::new(work.clone(), context.host.join(id)?),
            tiles: Tiles::default(),
            view: OnceLock::new(),
            shows_unpinned: OnceLock::new(),
            reads: reads::Watcher::new(
                context,
                reads::Reader {
                    job: id,
                    owner,
                    kernel: work.kernel.clone(),
                    allows_site_builds: work.acceptance.allowed.site_builds,
                    ranks_view: None,
                },
            ),
            work,
            chunks,
            unpacked: unpacked::Latest::default(),
            runner: Mutex::default(),
            making_runner: tokio::sync::Mutex::default(),
            alarm: Arc::default(),
            folder: BackgroundDrop::new(folder),
        })
    }

    /// Waits until the partial is no longer being made from its kernel's output.
    pub async fn adopted(&self, partial: PartialId) {
        let mut adopting = self.adopting.subscribe();
        let done = adopting.wait_for(|all| !all.contains(&partial)).await;
        drop(done.expect("the job holds the sender"));
    }

    /// Should this overtake a new partial of the same name, that one is computed again.
    pub async fn discard(self: Arc<Self>, partial: PartialId) {
        self.adopted(partial).await;
        blocking(move || self.partials.remove(partial)).await;
    }
}

/// The node's usual part of its memory, or less if the job's chunks have asked for most of it.
fn memory_for_partials(node: &Resources, needs: &Needs) -> u64 {
    let spare = node.spare_memory_bytes(needs);
    (node.capacity.memory_bytes / PARTS_OF_MEMORY).min(spare / 2)
}
