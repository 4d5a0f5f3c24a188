//! Runs a job on this machine alone, with the same kernel runner and combine tree as a cluster.
//!
//! Chunks are taken in order and a partial is combined as soon as its sibling exists, so scratch
//! space grows with the cores and the tree's height, and never with the survey.

mod listing;
mod outside;
mod protection;
mod reading;
mod runners;
mod steady;

use std::{
    borrow::Borrow,
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, Write},
    net::Ipv4Addr,
    num::NonZeroU32,
    ops::Range,
    path::Path,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use futures::future::try_join_all;
pub use gridspan_executor::sandbox::write_only_in;
use gridspan_executor::{
    Harvest, Setup, Slots, Task,
    host::Hardware,
    sandbox::{Limits, Policy, Sight},
};
use gridspan_launcher::node_set::Member;
use gridspan_model::{
    Capacity, Chunk, ChunkSet, Digest, JobId, PartialId, Site,
    config::NodeConfig,
    job::{
        Blob, Boxes, ChunkLocation, Divided, Divisible, Input, Listing, ListingWriter, NamedFile,
        Origin, Page, PageTable, Program, SiteFile, Split, is_object,
    },
    status::too_many_failures,
};

use gridspan_software::Contents;
use gridspan_sources::Sources;
use gridspan_storage::{
    input::{FileSource, Label},
    partial::{self, KernelOutput, MemoryBudget, Outputs, Partials},
};
use tempfile::TempDir;

pub(crate) use self::listing::{divide, find, find_input, is_assembled};
use self::protection::Protection;
use self::{outside::OutsideReads, runners::Runners, steady::Originals};
use crate::{Client, Error, ValidJob, objects, replaced::Replaced};

/// As many as the nodes on which a cluster tries a chunk.
const ATTEMPTS: usize = 3;

/// Outputs beyond this go to the disk.
const OUTPUTS_IN_MEMORY_BYTES: u64 = 1 << 30;

/// A request for more cores than this is taken to be a typing error.
const MOST_CORES: u32 = 1 << 16;

/// A local job is never resumed, so nothing asks what its partials were made from.
const UNHASHED: Digest = Digest([0; 32]);

const BOX_FOLDER: &str = "boxes";

/// The command that runs a program inside an image file on the user's own machine.
pub(crate) const WRAPPER: [&str; 5] = ["apptainer", "exec", "--bind", "{binds}", "{image}"];

/// A job that runs on this machine alone, and whose inputs have been found and divided.
pub struct LocalJob {
    work: Arc<Divisible>,
    file_source: FileSource,
    sources: Sources,
    inputs: Vec<Input>,
    split: Split,
    originals: Originals,
    outside: Mutex<OutsideReads>,
    used: Mutex<reading::Used>,
    contents: Contents,
    policy: Policy,
    replaced: Replaced,
    /// For each crop: the array's file, and each chunk's box of it.
    crops: Vec<(SiteFile, Boxes)>,
    table: PageTable,
    manifest: Vec<u8>,
    /// The page that was last read, by its first chunk.
    page: Mutex<Option<(Chunk, Page)>>,
    partials: Partials,
    outputs: Outputs,
    memory: MemoryBudget,
    next: AtomicU64,
    computed: AtomicU64,
    first_nan: Mutex<Option<Chunk>>,
    dropped_file: OnceLock<String>,
    /// The chunks that are left out, and why each failed.
    skipped: Mutex<BTreeMap<Chunk, String>>,
    /// Partials whose siblings are not there yet.
    waiting: Mutex<BTreeSet<PartialId>>,
    scratch: TempDir,
}

/// Fetches what a local job reads of other jobs, into a folder that must outlive it.
pub async fn fetch_results<C: Borrow<Client>>(
    job: &mut ValidJob,
    connect: impl Fn() -> Result<C, Error>,
) -> Result<TempDir, Error> {
    let folder = TempDir::with_prefix("gridspan-").map_err(scratch_failed)?;
    let files = job.files.iter().map(|(_, location)| location);
    if files.chain(&job.inputs).any(|location| location.job().is_some()) {
        connect()?.borrow().bring_earlier(job, folder.path()).await?;
    }
    objects::download_files(job, local_site(), folder.path())?;
    Ok(folder)
}

