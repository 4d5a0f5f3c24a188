//! One node's session.

use std::io;

use gridspan_fabric::{Stream, wire};
use gridspan_model::NodeId;
use gridspan_schedule::message::{Greeting, Hello};
use tokio::{
    io::{AsyncReadExt, BufReader},
    sync::mpsc,
};

use super::{Context, driver::News};
use crate::session::{self, QUEUED_MESSAGES};

/// Tells a session from an earlier one of the same node, whose end may be noticed later.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SessionId {
    pub node: NodeId,
    number: u64,
}

/// A node gets no work, and is not counted, until the log knows what its host exports. So no host
/// that has ever been seen at work is overlooked when it is down.
pub async fn hold(context: &Context, greeting: Greeting, mut stream: Stream) -> io::Result<()> {
    let id = SessionId { node: greeting.hello.node, number: rand::random() };
    context.hosts.arrive(id, &greeting);
    context.hosts.record(&greeting.exports).await;
    let outcome = match greeting.is_aside {
        true => stream.read_u8().await.map(drop),
        false => employ(context, id, greeting.hello, stream).await,
    };
    context.hosts.leave(id);
    outcome
}

async fn employ(context: &Context, id: SessionId, hello: Hello, stream: Stream) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let (sender, queue) = mpsc::channel(QUEUED_MESSAGES);
    let listen = async {
        let (mut reader, mut next) = (BufReader::new(reader), News::Joined(id, hello, sender));
        while context.news.send(next).await.is_ok() {
            next = News::Said(id, wire::read(&mut reader).await?);
        }
        Ok(())
    };
    let outcome = tokio::select! {
        outcome = listen => outcome,
        outcome = session::write_all(writer, queue) => outcome,
    };
    let _ = context.news.send(News::Left(id)).await;
    outcome
}
