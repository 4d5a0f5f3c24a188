//! Writes and checks blocks of a result that is being made, on several threads.

use std::{io, thread};

use gridspan_model::job::Sections;

use super::{
    Error, Steps,
    finish::{make_bytes, thread_count},
    format::Partial,
    merge::Merge,
};
use crate::blob_store::{BLOCK_BYTES, BlobDraft};

/// A thread makes this many blocks in a row, since each jump reads a piece of every part again.
const BLOCKS_IN_A_ROW: usize = 2;

/// Writes these blocks of the result from `parts`, on several threads.
pub fn make_blocks(
    blob: &BlobDraft,
    numbers: &[u64],
    parts: &[Partial],
    steps: &Steps,
    sections: &Sections,
) -> Result<(), Error> {
    let threads = thread_count(numbers.len().div_ceil(BLOCKS_IN_A_ROW));
    let take_turn = |turn: usize| {
        let mut merge = Merge::new(parts, steps, sections);
        for &number in numbers.chunks(BLOCKS_IN_A_ROW).skip(turn).step_by(threads).flatten() {
            let bytes = number * BLOCK_BYTES..sections.bytes().min((number + 1) * BLOCK_BYTES);
            blob.write_block(number, &make_bytes(&mut merge, sections, bytes)?)?;
        }
        Ok::<_, Error>(())
    };
    thread::scope(|scope| {
        let turns: Vec<_> = (0..threads).map(|turn| scope.spawn(move || take_turn(turn))).collect();
        let outcomes = turns.into_iter().map(|it| it.join().expect("a panic ends the process"));
        // A fault of the disk must not be hidden behind a damaged part.
        let errors = outcomes.filter_map(Result::err);
        errors.max_by_key(|error| matches!(error, Error::Disk(_))).map_or(Ok(()), Err)
    })
}

/// Reads these blocks back against their checksums, on several threads.
pub fn verify_blocks(blob: &BlobDraft, numbers: &[u64]) -> io::Result<()> {
    let share = numbers.len().div_ceil(thread_count(numbers.len()).max(1)).max(1);
    let verify =
        |numbers: &[u64]| numbers.iter().try_for_each(|&number| blob.read_block(number).map(drop));
    thread::scope(|scope| {
        let checks = numbers.chunks(share).map(|numbers| scope.spawn(move || verify(numbers)));
        let checks = Vec::from_iter(checks);
        checks.into_iter().try_for_each(|it| it.join().expect("a panic ends the process"))
    })
}
