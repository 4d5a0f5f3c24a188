//! One node's session.

use std::io;

use gridspan_fabric::{Stream, wire};
use gridspan_model::NodeId;
use gridspan_schedule::message::Hello;
use tokio::{io::BufReader, sync::mpsc};

use super::{Context, driver::News};
use crate::session::{self, QUEUED_MESSAGES};

/// Tells a session from an earlier one of the same node, whose end may be noticed later.
#[derive(Clone, Copy, PartialEq)]
pub struct SessionId {
    pub node: NodeId,
    number: u64,
}

pub async fn hold(context: &Context, hello: Hello, stream: Stream) -> io::Result<()> {
    let id = SessionId { node: hello.node, number: rand::random() };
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
