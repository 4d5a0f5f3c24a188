//! The log host's work on blobs that lie on its store hosts: it seals, verifies and repairs them.

use std::{io, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use gridspan_model::{
    ChunkSet, JobId, PartialId, Peer, Priority,
    job::{Blob, Divisible},
    stores::{Share, cut_into_pieces, digest_of},
    tiles::TileName,
};
use gridspan_protocol::call::UnfinishedJob;
use gridspan_scheduler::replica::scrubber;
use serde::de::DeserializeOwned;

use super::{
    Context, State,
    link::{Request, ShareRequest, ToStore},
    roster,
    session::Session,
};

/// So many pieces are copied or verified at once for each host, which hides round trips and syncs.
const PIECES_PER_HOST: usize = 3;

/// A store host that is in reach has joined its log host by now.
const JOINING_TIME: Duration = Duration::from_secs(5);

/// A share that has no label yet. It is removed unless it is kept.
pub struct NewShare {
    session: Arc<Session>,
    share: Share,
    is_kept: bool,
}

impl NewShare {
    pub async fn order(
        session: Arc<Session>,
        order: ShareRequest,
        body: &[u8],
    ) -> io::Result<Self> {
        let request = Request::Share(order);
        let (share, stream) = session.during(session.link.exchange(&request, body)).await?;
        session.link.keep(stream);
        Ok(Self { session, share, is_kept: false })
    }

    async fn keep(mut self, context: &Context, blob: Blob) -> io::Result<()> {
        self.share.fits(blob).then_some(()).ok_or(io::ErrorKind::InvalidData)?;
        ask::<()>(&self.session, ShareRequest::Label(blob, self.share.clone())).await?;
        let host = self.session.link.host;
        while_joined(context, &self.session, |state| {
            state.shares.add(blob, host, self.share.clone())
        })?;
        self.is_kept = true;
        Ok(())
    }
}

impl Drop for NewShare {
    fn drop(&mut self) {
        if !self.is_kept {
            self.session.send(ToStore::Remove(self.share.file));
        }
    }
}

async fn ask<T: DeserializeOwned>(session: &Session, request: ShareRequest) -> io::Result<T> {
    session.during(session.link.ask(&Request::Share(request))).await
}

/// Takes a host's word, unless it has left since it was asked.
fn while_joined(
    context: &Context,
    session: &Arc<Session>,
    believe: impl FnOnce(&mut State),
) -> io::Result<()> {
    context.stores.with(|state| {
        let present = state.sessions.get(&session.link.host);
        let stands = present.is_some_and(|present| Arc::ptr_eq(present, session));
        stands.then(|| believe(state)).ok_or_else(|| session.has_left())
    })
}

/// The store host for so many more bytes.
pub(super) fn deal(context: &Context, bytes: u64) -> io::Result<Arc<Session>> {
    let session =
        context.stores.with(|state| Some(state.sessions[&state.placement.deal(bytes)?].clone()));
    session.ok_or_else(|| io::Error::other("no store host is in touch"))
}

fn pieces_at_once(context: &Context) -> usize {
    PIECES_PER_HOST * context.stores.hosts().len().max(1)
}

/// Makes a result from the store hosts' tiles, provided that they have these names.
pub async fn seal(context: &Context, job: JobId, names: &[TileName]) -> io::Result<Blob> {
    let orders = context.stores.with(|state| {
        let order = |(host, tiles): (Peer, Vec<_>)| {
            let names = tiles.into_iter().map(|tile| (tile, names[tile])).collect();
            NewShare::order(state.sessions[&host].clone(), ShareRequest::Seal(job, names), &[])
        };
        let hosts = state.placement.tiles_by_host(job);
        let has_all = hosts.values().map(Vec::len).sum::<usize>() == names.len();
        has_all.then(|| Vec::from_iter(hosts.into_iter().map(order)))
    });
    let orders = orders.ok_or_else(|| io::Error::other("a store host has left with its tiles"))?;
    let shares = join_all(orders).await.into_iter().collect::<io::Result<Vec<_>>>()?;
    let bytes = shares.first().map_or(0, |new| new.share.file.bytes);
    keep_all(context, shares, bytes, None).await
}

/// Returns once the shares, which must make a whole blob, are labelled and counted.
pub(super) async fn keep_all(
    context: &Context,
    shares: Vec<NewShare>,
    bytes: u64,
    expected: Option<Blob>,
) -> io::Result<Blob> {
    let digest = digest_of(bytes, shares.iter().flat_map(|new| &new.share.pieces));
    let digest = digest.ok_or_else(|| io::Error::other("a store host has left with its pieces"))?;
    let blob = Blob { digest, bytes };
    if expected.is_some_and(|expected| expected != blob) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the bytes have another hash"));
    }
    context.blob_store.protect(blob);
    let labels = Vec::from_iter(shares.into_iter().map(|new| new.keep(context, blob)));
    let labelled = stream::iter(labels).buffer_unordered(pieces_at_once(context)).try_collect();
    let outcome = labelled.await.and_then(|()| vouch(context, blob));
    outcome.map(|()| blob).inspect_err(|_| leave_to_scrubber(context, blob))
}

