//! A link in virtual time, packet by packet, with Gridspan's pairs of gateways and a TCP transfer.

use std::{collections::VecDeque, time::Duration};

use gridspan_model::{Rate, Time};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::measure::{Journey, LinkContext, Meter, OneWay, Sample, Siblings, Usual, total};

pub const TICK: Duration = Duration::from_millis(25);
const STEPS_A_TICK: u32 = 50;

/// The packets of one sender: when each was sent, when its fate is known, and whether it arrived.
#[derive(Default)]
struct Flow {
    in_flight: VecDeque<(Time, Time, bool)>,
    one_way: OneWay,
    host_wait: Usual,
    least_round_trip: Duration,
    counters: Sample,
}

/// A simulated pair of gateways, with its real meter and controller.
pub struct Pair {
    pub meter: Meter,
    /// What it has to send.
    pub demand_mbit: f64,
    pub only_spare: bool,
    flow: Flow,
    ran_at: Time,
    paced_bytes: f64,
    waiting_bytes: f64,
}

/// A competing transfer that uses TCP Reno.
#[derive(Default)]
pub struct TcpTransfer {
    flow: Flow,
    window_packets: f64,
    halved_at: Option<Time>,
}

/// A simulated bottleneck with a drop-tail buffer, and its senders.
pub struct Link {
    pub now: Time,
    pub mbit: f64,
    pub round_trip: Duration,
    pub buffer: Duration,
    /// What acknowledgements wait behind.
    pub queue_back: Duration,
    /// How much faster the receiver's clock runs.
    pub drift: f64,
    /// The gateways run for a moment, and then wait for a core for up to this long.
    pub starvation: Duration,
    /// False over TCP, where the sender cannot see that wait.
    pub shows_host_wait: bool,
    /// The path stands still for up to this long at a time, and then passes all that has gathered.
    pub jitter: Duration,
    pub loss: f64,
    pub packet_bytes: u64,
    pub pairs: Vec<Pair>,
    pub rival: Option<TcpTransfer>,
    empty_at: Time,
    woken_at: Time,
    moves_at: Time,
    random: SmallRng,
}

/// What happened during one run.
#[derive(Debug)]
pub struct Outcome {
    pub pairs_mbit: Vec<f64>,
    pub mbit: f64,
    pub rival_mbit: f64,
    pub lost_part: f64,
    pub mean_queue_ms: f64,
}

impl Link {
    /// With a usual buffer, and pairs that have been sending for some seconds.
    pub fn new(mbit: f64, round_trip_ms: u64, pairs: usize) -> Self {
        let mut link = Self::unmeasured(mbit, round_trip_ms, pairs);
        link.pairs.iter_mut().for_each(|pair| pair.meter.raise(Rate::from_mbit(1.0)));
        link.run(5.0);
        link
    }

    pub fn unmeasured(mbit: f64, round_trip_ms: u64, pairs: usize) -> Self {
        let round_trip = Duration::from_millis(round_trip_ms);
        let pair = |_| Pair {
            meter: Meter::new(Time::default(), round_trip),
            demand_mbit: f64::INFINITY,
            only_spare: false,
            flow: Flow { least_round_trip: round_trip, ..Flow::default() },
            ran_at: Time::default(),
            paced_bytes: 0.0,
            waiting_bytes: 0.0,
        };
        Self {
            now: Time::default(),
            mbit,
            round_trip,
            buffer: round_trip.max(Duration::from_millis(50)),
            queue_back: Duration::ZERO,
            drift: 0.0,
            starvation: Duration::ZERO,
            shows_host_wait: true,
            jitter: Duration::ZERO,
            woken_at: Time::default(),
            moves_at: Time::default(),
            loss: 0.0,
            packet_bytes: if mbit > 200.0 { 9000 } else { 1500 },
            pairs: (0..pairs).map(pair).collect(),
            rival: None,
            empty_at: Time::default(),
            random: SmallRng::seed_from_u64(1),
        }
    }

    pub fn estimate_mbit(&self) -> f64 {
        self.pairs[0].meter.capacity().unwrap().mbit()
    }

    pub fn run(&mut self, seconds: f64) -> Outcome {
        let counters = |link: &Self| -> Vec<Sample> {
            let rival = link.rival.as_ref().map(|rival| rival.flow.counters).unwrap_or_default();
            [rival].into_iter().chain(link.pairs.iter().map(|pair| pair.flow.counters)).collect()
        };
        let (before, span) = (counters(self), Duration::from_secs_f64(seconds));
        let ticks = span.div_duration_f64(TICK).round() as u32;
        let queue: Duration = (0..ticks).map(|_| self.tick()).sum();
        let steps = || before.iter().zip(counters(self));
        let mbit = |(old, new): (&Sample, Sample)| {
            Rate::of(new.delivered_bytes - old.delivered_bytes, span).mbit()
        };
        let pairs_mbit: Vec<f64> = steps().skip(1).map(mbit).collect();
        let lost_bytes = steps().skip(1).map(|(old, new)| new.lost_bytes - old.lost_bytes).sum();
        Outcome {
            mbit: pairs_mbit.iter().sum(),
            rival_mbit: steps().map(mbit).next().unwrap(),
            lost_part: Rate::of(lost_bytes, span).mbit() / pairs_mbit.iter().sum::<f64>(),
            mean_queue_ms: (queue / ticks).as_secs_f64() * 1e3,
            pairs_mbit,
        }
    }

