//! Serves a job's view: to this site's nodes, and at the submitter's site to all sites.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use gridspan_gang::Redial;
use gridspan_model::{
    JobId, Priority, Route, User,
    base::{Query, Refusal, Reply},
    export::Access,
    folder::{RawPath, SharedFolder},
    job::ViewedExports,
};
use gridspan_protocol::{
    call::Call, client_api::ApiError, gang::BaseReader, pins::Pins, reads::Report,
};
use gridspan_transport::{Stream, rpc, wire};
use gridspan_view::{Cache, Upstream};

use super::{Context, base, peers::gateway_of, programs};

/// Of one node or site: enough to fill 1 Gb/s at 250 ms.
const QUERIES_AT_ONCE: usize = 128;

/// How soon a job fails whose user has been shut out of an export that it has read.
const RULES_INTERVAL: Duration = Duration::from_secs(5);

/// A view has no working directory of the user's. No export has this path.
const NO_DIRECTORY: &str = "/proc/gridspan/no-directory";

/// The caches of the jobs that were submitted at this site. Each lasts while any site uses it, so
/// that all sites get the listing that the first has found.
#[derive(Default)]
pub struct Origins(Mutex<HashMap<(JobId, User), Weak<Cache>>>);

/// The submitter's site, as another site asks it.
struct Origin {
    context: Arc<Context>,
    reader: BaseReader,
    stream: Redial<Query, Reply>,
}

impl Upstream for Origin {
    fn ask(&self, query: Query) -> BoxFuture<'_, Reply> {
        let caller = self.stream.caller(open(&self.context, self.reader.clone()));
        async move { OneStream(caller).ask(query).await }.boxed()
    }
}

/// The same, for as long as one stream lasts.
struct OneStream(rpc::Caller<Query, Reply>);

impl Upstream for OneStream {
    fn ask(&self, query: Query) -> BoxFuture<'_, Reply> {
        let away = || Err(Refusal::Unavailable("the job's site is out of reach".into()));
        self.0.call(query).map(move |reply| reply.unwrap_or_else(away)).boxed()
    }
}

fn open(context: &Context, reader: BaseReader) -> impl Future<Output = io::Result<Stream>> + use<> {
    let gateway = gateway_of(context, reader.folder.site);
    let fabric = context.fabric.clone();
    async move {
        let gateway = gateway.ok_or(io::ErrorKind::NotFound)?;
        let mut stream = fabric.open(gateway, Priority::Urgent, reader.access.route(Route::Any))?;
        wire::write(&mut stream, &Call::ViewAtOrigin(reader)).await.map(|()| stream)
    }
}

/// This site's hosts that have the exports.
struct Hosts(Arc<base::Session>);

impl Upstream for Hosts {
    fn ask(&self, query: Query) -> BoxFuture<'_, Reply> {
        async move { self.0.ask_hosts(&query).await.unwrap_or(Err(Refusal::Missing)) }.boxed()
    }
}

/// Answers [`Call::View`]. If this gateway does not have the job, the node asks again.
pub async fn serve_node(context: &Arc<Context>, job: JobId, stream: Stream) -> io::Result<()> {
    let job = context.job(job).ok_or(io::ErrorKind::NotFound)?;
    let exports = job.work.kernel.view.clone().ok_or(io::ErrorKind::InvalidInput)?;
    // A node names only the job, so it can read only what that job's user and sites may.
    let reader = reader_of(job.id, Access::of_job(job.owner.user(), &job.work), exports);
    let cache = job.view.get_or_init(|| site_cache(context, reader)).clone();
    drop(job);
    serve(cache, stream).await
}

/// Answers [`Call::ViewAtOrigin`].
pub async fn serve_site(
    context: &Arc<Context>,
    reader: BaseReader,
    stream: Stream,
) -> io::Result<()> {
    serve(origin_cache(context, reader), stream).await
}

async fn serve(cache: Arc<Cache>, stream: Stream) -> io::Result<()> {
    rpc::serve(stream, QUERIES_AT_ONCE, |query| cache.clone().answer(query)).await
}

/// Answers [`ApiRequest::ConfirmPins`](gridspan_protocol::client_api::ApiRequest::ConfirmPins).
pub async fn confirm(
    context: &Context,
    access: Access,
    exports: ViewedExports,
    pins: Pins,
) -> Result<Option<RawPath>, ApiError> {
    // Under a number that no job has, nothing is answered from an earlier listing.
    let reader = reader_of(JobId(rand::random()), access, exports);
    let (caller, carry) = rpc::connect(open(context, reader));
    tokio::spawn(carry);
    let cache = Cache::new(OneStream(caller), &context.store);
    gridspan_view::first_broken(&cache, &pins).await.map_err(ApiError::Unavailable)
}

fn reader_of(job: JobId, access: Access, exports: ViewedExports) -> BaseReader {
    let folder = SharedFolder {
        exports: exports.folders,
        site: exports.site,
        inode: 0,
        software: Vec::new(),
        shares: Vec::new(),
        home: None,
        copied_without: None,
    };
    BaseReader { job, access, directory: NO_DIRECTORY.into(), mark: None, folder }
}

fn site_cache(context: &Arc<Context>, reader: BaseReader) -> Arc<Cache> {
    let job = reader.job;
    let cache = if reader.folder.site == context.fabric.peer().site {
        origin_cache(context, reader)
    } else {
        let origin = Origin { context: context.clone(), reader, stream: Redial::default() };
        Cache::new(origin, &context.store)
    };
    tokio::spawn(follow_rules(context.clone(), job, Arc::downgrade(&cache)));
    cache
}

fn origin_cache(context: &Arc<Context>, reader: BaseReader) -> Arc<Cache> {
    let all = &mut *context.view_origins.0.lock().unwrap();
    all.retain(|_, cache| cache.strong_count() > 0);
    let known = all.entry((reader.job, reader.access.user)).or_default();
    known.upgrade().unwrap_or_else(|| {
        let hosts = Hosts(base::Session::new(context.clone(), reader));
        let cache = Cache::new(hosts, &context.store);
        *known = Arc::downgrade(&cache);
        cache
    })
}

/// Caches and Linux go on answering after an export has been closed, so the job must end then.
async fn follow_rules(context: Arc<Context>, job: JobId, cache: Weak<Cache>) {
    loop {
        tokio::time::sleep(RULES_INTERVAL).await;
        let Some(cache) = cache.upgrade() else { return };
        if let view_fault @ Some(_) = cache.withdrawal().await {
            programs::tell_log(&context, job, &Report { view_fault, ..Report::default() }).await;
            return;
        }
    }
}
