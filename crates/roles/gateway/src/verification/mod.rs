//! Shows that a job read one state of its files, where their stamps cannot: on file systems whose
//! stamps miss writes, and once a stamp has moved although the file seems not to have been written.
//!
//! Beside the job, the leader of each site that holds input hashes it twice. If the two passes
//! agree, the files had just those bytes at the moment between them. The log is told their digest,
//! and the scheduler saves only a result that was computed from the same bytes. If the result lacks
//! skipped chunks, the leader hashes those once more, so that the scheduler can allow for them.

mod closing;
mod pacing;

use std::{ops::Range, sync::Arc, time::Duration};

use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use gridspan_inputs::reading::fatal;
use gridspan_model::{
    Chunk, ChunkSet, Digest, InputDigest,
    blocks::Blocks,
    export::{Access, OnTouch},
    job::{ChunkLocation, Input, Run, Segment, SiteFile, Split},
};
use gridspan_protocol::{
    call::Read,
    client_api::{ApiError, Divided, HostQuery},
    message::LeftOut,
    recovery::{CHANGED_UNSEEN, Verified},
    request::Request,
    scans::Scan,
};
use gridspan_site::gateway::SourceFault;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

pub use self::closing::check_reads;
use self::pacing::{Pacer, Step, batches};
use super::{Context, exports::find_reader, job::GatewayJob, peers::ask_host, relay};

/// Enough threads to keep up with a fast file system, when the job waits for the passes.
const BATCHES_AT_ONCE: usize = 8;

/// Hides the round trips of a network file system.
const FILES_AT_ONCE: usize = 4;

const RETRY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Verifier<'a> {
    context: &'a Context,
    job: &'a GatewayJob,
}

/// Gives the log this site's verdict, and then hashes what the result lacks whenever the scheduler
/// asks. A new leader begins again, and the first verdict stands.
pub async fn verify_input(context: Arc<Context>, job: Arc<GatewayJob>) {
    let site = context.fabric.peer().site;
    if job.work.survey.holders().any(|it| it == site) {
        let _ = job.manifest.is_verified.subscribe().wait_for(|&it| it).await;
        let verifier = Verifier { context: &context, job: &job };
        let passes = async {
            let verdict = verifier.verdict().await;
            tracing::info!(job = %job.id, is_unchanged = verdict.is_ok(), "the input has been hashed twice");
            relay::record(&context, Request::InputVerified(job.id, verdict)).await;
        };
        tokio::join!(passes, verifier.follow_left_out());
    }
}

/// The hash of each block of a file that is about to be broadcast.
pub async fn hash_blocks(
    context: &Context,
    job: &GatewayJob,
    file: &SiteFile,
    blocks: Blocks,
) -> Result<Vec<Digest>, String> {
    let own = || context.file_lister.hash_blocks(file.clone(), blocks);
    Verifier { context, job }.ask(file, HostQuery::HashBlocks(file.clone(), blocks), own).await
}

impl<'a> Verifier<'a> {
    async fn verdict(self) -> Result<Verified, String> {
        let site = self.context.fabric.peer().site;
        let own = self.job.work.survey.stretches.iter().filter(|it| it.site == site);
        let bytes = own.fold(0, |sum: u64, it| sum.saturating_add(it.bytes));
        let (mut pacer, began) = (Pacer::new(bytes.saturating_mul(2)), Instant::now());
        let first: Vec<_> =
            self.pass(&mut pacer, began).map_ok(|(_, digest)| digest).try_collect().await?;
        self.require_same_chunks().await?;
        let (mut second, mut first, mut verified) =
            (self.pass(&mut pacer, began), first.into_iter(), None);
        while let Some((file, inputs)) = second.try_next().await? {
            if first.next() != Some(inputs) {
                return Err(changed(&file));
            }
            let Verified { inputs: sum, first_file, has_more_files } =
                verified.get_or_insert_with(|| Verified::of_nothing_in(&file));
            *sum = [*sum, inputs].into_iter().sum();
            *has_more_files |= *first_file != file.path;
        }
        verified.ok_or_else(|| "the list of input files has none at a site that it names".into())
    }

