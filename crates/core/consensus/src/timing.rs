//! Timeouts, from measured round trips.

use std::{collections::BTreeSet, time::Duration};

use gridspan_model::{Network, Peer, Site, Time};

/// Heartbeats are a few dozen bytes on the control connections, so they can be frequent.
pub const HEARTBEAT: Duration = Duration::from_millis(100);

/// The timeout at a round trip of zero: three lost heartbeats, or a busy machine.
const PATIENCE: Duration = Duration::from_millis(400);

/// Stands for a round trip that has not been measured: across an ocean.
const UNMEASURED: Duration = Duration::from_millis(150);

/// What an election takes besides its round trips: two syncs, and the ticks' coarseness.
const ELECTION_WORK: Duration = Duration::from_millis(60);

/// A change of leader costs the scheduler its plan, so a small gain is not worth one.
const WORTH_A_HANDOVER: Duration = Duration::from_millis(20);

/// A sick voter is ranked as if it were this much further away, so it leads only if all are sick.
const SICK_HANDICAP: Duration = Duration::from_secs(2);

/// A route that is this much longer than the quickest may be the one that messages take.
const ROUTE_NOISE: Duration = Duration::from_millis(4);

/// One stall adds at most this to the patience, so that a replica that was frozen soon has its usual timeouts again.
const MOST_A_STALL: Duration = Duration::from_millis(500);
/// A leader that dies among starved replicas is still replaced within 3 s.
const MOST_LAG: Duration = Duration::from_millis(1500);
/// The allowance shrinks by one second in this many.
const LAG_MEMORY: u32 = 10;

/// How late this process has been running. A process that is short of CPU cannot tell a silent peer
/// from its own delay, and without this allowance would depose leader after leader.
pub struct SchedulingLag {
    ticked: Time,
    allowance: Duration,
}

impl SchedulingLag {
    pub fn new(now: Time) -> Self {
        Self { ticked: now, allowance: Duration::ZERO }
    }

    pub fn tick(&mut self, now: Time) {
        let gap = now - std::mem::replace(&mut self.ticked, now);
        let stall = gap.saturating_sub(HEARTBEAT).min(MOST_A_STALL);
        self.allowance = MOST_LAG.min(self.allowance.saturating_sub(gap / LAG_MEMORY) + stall);
    }

    pub fn allowance(&self) -> Duration {
        self.allowance
    }
}

/// The timeouts and the order of candidates that follow from the voters' round trips.
#[derive(Default)]
pub struct Timing {
    /// The longest round trip between two voters.
    widest: Duration,
    /// The sites through which the voters' messages pass, their own included.
    on_routes: BTreeSet<Site>,
    /// The longest queue between two of those.
    queue: Duration,
    /// The reachable voters, with the time in which each hears a majority, quickest first.
    ranking: Vec<(Duration, Peer)>,
}

impl Timing {
    pub fn new(network: &Network, voters: &[Peer]) -> Self {
        let is_up = |peer: &&Peer| network.reachable.contains(peer);
        let mut timing = Self::default();
        let has_healthy_voter =
            voters.iter().filter(is_up).any(|&voter| !network.sick.is_sick(voter));
        let round_trips: Vec<_> =
            voters.iter().filter(is_up).map(|&up| (up, network.round_trips(up.site))).collect();
        for &(voter, ref from_voter) in &round_trips {
            for (other, from_other) in &round_trips {
                let Some(&quickest) = from_voter.get(&other.site) else { continue };
                let is_on_route = |site: &&Site| {
                    let through = from_other.get(site).map(|&rest| from_voter[site] + rest);
                    through.is_some_and(|through| through <= quickest + ROUTE_NOISE)
                };
                timing.on_routes.extend(from_voter.keys().filter(is_on_route));
            }
            let to = |other: &Peer| from_voter.get(&other.site).copied().unwrap_or(UNMEASURED);
            let mut trips: Vec<Duration> = voters.iter().filter(is_up).map(to).collect();
            trips.sort();
            timing.widest = timing.widest.max(trips[trips.len() - 1]);
            let quorum = trips.get(voters.len() / 2).copied().unwrap_or(UNMEASURED);
            let is_passed_over = has_healthy_voter && network.sick.is_sick(voter);
            timing.ranking.push((quorum + SICK_HANDICAP * is_passed_over.into(), voter));
        }
        timing.ranking.sort();
        timing
    }

    /// Called at every tick, since a queue can outgrow the timeouts in less time than they last.
    pub fn note_queues(&mut self, network: &Network) {
        let is_on_route = |(from, to): &(Site, Site)| {
            self.on_routes.contains(from) && self.on_routes.contains(to)
        };
        let queues = network.queues.iter().filter(|(link, _)| is_on_route(link));
        self.queue = queues.map(|(_, &queue)| queue).max().unwrap_or_default();
    }

    /// The silence after which a peer is taken for dead: time to send a lost packet again, twice.
    pub fn silence(&self) -> Duration {
        PATIENCE + 3 * (self.widest + self.queue)
    }

    /// The same, once the fabric has lost the peer too.
    pub fn silence_if_unreachable(&self) -> Duration {
        2 * HEARTBEAT + self.widest
    }

    /// Time enough for one candidate to win, before the next one tries.
    pub fn turn(&self) -> Duration {
        ELECTION_WORK + 2 * self.ranking.first().map_or(UNMEASURED, |&(quorum, _)| quorum)
    }

    /// How many voters should try before this one, leaving out the leader that has gone silent.
    pub fn rank(&self, me: Peer, silent: Option<Peer>) -> u32 {
        let peers = self.ranking.iter().map(|&(_, peer)| peer);
        peers.take_while(|&peer| peer != me).filter(|&peer| Some(peer) != silent).count() as u32
    }

    /// The voters that hear a majority far sooner than this one, quickest first.
    pub fn far_better_than(&self, me: Peer) -> impl Iterator<Item = Peer> {
        let mine = self.ranking.iter().find(|&&(_, peer)| peer == me).map(|&(quorum, _)| quorum);
        let better = move |quorum| mine.is_some_and(|mine| 2 * quorum + WORTH_A_HANDOVER < mine);
        self.ranking.iter().filter(move |&&(quorum, _)| better(quorum)).map(|&(_, peer)| peer)
    }
}
