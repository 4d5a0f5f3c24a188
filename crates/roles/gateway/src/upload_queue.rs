//! The partials that wait at a gateway for their turn on the wide area.
//!
//! A site may want to send thousands at once. One that waits here is still only on its node: it takes
//! no connection, no buffer and no room at the replica, and costs nothing if it is no longer wanted.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use gridspan_model::{Peer, Priority, Rate};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What is under way to one replica would fill the site's links for so long. That covers an upload's
/// round trips, and the disks at both of its ends.
const WINDOW_TIME: Duration = Duration::from_secs(2);

/// For links that are thin, or have not been measured.
const LEAST_WINDOW_BYTES: u64 = 32 << 20;

/// However large or small they are, so many may be under way to one replica.
const FEWEST_AT_ONCE: u64 = 4;
const MOST_AT_ONCE: u64 = 512;

/// A queue for each replica and priority, so that none waits for a slower replica or a lower rank.
#[derive(Default)]
pub struct UploadQueue {
    windows: Mutex<BTreeMap<(Peer, Priority), Arc<Semaphore>>>,
    waiting: AtomicUsize,
}

impl UploadQueue {
    /// First come, first served. The turn lasts until it is dropped. `rate` is that out of this site.
    pub async fn wait_for_turn(
        &self,
        to: Peer,
        priority: Priority,
        bytes: u64,
        rate: Rate,
    ) -> OwnedSemaphorePermit {
        let window_bytes = rate.bytes_in(WINDOW_TIME).max(LEAST_WINDOW_BYTES);
        let parts = (bytes / (window_bytes / MOST_AT_ONCE)).clamp(1, MOST_AT_ONCE / FEWEST_AT_ONCE);
        let new = || Arc::new(Semaphore::new(MOST_AT_ONCE as usize));
        let window = self.windows.lock().unwrap().entry((to, priority)).or_insert_with(new).clone();
        self.waiting.fetch_add(1, Ordering::Relaxed);
        let _waiting = Waiting(&self.waiting);
        window.acquire_many_owned(parts as u32).await.expect("it is never closed")
    }

    /// How many uploads wait, for all replicas.
    pub fn waiting(&self) -> usize {
        self.waiting.load(Ordering::Relaxed)
    }
}

/// Counts an upload until it has its turn, or is given up.
struct Waiting<'a>(&'a AtomicUsize);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use gridspan_catalog::examples::peer;
    use gridspan_model::Role;

    use super::*;

    #[test]
    fn few_uploads_share_a_thin_link_and_many_a_fast_one() {
        let at_once = |bytes: u64, mbit: f64| {
            let queue = UploadQueue::default();
            let to = peer("east", Role::Replica, "first");
            let take = || queue.wait_for_turn(to, Priority::Normal, bytes, Rate::from_mbit(mbit));
            let turns = Vec::from_iter(std::iter::from_fn(|| take().now_or_never()));
            assert_eq!(queue.waiting(), 0, "one that is given up no longer waits");
            turns.len()
        };
        assert_eq!([9 << 20, 1 << 40].map(|bytes| at_once(bytes, 10.0)), [4, 4]);
        assert_eq!([at_once(2 << 20, 0.0), at_once(0, 10.0)], [16, 512]);
        assert!(at_once(9 << 20, 10_000.0) > 250);
    }

    #[test]
    fn a_full_queue_holds_up_neither_another_replica_nor_another_priority() {
        let queue = UploadQueue::default();
        let [east, west] = ["east", "west"].map(|site| peer(site, Role::Replica, "first"));
        let take = |to, priority| queue.wait_for_turn(to, priority, 1 << 30, Rate::from_mbit(10.0));
        let mut turns =
            Vec::from_iter(std::iter::from_fn(|| take(east, Priority::Background).now_or_never()));
        let mut next = Box::pin(take(east, Priority::Background));
        assert!(next.as_mut().now_or_never().is_none() && queue.waiting() == 1);
        assert!(take(west, Priority::Background).now_or_never().is_some());
        assert!(take(east, Priority::Normal).now_or_never().is_some());
        turns.pop();
        assert!(next.now_or_never().is_some());
    }
}
