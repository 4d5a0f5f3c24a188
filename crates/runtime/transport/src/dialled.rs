//! Plain connections inside a site.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use gridspan_model::{Peer, Role};
use tokio::{
    io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    runtime::Handle,
    time::timeout,
};

use crate::{
    Credentials, Stream, socket,
    stream::Duplex,
    tls::{self, HANDSHAKE_TIMEOUT, Protocol, Tls},
    wire,
};

/// The C library makes longer copies with `rep movsb`. On AMD's Zen 4 that is thirty times slower if
/// the target lies a few bytes further into its page than the source, as a step does that the heap has
/// put behind a TLS record. See `journal/fast-long-links.md`.
const COPY_BYTES: usize = 2048;

/// How long, and through how many unwanted bytes, a finished connection waits for the other side.
const LINGER: Duration = Duration::from_secs(60);
const LINGER_BYTES: u64 = 1 << 20;

/// The listener's first message. Under TLS 1.3 a caller would otherwise learn of a refusal only
/// later.
type Admission = Result<(), String>;

/// Connects to a process of this site. A refusal by either side is `PermissionDenied`, and another
/// version of the protocol is `Unsupported`.
pub async fn dial(credentials: &Credentials, address: &str) -> io::Result<(Peer, Stream)> {
    let attempt = async {
        let (peer, mut tls) = tls::connect(credentials, address, Protocol::Dialled).await?;
        let admission: Admission = timeout(HANDSHAKE_TIMEOUT, wire::read(&mut tls)).await??;
        admission.map_err(tls::refusal)?;
        if peer.role == Role::User {
            return Err(tls::refusal(format!("{peer} answered, and users serve nothing")));
        }
        admit(credentials.peer(), peer).map_err(tls::refusal)?;
        Ok((peer, Dialled::stream(tls)))
    };
    attempt.await.map_err(|error| explain(address, error))
}

/// Connects to a gateway without a certificate, to redeem an invitation.
pub async fn dial_as_applicant(trust: &crate::Trust, address: &str) -> io::Result<Stream> {
    match tls::connect_as_applicant(trust, address).await {
        Ok((peer, tls)) if peer.role == Role::Gateway => Ok(Dialled::stream(tls)),
        Ok((peer, _)) => Err(tls::refusal(format!("{peer} answered at {address}, not a gateway"))),
        Err(error) => Err(explain(address, error)),
    }
}

/// Makes the call for the membership on a gateway whose certificate this member does not believe.
/// The membership is signed, and may show that it should. Says whether there was any news.
pub async fn inquire(
    credentials: &Credentials,
    address: &str,
    call: &(impl serde::Serialize + Sync),
) -> io::Result<bool> {
    let mut tls = tls::connect_to_stranger(credentials, address).await?;
    let asking = async {
        wire::read::<Admission>(&mut tls).await?.map_err(tls::refusal)?;
        wire::write(&mut tls, call).await?;
        wire::read::<Option<String>>(&mut tls).await
    };
    let text = timeout(HANDSHAKE_TIMEOUT, asking).await??.unwrap_or_default();
    let credentials = credentials.clone();
    Ok(tokio::task::spawn_blocking(move || credentials.adopt_from_stranger(&text)).await?)
}

pub async fn accept(credentials: &Credentials, mut tls: Tls) -> io::Result<(Peer, Stream)> {
    let caller = tls::authenticate(credentials, &mut tls)?;
    let caller = caller.and_then(|caller| admit(credentials.peer(), caller).map(|()| caller));
    wire::write(&mut tls, &caller.as_ref().map(drop)).await?;
    Ok((caller.map_err(tls::refusal)?, Dialled::stream(tls)))
}

fn admit(me: Peer, other: Peer) -> Admission {
    // A user may work at any site, through its gateways.
    let stays_at_home =
        other.role == Role::Node || (other.role == Role::User && me.role != Role::Gateway);
    if other.site != me.site && stays_at_home {
        return Err(format!("{other} does not belong to site {}", me.site));
    }
    Ok(())
}

const NO_COMMON_VERSION: &str = concat!(
    "it has no version of the protocol in common with Gridspan ",
    env!("CARGO_PKG_VERSION"),
    ". A release works beside no other: install the same one on all hosts and for all users"
);

