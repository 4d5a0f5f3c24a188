//! The end of a request that asks for the bytes.

use std::{
    fmt::Display,
    io::{self, ErrorKind},
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use gridspan_blob::Blob;
use gridspan_io::transfer::{INTER_SITE_STALL, INTRA_SITE_STALL, STEP_BYTES, within};
use gridspan_protocol::{
    cache::Terms,
    call::Call,
    get::{BlobName, Get},
    put::Put,
};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::{Stream, wire};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{
    Head, PACKED, PATIENCE, Refusal, Response, accept, out_of_reach, send_fault, step_frame,
};
use crate::packing;

/// The bytes of a request that has been accepted, as they come.
pub struct Answer {
    /// `None` once it has been given back for another request.
    stream: Option<Stream>,
    keeper: Option<Keeper>,
    /// What the bytes are, for errors.
    name: Box<dyn Display + Send + Sync>,
    /// How long the stream may stand still.
    stall: Duration,
    head: Head,
    /// Of the steps that have not been read from the stream.
    left_bytes: u64,
    /// What is left of the latest step.
    unread: Bytes,
    saved_bytes: u64,
}

/// Takes a connection back when its answer is over.
pub(super) type Keeper = Box<dyn FnOnce(Stream) + Send + Sync>;

/// A step as it travels, with its true length if it is compressed.
struct Step {
    bytes: Bytes,
    packed_from: Option<usize>,
}

impl Answer {
    /// Makes the request on a stream of its own. No other machine will be asked.
    pub async fn ask(stream: io::Result<Stream>, get: Get) -> Result<Self, SourceFault> {
        let name = get.name.clone();
        let asking = async { Self::try_ask(stream?, get, None).await };
        let response = asking.await.map_err(|error| out_of_reach(&name, error))?;
        response.map_err(|refusal| refusal.into_fault(&name))
    }

    /// The same for a caller that may ask another machine next.
    pub async fn inquire(stream: Stream, get: Get) -> io::Result<Result<Self, Refusal>> {
        Self::try_ask(stream, get, None).await
    }

    /// The `keeper` gets the stream back once the answer is over.
    pub(super) async fn try_ask(
        mut stream: Stream,
        get: Get,
        keeper: Option<Keeper>,
    ) -> io::Result<Result<Self, Refusal>> {
        let name = get.name.clone();
        let stall = match name {
            // A gateway may be bringing it from another site.
            BlobName::Checkpoint(..) => INTER_SITE_STALL,
            _ => stall_of(&stream),
        };
        within(stall, crate::calls::send(&mut stream, &Call::Get(get))).await?;
        let response: Response = within(stall, wire::read(&mut stream)).await?;
        let head = match response {
            Ok(head) => head,
            Err(refusal) => {
                if let Some(keeper) = keeper {
                    keeper(stream);
                }
                return Ok(Err(refusal));
            }
        };
        let mut answer = Self { keeper, ..Self::new(stream, Box::new(name), stall, head) };
        answer.release_if_over();
        Ok(Ok(answer))
    }

    /// The bytes that follow a [`Put`].
    pub(super) fn of_put(stream: Stream, put: &Put) -> Self {
        let stall = stall_of(&stream);
        Self::new(
            stream,
            Box::new("bytes that were put"),
            stall,
            Head { bytes: put.bytes(), terms: None },
        )
    }

    fn new(
        stream: Stream,
        name: Box<dyn Display + Send + Sync>,
        stall: Duration,
        head: Head,
    ) -> Self {
        Self {
            stream: Some(stream),
            keeper: None,
            name,
            stall,
            left_bytes: head.bytes,
            head,
            unread: Bytes::new(),
            saved_bytes: 0,
        }
    }

    /// Gives up once the stream has stood still for so long.
    pub fn within(self, stall: Duration) -> Self {
        Self { stall, ..self }
    }

    /// For what follows the bytes. Panics if the stream was a kept connection's.
    pub fn into_stream(self) -> Stream {
        self.stream.expect("only a keeper takes it")
    }

    /// How many bytes it has in all.
    pub fn bytes(&self) -> u64 {
        self.head.bytes
    }

    /// Those of the export, if the bytes are an exported file's.
    pub fn terms(&self) -> Option<&Terms> {
        self.head.terms.as_ref()
    }

    /// The bytes that compression has saved so far.
    pub fn saved_bytes(&self) -> u64 {
        self.saved_bytes
    }

    /// The next bytes, however many have come. `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Bytes>, SourceFault> {
        if !self.unread.is_empty() {
            return Ok(Some(std::mem::take(&mut self.unread)));
        }
        let Some(Step { bytes, packed_from }) = self.next_step().await? else { return Ok(None) };
        let Some(length) = packed_from else { return Ok(Some(bytes)) };
        self.saved_bytes += (length - bytes.len()) as u64;
        let unpacked = packing::unpack(&bytes, length);
        Ok(Some(unpacked.map_err(|error| out_of_reach(&self.name, error))?.into()))
    }

    /// Exactly `count` more bytes.
    pub async fn take(&mut self, count: u64) -> Result<Bytes, SourceFault> {
        let (count, mut all) = (count as usize, BytesMut::new());
        while all.len() < count {
            let bytes = self.next().await?;
            self.unread = bytes.ok_or_else(|| out_of_reach(&self.name, "the answer is short"))?;
            let bytes = self.unread.split_to(self.unread.len().min(count - all.len()));
            if bytes.len() == count {
                return Ok(bytes);
            }
            all.reserve(count - all.len());
            all.extend_from_slice(&bytes);
        }
        Ok(all.freeze())
    }

    /// Writes the next bytes to all the blocks of a blob, and shows each to `inspect`. The inner error
    /// is the store's.
    pub async fn fill(
        &mut self,
        blob: &Blob,
        mut inspect: impl FnMut(&[u8]),
    ) -> Result<io::Result<()>, SourceFault> {
        for block in blob.blocks().all() {
            let bytes = self.take(blob.blocks().length(block)).await?;
            inspect(&bytes);
            if let Err(error) = blob.write(block, bytes).await {
                return Ok(Err(error));
            }
        }
        Ok(Ok(()))
    }

    /// Passes the whole answer on, with its steps as they are.
    pub async fn relay(mut self, to: &mut Stream) -> io::Result<()> {
        accept(to, self.head.bytes, self.head.terms.clone()).await?;
        loop {
            // No step is held while the links are full.
            within(PATIENCE, to.room()).await?;
            match self.next_step().await {
                Ok(Some(step)) => {
                    within(PATIENCE, to.put(step_frame(&step.bytes, step.packed_from))).await?
                }
                Ok(None) => return within(PATIENCE, to.flush()).await,
                Err(fault) => return send_fault(to, &fault).await,
            }
        }
    }

    async fn next_step(&mut self) -> Result<Option<Step>, SourceFault> {
        let Some(stream) = self.stream.as_mut().filter(|_| self.left_bytes > 0) else {
            return Ok(None);
        };
        let step = read_step(stream, self.left_bytes, self.stall).await;
        let step = step.map_err(|error| out_of_reach(&self.name, error))??;
        self.left_bytes -= step.packed_from.unwrap_or(step.bytes.len()) as u64;
        self.release_if_over();
        Ok(Some(step))
    }

    fn release_if_over(&mut self) {
        if self.left_bytes == 0
            && let Some(keeper) = self.keeper.take()
            && let Some(stream) = self.stream.take()
        {
            keeper(stream);
        }
    }
}

