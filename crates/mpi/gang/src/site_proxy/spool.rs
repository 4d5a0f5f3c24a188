//! The blocks that have entered the site for a job's ranks. They are pinned in the gateway's store,
//! so each enters once even if the site's cache is full, or may not keep it.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use gridspan_blob::{Blob, Medium, Store};
use gridspan_folder as folder;
use gridspan_model::{Digest, blocks::Blocks};

use crate::lock;

/// A job takes at most this part of the disk's budget that it finds free. Chunks need the rest.
const PARTS_OF_BUDGET: u64 = 2;

/// About 50 MB of memory describe so many.
const MAX_BLOCKS: usize = 1 << 17;

/// Names a block.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Key {
    /// Of one of the user's files.
    Original(Digest),
    /// Of what ranks have written.
    Written(folder::Store, u64),
}

/// The oldest block makes way. One that is damaged, or finds no room, is only fetched again.
pub struct Spool {
    store: Store,
    most_bytes: u64,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    blocks: HashMap<Key, Arc<Blob>>,
    /// The oldest first, each with its length.
    order: VecDeque<(Key, u64)>,
    bytes: u64,
}

impl Spool {
    pub fn new(store: &Store) -> Self {
        let most_bytes = store.disk.free_bytes() / PARTS_OF_BUDGET;
        Self { store: store.clone(), most_bytes, held: Mutex::default() }
    }

    pub fn has(&self, key: Key) -> bool {
        lock(&self.held).blocks.get(&key).is_some_and(|blob| blob.is_whole())
    }

    pub async fn get(&self, key: Key) -> Option<Bytes> {
        let blob = lock(&self.held).blocks.get(&key).cloned()?;
        blob.read(0).await.ok()
    }

    pub async fn put(&self, key: Key, bytes: Bytes) {
        let length = bytes.len() as u64;
        if length == 0 {
            return;
        }
        let writing = async {
            let blob = self.store.create(Blocks::new(length, length), Medium::SharedFile).await?;
            blob.write(0, bytes).await.map(|()| blob)
        };
        let written =
            writing.await.inspect_err(|error| tracing::debug!(%error, "a block is not kept"));
        let Held { blocks, order, bytes } = &mut *lock(&self.held);
        if written.is_ok_and(|blob| blocks.insert(key, blob).is_none()) {
            order.push_back((key, length));
            *bytes += length;
        }
        while *bytes > self.most_bytes || order.len() > MAX_BLOCKS {
            let (oldest, length) = order.pop_front().expect("the bytes are those of some block");
            blocks.remove(&oldest);
            *bytes -= length;
        }
    }

    pub fn clear(&self) {
        *lock(&self.held) = Held::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_oldest_block_makes_way_within_the_stores_budget() {
        let store = Store::new(&std::env::temp_dir(), 0, 16).unwrap();
        let (spool, key) = (Spool::new(&store), |number| Key::Original(Digest([number; 32])));
        for number in 0..3 {
            spool.put(key(number), vec![number; 4].into()).await;
        }
        assert_eq!([0, 1, 2].map(|number| spool.has(key(number))), [false, true, true]);
        assert_eq!(spool.get(key(1)).await.unwrap(), [1; 4][..]);
        spool.put(key(3), vec![3; 17].into()).await;
        assert_eq!((spool.get(key(3)).await, spool.has(key(2))), (None, true));
    }
}
