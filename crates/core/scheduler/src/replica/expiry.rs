//! Moves the catalog's clock, by which jobs expire.
//!
//! Wall clocks jump, and can do so at several sites. So the catalog's clock follows none of them: it
//! moves only by time that the leader and a majority have each counted on their own timers.

use std::time::Duration;

use gridspan_model::Peer;

use super::{Effect, LeaderState, Replica};
use crate::{catalog::Command, message::Message};

/// While a job waits to expire, the log gets an entry this often. A new leader loses at most this.
const LONGEST_STEP: Duration = Duration::from_secs(600);

impl Replica {
    /// At least `elapsed` has passed since the last call. Time that goes uncounted only keeps a job longer.
    pub(super) fn count_time(&mut self, elapsed: Duration) {
        let (Some((catalog, _)), Some(leader)) = (self.log.state(), self.log.leader()) else {
            return;
        };
        let Some(until_due) = catalog.time_to_next_expiry() else {
            return self.lead.iter_mut().for_each(|lead| lead.counted.clear());
        };
        let Some(lead) = &mut self.lead else {
            return self.effects.push_back(Effect::Send(leader, Message::Elapsed(elapsed)));
        };
        let own = lead.count(self.me, elapsed);
        let voters = &self.environment.voters;
        let mut counted = Vec::from_iter(voters.iter().filter_map(|voter| lead.counted.get(voter)));
        counted.sort_by(|first, second| second.cmp(first));
        let agreed = counted.get(voters.len() / 2).map(|&&by_majority| by_majority.min(own));
        if let Some(step) = agreed.filter(|&step| step >= until_due.min(LONGEST_STEP)) {
            lead.counted.clear();
            let wall_clock = self.environment.wall_clock;
            self.log.propose(&Command::Clock { time: catalog.clock() + step, wall_clock });
        }
    }
}

impl LeaderState {
    /// Returns what the replica has counted since the catalog's clock last moved.
    pub(super) fn count(&mut self, replica: Peer, elapsed: Duration) -> Duration {
        let counted = self.counted.entry(replica).or_default();
        *counted = counted.saturating_add(elapsed);
        *counted
    }
}
