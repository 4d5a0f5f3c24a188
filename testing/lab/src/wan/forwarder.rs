//! The thread that carries everything that one site sends. No thread ever wakes another.

use std::{
    collections::BTreeMap,
    net::Ipv4Addr,
    ops::Range,
    rc::Rc,
    thread,
    time::{Duration, Instant},
};

use gridspan_model::Rate;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    Edge, Wan,
    batch::{self, Batch},
    jitter::Jitter,
    pipe::{LEAST_QUEUE, Pipe},
};
use crate::layout::{is_gateway, site_index};

/// A busy thread works in rounds this far apart, so that one wake-up serves many packets. It can add
/// this much delay at each end of a link, and never changes a rate.
const ROUND: Duration = Duration::from_micros(200);
/// Reading stops after this many batches, so that a flood cannot hold up deliveries.
const MOST_READS_A_ROUND: usize = 256;
/// A firewall that limits UDP lets this many batches of a flow pass: enough for QUIC's handshake.
const FREE_UDP_BATCHES: u32 = 8;

pub(super) struct Forwarder<'a> {
    wan: &'a Wan,
    here: &'a Edge,
    outbound: Pipe,
    /// By the index of the destination.
    links: Vec<Pipe>,
    jitters: Vec<Jitter>,
    udp_policers: Vec<Pipe>,
    /// How many batches each UDP flow has sent, while UDP is limited.
    udp_flows: BTreeMap<([Ipv4Addr; 2], Option<[u8; 4]>), u32>,
    /// By the time at which each is due, and then by arrival. Bounded by the links' queues.
    in_flight: BTreeMap<(Instant, u64), Flight>,
    arrivals: u64,
    random: SmallRng,
}

/// Consecutive packets of a batch that are due within one round, and arrive with the last of them.
struct Flight {
    batch: Rc<Batch>,
    packets: Range<usize>,
    destination: usize,
    past_uplink: bool,
}

impl<'a> Forwarder<'a> {
    pub(super) fn new(wan: &'a Wan, site: usize) -> Self {
        Self {
            wan,
            here: &wan.sites[site],
            outbound: Pipe::default(),
            links: vec![Pipe::default(); wan.sites.len()],
            jitters: vec![Jitter::new(wan.jitter); wan.sites.len()],
            udp_policers: vec![Pipe::default(); wan.sites.len()],
            udp_flows: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            arrivals: 0,
            random: SmallRng::from_os_rng(),
        }
    }

    pub(super) fn run(mut self) {
        raise_priority();
        let mut buffer = vec![0; batch::MOST_BYTES];
        loop {
            let start = Instant::now();
            if self.take_in(&mut buffer) + self.deliver_due() > 0 {
                thread::sleep(ROUND.saturating_sub(start.elapsed()));
            } else {
                let next = self.in_flight.keys().next();
                self.here.tun.wait_for_packet(next.map(|&(due, _)| due - Instant::now()));
            }
        }
    }

    fn take_in(&mut self, buffer: &mut [u8]) -> usize {
        for count in 0..MOST_READS_A_ROUND {
            let Some(bytes) = self.here.tun.receive(buffer) else { return count };
            let Some(batch) = Batch::parse(bytes) else { continue };
            let Some(destination) = self.destination(&batch) else { continue };
            let (now, packets) = (Instant::now(), 0..batch.packets());
            let limit = self.udp_limit(&batch);
            let flight = Flight { batch: batch.into(), packets, destination, past_uplink: false };
            self.pass(flight, |this, bytes| {
                if let Some(limit) = limit {
                    this.udp_policers[destination].admit(now, bytes, limit, LEAST_QUEUE)?;
                }
                this.cross(now, bytes, destination)
            });
        }
        MOST_READS_A_ROUND
    }

    fn udp_limit(&mut self, batch: &Batch) -> Option<Rate> {
        let limit = self.wan.udp_limit.filter(|_| batch.is_udp())?;
        let batches = self.udp_flows.entry((batch.addresses(), batch.ports())).or_default();
        *batches = batches.saturating_add(1);
        (*batches > FREE_UDP_BATCHES).then_some(limit)
    }

    fn destination(&self, batch: &Batch) -> Option<usize> {
        let ends = batch.addresses();
        let allowed = (self.wan.open || ends.iter().all(|&end| is_gateway(end, self.wan.gateways)))
            && !(self.wan.block_udp && batch.is_udp());
        site_index(ends[1]).filter(|_| allowed)
    }

    /// Sends each packet through a stage, which says when it comes out, if it does.
    fn pass(&mut self, flight: Flight, stage: impl Fn(&mut Self, u64) -> Option<Instant>) {
        let mut runs: Vec<(Range<Instant>, Range<usize>)> = Vec::new();
        for packet in flight.packets {
            let single = packet..packet + 1;
            let Some(due) = stage(self, flight.batch.wire_bytes(&single)) else { continue };
            match runs.last_mut() {
                Some((times, packets)) if packets.end == packet && due - times.start < ROUND => {
                    (times.end, packets.end) = (due, single.end);
                }
                _ => runs.push((due..due, single)),
            }
        }
        for (times, packets) in runs {
            self.arrivals += 1;
            let part = Flight { batch: flight.batch.clone(), packets, ..flight };
            self.in_flight.insert((times.end, self.arrivals), part);
        }
    }

    /// When a packet reaches the far end of its link, if it does.
    fn cross(&mut self, mut time: Instant, bytes: u64, destination: usize) -> Option<Instant> {
        let (wire, mut outbound) = (self.here.wires.get(destination)?.as_ref()?, self.outbound);
        if let Some(uplink) = self.here.uplink {
            time = outbound.admit(time, bytes, uplink, LEAST_QUEUE)?;
        }
        let queue = LEAST_QUEUE.max(2 * wire.delay);
        time = self.links[destination].admit(time, bytes, wire.rate()?, queue)?;
        // Only now, so that what a full link drops takes nothing from the site's other links.
        self.outbound = outbound;
        let lost = self.random.random_bool(wire.lane.loss_percent / 100.0);
        (!lost).then(|| self.jitters[destination].delay(time + wire.delay, &mut self.random))
    }

    fn deliver_due(&mut self) -> usize {
        let (now, mut count) = (Instant::now(), 0);
        while let Some(entry) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((due, _), flight) = entry.remove_entry();
            self.arrive(due, flight);
            count += 1;
        }
        count
    }

    fn arrive(&mut self, due: Instant, flight: Flight) {
        let there = &self.wan.sites[flight.destination];
        let wire = self.here.wires[flight.destination].as_ref().expect("it crossed a link");
        if let Some(uplink) = there.uplink.filter(|_| !flight.past_uplink) {
            self.pass(Flight { past_uplink: true, ..flight }, |_, bytes| {
                there.inbound.lock().unwrap().admit(due, bytes, uplink, LEAST_QUEUE)
            });
        } else if wire.rate().is_some() && there.tun.deliver(&flight.batch, &flight.packets).is_ok()
        {
            let bytes = flight.batch.wire_bytes(&flight.packets);
            wire.count(bytes, flight.packets.len() as u64, due.elapsed());
        }
    }
}

/// Asks for real-time priority, since real links do not wait for a core. Where that is refused the
/// lab still works, with round trips that grow when the machine is busy.
fn raise_priority() {
    let lowest_real_time = libc::sched_param { sched_priority: 1 };
    // SAFETY: the pointer is to a live `sched_param`, which the call only reads.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &lowest_real_time) };
}
