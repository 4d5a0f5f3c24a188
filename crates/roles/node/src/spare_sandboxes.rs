//! Sandboxes that outlast their job, for a user who runs one short command again and again.
//!
//! A sandbox takes longer to make than a short chunk takes to run. Once a job has come twice in quick
//! succession, its sandboxes are cleared as between two chunks, and wait for the next that is like it.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use gridspan_executor::{CleanSandboxes, ScratchFolder, Setup};
use gridspan_io::tasks::BackgroundDrop;
use gridspan_model::{
    User,
    job::Divisible,
    software::{self, Software},
};

use super::{Context, covers::Covered, host::SharedFolder, unpacked::Unpacked, warm};

/// After a longer pause, new sandboxes add little to the time between two jobs.
const KEPT_FOR: Duration = Duration::from_secs(3);

/// Each kind of job may have a sandbox for every slot.
const MOST_KINDS: usize = 8;

/// Larger files take longer to arrive than sandboxes take to make, and links would keep their room.
const MOST_FILE_BYTES: u64 = 8 << 20;

/// The kinds of job that have lately run here, the latest last.
#[derive(Default)]
pub struct SpareSandboxes(Mutex<Vec<Kind>>);

struct Kind {
    key: blake3::Hash,
    covered: Covered,
    used: Instant,
    /// From its second job on.
    pool: Option<Arc<Pool>>,
}

/// The sandboxes of one kind of job. The open jobs that use them hold it too.
pub struct Pool {
    pub sandboxes: Arc<CleanSandboxes>,
    /// Keeps the software and the folders that they show.
    _unpacked: Arc<Unpacked>,
    links: SharedFolder,
    /// The sandboxes have their own folders in it.
    pub folder: BackgroundDrop<ScratchFolder>,
}

/// Whether a job's sandboxes show nothing of it but a few small files.
pub fn could_serve(work: &Divisible) -> bool {
    let kernel = &work.kernel;
    let is_software = |name: &str| kernel.software.is_some() && name == software::FILE_NAME;
    let plain = work.files.iter().filter(|file| !is_software(&file.name));
    !kernel.long_lived
        && kernel.collecting.is_none()
        && kernel.checkpointing.is_none()
        && kernel.software != Some(Software::Image)
        && work.needs.nodes.get() == 1
        && work.crops.is_empty()
        && plain.map(|file| file.origin.bytes()).fold(0, u64::saturating_add) <= MOST_FILE_BYTES
}

/// A hash of all that a job's sandboxes are made from. Each goes on showing the very folders that were
/// at its paths when it was made, so those count too. It blocks.
pub fn key(owner: User, setup: &Setup, files: &Unpacked) -> io::Result<blake3::Hash> {
    let policy = &setup.policy;
    let identify = |path: &PathBuf| {
        let about = path.metadata().ok()?;
        Some((fs::canonicalize(path).ok()?, about.dev(), about.ino(), about.created().ok()))
    };
    let paths = [&policy.readable, &policy.writable, &policy.hidden].into_iter().flatten();
    let shown = Vec::from_iter(paths.map(identify));
    let all = (warm::key(owner, &[], setup, files)?, shown, &policy.keys, &policy.destinations);
    Ok(blake3::hash(format!("{all:?}").as_bytes()))
}

impl SpareSandboxes {
    /// `None` for the first job of its kind.
    pub fn share(
        &self,
        context: &Context,
        key: blake3::Hash,
        covered: &Covered,
        files: &Arc<Unpacked>,
    ) -> io::Result<Option<Arc<Pool>>> {
        let mut kinds = self.0.lock().unwrap();
        let earlier = kinds.extract_if(.., |kind| kind.key == key).next();
        let pool = match earlier.filter(|kind| kind.covered == *covered).map(|kind| kind.pool) {
            None => None,
            Some(Some(pool)) if pool.links.is_in_place() => Some(pool),
            Some(_) => {
                let links = context.host.folder_beside(&files.copy)?;
                let sandboxes = Arc::new(CleanSandboxes::shared(links.path.clone()));
                let folder = BackgroundDrop::new(ScratchFolder::new("set-", &context.scratch)?);
                Some(Arc::new(Pool { sandboxes, _unpacked: files.clone(), links, folder }))
            }
        };
        if kinds.len() == MOST_KINDS {
            kinds.remove(0);
        }
        kinds.push(Kind {
            key,
            covered: covered.clone(),
            used: Instant::now(),
            pool: pool.clone(),
        });
        Ok(pool)
    }

    /// Forgets the kinds of which no job has begun for a while.
    pub fn expire(&self) {
        self.0.lock().unwrap().retain(|kind| kind.used.elapsed() < KEPT_FOR);
    }
}
