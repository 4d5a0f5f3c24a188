//! Runs a job on this machine alone, with the same kernel runner and combine tree as a cluster.
//!
//! Chunks are taken in order and a partial is combined as soon as its sibling exists, so scratch
//! space grows with the cores and the tree's height, and never with the survey.

use std::{
    borrow::Borrow,
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    net::Ipv4Addr,
    num::NonZeroU32,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use futures::future::try_join_all;
use gridspan_executor::{
    Runner, Setup, Slots, Task,
    host::Hardware,
    sandbox::{Isolation, Limits, Policy},
};
use gridspan_launcher::node_set::Member;
use gridspan_model::{
    Capacity, Chunk, ChunkSet, Digest, JobId, PartialId,
    config::NodeConfig,
    job::{
        Blob, Boxes, ChunkLocation, Divisible, Examined, FileQuery, Hashing, NamedFile, Origin,
        Output, Page, PageTable, Segment, SiteFile, Split,
    },
    software::Software,
    status::{Progress, too_many_failures},
};
use gridspan_protocol::{
    client_api::{Inspected, InspectedWriter},
    recovery::CHANGED_UNSEEN,
};
use gridspan_software::Contents;
use gridspan_storage::{
    input::{self, FileSource, Label},
    partial::{self, KernelOutput, MemoryBudget, Outputs, Partials},
};
use tempfile::TempDir;

use crate::{Client, Error, Location, OutputFile, ValidJob, describe::only, output::Digesting};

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
    /// The files that every kernel is given, and what they held before any kernel started.
    files: Vec<(SiteFile, Digest)>,
    split: Split,
    /// The digest of each chunk that has been read, by its file and where it begins there.
    read: Mutex<HashMap<SiteFile, HashMap<u64, Digest>>>,
    /// Whether the stamp of some file may miss a write.
    is_unwatched: bool,
    /// For the user to read.
    pub warnings: Vec<String>,
    contents: Contents,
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
    /// Of the chunks that have failed or written a NaN, by the numbers that the user knows.
    labels: Mutex<BTreeMap<u64, String>>,
    /// The chunks that are left out, and why each failed.
    skipped: Mutex<BTreeMap<Chunk, String>>,
    /// Partials whose siblings are not there yet.
    waiting: Mutex<BTreeSet<PartialId>>,
    scratch: TempDir,
}

/// Fetches the saved results that a local job is to read, into a folder that must outlive it.
pub async fn fetch_results<C: Borrow<Client>>(
    job: &mut ValidJob,
    connect: impl Fn() -> Result<C, Error>,
) -> Result<TempDir, Error> {
    let folder = TempDir::with_prefix("gridspan-").map_err(scratch_failed)?;
    let files = job.files.iter_mut().map(|(name, location)| (Some(name.as_str()), location));
    let inputs = job.inputs.iter_mut().map(|location| (None, location));
    for (number, (name, location)) in files.chain(inputs).enumerate() {
        let Some((id, result)) = location.job() else { continue };
        let own_folder = folder.path().join(number.to_string());
        fs::create_dir(&own_folder).map_err(scratch_failed)?;
        let path = own_folder.join(name.or(result).unwrap_or(id));
        let mut output = OutputFile::create(&path)?;
        connect()?.borrow().copy_saved_result(id, result, &mut output).await?;
        output.keep()?;
        *location = Location { site: None, path };
    }
    Ok(folder)
}

