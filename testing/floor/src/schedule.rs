//! The most work that any schedule can do by a deadline.
//!
//! The survey is a fluid, unless every chunk costs the same and nothing happens: then each chunk
//! arrives whole and runs whole on one slot.

use std::{collections::BTreeMap, ops::Range};

use gridspan_model::{
    Site,
    workload::{Event, Workload},
};
use microlp::Variable;

use crate::{
    Error,
    program::{GB_PER_MBIT, Program, Terms},
    timeline::{Timeline, stretches},
};

/// How the survey may travel.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Routes {
    Relayed,
    /// Only over the links of the sites that hold it.
    Direct,
    /// It need not: it lies wherever it is wanted.
    Free,
}

pub(crate) struct Schedules<'a> {
    workload: &'a Workload,
    timeline: Timeline<'a>,
    routes: Routes,
    has_equal_chunks: bool,
    /// The relative costs that the survey's stretches have. Each kind flows as a fluid of its own.
    costs: Vec<f64>,
    /// GB of survey at the start.
    supply: BTreeMap<Stock, f64>,
    /// The part of the model that is needed in step with the survey, not before a first chunk.
    sliding_gb: f64,
    /// Seconds before the model can be there, and seconds to send the last output.
    margins: BTreeMap<Site, (f64, f64)>,
}

/// A site, and an index into `costs`.
pub(crate) type Stock = (Site, usize);

/// In place of an index into `costs`: the sliding part of the model.
const MODEL: usize = usize::MAX;

struct Draft {
    program: Program,
    /// What has left each stock so far, less what has entered it.
    taken: BTreeMap<Stock, Terms>,
    computed: Vec<(Site, Variable)>,
}

impl<'a> Schedules<'a> {
    pub(crate) fn of_first_run(workload: &'a Workload, routes: Routes) -> Result<Self, Error> {
        let routes = if workload.survey.staged { Routes::Free } else { routes };
        Self::new(workload, routes, &workload.events)
    }

    pub(crate) fn new(
        workload: &'a Workload,
        routes: Routes,
        events: &'a [Event],
    ) -> Result<Self, Error> {
        let (costs, mut supply) = supply(workload);
        let Workload { model, survey, .. } = workload;
        let has_equal_chunks = has_equal_chunks(workload);
        if has_equal_chunks {
            let chunk_gb = survey.chunk_mb / 1000.0;
            supply.values_mut().for_each(|gb| *gb = (*gb / chunk_gb + 1e-6).floor() * chunk_gb);
        }
        let timeline = Timeline::new(events);
        // A site whose shots lie closest together needs the least of the model for each of them.
        let density = workload.map.map_or(1.0, |map| map.peak_density());
        let sliding_gb = model.gb * (1.0 - workload.model_geometry().least_aperture()) / density;
        let margins = BTreeMap::new();
        let mut this = Self {
            workload,
            timeline,
            routes,
            has_equal_chunks,
            costs,
            supply,
            sliding_gb,
            margins,
        };
        for site in &workload.topology.sites {
            this.margins.insert(site.name, this.idle_margins(site.name)?);
        }
        Ok(this)
    }

    fn idle_margins(&self, site: Site) -> Result<(f64, f64), Error> {
        let Workload { topology, model, image, .. } = self.workload;
        let window_gb = model.gb * self.workload.model_geometry().least_aperture();
        if window_gb == 0.0 && image.gb == 0.0 {
            return Ok((0.0, 0.0));
        }
        let first = if site == model.at {
            0.0
        } else {
            window_gb / self.timeline.max_flow(topology, model.at, site)?
        };
        let mut widest = 0.0_f64;
        for other in topology.sites.iter().filter(|other| other.name != site) {
            widest = widest.max(self.timeline.max_flow(topology, site, other.name)?);
        }
        Ok((first, image.gb * self.workload.image_geometry().least_aperture() / widest))
    }

    /// The part of the survey that must be computed. A holder's last, short chunk is free.
    pub(crate) fn required(&self) -> f64 {
        self.supply.values().sum::<f64>() / self.workload.survey.gb
    }

    /// Each site's part of the survey, in a schedule that does the most.
    pub(crate) fn shares_done_by(&self, deadline: f64) -> Result<BTreeMap<Site, f64>, Error> {
        let mut draft = Draft { program: Program::new(), taken: BTreeMap::new(), computed: vec![] };
        match self.has_equal_chunks {
            true => self.draft_whole_chunks(&mut draft, deadline),
            false => self.draft_fluid(&mut draft, deadline),
        }
        let mut shares: BTreeMap<_, _> = self.margins.keys().map(|&site| (site, 0.0)).collect();
        if !draft.computed.is_empty() {
            let solution = draft.program.maximise()?;
            for (site, work) in draft.computed {
                *shares.entry(site).or_default() +=
                    solution.var_value(work) / self.workload.survey.gb;
            }
        }
        Ok(shares)
    }

    fn draft_fluid(&self, draft: &mut Draft, deadline: f64) {
        let margins = self.margins.values().flat_map(|&(first, last)| [first, deadline - last]);
        let moments = self.timeline.changes().chain(margins).chain([deadline]);
        for interval in stretches(moments.filter(|moment| (0.0..=deadline).contains(moment))) {
            self.add_flows(draft, &interval);
            self.add_work(draft, &interval, deadline);
            self.use_only_what_has_arrived(draft);
        }
    }

