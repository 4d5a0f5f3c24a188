//! The scheduler's estimate of each site's pace, and what a job remembers for the next.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::tuning::{FEW_ROUNDS, OUTLIER, SLOW, SPEED_RANGE};
use gridspan_model::{
    Chunk, ChunkSet, Site,
    cost::{Costs, Measurements, Pace},
};
use gridspan_protocol::message::{JobReport, Straggler};

use super::{calibration::Calibration, job::ScheduledJob, share::Share};

impl Share {
    /// What its own chunks have shown, if any has ended.
    fn measured_pace(&self) -> Option<Pace> {
        self.report.pace.or(self.report.early_pace)
    }

    /// The first chunks to end are the quickest, or those whose costs were overstated. So the last
    /// job's pace gives way to theirs only over a round, unless it is plainly wrong.
    fn revised(&self, earlier: Pace) -> Pace {
        let Some(measured) = self.measured_pace() else { return earlier };
        let weight = self.computed.count() as f64 / self.report.slots.max(1) as f64;
        let is_near =
            (earlier.mean / OUTLIER..earlier.mean.saturating_mul(OUTLIER)).contains(&measured.mean);
        if weight >= 1.0 || !is_near {
            return measured;
        }
        let [old, new] = [earlier.scaled(1.0 - weight), measured.scaled(weight)];
        Pace { mean: old.mean + new.mean, slow: old.slow + new.slow }
    }

    /// The median of its paces at the job's plans. With few rounds the last is the best informed.
    fn usual_pace(&self, has_few_rounds: bool) -> Option<Pace> {
        let mut paces = if has_few_rounds { Vec::new() } else { self.paces.clone() };
        paces.sort_by_key(|pace| pace.mean);
        paces.get(paces.len() / 2).copied().or(self.measured_pace())
    }
}

impl ScheduledJob {
    /// The site's pace, from the best evidence that there is: its own chunks, the last such job, or
    /// else the slowest other site. In that last case its first chunks have been running for `age`,
    /// and are taken to need as long again.
    fn expected_pace(&self, site: Site, age: Duration) -> Option<Pace> {
        let earlier = || self.earlier.as_ref()?.paces.get(&site).copied();
        let slowest = || {
            let paces = self.shares.values().filter_map(Share::measured_pace);
            let slowest = paces.max_by_key(|pace| pace.mean)?;
            Some(std::cmp::max_by_key(slowest, Pace::untimed(age), |pace| pace.mean))
        };
        let share = &self.shares[&site];
        earlier().map(|earlier| share.revised(earlier)).or(share.measured_pace()).or_else(slowest)
    }

    pub(super) fn is_timed(&self, site: Site) -> bool {
        let is_remembered = self.earlier.as_ref().is_some_and(|it| it.paces.contains_key(&site));
        is_remembered || self.shares[&site].measured_pace().is_some()
    }

    /// For the chunks that the site has yet to start. It is at least as slow as most of those that
    /// are running have already shown.
    pub(super) fn pace(&self, site: Site) -> Pace {
        let running_for = self.shares[&site].report.running_for;
        let unknown = || {
            let running = self.shares.values().map(|share| share.report.running_for * 2);
            let mean = running.fold(self.least_guess, Duration::max);
            Pace { mean, slow: mean * 2 }
        };
        // The more the chunks differ, the slower a site must be that has ended none. But they differ
        // no more there than at the site whose pace it borrows.
        let least = running_for.mul_f64((1.0 + 4.0 * self.spread()).min(2.0));
        let slowed = |pace: Pace| match self.is_timed(site) {
            true => pace,
            false => pace.scaled(least.div_duration_f64(pace.mean).max(1.0)),
        };
        self.expected_pace(site, Duration::ZERO).map_or_else(unknown, slowed).at_least(running_for)
    }

    /// How much longer an attempt may well take. A job ends with its unluckiest chunk, so this adds
    /// the margin by which a slow chunk outlasts an ordinary one.
    pub(super) fn time_left(&self, site: Site, straggler: &Straggler) -> Duration {
        let (age, cost) = (straggler.age, self.learner.estimate().costs.of(straggler.chunk));
        let pace = self.expected_pace(site, age.div_f64(cost)).map(|pace| pace.scaled(cost));
        let pace = pace.unwrap_or(Pace::untimed(age));
        straggler.left.unwrap_or(pace.time_left(age)) + pace.slow.saturating_sub(pace.mean)
    }

