//! Answers gateways that have seen a state of the log which a directive does not show.
//!
//! A leader that has been deposed lacks later states too, and that is no fault. So the leader first
//! has a majority confirm it. It then has all that was ever committed, unless the log has gone back.

use std::collections::BTreeMap;

use gridspan_catalog::{Command, message::Message};
use gridspan_consensus::{Confirmation, Index};
use gridspan_model::Peer;
use gridspan_protocol::lineage::{Assurance, Doubt, Rollback};

use super::{Effect, Replica};

/// The doubts that one leader has yet to answer.
#[derive(Default)]
pub struct Doubts {
    /// Each with a confirmation that was asked for after it had come.
    open: BTreeMap<Peer, (Doubt, Confirmation)>,
    /// Where this leader has last proposed to note a rollback.
    noted_at: Index,
}

impl Replica {
    pub(super) fn hear_doubt(&mut self, gateway: Peer, doubt: Doubt) {
        let Some(lead) = &mut self.lead else { return };
        let is_noted =
            self.log.state().is_some_and(|(catalog, _)| catalog.lineage().rollback().is_some());
        if !is_noted
            && !lead.doubts.open.contains_key(&gateway)
            && let Some(number) = self.log.confirm()
        {
            lead.doubts.open.insert(gateway, (doubt, number));
        }
    }

    /// A gateway repeats its doubt at each directive, so one that cannot be answered yet is dropped.
    pub(super) fn answer_doubts(&mut self) {
        let Some(lead) = &mut self.lead else { return };
        let Doubts { open, noted_at } = &mut lead.doubts;
        let confirmed = self.log.confirmed();
        for (witness, (doubt, _)) in open.extract_if(.., |_, (_, number)| *number <= confirmed) {
            let Some(lineage) = self.log.state().map(|(catalog, _)| catalog.lineage()) else {
                continue;
            };
            let Some(now) = lineage.position() else { continue };
            let is_included = lineage.includes(doubt.seen);
            if is_included || lineage.excuses(doubt.seen) {
                let assurance = Assurance { doubt, now, term: (!is_included).then_some(lead.term) };
                self.effects.push_back(Effect::Send(witness, Message::Assurance(assurance)));
            } else if lineage.rollback().is_none() && *noted_at <= self.log.applied() {
                let note = Command::NoteRollback(Rollback { witness, seen: doubt.seen });
                *noted_at = self.log.propose(&note).unwrap_or_default();
            }
        }
    }

    /// Why nothing is answered until an operator has accepted it, if the log has gone back.
    pub fn rollback(&self) -> Option<String> {
        Some(self.catalog()?.lineage().rollback()?.explanation())
    }
}
