//! The one failure detector: when a peer counts as lost, so that its streams fail.
//!
//! A neighbour is suspected within a second, and the adverts then show who is out of reach. Streams
//! outlast that for a moment, since a false alarm would cost each transfer all that it has sent.

use std::time::Duration;

use gridspan_model::Peer;

use super::{Failure, Handle, Streams};

/// A host that its own site has not heard for this long is lost. Others there can take over its work.
const SILENT_HOST: Duration = Duration::from_secs(2);

/// The same for a site that is out of reach. That is mostly a link or a gateway that is soon back.
const ABSENT_SITE: Duration = Duration::from_secs(10);

/// Whether any route leads to a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Reach {
    #[default]
    Present,
    /// A gateway of its site is in reach, and does not hear it.
    Silent,
    /// No gateway of its site is in reach, so nothing is known of the peer itself.
    SiteAbsent,
}

/// A peer's reach, and for how long it has been so.
#[derive(Clone, Copy, Default)]
pub(super) struct Absence {
    reach: Reach,
    lasted: Duration,
}

impl Absence {
    pub fn is_lost(self) -> bool {
        match self.reach {
            Reach::Present => false,
            Reach::Silent => self.lasted > SILENT_HOST,
            Reach::SiteAbsent => self.lasted > ABSENT_SITE,
        }
    }
}

impl Streams {
    pub fn note_reach(&mut self, peer: Peer, reach: Reach) {
        let absence = &mut self.peer_streams(peer).absence;
        if absence.reach != reach {
            *absence = Absence { reach, lasted: Duration::ZERO };
        }
    }

    /// Fails the streams with lost peers. `watched` leaves out any time in which this process did
    /// not run, which is no fault of theirs.
    pub fn count_absences(&mut self, watched: Duration) {
        let mut doomed: Vec<(Peer, Handle)> = Vec::new();
        for (&peer, streams) in &mut self.peers {
            streams.absence.lasted += watched;
            if streams.absence.is_lost() {
                doomed.extend(streams.handles.values().map(|&handle| (peer, handle)));
            }
        }
        for (peer, handle) in doomed {
            if !self.entries[&handle].options.is_lasting {
                self.fail(handle, Failure::Lost(peer));
            }
        }
    }

    /// Whether the peer is lost although its site is in reach.
    pub fn has_gone_silent(&self, peer: Peer) -> bool {
        let absence = self.peers.get(&peer).map(|streams| streams.absence);
        absence.is_some_and(|absence| absence.reach == Reach::Silent && absence.is_lost())
    }
}
