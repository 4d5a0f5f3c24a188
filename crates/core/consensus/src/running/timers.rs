//! Raft's timers, kept here in real time.
//!
//! The library counts ticks against fixed limits and draws its timeouts from the thread's own
//! generator. So it is never ticked: it is told when to beat, to count its quorum and to campaign.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{Peer, Rate, Time, planted::Bug};
use raft::{
    SnapshotStatus,
    eraftpb::{Message, MessageType},
};
use rand::Rng;

use super::Running;
use crate::{
    Machine,
    durable::{Index, Write},
    members::Identity,
    message::Body,
    node::Context,
    timing::{HEARTBEAT, SchedulingLag, Timing},
    witnesses,
};

/// Round trips change slowly, and ranking the voters costs more than a tick should.
const RETIME_EVERY: Duration = Duration::from_millis(250);

/// A leader applies nothing that its own disk lacks, so one whose disk hangs gives way. A sync
/// behind a large result can take seconds.
const DISK_PATIENCE: Duration = Duration::from_secs(10);

/// A snapshot is sent again if it has not arrived at this rate, in megabits a second.
const SLOWEST_SNAPSHOT_MBIT: f64 = 4.0;

/// The deadlines for heartbeats, elections, quorum checks and snapshots.
pub struct Timers {
    timing: Timing,
    lag: SchedulingLag,
    next_retime: Time,
    next_beat: Time,
    /// The leader that was last heard, and when; or when this replica started or led.
    leader: (Option<Peer>, Time),
    /// An election is under way, and gets until then.
    no_campaign_before: Time,
    /// While it leads. The next check follows by the patience of that time, and not of this.
    quorum_checked: Option<Time>,
    committed_at_check: Index,
    snapshots_due: BTreeMap<Identity, Time>,
}

impl Timers {
    pub fn new(now: Time) -> Self {
        Self {
            timing: Timing::default(),
            lag: SchedulingLag::new(now),
            next_retime: now,
            next_beat: now,
            leader: (None, now),
            no_campaign_before: now,
            quorum_checked: None,
            committed_at_check: 0,
            snapshots_due: BTreeMap::new(),
        }
    }

    pub fn silence(&self) -> Duration {
        self.timing.silence() + self.lag.allowance()
    }

    pub fn committed_a_while_ago(&self) -> Index {
        self.committed_at_check
    }

    pub fn heard_leader(&mut self, now: Time, leader: Peer) {
        self.leader = (Some(leader), now);
    }

    pub fn voted(&mut self, now: Time) {
        self.no_campaign_before = now + self.silence();
    }

    pub fn sent_snapshot(&mut self, now: Time, to: Identity, bytes: usize) {
        let transfer = Rate::from_mbit(SLOWEST_SNAPSHOT_MBIT).time_for(bytes as u64);
        self.snapshots_due.insert(to, now + self.silence() + transfer);
    }

    /// When the last leader is given up.
    fn lease_end(&self, context: &Context) -> Time {
        let (leader, heard) = self.leader;
        match leader {
            Some(peer) if context.network.reachable.contains(&peer) => heard + self.silence(),
            _ => heard + self.timing.silence_if_unreachable(),
        }
    }
}

