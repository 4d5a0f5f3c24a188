//! Passes a user's request to the scheduler, in that user's name.

use std::{io, sync::Arc, time::Duration};

use gridspan_daemon::backoff::Backoff;
use gridspan_io::transfer::{INTER_SITE_STALL, within};
use gridspan_model::{JobId, Peer, Priority, Route};
use gridspan_protocol::{
    call::Call,
    carried::Carried,
    client_api::ApiError,
    recovery::Resumption,
    request::{Request, Response},
};
use gridspan_transport::{Stream, heartbeat, wire};
use rand::seq::IteratorRandom;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    time::sleep,
};

use super::{Context, client_api::ownership};

/// A replica that is out of reach is waited for until this long after the request, in case a route
/// returns. One that is in reach may be slow, but refuses by itself when it has no majority.
const WAIT_FOR_ROUTE: Duration = Duration::from_secs(5);
const REACH_POLL: Duration = Duration::from_millis(100);

/// A replica that does not lead names the one that does, which may be out of date in turn.
const REDIRECTS: usize = 2;

/// A request that has been written to a replica.
struct Exchange {
    replica: Peer,
    stream: Stream,
}

pub async fn serve(
    context: &Context,
    user: Peer,
    parent: Option<JobId>,
    mut request: Request,
    client: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    let carried = match &request {
        Request::SubmitWithFiles(_, files) => files.clone(),
        _ => Carried::default(),
    };
    if let Request::Submit(spec)
    | Request::SubmitWithFiles(spec, _)
    | Request::SubmitToSeries(spec, _)
    | Request::Resume(Resumption { spec, .. }) = &mut request
    {
        let spec = Arc::make_mut(spec);
        (spec.owner, spec.parent) = (user, parent);
        spec.owner_revoked_before = context.fabric.credentials().history_of(user).revoked_before;
        let checking = async {
            let misfit = super::client_api::room::refusal(context, &spec.work).await;
            misfit.or(ownership::refusal(context, user, &spec.work, &carried).await)
        };
        if let Some(refusal) = heartbeat::during(client, checking).await? {
            return wire::write(client, &Some(Ok::<_, ApiError>(&refusal))).await;
        }
    }
    let repeats = matches!(request, Request::Wait(_));
    if let (Request::Wait(name), Some(ranks)) = (&request, parent) {
        request = Request::WaitAmongRanks(name.clone(), ranks);
    }
    let (mut response, mut exchange) =
        heartbeat::during(client, forward(context, user, request)).await?;
    if matches!(response, Response::Rejected(_) | Response::Unavailable { .. }) {
        context.uploads.doubt(user.user());
    }
    loop {
        wire::write(client, &Some(Ok::<_, ApiError>(&response))).await?;
        let is_running = matches!(&response, Response::Job(job) if job.outcome.is_none());
        let Some(exchange) = exchange.as_mut().filter(|_| repeats && is_running) else {
            return Ok(());
        };
        response = heartbeat::during(client, exchange.next_response(context)).await?;
    }
}

pub async fn ask(context: &Context, user: Peer, request: Request) -> Response {
    forward(context, user, request).await.0
}

/// Makes a request in this gateway's own name, until the log has it or will never take it. Returns
/// whether the log has it.
pub async fn record(context: &Context, request: Request) -> bool {
    let mut backoff = Backoff::default();
    loop {
        match ask(context, context.fabric.peer(), request.clone()).await {
            Response::Confirmed => return true,
            Response::Rejected(why) => {
                tracing::warn!(why, "the log has refused a request");
                return false;
            }
            _ => backoff.pause().await,
        }
    }
}

async fn forward(context: &Context, user: Peer, request: Request) -> (Response, Option<Exchange>) {
    let history = context.fabric.credentials().history_of(user);
    let call = Call::Request { user, request, history };
    let mut target = likely_scheduler(context);
    let mut why = "no replica can be reached from this site".to_owned();
    for _ in 0..=REDIRECTS {
        let Some(replica) = target.take() else { break };
        let Ok(stream) = context.fabric.open(replica, Priority::Interactive, Route::Any) else {
            break;
        };
        let mut exchange = Exchange { replica, stream };
        if within(WAIT_FOR_ROUTE, wire::write(&mut exchange.stream, &call)).await.is_err() {
            return (Response::Unknown, None);
        }
        match exchange.response(context).await {
            Response::Unavailable { leader, why: reason } => {
                target =
                    leader.filter(|leader| *leader != replica && is_reachable(context, leader));
                why = reason;
            }
            Response::Cluster(mut cluster) => {
                // The log keeps the last leader of a site that has been dismissed.
                let config = context.fabric.config();
                cluster.sites.retain(|status| config.site(status.site).is_some());
                return (Response::Cluster(cluster), None);
            }
            response => return (response, Some(exchange)),
        }
    }
    (Response::Unavailable { leader: None, why }, None)
}

fn likely_scheduler(context: &Context) -> Option<Peer> {
    let known = context.scheduler().borrow().filter(|known| is_reachable(context, known));
    let config = context.fabric.config();
    let others = config.replicas().filter(|replica| is_reachable(context, replica));
    known.or_else(|| others.choose(&mut rand::rng()))
}

fn is_reachable(context: &Context, replica: &Peer) -> bool {
    context.fabric.network().reachable.contains(replica)
}

impl Exchange {
    async fn next_response(&mut self, context: &Context) -> Response {
        // This fails once the replica has sent its last response, which can still be read.
        let _ = self.stream.write_u8(0).await;
        self.response(context).await
    }

    /// `Unknown` as soon as another replica takes over, since this one may never answer.
    async fn response(&mut self, context: &Context) -> Response {
        let mut scheduler = context.scheduler();
        let before = *scheduler.borrow();
        let has_moved =
            |now: &Option<Peer>| *now != before && now.is_some_and(|now| now != self.replica);
        let lost = async {
            sleep(WAIT_FOR_ROUTE).await;
            while is_reachable(context, &self.replica) {
                sleep(REACH_POLL).await;
            }
        };
        let reading = heartbeat::read_unless_silent(&mut self.stream, INTER_SITE_STALL);
        tokio::select! {
            biased;
            read = reading => read.unwrap_or(Response::Unknown),
            () = lost => Response::Unknown,
            _ = scheduler.wait_for(has_moved) => Response::Unknown,
        }
    }
}
