//! Spreads the bulk of one tunnel over all the gateways of its two sites.
//!
//! The tunnel's own channel, through the two site proxies, is its **main line**. While bytes queue for
//! that, the sender opens a **siding** through each other pair of gateways, and whichever line is free
//! takes the next block. The receiver puts the blocks in order by their offsets, and drops duplicates.
//!
//! A siding may fail or stall at any time. The sender keeps what it has put on one until the receiving
//! rank has taken it, and sends it again if need be. So only the main line's loss halts a job.
//!
//! A block is given to its rank only once the main line has said that it was read. That message has
//! passed both site proxies, so the folder's clock is still ahead of all that a rank hears.

mod state;
#[cfg(test)]
mod tests;

use std::{io, time::Duration};

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use gridspan_protocol::gang::SidingDoor;
use gridspan_transport::wire;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    sync::watch,
    time::{sleep, timeout},
};

use self::state::{Block, Line, Receiving, Sending, Status};

/// The longest block. A status on the main line waits behind one.
const BLOCK_BYTES: usize = 256 << 10;
/// A buffer starts small, since most of a large job's tunnels carry next to nothing.
const FIRST_BUFFER_BYTES: usize = 2 << 10;

/// Bounds what a receiver holds for a rank that is not reading.
pub const MOST_WINDOW_BYTES: u64 = 256 << 20;

/// A block that is due, and has not come for this long, is sent again.
const PATIENCE: Duration = Duration::from_secs(2);
/// A siding that has failed is not tried again for this long, and one that is idle is then closed.
const REST: Duration = Duration::from_secs(10);

/// What precedes the bytes of a block, if any follow. On a siding it has nothing but the block.
#[derive(Default, Serialize, Deserialize)]
struct Header {
    /// The offset and the length.
    block: Option<(u64, u32)>,
    status: Option<Status>,
}

/// One end of a striped tunnel.
pub struct Tunnel {
    sending: watch::Sender<Sending>,
    receiving: watch::Sender<Receiving>,
}

impl Tunnel {
    /// At most `window_bytes` are on their way to the other rank.
    pub fn new(window_bytes: u64, sidings: usize) -> Self {
        let sending = Sending::new(window_bytes.min(MOST_WINDOW_BYTES), sidings);
        Self { sending: watch::Sender::new(sending), receiving: watch::Sender::default() }
    }

    /// As [`pump`](crate::pump::pump). The other end's sidings come in by `door`, and `dial` opens the
    /// siding of some number to that end's door.
    pub async fn run<S: AsyncWrite + Unpin, F: Future<Output = io::Result<S>>>(
        &self,
        rank: impl AsyncRead + AsyncWrite,
        mut main_line: impl AsyncRead + AsyncWrite + Unpin,
        door: SidingDoor,
        dial: impl Fn(usize, SidingDoor) -> F,
    ) -> io::Result<()> {
        wire::write(&mut main_line, &door).await?;
        let (from_rank, to_rank) = tokio::io::split(rank);
        let (from_main, to_main) = tokio::io::split(main_line);
        let count = self.sending.borrow().sidings();
        let sidings = join_all((0..count).map(|siding| self.keep_siding(siding, &dial)));
        let outwards = async {
            let feeding = async {
                tokio::join!(self.read_rank(from_rank), sidings, std::future::pending::<()>());
            };
            tokio::select! {
                outcome = self.write_main_line(to_main) => outcome,
                () = feeding => Ok(()),
            }
        };
        let writing = async {
            self.write_rank(to_rank).await;
            Ok(())
        };
        tokio::try_join!(outwards, self.read_main_line(from_main), writing).map(drop)
    }

    /// Takes in what one of the other end's sidings brings.
    pub async fn read_siding(&self, siding: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut siding = BufReader::new(siding);
        loop {
            let header: Header = wire::read(&mut siding).await?;
            self.read_block(&header, &mut siding).await?;
        }
    }

    /// An error means that the rank has closed its end, or has exited.
    async fn read_rank(&self, mut rank: impl AsyncRead + Unpin) {
        let (mut sending, mut wanted) = (self.sending.subscribe(), FIRST_BUFFER_BYTES);
        loop {
            let _ = sending.wait_for(Sending::has_room).await;
            let mut buffer = BytesMut::with_capacity(wanted);
            let Ok(read @ 1..) = rank.read_buf(&mut buffer).await else { break };
            wanted = (2 * read).clamp(FIRST_BUFFER_BYTES, BLOCK_BYTES);
            self.sending.send_modify(|sending| sending.push(buffer.freeze()));
        }
        self.sending.send_modify(Sending::end);
    }

