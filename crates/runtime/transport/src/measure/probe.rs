//! When a gateway fills its links with padding, to measure them and to warm their connections.
//!
//! New links are probed in turns, each until its rate stops growing. Then all run together
//! until it is plain whether they share an uplink. Later, a link that has become slow, or
//! is busy, is tried again now and then, unless real traffic is filling it already. Those retries
//! can be rationed, for the sake of traffic that must not bring much more than itself into a site.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{Rate, Time};

use super::{Meter, scaled, total, uplink};
use crate::frame::Incarnation;

/// All links run together for at least two round trips and twice this, and then for the uplinks' window.
const TOGETHER: Duration = Duration::from_millis(100);

/// A link is best probed alone, since others may take from an uplink that it shares. A gateway with
/// more links than this probes several at once, so that its first measurement takes no more turns.
const MOST_TURNS: usize = 8;

const LONGEST_PROBE: Duration = Duration::from_secs(3);

/// The first measurement ends this long after its padding, which queues and sockets still hold.
const DRAINING: Duration = Duration::from_millis(500);

/// A link looks slow below this share of its best.
const SLOW: f64 = 0.7;

/// Below this share, plans may leave it idle, and nothing but a probe would show that it is back.
/// So its retries are never rationed.
const COLLAPSED: f64 = 0.25;

/// A link is busy when it carries this share of its capacity for this long.
const BUSY: f64 = 0.6;
const BUSY_WINDOW: Duration = Duration::from_millis(1500);

/// A first result below this share of the other direction's gets a second probe.
const DOUBTFUL: f64 = 0.85;

/// A probe begins a little below this, 20 Mb/s. A stall at either end, which is common while hosts
/// start, looks like a queue and holds it there. So a new link gets this long to do better.
const STALLED_RATE: Rate = Rate { bytes_per_second: 2.5e6 };
const LONGEST_STALL: Duration = Duration::from_millis(1800);

/// A probe that finds this many times as much as the last is followed by another.
const CONTRADICTION: f64 = 1.3;

/// The pause before a slow link is retried. It doubles each time, up to the longest.
const FIRST_RETRY: Duration = Duration::from_secs(3);
const LONGEST_RETRY: Duration = Duration::from_secs(120);

/// A link that carries this gateway's bulk.
pub struct ProbeTarget<'a> {
    pub to: Incarnation,
    pub meter: &'a mut Meter,
    /// Its connections for bulk. Zero until all that it needs are up.
    pub lanes: usize,
    /// The capacity of the other direction.
    pub reverse: Option<Rate>,
}

/// Decides which of a gateway's links to fill with padding, and when.
#[derive(Default)]
pub struct Prober {
    /// The links that are having their turn, and since when.
    turns: BTreeMap<Incarnation, Time>,
    together_since: Option<Time>,
    padded_at: Time,
    records: BTreeMap<Incarnation, Record>,
    /// A link has not run with the others since its first measurement last found more.
    together_due: bool,
    /// The links have been seen to share a cap, so running them together shows no more.
    pub has_met_cap: bool,
    /// Retries wait for the longest pause while this is set, and for the shortest after that.
    pub rationed: bool,
    rationed_until: Time,
}

#[derive(Clone, Copy)]
struct Record {
    /// With more connections than it was probed with, a link may carry more.
    lanes: usize,
    checked_at: Time,
    retry_after: Duration,
    slow: bool,
    /// The first measurement needs another probe, whatever the other direction shows.
    unconfirmed: bool,
    stage: Stage,
}

/// How far a link's first measurement has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    ProbedOnce,
    ProbedTwice,
    Over,
}

impl Prober {
    /// Links are taken in the order given.
    pub fn advance(&mut self, now: Time, links: &mut [ProbeTarget]) {
        self.records.retain(|to, _| links.iter().any(|link| link.to == *to));
        links.iter().for_each(|link| self.note_real_traffic(now, link));
        if self.rationed {
            self.rationed_until = now + FIRST_RETRY;
        }
        self.together_since.take_if(|since| has_run_enough(now - *since, links, self.has_met_cap));
        for (to, since) in std::mem::take(&mut self.turns) {
            let link = links.iter_mut().find(|link| link.to == to);
            if link.is_some_and(|link| !self.conclude(now, now - since, link)) {
                self.turns.insert(to, since);
            }
        }
        if !self.fills_all() {
            self.begin_probes(now, links);
        }
        if self.fills_all() || !self.turns.is_empty() {
            self.padded_at = now;
        } else if now - self.padded_at >= DRAINING && !self.together_due {
            // Until the other direction is known, a second probe may yet be called for.
            for link in links.iter().filter(|link| link.reverse.is_some()) {
                self.records.entry(link.to).and_modify(|record| record.stage = Stage::Over);
            }
        }
    }

    pub fn fills(&self, link: Incarnation) -> bool {
        self.fills_all() || self.turns.contains_key(&link)
    }

