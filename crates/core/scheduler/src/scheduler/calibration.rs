//! Tells a slow site from a costly share, by the chunks that two jobs have run at different sites.
//!
//! A remembered cost is a time divided by its site's pace, so an error in that pace is in all the
//! costs from that site. When those chunks run again, each time is the new site's pace times the cost
//! times the old site's error. Paces and errors are fitted to the times together, by least squares.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::tuning::ENOUGH_TIMINGS;
use gridspan_model::{Chunk, ChunkSet, Site, cost::Costs};

/// The belief that a remembered pace was right counts as much as this many chunks.
const TRUST: f64 = 0.5;

/// Paces and errors are fitted in turn, this many times.
const STEPS: usize = 32;

/// What one job's times say.
pub struct Calibration {
    /// Of an ordinary chunk, at each site that has ended any.
    pub times: BTreeMap<Site, Duration>,
    /// By site: how many times too low the costs were that it had measured.
    pub errors: BTreeMap<Site, f64>,
}

/// The chunks that ran at one site, and whose costs came from one site or from none.
struct Group {
    site: Site,
    timed_at: Option<Site>,
    weight: f64,
    /// The logarithm of their seconds for each unit of cost.
    log_pace: f64,
}

impl Calibration {
    pub fn of<'a>(
        times: impl Iterator<Item = (Site, &'a BTreeMap<Chunk, Duration>)>,
        costs: &Costs,
        timed_at: &BTreeMap<Site, ChunkSet>,
    ) -> Self {
        let stretches = timed_at.iter().flat_map(|(&site, chunks)| {
            chunks.ranges().map(move |range| (range.start, (range.end, site)))
        });
        let stretches = BTreeMap::from_iter(stretches);
        let mut sums = BTreeMap::<_, (usize, f64, f64)>::new();
        for (site, times) in times {
            for (&chunk, took) in times {
                let stretch = stretches.range(..=chunk).next_back().map(|(_, stretch)| stretch);
                let timed_at = stretch.filter(|(end, _)| chunk < *end).map(|&(_, site)| site);
                let (count, seconds, work) = sums.entry((site, timed_at)).or_default();
                *count += 1;
                *seconds += took.as_secs_f64();
                *work += costs.of(chunk);
            }
        }
        let groups = sums.into_iter().map(|((site, timed_at), (count, seconds, work))| Group {
            site,
            timed_at,
            weight: count.min(ENOUGH_TIMINGS) as f64,
            log_pace: (seconds / work).ln(),
        });
        Self::fit(&Vec::from_iter(groups))
    }

    fn fit(groups: &[Group]) -> Self {
        let mut log_paces = BTreeMap::new();
        let mut log_errors = BTreeMap::new();
        for _ in 0..STEPS {
            let corrected = groups.iter().map(|group| {
                let log_error = group.timed_at.and_then(|site| log_errors.get(&site));
                (group.site, group.weight, group.log_pace - log_error.unwrap_or(&0.0))
            });
            log_paces = means(corrected, 0.0);
            let unexplained = groups.iter().filter_map(|group| {
                Some((group.timed_at?, group.weight, group.log_pace - log_paces[&group.site]))
            });
            log_errors = means(unexplained, TRUST);
        }
        let time =
            |log_pace: f64| gridspan_model::cost::scaled(Duration::from_secs(1), log_pace.exp());
        Self {
            times: log_paces.into_iter().map(|(site, log_pace)| (site, time(log_pace))).collect(),
            errors: log_errors
                .into_iter()
                .map(|(site, log_error)| (site, log_error.exp()))
                .collect(),
        }
    }
}

/// Each site's weighted mean, in which a zero has the weight `of_zero`.
fn means(figures: impl Iterator<Item = (Site, f64, f64)>, of_zero: f64) -> BTreeMap<Site, f64> {
    let mut sums = BTreeMap::new();
    for (site, weight, figure) in figures {
        let (sum, weights) = sums.entry(site).or_insert((0.0, of_zero));
        *sum += weight * figure;
        *weights += weight;
    }
    sums.into_iter().map(|(site, (sum, weights))| (site, sum / weights)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second half costs twice as much, which the first job took for a slow site.
    #[test]
    fn a_few_chunks_that_changed_sites_show_that_two_sites_are_alike() {
        let [first, second] = ["a", "b"].map(|name| name.parse::<Site>().unwrap());
        let took = |chunk: Chunk| (chunk, Duration::from_secs(if chunk < 100 { 10 } else { 20 }));
        let times = [(0..116), (116..200)].map(|chunks| BTreeMap::from_iter(chunks.map(took)));
        let timed_at = [(first, (0..100).into()), (second, (100..200).into())].into();
        let found =
            Calibration::of([first, second].into_iter().zip(&times), &Costs::default(), &timed_at);
        let slowness = found.times[&second].div_duration_f64(found.times[&first]);
        let costliness = found.errors[&second] / found.errors[&first];
        assert!(slowness < 1.05 && costliness > 1.9, "{slowness}, {costliness}");
    }
}
