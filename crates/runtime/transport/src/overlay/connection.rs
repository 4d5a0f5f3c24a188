//! Moves frames between one connection and the router.

use std::{future::poll_fn, io, sync::Arc};

use bytes::Buf;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio_util::sync::CancellationToken;

use super::Overlay;
use crate::{
    dialled::Dialled,
    frame::Frame,
    router::{Channel, Session},
    tls::Tls,
};

impl Overlay {
    /// Serves the connection until it is stopped, and tells the router if it breaks first.
    pub(super) fn serve(
        self: &Arc<Self>,
        session: Session,
        channel: Channel,
        tls: Tls,
        stop: CancellationToken,
    ) {
        let overlay = self.clone();
        self.spawn(async move {
            let (reader, writer) = tokio::io::split(Dialled::new(tls));
            let reading = overlay.read_frames(session, channel, reader);
            let writing = overlay.write_frames(session, channel, writer);
            let both = async { tokio::try_join!(reading, writing) };
            let Some(Err(error)) = stop.run_until_cancelled(both).await else { return };
            tracing::debug!(%error, "a connection to a neighbour ended");
            overlay.with(|router, now| match channel {
                Channel::Control => router.end_session(now, session),
                Channel::Bulk if stop.is_cancelled() => {}
                Channel::Bulk => router.lose_lanes(now, session),
            });
        });
    }

    async fn read_frames(
        self: &Arc<Self>,
        session: Session,
        channel: Channel,
        mut reader: impl AsyncRead + Unpin,
    ) -> io::Result<()> {
        loop {
            let (header, frame) = Frame::read(&mut reader).await?;
            self.with(|router, now| router.receive(now, session, channel, header, frame));
        }
    }

    async fn write_frames(
        self: &Arc<Self>,
        session: Session,
        channel: Channel,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        loop {
            let batch = poll_fn(|context| {
                self.with(|router, now| {
                    router.poll_outgoing(now, session, channel, context.waker())
                })
            })
            .await;
            if !batch.delay.is_zero() {
                tokio::time::sleep(batch.delay).await;
            }
            if channel == Channel::Bulk || batch.frames.len() == 1 {
                for Frame { head, payload } in batch.frames {
                    writer.write_all_buf(&mut head.chain(payload)).await?;
                }
            } else {
                let parts = batch.frames.iter().flat_map(|frame| [&frame.head[..], &frame.payload]);
                writer.write_all(&parts.collect::<Vec<_>>().concat()).await?;
            }
            writer.flush().await?;
        }
    }
}
