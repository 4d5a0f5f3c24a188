//! Asks Linux which sockets listen on a TCP port of the host, as `ss` does. See `sock_diag(7)`.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use rustix::{
    io::{Errno, retry_on_intr},
    net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink},
};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const INET_DIAG_SKV6ONLY: u16 = 11;
const TCP_LISTEN: u32 = 10;

/// Of `nlmsghdr`, `inet_diag_req_v2` and `inet_diag_msg`.
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = 56;
const ANSWER_BYTES: usize = 72;

/// Linux sends no larger part of a dump.
const MOST_BYTES_AT_ONCE: usize = 32 << 10;

/// The addresses of the host at which a socket takes connections.
#[derive(Clone, Copy)]
struct Reach {
    v4: Option<Ipv4Addr>,
    v6: Option<Ipv6Addr>,
}

impl Reach {
    fn of(bound: IpAddr, is_v6_only: bool) -> Self {
        match bound.to_canonical() {
            IpAddr::V4(v4) => Self { v4: Some(v4), v6: None },
            IpAddr::V6(v6) => {
                let takes_v4 = v6.is_unspecified() && !is_v6_only;
                Self { v4: takes_v4.then_some(Ipv4Addr::UNSPECIFIED), v6: Some(v6) }
            }
        }
    }

    fn overlaps(self, other: Self) -> bool {
        let meet = |a: IpAddr, b: IpAddr| a == b || a.is_unspecified() || b.is_unspecified();
        self.v4.zip(other.v4).is_some_and(|(a, b)| meet(a.into(), b.into()))
            || self.v6.zip(other.v6).is_some_and(|(a, b)| meet(a.into(), b.into()))
    }
}

/// The inodes of the sockets that take some of the connections that one at `address` would.
pub fn sharing(address: SocketAddr, is_v6_only: bool) -> Result<Vec<u64>, Errno> {
    let reach = Reach::of(address.ip(), is_v6_only);
    let mut all = on_port(libc::AF_INET, address.port())?;
    all.extend(on_port(libc::AF_INET6, address.port())?);
    Ok(all.into_iter().filter(|(_, other)| reach.overlaps(*other)).map(|it| it.0).collect())
}

/// Finds none on a Linux that does not answer such questions.
fn on_port(family: libc::c_int, port: u16) -> Result<Vec<(u64, Reach)>, Errno> {
    let (kind, protocol) = (SocketType::DGRAM, Some(netlink::SOCK_DIAG));
    let socket =
        match net::socket_with(AddressFamily::NETLINK, kind, SocketFlags::CLOEXEC, protocol) {
            Err(Errno::AFNOSUPPORT | Errno::PROTONOSUPPORT | Errno::PERM | Errno::ACCESS) => {
                return Ok(Vec::new());
            }
            socket => socket?,
        };
    let mut request = Vec::from(((HEADER_BYTES + REQUEST_BYTES) as u32).to_ne_bytes());
    request.extend(SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    request.extend(((libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16).to_ne_bytes());
    request.resize(HEADER_BYTES, 0);
    request.extend([family as u8, libc::IPPROTO_TCP as u8, 0, 0]);
    request.extend((1_u32 << TCP_LISTEN).to_ne_bytes());
    request.extend(port.to_be_bytes());
    request.resize(HEADER_BYTES + REQUEST_BYTES, 0);
    match retry_on_intr(|| net::send(&socket, &request, SendFlags::empty())) {
        Err(Errno::PERM | Errno::ACCESS) => return Ok(Vec::new()),
        sent => sent?,
    };
    let (mut found, mut buffer) = (Vec::new(), vec![0; MOST_BYTES_AT_ONCE]);
    loop {
        let (bytes, _) = retry_on_intr(|| net::recv(&socket, &mut buffer[..], RecvFlags::empty()))?;
        let mut rest = &buffer[..bytes];
        while let Some((length, kind)) = field(rest, 0).zip(field(rest, 4)) {
            if u16::from_ne_bytes(kind) != SOCK_DIAG_BY_FAMILY {
                return Ok(found);
            }
            let length = u32::from_ne_bytes(length) as usize;
            found.extend(listener(rest.get(HEADER_BYTES..length).ok_or(Errno::PROTO)?, port));
            rest = rest.get(length.next_multiple_of(4)..).unwrap_or_default();
        }
    }
}

/// Reads an `inet_diag_msg` and its attributes.
fn listener(answer: &[u8], port: u16) -> Option<(u64, Reach)> {
    let bound = match libc::c_int::from(*answer.first()?) {
        libc::AF_INET => IpAddr::from(field::<4>(answer, 8)?),
        _ => IpAddr::from(field::<16>(answer, 8)?),
    };
    let (mut is_v6_only, mut at) = (false, ANSWER_BYTES);
    while let Some((length, kind)) = field(answer, at).zip(field(answer, at + 2)) {
        is_v6_only |=
            u16::from_ne_bytes(kind) == INET_DIAG_SKV6ONLY && answer.get(at + 4) == Some(&1);
        at += usize::from(u16::from_ne_bytes(length)).max(4).next_multiple_of(4);
    }
    let inode = u32::from_ne_bytes(field(answer, 68)?);
    (field(answer, 4)? == port.to_be_bytes()).then(|| (inode.into(), Reach::of(bound, is_v6_only)))
}

fn field<const BYTES: usize>(bytes: &[u8], at: usize) -> Option<[u8; BYTES]> {
    bytes.get(at..)?.first_chunk().copied()
}
