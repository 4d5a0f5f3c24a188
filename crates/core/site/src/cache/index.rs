//! What one cache disk holds, and what it gives up for something new.
//!
//! The dataset that was used longest ago goes first, and one that is in use never does. So a survey
//! that is larger than the cache keeps the part that came first, where evicting the oldest chunk
//! would lose each one just before the next job wants it.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map},
    sync::Arc,
};

use gridspan_model::Digest;

use gridspan_model::job::Blob;
use gridspan_protocol::cache::{
    CachedChunk, Change, Dataset, DatasetId, DatasetUsage, Entry, Export, FileKey, Filter, Key,
    Kind, NewEntry, Room, Version, charge,
};

/// A new survey may be a copy of a cached one. This many of the latest surveys of its size are
/// compared with it.
const MOST_ALIKE: usize = 4;

/// One disk's entries. Entries with the same bytes share one object, which is named by its digest.
#[derive(Clone, Default)]
pub struct Index {
    quota_bytes: u64,
    most_entries: usize,
    used_bytes: u64,
    /// For objects that are being written.
    reserved_bytes: u64,
    entries: BTreeMap<Key, (Entry, DatasetId)>,
    /// How many entries have each object.
    objects: BTreeMap<Digest, u32>,
    datasets: BTreeMap<DatasetId, Members>,
    exports: BTreeSet<Arc<Export>>,
    uses: u64,
    changes: Vec<Change>,
    orphans: Vec<Digest>,
}

#[derive(Clone)]
struct Members {
    dataset: Dataset,
    last_use: u64,
    keys: BTreeSet<Key>,
    bytes: u64,
}

impl Members {
    fn may_go(&self, in_use: &[DatasetId]) -> bool {
        self.dataset.kind != Kind::Kept && !in_use.contains(&self.dataset.id)
    }
}

impl Index {
    /// `most_entries` bounds its memory.
    pub fn new(quota_bytes: u64, most_entries: usize) -> Self {
        Self { quota_bytes, most_entries, ..Self::default() }
    }

    pub fn quota_bytes(&self) -> u64 {
        self.quota_bytes
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, key: Key) -> Option<&Entry> {
        self.entries.get(&key).map(|(entry, _)| entry)
    }

    pub fn is_kept(&self, key: Key) -> bool {
        self.entries.get(&key).is_some_and(|(_, id)| self.datasets[id].dataset.kind == Kind::Kept)
    }

    pub fn has_kept(&self) -> bool {
        self.datasets.values().any(|members| members.dataset.kind == Kind::Kept)
    }

    pub fn has_object(&self, digest: Digest) -> bool {
        self.objects.contains_key(&digest)
    }

    pub fn objects(&self) -> impl Iterator<Item = Digest> {
        self.objects.keys().copied()
    }

    /// The entries of these files, or of all.
    pub fn list(&self, files: Option<&[FileKey]>) -> Vec<(Key, Version)> {
        let version = |(&key, (entry, _)): (&Key, &(Entry, _))| (key, entry.version);
        match files {
            Some(all) => {
                all.iter().flat_map(|it| self.entries.range(it.keys())).map(version).collect()
            }
            None => self.entries.iter().map(version).collect(),
        }
    }

    pub fn blobs(&self, file: FileKey) -> Vec<Blob> {
        let entries = self.entries.range(file.keys()).map(|(_, (entry, _))| entry);
        entries.map(|entry| Blob { digest: entry.version.digest, bytes: entry.bytes }).collect()
    }

    /// The jobs' files of this length.
    pub fn files(&self, bytes: u64) -> Vec<(Key, Version)> {
        let files = self.datasets.values().filter(|it| it.dataset.kind == Kind::File);
        let entries = files.flat_map(|it| &it.keys).map(|&key| (key, &self.entries[&key].0));
        entries.filter(|(_, it)| it.bytes == bytes).map(|(key, it)| (key, it.version)).collect()
    }

    pub fn kept_datasets(&self) -> impl Iterator<Item = DatasetId> {
        let all = self.datasets.values().map(|members| &members.dataset);
        all.filter(|dataset| dataset.kind == Kind::Kept).map(|dataset| dataset.id)
    }

