//! At a file's origin, gateways read it from the site's exports or from the replicas.
//!
//! Whichever gateway reads a block, the leader judges it before it is used: it must be what it was at
//! every earlier reading. The blocks' hashes together make the file's digest.

use std::{
    io,
    ops::Range,
    sync::{Arc, OnceLock},
    time::Instant,
};

use bytes::Bytes;
use gridspan_daemon::{calls, get::Answer};
use gridspan_io::{
    tasks::blocking,
    transfer::{INTER_SITE_STALL, within},
};
use gridspan_model::{
    Digest, FileId, JobId, Peer, Priority, Route,
    blocks::{Block, Blocks},
    export::{Access, OnTouch},
    job::{ChunkLocation, Origin, SiteFile},
};
use gridspan_protocol::{
    cache::Terms,
    call::{Call, Read},
    lease::is_step,
    recovery::TOUCHED,
    request::Request,
};
use gridspan_site::gateway::SourceFault;
use gridspan_storage::input::block_hashes;
use gridspan_store::{blob_store, download::Download};
use gridspan_transport::{Stream, wire};
use tokio::{io::AsyncReadExt, sync::watch};
use tokio_util::sync::CancellationToken;

use super::{Context, GatewayJob, changed_unseen, report_obstacle};
use crate::{notification::Notification, relay, verification};

/// What the leader knows of the readings of one file.
pub struct Source {
    file: FileId,
    blocks: Blocks,
    /// Those of its export.
    terms: OnceLock<Terms>,
    found: watch::Sender<Found>,
    /// A read has found that the file was touched, as by `chmod`.
    touched: CancellationToken,
    /// It has since been shown to hold what had been read, and every block's hash is known.
    rechecked: CancellationToken,
}

struct Found {
    /// Each block's hash, once it has been read or the file has been hashed where it lies.
    hashes: Vec<Option<Digest>>,
    /// For each block, whether a gateway has had it.
    is_read: Vec<bool>,
    unread_count: usize,
}

/// What a gateway tells the leader of a block: its hash and its export's terms, unless the replicas
/// vouch for it.
type Reading = Result<Option<(Digest, Option<Terms>)>, SourceFault>;

impl Source {
    pub fn new(file: FileId, blocks: Blocks) -> Self {
        let count = blocks.count();
        let found =
            Found { hashes: vec![None; count], is_read: vec![false; count], unread_count: count };
        Self {
            file,
            blocks,
            terms: OnceLock::new(),
            found: watch::Sender::new(found),
            touched: CancellationToken::new(),
            rechecked: CancellationToken::new(),
        }
    }

    /// One block, which the leader reads itself.
    pub async fn get(
        &self,
        context: &Context,
        job: &GatewayJob,
        block: Block,
    ) -> Result<Bytes, SourceFault> {
        let origin = &job.work.file(self.file).origin;
        let access = Access { on_touch: self.on_touch(job), ..Access::clone(&job.manifest.access) };
        let (bytes, reading) = read_block(context, (origin, access), self.blocks, block).await;
        self.judge(context, job, block, reading).map(|()| bytes)
    }

