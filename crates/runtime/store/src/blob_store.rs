//! Saves blobs on the replicas, and loads them back.

use std::{fs::File, io, ops::Range, path::Path, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use gridspan_catalog::{
    copies::{are_at_two_sites, is_saved},
    ways,
};
use gridspan_daemon::{
    calls,
    get::{Answer, Refusal},
};
use gridspan_io::{
    tasks::in_place,
    transfer::{INTER_SITE_STALL, receive_bytes, send_range, steps, within},
};
use gridspan_model::{Digest, Peer, Priority, Rate, job::Blob, stores::Place};
use gridspan_protocol::{
    call::Call,
    get::{BlobName, Get},
};
use gridspan_scheduler::replica::scrubber::UPLOAD_LEASE;
use gridspan_transport::{Fabric, Stream, wire};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio_util::io::StreamReader;

/// A replica that is silent for this long may be frozen, so another is tried. If all are silent the
/// links may only be full, so a load waits four times as long in its next round.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
/// A load in the background rightly waits behind all else, and to ask again loses its place.
const FIRST_BACKGROUND_PATIENCE: Duration = Duration::from_secs(20);
const LOAD_ROUNDS: u32 = 3;

/// A save that is slower than this, in megabits a second, brings in one more replica.
const EXPECTED_MBIT: f64 = 100.0;

/// Saves a file that a job is about to name.
pub async fn save(fabric: &Fabric, replicas: &[Peer], blob: Blob, path: &Path) -> io::Result<()> {
    save_for(fabric, replicas, blob, path, UPLOAD_LEASE).await
}

/// Returns once the file is synced on a majority of `replicas`, at two sites or more. A replica
/// that has it already is sent nothing. They keep it for `lease`, and for as long as the catalog
/// names it; the others then copy it for themselves.
pub async fn save_for(
    fabric: &Fabric,
    replicas: &[Peer],
    blob: Blob,
    path: &Path,
    lease: Duration,
) -> io::Result<()> {
    let file = &in_place(|| File::open(path))?;
    let send = |mut stream| async move {
        send_range(&mut stream, file, 0..blob.bytes, INTER_SITE_STALL).await.map(|()| stream)
    };
    save_by(fabric, replicas, blob, lease, send).await
}

/// As [`save`], for bytes that lie in no file. They are read once for their digest, and once for each
/// replica.
pub async fn save_from<R: AsyncRead + Unpin>(
    fabric: &Fabric,
    replicas: &[Peer],
    open: impl Fn() -> R,
    bytes: u64,
) -> io::Result<Blob> {
    let mut hasher = blake3::Hasher::new();
    receive_bytes(&mut open(), &mut hasher, bytes, INTER_SITE_STALL).await?;
    let blob = Blob { digest: Digest(hasher.finalize().into()), bytes };
    let open = &open;
    let send = |mut stream: Stream| async move {
        let (mut source, mut buffer) = (open(), Vec::new());
        for step in steps(0..bytes) {
            buffer.resize((step.end - step.start) as usize, 0);
            within(INTER_SITE_STALL, source.read_exact(&mut buffer)).await?;
            within(INTER_SITE_STALL, stream.write_all(&buffer)).await?;
        }
        within(INTER_SITE_STALL, stream.flush()).await.map(|()| stream)
    };
    save_by(fabric, replicas, blob, UPLOAD_LEASE, send).await.map(|()| blob)
}

/// `send` writes the bytes to one replica.
async fn save_by<F: Future<Output = io::Result<Stream>>>(
    fabric: &Fabric,
    replicas: &[Peer],
    blob: Blob,
    lease: Duration,
    send: impl Fn(Stream) -> F,
) -> io::Result<()> {
    let send = &send;
    let start = |peer| async move { (peer, offer(fabric, peer, blob, send, lease).await) };
    let patience = FIRST_PATIENCE + Rate::from_mbit(EXPECTED_MBIT).time_for(blob.bytes);
    let mut untried = nearest_first(fabric, replicas).into_iter();
    let (mut offers, mut candidates, mut saved) = (FuturesUnordered::new(), Vec::new(), Vec::new());
    let mut trouble = String::from("there are no replicas");
    while !is_enough(&saved, replicas) {
        while !is_enough(&candidates, replicas) {
            let few = || io::Error::other(format!("too few replicas took the file: {trouble}"));
            let peer = untried.next().ok_or_else(few)?;
            candidates.push(peer);
            offers.push(start(peer));
        }
        match tokio::time::timeout(patience, offers.next()).await {
            Ok(Some((peer, Ok(())))) => saved.push(peer),
            Ok(Some((peer, Err(error)))) => {
                candidates.retain(|&other| other != peer);
                trouble = format!("{peer}: {error}");
            }
            Ok(None) => unreachable!("the candidates are enough, and not all have answered"),
            Err(_) => {
                offers.extend(untried.next().inspect(|&peer| candidates.push(peer)).map(start))
            }
        }
    }
    Ok(())
}

/// With all replicas at one site nothing can be saved. The scheduler then says so, when it is asked
/// to count on the file.
fn is_enough(holders: &[Peer], replicas: &[Peer]) -> bool {
    match are_at_two_sites(replicas.iter().copied()) {
        true => is_saved(holders.iter().copied(), replicas),
        false => holders.len() > replicas.len() / 2,
    }
}

async fn offer<F: Future<Output = io::Result<Stream>>>(
    fabric: &Fabric,
    to: Peer,
    blob: Blob,
    send: impl Fn(Stream) -> F,
    lease: Duration,
) -> io::Result<()> {
    let mut stream =
        calls::call_member(fabric, to, Priority::Urgent, &Call::Save { blob, lease }).await?;
    if within(INTER_SITE_STALL, wire::read(&mut stream)).await? {
        return Ok(());
    }
    let mut stream = send(stream).await?;
    let kept: bool = within(INTER_SITE_STALL, wire::read(&mut stream)).await?;
    kept.then_some(()).ok_or_else(|| io::Error::other("it could not keep the bytes"))
}

/// A range of the blob, from the nearest sound copy. If that fails, another takes over where it
/// stopped. A replica checks each block before it sends it.
pub fn load(
    fabric: &Fabric,
    blob: Blob,
    range: Range<u64>,
    priority: Priority,
) -> impl AsyncRead + Send + Unpin + use<> {
    load_range(fabric, &Vec::from_iter(fabric.config().replicas()), blob, range, priority)
}

/// As [`load`], from these replicas only.
pub fn load_range(
    fabric: &Fabric,
    replicas: &[Peer],
    blob: Blob,
    left: Range<u64>,
    priority: Priority,
) -> impl AsyncRead + Send + Unpin + use<> {
    let (fabric, sources) = (fabric.clone(), nearest_first(fabric, replicas));
    let load = Load {
        fabric,
        sources,
        blob,
        left,
        priority,
        places: Vec::new(),
        answer: None,
        turn: 0,
        failures: 0,
    };
    StreamReader::new(Box::pin(futures::stream::try_unfold(load, |mut load| async {
        io::Result::Ok(load.next().await?.map(|bytes| (bytes, load)))
    })))
}

struct Load {
    fabric: Fabric,
    sources: Vec<Peer>,
    blob: Blob,
    left: Range<u64>,
    priority: Priority,
    /// Where the present source has said that its store hosts have the next bytes.
    places: Vec<Place>,
    answer: Option<Answer>,
    turn: usize,
    /// Failed attempts since the last byte arrived.
    failures: usize,
}

impl Load {
    async fn next(&mut self) -> io::Result<Option<Bytes>> {
        let mut trouble = io::Error::from(io::ErrorKind::NotFound);
        let patience = match self.priority {
            Priority::Background => FIRST_BACKGROUND_PATIENCE,
            _ => FIRST_PATIENCE,
        };
        while !self.left.is_empty() {
            let round = self.failures.checked_div(self.sources.len()).map(|round| round as u32);
            let Some(round) = round.filter(|&round| round < LOAD_ROUNDS) else {
                let why = format!("no replica in reach has a sound copy ({trouble})");
                return Err(io::Error::other(why));
            };
            match within(patience * 4u32.pow(round), self.read()).await {
                Ok(bytes) => {
                    (self.left.start, self.failures) = (self.left.start + bytes.len() as u64, 0);
                    return Ok(Some(bytes));
                }
                Err(error) => (trouble, self.answer) = (error, None),
            }
            self.places.clear();
            (self.turn, self.failures) = (self.turn + 1, self.failures + 1);
        }
        Ok(None)
    }

    async fn read(&mut self) -> io::Result<Bytes> {
        if let Some(answer) = &mut self.answer
            && let Some(bytes) = answer.next().await?
        {
            return Ok(bytes);
        }
        let answer = self.ask().await?;
        self.answer.insert(answer).next().await?.ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    /// Asks for the rest, or for as much of it as lies in one piece.
    async fn ask(&mut self) -> io::Result<Answer> {
        let source = self.sources[self.turn % self.sources.len()];
        let Range { start, end } = self.left;
        let name = BlobName::Saved(self.blob);
        let is_next = |place: &Place| {
            place.bytes.contains(&start)
                && place.origin <= start
                && calls::may_serve(place.host, source)
        };
        if !self.places.iter().any(is_next) {
            match self.get(source, self.blob, start..end).await? {
                Err(Refusal::Elsewhere(places)) => self.places = places,
                answer => return Ok(answer.map_err(|refusal| refusal.into_fault(&name))?),
            }
        }
        let place =
            self.places.iter().find(|place| is_next(place)).ok_or(io::ErrorKind::NotFound)?;
        let within_file = start - place.origin..end.min(place.bytes.end) - place.origin;
        let answer = self.get(place.host, place.file, within_file).await?;
        Ok(answer.map_err(|refusal| refusal.into_fault(&name))?)
    }

    async fn get(
        &self,
        host: Peer,
        file: Blob,
        range: Range<u64>,
    ) -> io::Result<Result<Answer, Refusal>> {
        let bytes = range.end - range.start;
        let route =
            ways::route_for(&self.fabric.network(), host.site, self.fabric.peer().site, bytes);
        let stream = self.fabric.open(host, self.priority, route)?;
        match Answer::inquire(stream, Get::new(BlobName::Saved(file), range)).await? {
            Ok(answer) if answer.bytes() != bytes => Err(io::ErrorKind::InvalidData.into()),
            answer => Ok(answer),
        }
    }
}

/// Those that are sick or out of reach come last.
pub fn nearest_first(fabric: &Fabric, replicas: &[Peer]) -> Vec<Peer> {
    ways::nearest_first(&fabric.network(), fabric.peer().site, replicas)
}