/// The scrubber removes the pieces of a blob that was not finished, unless it is wanted.
fn leave_to_scrubber(context: &Context, blob: Blob) {
    context.stores.tell_scrubber(scrubber::Event::Begun(blob));
}

/// Fails unless verified pieces make all of the blob.
fn vouch(context: &Context, blob: Blob) -> io::Result<()> {
    context.blob_store.protect(blob);
    let (gaps, is_genuine) = context.stores.shares(|all| (all.gaps(blob), all.is_genuine(blob)));
    match gaps.first() {
        Some(gap) => Err(io::Error::other(format!("no store host has the bytes {gap:?}"))),
        None if is_genuine => {
            context.stores.remove_files(|shares| shares.trim(blob));
            Ok(())
        }
        None => {
            context.stores.remove(blob);
            Err(io::Error::new(io::ErrorKind::InvalidData, "the pieces have another hash"))
        }
    }
}

/// Which pieces are read before a blob counts.
#[derive(Clone, Copy, PartialEq)]
pub enum Reread {
    /// Enough for a blob that was saved before, and that the scrub looks after.
    Unverified,
    /// For a blob that is being saved, and so has no copy to spare.
    All,
}

/// Has those pieces read, and fails unless the blob is whole then.
pub async fn secure(context: &Context, blob: Blob, reread: Reread) -> io::Result<()> {
    let (was_whole, mut pieces) = context.stores.with(|State { shares, sessions, .. }| {
        let mut all = shares.unverified(blob);
        if reread == Reread::All {
            all.extend(shares.vouched_for(blob));
        }
        let all =
            all.into_iter().map(|(place, piece)| (sessions[&place.host].clone(), place, piece));
        (shares.gaps(blob).is_empty(), Vec::from_iter(all))
    });
    // So that all hosts read at once.
    pieces.sort_by_key(|(_, place, _)| place.bytes.start);
    let checks = Vec::from_iter(pieces.into_iter().map(|(session, place, piece)| async move {
        let is_sound = ask(&session, ShareRequest::Verify(place.clone(), piece)).await;
        while_joined(context, &session, |state| match is_sound {
            Ok(is_sound) => state.shares.judge(blob, &place, is_sound),
            // A piece that could not be asked about leaves a gap.
            Err(_) => _ = state.shares.doubt(place.host, place.file),
        })
    }));
    stream::iter(checks).buffer_unordered(pieces_at_once(context)).count().await;
    let outcome = vouch(context, blob);
    if was_whole && outcome.is_err() {
        context.tell_scrubber(scrubber::Event::Lost(blob)).await;
    }
    outcome
}

