//! A replica's part in counting copies: it reports on its blob store, answers roll calls, and holds
//! its own, to learn which of its repairs are urgent and which are hopeless.

use std::{collections::BTreeSet, time::Duration};

use gridspan_catalog::{
    copies::{
        Epoch, Report,
        roll_call::{PAGE_BLOBS, Question, Subject},
    },
    message::Message,
    tuning::SLOW_ROUND,
};
use gridspan_model::{Role, Time};

use super::{Effect, Replica, kept_work::Sources};

/// Each report looks at every blob.
const REPORT_EVERY: Duration = Duration::from_millis(500);

impl Replica {
    /// Whether this replica has the log, and a verified copy of every blob and all kept work that it owes.
    pub fn has_recovered(&self) -> bool {
        self.catalog().is_some() && self.environment.copies.has_recovered(self.me)
    }

    /// What this replica has at this moment, for an operator's [tally](gridspan_catalog::copies::tally). `None`
    /// until it has the log.
    pub fn count_copies(&mut self, now: Time) -> Option<Report> {
        self.scrubber.follow(now, self.log.state()?.0, self.applied);
        let mut report = self.report();
        if self.scrubber.lacks_a_result_that_it_made() {
            report.stored_through = 0;
        }
        Some(report)
    }

    fn report(&self) -> Report {
        let mut report = Report { restarts: self.log.restarts(), ..self.scrubber.report() };
        report.stored_through = report.stored_through.min(self.kept_work.stocked_through());
        report
    }

    pub(super) fn follow_epoch(&mut self, now: Time) {
        let voters_since = self.environment.voters_since;
        let epoch = Epoch { voters_since, restarts: self.log.restarts(), leader: self.leader() };
        if self.environment.copies.follow(epoch, self.log.last_entry()) {
            self.list_replicas();
            self.roll_calls.start_over();
            self.next_report = now;
        }
    }

    pub(super) fn list_replicas(&mut self) {
        let environment = &self.environment;
        let known = environment.members.iter().chain(&environment.network.reachable).copied();
        let members = self.log.state().into_iter().flat_map(|(_, members)| members.peers());
        let roll = &mut self.roll_calls.roll;
        roll.replicas = known.filter(|peer| peer.role == Role::Replica).chain(members).collect();
        // One that is cut off never answers, so no blob could be found to be lost.
        if let Some(membership) = &self.environment.membership {
            roll.replicas.retain(|&replica| !membership.has_cut_off(replica));
        }
        roll.voters.clone_from(&environment.voters);
    }

    pub(super) fn report_copies(&mut self, now: Time) {
        if now < self.next_report {
            return;
        }
        self.next_report = now + REPORT_EVERY;
        let report = self.report();
        self.environment.copies.record(self.me, report);
        if let Some(leader) = self.leader().filter(|&leader| leader != self.me) {
            self.effects.push_back(Effect::Send(leader, Message::Copies(report)));
        }
    }

    /// Goes round the blobs that are missing here, a page at a time.
    pub(super) fn survey_repairs(&mut self, now: Time) {
        if let Some(call) = self.roll_calls.get(Subject::Repairs) {
            if now - call.began < SLOW_ROUND {
                return;
            }
            for (blob, prospect) in call.prospects(&self.roll_calls.roll) {
                self.scrubber.learn(blob, prospect);
            }
            self.roll_calls.retain(|subject| subject != Subject::Repairs);
        }
        let missing = self.scrubber.next_missing(PAGE_BLOBS);
        if !missing.is_empty() {
            self.roll_calls.begin(now, Subject::Repairs, missing, BTreeSet::new());
        }
    }

    pub(super) fn restock(&mut self, now: Time) {
        let Some((catalog, _)) = self.log.state() else { return };
        let mut sources = Sources { voters: self.environment.voters.clone(), ..Sources::default() };
        sources.are_some_away = self.scrubber.uncounted.are_hosts_away;
        for &replica in self.roll_calls.roll.replicas.iter().filter(|&&it| it != self.me) {
            let is_in_reach = self.environment.network.reachable.contains(&replica);
            let is_dismissed = self
                .environment
                .membership
                .as_ref()
                .is_some_and(|it| it.dismissed.contains(&replica));
            if is_in_reach {
                sources.ready.push(replica);
            } else if is_dismissed {
                sources.are_some_excused = true;
            } else {
                sources.are_some_away = true;
            }
        }
        let lacking_bytes = || self.scrubber.report().lacking_bytes;
        self.effects.extend(
            self.kept_work.begin(now, catalog, sources, lacking_bytes).map(Effect::Restock),
        );
    }

    pub(super) fn call_rolls(&mut self, now: Time) {
        for question in self.roll_calls.questions(now) {
            self.ask_replicas(now, question);
        }
    }

    pub(super) fn ask_replicas(&mut self, now: Time, question: Question) {
        for &replica in &self.roll_calls.roll.replicas {
            let is_in_reach = self.environment.network.reachable.contains(&replica);
            if replica != self.me && is_in_reach {
                self.effects.push_back(Effect::Send(replica, Message::RollCall(question.clone())));
            }
        }
        self.roll_calls.hear(self.me, self.scrubber.answer(now, &question));
    }
}
