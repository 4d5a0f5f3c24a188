//! The job's sizes and costs. GB and MB are decimal.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{
    Geometry, Map, Topology,
    invalid::{Invalid, positive, require, within},
    map::shuffled,
};
use crate::{ChunkSet, Site};

const GB: f64 = 1e9;
const MB: f64 = 1e6;

/// The input's size, and the sites that hold it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Survey {
    pub gb: f64,
    pub chunk_mb: f64,
    pub at: Vec<Holder>,
    /// Its bytes are floats that compress as filtered shots do, by 1.23. The floor ignores that.
    #[serde(default)]
    pub compressible: bool,
    /// It is staged before the first run, untimed.
    #[serde(default)]
    pub staged: bool,
    /// Each run computes only this share of the chunks, drawn anew.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch: Option<f64>,
}

/// A site that holds a share of the survey.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Holder {
    pub site: Site,
    pub share: f64,
}

impl Survey {
    pub fn bytes(&self) -> u64 {
        ((self.gb * GB).round() as u64).max(1)
    }

    /// Rounded up, so that shrinking never adds a chunk.
    pub fn chunk_bytes(&self) -> u64 {
        ((self.chunk_mb * MB - 1e-3).ceil() as u64).max(1)
    }

    /// The last one may be shorter.
    pub fn chunks(&self) -> u64 {
        self.bytes().div_ceil(self.chunk_bytes())
    }

    /// How many of them each run computes.
    pub fn chunks_of_a_run(&self) -> u64 {
        let chunks = self.chunks();
        self.batch.map_or(chunks, |share| ((share * chunks as f64).ceil() as u64).min(chunks))
    }

    /// The chunks that one run computes, unless it computes all.
    pub fn draw_batch(&self, seed: u64, run: u32) -> Option<ChunkSet> {
        let seed = seed.rotate_left(32) ^ u64::from(run);
        let drawn = (0..self.chunks_of_a_run()).map(|index| shuffled(index, self.chunks(), seed));
        self.batch.map(|_| drawn.map(|chunk| chunk..chunk + 1).collect())
    }

    /// A survey as large as the part of this one that each run computes.
    pub fn part_of_a_run(&self) -> Self {
        Self { gb: self.gb * self.batch.unwrap_or(1.0), batch: None, ..self.clone() }
    }

    pub(super) fn validate(&self, topology: &Topology) -> Result<(), Invalid> {
        positive("gb", self.gb)?;
        positive("chunk_mb", self.chunk_mb)?;
        if let Some(share) = self.batch {
            positive("batch", share)?;
            within("batch", share, 1.0)?;
        }
        for holder in &self.at {
            topology.knows("at.site", holder.site)?;
            within("at.share", holder.share, 1.0)?;
        }
        let sum: f64 = self.at.iter().map(|holder| holder.share).sum();
        require((sum - 1.0).abs() < 1e-6, "at", format_args!("the shares add up to {sum}, not 1"))
    }
}

/// The input that every chunk reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Model {
    pub gb: f64,
    /// Who holds it. The job is submitted there.
    pub at: Site,
    /// The share of the model that one chunk reads.
    #[serde(default = "whole")]
    pub aperture: f64,
    /// All that later runs change. Without it, each run has a new model.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edit: Option<Edit>,
}

fn whole() -> f64 {
    1.0
}

/// A stretch of the model, from 0 to 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    pub from: f64,
    pub to: f64,
}

impl Model {
    /// On a map the file is a little larger: see [`Self::geometry`].
    pub fn bytes(&self) -> u64 {
        ((self.gb * GB).round() as u64).max(1)
    }

    /// What each chunk reads. The cells are bytes.
    pub fn geometry(&self, map: Option<Map>, chunks: u64) -> Geometry {
        match map {
            Some(map) => Geometry::mapped(self.bytes(), map, 1, chunks),
            None => Geometry::sliding(self.bytes(), self.aperture, chunks),
        }
    }

    /// The bytes that differ from one run to the next.
    pub fn changing(&self) -> Range<u64> {
        let Some(Edit { from, to }) = self.edit else { return 0..u64::MAX };
        let at = |share: f64| (share * self.bytes() as f64).round() as u64;
        at(from)..at(to)
    }

    pub(super) fn validate(&self, topology: &Topology) -> Result<(), Invalid> {
        positive("gb", self.gb)?;
        positive("aperture", self.aperture)?;
        within("aperture", self.aperture, 1.0)?;
        if let Some(Edit { from, to }) = self.edit {
            within("edit.to", to, 1.0)?;
            within("edit.from", from, to)?;
            positive("edit.to", to - from)?;
        }
        topology.knows("at", self.at)
    }
}

/// The result's size and type, and how much of it one chunk writes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Image {
    pub gb: f64,
    pub dtype: Dtype,
    /// The share of the image that one chunk adds to.
    #[serde(default = "whole")]
    pub aperture: f64,
}

/// The numeric type of the image's cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Dtype {
    F32,
    F64,
    I32,
    I64,
}

impl Dtype {
    pub const ALL: [Self; 4] = [Self::F32, Self::F64, Self::I32, Self::I64];

    pub fn bytes(self) -> u64 {
        match self {
            Self::F32 | Self::I32 => 4,
            Self::F64 | Self::I64 => 8,
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::F32 => "f32",
            Self::F64 => "f64",
            Self::I32 => "i32",
            Self::I64 => "i64",
        }
    }
}

impl Image {
    /// What each chunk adds to.
    pub fn geometry(&self, map: Option<Map>, chunks: u64) -> Geometry {
        let cells = ((self.gb * GB).round() as u64 / self.dtype.bytes()).max(1);
        match map {
            Some(map) => Geometry::mapped(cells, map, map.offsets, chunks),
            None => Geometry::sliding(cells, self.aperture, chunks),
        }
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        positive("gb", self.gb)?;
        positive("aperture", self.aperture)?;
        within("aperture", self.aperture, 1.0)
    }
}

/// What the chunks cost to compute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Compute {
    pub node_seconds_per_gb: f64,
    #[serde(default)]
    pub spread: f64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hot: Vec<Hot>,
}

/// A stretch of the survey, from 0 to 1, that costs `factor` times as much.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hot {
    pub from: f64,
    pub to: f64,
    pub factor: f64,
}

impl Compute {
    /// The relative cost at `position` in the survey, from 0 to 1.
    pub fn heat(&self, position: f64) -> f64 {
        let hot = self.hot.iter().find(|hot| (hot.from..hot.to).contains(&position));
        hot.map_or(1.0, |hot| hot.factor)
    }

    /// A reference node's seconds for a chunk of `bytes`, given a uniform `draw` from 0 to 1.
    pub fn seconds(&self, chunk: u64, chunks: u64, bytes: u64, draw: f64) -> f64 {
        let mean = self.node_seconds_per_gb * bytes as f64 / GB;
        let heat = self.heat((chunk as f64 + 0.5) / chunks as f64);
        mean * heat * (1.0 + self.spread * (2.0 * draw - 1.0))
    }

    pub(super) fn validate(&self) -> Result<(), Invalid> {
        positive("node_seconds_per_gb", self.node_seconds_per_gb)?;
        within("spread", self.spread, 1.0)?;
        self.hot.iter().try_for_each(|hot| {
            within("hot.to", hot.to, 1.0)?;
            within("hot.from", hot.from, hot.to)?;
            positive("hot.factor", hot.factor)
        })
    }
}
