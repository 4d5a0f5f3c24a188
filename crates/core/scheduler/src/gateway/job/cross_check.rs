//! A site's side of the cross-check: it describes its outputs, keeps them until the scheduler
//! releases them, and computes the chunks that the scheduler wants to compare.

use std::time::Duration;

use gridspan_model::Chunk;
use gridspan_protocol::message::{Answer, Check, Clearance, JobReport, Outputs, Specimen};

use crate::tuning::MAX_FAILURES;

/// One job's outputs at one site, as evidence.
#[derive(Default)]
pub struct Evidence {
    clearance: Clearance,
    is_released: bool,
    outputs: Option<Outputs>,
    count: u32,
    /// How many of the latest outputs are empty.
    empty_run: u32,
    check: Option<Check>,
    /// How often the kernel has failed on that check's chunk.
    failures: usize,
    answer: Option<Answer>,
}

impl Evidence {
    pub fn apply_directive(&mut self, clearance: Clearance, check: Option<Check>) {
        if std::mem::replace(&mut self.check, check) != check {
            (self.failures, self.answer) = (0, None);
        }
        self.clearance = clearance;
        self.apply_clearance();
    }

    /// The job has stopped, and no verdict will come. What nobody has doubted is kept for a resume.
    pub fn stop(&mut self) {
        let is_doubted = matches!(self.clearance, Clearance::Doubted | Clearance::Discard)
            || self.outputs.is_some_and(|outputs| outputs.are_empty);
        self.apply_directive(
            if is_doubted { Clearance::Discard } else { Clearance::Released },
            None,
        );
    }

    fn apply_clearance(&mut self) {
        self.is_released |= match self.clearance {
            Clearance::IfSlowerThan(least) => {
                self.outputs.is_some_and(|outputs| !outputs.are_empty && outputs.mean >= least)
            }
            clearance => clearance == Clearance::Released,
        };
        if self.must_discard() {
            (self.outputs, self.count, self.empty_run) = (None, 0, 0);
        }
    }

    /// Whether the site's partials may be combined and uploaded.
    pub fn is_released(&self) -> bool {
        self.is_released
    }

    pub fn must_discard(&self) -> bool {
        self.clearance == Clearance::Discard && !self.is_released
    }

    /// The chunk that the site has yet to compute for a comparison.
    pub fn chunk_to_check(&self) -> Option<Chunk> {
        self.check.filter(|_| self.answer.is_none()).map(|check| check.chunk)
    }

    /// `cost` is the chunk's. Returns whether the scheduler should hear of it at once.
    pub fn note_output(&mut self, specimen: Specimen, cost: f64) -> bool {
        let is_empty = specimen.fingerprint.is_empty();
        self.count = self.count.saturating_add(1);
        self.empty_run = if is_empty { self.empty_run.saturating_add(1) } else { 0 };
        let outputs = self.outputs.get_or_insert(Outputs { specimen, ..Outputs::default() });
        if outputs.specimen.fingerprint.is_empty() && !is_empty {
            outputs.specimen = specimen;
        }
        let mean_s = outputs.mean.as_secs_f64();
        let change_s = (specimen.took.as_secs_f64() / cost - mean_s) / f64::from(self.count);
        outputs.mean = Duration::from_secs_f64(mean_s + change_s);
        outputs.are_empty = self.empty_run >= self.count.min(MAX_FAILURES as u32);
        let is_answer = self.chunk_to_check() == Some(specimen.chunk);
        if is_answer {
            self.answer = self.check.map(|check| Answer { check, specimen: Some(specimen) });
        }
        self.apply_clearance();
        is_answer || self.count == 1
    }

    /// The kernel has failed on the chunk to check.
    pub fn note_failure(&mut self) {
        self.failures += 1;
        if self.failures >= MAX_FAILURES {
            self.answer = self.check.map(|check| Answer { check, specimen: None });
        }
    }

    /// Its part of a report.
    pub fn report(&self, report: &mut JobReport) {
        report.outputs = self.outputs;
        report.is_released = self.is_released;
        report.answer = self.answer;
    }
}
