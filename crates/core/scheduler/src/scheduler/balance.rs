//! Makes up at other sites for the share that a user or a job cannot get at one.
//!
//! A site shares its slots among the jobs that have chunks there. Behind full links that is decided
//! by whose chunks arrive, and links know nothing of shares. So the weights are corrected by the
//! integral of what each has lacked in the whole consortium.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::tuning::{AVERAGING_ROUNDS, GREATEST_CORRECTION, ROUND};

/// A user among the users, or a job among its user's, that could use more than its share.
#[derive(Clone, Copy, Default)]
pub struct Contender {
    /// Both in cores.
    pub share: f64,
    pub running: f64,
}

/// Factors for weights. They are forgotten as soon as there is no contention.
pub struct Corrections<K>(BTreeMap<K, f64>);

impl<K> Default for Corrections<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Copy> Corrections<K> {
    pub fn of(&self, key: K) -> f64 {
        self.0.get(&key).copied().unwrap_or(1.0)
    }

    /// The members of each group contend with each other. Nothing changes while the longest
    /// `chunk_time` is unknown.
    pub fn revise(
        &mut self,
        elapsed: Duration,
        chunk_time: Option<Duration>,
        groups: impl IntoIterator<Item = Vec<(K, Contender)>>,
    ) {
        // A change of weight shows after a directive, a chunk and a report.
        let horizon = chunk_time.map(|time| (time + 2 * ROUND) * AVERAGING_ROUNDS);
        let step = horizon.map_or(0.0, |horizon| elapsed.div_duration_f64(horizon).min(1.0));
        let mut revised = BTreeMap::new();
        for group in groups.into_iter().filter(|group| group.len() > 1) {
            let shares: f64 = group.iter().map(|(_, it)| it.share).sum();
            let running: f64 = group.iter().map(|(_, it)| it.running).sum();
            for (key, it) in group {
                let due = running * it.share / shares;
                // Less than a slot is a matter of rounding, which the sites see to.
                let lack = (due - it.running) / due.max(1.0);
                let factor = self.of(key) * (lack * step).exp();
                revised.insert(key, factor.clamp(GREATEST_CORRECTION.recip(), GREATEST_CORRECTION));
            }
        }
        self.0 = revised;
    }
}
