//! A night's run as `workloads/README.md` describes it: the sites, the job and what goes wrong.
//!
//! These figures configure emulated and simulated worlds. No daemon is ever told them.

mod event;
mod geometry;
mod invalid;
mod job;
mod map;
#[cfg(test)]
mod tests;
mod topology;

use std::{fmt::Display, ops::Range};

pub use event::*;
pub use geometry::*;
pub use invalid::Invalid;
use invalid::{from_toml, require};
pub use job::*;
pub use map::{Map, ShotOrder};
use serde::{Deserialize, Serialize};
pub use topology::*;

use crate::{
    ChunkSet, Site,
    job::{Order, OrderedBy, Places},
};

/// One night: a topology, a job and events. `T` is the topology itself, or in a file the name of
/// the file that holds it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload<T = Topology> {
    pub topology: T,
    /// How many times the job is run, back to back. The events belong to the first run.
    #[serde(default = "one")]
    pub runs: u32,
    pub survey: Survey,
    pub model: Model,
    pub image: Image,
    /// Without one, each chunk has a window that slides along the model and the image.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub map: Option<Map>,
    pub compute: Compute,
    #[serde(default, rename = "event", skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<Event>,
}

fn one() -> u32 {
    1
}

impl<T> Workload<T> {
    pub fn with_topology<U>(self, topology: U) -> Workload<U> {
        let Self { runs, survey, model, image, map, compute, events, .. } = self;
        Workload { topology, runs, survey, model, image, map, compute, events }
    }
}

impl Workload {
    /// `read` is given the topology file's name, which is relative to `file`, and returns its text.
    pub fn parse<E: Display>(
        file: &str,
        text: &str,
        read: impl FnOnce(&str) -> Result<String, E>,
    ) -> Result<Self, Invalid> {
        let written: Workload<String> = from_toml(text).map_err(|error| error.in_file(file))?;
        let name = &written.topology;
        let text = read(name).map_err(|error| {
            Invalid::at("topology", format!("cannot read {name}: {error}")).in_file(file)
        })?;
        let topology = Topology::parse(name, &text)?;
        let workload = written.with_topology(topology);
        workload.validate().map_err(|error| error.in_file(file))?;
        Ok(workload)
    }

    pub fn validate(&self) -> Result<(), Invalid> {
        self.topology.validate()?;
        require(self.runs > 0, "runs", "0 is not above 0")?;
        self.survey.validate(&self.topology).map_err(|error| error.under("survey"))?;
        self.model.validate(&self.topology).map_err(|error| error.under("model"))?;
        self.image.validate().map_err(|error| error.under("image"))?;
        self.compute.validate().map_err(|error| error.under("compute"))?;
        let is_uniform = self.model.edit.is_none() || self.compute.hot.is_empty();
        require(is_uniform, "model.edit", "a workload cannot have both an edit and hot stretches")?;
        if let Some(map) = self.map {
            map.validate().map_err(|error| error.under("map"))?;
            for (key, aperture) in
                [("model.aperture", self.model.aperture), ("image.aperture", self.image.aperture)]
            {
                require(
                    aperture == 1.0,
                    key,
                    "leave it out, since the map gives each chunk a box",
                )?;
            }
        }
        let is_plain =
            self.model.edit.is_none() || self.map.is_none() && self.survey.batch.is_none();
        require(is_plain, "model.edit", "a workload with a map or batches cannot have an edit")?;
        for (index, event) in self.events.iter().enumerate() {
            let timed = event.at_s.is_some() != event.when.is_some();
            require(timed, "at_s", "give either `at_s` or `when`")
                .and_then(|()| event.validate(&self.topology))
                .map_err(|error| error.under(format_args!("event[{index}]")))?;
        }
        Ok(())
    }

    /// What each chunk reads of the model. The cells are bytes.
    pub fn model_geometry(&self) -> Geometry {
        self.model.geometry(self.map, self.survey.chunks())
    }

    /// What each chunk adds to.
    pub fn image_geometry(&self) -> Geometry {
        self.image.geometry(self.map, self.survey.chunks())
    }

    /// Whether its chunks are combined by place. The model's boxes give the places, and they know
    /// nothing of classes of offset, each of which writes a volume of its own.
    pub fn is_ordered_by_place(&self) -> bool {
        self.model_geometry().is_cropped()
            && self.image_geometry().is_cropped()
            && self.map.is_none_or(|map| map.offsets == 1)
    }

    /// The order of a job on the `chosen` chunks, or on all.
    pub fn order(&self, chosen: Option<&ChunkSet>) -> Order {
        let model = self.model_geometry();
        match self.is_ordered_by_place() {
            true => Order::along(&Places::of_boxes(&model.boxes()), chosen, OrderedBy::GivenPlaces),
            false => Order::plain(OrderedBy::Survey),
        }
    }

    /// Divides every size and every time by `factor`. The number of chunks stays.
    pub fn shrink(mut self, factor: f64) -> Self {
        self.divide_sizes(factor);
        for event in &mut self.events {
            if let Action::Reclaim { notice_s, .. } = &mut event.action {
                *notice_s /= factor;
            }
            event.at_s = event.at_s.map(|seconds| seconds / factor);
            if !matches!(event.action, Action::Blip { .. }) {
                event.for_s = event.for_s.map(|seconds| seconds / factor);
            }
        }
        self
    }

    /// Divides every size and every rate by `factor`. The times and the floor stay.
    pub fn scale(mut self, factor: f64) -> Self {
        self.divide_sizes(factor);
        self.compute.node_seconds_per_gb *= factor;
        self.topology = self.topology.scale(factor);
        for event in &mut self.events {
            let rates = match &mut event.action {
                Action::Link { mbit, mbit_back, .. } => [Some(mbit), mbit_back.as_mut()],
                Action::Sick { mbit, .. } => [mbit.as_mut(), None],
                _ => [None, None],
            };
            rates.into_iter().flatten().for_each(|mbit| *mbit /= factor);
        }
        self
    }

    fn divide_sizes(&mut self, factor: f64) {
        self.survey.gb /= factor;
        self.survey.chunk_mb /= factor;
        self.model.gb /= factor;
        self.image.gb /= factor;
    }

    /// Fewer and faster nodes, and chunks as much larger. The floor stays.
    pub fn thin(mut self, factor: u32) -> Self {
        self.topology = self.topology.thin(factor);
        self.survey.chunk_mb *= f64::from(factor);
        self
    }

    /// The chunks that each holder starts with, in order.
    pub fn holdings(&self) -> Vec<(Site, Range<u64>)> {
        let chunks = self.survey.chunks();
        let (mut share, mut end) = (0.0, 0);
        let mut holdings = Vec::new();
        for (index, holder) in self.survey.at.iter().enumerate() {
            let start = end;
            share += holder.share;
            let last = index + 1 == self.survey.at.len();
            end = if last { chunks } else { ((share * chunks as f64).round() as u64).min(chunks) };
            holdings.push((holder.site, start..end));
        }
        holdings.retain(|(_, chunks)| !chunks.is_empty());
        holdings
    }
}
