//! Every attempt at a job's chunks, and so the one owner of retries and speculation.
//!
//! ```text
//! Queued ──> Running ──> Failed          kept until the chunk is computed, here or elsewhere
//!    └──────────┴──────> (removed)       it succeeded, or was overtaken, preempted, recalled or lost
//! ```

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::{Bound, Range, RangeBounds},
    time::Duration,
};

use gridspan_catalog::tuning::{DEFAULT_WAIT, MAX_FAILURES};
use gridspan_model::{Chunk, ChunkSet, HostId, NodeId, Time, planted::Bug};
use gridspan_protocol::{
    message::{FailureCause, GivenUp, Hello, Preempted},
    reads::is_exclusion,
};

use super::health::Health;
use crate::gateway::slices::{Budget, Slice, Walk};

/// Bounds a report.
const MOST_GIVEN_UP: usize = 256;
/// A reason carries a kernel's standard error, so only the first few chunks are reported with one.
const MOST_REASONS: usize = 8;

/// One try at one chunk on one node.
#[derive(Debug)]
pub struct Attempt {
    pub node: NodeId,
    pub host: HostId,
    pub state: State,
    /// When it entered that state.
    pub since: Time,
    /// Another attempt at the chunk was under way when it began.
    pub is_speculative: bool,
    /// Another site had started the chunk.
    pub is_backup: bool,
}

/// Where an attempt stands.
#[derive(Debug, PartialEq)]
pub enum State {
    /// Dispatched, and waiting on its node for a slot.
    Queued,
    /// It holds a slot.
    Running,
    /// The kernel failed.
    Failed {
        /// The node's previous chunk had succeeded.
        was_trusted: bool,
        why: String,
    },
}

/// What is lost if an attempt is stopped, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    Speculation,
    PlaceInQueue,
    Work,
}

/// A live attempt's place in the order of preemption.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub loss: Loss,
    pub since: Reverse<Time>,
    pub chunk: Chunk,
    pub node: NodeId,
}

impl Attempt {
    /// Whether another attempt, here or elsewhere, is ahead of it.
    pub fn is_expendable(&self) -> bool {
        self.is_speculative || self.is_backup
    }

    fn place(&self, chunk: Chunk) -> Place {
        let loss = match self.state {
            _ if self.is_expendable() => Loss::Speculation,
            State::Queued => Loss::PlaceInQueue,
            _ => Loss::Work,
        };
        Place { loss, since: Reverse(self.since), chunk, node: self.node }
    }

    fn is_live(&self) -> bool {
        !matches!(self.state, State::Failed { .. })
    }
}

/// How many nodes and hosts can take the job's chunks.
#[derive(Clone, Copy, Default)]
pub struct UsableNodes {
    pub nodes: usize,
    pub hosts: usize,
}

/// The attempts at one job's chunks at one site.
#[derive(Default)]
pub struct Attempts {
    chunks: BTreeMap<Chunk, Vec<Attempt>>,
    /// The chunks with an attempt that is queued or running.
    live: ChunkSet,
    live_count: u64,
    /// Of every attempt that is queued or running.
    places: BTreeSet<Place>,
    /// The chunks whose last live attempt has ended, until that is taken note of.
    pub ended: Vec<Chunk>,
    /// The chunks with a failed attempt.
    failed: BTreeSet<Chunk>,
    /// The chunks whose attempts are all running late.
    stragglers: BTreeSet<Chunk>,
    /// The chunks that another site started first.
    backups: ChunkSet,
    pub preempted: Preempted,
}

impl Attempts {
    pub fn live_chunks(&self) -> &ChunkSet {
        &self.live
    }

    /// How many chunks have an attempt that is queued or running.
    pub fn live_count(&self) -> u64 {
        self.live_count
    }

    pub fn cheapest_first(&self, from: Option<Place>) -> impl Iterator<Item = Place> {
        self.places
            .range((from.map_or(Bound::Unbounded, Bound::Included), Bound::Unbounded))
            .copied()
    }

