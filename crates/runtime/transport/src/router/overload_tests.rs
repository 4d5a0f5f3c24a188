//! Many sources that send through one gateway to a store host behind a thin cable, in virtual time.

use std::{
    collections::BTreeMap,
    task::{Poll, Waker},
    time::Duration,
};

use bytes::BytesMut;
use gridspan_model::{Peer, Priority, Rate, Role, Route, Time};

use super::{
    Arrival, Channel, Router,
    tests::{NOW, connected, session},
};
use crate::{
    frame::{Frame, Header, MAX_PAYLOAD_BYTES, StreamOptions},
    streams::Handle,
    wire,
};

const STEP: Duration = Duration::from_millis(2);
const STORE: usize = 0;
const RELAY: usize = 1;
const FAR_SOURCES: usize = 6;
const STREAMS_A_SOURCE: usize = 4;
const LINK: Rate = Rate { bytes_per_second: 125e6 };

/// The relay and each far source write to the store host as fast as they may.
struct Funnel {
    routers: Vec<Router>,
    now: Time,
    cable: Rate,
    /// Nothing that the relay says reaches the far sources.
    is_relay_unheard: bool,
    writing: Vec<(usize, Handle)>,
    reading: Vec<(Peer, Handle)>,
    /// When each edge will have sent the bulk that it has taken.
    free_at: BTreeMap<(usize, usize), Time>,
    /// By the time of arrival, and then in the order of sending.
    travelling: BTreeMap<(Time, u64), (usize, usize, Channel, Frame)>,
    frames_sent: u64,
    read_bytes: BTreeMap<Peer, u64>,
    most_relayed_bytes: u64,
}

impl Funnel {
    async fn new(cable_mbit: f64) -> Self {
        let member = |index: usize| Peer {
            site: format!("s{}", index.max(RELAY)).parse().unwrap(),
            role: if index == STORE { Role::Store } else { Role::Gateway },
            name: "m".parse().unwrap(),
        };
        let mut routers = connected(&Vec::from_iter((0..2 + FAR_SOURCES).map(member))).await;
        let options = StreamOptions {
            priority: Priority::Normal,
            route: Route::Any,
            message: false,
            is_lasting: false,
        };
        let mut writing = Vec::new();
        for (index, router) in routers.iter_mut().enumerate().skip(RELAY) {
            router.neighbours.values_mut().for_each(|neighbour| neighbour.meter.raise(LINK));
            for _ in 0..STREAMS_A_SOURCE {
                writing.push((index, router.streams.open(NOW, member(STORE), options).unwrap()));
            }
        }
        Self {
            routers,
            now: NOW,
            cable: Rate::from_mbit(cable_mbit),
            is_relay_unheard: false,
            writing,
            reading: Vec::new(),
            free_at: BTreeMap::new(),
            travelling: BTreeMap::new(),
            frames_sent: 0,
            read_bytes: BTreeMap::new(),
            most_relayed_bytes: 0,
        }
    }

    /// Returns the rate in Mb/s at which the store host read from each source.
    fn run(&mut self, span: Duration) -> Vec<f64> {
        self.read_bytes.clear();
        for _ in 0..span.div_duration_f64(STEP) as u32 {
            self.now = self.now + STEP;
            self.write();
            for from in 0..self.routers.len() {
                self.routers[from].advance(self.now);
                (0..self.routers.len()).for_each(|to| self.send(from, to));
            }
            self.deliver();
            self.read();
            self.most_relayed_bytes = self.most_relayed_bytes.max(self.relayed_bytes());
        }
        self.read_bytes.values().map(|bytes| Rate::of(*bytes, span).mbit()).collect()
    }

    fn relayed_bytes(&self) -> u64 {
        self.routers[RELAY].neighbours[&session(STORE).incarnation].send_queue.bulk_bytes()
    }

    fn write(&mut self) {
        for &(source, handle) in &self.writing {
            let streams = &mut self.routers[source].streams;
            while streams.poll_room(handle, Waker::noop()).is_ready() {
                streams.write(handle, BytesMut::zeroed(MAX_PAYLOAD_BYTES));
            }
        }
    }

