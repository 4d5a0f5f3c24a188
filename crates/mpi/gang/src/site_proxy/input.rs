//! Rank 0's standard input. It is always the beginning of one command's input, whoever sends it.

use std::{io, time::Duration};

use gridspan_protocol::{
    client_api::ApiError,
    gang::{InputBlock, Receipt},
};
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::{
    io::AsyncWriteExt,
    sync::{Mutex, watch},
    time::{Instant, sleep},
};

use super::SiteProxy;
use crate::{identify_bytes, mux::Channel, protocol::ChannelToLauncher};

const POLL: Duration = Duration::from_millis(50);

/// For the command that submitted the job to connect, or to connect again, before another may take
/// over.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);

/// What rank 0 has been given, and who is giving it.
#[derive(Default)]
pub struct Input {
    given: Mutex<Given>,
    senders: watch::Sender<Senders>,
}

#[derive(Default)]
struct Given {
    channel: Option<Channel>,
    hasher: blake3::Hasher,
    has_ended: bool,
}

struct Senders {
    connected: usize,
    last_seen: Instant,
}

impl Default for Senders {
    fn default() -> Self {
        Self { connected: 0, last_seen: Instant::now() }
    }
}

/// One command's connection.
struct Sender<'a> {
    proxy: &'a SiteProxy,
    /// Of as much of this command's input as rank 0 has had, from whichever command.
    hasher: blake3::Hasher,
}

/// Takes one [`InputBlock`] after another. A command that has attached waits until no other is there.
pub async fn serve(proxy: &SiteProxy, is_attached: bool, user: &mut Stream) -> io::Result<()> {
    let mut sender = (!is_attached).then(|| Sender::join(proxy));
    loop {
        let typed = wire::read(user).await?;
        let writing = async {
            if sender.is_none() {
                sender = Some(Sender::take_over(proxy).await);
            }
            sender.as_mut().expect("it has joined").write(typed).await
        };
        let written = heartbeat::during(user, proxy.over.run_until_cancelled(writing)).await?;
        wire::write(user, &Some(Ok::<_, ApiError>(matches!(written, Some(Ok(())))))).await?;
    }
}

impl<'a> Sender<'a> {
    fn join(proxy: &'a SiteProxy) -> Self {
        proxy.terminal.input.senders.send_modify(|senders| senders.connected += 1);
        Self { proxy, hasher: blake3::Hasher::new() }
    }

    async fn take_over(proxy: &'a SiteProxy) -> Self {
        let take_place = |senders: &mut Senders| {
            let is_vacant = senders.connected == 0 && senders.last_seen.elapsed() >= TAKEOVER_DELAY;
            senders.connected += usize::from(is_vacant);
            is_vacant
        };
        while !proxy.terminal.input.senders.send_if_modified(take_place) {
            sleep(POLL).await;
        }
        Self { proxy, hasher: blake3::Hasher::new() }
    }

    /// Counts each byte as it is taken, so that it may be dropped at any point.
    async fn write(&mut self, typed: InputBlock) -> io::Result<()> {
        let Given { channel, hasher: given, has_ended } =
            &mut *self.proxy.terminal.input.given.lock().await;
        let channel = loop {
            match (&mut *channel, self.proxy.mux_of(0)) {
                (Some(channel), _) => break channel,
                (None, Ok(mux)) => *channel = Some(mux.open(&ChannelToLauncher::Input).await?),
                (None, Err(_)) => sleep(POLL).await,
            }
        };
        let seen = given.count().checked_sub(typed.offset).ok_or(io::ErrorKind::InvalidInput)?;
        let (old, mut new) = typed.bytes.split_at(typed.bytes.len().min(seen as usize));
        self.hasher.update(old);
        if new.is_empty() && !typed.bytes.is_empty() {
            return Ok(());
        }
        if *has_ended || self.hasher.finalize() != given.finalize() {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        self.proxy.note_input(Receipt { offset: given.count(), blob: identify_bytes(new)? })?;
        if new.is_empty() {
            channel.shutdown().await?;
            *has_ended = true;
        }
        while !new.is_empty() {
            let taken;
            (taken, new) = new.split_at(channel.write(new).await?);
            given.update(taken);
            self.hasher.update(taken);
        }
        Ok(())
    }
}

impl Drop for Sender<'_> {
    fn drop(&mut self) {
        self.proxy.terminal.input.senders.send_modify(|senders| {
            *senders = Senders { connected: senders.connected - 1, last_seen: Instant::now() };
        });
    }
}
