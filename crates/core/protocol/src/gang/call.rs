//! The streams that reach a gang's gateway.

use std::path::PathBuf;

use bytes::Bytes;
use gridspan_model::{
    Digest, JobId, NodeId, Peer, Role, Route,
    export::Access,
    folder::{RawPath, SharedFolder},
    job::Blob,
    mpi::Rank,
};
use serde::{Deserialize, Serialize};

/// The purpose of a stream to the gateway that runs a site's part of a gang.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum GangCall {
    /// A node joins the gang. All that passes between it and the gateway shares this stream.
    Join(NodeId),
    /// Another site's contribution to each PMIx fence, in order.
    Fences,
    Tunnel(TunnelRequest),
    /// On behalf of a user, who must own the job.
    Console(Peer, Console),
    /// Another site makes [`BlockCall`]s, each answered with an `Option<Bytes>`.
    Blocks,
    /// Another site follows the log of the shared folder, or wants what a rank here wrote to it.
    Folder,
    /// Another site takes part in a checkpoint.
    Cut,
    /// Made by a node on any of its gateways, by that on the far one, and by that on the far node, which
    /// answers with the job's `User`. Some of a striped tunnel's bytes then follow.
    Siding(Siding),
}

/// A further way for one tunnel's bulk, through other gateways than the gang's own.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Siding {
    /// The gateway at the receiving site.
    pub far: Peer,
    pub door: SidingDoor,
    pub route: Route,
}

/// Where one end of a tunnel takes sidings.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SidingDoor {
    pub node: NodeId,
    pub key: SidingKey,
}

/// Admits a siding to one end of one tunnel. Drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SidingKey(pub u128);

/// What a site says to another about the blocks of a job's base layer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum BlockCall {
    /// The caller has this block, or is fetching it.
    Claim(Digest),
    /// Asks for a block that the callee has claimed.
    Get(Digest),
}

/// For whom a site asks the submitter's site about a job's base layer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BaseReader {
    pub job: JobId,
    pub access: Access,
    pub directory: PathBuf,
    pub mark: Option<String>,
    pub folder: SharedFolder,
}

/// A byte stream from one rank to another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TunnelRequest {
    pub from: Rank,
    pub to: Rank,
    pub target: TunnelTarget,
    /// If its bulk may take sidings, their route.
    pub striped: Option<Route>,
}

/// Where in the receiving rank a tunnel ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TunnelTarget {
    /// A TCP port on which the rank's own MPI listens.
    Port(u16),
    /// Gridspan's library in the rank, which is given this tag.
    Tag(u64),
}

/// A request for a job's standard output or input. Answers are framed like the client API's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Console {
    /// Answered with one `Option<Printed>` after another, from this position on. `None` is the end.
    Output(u64),
    /// Takes one [`InputBlock`] after another, and answers each with whether rank 0 takes more. The
    /// command that submitted the job comes before one that has attached to it.
    Input { is_attached: bool },
    /// Takes one `Option<WrittenRange>` after another, and answers each with its bytes, or `None`
    /// with the [`Written`] files that are nearest to the top of the job's folder.
    Written,
}

/// A file that a running job has written, by its path from the working directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    pub path: RawPath,
    pub bytes: u64,
    /// Differs after each write.
    pub version: u64,
    /// The permission bits of each part of the path, so the file's own come last.
    #[serde(default)]
    pub modes: Vec<u32>,
}

/// Part of a [`Written`] file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrittenRange {
    pub path: RawPath,
    pub range: std::ops::Range<u64>,
}

/// What a record in the stream of a site's ranks holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordKind {
    Output,
    Error,
    /// A [`Receipt`], encoded.
    Input,
    /// How many checkpoints had been taken before the output that follows, as a little-endian `u64`.
    Mark,
}

/// A record that rank 0 was given these bytes of standard input, or with no bytes its end. It
/// precedes whatever the rank printed in answer, so `mpirun` can tell whether saved output came
/// from the same input as its own.
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    pub offset: u64,
    pub blob: Blob,
}

