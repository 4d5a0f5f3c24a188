//! A survey's chunks in the site's cache: which are there, whether one is current, and where one
//! goes.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    iter::repeat,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use gridspan_io::transfer::{INTER_SITE_STALL, INTRA_SITE_STALL, within};
use gridspan_model::{Chunk, ChunkSet, Digest, Peer, Site, User, job::Survey};
use gridspan_protocol::{
    cache::{
        CachedChunk, Dataset, DatasetId, FileKey, Host, Key, Kind, LEAST_BYTES, NewEntry,
        Placement, Request, Room, Terms, Version,
    },
    call::Read,
};
use gridspan_site::{
    cache::{Directory, Lookup},
    gateway::SourceFault,
};
use gridspan_store::cache::{ENTRIES_A_MESSAGE, receive_list};
use gridspan_transport::wire;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{
    Context, InUse, PATIENCE, ahead::ConfirmedAhead, ask, ask_each, call, check, copies, hosts,
};
use crate::manifest::ManifestReader;

/// How soon a cache host that has come or gone is noticed.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

/// Hosts are told which files matter if the manifest has no more pages. Else they list all they
/// have.
const PAGES_NAMED: usize = 8;

/// One job's view of the cache, at the site leader.
pub struct SurveyCache {
    id: DatasetId,
    site: Site,
    user: User,
    size: (u64, u64),
    /// The chunks in other sites' files.
    foreign: ChunkSet,
    /// False if all the chunks are this site's own, or are tiny.
    is_cacheable: bool,
    in_use: OnceLock<InUse>,
    directory: Arc<Mutex<Directory>>,
    originals: Mutex<Originals>,
    pub(super) ahead: ConfirmedAhead,
    /// A job has waited long enough for the hosts' lists.
    listed: CancellationToken,
    /// Every host has given its list, or no more can be expected.
    fully_listed: CancellationToken,
}

/// The cached surveys of which this one seems to be a copy.
#[derive(Default)]
struct Originals {
    in_use: Vec<InUse>,
    /// Each becomes this survey's once it has been confirmed.
    members: BTreeMap<Chunk, CachedChunk>,
}

/// A cached chunk that the site which exports it has just confirmed.
#[derive(Clone, Copy)]
pub struct Found {
    pub host: Host,
    pub digest: Digest,
}

/// Room for a chunk that is being fetched. It is given back unless the chunk arrives.
pub struct Reservation<'a> {
    cache: &'a SurveyCache,
    pub placement: Placement,
    chunk: Chunk,
    bytes: u64,
}

impl SurveyCache {
    pub fn new(context: &Context, survey: &Survey, user: User) -> Self {
        let remote = survey.stretches.iter().filter(|it| it.site != context.fabric.peer().site);
        let foreign =
            survey.sources().into_iter().filter(|it| it.site != context.fabric.peer().site);
        let id = DatasetId::of(survey.manifest.blob.digest);
        Self {
            size: (survey.chunks(), survey.bytes()),
            foreign: foreign.fold(ChunkSet::default(), |all, it| all.with(&it.chunks)),
            originals: Mutex::default(),
            ahead: ConfirmedAhead::default(),
            id,
            site: context.fabric.peer().site,
            user,
            is_cacheable: survey.is_exported()
                && remote.into_iter().any(|it| it.bytes >= it.chunks.saturating_mul(LEAST_BYTES)),
            in_use: OnceLock::new(),
            directory: context.cache.new_directory(id),
            listed: CancellationToken::new(),
            fully_listed: CancellationToken::new(),
        }
    }

