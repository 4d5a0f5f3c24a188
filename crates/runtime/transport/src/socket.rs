//! TCP options for each kind of connection, and the kernel's own counters.

use std::{io, os::fd::AsRawFd, time::Duration};

use socket2::{SockRef, Socket, TcpKeepalive};
use tokio::net::TcpStream;

/// An idle connection is checked this often, which also keeps it in NAT tables.
const KEEP_ALIVE: Duration = Duration::from_secs(10);

/// Bytes or keep-alives that go unanswered this long end the connection. It also bounds how long
/// a live peer may leave its window shut, so it is generous: daemons have their own heartbeats.
const USER_TIMEOUT: Duration = Duration::from_secs(60);

/// Prepares any connection. BBR is avoided even where it is the default, since it cuts its window
/// to four packets for 200 ms in every ten seconds.
pub fn prepare(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    socket
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEP_ALIVE).with_interval(KEEP_ALIVE))?;
    socket.set_tcp_user_timeout(Some(USER_TIMEOUT))?;
    // Heartbeats are then resent without doubling waits. Not every kernel has it.
    let _ = socket.set_tcp_thin_linear_timeouts(true);
    prefer_congestion_control(&socket, &["cubic", "reno"]);
    Ok(())
}

/// Lets a live peer leave its window shut for any time. Unanswered probes still end the connection.
pub fn outlast_pauses(stream: &TcpStream) -> io::Result<()> {
    SockRef::from(stream).set_tcp_user_timeout(None)
}

/// Takes the first that this user may have, or else keeps the present one.
fn prefer_congestion_control(socket: &Socket, names: &[&str]) {
    names.iter().any(|name| socket.set_tcp_congestion(name.as_bytes()).is_ok());
}

/// A second handle on a TCP connection of the overlay, to watch and tune it while tasks use it.
pub struct TcpMonitor(Socket);

/// The kernel's statistics of one TCP connection.
#[derive(Clone, Copy, Default)]
pub struct Counters {
    /// Counts bytes that arrived beyond a lost packet too, so that loss does not make it jump.
    pub delivered_bytes: u64,
    pub resent_bytes: u64,
    pub packet_bytes: u64,
    pub unsent_bytes: u64,
    pub least_round_trip: Duration,
    pub recent_round_trip: Duration,
}

impl TcpMonitor {
    pub fn new(stream: &TcpStream) -> io::Result<Self> {
        let socket = SockRef::from(stream).try_clone()?;
        // What a closed session had not sent has been resent elsewhere, so the kernel may drop it.
        socket.set_linger(Some(Duration::ZERO))?;
        Ok(Self(socket))
    }

    /// BBR keeps its rate through random loss and through idle spells.
    pub fn suit_wide_area_bulk(&self) {
        prefer_congestion_control(&self.0, &["bbr"]);
    }

    pub fn uses_bbr(&self) -> bool {
        self.0.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr"))
    }

    /// Keeps all but this many unsent bytes in user space, where priorities apply.
    pub fn limit_unsent(&self, bytes: u32) {
        if let Err(error) = self.0.set_tcp_notsent_lowat(bytes) {
            tracing::debug!(%error, "cannot limit a socket's unsent bytes");
        }
    }

    /// Zeros where the kernel does not tell.
    pub fn counters(&self) -> Counters {
        let mut info = TcpInfo::default();
        let mut length = size_of::<TcpInfo>() as libc::socklen_t;
        let (socket, place) = (self.0.as_raw_fd(), (&raw mut info).cast());
        // SAFETY: the kernel writes at most `length` bytes, and any bytes are a valid `TcpInfo`.
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length) };
        // Frames end in short packets, so the mean is well below the largest where that is large.
        let mean_packet_bytes = info.bytes_sent / u64::from(info.data_segs_out.max(1));
        let packet_bytes = mean_packet_bytes.min(info.snd_mss.into());
        Counters {
            delivered_bytes: info.bytes_acked + u64::from(info.sacked) * packet_bytes,
            resent_bytes: info.bytes_retrans,
            packet_bytes,
            unsent_bytes: info.notsent_bytes.into(),
            recent_round_trip: Duration::from_micros(info.rtt.into()),
            least_round_trip: Duration::from_micros(info.min_rtt.min(info.rtt).into()),
        }
    }
}

/// The start of Linux's `struct tcp_info`, of which the C library declares too little.
#[repr(C)]
#[derive(Default)]
struct TcpInfo {
    _state_to_ato: [u32; 4],
    snd_mss: u32,
    _rcv_mss_to_unacked: [u32; 2],
    sacked: u32,
    _lost_to_rcv_ssthresh: [u32; 9],
    rtt: u32,
    _rttvar_to_max_pacing_rate: [u32; 12],
    bytes_acked: u64,
    _bytes_received_to_segs_in: [u32; 4],
    notsent_bytes: u32,
    min_rtt: u32,
    _data_segs_in: u32,
    data_segs_out: u32,
    _delivery_rate_to_delivered_ce: [u64; 5],
    bytes_sent: u64,
    bytes_retrans: u64,
}
