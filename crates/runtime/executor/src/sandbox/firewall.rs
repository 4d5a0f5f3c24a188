//! Decides what a sandbox may connect to, where it cannot have a network of its own.
//!
//! Ranks need the host's network, and so do kernels that may reach a licence server or whose host
//! has no namespaces. Each `connect` and `listen` of theirs comes to a thread of the owner's, which
//! checks it and carries it out on the program's own socket. A sandbox with a network of its own
//! passes on `connect` alone, if it is shown folders in which users can make sockets.

use std::{
    collections::HashSet,
    ffi::OsStr,
    fs, io, mem,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, UdpSocket},
    os::{
        fd::{AsFd, AsRawFd, FromRawFd, OwnedFd},
        unix::ffi::OsStrExt,
    },
    path::Path,
    sync::{Arc, Mutex},
    thread,
};

use gridspan_model::destination::Destination;
use rustix::{
    fs::{OFlags, fstat},
    io::Errno,
    net::{
        self, AddressFamily, Shutdown, SocketAddrAny, SocketAddrUnix, SocketFlags, SocketType,
        sockopt,
    },
    process::getpid,
};

use super::{
    Isolation, ProcessWatch, RemovalObserver, Spared, Trace, View, folder_locks,
    listings::Listings,
    modes,
    mounts::path_of,
    removals,
    seccomp::{self, Answer, Call, Descriptor, Filter},
    tcp_listeners,
};

/// Each listening socket takes up to two of the owner's descriptors.
const MAX_LISTENERS: usize = 2048;

/// What one sandbox may connect to: its own programs, what its site allows, and what its owner adds.
#[derive(Clone, Default)]
pub struct Firewall(Option<Arc<Mutex<Rules>>>);

#[derive(Default)]
struct Rules {
    allowed: HashSet<Address>,
    listeners: Vec<Listener>,
    /// The names of the programs' sockets that have been connected to one of the owner's, until the
    /// owner has asked.
    callers: HashSet<Vec<u8>>,
    has_run_out: bool,
    has_refused_folder_lock: bool,
}

/// The other end of a connection, unless a path names that.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Address {
    Tcp(SocketAddr),
    /// Linux keeps sockets of different types apart, even if they have the same name.
    Abstract(SocketType, Vec<u8>),
}

/// A socket on which one of the sandbox's programs has listened.
struct Listener {
    address: Address,
    descriptor: Descriptor,
    inode: u64,
    /// Once other hosts may connect to it, it is kept open, so that no other job can take its port.
    published: Option<OwnedFd>,
}

/// All that looks at a sandbox's calls besides its firewall.
pub(super) struct Observers {
    pub(super) trace: Option<Trace>,
    pub(super) processes: ProcessWatch,
    pub(super) spared: Option<Spared>,
    pub(super) removals: Option<Arc<dyn RemovalObserver>>,
}

impl Firewall {
    /// Answers the calls that arrive on `calls`, until the sandbox has ended.
    pub(super) fn start(
        calls: OwnedFd,
        filter: Filter,
        view: View,
        destinations: Vec<Destination>,
        Observers { trace, processes, spared, removals }: Observers,
    ) -> io::Result<Self> {
        let rules = Arc::<Mutex<Rules>>::default();
        let broker = Broker { rules: rules.clone(), view, destinations, trace: trace.clone() };
        thread::Builder::new().name("firewall".into()).spawn(move || {
            seccomp::answer_promptly(&calls);
            let mut last_id = None::<u64>;
            let mut listings = Listings::default();
            let note_interruption = |may_be_listing: bool| match &trace {
                Some(trace) => trace.note_interruption(),
                None if filter.sorts_names && may_be_listing => processes.note_cut_listing(),
                None => {}
            };
            while let Some(call) = Call::receive(&calls) {
                let has_skipped =
                    last_id.replace(call.id).is_some_and(|it| call.id.wrapping_sub(it) > 1);
                if has_skipped {
                    note_interruption(true);
                }
                // A served folder may wait for another site, or for the sandbox's other programs.
                if filter.guards && modes::is_change(&call) && broker.view.has_served_folders() {
                    let view = broker.view.clone();
                    call.answer_aside(move |call| modes::change(call, &view));
                    continue;
                }
                if let Some(trace) = trace.as_ref().filter(|_| filter.watches) {
                    processes.note_signal(&call).inspect(|&signal| trace.note_caught(signal));
                }
                let of_spared = spared.as_ref().and_then(|spared| spared.answer(&call, &processes));
                let own = of_spared
                    .or_else(|| removals::answer(&call, removals.as_deref()?))
                    .or_else(|| listings.answer(&call, &processes, &broker.view));
                let answer = own.unwrap_or_else(|| match &trace {
                    _ if processes.note(&call, &broker.view, filter.traces) => Ok(Answer::Proceeds),
                    Some(trace) if trace.lets_pass(&call, filter.guards) => Ok(Answer::Proceeds),
                    _ => broker.carry_out(&call),
                });
                if let Err(Errno::MFILE | Errno::NFILE) = answer {
                    broker.rules.lock().unwrap().has_run_out = true;
                }
                let is_listing = call.number == libc::SYS_getdents64;
                if !call.answer(answer) {
                    note_interruption(is_listing);
                }
            }
        })?;
        Ok(Self(filter.guards.then_some(rules)))
    }

