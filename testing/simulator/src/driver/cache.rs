//! The sites' caches: the production index on each gateway's disk, and the production directory.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gridspan_model::{
    Chunk, Digest, JobId, Peer, Priority, Role,
    job::{ChunkLocation, Page, PageTable},
    workload,
};
use gridspan_protocol::cache::{
    self, Change, Dataset, DatasetId, Export, Host, Key, Kind, NewEntry, Placement, Terms, Version,
};
use gridspan_site::{
    cache::{Directory, Index, Lookup},
    gateway::{Event, SourceFault},
};
use rand::Rng;

use crate::{
    job::SimulatedJob,
    net::{INTRA_SITE_DELAY, StreamId},
    process::{Incarnation, Pid, Program},
    world::{SiteIndex, World},
};

/// A digest, and the terms that come with it.
const ANSWER_BYTES: u64 = 100;

/// Every gateway's cache disk, and how the surveys have changed. No disk is there until it is given a quota.
#[derive(Default)]
pub struct Caches {
    pub disks: BTreeMap<Pid, CacheDisk>,
    /// What the disks held at some earlier time.
    pub backup: BTreeMap<Pid, CacheDisk>,
    /// For a job, by name: how often each chunk had been rewritten, with no change in its file's stamp.
    pub rewrites: BTreeMap<String, BTreeMap<Chunk, u32>>,
    pub hits: u64,
}

/// One gateway's disk.
#[derive(Clone)]
pub struct CacheDisk {
    pub index: Index,
    /// Objects whose files are damaged or gone, although the index lists them.
    pub lost: BTreeSet<Digest>,
}

/// A chunk that a leader has ready for its nodes.
#[derive(Clone, Copy)]
pub struct Ready {
    digest: Digest,
    /// The gateway whose cache has the bytes, if any.
    cached_at: Option<Pid>,
    /// The gateway that sends them to a node, unless they are in a file of the site.
    pub holder: Option<Incarnation>,
}

/// One job's view of the cache, at a site leader.
pub struct View {
    pub(super) directory: Directory,
    /// They list the whole survey, also for a batch.
    pages: Vec<(Chunk, Page)>,
    /// The numbers of the job's chunks in the whole survey.
    numbers: Vec<u64>,
}

impl View {
    pub fn of(job: &SimulatedJob) -> Self {
        let manifest = &job.work.survey.manifest;
        let bytes = manifest.inline.as_ref().expect("a simulated survey has few files");
        let part = |it: &std::ops::Range<u64>| &bytes[it.start as usize..it.end as usize];
        let table = PageTable::decode(manifest, part(&manifest.table)).expect("it is sound");
        let page = |it: &gridspan_model::job::PageEntry| {
            (it.chunks.start, Page::decode(part(&it.bytes)).expect("it is sound"))
        };
        Self {
            directory: Directory::default(),
            pages: table.pages().iter().map(page).collect(),
            numbers: job.work.survey.leaf_numbers(),
        }
    }

    fn locate(&self, chunk: Chunk) -> ChunkLocation {
        let chunk = self.numbers[chunk as usize];
        let (first, page) = self.pages.iter().rfind(|it| it.0 <= chunk).expect("one begins at 0");
        page.locate(chunk - first).expect("only the job's chunks are fetched")
    }
}

pub(super) fn dataset(job: &SimulatedJob) -> Dataset {
    let (id, user) =
        (DatasetId::of(job.work.survey.manifest.blob.digest), "user@site".parse().expect("a user"));
    Dataset {
        id,
        kind: Kind::Survey,
        size: (job.work.chunks(), job.work.survey.bytes()),
        name: String::new(),
        user,
    }
}

impl Caches {
    pub(super) fn digest(&self, job: &SimulatedJob, chunk: Chunk) -> Digest {
        let rewrites = self.rewrites.get(&job.name).and_then(|it| it.get(&chunk)).unwrap_or(&0);
        // Every batch of a survey has a manifest of its own, and the same bytes in its chunks.
        let mut digest = job.work.survey.manifest.selection;
        digest.0[..8].copy_from_slice(&job.work.survey.number_of(chunk).to_le_bytes());
        digest.0[8..12].copy_from_slice(&rewrites.to_le_bytes());
        digest
    }

    /// Whether these are the bytes that the job's input has.
    pub fn is_current(&self, job: &SimulatedJob, chunk: Chunk, ready: Ready) -> bool {
        ready.digest == self.digest(job, chunk)
    }
}

