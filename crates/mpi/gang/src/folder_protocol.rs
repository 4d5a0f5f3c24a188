//! What rank launchers, site proxies and the sequencer say about a job's shared folder.

use std::{
    io,
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use gridspan_folder::{
    Calls, Change, Clock, Found, Freed, InodeId, Intent, Lock, LockOwner, Logged, Operation,
    Packed, PieceId, Place, Refusal, Role, Store, Stretch,
};
use gridspan_model::{
    folder::{Kind, Modified, RawPath},
    mpi::Rank,
};
use gridspan_protocol::gang::FileSet;
use gridspan_transport::wire;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::mpsc::UnboundedReceiver,
};

/// The unit in which written bytes travel, are cached and are given back to a disk.
pub const BLOCK_BYTES: u64 = 512 << 10;

/// The most stretches or names in one message, which keeps it far below the limit of a frame.
pub const PAGE: usize = 8192;

/// While a rank's copy of the folder is being returned, its files wait under names that begin so.
pub const STAGED_PREFIX: &str = ".gridspan-job-+rank-";

/// A rank launcher's request. It is sent with a number, which its answer repeats.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    LookUp(Place),
    /// The attributes, and at most so many stretches from this offset on.
    Describe {
        inode: InodeId,
        from: u64,
        stretches: usize,
    },
    Entries {
        folder: InodeId,
        after: Option<RawPath>,
        /// Whether a rank is to learn them.
        is_browsing: bool,
    },
    /// Whether a change must be announced.
    Role(Intent),
    Submit(Rank, Submission),
    /// Where a folder is now.
    Path(InodeId),
    /// This rank's node may map the file. Answered once all sites know.
    MayMap(InodeId, Rank),
}

/// What only the sequencer can do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Submission {
    /// Puts a listing of one of the user's folders in the log. If a rank only looks for a name in
    /// it, which it could on the disk, a folder that may only be entered fails the job.
    List {
        folder: InodeId,
        is_for_name: bool,
    },
    Operate(Operation),
    /// A change that cannot be refused.
    Record(Change),
    /// The same, for a write of joined stores over the stretches that the node had read there.
    RecordJoined(Change, Vec<Stretch>),
    /// The node cannot tell whether its ranks have stored to this range of a mapped file.
    Skip(InodeId, Range<u64>),
    /// If it `waits`, it is refused only after a while, and the rank launcher may ask again.
    Lock {
        lock: Lock,
        waits: bool,
    },
    TestLock(Lock),
    /// A rank is about to change the restart state. Answered once any cut that this fires is made.
    Announce(Role, Intent),
    /// Ends a change of [`Role::Restart`], after so many calls.
    End {
        finished: Option<InodeId>,
        calls: Calls,
    },
    /// Where a site has put its ranks' bytes.
    Packed {
        file_set: FileSet,
        packed: Packed,
        is_last: bool,
        /// Its ranks have left files in folders that go with the job.
        #[serde(default)]
        has_strays: bool,
    },
    /// As `Record`, for bytes that were written at this time, and have been held since.
    RecordHeld(Change, Modified),
    /// A descriptor through which this owner holds a lock has been closed, and may have been the last.
    MayUnlock(InodeId, LockOwner),
}

/// The answer to a [`Request`] or a [`Submission`].
pub type Answer = Result<Reply, Refusal>;

/// What a request that was not refused gets.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Inode(Attributes, Vec<Stretch>),
    Entries(Vec<(RawPath, InodeId, Kind)>),
    Conflict(Lock),
    Role(Option<Role>),
    Path(RawPath),
}

/// What a rank launcher is told of an inode.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attributes {
    pub id: InodeId,
    pub kind: Kind,
    pub mode: u32,
    pub modified: Modified,
    pub bytes: u64,
    /// Less than `bytes` if the file is known to have holes.
    pub stored_bytes: u64,
    pub links: u32,
    /// Differs whenever the contents do. It is 0 for one of the user's files that is unchanged.
    pub version: u64,
    pub is_writable: bool,
    /// It is one of the user's files, and had other names then.
    pub was_linked: bool,
    pub parent: InodeId,
    pub found: Option<Arc<Found>>,
    /// The rank that made it, if one did.
    #[serde(default)]
    pub maker: Option<Rank>,
}

/// A site proxy's message on a rank launcher's channel for the folder.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToMount {
    Answer(u64, Answer),
    Freed(Vec<Freed>),
}

/// A rank launcher's request for a block. It comes back as a sent file, or as none if it is freed.
#[derive(Debug, Serialize, Deserialize)]
pub struct BlockWanted {
    pub store: Store,
    pub block: u64,
    /// The file that a rank is reading, and how far it has read without a jump.
    pub inode: InodeId,
    pub run: Range<u64>,
}

