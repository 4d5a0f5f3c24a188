//! A gateway's UDP port. It answers only first packets that name a session which TCP has begun,
//! so a stranger can make it neither allocate nor send anything.

use std::{collections::HashMap, io, net::SocketAddr, sync::Arc};

use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::{net::UdpSocket, sync::mpsc};

use super::socket;

/// A connection's first packet is never smaller than 1,200 bytes, and ours are no larger.
const FIRST_PACKET_BYTES: usize = 2048;

/// The first packet of a connection, and where it came from.
pub struct InitialPacket {
    pub from: SocketAddr,
    pub packet: BytesMut,
}

/// Hands each first packet to the session that it names.
#[derive(Clone, Default)]
pub struct Listener(Arc<Mutex<HashMap<u64, mpsc::Sender<InitialPacket>>>>);

impl Listener {
    /// The future serves the port for as long as it is polled.
    pub fn bind(&self, address: SocketAddr) -> io::Result<impl Future<Output = ()> + use<>> {
        Ok(self.clone().serve(UdpSocket::from_std(socket::bind(address)?)?))
    }

    /// Receives the session's first packets until the receiver is dropped.
    pub fn expect(&self, session: u64) -> mpsc::Receiver<InitialPacket> {
        let ((sender, initials), mut expected) = (mpsc::channel(1), self.0.lock());
        expected.retain(|_, sender| !sender.is_closed());
        expected.insert(session, sender);
        initials
    }

    async fn serve(self, socket: UdpSocket) {
        let mut room = [0; FIRST_PACKET_BYTES];
        loop {
            let Ok((length, from)) = socket.recv_from(&mut room).await else { continue };
            let (packet, expected) = (&room[..length], self.0.lock());
            if let Some(sender) = named_session(packet).and_then(|session| expected.get(&session)) {
                let _ = sender.try_send(InitialPacket { from, packet: packet.into() });
            }
        }
    }
}

/// A long header has flags, four bytes of version, and then the destination's id with its length.
fn named_session(packet: &[u8]) -> Option<u64> {
    let [0x80..=0xff, _, _, _, _, 8, rest @ ..] = packet else { return None };
    rest.first_chunk().copied().map(u64::from_be_bytes)
}