    async fn follow_left_out(self) {
        let mut asked = self.job.left_out.subscribe();
        loop {
            let chunks = asked.borrow_and_update().clone();
            if !chunks.is_empty() {
                let inputs = self.hash_own(&chunks).await;
                *self.job.left_out_hashed.lock().unwrap() = Some(LeftOut { chunks, inputs });
            }
            asked.changed().await.expect("the job holds the sender");
        }
    }

    /// The digest of those of the chunks that this site holds.
    async fn hash_own(self, chunks: &ChunkSet) -> Result<InputDigest, String> {
        let fabric = &self.context.fabric;
        let sources = self.job.work.sources().into_iter();
        let own = sources.filter(|source| source.site == fabric.peer().site);
        let own = Vec::from_iter(own.map(|source| source.chunks.shared_with(chunks)));
        let own = Vec::from_iter(own.iter().flat_map(ChunkSet::ranges).flatten());
        let hash = move |chunk| async move {
            let read = retry(|| self.job.manifest.locate(fabric, chunk)).await?;
            let ChunkLocation { file, header_bytes, range } = read.chunk;
            let runs = vec![Run { bytes: range.end - range.start, repeat: 1 }];
            let alone = Segment { input: Input { file, header_bytes, runs }, offset: range.start };
            Ok::<_, String>(self.hash(chunk, alone, false).await?.1)
        };
        let digests: Vec<_> =
            stream::iter(own).map(hash).buffered(BATCHES_AT_ONCE).boxed().try_collect().await?;
        Ok(digests.into_iter().sum())
    }