impl Receipt {
    pub fn encode(self) -> Vec<u8> {
        [&self.offset.to_le_bytes()[..], &self.blob.bytes.to_le_bytes(), &self.blob.digest.0]
            .concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (offset, rest) = bytes.split_first_chunk()?;
        let (length, digest) = rest.split_first_chunk()?;
        let blob =
            Blob { digest: Digest(digest.try_into().ok()?), bytes: u64::from_le_bytes(*length) };
        Some(Self { offset: u64::from_le_bytes(*offset), blob })
    }
}

/// One record of what ranks wrote, or of the input that they were given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Printed {
    pub kind: RecordKind,
    pub bytes: Bytes,
    /// The position from which to ask for what follows.
    pub next: u64,
}

impl Printed {
    /// A stream's record begins with its length, shifted left, and its kind.
    const HEADER_BYTES: u64 = 4;

    /// A record must cross a slow link before its reader gives up. The number is odd, since earlier
    /// builds made records of any length, and most often of round ones.
    const FULL_BYTES: usize = 65_521;

    /// The records for these bytes: any number of full ones, and then one that is not.
    pub fn encode(kind: RecordKind, bytes: &[u8]) -> Vec<u8> {
        let pieces = bytes.chunks_exact(Self::FULL_BYTES);
        let mut records = Vec::new();
        for piece in pieces.clone().chain([pieces.remainder()]) {
            records.extend(((piece.len() as u32) << 2 | kind as u32).to_le_bytes());
            records.extend(piece);
        }
        records
    }

    /// Whether the next record has the rest of this one's last line.
    pub fn is_continued(&self) -> bool {
        self.bytes.len() == Self::FULL_BYTES && !self.bytes.ends_with(b"\n")
    }

    /// The record at `position`, of a stream that `read_at` reads and that ends at `end`.
    pub fn decode<E>(
        position: u64,
        end: u64,
        read_at: impl Fn(&mut [u8], u64) -> Result<(), E>,
    ) -> Result<Self, E> {
        /// A user chooses the position, so the header may be anything. Real records are far shorter.
        const MAX_RECORD_BYTES: u64 = 8 << 20;
        let mut header = [0; Self::HEADER_BYTES as usize];
        read_at(&mut header, position)?;
        let (header, start) = (u32::from_le_bytes(header), position + Self::HEADER_BYTES);
        let length = u64::from(header >> 2).min(end.saturating_sub(start)).min(MAX_RECORD_BYTES);
        let mut bytes = vec![0; length as usize];
        read_at(&mut bytes, start)?;
        let kind = match header & 3 {
            0 => RecordKind::Output,
            1 => RecordKind::Error,
            2 => RecordKind::Input,
            _ => RecordKind::Mark,
        };
        Ok(Self { kind, bytes: bytes.into(), next: start + length })
    }
}

/// Part of rank 0's standard input, or with no bytes its end. It is safe to send twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputBlock {
    pub offset: u64,
    pub bytes: Bytes,
}

impl GangCall {
    pub fn is_allowed(self, caller: Peer, callee: Peer) -> bool {
        let is_same_site = caller.site == callee.site;
        match self {
            Self::Siding(Siding { far, .. }) => match (caller.role, callee.role) {
                (Role::Node, Role::Gateway) => is_same_site && far.role == Role::Gateway,
                (Role::Gateway, Role::Gateway) => true,
                (Role::Gateway, Role::Node) => is_same_site,
                _ => false,
            },
            _ if callee.role != Role::Gateway => false,
            Self::Join(_) => caller.role == Role::Node && is_same_site,
            Self::Fences
            | Self::Tunnel(_)
            | Self::Console(..)
            | Self::Blocks
            | Self::Folder
            | Self::Cut => caller.role == Role::Gateway,
        }
    }
}
