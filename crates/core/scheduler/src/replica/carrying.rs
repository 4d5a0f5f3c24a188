//! Small files and results ride in the log, so the entry that names one also saves it.
//!
//! An entry is committed once a majority at two sites has synced it, which is all that the first
//! promise asks. The bytes stay in the catalog, and so in every snapshot, until a roll call has found
//! them in a majority's stores.

use std::collections::BTreeSet;

use gridspan_catalog::{
    Catalog, Command,
    copies::{is_saved, roll_call::Subject},
    message::Message,
    tuning::SLOW_ROUND,
};
use gridspan_model::Time;
use gridspan_protocol::carried::{Carried, MOST_CARRIED_BYTES};

use super::{Effect, Replica};

/// Bounds what the catalog grows by while the stores take nothing. It is several seconds of jobs.
pub(super) const MOST_CARRIED_BLOBS: usize = 4096;

pub(super) fn can_carry_more(catalog: &Catalog) -> bool {
    catalog.carried().blobs().len() < MOST_CARRIED_BLOBS
}

impl Replica {
    /// If the offer is lost or forgotten, the result is saved as a large one is.
    pub(super) fn offer(&mut self, result: Carried) {
        match self.leader().filter(|&leader| leader != self.me) {
            Some(leader) => self.effects.push_back(Effect::Send(leader, Message::Offer(result))),
            None => self.take_offer(result),
        }
    }

    pub(super) fn take_offer(&mut self, result: Carried) {
        let voters = &self.environment.voters;
        if result.bytes() <= MOST_CARRIED_BYTES
            && self.catalog().is_some_and(can_carry_more)
            && is_saved(voters.iter().copied(), voters)
            && let Some(lead) = &mut self.lead
        {
            lead.offered.extend(result);
        }
    }

    pub(super) fn release_carried(&mut self, now: Time) {
        let (Some(lead), Some((catalog, _))) = (&mut self.lead, self.log.state()) else { return };
        // A release must not come between a blob and the entry that names it.
        if now < lead.next_release || !lead.unproposed.is_empty() {
            return;
        }
        lead.next_release = now + SLOW_ROUND;
        lead.offered = Carried::default();
        let named =
            BTreeSet::from_iter(catalog.carried().blobs().filter(|blob| catalog.has_blob(blob)));
        let has_unnamed = named.len() < catalog.carried().blobs().len();
        // A leader that was frozen may have answers that the stores no longer stand by.
        let call =
            self.roll_calls.get(Subject::Carried).filter(|call| now - call.began < 3 * SLOW_ROUND);
        let mut stored = call.map(|call| call.saved(&self.roll_calls.roll)).unwrap_or_default();
        stored.retain(|blob| named.contains(blob));
        self.roll_calls.begin(now, Subject::Carried, &named - &stored, BTreeSet::new());
        if has_unnamed || !stored.is_empty() {
            self.log.propose(&Command::Release(stored));
        }
    }
}
