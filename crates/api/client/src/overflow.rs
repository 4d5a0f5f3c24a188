//! Notices a sum of finite cells that has overflowed. No chunk's output shows that.
//!
//! The result is searched as its bytes pass, since a pipe cannot be read again.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use gridspan_model::{
    job::{Cell, Operator, Output, Section},
    status::Progress,
};
use gridspan_storage::partial::spoils;

/// Every cell begins at a multiple of this, and a float's last word says whether it is finite.
const WORD_BYTES: usize = 4;

/// The search of one result, whose stretches may come in any order and on any thread.
#[derive(Default)]
pub(crate) struct Overflow {
    /// The sums of floats.
    sections: Vec<Section>,
    is_found: AtomicBool,
}

/// Searches a result that comes in order, however it is cut.
#[derive(Default)]
pub(crate) struct Carry(Vec<u8>);

/// For a job's whole result, or its named ones end to end. `None` also if a chunk has been named for
/// a NaN or an infinity of its own.
pub fn overflow_warning(output: &Output, progress: &Progress, saved: &[u8]) -> Option<String> {
    let overflow = Overflow::new(output);
    overflow.search(0, saved);
    overflow.warning(progress)
}

impl Overflow {
    pub fn new(output: &Output) -> Self {
        let mut sections = output.sections().map_or(Vec::new(), |sections| sections.all().to_vec());
        sections.retain(|section| {
            section.operator == Operator::Sum
                && matches!(section.cell, Cell::F32 | Cell::F64 | Cell::C64 | Cell::C128)
        });
        Self { sections, is_found: false.into() }
    }

    /// `bytes` lie at `offset` in the result, where a word begins.
    pub fn search(&self, offset: u64, bytes: &[u8]) {
        for section in &self.sections {
            let length = (section.cells.end - section.cells.start) * section.cell.bytes();
            let start = section.offset.max(offset);
            let end = (section.offset + length).min(offset + bytes.len() as u64);
            if start >= end {
                continue;
            }
            let mut cells = &bytes[(start - offset) as usize..(end - offset) as usize];
            let mut cut_float = [0; 8];
            if matches!(section.cell, Cell::F64 | Cell::C128)
                && !(start - section.offset).is_multiple_of(8)
                && let Some(last_word) = cells.split_off(..WORD_BYTES)
            {
                cut_float[WORD_BYTES..].copy_from_slice(last_word);
            }
            self.is_found.fetch_or(spoils(section, &cut_float) || spoils(section, cells), Relaxed);
        }
    }

    pub fn warning(&self, progress: &Progress) -> Option<String> {
        (self.is_found.load(Relaxed) && progress.first_nan.is_none()).then(|| {
            "the result holds an infinity or a NaN, so a sum seems to have overflowed: scale the \
             cells, or sum them in a wider type"
                .into()
        })
    }
}

impl Carry {
    /// `bytes` lie at `offset`, and follow those of the last call.
    pub fn search(&mut self, overflow: &Overflow, offset: u64, bytes: &[u8]) {
        let lacking = (WORD_BYTES - self.0.len()) % WORD_BYTES;
        let (head, rest) = bytes.split_at(lacking.min(bytes.len()));
        let offset = offset + head.len() as u64;
        self.0.extend(head);
        if self.0.len() == WORD_BYTES {
            overflow.search(offset - WORD_BYTES as u64, &std::mem::take(&mut self.0));
        }
        let (words, tail) = rest.as_chunks::<WORD_BYTES>();
        overflow.search(offset, words.as_flattened());
        self.0.extend(tail);
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::job::NamedResult;

    use super::*;

    #[test]
    fn an_overflow_is_found_however_the_result_is_cut_and_only_in_sums_of_floats() {
        let kinds = [("count", Cell::I32), ("wide", Cell::F64), ("narrow", Cell::F32)];
        let results = Vec::from(kinds.map(|(name, cell)| NamedResult {
            name: name.into(),
            operator: Operator::Sum,
            cell,
            shape: vec![1],
        }));
        let output = Output::Named { since: <_>::default(), results, windows: false };
        // The count, and the first word of this, have the bits of a narrow NaN.
        let finite = f64::from_bits(0x3ff0_0000_ffff_ffff);
        for (wide, narrow, has_overflowed) in
            [(finite, 1.0, false), (f64::INFINITY, 1.0, true), (finite, f32::NAN, true)]
        {
            let saved = [&[0xff; 4][..], &wide.to_le_bytes(), &narrow.to_le_bytes()].concat();
            for step in 1..=saved.len() {
                let (overflow, mut carry) = (Overflow::new(&output), Carry::default());
                for (offset, bytes) in (0..).step_by(step).zip(saved.chunks(step)) {
                    carry.search(&overflow, offset, bytes);
                }
                assert_eq!(overflow.is_found.into_inner(), has_overflowed, "in steps of {step}");
            }
        }
    }
}
