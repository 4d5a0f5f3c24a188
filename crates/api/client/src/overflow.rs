//! Notices a sum of finite cells that has overflowed. No chunk's output shows that.

use std::io::{self, Read};

use gridspan_model::{
    job::{Cell, Operator, Output, Section},
    status::Progress,
};
use gridspan_storage::partial::spoils;

/// A multiple of every cell's size.
const STEP_BYTES: u64 = 1 << 18;

/// For a job's whole result, or its named ones end to end. `None` also if a chunk has been named for
/// a NaN or an infinity of its own. It blocks.
pub fn overflow_warning(output: &Output, progress: &Progress, saved: impl Read) -> Option<String> {
    let sections = output.sections().filter(|_| progress.first_nan.is_none())?;
    match has_overflowed(sections.all(), saved) {
        Ok(found) => found.then(|| {
            "the result holds an infinity or a NaN, so a sum seems to have overflowed: scale the \
             cells, or sum them in a wider type"
                .into()
        }),
        Err(error) => Some(format!("the result could not be searched for an overflow: {error}")),
    }
}

fn has_overflowed(sections: &[Section], mut saved: impl Read) -> io::Result<bool> {
    let may_overflow = |section: &Section| {
        section.operator == Operator::Sum
            && matches!(section.cell, Cell::F32 | Cell::F64 | Cell::C64 | Cell::C128)
    };
    let count = sections.iter().rposition(may_overflow).map_or(0, |last| last + 1);
    let mut step = Vec::new();
    for section in &sections[..count] {
        let mut left = (section.cells.end - section.cells.start) * section.cell.bytes();
        while left > 0 {
            step.resize(left.min(STEP_BYTES) as usize, 0);
            saved.read_exact(&mut step)?;
            if may_overflow(section) && spoils(section, &step) {
                return Ok(true);
            }
            left -= step.len() as u64;
        }
    }
    Ok(false)
}