    pub fn allow(&self, address: SocketAddrV4) {
        self.with(|rules| rules.allowed.insert(Address::Tcp(address.into())));
    }

    /// Opens a stream socket of the owner's, which must ask [`Self::has_connected`] of each caller.
    pub fn allow_abstract(&self, name: &str) {
        self.with(|rules| rules.allowed.insert(Address::Abstract(SocketType::STREAM, name.into())));
    }

    /// Whether this sandbox's firewall has made a connection that the owner has just accepted. All
    /// sandboxes' connections come from the owner's own process, so their credentials do not tell.
    pub fn has_connected(&self, accepted: impl AsFd) -> bool {
        let is_own = sockopt::socket_peercred(&accepted).is_ok_and(|it| it.pid == getpid());
        let caller = net::getpeername(&accepted).ok().flatten().filter(|_| is_own);
        let name = caller.as_ref().and_then(abstract_name);
        name.and_then(|name| self.with(|rules| rules.callers.remove(&name))).unwrap_or(false)
    }

    /// Withdraws what [`Self::allow`] has allowed.
    pub fn forbid(&self, address: SocketAddrV4) {
        self.with(|rules| rules.allowed.remove(&Address::Tcp(address.into())));
    }

    /// Forgets all that earlier programs were allowed.
    pub(crate) fn reset(&self) {
        self.with(mem::take);
    }

    /// The ports at this address of the host on which programs have begun to listen since the last
    /// call. They stay the sandbox's until it ends.
    pub fn publish_ports(&self, host: Ipv4Addr) -> Vec<u16> {
        let publish = |listener: &mut Listener| {
            let port = listener.port_at(host.into()).filter(|_| listener.published.is_none())?;
            listener.published = Some(listener.socket()?);
            Some(port)
        };
        self.with(|rules| rules.listeners.iter_mut().filter_map(publish).collect())
            .unwrap_or_default()
    }

    /// Whether a program's claim to listen there may be true.
    pub fn may_listen_at(&self, address: SocketAddrV4) -> bool {
        self.with(|rules| rules.own_listener(&Address::Tcp(address.into())).is_some())
            .unwrap_or(true)
    }

    /// Whether a call has failed because the owner had no descriptor left.
    pub fn has_run_out_of_descriptors(&self) -> bool {
        self.with(|rules| rules.has_run_out).unwrap_or(false)
    }

    /// Whether a program has tried to lock a served folder in a way that other nodes would not see.
    pub fn has_refused_folder_lock(&self) -> bool {
        self.with(|rules| rules.has_refused_folder_lock).unwrap_or(false)
    }

    /// `None` if the sandbox has no firewall.
    fn with<T>(&self, action: impl FnOnce(&mut Rules) -> T) -> Option<T> {
        self.0.as_ref().map(|rules| action(&mut rules.lock().unwrap()))
    }
}

