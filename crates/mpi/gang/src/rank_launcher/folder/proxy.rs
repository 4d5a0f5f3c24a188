//! A mount's requests to its site proxy. They arrive in the order in which they were made.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    io,
    ops::Range,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use gridspan_folder::{InodeId, Store};
use gridspan_transport::wire;
use tokio::sync::{OnceCell, mpsc, oneshot, watch};

use super::Folder;
use crate::{
    folder_protocol::{Answer, BlockWanted, Recall, Request, ToMount, exchange, receive_block},
    lock,
    mux::Mux,
    protocol::ChannelToProxy,
};

/// Linux reads a block in parts, and keeps them itself. So these only bridge its reads.
const RECENT_BLOCKS: usize = 64;

/// `None` if it has been freed.
type Block = Arc<OnceCell<Option<Bytes>>>;

/// A mount's side of its channels to the site proxy.
pub struct Proxy {
    mux: Mux,
    calls: Mutex<Calls>,
    /// The requests to record a change that have not been answered.
    unrecorded: watch::Sender<BTreeSet<u64>>,
    recent: Mutex<VecDeque<((Store, u64), Block)>>,
}

struct Calls {
    made: u64,
    waiting: HashMap<u64, oneshot::Sender<Answer>>,
    /// Unbounded, since a rank waits for each.
    outbox: mpsc::UnboundedSender<(u64, Request)>,
    to_send: Option<mpsc::UnboundedReceiver<(u64, Request)>>,
}

impl Proxy {
    pub fn new(mux: Mux) -> Self {
        let (outbox, to_send) = mpsc::unbounded_channel();
        let calls = Calls { made: 0, waiting: HashMap::new(), outbox, to_send: Some(to_send) };
        Self {
            mux,
            calls: Mutex::new(calls),
            unrecorded: watch::Sender::default(),
            recent: Mutex::default(),
        }
    }

    /// The request is sent whether or not the future is polled. Without a site proxy it never ends.
    pub fn ask(&self, request: Request) -> impl Future<Output = Answer> + use<> {
        let ((answering, answer), calls) = (oneshot::channel(), &mut *lock(&self.calls));
        calls.made += 1;
        calls.waiting.insert(calls.made, answering);
        if matches!(&request, Request::Submit(_, submission) if submission.record().is_some()) {
            self.unrecorded.send_modify(|it| _ = it.insert(calls.made));
        }
        let _ = calls.outbox.send((calls.made, request));
        async {
            let Ok(answer) = answer.await else { return std::future::pending().await };
            answer
        }
    }

    /// Returns once the site has every change that has been sent so far.
    pub async fn all_recorded(&self) {
        let (made, mut unrecorded) = (lock(&self.calls).made, self.unrecorded.subscribe());
        let _ = unrecorded.wait_for(|it| it.first().is_none_or(|&oldest| oldest > made)).await;
    }

    /// If this fails, the site proxy is gone.
    pub async fn recall(&self, recall: Recall) -> io::Result<()> {
        wire::read(&mut self.mux.open(&ChannelToProxy::Recall(recall)).await?).await
    }

    /// A block that another node has written. `run` is how far a rank has read without a jump.
    pub async fn block(
        &self,
        store: Store,
        block: u64,
        inode: InodeId,
        run: Range<u64>,
    ) -> io::Result<Option<Bytes>> {
        let cell = {
            let mut recent = lock(&self.recent);
            let known =
                recent.iter().find(|(key, _)| *key == (store, block)).map(|it| it.1.clone());
            known.unwrap_or_else(|| {
                recent.truncate(RECENT_BLOCKS - 1);
                recent.push_front(((store, block), Block::default()));
                recent[0].1.clone()
            })
        };
        let wanted = ChannelToProxy::Block(BlockWanted { store, block, inode, run });
        let fetch = || async { receive_block(&mut self.mux.open(&wanted).await?).await };
        cell.get_or_try_init(fetch).await.cloned()
    }
}

/// Carries the requests and their answers for as long as the site proxy is there.
pub async fn carry(folder: Arc<Folder>) {
    let (folder, proxy) = (&folder, &folder.proxy);
    let requests = lock(&proxy.calls).to_send.take().expect("a folder is mounted once");
    let take = |message| async move {
        match message {
            ToMount::Freed(freed) => folder.free(freed),
            ToMount::Answer(number, answer) => {
                proxy.unrecorded.send_if_modified(|it| it.remove(&number));
                lock(&proxy.calls).waiting.remove(&number).map(|caller| caller.send(answer).ok());
            }
        }
    };
    let carry =
        async { exchange(proxy.mux.open(&ChannelToProxy::Folder).await?, requests, take).await };
    if let Err(error) = carry.await {
        folder.halt(error, false).await
    }
}
