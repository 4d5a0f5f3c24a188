//! Written bytes on their way to a rank that reads them. A block from another site, or from a
//! checkpoint, enters the site once.

use std::{
    collections::HashMap,
    io,
    ops::Range,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use gridspan_folder::{InodeId, PieceId, Store, Tree};
use gridspan_model::Priority;
use gridspan_transport::Stream;
use tokio::{
    io::AsyncReadExt,
    sync::{OnceCell, Semaphore},
};

use crate::{
    folder_protocol::{BLOCK_BYTES, BlockWanted, FolderCall, blocks_of, receive_block, send_block},
    lock,
    mux::Channel,
    protocol::ChannelToLauncher,
    site_proxy::{SiteProxy, event::Event, files, spool::Key},
};

/// Blocks that are read ahead from one site at once: enough for 1 Gb/s at 250 ms.
const AHEAD_AT_ONCE: usize = 64;

/// The furthest that a site reads ahead of a rank, in blocks.
const MOST_AHEAD: usize = 512;

/// A block that is on its way, for all who wait for it. `None` if its node has freed it.
type Arrival = Arc<OnceCell<Option<Bytes>>>;

/// The blocks that a site is fetching from elsewhere.
pub struct Blocks {
    cache: Mutex<Cache>,
    /// By the site that holds the blocks, and last for the replicas.
    ahead: Vec<Semaphore>,
}

#[derive(Default)]
struct Cache {
    arriving: HashMap<Key, Arrival>,
    /// For each file, what was last planned to be read ahead.
    planned: HashMap<InodeId, Range<u64>>,
    /// The file of another site that was last read from its start.
    latest: Option<InodeId>,
}

impl Blocks {
    pub fn new(sites: usize) -> Self {
        let ahead = (0..=sites).map(|_| Semaphore::new(AHEAD_AT_ONCE)).collect();
        Self { cache: Mutex::default(), ahead }
    }
}

/// Answers a rank launcher. Any trouble halts the job, and the rank waits for that.
pub async fn supply(
    proxy: &Arc<SiteProxy>,
    wanted: BlockWanted,
    node: &mut Channel,
) -> io::Result<()> {
    read_ahead(proxy, &wanted)?;
    let bytes = get(proxy, wanted.store, wanted.block).await.inspect_err(|error| {
        proxy.note(Event::Lost(format!("{} could not fetch a rank's file: {error}", proxy.me())))
    })?;
    send_block(node, bytes.as_deref()).await
}

/// Answers another site.
pub async fn pass_on(
    proxy: &SiteProxy,
    piece: PieceId,
    block: u64,
    mut to: Stream,
) -> io::Result<()> {
    send_block(&mut to, from_node(proxy, piece, block).await?.as_deref()).await
}

/// `None` if the block has been freed.
pub async fn get(proxy: &SiteProxy, store: Store, block: u64) -> io::Result<Option<Bytes>> {
    if let Store::Piece(piece) = store
        && proxy.node_of.contains_key(&piece.rank)
    {
        return from_node(proxy, piece, block).await;
    }
    let arrival = lock(&proxy.shared_folder()?.blocks.cache)
        .arriving
        .entry(Key::Written(store, block))
        .or_default()
        .clone();
    arrival.get_or_try_init(|| obtain(proxy, store, block)).await.cloned()
}

/// From the spool, or else from wherever it lies.
async fn obtain(proxy: &SiteProxy, store: Store, block: u64) -> io::Result<Option<Bytes>> {
    let key = Key::Written(store, block);
    let mut bytes = proxy.spool.get(key).await;
    if bytes.is_none() {
        bytes = fetch(proxy, store, block).await?;
        proxy.spool.put(key, bytes.clone().unwrap_or_default()).await;
    }
    lock(&proxy.shared_folder()?.blocks.cache).arriving.remove(&key);
    Ok(bytes)
}

async fn from_node(proxy: &SiteProxy, piece: PieceId, block: u64) -> io::Result<Option<Bytes>> {
    receive_block(
        &mut proxy.mux_of(piece.rank)?.open(&ChannelToLauncher::Block(piece, block)).await?,
    )
    .await
}

async fn fetch(proxy: &SiteProxy, store: Store, block: u64) -> io::Result<Option<Bytes>> {
    let bytes = match store {
        Store::Piece(piece) => {
            let holder = proxy.gateway_of(piece.rank).ok_or(io::ErrorKind::InvalidInput)?;
            let call = FolderCall::Block(piece, block);
            receive_block(&mut proxy.call_about_folder(holder, Priority::Urgent, call).await?)
                .await?
        }
        Store::Pack(pack) => {
            let load = || async {
                let start = block.saturating_mul(BLOCK_BYTES).min(pack.bytes);
                let (range, mut bytes) = (start..pack.bytes.min(start + BLOCK_BYTES), Vec::new());
                let mut load = proxy.services.load(pack, range);
                load.read_to_end(&mut bytes).await.map(|_| Some(Bytes::from(bytes)))
            };
            files::retry_load(proxy, load).await?
        }
        Store::Original(_) => return Err(io::ErrorKind::InvalidInput.into()),
    };
    Ok(bytes)
}

/// A site reads ahead a quarter of what a rank has read without a jump. The submitter's site is
/// where the files are bound anyway, so there a rank that starts on a file is taken to want all of
/// it, and one that starts on a second file of a folder, the rest of that folder.
fn read_ahead(
    proxy: &Arc<SiteProxy>,
    BlockWanted { inode, run, .. }: &BlockWanted,
) -> io::Result<()> {
    let folder = proxy.shared_folder()?;
    let is_home = proxy.launch.work.folder.as_ref().is_some_and(|it| it.site == proxy.me().site);
    let (state, mut cache) = (folder.state(), lock(&folder.blocks.cache));
    let (tree, is_eager) = (state.mirror.head(), is_home && run.start == 0);
    let most = MOST_AHEAD as u64 * BLOCK_BYTES;
    let window = if is_eager { most } else { most.min((run.end - run.start) / 4) };
    // Planning walks the extents, so it resumes where it stopped.
    let planned = cache.planned.insert(*inode, run.end..run.end.saturating_add(window));
    let from = planned.filter(|it| it.contains(&run.end)).map_or(run.end, |it| it.end);
    let mut ranges = vec![(*inode, from..run.end.saturating_add(window))];
    let parent = |id| tree.inode(id).map(|it| it.parent);
    if is_eager
        && let Some(before) = cache.latest.replace(*inode)
        && before != *inode
        && parent(before) == parent(*inode)
    {
        ranges.extend(later_siblings(tree, *inode).map(|id| (id, 0..most)));
    }
    let stretches =
        ranges.into_iter().filter_map(|(id, range)| Some(tree.inode(id)?.stretches(range)));
    let sources = stretches.flatten().filter_map(|(range, source)| Some((range, source?)));
    let keys = sources.filter_map(|(range, source)| {
        let holder = match source.store {
            Store::Piece(piece) => usize::from(*proxy.site_of.get(piece.rank as usize)?),
            Store::Pack(_) => proxy.launch.parts.len(),
            Store::Original(_) => return None,
        };
        let blocks =
            blocks_of(source.locate(&range)).map(move |(block, _)| (holder, (source.store, block)));
        (holder != usize::from(folder.site)).then_some(blocks)
    });
    let mut seen = std::collections::HashSet::new();
    for (holder, (store, block)) in
        keys.flatten().filter(|it| seen.insert(*it)).take(2 * MOST_AHEAD)
    {
        let key = Key::Written(store, block);
        if !cache.arriving.contains_key(&key) && !proxy.spool.has(key) {
            let arrival = cache.arriving.entry(key).or_default().clone();
            let proxy_of_task = proxy.clone();
            proxy.spawn(async move {
                let _room = proxy_of_task.shared_folder()?.blocks.ahead[holder].acquire().await;
                arrival.get_or_try_init(|| obtain(&proxy_of_task, store, block)).await.map(drop)
            });
        }
    }
    Ok(())
}

/// The entries that follow this one in its folder, by name.
fn later_siblings(tree: &Tree, id: InodeId) -> impl Iterator<Item = InodeId> {
    let entries = tree.inode(id).and_then(|it| tree.entries(it.parent).ok());
    let all = entries.into_iter().flat_map(|it| it.values().copied());
    all.skip_while(move |&it| it != id).skip(1).take(MOST_AHEAD)
}