impl<M: Machine> Running<M> {
    pub fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        self.timers.lag.tick(now);
        if due(&mut self.timers.next_retime, now, RETIME_EVERY) {
            let voters: Vec<Peer> = self.members.voting_peers().collect();
            self.timers.timing = Timing::new(&context.network, &voters);
        }
        self.timers.timing.note_queues(&context.network);
        match self.is_leader() {
            true => self.tick_as_leader(context),
            false => self.tick_as_follower(context),
        }
        self.keep_tie_breaker(context);
    }

    /// Keeps the disk's tie-breaker fit for the [witnesses] of the next start. Nothing is written during
    /// an election, which would have to wait for that.
    fn keep_tie_breaker(&mut self, context: &mut Context) {
        let others = self.members.voting_peers().filter(|&peer| peer != context.me);
        let others = others.map(|peer| (peer, context.clocks.is_in_touch(context.now, peer)));
        let named = self.durable().header.tie_breaker;
        let wanted = witnesses::tie_breaker(named, &others.collect());
        if wanted == named || self.leader().is_none() {
            return;
        }
        self.durable_mut().header.tie_breaker = wanted;
        let header = self.durable().header.clone();
        context.outbox.persist(context.now, Write::Append { header, entries: Vec::new() });
    }

    /// Raft ignores candidates while it has a leader's lease, which only its ticks would end.
    pub(super) fn end_lease_if_silent(&mut self, context: &Context) {
        // A little early, since the first candidate's request may overtake this replica's timer.
        if !self.is_leader() && context.now + HEARTBEAT >= self.timers.lease_end(context) {
            self.raft.raft.election_elapsed = self.raft.raft.election_timeout();
        }
    }

    fn tick_as_follower(&mut self, context: &mut Context) {
        let (now, timers) = (context.now, &mut self.timers);
        timers.quorum_checked = None;
        let lease_end = timers.lease_end(context);
        if now < lease_end {
            return;
        }
        self.raft.raft.leader_id = raft::INVALID_ID;
        let turn = timers.timing.turn();
        // Turns are taken after a split vote too, or those who voted together all stand together.
        let first_turn = lease_end.max(timers.no_campaign_before);
        let wait = turn * timers.timing.rank(context.me, timers.leader.0);
        let my_turn = match Bug::NoTurnsAfterVote.is_planted() {
            true => first_turn.max(lease_end + wait),
            false => first_turn + wait,
        };
        if now >= my_turn
            && self.raft.raft.promotable()
            && context.outbox.unsynced_since().is_none()
        {
            let jitter = turn.mul_f64(context.random.random_range(0.0..2.0));
            timers.no_campaign_before = now + timers.silence() + jitter;
            self.raft.campaign().expect("a voter may always campaign");
        }
        if due(&mut self.timers.next_beat, now, HEARTBEAT) {
            for peer in context.others(self.members.peers()) {
                context.outbox.send(self.durable(), peer, Body::Join { applied: self.applied() });
            }
        }
    }

    fn tick_as_leader(&mut self, context: &mut Context) {
        let now = context.now;
        self.timers.heard_leader(now, context.me);
        if due(&mut self.timers.next_beat, now, HEARTBEAT) {
            self.raft.ping();
        }
        for (to, _) in self.timers.snapshots_due.extract_if(.., |_, due| *due <= now) {
            self.raft.report_snapshot(to.0, SnapshotStatus::Failure);
        }
        if self.leading().is_some() {
            self.promote_learner(now);
        }
        let period = 2 * self.timers.silence();
        let checked = self.timers.quorum_checked.get_or_insert(now);
        if now - *checked >= period {
            *checked = now;
            self.review_leadership(context);
        }
    }

    fn review_leadership(&mut self, context: &Context) {
        let raft = &mut self.raft.raft;
        self.timers.committed_at_check = raft.raft_log.committed;
        let handover_failed = raft.lead_transferee.is_some();
        raft.abort_leader_transfer();
        let check = Message { msg_type: MessageType::MsgCheckQuorum, ..Message::default() };
        raft.step(check).expect("a leader may always count its quorum");
        if context.outbox.unsynced_since().is_some_and(|since| context.now - since > DISK_PATIENCE)
        {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        let successor = (self.timers.timing.far_better_than(context.me))
            .filter(|&peer| self.is_voting(peer, context.now))
            .find_map(|peer| self.members.identity_of(peer));
        if let Some(successor) = successor.filter(|_| self.is_leader() && !handover_failed) {
            self.raft.transfer_leader(successor.0);
        }
    }
}

fn due(next: &mut Time, now: Time, every: Duration) -> bool {
    let is_due = now >= *next;
    if is_due {
        *next = now + every;
    }
    is_due
}
