//! `gridspan stage`: fills the sites' caches with a survey, using only what the links have to
//! spare.
//!
//! The user's gateway asks each site leader for an [`Offer`], and tells it which chunks to fetch.
//! Nothing is in the log. If anybody dies the client asks again, and what is cached by then stays.
//!
//! A site warms its cache between jobs in the same way.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{
    StreamExt, TryStreamExt,
    future::try_join_all,
    stream::{self, BoxStream},
};
use gridspan_catalog::validate_survey;
use gridspan_daemon::{
    calls,
    get::{Answer, put::Source},
};
use gridspan_inputs::reading;
use gridspan_io::transfer::{INTER_SITE_STALL, within};
use gridspan_model::{
    Chunk, ChunkSet, Needs, Peer, Priority, Route, Site, export::Access, job::Survey,
};
use gridspan_protocol::{
    cache::{self, Assignment, LEAST_BYTES, NewEntry, Offer, Staged, Staging, Warming},
    call::Call,
    client_api::ApiError,
    request::{Request, Response, SiteStatus},
};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::{io::AsyncWrite, time::sleep};

use super::{Context, SurveyCache, sink};
use crate::{buffer, manifest::ManifestReader, notification::Notification, relay};

/// The bytes in flight to one site: a gigabit link for half a second.
const WINDOW_BYTES: u64 = 64 << 20;
const MOST_FETCHES: u64 = 256;

/// Each takes a round trip, and has the exporting site hash a chunk.
const CONFIRMATIONS_AT_ONCE: usize = 64;

/// The waits after each attempt to warm a cache that finds the survey out of reach.
const WARMING_RETRIES: [Duration; 4] =
    [Duration::from_secs(2), Duration::from_secs(20), Duration::from_secs(200), Duration::ZERO];

const REPORT_INTERVAL: Duration = Duration::from_millis(200);

/// Answers a user with a [`Staging`] again and again, until one is finished.
pub async fn stage(
    context: &Context,
    user: Peer,
    survey: Survey,
    needs: Needs,
    client: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let progress = Mutex::new(BTreeMap::new());
    let so_far = |is_finished| Staging { sites: progress.lock().unwrap().clone(), is_finished };
    let mut work = std::pin::pin!(direct(context, user, &survey, &needs, &progress));
    loop {
        tokio::select! {
            outcome = &mut work => return wire::write(client, &Some(outcome.map(|()| so_far(true)))).await,
            () = sleep(REPORT_INTERVAL) => {}
        }
        within(INTER_SITE_STALL, wire::write(client, &Some(Ok::<_, ApiError>(so_far(false)))))
            .await?;
    }
}

async fn direct(
    context: &Context,
    user: Peer,
    survey: &Survey,
    needs: &Needs,
    progress: &Mutex<BTreeMap<Site, Staged>>,
) -> Result<(), ApiError> {
    validate_survey(survey).map_err(ApiError::Invalid)?;
    let Response::Cluster(cluster) = relay::ask(context, user, Request::Cluster).await else {
        return Err(ApiError::Unavailable("no scheduler says which sites can compute".into()));
    };
    let silent =
        |site: Site, error| ApiError::Unavailable(format!("{site} does not answer: {error}"));
    let (only, access) = (&needs.sites, Access::new(user.user(), needs));
    let (call, network) =
        (Call::Stage { access, survey: survey.clone() }, context.fabric.network());
    let is_linked = |site| {
        needs.may_relay || network.links_all(survey.stretches.iter().map(|it| it.site), site)
    };
    let sites = cluster.sites.iter().filter(|it| {
        it.nodes > 0 && (only.is_empty() || only.contains(&it.site)) && is_linked(it.site)
    });
    let (reachable, unreachable): (Vec<&SiteStatus>, Vec<_>) =
        sites.partition(|it| network.reachable.contains(&it.leader));
    if let Some(status) = unreachable.first() {
        return Err(silent(status.site, io::ErrorKind::HostUnreachable.into()));
    }
    if reachable.is_empty() {
        return Err(ApiError::Unavailable(
            "no site has nodes just now, so the shares are unknown".into(),
        ));
    }
    let open = reachable.iter().map(async |status| {
        let exchange = async {
            let opening =
                calls::call_member(&context.fabric, status.leader, Priority::Interactive, &call);
            let mut stream = opening.await?;
            let offer: Offer = heartbeat::listen(&mut stream).await?;
            Ok(((status.site, Offer { slots: status.slots, ..offer }), stream))
        };
        exchange.await.map_err(|error| silent(status.site, error))
    });
    let (offers, streams): (Vec<_>, Vec<_>) =
        try_join_all(Vec::from_iter(open)).await?.into_iter().unzip();
    let assigned = gridspan_site::cache::assign(
        survey,
        &network,
        needs.may_relay,
        &offers.iter().cloned().collect(),
    );
    let follow = offers.into_iter().zip(streams).map(async |((site, offer), mut stream)| {
        let assignment = &assigned[&site];
        wire::write(&mut stream, assignment).await.map_err(|error| silent(site, error))?;
        loop {
            let heard: io::Result<Result<Staged, ApiError>> = heartbeat::listen(&mut stream).await;
            let mut staged = heard.map_err(|error| silent(site, error))??;
            (staged.held, staged.deferred) = (offer.cached.count(), assignment.deferred.count());
            staged.without_room += assignment.without_room;
            progress.lock().unwrap().insert(site, staged);
            if staged.left == 0 {
                return Ok(());
            }
        }
    });
    try_join_all(Vec::from_iter(follow)).await.map(drop)
}

