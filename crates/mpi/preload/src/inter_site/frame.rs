//! What passes between the ranks that speak for their sites.

use std::io;

use gridspan_collective::{broadcast::Piece, plan::Label};
use gridspan_model::{Priority, Route, codec};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::call::Claim;

/// The most that is allocated before a body arrives. A longer body grows as its bytes are read.
const TRUSTED_BYTES: u64 = 4 << 20;
/// The most that may overtake bulk: 2.6 ms of the slowest links.
const INTERACTIVE_BYTES: usize = 16 << 10;

/// A stream between two ranks. Frames keep their order only within one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// The route of least delay.
    Quick,
    /// All routes at once.
    Wide,
    /// The same, for sums and results, which must not queue behind a window of own values.
    Return,
    /// The direct link, for a collective that does its own relaying.
    Direct,
    /// To a rank of the same site.
    Local,
}

impl Lane {
    pub fn for_bytes(bytes: usize) -> Self {
        if bytes <= INTERACTIVE_BYTES { Self::Quick } else { Self::Wide }
    }

    pub fn service(self) -> (Priority, Route) {
        match self {
            Self::Quick | Self::Local => (Priority::Interactive, Route::Any),
            Self::Wide | Self::Return => (Priority::Urgent, Route::Any),
            Self::Direct => (Priority::Urgent, Route::Direct),
        }
    }
}

/// One of the ranges into which a reduction's buffer is cut, counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stripe(pub usize);

/// One of the parts that a call shares, each of which is a broadcast of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartId(pub usize);

/// What a frame's body is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Topic {
    /// The sender's site has entered the call. From the first site it may have new measurements.
    Opening,
    /// All that the sender's site shares.
    Whole,
    /// A message about the broadcast of this part.
    Control(PartId),
    Piece(PartId, Piece),
    /// The sender's value for a stripe.
    Value(Stripe),
    /// A value on its way along a stripe's route.
    Carried(Label),
    /// Nothing: all sites' values for this stripe have been combined, so there is room for more.
    Combined(Stripe),
    Bundle,
    /// Nothing: a bundle has been passed on, so there is room for another.
    Taken,
    /// A message within a site, of a non-blocking call.
    Local,
    /// Nothing: a long one of those has been received.
    LocalTaken,
    /// The next bytes of a block that goes straight from rank to rank.
    Block,
}

/// Says which call a frame belongs to, which site sent it, and what its body is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub claim: Claim,
    /// The sender's site, or on [`Lane::Local`] its index there. For a [`Topic::Block`], its rank.
    pub site_index: usize,
    pub topic: Topic,
}

/// One message on a stream.
#[derive(Debug)]
pub struct Frame {
    pub header: Header,
    pub body: Vec<u8>,
}

impl Frame {
    pub async fn write(
        stream: &mut (impl AsyncWrite + Unpin),
        header: &Header,
        body: &[u8],
    ) -> io::Result<()> {
        let label = codec::encode(&(header, body.len() as u64));
        stream.write_u8(label.len().try_into().map_err(io::Error::other)?).await?;
        stream.write_all(&label).await?;
        stream.write_all(body).await
    }

    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut label = vec![0; stream.read_u8().await?.into()];
        stream.read_exact(&mut label).await?;
        let (header, bytes): (Header, u64) = codec::decode(&label)?;
        let mut body = Vec::with_capacity(bytes.min(TRUSTED_BYTES) as usize);
        let mut rest = stream.take(bytes);
        while rest.limit() > 0 {
            if rest.read_buf(&mut body).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(Self { header, body })
    }
}

#[cfg(test)]
gridspan_schema::keep!(collectives, Sent: Header);
