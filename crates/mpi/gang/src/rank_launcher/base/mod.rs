//! A node's reads of the base layer, a block at a time.
//!
//! The nodes of a site that read long stretches form a [`tree`]. A node asks its parent first, which
//! answers if it has the block or is about to read it, and else the site proxy. So where all read the
//! same at about one time, a block leaves the gateway twice, and no node fetches what only another wants.

#[cfg(test)]
mod tests;
mod tree;

use std::{
    collections::VecDeque,
    future::pending,
    io,
    ops::Range,
    path::Path,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use gridspan_model::{
    base::{BLOCK_BYTES, Refusal},
    folder::{Original, RawPath},
};
use gridspan_transport::rpc::{self, Bulk, Caller};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::sync::CancellationToken;

pub use self::tree::{Readers, start};
use crate::{
    READS_AT_ONCE, lock,
    mux::Mux,
    protocol::{BlockRead, ChannelToProxy},
    read_blocks,
    redial::Redial,
    retry::retry,
};

/// Linux reads a block in parts, and keeps them itself. These bridge its reads, and are what a
/// child may lag behind.
const RECENT_BLOCKS: usize = 64;

/// Linux reads only 128 KB ahead. This hides the trip to the gateway, with up to 6 blocks.
const BEHIND_FOR_ONE_AHEAD: usize = 10;

/// How far beyond its own ranks a node fetches for a child.
const LEAD_BLOCKS: u64 = 24;

type Block = Result<Bytes, Refusal>;

type Arrival = Shared<BoxFuture<'static, Block>>;

/// `None` if the node has no parent but the gateway. It is never dialled again, so a parent that
/// fails delays its child once.
type Parent = Option<Caller<BlockRead, Bulk<()>>>;

/// The user's files, as one rank launcher reads them.
pub struct Base {
    mux: Mux,
    proxy: Redial<BlockRead, Bulk<Refusal>>,
    /// The node joins the tree when this is first polled.
    parent: Shared<BoxFuture<'static, Parent>>,
    over: CancellationToken,
    /// The newest first.
    recent: Mutex<VecDeque<Recent>>,
}

/// A block that is here or on its way.
struct Recent {
    read: BlockRead,
    arrival: Arrival,
    /// A rank here has asked for it.
    is_read: bool,
}

impl Base {
    fn new(mux: Mux, parent: BoxFuture<'static, Parent>, over: CancellationToken) -> Arc<Self> {
        let (proxy, recent) = Default::default();
        Arc::new(Self { mux, proxy, parent: parent.shared(), over, recent })
    }

    /// Short at the file's end. It waits for as long as the file is out of reach.
    pub async fn read(self: &Arc<Self>, path: &Path, file: &Original, range: Range<u64>) -> Block {
        let (path, stamp, file_bytes) = (RawPath::new(path), file.stamp, file.bytes);
        let at = |block| BlockRead { path: path.clone(), stamp, file_bytes, block };
        let block = |block: u64| {
            let (read, recent) = (at(block), &mut *lock(&self.recent));
            let behind = || recent.iter().flat_map(|it| distance(&it.read, &read));
            let is_sequential = behind().any(|it| it == 1);
            let behind = behind().filter(|&it| it > 0).count();
            let depth = if is_sequential { 1 + behind / BEHIND_FOR_ONE_AHEAD } else { 0 };
            let this = self.entry(recent, read, is_sequential);
            this.is_read = true;
            let arrival = this.arrival.clone();
            for ahead in (block + 1..file_bytes.div_ceil(BLOCK_BYTES)).take(depth) {
                self.entry(recent, at(ahead), true);
            }
            arrival
        };
        read_blocks(range, file_bytes, block).await
    }

    /// A child learns of a refusal from the site proxy, like of any block that is not here.
    async fn serve_child(self: Arc<Self>, child: impl AsyncRead + AsyncWrite) -> io::Result<()> {
        let answer = |read: BlockRead| {
            let recent = &mut *lock(&self.recent);
            let reach = |it: &Recent| if it.is_read { LEAD_BLOCKS } else { 0 };
            let is_due =
                recent.iter().any(|it| distance(&it.read, &read).is_some_and(|n| n <= reach(it)));
            let arrival = is_due.then(|| self.entry(recent, read, true).arrival.clone());
            async move { Bulk(async { arrival.ok_or(())?.await.map_err(drop) }.await) }
        };
        let serve = rpc::serve(child, READS_AT_ONCE, answer);
        self.over.run_until_cancelled(serve).await.unwrap_or(Ok(()))
    }

    /// Starts to fetch the block, unless it is among the recent ones.
    fn entry<'a>(
        self: &Arc<Self>,
        recent: &'a mut VecDeque<Recent>,
        read: BlockRead,
        asks_parent: bool,
    ) -> &'a mut Recent {
        if let Some(at) = recent.iter().position(|it| distance(&it.read, &read) == Some(0)) {
            return &mut recent[at];
        }
        let fetch = self.clone().fetch(read.clone(), asks_parent);
        let task = tokio::spawn(self.over.clone().run_until_cancelled_owned(fetch));
        let arrival = async {
            let Ok(Some(block)) = task.await else { return pending().await };
            block
        };
        recent.truncate(RECENT_BLOCKS - 1);
        recent.push_front(Recent { read, arrival: arrival.boxed().shared(), is_read: false });
        &mut recent[0]
    }

    async fn fetch(self: Arc<Self>, read: BlockRead, asks_parent: bool) -> Block {
        if asks_parent
            && let Some(parent) = self.parent.clone().await
            && let Some(Bulk(Ok(bytes))) = parent.call(read.clone()).await
        {
            return Ok(bytes);
        }
        let ask = || {
            let mux = self.mux.clone();
            let caller = self.proxy.caller(async move { mux.open(&ChannelToProxy::Base).await });
            let read = read.clone();
            async move { caller.call(read).await.ok_or(()) }
        };
        retry(ask).await.0
    }
}

/// By how many blocks `to` follows `from`, if it does so in the same version of one file.
fn distance(from: &BlockRead, to: &BlockRead) -> Option<u64> {
    let is_same_version = (from.stamp, from.file_bytes) == (to.stamp, to.file_bytes);
    to.block.checked_sub(from.block).filter(|_| is_same_version && from.path == to.path)
}
