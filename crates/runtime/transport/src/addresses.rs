//! Names that have several addresses, of which some may be dead or mean nothing to other hosts.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use nix::{ifaddrs::getifaddrs, net::if_::InterfaceFlags};
use tokio::{
    net::{TcpStream, UdpSocket, lookup_host},
    task::JoinSet,
    time::timeout,
};

/// Allows one lost SYN. Callers try again, which beats the kernel's doubling waits.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// A name's next address is tried as well if none has answered by then, as RFC 8305 advises.
const HEAD_START: Duration = Duration::from_millis(250);

/// Connects to whichever of the name's addresses answers first.
pub async fn reach(name: &str) -> io::Result<TcpStream> {
    let addresses = Vec::from_iter(timeout(CONNECT_TIMEOUT, lookup_host(name)).await??);
    first_to_answer(addresses, TcpStream::connect).await
}

/// Fails with the last error.
async fn first_to_answer<T: Send + 'static, F: Future<Output = io::Result<T>> + Send + 'static>(
    addresses: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    if let [only] = addresses[..] {
        return timeout(CONNECT_TIMEOUT, connect(only)).await?;
    }
    let mut untried = addresses.into_iter();
    let mut attempts = JoinSet::new();
    let mut failure = io::Error::new(io::ErrorKind::InvalidInput, "the name has no address");
    loop {
        if let Some(address) = untried.next() {
            let connecting = connect(address);
            attempts.spawn(async move { timeout(CONNECT_TIMEOUT, connecting).await? });
        }
        match timeout(HEAD_START, attempts.join_next()).await {
            Ok(Some(ended)) => match ended? {
                Ok(connection) => return Ok(connection),
                Err(error) => failure = error,
            },
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

/// The name's first address.
pub async fn resolve(name: &str) -> io::Result<SocketAddr> {
    let found = lookup_host(name).await.ok().and_then(|mut addresses| addresses.next());
    found.ok_or_else(|| {
        io::Error::new(io::ErrorKind::InvalidInput, format!("cannot resolve `{name}`"))
    })
}

pub fn any_address(like: SocketAddr) -> IpAddr {
    if like.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

/// The address of this host that the site's others can call, given a gateway's name and address.
pub async fn own_address(name: &str, gateway: SocketAddr) -> io::Result<IpAddr> {
    // This asks the routing table. Nothing is sent.
    let socket = UdpSocket::bind((any_address(gateway), 0)).await?;
    socket.connect(gateway).await?;
    let facing = socket.local_addr()?.ip();
    let running = getifaddrs()?.filter(|it| it.flags.contains(InterfaceFlags::IFF_RUNNING));
    let own = running.filter_map(|it| Some(it.address?.as_sockaddr_in()?.ip().into()));
    Ok(instead_of_loopback(name, facing, own))
}

/// Debian resolves a host's own name to 127.0.1.1, so a node beside a gateway would give out an address
/// that only its own host can call. A site that is written with a loopback address means it.
fn instead_of_loopback(
    name: &str,
    facing: IpAddr,
    mut own: impl Iterator<Item = IpAddr>,
) -> IpAddr {
    let is_meant = name.parse::<SocketAddr>().is_ok() || name.starts_with("localhost:");
    match facing.is_loopback() && !is_meant {
        true => own.find(|address| !address.is_loopback()).unwrap_or(facing),
        false => facing,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_address_that_is_dropped_or_refused_does_not_hide_the_next() {
        const DROPPED: u16 = 1;
        const REFUSED: u16 = 2;
        let reach = async |ports: &[u16]| {
            let addresses = ports.iter().map(|&port| (Ipv4Addr::LOCALHOST, port).into());
            let connect = |address: SocketAddr| async move {
                match address.port() {
                    DROPPED => std::future::pending().await,
                    REFUSED => Err(io::ErrorKind::ConnectionRefused.into()),
                    port => Ok(port),
                }
            };
            first_to_answer(addresses.collect(), connect).await.map_err(|error| error.kind())
        };
        assert_eq!(reach(&[DROPPED, REFUSED, DROPPED, 7]).await, Ok(7));
        assert_eq!(reach(&[REFUSED, REFUSED]).await, Err(io::ErrorKind::ConnectionRefused));
    }

    #[test]
    fn a_host_whose_name_is_a_loopback_address_gives_out_another() {
        let [loopback, real, other] =
            ["127.0.0.1", "10.0.0.5", "10.1.0.5"].map(|it| it.parse().unwrap());
        let chosen = |name, facing| instead_of_loopback(name, facing, [loopback, real].into_iter());
        assert_eq!(chosen("head:7000", loopback), real);
        assert_eq!(chosen("head:7000", other), other);
        assert_eq!(
            ["127.0.0.1:7000", "localhost:7000"].map(|it| chosen(it, loopback)),
            [loopback; 2]
        );
    }
}