    /// The digest of each batch, in order.
    fn pass(
        self,
        pacer: &'a mut Pacer,
        began: Instant,
    ) -> BoxStream<'a, Result<(SiteFile, InputDigest), String>> {
        let split = |(first, segment)| {
            let numbered = batches(segment).scan(first, |next: &mut Chunk, batch| {
                Some(Ok::<_, String>((
                    std::mem::replace(next, *next + batch.input.chunks()),
                    batch,
                )))
            });
            stream::iter(numbered)
        };
        let all = self.segments().map_ok(split).try_flatten().boxed();
        let paced = stream::try_unfold((all, pacer), move |(mut all, pacer)| async move {
            let Some((first, batch)) = all.try_next().await? else { return Ok(None) };
            let in_background = loop {
                match pacer.step(began.elapsed(), self.job.time_left(), batch.chunk_bytes()) {
                    Step::Wait(wait) => sleep(wait).await,
                    Step::Hash { in_background } => break in_background,
                }
            };
            Ok(Some((self.hash(first, batch, in_background), (all, pacer))))
        });
        paced.try_buffered(BATCHES_AT_ONCE).boxed()
    }

    async fn hash(
        self,
        first: Chunk,
        batch: Segment,
        in_background: bool,
    ) -> Result<(SiteFile, InputDigest), String> {
        let (lister, file) = (&self.context.file_lister, &batch.input.file);
        let digests = if in_background {
            let own = || lister.hash_chunks_in_background(batch.clone());
            self.ask(file, HostQuery::HashChunksInBackground(batch.clone()), own).await?
        } else {
            let own = || lister.hash_chunks(batch.clone());
            self.ask(file, HostQuery::HashChunks(batch.clone()), own).await?
        };
        let each = (first..).zip(digests).map(|(chunk, it)| InputDigest::of(chunk, it));
        Ok((batch.input.file, each.sum()))
    }

    /// Trace headers say where chunks begin, and they were read before the first pass. They are read
    /// again unless their host vouches that nobody has written to the file since.
    async fn require_same_chunks(self) -> Result<(), String> {
        let Self { context, job } = self;
        let split = &retry(|| job.manifest.selection(&context.fabric)).await?.split;
        if matches!(split, Split::File | Split::Bytes(_) | Split::Zarr(_)) {
            return Ok(());
        }
        let mut previous = None;
        let divide = move |(_, listed): (Chunk, Segment)| {
            let file = listed.input.file.clone();
            let is_new = previous.replace(file.clone()).is_none_or(|it| it != file);
            async move {
                let scan = &Scan::Chunks(file, split.clone());
                let ask = |held| {
                    let own = move || context.file_lister.scan(scan.clone(), held);
                    self.ask(scan.file(), HostQuery::Scan(scan.clone(), held), own)
                };
                let now: Option<Input> = match is_new {
                    true => {
                        let divided: Divided = context.survey_index.find(scan, ask).await??;
                        Some(divided.input)
                    }
                    false => None,
                };
                Ok::<_, String>((listed, now))
            }
        };
        let mut segments = self.segments().boxed();
        if !job.work.survey.order.is_plain() {
            // Such a manifest comes back to each file many times, and its headers are to be read once.
            let mut all: Vec<_> = segments.try_collect().await?;
            all.sort_by(|(_, one), (_, other)| one.input.file.path.cmp(&other.input.file.path));
            segments = stream::iter(all).map(Ok).boxed();
        }
        let mut divided = segments.map_ok(divide).try_buffered(FILES_AT_ONCE).boxed();
        // The listing has all of a file's chunks, or those of a subset, and each must still be one.
        let (mut header_bytes, mut ranges) = (0, Vec::new());
        while let Some((listed, now)) = divided.try_next().await? {
            if let Some(input) = now {
                header_bytes = input.header_bytes;
                ranges =
                    Segment { input, offset: header_bytes }.chunks().map(|it| it.range).collect();
            }
            let is_chunk = |range: Range<u64>| {
                ranges.get(ranges.partition_point(|it| it.start < range.start)) == Some(&range)
            };
            if header_bytes != listed.input.header_bytes
                || !listed.chunks().all(|it| is_chunk(it.range))
            {
                return Err(changed(&listed.input.file));
            }
        }
        Ok(())
    }

    /// This site's part of the manifest, each segment after the number of its first chunk.
    fn segments(self) -> impl Stream<Item = Result<(Chunk, Segment), String>> + Send + 'a {
        let (fabric, manifest) = (&self.context.fabric, &self.job.manifest);
        let site = fabric.peer().site;
        let places = async move {
            let own = self.job.work.sources().into_iter().find(|source| source.site == site);
            let pages = retry(|| manifest.table(fabric)).await?.pages().iter();
            let places = pages.filter(|page| own.iter().any(|it| it.chunks.touches(&page.chunks)));
            Ok::<_, String>(stream::iter(Vec::from_iter(places.cloned().map(Ok))))
        };
        let segments = move |place: gridspan_model::job::PageEntry| async move {
            let page = retry(|| manifest.page(fabric, &place)).await?;
            let numbered = page.segments().iter().scan(place.chunks.start, |next, segment| {
                Some((std::mem::replace(next, *next + segment.input.chunks()), segment.clone()))
            });
            let own = numbered.filter(|(_, segment)| segment.input.file.site == site);
            Ok::<_, String>(stream::iter(Vec::from_iter(own.map(Ok))))
        };
        stream::once(places).try_flatten().and_then(segments).try_flatten()
    }

    /// Asks a machine that sees the file, for as long as it takes. `own` gives this gateway's
    /// answer.
    async fn ask<T: DeserializeOwned, Own: Future<Output = Result<T, ApiError>>>(
        self,
        file: &SiteFile,
        question: HostQuery,
        own: impl Fn() -> Own,
    ) -> Result<T, String> {
        let chunk = ChunkLocation { file: file.clone(), header_bytes: 0, range: 0..0 };
        let access = Access { on_touch: OnTouch::Read, ..Access::clone(&self.job.manifest.access) };
        let read = Read { chunk, access: access.into() };
        retry(|| async {
            let answer = match find_reader(self.context, &read).await? {
                Some(host) => ask_host(self.context, host, question.clone()).await,
                None => own().await,
            };
            answer.map_err(|trouble| match trouble {
                ApiError::Unavailable(why) => SourceFault::OutOfReach(why),
                ApiError::Invalid(why) | ApiError::Forbidden(why) => fatal(file, why),
            })
        })
        .await
    }
}

/// Retries for as long as the source is only out of reach.
async fn retry<T, Attempt: Future<Output = Result<T, SourceFault>>>(
    attempt: impl Fn() -> Attempt,
) -> Result<T, String> {
    loop {
        match attempt().await {
            Ok(answer) => return Ok(answer),
            Err(SourceFault::Fatal(why) | SourceFault::TooLarge(why)) => return Err(why),
            Err(SourceFault::OutOfReach(why)) => {
                tracing::warn!(why, "the input is not verified yet")
            }
        }
        sleep(RETRY).await;
    }
}

fn changed(file: &SiteFile) -> String {
    format!("{}:{}: {CHANGED_UNSEEN}", file.site, file.path.display())
}
