//! Slots are taken from jobs that are over their shares, for a job that is short of its share.
//!
//! A speculative attempt makes way at once. Any other makes way only for a starved job of higher
//! priority, the youngest first, and never a third time. Ranks are not attempts, so they never do.

use std::collections::BTreeMap;

use gridspan_catalog::tuning::SLICE;
use gridspan_model::{Capacity, Chunk, JobId, NodeId, Time, User};

use super::Leader;
use crate::gateway::{
    context::SiteContext,
    job::{Loss, Place, SiteJob, State},
    node_table::Node,
};

/// An attempt that could be preempted.
#[derive(Clone, Copy)]
struct Victim {
    job: JobId,
    chunk: Chunk,
    node: NodeId,
}

/// A search for victims. At a large site it goes on over many events, a slice of attempts at each.
#[derive(Default)]
pub struct Preemption {
    /// The best claim last.
    claimants: Vec<JobId>,
    /// The last attempt that has been looked at for that claim.
    reached: Option<(JobId, Place)>,
    /// Victims that do not yet make room for a chunk, by the first node of their host.
    gathered: BTreeMap<NodeId, Vec<Victim>>,
}

impl Leader {
    pub(super) fn begin_preemption(&mut self) {
        let mut claimants: Vec<&SiteJob> =
            self.jobs.values().filter(|job| self.is_claiming(job)).collect();
        let rank = |job| self.ranking.rank(job, &self.node_table);
        claimants.sort_by(|a, b| rank(a).order(rank(b)));
        let claimants = claimants.into_iter().rev().map(|job| job.request.job).collect();
        self.preemption.get_or_insert(Preemption { claimants, ..Preemption::default() });
    }

    pub(super) fn advance_preemption(&mut self, site: &mut SiteContext) {
        let Some(mut search) = self.preemption.take() else { return };
        let mut budget = SLICE;
        while let Some(&id) = search.claimants.last() {
            let places = self.next_attempts(id, search.reached, budget);
            let victims = self.victims(&places);
            budget -= places.len();
            // If a job finds no victim, neither will the others of the same user and priority.
            if victims.is_empty() && search.reached.is_none() && budget > 0 {
                search.claimants.retain(|&other| self.kind_of(other) != self.kind_of(id));
                continue;
            }
            self.make_room(site, id, victims, &mut search.gathered);
            if budget == 0 {
                if self.is_claiming(&self.jobs[&id]) {
                    search.reached = places.last().copied();
                    self.preemption = Some(search);
                }
                return;
            }
            search.claimants.pop();
            search = Preemption { claimants: search.claimants, ..Preemption::default() };
        }
    }

    /// The job's user, and its priority if that counts.
    fn kind_of(&self, id: JobId) -> (User, Option<i8>) {
        let job = &self.jobs[&id];
        (job.request.user, self.starvation.is_starved(id).then_some(job.entitlement.priority))
    }

    fn is_claiming(&self, job: &SiteJob) -> bool {
        job.has_unstarted_ready() && self.ranking.is_short(job, &self.node_table)
    }

    /// So many of the attempts that could make way for the claimant, in the order in which they would.
    fn next_attempts(
        &self,
        claimant: JobId,
        after: Option<(JobId, Place)>,
        count: usize,
    ) -> Vec<(JobId, Place)> {
        let ((_, priority), claimant) = (self.kind_of(claimant), &self.jobs[&claimant]);
        let mut places = Vec::new();
        for (&id, job) in self.jobs.iter().filter(|(_, job)| self.owes(job, claimant, &[])) {
            let is_outranked = priority.is_some_and(|it| job.entitlement.priority < it);
            let all = job.attempts.cheapest_first(after.map(|(_, place)| place));
            let all = all.filter(|&place| Some((id, place)) != after);
            let open = all.take_while(|place| is_outranked || place.loss == Loss::Speculation);
            places.extend(open.take(count).map(|place| (id, place)));
        }
        places.sort_by_key(|&(id, place)| (place.loss, place.since, id));
        places.truncate(count);
        places
    }

    fn victims(&self, places: &[(JobId, Place)]) -> Vec<Victim> {
        let is_open = |(job, place): &&(JobId, Place)| {
            place.loss != Loss::Work
                || !self.jobs[job].attempts.preempted.twice.contains(place.chunk)
        };
        let victim =
            |&(job, Place { chunk, node, .. }): &(JobId, Place)| Victim { job, chunk, node };
        places.iter().filter(is_open).map(victim).collect()
    }

