//! The one policy for trying again: soon at first, and then less and less often.

use std::time::Duration;

/// Most failures are races that are over at once, such as a peer that has yet to hear of a job.
const FIRST_PAUSE: Duration = Duration::from_millis(4);
/// Well under an election, so that what waits for one goes on soon after it.
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

/// The pauses between the attempts at one thing.
pub struct Backoff(Duration);

impl Default for Backoff {
    fn default() -> Self {
        Self(FIRST_PAUSE)
    }
}

impl Backoff {
    /// A pause is shortened at random, so that a site's hosts do not all try at the same moment.
    pub async fn pause(&mut self) {
        tokio::time::sleep(self.0.mul_f64(rand::random_range(0.5..1.0))).await;
        self.0 = LONGEST_PAUSE.min(self.0 * 2);
    }
}
