//! Whether one job's failures are the fault of a node, or of the whole site.
//!
//! A chunk is never blamed here. That takes two sites, so it is the scheduler's decision.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_catalog::tuning::{FIRST_BACKOFF, LONGEST_BACKOFF, MAX_FAILURES};
use gridspan_model::{Chunk, HostId, NodeId, Time};
use gridspan_protocol::message::Hello;

/// What the nodes of a site have shown that they can do with one job's kernel.
#[derive(Default)]
pub struct Health {
    /// The nodes whose last chunk succeeded.
    trusted: BTreeMap<NodeId, HostId>,
    /// The nodes whose last chunk failed.
    suspects: BTreeMap<NodeId, Suspect>,
    /// Nodes with trouble of their own, such as a full disk, and until when they are left alone.
    faulty: BTreeMap<NodeId, Time>,
    /// The chunks that have failed since the site's last success; at most `MAX_FAILURES` of them.
    failed_chunks: BTreeSet<Chunk>,
    /// Since that success, another site has computed a chunk that this one gave up.
    succeeded_elsewhere: bool,
    /// Where and why an attempt last failed.
    last: String,
    /// Some attempt is running that may yet show its node to be good.
    has_trials: bool,
    was_at_fault: bool,
}

struct Suspect {
    since: Time,
    /// The chunks that it has failed since then; at most `MAX_FAILURES` of them.
    failed_chunks: BTreeSet<Chunk>,
    backoff: Duration,
    backed_off_until: Time,
}

fn add_failure(failed_chunks: &mut BTreeSet<Chunk>, chunk: Chunk) {
    failed_chunks.extend((failed_chunks.len() < MAX_FAILURES).then_some(chunk));
}

impl Health {
    pub fn trusts(&self, node: NodeId) -> bool {
        self.trusted.contains_key(&node)
    }

    pub fn trusts_any(&self) -> bool {
        !self.trusted.is_empty()
    }

    /// A host may be named more than once.
    pub fn trusted_hosts(&self) -> impl Iterator<Item = HostId> {
        self.trusted.values().copied()
    }

    pub fn suspects(&self, node: NodeId) -> bool {
        self.suspects.contains_key(&node)
    }

    /// Whether just one node has tried the job, and failed, and it is not the `newcomer`.
    pub fn knows_only_one_bad_node(&self, newcomer: NodeId) -> bool {
        !self.trusts_any() && self.suspects.len() == 1 && !self.suspects(newcomer)
    }

    /// Whether some node computes the job's chunks, or may be about to.
    pub fn may_succeed(&self) -> bool {
        self.trusts_any() || self.has_trials
    }

    /// Why the kernel seems unable to run at this site at all.
    pub fn site_fault(&self) -> Option<&str> {
        let is_blamed = self.failed_chunks.len() >= MAX_FAILURES || self.succeeded_elsewhere;
        (is_blamed && !self.may_succeed()).then_some(&self.last)
    }

    /// Whether the site has seemed so since its last success.
    pub fn was_at_fault(&self) -> bool {
        self.was_at_fault
    }

    /// A node is backed off only so that better ones get the chunks. At a site that is itself at
    /// fault there are none, and the scheduler sends only the chunks that it wants tried.
    pub fn is_backed_off(&self, now: Time, node: NodeId) -> bool {
        self.faulty.get(&node).is_some_and(|&until| now < until)
            || self.suspects.get(&node).is_some_and(|suspect| now < suspect.backed_off_until)
                && self.site_fault().is_none()
    }

    pub fn succeed(&mut self, hello: &Hello) {
        self.trusted.insert(hello.node, hello.host);
        self.suspects.remove(&hello.node);
        self.was_at_fault = false;
        self.failed_chunks.clear();
        self.succeeded_elsewhere = false;
    }

    /// Says whether the node has just come to be blamed.
    pub fn fail(&mut self, now: Time, node: NodeId, chunk: Chunk, where_and_why: &str) -> bool {
        self.trusted.remove(&node);
        // Until the next review shows that nothing else is running.
        self.has_trials |= self.site_fault().is_none();
        add_failure(&mut self.failed_chunks, chunk);
        where_and_why.clone_into(&mut self.last);
        let suspect = self.suspects.entry(node).or_insert_with(|| Suspect {
            since: now,
            failed_chunks: BTreeSet::new(),
            backoff: Duration::ZERO,
            backed_off_until: now,
        });
        add_failure(&mut suspect.failed_chunks, chunk);
        if suspect.failed_chunks.len() < MAX_FAILURES || now < suspect.backed_off_until {
            return false;
        }
        suspect.backoff = (2 * suspect.backoff).clamp(FIRST_BACKOFF, LONGEST_BACKOFF);
        suspect.backed_off_until = now + suspect.backoff;
        suspect.backoff == FIRST_BACKOFF
    }

    /// Another site has computed a chunk that this one gave up.
    pub fn note_success_elsewhere(&mut self) {
        self.succeeded_elsewhere = !self.failed_chunks.is_empty();
    }

    /// Chunks have been condemned, so the failures may all have been theirs.
    pub fn clear_suspicion(&mut self) {
        self.suspects.clear();
        self.failed_chunks.clear();
        self.succeeded_elsewhere = false;
    }

    /// Its node set has failed at another node, which proves nothing about this one either way.
    pub fn distrust(&mut self, node: NodeId) {
        self.trusted.remove(&node);
    }

    /// No verdict on a chunk may wait for a node whose host cannot run it.
    pub fn trust_only_on(&mut self, can_run: impl Fn(HostId) -> bool) {
        self.trusted.retain(|_, host| can_run(*host));
    }

    pub fn back_off(&mut self, now: Time, node: NodeId) {
        self.trusted.remove(&node);
        self.faulty.insert(node, now + FIRST_BACKOFF);
    }

    pub fn lose(&mut self, node: NodeId) {
        self.trusted.remove(&node);
        self.suspects.remove(&node);
        self.faulty.remove(&node);
    }

    /// `running` has the node and the start of each attempt at a chunk that has not failed.
    pub fn review(&mut self, mut running: impl Iterator<Item = (NodeId, Time)>) {
        self.has_trials = running.any(|(node, start)| {
            self.suspects.get(&node).is_none_or(|suspect| start < suspect.since)
        });
        self.was_at_fault |= self.site_fault().is_some();
    }
}