    /// At the latest, a slot's k-th chunk from the end starts k chunks before its site's last moment.
    fn draft_whole_chunks(&self, draft: &mut Draft, deadline: f64) {
        let Workload { topology, survey, compute, .. } = self.workload;
        let chunk_gb = survey.chunk_mb / 1000.0;
        let mut starts = Vec::new();
        for site in &topology.sites {
            let (first, last) = self.margins[&site.name];
            let seconds = chunk_gb * compute.node_seconds_per_gb / site.speed;
            let rounds = ((deadline - last - first) / seconds) as u32;
            starts.extend((1..=rounds).map(|k| (deadline - last - f64::from(k) * seconds, site)));
        }
        starts.sort_by(|one, other| one.0.total_cmp(&other.0));
        let mut previous = 0.0;
        for (start, site) in starts {
            self.add_flows(draft, &(previous..start));
            let work = draft.program.variable(1.0);
            draft.program.at_most(&[(work, 1.0)], site.total_slots() as f64 * chunk_gb);
            draft.taken.entry((site.name, 0)).or_default().push((work, 1.0));
            draft.computed.push((site.name, work));
            self.use_only_what_has_arrived(draft);
            previous = start;
        }
    }

    fn use_only_what_has_arrived(&self, draft: &mut Draft) {
        for (stock, terms) in &draft.taken {
            let model_gb = (*stock == (self.workload.model.at, MODEL)).then_some(self.sliding_gb);
            draft
                .program
                .at_most(terms, self.supply.get(stock).copied().or(model_gb).unwrap_or(0.0));
        }
    }

    fn add_flows(&self, draft: &mut Draft, interval: &Range<f64>) {
        let (middle, seconds) =
            (interval.start.midpoint(interval.end), interval.end - interval.start);
        let holds = |site| self.supply.keys().any(|&(holder, _)| holder == site);
        let mut flows = Vec::new();
        for link in self.workload.topology.directed_links() {
            let mut flow_of = |kind| {
                let flow = draft.program.variable(0.0);
                draft.taken.entry((link.from, kind)).or_default().push((flow, 1.0));
                draft.taken.entry((link.to, kind)).or_default().push((flow, -1.0));
                (flow, 1.0)
            };
            let is_open = self.routes != Routes::Direct || holds(link.from);
            let survey: Terms =
                (0..self.costs.len()).filter(|_| is_open).map(&mut flow_of).collect();
            let mut charged = Terms::from_iter((self.sliding_gb > 0.0).then(|| flow_of(MODEL)));
            match self.routes {
                Routes::Free => draft.program.at_most(&survey, self.workload.survey.gb),
                _ => charged.extend(survey),
            }
            let gb = self.timeline.mbit(&link, middle) * GB_PER_MBIT * seconds;
            draft.program.at_most(&charged, gb);
            flows.extend(charged.iter().map(|&(flow, _)| (flow, link)));
        }
        draft.program.limit_uplinks(&self.workload.topology, &flows, seconds);
    }

    fn add_work(&self, draft: &mut Draft, interval: &Range<f64>, deadline: f64) {
        let (middle, seconds) =
            (interval.start.midpoint(interval.end), interval.end - interval.start);
        for site in &self.workload.topology.sites {
            let (first, last) = self.margins[&site.name];
            if !(first..=deadline - last).contains(&middle) {
                continue;
            }
            let mut terms = Terms::new();
            for (kind, &cost) in self.costs.iter().enumerate() {
                let work = draft.program.variable(1.0);
                draft.taken.entry((site.name, kind)).or_default().push((work, 1.0));
                draft.computed.push((site.name, work));
                terms.push((work, cost));
                if self.sliding_gb > 0.0 {
                    let model_per_survey = self.sliding_gb / self.workload.survey.gb;
                    draft
                        .taken
                        .entry((site.name, MODEL))
                        .or_default()
                        .push((work, model_per_survey));
                }
            }
            let node_seconds = self.timeline.power(site, middle) * seconds;
            draft.program.at_most(&terms, node_seconds / self.workload.compute.node_seconds_per_gb);
        }
    }
}

/// Whether the floor counts whole chunks.
pub(crate) fn has_equal_chunks(workload: &Workload) -> bool {
    let Workload { compute, events, .. } = workload;
    let is_cropped = workload.model_geometry().is_cropped();
    compute.spread == 0.0 && compute.hot.is_empty() && events.is_empty() && !is_cropped
}

pub(crate) fn supply(workload: &Workload) -> (Vec<f64>, BTreeMap<Stock, f64>) {
    let Workload { survey, compute, .. } = workload;
    let ends = survey.at.iter().scan(0.0, |end, holder| {
        *end += holder.share;
        Some((*end, holder.site))
    });
    let ends: Vec<_> = ends.collect();
    let edges = compute.hot.iter().flat_map(|hot| [hot.from, hot.to]);
    let (mut costs, mut supply) = (Vec::new(), BTreeMap::new());
    for stretch in stretches(ends.iter().map(|end| end.0).chain(edges).chain([0.0])) {
        let middle = stretch.start.midpoint(stretch.end);
        let (_, holder) = ends.iter().find(|end| middle < end.0).unwrap_or(&ends[ends.len() - 1]);
        let cost = compute.heat(middle);
        let kind = costs.iter().position(|&known| known == cost).unwrap_or_else(|| {
            costs.push(cost);
            costs.len() - 1
        });
        *supply.entry((*holder, kind)).or_default() += (stretch.end - stretch.start) * survey.gb;
    }
    (costs, supply)
}
