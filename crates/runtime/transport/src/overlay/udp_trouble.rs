//! Notices a path that lets QUIC's handshake through and then drops its packets, as some firewalls
//! do. Each session would otherwise move to QUIC and die there. Throttled UDP is given a rest too.

use std::time::{Duration, Instant};

use crate::frame::Incarnation;

/// QUIC works if it has carried a session for this long.
const PROOF: Duration = Duration::from_secs(60);

/// If TCP reaches the same process this soon after a session's end, the path was not down.
const PROMPT_RETURN: Duration = Duration::from_secs(2);

/// One such end may be chance, as when a host stood still for a few seconds.
const ENDS_BY_CHANCE: u32 = 1;

/// QUIC rests for a time that grows fourfold between these, since each vain try costs a session.
const FIRST_REST: Duration = Duration::from_secs(30);
const LONGEST_REST: Duration = Duration::from_secs(3600);

/// How QUIC has fared with one gateway. Both ends keep one, since either may dial.
#[derive(Default)]
pub struct UdpTrouble {
    /// With which process and when it last ended, if that was before its proof.
    early_end: Option<(Incarnation, Instant)>,
    /// How many sessions in a row it has seemed to end.
    failures: u32,
    /// How often it has been found throttled. That shows only under load, so no proof undoes it.
    throttles: u32,
    rests_until: Option<Instant>,
}

impl UdpTrouble {
    pub fn note_end(&mut self, now: Instant, process: Incarnation, began: Instant) {
        match now - began < PROOF {
            true => self.early_end = Some((process, now)),
            false => (self.early_end, self.failures) = (None, 0),
        }
    }

    /// A session has begun over TCP. Returns for how long QUIC is to rest, if that begins now.
    pub fn note_session(&mut self, now: Instant, process: Incarnation) -> Option<Duration> {
        let (earlier, ended) = self.early_end.take()?;
        let is_to_blame = earlier == process && now - ended < PROMPT_RETURN;
        self.failures = if is_to_blame { self.failures.saturating_add(1) } else { 0 };
        let rests = self.failures.checked_sub(ENDS_BY_CHANCE + 1)?;
        Some(self.rest(now, rests))
    }

    /// Returns for how long QUIC is to rest. A trial has shown this, so it is no chance.
    pub fn note_throttle(&mut self, now: Instant) -> Duration {
        self.throttles = self.throttles.saturating_add(1);
        self.rest(now, self.throttles.saturating_add(1))
    }

    fn rest(&mut self, now: Instant, rests: u32) -> Duration {
        let rest = FIRST_REST.saturating_mul(4u32.saturating_pow(rests)).min(LONGEST_REST);
        self.rests_until = self.rests_until.max(Some(now + rest));
        rest
    }

    pub fn is_resting(&self, now: Instant) -> bool {
        self.rests_until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rests after sessions that last so many seconds, each followed by a gap and by a process.
    fn rests(sessions: &[(u64, u64, u64)]) -> Vec<u64> {
        let (mut trouble, mut now) = (UdpTrouble::default(), Instant::now());
        let rest = |&(lasting, gap, next): &(u64, u64, u64)| {
            let ended = now + Duration::from_secs(lasting);
            trouble.note_end(ended, Incarnation(1), now);
            now = ended + Duration::from_secs(gap);
            trouble.note_session(now, Incarnation(next)).map_or(0, |rest| rest.as_secs())
        };
        sessions.iter().map(rest).collect()
    }

    #[test]
    fn quic_rests_only_after_sessions_that_died_young_on_a_path_that_works() {
        let (young, old, outage, restart) = ((5, 0, 1), (99, 0, 1), (5, 9, 1), (5, 0, 2));
        assert_eq!(rests(&[young; 6]), [0, 30, 120, 480, 1920, 3600]);
        assert_eq!(rests(&[young, old, young, outage, young, restart, young]), [0; 7]);
    }
}