pub(crate) fn local_site() -> Site {
    "local".parse().expect("it is a name")
}

impl LocalJob {
    /// Blocks while it reads the inputs' headers.
    pub fn new(job: &ValidJob) -> Result<Arc<Self>, Error> {
        if job.chain.keeping.is_some() {
            let why = "--intermediate: a local job keeps nothing: give it an --output, and the next job that file";
            return Err(Error::Invalid(why.into()));
        }
        for location in job.inputs.iter().chain(job.files.iter().map(|(_, location)| location)) {
            if let Some(site) = location.site {
                return Err(Error::Invalid(format!(
                    "{site}:{}: --local reads only this machine's files: give the file's path \
                     here, without `{site}:`",
                    location.path.display()
                )));
            }
        }
        let file_source = FileSource::unrestricted(local_site());
        job.spare_own_files(file_source.site)?;
        let mut originals = Vec::from_iter(job.own_files().into_iter().map(|(_, path)| path));
        let (job, _archives, _) = &job.clone().packed()?;
        let mut listing = ListingWriter::default();
        let mut states = Originals::default();
        let mut inputs = Vec::new();
        let mut keys = Vec::new();
        let mut midpoints = Vec::new();
        let scratch = TempDir::with_prefix("gridspan-").map_err(scratch_failed)?;
        let sources = objects::own_sources(file_source.site, scratch.path());
        for location in &job.inputs {
            let files = find_input(&file_source, &sources, &location.path, &job.split)?;
            if is_assembled(&files[0]) && !is_object(&location.path) {
                states.add_array(&location.path, &files);
                originals.push(location.path.clone());
            }
            for file in files {
                if !is_assembled(&file) {
                    states.add(&file_source, &file, false)?;
                    originals.push(file.path.clone());
                }
                let Divided { input, keys: of_file, midpoints: of_chunks } =
                    divide(&file_source, &sources, file, &job.split)?;
                listing.push(&input);
                keys.extend(of_file.map(|of_file| (input.file.path.clone(), of_file)));
                midpoints.extend(of_chunks);
                inputs.push(input);
            }
        }
        let tasks = job.tasks.map(|count| Listing::of_tasks(file_source.site, count));
        let listing = tasks.unwrap_or(listing.finish());
        let wanted = job.wanted_input(file_source.site);
        let (survey, manifest) = wanted.admit(&listing, &keys, &midpoints)?;
        let table = PageTable::decode(&survey.manifest, part(&manifest, &survey.manifest.table))?;
        let mut files = Vec::new();
        for (name, location) in &job.files {
            files.push((
                name.clone(),
                crate::describe::only(find(&file_source, &location.path)?, location)?,
            ));
        }
        let named = |(name, file)| NamedFile::new(name, Origin::Exported(file));
        let work = Arc::new(job.divisible(survey, files.iter().cloned().map(named).collect())?);
        let mut crops = Vec::new();
        for crop in &job.crops {
            let (_, file) =
                files.iter().find(|(name, _)| *name == crop.name).expect("it was checked");
            states.add(&file_source, file, false)?;
            crops.push((file.clone(), crop.boxes(&work.survey)?));
        }
        fs::create_dir(scratch.path().join(BOX_FOLDER)).map_err(scratch_failed)?;
        let whole = files.iter().filter(|(name, _)| work.is_given_whole(name));
        let own = originals.iter().filter(|path| path.is_file()).cloned();
        let outside = Mutex::new(OutsideReads::new(own.chain([scratch.path().into()]).collect()));
        let protection = Protection::best(&work, scratch.path());
        // A program may find its libraries by its own path.
        let is_kernel = |name: &String| work.kernel.program == Program::Sent(name.clone());
        let (Program::Installed(program) | Program::Sent(program)) = &work.kernel.program;
        let sent = files.iter().find(|(name, _)| is_kernel(name));
        let program = sent.map_or(Path::new(program), |(_, file)| &file.path);
        let policy = protection.policy(&work.kernel, program, &originals, scratch.path())?;
        let paths = whole.map(|(name, file)| {
            let is_watched = job.is_archive(name) || states.add(&file_source, file, true)?;
            let path = match job.is_archive(name) || is_kernel(name) {
                true => file.path.clone(),
                false => protection
                    .hand_out(name, &file.path, is_watched, scratch.path())
                    .map_err(scratch_failed)?,
            };
            Ok((name.clone(), path))
        });
        let paths = paths.collect::<Result<Vec<_>, Error>>()?.into_iter();
        let contents =
            Contents::unpack(&work.kernel, paths, scratch.path(), None, &WRAPPER.map(String::from));
        let contents = contents.map_err(scratch_failed)?;

        let partials = Partials::new(
            scratch.path().join("partials"),
            JobId(0),
            work.tree(),
            work.output.clone(),
        );
        Ok(Arc::new(Self {
            table,
            manifest,
            page: Mutex::default(),
            partials: partials.map_err(scratch_failed)?,
            outputs: Outputs::default(),
            memory: MemoryBudget { pool: Arc::default(), limit_bytes: OUTPUTS_IN_MEMORY_BYTES },
            next: 0.into(),
            computed: 0.into(),
            first_nan: Mutex::default(),
            dropped_file: OnceLock::new(),
            outside,
            skipped: Mutex::default(),
            waiting: Mutex::default(),
            work,
            file_source,
            sources,
            inputs,
            split: job.split.clone(),
            originals: states,
            used: Mutex::default(),
            contents,
            policy,
            replaced: wanted.replaced,
            crops,
            scratch,
        }))
    }

