//! Runs a job's kernel. Nodes and the single-machine reference share this, so they cannot differ.

mod activity;
mod checkpoints;
mod command;
mod compiled;
mod disk;
pub mod host;
mod judgement;
mod long_lived;
mod process;
mod removal;
pub mod sandbox;
mod site_variables;
mod slots;
mod stopwatch;
mod task;
mod task_array;
pub mod tracing_mode;
mod working_folder;

use std::{
    fs::File,
    io::{self, Seek},
    os::fd::{OwnedFd, RawFd},
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use gridspan_model::{
    Capacity, Site,
    job::{Acceptance, Kernel},
    software::Software,
};
use gridspan_software::Installed;
use tokio::net::unix::pipe;

use self::{
    activity::Activity,
    compiled::Lease,
    process::Process,
    sandbox::{Command, Excess, Policy, Sandbox, Sightings, SpawnError},
};
pub use self::{
    activity::Observed,
    checkpoints::{Checkpoints, Snapshot},
    compiled::CompiledCode,
    disk::is_disk_full,
    long_lived::IdleKernels,
    process::Printed,
    removal::{ScratchFolder, remove_tree},
    site_variables::site_variables,
    slots::{Slot, Slots},
    stopwatch::{Lap, Stopwatch},
    task::{SpareBox, Standing, Task},
};
pub use gridspan_collect::Harvest;

/// All that a [`Runner`] needs to know of its job and its host.
pub struct Setup {
    pub kernel: Kernel,
    pub acceptance: Acceptance,
    /// The job's files on this machine, by name. Like every path here, they are absolute.
    pub files: Vec<(String, PathBuf)>,
    pub software: Option<Installed>,
    /// If the job crops files: where the chunks' boxes are made. Those files are not among `files`.
    pub box_folder: Option<PathBuf>,
    /// How many chunks kernels are told that there are.
    pub chunks: Option<u64>,
    pub site: Site,
    /// For the kernels' sandboxes. They may also read `files` and `software`.
    pub policy: Policy,
    /// The host's cores and GPUs, and how many of them a chunk takes.
    pub slots: Arc<Slots>,
    pub demand: Capacity,
    /// `NAME=VALUE` lines, read at each start.
    pub environment_file: Option<PathBuf>,
}

/// Why a chunk could not be computed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The kernel failed. The text says how, and ends with its standard error.
    #[error("{0}")]
    Kernel(String),
    /// A fault of this machine, and not of the kernel.
    #[error(transparent)]
    System(#[from] io::Error),
}

/// Runs any number of one job's chunks at once, each in a sandbox to itself.
pub struct Runner {
    setup: Setup,
    /// Sandboxes that have been cleared for another chunk.
    clean: Mutex<Vec<(Sandbox, Lease)>>,
    compiled: Arc<CompiledCode>,
    /// Stands for the bytes of all the job's own files.
    own_files: Option<blake3::Hash>,
    idle: Arc<IdleKernels>,
    activity: Activity,
    /// Tells its kernels from those of other runners.
    id: u64,
}

/// A kernel that has its slot and its sandbox, and whose command may still be amended.
pub struct Prepared {
    pub command: Command,
    pub sandbox: Sandbox,
    compiled: Lease,
    task: Task,
    checkpoints: Option<checkpoints::Folder>,
    _slot: Slot,
}

impl Runner {
    pub fn new(setup: Setup) -> Self {
        let compiled = CompiledCode::new(setup.policy.scratch.clone());
        Self::sharing(setup, Arc::default(), compiled)
    }

    /// A runner whose long-lived kernels and compiled code may come from other jobs, and go on to others.
    pub fn sharing(mut setup: Setup, idle: Arc<IdleKernels>, compiled: Arc<CompiledCode>) -> Self {
        static RUNNERS: AtomicU64 = AtomicU64::new(0);
        setup.slots.register(&idle);
        let policy = &mut setup.policy;
        policy.watches_processes = true;
        policy.collects_files = setup.kernel.collecting.is_some();
        policy.has_wrapper = setup
            .software
            .as_ref()
            .is_some_and(|it| it.kind == Software::Image && !it.wrapper.is_empty());
        match &setup.software {
            Some(root) if root.kind == Software::Root => {
                // The host's own programs would hide the root's.
                (policy.root, policy.readable) = (Some(root.path.clone()), Vec::new());
                policy.exports.clear();
            }
            other => {
                policy.sealed = other.as_ref().map(|software| software.path.clone());
                policy.readable.extend(policy.sealed.clone());
            }
        }
        policy.readable.extend(setup.files.iter().map(|(_, path)| path.clone()));
        policy.readable.extend(setup.box_folder.clone());
        let id = RUNNERS.fetch_add(1, Relaxed);
        Self {
            setup,
            clean: Mutex::default(),
            compiled,
            own_files: None,
            idle,
            activity: Activity::default(),
            id,
        }
    }

    /// Its kernels find nothing in `$GRIDSPAN_CACHE` that a job with another `digest` has left.
    pub fn with_own_files(self, digest: blake3::Hash) -> Self {
        Self { own_files: Some(digest), ..self }
    }

    /// Returns the end of the kernel's standard error, for [`accept`](Self::accept). Dropping the
    /// future kills the kernel.
    pub async fn run(&self, task: &Task, mut input: &File, output: &File) -> Result<String, Error> {
        if self.setup.kernel.long_lived {
            input.rewind()?;
            return self.hand_over(task, [input, output]).await;
        }
        self.run_prepared(self.prepare(task).await?, input, output, None).await
    }

    /// Whether its tasks' [`sightings`](Task::sightings) are filled in.
    pub fn is_traced(&self) -> bool {
        self.setup.policy.is_traced()
    }

    /// Whether they have the paths that its kernels use.
    pub fn traces_paths(&self) -> bool {
        self.is_traced() && !self.setup.policy.traces_only_signals
    }

    pub fn may_bring_mpi(&self) -> bool {
        self.setup.software.as_ref().is_some_and(Installed::may_hold_mpi)
    }

    /// Whether its kernels have another C library and loader than the host's.
    pub fn has_own_system(&self) -> bool {
        self.setup.software.as_ref().is_some_and(|software| software.kind != Software::Folder)
    }

    /// The first half of [`run`](Self::run), for a kernel that is not long-lived.
    pub async fn prepare(&self, task: &Task) -> Result<Prepared, Error> {
        self.prepare_command(task, self.setup.demand, None).await
    }

    /// For the kernel, or for a line of shell that is to run in its place.
    async fn prepare_command(
        &self,
        task: &Task,
        demand: Capacity,
        line: Option<&str>,
    ) -> Result<Prepared, Error> {
        let slot = self.setup.slots.take(demand).await;
        let is_fit = |it: &Sandbox| it.is_alive() && !it.trace.iter().any(|it| it.is_outdated());
        let clean = {
            let clean = &mut *self.clean.lock().unwrap();
            // A cache whose last attempt is still being judged would have to be emptied.
            clean.sort_by_cached_key(|(_, compiled)| !compiled.is_doubted_by(task));
            clean.pop().filter(|(it, _)| is_fit(it))
        };
        let (mut sandbox, mut compiled) = match clean {
            Some(both) => both,
            None => self.new_sandbox(self.setup.policy.clone()).await?,
        };
        self.begin_in(&sandbox, &mut compiled, task).await?;
        sandbox.gpu_memory = slot.claim_gpu_memory().await;
        let files = Vec::from_iter(self.setup.files.iter().cloned().chain(task.files()));
        let words = match line {
            Some(line) => self.setup.shell_words(&files, line),
            None => self.setup.kernel_words(&files)?,
        };
        let mut command = self.setup.command(words, &sandbox, &slot, &files, None)?;
        command.env("GRIDSPAN_CHUNK", task.number.to_string());
        command.envs(self.setup.variables_of(task, &sandbox));
        self.setup.furnish(&sandbox.home(), &files)?;
        compiled.announce(&self.setup.kernel, &mut command);
        let checkpoints = match line {
            Some(_) => None,
            None => self.checkpoint_folder(task, &sandbox).await?,
        };
        command.envs(checkpoints.as_ref().map(checkpoints::Folder::variable));
        Ok(Prepared { command, sandbox, compiled, task: task.clone(), checkpoints, _slot: slot })
    }

    async fn new_sandbox(&self, mut policy: Policy) -> io::Result<(Sandbox, Lease)> {
        let mut compiled = self.compiled.lease()?;
        compiled.add_to(&mut policy);
        Ok((Sandbox::start(&policy).await?, compiled))
    }

    /// Readies a sandbox and its cache for a kernel that is about to start.
    async fn begin_in(
        &self,
        sandbox: &Sandbox,
        compiled: &mut Lease,
        task: &Task,
    ) -> io::Result<()> {
        compiled.open(&self.setup.kernel, self.own_files, task).await?;
        sandbox.firewall().reset();
        if let Some(trace) = &sandbox.trace {
            trace.restart();
            trace.watch_cache(compiled.path());
        }
        Ok(())
    }

    /// The second half. The kernel also gets the `extra` descriptor, under the number beside it.
    pub async fn run_prepared(
        &self,
        Prepared { command, sandbox, mut compiled, task, checkpoints, _slot }: Prepared,
        mut input: &File,
        output: &File,
        extra: Option<(RawFd, OwnedFd)>,
    ) -> Result<String, Error> {
        input.rewind()?;
        let (stdin, stdout) = (input.try_clone()?.into(), output.try_clone()?.into());
        let lap = task.stopwatch.start();
        let process = start(&sandbox, &command, stdin, Some(stdout), extra).await;
        let mut process = process.map_err(|error| self.explain(error, &sandbox))?;
        process.printed = task.printed.clone();
        let stderr = process.run_to_end(&sandbox, self.setup.kernel.timeout);
        let stderr = sandbox.outlast_signals(stderr);
        let stderr = self.take_checkpoints((&task, checkpoints), (&sandbox, &mut compiled), stderr);
        let stderr = self.observe(&task, &sandbox, stderr).await;
        drop(lap);
        if let Some(seen) = self.sightings(&sandbox, &mut compiled).await {
            self.note_sightings(&task, seen);
        }
        let stderr = self.judge_processes(&sandbox, stderr);
        let stderr = stderr.map_err(|error| self.explain(error, &sandbox));
        let stderr = self.check_output_is_whole(output, stderr)?;
        self.harvest(&task, (&sandbox, Default::default()), output, &stderr).await?;
        let stderr = self.with_ranks_dropped_file(&task, stderr);
        self.recycle(sandbox, compiled, &mut process, &task.sightings).await.map(|()| stderr)
    }

    /// Where no paths are traced, the task has come with those that its command names.
    fn note_sightings(&self, task: &Task, seen: Sightings) {
        let known = &mut *task.sightings.lock().unwrap();
        match self.setup.policy.traces_only_signals {
            true => known.add(seen),
            false => *known = seen,
        }
    }

    /// What a program that has just ended has used, itself or by way of the entries of its cache.
    async fn sightings(&self, sandbox: &Sandbox, compiled: &mut Lease) -> Option<Sightings> {
        let mut seen = sandbox.sightings().await?;
        compiled.adopt(&self.setup.kernel, &sandbox.trace.as_ref()?.take_used_of_cache());
        seen.paths.extend(compiled.sources_of(&self.setup.kernel));
        Some(seen)
    }

    /// Keeps the sandbox in which the `process` has succeeded, if it can be cleared for another.
    async fn recycle(
        &self,
        mut sandbox: Sandbox,
        mut compiled: Lease,
        process: &mut Process,
        seen: &Mutex<Sightings>,
    ) -> Result<(), Error> {
        sandbox.gpu_memory.clear();
        let left_shared_memory = process.child.wait().await?.left_shared_memory;
        // The next kernel must find fresh copies.
        let is_spent = left_shared_memory || !self.setup.policy.copied.is_empty();
        if compiled.close(&self.setup.kernel, seen).await && !is_spent && sandbox.clear().is_ok() {
            self.clean.lock().unwrap().push((sandbox, compiled));
        }
        Ok(())
    }

    /// Ends the kernels that wait for a chunk.
    pub fn stop_idle_kernels(&self) {
        self.idle.stop();
    }

    /// Adds advice to a kernel's failure, if that may be for want of something outside its sandbox.
    fn explain(&self, error: Error, sandbox: &Sandbox) -> Error {
        let Error::Kernel(fault) = &error else { return error };
        match sandbox.view().explain(&self.setup.kernel.arguments, fault) {
            Some(advice) if self.setup.policy.root.is_none() => {
                Error::Kernel(format!("{fault}\n{advice}"))
            }
            _ => error,
        }
    }

    /// Many programs exit with 0 after a failed write, so this looks for signs of one. Call it
    /// before the kernel's folder is cleared, which may make room again.
    fn check_output_is_whole(
        &self,
        output: &File,
        run: Result<String, Error>,
    ) -> Result<String, Error> {
        let (stderr, bytes) = (run?, output.metadata()?.len());
        let fault = match self.setup.policy.limits.scratch_bytes {
            Some(limit_bytes) if bytes > limit_bytes => Excess::Scratch { limit_bytes }.to_string(),
            _ if is_disk_full(&self.setup.policy.scratch) => {
                "left its disk full, so its output may be cut short".into()
            }
            _ => return Ok(stderr),
        };
        Err(Error::Kernel(with_stderr(format!("the kernel {fault}"), &stderr)))
    }
}

/// Without a `stdout` of its own, the kernel prints to its standard error.
async fn start(
    sandbox: &Sandbox,
    command: &Command,
    stdin: OwnedFd,
    stdout: Option<OwnedFd>,
    extra: Option<(RawFd, OwnedFd)>,
) -> Result<Process, Error> {
    sandbox.processes.restart();
    let (stderr, writer) = io::pipe()?;
    let receiver = |pipe: io::PipeReader| pipe::Receiver::from_owned_fd(pipe.into());
    let (logged, stdout) = match stdout {
        Some(stdout) => (None, stdout),
        None => {
            io::pipe().and_then(|(logged, writer)| Ok((Some(receiver(logged)?), writer.into())))?
        }
    };
    let standard = [(0, stdin), (1, stdout), (2, writer.into())];
    match sandbox.spawn(command, &Vec::from_iter(standard.into_iter().chain(extra))).await {
        Ok(child) => Ok(Process::new(child, logged, receiver(stderr)?)),
        Err(SpawnError::System(error)) => Err(error.into()),
        Err(SpawnError::Program(error)) => {
            Err(Error::Kernel(format!("cannot start `{}`: {error}", command.program.display())))
        }
    }
}

/// Describes a fault, followed by the end of the kernel's standard error.
pub fn with_stderr(fault: impl std::fmt::Display, stderr: &str) -> String {
    match stderr.trim_end() {
        "" => fault.to_string(),
        stderr => format!("{fault}; its standard error ends:\n{stderr}"),
    }
}