    pub fn fills_all(&self) -> bool {
        self.together_since.is_some()
    }

    pub fn has_probed(&self, link: Incarnation) -> bool {
        self.records.get(&link).is_some_and(|record| record.stage == Stage::Over)
    }

    fn note_real_traffic(&mut self, now: Time, link: &ProbeTarget) {
        let Some(record) = self.records.get_mut(&link.to) else { return };
        let capacity = link.meter.capacity().unwrap_or_default();
        let slow = capacity < scaled(link.meter.best(), SLOW);
        if slow && !record.slow {
            record.retry_after = FIRST_RETRY;
        }
        // A plan made from too low an estimate keeps the link busy, yet never fills it.
        let busy = link.meter.link_rate_over(BUSY_WINDOW) > scaled(capacity, BUSY);
        record.slow = slow;
        if !(slow || busy) || link.meter.saturated_for(uplink::WINDOW) {
            record.checked_at = now;
        }
    }

    fn conclude(&mut self, now: Time, elapsed: Duration, link: &mut ProbeTarget) -> bool {
        let at_last = (elapsed >= LONGEST_PROBE).then(|| link.meter.link_rate_over(BUSY_WINDOW));
        let may_be_stalled = elapsed < LONGEST_STALL && !self.has_probed(link.to);
        let settled = link
            .meter
            .settled_rate(elapsed)
            .filter(|rate| *rate >= STALLED_RATE || !may_be_stalled);
        let Some(rate) = settled.or(at_last) else { return false };
        let before = link.meter.capacity();
        self.together_due |= before.is_none_or(|before| {
            !self.has_probed(link.to) && !self.has_met_cap && rate > scaled(before, CONTRADICTION)
        });
        link.meter.raise(rate);
        let first = Record {
            lanes: link.lanes,
            checked_at: now,
            retry_after: FIRST_RETRY,
            slow: false,
            unconfirmed: false,
            stage: Stage::ProbedOnce,
        };
        let again = |earlier: &Record| Record {
            retry_after: (earlier.retry_after * 2).min(LONGEST_RETRY),
            slow: earlier.slow,
            unconfirmed: earlier.stage != Stage::Over
                && rate > scaled(before.unwrap_or(rate), CONTRADICTION),
            stage: earlier.stage.max(Stage::ProbedTwice),
            ..first
        };
        self.records.insert(link.to, self.records.get(&link.to).map_or(first, again));
        true
    }

    fn begin_probes(&mut self, now: Time, links: &[ProbeTarget]) {
        let due = |link: &&ProbeTarget| match self.records.get(&link.to) {
            Some(record) => record.is_due(now, link, now < self.rationed_until),
            None => link.lanes > 0,
        };
        // New links go first, so that what spoilt a probe has time to pass.
        let checked_at = |link: &&ProbeTarget| self.records.get(&link.to).map(|it| it.checked_at);
        let resting = links.iter().filter(|link| !self.turns.contains_key(&link.to));
        let mut waiting = Vec::from_iter(resting.filter(due));
        waiting.sort_by_key(checked_at);
        let room = links.len().div_ceil(MOST_TURNS).saturating_sub(self.turns.len());
        self.turns.extend(waiting.iter().take(room).map(|link| (link.to, now)));
        if !self.turns.is_empty() {
            return;
        }
        let all_probed = links.iter().all(|link| self.records.contains_key(&link.to));
        if all_probed && std::mem::take(&mut self.together_due) && links.len() > 1 {
            self.together_since = Some(now);
        }
    }
}

/// Links that are held back and fall short have shown nothing yet: their windows may still be growing.
fn has_run_enough(elapsed: Duration, links: &[ProbeTarget], has_met_cap: bool) -> bool {
    let meters = || links.iter().map(|link| &*link.meter);
    let longest = meters().map(Meter::round_trip).max().unwrap_or_default();
    let shortest_run = (longest + TOGETHER) * 2 + uplink::WINDOW;
    let rate = total(meters().map(|meter| meter.link_rate_over(uplink::WINDOW)));
    let is_open = !has_met_cap
        && uplink::falls_short(rate, total(meters().map(Meter::best)))
        && meters().filter(|meter| meter.is_held_back(elapsed)).count() >= 2;
    elapsed >= shortest_run + if is_open { LONGEST_PROBE } else { Duration::ZERO }
}

impl Record {
    fn is_due(&self, now: Time, link: &ProbeTarget, rationed: bool) -> bool {
        // Most links are the same both ways, and a busy machine can spoil a probe.
        let doubtful =
            link.reverse.is_some_and(|reverse| link.meter.best() < scaled(reverse, DOUBTFUL));
        let rationed =
            rationed && link.meter.capacity() >= Some(scaled(link.meter.best(), COLLAPSED));
        link.lanes > self.lanes
            || self.unconfirmed
            || (doubtful && self.stage == Stage::ProbedOnce)
            || now - self.checked_at > if rationed { LONGEST_RETRY } else { self.retry_after }
    }
}
