//! The store host's daemon.
//!
//! Each session with its log host begins as a restart would: with new drivers, and with only what is
//! on the disk. So there is one way to recover, whichever of the two has failed.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context as _, bail, ensure};
use gridspan_daemon::{
    calls,
    claims::{self, ClaimedFolder},
    records,
    vitals::Vitals,
};
use gridspan_io::{
    tasks::{BackgroundDrop, blocking, ticks},
    transfer::within,
};
use gridspan_model::{
    JobId, Name, PartialId, Peer, Priority, Role,
    job::Blob,
    stores::{Piece, Share},
};
use gridspan_protocol::call::Call;
use gridspan_scheduler::replica::{Event, scrubber};
use gridspan_storage::{
    blob_store::{BLOCK_BYTES, ShareStore},
    partial::list_folder,
};
use gridspan_store::blob_store;
use gridspan_transport::{Fabric, Home, Stream, heartbeat, wire};
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    sync::{mpsc, watch},
    time::sleep,
};

use super::{
    Stores,
    link::{BEAT, FromStore, Inventory, Link, Request, SILENCE, ShareRequest, ToStore, reply},
};
use crate::{
    self as replica, Context, Input,
    reducer_io::{self, ReducerCommand},
    serve, tiles,
};

/// In the data folder: the replica whose pieces these are.
const REPLICA_FILE: &str = ".gridspan-replica";

/// Until 0.6 this had the bare name. It is never changed, since it may be somebody else's file.
const EARLIER_REPLICA_FILE: &str = "replica";

/// Keeps an answer small. One missing file already shows that the replica is not whole.
const MOST_MISSING: usize = 1000;

const RETRY_EVERY: Duration = Duration::from_millis(250);

/// A store host's settings from its command line.
pub struct Options {
    pub data: PathBuf,
    /// Needed only at the first start, and only if the site has several.
    pub replica: Option<Name>,
}

/// What a store host has that a log host has not.
#[derive(Clone)]
pub(super) struct StoreHost {
    pub replica: Peer,
    shares: ShareStore,
    links: Arc<Mutex<BTreeMap<Peer, Arc<Link>>>>,
    /// The files and starts of the pieces that the log host knows to be damaged.
    condemned: Arc<Mutex<BTreeSet<(Blob, u64)>>>,
}

pub async fn run(home: Home, Options { data, replica }: Options) -> anyhow::Result<()> {
    ensure!(!replica::has_log(&data)?, "{} is a log host's folder: give another", data.display());
    let data = ClaimedFolder::new(&data, claims::STORE)?;
    let (host, _lock) = StoreHost::open(&home, &data, replica)?;
    let (fabric, inbox) = Fabric::start(&home).await?;
    gridspan_identity::follow_membership(&fabric);
    let begin = || {
        let stores = Stores { store_host: Some(host.clone()), ..Stores::new(fabric.peer()).0 };
        Context::new(fabric.clone(), data.clone(), None, host.shares.files.clone(), stores)
    };
    let (first, mut inputs) = begin();
    let (current, contexts) = watch::channel(first);
    let watched = contexts.clone();
    let vitals = Vitals::new(data.top(), &home.config, Role::Store);
    tokio::spawn(vitals.watch(fabric.clone(), move || watched.borrow().faults()));
    tokio::spawn(calls::answer_all(Arc::new(contexts), inbox.streams, answer_in_session));
    let mut logged = String::new();
    loop {
        let context = current.borrow().clone();
        // Nobody can take a silent log host's place, so to give it up early would only lose tiles.
        let Err(error) = host.attend(&context, &mut inputs).await;
        if std::mem::replace(&mut logged, error.to_string()) != logged {
            tracing::warn!(replica = %host.replica, %error, "out of touch with the log host");
        }
        let next;
        (next, inputs) = begin();
        *next.misread_at.lock().unwrap() = *context.misread_at.lock().unwrap();
        next.waiting.send_replace(Some(format!("it has not joined {}: {error}", host.replica)));
        current.send_replace(next);
        context.jobs.send_replace(BTreeMap::new());
        drop(BackgroundDrop::new(std::mem::take(&mut *context.tiled.lock().unwrap())));
        sleep(RETRY_EVERY).await;
    }
}

