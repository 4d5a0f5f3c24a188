//! Brings a job's files to this host, from the site's other hosts and its leader.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use gridspan_daemon::{backoff::Backoff, calls};
use gridspan_fetch::{Expectation, Fetcher, Holder, Provider, providers::STARVED};
use gridspan_model::{Peer, Priority, Time, blocks::Block};
use gridspan_protocol::call::{Call, HostPlace, Machine};
use gridspan_site::{gateway::SourceFault, worker::Upstreams};
use gridspan_store::download::{Download, Providers, Stop};
use gridspan_transport::{Stream, wire};
use tokio::{
    io::AsyncWriteExt,
    time::{sleep, timeout},
};

use super::{Context, job::NodeJob};

/// Small files do not wait for a large one, and many files do not take many connections.
const CONCURRENT_FILES: usize = 4;

/// The leader, and the hosts that have said what they hold.
struct HostProviders<'a> {
    context: &'a Context,
    download: &'a Download,
}

pub async fn prepare(
    context: Arc<Context>,
    job: io::Result<Arc<NodeJob>>,
    from: Upstreams,
) -> Result<(), String> {
    let outcome = async { fill(&context, &*job?, &from).await }.await;
    outcome.map_err(describe)
}

/// Follows a `prepare` that has succeeded, and ends if the copy is then found damaged.
pub async fn watch(job: io::Result<Arc<NodeJob>>) -> String {
    let copy = job.ok().and_then(|job| job.files.own_copy());
    match copy {
        Some(copy) => describe(copy.remove_once_damaged().await),
        None => std::future::pending().await,
    }
}

fn describe(error: io::Error) -> String {
    format!("cannot keep the job's files: {error}")
}

async fn fill(context: &Arc<Context>, job: &NodeJob, from: &Upstreams) -> io::Result<()> {
    let (copy, began) = (job.files.resume_copy(context, job.id).await?, Instant::now());
    let files = stream::iter(copy.files.clone().into_iter().map(Ok));
    let fetch = |download| fetch(context, from, download);
    tokio::select! {
        fetched = files.try_for_each_concurrent(CONCURRENT_FILES, fetch) => fetched?,
        error = copy.remove_once_damaged() => return Err(error),
    }
    tracing::info!(job = %job.id, seconds = began.elapsed().as_secs_f64(), "the files have arrived");
    copy.seal().await?;
    match job.unpacked.of(context, &job.files, &copy.folder).await {
        // A refused archive is no fault of this host's. The chunks fail on it, and so end the job.
        Err(error) if !gridspan_software::is_refusal(&error) => Err(error),
        _ => job.files.on_host.publish(&copy.folder),
    }
}

async fn fetch(
    context: &Arc<Context>,
    from: &Upstreams,
    download: Arc<Download>,
) -> io::Result<()> {
    if download.blob.is_whole() {
        return Ok(());
    }
    download.want(download.blob.blocks().all());
    let call = holdings_call(context, from, &download);
    trade_with_peers(context, from, &download);
    let following = async {
        retry_while_lacking(&download, || follow_leader(context, from.leader, &call, &download))
            .await;
        download.blob.whole().await
    };
    let providers = HostProviders { context, download: &download };
    tokio::select! {
        () = download.blob.whole() => Ok(()),
        () = following => Ok(()),
        stop = download.run(&providers) => Err(match stop {
            Stop::Disk(error) => error,
            Stop::Fatal(why) => io::Error::other(why),
        }),
    }
}

fn holdings_call(context: &Context, from: &Upstreams, download: &Download) -> Call {
    let host = Some(HostPlace { address: context.hello.address, place: from.place });
    Call::Holdings { job: download.job, file: download.file, host }
}

