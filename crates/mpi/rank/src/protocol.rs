//! What passes over a rank's socket. Each connection carries one [`Request`].

use std::{
    io::{self, Read, Write},
    net::{Ipv4Addr, SocketAddrV4},
    ops::Range,
    time::Duration,
};

use gridspan_model::{Priority, Route, codec, folder::Consulted, mpi::Rank};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::libraries::Build;

/// Names the rank's socket, in Linux's abstract namespace. Each rank of each incarnation has its
/// own, so the socket itself says who is asking.
pub const SOCKET_VARIABLE: &str = "GRIDSPAN_RANK_SOCKET";
/// The inode of the launcher's pipe, if the rank's standard output is that and no terminal.
pub const OUTPUT_PIPE_VARIABLE: &str = "GRIDSPAN_OUTPUT_PIPE";
/// The folder of the rank's restart files.
pub const CHECKPOINT_VARIABLE: &str = "GRIDSPAN_CHECKPOINT";
/// The folder that all the job's ranks share.
pub const FOLDER_VARIABLE: &str = "GRIDSPAN_FOLDER";
/// The rank's own copy of the user's folder, if the job shares none.
pub const COPY_VARIABLE: &str = "GRIDSPAN_FOLDER_COPY";
/// The site whose disks the shared folder shows.
pub const FOLDER_SITE_VARIABLE: &str = "GRIDSPAN_FOLDER_SITE";
/// The `ioctl` that asks a file in that folder or in an export for the stamp of the user's file whose
/// bytes it has, as 8 bytes in the machine's order. It fails if the job has made or changed the file.
/// This is `_IOR('G', 0xe1, u64)`.
pub const ORIGINAL_STAMP_IOCTL: u32 = 0x8008_47e1;
/// The `ioctl` that does `flock` across the job on a folder there, given `LOCK_SH`, `LOCK_EX` or
/// `LOCK_UN`. It fails with EAGAIN if another's lock stays for a second. This is `_IOW('G', 0xe2, int)`.
pub const LOCK_FOLDER_IOCTL: u32 = 0x4004_47e2;
/// The `ioctl` that comes before the close of a folder's descriptor, of which Linux tells no mount
/// in time. It returns once all that a lock on it may guard is published. This is `_IO('G', 0xe3)`.
pub const CLOSE_FOLDER_IOCTL: u32 = 0x47e3;
/// The third argument of a `flock` whose caller tells the mount of its locks on folders.
pub const FOLDER_LOCK_MARK: i32 = 0x47e2_f10c;
/// The pattern of `--checkpoint-each`, as a plain glob.
pub const EACH_VARIABLE: &str = "GRIDSPAN_CHECKPOINT_EACH";
/// The pattern of `--checkpoint-on`, as a plain glob.
pub const ON_VARIABLE: &str = "GRIDSPAN_CHECKPOINT_ON";

/// Set if messages may reach the rank through shared memory or RDMA, which do not wake a sleeper.
pub const SPIN_VARIABLE: &str = "GRIDSPAN_MPI_SHARED_MEMORY";
/// Set if the rank's MPI may reach all others without TCP.
pub const NATIVE_VARIABLE: &str = "GRIDSPAN_MPI_NATIVE";

/// The largest answer is all [`Values`](crate::values::Values), at a few hundred bytes a rank.
const MAX_VALUE_BYTES: u64 = 256 << 20;