    pub fn chunks(&self) -> u64 {
        self.work.chunks()
    }

    pub fn computed(&self) -> u64 {
        self.computed.load(Relaxed)
    }

    /// The first chunk so far, in the order of the leaves, whose output held a NaN.
    pub fn first_nan(&self) -> Option<Chunk> {
        self.first_nan.lock().expect("no holder panics").map(|it| self.work.survey.number_of(it))
    }

    /// A file that a kernel has left for nobody.
    pub fn dropped_file(&self) -> Option<String> {
        self.dropped_file.get().cloned()
    }

    pub fn work(&self) -> &Divisible {
        &self.work
    }

    /// By the numbers that the user knows.
    pub fn skipped(&self) -> ChunkSet {
        self.work.survey.numbers_of(&self.left_out())
    }

    fn left_out(&self) -> ChunkSet {
        let skipped = self.skipped.lock().expect("no holder panics");
        skipped.keys().map(|&chunk| chunk..chunk + 1).collect()
    }

    /// Whether the result that [`run`](Self::run) wrote has every chunk.
    pub fn require_whole(&self, id: &str) -> Result<(), Error> {
        let first = self.skipped.lock().expect("no holder panics").values().next().cloned();
        match (first, Error::skipped(id, self.chunks(), self.skipped())) {
            (Some(first), Error::Incomplete { why, missing }) => {
                Err(Error::Incomplete { why: format!("{why}\n{first}"), missing })
            }
            _ => Ok(()),
        }
    }

    /// Runs `at_once` kernels at a time, or as many as fit. Unless this succeeds, discard what was
    /// written to `sink`.
    pub async fn run(
        self: &Arc<Self>,
        at_once: Option<NonZeroU32>,
        sink: &mut impl Write,
    ) -> Result<Blob, Error> {
        let (slots, demand, at_once) = self.slots(at_once)?;
        let runners = Runners::new(|| self.setup(slots.clone(), demand));
        let workers = 0..self.chunks().min(at_once.into());
        try_join_all(workers.map(|_| self.run_worker(&runners))).await?;
        self.blocking(Self::require_one_state).await?;
        self.outside.lock().expect("no holder panics").require_one_version()?;
        let mut sink = Hashing { sink, hasher: blake3::Hasher::new() };
        let finished =
            self.partials.finish_without(&self.last_parts(), &self.left_out(), &mut sink);
        let (bytes, _) = finished.map_err(|error| Error::Failed(error.to_string()))?;
        Ok(Blob { digest: Digest(sink.hasher.finalize().into()), bytes })
    }

