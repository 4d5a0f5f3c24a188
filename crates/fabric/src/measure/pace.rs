//! How fast to hand bytes to a link's connections.
//!
//! Left alone, connections that are often short of bytes never leave BBR's start-up, send in bursts
//! at three times the link's rate, and overflow its queue. So they are fed at the measured capacity,
//! a little faster while the link's queue is short and a little slower while it is long. The queue
//! is read from the round trip.

use std::time::Duration;

use gridspan_model::Time;

/// Enough to keep the link busy through a late wake-up, and little for control traffic to wait.
const TARGET_QUEUE: Duration = Duration::from_millis(12);

/// An error in the queue is made good over two round trips and this, which keeps the loop stable.
const RESPONSE: Duration = Duration::from_millis(60);

/// Delay that others cause must not starve the link. A true drop shows in the capacity instead.
pub const LEAST_GAIN: f64 = 0.95;
const MOST_GAIN: f64 = 2.0;

#[derive(Default)]
pub struct Pace {
    /// Since when bytes have been waiting here while the link's queue stayed short.
    held_back_since: Option<Time>,
}

impl Pace {
    /// The multiple of the capacity at which to send.
    pub fn gain(
        &mut self,
        now: Time,
        round_trip: Duration,
        queue: Duration,
        backlogged: bool,
    ) -> f64 {
        let response = (round_trip * 2 + RESPONSE).as_secs_f64();
        let held_back = backlogged && queue < TARGET_QUEUE / 2;
        self.held_back_since = held_back.then(|| self.held_back_since.unwrap_or(now));
        // A queue that will not fill means that the link has room, so press harder and harder.
        let held_seconds = self.held_back_since.map_or(0.0, |since| (now - since).as_secs_f64());
        let pressure = (held_seconds / response - 1.0).max(0.0) / 4.0;
        let correction = (TARGET_QUEUE.as_secs_f64() - queue.as_secs_f64()) / response;
        (1.0 + correction + pressure).clamp(LEAST_GAIN, MOST_GAIN)
    }
}
