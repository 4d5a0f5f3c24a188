//! For kernels that are costly to start, and so stay alive from one chunk to the next.
//!
//! ```no_run
//! let mut chunks = gridspan_kernel::Chunks::open()?;
//! while let Some(mut chunk) = chunks.take()? {
//!     std::io::copy(&mut chunk.input, &mut chunk.output)?;
//! }
//! # std::io::Result::Ok(())
//! ```
//!
//! To fail a chunk, say why on standard error and exit. The same program also works as an ordinary
//! kernel, and is then given one chunk. To stay warm between jobs, see [`Chunks::next_job`].

pub mod channel;
pub mod checkpoint;

use std::{
    env,
    fs::{File, Metadata},
    io::{self, Write},
    os::{fd::AsFd, unix::net::UnixStream},
    time::SystemTime,
};

use channel::Message;
use checkpoint::Checkpoints;

/// One chunk that a kernel has been given, with the files to read and to write.
pub struct Chunk {
    /// From 0, and the same in a job on a subset as in one on all the chunks.
    pub number: u64,
    /// How many the whole input has, or 0 in an `--incremental` job.
    pub chunks: u64,
    /// Those of the environment's variables that differ from chunk to chunk, such as
    /// `GRIDSPAN_CROP_model`. A cropped file is at the same path for every chunk: open it again.
    pub variables: Vec<(String, String)>,
    pub input: File,
    pub output: File,
}

/// The source of a kernel's chunks.
pub struct Chunks {
    /// To the node, unless this is an ordinary kernel.
    channel: Option<UnixStream>,
    chunks: u64,
    has_taken: bool,
    /// The node has announced another job, which has not been accepted yet.
    has_next_job: bool,
    checkpoints: Option<Checkpoints>,
}

impl Chunks {
    pub fn open() -> io::Result<Self> {
        let chunks = number_in("GRIDSPAN_CHUNKS").unwrap_or(0);
        let channel =
            env::var_os(channel::VARIABLE).map(|_| io::stdin().as_fd().try_clone_to_owned());
        let channel = channel.transpose()?.map(UnixStream::from);
        if channel.is_none() {
            // Fails at once in a program that no node has started.
            number_in("GRIDSPAN_CHUNK")?;
        }
        Ok(Self { channel, chunks, has_taken: false, has_next_job: false, checkpoints: None })
    }

    /// Those of the chunk that was last taken, if its job has asked for checkpoints.
    pub fn checkpoints(&self) -> Option<&Checkpoints> {
        self.checkpoints.as_ref()
    }

    /// Declares the last chunk's output complete, and waits for the job's next chunk.
    pub fn take(&mut self) -> io::Result<Option<Chunk>> {
        let has_taken = std::mem::replace(&mut self.has_taken, true);
        self.checkpoints.take().into_iter().for_each(Checkpoints::finish);
        let given = match &mut self.channel {
            _ if self.has_next_job => None,
            Some(channel) => {
                if has_taken {
                    // The node must see a result that has gone there by mistake.
                    let _ = io::stdout().flush();
                    channel.write_all(&[channel::DONE])?;
                }
                match channel::receive(channel)? {
                    Message::Chunk(number, files, variables) => Some((number, files, variables)),
                    Message::NextJob { chunks } => {
                        (self.chunks, self.has_next_job) = (chunks, true);
                        None
                    }
                    Message::Closed => None,
                }
            }
            None if has_taken => {
                // If it cannot be said, the attempt fails and asks for --allow-empty.
                let _ = copy(io::stdout()).and_then(|output| declare_empty(&output));
                None
            }
            None => {
                let names = env::vars_os().filter_map(|(name, _)| name.into_string().ok());
                let own = names.filter(|name| name.starts_with("GRIDSPAN_"));
                let variables =
                    own.filter_map(|name| Some((name.clone(), env::var(name).ok()?))).collect();
                Some((
                    number_in("GRIDSPAN_CHUNK")?,
                    [copy(io::stdin())?, copy(io::stdout())?],
                    variables,
                ))
            }
        };
        self.checkpoints = given.as_ref().and_then(|(.., variables)| Checkpoints::among(variables));
        let chunks = self.chunks;
        Ok(given.map(|(number, [input, output], variables)| Chunk {
            number,
            chunks,
            variables,
            input,
            output,
        }))
    }

    /// After [`take`](Self::take) has given `None`: whether the kernel was run with `--warm`, and its
    /// user's next job is here. That job's broadcast files are at the same paths, so open them again.
    pub fn next_job(&mut self) -> bool {
        std::mem::take(&mut self.has_next_job)
    }
}

/// Says that this output is meant to be empty, if it is. Otherwise that of an ordinary kernel is
/// refused, and so is that of a long-lived one that has only printed. It is said by the file's time,
/// which a later write sets anew.
pub fn declare_empty(output: &File) -> io::Result<()> {
    if output.metadata().is_ok_and(|about| about.is_file() && about.len() == 0) {
        output.set_modified(SystemTime::UNIX_EPOCH)?;
    }
    Ok(())
}

/// For nodes: whether a kernel has left this output empty through the library.
#[doc(hidden)]
pub fn is_declared_empty(output: &Metadata) -> bool {
    output.modified().is_ok_and(|time| time == SystemTime::UNIX_EPOCH)
}

fn copy(stream: impl AsFd) -> io::Result<File> {
    stream.as_fd().try_clone_to_owned().map(File::from)
}

fn number_in(name: &str) -> io::Result<u64> {
    variable(name)?.parse().map_err(io::Error::other)
}

fn variable(name: &str) -> io::Result<String> {
    let unset = || format!("{name} is not set: a kernel is started by `gridspan run`");
    env::var(name).map_err(|_| io::Error::other(unset()))
}