/// A site leader's part. It stops if the stream breaks.
pub async fn stage_here(
    context: &Context,
    access: Access,
    survey: Survey,
    mut stream: Stream,
) -> io::Result<()> {
    let cache = SurveyCache::new(context, &survey, access.user);
    let manifest = ManifestReader::new(&survey, access.clone());
    let work = async {
        let offer = async {
            cache.fully_listed().await;
            Offer {
                slots: 0,
                cached: current_chunks(context, &manifest, &cache).await,
                room: cache.room_bytes() / cache::charge(chunk_bytes(&survey)),
            }
        };
        heartbeat::answer(&mut stream, offer).await?;
        let Assignment { now, deferred, .. } =
            within(INTER_SITE_STALL, wire::read(&mut stream)).await?;
        let progress = Mutex::new(Staged { left: now.count(), ..Staged::default() });
        let fetching = async {
            let mut each = fetch_each(context, &survey, (&manifest, &cache), &now);
            while let Some(outcome) = each.try_next().await? {
                progress.lock().unwrap().count(outcome);
            }
            let warming = Warming { survey: survey.clone(), access, chunks: deferred };
            // It fails only as the gateway stops.
            let _ = context.notifications.send(Notification::Deferred(Arc::new(warming))).await;
            Ok(())
        };
        let mut fetching = std::pin::pin!(fetching);
        loop {
            let outcome = tokio::time::timeout(REPORT_INTERVAL, &mut fetching).await;
            let is_last = outcome.is_ok();
            let report = match outcome {
                Ok(Err(SourceFault::Fatal(why) | SourceFault::TooLarge(why))) => {
                    Err(ApiError::Invalid(why))
                }
                Ok(Err(SourceFault::OutOfReach(why))) => Err(ApiError::Unavailable(why)),
                Ok(Ok(())) => Ok(*progress.lock().unwrap()),
                Err(_) if progress.lock().unwrap().left == 0 => continue,
                Err(_) => Ok(*progress.lock().unwrap()),
            };
            within(INTER_SITE_STALL, wire::write(&mut stream, &Some(&report))).await?;
            if is_last {
                return within(INTER_SITE_STALL, tokio::io::AsyncWriteExt::shutdown(&mut stream))
                    .await;
            }
        }
    };
    tokio::select! {
        outcome = work => outcome,
        never = cache.follow(context, &manifest, |_| async {}) => never,
    }
}

