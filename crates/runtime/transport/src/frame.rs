//! What members of the overlay say to each other.

use std::{io, sync::Arc, time::Duration};

use bytes::{BufMut, Bytes, BytesMut};
use gridspan_model::{Peer, Priority, Rate, Route, SickPart, Throughput, Uplink};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::{measure::LinkUsage, wire};

/// The largest payload. A frame is never interrupted, so this is what urgent bytes may wait behind.
/// It holds 256 KiB and their length, which a reader can then keep without copying them.
pub const MAX_PAYLOAD_BYTES: usize = (256 << 10) + 8;

/// Room for the largest header, which is a full batch of acknowledgements.
const MAX_HEADER_BYTES: usize = 256 << 10;

/// The lengths of the header and of the payload.
const PREFIX_BYTES: usize = 2 * size_of::<u32>();

pub const PRIORITIES: [Priority; 4] =
    [Priority::Interactive, Priority::Urgent, Priority::Normal, Priority::Background];

/// One run of a member's process, drawn at random. Paths are made of these, so nothing meant for a
/// dead process reaches its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// Every member on the way, from the source to the target.
pub type Path = Arc<[Incarnation]>;

/// A member in a tree, and how many of the entries that follow it are reached through it.
pub type Branch = (Incarnation, u32);

/// The part of a frame that says what it is and where it goes.
#[derive(Serialize, Deserialize)]
pub enum Header {
    Heartbeat,
    /// A probe's bytes.
    Padding,
    Advert(Arc<Advert>),
    Routed(Path, Body),
    /// The payload is this member's [`Report`], which the receiver passes on down the tree.
    Report(Incarnation, Vec<Branch>),
}

/// What a routed frame carries to its target.
#[derive(Clone, Serialize, Deserialize)]
pub enum Body {
    Message,
    Segment(Segment),
    Feedback(Feedback),
    /// A message that goes ahead of all others. Its copies have the same number.
    Vital(u64),
}

/// A link-state advertisement: one member's neighbours. It is flooded to all whenever it changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Advert {
    pub peer: Peer,
    pub incarnation: Incarnation,
    pub version: u64,
    /// What a gateway's machine can move, once it has been measured.
    pub throughput: Option<Throughput>,
    pub neighbours: Vec<Adjacency>,
    /// Former neighbours whose ports now refuse connections.
    pub dead: Vec<Incarnation>,
    /// What it has found in its own host and, if it is a gateway, in the rest of its site.
    #[serde(default)]
    pub sick: Vec<SickPart>,
}

/// One neighbour in an [`Advert`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Adjacency {
    pub incarnation: Incarnation,
    pub round_trip: Duration,
    /// Changes whenever frames for this neighbour may have been lost, so that sources resend them.
    pub generation: u64,
}

/// The load on a member's outgoing links.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// Those to other sites.
    pub links: Vec<LinkReport>,
    /// Those inside the site. One is left out while nothing waits for it and it has not been slow.
    pub hops: Vec<HopReport>,
    /// For each source whose segments the member has lately relayed.
    pub credits: Vec<Credit>,
    /// Only from the gateway on its site's first rail.
    pub uplink: Option<Uplink>,
}

/// The measurements and queues of one outgoing link in a [`Report`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LinkReport {
    pub to: Incarnation,
    pub capacity: Option<Rate>,
    /// Less than the capacity while the link shares a full uplink.
    pub available: Option<Rate>,
    /// What this pair of gateways is sending. The other rates are the whole link's.
    pub sent: Rate,
    pub used: Rate,
    pub usage: LinkUsage,
    /// For each priority, the bytes that a new segment would wait behind.
    pub ahead_bytes: [u64; PRIORITIES.len()],
    pub probed: bool,
    /// How long control frames have lately waited, either way, if that is unusually long.
    pub control_delay: Duration,
}

/// The rate and the queues of one hop inside a site, in a [`Report`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HopReport {
    pub to: Incarnation,
    pub rate: Rate,
    /// For each priority, the bytes that a new segment would wait behind.
    pub ahead_bytes: [u64; PRIORITIES.len()],
}

/// How much one source may send through a relay, beyond the last segment that the relay has seen.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Credit {
    pub source: Incarnation,
    pub seen_serial: u64,
    pub bytes: u64,
}

