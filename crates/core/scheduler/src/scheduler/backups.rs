//! Speculative attempts across sites. A site's leader makes those within the site.
//!
//! There is one rule: a running chunk is copied to the slot that would end it soonest, if that would
//! probably beat the attempts that it has. The chunks with the most time left choose first. One that
//! chooses a busy slot is copied once that slot is free, so that idle slow slots do not take chunks
//! that a fast one is about to end sooner. Copies split blocks, so none is made whose pieces would
//! still be queued on the links when the chunk ends by itself.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    time::Duration,
};

use gridspan_catalog::tuning::{JITTER, LONG_WAIT, PARTIALS_AT_ONCE, SLICE, SPEED_RANGE};
use gridspan_model::{
    Chunk, Network, Site, Time,
    cost::{Pace, scaled},
    planted::Bug,
};

use super::{forecast::Routes, job::ScheduledJob, share::Share};

/// While nothing has been timed, a chunk is copied to no more sites than this, its own included.
const MOST_BLIND_SITES: usize = 3;

/// The slots that a site could give to copies.
struct Openings {
    /// When each comes free, with the chunks that wait there placed first.
    free: BinaryHeap<Reverse<Duration>>,
    pace: Pace,
    /// How long a chunk takes to get here from each source.
    transfer: BTreeMap<Site, Duration>,
    /// The chunks that the links must bring here first.
    queued: u64,
    /// From the decision until the site could start a chunk, and from its end until it is saved.
    overhead: Duration,
}

impl ScheduledJob {
    pub(super) fn back_up_lagging(&mut self, now: Time, network: &Network) {
        let lagging = self.lagging();
        if lagging.is_empty() || self.present().all(|(_, share)| share.report.idle_slots == 0) {
            return;
        }
        let routes = self.routes(network);
        let sites = self.present().map(|(site, share)| (site, self.openings(&routes, site, share)));
        let mut sites: BTreeMap<Site, Openings> = sites.collect();
        let is_blind = !self.shares.keys().any(|&site| self.is_timed(site));
        let copied = self.present().map(|(site, _)| (site, self.ledger.copied_from(site)));
        let mut copied: BTreeMap<Site, u64> = copied.collect();
        let most_pieces = self.pieces_without(&lagging);
        for (left, chunk, first_site) in lagging {
            let have_it = self.ledger.sites_with(chunk);
            let ends = sites
                .iter()
                .filter(|(site, _)| !have_it.contains(site))
                .filter_map(|(&site, it)| Some((self.copy_time(chunk, site, it)?, site)));
            let Some((time, site)) = ends.min() else { continue };
            let openings = sites.get_mut(&site).expect("it was just chosen");
            let is_free = openings.free.peek() == Some(&Reverse(Duration::ZERO));
            let queue = match self.are_stragglers_foreseen() {
                true => self.time_for_pieces(&copied, first_site),
                false => self.time_for_next_pieces(now, first_site, time, most_pieces[&first_site]),
            };
            let wins = if is_blind {
                is_free && self.needs_timing(now, chunk)
            } else {
                // `left` allows for a long chunk, which would be as long for its copy.
                let pace = openings.pace.scaled(self.learner.estimate().costs.of(chunk));
                time.max(queue).saturating_add(pace.slow.saturating_sub(pace.mean)) < left
            };
            if wins {
                *copied.entry(first_site).or_default() += 1;
                openings.free.pop();
                openings.free.push(Reverse(time));
                if is_free {
                    openings.queued += 1;
                    self.ledger.speculate(chunk, site);
                    let first = self.shares.get_mut(&first_site).expect("it has the chunk");
                    first.pieces_sent_at = first.pieces_sent_at.max(now + queue);
                }
            }
        }
    }

    /// If so, many chunks are copied at once. Otherwise they turn out late one by one.
    fn are_stragglers_foreseen(&self) -> bool {
        self.learner.estimate().has_each_cost && self.remembers_paces()
    }

