//! Mutual TLS handshakes, which end with the other side's identity.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    io,
    time::Duration,
};

use gridspan_model::{Peer, version::ProtocolVersion};
use rustls::{pki_types::ServerName, server::Acceptor};
use tokio::{io::BufReader, net::TcpStream, time::timeout};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use crate::{
    Credentials,
    addresses::reach,
    identity::{Chain, DOMAIN, Socket, Trust, applicant_settings},
    socket,
};

/// Long enough for a gateway at which thousands of nodes arrive at once.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Without a buffer beneath it, rustls makes a system call for every 4 KiB.
const READ_BUFFER_BYTES: usize = 64 << 10;

/// What is handed to Linux at once: a whole block, with TLS's own bytes. Each write wakes the reader,
/// which costs more than encrypting the usual 64 KiB.
const WRITE_BUFFER_BYTES: usize = 260 << 10;

/// A TLS connection over TCP.
pub type Tls = TlsStream<BufReader<Socket>>;

/// What a connection speaks. Its name has the version, so a handshake with another release fails.
#[derive(Clone, Copy, PartialEq)]
pub enum Protocol {
    Dialled,
    Overlay,
    /// Redeeming an invitation: the only thing that a caller without a certificate can do.
    Joining,
}

impl Protocol {
    fn prefix(self) -> &'static str {
        match self {
            Self::Dialled => "gridspan/",
            Self::Overlay => "gridspan-overlay/",
            Self::Joining => "gridspan-join/",
        }
    }

    pub fn name(self) -> Vec<u8> {
        format!("{}{}", self.prefix(), ProtocolVersion::NEWEST).into()
    }

    pub fn of(tls: &Tls) -> Option<Self> {
        let agreed = tls.get_ref().1.alpn_protocol()?;
        [Self::Dialled, Self::Overlay, Self::Joining].into_iter().find(|it| it.name() == agreed)
    }
}

pub async fn connect(
    credentials: &Credentials,
    address: &str,
    protocol: Protocol,
) -> io::Result<(Peer, Tls)> {
    let mut tls = handshake(credentials.client(protocol).into(), address).await?;
    Ok((authenticate(credentials, &mut tls)?.map_err(refusal)?, tls))
}

/// Connects without a certificate, to somebody who has one that `trust` accepts.
pub async fn connect_as_applicant(trust: &Trust, address: &str) -> io::Result<(Peer, Tls)> {
    let settings = applicant_settings(trust).map_err(io::Error::other)?;
    let tls = handshake(settings.into(), address).await?;
    Ok((chain(&tls)?.holder.peer, tls))
}

/// Connects to whoever answers. Nothing that they say may be believed.
pub async fn connect_to_stranger(credentials: &Credentials, address: &str) -> io::Result<Tls> {
    handshake(credentials.inquirer().map_err(io::Error::other)?.into(), address).await
}

async fn handshake(connector: TlsConnector, address: &str) -> io::Result<Tls> {
    let handshake = connector.connect(server_name(address), buffered(reach(address).await?)?);
    let mut tls = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    tls.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
    Ok(tls.into())
}

pub async fn accept(credentials: &Credentials, stream: TcpStream) -> io::Result<Tls> {
    let handshake = async {
        let begun = LazyConfigAcceptor::new(Acceptor::default(), buffered(stream)?).await?;
        let first = begun.client_hello().alpn().and_then(|mut offered| offered.next());
        let joining = first.is_some_and(|name| name == Protocol::Joining.name());
        begun.into_stream(credentials.server(joining)).await
    };
    let mut tls = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    tls.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
    Ok(tls.into())
}

/// Says who is at the other end, or why they are refused. It is called on every connection,
/// since a resumed session skips the checks of a full handshake. From here on, the connection ends
/// if their certificate is revoked.
pub fn authenticate(credentials: &Credentials, tls: &mut Tls) -> io::Result<Result<Peer, String>> {
    let chain = chain(tls)?;
    Ok(credentials.register(tls.get_mut().0.get_mut(), chain))
}

pub fn tcp(tls: &Tls) -> &TcpStream {
    tls.get_ref().0.get_ref().tcp()
}

pub fn refusal(reason: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason.into())
}

fn buffered(stream: TcpStream) -> io::Result<BufReader<Socket>> {
    socket::prepare(&stream)?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, Socket::new(stream)))
}

/// Sessions are resumed by server name, so each address gets a name of its own.
pub fn server_name(address: &str) -> ServerName<'static> {
    let mut hasher = DefaultHasher::new();
    address.hash(&mut hasher);
    format!("h{:x}.{DOMAIN}", hasher.finish()).try_into().expect("hex digits make a host name")
}

fn chain(tls: &Tls) -> io::Result<Chain> {
    let certificates = tls.get_ref().1.peer_certificates();
    certificates.and_then(Chain::of).ok_or_else(|| refusal("the certificate names nobody"))
}