fn trade_with_peers(context: &Arc<Context>, from: &Upstreams, download: &Arc<Download>) {
    let call = holdings_call(context, from, download);
    for &peer in from.peers.iter().take(download.blob.blocks().count()) {
        let (context, download, call) = (context.clone(), download.clone(), call.clone());
        // It outlasts this task, since the peer may still want blocks when this host has all.
        tokio::spawn(async move {
            let attempt = || async {
                trade(&download, peer, calls::call_node(&context.fabric, peer, &call).await?).await
            };
            retry_while_lacking(&download, attempt).await
        });
    }
}

/// Tells another host of this one's blocks and hears of its own, until both have all.
pub async fn trade(download: &Download, peer: SocketAddr, stream: Stream) -> io::Result<()> {
    let (mut from_peer, mut to_peer) = tokio::io::split(stream);
    let announcing = download.announce(&mut to_peer, Duration::ZERO);
    tokio::try_join!(announcing, download.follow(&mut from_peer, Holder::Host(peer))).map(drop)
}

/// The gateway's `serve_holdings` says what this host writes, and why.
async fn follow_leader(
    context: &Context,
    leader: Peer,
    call: &Call,
    download: &Download,
) -> io::Result<()> {
    let mut stream = context.call_gateway(leader, call).await?;
    wire::write(&mut stream, &download.blob.arrivals(0)).await?;
    let (mut from_leader, mut to_leader) = tokio::io::split(stream);
    let starving = async {
        loop {
            sleep(STARVED).await;
            if download.starved_for() >= STARVED {
                to_leader.write_u8(0).await?;
                to_leader.flush().await?;
            }
        }
    };
    let following = async {
        let directions = wire::read(&mut from_leader).await?;
        *download.directions.lock().unwrap() = directions;
        download.follow(&mut from_leader, Holder::Leader).await
    };
    tokio::select! {
        biased;
        outcome = following => outcome,
        outcome = starving => outcome,
    }
}

async fn retry_while_lacking<F>(download: &Download, attempt: impl Fn() -> F)
where
    F: Future<Output = io::Result<()>>,
{
    let mut backoff = Backoff::default();
    while let Err(error) = attempt().await
        && !(download.blob.is_whole() || download.closed.is_cancelled())
    {
        tracing::debug!(job = %download.job, %error, "a holder of the job's files is away");
        backoff.pause().await;
    }
}

impl HostProviders<'_> {
    /// `None` if the leader is to be asked. Once a gateway has failed or been slow, it always is.
    async fn get_from_rail(&self, block: Block) -> Option<Bytes> {
        let directions = || self.download.directions.lock().unwrap();
        let gateway = {
            let rails = &directions().rails;
            rails[block.checked_rem(rails.len())?]
        };
        let get = self.download.request(block, None);
        let asking =
            self.context.connections.get_all(Machine::Gateway(gateway), Priority::Urgent, get);
        let bytes = timeout(STARVED, asking).await.ok().and_then(Result::ok);
        if bytes.is_none() {
            directions().rails.clear();
        }
        bytes
    }
}

impl Providers for HostProviders<'_> {
    fn list(&self, _: Time, fetcher: &Fetcher) -> BTreeMap<Provider, Expectation> {
        let mut leader = Expectation::LEADER;
        leader.most_requests *= self.download.directions.lock().unwrap().rails.len().max(1);
        fetcher.hosts().chain([(Holder::Leader.into(), leader)]).collect()
    }

    async fn get(&self, provider: Provider, block: Block) -> Result<Bytes, SourceFault> {
        if provider.holder == Holder::Leader
            && let Some(bytes) = self.get_from_rail(block).await
        {
            return Ok(bytes);
        }
        let machine = match provider.holder {
            Holder::Host(address) => Machine::Node(address),
            _ => {
                let leader = *self.context.leader.lock().unwrap();
                Machine::Gateway(
                    leader
                        .ok_or_else(|| SourceFault::OutOfReach("the site has no leader".into()))?,
                )
            }
        };
        let get = self.download.request(block, None);
        self.context.connections.get_all(machine, Priority::Urgent, get).await
    }
}