    /// What a chunk takes of this machine, and how many run at once. An explicit `at_once` is
    /// obeyed even beyond the machine's cores and memory. Nothing is pinned, since the machine has
    /// other work.
    fn slots(&self, at_once: Option<NonZeroU32>) -> Result<(Arc<Slots>, Capacity, u32), Error> {
        let mut hardware =
            Hardware::discover(&NodeConfig { pin: Some(false), ..Default::default() });
        let (has, demand) = (hardware.capacity(), self.work.demand_of_rank(hardware.capacity()));
        let ranks = self.work.ranks();
        let at_once = at_once.map_or((has.fits(demand) / ranks).max(1), NonZeroU32::get);
        let at_once = u64::from(at_once).min(self.chunks()) as u32;
        let gpu_parts = demand.gpu_parts.saturating_mul(at_once).saturating_mul(ranks);
        if gpu_parts > has.gpu_parts {
            let (has, needed) = (has.gpus(), Capacity { gpu_parts, ..demand }.gpus());
            let why = format!("--gpus: this machine has {has} of the {needed} GPUs needed");
            return Err(Error::Invalid(why));
        }
        hardware.cores = demand.cores.saturating_mul(at_once).saturating_mul(ranks);
        if hardware.cores > MOST_CORES {
            return Err(Error::Invalid(format!("--cpus and -j ask for over {MOST_CORES} cores")));
        }
        Ok((Slots::new(hardware), demand, at_once))
    }

    fn setup(&self, slots: Arc<Slots>, demand: Capacity) -> Setup {
        let memory_bytes = Some(demand.memory_bytes).filter(|&bytes| bytes > 0);
        let limits = Limits { memory_bytes, ..Limits::default() };
        Setup {
            kernel: self.work.kernel.clone(),
            acceptance: self.work.acceptance.clone(),
            files: self.contents.files.clone(),
            software: self.contents.software.clone(),
            box_folder: (!self.crops.is_empty()).then(|| self.scratch.path().join(BOX_FOLDER)),
            chunks: self.work.told_chunks(),
            site: self.file_source.site,
            policy: Policy { limits, has_ranks: self.work.ranks() > 1, ..self.policy.clone() },
            slots,
            demand,
            environment_file: None,
        }
    }

    async fn run_worker(self: &Arc<Self>, runners: &Runners) -> Result<(), Error> {
        let chunks = self.chunks();
        while let Some(chunk) = Some(self.next.fetch_add(1, Relaxed)).filter(|&next| next < chunks)
        {
            if let Err(why) = self.compute(runners, chunk).await? {
                self.skip(chunk, why)?;
                continue;
            }
            self.computed.fetch_add(1, Relaxed);
            self.blocking(move |job| job.combine_upwards(PartialId::leaf(chunk))).await?;
        }
        Ok(())
    }

    fn skip(&self, chunk: Chunk, why: String) -> Result<(), Error> {
        let mut skipped = self.skipped.lock().expect("no holder panics");
        if let Some(most) =
            self.work.max_failures.filter(|most| skipped.len() as u64 + 1 >= most.get())
        {
            return Err(Error::Failed(format!("--max-failures {most} is reached: {why}")));
        }
        match self.work.skip_failed {
            allowed if (skipped.len() as u64) < allowed => skipped.insert(chunk, why),
            allowed => return Err(Error::Failed(too_many_failures(allowed, &why))),
        };
        Ok(())
    }

    /// The root, or else the partials whose siblings have a skipped chunk.
    fn last_parts(&self) -> Vec<PartialId> {
        self.work.tree().subtrees(&ChunkSet::from(0..self.chunks()).without(&self.left_out()))
    }

