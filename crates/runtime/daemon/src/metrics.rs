//! Prometheus's `/metrics`, on gateways and replicas.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use gridspan_model::{Link, LinkTraffic, Peer};
use gridspan_scheduler::replica::Replica;
use gridspan_site::gateway::Event;
use gridspan_transport::Fabric;
use prometheus::{
    Gauge, GaugeVec, IntCounter, IntCounterVec, IntGauge, Opts, Registry, TEXT_FORMAT, TextEncoder,
    core::Collector,
};
use tokio::net::TcpListener;

use crate::health;

/// The page has no password, so other hosts get it only if `metrics` in gridspan.toml says so.
const GATEWAY_ADDRESS: &str = "127.0.0.1:7490";
const REPLICA_ADDRESS: &str = "127.0.0.1:7491";

/// Counting what users have stored takes a look at every job.
const COUNTING_INTERVAL: Duration = Duration::from_secs(30);

/// A gateway's counters and gauges.
pub struct GatewayMetrics {
    pub leading: IntGauge,
    pub imported_bytes: IntCounter,
    pub cached_bytes: IntCounter,
    pub refetched_bytes: IntCounter,
    pub tile_bytes_sent: IntCounter,
    pub file_bytes_read: IntCounter,
    pub output_bytes_taken: IntCounter,
    nodes: IntGauge,
    fetches: IntCounterVec,
    uploads: IntCounterVec,
}

/// A replica's gauges.
pub struct ReplicaMetrics {
    leading: IntGauge,
    has_leader: IntGauge,
    caught_up: IntGauge,
    recovered: IntGauge,
    open_jobs: IntGauge,
    stored_bytes: GaugeVec,
    stored_counted_at: Mutex<Instant>,
}

/// What every member has, which is read when it is asked for.
struct Page {
    registry: Registry,
    fabric: Fabric,
    data: PathBuf,
    reachable: IntGauge,
    certificate_expiry: Gauge,
    disk_free: Gauge,
    links: [(GaugeVec, Reading); 3],
    traffic: [(IntCounterVec, Count); 5],
    over_tcp: GaugeVec,
}

type Reading = fn(&Link) -> f64;
type Count = fn(&LinkTraffic) -> u64;

impl GatewayMetrics {
    pub async fn serve(
        fabric: &Fabric,
        data: &Path,
        usage: impl Collector + 'static,
    ) -> Result<Self> {
        let registry = Registry::new();
        registry.register(Box::new(usage))?;
        let counter =
            |name, help| add(&registry, IntCounterVec::new(opts(name, help), &["outcome"]));
        let bytes = |name, help| add(&registry, IntCounter::with_opts(opts(name, help)));
        let metrics = Self {
            imported_bytes: bytes(
                "imported_bytes_total",
                "Of chunks and jobs' files from other sites",
            )?,
            tile_bytes_sent: bytes(
                "tile_bytes_sent_to_hosts_total",
                "Of cropped files, to this site's hosts",
            )?,
            file_bytes_read: bytes(
                "file_bytes_read_total",
                "Of jobs' files, from this site's exports or from the replicas",
            )?,
            output_bytes_taken: bytes(
                "kept_output_bytes_taken_total",
                "Of outputs to be kept, from nodes and from other sites",
            )?,
            cached_bytes: bytes(
                "cache_hit_bytes_total",
                "Of those that the site's cache had instead",
            )?,
            refetched_bytes: bytes(
                "refetched_bytes_total",
                "Of chunks that crossed again in one job, for a retry or a speculative attempt",
            )?,
            leading: gauge(&registry, "site_leader", "Whether this gateway leads its site")?,
            nodes: gauge(&registry, "nodes", "Nodes that have a session with this gateway")?,
            fetches: counter("chunk_fetches_total", "Chunks fetched for this site's nodes")?,
            uploads: counter("partial_uploads_total", "Partials sent to replicas")?,
        };
        Page::new(registry, fabric, data)?.serve(GATEWAY_ADDRESS).await?;
        Ok(metrics)
    }

    pub fn count(&self, event: &Event, nodes: usize) {
        let count = |counter: &IntCounterVec, is_ok| {
            counter.with_label_values(&[if is_ok { "done" } else { "failed" }]).inc();
        };
        match event {
            Event::Tick(_) => self.nodes.set(nodes as i64),
            Event::Fetched { outcome, .. } => count(&self.fetches, outcome.is_ok()),
            Event::Uploaded { outcome, .. } => count(&self.uploads, outcome.is_ok()),
            _ => {}
        }
    }
}

impl ReplicaMetrics {
    pub async fn serve(fabric: &Fabric, data: &Path) -> Result<Self> {
        let registry = Registry::new();
        let metrics = Self {
            leading: gauge(&registry, "scheduler", "Whether this replica is the scheduler")?,
            has_leader: gauge(&registry, "scheduler_known", "Whether it knows of a scheduler")?,
            caught_up: gauge(&registry, "replica_caught_up", "Whether it may vote and answer")?,
            recovered: gauge(
                &registry,
                "replica_recovered",
                "Whether it has the data that it owes",
            )?,
            open_jobs: gauge(&registry, "open_jobs", "Jobs that have not ended")?,
            stored_bytes: add(
                &registry,
                GaugeVec::new(
                    opts("stored_bytes", "Of results, checkpoints and uploads"),
                    &["user"],
                ),
            )?,
            stored_counted_at: Mutex::new(Instant::now()),
        };
        Page::new(registry, fabric, data)?.serve(REPLICA_ADDRESS).await?;
        Ok(metrics)
    }

