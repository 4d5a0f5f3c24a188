//! The rank's end of the tunnel. A connection to a rank at another site goes to the node instead,
//! and one from such a rank appears to come from that rank's own address.

use std::{
    ffi::c_int,
    io,
    net::{Ipv4Addr, SocketAddrV4},
};

use gridspan_rank::protocol::{Request, standing_in_for};
use libc::{sockaddr, sockaddr_in, socklen_t};

use crate::{NODE, answer, die, world};

const ADDRESS_BYTES: socklen_t = size_of::<sockaddr_in>() as socklen_t;

type Name = unsafe extern "C" fn(c_int, *mut sockaddr, *mut socklen_t) -> c_int;

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn connect(socket: c_int, to: *const sockaddr, bytes: socklen_t) -> c_int {
    type Connect = unsafe extern "C" fn(c_int, *const sockaddr, socklen_t) -> c_int;
    // SAFETY: the signature is the C function's.
    let real = unsafe { next!("connect", Connect) };
    // SAFETY: the caller of `connect` lends an address of `bytes` bytes.
    match unsafe { read_address(to, bytes) }.and_then(tunnel_for) {
        // SAFETY: `local` is a whole `sockaddr_in`, which outlives the call.
        Some(local) => unsafe {
            real(socket, (&local as *const sockaddr_in).cast(), ADDRESS_BYTES)
        },
        // SAFETY: the arguments are the caller's.
        None => unsafe { real(socket, to, bytes) },
    }
}

/// Whether a rank at another site has this host address.
///
/// # Safety
/// `address` is an IPv4 or IPv6 socket address.
pub unsafe fn is_at_another_site(address: *const sockaddr) -> bool {
    // SAFETY: both kinds are at least this long.
    unsafe { read_address(address, ADDRESS_BYTES) }.is_some_and(|it| is_another_sites(*it.ip()))
}

fn is_another_sites(host: Ipv4Addr) -> bool {
    let Some(world) = world() else { return false };
    let here = world.site_of[world.rank as usize];
    world.addresses.iter().zip(&world.site_of).any(|(&at, &site)| at == host && site != here)
}

/// A job at one site has none, and its sockets are left alone.
fn has_tunnel() -> bool {
    world().is_some_and(|world| world.sites.len() > 1)
}

/// The local address to connect to instead, if `to` is a rank at another site.
fn tunnel_for(to: SocketAddrV4) -> Option<sockaddr_in> {
    // Sites that are tried out on one host have only loopback addresses.
    let may_be_remote = || !to.ip().is_loopback() || is_another_sites(*to.ip());
    let node = NODE.get().filter(|_| has_tunnel() && may_be_remote())?;
    answer::<Option<SocketAddrV4>>(node.ask(&Request::Connect(to))).map(to_c)
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn listen(socket: c_int, backlog: c_int) -> c_int {
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    let code =
        unsafe { next!("listen", unsafe extern "C" fn(c_int, c_int) -> c_int)(socket, backlog) };
    let (0, Some(node)) = (code, NODE.get()) else { return code };
    let (mut bound, mut bytes) = (to_c(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0)), ADDRESS_BYTES);
    let bound = (&raw mut bound).cast();
    // SAFETY: `bound` has room for `bytes` bytes.
    unsafe { libc::getsockname(socket, bound, &mut bytes) };
    // SAFETY: `bound` is a whole `sockaddr_in`, and no more than that is read.
    if let Some(bound) = unsafe { read_address(bound, bytes) }.filter(|at| !at.ip().is_loopback())
        && has_tunnel()
    {
        answer::<()>(node.ask(&Request::Listening(bound.port())));
    }
    code
}

/// Open MPI drops a connection whose source is not one of the peer's addresses.
///
/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn getpeername(
    socket: c_int,
    peer: *mut sockaddr,
    bytes: *mut socklen_t,
) -> c_int {
    // SAFETY: the caller passes a valid length or a null pointer.
    let room = unsafe { bytes.as_ref() }.copied().unwrap_or(0);
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    let code = unsafe { next!("getpeername", Name)(socket, peer, bytes) };
    if code == 0
        // SAFETY: the caller lends `room` bytes at `peer`.
        && let Some(local) = unsafe { read_address(peer, room) }
        && let Some(rank) = standing_in_for(*local.ip())
        && let Some(&remote) = world().and_then(|world| world.addresses.get(rank as usize))
    {
        // SAFETY: `read_address` has found room for a `sockaddr_in` at `peer`.
        unsafe {
            peer.cast::<sockaddr_in>()
                .write_unaligned(to_c(SocketAddrV4::new(remote, local.port())))
        };
    }
    code
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn socket(family: c_int, kind: c_int, protocol: c_int) -> c_int {
    type Socket = unsafe extern "C" fn(c_int, c_int, c_int) -> c_int;
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    exit_if_exhausted(unsafe { next!("socket", Socket)(family, kind, protocol) })
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn accept(socket: c_int, peer: *mut sockaddr, bytes: *mut socklen_t) -> c_int {
    // SAFETY: the signature is the C function's, and the arguments are the caller's.
    exit_if_exhausted(unsafe { next!("accept", Name)(socket, peer, bytes) })
}

/// Ends the rank if it has run out of descriptors, since its MPI would try again for ever.
fn exit_if_exhausted(descriptor: c_int) -> c_int {
    let error = io::Error::last_os_error();
    let exhausted = matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE));
    if descriptor < 0 && exhausted && NODE.get().is_some() {
        die("a rank has run out of file descriptors: raise the nodes' limit (ulimit -n)");
    }
    descriptor
}

/// `None` unless it is an IPv4 address.
///
/// # Safety
/// `address` is null, or holds `bytes` bytes or a whole `sockaddr_in`, whichever is less.
unsafe fn read_address(address: *const sockaddr, bytes: socklen_t) -> Option<SocketAddrV4> {
    if address.is_null() || bytes < ADDRESS_BYTES {
        return None;
    }
    // SAFETY: it is not null, and is long enough.
    let address = unsafe { address.cast::<sockaddr_in>().read_unaligned() };
    let host = Ipv4Addr::from_bits(u32::from_be(address.sin_addr.s_addr));
    (c_int::from(address.sin_family) == libc::AF_INET)
        .then(|| SocketAddrV4::new(host, u16::from_be(address.sin_port)))
}

fn to_c(address: SocketAddrV4) -> sockaddr_in {
    sockaddr_in {
        sin_family: libc::AF_INET as libc::sa_family_t,
        sin_port: address.port().to_be(),
        sin_addr: libc::in_addr { s_addr: address.ip().to_bits().to_be() },
        sin_zero: [0; 8],
    }
}
