//! Where a site's leader gets the blocks of one file.

use std::{
    collections::BTreeMap,
    io,
    sync::Mutex,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::future::join_all;
use gridspan_daemon::{
    calls,
    get::{Answer, out_of_reach},
};
use gridspan_fetch::{Expectation, Fetcher, Holder, Provider, Swarm, providers::STARVED};
use gridspan_model::{
    Peer, Priority, Site, Time,
    blocks::{Block, Blocks},
    job::Origin,
};
use gridspan_protocol::call::{Call, Machine};
use gridspan_site::gateway::SourceFault;
use gridspan_store::download::Providers;
use tokio::time::{sleep, timeout};

use super::{Context, GatewayJob, SharedFile, Source, origin, report_obstacle};

/// With no block for this long, the job says what it is waiting for.
const LONG_STARVED: Duration = Duration::from_secs(5);

/// A read from a compute host waits in the queues of this gateway's interface, which the file itself
/// fills. Taking that wait for a slow source would shrink the window, and hold up every site.
const SOURCE_ROUND_TRIP: Duration = Duration::from_millis(100);

/// So that those queues do not bound the rate either, this much may be under way even in small blocks.
const SOURCE_WINDOW_BYTES: u64 = 4 << 20;

/// The pause before a site is asked again what it holds.
const PAUSE: Duration = Duration::from_millis(100);

/// The file's source, the other sites, and hosts that kept blocks from an earlier leader.
pub struct LeaderProviders<'a> {
    context: &'a Context,
    job: &'a GatewayJob,
    file: &'a SharedFile,
    swarm: Swarm,
    source: &'a Source,
    bytes_from: Mutex<BTreeMap<Holder, u64>>,
}

/// What to expect of a file's source, or of the cutting of its tiles.
pub fn source_of(blocks: Blocks) -> Expectation {
    let small_blocks = (SOURCE_WINDOW_BYTES / blocks.block_bytes()).min(64) as usize;
    let most_requests = Expectation::SOURCE.most_requests.max(small_blocks);
    Expectation { round_trip: SOURCE_ROUND_TRIP, most_requests, ..Expectation::SOURCE }
}

impl<'a> LeaderProviders<'a> {
    pub fn new(
        context: &'a Context,
        job: &'a GatewayJob,
        file: &'a SharedFile,
        source: &'a Source,
    ) -> Self {
        let swarm = Swarm {
            me: context.fabric.peer().site,
            origin: origin(&job.work, file.download.file),
            sites: super::sites(context, &job.work, file.download.file),
            bytes: file.carriage.blocks.bytes(),
            is_wanted_whole: file.array.is_none(),
        };
        file.download.assume_whole(Holder::Source);
        file.download.assume_whole(Holder::Site(swarm.origin));
        Self { context, job, file, swarm, source, bytes_from: Mutex::default() }
    }

    /// Follows what the other sites hold for as long as this one lacks something.
    pub async fn follow_until_whole(&self) {
        let (download, began) = (&self.file.download, Instant::now());
        let Swarm { me, origin, ref sites, .. } = self.swarm;
        let others = sites.iter().filter(|&&site| site != me && site != origin);
        let name = &self.job.work.file(download.file).name;
        let following = async {
            join_all(others.map(|&site| self.follow(site))).await;
            std::future::pending().await
        };
        let waiting = async {
            while timeout(LONG_STARVED, download.blob.whole()).await.is_err() {
                if download.starved_for() >= LONG_STARVED {
                    let why = format!("`{name}` is not arriving from {origin}");
                    report_obstacle(self.context, self.job, why);
                }
            }
        };
        tokio::select! {
            biased;
            () = waiting => {}
            () = following => {}
        }
        let (seconds, bytes_from) =
            (began.elapsed().as_secs_f64(), self.bytes_from.lock().unwrap());
        tracing::info!(job = %self.job.id, file = name, seconds, ?bytes_from, "a file has arrived");
    }

