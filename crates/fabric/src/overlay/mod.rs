//! The tasks around the router: its clock, its connections, and its streams' owners.

mod connection;
mod handle;
mod session;

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use gridspan_model::{Network, Peer, Priority, Route, Time, config::Config};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::{Notify, Semaphore, mpsc, watch},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use self::handle::Opened;
use crate::{
    Credentials, Home, Stream,
    frame::{Life, MAX_PAYLOAD_BYTES, Terms},
    router::{Arrival, Router},
    wire::MAX_VALUE_BYTES,
};

/// A message too large for one frame goes as a stream, so that it holds up no heartbeat.
const LARGE_MESSAGE: Terms =
    Terms { priority: Priority::Interactive, route: Route::Any, message: true };

/// Large messages beyond this many bytes at once, or slower than this, are lost.
const LARGE_MESSAGES_BYTES: usize = 128 << 20;
const LARGE_MESSAGE_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Overlay {
    router: Mutex<Router>,
    /// Wakes the task that advances the router.
    work: Notify,
    started: Instant,
    life: Life,
    credentials: Credentials,
    local_address: String,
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
        local_address: String,
        messages: mpsc::Sender<(Peer, Bytes)>,
        streams: mpsc::Sender<(Peer, Stream)>,
        stop: CancellationToken,
    ) -> Arc<Self> {
        let (me, life) = (home.credentials.peer(), Life(rand::random()));
        let version = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let overlay = Arc::new(Self {
            router: Mutex::new(Router::new(me, life, version, home.config.clone())),
            work: Notify::new(),
            started: Instant::now(),
            life,
            credentials: home.credentials.clone(),
            local_address,
            messages,
            streams,
            large_messages: Arc::new(Semaphore::new(LARGE_MESSAGES_BYTES)),
            runtime: tokio::runtime::Handle::current(),
            stop,
        });
        tokio::spawn(overlay.clone().drive());
        overlay.spawn(overlay.clone().dial_gateways(config));
        overlay
    }

    pub fn send(self: &Arc<Self>, to: Peer, message: Bytes) {
        match message.len() {
            ..=MAX_PAYLOAD_BYTES => self.with(|router, now| router.send_message(now, to, message)),
            bytes if bytes <= MAX_VALUE_BYTES => self.send_large(to, message),
            bytes => tracing::error!(%to, bytes, "dropped a message that is over the limit"),
        }
    }

    pub fn open(
        self: &Arc<Self>,
        to: Peer,
        priority: Priority,
        route: Route,
    ) -> io::Result<Stream> {
        self.open_on(to, Terms { priority, route, message: false })
    }

    pub fn network(&self) -> Arc<Network> {
        self.router.lock().network()
    }

    pub fn set_precedence(&self, precedence: u64) {
        self.router.lock().set_precedence(precedence);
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

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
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

    fn hand_over(self: &Arc<Self>, arrival: Arrival) {
        let taken = match arrival {
            Arrival::Message(from, message) => self.messages.try_send((from, message)).is_ok(),
            Arrival::Stream(from, handle, terms) => {
                let stream = Opened::stream(self.clone(), handle, terms.priority);
                if terms.message {
                    return self.receive_large(from, stream);
                }
                self.streams.try_send((from, stream)).is_ok()
            }
        };
        if !taken {
            tracing::debug!("the inbox is full or closed, and something was dropped");
        }
    }

    fn open_on(self: &Arc<Self>, to: Peer, terms: Terms) -> io::Result<Stream> {
        let handle = self.with(|router, now| router.streams.open(now, to, terms))?;
        Ok(Opened::stream(self.clone(), handle, terms.priority))
    }

    fn send_large(self: &Arc<Self>, to: Peer, message: Bytes) {
        let Ok(room) = self.large_messages.clone().try_acquire_many_owned(message.len() as u32)
        else {
            return;
        };
        let Ok(mut stream) = self.open_on(to, LARGE_MESSAGE) else { return };
        self.spawn(async move {
            let deliver = async {
                stream.write_u32_le(message.len() as u32).await?;
                stream.write_all(&message).await?;
                // The receiver says nothing, and drops the stream when it has it all.
                stream.read_u8().await
            };
            let _ = timeout(LARGE_MESSAGE_TIMEOUT, deliver).await;
            drop(room);
        });
    }

    fn receive_large(self: &Arc<Self>, from: Peer, mut stream: Stream) {
        let overlay = self.clone();
        let receive = async move {
            let bytes =
                stream.read_u32_le().await.ok().filter(|&n| n as usize <= MAX_VALUE_BYTES)?;
            let _room = overlay.large_messages.try_acquire_many(bytes).ok()?;
            let mut message = vec![0; bytes as usize];
            stream.read_exact(&mut message).await.ok()?;
            overlay.hand_over(Arrival::Message(from, message.into()));
            Some(())
        };
        self.spawn(async move {
            let _ = timeout(LARGE_MESSAGE_TIMEOUT, receive).await;
        });
    }
}
