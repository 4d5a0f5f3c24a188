//! How soon bytes can cross a topology's links, if they may take all routes at once.

use gridspan_model::workload::Topology;
use microlp::{ComparisonOp, OptimizationDirection, Problem};

/// Less than this is rounding.
const NO_RATE: f64 = 1e-3;
const NO_SECONDS: f64 = 1e-12;

/// One direction of a link, between sites that are named by their indices.
#[derive(Clone, Copy)]
struct Link {
    from: usize,
    to: usize,
    bytes_per_second: f64,
    delay_seconds: f64,
}

/// A topology's links.
pub struct Links {
    sites: usize,
    all: Vec<Link>,
}

impl Links {
    pub fn of(topology: &Topology) -> Self {
        let index = |site| topology.index_of(site).expect("a link is between two sites");
        let all = topology.directed_links().map(|link| Link {
            from: index(link.from),
            to: index(link.to),
            bytes_per_second: link.mbit * 125e3,
            delay_seconds: link.rtt_ms / 2e3,
        });
        Self { sites: topology.sites.len(), all: all.collect() }
    }

    /// Of all links together.
    pub fn bytes_per_second(&self) -> f64 {
        self.all.iter().map(|link| link.bytes_per_second).sum()
    }

    /// The least time for `bytes` to go from any of the sources to any of the sinks.
    ///
    /// By Ford and Fulkerson's flows over time: paths are filled in the order of their delays, and
    /// each carries its rate for all of the time but its delay.
    pub fn quickest(&self, sources: &[usize], sinks: &[usize], bytes: f64) -> f64 {
        let undoing = |link: &Link| Link {
            from: link.to,
            to: link.from,
            bytes_per_second: 0.0,
            delay_seconds: -link.delay_seconds,
        };
        let mut spare = Vec::from_iter(self.all.iter().flat_map(|link| [*link, undoing(link)]));
        let mut rate = 0.0;
        let mut bytes_under_way = 0.0;
        let mut seconds = f64::INFINITY;
        while let Some((path, delay)) = self.shortest_path(&spare, sources, sinks)
            && delay < seconds
        {
            let rates = path.iter().map(|&link| spare[link].bytes_per_second);
            let more = rates.fold(f64::INFINITY, f64::min);
            for link in path {
                spare[link].bytes_per_second -= more;
                spare[link ^ 1].bytes_per_second += more;
            }
            rate += more;
            bytes_under_way += more * delay;
            seconds = (bytes + bytes_under_way) / rate;
        }
        if bytes > 0.0 { seconds } else { 0.0 }
    }

    /// The least time in which the links carry these bytes from each site to each other, by a
    /// linear program, plus the shortest delay.
    pub fn all_together(&self, needs: &[Vec<f64>]) -> f64 {
        // The solver wants numbers near 1.
        let most_bytes = needs.iter().flatten().copied().fold(1.0, f64::max);
        let most_rate = self.all.iter().map(|link| link.bytes_per_second).fold(1.0, f64::max);
        let mut problem = Problem::new(OptimizationDirection::Minimize);
        let time = problem.add_var(1.0, (0.0, f64::INFINITY));
        let room = |link: &Link| vec![(time, -link.bytes_per_second / most_rate)];
        let mut loads = Vec::from_iter(self.all.iter().map(room));
        for (origin, needs) in needs.iter().enumerate() {
            let mut gains = vec![Vec::new(); self.sites];
            for (link, load) in self.all.iter().zip(&mut loads) {
                let flow = problem.add_var(0.0, (0.0, f64::INFINITY));
                load.push((flow, 1.0));
                gains[link.to].push((flow, 1.0));
                gains[link.from].push((flow, -1.0));
            }
            for site in (0..self.sites).filter(|&site| site != origin) {
                problem.add_constraint(&gains[site], ComparisonOp::Ge, needs[site] / most_bytes);
            }
        }
        for load in &loads {
            problem.add_constraint(load, ComparisonOp::Le, 0.0);
        }
        let solution = problem.solve().ok().and_then(|outcome| outcome.into_solution().ok());
        let time = solution.expect("links join all sites").var_value(time);
        let delays = self.all.iter().map(|link| link.delay_seconds);
        time * most_bytes / most_rate + delays.reduce(f64::min).unwrap_or(0.0)
    }

    /// With its delay. It is Bellman and Ford's, since undoing a flow has a negative one.
    fn shortest_path(
        &self,
        spare: &[Link],
        sources: &[usize],
        sinks: &[usize],
    ) -> Option<(Vec<usize>, f64)> {
        let mut delays = vec![f64::INFINITY; self.sites];
        sources.iter().for_each(|&source| delays[source] = 0.0);
        let mut last_links = vec![None; self.sites];
        for _ in 0..self.sites {
            for (index, link) in spare.iter().enumerate() {
                let delay = delays[link.from] + link.delay_seconds;
                if link.bytes_per_second > NO_RATE && delay < delays[link.to] - NO_SECONDS {
                    delays[link.to] = delay;
                    last_links[link.to] = Some(index);
                }
            }
        }
        let &sink = sinks.iter().min_by(|&&one, &&two| delays[one].total_cmp(&delays[two]))?;
        let earlier = |&link: &usize| last_links[spare[link].from];
        Some((std::iter::successors(Some(last_links[sink]?), earlier).collect(), delays[sink]))
    }
}
