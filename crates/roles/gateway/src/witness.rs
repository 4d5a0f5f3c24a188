//! Remembers how far the disks of the site's replicas have come. Each of their writes waits for that,
//! so it is done before the messages reach the driver, which may be busy.

use bytes::Bytes;
use gridspan_catalog::message::{Message, SiteWitness};
use gridspan_daemon::health;
use gridspan_model::{Peer, Role};
use gridspan_transport::{Fabric, wire};
use tokio::sync::mpsc;

/// No note is longer. Nothing else has to be decoded twice.
const MOST_NOTE_BYTES: usize = 256;

/// Answers the replicas' notes, and returns all the other messages.
pub fn answer_notes(
    fabric: Fabric,
    mut messages: mpsc::Receiver<(Peer, Bytes)>,
) -> mpsc::Receiver<(Peer, Bytes)> {
    let (pass_on, others) = mpsc::channel(messages.max_capacity());
    let mut witness = SiteWitness::new(fabric.peer(), health::machine(), rand::random());
    tokio::spawn(async move {
        while let Some((from, bytes)) = messages.recv().await {
            if from.role == Role::Replica
                && bytes.len() <= MOST_NOTE_BYTES
                && let Ok(Message::Note(note)) = wire::decode(&bytes)
            {
                if let Some(receipt) = witness.answer(from, note) {
                    fabric.send_vital(from, wire::encode(&Message::Receipt(receipt)));
                }
            } else {
                // As in the fabric's own inbox, a message that finds no room is lost.
                let _ = pass_on.try_send((from, bytes));
            }
        }
    });
    others
}