impl Rules {
    /// The socket on which one of the programs listens there. It keeps its name while it is held.
    fn own_listener(&self, wanted: &Address) -> Option<OwnedFd> {
        let is_at = |listener: &&Listener| match wanted {
            Address::Tcp(to) => listener.port_at(to.ip()) == Some(to.port()) && is_local(to.ip()),
            Address::Abstract(..) => listener.address == *wanted,
        };
        self.listeners.iter().filter(is_at).find_map(Listener::socket)
    }
}

impl Listener {
    /// `None` if the program has closed it, since anybody may then have taken its address.
    fn socket(&self) -> Option<OwnedFd> {
        let socket = self.descriptor.copy().ok()?;
        // After `shutdown`, the same socket can listen on another port.
        let is_same = fstat(&socket).ok()?.st_ino == self.inode
            && address_of(&socket, &net::getsockname(&socket).ok()?)? == self.address;
        (is_same && sockopt::socket_acceptconn(&socket).ok()?).then_some(socket)
    }

    /// Its port, if it takes connections to this address of the host.
    fn port_at(&self, host: IpAddr) -> Option<u16> {
        let Address::Tcp(bound) = self.address else { return None };
        let takes_all = match (bound.ip(), host) {
            (IpAddr::V6(Ipv6Addr::UNSPECIFIED), IpAddr::V4(_)) => {
                !sockopt::ipv6_v6only(self.socket()?).ok()?
            }
            (bound, host) => bound.is_unspecified() && bound.is_ipv4() == host.is_ipv4(),
        };
        (takes_all || bound.ip() == host).then_some(bound.port())
    }
}

fn is_local(host: IpAddr) -> bool {
    let nonlocal = ["ipv4", "ipv6"].map(|it| format!("/proc/sys/net/{it}/ip_nonlocal_bind"));
    let binds_any = || nonlocal.iter().flat_map(fs::read).any(|text| text.starts_with(b"1"));
    host.is_loopback() || (UdpSocket::bind((host, 0)).is_ok() && !binds_any())
}

/// The thread that answers a sandbox's calls.
struct Broker {
    rules: Arc<Mutex<Rules>>,
    view: View,
    destinations: Vec<Destination>,
    trace: Option<Trace>,
}

impl Broker {
    fn carry_out(&self, call: &Call) -> Result<Answer, Errno> {
        match call.number {
            libc::SYS_socket => make_socket(call),
            libc::SYS_flock if folder_locks::locks_served_folder(call) => {
                self.rules.lock().unwrap().has_refused_folder_lock = true;
                Err(Errno::NOLCK)
            }
            libc::SYS_flock => Ok(Answer::Proceeds),
            libc::SYS_connect => self.connect(call).map(|()| Answer::Returns(0)),
            libc::SYS_listen => self.listen(call).map(|()| Answer::Returns(0)),
            _ if modes::is_change(call) => modes::change(call, &self.view),
            number if modes::CREATING_CALLS.iter().any(|it| it.0 == number) => Err(Errno::PERM),
            _ => Err(Errno::NOSYS),
        }
    }

    fn listen(&self, call: &Call) -> Result<(), Errno> {
        let descriptor = call.descriptor()?;
        let socket = descriptor.copy()?;
        self.listen_alone(&socket, call.arguments[1] as i32)?;
        let Some(address) = address_of(&socket, &net::getsockname(&socket)?) else { return Ok(()) };
        // In a network of its own a program can take any address, such as that of a host's service.
        if is_in_programs_network(&socket)? {
            return Ok(());
        }
        let inode = fstat(&socket)?.st_ino;
        let listeners = &mut self.rules.lock().unwrap().listeners;
        if listeners.len() == MAX_LISTENERS {
            listeners.retain(|it| it.published.is_some() || it.socket().is_some());
        }
        if listeners.len() == MAX_LISTENERS {
            return Err(Errno::NOBUFS);
        }
        listeners.push(Listener { address, descriptor, inode, published: None });
        Ok(())
    }

