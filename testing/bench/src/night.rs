//! A workload and a seed, which together fix every byte of the inputs and of the result.

use std::{fs, ops::Range, path::Path, str::FromStr};

use anyhow::{Context, Result};
use gridspan_model::{ChunkSet, Site, workload::Workload};
use gridspan_paced::Arguments;

/// One run of a workload.
#[derive(Clone)]
pub struct Night {
    pub workload: Workload,
    pub seed: u64,
    /// Counts from 0. Each run has the same survey and another model.
    pub run: u32,
}

pub(crate) const MODEL_FILE: &str = "model.bin";
pub(crate) const BOXES_FILE: &str = "boxes.txt";

/// `name` is a workload file, or `random:SEED`.
pub fn load(name: &str) -> Result<Workload> {
    if let Some(seed) = name.strip_prefix("random:") {
        let seed = seed.parse().with_context(|| format!("{name}: the seed is not a number"))?;
        return Ok(gridspan_floor::random_workload(seed)?);
    }
    let text = fs::read_to_string(name).with_context(|| format!("cannot read {name}"))?;
    let beside = |topology: &str| fs::read_to_string(Path::new(name).with_file_name(topology));
    Ok(Workload::parse(name, &text, beside)?)
}

impl Night {
    /// This run and the workload's later ones. The events belong to the first.
    pub(crate) fn series(&self) -> impl Iterator<Item = Self> {
        let quiet = Workload { events: Vec::new(), ..self.workload.clone() };
        let later = (1..quiet.runs).map(move |run| Self { workload: quiet.clone(), run, ..*self });
        [self.clone()].into_iter().chain(later)
    }

    /// The chunks that this run computes, unless it computes all.
    pub(crate) fn batch(&self) -> Option<ChunkSet> {
        self.workload.survey.draw_batch(self.seed, self.run)
    }

    /// Where these chunks lie in the survey.
    pub(crate) fn bytes_of(&self, chunks: Range<u64>) -> Range<u64> {
        let survey = &self.workload.survey;
        let offset = |chunk| survey.bytes().min(chunk * survey.chunk_bytes());
        offset(chunks.start)..offset(chunks.end)
    }

    /// The glob for the files of one of the survey's shares.
    pub(crate) fn survey_files(share: usize) -> String {
        format!("survey-{share}-*.bin")
    }

    /// Named after its first chunk, so that the files sort in the survey's order.
    pub(crate) fn survey_file(share: usize, chunks: &Range<u64>) -> String {
        Self::survey_files(share).replace('*', &format!("{:010}", chunks.start))
    }

    /// Of each share, in order.
    pub(crate) fn holders(&self) -> Vec<Site> {
        self.workload.holdings().into_iter().map(|(site, _)| site).collect()
    }

    pub(crate) fn kernel_arguments(&self, model: &str, records: Option<String>) -> Arguments {
        let Workload { image, map, ref compute, .. } = self.workload;
        Arguments { model: model.to_owned(), image, map, compute: compute.clone(), records }
    }
}

/// One of several equal parts, written `K/N` with K from 0.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub(crate) index: u64,
    pub(crate) count: u64,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub(crate) fn of(self, whole: &Range<u64>) -> Range<u64> {
        let length = u128::from(whole.end - whole.start);
        let edge =
            |index| whole.start + (length * u128::from(index) / u128::from(self.count)) as u64;
        edge(self.index)..edge(self.index + 1)
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let part = text.split_once('/').and_then(parse).filter(|part| part.index < part.count);
        part.ok_or("write K/N, with K from 0 to N-1")
    }
}
