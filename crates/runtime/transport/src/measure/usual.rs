//! Delays that are no queue of the link's, so that sending less would not shorten them.
//!
//! A sender allows for those that are usual. One stall must not count, or a burst would follow it.

use std::time::Duration;

use gridspan_model::Time;

/// All that is read within this time has met the same wait.
const ONE_WAKING: Duration = Duration::from_millis(10);

/// The usual wait is one that so many of the last wakings have reached.
const WAKINGS: usize = 16;
const OFTEN: usize = 3;

/// Finds how long a recurring wait usually is.
#[derive(Default)]
pub struct Usual {
    /// The longest of each waking, the latest first.
    waits: [Duration; WAKINGS],
    woken_at: Time,
    usual: Duration,
}

impl Usual {
    pub fn note(&mut self, now: Time, wait: Duration) {
        if now - self.woken_at >= ONE_WAKING {
            self.waits.rotate_right(1);
            self.woken_at = now;
        } else if wait <= self.waits[0] {
            return;
        }
        self.waits[0] = wait;
        let mut waits = self.waits;
        self.usual = *waits.select_nth_unstable(WAKINGS - OFTEN).1;
    }

    pub fn usual(&self) -> Duration {
        self.usual
    }
}

/// How far a path's delay usually jumps up and straight down again, or the reverse. A queue that
/// senders fill and drain does not do that, but a path that stands still now and then does.
#[derive(Default)]
pub struct Jitter {
    last: Option<[Duration; 2]>,
    jumps: Usual,
}

impl Jitter {
    pub fn note(&mut self, now: Time, delay: Duration) {
        let [before, middle] = self.last.unwrap_or([delay; 2]);
        self.last = Some([middle, delay]);
        self.jumps.note(now, middle.abs_diff(middle.clamp(before.min(delay), before.max(delay))));
    }

    pub fn usual(&self) -> Duration {
        self.jumps.usual()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_is_not_usual_however_many_packets_it_held_up() {
        let (mut waits, stall) = (Usual::default(), Duration::from_millis(300));
        (0..100).for_each(|_| waits.note(Time(stall), stall));
        assert_eq!(waits.usual(), Duration::ZERO);
        (2..4).for_each(|count| waits.note(Time(stall * count), stall));
        assert_eq!(waits.usual(), stall);
        (4..20).for_each(|count| waits.note(Time(stall * count), Duration::ZERO));
        assert_eq!(waits.usual(), Duration::ZERO);
    }
}
