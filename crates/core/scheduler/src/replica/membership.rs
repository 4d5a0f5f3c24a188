//! What the scheduler does as the membership directs: it retires the replicas that the membership
//! has dismissed, and ends the jobs of the users whom it has revoked. Nothing else can ask for
//! either.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::{Command, Entry};
use gridspan_model::{Peer, Role, Time, job::JobSpec, version::ProtocolVersion};

use super::{Replica, operations::cancellation};

/// Nothing here is urgent, and each round looks at every open job.
const INTERVAL: Duration = Duration::from_millis(500);

/// Ranks may adopt a job, so a line of parents need not end.
const MOST_GENERATIONS: usize = 64;

impl Replica {
    pub(super) fn apply_membership(&mut self, now: Time) {
        if now < self.next_membership_round {
            return;
        }
        self.next_membership_round = now + INTERVAL;
        self.retire_dismissed();
        self.cancel_revoked();
    }

    /// A leader of an earlier release's log does nothing else until this has been applied.
    pub(super) fn propose_takeover(&mut self) {
        let (Some(membership), Some(lead)) = (&self.environment.membership, &mut self.lead) else {
            return;
        };
        if !lead.has_proposed_takeover {
            let peers = membership.members.iter().map(|member| member.peer);
            let users =
                peers.filter(|&peer| peer.role == Role::User && !membership.is_revoked(peer));
            let version = ProtocolVersion::NEWEST;
            let command = Command::TakeOverAt(version, users.map(Peer::user).collect());
            lead.has_proposed_takeover = self.log.propose(&command).is_some();
        }
    }

    fn retire_dismissed(&mut self) {
        let Some(membership) = self.environment.membership.as_ref().filter(|_| self.lead.is_some())
        else {
            return;
        };
        for &replica in &membership.dismissed {
            if self.log.state().is_some_and(|(_, members)| !members.is_retired(replica)) {
                self.log.retire(replica);
            }
        }
    }

    fn cancel_revoked(&mut self) {
        let (Some(membership), Some(lead)) = (&self.environment.membership, &self.lead) else {
            return;
        };
        let Some((catalog, _)) = self.log.state() else { return };
        let mut verdicts = BTreeMap::new();
        let mut is_void = |spec: &JobSpec| {
            let known_then = spec.owner_revoked_before;
            *verdicts.entry((spec.owner, known_then)).or_insert_with(|| {
                membership.is_revoked(spec.owner)
                    || known_then < membership.history_of(spec.owner).revoked_before
            })
        };
        // Ranks submit with no key of their own.
        let jobs = catalog.open_jobs().filter(|&(job, _)| {
            let parent = |entry: &&Entry| catalog.job(entry.spec.parent?);
            let line = std::iter::successors(catalog.job(job), parent).take(MOST_GENERATIONS);
            line.into_iter().any(|entry| is_void(&entry.spec))
        });
        let why = "cancelled, because its owner has been revoked".to_owned();
        let jobs = jobs.filter_map(|(job, _)| Some((job, catalog.job(job)?)));
        if let Some(command) = cancellation(&lead.scheduler, jobs, why) {
            self.log.propose(&command);
        }
    }
}
