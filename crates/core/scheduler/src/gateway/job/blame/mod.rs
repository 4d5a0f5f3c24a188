//! Whether a job's failures at one site are the fault of a node or of the whole site, and where a
//! failed chunk is tried next.
//!
//! A chunk is never blamed here. That takes two sites, so it is the scheduler's decision.

mod health;
mod table;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
    time::Duration,
};

use gridspan_model::{Chunk, ChunkSet, HostId, NodeId, Time, planted::Bug};
use gridspan_protocol::message::{GivenUp, Hello};
use health::Health;
use table::{Evidence, Retry};

use super::attempts::Attempts;
use crate::tuning::{DEFAULT_WAIT, MAX_FAILURES};

/// Bounds a report.
const MOST_GIVEN_UP: usize = 256;
/// A reason carries a kernel's standard error, so only the first few chunks are reported with one.
const MOST_REASONS: usize = 8;

/// One job's failures at one site.
#[derive(Default)]
pub struct Blame {
    pub health: Health,
    /// Each chunk's, the oldest first, until it is computed here or elsewhere. No list is empty.
    failures: BTreeMap<Chunk, Vec<Failure>>,
    last_success: Time,
    /// How many of the job's chunks the scheduler has condemned.
    condemned: u64,
}

struct Failure {
    node: NodeId,
    host: HostId,
    at: Time,
    /// The node's previous chunk had succeeded.
    was_trusted: bool,
    why: String,
}

/// How many nodes and hosts can take the job's chunks.
#[derive(Clone, Copy, Default)]
pub struct UsableNodes {
    pub nodes: usize,
    pub hosts: usize,
}

/// The state of the site, as far as retries depend on it.
#[derive(Clone, Copy)]
pub struct Circumstances<'a> {
    pub now: Time,
    pub attempts: &'a Attempts,
    pub usable: UsableNodes,
    /// For how long a retry waits for a better node.
    pub retry_wait: Duration,
}

fn distinct<T: Ord>(failures: &[Failure], key: impl Fn(&Failure) -> T) -> BTreeSet<T> {
    failures.iter().map(key).collect()
}

impl Blame {
    pub fn failed_chunks(&self) -> impl Iterator<Item = Chunk> {
        self.failures.keys().copied()
    }

    pub fn has_failed(&self, chunk: Chunk) -> bool {
        self.failures.contains_key(&chunk)
    }

    pub fn any_failed(&self) -> bool {
        !self.failures.is_empty()
    }

    /// Says whether the node has just come to be blamed.
    pub fn fail(&mut self, now: Time, hello: &Hello, chunk: Chunk, why: String) -> bool {
        let was_trusted = self.health.trusts(hello.node);
        let is_blamed = self.health.fail(now, hello.node, chunk, &why);
        let failure = Failure { node: hello.node, host: hello.host, at: now, was_trusted, why };
        self.failures.entry(chunk).or_default().push(failure);
        is_blamed
    }

    /// If the site has been fixed, the failures since its last success say nothing of their chunks.
    /// Those before it stand, or a stretch of bad chunks would be tried for ever. Says whether it has.
    pub fn succeed(&mut self, now: Time, hello: &Hello) -> bool {
        let since = std::mem::replace(&mut self.last_success, now);
        let is_fixed = self.health.was_at_fault();
        if is_fixed {
            self.failures.retain(|_, all| all.iter().all(|failure| failure.at < since));
        }
        self.health.succeed(hello);
        is_fixed
    }

    /// A retry says nothing of its node, so only first attempts count as trials.
    pub fn review(&mut self, attempts: &Attempts) {
        let trials = attempts.running_within(..).filter(|it| !self.failures.contains_key(&it.0));
        self.health.review(trials.map(|(_, attempt)| (attempt.node, attempt.since)));
    }

    /// These chunks need no more attempts. Says whether any had been given up.
    pub fn forget(&mut self, chunks: impl RangeBounds<Chunk>) -> bool {
        let forgotten = self.failures.extract_if(chunks, |_, _| true);
        forgotten.filter(|(_, all)| all.len() >= MAX_FAILURES).count() > 0
    }