fn explain(address: &str, error: io::Error) -> io::Error {
    use rustls::{AlertDescription as Alert, CertificateError as Certificate, Error::*};
    let (kind, reason) = match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        None if is_hang_up(&error) => (
            io::ErrorKind::ConnectionAborted,
            "it hung up during the handshake. Either it is stopping, or this host has too many \
             unfinished connections to it, and then its log says so"
                .into(),
        ),
        None => (error.kind(), error.to_string()),
        Some(AlertReceived(Alert::NoApplicationProtocol)) => {
            (io::ErrorKind::Unsupported, NO_COMMON_VERSION.into())
        }
        Some(AlertReceived(Alert::CertificateExpired)) => {
            (io::ErrorKind::PermissionDenied, "by its clock, our certificate has expired".into())
        }
        Some(InvalidCertificate(Certificate::Expired | Certificate::ExpiredContext { .. })) => {
            (io::ErrorKind::PermissionDenied, "its certificate has expired".into())
        }
        Some(_) => (io::ErrorKind::PermissionDenied, error.to_string()),
    };
    io::Error::new(kind, format!("cannot connect to {address}: {reason}"))
}

fn is_hang_up(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
}

/// A TLS connection that is read many records at a time. Inside a site it is a [`Stream`].
pub struct Dialled {
    /// Taken only on drop.
    tls: Option<Box<Tls>>,
    shut_down: bool,
    /// Met by a read that had bytes to return first.
    read_error: Option<io::Error>,
}

impl Dialled {
    pub fn stream(tls: Tls) -> Stream {
        Stream::new(Self::new(tls))
    }

    pub fn new(tls: Tls) -> Self {
        Self { tls: Some(Box::new(tls)), shut_down: false, read_error: None }
    }

    fn tls(&mut self) -> Pin<&mut Tls> {
        Pin::new(self.tls.as_mut().expect("present until dropped"))
    }

    /// Reads from one TLS record, and says how many bytes.
    fn poll_record(
        &mut self,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<usize>> {
        // Callers take `UnexpectedEof` for an orderly end between two values, which this is not.
        let explain = |error: io::Error| match error.kind() {
            io::ErrorKind::UnexpectedEof => {
                io::Error::new(io::ErrorKind::ConnectionReset, "the other end dropped the stream")
            }
            _ => error,
        };
        let record = ready!(self.tls().poll_fill_buf(context)).map_err(explain)?;
        let count = record.len().min(buffer.remaining());
        record[..count].chunks(COPY_BYTES).for_each(|part| buffer.put_slice(part));
        self.tls().consume(count);
        Poll::Ready(Ok(count))
    }
}

impl Duplex for Dialled {
    fn remote_address(&self) -> Option<std::net::IpAddr> {
        Some(tls::tcp(self.tls.as_ref()?).peer_addr().ok()?.ip().to_canonical())
    }

    fn outlast_pauses(&self) -> io::Result<()> {
        self.tls.iter().try_for_each(|tls| socket::outlast_pauses(tls::tcp(tls)))
    }
}

impl Drop for Dialled {
    /// Closing a socket with unread bytes resets it, and destroys what it has yet to send.
    fn drop(&mut self) {
        if let (true, Some(tls), Ok(runtime)) =
            (self.shut_down, self.tls.take(), Handle::try_current())
        {
            runtime.spawn(async move {
                let (mut rest, mut sink) = (tls.take(LINGER_BYTES), tokio::io::sink());
                let _ = timeout(LINGER, tokio::io::copy(&mut rest, &mut sink)).await;
            });
        }
    }
}

impl AsyncRead for Dialled {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if let Some(error) = self.read_error.take() {
            return Poll::Ready(Err(error));
        }
        let room = buffer.remaining();
        loop {
            let has_read = buffer.remaining() < room;
            match self.poll_record(context, buffer) {
                Poll::Ready(Ok(count)) if count > 0 && buffer.remaining() > 0 => continue,
                outcome if !has_read => return outcome.map_ok(drop),
                Poll::Ready(Err(error)) => self.read_error = Some(error),
                Poll::Ready(Ok(_)) | Poll::Pending => {}
            }
            return Poll::Ready(Ok(()));
        }
    }
}

impl AsyncWrite for Dialled {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.tls().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.tls().poll_write_vectored(context, parts)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.tls().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.tls().poll_shutdown(context))?;
        self.shut_down = true;
        Poll::Ready(Ok(()))
    }
}
