//! Whether the chunks fit before a deadline, as a linear program; and the earliest such deadline.
//!
//! Each class of cost flows through the links as a commodity of its own. So where the links bind,
//! the costly chunks are the ones that cross them, since they carry the most work in a byte.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{Link, Rate, Site};
use microlp::{ComparisonOp, Constraint, OptimizationDirection, Solution, Variable};

use crate::{
    Bottleneck, Limit, Plan, Problem, Quotas, Slots,
    routes::Traffic,
    supply::Supply,
    tuning::{JITTER, OVERHEAD},
};

/// The search for the finishing time runs from a millisecond to three years.
pub(crate) const HORIZON_S: [f64; 2] = [1e-3, 1e8];
/// It ends when the time is known to this part.
pub(crate) const PRECISION: f64 = 0.003;

/// Placing a chunk is worth 1 in the objective. Sparing it a link, or leaving it in its present
/// share, is worth this much.
const TIE_BREAK: f64 = 1e-4;
/// A program that places all but this part of one chunk has placed all.
const SHORTFALL: f64 = 0.01;
/// More chunks than any job has, and few enough for the solver's arithmetic.
const UNLIMITED: f64 = 1e10;

/// Solving takes about as long as so many passes over a large program, since most links never bind.
const MOST_PIVOTS: usize = 128;

type Terms = Vec<(Variable, f64)>;

/// The program for one deadline. Every variable counts chunks.
struct Program<'a> {
    problem: &'a Problem,
    supply: &'a Supply,
    deadline_s: f64,
    solver: microlp::Problem,
    /// By group: those that are read from their source.
    sent: Vec<Variable>,
    /// By group: those that a site takes from its own copies.
    held: Vec<Vec<(Site, Variable)>>,
    /// By class and link.
    carried: Vec<Vec<Variable>>,
    /// By class: those that a site computes.
    computed: Vec<Vec<(Site, Terms)>>,
    limits: Vec<(Limit, Constraint)>,
}

/// A solved program.
struct Attempt<'a> {
    program: Program<'a>,
    solution: Solution,
}

pub(crate) fn solve(problem: &Problem, supply: &Supply, guess_s: f64) -> (Plan, Quotas) {
    let chunks = supply.chunks() as f64;
    let [mut low_s, mut high_s] = HORIZON_S;
    let (mut enough, mut short) = (None, None);
    let (mut deadline_s, mut step) = (guess_s.max(low_s).min(high_s), 1.0 + 2.0 * PRECISION);
    let size = supply.costs.len() * (problem.network.links.len() + problem.sites.len())
        + supply.groups.len();
    let mut effort = 0.0;
    let mut attempt_at = |deadline_s| {
        effort += (size * size.min(MOST_PIVOTS)) as f64;
        Program::new(problem, supply, deadline_s).solve()
    };
    let mut unsolved_s = None;
    while chunks > 0.0 && high_s > low_s * (1.0 + PRECISION) {
        let has_slots = slots_suffice(problem, supply, deadline_s);
        let attempt = if has_slots { attempt_at(deadline_s) } else { None };
        if attempt.as_ref().is_some_and(|attempt| attempt.placed() > chunks - SHORTFALL) {
            (high_s, enough) = (deadline_s, attempt);
        } else {
            (low_s, short) = (deadline_s, attempt);
            unsolved_s = (!has_slots).then_some(deadline_s);
        }
        // Steps away from the guess grow until they bracket the answer.
        let middle_s = (low_s * high_s).sqrt();
        deadline_s = middle_s.clamp(deadline_s / step, deadline_s * step);
        step = step.powi(3).min(HORIZON_S[1]);
    }
    let short = unsolved_s.map_or(short, attempt_at);
    let bottleneck = short.as_ref().map(Attempt::bottleneck).unwrap_or_default();
    let Some(attempt) = enough.or(short) else { return Default::default() };
    let (flows, quotas) = attempt.traffic().routes(problem, supply);
    (Plan { finish_s: high_s, flows, bottleneck, effort, ..Plan::default() }, quotas)
}

