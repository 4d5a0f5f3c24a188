//! Messages in and out. A large one about the log goes on a stream of its own.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use bytes::Bytes;
use gridspan_catalog::message::Message;
use gridspan_io::transfer::{INTER_SITE_STALL, receive_bytes};
use gridspan_model::Peer;
use gridspan_scheduler::replica::Inbox;
use gridspan_transport::{Fabric, Stream, wire};
use tokio::sync::{Notify, mpsc};

use super::{
    Context,
    heartbeats::{self, Heartbeats},
    large_messages::LargeMessages,
};

/// Ten milliseconds of a slow link: anything larger would hold up the heartbeats behind it.
const CONTROL_BYTES: usize = 64 << 10;

/// A whole catalog, with many large jobs open.
const MAX_MESSAGE_BYTES: u64 = 1 << 30;

/// Where messages wait for the loop. Whoever brings one never waits.
#[derive(Default)]
pub struct Mailbox {
    pub inbox: Mutex<Inbox>,
    pub has_news: Notify,
    /// The last message was dropped, which has been logged.
    overflows: AtomicBool,
}

impl Mailbox {
    fn post(&self, from: Peer, message: Message) {
        let overflows = self.inbox.lock().unwrap().push(from, message).is_err();
        if !self.overflows.swap(overflows, Relaxed) && overflows {
            tracing::warn!(%from, "drops messages, since the replica is too far behind");
        }
        self.has_news.notify_one();
    }
}

/// The sender of a replica's messages, which keeps large ones off the control path.
pub struct MessageSender {
    fabric: Fabric,
    heartbeats: Arc<Mutex<Heartbeats>>,
    large_messages: BTreeMap<Peer, LargeMessages>,
}

impl MessageSender {
    pub fn new(fabric: Fabric) -> Self {
        let heartbeats = Arc::<Mutex<Heartbeats>>::default();
        tokio::spawn(heartbeats::repeat(heartbeats.clone(), fabric.clone()));
        Self { fabric, heartbeats, large_messages: BTreeMap::new() }
    }

    /// Heartbeats are repeated for a loop that stays busy.
    pub fn set_busy(&self, is_busy: bool) {
        self.heartbeats.lock().unwrap().busy_since = is_busy.then(Instant::now);
    }

    pub fn send(&mut self, to: Peer, message: &Message) {
        let bytes = wire::encode(message);
        let envelope = match message {
            Message::Consensus(envelope) => envelope,
            Message::Note(_) => return self.fabric.send_vital(to, bytes),
            _ => return self.fabric.send(to, bytes),
        };
        if envelope.is_heartbeat() {
            self.heartbeats.lock().unwrap().note(Instant::now(), to, bytes.clone());
        }
        if bytes.len() <= CONTROL_BYTES {
            self.fabric.send_vital(to, bytes);
        } else {
            let new = || LargeMessages::start(self.fabric.clone(), to);
            self.large_messages.entry(to).or_insert_with(new).push(envelope.brings(), bytes);
        }
    }
}

pub async fn receive_large(
    context: &Context,
    from: Peer,
    bytes: u64,
    stream: &mut Stream,
) -> io::Result<()> {
    if bytes > MAX_MESSAGE_BYTES {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    let mut encoded = Vec::new();
    receive_bytes(stream, &mut encoded, bytes, INTER_SITE_STALL).await?;
    context.mailbox.post(from, wire::decode(&encoded)?);
    wire::write(stream, &()).await
}

pub async fn receive(context: Arc<Context>, mut messages: mpsc::Receiver<(Peer, Bytes)>) {
    while let Some((from, bytes)) = messages.recv().await {
        match wire::decode(&bytes) {
            Ok(message) => context.mailbox.post(from, message),
            Err(error) => tracing::warn!(%from, %error, "dropped a message that cannot be read"),
        }
    }
}
