//! Sends on what a rank prints, in whole lines so that ranks do not cut into each other's.

use std::{
    collections::BTreeMap,
    fs::File,
    io::Read,
    os::fd::AsFd,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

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
    /// The lines that ranks had begun at the checkpoint from which they start.
    restored: BTreeMap<Rank, Vec<u8>>,
}

/// A request to send all whole lines that have been printed.
struct Flush {
    reason: Reason,
    answer: oneshot::Sender<Standing>,
}

/// Where one rank's output stands.
pub struct Standing {
    /// The start of a line. A checkpoint keeps it, since to show it would mix it with other ranks'.
    pub unended: Bytes,
    /// It has printed since its restart state was whole, and may print the same after a restart.
    pub is_ahead: bool,
}

#[derive(Clone, Copy)]
enum Reason {
    WholeLines,
    /// A restart would go on from here.
    RestartPoint,
    /// What is printed next belongs after this checkpoint.
    Checkpoint(u64),
}

impl Flushes {
    /// Returns once all that the ranks have printed until now is on its way to the site proxy.
    pub async fn flush(&self) {
        self.ask(Reason::WholeLines, |_| true).await;
    }

    /// A restart would have this rank, or every rank, go on from where it is now.
    pub async fn mark_restart_point(&self, rank: Option<Rank>) {
        self.ask(Reason::RestartPoint, |source| source.is_some() && rank.or(source) == source)
            .await;
    }

    /// A restart from this checkpoint undoes what the ranks print from now on.
    pub async fn mark_checkpoint(&self, number: u64) -> BTreeMap<Rank, Standing> {
        lock(&self.0).taken = number;
        self.ask(Reason::Checkpoint(number), |source| source.is_some()).await
    }

    /// What the rank prints first will continue this line.
    pub fn restore(&self, rank: Rank, unended: Vec<u8>) {
        lock(&self.0).restored.insert(rank, unended);
    }

    async fn ask(
        &self,
        reason: Reason,
        is_asked: impl Fn(Option<Rank>) -> bool,
    ) -> BTreeMap<Rank, Standing> {
        let mut answers = Vec::new();
        for &(source, ref forwarder) in
            lock(&self.0).all.iter().filter(|(source, _)| is_asked(*source))
        {
            let (answer, answered) = oneshot::channel();
            let _ = forwarder.send(Flush { reason, answer });
            answers.push(async move { source.zip(answered.await.ok()) });
        }
        futures::future::join_all(answers).await.into_iter().flatten().collect()
    }
}

/// Says what one source has printed, and after how many checkpoints.
#[derive(Clone, Copy)]
struct Sender<'a> {
    launcher: &'a RankLauncher,
    stream: Stream,
    sent_bytes: &'a AtomicUsize,
}

impl Sender<'_> {
    async fn send(self, bytes: Bytes) {
        if !bytes.is_empty() {
            self.sent_bytes.fetch_add(bytes.len(), Relaxed);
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
    let restored = rank.and_then(|rank| forwarders.restored.remove(&rank)).unwrap_or_default();
    async move {
        let sender = Sender { launcher, stream, sent_bytes: &AtomicUsize::new(0) };
        send_all(sender, pipe, restored[..].into(), requests, ended).await
    }
}

async fn send_all(
    mut sender: Sender<'_>,
    mut source: pipe::Receiver,
    mut pending: BytesMut,
    mut requests: mpsc::UnboundedReceiver<Flush>,
    ended: CancellationToken,
) {
    let restored_bytes = pending.len();
    let mut bytes_at_restart_point = restored_bytes;
    loop {
        let stop = async {
            tokio::select! {
                () = ended.cancelled() => None,
                request = requests.recv() => request,
            }
        };
        let Some(Some(request)) =
            send_lines(sender, &mut source, &mut pending, restored_bytes, stop).await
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
        sender.send(pending.split_to(whole_lines(&pending)).freeze()).await;
        let printed_bytes = sender.sent_bytes.load(Relaxed) + pending.len();
        let mut unended = Bytes::new();
        match request.reason {
            Reason::WholeLines => {}
            Reason::RestartPoint => bytes_at_restart_point = printed_bytes,
            Reason::Checkpoint(number) => {
                sender.stream = Stream::Output(number);
                unended = Bytes::copy_from_slice(&pending);
            }
        }
        let is_ahead = printed_bytes > bytes_at_restart_point;
        let _ = request.answer.send(Standing { unended, is_ahead });
    }
    let mut rest = Vec::new();
    let _ =
        timeout(FINAL_OUTPUT_TIME, source.take(FINAL_OUTPUT_BYTES).read_to_end(&mut rest)).await;
    send_lines(sender, &rest[..], &mut pending, 0, std::future::pending::<()>()).await;
}

/// Sends lines to the end of `source`, unless told to `stop`, which leaves the start of a line
/// `pending`. The `restored_bytes` of a line wait for however long their rank takes to start.
async fn send_lines<T>(
    sender: Sender<'_>,
    mut source: impl AsyncRead + Unpin,
    pending: &mut BytesMut,
    restored_bytes: usize,
    stop: impl Future<Output = T>,
) -> Option<T> {
    let (mut is_open, mut stop) = (true, std::pin::pin!(stop));
    while is_open {
        pending.reserve(READ_BYTES);
        let searched = pending.len();
        let has_printed = sender.sent_bytes.load(Relaxed) + searched > restored_bytes;
        let patience = if has_printed { limits(pending).0 } else { Duration::MAX };
        let read = timeout(patience, source.read_buf(pending));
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
