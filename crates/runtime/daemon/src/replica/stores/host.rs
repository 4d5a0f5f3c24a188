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
use gridspan_model::{
    JobId, Name, PartialId, Peer, Priority, Role,
    stores::{Piece, Share},
};
use gridspan_protocol::call::Call;
use gridspan_scheduler::replica::{Event, scrubber};
use gridspan_storage::{
    blob_store::{BLOCK_BYTES, ShareStore},
    partial::list_folder,
};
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
    blob_store, calls, claims,
    replica::{
        self, Context, Input,
        reducer_io::{self, ReducerCommand},
        serve, tiles,
    },
    tasks::{BackgroundDrop, blocking, ticks},
    transfer::within,
    vitals::Vitals,
};

/// In the data folder: the replica whose pieces these are.
const REPLICA_FILE: &str = "replica";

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
    replica: Peer,
    shares: ShareStore,
    links: Arc<Mutex<BTreeMap<Peer, Arc<Link>>>>,
}

pub async fn run(home: Home, Options { data, replica }: Options) -> anyhow::Result<()> {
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
    let vitals = Vitals::new(&data, &home.config, Role::Store);
    tokio::spawn(vitals.watch(fabric.clone(), move || watched.borrow().faults()));
    tokio::spawn(calls::answer_all(Arc::new(contexts), inbox.streams, answer_in_session));
    let mut logged = String::new();
    loop {
        let context = current.borrow().clone();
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
    let is_of_session = !matches!(call, Call::Health | Call::Examine);
    let context = contexts.borrow_and_update().clone();
    tokio::select! {
        outcome = serve::answer_call(&context, caller, call, &mut stream) => outcome,
        _ = contexts.changed(), if is_of_session => Err(io::ErrorKind::ConnectionAborted.into()),
    }
}

impl StoreHost {
    /// Also returns the lock that keeps a second process out of the folder.
    fn open(home: &Home, data: &Path, named: Option<Name>) -> anyhow::Result<(Self, fs::File)> {
        let shown = || data.display().to_string();
        gridspan_storage::create_synced_folder(data).with_context(shown)?;
        ensure!(!replica::has_log(data)?, "{} is a log host's folder: give another", shown());
        claims::claim(data, claims::STORE)?;
        let lock = fs::File::open(data)?;
        lock.try_lock().with_context(|| format!("{} is in use", shown()))?;
        let replica = bind_to_replica(home, &data.join(REPLICA_FILE), named)?;
        let shares = ShareStore::open(&data.join("shares"), &data.join("labels"));
        let shares = shares.with_context(shown)?;
        replica::prepare_folder(data, ["shares", "partials"])?;
        Ok((Self { replica, shares, links: Arc::default() }, lock))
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
        let folder = context.data.join("partials");
        let address = fabric.local_address();
        let take_stock = move || {
            store.remove_unlabelled().and_then(|()| store.sync())?;
            let partials = list_partials(&folder);
            io::Result::Ok(Inventory { address, free_bytes, shares: store.list()?, partials })
        };
        let inventory = heartbeat::during(&mut stream, blocking(take_stock)).await??;
        heartbeat::answer_in_bulk(&mut stream, async { inventory }).await.map(|()| stream)
    }

    /// Rereads the pieces in turn, for ever.
    async fn scrub(&self, context: &Context) -> io::Result<Infallible> {
        let mut reported = BTreeSet::new();
        loop {
            sleep(scrubber::SCRUB_AGE).await;
            let store = self.shares.clone();
            let all = blocking(move || store.list()).await?;
            let pieces = all.iter().flat_map(|(_, share)| &share.pieces);
            let rate = scrubber::scrub_rate(pieces.map(Piece::length).sum());
            for (_, Share { file, origin, pieces }) in all {
                for piece in pieces {
                    sleep(rate.time_for(piece.length())).await;
                    let store = self.shares.clone();
                    let start = piece.bytes.start;
                    if let Err(error) = blocking(move || store.verify(file, origin, &piece)).await
                        && reported.insert((file, start))
                    {
                        tracing::warn!(digest = %file.digest, %error, "cannot reread a piece");
                        context.tell_scrubber(scrubber::Event::Lost(file)).await;
                    }
                }
            }
        }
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
                let verify = move || Ok(shares.verify(place.file, place.origin, &piece).is_ok());
                reply(stream, blocking(verify)).await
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
    blocking(move || room.free_bytes()).await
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
fn bind_to_replica(home: &Home, file: &Path, named: Option<Name>) -> anyhow::Result<Peer> {
    let site = home.credentials.peer().site;
    let listed = home.config.site(site).map_or(&[][..], |site| &site.replicas);
    let bound: Option<Name> = match fs::read_to_string(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        text => Some(text?.trim().parse().with_context(|| file.display().to_string())?),
    };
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
        let draft = file.with_extension("draft");
        fs::write(&draft, format!("{name}\n"))?;
        fs::File::open(&draft)?.sync_all()?;
        fs::rename(draft, file)?;
    }
    Ok(Peer { site, role: Role::Replica, name })
}
