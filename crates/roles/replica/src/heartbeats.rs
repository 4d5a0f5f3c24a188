//! Keeps Raft's heartbeats going while the replica's loop is busy with a long step.
//!
//! The last heartbeat to each peer, or the last answer to one, is sent again from another thread.
//! To the peer that is a doubled message, which the log must tolerate anyway. So it decides and
//! confirms nothing, and only shows that the process lives.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use gridspan_io::tasks::ticks;
use gridspan_model::Peer;
use gridspan_scheduler::replica::HEARTBEAT;
use gridspan_transport::Fabric;

/// A loop that has sent no heartbeat for this long is taken to hang, and must lose its lead.
const LONGEST_STEP: Duration = Duration::from_secs(5);

/// Heartbeats that had paused for this long before a step began were stopped on purpose.
const LAPSE: Duration = HEARTBEAT.saturating_mul(3);

struct Beat {
    message: Bytes,
    made_at: Instant,
    sent_at: Instant,
}

/// What the loop leaves for the task that stands in for it.
#[derive(Default)]
pub struct Heartbeats {
    latest: BTreeMap<Peer, Beat>,
    /// When the loop began the step that it is in.
    pub busy_since: Option<Instant>,
}

impl Heartbeats {
    pub fn note(&mut self, now: Instant, to: Peer, message: Bytes) {
        self.latest.insert(to, Beat { message, made_at: now, sent_at: now });
    }

    fn take_overdue(&mut self, now: Instant) -> Vec<(Peer, Bytes)> {
        let Some(busy_since) = self.busy_since else { return Vec::new() };
        self.latest.retain(|_, beat| {
            busy_since - beat.sent_at < LAPSE && now - beat.made_at < LONGEST_STEP
        });
        let mut overdue = Vec::new();
        for (&peer, beat) in &mut self.latest {
            if now - beat.sent_at.max(busy_since) >= HEARTBEAT {
                beat.sent_at = now;
                overdue.push((peer, beat.message.clone()));
            }
        }
        overdue
    }
}

/// Must be spawned: the loop has the process's main thread, where no spawned task runs.
pub async fn repeat(heartbeats: Arc<Mutex<Heartbeats>>, fabric: Fabric) {
    let mut ticks = ticks(HEARTBEAT / 2);
    loop {
        ticks.tick().await;
        let overdue = heartbeats.lock().unwrap().take_overdue(Instant::now());
        overdue.into_iter().for_each(|(to, message)| fabric.send_vital(to, message));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use gridspan_model::Role;

    use super::*;

    /// When a heartbeat that was sent at 0 is repeated, if the loop is busy at these times.
    fn repeats_ms(steps_ms: &[Range<u64>]) -> Vec<u64> {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut heartbeats = Heartbeats::default();
        let peer =
            Peer { site: "a".parse().unwrap(), role: Role::Replica, name: "r".parse().unwrap() };
        heartbeats.note(start, peer, Bytes::new());
        let repeats = |ms: &u64| {
            let step = steps_ms.iter().find(|step| step.contains(ms));
            heartbeats.busy_since = step.map(|step| at(step.start));
            !heartbeats.take_overdue(at(*ms)).is_empty()
        };
        (0..10_000).step_by(50).filter(repeats).collect()
    }

    #[test]
    fn heartbeats_go_on_through_long_steps_but_not_after_a_lapse_or_in_a_loop_that_hangs() {
        assert_eq!(repeats_ms(&[50..300, 300..550]), [150, 250, 400, 500]);
        assert!(repeats_ms(&[50..100, 150..200]).is_empty());
        assert!(repeats_ms(&[50..100, 400..2000]).is_empty());
        assert_eq!(repeats_ms(&[0..3000, 3000..10_000]).last(), Some(&4900));
    }
}
