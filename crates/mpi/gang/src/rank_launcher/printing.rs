//! Sends on what a rank prints, in whole lines so that ranks do not cut into each other's.

use std::{fs::File, io::Read, os::fd::AsFd, sync::Mutex, time::Duration};

use bytes::{Bytes, BytesMut};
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

/// The start of a line is sent by itself after this long, as for a prompt, or at this length, as
/// for a progress bar.
const PROMPT_PATIENCE: Duration = Duration::from_millis(200);
const LONGEST_PROMPT_BYTES: usize = 64 << 10;

/// A start of this length with no carriage return is neither. Its rank is still writing the line.
const LONG_LINE_BYTES: usize = 1000;
const LONG_LINE_PATIENCE: Duration = Duration::from_secs(10);
/// With what one more read or a flush adds, it fits one message.
const LONGEST_LINE_BYTES: usize = 12 << 20;

const READ_BYTES: usize = 8 << 10;

/// A process that a rank has left behind in another group has its output forwarded for this long,
/// and for this many bytes, which is more than a pipe holds.
const FINAL_OUTPUT_TIME: Duration = Duration::from_secs(5);
const FINAL_OUTPUT_BYTES: u64 = 2 << 20;

/// The tasks that forward the ranks' output.
#[derive(Default)]
pub struct Flushes(Mutex<Forwarders>);

#[derive(Default)]
struct Forwarders {
    /// Each with the rank whose standard output it forwards, or `None` for standard error.
    all: Vec<(Option<Rank>, mpsc::UnboundedSender<Flush>)>,
    /// The latest checkpoint, which some ranks may start after.
    taken: u64,
}

/// A request to send all that has been printed. A task answers it by dropping it.
struct Flush {
    reason: Reason,
    _answer: oneshot::Sender<()>,
}

#[derive(Clone, Copy)]
enum Reason {
    WholeLines,
    /// The start of a line goes too.
    Everything,
    /// What is printed next belongs after this checkpoint.
    Checkpoint(u64),
}

impl Flushes {
    /// Returns once all that the ranks have printed until now is on its way to the site proxy.
    pub async fn flush(&self) {
        self.ask(Reason::WholeLines, |_| true).await;
    }

    /// The same for one rank's standard output, even if its last line has not ended.
    pub async fn flush_all_of(&self, rank: Rank) {
        self.ask(Reason::Everything, |source| source == Some(rank)).await;
    }

    /// A restart from this checkpoint undoes what the ranks print from now on.
    pub async fn mark_checkpoint(&self, number: u64) {
        lock(&self.0).taken = number;
        self.ask(Reason::Checkpoint(number), |source| source.is_some()).await;
    }

    async fn ask(&self, reason: Reason, is_asked: impl Fn(Option<Rank>) -> bool) {
        let mut answers = Vec::new();
        for (_, forwarder) in lock(&self.0).all.iter().filter(|(source, _)| is_asked(*source)) {
            let (_answer, answer) = oneshot::channel();
            let _ = forwarder.send(Flush { reason, _answer });
            answers.push(answer);
        }
        futures::future::join_all(answers).await;
    }
}

/// Says what one source has printed, and after how many checkpoints.
#[derive(Clone, Copy)]
struct Sender<'a> {
    launcher: &'a RankLauncher,
    stream: Stream,
}

impl Sender<'_> {
    async fn send(self, bytes: Bytes) {
        if !bytes.is_empty() {
            self.launcher.say(FromRankLauncher::Printed(self.stream, bytes)).await;
        }
    }
}

/// Returns once all that the rank printed before it `ended` is on its way, however slow the site
/// proxy is. `rank` is `None` for standard error.
pub fn forward(
    launcher: &RankLauncher,
    pipe: pipe::Receiver,
    rank: Option<Rank>,
    ended: CancellationToken,
) -> impl Future<Output = ()> {
    let (forwarder, requests) = mpsc::unbounded_channel();
    let mut forwarders = lock(&launcher.flushes.0);
    forwarders.all.push((rank, forwarder));
    let taken = launcher.spec.checkpoint.max(forwarders.taken);
    let stream = rank.map_or(Stream::Error, |_| Stream::Output(taken));
    send_all(Sender { launcher, stream }, pipe, requests, ended)
}