    /// In groups: how many of the site's slots are computing, and how much longer they will take.
    pub(super) fn busy_slots(&self, site: Site) -> impl Iterator<Item = (u32, Duration)> {
        let (report, pace) = (&self.shares[&site].report, self.pace(site));
        // A site that has no pace says how old its chunks are, and the oldest are the costliest.
        let mut costs = report.pace.is_none().then(|| self.running_costs(report));
        report.busy.iter().map(move |&(count, time)| {
            let Some(costs) = &mut costs else { return (count, time) };
            let cost = costs.take(count as usize).last().unwrap_or(1.0);
            (count, pace.scaled(cost).time_left(time))
        })
    }

    /// The cost of each chunk that a site is computing, in ascending order.
    fn running_costs(&self, report: &JobReport) -> impl Iterator<Item = f64> + use<> {
        let running = report.started.clone().without(&report.computed);
        let costs = &self.learner.estimate().costs;
        let mut stretches = Vec::from_iter(running.ranges().flat_map(|range| costs.within(range)));
        stretches.sort_by(|one, other| one.1.total_cmp(&other.1));
        stretches.into_iter().flat_map(|(chunks, cost)| chunks.map(move |_| cost))
    }

    /// Whether the paces of most of the slots that are at work are known.
    pub(super) fn is_informed(&self) -> bool {
        let reports = || self.present().map(|(_, share)| &share.report);
        let timed: u64 = reports().filter(|it| it.pace.is_some()).map(|it| it.slots).sum();
        let untimed: u64 = reports().filter(|it| it.pace.is_none()).map(|it| it.dispatched).sum();
        timed > untimed || self.remembers_paces()
    }

    pub(super) fn remembers_paces(&self) -> bool {
        self.earlier.as_ref().is_some_and(|earlier| !earlier.paces.is_empty())
    }

    pub(super) fn slots(&self) -> u64 {
        self.present().map(|(_, share)| share.report.slots).sum()
    }

    /// Whether a slot gets so few chunks that each one's cost matters.
    pub(super) fn has_few_rounds(&self) -> bool {
        self.tree.chunks() <= (FEW_ROUNDS * self.slots()).min(Costs::MAX_STEPS as u64)
    }

    /// How much chunks of one cost differ at the median site, as a part of their mean.
    pub(super) fn spread(&self) -> f64 {
        let paces = self.shares.values().filter_map(|share| share.report.pace);
        let mut spreads: Vec<f64> = paces.map(Pace::spread).collect();
        spreads.sort_by(f64::total_cmp);
        spreads.get(spreads.len() / 2).copied().unwrap_or(0.0)
    }

    /// Every site's pace, also where the site was left idle or its chunks were overtaken.
    fn paces_to_remember(&self) -> BTreeMap<Site, Pace> {
        let mut paces = self.earlier.as_ref().map(|it| it.paces.clone()).unwrap_or_default();
        let measured = self
            .shares
            .iter()
            .filter_map(|(&site, share)| Some((site, share.usual_pace(self.has_few_rounds())?)));
        paces.extend(measured);
        if !self.has_few_rounds() {
            return paces;
        }
        // A site's last chunks are its cheapest, among which are all whose costs were understated.
        if self.learner.estimate().has_each_cost {
            let Calibration { times, errors } = self.calibration();
            for (site, error) in errors {
                paces.entry(site).and_modify(|pace| *pace = pace.scaled(error.recip()));
            }
            paces.extend(times.into_iter().map(|(site, mean)| (site, Pace { mean, slow: mean })));
        }
        // Where most chunks were overtaken, each has its cost from the site that ended it, and so
        // shows how slow this one is at least. But it may only have hung, and must not be shut out.
        let costs = self.cost_of_each_chunk(&paces);
        let limit = paces.values().map(|pace| pace.mean * SPEED_RANGE).min().unwrap_or_default();
        let is_timed = |chunk| self.shares.values().any(|share| share.times.contains_key(chunk));
        for (&site, share) in &self.shares {
            let overtaken =
                share.ages.keys().filter(|it| !share.times.contains_key(it) && is_timed(it));
            if overtaken.count() <= share.times.len() {
                paces.entry(site).and_modify(|pace| *pace = self.compared(site, *pace, &costs));
                continue;
            }
            let times = share.ages.iter().chain(&share.times).filter(|(chunk, _)| is_timed(chunk));
            let bounds = times.map(|(&chunk, time)| time.div_f64(costs.of(chunk)));
            let least = bounds.max().unwrap_or_default();
            let pace = match paces.get(&site) {
                Some(pace) => pace.at_least(least.min(limit)),
                None => Pace::untimed(least.min(limit / 2)),
            };
            paces.insert(site, pace);
        }
        paces
    }