    /// The latest other surveys of this one's size, each with a few of its entries.
    pub fn alike(&self, dataset: &Dataset) -> Vec<(Dataset, Vec<CachedChunk>)> {
        let latest = self.oldest_first().into_iter().rev().map(|it| &it.dataset);
        let others = latest.filter(|it| it.kind == Kind::Survey && it.id != dataset.id);
        let alike = others.filter(|it| it.size == dataset.size).take(MOST_ALIKE);
        alike.map(|it| (it.clone(), samples(self.members(it.id).into_iter()).collect())).collect()
    }

    pub fn members(&self, id: DatasetId) -> Vec<CachedChunk> {
        let member = |&key| {
            let Entry { chunk, version, .. } = self.entries[&key].0;
            CachedChunk { chunk, key, digest: version.digest }
        };
        self.datasets.get(&id).into_iter().flat_map(|it| &it.keys).map(member).collect()
    }

    /// Gives the bytes of `old` to `put`'s entry, unless they have been replaced meanwhile.
    pub fn rename(&mut self, old: CachedChunk, put: &NewEntry) {
        let is_same = |it: &Entry| (it.version.digest, it.bytes) == (old.digest, put.bytes);
        if self.get(old.key).is_some_and(is_same) {
            self.apply(Change::Remove(old.key));
            self.apply(put.entry(old.digest));
        }
    }

    pub fn room(&self, in_use: &[DatasetId]) -> Room {
        let idle = self.datasets.iter().filter(|(_, members)| members.may_go(in_use));
        let evictable_bytes = idle.map(|(_, it)| it.bytes).sum::<u64>().min(self.used_bytes);
        let free_bytes = self.quota_bytes.saturating_sub(self.used_bytes + self.reserved_bytes);
        Room { free_bytes, evictable_bytes }
    }

    /// The exports that some entry came from.
    pub fn exports(&self) -> BTreeSet<Export> {
        let used = self.entries.values().filter_map(|(entry, _)| entry.export.as_deref());
        BTreeSet::from_iter(used).into_iter().cloned().collect()
    }

    /// The latest used first.
    pub fn usage(&self) -> Vec<DatasetUsage> {
        let usage = |it: &Members| DatasetUsage {
            dataset: it.dataset.clone(),
            entries: it.keys.len() as u64,
            bytes: it.keys.iter().map(|key| self.entries[key].0.bytes).sum(),
        };
        self.oldest_first().into_iter().rev().map(usage).collect()
    }

    /// Makes room for `key`'s new bytes, if it can. A `true` is followed by [`Self::release`].
    pub fn reserve(&mut self, key: Key, bytes: u64, in_use: &[DatasetId]) -> bool {
        // The new bytes may never come.
        if !self.is_kept(key) {
            self.apply(Change::Remove(key));
        }
        let (room, bytes) = (self.room(in_use), charge(bytes));
        if bytes > room.free_bytes + room.evictable_bytes {
            return false;
        }
        while self.used_bytes + self.reserved_bytes + bytes > self.quota_bytes
            || self.entries.len() >= self.most_entries
        {
            if !self.evict_one(in_use) {
                return false;
            }
        }
        self.reserved_bytes += bytes;
        true
    }

    pub fn release(&mut self, bytes: u64) {
        self.reserved_bytes = self.reserved_bytes.saturating_sub(charge(bytes));
    }

    /// Evicts, whatever is in use, until it holds no more than `bytes`.
    pub fn shrink_to(&mut self, bytes: u64) {
        while (self.used_bytes > bytes || self.entries.len() > self.most_entries)
            && self.evict_one(&[])
        {}
    }

    pub fn set_quota(&mut self, bytes: u64) {
        self.quota_bytes = bytes;
        self.shrink_to(bytes);
    }

    pub fn clear(&mut self, filter: &Filter) {
        self.remove_where(|entry, dataset| match filter {
            Filter::All => dataset.kind != Kind::Kept,
            Filter::User(user) => dataset.user == *user && dataset.kind != Kind::Kept,
            Filter::Dataset(id) => dataset.id == *id,
            Filter::Folders(folders) => {
                entry.export.as_deref().is_some_and(|folder| folders.contains(folder))
            }
            Filter::Export(Export { site, folder }) => (entry.export.as_ref())
                .is_some_and(|it| it.site == *site && it.folder.starts_with(folder)),
        });
    }

    /// Drops the entries whose objects have been found missing or damaged.
    pub fn lose(&mut self, is_lost: impl Fn(Digest) -> bool) {
        self.remove_where(|entry, _| is_lost(entry.version.digest));
    }

