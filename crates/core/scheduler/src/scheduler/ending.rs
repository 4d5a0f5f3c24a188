//! When a divisible job is over, and with which outcome.

use std::sync::Arc;

use gridspan_catalog::{
    Command, Ending, View,
    copies::is_saved,
    tuning::{ABSENCE, SLOW_ROUND},
};
use gridspan_model::{
    ChunkSet, InputDigest, Peer, Time,
    job::Blob,
    status::{JobRecord, Outcome},
};
use gridspan_protocol::{carried::Carried, message::TAINTED, recovery::TOUCHED};
use gridspan_reduce::reducer::Inventory;

use super::{
    job::ScheduledJob,
    reducers,
    share::Share,
    verification::{self, Verdict},
};

impl ScheduledJob {
    /// Whether to delay the job's end for the sites' counts of chunks, which go into its record. A
    /// last report may be overtaken by the partial that it tells of, and a new scheduler has had no
    /// report at all.
    fn awaits_counts(&self, now: Time) -> bool {
        let counted: u64 = self.shares.values().map(|share| share.computed.count()).sum();
        let is_due = |share: &Share| !share.has_reported || share.report.dispatched > 0;
        let since = self.all_kept_since.unwrap_or(now);
        counted < self.tree.chunks()
            && now - since < ABSENCE
            && (self.learning
                || self
                    .present()
                    .any(|(site, share)| is_due(share) || !self.ledger.waiting(site).is_empty()))
    }

    pub(super) fn is_all_computed(&self, inventories: &[(Peer, &Inventory)]) -> bool {
        self.all_kept_since.is_some()
            || inventories.iter().any(|(_, inventory)| inventory.holding.result.is_some())
    }

    /// What a result was computed from. Results that lack different chunks may have the same bytes.
    fn inputs_of(
        &self,
        result: Blob,
        left_out: &ChunkSet,
        inventories: &[(Peer, &Inventory)],
    ) -> Option<InputDigest> {
        let mut holdings = inventories.iter().map(|(_, inventory)| &inventory.holding);
        Some(holdings.find(|it| it.result == Some(result) && it.left_out == *left_out)?.inputs)
    }

    /// A result that the entry which ends the job will save. A series waits for a majority all the
    /// same, since its next job needs the partials that they copy.
    fn result_to_carry(
        &self,
        inventories: &[(Peer, &Inventory)],
        offered: &Carried,
    ) -> Option<Outcome> {
        inventories.iter().filter(|_| self.work.series.is_none()).find_map(|(_, inventory)| {
            let result = inventory.holding.result.filter(|result| offered.has(result))?;
            Some(Outcome::of_result(result, inventory.holding.left_out.clone()))
        })
    }

    /// The saved result, once it is known to be that of one state of the job's files.
    fn verified_result(
        &mut self,
        view: View,
        inventories: &[(Peer, &Inventory)],
        offered: &Carried,
    ) -> Option<Outcome> {
        let saved = reducers::saved_result(view, inventories)
            .or_else(|| self.result_to_carry(inventories, offered));
        let entry = view.catalog.job(self.job())?;
        let work = &self.work;
        let (result, left_out) = match saved.clone().filter(|_| entry.kept.verifies_input(work)) {
            Some(Outcome::Saved(result)) => (Some(result), ChunkSet::default()),
            Some(Outcome::Incomplete { result, skipped }) => (Some(result), skipped),
            _ => (None, ChunkSet::default()),
        };
        let computed_from = match result {
            Some(result) => Some(self.inputs_of(result, &left_out, inventories)?),
            None => None,
        };
        let answer_of = |site| self.shares.get(&site)?.report.left_out.as_ref();
        let whole = computed_from.map(|it| verification::complete(work, it, &left_out, answer_of));
        self.left_out = left_out;
        self.unverified = None;
        match verification::judge(work, &entry.kept, whole) {
            Verdict::Sound => return saved.filter(|_| self.closing.has_passed(&entry.kept.reads)),
            Verdict::Awaited(site) => self.unverified = saved.map(|_| site),
            Verdict::Changed(why) => _ = self.failure.get_or_insert(why),
        }
        None
    }

    /// While chunks are still to come, a job does not wait for a replica that it can do without.
    fn disk_trouble_among(&self, view: View, inventories: &[(Peer, &Inventory)]) -> Option<String> {
        let trouble = inventories.iter().find_map(|(replica, inventory)| {
            let why = inventory.holding.disk_trouble.as_ref()?;
            Some(format!("{replica} cannot save the result: {why}"))
        })?;
        let able = inventories.iter().filter(|(_, it)| it.holding.disk_trouble.is_none());
        let can_do_without = is_saved(able.map(|&(replica, _)| replica), view.voters);
        (self.all_kept_since.is_some() || !can_do_without).then_some(trouble)
    }

    /// The job's end or a skip, if one has come and is due to be proposed.
    pub fn conclude(
        &mut self,
        now: Time,
        view: View,
        inventories: &[(Peer, &Inventory)],
        offered: &Carried,
    ) -> Option<Command> {
        match self.skips.judge(now, view, self.job(), &self.ledger.kept()) {
            Ok(None) => {}
            Ok(skip) => return skip,
            Err(why) => _ = self.failure.get_or_insert(why),
        }
        let is_touched = |why: &String| why.ends_with(TOUCHED);
        let is_logged = view.catalog.job(self.job()).is_none_or(|it| it.kept.is_input_touched);
        let may_propose = self.ending_at.is_none_or(|at| now - at >= SLOW_ROUND);
        if !is_logged
            && may_propose
            && self.present().any(|(_, it)| it.report.waiting_for.as_ref().is_some_and(is_touched))
        {
            self.ending_at = Some(now);
            return Some(Command::InputTouched(self.job()));
        }
        self.disk_trouble = self.disk_trouble_among(view, inventories);
        let is_tainted = self.failure.as_ref().is_some_and(|why| why.ends_with(TAINTED));
        let saved = self.verified_result(view, inventories, offered).filter(|_| !is_tainted);
        // A new scheduler has yet to hear which chunks the replicas hold.
        if self.failure.is_none() && now - self.began >= ABSENCE {
            self.failure = self.loss_by_dismissal(view);
        }
        let failure = self
            .failure
            .as_ref()
            .or_else(|| inventories.iter().find_map(|(_, c)| c.holding.failure.as_ref()));
        let outcome = match (saved, failure) {
            _ if self.ending_at.is_some_and(|at| now - at < SLOW_ROUND) => return None,
            (Some(_), _) if self.awaits_counts(now) => return None,
            (Some(saved), _) => saved,
            (None, failure) => Outcome::Failed(failure?.clone()),
        };
        self.ending_at = Some(now);
        self.note_saved(now, inventories);
        self.inputs = match &outcome {
            Outcome::Saved(result) => self.inputs_of(*result, &ChunkSet::default(), inventories),
            Outcome::Incomplete { result, skipped } => {
                self.inputs_of(*result, skipped, inventories)
            }
            _ => self.inputs,
        };
        self.update_history(now, view);
        let measurements = matches!(outcome, Outcome::Saved(_)).then(|| self.measurements());
        let job_record =
            Arc::new(JobRecord { measurements, ..super::record_for_the_log(self.job_record()) });
        Some(Command::End { job: self.job(), ending: Ending { outcome, job_record } })
    }
}
