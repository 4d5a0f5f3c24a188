//! The tasks around the router: its clock, its connections, and its streams' owners.

mod connection;
mod handle;
mod messages;
mod session;
#[cfg(test)]
mod tests;
mod udp_trouble;
mod upgrade;

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use gridspan_model::{
    LinkTraffic, Network, Peer, Role, SickPart, Site, Throughput, Time, caps::LocalTime,
    config::Config,
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, mpsc, watch},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use self::{handle::OverlayStream, messages::LARGE_MESSAGES_BYTES};
use crate::{
    Credentials, Home, Stream,
    frame::{Incarnation, StreamOptions},
    quic,
    router::{Arrival, Router},
};
pub use handle::StreamPriority;

/// Polling a task uses stack in proportion to its size, and every thread that has ever polled it
/// keeps those pages. A busy gateway has dozens of threads, so large tasks would break its memory
/// bound.
const LARGEST_TASK_BYTES: usize = 32 << 10;

/// This process's part of the overlay: the router, and what its tasks share.
pub struct Overlay {
    router: Mutex<Router>,
    /// Wakes the task that advances the router.
    work: Notify,
    started: Instant,
    incarnation: Incarnation,
    credentials: Credentials,
    local_address: String,
    /// None unless this is a gateway that may use UDP.
    quic: Option<quic::Listener>,
    udp_troubles: Mutex<BTreeMap<Peer, udp_trouble::UdpTrouble>>,
    messages: mpsc::Sender<(Peer, Bytes)>,
    streams: mpsc::Sender<(Peer, Stream)>,
    large_messages: Arc<Semaphore>,
    runtime: tokio::runtime::Handle,
    stop: CancellationToken,
}

impl Overlay {
    pub fn start(
        home: &Home,
        config: watch::Receiver<Arc<Config>>,
        (bound, local_address): (SocketAddr, String),
        messages: mpsc::Sender<(Peer, Bytes)>,
        streams: mpsc::Sender<(Peer, Stream)>,
        stop: CancellationToken,
    ) -> Arc<Self> {
        let (me, incarnation) = (home.credentials.peer(), Incarnation(rand::random()));
        let version = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let overlay = Arc::new(Self {
            router: Mutex::new(Router::new(me, incarnation, version, home.config.clone())),
            work: Notify::new(),
            started: Instant::now(),
            incarnation,
            credentials: home.credentials.clone(),
            local_address,
            quic: (me.role == Role::Gateway && home.config.udp != Some(false))
                .then(Default::default),
            udp_troubles: Mutex::default(),
            messages,
            streams,
            large_messages: Arc::new(Semaphore::new(LARGE_MESSAGES_BYTES)),
            runtime: tokio::runtime::Handle::current(),
            stop,
        });
        match overlay.quic.as_ref().map(|listener| listener.bind(bound)) {
            Some(Ok(listening)) => overlay.spawn(listening),
            Some(Err(error)) => tracing::warn!(%bound, %error, "cannot listen for UDP"),
            None => {}
        }
        if home.config.caps.iter().any(|cap| cap.hours.is_some() || !cap.days.is_empty()) {
            overlay.spawn(overlay.clone().follow_local_time());
        }
        tokio::spawn(overlay.clone().drive());
        overlay.spawn(overlay.clone().dial_gateways(config));
        overlay
    }

    pub fn open(self: &Arc<Self>, to: Peer, options: StreamOptions) -> io::Result<Stream> {
        let handle = self.with(|router, now| router.streams.open(now, to, options))?;
        Ok(OverlayStream::stream(self.clone(), handle))
    }

    pub fn has_gone_silent(&self, peer: Peer) -> bool {
        self.router.lock().streams.has_gone_silent(peer)
    }

    pub fn process_of(&self, peer: Peer) -> Option<u64> {
        self.router.lock().process_of(peer)
    }

    pub fn neighbours(&self) -> Vec<Peer> {
        self.router.lock().neighbours()
    }

    pub fn network(&self) -> Arc<Network> {
        self.router.lock().network()
    }

    pub fn set_throughput(&self, throughput: Throughput) {
        self.router.lock().set_throughput(throughput);
    }

    pub fn set_sick_parts(&self, sick: Vec<SickPart>) {
        self.router.lock().set_sick_parts(sick);
    }

    pub fn traffic(&self) -> BTreeMap<Site, LinkTraffic> {
        self.router.lock().traffic()
    }

    pub fn ration_probes(&self, rationed: bool) {
        self.router.lock().ration_probes(rationed);
    }

    /// Runs under the lock, and afterwards does whatever that has made necessary.
    fn with<T>(self: &Arc<Self>, action: impl FnOnce(&mut Router, Time) -> T) -> T {
        let mut router = self.router.lock();
        let result = action(&mut router, Time(self.started.elapsed()));
        let (arrivals, has_work) = (std::mem::take(&mut router.arrivals), router.has_work());
        drop(router);
        if has_work {
            self.work.notify_one();
        }
        arrivals.into_iter().for_each(|arrival| self.hand_over(arrival));
        result
    }

    fn spawn<Task: Future<Output = ()> + Send + 'static>(&self, task: Task) {
        const { assert!(size_of::<Task>() <= LARGEST_TASK_BYTES) };
        self.runtime.spawn(self.stop.clone().run_until_cancelled_owned(task));
    }

    async fn drive(self: Arc<Self>) {
        while !self.stop.is_cancelled() {
            let pause = self.with(Router::advance);
            let _ = timeout(pause, self.work.notified()).await;
            tokio::task::consume_budget().await;
        }
        self.router.lock().stop();
    }

    async fn follow_local_time(self: Arc<Self>) {
        loop {
            let now = jiff::Zoned::now();
            self.router.lock().local_time = LocalTime {
                days_since_monday: now.weekday().to_monday_zero_offset() as u8,
                minute: now.hour() as u16 * 60 + now.minute() as u16,
            };
            sleep(Duration::from_secs(1)).await;
        }
    }

    fn hand_over(self: &Arc<Self>, arrival: Arrival) {
        let taken = match arrival {
            Arrival::Message(from, message) => self.messages.try_send((from, message)).is_ok(),
            Arrival::UdpThrottled(peer, session) => return self.leave_udp(peer, session),
            Arrival::Stream(from, handle, options) => {
                let stream = OverlayStream::stream(self.clone(), handle);
                if options.message {
                    return self.receive_large(from, stream);
                }
                self.streams.try_send((from, stream)).is_ok()
            }
        };
        if !taken {
            tracing::debug!("the inbox is full or closed, and something was dropped");
        }
    }
}