    /// Keeps the directory up to date for ever, and tells `report` of the cached chunks as they
    /// change.
    pub async fn follow<F: Future<Output = ()>>(
        &self,
        context: &Context,
        manifest: &ManifestReader,
        report: impl Fn(ChunkSet) -> F,
    ) -> ! {
        let listing = async {
            for time in [PATIENCE]
                .into_iter()
                .chain(repeat(INTRA_SITE_STALL))
                .take_while(|_| self.is_cacheable)
            {
                // A manifest that cannot be read is reported by whoever fetches the chunks.
                let has_failed = self.list_new_hosts(context, manifest, time).await.is_err();
                self.listed.cancel();
                if has_failed || hosts(context).into_iter().all(|host| self.has_host(host)) {
                    self.fully_listed.cancel();
                }
                sleep(REVIEW_INTERVAL).await;
            }
            self.listed.cancel();
            self.fully_listed.cancel();
        };
        let reporting = async {
            let _ = timeout(2 * PATIENCE, self.listed()).await;
            self.listed.cancel();
            let mut reported = None;
            while reported.is_none() || self.is_cacheable {
                let chunks = self.chunks();
                if reported.replace(chunks.clone()).as_ref() != Some(&chunks) {
                    report(chunks).await;
                }
                sleep(REVIEW_INTERVAL).await;
            }
        };
        tokio::join!(listing, reporting);
        std::future::pending().await
    }

    pub fn chunks(&self) -> ChunkSet {
        self.directory.lock().unwrap().chunks()
    }

    pub fn host_of(&self, chunk: Chunk) -> Option<Host> {
        Some(self.directory.lock().unwrap().look_up(chunk)?.host)
    }

    /// Another job has had the chunk cached there.
    pub fn note_at(&self, chunk: Chunk, host: Host) {
        self.directory.lock().unwrap().insert(chunk, host);
    }

    /// As its host has listed it, unless it has been used since.
    pub(super) fn listed_version(&self, chunk: Chunk) -> Option<Version> {
        self.directory.lock().unwrap().look_up(chunk)?.version
    }

    pub fn room_bytes(&self) -> u64 {
        self.directory.lock().unwrap().room_bytes()
    }

    pub async fn listed(&self) {
        self.listed.cancelled().await;
    }

    /// For staging, which would take a host that is slow to list a full cache for one without room.
    pub async fn fully_listed(&self) {
        let _ = timeout(INTER_SITE_STALL, self.fully_listed.cancelled()).await;
    }

    async fn list_new_hosts(
        &self,
        context: &Context,
        manifest: &ManifestReader,
        time: Duration,
    ) -> Result<(), SourceFault> {
        let mut hosts = hosts(context);
        {
            let mut directory = self.directory.lock().unwrap();
            directory.retain_hosts(|host| hosts.binary_search(&host).is_ok());
            hosts.retain(|&host| !directory.knows(host));
        }
        if hosts.is_empty() {
            return Ok(());
        }
        let (name, files) = describe(context, manifest).await?;
        let dataset =
            Dataset { id: self.id, kind: Kind::Survey, size: self.size, name, user: self.user };
        let in_use = self.in_use.get_or_init(|| context.cache.start_using(dataset));
        let listings = ask_each(hosts, time, |host| list(context, host, files.clone())).await;
        let (mut entries, mut found) = (BTreeMap::new(), BTreeMap::new());
        // A chunk that was asked for twice may have been kept twice. The second copy would take up
        // room, and stay stale when the first is replaced.
        let mut duplicates: BTreeMap<Host, Vec<Key>> = BTreeMap::new();
        for (host, (room, listed)) in listings {
            for (key, version) in listed {
                if entries.entry(key).or_insert((host, version)).0 != host {
                    duplicates.entry(host).or_default().push(key);
                }
            }
            found.insert(host, (room, BTreeMap::new(), Vec::new()));
        }
        let pages = manifest.table(&context.fabric).await?.pages();
        for place in pages.iter().filter(|_| !entries.is_empty()) {
            let page = manifest.page(&context.fabric, place).await?;
            for (chunk, key) in place.chunks.clone().zip(page.chunks().map(|it| Key::of(&it))) {
                let Some(&(host, version)) = entries.get(&key) else { continue };
                let (_, versions, keys) = found.get_mut(&host).expect("it has listed this entry");
                versions.insert(chunk, version);
                keys.push((key, chunk));
            }
        }
        let has_keys = |host: &Host| !found[host].2.is_empty() || duplicates.contains_key(host);
        let claim = |host| {
            let (duplicates, keys) =
                (duplicates.get(&host).map_or(&[][..], Vec::as_slice), &found[&host].2);
            async move {
                for some in duplicates.chunks(ENTRIES_A_MESSAGE) {
                    ask::<()>(context, host, Request::Remove(some.to_vec())).await?;
                }
                claim(context, host, &in_use.dataset, keys).await
            }
        };
        let holders = found.keys().copied().filter(has_keys).collect();
        let rooms = BTreeMap::from_iter(ask_each(holders, time, claim).await);
        let hosts = found.keys().copied().collect();
        for (host, (room, versions, _)) in found {
            let room = rooms.get(&host).copied().unwrap_or(room);
            self.directory.lock().unwrap().add_host(host, room, versions);
        }
        self.adopt_copies(context, manifest, &in_use.dataset, hosts).await;
        Ok(())
    }