    /// Returns the queue at its end.
    fn tick(&mut self) -> Duration {
        let (mut pairs, mut rival) = (std::mem::take(&mut self.pairs), self.rival.take());
        let mut has_run = false;
        for _ in 0..STEPS_A_TICK {
            self.now = self.now + TICK / STEPS_A_TICK;
            if self.now >= self.woken_at {
                pairs.iter_mut().for_each(|pair| self.step_pair(pair));
                (self.woken_at, has_run) = (self.now + self.up_to(self.starvation), true);
            }
            rival.iter_mut().for_each(|rival| self.step_rival(rival));
            // So that none is always last into a full queue.
            pairs.reverse();
        }
        let sent: Vec<Rate> = pairs.iter().map(|pair| pair.meter.sent()).collect();
        for (index, pair) in pairs.iter_mut().enumerate().filter(|_| has_run) {
            let others = sent.iter().enumerate().filter(|(other, _)| *other != index);
            let siblings =
                Siblings { rate: total(others.map(|(_, rate)| *rate)), count: sent.len() - 1 };
            let sample = Sample {
                at: self.now,
                packet_bytes: self.packet_bytes,
                round_trip: pair.flow.counters.round_trip.take(),
                only_spare: pair.only_spare,
                ..pair.flow.counters
            };
            pair.meter.record(sample, LinkContext { siblings, ..LinkContext::default() });
        }
        (self.pairs, self.rival) = (pairs, rival);
        self.empty_at - self.now
    }

    fn up_to(&mut self, longest: Duration) -> Duration {
        if longest.is_zero() { longest } else { longest.mul_f64(self.random.random()) }
    }

    fn step_pair(&mut self, pair: &mut Pair) {
        while self.settle(&mut pair.flow).is_some() {}
        let allowance = pair.meter.controller.allowance(pair.only_spare);
        let (step, packet) = (self.now - pair.ran_at, self.packet_bytes as f64);
        pair.ran_at = self.now;
        let gain = |rate: Rate| rate.bytes_per_second * step.as_secs_f64();
        pair.paced_bytes = (pair.paced_bytes + gain(allowance.pace))
            .min(allowance.pace.bytes_in(allowance.burst) as f64);
        pair.waiting_bytes = (pair.waiting_bytes + gain(Rate::from_mbit(pair.demand_mbit)))
            .min(1e6 * step.div_duration_f64(TICK / STEPS_A_TICK));
        while pair.waiting_bytes >= packet
            && pair.paced_bytes > 0.0
            && pair.flow.in_flight.len() as u64 * self.packet_bytes < allowance.window_bytes
        {
            pair.paced_bytes -= packet;
            pair.waiting_bytes -= packet;
            self.send(&mut pair.flow);
        }
        pair.flow.counters.held_back = pair.waiting_bytes >= packet;
    }

    fn step_rival(&mut self, rival: &mut TcpTransfer) {
        while let Some((sent, arrived)) = self.settle(&mut rival.flow) {
            if arrived {
                rival.window_packets += rival.halved_at.map_or(1.0, |_| 1.0 / rival.window_packets);
            } else if rival.halved_at.is_none_or(|at| sent > at) {
                (rival.window_packets, rival.halved_at) =
                    (rival.window_packets / 2.0, Some(self.now));
            }
        }
        rival.window_packets = rival.window_packets.max(2.0);
        while (rival.flow.in_flight.len() as f64) < rival.window_packets.floor() {
            self.send(&mut rival.flow);
        }
    }

    fn send(&mut self, flow: &mut Flow) {
        let packet_time = Rate::from_mbit(self.mbit).time_for(self.packet_bytes);
        let fits = self.empty_at - self.now <= self.buffer;
        if fits {
            self.empty_at = self.empty_at.max(self.now) + packet_time;
        }
        let arrives = fits && !self.random.random_bool(self.loss);
        if self.moves_at < self.empty_at {
            self.moves_at = self.empty_at + self.up_to(self.jitter);
        }
        flow.in_flight.push_back((self.now, self.moves_at + self.round_trip, arrives));
    }

    /// When the next packet whose fate is known was sent, and whether it arrived.
    fn settle(&self, flow: &mut Flow) -> Option<(Time, bool)> {
        let is_known = |(_, due, _): &mut (_, Time, _)| *due + self.queue_back <= self.now;
        let (sent, due, arrived) = flow.in_flight.pop_front_if(is_known)?;
        if arrived {
            flow.counters.delivered_bytes += self.packet_bytes;
            // Packets leave and are settled in steps, and the receiver's turns are as coarse.
            let answered = self.now.min(due + self.queue_back + TICK / STEPS_A_TICK);
            let at_receiver = answered.0 - self.queue_back;
            if self.shows_host_wait {
                flow.host_wait.note(self.now, self.now - answered);
            }
            flow.counters.host_wait = flow.host_wait.usual();
            let [sent_us, arrived_us, answered_us] =
                [sent.0, at_receiver.mul_f64(1.0 + self.drift), answered.0]
                    .map(|time| time.as_micros() as u64);
            let journey = Journey { sent_us, arrived_us, answered_us };
            let delays = flow.one_way.divide(journey, flow.least_round_trip);
            flow.counters.note_round_trip(Some(delays.round_trip));
            flow.counters.queue_back = delays.queue_back;
        } else {
            flow.counters.lost_bytes += self.packet_bytes;
        }
        Some((sent, arrived))
    }
}
