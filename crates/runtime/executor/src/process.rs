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
    sandbox::{Child, Ending},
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

    fn add(&self, bytes: &[u8]) {
        let (cut_bytes, end) = &mut *self.0.lock().unwrap();
        end.extend(bytes);
        *cut_bytes += end.drain(..end.len().saturating_sub(LOG_BYTES)).len() as u64;
    }
}

/// A running kernel and the pipe from its standard error. Dropping it kills the kernel.
pub(crate) struct Process {
    pub(crate) child: Child,
    stderr: pipe::Receiver,
    /// That of its present chunk.
    pub(crate) printed: Printed,
}

impl Process {
    pub(crate) fn new(child: Child, stderr: pipe::Receiver) -> Self {
        Self { child, stderr, printed: Printed::default() }
    }

    pub(crate) async fn run_to_end(&mut self, timeout: Option<Duration>) -> Result<String, Error> {
        let end = async {
            let ending = self.child.wait().await?;
            let is_sound = ending.status().success() && ending.excess.is_none();
            if is_sound { Ok(()) } else { Err(Error::Kernel(describe(ending))) }
        };
        watch(end, &mut self.stderr, &self.printed, timeout).await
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
        watch(done, &mut self.stderr, &self.printed, timeout).await
    }
}

/// Waits for `end`, keeping the tail of the kernel's standard error.
async fn watch(
    end: impl Future<Output = Result<(), Error>>,
    stderr: &mut pipe::Receiver,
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
        Err(error) = keep_tail(stderr, &mut tail, printed) => Err(error.into()),
    };
    let known = tail.len();
    drain(stderr, &mut tail);
    printed.add(&tail[known..]);
    let tail = String::from_utf8_lossy(&tail[tail.len().saturating_sub(TAIL_BYTES)..]);
    match outcome {
        Ok(()) => Ok(tail.into_owned()),
        Err(Error::Kernel(fault)) => Err(Error::Kernel(with_stderr(fault, &tail))),
        Err(error) => Err(error),
    }
}

async fn keep_tail(
    stderr: &mut pipe::Receiver,
    tail: &mut Vec<u8>,
    printed: &Printed,
) -> io::Result<()> {
    while let read @ 1.. = stderr.read_buf(tail).await? {
        printed.add(&tail[tail.len() - read..]);
        tail.drain(..tail.len().saturating_sub(TAIL_BYTES));
        tail.reserve(TAIL_BYTES);
    }
    Ok(())
}

/// Reads the pipe directly, since the runtime may not yet have noticed the kernel's last output.
fn drain(stderr: &pipe::Receiver, tail: &mut Vec<u8>) {
    tail.reserve(PIPE_BYTES);
    let _ = rustix::io::read(stderr, rustix::buffer::spare_capacity(tail));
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