    /// All sandboxes have one account, so with `SO_REUSEPORT` Linux would let them listen on one
    /// port, and spread its connections among them. A program can set and clear that option at any
    /// time, so every socket is checked.
    fn listen_alone(&self, socket: &OwnedFd, backlog: i32) -> Result<(), Errno> {
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        let _turn = ONE_AT_A_TIME.lock().unwrap();
        self.require_own_port(socket)?;
        net::listen(socket, backlog)?;
        // Another node may have listened meanwhile, or the program may have bound the socket.
        self.require_own_port(socket).inspect_err(|_| _ = net::shutdown(socket, Shutdown::Both))
    }

    fn require_own_port(&self, socket: &OwnedFd) -> Result<(), Errno> {
        let Ok(address) = SocketAddr::try_from(net::getsockname(socket)?) else { return Ok(()) };
        if address.port() == 0 || is_in_programs_network(socket)? {
            return Ok(());
        }
        let is_v6_only = address.is_ipv6() && sockopt::ipv6_v6only(socket)?;
        let (all, itself) = (tcp_listeners::sharing(address, is_v6_only)?, fstat(socket)?.st_ino);
        let own = &self.rules.lock().unwrap().listeners;
        let is_own = |&inode: &u64| inode == itself || own.iter().any(|it| it.inode == inode);
        if all.iter().all(is_own) { Ok(()) } else { Err(Errno::ADDRINUSE) }
    }

    fn connect(&self, call: &Call) -> Result<(), Errno> {
        let socket = call.descriptor()?.copy()?;
        let mut bytes = [0; size_of::<libc::sockaddr_storage>()];
        let bytes = bytes.get_mut(..call.arguments[2] as u32 as usize).ok_or(Errno::INVAL)?;
        call.read(call.arguments[1], bytes)?;
        let family = sockopt::socket_domain(&socket)?;
        let to = match (family, &*bytes) {
            (_, [] | [_]) => return Err(Errno::INVAL),
            (AddressFamily::UNIX, [_, _, path @ ..]) if path.first() != Some(&0) => {
                let path = path.split(|&byte| byte == 0).next().unwrap_or_default();
                let file = self.find_socket(call, OsStr::from_bytes(path).as_ref())?;
                return net::connect(&socket, &SocketAddrUnix::new(path_of(&file))?);
            }
            // SAFETY: the bytes are initialized, hold a family, and fit a `sockaddr_storage`.
            _ => unsafe { SocketAddrAny::read(bytes.as_ptr().cast(), bytes.len() as _) },
        };
        // The only other sockets that a program can have send nothing to the network.
        let is_harmless =
            family != AddressFamily::UNIX && sockopt::socket_type(&socket)? != SocketType::STREAM;
        if is_harmless || is_in_programs_network(&socket)? {
            return net::connect(&socket, &to);
        }
        let to = with_definite_host(to);
        let address = address_of(&socket, &to).ok_or(Errno::NETUNREACH)?;
        let is_opened = self.rules.lock().unwrap().allowed.contains(&address);
        let is_listed = |to| self.destinations.iter().any(|listed| listed.includes(to));
        match address {
            Address::Abstract(..) if is_opened => self.connect_to_owner(&socket, &to),
            Address::Tcp(_) if is_opened => net::connect(&socket, &to),
            Address::Tcp(address) if is_listed(address) => {
                self.trace.iter().for_each(Trace::note_network);
                net::connect(&socket, &to)
            }
            _ => {
                let listener = self.rules.lock().unwrap().own_listener(&address);
                let _held = listener.ok_or(Errno::NETUNREACH)?;
                net::connect(&socket, &to)
            }
        }
    }

