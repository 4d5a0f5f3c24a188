//! Bounds the reads that a gateway serves at once.
//!
//! The fabric sends the streams of one priority to one peer oldest first, so only the first few of
//! them need a file open or bytes queued. Each such flow has a queue of its own: a read never waits
//! behind a slower site or a lower priority, and none that holds a permit waits for another permit
//! here.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use gridspan_model::{Peer, Priority, memory::Memory};
use gridspan_transport::StreamPriority;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each flow gets a permit for so many bytes of the memory bound. A read in service takes up to a
/// quarter of a MiB besides its stream, so sixteen busy flows take an eighth of the bound.
const MEMORY_BYTES_A_PERMIT: u64 = 32 << 20;

/// Enough to hide a disk's delay.
const LEAST_PERMITS: u64 = 4;

type Flow = (Peer, Option<Priority>);

/// A semaphore for each peer and priority, which limits its concurrent reads.
pub struct ReadLimiter {
    each: usize,
    queues: Mutex<HashMap<Flow, Arc<Semaphore>>>,
}

impl ReadLimiter {
    pub fn new(memory: Memory) -> Self {
        let each = (memory.bytes / MEMORY_BYTES_A_PERMIT).max(LEAST_PERMITS) as usize;
        Self { each, queues: Mutex::default() }
    }

    /// A read whose priority is raised while it waits moves to the queue of its new flow.
    pub async fn wait(
        &self,
        caller: Peer,
        priority: Option<StreamPriority>,
    ) -> OwnedSemaphorePermit {
        while let Some(priority) = &priority
            && let Some(present) = priority.get()
        {
            tokio::select! {
                        permit = self.wait_in((caller, Some(present))) => return permit,
                        () = priority.raised_above(present) => {}
            }
        }
        self.wait_in((caller, None)).await
    }

    async fn wait_in(&self, flow: Flow) -> OwnedSemaphorePermit {
        let new = || Arc::new(Semaphore::new(self.each));
        let queue = self.queues.lock().unwrap().entry(flow).or_insert_with(new).clone();
        queue.acquire_owned().await.expect("it is never closed")
    }
}
