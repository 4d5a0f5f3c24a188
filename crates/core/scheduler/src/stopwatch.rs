//! How long ago a job was submitted. Only the wall clock can say at first, and it may jump later.

use std::time::Duration;

use gridspan_model::Time;

/// The wall clock is read once a tick, so it seems to move by less than this all the time.
const LEAST_JUMP_S: f64 = 2.0;

/// Adds up the wall clock's jumps during one job.
#[derive(Default)]
pub struct Stopwatch {
    /// By how much the wall clock was last ahead of the steady one.
    ahead_s: Option<f64>,
    jumped_s: f64,
}

impl Stopwatch {
    pub fn follow(&mut self, now: Time, wall_clock: Duration) {
        let ahead_s = wall_clock.as_secs_f64() - now.0.as_secs_f64();
        let jump_s = ahead_s - *self.ahead_s.get_or_insert(ahead_s);
        if jump_s.abs() >= LEAST_JUMP_S {
            self.jumped_s += jump_s;
            self.ahead_s = Some(ahead_s);
        }
    }

    pub fn elapsed_s(&self, submitted_at: Duration, wall_clock: Duration) -> f64 {
        let jumped = Duration::from_secs_f64(self.jumped_s.abs());
        let steady = match self.jumped_s < 0.0 {
            true => wall_clock.saturating_add(jumped),
            false => wall_clock.saturating_sub(jumped),
        };
        steady.saturating_sub(submitted_at).as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_elapsed_time_goes_on_steadily_whichever_way_the_clock_jumps() {
        let (mut stopwatch, seconds) = (Stopwatch::default(), Duration::from_secs);
        let readings = [(1, 5003), (2, 5004), (3, 9005), (4, 6), (5, 7)].map(|(now, wall)| {
            stopwatch.follow(Time(seconds(now)), seconds(wall));
            stopwatch.elapsed_s(seconds(5000), seconds(wall))
        });
        assert_eq!(readings, [3.0, 4.0, 5.0, 6.0, 7.0]);
    }
}
