//! The checkpoints that one gateway has, each a blob in its store.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use gridspan_blob::{Blob, Budget, Reservation};
use gridspan_model::{JobId, Site};
use gridspan_protocol::{
    checkpoint::{Checkpoint, Name},
    lease::is_step,
};

/// Checkpoints take at most one part in so many of the gateway's disk budget. The rest is for the
/// chunks and files without which no job runs.
const PARTS_OF_BUDGET: u64 = 4;

/// Each counts for at least so much, which bounds their number too.
const LEAST_BYTES: u64 = 64 << 10;

/// No directive says that a lease's unsaved step has ended, so its checkpoints go after this time.
const STEP_LIFETIME: Duration = Duration::from_secs(3600);

/// One gateway's checkpoints: the one that has got furthest under each name.
#[derive(Default)]
pub struct Kept {
    entries: Mutex<BTreeMap<Name, Entry>>,
    /// What they and those on their way may take.
    room: std::sync::OnceLock<Budget>,
}

/// A checkpoint's part of both budgets.
pub struct Room(
    #[expect(dead_code, reason = "dropping them gives the room back")] [Reservation; 2],
);

/// A checkpoint and its archive, which goes when this is dropped.
pub struct Entry {
    pub checkpoint: Checkpoint,
    /// Those that may run its job. Empty for any.
    pub sites: BTreeSet<Site>,
    pub archive: Arc<Blob>,
    pub since: Instant,
    pub _room: Room,
}

impl Entry {
    fn is_for(&self, site: Site) -> bool {
        self.sites.is_empty() || self.sites.contains(&site)
    }
}

impl Kept {
    /// If there is room only in the place of the chunk's last checkpoint, that one goes first.
    pub fn make_room(&self, disk: &Budget, checkpoint: &Checkpoint) -> Result<Room, String> {
        let room = self.room.get_or_init(|| Budget::new(0));
        room.raise_to(disk.total_bytes() / PARTS_OF_BUDGET);
        let bytes = checkpoint.archive.bytes.max(LEAST_BYTES);
        let reserve = || Some(Room([room.reserve(bytes).ok()?, disk.reserve(bytes).ok()?]));
        let replace = || {
            let mut entries = self.entries.lock().unwrap();
            let last = entries.get(&checkpoint.name)?.checkpoint;
            let free_bytes =
                room.free_bytes().min(disk.free_bytes()) + last.archive.bytes.max(LEAST_BYTES);
            (free_bytes >= bytes && last.worked < checkpoint.worked).then_some(())?;
            entries.remove(&checkpoint.name);
            reserve()
        };
        reserve().or_else(replace).ok_or_else(|| {
            let free_bytes = room.free_bytes().min(disk.free_bytes());
            format!("it has {bytes} bytes, and the gateway has room for {free_bytes}")
        })
    }

    pub fn insert(&self, entry: Entry) {
        let Checkpoint { name, worked, .. } = entry.checkpoint;
        let mut entries = self.entries.lock().unwrap();
        if entries.get(&name).is_none_or(|last| last.checkpoint.worked <= worked) {
            entries.insert(name, entry);
        }
    }

    /// Those that a gateway of this site may have.
    pub fn list(&self, site: Site, names: &[Name]) -> Vec<Checkpoint> {
        let entries = self.entries.lock().unwrap();
        let found = names.iter().filter_map(|name| entries.get(name));
        found.filter(|entry| entry.is_for(site)).map(|entry| entry.checkpoint).collect()
    }

    pub fn find(&self, site: Site, wanted: &Checkpoint) -> Option<Arc<Blob>> {
        let entries = self.entries.lock().unwrap();
        let entry = entries.get(&wanted.name)?;
        (entry.is_for(site) && entry.checkpoint == *wanted).then(|| entry.archive.clone())
    }

    pub fn remove(&self, site: Site, name: Name) {
        self.entries.lock().unwrap().extract_if(name..=name, |_, entry| entry.is_for(site)).next();
    }

    /// Every job before `next_job` that is not `open` has ended.
    pub fn forget_ended(&self, next_job: JobId, open: &[JobId]) {
        let mut verdicts = BTreeMap::new();
        let has_ended = |name: &Name, entry: &mut Entry| match is_step(name.job) {
            true => entry.since.elapsed() > STEP_LIFETIME,
            false => *verdicts
                .entry(name.job)
                .or_insert_with(|| name.job < next_job && !open.contains(&name.job)),
        };
        self.entries.lock().unwrap().extract_if(.., has_ended).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use gridspan_blob::{Medium, Store};
    use gridspan_model::{Digest, blocks::Blocks, job::Blob};

    use super::*;

    #[tokio::test]
    async fn the_furthest_checkpoint_is_kept_within_the_budget_for_its_own_sites_until_its_job_ends()
     {
        let [own, other] = ["own", "other"].map(|name| name.parse::<Site>().unwrap());
        let kept = Kept::default();
        let disk = Budget::new(PARTS_OF_BUDGET * 3 * LEAST_BYTES);
        let store = Store::new(&std::env::temp_dir(), 0, 0).unwrap();
        let stored = store.create(Blocks::of(0), Medium::Any).await.unwrap();
        let name = |chunk| Name { job: JobId(1), chunk, work: Digest([0; 32]) };
        let keep = |chunk, parts: u64, seconds| {
            let archive = Blob { digest: Digest([0; 32]), bytes: parts * LEAST_BYTES };
            let checkpoint =
                Checkpoint { name: name(chunk), archive, worked: Duration::from_secs(seconds) };
            let _room = kept.make_room(&disk, &checkpoint)?;
            kept.insert(Entry {
                checkpoint,
                sites: [own].into(),
                archive: stored.clone(),
                since: Instant::now(),
                _room,
            });
            Ok::<(), String>(())
        };
        let worked = |site| {
            Vec::from_iter(
                kept.list(site, &[name(0), name(1)]).iter().map(|found| found.worked.as_secs()),
            )
        };

        keep(0, 2, 5).unwrap();
        assert!(keep(1, 2, 9).is_err() && keep(0, 4, 9).is_err() && keep(0, 2, 4).is_err());
        keep(0, 2, 6).unwrap();
        keep(0, 1, 3).unwrap();
        kept.remove(other, name(0));
        kept.forget_ended(JobId(2), &[JobId(1)]);
        kept.forget_ended(JobId(1), &[]);
        assert_eq!([worked(own), worked(other)], [vec![6], vec![]]);
        kept.forget_ended(JobId(2), &[]);
        assert_eq!(worked(own), [0u64; 0]);
    }
}