/// What a call has stored after its session has ended would never be heard of.
async fn answer_in_session(
    contexts: Arc<watch::Receiver<Arc<Context>>>,
    caller: Peer,
    mut stream: Stream,
) -> io::Result<()> {
    let mut contexts = watch::Receiver::clone(&contexts);
    let me = contexts.borrow().fabric.peer();
    let call = calls::accept(&mut stream, caller, me).await?;
    let is_of_session = !matches!(call, Call::Health | Call::Examine | Call::Activity(..));
    let context = contexts.borrow_and_update().clone();
    tokio::select! {
        outcome = serve::answer_call(&context, caller, call, &mut stream) => outcome,
        _ = contexts.changed(), if is_of_session => Err(io::ErrorKind::ConnectionAborted.into()),
    }
}

impl StoreHost {
    /// Also returns the lock that keeps a second process out of the folder.
    fn open(
        home: &Home,
        data: &ClaimedFolder,
        named: Option<Name>,
    ) -> anyhow::Result<(Self, fs::File)> {
        let shown = || data.top().display().to_string();
        let lock = fs::File::open(data.top())?;
        lock.try_lock().with_context(|| format!("{} is in use", shown()))?;
        replica::consortium::bind(home, data)?;
        let replica = bind_to_replica(home, data, named)?;
        let shares = ShareStore::open(&data.entry("shares"), &data.entry("labels"));
        let shares = shares.with_context(shown)?;
        replica::prepare_folder(data, ["shares", "partials"])?;
        Ok((Self { replica, shares, links: Arc::default(), condemned: Arc::default() }, lock))
    }

    /// Holds one session.
    async fn attend(
        &self,
        context: &Arc<Context>,
        inputs: &mut mpsc::Receiver<Input>,
    ) -> io::Result<Infallible> {
        let (mut reader, mut writer) = tokio::io::split(self.join(context).await?);
        context.waiting.send_replace(None);
        let commands = reducer_io::start(context.clone());
        let listen = async {
            loop {
                match within(SILENCE, wire::read(&mut reader)).await? {
                    ToStore::Beat => {}
                    ToStore::Collect(jobs) => drop(commands.send(ReducerCommand::Collect(jobs))),
                    ToStore::Order(effect) => drop(commands.send(ReducerCommand::Here(effect))),
                    ToStore::Remove(file) => {
                        let shares = self.shares.clone();
                        tokio::task::spawn_blocking(move || shares.remove(file));
                    }
                }
            }
        };
        let speak = async {
            let mut beats = ticks(BEAT);
            loop {
                let message = tokio::select! {
                    _ = beats.tick() => FromStore::Room(free_bytes(context).await?),
                    Some(Input::Event(event)) = inputs.recv() => match event {
                        Event::Reducer(event) => FromStore::Reducer(event.into()),
                        Event::BlobStore(scrubber::Event::Lost(file)) => FromStore::Unreadable(file),
                        _ => continue,
                    },
                };
                within(SILENCE, wire::write(&mut writer, &message)).await?;
            }
        };
        tokio::select! {
            outcome = listen => outcome,
            outcome = speak => outcome,
            outcome = self.scrub(context) => outcome,
        }
    }

    async fn join(&self, context: &Context) -> io::Result<Stream> {
        let fabric = &context.fabric;
        if !fabric.network().reachable.contains(&self.replica) {
            return Err(io::Error::other("no gateway of the site is in touch with both"));
        }
        let free_bytes = free_bytes(context).await?;
        let asking =
            calls::call_member(fabric, self.replica, Priority::Interactive, &Call::Address);
        let address = within(SILENCE, async { wire::read(&mut asking.await?).await }).await?;
        let mut stream = self.link(fabric, self.replica, address).call(&Call::StoreSession).await?;
        let store = self.shares.clone();
        let folder = context.data.entry("partials");
        let address = fabric.local_address();
        self.condemned.lock().unwrap().clear();
        let take_stock = move || {
            for file in store.take_stock()? {
                let file = file.display();
                tracing::error!(%file, "a file's labels are damaged, so it is kept but not used");
            }
            let partials = list_partials(&folder);
            io::Result::Ok(Inventory { address, free_bytes, shares: store.vouched_for(), partials })
        };
        let inventory = heartbeat::during(&mut stream, blocking(take_stock)).await??;
        heartbeat::answer_in_bulk(&mut stream, async { inventory }).await.map(|()| stream)
    }

