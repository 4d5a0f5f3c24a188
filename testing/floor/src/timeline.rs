//! What the timed events make of the links and the sites at each moment.

use std::ops::Range;

use gridspan_model::{
    Site,
    workload::{Action, DirectedLink, Event, Phase, SiteSpec, Topology, Victim},
};

use crate::{
    Error,
    program::{GB_PER_MBIT, Program, Terms, net_outflow},
};

pub(crate) struct Timeline<'a> {
    /// The start, the end and the action, in the order of starts.
    intervals: Vec<(f64, f64, &'a Action)>,
}

impl<'a> Timeline<'a> {
    pub(crate) fn new(events: &'a [Event]) -> Self {
        let start =
            |event: &Event| event.at_s.or((event.when == Some(Phase::Start)).then_some(0.0));
        let mut timed: Vec<_> =
            events.iter().filter_map(|event| Some((start(event)?, event))).collect();
        timed.sort_by(|one, other| one.0.total_cmp(&other.0));
        let mut intervals: Vec<(f64, f64, &Action)> = Vec::new();
        for (start, event) in timed {
            if let Action::Heal {} = event.action {
                intervals.iter_mut().for_each(|(_, end, _)| *end = end.min(start));
            }
            let end = start + event.for_s.unwrap_or(f64::INFINITY);
            let start = match event.action {
                Action::Reclaim { notice_s, .. } => start + notice_s,
                _ => start,
            };
            intervals.push((start, end, &event.action));
        }
        Self { intervals }
    }

    /// The moments at which something starts or ends, and 0.
    pub(crate) fn changes(&self) -> impl Iterator<Item = f64> {
        let moments = self.intervals.iter().flat_map(|&(start, end, _)| [start, end]);
        moments.filter(|moment| moment.is_finite()).chain([0.0])
    }

    fn in_force(&self, time: f64) -> impl Iterator<Item = &Action> {
        let now =
            self.intervals.iter().filter(move |&&(start, end, _)| (start..end).contains(&time));
        now.map(|&(_, _, action)| action)
    }

    fn is_down(&self, name: Site, time: f64) -> bool {
        self.in_force(time).any(|action| match *action {
            Action::Kill { what, site, .. } | Action::Pause { what, site, .. } => {
                what == Victim::All || (what == Victim::Site && site == Some(name))
            }
            _ => false,
        })
    }

    pub(crate) fn mbit(&self, link: &DirectedLink, time: f64) -> f64 {
        let down = self.is_down(link.from, time) || self.is_down(link.to, time);
        if down { 0.0 } else { link.mbit_under(self.in_force(time)) }
    }

    /// GB a second over all routes, with each link at its best.
    pub(crate) fn max_flow(
        &self,
        topology: &Topology,
        source: Site,
        sink: Site,
    ) -> Result<f64, Error> {
        let mut program = Program::new();
        let flows: Vec<_> =
            topology.directed_links().map(|link| (program.variable(0.0), link)).collect();
        for (flow, link) in &flows {
            let rates = self.changes().map(|time| self.mbit(link, time));
            program.at_most(&[(*flow, 1.0)], rates.fold(0.0, f64::max) * GB_PER_MBIT);
        }
        program.limit_uplinks(topology, &flows, 1.0);
        let delivered = program.variable(1.0);
        for site in topology.sites.iter().map(|site| site.name).filter(|&site| site != source) {
            let kept = (site == sink).then_some((delivered, 1.0));
            program.at_most(&net_outflow(&flows, site).chain(kept).collect::<Terms>(), 0.0);
        }
        Ok(program.maximise()?.objective().max(0.0))
    }

    /// The integral over `span` of a rate that only events change.
    pub(crate) fn total(&self, span: Range<f64>, rate: impl Fn(f64) -> f64) -> f64 {
        if span.is_empty() {
            return 0.0;
        }
        let moments = self.changes().filter(|moment| span.contains(moment));
        let parts = stretches(moments.chain([span.start, span.end])).into_iter();
        parts.map(|part| rate(part.start.midpoint(part.end)) * (part.end - part.start)).sum()
    }

    /// In reference nodes.
    pub(crate) fn power(&self, spec: &SiteSpec, time: f64) -> f64 {
        if self.is_down(spec.name, time) {
            return 0.0;
        }
        let change = |power: f64, action: &Action| match *action {
            Action::Slow { site, fraction, factor } if site == spec.name => {
                power * (1.0 - fraction * (1.0 - 1.0 / factor))
            }
            Action::Kill { site, fraction: Some(fraction), .. }
            | Action::Pause { site, fraction: Some(fraction), .. }
                if site == Some(spec.name) =>
            {
                power * (1.0 - fraction)
            }
            Action::Reclaim { site, fraction, .. } if site == spec.name => power * (1.0 - fraction),
            Action::Add { site, nodes } if site == spec.name => {
                power + f64::from(nodes) * f64::from(spec.slots) * spec.speed
            }
            _ => power,
        };
        self.in_force(time).fold(spec.total_slots() as f64 * spec.speed, change)
    }
}

/// From each of the points to the next.
pub(crate) fn stretches(points: impl Iterator<Item = f64>) -> Vec<Range<f64>> {
    let mut points: Vec<_> = points.collect();
    points.sort_by(f64::total_cmp);
    points.dedup_by(|later, earlier| *later - *earlier < 1e-9);
    points.windows(2).map(|pair| pair[0]..pair[1]).collect()
}
