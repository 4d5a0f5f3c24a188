//! Fair shares: weighted max-min, by user before job.
//!
//! The scheduler divides the consortium's cores with this, and each site leader its own.

use std::collections::BTreeMap;

use gridspan_model::User;
use gridspan_protocol::message::Entitlement;

/// Priorities beyond this, either way, count as this.
const PRIORITY_RANGE: i8 = 20;
/// Weights are kept between this and its inverse.
const LEAST_WEIGHT: f64 = 1e-6;

fn boosted(entitlement: Entitlement, weight: f64) -> f64 {
    let weight = if weight.is_nan() { 1.0 } else { weight };
    weight.clamp(LEAST_WEIGHT, 1.0 / LEAST_WEIGHT)
        * 2f64.powi(entitlement.priority.clamp(-PRIORITY_RANGE, PRIORITY_RANGE).into())
}
/// The level at which the cores run out is sought between two to this power and its inverse.
const LEVEL_EXPONENT: f64 = 100.0;
const BISECTIONS: u32 = 50;

/// A job, and how many cores it could use.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub user: User,
    pub entitlement: Entitlement,
    pub cores: f64,
}

/// Each job's share of `total` cores. What one job or user cannot use goes to the others.
pub fn divide(total: f64, demands: &[Demand]) -> Vec<f64> {
    let mut by_user: BTreeMap<User, Vec<usize>> = BTreeMap::new();
    for (index, demand) in demands.iter().enumerate() {
        by_user.entry(demand.user).or_default().push(index);
    }
    let tiers = by_user.values().map(|jobs| tiers(jobs.iter().map(|&index| demands[index])));
    let mut shares = vec![0.0; demands.len()];
    for (jobs, total) in by_user.values().zip(fill(total, &tiers.collect::<Vec<_>>())) {
        let claims = jobs.iter().map(|&index| {
            let Demand { entitlement, cores, .. } = demands[index];
            vec![Tier { weight: boosted(entitlement, entitlement.weight), cores }]
        });
        let parts = fill(total, &claims.collect::<Vec<_>>());
        jobs.iter().zip(parts).for_each(|(&index, part)| shares[index] = part);
    }
    shares
}

/// A claim that grows with the level, by its weight, until it has `cores`.
struct Tier {
    weight: f64,
    cores: f64,
}

/// A priority raises a user's share only as far as jobs of that priority or higher can use it.
fn tiers(jobs: impl Iterator<Item = Demand>) -> Vec<Tier> {
    let mut by_priority: BTreeMap<i8, Tier> = BTreeMap::new();
    for Demand { entitlement, cores, .. } in jobs {
        let weight = boosted(entitlement, entitlement.user_weight);
        by_priority.entry(entitlement.priority).or_insert(Tier { weight, cores: 0.0 }).cores +=
            cores;
    }
    let mut cores = 0.0;
    let highest_first = by_priority.into_values().rev().map(|tier| {
        cores += tier.cores;
        Tier { cores, ..tier }
    });
    highest_first.collect()
}

/// Raises the level until the claims take up `total`. Each claim has what its best tier gives it.
fn fill(total: f64, claims: &[Vec<Tier>]) -> Vec<f64> {
    let at = |exponent: f64| {
        let level = exponent.exp2();
        claims.iter().map(move |tiers| {
            tiers.iter().map(|tier| tier.cores.min(tier.weight * level)).fold(0.0, f64::max)
        })
    };
    let (mut low, mut high) = (-LEVEL_EXPONENT, LEVEL_EXPONENT);
    if claims.len() == 1 || at(high).sum::<f64>() <= total {
        return at(high).map(|cores| cores.min(total)).collect();
    }
    for _ in 0..BISECTIONS {
        let middle = low.midpoint(high);
        *if at(middle).sum::<f64>() < total { &mut low } else { &mut high } = middle;
    }
    at(high).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each job is its user, its priority and its demand.
    #[track_caller]
    fn assert_shares(total: f64, jobs: &[(&str, i8, f64)], expected: &[f64]) {
        let demands = jobs.iter().map(|&(user, priority, cores)| Demand {
            user: format!("{user}@a").parse().unwrap(),
            entitlement: Entitlement { priority, ..Entitlement::default() },
            cores,
        });
        let shares = divide(total, &demands.collect::<Vec<_>>());
        assert!(shares.iter().zip(expected).all(|(a, b)| (a - b).abs() < 1e-6), "{shares:?}");
    }

    #[test]
    fn users_come_before_jobs() {
        assert_shares(8.0, &[("a", 0, 99.0), ("a", 0, 99.0), ("b", 0, 99.0)], &[2.0, 2.0, 4.0]);
    }

    #[test]
    fn a_step_of_priority_doubles_a_share_between_users_and_within_one() {
        assert_shares(9.0, &[("a", 1, 99.0), ("b", 0, 99.0)], &[6.0, 3.0]);
        assert_shares(9.0, &[("a", 1, 99.0), ("a", 0, 99.0)], &[6.0, 3.0]);
    }

    #[test]
    fn what_one_cannot_use_goes_to_the_others() {
        assert_shares(9.0, &[("a", 5, 1.0), ("b", 0, 99.0), ("c", 0, 99.0)], &[1.0, 4.0, 4.0]);
        assert_shares(9.0, &[("a", 0, 1.0), ("b", 0, 2.0)], &[1.0, 2.0]);
    }

    #[test]
    fn a_small_urgent_job_does_not_raise_its_users_other_jobs() {
        assert_shares(10.0, &[("a", 8, 1.0), ("a", 0, 99.0), ("b", 0, 99.0)], &[1.0, 4.0, 5.0]);
    }
}
