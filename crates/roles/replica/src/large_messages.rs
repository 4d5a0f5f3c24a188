//! The log's large messages to one replica. They go one at a time, in order, each on a stream.
//!
//! Raft repeats a message at every heartbeat until it is answered, which for a large one on a thin link
//! is many times. A repeat of what is still waiting or under way is not sent.

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use gridspan_daemon::calls;
use gridspan_io::transfer::{INTER_SITE_STALL, STEP_BYTES, within};
use gridspan_model::{Peer, Priority};
use gridspan_protocol::call::Call;
use gridspan_transport::{Fabric, wire};
use tokio::{io::AsyncWriteExt, sync::Notify};

/// Behind so much, a replica is better served by what Raft sends once that has arrived.
const MOST_WAITING_BYTES: usize = 16 << 20;

/// The term and index at which a message's entries or snapshot end. `None` for a whole log, which a
/// replica that recovers has asked for.
type End = Option<(u64, u64)>;

/// The queue for one replica, and the task that empties it.
pub struct LargeMessages {
    to: Peer,
    queue: Arc<Mutex<Queue>>,
    has_news: Arc<Notify>,
}

/// The first is under way.
#[derive(Default)]
struct Queue {
    messages: VecDeque<(End, Bytes)>,
    /// It has been full since it was last empty.
    has_overflowed: bool,
}

impl Queue {
    /// Returns whether it has just begun to overflow.
    fn push(&mut self, end: End, message: Bytes) -> bool {
        self.has_overflowed &= !self.messages.is_empty();
        if self.messages.iter().any(|(waiting, _)| *waiting == end) {
            return false;
        }
        if self.messages.iter().map(|(_, waiting)| waiting.len()).sum::<usize>()
            >= MOST_WAITING_BYTES
        {
            return !std::mem::replace(&mut self.has_overflowed, true);
        }
        self.messages.push_back((end, message));
        false
    }
}

impl LargeMessages {
    pub fn start(fabric: Fabric, to: Peer) -> Self {
        let own = Self { to, queue: Arc::default(), has_news: Arc::default() };
        tokio::spawn(send_all(fabric, to, own.queue.clone(), own.has_news.clone()));
        own
    }

    pub fn push(&self, end: End, message: Bytes) {
        if self.queue.lock().unwrap().push(end, message) {
            tracing::warn!(to = %self.to, "holds back large entries until earlier ones have crossed");
        }
        self.has_news.notify_one();
    }
}

async fn send_all(fabric: Fabric, to: Peer, queue: Arc<Mutex<Queue>>, has_news: Arc<Notify>) {
    loop {
        let first = queue.lock().unwrap().messages.front().cloned();
        let Some((_, message)) = first else {
            has_news.notified().await;
            continue;
        };
        let outcome = send(&fabric, to, &message).await;
        let messages = &mut queue.lock().unwrap().messages;
        messages.pop_front();
        if let Err(error) = outcome {
            tracing::warn!(%to, %error, bytes = message.len(), "cannot send a large message of the log");
            // The later ones follow on from it, so Raft must begin again from there.
            messages.clear();
        }
    }
}

async fn send(fabric: &Fabric, to: Peer, message: &[u8]) -> io::Result<()> {
    let call = Call::LargeMessage { bytes: message.len() as u64 };
    let mut stream = calls::call_member(fabric, to, Priority::Urgent, &call).await?;
    for step in message.chunks(STEP_BYTES as usize) {
        within(INTER_SITE_STALL, stream.write_all(step)).await?;
    }
    within(INTER_SITE_STALL, stream.flush()).await?;
    within(INTER_SITE_STALL, wire::read(&mut stream)).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_message_waits_its_turn_a_repeat_does_not_and_an_overflow_is_told_once() {
        let mut queue = Queue::default();
        let message = Bytes::from(vec![0; MOST_WAITING_BYTES / 2]);
        let overflows = [1, 1, 2, 3, 4].map(|index| queue.push(Some((1, index)), message.clone()));
        assert_eq!(overflows, [false, false, false, true, false]);
        let ends = Vec::from_iter(queue.messages.iter().map(|(end, _)| *end));
        assert_eq!(ends, [Some((1, 1)), Some((1, 2))]);
    }
}
