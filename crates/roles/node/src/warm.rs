//! Long-lived kernels that wait on the node for their user's next job.
//!
//! Jobs share kernels only if they agree in all that a kernel starts with, apart from the bytes of
//! their plain files of data. Waiting kernels hold no slot, so beside other work they stay only while
//! there is memory to spare and they do not compute.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Read},
    path::Path,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use gridspan_executor::{IdleKernels, Setup, sandbox::is_software};
use gridspan_io::tasks::BackgroundDrop;
use gridspan_model::{
    User,
    job::{Crop, Kernel, Program},
    software::Software,
};
use gridspan_protocol::{message::Usage, pins::Pins};
use gridspan_software::shared_folder::is_in_memory;
use gridspan_view::Mounts;
use tokio::time::sleep;

use super::{
    Context, classes::Classes, covers::Covered, host::SharedFolder, job::NodeJob, scope::ELF,
    session::host_usage, unpacked::Unpacked,
};

/// Long enough for an optimiser's step between two jobs, or for a user to look at a result.
const KEPT_FOR: Duration = Duration::from_secs(600);
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

/// Each kernel takes descriptors and a sandbox, however little memory it has.
const MOST_WAITING_POOLS: usize = 8;

/// Waiting kernels may have this part of the memory that the open jobs' chunks have not asked for.
const PARTS_OF_SPARE_MEMORY: u64 = 2;

/// Chunks need not say what they will take, so this part of the host's memory must also be free.
const PARTS_TO_STAY_FREE: u64 = 4;

/// All of a node's warm kernels.
#[derive(Default)]
pub struct WarmKernels(Mutex<Vec<Pool>>);

/// The kernels that some jobs share.
struct Pool {
    key: blake3::Hash,
    owner: User,
    covered: Covered,
    /// Of kernels with a view. One job at a time has them.
    mounts: Option<Arc<Mounts>>,
    /// The runners of those jobs that are open hold it too.
    kernels: Arc<IdleKernels>,
    classes: Arc<Classes>,
    used: Instant,
    /// What its kernels held when they were last weighed.
    memory_bytes: Option<u64>,
    /// Keeps the software and the folders that they run from.
    _unpacked: Arc<Unpacked>,
    links: SharedFolder,
}

impl WarmKernels {
    pub fn share(
        &self,
        context: &Context,
        key: blake3::Hash,
        (owner, covered): (User, &Covered),
        files: &Arc<Unpacked>,
        mounts: Option<Arc<Mounts>>,
    ) -> io::Result<(Arc<IdleKernels>, Arc<Classes>)> {
        let mut pools = self.0.lock().unwrap();
        let fits = |pool: &&mut Pool| {
            pool.key == key
                && pool.has(mounts.as_ref())
                && pool.covered == *covered
                && pool.links.is_in_place()
        };
        if let Some(pool) = pools.iter_mut().find(fits) {
            pool.used = Instant::now();
            pool.memory_bytes = None;
            return Ok((pool.kernels.clone(), pool.classes.clone()));
        }
        let links = context.host.folder_beside(&files.copy)?;
        let kernels = Arc::new(IdleKernels::warm(links.path.clone()));
        let (used, _unpacked) = (Instant::now(), files.clone());
        let classes = Arc::<Classes>::default();
        pools.push(Pool {
            classes: classes.clone(),
            key,
            owner,
            covered: covered.clone(),
            mounts,
            kernels: kernels.clone(),
            used,
            memory_bytes: None,
            _unpacked,
            links,
        });
        Ok((kernels, classes))
    }

    /// The mounts of kernels whose job has ended, and all that those have been served.
    pub fn claim(&self, key: blake3::Hash) -> Option<(Arc<Mounts>, Pins)> {
        let pools = self.0.lock().unwrap();
        let mut mounts = pools.iter().filter(|pool| pool.key == key).flat_map(|pool| &pool.mounts);
        mounts.find_map(|mounts| Some((mounts.clone(), mounts.claim()?)))
    }

    pub fn stop_users_of(&self, mounts: &Arc<Mounts>) {
        self.0.lock().unwrap().retain(|pool| !pool.has(Some(mounts)));
    }

    pub fn owners(&self) -> BTreeSet<User> {
        self.0.lock().unwrap().iter().map(|pool| pool.owner).collect()
    }

    /// Stops those of this user's whose sandboxes cover up something else, once no job uses them.
    pub fn stop_outdated(&self, user: User, covered: &Covered) {
        let stays =
            |pool: &Pool| pool.owner != user || pool.covered == *covered || pool.is_in_use();
        self.0.lock().unwrap().retain(stays);
    }

    pub fn stop_where(&self, is_barred: impl Fn(User) -> bool) {
        let mut pools = self.0.lock().unwrap();
        pools.extract_if(.., |pool| is_barred(pool.owner)).for_each(|pool| pool.kernels.stop());
    }

    /// Stops those that no open job uses.
    pub fn stop_waiting(&self) {
        self.0.lock().unwrap().retain(Pool::is_in_use);
    }

    /// Stops those that have waited longest, until the rest leave room for the open jobs.
    pub fn make_way(&self, context: &Context) {
        if self.0.lock().unwrap().iter().all(Pool::is_in_use) {
            return;
        }
        let Some(mut room_bytes) = room_beside_jobs(context) else { return };
        let mut pools = self.0.lock().unwrap();
        pools.sort_by_key(|pool| Reverse(pool.used));
        let mut places = 0..MOST_WAITING_POOLS;
        pools.retain_mut(|pool| {
            pool.is_in_use() || {
                let bytes = *pool.memory_bytes.get_or_insert_with(|| pool.kernels.memory_bytes());
                let fits = bytes < room_bytes && places.next().is_some();
                room_bytes -= if fits { bytes } else { 0 };
                fits
            }
        });
    }
}

