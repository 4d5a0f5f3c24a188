//! Kernels that stay alive between chunks and, if they are kept warm, between jobs.

use std::{
    fs::{self, File},
    io,
    net::Shutdown,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use gridspan_kernel::channel;
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;
use tokio::{net::UnixStream, runtime::Handle};

use crate::{
    Error, Runner, Setup, Slot, Task,
    compiled::Lease,
    process::{Process, Stdout},
    sandbox::Sandbox,
    slots::Devices,
    start, with_stderr,
};

/// A warm kernel that has not asked for the next job by then is replaced with a new one.
const NEXT_JOB_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a warm kernel keeps its slot to finish a chunk that is no longer wanted. Most jobs end with
/// a speculative attempt, and killing its loser would make the next job wait for a new kernel.
const GRACE: Duration = Duration::from_secs(5);

/// How often a new kernel is looked at, to see whether it is an ordinary one.
const ORDINARY_INTERVAL: Duration = Duration::from_secs(5);

/// The kernels that wait for a chunk. Runners may share them only if each could have started them.
#[derive(Default)]
pub struct IdleKernels {
    kernels: Mutex<Vec<LongLived>>,
    /// If they are kept warm: where each has a folder with links to its present job's files.
    links: Option<PathBuf>,
}

/// A kernel that stays alive between chunks, on the cores and GPUs with which it started.
struct LongLived {
    process: Process,
    channel: UnixStream,
    /// A copy of the channel, until the kernel has shown that it takes chunks from it.
    unproved: Option<std::os::unix::net::UnixStream>,
    /// It seemed to be an ordinary kernel, and can be given no further chunk.
    is_closed: bool,
    devices: Devices,
    /// When it was last looked at, and its processor time then, unless it has had a chunk since.
    rested: Option<(Instant, Duration)>,
    /// The runner whose files it has.
    serves: u64,
    /// It has written an output through the library.
    has_written: bool,
    /// How many it has finished.
    chunks: u64,
    sandbox: Sandbox,
    compiled: Lease,
    /// Where it finds the files that change while it lives: each job's, and each chunk's boxes.
    links: Option<TempDir>,
}

impl IdleKernels {
    /// For several jobs' runners. `links` is on the file system that has their files, and is hidden
    /// from kernels.
    pub fn warm(links: PathBuf) -> Self {
        Self { kernels: Mutex::default(), links: Some(links) }
    }

    /// Stops a kernel whose devices are wanted. False if there is none.
    pub(crate) fn stop_one(&self, is_wanted: impl Fn(&Devices) -> bool) -> bool {
        self.kernels.lock().unwrap().extract_if(.., |it| is_wanted(&it.devices)).next().is_some()
    }

    /// The memory that they hold.
    pub fn memory_bytes(&self) -> u64 {
        self.kernels.lock().unwrap().iter().map(|kernel| kernel.sandbox.memory_bytes()).sum()
    }

    /// Stops those that have had no chunk since the last call, and yet have kept a core half busy.
    pub fn stop_restless(&self) {
        self.kernels.lock().unwrap().retain_mut(|kernel| {
            let used = kernel.sandbox.processor_time();
            let earlier = kernel.rested.replace((Instant::now(), used));
            earlier.is_none_or(|(then, before)| used.saturating_sub(before) < then.elapsed() / 2)
        });
    }

    pub fn stop(&self) {
        self.kernels.lock().unwrap().clear();
    }
}

/// A kernel that has been given a chunk. Dropping it kills the kernel, unless that is kept warm
/// and soon finishes.
struct Busy {
    running: Option<(Slot, LongLived)>,
    idle: Arc<IdleKernels>,
}

impl Drop for Busy {
    fn drop(&mut self) {
        let running = self.running.take().filter(|_| self.idle.links.is_some());
        let (Some((slot, mut kernel)), Ok(runtime)) = (running, Handle::try_current()) else {
            return;
        };
        let idle = Arc::downgrade(&self.idle);
        runtime.spawn(async move {
            let done = kernel.process.run_until_done(&mut kernel.channel, Some(GRACE)).await;
            if let (Ok(_), Some(idle)) = (done, idle.upgrade()) {
                idle.kernels.lock().unwrap().push(kernel);
            }
            drop(slot);
        });
    }
}

pub(crate) const STRAY_OUTPUT: &str = "the kernel wrote to its standard output, which is no part of a \
    long-lived kernel's result. Write results through Gridspan's library, and messages to standard error";

impl Runner {
    pub(crate) async fn hand_over(&self, task: &Task, files: [&File; 2]) -> Result<String, Error> {
        let mut busy =
            Busy { running: Some(self.ready_kernel(task).await?), idle: self.idle.clone() };
        let (_, kernel) = busy.running.as_mut().expect("it was just set");
        if let Some(links) = &kernel.links {
            link_boxes(task, links.path())?;
        }
        kernel.process.printed = task.printed.clone();
        kernel.rested = None;
        let checkpoints = self.checkpoint_folder(task, &kernel.sandbox).await?;
        let mut variables = self.setup.variables_of(task, &kernel.sandbox);
        variables.extend(checkpoints.as_ref().map(crate::checkpoints::Folder::variable));
        // Files' times come from this clock, which lags behind the exact one.
        let began = clock_gettime(ClockId::RealtimeCoarse);
        // If it has died, the wait below says how.
        let _ = channel::send(&kernel.channel, task.number, files, &variables);
        let unproved = kernel.unproved.as_ref();
        let done = kernel.process.run_until_done(&mut kernel.channel, self.setup.kernel.timeout);
        let done = kernel.sandbox.outlast_signals(done);
        let done = self.take_checkpoints(
            (task, checkpoints),
            (&kernel.sandbox, &mut kernel.compiled),
            done,
        );
        let done = tokio::select! {
            done = self.observe(task, &kernel.sandbox, task.stopwatch.time(done)) => done,
            () = close_if_ordinary(unproved, &kernel.sandbox, files[1], &mut kernel.is_closed) => {
                unreachable!("it never ends")
            }
        };
        let is_first = kernel.unproved.take().is_some();
        let (_slot, mut kernel) = busy.running.take().expect("it was just set");
        if let Some(trace) = &kernel.sandbox.trace
            && (kernel.compiled.adopt(&self.setup.kernel, &trace.take_used_of_cache()) || is_first)
        {
            trace.inherit(kernel.compiled.sources_of(&self.setup.kernel));
        }
        if let Some(seen) = kernel.sandbox.sightings().await {
            self.note_sightings(task, seen);
        }
        let done = self.judge_processes(&kernel.sandbox, done);
        let done = done.map_err(|error| self.explain(error, &kernel.sandbox));
        let stderr = self.check_output_is_whole(files[1], done)?;
        let stderr = self.require_only_messages_on_stdout(&mut kernel, (task, files[1]), stderr)?;
        kernel.chunks += 1;
        // Its scratch files may be many, and stay. For a mere warning they are looked at ever more rarely.
        let only_warns = self.setup.kernel.collecting.is_none() && files[1].metadata()?.len() > 0;
        if !only_warns || kernel.chunks.is_power_of_two() {
            self.harvest(task, (&kernel.sandbox, began), files[1], &stderr).await?;
        }
        // To read the cache after each chunk would cost too much. If a later one writes to it, the next
        // kernel finds it changed, and empties it.
        if is_first {
            kernel.compiled.close(&self.setup.kernel, &task.sightings).await;
        }
        self.idle.kernels.lock().unwrap().push(kernel);
        Ok(stderr)
    }

    /// Text is taken for a message once the kernel has shown that it writes its outputs elsewhere.
    fn require_only_messages_on_stdout(
        &self,
        kernel: &mut LongLived,
        (task, output): (&Task, &File),
        stderr: String,
    ) -> Result<String, Error> {
        let written = output.metadata()?;
        kernel.has_written |= written.len() > 0;
        let is_message = kernel.has_written || gridspan_kernel::is_declared_empty(&written);
        match kernel.process.take_stdout() {
            Stdout::Nothing => Ok(stderr),
            Stdout::Text => {
                task.has_only_printed.store(!is_message, std::sync::atomic::Ordering::Relaxed);
                Ok(stderr)
            }
            Stdout::Data => Err(Error::Kernel(with_stderr(STRAY_OUTPUT, &stderr))),
        }
    }

    async fn ready_kernel(&self, task: &Task) -> Result<(Slot, LongLived), Error> {
        loop {
            if self.idle.links.is_some() {
                // The slot may be that of a kernel which is finishing an abandoned chunk.
                drop(self.setup.slots.take(self.setup.demand).await);
            }
            let Some((slot, mut kernel)) = self.wake_idle() else {
                return self.start_long_lived(task).await;
            };
            if kernel.serves == self.id || self.take_over(&mut kernel).await.is_ok() {
                return Ok((slot, kernel));
            }
        }
    }

    /// One that has this job's files already, if there is one.
    fn wake_idle(&self) -> Option<(Slot, LongLived)> {
        let mut idle = self.idle.kernels.lock().unwrap();
        idle.retain(|kernel| !kernel.is_closed && !kernel.process.child.has_ended());
        idle.sort_by_key(|kernel| kernel.serves == self.id);
        let retake = |place: usize| Some((self.setup.slots.retake(&idle[place].devices)?, place));
        let (slot, place) = (0..idle.len()).rev().find_map(retake)?;
        Some((slot, idle.swap_remove(place)))
    }

    /// Gives another job's kernel this job's files. It must answer that it knows of the change, so
    /// one that would carry on with the old model is never used. Nor is one that has read
    /// anything outside its jobs that has changed since, or of which that cannot be told.
    async fn take_over(&self, kernel: &mut LongLived) -> Result<(), Error> {
        let outdated = || io::Error::other("it may have read what has changed since");
        kernel.compiled.pass_to(self.own_files).then_some(()).ok_or_else(outdated)?;
        // Runners share kernels only once all that a view has served them is confirmed.
        if let Some(trace) = kernel.sandbox.trace.clone() {
            let pass_on = move || trace.is_current().then(|| trace.pass_on());
            tokio::task::spawn_blocking(pass_on).await.ok().flatten().ok_or_else(outdated)?;
        }
        self.setup
            .link_files(kernel.links.as_ref().expect("only warm kernels are shared").path())?;
        channel::send_next_job(&kernel.channel, self.setup.chunks.unwrap_or(0))?;
        kernel.process.run_until_done(&mut kernel.channel, Some(NEXT_JOB_TIMEOUT)).await?;
        kernel.serves = self.id;
        Ok(())
    }

    async fn start_long_lived(&self, task: &Task) -> Result<(Slot, LongLived), Error> {
        let slot = self.setup.slots.take(self.setup.demand).await;
        // Any idle kernel's cores are now another job's. Stop one, so that a job has no more
        // kernels than slots.
        drop(self.idle.kernels.lock().unwrap().pop());
        let (mut policy, mut files) = (self.setup.policy.clone(), self.setup.files.clone());
        let parent = self.idle.links.as_ref().or(self.setup.box_folder.as_ref());
        let links = parent.map(TempDir::new_in).transpose()?;
        if let Some(links) = links.as_ref().filter(|_| self.idle.links.is_some()) {
            let own = self.setup.link_files(links.path())?;
            // A mount of the first job's copy would keep it for as long as the kernel lives.
            policy.readable.retain(|path| files.iter().all(|it| it.1 != *path || own.contains(it)));
            policy.readable.push(links.path().into());
            files = own;
        }
        if let Some(links) = &links {
            files.extend(link_boxes(task, links.path())?);
        }
        let (mut sandbox, mut compiled) = self.new_sandbox(policy).await?;
        self.begin_in(&sandbox, &mut compiled, task).await?;
        sandbox.gpu_memory = slot.claim_gpu_memory().await;
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let folder = links.as_ref().map(TempDir::path);
        let words = self.setup.kernel_words(&files)?;
        let mut command = self.setup.command(words, &sandbox, &slot, &files, folder)?;
        command.env(channel::VARIABLE, "1");
        self.setup.furnish(&sandbox.home(), &files)?;
        compiled.announce(&self.setup.kernel, &mut command);
        let process = start(&sandbox, &command, theirs.into(), None, None).await;
        let process = process.map_err(|error| self.explain(error, &sandbox))?;
        let unproved = Some(ours.try_clone()?);
        let (channel, devices) = (UnixStream::from_std(ours)?, slot.devices().clone());
        let serves = self.id;
        Ok((
            slot,
            LongLived {
                process,
                channel,
                unproved,
                is_closed: false,
                devices,
                rested: None,
                serves,
                has_written: false,
                chunks: 0,
                sandbox,
                compiled,
                links,
            },
        ))
    }
}

/// An ordinary kernel reads the channel as its input, which drops the chunk's files, and waits for
/// more. This gives it the input's end, so that it exits and is told what is wrong. A long-lived
/// kernel that has only closed its output early still finishes its chunk. Never returns.
async fn close_if_ordinary(
    channel: Option<&std::os::unix::net::UnixStream>,
    sandbox: &Sandbox,
    output: &File,
    is_closed: &mut bool,
) {
    // Twice in a row, since the message is gone a moment before its files are the kernel's.
    let mut signs = 0;
    while let (Some(channel), Ok(output), false) = (channel, output.metadata(), *is_closed) {
        tokio::time::sleep(ORDINARY_INTERVAL).await;
        if has_unread_bytes(channel) {
            continue;
        }
        let has_output = tokio::task::spawn_blocking(sandbox.may_have_open(output)).await;
        if has_output.unwrap_or(true) {
            break;
        }
        signs += 1;
        *is_closed = signs > 1 && channel.shutdown(Shutdown::Write).is_ok();
    }
    std::future::pending().await
}

fn has_unread_bytes(channel: &impl AsRawFd) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the request writes one integer.
    unsafe { libc::ioctl(channel.as_raw_fd(), libc::TIOCOUTQ, &mut bytes) != 0 || bytes > 0 }
}

/// Links the chunk's boxes into `folder`, in place of the last chunk's, and returns their paths.
fn link_boxes(task: &Task, folder: &Path) -> io::Result<Vec<(String, PathBuf)>> {
    let link = |(name, path): (String, PathBuf)| {
        let link = folder.join(format!("box-{name}"));
        let _ = fs::remove_file(&link);
        fs::hard_link(path, &link).map(|()| (name, link))
    };
    task.files().map(link).collect()
}

impl Setup {
    /// Links the job's files into `folder`, in place of the last job's, and returns all their paths.
    /// Its folders are the same in every job that shares kernels, and stay where they are.
    fn link_files(&self, folder: &Path) -> io::Result<Vec<(String, PathBuf)>> {
        let link = |(place, (name, path)): (usize, &(String, PathBuf))| {
            if self.kernel.folders.contains(name) {
                return Ok((name.clone(), path.clone()));
            }
            let folder = folder.join(place.to_string());
            let link = folder.join(path.file_name().unwrap_or_default());
            let _ = (fs::create_dir(&folder), fs::remove_file(&link));
            fs::hard_link(path, &link).map(|()| (name.clone(), link))
        };
        self.files.iter().enumerate().map(link).collect()
    }
}
