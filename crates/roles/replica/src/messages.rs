//! Messages in and out. A large one about the log goes on a stream of its own.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
    time::Instant,
};

use bytes::Bytes;
use gridspan_catalog::message::Message;
use gridspan_daemon::calls;
use gridspan_io::transfer::{INTER_SITE_STALL, STEP_BYTES, receive_bytes, within};
use gridspan_model::{Peer, Priority};
use gridspan_protocol::call::Call;
use gridspan_scheduler::replica::Event;
use gridspan_transport::{Fabric, Stream, wire};
use tokio::{io::AsyncWriteExt, sync::mpsc, task::JoinHandle};

use super::{
    Context,
    heartbeats::{self, Heartbeats},
};

/// Ten milliseconds of a slow link: anything larger would hold up the heartbeats behind it.
const CONTROL_BYTES: usize = 64 << 10;

/// A whole catalog, with many large jobs open.
const MAX_MESSAGE_BYTES: u64 = 1 << 30;

/// The sender of a replica's messages, which keeps large ones off the control path.
pub struct MessageSender {
    fabric: Fabric,
    heartbeats: Arc<Mutex<Heartbeats>>,
    large_messages: BTreeMap<Peer, JoinHandle<io::Result<()>>>,
    /// The process of each replica that has last said what its build understands.
    introduced: BTreeMap<Peer, Option<u64>>,
}

impl MessageSender {
    pub fn new(fabric: Fabric) -> Self {
        let heartbeats = Arc::<Mutex<Heartbeats>>::default();
        tokio::spawn(heartbeats::repeat(heartbeats.clone(), fabric.clone()));
        Self { fabric, heartbeats, large_messages: BTreeMap::new(), introduced: BTreeMap::new() }
    }

    /// Heartbeats are repeated for a loop that stays busy.
    pub fn set_busy(&self, is_busy: bool) {
        self.heartbeats.lock().unwrap().busy_since = is_busy.then(Instant::now);
    }

    /// Every message about the log says what its sender's build understands.
    pub fn note_event(&mut self, event: &Event) {
        if let Event::Message { from, message: Message::Consensus(_) } = *event {
            self.introduced.insert(from, self.fabric.process_of(from));
        }
    }

    /// A large message is dropped while another is on its way to the same replica. Raft sends it
    /// again.
    pub fn send(&mut self, to: Peer, message: &Message) {
        // A leader that has restarted may be of an earlier build. The report is soon repeated.
        if matches!(message, Message::Copies(_))
            && self.introduced.get(&to) != Some(&self.fabric.process_of(to))
        {
            return;
        }
        let bytes = wire::encode(message);
        let Message::Consensus(envelope) = message else { return self.fabric.send(to, bytes) };
        if envelope.is_heartbeat() {
            self.heartbeats.lock().unwrap().note(Instant::now(), to, bytes.clone());
        }
        if bytes.len() <= CONTROL_BYTES {
            self.fabric.send_vital(to, bytes);
        } else if self.large_messages.get(&to).is_none_or(JoinHandle::is_finished) {
            self.large_messages
                .insert(to, tokio::spawn(send_large(self.fabric.clone(), to, bytes)));
        }
    }
}

async fn send_large(fabric: Fabric, to: Peer, bytes: Bytes) -> io::Result<()> {
    let call = Call::LargeMessage { bytes: bytes.len() as u64 };
    let mut stream = calls::call_member(&fabric, to, Priority::Urgent, &call).await?;
    for step in bytes.chunks(STEP_BYTES as usize) {
        within(INTER_SITE_STALL, stream.write_all(step)).await?;
    }
    within(INTER_SITE_STALL, stream.flush()).await?;
    within(INTER_SITE_STALL, wire::read(&mut stream)).await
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
    context.tell(Event::Message { from, message: wire::decode(&encoded)? }).await;
    wire::write(stream, &()).await
}

pub async fn receive(context: Arc<Context>, mut messages: mpsc::Receiver<(Peer, Bytes)>) {
    while let Some((from, bytes)) = messages.recv().await {
        match wire::decode(&bytes) {
            Ok(message) => context.tell(Event::Message { from, message }).await,
            Err(error) => tracing::warn!(%from, %error, "dropped a message that cannot be read"),
        }
    }
}
