//! What passes between a rank launcher and its site proxy, and between site proxies.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use gridspan_folder::{Clock, PieceId};
use gridspan_launcher::Build;
use gridspan_model::{
    Peer, Priority, Route, Site,
    folder::RawPath,
    job::Blob,
    mpi::{Folder, Mpi, Part, Rank},
};
use gridspan_protocol::{
    call::ReaderKey,
    gang::{Contents, Failure, FileSet, Layout, TunnelRequest, Waiting},
};
use gridspan_rank::protocol::RecentCall;
use serde::{Deserialize, Serialize};

use super::folder_protocol::{BlockWanted, Recall};

/// How often each side of a control channel says that it is alive.
pub const HEARTBEAT: Duration = Duration::from_secs(1);

/// Fails once the other end has been silent for `limit` of this process's own running time. Two ends
/// that were frozen together have missed nothing of each other, and still have the ranks' files.
pub async fn hear_within<T>(
    limit: Duration,
    hearing: impl Future<Output = std::io::Result<T>>,
) -> std::io::Result<T> {
    let mut hearing = std::pin::pin!(hearing);
    let mut left = limit;
    while !left.is_zero() {
        let began = std::time::Instant::now();
        if let Ok(heard) = tokio::time::timeout(left.min(HEARTBEAT), &mut hearing).await {
            return heard;
        }
        left = left.saturating_sub(began.elapsed().min(HEARTBEAT * 2));
    }
    Err(std::io::ErrorKind::TimedOut.into())
}

/// The purpose of a channel that a rank launcher opens to its site proxy.
#[derive(Debug, Serialize, Deserialize)]
pub enum ChannelToProxy {
    /// The first: a [`LaunchSpec`] comes back, and then `ToRankLauncher` and `FromRankLauncher`
    /// pass.
    Control,
    Tunnel(TunnelRequest, Priority, Route),
    /// One of the job's files or of its checkpoint's, whose bytes come back.
    Want(Blob),
    Network,
    ClientApi,
    /// Any number of [`BlockRead`]s at once, each answered with a `Bulk<Refusal>`.
    Base,
    /// The requests of the shared folder's mount.
    Folder,
    Block(BlockWanted),
    /// Joins the site's tree of readers. The parent comes back, as an `Option<Reader>`.
    Parent(Reader),
    /// This rank is in `gridspan_checkpoint()`, perhaps with a reason to take none. Answered with
    /// `()` when it may go on.
    Arrive(Rank, Option<String>),
    /// The node's ranks have all exited, in a job that may be run again. It says whether one has asked
    /// for that, and is answered with the checkpoint of the next run, if there is to be one.
    Exit {
        wants_rerun: bool,
    },
    /// A rank will call `gridspan_checkpoint()` no more. Not answered.
    Leave,
    /// A rank's latest collective calls within the site, to be compared with other ranks'.
    Calls(Rank, Vec<RecentCall>),
    /// Answered with `()` once all the job's other nodes have done it.
    Recall(Recall),
    /// Answered with whether the job has been cancelled.
    IsCancelled,
}

/// Where a rank launcher passes on the blocks that it reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reader {
    pub address: SocketAddr,
    pub key: ReaderKey,
}

/// Asks for one block of one version of a file in the base layer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockRead {
    pub path: RawPath,
    pub stamp: u64,
    pub file_bytes: u64,
    pub block: u64,
}

/// The purpose of a channel that a site proxy opens to a rank launcher.
#[derive(Debug, Serialize, Deserialize)]
pub enum ChannelToLauncher {
    Tunnel(TunnelRequest),
    /// A file that the rank launcher has listed, whose bytes come back.
    Give(Blob),
    /// Rank 0's standard input.
    Input,
    /// A block of what a rank here has written. It comes back as a sent file.
    Block(PieceId, u64),
    /// Answered once it is done, with any reason why no cut may be made now.
    Sweep(Sweep),
    /// Answered with `()` once it is done.
    Recall(Recall),
}

/// What every node of a gang is to do for a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sweep {
    /// The restart file is finished: publish, and announce the next change to the restart state.
    Arm,
    /// A cut is about to be made: publish, and until the next sweep publish each write at once.
    Prepare,
    /// It has been made, and has this number. What ranks print from now on comes after it.
    Taken(u64),
    Skipped,
}

