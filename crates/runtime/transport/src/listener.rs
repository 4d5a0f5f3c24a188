//! A process's one port: where it is bound, and who gets through it.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use gridspan_model::{Peer, Role, config::GatewayConfig};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::mpsc,
};

use crate::{
    Credentials, Home, Stream,
    addresses::{any_address, own_address, resolve},
    dialled::{self, Dialled},
    handshakes::Handshakes,
    overlay::Overlay,
    tls::{self, Protocol},
};

/// Room for all of a large site's nodes to reconnect at once.
const BACKLOG: u32 = 4096;

/// Accepting fails when descriptors have run out, and trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Returns the listener, and the address at which the site's other processes reach it.
pub async fn bind(home: &Home) -> io::Result<(TcpListener, String)> {
    let me = home.credentials.peer();
    let entry = gateway_entry(home)?;
    let gateway = resolve(&entry.inside).await?;
    let wanted = match &home.config.listen {
        Some(address) => resolve(address).await?,
        None if me.role == Role::Gateway => SocketAddr::new(any_address(gateway), gateway.port()),
        None => SocketAddr::new(any_address(gateway), 0),
    };
    let listener = match wanted.port() {
        0 => {
            // From a random place, so that a node seldom takes over the address of one that died.
            let ports = home.config.ports.unwrap_or_default().range();
            let from = rand::random_range(ports.clone());
            listen_within(wanted.ip(), (from..=*ports.end()).chain(*ports.start()..from))
        }
        _ => listen(wanted),
    };
    let listener = listener
        .map_err(|error| io::Error::new(error.kind(), format!("cannot bind {wanted}: {error}")))?;
    if me.role == Role::Gateway {
        return Ok((listener, entry.inside.clone()));
    }
    let mut address = listener.local_addr()?;
    if address.ip().is_unspecified() {
        address.set_ip(own_address(&entry.inside, gateway).await?);
    }
    Ok((listener, address.to_string()))
}

/// A gateway's own entry in the configuration. For others, any gateway of their site.
fn gateway_entry(home: &Home) -> io::Result<&GatewayConfig> {
    let me = home.credentials.peer();
    let mut gateways = home.config.site(me.site).into_iter().flat_map(|site| &site.gateways);
    gateways.find(|entry| me.role != Role::Gateway || entry.name == me.name).ok_or_else(|| {
        io::Error::new(io::ErrorKind::InvalidInput, format!("no gateway is configured for {me}"))
    })
}

/// Listens on the first of the ports that is free.
pub fn listen_within(ip: IpAddr, ports: impl Iterator<Item = u16>) -> io::Result<TcpListener> {
    for port in ports {
        match listen(SocketAddr::new(ip, port)) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            outcome => return outcome,
        }
    }
    Err(io::Error::new(io::ErrorKind::AddrInUse, "no port is free: widen `ports` in gridspan.toml"))
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Accepts connections on the port, and hands each on according to its protocol.
pub struct Acceptor {
    pub credentials: Credentials,
    pub streams: mpsc::Sender<(Peer, Stream)>,
    pub applicants: mpsc::Sender<Stream>,
    pub overlay: Option<Arc<Overlay>>,
}

impl Acceptor {
    pub async fn serve(self, listener: TcpListener) {
        let acceptor = Arc::new(self);
        let mut handshakes = Handshakes::default();
        loop {
            handshakes.make_room().await;
            match listener.accept().await {
                Ok((stream, from)) => {
                    let acceptor = acceptor.clone();
                    handshakes.spawn(from.ip(), async move {
                        if let Err(error) = acceptor.receive(stream).await {
                            tracing::debug!(%from, %error, "turned a caller away");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept connections");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn receive(&self, stream: TcpStream) -> io::Result<()> {
        let mut tls = tls::accept(&self.credentials, stream).await?;
        match (Protocol::of(&tls), &self.overlay) {
            (Some(Protocol::Dialled), _) => {
                let sent = self.streams.send(dialled::accept(&self.credentials, tls).await?).await;
                sent.map_err(|_| io::Error::other("nobody reads the inbox"))
            }
            (Some(Protocol::Overlay), Some(overlay)) => {
                let caller =
                    tls::authenticate(&self.credentials, &mut tls)?.map_err(tls::refusal)?;
                overlay.accept(caller, tls).await
            }
            (Some(Protocol::Joining), _) => {
                let sent = self.applicants.try_send(Dialled::stream(tls));
                sent.map_err(|_| tls::refusal("no invitation can be redeemed here now"))
            }
            _ => Err(tls::refusal("that protocol is not served here")),
        }
    }
}
