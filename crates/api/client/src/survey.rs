//! Checks a job's listed input, and sums it up for the job's description.

use std::{
    path::PathBuf,
    sync::{Arc, Mutex},
};

use gridspan_model::{
    ChunkSet, Digest,
    job::{Divisible, Earlier, GatherKeys, Listing, Malformed, Midpoint, Selection, Survey},
};
use gridspan_storage::input::Asked;

use crate::{Error, IndexedSurvey, globs::Matched, options::WantedOrder, replaced::Replaced};

/// A job's input as its user asks for it.
pub struct WantedInput {
    /// It has no patterns if the job has `tasks`.
    pub selection: Selection,
    pub tasks: Option<u64>,
    pub chosen: Option<ChunkSet>,
    /// What the job's output will replace, and which must therefore not be an input.
    pub replaced: Replaced,
    /// Filled in as the input is listed.
    pub globs: Mutex<Vec<Matched>>,
    pub expected_chunks: Option<u64>,
    /// As [`ValidJob::indexed`](crate::ValidJob::indexed).
    pub indexed: Option<Arc<IndexedSurvey>>,
    /// The jobs that have made it, in place of patterns.
    pub earlier: Vec<Earlier>,
    pub order: WantedOrder,
}

impl WantedInput {
    pub fn whole(selection: Selection) -> Self {
        Self {
            selection,
            tasks: None,
            chosen: None,
            replaced: Replaced::default(),
            globs: Mutex::default(),
            expected_chunks: None,
            indexed: None,
            earlier: Vec::new(),
            order: WantedOrder::default(),
        }
    }

    /// What an existing job asked for.
    pub fn of(work: &Divisible, selection: Selection) -> Self {
        let survey = &work.survey;
        let tasks = survey.has_no_input.then(|| survey.input_chunks());
        let chosen = survey.subset.as_ref().map(|subset| subset.chosen.clone());
        Self {
            tasks,
            chosen,
            expected_chunks: work.expected_chunks(),
            earlier: survey.earlier.clone(),
            order: WantedOrder::recorded(survey.order.clone()),
            ..Self::whole(selection)
        }
    }

    /// As [`Asked::admit`], unless the job's output would replace one of the files.
    pub fn admit(
        &self,
        listing: &Listing,
        keys: &[(PathBuf, GatherKeys)],
        midpoints: &[Midpoint],
    ) -> Result<(Survey, Vec<u8>), Error> {
        for segment in listing.segments().filter(|_| self.earlier.is_empty()) {
            self.replaced.spare_listed(&segment?.input.file)?;
        }
        self.replaced.spare_arrays(listing)?;
        self.indexed.iter().try_for_each(|indexed| indexed.require_state(listing))?;
        if self.order.has_lines() {
            self.order.require_lines(listing.chunks()?)?;
        }
        let asked = Asked {
            order: &self.order.order,
            selection: &self.selection,
            chosen: self.chosen.as_ref(),
            expected_chunks: self.expected_chunks,
            earlier: &self.earlier,
        };
        let (mut survey, manifest) =
            asked.admit(listing, keys, midpoints).map_err(Error::Invalid)?;
        survey.has_no_input = self.tasks.is_some();
        Ok((survey, manifest))
    }

    /// The digests of the job's chunks in the survey's order, given those of the whole input.
    pub fn digests(&self, mut all: Vec<Digest>) -> Vec<Digest> {
        all.resize(
            self.tasks.map_or(all.len(), |it| it as usize),
            Digest(blake3::hash(&[]).into()),
        );
        let is_chosen = |number| self.chosen.iter().all(|chosen| chosen.contains(number));
        (0..).zip(all).filter(|&(number, _)| is_chosen(number)).map(|(_, it)| it).collect()
    }
}

impl From<Malformed> for Error {
    fn from(error: Malformed) -> Self {
        Self::Invalid(error.to_string())
    }
}
