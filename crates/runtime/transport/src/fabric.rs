//! A daemon's interface to the network.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use bytes::Bytes;
use gridspan_model::{
    LinkTraffic, Network, Peer, Priority, Route, SickPart, Site, Throughput, config::Config,
};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    Credentials, Home, Stream, dialled,
    frame::StreamOptions,
    listener::{self, Acceptor},
    overlay::Overlay,
    streams::Failure,
};

/// Messages beyond this are dropped. Seconds of the busiest control traffic.
const INBOX_MESSAGES: usize = 16_384;

/// Streams beyond this are reset. Every rank of a large site may connect at once.
const INBOX_STREAMS: usize = 16_384;

/// Applicants beyond this are turned away, and try again. Anybody can be one.
const INBOX_APPLICANTS: usize = 256;

/// The overlay counts silences no more often than this.
const LOOK_FOR_SILENCE_EVERY: Duration = Duration::from_millis(200);

/// A process's handle on the network: its port and, on gateways and replicas, the overlay. It stops
/// when the last clone is dropped.
#[derive(Clone)]
pub struct Fabric(Arc<Running>);

struct Running {
    credentials: Credentials,
    config: watch::Receiver<Arc<Config>>,
    local_address: String,
    /// Only gateways and replicas are members of the overlay.
    overlay: Option<Arc<Overlay>>,
    _stop: DropGuard,
}

/// The queues of what other processes have sent to this one.
pub struct Inbox {
    pub messages: mpsc::Receiver<(Peer, Bytes)>,
    /// Both those dialled inside the site and those opened across the overlay.
    pub streams: mpsc::Receiver<(Peer, Stream)>,
    /// Callers who have shown no certificate, and say that they have an invitation.
    pub applicants: mpsc::Receiver<Stream>,
}