    /// Rereads in turn all that this host has vouched for, and its labels, for ever.
    async fn scrub(&self, context: &Context) -> io::Result<Infallible> {
        loop {
            sleep(scrubber::SCRUB_AGE).await;
            let all = self.shares.vouched_for();
            let pieces = all.iter().flat_map(|(_, share)| &share.pieces);
            let rate = scrubber::scrub_rate(pieces.map(Piece::length).sum());
            for (blob, share) in all {
                let Share { file, origin, pieces } = share.clone();
                let store = self.shares.clone();
                if let Err(error) = blocking(move || store.mend_label(blob, &share)).await
                    && error.kind() != io::ErrorKind::NotFound
                {
                    tracing::warn!(digest = %file.digest, %error, "cannot mend a label");
                }
                for piece in pieces {
                    sleep(rate.time_for(piece.length())).await;
                    let store = self.shares.clone();
                    let start = piece.bytes.start;
                    if let Err(error) = blocking(move || store.verify(file, origin, &piece)).await
                        && !self.is_condemned(file, start)
                    {
                        tracing::warn!(digest = %file.digest, %error, "cannot reread a piece");
                        context.tell_scrubber(scrubber::Event::Lost(file)).await;
                    }
                }
            }
        }
    }

    fn is_condemned(&self, file: Blob, start: u64) -> bool {
        self.condemned.lock().unwrap().contains(&(file, start))
    }

    /// The way to the host that has the partial.
    pub async fn locate(
        &self,
        fabric: &Fabric,
        job: JobId,
        id: PartialId,
    ) -> io::Result<Arc<Link>> {
        let log_host = self.links.lock().unwrap().get(&self.replica).cloned();
        let log_host = log_host.ok_or(io::ErrorKind::NotConnected)?;
        let (host, address) = log_host.ask(&Request::Locate(job, id)).await?;
        Ok(self.link(fabric, host, address))
    }

    fn link(&self, fabric: &Fabric, host: Peer, address: String) -> Arc<Link> {
        let mut links = self.links.lock().unwrap();
        links.retain(|&other, link| other != host || link.address == address);
        links.entry(host).or_insert_with(|| Link::new(fabric, host, address)).clone()
    }

    pub async fn answer(
        &self,
        context: &Context,
        request: ShareRequest,
        stream: &mut Stream,
    ) -> io::Result<()> {
        let shares = self.shares.clone();
        match request {
            ShareRequest::Seal(job, names) => {
                let result = tiles::tiles_of(context, job).ok_or(io::ErrorKind::NotFound);
                reply(stream, blocking(move || result?.seal_share(&names))).await
            }
            ShareRequest::Put(bytes) => {
                let share = self.receive(bytes, stream, SILENCE).await;
                reply(stream, async { share }).await
            }
            ShareRequest::Copy(blob, bytes, sources, priority) => {
                let mut source = blob_store::load_range(
                    &context.fabric,
                    &sources,
                    blob,
                    bytes.clone(),
                    priority,
                );
                // The load gives up by itself, once no replica sends anything.
                reply(stream, self.receive(bytes, &mut source, Duration::MAX)).await
            }
            ShareRequest::Label(blob, share) => {
                reply(stream, blocking(move || shares.label(blob, &share))).await
            }
            ShareRequest::Verify(place, piece) => {
                let name = (place.file, piece.bytes.start);
                let verify = move || shares.verify(place.file, place.origin, &piece);
                let judging = async {
                    let is_sound = match blocking(verify).await {
                        Err(error) if gridspan_storage::passing::is_passing(&error) => {
                            return Err(error);
                        }
                        verdict => verdict.is_ok(),
                    };
                    let mut condemned = self.condemned.lock().unwrap();
                    if is_sound {
                        condemned.remove(&name)
                    } else {
                        condemned.insert(name)
                    };
                    Ok(is_sound)
                };
                reply(stream, judging).await
            }
            ShareRequest::Missing => {
                let list =
                    move || Ok(Vec::from_iter(shares.missing()?.into_iter().take(MOST_MISSING)));
                reply(stream, blocking(list)).await
            }
        }
    }