async fn send_all(
    mut sender: Sender<'_>,
    mut source: pipe::Receiver,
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
        let Some(Some(request)) = send_lines(sender, &mut source, &mut pending, stop).await else {
            break;
        };
        // Only a real read makes a terminal hand on all that was written to it. A rank that never
        // pauses must not hold the checkpoint up.
        if let Ok(source) = source.as_fd().try_clone_to_owned() {
            let mut waiting = Vec::new();
            let _ = Read::take(File::from(source), FINAL_OUTPUT_BYTES).read_to_end(&mut waiting);
            pending.extend(waiting);
        }
        let end = match request.reason {
            Reason::Everything => pending.len(),
            Reason::WholeLines => whole_lines(&pending),
            Reason::Checkpoint(_) => finish_line(&mut source, &mut pending).await,
        };
        sender.send(pending.split_to(end).freeze()).await;
        if let Reason::Checkpoint(number) = request.reason {
            sender.stream = Stream::Output(number);
            sender.send(pending.split_to(whole_lines(&pending)).freeze()).await;
        }
    }
    let mut rest = Vec::new();
    let _ =
        timeout(FINAL_OUTPUT_TIME, source.take(FINAL_OUTPUT_BYTES).read_to_end(&mut rest)).await;
    send_lines(sender, &rest[..], &mut pending, std::future::pending::<()>()).await;
}

/// How much of what is pending belongs before a checkpoint: all that has been printed, and the rest
/// of its last line if that comes soon, so that no other rank's rows cut into it.
async fn finish_line(source: &mut pipe::Receiver, pending: &mut BytesMut) -> usize {
    let printed = pending.len();
    let Some(last) = printed.checked_sub(1) else { return 0 };
    let line_end = async {
        let mut searched = last;
        loop {
            if let Some(place) = pending[searched..].iter().position(|&byte| byte == b'\n') {
                return searched + place + 1;
            }
            searched = pending.len();
            pending.reserve(READ_BYTES);
            if searched > LONGEST_LINE_BYTES || !matches!(source.read_buf(pending).await, Ok(1..)) {
                return printed;
            }
        }
    };
    timeout(PROMPT_PATIENCE, line_end).await.unwrap_or(printed)
}

/// Sends lines to the end of `source`, unless told to `stop`, which leaves the start of a line
/// `pending`.
async fn send_lines<T>(
    sender: Sender<'_>,
    mut source: impl AsyncRead + Unpin,
    pending: &mut BytesMut,
    stop: impl Future<Output = T>,
) -> Option<T> {
    let (mut is_open, mut stop) = (true, std::pin::pin!(stop));
    while is_open {
        pending.reserve(READ_BYTES);
        let searched = pending.len();
        let read = timeout(limits(pending).0, source.read_buf(pending));
        let read = tokio::select! {
            biased;
            reason = &mut stop => return Some(reason),
            read = read => read,
        };
        // A terminal ends with an error where a pipe ends with nothing.
        is_open = !matches!(read, Ok(Ok(0) | Err(_)));
        let whole_lines = match whole_lines(&pending[searched..]) {
            0 => 0,
            fresh => searched + fresh,
        };
        let start = &pending[whole_lines..];
        let may_grow = is_open && read.is_ok() && start.len() < limits(start).1;
        sender
            .send(pending.split_to(if may_grow { whole_lines } else { pending.len() }).freeze())
            .await;
    }
    None
}

/// For how long, and up to what length, this start of a line waits for its end.
fn limits(start: &[u8]) -> (Duration, usize) {
    match start.get(..LONG_LINE_BYTES) {
        Some(first) if !first.contains(&b'\r') => (LONG_LINE_PATIENCE, LONGEST_LINE_BYTES),
        _ if start.is_empty() => (Duration::MAX, LONGEST_PROMPT_BYTES),
        _ => (PROMPT_PATIENCE, LONGEST_PROMPT_BYTES),
    }
}

fn whole_lines(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1)
}
