//! A TUN device. It takes no packet larger than the MTU, so shaping and loss act on real packets.

use std::{
    fs::{File, OpenOptions},
    io::{self, Read, Write},
    net::Ipv4Addr,
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::OpenOptionsExt,
    },
    time::Duration,
};

use anyhow::{Context, Result};
use nix::{
    errno::Errno,
    poll::{PollFd, PollFlags, ppoll},
};

pub(crate) struct Tun(File);

/// Room for one IP packet.
pub(super) struct Frame {
    buffer: Box<[u8]>,
    length: usize,
}

impl Frame {
    pub(super) fn new(mtu: u16) -> Self {
        Self { buffer: vec![0; usize::from(mtu)].into(), length: 0 }
    }

    fn packet(&self) -> &[u8] {
        &self.buffer[..self.length]
    }

    pub(super) fn packet_bytes(&self) -> u64 {
        self.packet().len() as u64
    }

    /// The source and the destination, if it is IPv4.
    pub(super) fn addresses(&self) -> Option<[Ipv4Addr; 2]> {
        let header = self.packet().first_chunk::<20>().filter(|header| header[0] >> 4 == 4)?;
        Some([12, 16].map(|at| [header[at], header[at + 1], header[at + 2], header[at + 3]].into()))
    }
}

impl Tun {
    pub(crate) const NAME: &str = "wan";

    /// In the calling thread's network namespace.
    pub(crate) fn create() -> Result<Self> {
        let mut open = OpenOptions::new();
        let device =
            open.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun");
        let device = device.context(
            "the lab needs to read and write /dev/net/tun: as root, run `modprobe tun` and \
             `chmod 666 /dev/net/tun` (in a container, pass `--device /dev/net/tun`)",
        )?;
        // SAFETY: `ifreq` is plain data, and it is the argument that this request expects.
        unsafe {
            let mut request: libc::ifreq = std::mem::zeroed();
            request.ifr_name.iter_mut().zip(Self::NAME.bytes()).for_each(|(to, c)| *to = c as _);
            request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
            Errno::result(libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &request))?;
        }
        Ok(Self(device))
    }

    /// False if no packet is waiting.
    pub(super) fn receive(&self, frame: &mut Frame) -> bool {
        frame.length = (&self.0).read(&mut frame.buffer).unwrap_or(0);
        frame.length > 0
    }

    pub(super) fn deliver(&self, frame: &Frame) -> io::Result<()> {
        (&self.0).write_all(frame.packet())
    }

    pub(super) fn wait_for_packet(&self, at_most: Option<Duration>) {
        let mut device = [PollFd::new(self.0.as_fd(), PollFlags::POLLIN)];
        // An interruption only makes the caller look again.
        let _ = ppoll(&mut device, at_most.map(Into::into), None);
    }
}