    /// The inner error is the chunk's own.
    async fn compute(
        self: &Arc<Self>,
        runners: &Runners,
        chunk: Chunk,
    ) -> Result<Result<(), String>, Error> {
        let (mut fault, mut failures, mut label) = (String::new(), 0, Label::default());
        let number = self.work.survey.number_of(chunk);
        let mut first_digest = None;
        while failures < ATTEMPTS {
            let runner = runners.current();
            let prepare = move |job: &Self| {
                let output = job.outputs.create(&job.partials, &job.memory).map_err(scratch_failed);
                Ok::<_, Error>((job.load(chunk)?, output?, job.stamps()?))
            };
            let ((input, digest), output, stamps) = self.blocking(prepare).await?;
            let mut task = self.blocking(move |job| job.task(number)).await?;
            label = Label::read(&self.work, &self.locate(chunk).file.path, &input);
            task.variables.extend(label.variables(&self.work));
            let standing = task.standing.doubt();
            let (size, address) = (self.work.ranks(), Ipv4Addr::LOCALHOST);
            let node_set = Member {
                runner,
                task: &task,
                attempt: rand::random(),
                size,
                address,
                interconnect: &<_>::default(),
                ports: <_>::default(),
            };
            let create = move |job: &Self| {
                let outputs = (1..size).map(|_| job.outputs.create(&job.partials, &job.memory));
                outputs.collect::<io::Result<Vec<_>>>().map_err(scratch_failed)
            };
            let others = if size > 1 { self.blocking(create).await? } else { Vec::new() };
            let ran = match size {
                1 => runner.run(&task, &input, output.file()).await,
                _ => {
                    node_set
                        .run_alone(&input, output.file(), others.iter().map(KernelOutput::file))
                        .await
                }
            };
            let ran = runner.accept(&task, (&self.work.output, output.file()), ran).await;
            let mut is_whole = true;
            for output in others.iter().chain([&output]) {
                is_whole &= self.outputs.measure(output).map_err(scratch_failed)?.is_some();
            }
            drop(others);
            self.spare_reads(&task)?;
            let seen = task.sightings.clone();
            let note = move |job: &Self| {
                let seen = seen.lock().expect("no holder panics");
                job.outside.lock().expect("no holder panics").note(&seen);
            };
            self.blocking(note).await;
            if runners.was_disturbed(runner, &task, &ran) {
                continue;
            }
            if self.blocking(Self::stamps).await? != stamps {
                runner.stop_idle_kernels();
                fault = "one of the job's files was touched while the kernel ran".into();
                failures += 1;
                continue;
            }
            let stderr = match ran {
                // A write may have failed for want of room, which the next attempt is given.
                Ok(_) if !is_whole => continue,
                Ok(stderr) => stderr,
                Err(error) => {
                    (fault, failures) = (error.to_string(), failures + 1);
                    continue;
                }
            };
            let output = match self.blocking(move |job| job.as_windows(output)).await {
                Ok(Some(output)) => output,
                Ok(None) => continue,
                Err(partial::Error::Disk(error)) => return Err(scratch_failed(error)),
                Err(malformed) => {
                    fault = gridspan_executor::with_stderr(malformed, &stderr);
                    failures += 1;
                    continue;
                }
            };
            let output = match runner.take_harvest(&task) {
                Some(harvest) => {
                    match self.blocking(move |job| job.pack(number, harvest, output)).await {
                        Ok(Some(piece)) => piece,
                        Ok(None) => continue,
                        Err(gridspan_collect::Error::Disk(error)) => {
                            return Err(scratch_failed(error));
                        }
                        Err(refusal) => {
                            (fault, failures) = (refusal.to_string(), failures + 1);
                            continue;
                        }
                    }
                }
                None => output,
            };
            if !self.is_verified(chunk, &output, &mut first_digest)? {
                continue;
            }
            let adopt = move |job: &Self| {
                job.partials.adopt_leaf(chunk, UNHASHED, output.store(&job.partials)?)
            };
            match self.blocking(adopt).await {
                Ok(extent) => {
                    standing.confirm();
                    gridspan_model::status::dropped_file_in(&stderr)
                        .map(|name| self.dropped_file.set(name));
                    self.note_counted(chunk, digest);
                    let mut first = self.first_nan.lock().expect("no holder panics");
                    *first = first.iter().copied().chain(extent.first_nan).min();
                    return Ok(Ok(()));
                }
                Err(partial::Error::Disk(error)) => return Err(scratch_failed(error)),
                Err(error) => fault = gridspan_executor::with_stderr(error, &stderr),
            }
            failures += 1;
        }
        Ok(Err(format!("chunk {number} failed {ATTEMPTS} times: {}", label.mark(fault.trim_end()))))
    }