/// Names a stream between two members, from the point of view of the member that sends the id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamId {
    pub number: u64,
    pub opened_here: bool,
}

impl StreamId {
    pub fn flipped(self) -> Self {
        Self { opened_here: !self.opened_here, ..self }
    }
}

/// How a stream is to be carried. Every segment repeats them, since any may be the first to arrive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamOptions {
    pub priority: Priority,
    pub route: Route,
    /// The stream holds one large message, and is not shown to the daemon.
    pub message: bool,
    /// It waits for a peer that is lost, and fails only if that has died.
    pub is_lasting: bool,
}

/// The header of one numbered piece of a stream.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Segment {
    pub stream: StreamId,
    pub options: StreamOptions,
    pub index: u64,
    pub last: bool,
    /// Its place among all the segments that its source has sent, to which a [`Credit`] refers.
    pub serial: u64,
}

/// A receiver's acknowledgements, resets and window, for all its streams with one peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Feedback {
    /// How far each stream may run ahead of its reader.
    pub window_bytes: u64,
    pub acks: Vec<Ack>,
    pub resets: Vec<StreamId>,
}

/// A cumulative acknowledgement for one stream.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ack {
    pub stream: StreamId,
    /// All segments before this index have arrived.
    pub next_index: u64,
    pub read_bytes: u64,
}

/// A header and its payload, as they are on the wire. Relays pass both on untouched.
#[derive(Clone)]
pub struct Frame {
    pub head: Bytes,
    pub payload: Bytes,
}

impl Frame {
    pub fn new(header: &Header, payload: Bytes) -> Self {
        let header = wire::encode(header);
        let mut head = prefix(header.len(), payload.len());
        head.put(header);
        Self { head: head.freeze(), payload }
    }

    pub fn bytes(&self) -> u64 {
        (self.head.len() + self.payload.len()) as u64
    }

    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<(Header, Self)> {
        let (header_bytes, payload_bytes) = lengths(stream.read_u64_le().await?)?;
        let head = append(stream, prefix(header_bytes, payload_bytes), header_bytes).await?;
        let payload = append(stream, BytesMut::with_capacity(payload_bytes), payload_bytes).await?;
        Ok((wire::decode(&head[PREFIX_BYTES..])?, Self { head, payload }))
    }

    /// Takes a frame from the front of the buffer if it is all there, or else makes room for it.
    pub fn take_from(buffer: &mut BytesMut) -> io::Result<Option<(Header, Self)>> {
        let Some(prefix) = buffer.first_chunk() else { return Ok(None) };
        let (header_bytes, payload_bytes) = lengths(u64::from_le_bytes(*prefix))?;
        let head_bytes = PREFIX_BYTES + header_bytes;
        if buffer.len() < head_bytes + payload_bytes {
            buffer.reserve(head_bytes + payload_bytes - buffer.len());
            return Ok(None);
        }
        let head = buffer.split_to(head_bytes).freeze();
        let payload = buffer.split_to(payload_bytes).freeze();
        Ok(Some((wire::decode(&head[PREFIX_BYTES..])?, Self { head, payload })))
    }
}

/// The lengths of the header and of the payload.
fn lengths(prefix: u64) -> io::Result<(usize, usize)> {
    let (header_bytes, payload_bytes) = (prefix as u32 as usize, (prefix >> u32::BITS) as usize);
    if header_bytes > MAX_HEADER_BYTES || payload_bytes > MAX_PAYLOAD_BYTES {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "an oversized frame"));
    }
    Ok((header_bytes, payload_bytes))
}

fn prefix(header_bytes: usize, payload_bytes: usize) -> BytesMut {
    let mut head = BytesMut::with_capacity(PREFIX_BYTES + header_bytes);
    head.put_u32_le(header_bytes as u32);
    head.put_u32_le(payload_bytes as u32);
    head
}

async fn append(
    stream: &mut (impl AsyncRead + Unpin),
    buffer: BytesMut,
    bytes: usize,
) -> io::Result<Bytes> {
    let mut buffer = buffer.limit(bytes);
    while buffer.has_remaining_mut() {
        if stream.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(buffer.into_inner().freeze())
}

#[cfg(test)]
gridspan_schema::keep!(frames, Sent: Header);
