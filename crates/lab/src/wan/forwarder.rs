//! The thread that carries everything that one site sends. No thread ever wakes another.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    Edge, Wan,
    pipe::{LEAST_QUEUE, Pipe},
    tun::Frame,
};
use crate::layout::{is_gateway, site_index};

/// A busy thread works in rounds this far apart, so that one wake-up serves many packets. It can add
/// this much delay at each end of a link, and never changes a rate.
const ROUND: Duration = Duration::from_micros(200);
/// Reading stops after this many packets, so that a flood cannot hold up deliveries.
const MOST_READS_A_ROUND: usize = 256;

pub(super) struct Forwarder<'a> {
    wan: &'a Wan,
    here: &'a Edge,
    outbound: Pipe,
    /// By the index of the destination.
    links: Vec<Pipe>,
    /// By the time at which each is due, and then by arrival. Bounded by the links' queues.
    in_flight: BTreeMap<(Instant, u64), Flight>,
    arrivals: u64,
    spare_frames: Vec<Frame>,
    random: SmallRng,
}

struct Flight {
    frame: Frame,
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
            in_flight: BTreeMap::new(),
            arrivals: 0,
            spare_frames: Vec::new(),
            random: SmallRng::from_os_rng(),
        }
    }

    pub(super) fn run(mut self) {
        ask_for_priority();
        loop {
            let start = Instant::now();
            if self.take_in() + self.deliver_due() > 0 {
                thread::sleep(ROUND.saturating_sub(start.elapsed()));
            } else {
                let next = self.in_flight.keys().next();
                self.here.tun.wait_for_packet(next.map(|&(due, _)| due - Instant::now()));
            }
        }
    }

    fn take_in(&mut self) -> usize {
        for count in 0..MOST_READS_A_ROUND {
            let mut frame = self.spare_frames.pop().unwrap_or_else(|| Frame::new(self.wan.mtu));
            if !self.here.tun.receive(&mut frame) {
                self.spare_frames.push(frame);
                return count;
            }
            match self.cross(&frame) {
                Some((due, destination)) => {
                    self.hold(due, Flight { frame, destination, past_uplink: false });
                }
                None => self.spare_frames.push(frame),
            }
        }
        MOST_READS_A_ROUND
    }

    fn hold(&mut self, due: Instant, flight: Flight) {
        self.arrivals += 1;
        self.in_flight.insert((due, self.arrivals), flight);
    }

    /// When and where the packet reaches the far end of its link, if it does.
    fn cross(&mut self, frame: &Frame) -> Option<(Instant, usize)> {
        let ends =
            frame.addresses().filter(|ends| self.wan.open || ends.map(is_gateway) == [true; 2])?;
        let destination = site_index(ends[1])?;
        let wire = self.here.wires.get(destination)?.as_ref()?;
        let (bytes, mut time, mut outbound) = (frame.packet_bytes(), Instant::now(), self.outbound);
        if let Some(uplink) = self.here.uplink {
            time = outbound.admit(time, bytes, uplink, LEAST_QUEUE)?;
        }
        let queue = LEAST_QUEUE.max(2 * wire.delay);
        time = self.links[destination].admit(time, bytes, wire.rate()?, queue)?;
        // Only now, so that what a full link drops takes nothing from the site's other links.
        self.outbound = outbound;
        let lost = self.random.random_bool(wire.lane.loss_percent / 100.0);
        (!lost).then_some((time + wire.delay, destination))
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
        let bytes = flight.frame.packet_bytes();
        if let Some(uplink) = there.uplink.filter(|_| !flight.past_uplink) {
            let leaves = there.inbound.lock().unwrap().admit(due, bytes, uplink, LEAST_QUEUE);
            if let Some(leaves) = leaves {
                return self.hold(leaves, Flight { past_uplink: true, ..flight });
            }
        } else if wire.rate().is_some() && there.tun.deliver(&flight.frame).is_ok() {
            wire.count(bytes, due.elapsed());
        }
        self.spare_frames.push(flight.frame);
    }
}

/// Real links do not wait for a core. Where this is refused the lab works all the same, with round
/// trips that grow when the machine is busy.
fn ask_for_priority() {
    let lowest_real_time = libc::sched_param { sched_priority: 1 };
    // SAFETY: changes the calling thread's scheduling and nothing else.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &lowest_real_time) };
}