/// How much memory waiting kernels may hold. `None` if the node has no job.
fn room_beside_jobs(context: &Context) -> Option<u64> {
    let spare = |job: &Arc<NodeJob>| context.hello.resources.spare_memory_bytes(&job.work.needs);
    let spare_bytes = context.jobs.lock().unwrap().values().map(spare).min()?;
    let has_free =
        |host: Usage| host.total_mib - host.used_mib > host.total_mib / PARTS_TO_STAY_FREE;
    Some(if host_usage().is_some_and(has_free) { spare_bytes / PARTS_OF_SPARE_MEMORY } else { 0 })
}

impl Pool {
    fn has(&self, mounts: Option<&Arc<Mounts>>) -> bool {
        self.mounts.as_ref().map(Arc::as_ptr) == mounts.map(Arc::as_ptr)
    }

    fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.kernels) > 1
    }
}

/// Stops the kernels that have waited too long, and those of users who have been revoked.
pub async fn expire(context: Arc<Context>) {
    loop {
        sleep(REVIEW_INTERVAL).await;
        let membership = context.fabric.credentials().membership();
        let is_revoked =
            |user: User| membership.as_ref().is_some_and(|it| it.is_revoked(user.peer()));
        context.warm.make_way(&context);
        let has_jobs = !context.jobs.lock().unwrap().is_empty();
        drop(context.open_software.take_unused(KEPT_FOR).map(BackgroundDrop::new));
        context.warm.0.lock().unwrap().retain_mut(|pool| {
            if has_jobs && !pool.is_in_use() {
                pool.kernels.stop_restless();
                pool.memory_bytes = None;
            }
            pool.used = if pool.is_in_use() { Instant::now() } else { pool.used };
            pool.is_in_use() || (pool.used.elapsed() < KEPT_FOR && !is_revoked(pool.owner))
        });
    }
}

/// A hash of all that a job's kernels start with. What one has read outside its job is checked as
/// the next job takes it over. It blocks, to read their program.
pub fn key(
    owner: User,
    crops: &[Crop],
    setup: &Setup,
    files: &Unpacked,
) -> io::Result<blake3::Hash> {
    let Setup { kernel, acceptance, policy, demand, .. } = setup;
    let hash = |path: &Path| Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize());
    let sent = setup.files.iter().filter(|(name, path)| is_code(kernel, name, path));
    let image = setup.software.iter().filter(|it| it.kind == Software::Image).map(|it| &it.path);
    let programs: io::Result<Vec<_>> =
        sent.map(|it| &it.1).chain(image).map(|it| hash(it)).collect();
    let names = Vec::from_iter(setup.files.iter().map(|(name, path)| (name, path.file_name())));
    let environment = setup.environment_file.as_ref().map(fs::read).transpose()?;
    // An array's variables come with each chunk.
    let kernel = Kernel { array: None, ..kernel.clone() };
    let all = (
        (owner, kernel, acceptance.allowed, demand, environment),
        (programs?, Vec::from_iter(files.contents.seals().map(|it| it.id))),
        (names, Vec::from_iter(crops.iter().map(|crop| &crop.name)), is_in_memory(&files.copy)),
        (&policy.hidden, &policy.readable, policy.output_memory_bytes, policy.traces_only_signals),
    );
    Ok(blake3::hash(format!("{all:?}").as_bytes()))
}

/// Whether a kernel loads this file of the job once, as part of its program.
fn is_code(kernel: &Kernel, name: &str, path: &Path) -> bool {
    const INTERPRETERS: [&str; 10] =
        ["python", "pypy", "julia", "Rscript", "octave", "perl", "ruby", "lua", "node", "java"];
    let (Program::Installed(program) | Program::Sent(program)) = &kernel.program;
    let words = [program].into_iter().chain(&kernel.arguments).flat_map(|it| it.split_whitespace());
    let words = Vec::from_iter(words.filter(|word| !word.starts_with('-')));
    let is_interpreter = |word: &str| {
        let name = word.rsplit('/').next().unwrap_or(word);
        let name = name.trim_end_matches(|it: char| it.is_ascii_digit() || it == '.');
        INTERPRETERS.contains(&name) || ["sh", "bash"].contains(&name)
    };
    let is_script = |pair: &[&str]| {
        is_interpreter(pair[0]) && pair[1].trim_matches(['"', '\'']) == format!("{{{name}}}")
    };
    let mut start = [0; 4];
    let _ = File::open(path).and_then(|mut file| file.read_exact(&mut start));
    // A wheel, an egg or any other zipped library. Arrays and tables are zipped too.
    let is_data =
        |end: &std::ffi::OsStr| ["npz", "pt", "keras", "xlsx"].iter().any(|data| end == *data);
    path.is_file()
        && (kernel.program == Program::Sent(name.into())
            || words.windows(2).any(is_script)
            || path.file_name().is_some_and(|name| is_software(name.as_ref()))
            || start == *ELF
            || start == *b"PK\x03\x04" && !path.extension().is_some_and(is_data)
            || start.starts_with(b"#!/"))
}