    async fn follow(&self, site: Site) {
        let (download, holder) = (&self.file.download, Holder::Site(site));
        let call = Call::Holdings { job: download.job, file: download.file, host: None };
        loop {
            if let Some(leader) = self.context.leader_of(site) {
                let following = async {
                    let fabric = &self.context.fabric;
                    let stream = calls::call_member(fabric, leader, Priority::Interactive, &call);
                    download.follow(&mut stream.await?, holder).await?;
                    std::future::pending::<io::Result<()>>().await
                };
                tokio::select! {
                    Err(error) = following => tracing::debug!(%site, %error, "its holdings are unknown"),
                    () = self.context.deposed(leader) => {}
                }
                download.tell(|fetcher, _| fetcher.forget(holder));
            }
            sleep(PAUSE).await;
        }
    }

    /// The gateways of this site and of the other that serve a rail. With one rail, the leaders.
    fn ends(&self, site: Site, rail: usize) -> Option<(Peer, Peer)> {
        let (me, network) = (self.context.fabric.peer(), self.context.fabric.network());
        if self.swarm.rails_to(&network, site) == 1 {
            return Some((me, self.context.leader_of(site)?));
        }
        let gateway = |site| network.rails.get(&site)?.gateway(rail);
        gateway(me.site).zip(gateway(site))
    }
}

impl Providers for LeaderProviders<'_> {
    fn list(&self, now: Time, fetcher: &Fetcher) -> BTreeMap<Provider, Expectation> {
        let mut providers = self.swarm.providers(now, &self.context.fabric.network(), fetcher);
        providers.extend(fetcher.hosts());
        // Every site can read an uploaded file from the replicas, so none depends on the origin.
        let named = self.job.work.file(self.file.download.file);
        let has_stood_in = self.bytes_from.lock().unwrap().contains_key(&Holder::Source);
        let stands_in = matches!(named.origin, Origin::Uploaded(_))
            && (has_stood_in || fetcher.starved_for(now) >= STARVED);
        if self.swarm.me == self.swarm.origin || stands_in {
            providers.insert(Holder::Source.into(), source_of(self.file.carriage.blocks));
        }
        providers
    }

    async fn get(&self, provider: Provider, block: Block) -> Result<Bytes, SourceFault> {
        let Self { context, job, file: SharedFile { download, carriage, array, .. }, .. } = *self;
        let get = download.request(block, None);
        let length = get.range.end - get.range.start;
        let bytes = match provider.holder {
            Holder::Source => match array {
                Some(array) => array.tile(download, block).await,
                None => self.source.get(context, job, block).await?,
            },
            Holder::Host(address) => {
                context.connections.get_all(Machine::Node(address), Priority::Urgent, get).await?
            }
            Holder::Site(site) => {
                let ends = self.ends(site, provider.rail);
                let (via, from) = ends.ok_or_else(|| out_of_reach(&get.name, "no gateway"))?;
                let bands =
                    array.as_ref().filter(|_| site == self.swarm.origin).map(|array| &array.bands);
                let cutter = bands.map(|bands| bands.cutter(context, download, block));
                let from =
                    cutter.and_then(|cutter| cutter.or(context.leader_of(site))).unwrap_or(from);
                let (to, get) = match via == context.fabric.peer() {
                    true => (from, get),
                    false => (via, download.request(block, Some(from))),
                };
                let stream = context.fabric.open(to, Priority::Urgent, carriage.route);
                let asking = async { Answer::ask(stream, get).await?.take(length).await };
                let bytes = asking.await.inspect_err(|_| {
                    bands.inspect(|bands| bands.note_failure(from));
                })?;
                context.metrics.imported_bytes.inc_by(length);
                context.accounts.count_wide_area(job.owner.user(), length);
                bytes
            }
            Holder::Leader => unreachable!("this is the leader"),
        };
        *self.bytes_from.lock().unwrap().entry(provider.holder).or_default() += length;
        Ok(bytes)
    }
}
