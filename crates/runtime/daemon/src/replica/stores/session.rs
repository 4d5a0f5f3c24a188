//! The log host's end of a store host's session. The host's word counts for as long as it lasts.

use std::{io, sync::Arc};

use gridspan_model::Peer;
use gridspan_scheduler::replica::{Event, scrubber};
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::{sync::mpsc, time::timeout};

use super::{
    Context,
    link::{BEAT, FromStore, Inventory, Link, SILENCE, ToStore},
};
use crate::transfer::within;

/// A store host that is in touch.
pub struct Session {
    pub link: Arc<Link>,
    messages: mpsc::UnboundedSender<ToStore>,
}

impl Session {
    pub fn send(&self, message: ToStore) {
        // If the session is ending, the host's next one begins afresh.
        let _ = self.messages.send(message);
    }

    /// Gives up the work when the session ends, since a host whose disk hangs would never answer.
    pub async fn during<T>(&self, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            outcome = work => outcome,
            () = self.messages.closed() => Err(self.has_left()),
        }
    }

    pub fn has_left(&self) -> io::Error {
        io::Error::other(format!("{} is out of touch", self.link.host))
    }
}

/// Returns when the session is over. A host whose last session still stands has to try again.
pub async fn hold(context: &Context, host: Peer, stream: &mut Stream) -> io::Result<()> {
    let inventory: Inventory = heartbeat::listen_in_bulk(stream).await?;
    let stores = &context.stores;
    let (messages, waiting) = mpsc::unbounded_channel();
    let link = Link::new(&context.fabric, host, inventory.address);
    stores.with(|state| {
        if state.sessions.contains_key(&host) {
            return Err(io::ErrorKind::AlreadyExists);
        }
        state.sessions.insert(host, Arc::new(Session { link, messages }));
        state.placement.join(host, inventory.free_bytes, &inventory.partials);
        for (blob, share) in inventory.shares.into_iter().filter(|(blob, share)| share.fits(*blob))
        {
            if !state.shares.has(blob) {
                stores.tell_scrubber(scrubber::Event::Found(blob));
            }
            state.shares.find(blob, host, share);
        }
        Ok(())
    })?;
    tracing::info!(%host, free_bytes = inventory.free_bytes, "a store host has joined");
    stores.tell(Event::StoreHostsChanged);
    let Err(error) = converse(context, host, stream, waiting).await;
    tracing::warn!(%host, %error, "a store host has left");
    stores.with(|state| {
        state.placement.leave(host);
        state.sessions.remove(&host);
        for blob in state.shares.leave(host) {
            stores.tell_scrubber(scrubber::Event::Lost(blob));
        }
    });
    stores.tell(Event::StoreHostsChanged);
    Err(error)
}

async fn converse(
    context: &Context,
    host: Peer,
    stream: &mut Stream,
    mut waiting: mpsc::UnboundedReceiver<ToStore>,
) -> io::Result<std::convert::Infallible> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let stores = &context.stores;
    let speak = async {
        loop {
            let message = timeout(BEAT, waiting.recv()).await.ok().flatten();
            within(SILENCE, wire::write(&mut writer, &message.unwrap_or(ToStore::Beat))).await?;
        }
    };
    let listen = async {
        loop {
            match within(SILENCE, wire::read(&mut reader)).await? {
                FromStore::Room(bytes) => stores.placement(|all| all.report_room(host, bytes)),
                FromStore::Reducer(event) => stores.placement(|all| all.hear(host, *event)),
                FromStore::Unreadable(file) => {
                    if let Some(blob) = stores.shares(|shares| shares.doubt(host, file)) {
                        stores.tell_scrubber(scrubber::Event::Lost(blob));
                    }
                }
            }
        }
    };
    tokio::select! {
        outcome = speak => outcome,
        outcome = listen => outcome,
    }
}