    pub fn observe(&self, me: Peer, replica: &Replica) {
        self.leading.set((replica.leader() == Some(me)).into());
        self.has_leader.set(replica.leader().is_some().into());
        self.caught_up.set(replica.catalog().is_some().into());
        self.recovered.set(replica.has_recovered().into());
        self.open_jobs.set(replica.catalog().map_or(0, |catalog| catalog.count_open_jobs()) as i64);
        let mut counted_at = self.stored_counted_at.lock().unwrap();
        if let Some(catalog) =
            replica.catalog().filter(|_| counted_at.elapsed() > COUNTING_INTERVAL)
        {
            *counted_at = Instant::now();
            self.stored_bytes.reset();
            for (user, bytes) in catalog.stored_bytes() {
                self.stored_bytes.with_label_values(&[user.to_string()]).set(bytes as f64);
            }
        }
    }
}

impl Page {
    fn new(registry: Registry, fabric: &Fabric, data: &Path) -> Result<Self> {
        let plain = |name, help| add(&registry, Gauge::with_opts(opts(name, help)));
        let link = |name, help, reading: Reading| {
            anyhow::Ok((add(&registry, GaugeVec::new(opts(name, help), &["from", "to"]))?, reading))
        };
        let total = |name, help, count: Count| {
            let counters = IntCounterVec::new(opts(name, help), &["from", "to"]);
            anyhow::Ok((add(&registry, counters)?, count))
        };
        let over_tcp = opts("link_uses_tcp", "Whether UDP does not get through");
        let about = opts("member_info", "Who this is, and which version it runs")
            .const_label("member", fabric.peer().to_string())
            .const_label("version", env!("CARGO_PKG_VERSION"));
        add(&registry, IntGauge::with_opts(about))?.set(1);
        Ok(Self {
            reachable: gauge(&registry, "reachable_members", "Gateways and replicas in reach")?,
            certificate_expiry: plain("certificate_expiry_timestamp_seconds", "When it expires")?,
            disk_free: plain("disk_free_bytes", "Room in the data folder")?,
            links: [
                link("link_capacity_bytes_per_second", "As last measured", |link| {
                    link.capacity.bytes_per_second
                })?,
                link("link_use_bytes_per_second", "Over the last second", |link| {
                    link.used.bytes_per_second
                })?,
                link("link_round_trip_seconds", "With empty queues", |link| {
                    link.round_trip.as_secs_f64()
                })?,
            ],
            traffic: [
                total(
                    "link_sent_bytes_total",
                    "Sent by this gateway, resent ones included",
                    |link| link.delivered_bytes + link.resent_bytes,
                )?,
                total("link_resent_bytes_total", "Lost, and sent again", |link| link.resent_bytes)?,
                total("link_padding_received_bytes_total", "Sent here by probes", |link| {
                    link.padding_received_bytes
                })?,
                total("link_payload_received_bytes_total", "Sent here in streams", |link| {
                    link.payload_received_bytes
                })?,
                total("link_silences_total", "Times that a neighbour fell silent", |link| {
                    link.silences
                })?,
            ],
            over_tcp: add(&registry, GaugeVec::new(over_tcp, &["from", "to"]))?,
            fabric: fabric.clone(),
            data: data.into(),
            registry,
        })
    }

    /// Daemons that share a host cannot all have the default port, and run on without it.
    async fn serve(self, default: &str) -> Result<()> {
        let chosen = self.fabric.config().metrics.clone();
        let address = chosen.as_deref().unwrap_or(default);
        let listener = match TcpListener::bind(address).await {
            Err(error) if chosen.is_none() => {
                tracing::warn!(address, %error, "no /metrics: set `metrics` in gridspan.toml");
                return Ok(());
            }
            bound => bound.with_context(|| format!("cannot serve /metrics at {address}"))?,
        };
        let page = Arc::new(Mutex::new(self));
        let show = async move || ([(CONTENT_TYPE, TEXT_FORMAT)], page.lock().unwrap().text());
        tokio::spawn(
            axum::serve(listener, Router::new().route("/metrics", get(show))).into_future(),
        );
        Ok(())
    }

    fn text(&self) -> String {
        let network = self.fabric.network();
        self.reachable.set(network.reachable.len() as i64);
        let expiry = self.fabric.credentials().expires().duration_since(SystemTime::UNIX_EPOCH);
        self.certificate_expiry.set(expiry.unwrap_or_default().as_secs_f64());
        self.disk_free.set(health::free_bytes(&self.data).unwrap_or(0) as f64);
        for (gauges, reading) in &self.links {
            gauges.reset();
            for link in &network.links {
                gauges
                    .with_label_values(&[link.from.0.as_str(), link.to.0.as_str()])
                    .set(reading(link));
            }
        }
        let here = self.fabric.peer().site;
        for (to, traffic) in self.fabric.traffic() {
            let labels = [here.0.as_str(), to.0.as_str()];
            for (counters, count) in &self.traffic {
                let counter = counters.with_label_values(&labels);
                counter.inc_by(count(&traffic).saturating_sub(counter.get()));
            }
            self.over_tcp.with_label_values(&labels).set(traffic.uses_tcp.into());
        }
        TextEncoder::new().encode_to_string(&self.registry.gather()).expect("no family is empty")
    }
}

fn opts(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("gridspan")
}

fn gauge(registry: &Registry, name: &str, help: &str) -> Result<IntGauge> {
    add(registry, IntGauge::with_opts(opts(name, help)))
}

fn add<T: Collector + Clone + 'static>(
    registry: &Registry,
    made: prometheus::Result<T>,
) -> Result<T> {
    let metric = made?;
    registry.register(Box::new(metric.clone()))?;
    Ok(metric)
}
