//! One provider's requests that are under way, and how well it has delivered.

use std::time::Duration;

use gridspan_model::{Time, blocks::Block};

use crate::{Expectation, providers::STARVED};

/// Requested beyond one round trip, so that neither a busy host nor a low estimate idles a link.
const WINDOW_SLACK: Duration = Duration::from_millis(80);
/// A busy host delays all providers alike by this much, and asking twice would only add to its work.
const OVERDUE_SLACK: Duration = Duration::from_millis(250);
/// The time for a block is averaged over about this many. One block counts for at most this many
/// times the average, so that a single long wait is soon forgotten.
const BLOCKS_AVERAGED: u32 = 8;
/// While a provider is idle, what was measured of it loses half its weight in this time.
const HALF_LIFE: Duration = Duration::from_secs(2);
/// The pause after a failure, which doubles with each further one. A peer that is told of a job in
/// the same instant may not know it yet, so the first is short.
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

static TRIED_SLACK: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| if std::env::var_os("GRIDSPAN_TRY_WINDOW").is_some() { WINDOW_SLACK / 4 } else { WINDOW_SLACK });

/// A request that has not been answered.
#[derive(Clone, Copy)]
pub(crate) struct Flight {
    pub block: Block,
    /// When it will have taken twice as long as it should.
    pub overdue: Time,
    started: Time,
}

pub(crate) struct Pipe {
    pub expected: Expectation,
    pub flights: Vec<Flight>,
    block_bytes: u64,
    /// How long a block has lately taken, not counting the time when nothing was requested.
    measured: Option<Duration>,
    /// The least time from a request to its answer.
    least_latency: Option<Duration>,
    last_end: Time,
    pause: Duration,
    /// How long it may be silent with an overdue request before all its requests are given up.
    patience: Duration,
}

impl Pipe {
    pub fn new(expected: Expectation, block_bytes: u64) -> Self {
        Self {
            expected,
            flights: Vec::new(),
            block_bytes,
            measured: None,
            least_latency: None,
            last_end: Time::default(),
            pause: Duration::ZERO,
            patience: STARVED,
        }
    }

    fn block_time(&self, now: Time) -> Duration {
        let expected = self.expected.rate.time_for(self.block_bytes);
        let idle = self.flights.first().map_or(now, |flight| flight.started) - self.last_end;
        let weight = 0.5_f64.powf(idle.div_duration_f64(HALF_LIFE));
        let measured = self.measured.unwrap_or(expected);
        (measured.mul_f64(weight) + expected.mul_f64(1.0 - weight)).max(Duration::from_micros(1))
    }

    fn is_paused(&self, now: Time) -> bool {
        now < self.last_end + self.pause
    }

    /// Its last request did not fail, and it is not late with most of those under way.
    pub fn is_healthy(&self, now: Time) -> bool {
        self.pause.is_zero() && !self.is_late(now)
    }

    fn is_late(&self, now: Time) -> bool {
        2 * self.flights.iter().filter(|flight| flight.overdue <= now).count() > self.flights.len()
    }

    /// Whether to ask it for another block. After a failure it is tried with only one.
    pub fn has_room(&self, now: Time) -> bool {
        let round_trip = self.least_latency.unwrap_or(self.expected.round_trip);
        let span = round_trip.max(self.expected.round_trip).mul_f64(1.25) + *TRIED_SLACK;
        let window = match self.pause.is_zero() {
            true => span.div_duration_f64(self.block_time(now)) as usize + 2,
            false => usize::from(!self.is_paused(now)),
        };
        self.flights.len() < window.min(self.expected.most_requests) && !self.is_late(now)
    }

    /// How long one more block would take to arrive.
    pub fn wait(&self, now: Time) -> Duration {
        let block_time = self.block_time(now);
        (block_time * self.flights.len() as u32).max(self.expected.round_trip) + block_time
    }

    /// How many more blocks it could deliver in less than `time`.
    pub fn delivers_within(&self, now: Time, time: Duration) -> usize {
        let spare = time.saturating_sub(self.wait(now));
        spare.div_duration_f64(self.block_time(now)).ceil() as usize
    }

    pub fn start(&mut self, now: Time, block: Block) {
        let overdue = now + self.wait(now) * 2 + OVERDUE_SLACK;
        self.flights.push(Flight { block, overdue, started: now });
    }

    pub fn has(&self, block: Block) -> bool {
        self.flights.iter().any(|flight| flight.block == block)
    }

    pub fn delivered(&mut self, now: Time, block: Block) {
        if let Some(flight) = self.end_and_measure(now, block) {
            let latency = now - flight.started;
            self.least_latency =
                Some(self.least_latency.map_or(latency, |least| least.min(latency)));
            self.pause = Duration::ZERO;
            self.patience = STARVED.max(latency * 2);
        }
    }

    /// Another provider was quicker. The time so far counts only if the block was overdue here.
    pub fn cancel(&mut self, now: Time, block: Block) {
        if self.flights.iter().any(|flight| flight.block == block && flight.overdue <= now) {
            self.end_and_measure(now, block);
        }
        self.flights.retain(|flight| flight.block != block);
    }

    pub fn failed(&mut self, now: Time, block: Block) {
        self.flights.retain(|flight| flight.block != block);
        // Requests that fail together are one failure.
        if !self.is_paused(now) {
            self.pause = (self.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
            self.last_end = now;
        }
    }

    /// Gives up the requests if the provider has fallen silent, and returns their blocks. They may have
    /// gone to a frozen process, and new ones would reach its successor. The patience doubles, so
    /// that a provider which is only very slow gets a block through in the end.
    pub fn expire(&mut self, now: Time) -> Vec<Block> {
        let is_silent = |first: &Flight| now - first.overdue.max(self.last_end) >= self.patience;
        if !self.flights.first().is_some_and(is_silent) {
            return Vec::new();
        }
        self.patience = self.patience.saturating_mul(2);
        let blocks = Vec::from_iter(self.flights.iter().map(|flight| flight.block));
        blocks.iter().for_each(|&block| self.failed(now, block));
        blocks
    }

    fn end_and_measure(&mut self, now: Time, block: Block) -> Option<Flight> {
        let before = self.block_time(now);
        let place = self.flights.iter().position(|flight| flight.block == block)?;
        // Blocks may overtake each other, so the provider has been busy since its oldest request.
        let busy_since = self.last_end.max(self.flights[0].started + self.expected.round_trip);
        let took = (now - busy_since).min(before * BLOCKS_AVERAGED);
        self.measured = Some((before * (BLOCKS_AVERAGED - 1) + took) / BLOCKS_AVERAGED);
        self.last_end = now;
        Some(self.flights.remove(place))
    }
}
