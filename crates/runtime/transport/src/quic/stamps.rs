//! Carries the stamps of [`OneWay`] as QUIC's datagrams. They travel in the packets of bulk, so
//! they meet its queue even where a network queues each flow apart, and they are never resent.

use std::time::{Duration, Instant};

use quinn_proto::Connection;

use crate::measure::{Delays, Journey, OneWay};

/// Several in each of the controller's rounds, which takes the least delay among them.
const PERIOD: Duration = Duration::from_millis(10);

/// A stamp's room in its packet.
const STAMP_BYTES: u64 = 12;

/// One connection's stamps, both those that it sends and those that it answers.
pub struct Stamps {
    epoch: Instant,
    due: Instant,
    one_way: OneWay,
}

impl Stamps {
    pub fn new(now: Instant) -> Self {
        Self { epoch: now, due: now, one_way: OneWay::default() }
    }

    /// For when bulk is about to leave. Returns how many bytes it has added.
    pub fn send_if_due(&mut self, quic: &mut Connection, now: Instant) -> u64 {
        if now < self.due {
            return 0;
        }
        self.due = now + PERIOD;
        send(quic, &[self.clock_us(now)]);
        STAMP_BYTES
    }

    /// A stamp is one time, and its answer is that and a second. Returns what the last answer shows.
    pub fn receive(&mut self, quic: &mut Connection, least_round_trip: Duration) -> Option<Delays> {
        let mut delays = None;
        while let Some(datagram) = quic.datagrams().recv() {
            let now_us = self.clock_us(Instant::now());
            match datagram.as_chunks().0 {
                [sent] => send(quic, &[u64::from_le_bytes(*sent), now_us]),
                [sent, arrived] => {
                    let [sent_us, arrived_us] = [*sent, *arrived].map(u64::from_le_bytes);
                    let journey = Journey { sent_us, arrived_us, answered_us: now_us };
                    delays = Some(self.one_way.divide(journey, least_round_trip));
                }
                _ => {}
            }
        }
        delays
    }

    fn clock_us(&self, now: Instant) -> u64 {
        (now - self.epoch).as_micros() as u64
    }
}

fn send(quic: &mut Connection, times_us: &[u64]) {
    let bytes = times_us.iter().flat_map(|time| time.to_le_bytes()).collect();
    // One that finds no room is as good as lost.
    let _ = quic.datagrams().send(bytes, true);
}
