//! Runs the kernel on a loaded chunk, and keeps its output as a leaf of the combine tree.

use std::{
    fmt::Display,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use futures::future::{Either, OptionFuture};
use gridspan_executor::{
    Error, Harvest, Printed, Runner, Setup, Task, is_disk_full,
    sandbox::{Policy, Sightings, can_follow_calls},
    with_stderr,
};
use gridspan_io::tasks::{SMALL_BYTES, blocking};
use gridspan_model::{Chunk, Digest, Extent, PartialId};
use gridspan_protocol::{
    message::{ChunkFault, Computed, NodeSet},
    reads::UNTRACED_REMEDY,
    usage::Attempt,
};
use gridspan_software::Seal;
use gridspan_storage::partial::{self, KernelOutput};
use gridspan_view::Bounds;

use super::{
    Context,
    checkpoints::{self, Keeper},
    chunk_log,
    covers::Covered,
    idleness,
    input::Input,
    job::{LatestRunner, NodeJob},
    meter::Run,
    node_set, notice, tiles,
    unpacked::Unpacked,
    warm,
};

pub async fn compute(
    context: Arc<Context>,
    job: io::Result<Arc<NodeJob>>,
    chunk: Chunk,
    node_set: Option<NodeSet>,
    verifies: bool,
) -> Result<Computed, ChunkFault> {
    let job = job.map_err(own_fault)?;
    let node_set = node_set.or_else(|| node_set::alone(&context, &job.work));
    if let Some(node_set) = node_set.as_ref().filter(|node_set| node_set.rank > 0) {
        assist(&context, &job, chunk, node_set).await?;
        // The slot is held until the site's leader ends the attempt.
        return std::future::pending().await;
    }
    let mut input = job.inputs.take(chunk).ok_or(ChunkFault::Input)?;
    if notice::is_given(&context) {
        return Err(ChunkFault::Interrupted);
    }
    let label = std::mem::take(&mut input.label);
    let (printed, variables) = (Printed::default(), label.variables(&job.work));
    let mut metered = meter(&context, &job);
    let attempt = Attempt { file: label.file(), key: label.key(), ..Attempt::default() };
    metered.attempt = Some((job.id, attempt));
    let running = async {
        let mut keeper =
            Keeper::begin(&context, &job, (chunk, input.digest()), verifies, &printed).await;
        let kernel = (variables, printed.clone(), keeper.as_mut());
        let outcome = run(&context, &job, (chunk, input), node_set, kernel, metered).await;
        match keeper {
            Some(keeper) => keeper.conclude(outcome).await,
            None => outcome,
        }
    };
    // A repair counts its own chunks, so only the kernel's number outlasts it.
    let number = job.work.survey.number_of(chunk);
    match chunk_log::send_during(running, &context, (job.id, number), &printed).await {
        Ok(computed) => Ok(Computed { stderr: label.mark(&computed.stderr), ..computed }),
        Err(ChunkFault::Kernel(why)) => Err(ChunkFault::Kernel(label.mark(why))),
        Err(fault) => Err(fault),
    }
}

async fn run(
    context: &Arc<Context>,
    job: &Arc<NodeJob>,
    (chunk, mut input): (Chunk, Input),
    node_set: Option<NodeSet>,
    (variables, printed, keeper): (Vec<(String, String)>, Printed, Option<&mut Keeper>),
    mut metered: Run,
) -> Result<Computed, ChunkFault> {
    let began = Instant::now();
    if !input.is_intact().await {
        tracing::error!(job = %job.id, chunk, "a chunk is damaged on the disk");
        return Err(ChunkFault::Input);
    }
    let mut task = match input.task.take().filter(tiles::has_boxes) {
        Some(task) => task,
        None => tiles::task(context, job, chunk).await?,
    };
    task.variables.extend(variables);
    task.printed = printed;
    task.checkpoints = keeper.as_ref().map(|keeper| keeper.checkpoints.clone());
    let standing = task.standing.doubt();
    metered.follow(&mut task);
    let (files, runner) = ready(context, job, &mut task).await?;
    let output = new_output(job).await?;
    let streams = [input.file(), output.file()];
    let ran = match &node_set {
        Some(node_set) => {
            // Unboxed, these overflow the stack of a build that is not optimised.
            let leading =
                Box::pin(node_set::lead(context, &runner, (&task, node_set, &job.work), streams));
            let others = Box::pin(run_assistants(context, job, task.for_another_rank(), node_set));
            match futures::future::select(leading, others).await {
                Either::Left((ran, _)) => ran.ok_or(ChunkFault::Input)?,
                Either::Right((others, leading)) => {
                    others?;
                    leading.await.ok_or(ChunkFault::Input)?
                }
            }
        }
        None => {
            let running = async {
                tokio::select! {
                    ran = runner.run(&task, streams[0], streams[1]) => ran,
                    never = idleness::report(context, job.id, chunk, &task.observed) => match never {},
                }
            };
            let attempt =
                checkpoints::Attempt { input: &input, task: &task, files: &files, runner: &runner };
            match keeper {
                Some(keeper) => keeper.during(attempt, running).await?,
                None => running.await,
            }
        }
    };
    let ran = runner.accept(&task, (&job.work.output, output.file()), ran).await;
    notice::require_undisturbed(context, &task, &ran).await?;
    let (output, bytes) = measure(job, output).await?;
    let harvest = runner.take_harvest(&task);
    let seen = std::mem::take(&mut *task.sightings.lock().unwrap());
    require_intact_boxes(context, job, task).await?;
    let judging = Instant::now();
    let stderr = judge(context, job, &files, &runner, seen, ran).await?;
    // A job's first outputs may have waited for the log, which says nothing of a chunk's cost.
    let began = began + judging.elapsed();
    let bytes = bytes.ok_or(ChunkFault::Input)?;
    if !input.is_intact().await {
        return Err(ChunkFault::Kernel(with_stderr(
            "the chunk was changed while the kernel ran",
            &stderr,
        )));
    }
    let digest = input.digest();
    match job.work.kernel.long_lived {
        // The kernel might still have the file mapped.
        true => drop(input),
        false => job.inputs.recycle(input),
    }
    let (output, bytes) = match job.work.kernel.boxes {
        Some(_) => as_windows(job, output, &stderr).await?,
        None => (output, bytes),
    };
    let (output, bytes) = match harvest {
        Some(harvest) => pack(job, chunk, harvest, output).await?,
        None => (output, bytes),
    };
    metered.output_bytes = bytes;
    let (output, bytes) = receipt_if_kept(context, job, chunk, (output, bytes)).await?;
    match adopt(job.clone(), (chunk, digest), output, bytes, metered).await {
        Ok((extent, digest)) => {
            standing.confirm();
            Ok(Computed { extent, took: began.elapsed(), stderr, digest })
        }
        Err(partial::Error::Disk(error)) => Err(own_fault(error)),
        Err(malformed) => Err(blame(job, with_stderr(malformed, &stderr))),
    }
}

/// For a kernel that writes boxes.
async fn as_windows(
    job: &Arc<NodeJob>,
    written: KernelOutput,
    stderr: &str,
) -> Result<(KernelOutput, u64), ChunkFault> {
    let own = job.clone();
    let converted = blocking(move || {
        let boxes = partial::Boxes::read(
            written.file(),
            own.work.kernel.boxes.as_ref().expect("it writes boxes"),
        )?;
        own.partials.expect_output(boxes.window_bytes());
        let windows = own.partials.kernel_output()?;
        boxes.write_windows(windows.file())?;
        Ok((own.partials.measure(&windows)?, windows))
    });
    match converted.await {
        Ok((bytes, windows)) => Ok((windows, bytes.ok_or(ChunkFault::Input)?)),
        Err(partial::Error::Disk(error)) => Err(own_fault(error)),
        Err(malformed) => Err(blame(job, with_stderr(malformed, stderr))),
    }
}

/// Makes the chunk's piece of the job's archive, which takes the place of what its kernel has printed.
async fn pack(
    job: &Arc<NodeJob>,
    chunk: Chunk,
    harvest: Harvest,
    printed: KernelOutput,
) -> Result<(KernelOutput, u64), ChunkFault> {
    let packing = job.clone();
    let packed = blocking(move || {
        let partials = &packing.partials;
        partials.expect_output(harvest.most_bytes(printed.file())?);
        let piece = partials.kernel_output()?;
        harvest.write(packing.work.survey.number_of(chunk), printed.file(), piece.file())?;
        Ok((partials.measure(&piece)?, piece))
    });
    match packed.await {
        Ok((bytes, piece)) => Ok((piece, bytes.ok_or(ChunkFault::Input)?)),
        Err(Error::Kernel(fault)) => Err(blame(job, fault)),
        Err(Error::System(error)) => Err(own_fault(error)),
    }
}

async fn receipt_if_kept(
    context: &Context,
    job: &Arc<NodeJob>,
    chunk: Chunk,
    (output, bytes): (KernelOutput, u64),
) -> Result<(KernelOutput, u64), ChunkFault> {
    let Some(keeping) = &job.work.chain.keeping else { return Ok((output, bytes)) };
    let receipt = super::keeping::hand_over(context, (job, keeping), chunk, output.file()).await?;
    drop(output);
    let output = new_output(job).await?;
    io::Write::write_all(&mut output.file(), &receipt.encode()).map_err(own_fault)?;
    let (output, bytes) = measure(job, output).await?;
    Ok((output, bytes.ok_or(ChunkFault::Input)?))
}

fn meter(context: &Context, job: &NodeJob) -> Run {
    context.meter.start(job.owner, job.work.needs.on(context.slots.capacity()))
}

async fn new_output(job: &Arc<NodeJob>) -> Result<KernelOutput, ChunkFault> {
    let job = job.clone();
    blocking(move || job.partials.kernel_output()).await.map_err(own_fault)
}

async fn measure(
    job: &Arc<NodeJob>,
    output: KernelOutput,
) -> Result<(KernelOutput, Option<u64>), ChunkFault> {
    let (job, is_in_memory) = (job.clone(), matches!(output, KernelOutput::InMemory(..)));
    let measure = move || job.partials.measure(&output).map(|bytes| (output, bytes));
    if is_in_memory { measure() } else { blocking(measure).await }.map_err(own_fault)
}

/// Makes the output the chunk's leaf. A large one is only checked here, and taken in while its slot
/// runs the next kernel. Whoever asks for the leaf meanwhile waits.
async fn adopt(
    job: Arc<NodeJob>,
    (chunk, input): (Chunk, Digest),
    output: KernelOutput,
    bytes: u64,
    mut metered: Run,
) -> Result<(Extent, Option<Digest>), partial::Error> {
    let leaf = PartialId::leaf(chunk);
    job.adopted(leaf).await;
    blocking(move || {
        let digest = job.work.acceptance.verify.map(|_| output.digest()).transpose()?;
        let may_wait = bytes > SMALL_BYTES && !job.adopts_first.load(Relaxed);
        let checked = may_wait.then(|| job.partials.check_leaf(chunk, input, &output));
        let mut largest = partial::Largest::default();
        let Some(extent) = checked.transpose()?.flatten() else {
            let extent = job.partials.adopt_leaf(chunk, input, output, &mut largest)?;
            metered.succeed(largest.0);
            return Ok((extent, digest));
        };
        job.adopting.send_modify(|all| _ = all.insert(leaf));
        tokio::task::spawn_blocking(move || {
            if let Err(error) = job.partials.adopt_leaf(chunk, input, output, &mut largest) {
                tracing::warn!(job = %job.id, chunk, %error, "cannot keep an output");
                job.adopts_first.store(true, Relaxed);
            }
            metered.succeed(largest.0);
            job.adopting.send_modify(|all| _ = all.remove(&leaf));
        });
        Ok((extent, digest))
    })
    .await
}

/// Runs this node's ranks of another node's chunk.
async fn assist(
    context: &Arc<Context>,
    job: &Arc<NodeJob>,
    chunk: Chunk,
    node_set: &NodeSet,
) -> Result<(), ChunkFault> {
    let mut task = tiles::task(context, job, chunk).await?;
    let mut metered = meter(context, job);
    metered.follow(&mut task);
    run_assistants(context, job, task, node_set).await
}

/// Runs this node's ranks but rank 0, and sends their outputs to that. Each is judged as a kernel is.
async fn run_assistants(
    context: &Arc<Context>,
    job: &Arc<NodeJob>,
    task: Task,
    node_set: &NodeSet,
) -> Result<(), ChunkFault> {
    let run_one = async |rank, mut task: Task| {
        let standing = task.standing.doubt();
        let (files, runner) = ready(context, job, &mut task).await?;
        let output = new_output(job).await?;
        let mut link = context.node_sets.wait_for((node_set.attempt, rank)).await;
        let place = (&task, node_set, &*job.work);
        let ran =
            Box::pin(node_set::assist(context, &runner, place, rank, output.file(), &mut link))
                .await;
        notice::require_undisturbed(context, &task, &ran).await?;
        let (output, bytes) = measure(job, output).await?;
        let seen = std::mem::take(&mut *task.sightings.lock().unwrap());
        require_intact_boxes(context, job, task).await?;
        let stderr = judge(context, job, &files, &runner, seen, ran).await?;
        bytes.ok_or(ChunkFault::Input)?;
        standing.confirm();
        let written = output.file().try_clone().map_err(own_fault)?;
        // Rank 0 notices if this breaks off.
        let _ = gridspan_launcher::node_set::report(&mut link, stderr, Some(written)).await;
        Ok(())
    };
    let ranks = node_set::assistants(node_set, &job.work);
    let ranks = Vec::from_iter(ranks.map(|rank| Box::pin(run_one(rank, task.for_another_rank()))));
    // The last rank to end leaves the boxes for the next chunk.
    drop(task);
    futures::future::try_join_all(ranks).await.map(drop)
}

async fn ready(
    context: &Arc<Context>,
    job: &Arc<NodeJob>,
    task: &mut Task,
) -> Result<(Arc<Unpacked>, Arc<Runner>), ChunkFault> {
    job.reads.require_included().await?;
    let copy = job.files.on_host.ready_copy().filter(|copy| Seal::exists(copy));
    let copy = copy.ok_or(ChunkFault::Unprepared)?;
    let files = job.unpacked.of(context, &job.files, &copy).await;
    let files = files.map_err(|error| match Seal::exists(&copy) {
        true if gridspan_software::is_refusal(&error) => ChunkFault::Kernel(error.to_string()),
        true => own_fault(error),
        false => ChunkFault::Unprepared,
    })?;
    let runner = runner(context, job, &files).await.map_err(own_fault)?;
    context.make_way_for(|other| other.owner == job.owner);
    if !runner.traces_paths() {
        if must_be_traced(context, job) {
            return Err(ChunkFault::Kernel(format!(
                "this host cannot trace kernels. {UNTRACED_REMEDY}"
            )));
        }
        let mut named = job.reads.named(context, files.contents.files.clone()).await;
        named.is_complete = is_all_pinned(context, job, runner.is_traced());
        *task.sightings.lock().unwrap() = named;
    }
    Ok((files, runner))
}

fn must_be_traced(context: &Context, job: &NodeJob) -> bool {
    let allowed = job.work.acceptance.allowed;
    context.shows_unpinned(job) && !allowed.site_builds && !allowed.site_files
}

/// Whether a kernel's pins and command stand for all that its work depends on. One whose signals
/// are followed has its use of the network noted too.
fn is_all_pinned(context: &Context, job: &NodeJob, is_followed: bool) -> bool {
    !context.shows_unpinned(job) && (is_followed || context.home.config.node.network.is_empty())
}

/// A kernel that has just ended has succeeded only if the job's files are still as they were. They
/// are checked after a failure too, so that a damaged copy does not fail every later chunk.
pub async fn judge(
    context: &Arc<Context>,
    job: &Arc<NodeJob>,
    files: &Arc<Unpacked>,
    runner: &Runner,
    seen: Sightings,
    ran: Result<String, Error>,
) -> Result<String, ChunkFault> {
    if !job.unpacked.has_stayed_intact(files).await {
        tracing::error!(job = %job.id, "the job's files were damaged while a kernel ran");
        // A warm kernel would carry the damaged bytes that it has read into the next job.
        runner.stop_idle_kernels();
        return Err(damaged_files(context));
    }
    if (seen.is_disturbed || seen.is_unreadable) && must_be_traced(context, job) {
        runner.stop_idle_kernels();
        return Err(job.reads.disturb());
    }
    if job.reads.tracing.lock().unwrap().spoils(runner, &seen, &ran) {
        tracing::warn!(job = %job.id, "tracing may have disturbed a kernel, so it is run without");
        let mode = job.reads.mode();
        job.runner.lock().unwrap().take_if(|(.., runner)| runner.mode() != mode);
        runner.stop_idle_kernels();
        return Err(ChunkFault::Input);
    }
    let view = job.view(context);
    if let Some(view) = view {
        view.save_pins(context, job).await?;
    }
    if ran.is_ok()
        && let Err(fault) = job.reads.admit_attempt(context, seen).await
    {
        tracing::warn!(job = %job.id, ?fault, "what the kernel uses outside the job does not fit");
        runner.stop_idle_kernels();
        return Err(fault);
    }
    ran.map_err(|error| match error {
        Error::Kernel(fault) if let Some(view) = view => blame(job, view.explain(fault)),
        Error::Kernel(fault) => blame(job, fault),
        Error::System(error) => own_fault(error),
    })
}

async fn require_intact_boxes(
    context: &Context,
    job: &NodeJob,
    task: Task,
) -> Result<(), ChunkFault> {
    if job.tiles.has_stayed_intact(task).await {
        return Ok(());
    }
    tracing::error!(job = %job.id, "a chunk's box is damaged on the disk");
    Err(damaged_files(context))
}

/// Where a kernel can write to them, it is blamed. Otherwise it would be retried for ever.
fn damaged_files(context: &Context) -> ChunkFault {
    match context.isolation.isolates_users() {
        true => ChunkFault::Input,
        false => ChunkFault::Kernel("the job's files were changed while the kernel ran".into()),
    }
}

pub fn own_fault(error: impl Display) -> ChunkFault {
    ChunkFault::Node(error.to_string())
}

/// The node takes the blame if its disk is full, since the kernel may have failed for that reason.
fn blame(job: &NodeJob, fault: String) -> ChunkFault {
    match is_disk_full(job.folder.path()) {
        true => own_fault(format!("the disk is full, and {fault}")),
        false => ChunkFault::Kernel(fault),
    }
}

async fn runner(
    context: &Arc<Context>,
    job: &Arc<NodeJob>,
    files: &Arc<Unpacked>,
) -> io::Result<Arc<Runner>> {
    let in_use = |slot: &Option<LatestRunner>| {
        let (_, _, runner) = slot.as_ref().filter(|(used, ..)| Arc::ptr_eq(used, files))?;
        Some(runner.clone())
    };
    let _turn = job.making_runner.lock().await;
    if let Some(runner) = in_use(&job.runner.lock().unwrap()) {
        return Ok(runner);
    }
    let shows_unpinned = {
        let (context, job) = (context.clone(), job.clone());
        blocking(move || {
            context.search_for_a_sandbox();
            context.shows_unpinned(&job)
        })
        .await
    };
    let confining = {
        let (context, job) = (context.clone(), job.clone());
        blocking(move || confinement(&context, &job))
    };
    // No untraced kernel starts without this, which takes as long.
    let scoping = OptionFuture::from((!shows_unpinned).then(|| job.reads.scope(context)));
    let ((covered, mut policy, bounds), _) = tokio::join!(confining, scoping);
    let find_key = || {
        let setup = setup(context, job, files, policy.clone());
        let (job, files) = (job.clone(), files.clone());
        blocking(move || warm::key(job.owner, &job.work.crops, &setup, &files))
    };
    let mut key = match stays_warm(context, job) {
        true => Some(*files.warm_key.get_or_try_init(find_key).await?),
        false => None,
    };
    let mut mounts = None;
    if let Some(key) = key.as_mut().filter(|_| !shows_unpinned) {
        // A waiting kernel may have loaded a program that has since been replaced.
        let programs = job.reads.named(context, files.contents.files.clone()).await.paths;
        *key = blake3::keyed_hash(key.as_bytes(), format!("{programs:?}").as_bytes());
    }
    if let Some((view, bounds)) = job.view(context).zip(bounds) {
        policy.folder_server = Some(mounts.insert(view.mounts(context, key, bounds).await).clone());
    }
    let mut slot = job.runner.lock().unwrap();
    context.exposures.watch(job.owner, &covered, Arc::downgrade(&job.alarm));
    let (idle, classes) = key
        .map(|key| context.warm.share(context, key, (job.owner, &covered), files, mounts))
        .transpose()?
        .unzip();
    classes.map(|classes| job.reads.classes.set(classes));
    let compiled = context.compiled_code_of(job.owner);
    let runner =
        Runner::sharing(setup(context, job, files, policy), idle.unwrap_or_default(), compiled);
    // The node does not hear which outputs `--verify` rejects, so such a job shares its cache with no other.
    let is_private = job.work.acceptance.verify.is_some();
    let salt = is_private.then(rand::random);
    let own_files =
        salt.map_or(files.digest, |salt| blake3::keyed_hash(&salt, files.digest.as_bytes()));
    let runner = Arc::new(runner.with_own_files(own_files));
    *slot = Some((files.clone(), covered, runner.clone()));
    Ok(runner)
}

/// No kernel stays warm where sandboxes do not keep users apart, since the host's other nodes may
/// next run another user's work.
fn stays_warm(context: &Context, job: &NodeJob) -> bool {
    let is_traced = job.reads.is_traced() && can_follow_calls(context.isolation);
    job.work.kernel.warm
        && context.isolation.isolates_users()
        && (is_traced || is_all_pinned(context, job, false))
}

/// It goes by the node's last search, and blocks.
fn confinement(context: &Context, job: &NodeJob) -> (Covered, Policy, Option<Bounds>) {
    let covered = context.covered_for(job.owner);
    let demand = job.work.demand_of_rank(context.slots.capacity());
    let scratch = if stays_warm(context, job) { &context.scratch } else { job.folder.path() };
    let mut policy = match job.work.ranks() {
        1 => context.policy(job.owner, scratch.to_owned(), demand),
        _ => context.policy_for_ranks(job.owner, scratch.to_owned(), demand),
    };
    // A job of an earlier release has an empty view, so it fails if it would use this site's files.
    let viewed = job.work.kernel.view.as_ref().map_or(&[][..], |view| &view.folders);
    let has_view = !job.work.acceptance.allowed.site_files;
    let bounds = has_view.then(|| context.show_view(viewed, &mut policy));
    (covered, policy, bounds)
}

fn setup(context: &Context, job: &NodeJob, files: &Unpacked, mut policy: Policy) -> Setup {
    // Not the node's folder for a warm kernel, since that has other users' jobs too.
    policy.streams = Some(job.folder.path().to_owned());
    policy.output_memory_bytes = job.output_memory_bytes;
    if job.reads.is_traced() {
        policy.traced_outside = context.shows_unpinned(job).then(|| context.jobs_folders());
        policy.traces_only_signals = policy.traced_outside.is_none();
    }
    policy.sorts_names = job.reads.mode() == gridspan_executor::tracing_mode::Mode::Sorted;
    if !context.isolation.isolates_users() {
        // Landlock judges `/dev/stdin` and `/dev/stdout` by the folder that their files are in.
        policy.writable.push(job.folder.path().to_owned());
    }
    Setup {
        kernel: job.work.kernel.clone(),
        acceptance: job.work.acceptance.clone(),
        files: files
            .contents
            .files
            .iter()
            .filter(|(name, _)| job.work.is_given_whole(name))
            .cloned()
            .collect(),
        box_folder: job.tiles.folder(),
        software: files.contents.software.clone(),
        chunks: job.work.told_chunks(),
        site: context.fabric.peer().site,
        policy,
        slots: context.slots.clone(),
        demand: job.work.demand_of_rank(context.slots.capacity()),
        environment_file: context.options.kernel_environment.clone(),
    }
}