impl CacheDisk {
    fn has_sound(&self, digest: Digest) -> bool {
        self.index.has_object(digest) && !self.lost.contains(&digest)
    }

    fn check(&mut self, key: Key) -> Option<Version> {
        let version = self.index.get(key)?.version;
        self.lost.contains(&version.digest).then(|| self.index.apply(Change::Remove(key)));
        Some(version).filter(|version| self.has_sound(version.digest))
    }

    fn put(&mut self, put: NewEntry, digest: Digest) {
        if self.index.reserve(put.key, put.bytes, &put.placement.in_use) {
            self.index.release(put.bytes);
            self.index.apply(put.entry(digest));
            self.lost.remove(&digest);
        }
        self.index.take_changes();
    }

    pub fn damage(&mut self, share: f64, random: &mut impl Rng) {
        self.lost.extend(self.index.objects().filter(|_| random.random_bool(share)));
    }
}

impl World {
    /// Divides the quota among the site's gateways.
    pub fn give_cache(&mut self, site: SiteIndex, bytes: u64) {
        let gateways = self.at(site, Role::Gateway);
        for &pid in &gateways {
            let index = Index::new(bytes / gateways.len() as u64, usize::MAX);
            self.caches.disks.insert(pid, CacheDisk { index, lost: BTreeSet::new() });
        }
    }

    /// Whether the gateway has a cache disk for this to befall.
    pub fn spoil_cache(&mut self, pid: Pid, how: workload::Disk) -> bool {
        let Some(disk) = self.caches.disks.get_mut(&pid) else { return false };
        match (how, self.caches.backup.get(&pid)) {
            (workload::Disk::Corrupt, _) => disk.damage(1.0, &mut self.random),
            (workload::Disk::Old, Some(backup)) => disk.clone_from(backup),
            (workload::Disk::Old | workload::Disk::Empty, _) => {
                disk.index.clear(&cache::Filter::All)
            }
        }
        true
    }

    fn in_use(&self, leader: Incarnation) -> Vec<DatasetId> {
        let Program::Gateway(driver) = &self.processes[leader.pid].program else {
            return Vec::new();
        };
        driver.jobs.values().map(|open| dataset(&open.job).id).collect()
    }

    /// The hosts of the site that are running, with what they hold of the job.
    pub(super) fn list(
        &mut self,
        site: SiteIndex,
        job: &SimulatedJob,
        view: &mut View,
        in_use: &[DatasetId],
    ) {
        for pid in self.at(site, Role::Gateway) {
            let process = &self.processes[pid];
            let Some(disk) = self.caches.disks.get_mut(&pid).filter(|_| process.is_running())
            else {
                continue;
            };
            let chunks = 0..if disk.index.count() > 0 { job.work.chunks() } else { 0 };
            let keys = chunks.map(|chunk| (chunk, Key::of(&view.locate(chunk))));
            let found = keys.filter_map(|(chunk, key)| {
                Some(((chunk, disk.index.get(key)?.version), (key, chunk)))
            });
            let (versions, keys) = found.unzip();
            disk.index.apply(Change::Use(dataset(job), keys));
            view.directory.add_host(Host::Gateway(process.peer), disk.index.room(in_use), versions);
        }
    }

    pub(super) fn ask_cache(&mut self, leader: Incarnation, job: JobId) {
        let (open, in_use) = (self.open_job(leader, job).job.clone(), self.in_use(leader));
        let mut view = View::of(&open);
        self.list(self.processes[leader.pid].site, &open, &mut view, &in_use);
        self.open_job(leader, job).cache = view;
        self.later(leader, 2 * INTRA_SITE_DELAY, move |world| world.follow_cache(leader, job));
    }

    /// As the daemon does, says what has been added for as long as the job is open.
    fn follow_cache(&mut self, leader: Incarnation, job: JobId) {
        self.report_cache(leader, job);
        if self.gateway(leader).jobs.contains_key(&job) {
            self.later(leader, std::time::Duration::from_secs(1), move |world| {
                world.follow_cache(leader, job)
            });
        }
    }

    fn report_cache(&mut self, leader: Incarnation, job: JobId) {
        if let Some(open) = self.gateway(leader).jobs.get(&job) {
            let chunks = open.cache.directory.chunks();
            self.tell_gateway(leader, Event::Cached { job, chunks });
        }
    }

