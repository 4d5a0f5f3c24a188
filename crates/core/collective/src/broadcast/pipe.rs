//! The pieces on their way over one direction of one link.

use std::{collections::VecDeque, time::Duration};

use gridspan_model::{Link, Rate, Time};

use super::Piece;

/// Queued beyond one round trip, so that neither a busy host nor a low estimate idles the link.
const WINDOW_SLACK: Duration = Duration::from_millis(80);
/// A busy host delays all links alike by this much, and asking twice would only add to its work.
const OVERDUE_SLACK: Duration = Duration::from_millis(250);
/// Assumed of a link that has not been measured, and the least that is believed of one that has.
const UNKNOWN_MBIT: f64 = 20.0;
const UNKNOWN_ROUND_TRIP: Duration = Duration::from_millis(100);
const LEAST_MBIT: f64 = 0.1;

#[derive(Clone, Copy, Debug)]
pub(super) struct InFlight {
    pub piece: Piece,
    /// When it will have taken twice as long as it should.
    pub overdue: Time,
    /// What a piece took on the link, as measured when this one was started.
    piece_time: Duration,
}

#[derive(Debug)]
pub(super) struct Pipe {
    piece_bytes: u64,
    piece_time: Duration,
    round_trip: Duration,
    flights: VecDeque<InFlight>,
}

impl Pipe {
    pub fn new(piece_bytes: u64) -> Self {
        Self {
            piece_bytes,
            piece_time: Rate::from_mbit(UNKNOWN_MBIT).time_for(piece_bytes),
            round_trip: UNKNOWN_ROUND_TRIP,
            flights: VecDeque::new(),
        }
    }

    pub fn measured(&mut self, link: &Link) {
        let rate = Rate::from_mbit(link.capacity.mbit().max(LEAST_MBIT));
        self.piece_time = rate.time_for(self.piece_bytes).max(Duration::from_micros(1));
        self.round_trip = link.round_trip;
    }

    pub fn flights(&self) -> impl Iterator<Item = &InFlight> {
        self.flights.iter()
    }

    /// Whether the link has lost half its measured rate since the flight was started.
    pub fn has_slowed(&self, flight: &InFlight) -> bool {
        self.piece_time >= flight.piece_time * 2
    }

    /// A link that is late with most of its pieces gets no more, whatever its measured rate.
    pub fn has_room(&self, now: Time) -> bool {
        let span = self.round_trip.mul_f64(1.5) + WINDOW_SLACK;
        let window = self.pieces_in(span) + 2;
        let late = self.flights.iter().filter(|flight| flight.overdue <= now).count();
        self.flights.len() < window && late <= self.flights.len().div_ceil(2)
    }

    /// How long one more piece would take to arrive.
    pub fn wait(&self) -> Duration {
        let queue = self.piece_time * self.flights.len() as u32;
        queue.max(self.round_trip) + self.piece_time
    }

    /// How many more pieces it could deliver in less than `time`.
    pub fn delivers_within(&self, time: Duration) -> usize {
        let spare = time.saturating_sub(self.wait());
        if spare.is_zero() { 0 } else { 1 + self.pieces_in(spare) }
    }

    pub fn start(&mut self, now: Time, piece: Piece) {
        let overdue = now + self.wait() * 2 + OVERDUE_SLACK;
        let piece_time = self.piece_time;
        self.flights.push_back(InFlight { piece, overdue, piece_time });
    }

    pub fn delivered(&mut self, piece: Piece) {
        self.flights.retain(|flight| flight.piece != piece);
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    fn pieces_in(&self, time: Duration) -> usize {
        time.div_duration_f64(self.piece_time) as usize
    }
}