    /// Gives the socket a name, by which the owner will know that it is this sandbox's.
    fn connect_to_owner(&self, socket: &OwnedFd, to: &SocketAddrAny) -> Result<(), Errno> {
        let own_name = || net::getsockname(socket).map(|it| abstract_name(&it));
        if own_name()?.is_none() {
            let name = format!("gridspan-caller-{:032x}", rand::random::<u128>());
            net::bind(socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
        }
        let name = own_name()?.ok_or(Errno::INVAL)?;
        self.rules.lock().unwrap().callers.insert(name.clone());
        net::connect(socket, to)
            .inspect_err(|_| _ = self.rules.lock().unwrap().callers.remove(&name))
    }

    /// Opens the socket's file as the caller sees it.
    fn find_socket(&self, call: &Call, path: &Path) -> Result<OwnedFd, Errno> {
        let file = call.open(libc::AT_FDCWD, path, OFlags::empty())?;
        // With a mount namespace, a program finds only what it may use. Landlock hides no name.
        let found = fs::read_link(path_of(&file)).map_err(|_| Errno::NOENT)?;
        let is_shown = || self.view.resolve(&found).is_ok() && !found.starts_with("/dev/shm");
        if self.view.isolation == Isolation::Namespaces || is_shown() {
            Ok(file)
        } else {
            Err(Errno::ACCESS)
        }
    }
}

/// Whether the socket is in a network namespace that a program has made for itself.
fn is_in_programs_network(socket: &OwnedFd) -> Result<bool, Errno> {
    // SAFETY: the request takes no pointer.
    let namespace = unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCGSKNS as _) };
    if namespace < 0 {
        // The owner has every right over what its programs make, and may have none over the host's.
        return match Errno::from_io_error(&io::Error::last_os_error()) {
            Some(Errno::PERM) => Ok(false),
            error => Err(error.unwrap_or(Errno::INVAL)),
        };
    }
    // SAFETY: the descriptor is new, so nothing else owns it.
    let namespace = unsafe { OwnedFd::from_raw_fd(namespace) };
    Ok(fstat(namespace)?.st_ino != rustix::fs::stat("/proc/thread-self/ns/net")?.st_ino)
}

/// Linux chooses a host for `0.0.0.0` or `::` by how the caller is bound, which a program can change
/// after the check. So the firewall chooses, and connects to what it has judged.
fn with_definite_host(to: SocketAddrAny) -> SocketAddrAny {
    let Ok(mut address) = SocketAddr::try_from(to.clone()) else { return to };
    address.set_ip(match address.ip() {
        host if !host.to_canonical().is_unspecified() => return to,
        IpAddr::V4(_) => Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
        IpAddr::V6(_) => Ipv4Addr::LOCALHOST.to_ipv6_mapped().into(),
    });
    address.into()
}

/// What `address` means to this socket.
fn address_of(socket: &OwnedFd, address: &SocketAddrAny) -> Option<Address> {
    if let Ok(address) = SocketAddr::try_from(address.clone()) {
        return Some(Address::Tcp((address.ip().to_canonical(), address.port()).into()));
    }
    Some(Address::Abstract(sockopt::socket_type(socket).ok()?, abstract_name(address)?))
}

fn abstract_name(address: &SocketAddrAny) -> Option<Vec<u8>> {
    // A socket that is not bound seems to have an empty name.
    let address = SocketAddrUnix::try_from(address.clone()).ok()?;
    address.abstract_name().filter(|name| !name.is_empty()).map(Vec::from)
}

/// Makes any socket but a Unix or TCP stream.
fn make_socket(call: &Call) -> Result<Answer, Errno> {
    let [family, kind_and_flags, protocol, ..] = call.arguments.map(|it| it as libc::c_int);
    let flags = SocketFlags::from_bits_retain(kind_and_flags as u32)
        & (SocketFlags::NONBLOCK | SocketFlags::CLOEXEC);
    match (family, kind_and_flags & !(flags.bits() as libc::c_int), protocol) {
        (libc::AF_UNIX, ..) => Ok(Answer::Proceeds),
        (libc::AF_NETLINK, _, libc::NETLINK_ROUTE | libc::NETLINK_RDMA) => Ok(Answer::Proceeds),
        // Libraries make a UDP socket just to ask about the host's interfaces. They get one that
        // cannot send.
        (libc::AF_INET | libc::AF_INET6, libc::SOCK_DGRAM, 0 | libc::IPPROTO_UDP) => {
            let family = AddressFamily::from_raw(family as _);
            let own_flags = flags | SocketFlags::CLOEXEC;
            let socket = net::socket_with(family, SocketType::DGRAM, own_flags, None)?;
            // It takes effect, although it complains that the socket is not connected.
            let _ = net::shutdown(&socket, Shutdown::Write);
            call.give(&socket, flags.contains(SocketFlags::CLOEXEC)).map(Answer::Returns)
        }
        _ => Err(Errno::AFNOSUPPORT),
    }
}