    /// Answers [`Call::ReadBlock`].
    pub async fn supervise(
        &self,
        context: &Context,
        job: &GatewayJob,
        block: Block,
        mut stream: Stream,
    ) -> io::Result<()> {
        if block >= self.blocks.count() {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        wire::write(&mut stream, &self.on_touch(job)).await?;
        let reading = within(INTER_SITE_STALL, wire::read(&mut stream)).await?;
        let verdict = self.judge(context, job, block, reading);
        if let Err(fault @ SourceFault::Fatal(_)) = verdict.clone() {
            let _ = context.notifications.send(Notification::BroadcastFailed(job.id, fault)).await;
        }
        calls::reply(stream, &verdict).await
    }

    /// The blocks that no gateway has read yet.
    pub fn unread(&self) -> Vec<Block> {
        let found = self.found.borrow();
        self.blocks.all().filter(|&block| !found.is_read[block]).collect()
    }

    /// Waits until the site's gateways have read all of an exported file between them.
    pub async fn digest_once_read(&self) -> Digest {
        let mut found = self.found.subscribe();
        let found = found.wait_for(|found| found.unread_count == 0).await;
        let hashes = found.expect("the sender is here").hashes.clone();
        block_hashes::digest(self.blocks, &Vec::from_iter(hashes.into_iter().flatten()))
    }

    /// An earlier leader may have handed out blocks with which nothing can be compared.
    fn on_touch(&self, job: &GatewayJob) -> OnTouch {
        match job.manifest.access.on_touch {
            OnTouch::Fail if self.rechecked.is_cancelled() => OnTouch::Read,
            OnTouch::Fail if !job.is_inherited => OnTouch::Wait,
            other => other,
        }
    }

    /// Whether the block may be used.
    fn judge(
        &self,
        context: &Context,
        job: &GatewayJob,
        block: Block,
        reading: Reading,
    ) -> Result<(), SourceFault> {
        match reading {
            Ok(None) => Ok(()),
            Ok(Some((hash, terms))) => {
                terms.into_iter().for_each(|terms| _ = self.terms.set(terms));
                self.require_same(job, [(block, hash)])?;
                self.found.send_if_modified(|found| {
                    let is_new = !std::mem::replace(&mut found.is_read[block], true);
                    found.unread_count -= usize::from(is_new);
                    found.unread_count == 0
                });
                Ok(())
            }
            Err(SourceFault::OutOfReach(why)) => {
                let name = &job.work.file(self.file).name;
                let why = if why.ends_with(TOUCHED) {
                    self.touched.cancel();
                    format!("`{name}` was touched, and is being hashed")
                } else {
                    format!("`{name}`: {why}")
                };
                report_obstacle(context, job, why.clone());
                Err(SourceFault::OutOfReach(why))
            }
            Err(fault) => Err(fault),
        }
    }

    /// Fails unless these are the hashes that the blocks have had so far. They must keep them.
    fn require_same(
        &self,
        job: &GatewayJob,
        hashes: impl IntoIterator<Item = (Block, Digest)>,
    ) -> Result<(), SourceFault> {
        let mut is_same = true;
        self.found.send_if_modified(|found| {
            for (block, hash) in hashes {
                is_same &= *found.hashes[block].get_or_insert(hash) == hash;
            }
            false
        });
        if is_same { Ok(()) } else { Err(changed_unseen(job, self.file)) }
    }

    /// Has the file hashed where it lies, and holds every reading of a block to that. Returns its digest.
    async fn pin(
        &self,
        context: &Context,
        job: &GatewayJob,
        exported: &SiteFile,
    ) -> Result<Digest, SourceFault> {
        let hashes = verification::hash_blocks(context, job, exported, self.blocks).await;
        let hashes = hashes.map_err(SourceFault::Fatal)?;
        if hashes.len() != self.blocks.count() {
            return Err(changed_unseen(job, self.file));
        }
        self.require_same(job, hashes.iter().copied().enumerate())?;
        Ok(block_hashes::digest(self.blocks, &hashes))
    }

    /// Once the file has been touched, shows that it is still in one state, and that the blocks which
    /// have left are of that state. No other block leaves meanwhile.
    pub async fn recheck_if_touched(
        &self,
        context: &Arc<Context>,
        job: &GatewayJob,
    ) -> Result<(), SourceFault> {
        let Origin::Exported(exported) = &job.work.file(self.file).origin else { return Ok(()) };
        self.touched.cancelled().await;
        // If two passes agree, the file had just those bytes at the moment between them.
        self.pin(context, job, exported).await?;
        let digest = self.pin(context, job, exported).await?;
        // The log then shows if work that the job has taken over was done with other bytes.
        record_digest(context.clone(), job.id, self.file, digest).await;
        self.rechecked.cancel();
        Ok(())
    }

    /// Lets the file be served, by calling `publish`, and records its digest. `read_all` reads the whole
    /// file, so that the job no longer depends on it, but what is asked for goes first.
    ///
    /// A file whose stamp may miss a write is first hashed where it lies. Each block then leaves as soon
    /// as it has been read again, and is the same.
    pub async fn share(
        &self,
        context: &Arc<Context>,
        job: &GatewayJob,
        publish: impl FnOnce(),
        read_all: impl Future<Output = Digest>,
    ) -> Result<(), SourceFault> {
        let (named, began) = (job.work.file(self.file), Instant::now());
        let mut expected = None;
        if let Origin::Exported(exported) = &named.origin
            && job.work.needs.verifies_input
        {
            let digest = *expected.insert(self.pin(context, job, exported).await?);
            // No block leaves before this, so that the log shows if a later leader finds other bytes.
            record_digest(context.clone(), job.id, self.file, digest).await;
        }
        tracing::debug!(job = %job.id, file = named.name, "a file may be served");
        publish();
        let digest = read_all.await;
        if expected.is_some_and(|expected| expected != digest) {
            return Err(changed_unseen(job, self.file));
        }
        if let Some(terms) = self.terms.get().cloned() {
            job.digests.send_modify(|all| drop(all.insert(self.file, (digest, terms))));
            tokio::spawn(record_digest(context.clone(), job.id, self.file, digest));
        }
        let seconds = began.elapsed().as_secs_f64();
        tracing::info!(job = %job.id, file = named.name, seconds, "a file has been read");
        Ok(())
    }
}

/// Reads all of a file into the leader's own copy, and hashes the blocks in order as they arrive.
pub async fn read_whole(download: &Download) -> Digest {
    download.blob.blocks().all().for_each(|block| download.want([block]));
    let mut hasher = Box::new(blake3::Hasher::new());
    for block in download.blob.blocks().all() {
        let bytes = download.read(block).await;
        hasher = blocking(move || {
            hasher.update(&bytes);
            hasher
        })
        .await;
    }
    Digest(hasher.finalize().into())
}

/// One block of the `array`, which this gateway reads and the leader judges.
pub async fn get_for(
    context: &Context,
    leader: Peer,
    array: &Download,
    (origin, access): (&Origin, &Access),
    block: Block,
) -> Result<Bytes, SourceFault> {
    let exchange = async {
        let call = Call::ReadBlock { job: array.job, file: array.file, block };
        let stream = calls::call_member(&context.fabric, leader, Priority::Interactive, &call);
        let mut stream = stream.await?;
        let on_touch = within(INTER_SITE_STALL, wire::read(&mut stream)).await?;
        let access = Access { on_touch, ..access.clone() };
        let (bytes, reading) =
            read_block(context, (origin, access), array.blob.blocks(), block).await;
        wire::write(&mut stream, &reading).await?;
        let verdict: Result<(), _> = within(INTER_SITE_STALL, wire::read(&mut stream)).await?;
        io::Result::Ok(verdict.map(|()| bytes))
    };
    exchange.await.map_err(|error| SourceFault::OutOfReach(format!("{leader}: {error}")))?
}

/// The bytes are empty unless the reading has succeeded.
async fn read_block(
    context: &Context,
    (origin, access): (&Origin, Access),
    blocks: Blocks,
    block: Block,
) -> (Bytes, Reading) {
    let outcome = match origin {
        Origin::Exported(exported) => {
            match read_exported(context, exported, access, blocks.range(block)).await {
                Ok((bytes, terms)) => {
                    let hashed = bytes.clone();
                    let hash = blocking(move || block_hashes::of(blocks, block, &hashed)).await;
                    Ok((bytes, Some((hash, terms))))
                }
                Err(fault) => Err(fault),
            }
        }
        &Origin::Uploaded(blob) => {
            let (fabric, range) = (&context.fabric, blocks.range(block));
            let mut saved = blob_store::load(fabric, blob, range, Priority::Urgent);
            let mut bytes = Vec::new();
            let read = saved.read_to_end(&mut bytes).await;
            read.map(|_| (bytes.into(), None))
                .map_err(|error| SourceFault::OutOfReach(format!("on the replicas: {error}")))
        }
    };
    match outcome {
        Ok((bytes, found)) => {
            context.metrics.file_bytes_read.inc_by(bytes.len() as u64);
            (bytes, Ok(found))
        }
        Err(fault) => (Bytes::new(), Err(fault)),
    }
}

async fn read_exported(
    context: &Context,
    exported: &SiteFile,
    access: Access,
    range: Range<u64>,
) -> Result<(Bytes, Option<Terms>), SourceFault> {
    let length = range.end - range.start;
    let chunk = ChunkLocation { file: exported.clone(), header_bytes: 0, range };
    // The gateway asks itself, and so finds a host that sees the file as it does for a chunk.
    let stream = context.fabric.open(context.fabric.peer(), Priority::Urgent, Route::Any);
    let mut answer = Answer::ask(stream, Read { chunk, access: access.into() }.into()).await?;
    Ok((answer.take(length).await?, answer.terms().cloned()))
}

/// Logs the digest, for a job that resumes this one. This may outlast the job, which can fail
/// within a second.
async fn record_digest(context: Arc<Context>, job: JobId, file: FileId, digest: Digest) {
    if !is_step(job) {
        relay::record(&context, Request::FileRead(job, file, digest)).await;
    }
}