    /// If the chunk is cached, asks the site that exports it whether it has changed.
    pub(super) fn fetch_cached(
        &mut self,
        leader: Incarnation,
        id: JobId,
        chunk: Chunk,
        ends @ [_, from]: [Peer; 2],
        priority: Priority,
    ) -> Option<StreamId> {
        let open = self.open_job(leader, id);
        let Lookup { host, version } = open.cache.directory.look_up(chunk)?;
        let (job, read) = (open.job.clone(), open.cache.locate(chunk));
        let Host::Gateway(peer) = host else { unreachable!("only gateways have caches here") };
        let (pid, bytes) = (self.members[&peer], read.bytes());
        let is_up = self.processes[pid].is_running();
        let disk = self.caches.disks.get_mut(&pid).filter(|_| is_up);
        let Some(version) = disk.and_then(|disk| version.or_else(|| disk.check(Key::of(&read))))
        else {
            let directory = &mut self.open_job(leader, id).cache.directory;
            match is_up {
                true => directory.note_damage(chunk, host, bytes),
                false => directory.retain_hosts(|other| other != host),
            }
            self.later(leader, INTRA_SITE_DELAY, move |world| world.report_cache(leader, id));
            return None;
        };
        let hash = move |world: &mut Self, source: Incarnation| {
            let is_confirmed_by_stamp = version.is_confirmed_by_stamp(read.file.stamp, false);
            let digest = if is_confirmed_by_stamp {
                version.digest
            } else {
                world.caches.digest(&job, chunk)
            };
            world.exports_can_be_read(source).then_some((ANSWER_BYTES, digest))
        };
        let asking = (leader, self.members[&from], Priority::Interactive);
        Some(self.download(asking, hash, move |world, digest| {
            let holder = Some(world.processes[pid].incarnation);
            let open = world.open_job(leader, id);
            open.fetches.remove(&chunk);
            let outcome = match digest {
                None => Err(SourceFault::OutOfReach(format!("a file at {from}"))),
                Some(digest) if digest == version.digest => {
                    open.cache.directory.note_use(chunk, host);
                    open.chunks.insert(chunk, Ready { digest, cached_at: Some(pid), holder });
                    world.caches.hits += 1;
                    Ok(())
                }
                Some(_) => {
                    open.cache.directory.remove(chunk, host, bytes);
                    return world.fetch(leader, id, chunk, ends, priority);
                }
            };
            world.end_fetch(leader, id, chunk, outcome);
        }))
    }

    /// A chunk has crossed to the leader's buffer, and is cached if there is room.
    pub(super) fn keep(
        &mut self,
        leader: Incarnation,
        id: JobId,
        chunk: Chunk,
        holder: Option<Incarnation>,
    ) {
        let job = self.open_job(leader, id).job.clone();
        let ready = Ready { digest: self.caches.digest(&job, chunk), cached_at: None, holder };
        self.open_job(leader, id).chunks.insert(chunk, ready);
        if self.caches.disks.contains_key(&leader.pid) {
            let (local_gateway, in_use) =
                (self.processes[holder.unwrap_or(leader).pid].peer, self.in_use(leader));
            let put =
                place(&job, &mut self.open_job(leader, id).cache, chunk, local_gateway, in_use);
            put.into_iter().for_each(|put| self.put(put, ready.digest));
        }
    }

    pub(super) fn put(&mut self, put: NewEntry, digest: Digest) {
        let Host::Gateway(peer) = put.placement.host else { return };
        let process = &self.processes[self.members[&peer]];
        if process.is_running() && !process.machine.disk_is_full {
            self.caches
                .disks
                .entry(process.incarnation.pid)
                .and_modify(|disk| disk.put(put, digest));
        }
    }

    pub(super) fn can_be_loaded(&self, ready: Ready) -> bool {
        ready.cached_at.is_none_or(|pid| {
            self.processes[pid].is_running() && self.caches.disks[&pid].has_sound(ready.digest)
        })
    }
}

pub(super) fn place(
    job: &SimulatedJob,
    view: &mut View,
    chunk: Chunk,
    local_gateway: Peer,
    in_use: Vec<DatasetId>,
) -> Option<NewEntry> {
    let read = Some(view.locate(chunk)).filter(|read| read.file.site != local_gateway.site)?;
    let host = view.directory.place(Host::Gateway(local_gateway), read.bytes())?;
    let export = Export { site: read.file.site, folder: "/export".into() };
    let terms = Terms { export, may_keep: true, is_immutable: false };
    let put = NewEntry::of(
        &read,
        terms,
        Placement { host, dataset: Arc::new(dataset(job)), chunk, in_use },
    )?;
    view.directory.insert(chunk, host);
    Some(put)
}
