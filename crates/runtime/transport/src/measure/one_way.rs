//! Tells the queue on the way there from the one on the way back.
//!
//! A sender cannot drain the queue that its acknowledgements meet. One that slowed down for it
//! would never stop slowing, and its link would seem as slow as that. So the receiver says when
//! a stamp arrived, by its own clock. The clocks need not agree, since only changes count.

use std::time::Duration;

/// One stamp's journey, in microseconds. The middle time is by the receiver's clock.
#[derive(Clone, Copy)]
pub struct Journey {
    pub sent_us: u64,
    pub arrived_us: u64,
    pub answered_us: u64,
}

/// A round trip, in two parts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Delays {
    /// What it would have been without a queue on the way back.
    pub round_trip: Duration,
    pub queue_back: Duration,
}

/// What one sender knows of the way back.
#[derive(Default)]
pub struct OneWay {
    /// What the clocks make of the way back while it has no queue.
    empty_back_us: Option<i128>,
}

impl OneWay {
    /// No way takes less than with empty queues, which corrects the clocks' drift whenever the queue
    /// that it would hide has drained. Whatever the receiver claims, the parts add up to the whole.
    pub fn divide(&mut self, journey: Journey, least_round_trip: Duration) -> Delays {
        let whole_us = journey.answered_us.saturating_sub(journey.sent_us);
        let queues_us = u128::from(whole_us).saturating_sub(least_round_trip.as_micros()) as i128;
        let back_us = i128::from(journey.answered_us) - i128::from(journey.arrived_us);
        let empty_us = self.empty_back_us.unwrap_or(back_us).clamp(back_us - queues_us, back_us);
        self.empty_back_us = Some(empty_us);
        let queue_back = Duration::from_micros((back_us - empty_us) as u64);
        Delays { round_trip: Duration::from_micros(whole_us) - queue_back, queue_back }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each way takes 5 ms and its queue, and the receiver's clock is so far ahead.
    fn divide_ms(one_way: &mut OneWay, [there, back, ahead]: [u64; 3]) -> [u128; 2] {
        let [sent_us, arrived_us, answered_us] =
            [0, 5 + there + ahead, 10 + there + back].map(|ms| ms * 1000);
        let journey = Journey { sent_us, arrived_us, answered_us };
        let delays = one_way.divide(journey, Duration::from_millis(10));
        [delays.round_trip.as_millis(), delays.queue_back.as_millis()]
    }

    #[test]
    fn the_two_queues_are_told_apart_and_a_clock_that_moves_is_followed() {
        let mut one_way = OneWay::default();
        assert_eq!(divide_ms(&mut one_way, [0, 0, 900]), [10, 0]);
        assert_eq!(divide_ms(&mut one_way, [7, 40, 900]), [17, 40]);
        for ahead in [0, 1 << 40] {
            assert_eq!(divide_ms(&mut one_way, [0, 0, ahead]), [10, 0]);
            assert_eq!(divide_ms(&mut one_way, [30, 2, ahead]), [40, 2]);
        }
    }
}