/// Carries out an [`Effect::Warm`](gridspan_site::gateway::Effect::Warm). It gives up when the
/// cache is full or the survey has changed, and after the survey has been out of reach for a while.
pub async fn warm(context: Arc<Context>, warming: Arc<Warming>) {
    let (context, Warming { survey, access, chunks }) = (&*context, &*warming);
    let cache = SurveyCache::new(context, survey, access.user);
    let manifest = ManifestReader::new(survey, access.clone());
    let own = survey.sources().into_iter().find(|it| it.site == context.fabric.peer().site);
    let chunks = chunks.clone().without(&own.map(|it| it.chunks).unwrap_or_default());
    let attempt = async || {
        let missing = chunks.clone().without(&cache.chunks());
        let Some(first) = missing.ranges().next() else { return Ok(()) };
        // Its export may forbid copies, and a whole window of chunks would cross to find that out.
        fetch(context, &manifest, &cache, first.start).await?;
        let rest = missing.without(&(first.start..first.start + 1).into());
        let each = fetch_each(context, survey, (&manifest, &cache), &rest);
        let has_room = |it: &_| std::future::ready(Ok(!matches!(it, cache::Outcome::NoRoom)));
        each.try_take_while(has_room).try_for_each(async |_| Ok(())).await
    };
    let work = async {
        cache.fully_listed().await;
        for delay in WARMING_RETRIES {
            let Err(fault) = attempt().await else { return };
            tracing::info!(?fault, "the cache cannot be warmed");
            match fault {
                SourceFault::Fatal(_) | SourceFault::TooLarge(_) => return,
                SourceFault::OutOfReach(_) => sleep(delay).await,
            }
        }
    };
    tokio::select! {
        () = work => {}
        never = cache.follow(context, &manifest, |_| async {}) => never,
    }
}

/// The cached chunks that a job would use. The cache lists them by path and range, which a survey
/// keeps when it is rewritten. One that cannot be confirmed is left for its fetch to say why.
async fn current_chunks(
    context: &Context,
    manifest: &ManifestReader,
    cache: &SurveyCache,
) -> ChunkSet {
    let confirm = |chunk| async move {
        let read = manifest.locate(&context.fabric, chunk).await.ok()?;
        let from = context.leader_of(read.file.site)?;
        cache.confirm(context, chunk, &read, from).await.ok()?.map(|_| chunk..chunk + 1)
    };
    let cached = stream::iter(Vec::from_iter(cache.chunks().ranges()).into_iter().flatten());
    let mut answers = cached.map(confirm).buffered(CONFIRMATIONS_AT_ONCE).boxed();
    let mut current = ChunkSet::default();
    while let Some(answer) = answers.next().await {
        current.extend(answer);
    }
    current
}

fn chunk_bytes(survey: &Survey) -> u64 {
    (survey.bytes() / survey.chunks().max(1)).max(1)
}

fn fetch_each<'a>(
    context: &'a Context,
    survey: &Survey,
    (manifest, cache): (&'a ManifestReader, &'a SurveyCache),
    chunks: &ChunkSet,
) -> BoxStream<'a, Result<cache::Outcome, SourceFault>> {
    let window = (WINDOW_BYTES / chunk_bytes(survey)).clamp(2, MOST_FETCHES) as usize;
    let each = stream::iter(Vec::from_iter(chunks.ranges()).into_iter().flatten());
    each.map(move |chunk| fetch(context, manifest, cache, chunk)).buffer_unordered(window).boxed()
}

async fn fetch(
    context: &Context,
    manifest: &ManifestReader,
    cache: &SurveyCache,
    chunk: Chunk,
) -> Result<cache::Outcome, SourceFault> {
    let read = manifest.locate(&context.fabric, chunk).await?;
    if read.bytes() < LEAST_BYTES || read.file.site == context.fabric.peer().site {
        return Ok(cache::Outcome::Needless);
    }
    let Some(room) = cache.reserve(chunk, &read, cache::Host::Gateway(context.fabric.peer()))
    else {
        return Ok(cache::Outcome::NoRoom);
    };
    let from = context.leader_of(read.file.site);
    let from = from.ok_or_else(|| reading::out_of_reach(&read.file, "its site has no leader"))?;
    let mut answer = Answer::ask(
        context.fabric.open(from, Priority::Background, read.access.route(Route::Any)),
        read.clone().into(),
    )
    .await?;
    let terms = answer.terms().cloned();
    let Some(put) = terms.and_then(|terms| NewEntry::of(&read, terms, room.placement.clone()))
    else {
        return Err(reading::fatal(&read.file, "its export does not let other sites keep it"));
    };
    let place = buffer::receive(context, &read, &mut answer).await?;
    match sink::write(context, put, &Source::Stored(place)).await {
        Ok(()) => room.fulfil(context),
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {
            return Ok(cache::Outcome::NoRoom);
        }
        Err(error) => {
            return Err(reading::out_of_reach(&read.file, format!("a cache host failed: {error}")));
        }
    }
    Ok(cache::Outcome::Fetched)
}