    /// The first attempts that wait on their nodes for a slot, the latest first.
    pub fn latest_queued(&self) -> impl Iterator<Item = Place> {
        let since = Reverse(Time(Duration::MAX));
        let first = Place { loss: Loss::PlaceInQueue, since, chunk: 0, node: NodeId(0) };
        self.cheapest_first(Some(first)).take_while(|place| place.loss == Loss::PlaceInQueue)
    }

    pub fn live_within(
        &self,
        chunks: impl RangeBounds<Chunk>,
    ) -> impl Iterator<Item = (Chunk, &Attempt)> {
        let all = self.chunks.range(chunks);
        all.flat_map(|(&chunk, all)| {
            all.iter().filter(|it| it.is_live()).map(move |it| (chunk, it))
        })
    }

    /// The next chunks of a walk over all that have attempts.
    pub fn next_chunks(&self, walk: &mut Walk<Chunk>, budget: &mut Budget) -> Option<Slice<Chunk>> {
        walk.next_slice(budget, |chunks| self.chunks.range(chunks).map(|(&chunk, _)| (chunk, 1)))
    }

    pub fn live_at(&self, chunk: Chunk) -> impl Iterator<Item = &Attempt> {
        self.all_at(chunk).filter(|attempt| attempt.is_live())
    }

    pub fn get(&self, chunk: Chunk, node: NodeId) -> Option<&Attempt> {
        self.live_at(chunk).find(|attempt| attempt.node == node)
    }

    fn all_at(&self, chunk: Chunk) -> impl DoubleEndedIterator<Item = &Attempt> + Clone {
        self.chunks.get(&chunk).into_iter().flatten()
    }

    fn failures(&self, chunk: Chunk) -> impl DoubleEndedIterator<Item = &Attempt> + Clone {
        self.all_at(chunk).filter(|attempt| !attempt.is_live())
    }

    /// Whether the chunk's next attempt would be a retry or a speculative one.
    pub fn is_repeat(&self, chunk: Chunk) -> bool {
        self.chunks.contains_key(&chunk)
    }

    pub fn is_backup(&self, chunk: Chunk) -> bool {
        self.backups.contains(chunk)
    }

    pub fn has_failed(&self, chunk: Chunk) -> bool {
        self.failed.contains(&chunk)
    }

    pub fn any_failed(&self) -> bool {
        !self.failed.is_empty()
    }

    /// The chunks that may be due a retry or a speculative attempt.
    pub fn repeats(&self) -> impl Iterator<Item = Chunk> {
        self.failed.union(&self.stragglers).copied()
    }

    pub fn begin(&mut self, now: Time, chunk: Chunk, hello: &Hello) {
        assert!(
            self.get(chunk, hello.node).is_none(),
            "a node has one attempt at a chunk at a time"
        );
        let (node, host, is_speculative) = (hello.node, hello.host, self.live.contains(chunk));
        let attempt = Attempt {
            node,
            host,
            state: State::Queued,
            since: now,
            is_speculative,
            is_backup: self.backups.contains(chunk),
        };
        self.places.insert(attempt.place(chunk));
        self.chunks.entry(chunk).or_default().push(attempt);
        self.live.insert(chunk..chunk + 1);
        self.live_count += u64::from(!is_speculative);
        self.stragglers.remove(&chunk);
    }

    /// The attempt has got its slot, unless it has ended already.
    pub fn start(&mut self, now: Time, chunk: Chunk, node: NodeId) {
        let mut all = self.chunks.get_mut(&chunk).into_iter().flatten();
        if let Some(attempt) = all.find(|it| it.node == node && it.state == State::Queued) {
            self.places.remove(&attempt.place(chunk));
            (attempt.state, attempt.since) = (State::Running, now);
            self.places.insert(attempt.place(chunk));
        }
    }