    fn remove_where(&mut self, is_unwanted: impl Fn(&Entry, &Dataset) -> bool) {
        let entries = self.entries.iter();
        let unwanted =
            entries.filter(|(_, (entry, id))| is_unwanted(entry, &self.datasets[id].dataset));
        for key in unwanted.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.apply(Change::Remove(key));
        }
    }

    /// Evicts from a file's end, so that what stays is still a few long stretches.
    fn evict_one(&mut self, in_use: &[DatasetId]) -> bool {
        let idle = self.datasets.iter().filter(|(_, members)| members.may_go(in_use));
        let victim = idle.min_by_key(|(_, it)| it.last_use).and_then(|(_, it)| it.keys.last());
        victim.copied().map(|key| self.apply(Change::Remove(key))).is_some()
    }

    pub fn apply(&mut self, change: Change) {
        match &change {
            Change::Add(key, entry, dataset) => {
                self.remove(*key);
                self.insert(*key, entry.clone(), dataset);
            }
            Change::Use(dataset, keys) => {
                let mut moved = Vec::new();
                for &(key, chunk) in keys {
                    if self.entries.get(&key).is_some_and(|(_, id)| *id != dataset.id) {
                        let entry = self.remove(key).expect("it has just been seen");
                        self.insert(key, Entry { chunk, ..entry }, dataset);
                        moved.push((key, chunk));
                    }
                }
                if self.datasets.contains_key(&dataset.id) {
                    self.touch(dataset);
                    self.changes.push(Change::Use(dataset.clone(), moved));
                }
                return;
            }
            Change::Remove(key) if self.remove(*key).is_none() => return,
            Change::Remove(_) => {}
        }
        self.changes.push(change);
    }

    /// What has happened since the last call, and the objects that no entry has any more.
    pub fn take_changes(&mut self) -> (Vec<Change>, Vec<Digest>) {
        self.orphans.retain(|digest| !self.objects.contains_key(digest));
        (std::mem::take(&mut self.changes), std::mem::take(&mut self.orphans))
    }

    /// The shortest history that makes this index.
    pub fn history(&self) -> impl Iterator<Item = Change> {
        self.oldest_first().into_iter().flat_map(move |members| {
            let add =
                |&key| Change::Add(key, self.entries[&key].0.clone(), members.dataset.clone());
            members.keys.iter().map(add)
        })
    }

    fn oldest_first(&self) -> Vec<&Members> {
        let mut datasets: Vec<_> = self.datasets.values().collect();
        datasets.sort_by_key(|it| it.last_use);
        datasets
    }

    fn touch(&mut self, dataset: &Dataset) -> &mut Members {
        self.uses += 1;
        let members = self.datasets.entry(dataset.id).or_insert_with(|| Members {
            dataset: dataset.clone(),
            last_use: 0,
            keys: BTreeSet::new(),
            bytes: 0,
        });
        (members.last_use, members.dataset.user) = (self.uses, dataset.user);
        members
    }

    fn insert(&mut self, key: Key, mut entry: Entry, dataset: &Dataset) {
        if let Some(export) = &mut entry.export {
            self.exports.insert(export.clone());
            *export = self.exports.get(export).expect("it has just been put there").clone();
        }
        let members = self.touch(dataset);
        members.keys.insert(key);
        members.bytes += charge(entry.bytes);
        let sharers = self.objects.entry(entry.version.digest).or_default();
        *sharers += 1;
        self.used_bytes += if *sharers == 1 { charge(entry.bytes) } else { 0 };
        self.entries.insert(key, (entry, dataset.id));
    }

    fn remove(&mut self, key: Key) -> Option<Entry> {
        let (entry, id) = self.entries.remove(&key)?;
        let members = self.datasets.get_mut(&id).expect("every entry is in a dataset");
        members.keys.remove(&key);
        members.bytes -= charge(entry.bytes);
        if members.keys.is_empty() {
            self.datasets.remove(&id);
        }
        let btree_map::Entry::Occupied(mut sharers) = self.objects.entry(entry.version.digest)
        else {
            unreachable!("every entry has an object")
        };
        *sharers.get_mut() -= 1;
        if *sharers.get() == 0 {
            self.orphans.push(sharers.remove_entry().0);
            self.used_bytes -= charge(entry.bytes);
        }
        Some(entry)
    }
}