    fn send(&mut self, from: usize, to: usize) {
        let is_inside = from.max(to) == RELAY;
        let rate = if is_inside { self.cable } else { LINK };
        let delay = Duration::from_millis(if is_inside { 0 } else { 10 * from.max(to) as u64 });
        let free_at = self.free_at.entry((from, to)).or_default();
        for channel in [Channel::Control, Channel::Bulk] {
            while (channel == Channel::Control || *free_at < self.now + STEP)
                && let Poll::Ready(batch) =
                    self.routers[from].poll_outgoing(self.now, session(to), channel, Waker::noop())
            {
                for frame in batch.frames {
                    let mut leaves = self.now;
                    if channel == Channel::Bulk {
                        *free_at = self.now.max(*free_at) + rate.time_for(frame.bytes());
                        leaves = *free_at;
                    }
                    self.frames_sent += 1;
                    let order = (leaves + delay, self.frames_sent);
                    self.travelling.insert(order, (from, to, channel, frame));
                }
            }
        }
    }

    fn deliver(&mut self) {
        while let Some(entry) =
            self.travelling.first_entry().filter(|entry| entry.key().0 <= self.now)
        {
            let (from, to, channel, frame) = entry.remove();
            let mut header = wire::decode(&frame.head[size_of::<u64>()..]).unwrap();
            if self.is_relay_unheard && from == RELAY && matches!(header, Header::Report(..)) {
                header = Header::Heartbeat;
            }
            self.routers[to].receive(self.now, session(from), channel, header, frame);
        }
    }

    fn read(&mut self) {
        let store = &mut self.routers[STORE];
        for arrival in store.arrivals.drain(..) {
            if let Arrival::Stream(source, handle, _) = arrival {
                self.reading.push((source, handle));
            }
        }
        for &(source, handle) in &self.reading {
            while let Poll::Ready(bytes) = store.streams.poll_read(handle, Waker::noop()) {
                *self.read_bytes.entry(source).or_default() += bytes.unwrap().unwrap().len() as u64;
            }
        }
    }

    /// A relay that drops a segment begins a new generation.
    fn generation(&self) -> u64 {
        self.routers[RELAY].generation
    }
}

#[tokio::test]
async fn a_thin_cable_stays_full_behind_a_short_queue_and_every_source_gets_some_of_it() {
    let mut funnel = Funnel::new(200.0).await;
    let generation = funnel.generation();
    funnel.run(Duration::from_secs(6));
    funnel.most_relayed_bytes = 0;
    let rates = funnel.run(Duration::from_secs(6));
    assert_eq!(funnel.generation(), generation, "segments were dropped");
    assert!(rates.iter().sum::<f64>() > 190.0, "{rates:?}");
    assert!(rates.len() == 1 + FAR_SOURCES && rates.iter().all(|mbit| *mbit > 5.0), "{rates:?}");
    assert!(funnel.most_relayed_bytes < 20 << 20, "{}", funnel.most_relayed_bytes);
}

#[tokio::test]
async fn a_relay_drops_nothing_when_its_cable_all_but_stops_just_as_its_reports_do() {
    let mut funnel = Funnel::new(4000.0).await;
    let generation = funnel.generation();
    let rates = funnel.run(Duration::from_secs(1));
    assert!(rates.iter().sum::<f64>() > 3500.0, "{rates:?}");
    (funnel.cable, funnel.is_relay_unheard) = (Rate::from_mbit(20.0), true);
    funnel.run(Duration::from_secs(1));
    (funnel.cable, funnel.is_relay_unheard) = (Rate::from_mbit(4000.0), false);
    let rates = funnel.run(Duration::from_secs(1));
    assert_eq!(funnel.generation(), generation, "segments were dropped");
    assert!(funnel.most_relayed_bytes < 192 << 20, "{}", funnel.most_relayed_bytes);
    assert!(rates.iter().sum::<f64>() > 3500.0, "{rates:?}");
}
