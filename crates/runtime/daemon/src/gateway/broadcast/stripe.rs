//! A gateway's part in a broadcast that another gateway of its site leads.
//!
//! It keeps the pieces that come on its rail, hands each to the leader, and sends them on to other
//! sites as the leader commands. It decides nothing, and lasts as long as the leader's stream.
//!
//! Its first message says whether it can read the file from the site's exports. After that it sends
//! an `Option<Site>`, followed by a piece that has come from that site. `None` is a heartbeat.

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use futures::FutureExt;
use gridspan_collective::broadcast::{Piece, Pieces};
use gridspan_model::{FileId, JobId, Peer, Site};
use gridspan_protocol::call::Stripe;
use gridspan_transport::{Stream, wire};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::{mpsc, watch},
    time::timeout,
};

use super::{Context, outbound::OutboundStreams};
use crate::{
    arriving::IncomingFile,
    get::PATIENCE,
    reading::OpenRange,
    tasks::blocking,
    transfer::{INTRA_SITE_STALL, within},
};

const HEARTBEAT: Duration = Duration::from_millis(500);

/// Few, since further pieces can wait in their streams, where they count against the memory bound.
const QUEUED_PIECES: usize = 2;

/// The leader's command to send a piece to a gateway of another site.
#[derive(Serialize, Deserialize)]
pub struct SendCommand {
    pub piece: Piece,
    pub to: Peer,
    pub source: PieceSource,
}

/// Where the gateway gets the piece.
#[derive(Serialize, Deserialize)]
pub enum PieceSource {
    /// It has it already.
    Kept,
    /// Its bytes follow the command.
    Follows,
    /// From the site's exports. The leader's copy has this checksum.
    Export(u32),
}

/// The stripes that this gateway carries.
#[derive(Default)]
pub struct Stripes(watch::Sender<HashMap<(JobId, FileId), StripeHandle>>);

/// A handle through which other sites' streams deliver pieces to a stripe.
#[derive(Clone)]
pub struct StripeHandle {
    file: Arc<IncomingFile>,
    arrivals: mpsc::Sender<(Site, Piece, Vec<u8>)>,
}

impl Stripes {
    /// Waits, since another site's pieces may come before the leader's call.
    pub async fn find(&self, job: JobId, file: FileId) -> StripeHandle {
        let mut all = self.0.subscribe();
        let found = all.wait_for(|all| all.contains_key(&(job, file))).await;
        found.expect("the sender is here")[&(job, file)].clone()
    }
}

impl StripeHandle {
    pub async fn take(self, from: Site, mut stream: Stream) -> io::Result<()> {
        let taking = async {
            loop {
                let mut bytes = Vec::new();
                let piece = self.file.receive(&mut stream, &mut bytes, PATIENCE).await?;
                let _ = self.arrivals.send((from, piece, bytes)).await;
            }
        };
        tokio::select! {
            outcome = taking => outcome,
            () = self.arrivals.closed() => Ok(()),
        }
    }
}

/// Answers [`Call::Stripe`](gridspan_protocol::call::Call::Stripe). Any failure ends it, and the
/// leader then does without this gateway.
pub async fn carry(
    context: &Arc<Context>,
    leader: Peer,
    stripe: Stripe,
    stream: Stream,
) -> io::Result<()> {
    let file = IncomingFile::create(NamedTempFile::new_in(&context.data)?.path(), stripe.bytes)?;
    let (file, (sender, arrivals)) = (Arc::new(file), mpsc::channel(QUEUED_PIECES));
    let handle = StripeHandle { file: file.clone(), arrivals: sender };
    context.stripes.0.send_modify(|all| drop(all.insert((stripe.job, stripe.file), handle)));
    let (from_leader, mut to_leader) = tokio::io::split(stream);
    // In one task, so that a disk that hangs stops the heartbeats too.
    let work = async {
        let export = match &stripe.export {
            Some(read) => OpenRange::open(&context.home.config.exports, read).await.ok(),
            None => None,
        };
        wire::write(&mut to_leader, &export.is_some()).await?;
        tokio::select! {
            outcome = hand_over(&file, arrivals, to_leader) => outcome,
            outcome = run_commands(context, &stripe, &file, export.map(Arc::new), from_leader) => outcome,
        }
    };
    let outcome = tokio::select! {
        outcome = work.boxed() => outcome,
        () = file.damaged() => Err(io::ErrorKind::InvalidData.into()),
        () = context.deposed(leader) => Ok(()),
    };
    context.stripes.0.send_modify(|all| all.retain(|_, handle| !handle.arrivals.is_closed()));
    outcome
}

async fn hand_over(
    file: &IncomingFile,
    mut arrivals: mpsc::Receiver<(Site, Piece, Vec<u8>)>,
    mut to_leader: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    loop {
        let Ok(arrival) = timeout(HEARTBEAT, arrivals.recv()).await else {
            wire::write(&mut to_leader, &None::<Site>).await?;
            continue;
        };
        let Some((from, piece, bytes)) = arrival else { return Ok(()) };
        file.store(piece, &bytes)?;
        wire::write(&mut to_leader, &Some(from)).await?;
        to_leader.write_u32_le(piece.0).await?;
        to_leader.write_all(&bytes).await?;
    }
}

async fn run_commands(
    context: &Arc<Context>,
    stripe: &Stripe,
    file: &IncomingFile,
    export: Option<Arc<OpenRange>>,
    mut from_leader: impl AsyncRead + Unpin,
) -> io::Result<()> {
    let mut outbound = OutboundStreams::for_pieces(
        context,
        (stripe.job, stripe.file),
        stripe.route,
        file.reader(),
    );
    let (pieces, mut bytes) = (Pieces::of(stripe.bytes), Vec::new());
    loop {
        let SendCommand { piece, to, source } = wire::read(&mut from_leader).await?;
        match source {
            PieceSource::Kept => {}
            PieceSource::Follows => {
                let piece = file.receive(&mut from_leader, &mut bytes, PATIENCE).await?;
                file.store(piece, &bytes)?;
            }
            PieceSource::Export(checksum) => {
                let (export, range) =
                    export.clone().zip(pieces.range(piece)).ok_or(io::ErrorKind::InvalidData)?;
                let read = blocking(move || {
                    bytes.resize((range.end - range.start) as usize, 0);
                    let is_same = export.read_at(&mut bytes, range.start).is_ok()
                        && crc32fast::hash(&bytes) == checksum;
                    is_same.then_some(bytes).ok_or(io::Error::other("the file differs here"))
                });
                bytes = within(INTRA_SITE_STALL, read).await?;
                file.store(piece, &bytes)?;
            }
        }
        outbound.send(to, piece);
    }
}

#[cfg(test)]
gridspan_schema::keep!(broadcast_stripes, Free: SendCommand);