    /// How many partials each site would still have to send if all these chunks ran elsewhere. One
    /// whose nodes all lag has few, since its stragglers lie side by side.
    fn pieces_without(&self, lagging: &[(Duration, Chunk, Site)]) -> BTreeMap<Site, u32> {
        let gone = self
            .ledger
            .kept()
            .with(&lagging.iter().map(|&(_, chunk, _)| chunk..chunk + 1).collect());
        let count = |share: &Share| match !self.has_costly_partials() {
            true => 0,
            false => self.tree.subtrees(&share.report.started.clone().without(&gone)).len() as u32,
        };
        self.present().map(|(site, share)| (site, count(share))).collect()
    }

    /// How long until `site` has sent the pieces that one more copy leaves it with, if the copy takes
    /// `copy_time`. They queue behind those of earlier copies, and are at most `most_pieces` in all.
    fn time_for_next_pieces(
        &self,
        now: Time,
        site: Site,
        copy_time: Duration,
        most_pieces: u32,
    ) -> Duration {
        let share = &self.shares[&site];
        let sending = |pieces| share.saving_time.saturating_mul(pieces);
        let queued = (share.pieces_sent_at.max(now) - now).max(copy_time);
        queued.saturating_add(sending(share.report.slots.max(1).ilog2())).min(sending(most_pieces))
    }

    /// How long the further partials queue at the replicas or on their way out of `site`, if so many
    /// of each site's chunks are computed elsewhere. The closer together those lie, the fewer pieces
    /// each leaves.
    fn time_for_pieces(&self, copied: &BTreeMap<Site, u64>, site: Site) -> Duration {
        if !self.has_costly_partials() {
            return Duration::ZERO;
        }
        let pieces = |site: &Site| {
            let count = copied[site] as f64;
            count * (1.0 + self.shares[site].report.slots as f64 / count.max(1.0)).log2()
        };
        let quickest = self.present().map(|(_, share)| share.saving_time).min().unwrap_or_default();
        let shared = scaled(quickest, copied.keys().map(pieces).sum::<f64>() / PARTIALS_AT_ONCE);
        // The few that stay when most are copied cannot make more pieces than there are of them.
        let staying = self.shares[&site].report.started.count().saturating_sub(copied[&site]);
        shared.max(scaled(self.shares[&site].saving_time, pieces(&site).min(staying as f64)))
    }

    /// The chunks that may hold up the job's end, each with the time until its soonest attempt
    /// ends and with that attempt's site, the longest first.
    fn lagging(&self) -> Vec<(Duration, Chunk, Site)> {
        let mut attempts: BTreeMap<Chunk, Vec<(Duration, Duration, Site)>> = BTreeMap::new();
        for (site, share) in self.present() {
            let is_hidden = Bug::UntimedAwaitsEnd.is_planted() && self.has_work_left();
            for it in share.report.stragglers.iter().filter(|it| it.left.is_some() || !is_hidden) {
                attempts.entry(it.chunk).or_default().push((
                    self.time_left(site, it),
                    it.age,
                    site,
                ));
            }
        }
        let paces = self.shares.values().filter_map(|share| share.report.pace);
        let fastest = paces.map(|pace| pace.mean).min().unwrap_or_default();
        let plan_time = Duration::from_secs_f64(self.plan.finish_s);
        let lagging = attempts.into_iter().filter_map(|(chunk, times)| {
            let &(left, age, site) = times.iter().min()?;
            // The plan may be waiting for the slot of a chunk that hangs, so its time bounds nothing.
            let longest = scaled(fastest * SPEED_RANGE, self.learner.estimate().costs.of(chunk));
            let may_hang = age > LONG_WAIT.max(longest);
            // A site that has it and does not list it is about to start it, is on time, or is done.
            let is_open = || self.sites_with(chunk) == times.len();
            ((left >= plan_time || may_hang) && is_open()).then_some((left, chunk, site))
        });
        let mut lagging: Vec<_> = lagging.collect();
        lagging.sort_by(|a, b| b.cmp(a));
        lagging
    }