    /// If more chunks have been condemned, the nodes' failures may all have been theirs.
    pub fn note_condemned(&mut self, condemned: &ChunkSet) {
        if std::mem::replace(&mut self.condemned, condemned.count()) != self.condemned {
            condemned.ranges().for_each(|range| _ = self.forget(range));
            self.health.clear_suspicion();
        }
    }

    /// What the site's only node gave up says nothing of the chunks, and a newcomer should try them.
    /// Says whether it is such a newcomer.
    pub fn node_joined(&mut self, node: NodeId) -> bool {
        let is_second = self.health.knows_only_one_bad_node(node);
        if is_second {
            self.failures.retain(|_, all| distinct(all, |failure| failure.node).len() > 1);
            self.health.clear_suspicion();
        }
        is_second
    }

    fn evidence(&self, site: Circumstances, chunk: Chunk, failures: &[Failure]) -> Evidence {
        let is_given_up = failures.len() >= MAX_FAILURES;
        let age = site.now - failures.last().expect("no list is empty").at;
        let is_old = match is_given_up {
            true if Bug::OldFailuresCondemn.is_planted() => false,
            true => age > DEFAULT_WAIT && site.attempts.at(chunk).is_empty(),
            false => age > site.retry_wait && !Bug::RetryWaitsForEver.is_planted(),
        };
        // A node that computes other chunks has failed it or hangs in it, or no node here computes
        // any and none is about to.
        let is_conclusive = failures.iter().any(|it| it.was_trusted || self.health.trusts(it.node))
            || site.attempts.stragglers().contains(&chunk)
            || !self.health.may_succeed();
        let hosts = distinct(failures, |failure| failure.host);
        let choices = [
            (self.health.trusted_hosts().any(|it| !hosts.contains(&it)), Retry::TrustedOnOtherHost),
            (site.usable.hosts > hosts.len(), Retry::OtherHost),
            (site.usable.nodes > distinct(failures, |it| it.node).len(), Retry::OtherNode),
        ];
        let best = choices.into_iter().find(|it| it.0).map_or(Retry::Anywhere, |it| it.1);
        Evidence { is_given_up, is_old, is_conclusive, has_trusted: self.health.trusts_any(), best }
    }

    /// Whether the node may make the chunk's next attempt.
    pub fn allows(&self, site: Circumstances, chunk: Chunk, hello: &Hello) -> bool {
        let Some(failures) = self.failures.get(&chunk) else { return true };
        let is_on_other_host = failures.iter().all(|failure| failure.host != hello.host);
        match self.evidence(site, chunk, failures).retry() {
            Retry::Nowhere => false,
            Retry::Trusted => self.health.trusts(hello.node),
            Retry::TrustedOnOtherHost => is_on_other_host && self.health.trusts(hello.node),
            Retry::OtherHost => is_on_other_host,
            Retry::OtherNode => failures.iter().all(|failure| failure.node != hello.node),
            Retry::Anywhere => true,
        }
    }

    fn each_given_up(&self, site: Circumstances) -> impl Iterator<Item = (Chunk, Evidence)> {
        let given_up = self.failures.iter().filter(|(_, all)| all.len() >= MAX_FAILURES);
        given_up.map(move |(&chunk, all)| (chunk, self.evidence(site, chunk, all)))
    }

    /// The chunks that this site will not try again as things stand.
    pub fn exhausted(&self, site: Circumstances) -> ChunkSet {
        let exhausted = self.each_given_up(site).filter(|(_, it)| it.retry() == Retry::Nowhere);
        exhausted.map(|(chunk, _)| chunk..chunk + 1).collect()
    }

    /// Its part of a report.
    pub fn given_up(&self, site: Circumstances) -> BTreeMap<Chunk, GivenUp> {
        let describe = |(place, (chunk, Evidence { is_conclusive, .. }))| {
            let failures = &self.failures[&chunk];
            let nodes = distinct(failures, |failure| failure.node).len() as u64;
            let last = failures.last().filter(|_| place < MOST_REASONS).map(|it| it.why.clone());
            (chunk, GivenUp { nodes, is_conclusive, last })
        };
        self.each_given_up(site).take(MOST_GIVEN_UP).enumerate().map(describe).collect()
    }
}