/// Whether the slots could do the work by the deadline if links were free. If not, no program need
/// be solved to see that it is too early.
fn slots_suffice(problem: &Problem, supply: &Supply, deadline_s: f64) -> bool {
    let cheapest = supply.costs[0];
    let kinds = supply.kinds.iter();
    let work: f64 = kinds.map(|kind| kind.chunks.count() as f64 * supply.costs[kind.class]).sum();
    let starts = problem.sites.values().map(|slots| whole(slots.starts_by(deadline_s, cheapest)));
    starts.sum::<f64>() * cheapest > work - SHORTFALL * supply.costs[supply.costs.len() - 1]
}

impl<'a> Program<'a> {
    fn new(problem: &'a Problem, supply: &'a Supply, deadline_s: f64) -> Self {
        let solver = microlp::Problem::new(OptimizationDirection::Maximize);
        let (sent, held, carried, computed, limits) = Default::default();
        let mut this =
            Self { problem, supply, deadline_s, solver, sent, held, carried, computed, limits };
        this.add_groups();
        (0..supply.costs.len()).for_each(|class| this.add_class(class));
        (0..supply.costs.len()).for_each(|class| this.limit_links(class));
        for (&site, slots) in &problem.sites {
            (0..supply.costs.len()).for_each(|class| this.limit_slots(site, slots, class));
            this.limit_return(site);
            if !problem.is_informed {
                this.reward_first_round(site, slots);
            }
        }
        this
    }

    fn variable(&mut self, worth: f64, most: f64) -> Variable {
        self.solver.add_var(worth, (0.0, most))
    }

    fn limit(&mut self, limit: Limit, terms: &Terms, chunks: f64) {
        if !terms.is_empty() {
            // A costly chunk counts as thousands of cheap ones, so the cap grows with the weights.
            let heaviest = terms.iter().map(|&(_, weight)| weight).fold(1.0, f64::max);
            let most = whole(chunks).min(UNLIMITED * heaviest);
            let row = self.solver.add_constraint(terms, ComparisonOp::Le, most);
            self.limits.push((limit, row));
        }
    }

    fn add_groups(&mut self) {
        for group in &self.supply.groups {
            let chunks = group.chunks.count() as f64;
            let sent = self.variable(1.0, if group.can_be_sent { chunks } else { 0.0 });
            let held =
                group.copies.iter().map(|&site| (site, self.variable(1.0 + TIE_BREAK, chunks)));
            let held: Vec<_> = held.collect();
            if !held.is_empty() {
                let terms: Terms = held.iter().map(|it| it.1).chain([sent]).map(once).collect();
                self.solver.add_constraint(terms, ComparisonOp::Le, chunks);
            }
            self.sent.push(sent);
            self.held.push(held);
        }
    }

    /// Conserves flow at each site: every chunk that it reads or receives is computed there or sent
    /// on. A cached copy can only be computed there.
    fn add_class(&mut self, class: usize) {
        let (problem, supply) = (self.problem, self.supply);
        let (mut balances, mut copies) =
            <(BTreeMap<Site, Terms>, BTreeMap<Site, Terms>)>::default();
        for (index, group) in supply.groups.iter().enumerate() {
            let kind = &supply.kinds[group.kind];
            if kind.class == class {
                balances.entry(kind.source).or_default().push(once(self.sent[index]));
                for &(site, chunks) in &self.held[index] {
                    balances.entry(site).or_default().push(once(chunks));
                    copies.entry(site).or_default().push(once(chunks));
                }
            }
        }
        let carried = problem.network.links.iter().map(|link| {
            let price = 1.0 + link.round_trip.as_secs_f64().min(1.0);
            let chunks = self.variable(-TIE_BREAK * price, UNLIMITED);
            if link.from != link.to {
                balances.entry(link.from).or_default().push((chunks, -1.0));
                balances.entry(link.to).or_default().push((chunks, 1.0));
            }
            chunks
        });
        let carried = carried.collect();
        let computed = problem.sites.iter().map(|(&site, slots)| {
            let kinds = supply.kinds.iter().filter(|kind| kind.class == class);
            let ranges = kinds.flat_map(|kind| slots.assigned.among(&kind.chunks));
            let assigned: u64 = ranges.map(|range| range.end - range.start).sum();
            let terms = vec![
                (self.variable(TIE_BREAK / 2.0, assigned as f64), 1.0),
                (self.variable(0.0, UNLIMITED), 1.0),
            ];
            balances.entry(site).or_default().extend(scaled(&terms, -1.0));
            if let Some(mut copies) = copies.remove(&site) {
                copies.extend(scaled(&terms, -1.0));
                self.solver.add_constraint(copies, ComparisonOp::Le, 0.0);
            }
            (site, terms)
        });
        let computed = computed.collect();
        for terms in balances.into_values() {
            self.solver.add_constraint(terms, ComparisonOp::Eq, 0.0);
        }
        self.carried.push(carried);
        self.computed.push(computed);
    }

