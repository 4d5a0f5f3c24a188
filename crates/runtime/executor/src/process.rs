//! A kernel that has started.

use std::{
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{
    io::AsyncReadExt,
    net::{UnixStream, unix::pipe},
};

use crate::{
    Error,
    sandbox::{Child, Ending, Sandbox},
    with_stderr,
};

/// Enough for a traceback, and little enough to travel with every failure.
const TAIL_BYTES: usize = 4096;

/// A pipe holds no more than this, so whatever comes after it was written later.
const PIPE_BYTES: usize = 64 << 10;

/// How much of one attempt's standard error `gridspan logs --chunk` can show.
const LOG_BYTES: usize = 32 << 10;

/// What a kernel has written to its standard error so far: the bytes that were cut, and the rest.
#[derive(Clone, Default)]
pub struct Printed(Arc<Mutex<(u64, Vec<u8>)>>);

impl Printed {
    pub fn if_longer_than(&self, bytes: u64) -> Option<(u64, Vec<u8>)> {
        let (cut_bytes, end) = &*self.0.lock().unwrap();
        (cut_bytes + end.len() as u64 > bytes).then(|| (*cut_bytes, end.clone()))
    }

    /// Adds a line of Gridspan's own.
    pub fn note(&self, text: &str) {
        self.add(format!("gridspan: {text}\n").as_bytes());
    }

    fn add(&self, bytes: &[u8]) {
        let (cut_bytes, end) = &mut *self.0.lock().unwrap();
        end.extend(bytes);
        *cut_bytes += end.drain(..end.len().saturating_sub(LOG_BYTES)).len() as u64;
    }
}

/// A running kernel and the pipe from its standard error. Dropping it kills the kernel.
pub(crate) struct Process {
    pub(crate) child: Child,
    messages: Messages,
    /// That of its present chunk.
    pub(crate) printed: Printed,
}

/// The pipes that make a kernel's log.
struct Messages {
    /// Its standard output, unless that takes its result, and its standard error, until they are closed.
    pipes: [Option<pipe::Receiver>; 2],
    stdout: Stdout,
}

/// What has gone to a standard output that only leads to the log.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stdout {
    #[default]
    Nothing,
    Text,
    Data,
}

impl Process {
    pub(crate) fn new(
        child: Child,
        stdout: Option<pipe::Receiver>,
        stderr: pipe::Receiver,
    ) -> Self {
        let messages = Messages { pipes: [stdout, Some(stderr)], stdout: Stdout::Nothing };
        Self { child, messages, printed: Printed::default() }
    }

    /// Since the last call.
    pub(crate) fn take_stdout(&mut self) -> Stdout {
        std::mem::take(&mut self.messages.stdout)
    }

    pub(crate) async fn run_to_end(
        &mut self,
        sandbox: &Sandbox,
        timeout: Option<Duration>,
    ) -> Result<String, Error> {
        let end = async {
            let ending = self.child.wait().await?;
            sandbox.processes.note_ending(ending);
            let is_sound = ending.status().success() && ending.excess.is_none();
            if is_sound { Ok(()) } else { Err(Error::Kernel(describe(ending))) }
        };
        watch(end, &mut self.messages, &self.printed, timeout).await
    }

    pub(crate) async fn run_until_done(
        &mut self,
        channel: &mut UnixStream,
        timeout: Option<Duration>,
    ) -> Result<String, Error> {
        let done = async {
            if channel.read_u8().await.is_ok_and(|byte| byte == gridspan_kernel::channel::DONE) {
                return Ok(());
            }
            let ending = self.child.wait().await?;
            let when = match (&ending.excess, ending.status().success()) {
                (Some(_), _) => "",
                (None, false) => " before it asked for its next chunk",
                (None, true) => {
                    " before it asked for its next chunk. --long-lived and --warm need a kernel that \
                     takes its chunks through Gridspan's library: leave them out for any other"
                }
            };
            Err(Error::Kernel(describe(ending) + when))
        };
        watch(done, &mut self.messages, &self.printed, timeout).await
    }
}

/// Waits for `end`, keeping the tail of the kernel's standard error.
async fn watch(
    end: impl Future<Output = Result<(), Error>>,
    messages: &mut Messages,
    printed: &Printed,
    timeout: Option<Duration>,
) -> Result<String, Error> {
    let timeout = timeout.unwrap_or(Duration::MAX);
    let mut tail = Vec::new();
    let outcome = tokio::select! {
        biased;
        outcome = end => outcome,
        () = tokio::time::sleep(timeout) => {
            Err(Error::Kernel(format!("the kernel ran past its timeout of {timeout:?}")))
        }
        Err(error) = messages.keep_tail(&mut tail, printed) => Err(error.into()),
    };
    messages.drain(&mut tail, printed);
    let tail = String::from_utf8_lossy(&tail);
    match outcome {
        Ok(()) => Ok(tail.into_owned()),
        Err(Error::Kernel(fault)) => Err(Error::Kernel(with_stderr(fault, &tail))),
        Err(error) => Err(error),
    }
}

impl Messages {
    async fn keep_tail(&mut self, tail: &mut Vec<u8>, printed: &Printed) -> io::Result<()> {
        loop {
            let [stdout, stderr] = self.pipes.each_ref().map(async |pipe| match pipe {
                Some(pipe) => pipe.readable().await,
                None => std::future::pending().await,
            });
            tokio::select! { ready = stdout => ready?, ready = stderr => ready? }
            self.read(tail, printed, |pipe, tail| pipe.try_read_buf(tail));
            tokio::task::consume_budget().await;
        }
    }

    /// Reads the pipes directly, since the runtime may not yet have noticed the kernel's last output.
    fn drain(&mut self, tail: &mut Vec<u8>, printed: &Printed) {
        self.read(tail, printed, |pipe, tail| {
            Ok(rustix::io::read(pipe, rustix::buffer::spare_capacity(tail))?)
        });
    }

    fn read(
        &mut self,
        tail: &mut Vec<u8>,
        printed: &Printed,
        read: impl Fn(&pipe::Receiver, &mut Vec<u8>) -> io::Result<usize>,
    ) {
        for (pipe, is_stdout) in self.pipes.iter_mut().zip([true, false]) {
            let known = tail.len();
            tail.reserve(PIPE_BYTES);
            pipe.take_if(|pipe| matches!(read(pipe, tail), Ok(0)));
            let new = &tail[known..];
            printed.add(new);
            if is_stdout && !new.is_empty() {
                self.stdout =
                    self.stdout.max(if new.contains(&0) { Stdout::Data } else { Stdout::Text });
            }
            tail.drain(..tail.len().saturating_sub(TAIL_BYTES));
        }
    }
}

fn describe(ending: Ending) -> String {
    if let Some(excess) = ending.excess {
        return format!("the kernel {excess}");
    }
    let status = ending.status();
    match status.code() {
        Some(code) => format!("the kernel exited with code {code}"),
        None => format!("the kernel was ended by {status}"),
    }
}