impl LocalJob {
    /// Blocks while it reads the inputs' headers. `home` is the user's, if they have one.
    pub fn new(job: &ValidJob, home: Option<&Path>) -> Result<Arc<Self>, Error> {
        for location in job.inputs.iter().chain(job.files.iter().map(|(_, location)| location)) {
            if let Some(site) = location.site {
                return Err(Error::Invalid(format!(
                    "{site}:{}: --local reads only this machine's files: give the file's path \
                     here, without `{site}:`",
                    location.path.display()
                )));
            }
        }
        let file_source = FileSource::unrestricted("local".parse().expect("it is a name"));
        job.spare_own_files(file_source.site)?;
        let (job, _archives) = &job.clone().packed()?;
        let wanted = job.wanted_input(file_source.site);
        let answers = job.inputs.iter().map(|input| inspect(&file_source, &input.path, &job.split));
        let input = wanted.join(answers.collect::<Result<_, _>>()?, file_source.site, false)??;
        let (survey, manifest) = wanted.summarise(&input.listing)?;
        let table = PageTable::decode(&survey.manifest, part(&manifest, &survey.manifest.table))?;
        let (mut files, mut is_unwatched) = (Vec::new(), input.rules.verify);
        for (name, location) in &job.files {
            let Inspected { listing, rules, .. } =
                inspect(&file_source, &location.path, &Split::File)?;
            if listing.is_empty() {
                return Err(Error::Invalid(input::no_match(&location.path)));
            }
            files.push((name.clone(), only(listing.segments().collect(), location)??.input.file));
            is_unwatched |= rules.verify;
        }
        let named = |(name, file)| NamedFile { name, origin: Origin::Exported(file) };
        let work = Arc::new(job.divisible(survey, files.iter().cloned().map(named).collect())?);
        let scratch = TempDir::with_prefix("gridspan-").map_err(scratch_failed)?;
        let mut crops = Vec::new();
        for crop in &job.crops {
            let (_, file) =
                files.iter().find(|(name, _)| *name == crop.name).expect("it was checked");
            crops.push((file.clone(), crop.boxes(&work.survey)?));
        }
        fs::create_dir(scratch.path().join(BOX_FOLDER)).map_err(scratch_failed)?;
        let whole = files.iter().filter(|(name, _)| work.is_given_whole(name));
        let paths = whole.map(|(name, file)| (name.clone(), file.path.clone()));
        let contents =
            Contents::unpack(&work, paths, scratch.path(), None, &WRAPPER.map(String::from));
        let contents = contents.map_err(scratch_failed)?;
        let lasting = files.into_iter().filter(|(name, _)| !job.is_archive(name));
        let files = lasting.map(|(_, file)| file_source.hash(&file).map(|digest| (file, digest)));
        let files = files.collect::<Result<_, _>>().map_err(Error::Invalid)?;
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
            labels: Mutex::default(),
            skipped: Mutex::default(),
            waiting: Mutex::default(),
            work,
            file_source,
            files,
            split: job.split.clone(),
            read: Mutex::default(),
            is_unwatched,
            warnings: input.warnings(home),
            contents,
            crops,
            scratch,
        }))
    }

    pub fn chunks(&self) -> u64 {
        self.work.chunks()
    }

    /// All but its times.
    pub fn progress(&self) -> Progress {
        let survey = &self.work.survey;
        Progress {
            chunks: self.chunks(),
            computed: self.computed.load(Relaxed),
            first_nan: self
                .first_nan
                .lock()
                .expect("no holder panics")
                .map(|it| survey.number_of(it)),
            skipped: survey.numbers_of(&self.left_out()),
            labels: self.labels.lock().expect("no holder panics").clone(),
            ..Progress::default()
        }
    }

    pub fn output(&self) -> &Output {
        &self.work.output
    }

    fn left_out(&self) -> ChunkSet {
        let skipped = self.skipped.lock().expect("no holder panics");
        skipped.keys().map(|&chunk| chunk..chunk + 1).collect()
    }

    /// Whether the result that [`run`](Self::run) wrote has every chunk.
    pub fn require_whole(&self, id: &str) -> Result<(), Error> {
        let first = self.skipped.lock().expect("no holder panics").values().next().cloned();
        match (first, Error::skipped(id, &self.progress())) {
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
        let runner = self.runner(slots, demand);
        let workers = 0..self.chunks().min(at_once.into());
        try_join_all(workers.map(|_| self.run_worker(&runner))).await?;
        self.blocking(Self::require_same_bytes).await.map_err(Error::Failed)?;
        let mut sink = Digesting::new(sink);
        let finished =
            self.partials.finish_without(&self.last_parts(), &self.left_out(), &mut sink);
        let (bytes, _) = finished.map_err(|error| Error::Failed(error.to_string()))?;
        Ok(Blob { digest: sink.digest(), bytes })
    }

    /// A file is hashed again unless its stamp shows that it is as it was when the job began.
    fn require_same_bytes(&self) -> Result<(), String> {
        let source = &self.file_source;
        let is_in_doubt =
            |file| source.open(file).map(|(_, now)| self.is_unwatched || now != *file);
        let changed = |file: &SiteFile| Err(format!("{}: {CHANGED_UNSEEN}", file.path.display()));
        for (file, digest) in &self.files {
            if is_in_doubt(file)? && source.hash(file)? != *digest {
                return changed(file);
            }
        }
        let read = self.read.lock().expect("no holder panics");
        for (file, chunks) in read.iter() {
            if is_in_doubt(file)? {
                let query = FileQuery::Divide(file.clone(), self.split.clone(), Hashing::Chunks);
                let Examined { input, digests, .. } = source.examine(&query)?;
                let now = Segment { offset: input.header_bytes, input };
                let same = now
                    .chunks()
                    .zip(digests)
                    .filter(|(at, digest)| chunks.get(&at.range.start) == Some(digest));
                if same.count() != chunks.len() {
                    return changed(file);
                }
            }
        }
        Ok(())
    }

    /// What a chunk takes of this machine, and how many run at once. An explicit `at_once` is
    /// obeyed even beyond the machine's cores and memory. Nothing is pinned, since the machine has
    /// other work.
    fn slots(&self, at_once: Option<NonZeroU32>) -> Result<(Arc<Slots>, Capacity, u32), Error> {
        let mut hardware =
            Hardware::discover(&NodeConfig { pin: Some(false), ..Default::default() });
        let (has, demand) = (hardware.capacity(), self.work.needs.on(hardware.capacity()));
        let ranks = self.work.needs.nodes.get();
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

    fn runner(&self, slots: Arc<Slots>, demand: Capacity) -> Runner {
        let memory_bytes = Some(demand.memory_bytes).filter(|&bytes| bytes > 0);
        let limits = Limits { memory_bytes, ..Limits::default() };
        let isolation = match self.work.kernel.software {
            Some(Software::Root) => Isolation::Namespaces,
            _ => Isolation::None,
        };
        Runner::new(Setup {
            kernel: self.work.kernel.clone(),
            files: self.contents.files.clone(),
            software: self.contents.software.clone(),
            box_folder: (!self.crops.is_empty()).then(|| self.scratch.path().join(BOX_FOLDER)),
            chunks: self.work.told_chunks(),
            site: self.file_source.site,
            policy: Policy {
                isolation,
                scratch: self.scratch.path().to_owned(),
                limits,
                has_ranks: self.work.needs.nodes.get() > 1,
                ..Policy::default()
            },
            slots,
            demand,
            environment_file: None,
        })
    }

    async fn run_worker(self: &Arc<Self>, runner: &Runner) -> Result<(), Error> {
        let chunks = self.chunks();
        while let Some(chunk) = Some(self.next.fetch_add(1, Relaxed)).filter(|&next| next < chunks)
        {
            if let Err(why) = self.compute(runner, chunk).await? {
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
        runner: &Runner,
        chunk: Chunk,
    ) -> Result<Result<(), String>, Error> {
        let (mut fault, mut failures, mut label) = (String::new(), 0, Label::default());
        let number = self.work.survey.number_of(chunk);
        while failures < ATTEMPTS {
            let (input, output) = self.blocking(move |job| job.load(chunk)).await?;
            let mut task = self.blocking(move |job| job.task(number)).await?;
            label = Label::read(&self.work, &self.locate(chunk).file.path, &input);
            task.variables.extend(label.variables(&self.work));
            let (size, address) = (self.work.needs.nodes.get(), Ipv4Addr::LOCALHOST);
            let node_set = Member {
                runner,
                task: &task,
                attempt: rand::random(),
                size,
                address,
                interconnect: &<_>::default(),
                ports: <_>::default(),
            };
            let ran = match size {
                1 => runner.run(&task, &input, output.file()).await,
                _ => node_set.run_alone(&input, output.file()).await,
            };
            let is_whole = self.outputs.measure(&output).map_err(scratch_failed)?.is_some();
            let stderr = match ran {
                // A write may have failed for want of room, which the next attempt is given.
                Ok(_) if !is_whole => continue,
                Ok(stderr) => stderr,
                Err(error) => {
                    (fault, failures) = (error.to_string(), failures + 1);
                    continue;
                }
            };
            let adopt = move |job: &Self| {
                job.partials.adopt_leaf(chunk, UNHASHED, output.store(&job.partials)?)
            };
            match self.blocking(adopt).await {
                Ok(extent) => {
                    let mut first = self.first_nan.lock().expect("no holder panics");
                    *first = first.iter().copied().chain(extent.first_nan).min();
                    if *first == Some(chunk) {
                        self.note_label(number, &label);
                    }
                    return Ok(Ok(()));
                }
                Err(partial::Error::Disk(error)) => return Err(scratch_failed(error)),
                Err(error) => fault = gridspan_executor::with_stderr(error, &stderr),
            }
            failures += 1;
        }
        self.note_label(number, &label);
        Ok(Err(format!("chunk {number} failed {ATTEMPTS} times: {}", label.mark(fault.trim_end()))))
    }

    fn note_label(&self, number: u64, label: &Label) {
        let label = Some(label.to_string()).filter(|label| !label.is_empty());
        self.labels.lock().expect("no holder panics").extend(label.map(|label| (number, label)));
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

    fn task(&self, number: u64) -> Result<Task, Error> {
        let mut task = Task::from(number);
        for (crop, (file, boxes)) in self.work.crops.iter().zip(&self.crops) {
            let (array, _) = self.file_source.open(file).map_err(Error::Failed)?;
            let tile = |tile| crop.tiling.gather(tile, |bytes, at| array.read_exact_at(bytes, at));
            let cut =
                task.add_box(crop, boxes.of(number), &self.scratch.path().join(BOX_FOLDER), tile);
            // This fails if the file has changed meanwhile.
            self.file_source.open(file).map_err(Error::Failed)?;
            cut.map_err(scratch_failed)?;
        }
        Ok(task)
    }

    /// The kernel's standard input and output.
    fn load(&self, chunk: Chunk) -> Result<(File, KernelOutput), Error> {
        let output = || self.outputs.create(&self.partials, &self.memory);
        if *self.work.survey.has_no_input {
            let empty = tempfile::tempfile_in(self.scratch.path());
            return empty.and_then(|empty| Ok((empty, output()?))).map_err(scratch_failed);
        }
        let input = self.locate(chunk);
        let range = &input.range;
        let (mut source, _) = self.file_source.open(&input.file).map_err(Error::Failed)?;
        let mut copy = || {
            let mut copy = Digesting::new(tempfile::tempfile_in(self.scratch.path())?);
            if input.header_bytes > 0 {
                let headers = gridspan_seismic::chunk_headers(&source, input.header_bytes);
                copy.write_all(&headers.map_err(io::Error::other)?)?;
            }
            source.seek(SeekFrom::Start(range.start))?;
            io::copy(&mut (&source).take(range.end - range.start), &mut copy)?;
            copy.sink.rewind()?;
            Ok((copy, output()?))
        };
        let loaded = copy().map_err(scratch_failed);
        // This fails if the file has changed meanwhile.
        self.file_source.open(&input.file).map_err(Error::Failed)?;
        let (copy, output) = loaded?;
        let mut read = self.read.lock().expect("no holder panics");
        read.entry(input.file).or_default().insert(range.start, copy.digest());
        Ok((copy.sink, output))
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
        crate::blocking(move || step(&job)).await
    }
}

fn part<'a>(bytes: &'a [u8], range: &Range<u64>) -> &'a [u8] {
    &bytes[range.start as usize..range.end as usize]
}

/// What a gateway would answer for this pattern.
fn inspect(source: &FileSource, pattern: &Path, split: &Split) -> Result<Inspected, Error> {
    let found = source.list(Path::new("/"), pattern).map_err(Error::Invalid)?;
    let mut inspected = InspectedWriter::default();
    for segment in found.listing.segments() {
        let query = FileQuery::Divide(segment?.input.file, split.clone(), Hashing::Nothing);
        inspected.push(source.examine(&query).map_err(Error::Invalid)?);
    }
    Ok(inspected.finish(found.rules))
}

fn scratch_failed(error: io::Error) -> Error {
    Error::Failed(format!("scratch space in {}: {error}", std::env::temp_dir().display()))
}
