//! Runs MPI jobs: a [`rank_launcher`] on each node, and a [`site_proxy`] on one gateway of each
//! site.
//!
//! ```text
//! rank ── rank launcher ══ site proxy ═══ fabric ═══ site proxy ══ rank launcher ── rank
//! ```
//!
//! A rank launcher has one connection to its site proxy however many tunnels its ranks open, and
//! that connection belongs to one incarnation of one job. So nothing can pass between incarnations
//! or jobs. Bulk may also take the sites' other gateways, by a key that only its tunnel's ends know.

mod folder_protocol;
pub mod mux;
mod protocol;
mod pump;
pub mod rank_launcher;
mod redial;
pub mod site_proxy;
mod striping;

pub use self::redial::Redial;

use std::{
    fs::File,
    io::{self, Read},
    ops::Range,
    os::fd::AsRawFd,
    path::Path,
    sync::{Mutex, MutexGuard},
};

use bytes::Bytes;
use futures::future::try_join_all;
use gridspan_executor::sandbox::Pinned;
use gridspan_io::{tasks, transfer};
use gridspan_model::{
    Digest,
    base::{BLOCK_BYTES, Refusal},
    job::Blob,
};
use gridspan_protocol::client_api::Marks;
use gridspan_storage::base::is_state;
use rustix::fs::{Mode, OFlags};

/// The blocks that one node may ask for at once. It so holds 8 MB of another host's memory at most.
const READS_AT_ONCE: usize = 32;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// Whether this host has the marked folders, at paths that lead through no link.
pub fn are_here(marks: &Marks) -> bool {
    pin(marks).is_some()
}

/// The marked folders. Each is opened once, so that its mark and its identity are the same folder's.
fn pin(marks: &Marks) -> Option<Vec<(Pinned, File)>> {
    let pin = |folder: &std::path::PathBuf| {
        let flags = OFlags::PATH | OFlags::DIRECTORY;
        let opened = File::from(rustix::fs::open(folder, flags, Mode::empty()).ok()?);
        let name = Path::new("/proc/self/fd").join(opened.as_raw_fd().to_string());
        let target = name.join(&marks.name).read_link().ok()?;
        (name.read_link().ok()? == *folder && target == marks.user.to_string()).then_some(())?;
        Some((Pinned::new(folder.clone(), &opened).ok()?, opened))
    };
    let is_mark = is_state(marks.name.as_ref()) && !marks.name.contains('/');
    is_mark.then(|| marks.folders.iter().map(pin).collect())?
}

fn identify(path: &Path) -> io::Result<Blob> {
    identify_bytes(File::open(path)?)
}

fn identify_bytes(bytes: impl Read) -> io::Result<Blob> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(bytes)?;
    Ok(Blob { digest: Digest(hasher.finalize().into()), bytes: hasher.count() })
}

/// A range of a file of the base layer, cut from its blocks.
async fn read_blocks<F: Future<Output = Result<Bytes, Refusal>>>(
    range: Range<u64>,
    file_bytes: u64,
    block: impl Fn(u64) -> F,
) -> Result<Bytes, Refusal> {
    let (first, end) = (range.start / BLOCK_BYTES, range.end.min(file_bytes));
    if range.start >= end {
        return Ok(Bytes::new());
    }
    let mut blocks = try_join_all((first..end.div_ceil(BLOCK_BYTES)).map(block)).await?;
    let whole = if blocks.len() == 1 { blocks.remove(0) } else { blocks.concat().into() };
    let within = |offset: u64| whole.len().min((offset - first * BLOCK_BYTES) as usize);
    Ok(whole.slice(within(range.start)..within(end)))
}
