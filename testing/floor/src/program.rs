//! A linear program over non-negative variables, to be maximised.

use gridspan_model::{
    Site,
    workload::{DirectedLink, Topology},
};
use microlp::{ComparisonOp, OptimizationDirection, Problem, Solution, Variable};

use crate::Error;

pub(crate) const GB_PER_MBIT: f64 = 1.0 / 8000.0;

pub(crate) type Terms = Vec<(Variable, f64)>;

pub(crate) struct Program(Problem);

impl Program {
    pub(crate) fn new() -> Self {
        Self(Problem::new(OptimizationDirection::Maximize))
    }

    /// `worth` is its weight in the goal.
    pub(crate) fn variable(&mut self, worth: f64) -> Variable {
        self.0.add_var(worth, (0.0, f64::INFINITY))
    }

    pub(crate) fn at_most(&mut self, terms: &[(Variable, f64)], limit: f64) {
        if !terms.is_empty() {
            self.0.add_constraint(terms, ComparisonOp::Le, limit);
        }
    }

    /// `flows` are in GB, each with the link that it loads for `seconds`.
    pub(crate) fn limit_uplinks(
        &mut self,
        topology: &Topology,
        flows: &[(Variable, DirectedLink)],
        seconds: f64,
    ) {
        for site in &topology.sites {
            let Some(mbit) = site.uplink_mbit else { continue };
            for end in [|link: &DirectedLink| link.from, |link: &DirectedLink| link.to] {
                let through = flows.iter().filter(|(_, link)| end(link) == site.name);
                let terms: Terms = through.map(|&(flow, _)| (flow, 1.0)).collect();
                self.at_most(&terms, mbit * GB_PER_MBIT * seconds);
            }
        }
    }

    pub(crate) fn maximise(&self) -> Result<Solution, Error> {
        let outcome = self.0.solve().map_err(|error| Error::Solver(error.to_string()))?;
        outcome.into_solution().map_err(|_| Error::Solver("it was interrupted".to_owned()))
    }
}

/// What leaves the site, less what enters it.
pub(crate) fn net_outflow(
    flows: &[(Variable, DirectedLink)],
    site: Site,
) -> impl Iterator<Item = (Variable, f64)> {
    let ends = flows.iter().filter(move |(_, link)| link.from == site || link.to == site);
    ends.map(move |&(flow, link)| (flow, if link.from == site { 1.0 } else { -1.0 }))
}
