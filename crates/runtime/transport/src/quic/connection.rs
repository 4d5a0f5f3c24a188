//! One QUIC connection: its packets, its timers, and the pace at which it is given bytes.

use std::{
    future::poll_fn,
    io,
    net::SocketAddr,
    pin::Pin,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use gridspan_model::Rate;
use quinn_proto::{ConnectionHandle, DatagramEvent, Dir, Endpoint, Event, StreamEvent, Transmit};
use rustls::pki_types::CertificateDer;
use tokio::time::{Sleep, sleep};

use super::{
    InitialPacket,
    frames::{Reader, Writer},
    settings::{OVERHEAD_BYTES, Recorder, Settings},
    socket::Socket,
    stamps::Stamps,
};
use crate::{
    Chain, Credentials, Holder,
    frame::{Frame, Header},
    measure::{Allowance, Sample},
    router::{Channel, Turn},
    tls,
};

/// Resent packets and control frames are bound by the pace alone, and may run this far ahead of it.
const LEAD: Duration = Duration::from_millis(4);

/// The timer's next step, whatever its grain.
const SOON: Duration = Duration::from_micros(100);

/// When much of a window is lost at once, the controller gets two ticks to cut the pace. Otherwise
/// it would all be resent at the old one, and lost again together with the control frames.
const PAUSE_AFTER_COLLAPSE: Duration = Duration::from_millis(50);

/// One turn sends no more than this, so that what arrives meanwhile is not kept waiting.
const TURN_BYTES: u64 = 256 << 10;

/// Transmissions smaller than this are acknowledgements or heartbeats, and are not paced.
const UNPACED_BYTES: usize = 256;

/// A connection to one gateway of another site.
pub struct Connection {
    socket: Socket,
    /// Boxed, as `quic` is, because every future that holds a connection holds it several times.
    endpoint: Box<Endpoint>,
    handle: ConnectionHandle,
    quic: Box<quinn_proto::Connection>,
    recorder: Recorder,
    timer: Pin<Box<Sleep>>,
    reader: Reader,
    stamps: Stamps,
    /// None until the handshake is over.
    control: Option<Writer>,
    bulk: Option<Writer>,
    /// Packets that are ready, and which the socket has not yet taken.
    outgoing: (Vec<u8>, Option<Transmit>),
    /// When the pace will have caught up with what has been sent.
    free_at: Instant,
    wake_at: Option<Instant>,
    held_back: bool,
    /// The total lost, as of the last turn.
    lost_bytes: u64,
}

impl Connection {
    /// `round_trip` is what TCP has found.
    pub async fn dial(
        credentials: &Credentials,
        (local, remote): (SocketAddr, SocketAddr),
        session: u64,
        round_trip: Duration,
    ) -> io::Result<Self> {
        let socket = Socket::connect(SocketAddr::new(local.ip(), 0), remote).await?;
        let settings = Settings::new(socket.mtu(), round_trip);
        let (mut endpoint, client) =
            (settings.endpoint(None), settings.client(credentials, session)?);
        // A name that is never used again, so that no TLS session is resumed.
        let name = tls::server_name(&rand::random::<u64>().to_string());
        let begun = endpoint.connect(Instant::now(), client, remote, &name.to_str());
        Ok(Self::new(socket, endpoint, begun.map_err(io::Error::other)?, settings))
    }

    pub async fn answer(
        credentials: &Credentials,
        local: SocketAddr,
        initial: InitialPacket,
        round_trip: Duration,
    ) -> io::Result<Self> {
        let (socket, now) = (Socket::connect(local, initial.from).await?, Instant::now());
        let settings = Settings::new(socket.mtu(), round_trip);
        let mut endpoint = settings.endpoint(Some(settings.server(credentials)?));
        let event = endpoint.handle(now, initial.from, None, None, initial.packet, &mut Vec::new());
        let Some(DatagramEvent::NewConnection(incoming)) = event else {
            return Err(io::Error::other("not a connection's first packet"));
        };
        let begun = endpoint.accept(incoming, now, &mut Vec::new(), None);
        Ok(Self::new(socket, endpoint, begun.map_err(|error| error.cause)?, settings))
    }

    fn new(
        socket: Socket,
        endpoint: Endpoint,
        (handle, quic): (ConnectionHandle, quinn_proto::Connection),
        settings: Settings,
    ) -> Self {
        Self {
            socket,
            endpoint: Box::new(endpoint),
            handle,
            quic: Box::new(quic),
            recorder: settings.recorder,
            timer: Box::pin(sleep(Duration::ZERO)),
            reader: Reader::default(),
            stamps: Stamps::new(Instant::now(), settings.round_trip),
            control: None,
            bulk: None,
            outgoing: Default::default(),
            free_at: Instant::now(),
            wake_at: None,
            held_back: false,
            lost_bytes: 0,
        }
    }

    /// Follows [`Self::dial`] or [`Self::answer`].
    pub async fn handshake(&mut self) -> io::Result<()> {
        poll_fn(|context| {
            self.receive(context)?;
            while ready!(self.poll_transmit(context, 1))? > 0 {}
            self.set_timer(context);
            if self.control.is_some() { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await
    }

    /// Whom the other end's certificate names.
    pub fn holder(&self) -> Option<Holder> {
        let identity = self.quic.crypto_session().peer_identity()?;
        Some(Chain::of(identity.downcast_ref::<Vec<CertificateDer>>()?)?.holder)
    }

    /// Takes in what has arrived and what has timed out.
    pub fn receive(&mut self, context: &mut Context) -> io::Result<()> {
        let (peer, mut now) = (self.socket.peer, None);
        let arrived = self.socket.receive(context, |packet, arrived| {
            let now = *now.get_or_insert_with(Instant::now);
            if let Some(DatagramEvent::ConnectionEvent(_, event)) =
                self.endpoint.handle(now, peer, None, None, packet, &mut Vec::new())
            {
                self.quic.handle_event(event);
                self.stamps.receive(&mut self.quic, arrived);
            }
        });
        // Anybody can forge the ICMP message behind an error, so it only ends a handshake.
        arrived.or_else(|error| if self.control.is_some() { Ok(()) } else { Err(error) })?;
        self.quic.handle_timeout(now.unwrap_or_else(Instant::now));
        while let Some(event) = self.quic.poll_endpoint_events() {
            if let Some(answer) = self.endpoint.handle_event(self.handle, event) {
                self.quic.handle_event(answer);
            }
        }
        while let Some(event) = self.quic.poll() {
            self.handle_event(event)?;
        }
        Ok(())
    }

    fn handle_event(&mut self, event: Event) -> io::Result<()> {
        match event {
            Event::Connected => self.control = Writer::open(&mut self.quic),
            Event::ConnectionLost { reason } => return Err(reason.into()),
            Event::Stream(StreamEvent::Readable { id }) => self.reader.read(&mut self.quic, id)?,
            Event::Stream(StreamEvent::Opened { .. }) => {
                while let Some(id) = self.quic.streams().accept(Dir::Uni) {
                    self.reader.read(&mut self.quic, id)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub fn take_frames(&mut self) -> impl Iterator<Item = (Channel, Header, Frame)> {
        self.reader.frames.drain(..)
    }

    /// The round trip is the least since the last call.
    pub fn take_sample(&mut self) -> Sample {
        let (mut acks, stats) = (self.recorder.0.lock(), self.quic.stats());
        Sample {
            delivered_bytes: acks.payload_bytes,
            lost_bytes: acks.lost_bytes,
            datagram_bytes: stats.udp_tx.bytes,
            received_pieces: stats.frame_rx.stream,
            packet_bytes: self.quic.current_mtu().into(),
            held_back: self.held_back,
            ..self.stamps.take_sample(acks.least_round_trip.take())
        }
    }

    /// Not while earlier control frames are waiting, so that the router's bound on them holds.
    pub fn takes_control(&self) -> bool {
        self.control.as_ref().is_some_and(Writer::is_empty)
    }

    /// Sends what the allowance permits, and arranges to be woken when it permits more. `next`
    /// gives the next bulk frame.
    pub fn send(
        &mut self,
        context: &mut Context,
        turn: Turn,
        next: impl FnMut() -> Option<Frame>,
    ) -> io::Result<()> {
        let (now, pace) = (Instant::now(), turn.allowance.pace);
        let packet_bytes = turn.allowance.packet_bytes(self.quic.current_mtu().into());
        self.free_at = self.free_at.max(now - turn.allowance.burst);
        let lead = LEAD + pace.time_for(2 * packet_bytes);
        let lost_bytes = self.recorder.0.lock().lost_bytes;
        let just_lost_bytes = lost_bytes - std::mem::replace(&mut self.lost_bytes, lost_bytes);
        if just_lost_bytes > (turn.allowance.window_bytes / 4).max(4 * packet_bytes) {
            self.free_at = self.free_at.max(now + lead + PAUSE_AFTER_COLLAPSE);
        }
        let control = self.control.as_mut().expect("the handshake is over");
        turn.control.into_iter().for_each(|frame| control.push(frame));
        if self.free_at < now + lead {
            // A whole packet may leave now, however little of the pace is left.
            let bytes =
                pace.bytes_in(now + lead - self.free_at) + u64::from(self.quic.current_mtu());
            control.write(&mut self.quic, bytes as usize)?;
        }
        let bulk_waits =
            self.offer_bulk(now, (turn.allowance, turn.has_bulk), packet_bytes, next)?;
        self.transmit(context, pace, now + lead)?;
        self.wake_at = bulk_waits.then_some(self.free_at);
        if self.free_at >= now + lead || turn.has_more_control || !self.takes_control() {
            self.held_back = true;
            self.wake_at = Some((self.free_at - lead).max(now + SOON));
        }
        self.set_timer(context);
        Ok(())
    }

    /// Gives quinn the bulk that the window and the pace have room for. Returns whether more waits
    /// for the pace alone.
    fn offer_bulk(
        &mut self,
        now: Instant,
        (allowance, has_bulk): (Allowance, bool),
        packet_bytes: u64,
        next: impl FnMut() -> Option<Frame>,
    ) -> io::Result<bool> {
        let in_flight_bytes = self.recorder.0.lock().in_flight_bytes;
        let window_bytes = allowance.window_bytes.saturating_sub(in_flight_bytes);
        let room_bytes = allowance.pace.bytes_in(now - self.free_at).min(window_bytes);
        let packets = room_bytes.min(TURN_BYTES).div_ceil(packet_bytes);
        // Whole packets, less room for an acknowledgement.
        let bytes = (packets * (packet_bytes - OVERHEAD_BYTES)).saturating_sub(OVERHEAD_BYTES);
        let will_send = bytes > 0 && (has_bulk || self.has_bulk()) && self.outgoing.1.is_none();
        let stamp_bytes = if will_send { self.stamps.send_if_due(&mut self.quic, now) } else { 0 };
        let has_more = self.write_bulk(bytes.saturating_sub(stamp_bytes) as usize, next)?
            && (has_bulk || self.has_bulk());
        self.held_back = has_more && room_bytes <= TURN_BYTES;
        // A window may be smaller than a packet, and then no acknowledgement is on its way.
        let has_window = window_bytes > if packets == 0 { 0 } else { bytes + packet_bytes };
        Ok(has_more && has_window)
    }

    /// Whether a frame is still being written.
    fn has_bulk(&self) -> bool {
        self.bulk.as_ref().is_some_and(|bulk| !bulk.is_empty())
    }

    /// Sends what quinn has, until the pace has been used up to that moment.
    fn transmit(&mut self, context: &mut Context, pace: Rate, until: Instant) -> io::Result<()> {
        let packet_bytes = usize::from(self.quic.current_mtu());
        while self.free_at < until {
            let packets = pace.bytes_in(until - self.free_at) as usize / packet_bytes;
            let packets = packets.clamp(1, self.socket.most_in_a_batch(packet_bytes));
            match self.poll_transmit(context, packets)? {
                Poll::Pending | Poll::Ready(0) => break,
                Poll::Ready(..UNPACED_BYTES) => {}
                Poll::Ready(bytes) => self.free_at += pace.time_for(bytes as u64),
            }
        }
        Ok(())
    }

    /// Returns whether there were that many bytes to write.
    fn write_bulk(
        &mut self,
        mut bytes: usize,
        mut next: impl FnMut() -> Option<Frame>,
    ) -> io::Result<bool> {
        // A full socket takes nothing, and bytes are better left where priorities apply.
        while bytes > 0 && self.outgoing.1.is_none() {
            self.bulk = self.bulk.take().or_else(|| Writer::open(&mut self.quic));
            let Some(writer) = &mut self.bulk else { break };
            if writer.is_empty() {
                let Some(frame) = next() else { break };
                writer.push(frame);
            }
            let written = writer.write(&mut self.quic, bytes)?;
            self.recorder.0.lock().in_flight_bytes += written as u64;
            bytes -= written;
            let Some(done) = self.bulk.take_if(|writer| writer.is_empty()) else { break };
            done.finish(&mut self.quic)?;
        }
        Ok(bytes == 0)
    }

    /// Returns how many bytes left, which is zero if there was nothing to send.
    fn poll_transmit(&mut self, context: &mut Context, packets: usize) -> Poll<io::Result<usize>> {
        let (bytes, batch) = &mut self.outgoing;
        if batch.is_none() {
            bytes.clear();
            *batch = self.quic.poll_transmit(Instant::now(), packets, bytes);
        }
        let Some(Transmit { size, segment_size, .. }) = *batch else { return Poll::Ready(Ok(0)) };
        let sent = ready!(self.socket.poll_send(context, &bytes[..size], segment_size));
        *batch = None;
        match sent {
            Err(error)
                if self.control.is_none() && error.kind() == io::ErrorKind::ConnectionRefused =>
            {
                Poll::Ready(Err(error))
            }
            // Any other batch that the kernel refuses is as good as lost.
            _ => Poll::Ready(Ok(size)),
        }
    }

    fn set_timer(&mut self, context: &mut Context) {
        let Some(at) = self.quic.poll_timeout().into_iter().chain(self.wake_at).min() else {
            return;
        };
        // Being woken early costs less than moving the timer at every turn.
        let is_due = at <= Instant::now();
        if !is_due && (self.timer.is_elapsed() || self.timer.deadline() > at.into()) {
            self.timer.as_mut().reset(at.into());
        }
        if is_due || self.timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}