    /// Ends an attempt without blaming it.
    pub fn end(&mut self, chunk: Chunk, node: NodeId) -> Option<Attempt> {
        let all = self.chunks.get_mut(&chunk)?;
        let ended = all.remove(all.iter().position(|it| it.node == node && it.is_live())?);
        self.places.remove(&ended.place(chunk));
        if let Some(oldest) = all.iter_mut().find(|attempt| attempt.is_live()) {
            self.places.remove(&oldest.place(chunk));
            oldest.is_speculative = false;
            self.places.insert(oldest.place(chunk));
            return Some(ended);
        }
        if all.is_empty() {
            self.chunks.remove(&chunk);
        }
        self.live.remove(chunk..chunk + 1);
        self.live_count -= 1;
        self.ended.push(chunk);
        self.stragglers.remove(&chunk);
        Some(ended)
    }

    /// Records an ended attempt as failed.
    pub fn fail(
        &mut self,
        now: Time,
        chunk: Chunk,
        ended: Attempt,
        was_trusted: bool,
        why: String,
    ) {
        let state = State::Failed { was_trusted, why };
        self.chunks.entry(chunk).or_default().push(Attempt { state, since: now, ..ended });
        self.failed.insert(chunk);
    }

    /// Forgets the failures of chunks that need no more attempts. Says whether any was given up.
    pub fn settle(&mut self, chunks: Range<Chunk>) -> bool {
        let any_given_up = self.failed.range(chunks.clone()).any(|&chunk| self.is_given_up(chunk));
        self.forget_failures(chunks);
        any_given_up
    }

    /// Forgets these chunks' failures, which were not the chunks' fault.
    pub fn forget_failures(&mut self, chunks: Range<Chunk>) {
        for chunk in self.failed.extract_if(chunks, |_| true) {
            let all = self.chunks.extract_if(chunk..=chunk, |_, all| {
                all.retain(Attempt::is_live);
                all.is_empty()
            });
            all.for_each(drop);
        }
    }

    /// Forgets all the failures of each chunk that has failed since then.
    pub fn forget_failures_since(&mut self, then: Time) {
        for chunk in self.failed.clone() {
            if self.failures(chunk).any(|it| it.since >= then) {
                self.forget_failures(chunk..chunk + 1);
            }
        }
    }

    /// Forgets the failures of each chunk that has failed on no second node, present or gone.
    pub fn forget_failures_on_one_node(&mut self) {
        for chunk in self.failed.clone() {
            if BTreeSet::from_iter(self.failures(chunk).map(|it| it.node)).len() == 1 {
                self.forget_failures(chunk..chunk + 1);
            }
        }
    }

    pub fn set_backups(&mut self, backups: ChunkSet) {
        let earlier = std::mem::replace(&mut self.backups, backups);
        let changed =
            earlier.clone().without(&self.backups).with(&self.backups.clone().without(&earlier));
        for range in changed.ranges() {
            for (&chunk, all) in self.chunks.range_mut(range) {
                for attempt in all.iter_mut().filter(|it| it.is_live()) {
                    self.places.remove(&attempt.place(chunk));
                    attempt.is_backup = self.backups.contains(chunk);
                    self.places.insert(attempt.place(chunk));
                }
            }
        }
    }

    /// A chunk has one speculative attempt at a time at one site.
    pub fn set_stragglers(&mut self, late: impl Iterator<Item = Chunk>) {
        let open = late.filter(|&chunk| self.live_at(chunk).count() == 1);
        self.stragglers = open.collect();
    }

    pub fn stragglers(&self) -> impl Iterator<Item = Chunk> {
        self.stragglers.iter().copied()
    }

    /// The chunks that this site will not try again as things stand.
    pub fn exhausted(&self, now: Time, health: &Health) -> impl Iterator<Item = Chunk> {
        self.failed.iter().copied().filter(move |&chunk| {
            self.is_given_up(chunk)
                && !self.are_failures_old(now, chunk)
                && (self.is_conclusive(chunk, health) || !health.trusts_any())
        })
    }

    fn is_given_up(&self, chunk: Chunk) -> bool {
        self.failures(chunk).count() >= MAX_FAILURES
    }

