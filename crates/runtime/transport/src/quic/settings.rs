//! How quinn is set up.

use std::{
    any::Any,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectionId, Endpoint, EndpointConfig, MtuDiscoveryConfig,
    RandomConnectionIdGenerator, RttEstimator, ServerConfig, TransportConfig, VarInt,
    congestion::{Controller, ControllerFactory},
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};

use crate::{Credentials, measure::MOST_WINDOW_BYTES, tls::Protocol};

/// QUIC's own bytes in a packet, about: flags, number, the stream's id and offset, and the tag.
pub const OVERHEAD_BYTES: u64 = 32;

/// Each bulk frame has a stream. Enough for the smallest frames at 1 Gb/s and 400 ms.
const MOST_STREAMS: u32 = 4096;

/// Room for the stamps that wait to be sent or read, which are a few at most.
const STAMPS_BYTES: usize = 4096;

/// An acknowledgement covers up to this many packets, or this long.
const PACKETS_PER_ACK: u32 = 64;
const LONGEST_ACK_DELAY: Duration = Duration::from_millis(1);

/// A packet's IP and UDP headers, if it is IPv4. For IPv6 the search ends a step short.
const HEADER_BYTES: u16 = 28;
const SMALLEST_DATAGRAM_BYTES: u16 = 1200;
const LARGEST_DATAGRAM_BYTES: u16 = 65_000;

/// How soon large packets are tried again after they seemed not to pass. Loss can feign that.
const BLACK_HOLE_PAUSE: Duration = Duration::from_secs(2);

/// The router's heartbeats watch only the control connection. These keep an idle one for bulk in
/// NAT tables, and end the session if it alone is cut.
const KEEP_ALIVE: Duration = Duration::from_secs(2);
const LONGEST_SILENCE_MS: u32 = 15_000;

/// What the peer has acknowledged.
#[derive(Default)]
pub struct Acks {
    /// Without QUIC's own bytes, but at least one for each packet.
    pub payload_bytes: u64,
    pub lost_bytes: u64,
    pub in_flight_bytes: u64,
    /// Since it was last taken.
    pub least_round_trip: Option<Duration>,
}

/// Stands in the place of quinn's congestion controller, and only takes notes. A window there would
/// also hold back acknowledgements and control frames, so the link's controller is applied to what
/// quinn is given.
#[derive(Clone, Default)]
pub struct Recorder(pub Arc<Mutex<Acks>>);

impl Controller for Recorder {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        let mut acks = self.0.lock();
        acks.payload_bytes += bytes.saturating_sub(OVERHEAD_BYTES).max(1);
        acks.least_round_trip = acks.least_round_trip.into_iter().chain([now - sent]).min();
    }

    fn on_end_acks(&mut self, _: Instant, in_flight_bytes: u64, _: bool, _: Option<u64>) {
        self.0.lock().in_flight_bytes = in_flight_bytes;
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost_bytes: u64) {
        self.0.lock().lost_bytes += lost_bytes;
    }

    fn on_mtu_update(&mut self, _: u16) {}

    /// So large that quinn does not pace either.
    fn window(&self) -> u64 {
        2 * u64::from(u32::MAX)
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for Recorder {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

/// The settings of one connection.
pub struct Settings {
    pub recorder: Recorder,
    pub round_trip: Duration,
    transport: Arc<TransportConfig>,
    datagram_bytes: u16,
}

impl Settings {
    /// `mtu` is that of this host's route. How much of it the whole path takes is found by trial.
    pub fn new(mtu: u16, round_trip: Duration) -> Self {
        let datagram_bytes =
            mtu.saturating_sub(HEADER_BYTES).clamp(SMALLEST_DATAGRAM_BYTES, LARGEST_DATAGRAM_BYTES);
        let (mut acks, mut search) = (AckFrequencyConfig::default(), MtuDiscoveryConfig::default());
        acks.ack_eliciting_threshold(PACKETS_PER_ACK.into()).max_ack_delay(Some(LONGEST_ACK_DELAY));
        search.upper_bound(datagram_bytes).black_hole_cooldown(BLACK_HOLE_PAUSE);
        search.minimum_change(datagram_bytes / 64);
        let (recorder, mut transport) = (Recorder::default(), TransportConfig::default());
        transport
            .congestion_controller_factory(Arc::new(recorder.clone()))
            .initial_rtt(round_trip + Duration::from_millis(10))
            .ack_frequency_config(Some(acks))
            .mtu_discovery_config(Some(search))
            .max_concurrent_uni_streams(MOST_STREAMS.into())
            .max_concurrent_bidi_streams(0u32.into())
            .datagram_receive_buffer_size(Some(STAMPS_BYTES))
            .datagram_send_buffer_size(STAMPS_BYTES)
            .send_window(2 * MOST_WINDOW_BYTES)
            .receive_window((2 * MOST_WINDOW_BYTES as u32).into())
            .send_fairness(false)
            .keep_alive_interval(Some(KEEP_ALIVE))
            .max_idle_timeout(Some(VarInt::from_u32(LONGEST_SILENCE_MS).into()));
        Self { recorder, round_trip, transport: transport.into(), datagram_bytes }
    }

    /// The socket tells connections apart, so packets need no connection id.
    pub fn endpoint(&self, server: Option<ServerConfig>) -> Endpoint {
        let mut config = EndpointConfig::default();
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(0)));
        config.max_udp_payload_size(self.datagram_bytes).expect("it is within QUIC's limits");
        Endpoint::new(config.into(), server.map(Arc::new), true, None)
    }

    /// The first packet names the session, by which the listener knows it.
    pub fn client(&self, credentials: &Credentials, session: u64) -> io::Result<ClientConfig> {
        let tls = QuicClientConfig::try_from(credentials.client(Protocol::Overlay));
        let mut config = ClientConfig::new(Arc::new(tls.map_err(io::Error::other)?));
        config
            .initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&session.to_be_bytes())));
        config.transport_config(self.transport.clone());
        Ok(config)
    }

    pub fn server(&self, credentials: &Credentials) -> io::Result<ServerConfig> {
        let tls = QuicServerConfig::try_from(credentials.server(false));
        let mut config = ServerConfig::with_crypto(Arc::new(tls.map_err(io::Error::other)?));
        config.transport_config(self.transport.clone()).migration(false);
        Ok(config)
    }
}
