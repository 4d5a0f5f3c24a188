//! Blocks that one job may want again, in one file. When that may grow no further, the oldest are
//! overwritten.

use std::{
    collections::{HashMap, VecDeque},
    fs::File,
    hash::Hash,
    os::unix::fs::FileExt,
    sync::{Arc, Mutex},
};

use bytes::{Bytes, BytesMut};
use tokio::sync::OnceCell;

use crate::{Budget, Reservation, Store, append_from};

/// About 50 MB of memory describe so many.
const MOST_BLOCKS: usize = 1 << 18;

/// Every block is checked as it is read. So one that was overwritten, damaged or never written for
/// lack of room is only a miss.
pub struct Spool<Key> {
    store: Store,
    /// It takes at most one part in so many of the disk's budget that others leave.
    parts_of_budget: u64,
    ring: Mutex<Ring<Key>>,
}

struct Ring<Key> {
    file: Arc<OnceCell<Arc<File>>>,
    /// As many bytes as the file has.
    room: Reservation,
    /// How often writing has gone back to the file's start, and where it goes on.
    next: Place,
    /// Those that have been written, each with its length and its checksum.
    written: HashMap<Key, (Place, u64, u32)>,
    oldest_first: VecDeque<(Key, Place)>,
}

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
struct Place {
    lap: u64,
    offset: u64,
}

impl<Key: Copy + Eq + Hash> Spool<Key> {
    pub fn new(store: &Store, parts_of_budget: u64) -> Self {
        Self { store: store.clone(), parts_of_budget, ring: Mutex::new(Ring::new(&store.disk)) }
    }

    pub fn has(&self, key: Key) -> bool {
        self.ring.lock().unwrap().written.contains_key(&key)
    }

    pub async fn get(&self, key: Key) -> Option<Bytes> {
        let (file, (place, length, checksum)) = {
            let ring = self.ring.lock().unwrap();
            (ring.file.get()?.clone(), *ring.written.get(&key)?)
        };
        let read = move || {
            let mut bytes = BytesMut::new();
            append_from(&file, place.offset..place.offset + length, &mut bytes).ok()?;
            (crc32fast::hash(&bytes) == checksum).then(|| bytes.freeze())
        };
        let bytes = self.store.io(read).await;
        bytes.filter(|_| self.ring.lock().unwrap().holds(place))
    }

    pub async fn put(&self, key: Key, bytes: Bytes) {
        let length = bytes.len() as u64;
        let (cell, place) = {
            let mut ring = self.ring.lock().unwrap();
            let room_bytes = ring.room.bytes();
            let most_bytes = (self.store.disk.free_bytes() + room_bytes) / self.parts_of_budget;
            let Some(place) = ring.place(key, length, most_bytes) else { return };
            (ring.file.clone(), place)
        };
        let Ok(file) = cell.get_or_try_init(|| self.store.new_file()).await.cloned() else {
            return;
        };
        let write =
            move || file.write_all_at(&bytes, place.offset).map(|()| crc32fast::hash(&bytes));
        let Ok(checksum) = self.store.io(write).await else { return };
        let mut ring = self.ring.lock().unwrap();
        if Arc::ptr_eq(&cell, &ring.file) && ring.holds(place) {
            ring.written.insert(key, (place, length, checksum));
        }
    }
}

impl<Key> Spool<Key> {
    pub fn clear(&self) {
        let empty = Ring::new(&self.store.disk);
        let Ring { file, room, .. } = std::mem::replace(&mut *self.ring.lock().unwrap(), empty);
        if file.initialized() {
            // Freeing a large file's pages would hold up every other task.
            drop(self.store.threads.run(move || drop((file, room))));
        }
    }
}

impl<Key> Drop for Spool<Key> {
    fn drop(&mut self) {
        self.clear();
    }
}

impl<Key> Ring<Key> {
    fn new(disk: &Budget) -> Self {
        Self {
            file: Arc::default(),
            room: disk.reserve(0).expect("there is room for nothing"),
            next: Place::default(),
            written: HashMap::new(),
            oldest_first: VecDeque::new(),
        }
    }
}

impl<Key: Copy + Eq + Hash> Ring<Key> {
    /// Whether the block that was given this place has not made way since.
    fn holds(&self, place: Place) -> bool {
        self.oldest_first.front().is_some_and(|&(_, oldest)| oldest <= place)
    }

    /// Forgets the blocks that this one will overwrite.
    fn place(&mut self, key: Key, length: u64, most_bytes: u64) -> Option<Place> {
        let mut starts = [self.next, Place { lap: self.next.lap + 1, offset: 0 }].into_iter();
        let place = starts.find(|start| {
            let end = start.offset + length;
            let growth = end.saturating_sub(self.room.bytes());
            length > 0 && (growth == 0 || end <= most_bytes && self.room.grow(growth).is_ok())
        })?;
        self.next = Place { offset: place.offset + length, ..place };
        while let Some(&(oldest, at)) = self.oldest_first.front()
            && (Place { lap: at.lap + 1, ..at } < self.next
                || self.oldest_first.len() >= MOST_BLOCKS)
        {
            self.oldest_first.pop_front();
            if self.written.get(&oldest).is_some_and(|&(latest, ..)| latest == at) {
                self.written.remove(&oldest);
            }
        }
        self.oldest_first.push_back((key, place));
        Some(place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_oldest_blocks_make_way_within_the_budget_and_a_damaged_one_is_a_miss() {
        let store = Store::new(&std::env::temp_dir(), 0, 50).unwrap();
        let spool = Spool::new(&store, 2);
        let kept = || Vec::from_iter((0..6).filter(|&key| spool.has(key)));
        for key in 0..5 {
            spool.put(key, vec![key; 10].into()).await;
        }
        spool.put(5, vec![5; 26].into()).await;
        assert_eq!((kept(), store.disk.free_bytes()), (vec![3, 4], 30));
        assert_eq!(spool.get(3).await.unwrap(), [3; 10][..]);

        let file = spool.ring.lock().unwrap().file.get().unwrap().clone();
        file.write_all_at(&[9], 0).unwrap();
        assert_eq!(spool.get(4).await, None);
        spool.put(4, vec![4; 10].into()).await;
        spool.put(5, vec![5; 10].into()).await;
        assert_eq!((kept(), spool.get(4).await.unwrap()), (vec![4, 5], vec![4; 10].into()));
    }

    #[tokio::test]
    async fn spools_that_begin_together_leave_some_of_the_budget_to_chunks() {
        let store = Store::new(&std::env::temp_dir(), 0, 100).unwrap();
        let spools = [(); 4].map(|()| Spool::new(&store, 2));
        for key in 0..20 {
            for spool in &spools {
                spool.put(key, vec![key; 5].into()).await;
            }
        }
        assert_eq!(store.disk.free_bytes(), 20);
    }
}
