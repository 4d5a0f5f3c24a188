//! How often a site's nodes are taken from it without notice.

use std::time::Duration;

use gridspan_model::Time;

/// A loss counts for less by a factor of e after this long.
const MEMORY: Duration = Duration::from_secs(3600);

/// A leader that has only just begun does not take its first loss for a rate of one a second.
const LEAST_WATCHED: Duration = Duration::from_secs(60);

/// Even at a site that has lost none, a node is expected to last only this long.
const LONGEST_LIFE: Duration = Duration::from_secs(86_400);

/// The losses that one leader has seen.
pub struct Losses {
    watched_since: Time,
    /// As a part of the site's nodes, with the older losses counting for less.
    lost: f64,
    last_at: Time,
}

/// What an event of this age still counts for.
fn weight(age: Duration) -> f64 {
    (-age.div_duration_f64(MEMORY)).exp()
}

impl Losses {
    pub fn new(now: Time) -> Self {
        Self { watched_since: now, lost: 0.0, last_at: now }
    }

    /// One of so many `nodes` has gone.
    pub fn note(&mut self, now: Time, nodes: u64) {
        self.lost = self.lost * weight(now - self.last_at) + 1.0 / nodes.max(1) as f64;
        self.last_at = now;
    }

    /// The chance that a given node is lost within the next second.
    pub fn rate(&self, now: Time) -> f64 {
        let watched = (now - self.watched_since).max(LEAST_WATCHED);
        let watched_s = MEMORY.as_secs_f64() * (1.0 - weight(watched));
        self.lost * weight(now - self.last_at) / watched_s + LONGEST_LIFE.as_secs_f64().recip()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenth_lost_every_six_minutes_is_one_loss_an_hour_until_it_stops() {
        let at = |minutes: u64| Time(Duration::from_secs(60 * minutes));
        let mut losses = Losses::new(at(0));
        for minutes in (3..120).step_by(6) {
            (0..10).for_each(|_| losses.note(at(minutes), 100));
        }
        let [busy, calm] = [120, 600].map(|minutes| 3600.0 * losses.rate(at(minutes)));
        assert!((0.9..1.1).contains(&busy) && calm < 0.05, "{busy} and {calm} an hour");
    }
}