    async fn write_rank(&self, mut rank: impl AsyncWrite + Unpin) {
        let (mut receiving, mut is_open) = (self.receiving.subscribe(), true);
        loop {
            let _ = receiving.wait_for(|it| it.is_due() || it.has_ended()).await;
            let has_come = receiving.wait_for(|it| it.next().is_some() || it.has_ended());
            let next = timeout(PATIENCE, has_come).await.map(|it| it.ok()?.next());
            match next {
                Ok(Some(bytes)) => {
                    is_open = is_open && rank.write_all(&bytes).await.is_ok();
                    self.receiving.send_modify(Receiving::take);
                }
                Ok(None) => break,
                Err(_) => self.receiving.send_modify(Receiving::miss),
            }
        }
        let _ = rank.shutdown().await;
    }

    async fn write_main_line(&self, mut line: impl AsyncWrite + Unpin) -> io::Result<()> {
        let (mut sending, mut receiving) = (self.sending.subscribe(), self.receiving.subscribe());
        let mut told = Status::default();
        loop {
            let status = Status::of(&sending.borrow_and_update(), &receiving.borrow_and_update());
            let is_over = sending.borrow().is_done() && receiving.borrow().has_ended();
            if receiving.borrow().is_closed() {
                break;
            }
            let block = self.take_block(Line::Main);
            if block.is_some() || status.is_news_after(&told) {
                write_block(&mut line, Some(status), block).await?;
                told = status;
            } else if is_over {
                break;
            } else {
                tokio::select! {
                    _ = sending.changed() => {}
                    _ = receiving.changed() => {}
                }
            }
        }
        line.shutdown().await
    }

    async fn read_main_line(&self, line: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut line = BufReader::with_capacity(FIRST_BUFFER_BYTES, line);
        let reading = async {
            let door = wire::read(&mut line).await?;
            self.sending.send_modify(|sending| sending.door = Some(door));
            loop {
                let header: Header = wire::read(&mut line).await?;
                self.read_block(&header, &mut line).await?;
                let status = header.status.ok_or(io::ErrorKind::InvalidData)?;
                self.receiving.send_modify(|receiving| receiving.hear(status));
                self.sending.send_modify(|sending| sending.hear(status));
            }
        };
        let Err::<std::convert::Infallible, io::Error>(error) = reading.await;
        if error.kind() != io::ErrorKind::UnexpectedEof {
            return Err(error);
        }
        // The other end has all that it needs, or its rank is gone.
        self.receiving.send_modify(Receiving::close);
        Ok(())
    }

    async fn read_block(
        &self,
        header: &Header,
        line: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<()> {
        let Some((offset, length)) = header.block else { return Ok(()) };
        if length as usize > BLOCK_BYTES || !self.receiving.borrow().may_come(offset) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut bytes = Vec::with_capacity(length as usize);
        if line.take(length.into()).read_to_end(&mut bytes).await? < length as usize {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.receiving.send_modify(|receiving| receiving.insert(offset, bytes.into()));
        Ok(())
    }

    /// Opens the siding whenever there is bulk for it. It never returns.
    async fn keep_siding<S: AsyncWrite + Unpin, F: Future<Output = io::Result<S>>>(
        &self,
        siding: usize,
        dial: &impl Fn(usize, SidingDoor) -> F,
    ) {
        let mut sending = self.sending.subscribe();
        loop {
            let wanted = sending.wait_for(|it| it.has_backlog() && it.door.is_some()).await;
            let Some(door) = wanted.ok().and_then(|it| it.door) else { continue };
            let stalls = sending.borrow().stalls(siding);
            let carrying = async { self.write_siding(siding, dial(siding, door).await?).await };
            let is_sound = tokio::select! {
                outcome = carrying => outcome.is_ok(),
                _ = sending.wait_for(|it| it.stalls(siding) > stalls) => false,
            };
            if !is_sound {
                self.sending.send_modify(|sending| sending.requeue(siding));
                sleep(REST).await;
            }
        }
    }

    async fn write_siding(
        &self,
        siding: usize,
        mut line: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut sending = self.sending.subscribe();
        while timeout(REST, sending.wait_for(Sending::has_bulk)).await.is_ok() {
            if let Some(block) = self.take_block(Line::Siding(siding)) {
                write_block(&mut line, None, Some(block)).await?;
            }
        }
        line.shutdown().await
    }

    fn take_block(&self, line: Line) -> Option<Block> {
        let mut block = None;
        self.sending.send_if_modified(|sending| {
            block = sending.take(line);
            block.is_some()
        });
        block
    }
}

async fn write_block(
    line: &mut (impl AsyncWrite + Unpin),
    status: Option<Status>,
    block: Option<Block>,
) -> io::Result<()> {
    let place = block.as_ref().map(|(offset, bytes)| (*offset, bytes.len() as u32));
    let header = wire::encode(&Header { block: place, status });
    let bytes = block.map_or(Bytes::new(), |(_, bytes)| bytes);
    // One buffer, so that a small message stays one packet.
    line.write_all(&[&(header.len() as u32).to_le_bytes()[..], &header, &bytes].concat()).await?;
    line.flush().await
}
