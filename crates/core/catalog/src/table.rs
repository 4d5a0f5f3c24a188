//! The catalog's jobs, and the indexes by which no entry of the log has to look at them all.
//!
//! Only the jobs are stored. The indexes follow from them, and are built again from a snapshot.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    time::Duration,
};

use gridspan_model::{JobId, Needs, Peer, Site, job::Blob, status::JobRecord};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Entry;

/// The jobs by number. After a change through `get_mut`, the indexes lag until `reindex`.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct JobTable {
    entries: BTreeMap<JobId, Entry>,
    changed: BTreeSet<JobId>,
    /// What the indexes have of each job.
    keys: BTreeMap<JobId, Keys>,
    classes: Index<Class>,
    names: Index<(Peer, String)>,
    sources: Index<(Peer, String)>,
    lines: Index<Line>,
    blobs: Index<Blob>,
    expiries: Index<Duration>,
    saved_bytes: BTreeMap<Peer, u64>,
}

/// A kind of job that is asked for often.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Of(Peer),
    Open,
    OpenOf(Peer),
    QueuedOf(Peer),
    /// Divisible, open and not queued.
    Started,
    /// An MPI job that is open.
    Gang,
    /// A cancelled MPI job of which a site has files still to save.
    AwaitsLeftovers,
    Ended,
    Salvaging,
    /// Divisible, and ended without a result.
    Stopped,
    /// Stopped, and the replicas have some of its work or may yet get some.
    HasKeptWork,
    /// Ended, and the replicas keep its partials for its series.
    HasBlocks,
    /// Ended, and its record still has more than its figures.
    HasHistory,
    /// It has a result that is to expire, and no time for that yet.
    Undated,
    /// It waits for an earlier job to end.
    Waiting,
    /// Its earlier jobs have ended, and its description has yet to be finished.
    Due,
    /// A named stage that this site holds or may come to, or any.
    Stage(Option<Site>),
}

/// Queued jobs that are so alike that none need be considered until the one before it has started.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    owner: Peer,
    parent: Option<JobId>,
    priority: i8,
    /// A small job does not wait behind a large one.
    log_chunks: Option<u32>,
    sources: BTreeSet<Site>,
    needs: Needs,
}

#[derive(Clone, Debug, PartialEq)]
struct Keys {
    classes: Vec<Class>,
    name: (Peer, String),
    sources: Vec<(Peer, String)>,
    line: Option<Box<Line>>,
    blobs: Vec<Blob>,
    expiry: Option<Duration>,
    saved_bytes: u64,
}

#[derive(Clone, Debug, PartialEq)]
struct Index<K>(BTreeMap<K, BTreeSet<JobId>>);

impl JobTable {
    pub fn insert(&mut self, job: JobId, entry: Entry) {
        self.changed.insert(job);
        self.entries.insert(job, entry);
    }

    pub fn remove(&mut self, job: &JobId) -> Option<Entry> {
        self.changed.insert(*job);
        self.entries.remove(job)
    }

    pub fn get_mut(&mut self, job: &JobId) -> Option<&mut Entry> {
        self.changed.insert(*job);
        self.entries.get_mut(job)
    }

    /// It costs a look at every job.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        self.changed.extend(self.entries.keys());
        self.entries.values_mut()
    }

    pub fn reindex(&mut self) {
        for job in std::mem::take(&mut self.changed) {
            let new = self.entries.get(&job).map(Keys::of);
            if self.keys.get(&job) == new.as_ref() {
                continue;
            }
            if let Some(old) = self.keys.remove(&job) {
                self.list(job, &old, false);
            }
            if let Some(new) = new {
                self.list(job, &new, true);
                self.keys.insert(job, new);
            }
        }
    }

    /// The oldest first.
    pub fn of_class(&self, class: Class) -> impl DoubleEndedIterator<Item = JobId> {
        self.indexed().classes.0.get(&class).into_iter().flatten().copied()
    }

    pub fn count(&self, class: Class) -> usize {
        self.indexed().classes.0.get(&class).map_or(0, BTreeSet::len)
    }

    pub fn named(&self, owner: Peer, name: &str) -> Option<JobId> {
        self.indexed().names.0.get(&(owner, name.into()))?.first().copied()
    }

    /// The jobs that were made from this one, directly or by way of removed ones.
    pub fn made_from(&self, owner: Peer, name: &str) -> BTreeSet<JobId> {
        self.indexed().sources.0.get(&(owner, name.into())).cloned().unwrap_or_default()
    }

    pub fn lines(&self) -> impl Iterator<Item = &BTreeSet<JobId>> {
        self.indexed().lines.0.values()
    }

    pub fn blobs(&self) -> impl Iterator<Item = Blob> {
        self.indexed().blobs.0.keys().copied()
    }

    pub fn saved_bytes(&self, owner: Peer) -> u64 {
        self.indexed().saved_bytes.get(&owner).copied().unwrap_or(0)
    }

    pub fn has_blob(&self, blob: &Blob) -> bool {
        self.indexed().blobs.0.contains_key(blob)
    }

    /// The earliest first.
    pub fn expiries(&self) -> impl Iterator<Item = (Duration, JobId)> {
        let all = self.indexed().expiries.0.iter();
        all.flat_map(|(&expiry, jobs)| jobs.iter().map(move |&job| (expiry, job)))
    }

    fn indexed(&self) -> &Self {
        assert!(self.changed.is_empty(), "an index is read while it lags");
        self
    }

    fn list(&mut self, job: JobId, keys: &Keys, is_listed: bool) {
        self.classes.list(job, &keys.classes, is_listed);
        self.names.list(job, [&keys.name], is_listed);
        self.sources.list(job, &keys.sources, is_listed);
        self.lines.list(job, keys.line.as_deref(), is_listed);
        self.blobs.list(job, &keys.blobs, is_listed);
        self.expiries.list(job, &keys.expiry, is_listed);
        let total = self.saved_bytes.remove(&keys.name.0).unwrap_or(0);
        let change = if is_listed { u64::wrapping_add } else { u64::wrapping_sub };
        let total = change(total, keys.saved_bytes);
        self.saved_bytes.extend((total > 0).then_some((keys.name.0, total)));
    }
}

