//! Runs a job's kernel. Nodes and the single-machine reference share this, so they cannot differ.

mod command;
mod disk;
pub mod fence;
mod process;
mod warden;

use std::{
    fs::File,
    io::{self, Seek},
    os::fd::OwnedFd,
    path::PathBuf,
    sync::Mutex,
};

use gridspan_model::{Chunk, Site, job::Kernel};
use tokio::net::UnixStream;

use self::process::Process;
pub use self::{disk::is_disk_full, fence::can_isolate};

pub struct Setup {
    pub kernel: Kernel,
    /// The job's files on this machine, by name. Like every path here, they are absolute.
    pub files: Vec<(String, PathBuf)>,
    pub chunks: u64,
    pub site: Site,
    /// Each start of the kernel gets a new folder in this one.
    pub scratch: PathBuf,
    /// What the kernel may not read, apart from `scratch` and `files`, if [`can_isolate`].
    pub hidden: Vec<PathBuf>,
    /// `NAME=VALUE` lines, read at each start.
    pub environment_file: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Says what the kernel did, and ends with its standard error.
    #[error("{0}")]
    Kernel(String),
    /// This machine's own trouble.
    #[error(transparent)]
    System(#[from] io::Error),
}

pub struct Runner {
    setup: Setup,
    fence: Option<OwnedFd>,
    /// Long-lived kernels that wait for a chunk.
    idle: Mutex<Vec<(Process, UnixStream)>>,
}

impl Runner {
    pub fn new(setup: Setup) -> Self {
        let files = setup.files.iter().map(|(_, path)| path);
        let readable = files.chain([&setup.scratch]).cloned().collect();
        Self { fence: fence::build(&setup.hidden, readable), setup, idle: Mutex::default() }
    }

    /// Returns the end of the kernel's standard error. Dropping the future kills the kernel.
    pub async fn run(
        &self,
        chunk: Chunk,
        mut input: &File,
        output: &File,
    ) -> Result<String, Error> {
        input.rewind()?;
        if self.setup.kernel.long_lived {
            return self.hand_over(chunk, [input, output]).await;
        }
        let process = self.start(|command| {
            command.env("GRIDSPAN_CHUNK", chunk.to_string());
            command.stdin(input.try_clone()?).stdout(output.try_clone()?);
            Ok(())
        });
        let mut process = process.await?;
        let stderr = process.run_to_end(self.setup.kernel.timeout).await?;
        self.unless_disk_is_full(stderr)
    }

    async fn hand_over(&self, chunk: Chunk, files: [&File; 2]) -> Result<String, Error> {
        let idle = self.idle.lock().unwrap().pop();
        let living = idle.and_then(|mut kernel| kernel.0.is_alive().then_some(kernel));
        let (mut process, mut channel) = match living {
            Some(kernel) => kernel,
            None => self.start_long_lived().await?,
        };
        // If it has died, the wait below says how.
        let _ = gridspan_kernel::channel::send(&channel, chunk, files);
        let stderr = process.run_until_done(&mut channel, self.setup.kernel.timeout).await?;
        let stderr = self.unless_disk_is_full(stderr)?;
        self.idle.lock().unwrap().push((process, channel));
        Ok(stderr)
    }

    /// Many a program ends with 0 after a write that failed. To be asked before the kernel's folder
    /// is cleared, which may make room again.
    fn unless_disk_is_full(&self, stderr: String) -> Result<String, Error> {
        if is_disk_full(&self.setup.scratch) {
            let fault = "the kernel left its disk full, so its output may be cut short";
            return Err(Error::Kernel(with_stderr(fault, &stderr)));
        }
        Ok(stderr)
    }

    async fn start_long_lived(&self) -> Result<(Process, UnixStream), Error> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let process = self.start(|command| {
            command.env(gridspan_kernel::channel::VARIABLE, "1");
            command.stdin(OwnedFd::from(theirs.try_clone()?));
            Ok(())
        });
        Ok((process.await?, UnixStream::from_std(ours)?))
    }
}

/// A fault in words, followed by what the kernel said.
pub fn with_stderr(fault: impl std::fmt::Display, stderr: &str) -> String {
    match stderr.trim_end() {
        "" => fault.to_string(),
        stderr => format!("{fault}; its standard error ends:\n{stderr}"),
    }
}
