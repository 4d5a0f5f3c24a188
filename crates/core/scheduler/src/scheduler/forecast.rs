//! Turns the sites' reports and the measured links into a plan, and the plan into shares.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::{
    View,
    tuning::{
        INPUT_PER_PARTIAL, JITTER, LONG_WAIT, LONGEST_UNSAVED_S, NEGLIGIBLE_BYTES, OVERHEAD,
        SLOW_ROUND,
    },
};
use gridspan_model::{ChunkSet, Network, Rate, Site, Time};
use gridspan_planner::{FinaleChoice, Flows, Footprint, Move, Plan, Problem, Slots, open_links};
use gridspan_protocol::message::LARGE_BYTES;

use super::{job::ScheduledJob, planning::Question, reducers::ReducerSelection, share::Share};

/// How many of each site's paces are kept. The next job starts from their median.
const MOST_PACES: usize = 256;

/// Work is saved once a day even over a link that is all but cut.
const LONGEST_INTERVAL_S: f64 = 86_400.0;

/// What a job asks of the network for every site, worked out once.
pub(super) struct Routes<'a> {
    network: &'a Network,
    pub flows: Flows,
    /// From the site that has the job's files.
    round_trips: BTreeMap<Site, Duration>,
}

impl ScheduledJob {
    pub(super) fn routes<'a>(&self, network: &'a Network) -> Routes<'a> {
        let home = self.work.files_at().or(self.sources.first().map(|source| source.site));
        let round_trips = home.map(|home| network.round_trips(home)).unwrap_or_default();
        Routes { network, flows: Flows::of(network), round_trips }
    }

    /// What a chunk has lately come to on the links, after compression.
    fn sent_bytes(&self) -> u64 {
        let parts: Vec<f64> =
            self.present().filter_map(|(_, it)| it.report.compression_ratio).collect();
        let part =
            if parts.is_empty() { 1.0 } else { parts.iter().sum::<f64>() / parts.len() as f64 };
        (self.chunk_bytes as f64 * part).ceil() as u64 + self.work.step_bytes()
    }

    /// `fraction` is the job's part of the slots and links.
    pub(super) fn ask_for_plan(
        &mut self,
        now: Time,
        view: View,
        fraction: f64,
    ) -> Option<Question> {
        let lifetime = Duration::from_secs_f64(self.plan.finish_s * OVERHEAD).min(SLOW_ROUND);
        let age = now - self.planned_at;
        if !std::mem::take(&mut self.plan_is_stale) && age < lifetime {
            return None;
        }
        let is_informed = self.is_informed();
        // An untimed chunk is guessed to be so long that the plan uses every slot which the links
        // can feed before it gives any slot a second chunk.
        let outflow = self.sources.iter().map(|it| view.network.outbound(it.site).bytes_per_second);
        let sending = Rate { bytes_per_second: outflow.sum() }
            .time_for(self.chunk_bytes.saturating_mul(self.slots().min(self.tree.chunks())));
        self.least_guess = LONG_WAIT.max(sending.min(200 * LONG_WAIT) * 3);
        self.learner.note_output_ratio(self.costly_output_bytes() as f64 / self.chunk_bytes as f64);
        let unstarted = self.ledger.unstarted();
        self.learner.note_round(unstarted.count() <= self.slots());
        if self.learner.revise(self.slots(), self.spread()) {
            self.publish_estimate();
        }
        let deferred = self.deferred();
        for (&site, share) in &mut self.shares {
            share.queue.update(&self.ledger.share(site));
            share.queue.defer(&deferred);
            share.paces.extend(share.report.pace);
            if share.paces.len() > MOST_PACES {
                share.paces = share.paces.iter().copied().step_by(2).collect();
            }
        }
        let is_listed =
            is_informed && self.learner.estimate().has_each_cost && self.has_few_rounds();
        if is_informed && self.has_costly_partials() {
            self.choose_finales(&unstarted, fraction, is_listed);
        }
        let network = open_links(view.network, &self.sources, self.work.needs.may_relay);
        let routes = self.routes(&network);
        self.revise_patches(&routes.flows);
        let slots = |(site, share)| (site, self.slots_at(now, &routes, site, share, fraction));
        let problem = Problem {
            is_listed,
            is_dense: self.is_dense() && !self.has_regained_site,
            network: network.clone().into_owned(),
            link_share: fraction,
            chunk_bytes: self.sent_bytes(),
            returned_bytes: self.footprint().returned_bytes(),
            sources: self.planned_sources(),
            unstarted,
            is_informed,
            costs: self.learner.estimate().costs.clone(),
            sites: self.present().map(slots).collect(),
        };
        let guess_s = self.plan.finish_s - age.as_secs_f64();
        Some(Question::Shares { problem, guess_s })
    }

    fn choose_finales(&mut self, unstarted: &ChunkSet, fraction: f64, is_listed: bool) {
        let estimate = self.learner.estimate();
        let is_dense = self.is_dense();
        for (&site, share) in &mut self.shares {
            // Partials that outlast a round must be far apart, so all of the largest block runs last.
            if is_dense && share.report.pace.is_none_or(|pace| share.saving_time > pace.mean) {
                let blocks = self.tree.subtrees(&self.ledger.share(site));
                let blocks = blocks.into_iter().map(|id| self.tree.span(id));
                let open = blocks.filter(|block| unstarted.touches(block));
                let largest = open.max_by_key(|it| (it.end - it.start, *it == share.finale));
                share.finale = largest.unwrap_or_default();
                continue;
            }
            let waiting = &ChunkSet::from_iter(share.queue.among(unstarted));
            let slots = (share.report.slots as f64 * fraction) as u64;
            let choice = FinaleChoice {
                tree: self.tree,
                estimate,
                waiting,
                cached: &share.report.cached,
                slots,
                is_listed,
            };
            share.finale = choice.revise(share.finale.clone());
        }
    }

    /// Takes up a plan that was asked for at `asked_at`. Returns whether any chunks move.
    pub(super) fn follow_plan(
        &mut self,
        now: Time,
        view: View,
        asked_at: Time,
        mut plan: Plan,
        is_listed: bool,
    ) -> bool {
        let unstarted = self.ledger.unstarted();
        let is_able =
            |it: &Move| self.shares.get(&it.to).is_some_and(|it| it.present && it.report.slots > 0);
        let moves = plan.moves.drain(..).filter(is_able).flat_map(|it| {
            unstarted.within(it.chunks.clone()).map(move |chunks| Move { chunks, ..it })
        });
        let mut moves = moves.collect();
        self.confirm_moves(now, &mut moves);
        (self.plan, self.planned_at) = (plan, asked_at);
        let mut moves = if is_listed { moves } else { self.ration_moves(moves) };
        self.back_off_moves(now, self.least_guess, &mut moves);
        let any_move = !moves.is_empty();
        for Move { from, to, chunks } in moves {
            if gridspan_model::xp("UP") > 0.0 { eprintln!("MV {:.1} {from:?} {to} {} {} grain {} finish {:.0} steps {}", self.elapsed_s(view), chunks.start, chunks.end - chunks.start, self.plan.grain, self.plan.finish_s, self.learner.estimate().costs.step_count()); }
            if let Some(from) = from {
                self.job_history.note_move(
                    self.elapsed_s(view),
                    from,
                    to,
                    chunks.end - chunks.start,
                );
            }
            self.shares.values_mut().for_each(|it| it.report.buffered.remove(chunks.clone()));
            self.ledger.assign(&chunks.into(), to);
        }
        any_move
    }

    fn slots_at(
        &self,
        now: Time,
        routes: &Routes,
        site: Site,
        share: &Share,
        fraction: f64,
    ) -> Slots {
        let (report, pace) = (&share.report, self.pace(site));
        let age_s = (now - share.reported_at).as_secs_f64();
        let slots = report.slots as f64 * fraction;
        let running: f64 = report.busy.iter().map(|&(count, _)| f64::from(count)).sum();
        let idle = if share.has_reported { report.idle_slots as f64 } else { slots.ceil() };
        let busy = self.busy_slots(site).map(|(count, left)| {
            (f64::from(count) * ((slots + idle) / running).min(1.0), left.as_secs_f64() - age_s)
        });
        let return_s = share.saving_time.as_secs_f64();
        let growth = self.footprint().growth(slots.min(self.expected_of(site) as f64));
        // A repeated job's shares follow the caches and not the sites' paces, so it needs cheap moves.
        let outputs_a_split =
            if self.earlier.is_none() { self.footprint().outputs_a_split() } else { 1.0 };
        let mut at = Slots {
            free: busy.filter(|&(count, _)| count > 0.0).collect(),
            idle,
            queued: (report.dispatched as f64 - running).max(0.0),
            pace,
            files_s: self
                .files_time(routes, site, share)
                .saturating_sub(report.stalled)
                .as_secs_f64(),
            return_s: return_s * outputs_a_split,
            last_return_s: return_s * growth,
            held: self.held_at(site, report.buffered.clone().with(self.cached_at(site, share))),
            assigned: share.queue.clone(),
            finale: share.finale.clone(),
        };
        let has_source = self.sources.iter().any(|source| source.site == site);
        let ready_in_s = self.readiness(routes, site, share).as_secs_f64() - age_s;
        let in_hand = if has_source {
            u64::MAX
        } else {
            at.held.shared_with(&self.ledger.unassigned().with(&self.ledger.waiting(site))).count()
        };
        let interval = routes.network.inbound(site).time_for(self.sent_bytes());
        at.add_idle(idle, ready_in_s, in_hand, interval);
        // Other jobs are using the rest of its fair share, and will free it after an unknown part
        // of a chunk's time. The guess varies by job and site, or all small jobs would choose the
        // same site.
        let guess = blake3::hash(format!("{} {site}", self.job().0).as_bytes()).as_bytes()[0];
        let lent_s = pace.mean.as_secs_f64() * (0.5 + f64::from(guess) / 2048.0);
        let lent = (slots.max(report.slots.min(1) as f64) - running - idle).max(0.0);
        // Slots that are still loading its own chunks are neither running nor idle, but are not lent.
        let loading = lent.min(at.queued);
        at.free.extend((loading > 0.0).then_some((loading, -age_s)));
        at.add_idle(lent - loading, ready_in_s + lent_s, in_hand, interval);
        at
    }

    /// Until a site has said what it has, it has what the last job on this survey left there.
    fn cached_at<'a>(&'a self, site: Site, share: &'a Share) -> &'a ChunkSet {
        let left = self.earlier.as_ref().and_then(|earlier| earlier.cached.get(&site));
        left.filter(|_| !share.has_reported).unwrap_or(&share.report.cached)
    }

    /// How long the job's files take to reach a site that lacks them.
    pub(super) fn files_time(&self, routes: &Routes, site: Site, share: &Share) -> Duration {
        let rate = || match self.work.files_at() {
            Some(home) => routes.flows.between(home, site),
            None => routes.network.inbound(site),
        };
        // It must be told of the job, and ask for the files.
        let delay = routes.round_trips.get(&site).copied().unwrap_or_default();
        let time = (!share.report.has_files).then(|| rate().time_for(self.work.file_bytes()));
        time.and_then(|time| time.checked_add(delay.saturating_mul(2)))
            .filter(|&time| time < Duration::MAX)
            .unwrap_or_default()
    }

    /// The time that its files should still take. Whatever has held a site up beyond that is taken
    /// to hold it up for as long again.
    pub(super) fn readiness(&self, routes: &Routes, site: Site, share: &Share) -> Duration {
        share.report.stalled.abs_diff(self.files_time(routes, site, share))
    }

    pub(super) fn output_bytes(&self) -> u64 {
        let earlier = self.earlier.as_ref().map_or(0, |earlier| earlier.output_bytes);
        self.shares.values().map(|share| share.report.output_bytes).fold(earlier, u64::max)
    }

    /// Whether a further partial is worth avoiding: it is large, or it is slow to send.
    pub(super) fn has_costly_partials(&self) -> bool {
        self.output_bytes() >= LARGE_BYTES || self.has_slow_partials
    }

    /// Whether each site's last output was nearly all of a large result. Where only some are, the
    /// partials differ too much in size to be counted.
    pub(super) fn is_dense(&self) -> bool {
        let reported = self.shares.values().map(|share| share.report.output_bytes);
        let least = reported.filter(|&bytes| bytes > 0).min().unwrap_or(self.output_bytes());
        let result = self.work.output.sections();
        least >= LARGE_BYTES && result.is_some_and(|result| least >= result.bytes() / 10 * 9)
    }

    /// Its shares may still be far from what they will be, and few of its partials have left.
    pub(super) fn is_young(&self) -> bool {
        self.ledger.unstarted().count() > self.tree.chunks() / 4 * 3
    }

    pub(super) fn footprint(&self) -> Footprint {
        let overlap_bytes = self.shares.values().map(|share| share.report.overlap_bytes).max();
        Footprint::of(&self.work, self.output_bytes()).with_overlap(overlap_bytes.unwrap_or(0))
    }

    /// What a partial adds to the traffic.
    pub(super) fn costly_output_bytes(&self) -> u64 {
        self.output_bytes().saturating_sub(NEGLIGIBLE_BYTES)
    }

    pub(super) fn note_saving_times(&mut self, view: View, selection: &ReducerSelection) {
        let bytes = self.output_bytes();
        let has_output = bytes > 0 || self.shares.values().any(|share| !share.computed.is_empty());
        let costly_bytes = self.costly_output_bytes();
        let chunks_per_save = INPUT_PER_PARTIAL * costly_bytes as f64 / self.chunk_bytes as f64;
        let is_slow = |&&site: &&Site| selection.saving_time(site, costly_bytes) > JITTER;
        self.has_slow_partials = 2 * self.shares.keys().filter(is_slow).count() > self.shares.len();
        for (&site, share) in &mut self.shares {
            let links = view.network.links.iter().filter(|link| link.from == site);
            let delay = links.map(|link| link.round_trip / 2).min().unwrap_or_default();
            let sending = selection.saving_time(site, bytes);
            share.saving_time = delay.saturating_add(sending);
            let interval_s = sending.as_secs_f64() / OVERHEAD;
            share.least_early_chunks = (chunks_per_save as u64 / 4).min(self.tree.chunks() / 64);
            let round_s = share.report.pace.map_or(0.0, |pace| pace.mean.as_secs_f64());
            let for_bytes_s = chunks_per_save * round_s / share.report.slots.max(1) as f64;
            let interval_s = interval_s.max(for_bytes_s.min(LONGEST_UNSAVED_S));
            // A site's first outputs must not leave one by one before their size is known here.
            let interval_s = if has_output { interval_s } else { LONGEST_UNSAVED_S };
            share.saving_interval = Duration::from_secs_f64(interval_s.min(LONGEST_INTERVAL_S));
        }
    }
}