    /// Whether the job would still be over its share without the `chosen`, and so would its user
    /// if that is not the claimant's.
    fn owes(&self, job: &SiteJob, claimant: &SiteJob, chosen: &[Victim]) -> bool {
        let lost = |is_counted: &dyn Fn(JobId, User) -> bool| {
            let charges = chosen.iter().filter_map(|victim| {
                let request = &self.jobs[&victim.job].request;
                let node = self
                    .node_table
                    .get(victim.node)
                    .filter(|_| is_counted(request.job, request.user));
                Some(node?.charge(request))
            });
            charges.sum()
        };
        let (id, user) = (job.request.job, job.request.user);
        id != claimant.request.job
            && self.ranking.is_over(job, &self.node_table, lost(&|it, _| it == id))
            && (user == claimant.request.user
                || self.ranking.is_user_over(job, &self.node_table, lost(&|_, it| it == user)))
    }

    /// Gathers victims node by node, and stops a node's only once that makes room for a chunk.
    fn make_room(
        &mut self,
        site: &mut SiteContext,
        id: JobId,
        victims: Vec<Victim>,
        by_host: &mut BTreeMap<NodeId, Vec<Victim>>,
    ) {
        for victim in victims {
            let (claimant, job) = (&self.jobs[&id], &self.jobs[&victim.job]);
            if !self.is_claiming(claimant) {
                return;
            }
            let node = self.node_table.get(victim.node).expect("it has an attempt");
            let first_on_host =
                self.node_table.co_located(node).next().expect("a node shares with itself");
            let chosen = by_host.entry(first_on_host.hello.node).or_default();
            let begun = chosen.iter().any(|other| other.job == victim.job);
            // Making room for a wide chunk may take a job below its share, but only on a node where
            // its victims have already been chosen.
            if job.attempts.get(victim.chunk, victim.node).is_none()
                || !(self.owes(job, claimant, chosen) || begun && self.owes(job, claimant, &[]))
            {
                continue;
            }
            chosen.push(victim);
            if self.has_room_without(site.now, claimant, node, chosen) {
                self.evict(site, id, victim.node, std::mem::take(chosen));
            }
        }
    }

    fn has_room_without(
        &self,
        now: Time,
        claimant: &SiteJob,
        node: &Node,
        chosen: &[Victim],
    ) -> bool {
        let here = chosen.iter().filter(|victim| victim.node == node.hello.node);
        let running = here.filter_map(|victim| {
            let job = &self.jobs[&victim.job];
            let attempt = job.attempts.get(victim.chunk, victim.node)?;
            (attempt.state == State::Running).then(|| node.demand(&job.request))
        });
        let freed = running.fold(Capacity::default(), |sum, demand| sum + demand);
        let is_chosen = |node, job, chunk| {
            chosen.iter().any(|it| (it.node, it.job, it.chunk) == (node, job, chunk))
        };
        let mut foreign_tasks = self.node_table.foreign_tasks(node, &claimant.request);
        node.slots_after(&claimant.request, freed) > 0
            && self.node_table.is_within_quota(node, &claimant.request)
            && foreign_tasks.all(|(node, task)| is_chosen(node, task.job, task.chunk))
            && !self.node_table.is_barred_by_ranks(node, &claimant.request)
            && claimant.would_take(now, node)
    }

    /// Stops the victims, and gives the room to the claimant. The node's queued chunks and
    /// reservations are dropped too, or they would take the room first.
    fn evict(&mut self, site: &mut SiteContext, id: JobId, node: NodeId, victims: Vec<Victim>) {
        let target = self.node_table.get(node).expect("it has an attempt");
        let queued = target.queued().map(|task| Victim { job: task.job, chunk: task.chunk, node });
        let victims: Vec<Victim> = queued.chain(victims).collect();
        let co_located: Vec<NodeId> =
            self.node_table.co_located(target).map(|it| it.hello.node).collect();
        co_located.into_iter().for_each(|node| self.node_table.unreserve(node));
        for Victim { job, chunk, node } in victims {
            self.with_job(site, job, |job, cx| job.preempt(cx, node, chunk));
        }
        self.with_job(site, id, |job, cx| _ = job.place_on(cx, node));
        if self.starvation.is_starved(id) {
            self.starvation.begin_hold(site.now, id);
            self.starvation.note_running(id, self.node_table.usage_of_job(id).running);
        }
        self.dispatch(site, None);
    }
}
