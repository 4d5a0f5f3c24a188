//! Ways to find the catalog's jobs without looking at all of them. Nothing here is in a snapshot: it
//! follows from the entries.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use gridspan_model::{
    JobId, Needs, Peer, Site,
    job::{Blob, JobSpec, Work},
};

use super::Entry;

/// A reader that has fallen further behind than this looks at every blob again.
const REMEMBERED_CHANGES: usize = 4096;

/// One user's jobs that compete for the same slots, and so can wait in one line.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Line {
    pub owner: Peer,
    priority: Reverse<i8>,
    is_mpi: bool,
    needs: Needs,
    /// Where the input lies. If a site is lost, only the lines that need it stand still.
    holders: BTreeSet<Site>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Index {
    pub by_name: BTreeMap<(Peer, String), JobId>,
    pub by_owner: BTreeMap<Peer, BTreeSet<JobId>>,
    /// Those that have not ended, by owner.
    pub unfinished: BTreeMap<Peer, BTreeSet<JobId>>,
    /// The unfinished jobs that the scheduler works on.
    pub active: BTreeSet<JobId>,
    /// The other unfinished jobs.
    pub lines: BTreeMap<Peer, BTreeMap<Line, BTreeSet<JobId>>>,
    pub salvaging: BTreeSet<JobId>,
    /// Those that may be resumed.
    pub stopped: Arc<BTreeSet<JobId>>,
    /// Those whose partials are kept for the next job of their series.
    pub with_blocks: BTreeSet<JobId>,
    /// The ended jobs that still have their samples, notes and measurements.
    pub with_whole_record: BTreeSet<JobId>,
    /// Those that have ended and expire, with their dates once they have them.
    pub expiries: BTreeSet<(Option<Duration>, JobId)>,
    /// The unfinished jobs that need each blob.
    pub readers: BTreeMap<Blob, BTreeSet<JobId>>,
    /// By owner, and by whether the jobs have ended.
    pub stored_bytes: BTreeMap<(Peer, bool), u128>,
    /// How many jobs name each blob.
    pub blobs: BTreeMap<Blob, u32>,
    changed_blobs: VecDeque<Blob>,
    /// Of the end of `changed_blobs`.
    cursor: Cursor,
}

/// How far a reader has followed the changes to a catalog's blobs.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cursor {
    /// Tells a catalog from one that was restored in its place.
    catalog: Arc<()>,
    changes: usize,
}

impl Line {
    pub fn of(spec: &JobSpec) -> Self {
        let is_mpi = matches!(spec.work, Work::Mpi(_));
        let needs = spec.work.needs().clone();
        let holders = spec.work.divisible().iter().flat_map(|work| work.survey.holders()).collect();
        Self { holders, owner: spec.owner, priority: Reverse(spec.priority), is_mpi, needs }
    }
}

impl Index {
    /// An entry is taken out before it changes, and put in again afterwards.
    pub fn set(&mut self, job: JobId, entry: &Entry, is_in: bool) {
        let (owner, name) = (entry.spec.owner, entry.spec.name.clone());
        match is_in {
            true => _ = self.by_name.insert((owner, name), job),
            false => _ = self.by_name.remove(&(owner, name)),
        }
        set_among(&mut self.by_owner, owner, job, is_in);
        match &entry.ending {
            None if entry.is_in_line => {
                let lines = self.lines.entry(owner).or_default();
                set_among(lines, Line::of(&entry.spec), job, is_in);
                if lines.is_empty() {
                    self.lines.remove(&owner);
                }
            }
            None => set(&mut self.active, job, is_in),
            Some(ending) if ending.has_whole_record() => {
                set(&mut self.with_whole_record, job, is_in)
            }
            Some(_) => {}
        }
        if entry.ending.is_none() {
            set_among(&mut self.unfinished, owner, job, is_in);
            for blob in BTreeSet::from_iter(entry.spec.work.uploads()) {
                set_among(&mut self.readers, blob, job, is_in);
            }
        }
        if entry.lifetime().is_some() {
            set(&mut self.expiries, (entry.expires_at, job), is_in);
        }
        let total = self.stored_bytes.entry((owner, entry.ending.is_some())).or_default();
        let bytes = u128::from(entry.stored_bytes());
        *total = if is_in { *total + bytes } else { *total - bytes };
        if entry.kept.is_salvaging {
            set(&mut self.salvaging, job, is_in);
        }
        if entry.blocks_kept_for().is_some() {
            set(&mut self.with_blocks, job, is_in);
        }
        if entry.resumable().is_some() {
            set(Arc::make_mut(&mut self.stopped), job, is_in);
        }
    }

    /// Kept apart from [`Self::set`], so that a blob which an entry names before and after a change
    /// is not reported as changed.
    pub fn exchange_blobs(&mut self, before: &BTreeSet<Blob>, after: &BTreeSet<Blob>) {
        for &blob in before.symmetric_difference(after) {
            let count = self.blobs.entry(blob).or_default();
            *count = if after.contains(&blob) { *count + 1 } else { *count - 1 };
            if *count == 0 {
                self.blobs.remove(&blob);
            }
            self.cursor.changes += 1;
            self.changed_blobs.push_back(blob);
            if self.changed_blobs.len() > REMEMBERED_CHANGES {
                self.changed_blobs.pop_front();
            }
        }
    }

    /// Moves the cursor to the end. `None` if any blob may have changed.
    pub fn blobs_changed_since(&self, cursor: &mut Cursor) -> Option<Vec<Blob>> {
        let earlier = std::mem::replace(cursor, self.cursor.clone());
        let count = self.cursor.changes.checked_sub(earlier.changes)?;
        let first = self.changed_blobs.len().checked_sub(count)?;
        Arc::ptr_eq(&earlier.catalog, &self.cursor.catalog)
            .then(|| self.changed_blobs.range(first..).copied().collect())
    }
}

/// Two catalogs with the same entries have the same indexes.
impl PartialEq for Index {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

fn set<T: Ord>(jobs: &mut BTreeSet<T>, job: T, is_in: bool) {
    let has_changed = if is_in { jobs.insert(job) } else { jobs.remove(&job) };
    assert!(has_changed, "the index has lost track of a job");
}

fn set_among<K: Ord + Clone>(
    groups: &mut BTreeMap<K, BTreeSet<JobId>>,
    key: K,
    job: JobId,
    is_in: bool,
) {
    let jobs = groups.entry(key.clone()).or_default();
    set(jobs, job, is_in);
    if jobs.is_empty() {
        groups.remove(&key);
    }
}