    /// Adds the chunks that these hosts seem to have under another survey's name.
    async fn adopt_copies(
        &self,
        context: &Context,
        manifest: &ManifestReader,
        dataset: &Dataset,
        hosts: Vec<Host>,
    ) {
        let wanted = self.foreign.clone().without(&self.chunks());
        let originals =
            copies::recognise(context, manifest, (dataset, &wanted), hosts.clone()).await;
        if originals.is_empty() {
            return;
        }
        let in_use = originals.iter().map(|it| context.cache.start_using(it.clone()));
        self.originals.lock().unwrap().in_use.extend(in_use);
        let ask = async |host| {
            let members = copies::members(context, host, &originals).await?;
            Ok((members, claim(context, host, dataset, &[]).await?))
        };
        for (host, (mut members, room)) in ask_each(hosts, INTRA_SITE_STALL, ask).await {
            let wanted = self.foreign.clone().without(&self.chunks());
            members.retain(|it| wanted.contains(it.chunk));
            // The stamp of another file vouches for nothing.
            let version = |it: &CachedChunk| (it.chunk, Version { digest: it.digest, stamp: None });
            self.originals.lock().unwrap().members.extend(members.iter().map(|&it| (it.chunk, it)));
            self.directory.lock().unwrap().adopt(host, room, members.iter().map(version).collect());
        }
    }

    /// Files a chunk that was cached under another survey's name under this one's, and its
    /// export's.
    async fn rename(
        &self,
        context: &Context,
        (chunk, read): (Chunk, &Read),
        terms: Terms,
        Found { host, digest }: Found,
    ) {
        let old = self.originals.lock().unwrap().members.remove(&chunk);
        let Some(old) = old.filter(|old| old.digest == digest) else { return };
        let put =
            self.in_use.get().and_then(|it| NewEntry::of(read, terms, it.placement(host, chunk)));
        if let Some(put) = put {
            // If this fails, the next job recognises the chunk again.
            let _ = ask::<()>(context, host, Request::Rename(old, put)).await;
        }
    }

    /// The chunk, if it is cached and `from`, a gateway of the site that exports it, says that it
    /// has not changed.
    pub async fn find(
        &self,
        context: &Context,
        chunk: Chunk,
        read: &Read,
        from: Peer,
    ) -> Result<Option<Found>, SourceFault> {
        let found = self.confirm(context, chunk, read, from).await?;
        if let Some(Found { host, .. }) = found {
            self.directory.lock().unwrap().note_use(chunk, host);
            context.metrics.cached_bytes.inc_by(read.bytes());
        }
        Ok(found)
    }