    /// What made the chunk fail may have passed, so it is tried again if the scheduler has left it here.
    fn are_failures_old(&self, now: Time, chunk: Chunk) -> bool {
        self.all_at(chunk).all(|it| !it.is_live() && now - it.since > DEFAULT_WAIT)
            && !Bug::OldFailuresCondemn.is_planted()
    }

    /// Whether the chunk's failures are not the fault of single nodes: a node that computes other
    /// chunks failed it too, or no node here does and none is about to.
    fn is_conclusive(&self, chunk: Chunk, health: &Health) -> bool {
        let on_good_node = |attempt: &Attempt| match attempt.state {
            State::Failed { was_trusted, .. } => was_trusted || health.trusts(attempt.node),
            State::Queued | State::Running => self.stragglers.contains(&chunk),
        };
        self.all_at(chunk).any(on_good_node) || !health.may_succeed()
    }

    /// Whether the node may make the chunk's next attempt. A bad node fails fast and is always
    /// free, so a retry waits, for up to `retry_wait`, for the node that is likeliest to succeed.
    pub fn allows(
        &self,
        (now, retry_wait): (Time, Duration),
        chunk: Chunk,
        hello: &Hello,
        health: &Health,
        usable: UsableNodes,
    ) -> bool {
        let failures = self.failures(chunk);
        if self.get(chunk, hello.node).is_some() {
            return false;
        }
        if self.is_given_up(chunk) {
            return health.trusts(hello.node) && !self.is_conclusive(chunk, health)
                || self.are_failures_old(now, chunk);
        }
        let has_waited = |since| now - since > retry_wait && !Bug::RetryWaitsForEver.is_planted();
        if failures.clone().next_back().is_none_or(|last| has_waited(last.since)) {
            return true;
        }
        let hosts: BTreeSet<HostId> = failures.clone().map(|attempt| attempt.host).collect();
        let nodes: BTreeSet<NodeId> = failures.map(|attempt| attempt.node).collect();
        if health.trusted_hosts().any(|host| !hosts.contains(&host)) {
            health.trusts(hello.node) && !hosts.contains(&hello.host)
        } else if usable.hosts > hosts.len() {
            !hosts.contains(&hello.host)
        } else {
            usable.nodes <= nodes.len() || !nodes.contains(&hello.node)
        }
    }

    pub fn given_up(&self, health: &Health) -> BTreeMap<Chunk, GivenUp> {
        let chunks = self.failed.iter().copied().filter(|&chunk| self.is_given_up(chunk));
        let describe = |(place, chunk)| {
            let nodes: BTreeSet<NodeId> = self.failures(chunk).map(|it| it.node).collect();
            let last = self.failures(chunk).rev().find_map(|attempt| match &attempt.state {
                State::Failed { why, .. } if place < MOST_REASONS => Some(why.clone()),
                _ => None,
            });
            let is_conclusive = self.is_conclusive(chunk, health);
            let is_excluded = |attempt: &Attempt| matches!(&attempt.state, State::Failed { why, .. } if is_exclusion(why));
            let cause = match self.failures(chunk).any(is_excluded) {
                true => FailureCause::OtherFiles,
                false => FailureCause::Kernel,
            };
            (chunk, GivenUp { nodes: nodes.len() as u64, is_conclusive, cause, last })
        };
        chunks.take(MOST_GIVEN_UP).enumerate().map(describe).collect()
    }

    /// Asserts that the indexes agree with the attempts. Returns how many are queued or running.
    pub fn check(&self) -> usize {
        let live = self.chunks.values().filter(|all| all.iter().any(Attempt::is_live)).count();
        assert!(live as u64 == self.live_count && self.live.count() == self.live_count);
        assert!(self.failed.iter().all(|&chunk| self.failures(chunk).next().is_some()));
        assert!(self.stragglers().all(|chunk| self.live.contains(chunk)));
        assert_eq!(self.live_within(..).count(), self.places.len());
        self.places.len()
    }
}