/// Whether what this replica lacks of the blob should go to its store hosts.
pub fn is_for_stores(context: &Context, blob: Blob) -> bool {
    context.stores.with(|State { placement, shares, .. }| {
        let lacking = || shares.gaps(blob).iter().map(|gap| gap.end - gap.start).sum::<u64>();
        placement.spreads(blob.bytes) || shares.has(blob) && lacking() <= placement.free_bytes()
    })
}

/// Fails while store hosts are away that a large blob needs. Otherwise a log host that starts before
/// them would fill its own disk with their results.
pub async fn await_hosts(context: &Context, blob: Blob) -> io::Result<()> {
    let is_large = blob.bytes >= context.stores.placement(|placement| placement.spread_bytes());
    if !is_large || is_for_stores(context, blob) || roster::expected(context).is_empty() {
        return Ok(());
    }
    tokio::time::sleep(JOINING_TIME).await;
    match roster::awaited(context) {
        Some(host) if !is_for_stores(context, blob) => {
            Err(io::Error::other(format!("it waits for {host} to come back, or to be dismissed")))
        }
        _ => Ok(()),
    }
}

/// Has the store hosts fetch the pieces that they lack. What they get before a failure stays.
pub async fn copy(
    context: &Context,
    blob: Blob,
    sources: &[Peer],
    priority: Priority,
    reread: Reread,
) -> io::Result<()> {
    let turn = context.stores.with(|state| {
        state.copying.retain(|_, turn| turn.strong_count() > 0);
        let turn = state.copying.get(&blob).and_then(|turn| turn.upgrade()).unwrap_or_default();
        state.copying.insert(blob, Arc::downgrade(&turn));
        turn
    });
    let _turn = turn.lock().await;
    if secure(context, blob, reread).await.is_ok() {
        return Ok(());
    }
    let gaps = context.stores.shares(|shares| shares.gaps(blob)).into_iter();
    let pieces = gaps.flat_map(|gap| cut_into_pieces(gap, blob.bytes));
    let copies = Vec::from_iter(pieces.map(|bytes| async move {
        // Its host may have come back meanwhile.
        if context.stores.shares(|shares| shares.may_have(blob, &bytes)) {
            return Ok(());
        }
        let session = deal(context, bytes.end - bytes.start)?;
        let order = ShareRequest::Copy(blob, bytes, sources.into(), priority);
        NewShare::order(session, order, &[]).await?.keep(context, blob).await
    }));
    let copied = stream::iter(copies).buffer_unordered(pieces_at_once(context)).try_collect();
    let outcome = match copied.await {
        Ok(()) => secure(context, blob, Reread::Unverified).await,
        failure => failure,
    };
    outcome.inspect_err(|_| leave_to_scrubber(context, blob))
}

/// The chunks of a stopped job that are sound and synced on the store hosts that stay.
pub async fn kept_chunks(context: &Context, job: UnfinishedJob) -> ChunkSet {
    let sessions = context.stores.with(|state| {
        let is_spread = state.placement.has_spread(job.job);
        Vec::from_iter(state.staying().filter(|_| is_spread).cloned())
    });
    let request = Request::Secure(job);
    let asked = sessions.iter().map(|session| session.during(session.link.ask(&request)));
    let answers = join_all(asked).await.into_iter().flatten();
    answers.fold(ChunkSet::default(), |all, more| all.with(&more))
}

/// Has a store host copy a partial of a stopped job, if the job is large enough for them.
pub async fn keep_work(
    context: &Context,
    job: JobId,
    work: &Divisible,
    partial: PartialId,
    source: Peer,
) -> io::Result<()> {
    let session = context
        .stores
        .with(|state| Some(state.sessions[&state.placement.place_kept(job, work)?].clone()));
    let session = session.ok_or(io::ErrorKind::NotFound)?;
    let unfinished = UnfinishedJob { job, chunks: work.chunks(), output: work.output.clone() };
    let bytes =
        session.during(session.link.ask(&Request::Keep(unfinished, partial, source))).await?;
    while_joined(context, &session, |state| {
        state.placement.note_kept(job, partial, session.link.host, bytes)
    })
}
