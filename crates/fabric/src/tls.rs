//! Mutual TLS handshakes, which end with the other side's identity.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    io,
    time::Duration,
};

use gridspan_model::Peer;
use rustls::pki_types::ServerName;
use tokio::{io::BufReader, net::TcpStream, time::timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{
    Credentials,
    identity::{DOMAIN, Holder},
    socket,
};

/// Allows one lost SYN. Callers try again, which beats the kernel's doubling waits.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Long enough for a gateway at which thousands of nodes arrive at once.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Without a buffer beneath it, rustls makes a system call for every 4 KiB.
const READ_BUFFER_BYTES: usize = 64 << 10;

pub type Tls = TlsStream<BufReader<TcpStream>>;

/// What a connection speaks. The names carry the version, so a mismatch fails the handshake.
#[derive(Clone, Copy, PartialEq)]
pub enum Protocol {
    Dialled,
    Overlay,
}

impl Protocol {
    pub fn name(self) -> Vec<u8> {
        match self {
            Self::Dialled => b"gridspan/1".into(),
            Self::Overlay => b"gridspan-overlay/1".into(),
        }
    }

    pub fn of(tls: &Tls) -> Option<Self> {
        let name = tls.get_ref().1.alpn_protocol()?;
        [Self::Dialled, Self::Overlay].into_iter().find(|protocol| protocol.name() == name)
    }
}

pub async fn reach(address: &str) -> io::Result<TcpStream> {
    timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await?
}

pub async fn connect(
    credentials: &Credentials,
    address: &str,
    protocol: Protocol,
) -> io::Result<(Peer, Tls)> {
    let stream = buffered(reach(address).await?)?;
    let connector = TlsConnector::from(credentials.client(protocol));
    let handshake = connector.connect(server_name(address), stream);
    let (holder, tls) = identify(timeout(HANDSHAKE_TIMEOUT, handshake).await??.into())?;
    Ok((holder.in_good_standing().map_err(refusal)?, tls))
}

pub async fn accept(credentials: &Credentials, stream: TcpStream) -> io::Result<(Holder, Tls)> {
    let handshake = TlsAcceptor::from(credentials.server()).accept(buffered(stream)?);
    identify(timeout(HANDSHAKE_TIMEOUT, handshake).await??.into())
}

pub fn tcp(tls: &Tls) -> &TcpStream {
    tls.get_ref().0.get_ref()
}

pub fn refusal(reason: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason.into())
}

fn buffered(stream: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket::prepare(&stream)?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, stream))
}

/// Sessions are resumed by server name, so each address gets a name of its own.
fn server_name(address: &str) -> ServerName<'static> {
    let mut hasher = DefaultHasher::new();
    address.hash(&mut hasher);
    format!("h{:x}.{DOMAIN}", hasher.finish()).try_into().expect("hex digits make a host name")
}

fn identify(tls: Tls) -> io::Result<(Holder, Tls)> {
    let certificate = tls.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let holder = certificate.and_then(Holder::of);
    Ok((holder.ok_or_else(|| refusal("the certificate names nobody"))?, tls))
}
