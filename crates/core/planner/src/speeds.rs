//! Tells sites' speeds from chunks' costs, once a job of few chunks has ended.
//!
//! A chunk's time is its cost multiplied by its site's pace, so a site that had only costly chunks looks like a
//! slow one. But neighbouring shots mostly cost alike. So the sites are compared where their chunks
//! meet: by least squares on the logarithms of the times of neighbours that ran at different sites.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{Chunk, Site, cost::Costs};

/// Each time is compared with so many that follow it along the survey.
const NEIGHBOURS: usize = 12;
/// A site's own times count too, each for this part of a pair. That fixes the common scale.
const OWN_WEIGHT: f64 = 0.1;
/// Enough for the paces of twenty sites in a row to settle.
const SWEEPS: usize = 400;

/// Each site's time for a chunk of cost 1. `times` ascend by chunk.
///
/// The `known` costs make neighbours far more alike, unless they were only the noise of an earlier
/// job, such as its kernels' slow start. They are used if they leave the smaller error.
pub fn paces(times: &[(Chunk, Site, Duration)], known: &Costs) -> BTreeMap<Site, Duration> {
    let fits = [known, &Costs::default()].map(|costs| {
        let log = |&(chunk, site, took): &(_, _, Duration)| {
            (site, (took.as_secs_f64() / costs.of(chunk)).ln())
        };
        fit(&Vec::from_iter(times.iter().map(log)))
    });
    let [with, without] = fits;
    let (paces, _) = std::cmp::min_by(with, without, |a, b| a.1.total_cmp(&b.1));
    paces.into_iter().map(|(site, log)| (site, Duration::from_secs_f64(log.exp()))).collect()
}

/// The logarithm of each site's pace, and the squared error that they leave between neighbours.
fn fit(logs: &[(Site, f64)]) -> (BTreeMap<Site, f64>, f64) {
    let pairs = || {
        let following = |at: usize| logs[at + 1..].iter().take(NEIGHBOURS);
        logs.iter().enumerate().flat_map(move |(at, one)| following(at).map(move |it| (one, it)))
    };
    // For each two sites: how many pairs they have, and the sum of the pairs' differences.
    let mut borders: BTreeMap<Site, BTreeMap<Site, (f64, f64)>> = BTreeMap::new();
    for (one, other) in pairs().flat_map(|(a, b)| [(a, b), (b, a)]).filter(|(a, b)| a.0 != b.0) {
        let (count, sum) = borders.entry(one.0).or_default().entry(other.0).or_default();
        *count += 1.0;
        *sum += one.1 - other.1;
    }
    let mut own: BTreeMap<Site, (f64, f64)> = BTreeMap::new();
    for &(site, log) in logs {
        let (count, sum) = own.entry(site).or_default();
        *count += 1.0;
        *sum += log;
    }
    let mut paces =
        BTreeMap::from_iter(own.iter().map(|(&site, (count, sum))| (site, sum / count)));
    for (site, borders) in borders.iter().cycle().take(SWEEPS * borders.len()) {
        let (mut count, mut sum) = (own[site].0 * OWN_WEIGHT, own[site].1 * OWN_WEIGHT);
        for (other, (pairs, difference)) in borders {
            count += pairs;
            sum += pairs * paces[other] + difference;
        }
        paces.insert(*site, sum / count);
    }
    let residual = |&(site, log): &(Site, f64)| log - paces[&site];
    let error = pairs().map(|(one, other)| (residual(one) - residual(other)).powi(2)).sum();
    (paces, error)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sites take turns at blocks of 40 chunks. `slow` takes twice as long as `fast`.
    fn paces_of(cost: impl Fn(Chunk) -> f64, known: &Costs) -> Vec<f64> {
        let blocks = ["fast", "slow", "fast", "unlucky", "fast", "slow", "fast"];
        let time = |chunk| {
            let name = blocks[chunk as usize / 40];
            let seconds = cost(chunk) * if name == "slow" { 2.0 } else { 1.0 };
            (chunk, name.parse().unwrap(), Duration::from_secs_f64(seconds))
        };
        let paces = Vec::from_iter(paces(&Vec::from_iter((0..280).map(time)), known).into_values());
        paces.iter().map(|pace| (10.0 * pace.div_duration_f64(paces[0])).round() / 10.0).collect()
    }

    #[test]
    fn a_site_whose_chunks_all_lay_in_a_costly_stretch_is_not_taken_for_slow() {
        let cost = |chunk| if (100..180).contains(&chunk) { 3.0 } else { 1.0 };
        assert_eq!(paces_of(cost, &Costs::default()), [1.0, 2.0, 1.0]);
    }

    #[test]
    fn known_costs_are_believed_only_if_the_times_bear_them_out() {
        let cost = |chunk| if chunk / 40 == 3 && chunk % 2 == 0 { 32.0 } else { 1.0 };
        let known = Costs::from_steps((0..280).map(|chunk| (chunk + 1, cost(chunk))));
        assert_eq!(paces_of(cost, &known), [1.0, 2.0, 1.0]);
        assert_eq!(paces_of(|_| 1.0, &known), [1.0, 2.0, 1.0]);
    }
}
