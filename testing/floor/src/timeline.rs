//! What the timed events make of the links and the sites at each moment.

use gridspan_model::{
    Site,
    workload::{Action, DirectedLink, Event, Phase, SiteSpec, Victim},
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
