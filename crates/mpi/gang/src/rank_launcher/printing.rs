//! Sends on what a rank prints, in whole lines so that ranks do not cut into each other's.

use std::{fs::File, io::Read, os::fd::AsFd, sync::Mutex, time::Duration};

use bytes::BytesMut;
use gridspan_model::mpi::Rank;
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    net::unix::pipe,
    sync::{mpsc, oneshot},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use super::RankLauncher;
use crate::{
    lock,
    protocol::{FromRankLauncher, Stream},
};

/// The start of a line is sent by itself after this long, as for a prompt, or at this length.
const LINE_PATIENCE: Duration = Duration::from_millis(200);
const LONGEST_LINE_BYTES: usize = 64 << 10;

const READ_BYTES: usize = 8 << 10;

/// A process that a rank has left behind in another group has its output forwarded for this long,
/// and for this many bytes, which is more than a pipe holds.
const FINAL_OUTPUT_TIME: Duration = Duration::from_secs(5);
const FINAL_OUTPUT_BYTES: u64 = 2 << 20;

/// The tasks that forward the ranks' output, each with its rank if it has standard output.
#[derive(Default)]
pub struct Flushes(Mutex<Vec<(Option<Rank>, mpsc::UnboundedSender<Flush>)>>);

/// A request to send all that has been printed. A task answers it by dropping it.
struct Flush {
    /// What is printed next belongs after another checkpoint.
    is_checkpoint: bool,
    _answer: oneshot::Sender<()>,
}

impl Flushes {
    /// Returns once all that the ranks have printed until now is on its way to the site proxy.
    pub async fn flush(&self) {
        self.ask(None).await;
    }

    /// The rank is taking a checkpoint. A restart from it undoes what the rank prints from now on.
    pub async fn mark_checkpoint(&self, rank: Rank) {
        self.ask(Some(rank)).await;
    }

    async fn ask(&self, checkpointing: Option<Rank>) {
        let mut answers = Vec::new();
        for (rank, forwarder) in lock(&self.0).iter() {
            if checkpointing.is_none() || checkpointing == *rank {
                let (_answer, answer) = oneshot::channel();
                let _ = forwarder.send(Flush { is_checkpoint: checkpointing.is_some(), _answer });
                answers.push(answer);
            }
        }
        futures::future::join_all(answers).await;
    }
}

/// Returns once all that the rank printed before it `ended` is on its way, however slow the site
/// proxy is. `rank` is `None` for standard error.
pub fn forward(
    launcher: &RankLauncher,
    source: pipe::Receiver,
    rank: Option<Rank>,
    ended: CancellationToken,
) -> impl Future<Output = ()> {
    let (forwarder, requests) = mpsc::unbounded_channel();
    lock(&launcher.flushes.0).push((rank, forwarder));
    let takes_own = |rank| launcher.spec.work.trigger.checkpointing_rank(rank) == rank;
    let output = |rank| Stream::Output(takes_own(rank).then_some(launcher.spec.checkpoint));
    send_all(launcher, source, rank.map_or(Stream::Error, output), requests, ended)
}

async fn send_all(
    launcher: &RankLauncher,
    mut source: pipe::Receiver,
    mut stream: Stream,
    mut requests: mpsc::UnboundedReceiver<Flush>,
    ended: CancellationToken,
) {
    let mut pending = BytesMut::new();
    loop {
        let stop = async {
            tokio::select! {
                () = ended.cancelled() => None,
                request = requests.recv() => request,
            }
        };
        let Some(Some(request)) =
            send_lines(launcher, &mut source, &mut pending, stream, stop).await
        else {
            break;
        };
        // Only a real read makes a terminal hand on all that was written to it. A rank that never
        // pauses must not hold the checkpoint up.
        if let Ok(source) = source.as_fd().try_clone_to_owned() {
            let mut waiting = Vec::new();
            let _ = Read::take(File::from(source), FINAL_OUTPUT_BYTES).read_to_end(&mut waiting);
            pending.extend(waiting);
        }
        let end = if request.is_checkpoint { pending.len() } else { whole_lines(&pending) };
        let bytes = pending.split_to(end).freeze();
        if !bytes.is_empty() {
            launcher.say(FromRankLauncher::Printed { stream, bytes }).await;
        }
        if let Stream::Output(Some(taken)) = &mut stream {
            *taken += u64::from(request.is_checkpoint);
        }
    }
    let mut rest = Vec::new();
    let _ =
        timeout(FINAL_OUTPUT_TIME, source.take(FINAL_OUTPUT_BYTES).read_to_end(&mut rest)).await;
    send_lines(launcher, &rest[..], &mut pending, stream, std::future::pending::<()>()).await;
}

/// Sends lines to the end of `source`, unless told to `stop`, which leaves the start of a line
/// `pending`.
async fn send_lines<T>(
    launcher: &RankLauncher,
    mut source: impl AsyncRead + Unpin,
    pending: &mut BytesMut,
    stream: Stream,
    stop: impl Future<Output = T>,
) -> Option<T> {
    let (mut is_open, mut stop) = (true, std::pin::pin!(stop));
    while is_open {
        pending.reserve(READ_BYTES);
        let patience = if pending.is_empty() { Duration::MAX } else { LINE_PATIENCE };
        let read = timeout(patience, source.read_buf(pending));
        let read = tokio::select! {
            biased;
            reason = &mut stop => return Some(reason),
            read = read => read,
        };
        // A terminal ends with an error where a pipe ends with nothing.
        is_open = !matches!(read, Ok(Ok(0) | Err(_)));
        let whole_lines = whole_lines(pending);
        let may_grow = is_open && read.is_ok() && pending.len() - whole_lines < LONGEST_LINE_BYTES;
        let bytes = pending.split_to(if may_grow { whole_lines } else { pending.len() }).freeze();
        if !bytes.is_empty() {
            launcher.say(FromRankLauncher::Printed { stream, bytes }).await;
        }
    }
    None
}

fn whole_lines(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1)
}