    /// Makes a synced share of one piece.
    async fn receive(
        &self,
        bytes: Range<u64>,
        source: &mut (impl AsyncRead + Unpin),
        stall: Duration,
    ) -> io::Result<Share> {
        let files = self.shares.files.clone();
        let wanted = bytes.clone();
        let mut draft = blocking(move || files.draft_of_piece(wanted)).await?;
        let mut block = Vec::new();
        for (number, start) in (0..).zip(bytes.clone().step_by(BLOCK_BYTES as usize)) {
            block.resize(BLOCK_BYTES.min(bytes.end - start) as usize, 0);
            within(stall, source.read_exact(&mut block)).await?;
            let write = move || draft.write_block(number, &block).map(|()| (draft, block));
            (draft, block) = blocking(write).await?;
        }
        blocking(move || draft.finish_share([bytes])).await
    }
}

/// Fails if the disk hangs or misreads, so that the replica goes on without this host.
async fn free_bytes(context: &Context) -> io::Result<u64> {
    if context.fabric.network().sick.has_hung_part(context.fabric.peer()) {
        return Err(io::Error::other("this host is sick"));
    }
    let room = context.blob_store.room().clone();
    blocking(move || room.usable_bytes()).await
}

/// A folder that cannot be read has nothing that could be used.
fn list_partials(all: &Path) -> Vec<(JobId, PartialId, u64)> {
    let mut found = Vec::new();
    for folder in fs::read_dir(all).into_iter().flatten().flatten() {
        let Some(Ok(job)) = folder.file_name().to_str().map(str::parse) else { continue };
        for id in list_folder(&folder.path()).unwrap_or_default() {
            let about = fs::metadata(folder.path().join(id.to_string()));
            found.extend(about.map(|about| (job, id, about.len())));
        }
    }
    found
}

/// A disk serves one replica for good. Otherwise two could count the same copy.
fn bind_to_replica(home: &Home, data: &ClaimedFolder, named: Option<Name>) -> anyhow::Result<Peer> {
    let file = &data.entry(REPLICA_FILE);
    let site = home.credentials.peer().site;
    let listed = home.config.site(site).map_or(&[][..], |site| &site.replicas);
    let read = |file: &Path| match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        bytes => bytes.with_context(|| file.display().to_string()),
    };
    let bytes = read(file)?;
    let bound = bound_replica(&bytes, &read(&data.top().join(EARLIER_REPLICA_FILE))?);
    let name = match (bound, named, listed) {
        (Some(bound), Some(named), _) if bound != named => {
            bail!("this folder holds pieces of the replica {bound}: give {named} an empty one")
        }
        (Some(name), ..) | (_, Some(name), _) | (.., &[name]) => name,
        (.., []) => bail!("{site} has no replica, so it has no use for a store host"),
        _ => bail!("{site} has the replicas {listed:?}: say with --replica which this host serves"),
    };
    ensure!(listed.contains(&name), "{site} has no replica {name}, only {listed:?}");
    if bound.is_none() {
        if !bytes.is_empty() {
            tracing::warn!(file = %file.display(), %name, "the file is damaged, and is written anew");
        }
        records::replace(file, &records::encode(&name))?;
    }
    Ok(Peer { site, role: Role::Replica, name })
}

/// `None` if both files are missing or damaged.
fn bound_replica(record: &[u8], earlier: &[u8]) -> Option<Name> {
    records::read(record).next().or_else(|| str::from_utf8(earlier).ok()?.trim().parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_file_names_no_replica_and_never_another() {
        let name: Name = "replica0".parse().unwrap();
        let sound = records::encode(&name);
        assert_eq!(
            [bound_replica(&sound, b"\xff"), bound_replica(b"", b"replica0\n")],
            [Some(name); 2]
        );
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(
                [&damaged[..], &sound[..bit / 8]].map(|record| bound_replica(record, b"")),
                [None; 2]
            );
        }
    }
}