    /// The output with its boxes turned into windows, unless a write of those may have failed.
    fn as_windows(&self, written: KernelOutput) -> Result<Option<KernelOutput>, partial::Error> {
        let Some(array) = &self.work.kernel.boxes else { return Ok(Some(written)) };
        let boxes = partial::Boxes::read(written.file(), array)?;
        self.outputs.expect(boxes.window_bytes());
        let windows = self.outputs.create(&self.partials, &self.memory)?;
        boxes.write_windows(windows.file())?;
        Ok(self.outputs.measure(&windows)?.map(|_| windows))
    }

    /// The chunk's piece of the job's archive, unless a write to it may have failed.
    fn pack(
        &self,
        number: u64,
        harvest: Harvest,
        printed: KernelOutput,
    ) -> Result<Option<KernelOutput>, gridspan_collect::Error> {
        self.outputs.expect(harvest.most_bytes(printed.file())?);
        let piece = self.outputs.create(&self.partials, &self.memory)?;
        harvest.write(number, printed.file(), piece.file())?;
        Ok(self.outputs.measure(&piece)?.map(|_| piece))
    }

    fn stamps(&self) -> Result<Vec<u64>, Error> {
        self.originals.stamps(&self.file_source)
    }

    fn spare_reads(&self, task: &Task) -> Result<(), Error> {
        let seen = task.sightings.lock().expect("no holder panics");
        let opened = seen.paths.iter().filter(|(sighted, _)| sighted.sight == Sight::Opened);
        self.replaced.spare_kernels_paths(opened.map(|(sighted, _)| &*sighted.path))
    }

    /// False for the first output of a chunk that `--verify` chooses. With one machine, computing
    /// it again shows only that the kernel is repeatable.
    fn is_verified(
        &self,
        chunk: Chunk,
        output: &KernelOutput,
        first: &mut Option<Digest>,
    ) -> Result<bool, Error> {
        if !self.work.acceptance.verify.is_some_and(|part| part.includes(chunk)) {
            return Ok(true);
        }
        let digest = output.digest().map_err(scratch_failed)?;
        match first.replace(digest) {
            Some(first) if first != digest => Err(Error::Failed(format!(
                "--verify: two runs give different outputs for chunk {}, so the kernel is not repeatable",
                self.work.survey.number_of(chunk)
            ))),
            first => Ok(first.is_some()),
        }
    }

    fn locate(&self, chunk: Chunk) -> ChunkLocation {
        let place = self.table.page_of(chunk).expect("the chunk is the job's");
        let mut latest = self.page.lock().expect("no holder panics");
        latest.take_if(|(first, _)| *first != place.chunks.start);
        let (first, page) = latest.get_or_insert_with(|| {
            let page = Page::decode(part(&self.manifest, &place.bytes));
            (place.chunks.start, page.expect("it was written here"))
        });
        page.locate(chunk - *first).expect("the table agrees with the pages")
    }

    /// Combines `partial` with its sibling, and so on upwards, as far as siblings exist.
    fn combine_upwards(&self, mut partial: PartialId) -> Result<(), Error> {
        let tree = self.work.tree();
        while let Some((sibling, parent)) = tree.sibling_and_parent(partial) {
            let mut waiting = self.waiting.lock().expect("no holder panics");
            if !waiting.remove(&sibling) {
                waiting.insert(partial);
                break;
            }
            drop(waiting);
            let children = tree.children(parent).expect("a parent has children");
            self.partials
                .combine(parent, &children)
                .map_err(|why| Error::Failed(why.to_string()))?;
            children.into_iter().for_each(|child| self.partials.remove(child));
            partial = parent;
        }
        Ok(())
    }

    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        step: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let job = self.clone();
        tokio::task::spawn_blocking(move || step(&job)).await.expect("no step panics")
    }
}

fn part<'a>(bytes: &'a [u8], range: &Range<u64>) -> &'a [u8] {
    &bytes[range.start as usize..range.end as usize]
}

fn scratch_failed(error: io::Error) -> Error {
    Error::Failed(format!("scratch space in {}: {error}", std::env::temp_dir().display()))
}

struct Hashing<W> {
    sink: W,
    hasher: blake3::Hasher,
}

impl<W: Write> Write for Hashing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.sink.write(bytes)?;
        self.hasher.update(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}
