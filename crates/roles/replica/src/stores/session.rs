//! The log host's end of a store host's session. The host's word counts for as long as it lasts.
//!
//! When a host's dismissal begins, its session is ended. In its next one it is only read.

use std::{io, sync::Arc};

use gridspan_io::transfer::within;
use gridspan_model::Peer;
use gridspan_scheduler::replica::{Event, scrubber};
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::{sync::mpsc, time::timeout};

use super::{
    Context,
    link::{BEAT, FromStore, Inventory, Link, SILENCE, ToStore},
    roster,
};

/// A store host that is in touch.
pub struct Session {
    pub link: Arc<Link>,
    /// Nothing on it counts, and it is given nothing.
    pub is_leaving: bool,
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
    let is_leaving = stores.with(|state| {
        if state.sessions.contains_key(&host) {
            return Err(io::ErrorKind::AlreadyExists);
        }
        let is_leaving = is_being_dismissed(context, host);
        state.sessions.insert(host, Arc::new(Session { link, is_leaving, messages }));
        roster::remember(context, state, host);
        match is_leaving {
            true => state.placement.join_to_be_read(host, &inventory.partials),
            false => state.placement.join(host, inventory.free_bytes, &inventory.partials),
        }
        for (blob, share) in inventory.shares.into_iter().filter(|(blob, share)| share.fits(*blob))
        {
            if !state.shares.has(blob) {
                stores.tell_scrubber(scrubber::Event::Found(blob));
            }
            match is_leaving {
                true => state.shares.find_leaving(blob, host, share),
                false => state.shares.find(blob, host, share),
            }
        }
        roster::tell_uncounted(context, state);
        Ok(is_leaving)
    })?;
    tracing::info!(%host, free_bytes = inventory.free_bytes, is_leaving, "a store host has joined");
    stores.tell(Event::StoreHostsChanged);
    let Err(error) = context
        .fabric
        .while_heard(host, converse(context, host, is_leaving, stream, waiting))
        .await;
    tracing::warn!(%host, %error, "a store host has left");
    stores.with(|state| {
        state.placement.leave(host);
        state.sessions.remove(&host);
        let broken = state.shares.leave(host);
        roster::tell_uncounted(context, state);
        for blob in broken {
            stores.tell_scrubber(scrubber::Event::Lost(blob));
        }
        stores.tell(Event::StoreHostsChanged);
    });
    Err(error)
}

fn is_being_dismissed(context: &Context, host: Peer) -> bool {
    context.fabric.credentials().membership().is_some_and(|known| known.is_leaving(host))
}

async fn converse(
    context: &Context,
    host: Peer,
    is_leaving: bool,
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
                _ if is_leaving => {}
                FromStore::Room(bytes) => stores.placement(|all| all.report_room(host, bytes)),
                FromStore::Reducer(event) => stores.placement(|all| all.hear(host, *event)),
                FromStore::Unreadable(file) => stores.doubt(host, file),
            }
        }
    };
    let follow_dismissal = async {
        let mut memberships = context.fabric.credentials().memberships();
        while is_being_dismissed(context, host) == is_leaving {
            memberships.changed().await.map_err(io::Error::other)?;
        }
        Err(io::Error::other(match is_leaving {
            true => "it has joined again",
            false => "its dismissal has begun",
        }))
    };
    tokio::select! {
        outcome = speak => outcome,
        outcome = listen => outcome,
        outcome = follow_dismissal => outcome,
    }
}
