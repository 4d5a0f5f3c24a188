//! A gateway obeys no scheduler whose log lacks the state that it has last seen.

use gridspan_catalog::message::Message;
use gridspan_model::{Peer, planted::Bug};
use gridspan_protocol::{
    lineage::{Assurance, Doubt, Position},
    message::{Directive, Serial},
};

use super::{Effect, Gateway};

impl Gateway {
    /// The latest state of the log that it knows of.
    pub fn seen(&self) -> Option<Position> {
        self.seen
    }

    /// What an earlier process had [`seen`](Self::seen). Any earlier state would do too.
    pub fn remember(&mut self, seen: Option<Position>) {
        self.seen = seen;
    }

    /// Whether the directive leaves that in doubt. Its sender is then asked.
    pub(super) fn doubts(&mut self, scheduler: Peer, directive: &Directive) -> bool {
        // That bug is to show what the checkers make of a lost job.
        let seen = self.seen.filter(|_| !Bug::RolledBackReplicaVotes.is_planted());
        let Some(seen) = seen else { return false };
        let is_overtaken = directive.serial <= self.applied
            && directive.lineage.last().is_some_and(|position| position.tenure == seen.tenure);
        if is_overtaken || directive.lineage.iter().any(|position| position.includes(seen)) {
            return false;
        }
        self.site
            .emit(Effect::Send(scheduler, Message::Doubt(Doubt { seen, obeyed: self.applied })));
        true
    }

    /// It counts only if the gateway has obeyed nothing since it asked.
    pub(super) fn take_assurance(&mut self, Assurance { doubt, now, term }: Assurance) {
        if self.seen == Some(doubt.seen) && self.applied == doubt.obeyed {
            self.seen = Some(now);
            if let Some(term) = term {
                self.applied = self.applied.min(Serial { term, count: 0 });
            }
        }
    }
}
