//! A session with each of the site's gateways, opened again whenever it ends.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use gridspan_daemon::session;
use gridspan_model::Peer;
use gridspan_protocol::{
    call::Call,
    message::{FromNode, SessionRequest, ToNode, Usage},
};
use gridspan_transport::Stream;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use super::Context;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// A gateway that comes back has all its nodes within this time.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// As often as a dashboard could show it.
const USAGE_INTERVAL: Duration = Duration::from_secs(2);

/// The driver never waits, so this only evens out bursts.
const QUEUED_EVENTS: usize = 64;

/// What a session with a gateway tells the node's driver.
pub enum SessionEvent {
    Began(Peer, mpsc::Sender<FromNode>),
    Told(Peer, ToNode),
    Ended(Peer),
    /// A gateway has refused the node, since that is a member no longer.
    ShutOut,
}

pub fn keep_all(context: &Arc<Context>) -> mpsc::Receiver<SessionEvent> {
    let (sender, receiver) = mpsc::channel(QUEUED_EVENTS);
    let (context, mut kept) = (context.clone(), BTreeSet::new());
    let (here, mut configs) = (context.fabric.peer().site, context.fabric.configs());
    configs.mark_changed();
    tokio::spawn(async move {
        while configs.changed().await.is_ok() {
            for (gateway, _) in context.fabric.config().gateways() {
                if gateway.site == here && kept.insert(gateway) {
                    tokio::spawn(keep(context.clone(), gateway, sender.clone()));
                }
            }
        }
    });
    receiver
}

async fn keep(context: Arc<Context>, gateway: Peer, events: mpsc::Sender<SessionEvent>) {
    let (mut pause, mut last_trouble) = (FIRST_PAUSE, None);
    let mut cordoned = context.is_cordoned.subscribe();
    loop {
        let (is_cordoned, exports) = (*cordoned.borrow(), context.exports.clone());
        let has_cache = !context.cache.folders().is_empty();
        let greeting =
            SessionRequest { hello: context.hello.clone(), exports, is_cordoned, has_cache };
        let called = context.call_gateway(gateway, &Call::Session(greeting)).await;
        let holder = context.fabric.credentials().holder();
        if called.as_ref().is_err_and(|error| holder.is_shut_out_by(&error.to_string())) {
            let _ = events.send(SessionEvent::ShutOut).await;
        }
        match called {
            Ok(stream) => {
                let began = Instant::now();
                tracing::info!(%gateway, "joined");
                let error = tokio::select! {
                    outcome = hold(gateway, stream, &events) => outcome.err(),
                    _ = cordoned.wait_for(|&now| now != is_cordoned) => None,
                };
                tracing::info!(%gateway, ?error, "the session ended");
                let _ = events.send(SessionEvent::Ended(gateway)).await;
                if began.elapsed() > LONGEST_PAUSE {
                    (pause, last_trouble) = (FIRST_PAUSE, None);
                }
            }
            Err(error) if last_trouble.replace(error.kind()) != Some(error.kind()) => {
                tracing::warn!(%gateway, %error, "cannot reach a gateway, and will keep trying");
            }
            Err(_) => {}
        }
        sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

async fn hold(
    gateway: Peer,
    stream: Stream,
    events: &mpsc::Sender<SessionEvent>,
) -> io::Result<()> {
    let began = |queue: mpsc::Sender<FromNode>| {
        tokio::spawn(report_usage(queue.downgrade()));
        SessionEvent::Began(gateway, queue)
    };
    session::hold(stream, events, began, |order| SessionEvent::Told(gateway, order)).await
}

/// Ends with the session.
async fn report_usage(queue: mpsc::WeakSender<FromNode>) -> Option<()> {
    loop {
        let usage = host_usage()?;
        let _ = queue.upgrade()?.try_send(FromNode::Usage(usage));
        sleep(USAGE_INTERVAL).await;
    }
}

pub fn host_usage() -> Option<Usage> {
    let text = std::fs::read_to_string("/proc/meminfo").ok()?;
    let mib = |key: &str| {
        let kib = text.split_once(key)?.1.split_whitespace().next()?;
        Some(kib.parse::<u64>().ok()? >> 10)
    };
    let total_mib = mib("MemTotal:")?;
    let used_mib = total_mib.saturating_sub(mib("MemAvailable:")?);
    Some(Usage { used_mib, total_mib })
}