/// The first, the middle and the last, or all if they are fewer.
pub fn samples<T>(all: impl ExactSizeIterator<Item = T>) -> impl Iterator<Item = T> {
    let places = [0, all.len() / 2, all.len().saturating_sub(1)];
    all.enumerate().filter(move |(place, _)| places.contains(place)).map(|(_, it)| it)
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridspan_protocol::cache::LEAST_BYTES;

    fn dataset(survey: u8) -> Dataset {
        let (id, user) = (DatasetId(survey.into()), "ada@a".parse().unwrap());
        Dataset { id, kind: Kind::Survey, size: (1, 1), name: survey.to_string(), user }
    }

    fn key(survey: u8, chunk: u8) -> Key {
        Key { file: FileKey([survey; 24]), start: chunk.into(), end: u64::from(chunk) + 1 }
    }

    /// Reads a survey from front to back as a job does, and returns how many chunks were there.
    fn scan(index: &mut Index, survey: u8, chunks: u8) -> usize {
        let hits: Vec<Key> =
            index.list(Some(&[FileKey([survey; 24])])).iter().map(|it| it.0).collect();
        index.apply(Change::Use(dataset(survey), hits.iter().map(|&it| (it, it.start)).collect()));
        for chunk in (0..chunks).filter(|&chunk| !hits.contains(&key(survey, chunk))) {
            if index.reserve(key(survey, chunk), LEAST_BYTES, &[dataset(survey).id]) {
                index.release(LEAST_BYTES);
                let digest = Digest(blake3::hash(&[survey, chunk]).into());
                let export =
                    Export { site: "north".parse().unwrap(), folder: format!("/{survey}").into() };
                let (version, export) = (Version { digest, stamp: None }, Some(Arc::new(export)));
                let entry = Entry { version, bytes: LEAST_BYTES, export, chunk: chunk.into() };
                index.apply(Change::Add(key(survey, chunk), entry, dataset(survey)));
            }
            assert!(index.used_bytes() <= index.quota_bytes());
        }
        hits.len()
    }

    #[test]
    fn a_survey_of_twice_the_cache_s_size_finds_half_its_chunks_every_time() {
        let mut index = Index::new(50 * LEAST_BYTES, 1000);
        assert_eq!([(); 3].map(|()| scan(&mut index, 1, 100)), [0, 50, 50]);
    }

    #[test]
    fn the_survey_that_was_used_longest_ago_makes_room_and_only_as_much_as_is_needed() {
        let mut index = Index::new(100 * LEAST_BYTES, 1000);
        for (survey, chunks) in [(1, 40), (2, 40), (1, 40), (3, 30)] {
            scan(&mut index, survey, chunks);
        }
        let held = |it: &DatasetUsage| (it.dataset.id.0, it.entries);
        assert_eq!(Vec::from_iter(index.usage().iter().map(held)), [(3, 30), (1, 40), (2, 30)]);
        assert!(index.get(key(2, 29)).is_some() && index.take_changes().1.len() == 10);
    }

    #[test]
    fn its_changes_and_its_history_each_make_it_again() {
        let mut index = Index::new(100 * LEAST_BYTES, 90);
        for (survey, chunks) in [(1, 40), (2, 40), (1, 40), (3, 30), (4, 5)] {
            scan(&mut index, survey, chunks);
        }
        index
            .clear(&Filter::Export(Export { site: "north".parse().unwrap(), folder: "/4".into() }));
        assert_eq!(index.count(), 85);
        for changes in [index.history().collect(), index.take_changes().0] {
            let mut copy = Index::new(100 * LEAST_BYTES, 90);
            changes.into_iter().for_each(|change| copy.apply(change));
            assert_eq!((copy.usage(), copy.list(None)), (index.usage(), index.list(None)));
        }
    }

    #[test]
    fn equal_bytes_are_held_once_and_stay_until_their_last_entry_goes() {
        let mut index = Index::new(100 * LEAST_BYTES, 90);
        scan(&mut index, 1, 1);
        index.apply(Change::Add(key(2, 0), index.get(key(1, 0)).unwrap().clone(), dataset(2)));
        assert_eq!(index.used_bytes(), LEAST_BYTES);
        for (survey, orphans) in [(1, 0), (2, 1)] {
            index.apply(Change::Remove(key(survey, 0)));
            assert_eq!(index.take_changes().1.len(), orphans);
        }
    }
}