impl Keys {
    fn of(entry: &Entry) -> Self {
        let Entry { spec, ending, kept, is_queued, .. } = entry;
        let is_open = ending.is_none();
        let is_stopped = entry.resumable().is_some();
        let has_history = ending.as_ref().is_some_and(|ending| {
            let JobRecord { samples, notes, measurements, slowest, .. } = &*ending.job_record;
            !(samples.is_empty() && notes.is_empty() && slowest.is_empty())
                || measurements.is_some()
        });
        let has_result = ending.as_ref().is_some_and(|ending| ending.outcome.result().is_some());
        let work = entry.divisible();
        let is_in_line = *is_queued && entry.waiting().is_none();
        let classes = [
            (Class::Of(spec.owner), true),
            (Class::Open, is_open),
            (Class::OpenOf(spec.owner), is_open),
            (Class::QueuedOf(spec.owner), is_in_line),
            (Class::Waiting, entry.awaited().is_some()),
            (Class::Due, entry.waiting().is_some() && entry.awaited().is_none()),
            (Class::Started, is_open && work.is_some() && !is_queued),
            (Class::Gang, is_open && work.is_none()),
            (Class::AwaitsLeftovers, entry.gang.awaits_leftovers()),
            (Class::Ended, !is_open),
            (Class::Salvaging, kept.is_salvaging),
            (Class::Stopped, is_stopped),
            (Class::HasKeptWork, is_stopped && (kept.is_salvaging || entry.salvaged_chunks() > 0)),
            (Class::HasBlocks, entry.blocks_kept_for().is_some()),
            (Class::HasHistory, has_history),
            (Class::Undated, has_result && spec.keep.is_some() && entry.expiry.is_none()),
        ];
        let line = work.filter(|_| is_in_line).map(|work| Line {
            owner: spec.owner,
            parent: spec.parent,
            priority: spec.priority,
            log_chunks: work.chunks().checked_ilog2(),
            sources: work.survey.stretches.iter().map(|stretch| stretch.site).collect(),
            needs: work.needs.clone(),
        });
        let holders =
            entry.stage().into_iter().flat_map(|stage| stage.sites().map(Some).chain([None]));
        let earlier = work.into_iter().flat_map(|work| work.earlier()).map(|earlier| &earlier.job);
        let sources = earlier.chain(&entry.removed_sources.jobs);
        let saved = entry.blobs().filter(|_| has_result);
        Self {
            classes: classes
                .into_iter()
                .filter_map(|(class, holds)| holds.then_some(class))
                .chain(holders.map(Class::Stage))
                .collect(),
            name: (spec.owner, spec.name.clone()),
            sources: sources.map(|id| (spec.owner, id.clone())).collect(),
            line: line.map(Box::new),
            blobs: entry.blobs().collect(),
            expiry: entry.expiry,
            saved_bytes: saved.map(|blob| blob.bytes).fold(0, u64::saturating_add),
        }
    }
}

impl<K: Clone + Ord> Index<K> {
    fn list<'a>(&mut self, job: JobId, keys: impl IntoIterator<Item = &'a K>, is_listed: bool)
    where
        K: 'a,
    {
        for key in keys {
            let jobs = self.0.entry(key.clone()).or_default();
            if is_listed {
                jobs.insert(job);
            } else {
                jobs.remove(&job);
            }
            if jobs.is_empty() {
                self.0.remove(key);
            }
        }
    }
}

impl<K> Default for Index<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl Deref for JobTable {
    type Target = BTreeMap<JobId, Entry>;

    fn deref(&self) -> &Self::Target {
        &self.entries
    }
}

impl Serialize for JobTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.entries.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for JobTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let entries = BTreeMap::<JobId, Entry>::deserialize(deserializer)?;
        let changed = entries.keys().copied().collect();
        let mut table = Self { entries, changed, ..Self::default() };
        table.reindex();
        Ok(table)
    }
}
