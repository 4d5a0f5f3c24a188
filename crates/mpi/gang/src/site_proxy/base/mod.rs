//! The base layer of a job's folder at one site: the user's unchanged files, and the exports of the
//! submitter's site. Until the job is cancelled, every call waits for as long as what it needs is
//! out of reach.

mod blocks;
mod links;

use std::{
    collections::{HashMap, HashSet},
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use gridspan_model::{
    Digest, Peer, Route,
    base::{Answer, BLOCK_BYTES, EXTENT_BLOCKS, Listing, Query, Question, Refusal},
    export::Access,
    folder::{Original, RawPath},
};
use gridspan_protocol::gang::{BaseReader, BlockCall};
use gridspan_storage::base::digest_of_blocks;
use gridspan_transport::{
    Stream,
    rpc::{self, Bulk},
};
use tokio::{
    task::JoinHandle,
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

use self::{
    blocks::{Arrival, File, Progress},
    links::Links,
};
use super::{Cache, SiteProxy, spool::Spool};
use crate::{
    READS_AT_ONCE, lock,
    mux::Channel,
    protocol::{BlockRead, Reader},
    read_blocks,
};

/// The gateway and each node pass a block on to this many nodes.
const CHILDREN: usize = 2;

/// Of another site, or to the origin: enough to fill 1 Gb/s at 250 ms.
const CALLS_AT_ONCE: usize = 128;

/// For how long a checkpoint waits for the submitter's site to confirm the files that were read.
const CHECK_PATIENCE: Duration = Duration::from_secs(5);

/// A wait that lasts this long is explained in the job's log.
const EXPLAIN_AFTER: Duration = Duration::from_secs(5);

/// A program that walks a forbidden tree must not flood the log.
const MAX_NOTES: usize = 20;

type Files = Arc<Mutex<HashMap<RawPath, Arc<File>>>>;

/// A site proxy's base layer. It has no files once the gang is over, or if the job shares no folder.
#[derive(Default)]
pub struct Base {
    running: Mutex<Option<Arc<Running>>>,
    files: Files,
    /// The site's tree of readers, in the order in which they joined it.
    readers: Mutex<Vec<Reader>>,
}

struct Running {
    proxy: Weak<SiteProxy>,
    over: CancellationToken,
    links: Links,
    cache: Box<dyn Cache>,
    spool: Arc<Spool>,
    files: Files,
    progress: Mutex<HashMap<RawPath, Progress>>,
    arriving: Mutex<HashMap<Digest, Arrival>>,
    notes: Mutex<HashSet<String>>,
}

/// What was read in an `earlier` incarnation stays pinned, and can be read again without the origin.
pub fn start(proxy: &Arc<SiteProxy>, earlier: Option<&SiteProxy>) {
    let (launch, services, files) = (&proxy.launch, &proxy.services, proxy.base.files.clone());
    let Some(folder) = launch.work.folder.clone() else { return };
    lock(&files).extend(earlier.into_iter().flat_map(|it| lock(&it.base.files).clone()));
    // Blocks that may not be relayed are not, whatever the job's other streams do.
    let sites = launch.parts.iter().map(|part| part.gateway.site).collect();
    let access = Access {
        user: launch.owner.user(),
        sites,
        may_relay: false,
        on_touch: <_>::default(),
        held: None,
        is_kept: false,
    };
    let (job, directory) = (proxy.gang.job, launch.work.directory.clone());
    *lock(&proxy.base.running) = Some(Arc::new(Running {
        proxy: Arc::downgrade(proxy),
        over: proxy.over.clone(),
        cache: services.clone().block_cache(access.user, folder.site),
        links: Links::new(
            proxy,
            BaseReader { job, access, directory, mark: launch.work.mark.clone(), folder },
        ),
        spool: proxy.spool.clone(),
        files,
        progress: Mutex::default(),
        arriving: Mutex::default(),
        notes: Mutex::default(),
    }));
}

impl Base {
    pub async fn list(&self, path: &Path) -> Result<Listing, Refusal> {
        let (base, query) = (self.get()?, Query { path: RawPath::new(path), what: Question::List });
        let reply = base.links.ask(&query, Route::Any, base.waiting(path)).await;
        let is_name = |name: &Path| name.file_name() == Some(name.as_os_str());
        match base.report(path, reply)? {
            Answer::Listing(all) => Ok(all.into_iter().filter(|(it, _)| is_name(it)).collect()),
            _ => Err(Refusal::Missing),
        }
    }

    /// Short at the file's end. This is for saving the job's changes, so it is no rank's reading:
    /// a file that has changed does not fail the job.
    pub async fn read(
        &self,
        path: &Path,
        file: &Original,
        range: Range<u64>,
    ) -> Result<Bytes, Refusal> {
        let (base, stamp, file_bytes) = (self.get()?, file.stamp, file.bytes);
        let read =
            |block| base.read(BlockRead { path: RawPath::new(path), stamp, file_bytes, block });
        read_blocks(range, file_bytes, read).await
    }

    /// Fails the job if a file that ranks have read has changed. Those that the job has `replaced`
    /// are compared when its changes are delivered. Returns the files that could not be checked
    /// within the job's outage limit, if this is the `last` check, or else soon.
    pub async fn verify(
        &self,
        files: &[(PathBuf, Original)],
        replaced: &HashSet<RawPath>,
        last: Option<Duration>,
    ) -> Result<Vec<RawPath>, Refusal> {
        let base = &self.get()?;
        let mut pins: HashSet<_> =
            files.iter().map(|(it, file)| (RawPath::new(it), file.stamp)).collect();
        pins.extend(lock(&self.files).values().map(|it| (it.path.clone(), it.stamp)));
        pins.retain(|(path, _)| !replaced.contains(path));
        let mut unchecked =
            HashSet::<RawPath>::from_iter(pins.iter().map(|(path, _)| path.clone()));
        // A lock file is emptied anew by whoever takes the lock.
        let empty = files.iter().filter(|(_, file)| file.bytes == 0);
        let empty = &HashSet::<RawPath>::from_iter(empty.map(|(path, _)| RawPath::new(path)));
        let check = |(path, stamp): (RawPath, u64)| async move {
            let what = if empty.contains(&path) {
                Question::CheckEmpty
            } else {
                Question::Check { stamp }
            };
            let query = Query { path, what };
            (base.links.ask(&query, Route::Any, |_| {}).await, query.path)
        };
        let mut checks = stream::iter(pins).map(check).buffer_unordered(8 * CALLS_AT_ONCE).boxed();
        while let Ok(Some((reply, path))) =
            timeout(last.unwrap_or(CHECK_PATIENCE), checks.next()).await
        {
            match reply {
                Ok(_) => _ = unchecked.remove(&path),
                Err(Refusal::Changed) => return base.report(&path, Err(Refusal::Changed)),
                Err(_) => {}
            }
        }
        Ok(unchecked.into_iter().collect())
    }

    /// The digests of those of the files that are as they were listed. The submitter's site makes
    /// them, so no bytes travel. It does without the rest once that site has been silent for `patience`.
    pub async fn digests(
        &self,
        files: Vec<(RawPath, Original)>,
        patience: Duration,
    ) -> HashMap<RawPath, Digest> {
        let mut found = HashMap::new();
        let Ok(base) = &self.get() else { return found };
        let ask = |(path, file): (RawPath, Original)| async move {
            let mut blocks = Vec::new();
            for extent in 0..file.bytes.div_ceil(EXTENT_BLOCKS * BLOCK_BYTES) {
                let what = Question::Extent { stamp: file.stamp, extent, wants_bytes: false };
                let query = Query { path: path.clone(), what };
                match base.links.ask(&query, Route::Any, |_| {}).await {
                    Ok(Answer::Extent(extent, _)) => blocks.extend(extent.digests),
                    _ => return None,
                }
            }
            Some((path, digest_of_blocks(&blocks)))
        };
        let mut answers = stream::iter(files).map(ask).buffer_unordered(8 * CALLS_AT_ONCE).boxed();
        while let Ok(Some(answer)) = timeout(patience, answers.next()).await {
            found.extend(answer);
        }
        found
    }

    pub async fn serve_node(&self, channel: &mut Channel) -> io::Result<()> {
        let base = self.get().map_err(|_| io::ErrorKind::NotFound)?;
        let answer = |read: BlockRead| {
            let base = base.clone();
            async move { Bulk(base.report(&read.path.clone(), base.read(read).await)) }
        };
        rpc::serve(channel, READS_AT_ONCE, answer).await
    }

    /// `None` stands for the gateway. A parent has joined earlier, so no waits form a circle.
    pub fn parent_for(&self, reader: Reader) -> Option<Reader> {
        let mut readers = lock(&self.readers);
        let parent = (readers.len() / CHILDREN).checked_sub(1).map(|it| readers[it]);
        readers.push(reader);
        parent
    }

    pub async fn serve_site(&self, caller: Peer, stream: Stream) -> io::Result<()> {
        let base = self.get().map_err(|_| io::ErrorKind::NotFound)?;
        base.links.has_site(caller).then_some(()).ok_or(io::ErrorKind::PermissionDenied)?;
        let answer = |call| {
            let base = base.clone();
            async move {
                match call {
                    BlockCall::Get(digest) => return base.claimed(digest).await,
                    BlockCall::Claim(digest) => base.links.hear_claim(caller.site, digest),
                }
                None
            }
        };
        rpc::serve(stream, CALLS_AT_ONCE, answer).await
    }

    /// The job has been cancelled. What the submitter's site does not soon give counts as denied.
    pub fn hurry(&self) {
        self.get().iter().for_each(|base| base.links.hurry());
    }

    pub fn close(&self) {
        lock(&self.running).take();
    }

    fn get(&self) -> Result<Arc<Running>, Refusal> {
        lock(&self.running).clone().ok_or(Refusal::Missing)
    }
}

impl Running {
    fn report<T>(&self, path: &Path, outcome: Result<T, Refusal>) -> Result<T, Refusal> {
        match (&outcome, self.proxy.upgrade()) {
            (Err(Refusal::Denied(why) | Refusal::Unlistable(why)), _) => {
                self.note(why.clone(), why)
            }
            (Err(Refusal::Unreadable(why)), Some(proxy)) => proxy.fail(why.clone()),
            (Err(Refusal::Changed), Some(proxy)) => {
                let message = format!(
                    "{} has changed since the ranks found it: leave a job's input alone while it runs",
                    path.display()
                );
                proxy.fail(message);
            }
            _ => {}
        }
        outcome
    }

    /// What is told why an attempt to reach `path` has failed.
    fn waiting(&self, path: &Path) -> impl Fn(&str) {
        let began = Instant::now();
        move |why| {
            if began.elapsed() > EXPLAIN_AFTER {
                self.note(why.into(), &format!("waiting for {}: {why}", path.display()));
            }
        }
    }

    /// Prints a line in the job's log, once for each `topic`.
    fn note(&self, topic: String, line: &str) {
        let mut notes = lock(&self.notes);
        if let Some(proxy) =
            self.proxy.upgrade().filter(|_| notes.len() < MAX_NOTES && notes.insert(topic))
        {
            proxy.print_note(line);
        }
    }

    fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        tokio::spawn(self.over.clone().run_until_cancelled_owned(task))
    }
}
