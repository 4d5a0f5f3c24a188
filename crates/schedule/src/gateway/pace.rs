//! How fast a site's nodes are computing a job, measured from its chunks.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use gridspan_model::NodeId;

use crate::message::Pace;

/// The mean is over this many rounds of all the nodes: steady to about 1%, and quick to follow.
const ROUNDS: u64 = 3;
const LEAST_SAMPLES: u64 = 48;
/// A node whose last chunk took this many times the mean is a straggler.
const STRAGGLER: f64 = 2.5;
/// Keeps rates finite.
const SHORTEST: Duration = Duration::from_micros(10);
/// Keeps sums of times finite, whatever a node claims.
const LONGEST: Duration = Duration::from_secs(100 * 86_400);

#[derive(Default)]
pub struct PaceMeter {
    samples: VecDeque<Duration>,
    last_of: BTreeMap<NodeId, Duration>,
    finished: Option<Pace>,
    /// Half of the chunks now running have taken longer than this already.
    median_running: Duration,
}

impl PaceMeter {
    pub fn record(&mut self, node: NodeId, took: Duration) {
        let took = took.clamp(SHORTEST, LONGEST);
        self.samples.push_back(took);
        self.last_of.insert(node, took);
    }

    pub fn lose(&mut self, node: NodeId) {
        self.last_of.remove(&node);
    }

    pub fn settle(&mut self, nodes: u64, mut running: Vec<Duration>) {
        let kept = (nodes * ROUNDS).max(LEAST_SAMPLES) as usize;
        self.samples.drain(..self.samples.len().saturating_sub(kept));
        let mut samples = Vec::from(self.samples.clone());
        self.finished = quantile(&mut samples, 0.9).map(|slow| Pace {
            mean: samples.iter().sum::<Duration>() / samples.len() as u32,
            slow,
        });
        // When most nodes stand idle, those still running are the stragglers, not the rule.
        running.resize(running.len().max(nodes as usize), Duration::ZERO);
        self.median_running = quantile(&mut running, 0.5).unwrap_or_default();
    }

    /// A site that slows down sharply finishes nothing for a while, so running chunks count too.
    pub fn pace(&self) -> Option<Pace> {
        let least = self.median_running;
        self.finished.map(|pace| Pace { mean: pace.mean.max(least), slow: pace.slow.max(least) })
    }

    /// Nine in ten of the finished chunks took no longer.
    pub fn usual_slow(&self) -> Option<Duration> {
        self.finished.map(|pace| pace.slow)
    }

    /// For a straggler, how many times the mean its last chunk took.
    pub fn lag(&self, node: NodeId) -> Option<f64> {
        Some(self.last_of.get(&node)?.div_duration_f64(self.pace()?.mean))
            .filter(|&l| l > STRAGGLER)
    }
}

fn quantile(times: &mut [Duration], part: f64) -> Option<Duration> {
    let index = (times.len().checked_sub(1)? as f64 * part).round() as usize;
    Some(*times.select_nth_unstable(index).1)
}
