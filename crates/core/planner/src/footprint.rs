//! How many bytes the sum of some neighbouring leaves has.
//!
//! Along a line, each chunk adds its own part of the result to the sum. On a map, a patch of shots
//! writes a margin on every side, so sums grow quickly at first and the sites' sums overlap much more.

use gridspan_model::job::Divisible;

use crate::tuning::knob;

/// The sizes of one job's partials, as far as they can be told from that of one output.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    output_bytes: f64,
    /// The result's bytes for each chunk.
    step_bytes: f64,
    chunks: f64,
    is_on_map: bool,
}

impl Footprint {
    /// A job whose leaves had to be put in order is taken to lie on a map.
    pub fn of(work: &Divisible, output_bytes: u64) -> Self {
        Self {
            output_bytes: output_bytes as f64,
            step_bytes: work.output.returned_bytes(output_bytes, work.chunks()) as f64,
            chunks: work.chunks() as f64,
            is_on_map: !work.survey.order.is_plain(),
        }
    }

    /// How many times as large as one output the sum of so many `chunks` is.
    pub fn growth(&self, chunks: f64) -> f64 {
        let ground = chunks * self.step_bytes / self.output_bytes.max(1.0);
        if !self.is_on_map || knob("LAST", 0.0) == 0.0 {
            return 1.0 + ground;
        }
        self.on_map(chunks)
    }

    fn on_map(&self, chunks: f64) -> f64 {
        let ground = chunks * self.step_bytes / self.output_bytes.max(1.0);
        let whole = self.chunks * self.step_bytes / self.output_bytes.max(1.0);
        (1.0 + ground.sqrt()).powi(2).min(chunks).min(whole).max(1.0)
    }

    /// What one more partial costs, in outputs.
    pub fn split(&self) -> f64 {
        if !self.is_on_map || knob("SPLIT", 0.0) == 0.0 {
            return 1.0;
        }
        self.on_map(self.chunks / knob("SPLIT", 0.0))
    }

    /// What each chunk adds to the partials that leave its site.
    pub fn returned_bytes(&self) -> u64 {
        if !self.is_on_map || knob("RET", 0.0) == 0.0 {
            return self.step_bytes as u64;
        }
        let chunks = (self.chunks / knob("RET", 0.0)).max(1.0);
        (self.on_map(chunks) * self.output_bytes / chunks) as u64
    }
}