/// The purpose of a stream from one site proxy to another.
#[derive(Debug, Serialize, Deserialize)]
pub enum FolderCall {
    /// Takes [`Ticket`]s, and gives [`FromSequencer`].
    Log,
    Block(PieceId, u64),
    /// With what the caller's ranks may know of. Answered with `()`.
    Recall(Recall, Clock),
    /// A node of the caller's may map the file. Answered with the callee's clock.
    MayMap(InodeId),
}

/// What one node has changed, and Linux may still have as it was on the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Recall {
    /// A rank has synced its stores to these ranges of a mapped file, in order. Their pages are to be
    /// dropped, with those between.
    Pages(InodeId, Vec<Range<u64>>),
    /// The same for what it has written by other means. Only nodes that may map the file are told.
    Written(InodeId, Range<u64>),
    /// The same for one write with `O_DSYNC`. The file's maker is not told for that alone, or each
    /// write of MPI-IO would cross a link.
    Synced(InodeId, Range<u64>),
    /// A rank has moved this folder.
    Place(InodeId),
}

/// A submission, with its place among those of its site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ticket {
    pub number: u64,
    pub rank: Rank,
    pub time: Modified,
    pub submission: Submission,
}

/// A message on the log's stream. An answer follows the changes that it rests on.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromSequencer {
    /// The site's ticket of this number has taken effect.
    Applied {
        site: u16,
        ticket: u64,
        logged: Option<Logged>,
    },
    Answer(u64, Answer),
}

impl Submission {
    /// Whether the site proxy answers at once. Messages then carry its ticket to the other sites.
    pub fn is_certain(&self) -> bool {
        self.record().is_some()
            || matches!(
                self,
                Self::Skip(..)
                    | Self::MayUnlock(..)
                    | Self::Lock { lock: Lock { kind: None, .. }, .. }
            )
    }

    /// The change that it puts in the log as it is.
    pub fn record(&self) -> Option<&Change> {
        match self {
            Self::Record(change) | Self::RecordJoined(change, _) | Self::RecordHeld(change, _) => {
                Some(change)
            }
            _ => None,
        }
    }
}

/// The blocks that hold a range of a store, each with the part of it that is in the range.
pub fn blocks_of(range: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    (range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)).map(move |block| {
        let within = |at: u64| at.saturating_sub(block * BLOCK_BYTES).min(BLOCK_BYTES) as usize;
        (block, within(range.start)..within(range.end))
    })
}

pub fn nanoseconds(time: SystemTime) -> Modified {
    let clamped = |it: Duration| it.as_nanos().min(Modified::MAX as u128) as Modified;
    time.duration_since(UNIX_EPOCH).map_or_else(|before| -clamped(before.duration()), clamped)
}

/// Sends the `outgoing` messages, and meanwhile gives each that arrives to `take`, one at a time.
pub async fn exchange<T: DeserializeOwned, F: Future<Output = ()>>(
    stream: impl AsyncRead + AsyncWrite,
    mut outgoing: UnboundedReceiver<impl Serialize>,
    mut take: impl FnMut(T) -> F,
) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let receive = async {
        loop {
            take(wire::read(&mut reader).await?).await;
        }
    };
    tokio::select! {
        outcome = receive => outcome,
        outcome = send_all(&mut writer, &mut outgoing) => outcome,
    }
}

/// Writes the messages as they come, and all that have come meanwhile at once.
async fn send_all<T: Serialize>(
    stream: &mut (impl AsyncWrite + Unpin),
    messages: &mut UnboundedReceiver<T>,
) -> io::Result<()> {
    let mut batch = Vec::new();
    while messages.recv_many(&mut batch, 64).await > 0 {
        let mut frames = Vec::new();
        for message in batch.drain(..) {
            wire::write(&mut frames, &message).await?;
        }
        stream.write_all(&frames).await?;
        stream.flush().await?;
    }
    Ok(())
}

pub async fn send_block(
    stream: &mut (impl AsyncWrite + Unpin),
    block: Option<&[u8]>,
) -> io::Result<()> {
    wire::write(stream, &block.map(|it| it.len() as u64)).await?;
    stream.write_all(block.unwrap_or_default()).await?;
    stream.shutdown().await
}

pub async fn receive_block(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<Bytes>> {
    let Some(length) = wire::read::<Option<u64>>(stream).await? else { return Ok(None) };
    let mut bytes = vec![0; length.min(BLOCK_BYTES) as usize];
    stream.read_exact(&mut bytes).await?;
    Ok(Some(bytes.into()))
}

#[cfg(test)]
gridspan_schema::keep!(folder, Sent: Request, ToMount, FolderCall, Ticket, FromSequencer);