/// What one site proxy asks of another about checkpoints. Each gets a [`CutAnswer`].
#[derive(Debug, Serialize, Deserialize)]
pub enum CutCall {
    /// As [`ChannelToProxy::Arrive`], with a clock that covers what the rank has written.
    Arrive(Rank, Option<String>, Clock),
    Leave,
    Sweep(Sweep),
    /// As [`ChannelToProxy::Exit`], for so many ranks, with a clock that covers what they have written.
    Exit {
        ranks: usize,
        wants_rerun: bool,
        clock: Clock,
    },
}

/// What a site proxy answers to a [`CutCall`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CutAnswer {
    /// Covers all that its nodes have published.
    pub clock: Clock,
    /// What one of them has answered to a sweep.
    pub objection: Option<String>,
    /// For ranks that have exited: the checkpoint from which they are to be run again.
    pub rerun_from: Option<u64>,
}

/// All that a rank launcher needs to know to start its ranks.
#[derive(Debug, Serialize, Deserialize)]
pub struct LaunchSpec {
    pub owner: Peer,
    pub secret: u64,
    pub work: Arc<Mpi>,
    pub parts: Vec<Part>,
    /// The rank launcher's ranks, and the restart files of each.
    pub ranks: BTreeMap<Rank, Folder>,
    /// How many of the node's slots they have: one each, unless they were placed by speed or a restart has found too few.
    pub slots: usize,
    pub checkpoint: u64,
    /// Goes with the restart files in `ranks`.
    #[serde(default)]
    pub layouts: BTreeMap<Rank, Layout>,
    /// Those of the job's first incarnation.
    pub first_parts: Vec<Part>,
}

impl LaunchSpec {
    /// How many ranks are on this one's slot. They are dealt to the slots in turn.
    pub fn sharers(&self, rank: Rank) -> u32 {
        let slot = self.ranks.range(..rank).count() % self.slots;
        (self.ranks.len() - slot).div_ceil(self.slots) as u32
    }
}

/// A message from a site proxy on the control channel.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToRankLauncher {
    Heartbeat,
    /// Every rank launcher's contribution to the oldest fence that is open.
    Fence(Contribution),
    /// Answered once all that the ranks have printed so far is sent.
    List(FileSet),
    Stop,
}

/// A message from a rank launcher on the control channel.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromRankLauncher {
    Heartbeat,
    Fence(Contribution),
    Printed(Stream, Bytes),
    /// Every rank here has taken this checkpoint.
    Taken(u64),
    Listed(FileSet, Contents),
    /// Every rank here has exited with success.
    Finished(Waiting),
    /// All the job's ranks have exited, and are to be run again from this checkpoint.
    Rerun(u64),
    Failed(Failure),
    Lost(String),
    Stopped,
    /// Its ranks have been killed, and their stores through mappings are still arriving.
    Storing,
}

/// Where a rank has printed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Stream {
    /// After so many checkpoints.
    Output(u64),
    Error,
}

/// The data that some rank launchers contribute to a fence. The first fence comes before any rank
/// is started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contribution {
    pub addresses: Vec<(Rank, Ipv4Addr)>,
    /// Each build of MPI, and one site that has it.
    pub builds: BTreeMap<Option<Build>, Site>,
    /// The ports on which ranks have begun to listen.
    pub listeners: Vec<(Rank, u16)>,
    /// The MPI library's own data.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
    /// A rank that will never come, because it exited without calling `MPI_Init`.
    pub absent: Option<Rank>,
    /// Between sites: what the sender's ranks may know of the shared folder.
    #[serde(default)]
    pub clock: Clock,
}

impl FromIterator<Contribution> for Contribution {
    fn from_iter<T: IntoIterator<Item = Contribution>>(contributions: T) -> Self {
        contributions.into_iter().fold(Self::default(), |mut all, contribution| {
            all.addresses.extend(contribution.addresses);
            all.builds.extend(contribution.builds);
            all.listeners.extend(contribution.listeners);
            all.data.extend(contribution.data);
            all.absent = all.absent.or(contribution.absent);
            all
        })
    }
}

#[cfg(test)]
gridspan_schema::keep!(gangs, Sent: ChannelToProxy, ChannelToLauncher, LaunchSpec, ToRankLauncher, FromRankLauncher, Contribution, BlockRead, CutCall);
