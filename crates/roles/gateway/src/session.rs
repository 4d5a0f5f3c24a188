//! One node's session.

use std::{io, pin::pin, time::Duration};

use gridspan_daemon::session;
use gridspan_protocol::message::{Hello, SessionRequest, ToNode};
use gridspan_transport::{Stream, wire};
use tokio::time::timeout;

use super::{
    Context,
    notification::{Notification, SessionId},
};

const TERMS_INTERVAL: Duration = Duration::from_secs(1);

/// A node gets no work, and is not counted, until the log knows what its host exports. So no host
/// that has ever been seen at work is overlooked when it is down.
pub async fn hold(
    context: &Context,
    greeting: SessionRequest,
    mut stream: Stream,
) -> io::Result<()> {
    let id = SessionId { node: greeting.hello.node, number: rand::random() };
    context.hosts.arrive(id, &greeting);
    tell_terms_during(context, &mut stream, context.hosts.record(&greeting.exports)).await;
    if greeting.has_cache {
        context.cache.add_node(id, greeting.hello.address);
    }
    let outcome = match greeting.is_cordoned {
        // It stays until the node leaves, whatever the node says.
        true => tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop),
        false => serve_node(context, id, greeting.hello, stream).await,
    };
    context.cache.remove_node(id);
    context.hosts.leave(id);
    outcome
}

/// The wait is long at a site that is cut off, whose nodes must still stop what its policy bars.
async fn tell_terms_during(context: &Context, stream: &mut Stream, wait: impl Future) {
    let mut wait = pin!(wait);
    let mut told = None;
    while timeout(TERMS_INTERVAL, &mut wait).await.is_err() {
        let terms = context.governor.terms();
        if told.replace(terms.clone()).is_none_or(|earlier| earlier != terms) {
            // The session finds out if the stream has broken.
            let _ = wire::write(stream, &ToNode::Terms(terms)).await;
        }
    }
}

async fn serve_node(
    context: &Context,
    id: SessionId,
    hello: Hello,
    stream: Stream,
) -> io::Result<()> {
    let began = |queue| Notification::Joined(id, hello, queue);
    let outcome =
        session::hold(stream, &context.notifications, began, |said| Notification::Said(id, said))
            .await;
    let _ = context.notifications.send(Notification::Left(id)).await;
    outcome
}
