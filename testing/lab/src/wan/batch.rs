//! Consecutive packets of one flow, in the form that segmentation offload uses: a virtio header,
//! one copy of the IP and transport headers, and all the payloads. One system call moves a whole
//! batch, but each of its packets is queued, delayed and lost by itself.

use std::{net::Ipv4Addr, ops::Range};

/// The size of Linux's `struct virtio_net_hdr`, and the offsets of the fields that matter here.
const VIRTIO_BYTES: usize = 10;
const SEGMENTATION: usize = 1;
const HEADERS_LENGTH: usize = 2;
const SEGMENT_SIZE: usize = 4;
const CHECKSUM_OFFSET: usize = 8;

/// Room for the largest batch.
pub(super) const MOST_BYTES: usize = VIRTIO_BYTES + (64 << 10);

const TCP: u8 = 6;
const UDP: u8 = 17;

/// TCP's flags that belong to a batch's last packet only (FIN, PSH), and to its first (CWR).
const LAST_FLAGS: u8 = 0x09;
const FIRST_FLAGS: u8 = 0x80;

/// One IPv4 packet or several, as a TUN device gives them.
pub(super) struct Batch(Box<[u8]>);

impl Batch {
    /// None unless it is IPv4.
    pub(super) fn parse(bytes: &[u8]) -> Option<Self> {
        let header = bytes.get(VIRTIO_BYTES..)?.first_chunk::<20>()?;
        (header[0] >> 4 == 4).then(|| Self(bytes.into()))
    }

    fn ip(&self) -> &[u8] {
        &self.0[VIRTIO_BYTES..]
    }

    /// The source and the destination.
    pub(super) fn addresses(&self) -> [Ipv4Addr; 2] {
        let ip = self.ip();
        [12, 16].map(|at| [ip[at], ip[at + 1], ip[at + 2], ip[at + 3]].into())
    }

    pub(super) fn is_udp(&self) -> bool {
        self.ip()[9] == UDP
    }

    /// The source's port and the destination's.
    pub(super) fn ports(&self) -> Option<[u8; 4]> {
        self.ip().get(self.ip_header_bytes()..)?.first_chunk().copied()
    }

    fn ip_header_bytes(&self) -> usize {
        usize::from(self.ip()[0] & 0xf) * 4
    }

    fn native_field(&self, at: usize) -> usize {
        u16::from_ne_bytes([self.0[at], self.0[at + 1]]).into()
    }

    /// The bytes that every packet repeats, and the most that each carries besides.
    fn shape(&self) -> (usize, usize) {
        let (ip, start) = (self.ip(), self.ip_header_bytes());
        match (self.0[SEGMENTATION], ip[9]) {
            (0, _) => (0, ip.len()),
            (_, TCP) => {
                (start + usize::from(ip[start + 12] >> 4) * 4, self.native_field(SEGMENT_SIZE))
            }
            _ => (start + 8, self.native_field(SEGMENT_SIZE)),
        }
    }

    pub(super) fn packets(&self) -> usize {
        let (headers, each) = self.shape();
        (self.ip().len() - headers).div_ceil(each)
    }

    fn payload(&self, packets: &Range<usize>) -> &[u8] {
        let (ip, (headers, each)) = (self.ip(), self.shape());
        &ip[headers + packets.start * each..ip.len().min(headers + packets.end * each)]
    }

    /// What these packets take on a wire, each with its headers.
    pub(super) fn wire_bytes(&self, packets: &Range<usize>) -> u64 {
        (self.shape().0 * packets.len() + self.payload(packets).len()) as u64
    }

    /// Some of the packets as a batch of their own: its headers, and then its payload.
    pub(super) fn part(&self, packets: &Range<usize>) -> (Vec<u8>, &[u8]) {
        if packets.len() == self.packets() {
            return (Vec::new(), &self.0);
        }
        let ((headers, each), payload) = (self.shape(), self.payload(packets));
        let mut head = self.0[..VIRTIO_BYTES + headers].to_vec();
        let (virtio, ip) = head.split_at_mut(VIRTIO_BYTES);
        virtio[HEADERS_LENGTH..][..2].copy_from_slice(&(headers as u16).to_ne_bytes());
        if packets.len() == 1 {
            virtio[SEGMENTATION..SEGMENT_SIZE + 2].fill(0);
        }
        let (ip, transport) = ip.split_at_mut(self.ip_header_bytes());
        put(ip, 2, (headers + payload.len()) as u16);
        put(ip, 10, 0);
        put(ip, 10, !ones_complement_sum(ip, 0));
        let length = transport.len() + payload.len();
        // The kernel expects the sum of the pseudo-header here, and takes the rest on trust.
        let pseudo_header = ones_complement_sum(&ip[12..20], u32::from(ip[9]) + length as u32);
        put(transport, self.native_field(CHECKSUM_OFFSET), pseudo_header);
        if self.is_udp() {
            put(transport, 4, length as u16);
        } else {
            let first = u32::from_be_bytes(transport[4..8].try_into().expect("four bytes"));
            let sequence = first.wrapping_add((packets.start * each) as u32);
            transport[4..8].copy_from_slice(&sequence.to_be_bytes());
            transport[13] &= if packets.end < self.packets() { !LAST_FLAGS } else { !0 };
            transport[13] &= if packets.start > 0 { !FIRST_FLAGS } else { !0 };
        }
        (head, payload)
    }
}

fn put(header: &mut [u8], at: usize, value: u16) {
    header[at..at + 2].copy_from_slice(&value.to_be_bytes());
}

fn ones_complement_sum(bytes: &[u8], start: u32) -> u16 {
    let words = bytes.chunks(2).map(|word| u32::from(u16::from_be_bytes([word[0], word[1]])));
    let fold = |sum: u32| (sum & 0xffff) + (sum >> 16);
    fold(fold(start + words.sum::<u32>())) as u16
}
