//! Carries the stamps of [`OneWay`] as QUIC's datagrams. They travel in the packets of bulk, so
//! they meet its queue even where a network queues each flow apart, and they are never resent.
//! Arrivals are timed by the kernel, so a process that waits for a core is not taken for a queue.

use std::time::{Duration, Instant};

use gridspan_model::Time;
use quinn_proto::Connection;

use crate::measure::{Delays, Journey, OneWay, Sample, Usual};

/// Several in each of the controller's rounds, which takes the least delay among them.
const PERIOD: Duration = Duration::from_millis(10);

/// A stamp's room in its packet.
const STAMP_BYTES: u64 = 12;

/// One connection's stamps, both those that it sends and those that it answers.
pub struct Stamps {
    epoch: Instant,
    due: Instant,
    one_way: OneWay,
    host_wait: Usual,
    last: Delays,
    /// The least round trip since the last sample, and ever.
    least: Option<Duration>,
    least_ever: Duration,
}

impl Stamps {
    /// `round_trip` is what TCP has found.
    pub fn new(now: Instant, round_trip: Duration) -> Self {
        Self {
            epoch: now,
            due: now,
            one_way: OneWay::default(),
            host_wait: Usual::default(),
            last: Delays { round_trip, queue_back: Duration::ZERO },
            least: None,
            least_ever: round_trip,
        }
    }

    /// For when bulk is about to leave. Returns how many bytes it has added.
    pub fn send_if_due(&mut self, quic: &mut Connection, now: Instant) -> u64 {
        if now < self.due {
            return 0;
        }
        self.due = now + PERIOD;
        send(quic, &[&self.clock_us(now).to_le_bytes()]);
        STAMP_BYTES
    }

    /// Called after each packet. A stamp is one time. Its answer is that, the time at which it
    /// arrived, and for how long it then waited.
    pub fn receive(&mut self, quic: &mut Connection, arrived: Instant) {
        while let Some(datagram) = quic.datagrams().recv() {
            let (now, here_us) = (Instant::now(), self.clock_us(arrived));
            match datagram.as_chunks() {
                ([sent], _) => {
                    let wait_us = u32::try_from((now - arrived).as_micros()).unwrap_or(u32::MAX);
                    send(quic, &[sent, &here_us.to_le_bytes(), &wait_us.to_le_bytes()]);
                }
                ([sent, there], wait) => {
                    let [sent_us, arrived_us] = [*sent, *there].map(u64::from_le_bytes);
                    let wait_us = wait.try_into().map_or(0, u32::from_le_bytes);
                    let answered_us = here_us.saturating_sub(wait_us.into());
                    self.note_answer(now, Journey { sent_us, arrived_us, answered_us });
                }
                _ => {}
            }
        }
    }

    /// The journey is as it would have been if neither process had been waiting for a core.
    fn note_answer(&mut self, now: Instant, journey: Journey) {
        let wait_us = self.clock_us(now).saturating_sub(journey.answered_us.max(journey.sent_us));
        self.host_wait.note(Time(now - self.epoch), Duration::from_micros(wait_us));
        let delays = self.one_way.divide(journey, self.least_ever);
        // The waits are by wall clocks, which may jump. So they never make the path seem shorter.
        let round_trip = delays.round_trip.max(self.least_ever);
        self.last = Delays { round_trip, ..delays };
        self.least = self.least.into_iter().chain([round_trip]).min();
    }

    /// The delays since the last call. `acknowledged` is the least round trip of any packet in that
    /// time. It includes the waits, so it outweighs the last stamp only beyond those.
    pub fn take_sample(&mut self, acknowledged: Option<Duration>) -> Sample {
        let (Delays { round_trip, queue_back }, host_wait) = (self.last, self.host_wait.usual());
        self.least_ever = self.least_ever.min(acknowledged.unwrap_or(Duration::MAX));
        let on_the_link =
            |whole: Duration| whole.saturating_sub(host_wait).max(round_trip).min(whole);
        let round_trip = self.least.take().into_iter().chain(acknowledged.map(on_the_link)).min();
        Sample { round_trip, queue_back, host_wait, ..Sample::default() }
    }

    fn clock_us(&self, now: Instant) -> u64 {
        (now - self.epoch).as_micros() as u64
    }
}

fn send(quic: &mut Connection, parts: &[&[u8]]) {
    // One that finds no room is as good as lost.
    let _ = quic.datagrams().send(parts.concat().into(), true);
}
