//! The ranks' output, kept on disk so that `mpirun` can change gateways and miss none of it, and
//! rank 0's input.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, time::Duration};

use bytes::Bytes;
use gridspan_fabric::{Stream, heartbeat, wire};
use gridspan_schedule::{
    desk::Trouble,
    gang::{Console, Printed, Typed},
};
use tokio::{
    io::AsyncWriteExt,
    sync::{Mutex, watch},
};

use super::Hub;
use crate::gang::{mux::Channel, protocol::Downward};

/// A program that prints without end must not fill the gateway's disk.
const MAX_OUTPUT_BYTES: u64 = 4 << 30;

/// A record's header is its length, shifted left, and whether it went to standard error.
const HEADER_BYTES: u64 = 4;

const SEAT_POLL: Duration = Duration::from_millis(50);

pub struct Terminal {
    spool: File,
    extent: watch::Sender<Extent>,
    input: Mutex<Input>,
}

#[derive(Clone, Copy, Default)]
struct Extent {
    bytes: u64,
    is_full: bool,
    is_closed: bool,
}

#[derive(Default)]
struct Input {
    channel: Option<Channel>,
    bytes: u64,
}

impl Terminal {
    pub fn new(folder: &Path) -> io::Result<Self> {
        let spool = tempfile::tempfile_in(folder)?;
        Ok(Self { spool, extent: watch::Sender::default(), input: Mutex::default() })
    }

    pub fn print(&self, is_error: bool, bytes: Bytes) {
        self.extent.send_modify(|extent| {
            let (is_error, bytes) = match extent.bytes {
                ..MAX_OUTPUT_BYTES => (is_error, &bytes[..]),
                _ if !extent.is_full => {
                    extent.is_full = true;
                    (
                        true,
                        &b"gridspan: a site's ranks have printed 4 GiB; the rest is dropped\n"[..],
                    )
                }
                _ => return,
            };
            let header = (bytes.len() as u32) << 1 | u32::from(is_error);
            let record = [&header.to_le_bytes(), bytes].concat();
            match self.spool.write_all_at(&record, extent.bytes) {
                Ok(()) => extent.bytes += record.len() as u64,
                Err(error) => tracing::warn!(%error, "dropped some of the ranks' output"),
            }
        });
    }

    pub fn close(&self) {
        self.extent.send_modify(|extent| extent.is_closed = true);
    }

    async fn read(&self, position: u64) -> Result<Option<Printed>, Trouble> {
        let mut extent = self.extent.subscribe();
        let news = extent.wait_for(|extent| extent.bytes > position || extent.is_closed).await;
        let end = news.map_or(0, |extent| extent.bytes);
        let record = (position < end).then(|| self.record_at(position, end)).transpose();
        record.map_err(|error| Trouble::Invalid(format!("the output cannot be read: {error}")))
    }

    fn record_at(&self, position: u64, end: u64) -> io::Result<Printed> {
        let mut header = [0; HEADER_BYTES as usize];
        self.spool.read_exact_at(&mut header, position)?;
        let header = u32::from_le_bytes(header);
        let length = u64::from(header >> 1).min(end - position).min(wire::MAX_VALUE_BYTES as u64);
        let mut bytes = vec![0; length as usize];
        self.spool.read_exact_at(&mut bytes, position + HEADER_BYTES)?;
        Ok(Printed {
            is_error: header & 1 == 1,
            bytes: bytes.into(),
            next: position + HEADER_BYTES + length,
        })
    }
}

pub async fn serve(hub: Option<&Hub>, what: Console, user: &mut Stream) -> io::Result<()> {
    match (hub, what) {
        (None, _) => {
            let unknown = Trouble::Invalid("you have no such ranks at this gateway".into());
            wire::write(user, &Some(Err::<(), _>(unknown))).await?;
        }
        (Some(hub), Console::Output(mut position)) => loop {
            let printed = heartbeat::during(user, hub.terminal.read(position)).await?;
            wire::write(user, &Some(&printed)).await?;
            let Ok(Some(printed)) = printed else { break };
            position = printed.next;
        },
        (Some(hub), Console::Input) => loop {
            let typed = wire::read(user).await?;
            let fed =
                heartbeat::during(user, hub.over.run_until_cancelled(feed(hub, typed))).await?;
            wire::write(user, &Some(Ok::<_, Trouble>(matches!(fed, Some(Ok(())))))).await?;
        },
    }
    user.shutdown().await
}

/// Counts each byte as it is taken, so that it may be dropped at any point.
async fn feed(hub: &Hub, typed: Typed) -> io::Result<()> {
    let Input { channel, bytes: fed } = &mut *hub.terminal.input.lock().await;
    let channel = loop {
        match (&mut *channel, hub.mux_of(0)) {
            (Some(channel), _) => break channel,
            (None, Ok(mux)) => *channel = Some(mux.open(&Downward::Input).await?),
            (None, Err(_)) => tokio::time::sleep(SEAT_POLL).await,
        }
    };
    if typed.bytes.is_empty() {
        return channel.shutdown().await;
    }
    loop {
        let seen = fed.checked_sub(typed.offset).ok_or(io::ErrorKind::InvalidInput)?;
        match typed.bytes.get(seen as usize..) {
            None | Some([]) => return Ok(()),
            Some(rest) => *fed += channel.write(rest).await? as u64,
        }
    }
}