    /// The chunks of these classes on these links.
    fn crossing(&self, first_class: usize, counts: impl Fn(&Link) -> bool) -> Terms {
        let links = &self.problem.network.links;
        let all = self.carried[first_class..].iter().flat_map(|class| links.iter().zip(class));
        all.filter(|(link, _)| counts(link)).map(|(_, &chunks)| once(chunks)).collect()
    }

    fn chunks_at(&self, rate: Rate, seconds: f64) -> f64 {
        rate.bytes_per_second * self.problem.link_share * seconds / self.problem.chunk_bytes as f64
    }

    /// For how long chunks of the class can flow into `site`: after the job's files, and early enough
    /// to be computed there in time. A site that is too slow to compute any can still send them on.
    fn inflow_s(&self, site: Site, class: usize) -> f64 {
        let (sites, cost) = (&self.problem.sites, self.supply.costs[class]);
        let has_slots = |slots: &&Slots| slots.count() > 0.0;
        let Some(slots) = sites.get(&site).filter(has_slots) else { return self.deadline_s };
        let mut tail_s = slots.tail_s(cost);
        if tail_s >= self.deadline_s {
            tail_s =
                sites.values().filter(has_slots).map(|it| it.tail_s(cost)).fold(tail_s, f64::min);
        }
        self.deadline_s - (slots.files_s + tail_s)
    }

    /// The chunks of this class and of the costlier ones must arrive in time.
    fn limit_links(&mut self, class: usize) {
        let network = &self.problem.network;
        for (index, link) in network.links.iter().enumerate() {
            let delay_s = link.round_trip.as_secs_f64() + JITTER.as_secs_f64();
            let chunks = self.chunks_at(link.capacity, self.inflow_s(link.to, class) - delay_s);
            let terms = self.carried[class..].iter().map(|class| once(class[index])).collect();
            self.limit(Limit::Link(link.from, link.to), &terms, chunks);
        }
        let outflow_s = self.problem.sites.keys().map(|&site| self.inflow_s(site, class));
        let outflow_s = outflow_s.fold(0.0, f64::max);
        for (&site, caps) in &network.uplinks {
            let inward = (self.crossing(class, |link| link.to == site), self.inflow_s(site, class));
            let outward = (self.crossing(class, |link| link.from == site), outflow_s);
            for (limit, rate, (terms, seconds)) in [
                (Limit::Uplink(site), caps.inbound, &inward),
                (Limit::Uplink(site), caps.outbound, &outward),
                (Limit::Gateways(site), caps.gateways_in, &inward),
                (Limit::Gateways(site), caps.gateways_out, &outward),
            ] {
                if let Some(rate) = rate {
                    self.limit(limit, terms, self.chunks_at(rate, *seconds));
                }
            }
        }
    }

    /// The results of the chunks that the site computes must leave it, beside the chunks that it
    /// sends. Results too small to matter are left out, so that they are never named as a bottleneck.
    fn limit_return(&mut self, site: Site) {
        let Problem { ref network, returned_bytes, chunk_bytes, .. } = *self.problem;
        let (weight, rate) = (returned_bytes as f64 / chunk_bytes as f64, network.outbound(site));
        if weight > OVERHEAD && rate.bytes_per_second > 0.0 {
            let mut terms = self.crossing(0, |link| link.from == site);
            let computed = self.computed.iter().flatten().filter(|it| it.0 == site);
            terms.extend(computed.flat_map(|it| scaled(&it.1, weight)));
            // Counted in the larger of the two, for the solver's arithmetic.
            let unit = weight.max(1.0);
            let terms = scaled(&terms, 1.0 / unit).collect();
            self.limit(Limit::Return(site), &terms, self.chunks_at(rate, self.deadline_s) / unit);
        }
    }