impl Fabric {
    pub async fn start(home: &Home) -> io::Result<(Self, Inbox)> {
        let credentials = home.credentials.clone();
        let (listener, local_address) = listener::bind(home).await?;
        let bound = listener.local_addr()?;
        let (message_sender, messages) = mpsc::channel(INBOX_MESSAGES);
        let (stream_sender, streams) = mpsc::channel(INBOX_STREAMS);
        let (applicant_sender, applicants) = mpsc::channel(INBOX_APPLICANTS);
        let stop = CancellationToken::new();
        let (config, following) = home.follow_membership();
        tokio::spawn(stop.clone().run_until_cancelled_owned(following));
        let overlay = credentials.peer().role.is_on_overlay().then(|| {
            let (messages, streams) = (message_sender.clone(), stream_sender.clone());
            Overlay::start(
                home,
                config.clone(),
                (bound, local_address.clone()),
                messages,
                streams,
                stop.clone(),
            )
        });
        let acceptor = Acceptor {
            credentials: credentials.clone(),
            streams: stream_sender,
            applicants: applicant_sender,
            overlay: overlay.clone(),
        };
        tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
            // A node gets no messages, but its inbox must not look closed.
            let _messages = message_sender;
            acceptor.serve(listener).await;
        }));
        let running =
            Running { credentials, config, local_address, overlay, _stop: stop.drop_guard() };
        Ok((Self(Arc::new(running)), Inbox { messages, streams, applicants }))
    }

    #[cfg(test)]
    pub(crate) fn overlay(&self) -> &Arc<Overlay> {
        self.0.overlay.as_ref().unwrap()
    }

    pub fn peer(&self) -> Peer {
        self.0.credentials.peer()
    }

    pub fn credentials(&self) -> &Credentials {
        &self.0.credentials
    }

    /// The home's configuration, with the sites of the latest membership.
    pub fn config(&self) -> Arc<Config> {
        self.0.config.borrow().clone()
    }

    pub fn configs(&self) -> watch::Receiver<Arc<Config>> {
        self.0.config.clone()
    }

    /// Where the site's other processes reach this one.
    pub fn local_address(&self) -> String {
        self.0.local_address.clone()
    }

    /// Connects to a process of this site.
    pub async fn dial(&self, address: &str) -> io::Result<(Peer, Stream)> {
        dialled::dial(&self.0.credentials, address).await
    }

    /// Sends up to 16 MiB to a gateway or a replica, ahead of all bulk. A message may be lost, and
    /// may be overtaken if it is large or the routes change, but never arrives twice.
    pub fn send(&self, to: Peer, message: Bytes) {
        if let Some(overlay) = &self.0.overlay {
            overlay.send(to, message);
        }
    }

    /// As [`send`](Self::send), for small messages whose delay would be taken for a failure. They go
    /// ahead of all others, and by two routes where the sites have gateways to spare.
    pub fn send_vital(&self, to: Peer, message: Bytes) {
        if let Some(overlay) = &self.0.overlay {
            overlay.send_vital(to, message);
        }
    }

    /// Names the process that a message to this peer would reach. It differs after every restart.
    pub fn process_of(&self, peer: Peer) -> Option<u64> {
        self.0.overlay.as_ref()?.process_of(peer)
    }

    /// Opens a stream to a gateway or a replica, without a round trip. It fails once the remote
    /// process has died or restarted, or is lost: out of reach for 2 s, or for 10 s with all its site.
    pub fn open(&self, to: Peer, priority: Priority, route: Route) -> io::Result<Stream> {
        self.open_with(to, StreamOptions { priority, route, message: false, is_lasting: false })
    }

    /// As [`open`](Self::open), for what no other peer could take over. It waits out any outage.
    pub fn open_lasting(&self, to: Peer, priority: Priority, route: Route) -> io::Result<Stream> {
        self.open_with(to, StreamOptions { priority, route, message: false, is_lasting: true })
    }

    /// Does work that waits for a member of this site on a dialled connection. It fails, as a stream
    /// would, once the site's gateways have lost that member. It outlasts the gateways themselves.
    pub async fn while_heard<T>(
        &self,
        peer: Peer,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let silence = async {
            loop {
                tokio::time::sleep(LOOK_FOR_SILENCE_EVERY).await;
                if self.0.overlay.as_ref().is_some_and(|overlay| overlay.has_gone_silent(peer)) {
                    return Err(Failure::Lost(peer).into());
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            outcome = silence => outcome,
        }
    }

    fn open_with(&self, to: Peer, options: StreamOptions) -> io::Result<Stream> {
        match &self.0.overlay {
            Some(overlay) if to.role.is_on_overlay() => overlay.open(to, options),
            _ => Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "only gateways, replicas and store hosts are on the overlay",
            )),
        }
    }

    /// The members of the overlay with which this one has a connection of its own.
    pub fn neighbours(&self) -> Vec<Peer> {
        self.0.overlay.as_ref().map(|overlay| overlay.neighbours()).unwrap_or_default()
    }

    /// Empty on a node, which never sees the wide area.
    pub fn network(&self) -> Arc<Network> {
        self.0.overlay.as_ref().map(|overlay| overlay.network()).unwrap_or_default()
    }

    /// Tells all members what this gateway's machine can move.
    pub fn set_throughput(&self, throughput: Throughput) {
        if let Some(overlay) = &self.0.overlay {
            overlay.set_throughput(throughput);
        }
    }

    /// Tells all members which parts this one has found sick.
    pub fn set_sick_parts(&self, sick: Vec<SickPart>) {
        if let Some(overlay) = &self.0.overlay {
            overlay.set_sick_parts(sick);
        }
    }

    /// What this gateway has sent to each other site since it started.
    pub fn traffic(&self) -> BTreeMap<Site, LinkTraffic> {
        self.0.overlay.as_ref().map(|overlay| overlay.traffic()).unwrap_or_default()
    }

    /// While rationed, a link that has been measured gets padding once in two minutes at most, or
    /// when it gains a lane. Traffic that fills a link still moves its estimate, up or down.
    pub fn ration_probes(&self, rationed: bool) {
        if let Some(overlay) = &self.0.overlay {
            overlay.ration_probes(rationed);
        }
    }
}
