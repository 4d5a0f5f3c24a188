//! How fast to hand bytes to a link's connections.
//!
//! Left alone, connections that are often short of bytes never leave BBR's start-up, send in bursts
//! at three times the link's rate, and overflow its queue. So they are fed at the measured capacity,
//! a little faster while the link's queue is short and a little slower while it is long. The queue
//! is read from the round trip, which others can lengthen too, so it may never slow a link much.

use std::time::Duration;

use gridspan_model::Time;

use super::Reading;

/// Enough to keep the link busy between two wake-ups, and little for control traffic to wait.
const TARGET_QUEUE: Duration = Duration::from_millis(12);

/// However squeezed the link and late the process, the target stays within a router's usual buffer.
const LONGEST_TARGET: Duration = Duration::from_millis(40);
const MOST_SQUEEZE: f64 = 4.0;

/// An error in the queue is made good over two round trips and this, which keeps the loop stable.
const RESPONSE: Duration = Duration::from_millis(60);

/// A queue below this part of the target counts as not filling.
const SHORT: f64 = 0.6;

/// A true drop shows in the capacity, not here.
const LEAST_GAIN: f64 = 0.95;
const MOST_GAIN: f64 = 2.0;

#[derive(Default)]
pub struct Pace {
    /// The multiple of the available rate at which to send.
    pub gain: f64,
    /// Since when bytes have been waiting here while the link's queue stayed short.
    held_back_since: Option<Time>,
}

impl Pace {
    /// `squeeze` is the link's best over its present rate. A link that is squeezed more accepts a
    /// longer queue, and so gains on those that it shares the queue with until all are alike.
    pub fn update(&mut self, reading: Reading, round_trip: Duration, squeeze: f64) {
        let response = (round_trip * 2 + RESPONSE).as_secs_f64();
        let target =
            TARGET_QUEUE.mul_f64(squeeze.clamp(1.0, MOST_SQUEEZE).sqrt()) + reading.lateness;
        let (target, queue) =
            (target.min(LONGEST_TARGET).as_secs_f64(), reading.queue.as_secs_f64());
        let held_back = reading.backlogged && queue < target * SHORT;
        self.held_back_since = held_back.then(|| self.held_back_since.unwrap_or(reading.at));
        // A queue that will not fill means that the link has room, so press harder and harder.
        let held = self.held_back_since.map_or(Duration::ZERO, |since| reading.at - since);
        let pressure = (held.as_secs_f64() / response - 1.0).max(0.0) / 4.0;
        self.gain = (1.0 + (target - queue) / response + pressure).clamp(LEAST_GAIN, MOST_GAIN);
    }

    pub fn is_pressing(&self) -> bool {
        self.held_back_since.is_some()
    }
}