/// A rank's request to the node that started it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered with a [`World`](crate::World).
    World,
    /// Answered with a [`Network`](gridspan_model::Network).
    Network,
    /// Not answered: the connection becomes the stream.
    Open { to: Rank, tag: u64, priority: Priority, route: Route },
    /// Answered with an [`Arrival`] once there is one. The connection then becomes its stream.
    Accept,
    /// Never answered: the job fails.
    Abort(String),
    /// The rank's MPI listens on this TCP port. Answered with `()`.
    Listening(u16),
    /// Answered with the [`stand_in`] to connect to instead, or `None` if the address is not that
    /// of a rank at another site.
    Connect(SocketAddrV4),
    /// The rank is in `gridspan_checkpoint()`. Answered with `()` once all have been.
    Checkpoint,
    /// Not answered: the connection becomes one to the gateway's client API, as the job's owner.
    ClientApi,
    /// The rank is entering `MPI_Init` with this MPI. Answered with `()`.
    Loaded(Build),
    /// The rank has `waited` for so much of the time since `MPI_Init`. Answered with `()`.
    Finalizing { waited: Duration, elapsed: Duration, most_memory_bytes: u64 },
    /// The rank is entering `MPI_Finalize`, and takes no more checkpoints. Answered with `()`.
    Leaving,
    /// The rank's latest collective calls within its site, oldest first. Answered with `()`. If
    /// another rank's differ, the job fails.
    Calls(Vec<RecentCall>),
    /// The process that is entering `MPI_Init`, by the id that it sees. A script may have started
    /// it. Answered with `()`.
    Process(u32),
    /// The rank may be finishing a restart file after so many blocking collective calls of all ranks,
    /// and so many sends and receives since the last of those. Answered with `()`.
    Progress { collective: u64, messages: u64 },
    /// Comes before a checkpoint or the end of a restart file. Answered with `()`.
    Unflushed(Vec<UnflushedFile>),
    /// The rank has looked for the input of a job that it submits. Answered with `()`.
    Consulted(Consulted),
    /// A write to a file on this device has lacked room. Answered with `()`.
    LackedRoom { device: u64 },
}

/// A file for which a rank holds bytes that only the program itself can write out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnflushedFile {
    pub name: String,
    pub inode: u64,
    /// It is whole only once it is closed. Any other is after its next write.
    pub is_compressed: bool,
}

/// How many calls a rank reports at once.
pub const RECENT_CALLS: usize = 64;

/// A collective call, in words that are the same at all ranks that agree on it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecentCall {
    pub communicator: String,
    /// Equal calls in a row count as one.
    pub numbers: Range<u64>,
    pub what: String,
}

/// The origin of a stream that another rank has opened.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub from: Rank,
    pub tag: u64,
}

/// 127.64.0.0/10, which holds an address for each of four million ranks.
const STAND_INS: u32 = 0x7f40_0000;
const STAND_IN_MASK: u32 = 0xffc0_0000;

/// The loopback address that represents a rank at another site on this node. Since the address
/// names the rank, a tunnelled socket needs no header and no table.
pub fn stand_in(rank: Rank) -> Ipv4Addr {
    Ipv4Addr::from_bits(STAND_INS | rank)
}

/// The inverse of [`stand_in`].
pub fn standing_in_for(address: Ipv4Addr) -> Option<Rank> {
    (address.to_bits() & STAND_IN_MASK == STAND_INS).then_some(address.to_bits() & !STAND_IN_MASK)
}

/// A little-endian `u32` length and then the value, as on the fabric.
pub fn frame<T: Serialize>(value: &T) -> io::Result<Vec<u8>> {
    let mut frame = codec::append(value, vec![0; 4]);
    let length = u32::try_from(frame.len() - 4).map_err(io::Error::other)?;
    frame[..4].copy_from_slice(&length.to_le_bytes());
    Ok(frame)
}

pub fn write<T: Serialize>(mut stream: impl Write, value: &T) -> io::Result<()> {
    stream.write_all(&frame(value)?)
}

/// Reads one value and not a byte more.
pub fn read<T: DeserializeOwned>(mut stream: impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let mut body = Vec::new();
    stream.take(MAX_VALUE_BYTES.min(u32::from_le_bytes(length).into())).read_to_end(&mut body)?;
    Ok(codec::decode(&body)?)
}

#[cfg(test)]
gridspan_schema::keep!(ranks, Sent: Request, Arrival, crate::World, crate::values::Values);