    fn sites_with(&self, chunk: Chunk) -> usize {
        let is_present = |site: &Site| self.shares.get(site).is_some_and(|share| share.present);
        self.ledger.sites_with(chunk).into_iter().filter(is_present).count()
    }

    fn openings(&self, routes: &Routes, site: Site, share: &Share) -> Openings {
        let report = &share.report;
        let idle = [(report.idle_slots as usize, Duration::ZERO)];
        let busy = self.busy_slots(site).map(|(count, left)| (count as usize, left.max(JITTER)));
        // Nothing is known of a site that is still at its first chunks, except that they are not done.
        let is_candidate = report.slots > 0 && (self.is_timed(site) || report.dispatched == 0);
        let slots = idle.into_iter().chain(busy).take_while(|_| is_candidate);
        let slots = slots.flat_map(|(count, left)| std::iter::repeat_n(Reverse(left), count));
        let mut free: BinaryHeap<_> = slots.take(SLICE).collect();
        // A plan may have brought back a chunk that the site has given up, which takes no slot.
        let given_up = report.given_up.keys().map(|&it| it..it + 1).collect();
        let waiting = self.ledger.waiting(site).without(&given_up);
        let (pace, costs) = (self.pace(site), &self.learner.estimate().costs);
        for chunk in waiting.ranges().flatten().take(2 * free.len()) {
            let Reverse(start) = free.pop().expect("it has slots");
            free.push(Reverse(start + pace.scaled(costs.of(chunk)).mean.max(JITTER)));
        }
        let transfer = self.sources.iter().map(|source| {
            let time = routes.flows.between(source.site, site).time_for(self.chunk_bytes);
            (source.site, if site == source.site { Duration::ZERO } else { time })
        });
        // A copy that wins travels alone, and cuts the block that it came from into a partial for
        // each halving of a round.
        let pieces = if !self.has_costly_partials() { 0 } else { report.slots.max(1).ilog2() };
        Openings {
            free,
            pace,
            transfer: transfer.collect(),
            queued: waiting.without(&report.buffered).count(),
            overhead: (JITTER + self.readiness(routes, site, share))
                .saturating_add(share.saving_time.saturating_mul(2 + pieces)),
        }
    }

    /// How long a copy at the site would take until it is saved. `None` if it cannot run there.
    fn copy_time(&self, chunk: Chunk, site: Site, openings: &Openings) -> Option<Duration> {
        let report = &self.shares[&site].report;
        let is_tried = report.given_up.contains_key(&chunk);
        let &Reverse(free) = openings.free.peek().filter(|_| !is_tried)?;
        let source = self.sources.iter().find(|source| source.chunks.contains(chunk))?;
        let fetching = match report.cached.contains(chunk) {
            true => Duration::ZERO,
            false => scaled(openings.transfer[&source.site], 1.0 + openings.queued as f64),
        };
        let pace = openings.pace.scaled(self.learner.estimate().costs.of(chunk));
        Some((free + fetching + pace.mean).saturating_add(openings.overhead))
    }

    pub(super) fn note_first_chunks(&mut self, now: Time) {
        let unstarted = self.shares.iter_mut().filter(|(_, share)| share.first_chunks_at.is_none());
        for (&site, share) in unstarted {
            if share.dispatched() > 0 || share.can_try() && !self.ledger.waiting(site).is_empty() {
                share.first_chunks_at = Some(now);
            }
        }
    }

    /// Until some chunk has ended, nothing says whether a copy would be quicker, or whether the
    /// nodes have hung. One chunk is then copied regardless, at intervals that double, which gives a
    /// timing to go by.
    fn needs_timing(&mut self, now: Time, chunk: Chunk) -> bool {
        let first = self.shares.values().filter_map(|share| share.first_chunks_at).min();
        let waited = now - first.unwrap_or(now);
        let is_due = waited > LONG_WAIT.max(2 * self.waited_for_timing)
            && self.sites_with(chunk) < MOST_BLIND_SITES
            && !Bug::UntimedNeverBackedUp.is_planted();
        if is_due {
            self.waited_for_timing = waited;
        }
        is_due
    }
}