    /// As [`find`](Self::find), for a chunk that is not about to be read. A stale one is forgotten.
    pub async fn confirm(
        &self,
        context: &Context,
        chunk: Chunk,
        read: &Read,
        from: Peer,
    ) -> Result<Option<Found>, SourceFault> {
        self.listed().await;
        let Some(Lookup { host, version }) = self.directory.lock().unwrap().look_up(chunk) else {
            return Ok(None);
        };
        let version = match version {
            Some(version) => Ok(Some(version)),
            None => check(context, host, Key::of(read)).await,
        };
        if let Ok(Some(version)) = version {
            let (terms, digest) =
                self.ahead.digest_now(context, (chunk, read), from, version).await?;
            if terms.may_keep && digest == version.digest {
                self.rename(context, (chunk, read), terms, Found { host, digest }).await;
                return Ok(Some(Found { host, digest }));
            }
        }
        let mut directory = self.directory.lock().unwrap();
        match version {
            Ok(Some(_)) => directory.remove(chunk, host, read.bytes()),
            Ok(None) => directory.note_damage(chunk, host, read.bytes()),
            Err(_) => directory.retain_hosts(|other| other != host),
        }
        Ok(None)
    }

    /// Whether the host was still in touch at the last review.
    pub fn has_host(&self, host: Host) -> bool {
        self.directory.lock().unwrap().knows(host)
    }

    /// Finds room for another site's chunk, at `preferred` if it can.
    pub fn reserve(&self, chunk: Chunk, read: &Read, preferred: Host) -> Option<Reservation<'_>> {
        let bytes = read.bytes();
        let in_use =
            self.in_use.get().filter(|_| read.file.site != self.site && bytes >= LEAST_BYTES)?;
        let host = self.directory.lock().unwrap().place(preferred, bytes)?;
        Some(Reservation { cache: self, placement: in_use.placement(host, chunk), chunk, bytes })
    }
}

impl Reservation<'_> {
    pub fn fulfil(mut self, context: &Context) {
        context.cache.note_cached(self.cache.id, self.chunk, self.placement.host);
        self.bytes = 0;
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.cache.directory.lock().unwrap().refund(self.placement.host, self.bytes);
    }
}

/// A name for the survey, and its files unless they are too many.
async fn describe(
    context: &Context,
    manifest: &ManifestReader,
) -> Result<(String, Option<Vec<FileKey>>), SourceFault> {
    let pages = manifest.table(&context.fabric).await?.pages();
    let (is_small, mut files, mut first) = (pages.len() <= PAGES_NAMED, BTreeSet::new(), None);
    for place in pages.iter().take(if is_small { PAGES_NAMED } else { 1 }) {
        let page = manifest.page(&context.fabric, place).await?;
        for chunk in page.segments().iter().filter_map(|segment| segment.chunks().next()) {
            files.insert(Key::of(&chunk).file);
            first.get_or_insert_with(|| {
                format!("{}:{}", chunk.file.site, chunk.file.path.display())
            });
        }
    }
    let name = first.unwrap_or_default() + if files.len() > 1 { " and others" } else { "" };
    Ok((name, is_small.then(|| files.into_iter().collect())))
}

pub(super) async fn list(
    context: &Context,
    host: Host,
    files: Option<Vec<FileKey>>,
) -> io::Result<(Room, Vec<(Key, Version)>)> {
    let request = Request::List { files, in_use: context.cache.in_use() };
    let mut stream = call(context, host, request).await?;
    let room = within(INTRA_SITE_STALL, wire::read(&mut stream)).await?;
    Ok((room, receive_list(&mut stream).await?))
}

/// Moves entries into the dataset that is about to use them, and returns the room that is left
/// then.
pub(super) async fn claim(
    context: &Context,
    host: Host,
    dataset: &Dataset,
    keys: &[(Key, Chunk)],
) -> io::Result<Room> {
    for some in keys.chunks(ENTRIES_A_MESSAGE) {
        ask::<()>(context, host, Request::Use(dataset.clone(), some.to_vec())).await?;
    }
    Ok(list(context, host, Some(Vec::new())).await?.0)
}
