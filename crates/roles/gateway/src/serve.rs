//! Answers nodes, users and other gateways.

use std::{io, sync::Arc, time::Duration};

use gridspan_daemon::{calls, get, health, vitals};
use gridspan_io::transfer::{self, INTER_SITE_STALL, INTRA_SITE_STALL, within};
use gridspan_model::{Peer, Role};
use gridspan_protocol::{
    call::Call,
    get::{BlobName, Get},
    health::Examination,
    lease::is_step,
    put::Put,
    reads::Present,
    request::Request,
};
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::io::AsyncWriteExt;

use super::{
    Context, accounts::queries, activity, base, broadcast, cache, checkpoints, chunk_logs,
    client_api, export_rules, exports, held, holds, hosts, overview, programs, relay, session,
    site, steps, upload, view,
};

/// A node's connection stays open from one chunk to the next, unless chunks are so long that a
/// handshake for each costs nothing.
const NODES_IDLE_TIME: Duration = Duration::from_secs(1800);

pub async fn answer(context: Arc<Context>, caller: Peer, mut stream: Stream) -> io::Result<()> {
    let me = context.fabric.peer();
    context.enrolment.check_address(caller, &stream)?;
    // A stream on the overlay takes no descriptor.
    let is_counted = caller.role == Role::User && stream.priority().is_none();
    let _place = is_counted.then(|| context.callers.admit(caller)).transpose()?;
    let mut call = calls::accept(&mut stream, caller, me).await?;
    // A connection inside the site carries one request after another, and a stream on the overlay one.
    loop {
        match call {
            Call::Cache(request) => context.cache.here.serve(request, &mut stream).await?,
            Call::TileSources { job, host } => {
                let sources = broadcast::tile_sources(&context, job, host).await;
                within(INTRA_SITE_STALL, wire::write(&mut stream, &sources)).await?
            }
            Call::PlaceOutput(output) => {
                let gateway = held::place_output(&context, output);
                within(INTRA_SITE_STALL, wire::write(&mut stream, &gateway)).await?
            }
            Call::KeepLog { job, chunk, log } => {
                chunk_logs::keep(&context, (job, chunk), log).await;
                within(INTRA_SITE_STALL, wire::write(&mut stream, &())).await?
            }
            Call::Read(job, report) if is_step(job) => {
                let admitting = async { context.steps.admit(job, me.site, report) };
                heartbeat::answer(&mut stream, admitting).await?
            }
            Call::Read(job, report) => {
                heartbeat::answer(&mut stream, programs::admit(&context, job, report)).await?
            }
            Call::Get(get) => give(&context, caller, get, &mut stream).await?,
            Call::Put(put) => stream = take(&context, put, stream).await?,
            _ => break,
        }
        if stream.priority().is_some() {
            return stream.shutdown().await;
        }
        let limit = if caller.role == Role::Node { NODES_IDLE_TIME } else { INTER_SITE_STALL };
        call = calls::accept_within(limit, &mut stream, caller, me).await?;
    }
    match call {
        Call::Session(greeting) => session::hold(&context, greeting, stream).await,
        Call::Withdraw(empty) => {
            // The node is answered at once: it is about to exit, and could not act on a failure.
            let (_, heard) = tokio::join!(context.hosts.withdraw(empty), calls::reply(stream, &()));
            heard
        }
        Call::ForgetHost(host) => calls::reply(stream, &hosts::forget(&context, &host).await).await,
        Call::GreatestHost => {
            calls::reply(stream, &client_api::room::greatest_host(&context).await).await
        }
        Call::GreatestBudget => {
            calls::reply(stream, &client_api::room::greatest_budget(&context).await).await
        }
        Call::SentBy(user, files) => {
            calls::reply(stream, &context.uploads.sent_by(user, &files)).await
        }
        Call::Sent(user, file) => {
            context.uploads.record(user, file);
            calls::reply(stream, &()).await
        }
        Call::Readers(listed) => {
            context.readers.remember_listed(&listed);
            calls::reply(stream, &()).await
        }
        Call::Operate(operation) => {
            let response = relay::ask(&context, me, Request::Operate(operation)).await;
            calls::reply(stream, &response).await
        }
        Call::Site(request) => site::serve(&context, request, stream).await,
        Call::Usage(period) => {
            calls::reply_in_bulk(stream, queries::usage(&context, caller, period)).await
        }
        Call::SiteUsage(query) => {
            calls::reply_in_bulk(stream, queries::usage_here(&context, caller, query)).await
        }
        Call::Attempts(jobs) => {
            calls::reply_in_bulk(stream, queries::attempts_here(&context, jobs)).await
        }
        Call::Activity(subject, query) => activity::answer(&context, subject, query, stream).await,
        Call::HostQuery(question) => context.file_lister.serve(question, &mut stream).await,
        Call::ClientApi => client_api::serve(&context, caller, None, &mut stream).await,
        Call::Inspect(what) => {
            calls::reply_in_bulk(stream, client_api::inspect_here(&context, what)).await
        }
        Call::ChunkLogs { job, chunk } => {
            calls::reply_in_bulk(stream, chunk_logs::here(&context, job, chunk)).await
        }
        Call::Hash(request, cached) => {
            calls::reply_after(stream, exports::hash(&context, caller, request, cached)).await
        }
        Call::Checkpoint(request) => checkpoints::serve(&context, caller, request, stream).await,
        Call::Step(part) => steps::serve(&context, part, stream).await,
        call @ Call::Present(..) => {
            calls::reply_after(stream, programs::ask_nodes::<Present>(&context, &call)).await
        }
        Call::FileDigest { job, file } => {
            calls::reply_after(stream, broadcast::digest_here(&context, job, file)).await
        }
        Call::SiteCache { clear } => {
            calls::reply_after(stream, cache::usage_here(&context, clear)).await
        }
        Call::Caches { clear } => {
            calls::reply_after(stream, cache::usage_everywhere(&context, caller, clear)).await
        }
        Call::Stage { access, survey } => cache::stage_here(&context, access, survey, stream).await,
        Call::KeepingOrder { job, chunk } => {
            calls::reply_after(stream, held::keeping_order(&context, job, chunk)).await
        }
        Call::DivideHeld { whole, split, hashes_chunks } => {
            let dividing = held::divide(&context, whole, split, hashes_chunks);
            calls::reply_in_bulk(stream, dividing).await
        }
        Call::Holding(stage, scrutiny) => {
            calls::reply_in_bulk(stream, held::holding(&context, &stage, scrutiny)).await
        }
        Call::Lacks { user, dataset, output } => {
            calls::reply_after(stream, cache::lacks(&context, user, dataset, output)).await
        }
        Call::CountStages { holder, scrutiny } => {
            calls::reply_in_bulk(stream, held::count_stages(&context, caller, holder, scrutiny))
                .await
        }
        Call::Hold(hold) => holds::hold(&context, caller, hold, stream).await,
        Call::Upload { job, partial, from, to, bytes, priority, user } => {
            upload::serve(
                &context,
                upload::Upload { job, partial, from, to, bytes, priority, user },
                stream,
            )
            .await
        }
        Call::Examine => {
            let hosts_in_reach = Some(context.checkups.hosts_in_reach());
            vitals::answer(&mut stream, Examination { hosts_in_reach, ..<_>::default() }).await
        }
        Call::Echo => transfer::echo(stream).await,
        Call::Holdings { job, file, host } => {
            broadcast::serve_holdings(&context, caller, (job, file), host, stream).await
        }
        Call::ReadBlock { job, file, block } => {
            broadcast::supervise_reading(&context, (job, file), block, stream).await
        }
        Call::Carry { job, file } => broadcast::serve_carrier(&context, (job, file), stream).await,
        Call::Gang(gang, call) => context.site_proxies.serve(caller, gang, call, stream).await,
        Call::Base(reader) => base::serve(context.clone(), reader, stream).await,
        Call::View(job) => view::serve_node(&context, job, stream).await,
        Call::ViewAtOrigin(reader) => view::serve_site(&context, reader, stream).await,
        Call::Rules(folders) => {
            calls::reply_in_bulk(stream, export_rules::here(&context, folders)).await
        }
        Call::Health => {
            let mut health = health::of(&context.fabric, &context.data).await;
            health
                .gateway
                .iter_mut()
                .for_each(|it| it.nodes = Some(context.hosts.nodes().len() as u64));
            health.gateway.iter_mut().for_each(|own| own.standing = context.governor.standing());
            health.is_site_busy = *context.is_site_busy.borrow();
            calls::reply(stream, &health).await
        }
        Call::Overview => calls::reply(stream, &overview::overview(&context, caller).await).await,
        Call::SiteHealth => calls::reply(stream, &overview::hosts(&context).await).await,
        Call::ClusterHealth => calls::reply(stream, &overview::everybody(&context).await).await,
        Call::Membership => context.enrolment.serve_membership(stream).await,
        Call::Enrolment => context.enrolment.serve_enrolment_request(caller, stream).await,
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}

async fn give(
    context: &Arc<Context>,
    caller: Peer,
    get: Get,
    stream: &mut Stream,
) -> io::Result<()> {
    if let Some(request) = get.as_read() {
        return exports::serve(context, caller, request, get.is_packed, stream).await;
    }
    match get.name {
        BlobName::Chunk(id) => get::send_blob(stream, &get, context.holds.get(id).as_deref()).await,
        BlobName::File { job, file, from } => {
            broadcast::give(context, caller, (job, file, from), &get, stream).await
        }
        BlobName::Tiles(list) => broadcast::give_tiles(context, caller, list, stream).await,
        BlobName::Cached(digest) => context.cache.here.send(digest, stream).await,
        BlobName::Checkpoint(ref held, route) => {
            checkpoints::give(context, caller, (held, route), &get, stream).await
        }
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}

async fn take(context: &Context, put: Put, stream: Stream) -> io::Result<Stream> {
    match put {
        Put::Entry(entry) => context.cache.here.take(entry, stream).await,
        Put::Output { output, .. } | Put::StageCopy { output, .. } => {
            held::take(context, put, output, stream).await
        }
        Put::Checkpoint { checkpoint, sites } => {
            checkpoints::take(context, checkpoint, sites, stream).await
        }
    }
}