async fn read_step(
    stream: &mut Stream,
    most_bytes: u64,
    stall: Duration,
) -> io::Result<Result<Step, SourceFault>> {
    let (length, packed_from) = match within(stall, stream.read_u32_le()).await? {
        0 => return within(stall, wire::read(stream)).await.map(Err),
        length @ ..PACKED => (length as usize, None),
        marked => {
            let true_length = within(stall, stream.read_u32_le()).await?;
            ((marked - PACKED) as usize, Some(true_length as usize))
        }
    };
    let true_length = packed_from.unwrap_or(length);
    if length > true_length || true_length as u64 > most_bytes.min(STEP_BYTES) {
        return Err(ErrorKind::InvalidData.into());
    }
    if let Some(bytes) = stream.take_whole(length) {
        return Ok(Ok(Step { bytes, packed_from }));
    }
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() < length {
        let mut rest = (&mut *stream).take((length - bytes.len()) as u64);
        if within(stall, rest.read_buf(&mut bytes)).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(Ok(Step { bytes: bytes.into(), packed_from }))
}

/// Only a stream on the overlay has a priority, and only there may it wait behind others.
fn stall_of(stream: &Stream) -> Duration {
    if stream.priority().is_some() { PATIENCE } else { INTRA_SITE_STALL }
}