    fn calibration(&self) -> Calibration {
        let times = self.shares.iter().map(|(&site, share)| (site, &share.times));
        let remembered = self.earlier.as_ref().filter(|_| self.work.costs.is_none());
        let timed_at = remembered.map(|earlier| earlier.timed_at.clone()).unwrap_or_default();
        Calibration::of(times, &self.learner.estimate().costs, &timed_at)
    }

    /// The chunks that only one site has ended, by that site.
    fn timed_at(&self) -> BTreeMap<Site, ChunkSet> {
        let mut sites = BTreeMap::new();
        for (&site, share) in &self.shares {
            for &chunk in share.times.keys() {
                sites.entry(chunk).and_modify(|only| *only = None).or_insert(Some(site));
            }
        }
        let mut timed_at = BTreeMap::<Site, ChunkSet>::new();
        for (chunk, site) in sites.into_iter().filter_map(|(chunk, only)| Some((chunk, only?))) {
            timed_at.entry(site).or_default().insert(chunk..chunk + 1);
        }
        timed_at
    }

    /// A site's own chunks cannot tell a slow site from a costly share, but one that a faster site has
    /// ended can. If both ended it, the site is no slower than that shows. If it was overtaken here, the
    /// site is no faster, unless the attempt was so late that its node is to blame.
    fn compared(&self, site: Site, pace: Pace, costs: &Costs) -> Pace {
        let Share { times, ages, .. } = &self.shares[&site];
        let shown = |(chunk, time): (&Chunk, &Duration)| {
            let mut others = self.shares.values().filter_map(|share| share.times.get(chunk));
            others.any(|other| other < time).then(|| time.div_f64(costs.of(*chunk)))
        };
        let believable = pace.scaled(SLOW.sqrt()).mean;
        let least = ages.iter().chain(times).filter_map(shown).filter(|&least| least < believable);
        let mean = times
            .iter()
            .filter_map(shown)
            .fold(least.fold(pace.mean, Duration::max), Duration::min);
        Pace { mean, slow: pace.slow.max(mean) }
    }

    /// Each chunk's time over its site's pace. If several sites ended it, the fastest counts, since
    /// it has ended the most.
    fn cost_of_each_chunk(&self, paces: &BTreeMap<Site, Pace>) -> Costs {
        let known = &self.learner.estimate().costs;
        let mut costs: Vec<f64> = (0..self.tree.chunks()).map(|chunk| known.of(chunk)).collect();
        let sites = self.shares.iter().filter_map(|(site, it)| Some((it, paces.get(site)?)));
        let mut sites: Vec<_> = sites.collect();
        sites.sort_by_key(|(_, pace)| std::cmp::Reverse(pace.mean));
        for (share, pace) in sites {
            for (&chunk, took) in &share.times {
                costs[chunk as usize] = took.div_duration_f64(pace.mean);
            }
        }
        Costs::from_steps((1..).zip(costs))
    }

    /// What the next job on this survey should know.
    pub(super) fn measurements(&self) -> Measurements {
        let (mut paces, has_each_cost) = (self.paces_to_remember(), self.has_few_rounds());
        let costs = match has_each_cost {
            true => self.cost_of_each_chunk(&paces),
            false => self.learner.conclusion(self.spread()),
        };
        if has_each_cost {
            // The spread of the times is now explained by the costs.
            paces.values_mut().for_each(|pace| pace.slow = pace.mean);
        }
        let cached = self.shares.iter().map(|(&site, share)| (site, share.report.cached.clone()));
        Measurements {
            survey: self.work.survey.manifest.blob.digest,
            program: self.work.program_digest(),
            costs,
            paces,
            cached: cached.collect(),
            output_bytes: self.output_bytes(),
            overhead_s: self.job_history.overhead_s(),
            has_each_cost,
            timed_at: if has_each_cost { self.timed_at() } else { BTreeMap::new() },
        }
    }
}
