//! Connects incoming streams to the broadcast of one file.

use std::{io, sync::Weak, time::Duration};

use gridspan_collective::broadcast::Piece;
use gridspan_model::{FileId, JobId, Peer, Site};
use gridspan_transport::{Stream, wire};
use tokio::{io::AsyncRead, sync::mpsc};

use super::outbound::ControlMessage;
use crate::{
    arriving::{IncomingFile, Reader},
    gateway::Context,
    get::PATIENCE,
    transfer::{INTER_SITE_STALL, INTRA_SITE_STALL, within},
};

/// Something that the swarm has to learn of.
pub(super) enum SwarmEvent {
    Heard(Site, ControlMessage),
    /// From a site, at a gateway of this one.
    Arrived((Site, Peer), Piece),
    NoRoom(io::Error),
}

/// A handle through which streams read and fill a file that is being broadcast.
#[derive(Clone)]
pub struct BroadcastHandle {
    pub(super) reader: Reader,
    pub(super) here: Peer,
    pub(super) file: Weak<IncomingFile>,
    pub(super) events: mpsc::Sender<SwarmEvent>,
}

impl BroadcastHandle {
    /// Waits, since a caller may have heard of the job before this gateway has.
    pub async fn find(context: &Context, job: JobId, file: FileId) -> io::Result<Self> {
        let search = async {
            let mut jobs = context.jobs.subscribe();
            let open = jobs.wait_for(|jobs| jobs.contains_key(&job));
            let mut files = open.await.map_err(io::Error::other)?[&job].files.subscribe();
            let joined = files.wait_for(|files| files.contains_key(&file));
            Ok(joined.await.map_err(io::Error::other)?[&file].clone())
        };
        within(INTER_SITE_STALL, search).await
    }

    pub async fn receive_control(self, from: Site, mut stream: Stream) -> io::Result<()> {
        self.until_closed(async {
            loop {
                let control = within(PATIENCE, wire::read(&mut stream)).await?;
                self.report(SwarmEvent::Heard(from, control)).await?;
            }
        })
        .await
    }

    /// Sends the file to one of the site's hosts, after taking back what it had from an earlier
    /// leader.
    pub async fn send_to_host(self, mut stream: Stream) -> io::Result<()> {
        let theirs: Vec<bool> = within(INTRA_SITE_STALL, wire::read(&mut stream)).await?;
        let wanted = self.reader.lacking_among(&theirs);
        within(INTRA_SITE_STALL, wire::write(&mut stream, &wanted)).await?;
        self.receive((self.here.site, self.here), &mut stream, wanted.len(), INTRA_SITE_STALL)
            .await?;
        self.reader.send_all_but(&theirs, stream).await
    }

    pub(super) async fn receive(
        &self,
        way: (Site, Peer),
        stream: &mut (impl AsyncRead + Unpin),
        pieces: usize,
        stall: Duration,
    ) -> io::Result<()> {
        let (file, mut bytes) = (self.file.upgrade().ok_or(io::ErrorKind::NotFound)?, Vec::new());
        self.until_closed(async {
            for _ in 0..pieces {
                let piece = file.receive(stream, &mut bytes, stall).await?;
                let stored = file.store(piece, &bytes).map(|()| SwarmEvent::Arrived(way, piece));
                self.report(stored.unwrap_or_else(SwarmEvent::NoRoom)).await?;
            }
            Ok(())
        })
        .await
    }

    async fn report(&self, event: SwarmEvent) -> io::Result<()> {
        self.events.send(event).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    async fn until_closed(&self, work: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        tokio::select! {
            outcome = work => outcome,
            () = self.events.closed() => Ok(()),
        }
    }
}