    /// The chunks of this class and of the costlier ones must start in time.
    fn limit_slots(&mut self, site: Site, slots: &Slots, class: usize) {
        let costs = &self.supply.costs;
        let mut terms = Terms::new();
        for (cost, computed) in costs.iter().zip(&self.computed).skip(class) {
            let here = computed.iter().filter(|it| it.0 == site);
            terms.extend(here.flat_map(|it| scaled(&it.1, cost / costs[class])));
        }
        let starts = |slack_s| whole(slots.starts_by(self.deadline_s - slack_s, costs[class]));
        let mut chunks = starts(0.0);
        // While the paces are guesses, one site's need of a further round is no reason for the others
        // to take one. So the last round has a price, above that of a chunk's way to an idle slot.
        if !self.problem.is_informed {
            let last_round = (chunks - starts(slots.chunk_s(costs[class]) / 2.0)).max(0.0);
            terms.push((self.variable(-10.0 * TIE_BREAK, last_round), -1.0));
            chunks -= last_round;
        }
        self.limit(Limit::Nodes(site), &terms, chunks);
    }

    /// Rewards giving every idle slot a chunk. While the paces are guesses the costs are unchecked
    /// too, so they are no reason to leave a slot idle.
    fn reward_first_round(&mut self, site: Site, slots: &Slots) {
        let computed = self.computed.iter().flatten().filter(|it| it.0 == site);
        let mut terms: Terms = computed.flat_map(|it| scaled(&it.1, -1.0)).collect();
        terms.push(once(self.variable(10.0 * TIE_BREAK, whole(slots.idle))));
        self.solver.add_constraint(terms, ComparisonOp::Le, 0.0);
    }

    fn solve(self) -> Option<Attempt<'a>> {
        let solution = self.solver.solve().ok()?.into_solution().ok()?;
        Some(Attempt { program: self, solution })
    }
}

impl Attempt<'_> {
    fn value(&self, variable: Variable) -> f64 {
        self.solution.var_value(variable).max(0.0)
    }

    fn placed(&self) -> f64 {
        let Program { sent, held, .. } = &self.program;
        sent.iter().chain(held.iter().flatten().map(|it| &it.1)).map(|&it| self.value(it)).sum()
    }

    /// The limits whose shadow price is more than a tie-break.
    fn bottleneck(&self) -> Bottleneck {
        let binds = |row| self.solution.dual(row).is_some_and(|it| it.abs() > 50.0 * TIE_BREAK);
        let exists = |limit: &Limit| match limit {
            Limit::Nodes(site) => self.program.problem.sites[site].count() > 0.0,
            _ => true,
        };
        let limits = self.program.limits.iter().filter(|(limit, row)| binds(*row) && exists(limit));
        Bottleneck(limits.map(|(limit, _)| *limit).collect::<BTreeSet<_>>())
            .blaming_full_gateways(&self.program.problem.network)
    }

    fn traffic(&self) -> Traffic {
        let Program { sent, held, carried, computed, .. } = &self.program;
        let total = |terms: &Terms| terms.iter().map(|it| self.value(it.0)).sum();
        Traffic {
            sent: sent.iter().map(|&chunks| self.value(chunks)).collect(),
            held: held
                .iter()
                .map(|group| group.iter().map(|it| (it.0, self.value(it.1))).collect())
                .collect(),
            carried: carried
                .iter()
                .map(|class| class.iter().map(|&it| self.value(it)).collect())
                .collect(),
            computed: computed
                .iter()
                .map(|class| class.iter().map(|it| (it.0, total(&it.1))).collect())
                .collect(),
        }
    }
}

/// Rounds down, but not what is all but whole: the least spread in a pace makes 20 starts 19.9999.
fn whole(chunks: f64) -> f64 {
    ((chunks + 0.01) as u64) as f64
}

fn once(variable: Variable) -> (Variable, f64) {
    (variable, 1.0)
}

fn scaled(terms: &Terms, factor: f64) -> impl Iterator<Item = (Variable, f64)> {
    terms.iter().map(move |&(variable, weight)| (variable, weight * factor))
}
