//! `--array`, in Slurm's spellings.

use gridspan_model::{ChunkSet, job::TaskArray};

use super::JobOptions;
use crate::Error;

/// As in Slurm.
const LAST_INDEX: u64 = 4_000_000;

/// Each is a range of its own in the job's description, which must fit in a message.
const MOST_GAPS: usize = 100_000;

/// An array as `--tasks` and `--chunks` would ask for it, so that a task's index is its chunk's number.
pub(super) struct WantedArray {
    pub array: TaskArray,
    pub tasks: u64,
    pub chosen: Option<ChunkSet>,
}

/// `chunks` is what `--chunks` has chosen, and `id` the job's.
pub(super) fn wanted_array(
    options: &JobOptions,
    chunks: Option<&ChunkSet>,
    id: &str,
) -> Result<Option<WantedArray>, Error> {
    let Some(text) = &options.array else { return Ok(None) };
    let refusal = |why: &str| Error::Invalid(format!("--array {text}: {why}"));
    if options.tasks.is_some() || !options.input.is_empty() || options.split.is_some() {
        return Err(refusal("its tasks have no input, so leave out --input, --split and --tasks"));
    }
    let (indices, step) = indices(text).map_err(|why| refusal(&why))?;
    let count = indices.count();
    if options.expect_chunks.is_some_and(|expected| expected != count) {
        return Err(refusal(&format!("it has {count} tasks, and --expect-chunks differs")));
    }
    if chunks.is_some_and(|chunks| !chunks.clone().without(&indices).is_empty()) {
        return Err(refusal("--chunks names a task that it does not have"));
    }
    let (first, tasks) = indices
        .ranges()
        .fold((u64::MAX, 0), |(first, _), range| (first.min(range.start), range.end));
    // A series reuses only the work of kernels that would be told the same.
    let job_number = job_number(options.incremental.as_deref().unwrap_or(id));
    let array = TaskArray { first, last: tasks - 1, step, count, job_number };
    let chosen = chunks.cloned().or((count < tasks).then_some(indices));
    Ok(Some(WantedArray { array, tasks, chosen }))
}

/// From a list such as `0-99:2,200`. Also the step, if the list is one range.
fn indices(text: &str) -> Result<(ChunkSet, u64), String> {
    if text.contains('%') {
        return Err(
            "tasks run on all the slots of your share: leave out the % and its limit".into()
        );
    }
    let number = |text: &str| text.trim().parse::<u64>().ok();
    let mut indices = ChunkSet::default();
    let mut gaps = 0;
    let mut only_step = 1;
    for entry in text.split(',') {
        let (range, step) = entry.split_once(':').unwrap_or((entry, "1"));
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let (first, last, step) = match (number(first), number(last), number(step)) {
            (Some(first), Some(last), Some(step @ 1..)) if first <= last => (first, last, step),
            _ => return Err("give indices and rising ranges, such as 0-99, 1,5,7 or 0-99:4".into()),
        };
        if last > LAST_INDEX {
            return Err(format!("an index is at most {LAST_INDEX}"));
        }
        let length = if step == 1 { last - first + 1 } else { 1 };
        for start in (first..=last).step_by(step.max(length) as usize) {
            if let Some(again) = indices.within(start..start + length).next() {
                return Err(format!("task {} is named twice: name each once", again.start));
            }
            gaps += usize::from(start > 0 && !indices.contains(start - 1));
            indices.insert(start..start + length);
            if gaps > MOST_GAPS {
                return Err(format!("it has over {MOST_GAPS} gaps: number the tasks without them"));
            }
        }
        only_step = if entry == text { step } else { 1 };
    }
    Ok((indices, only_step))
}

/// The same for a retry. With any index added, it has nine or ten digits and fits a signed 32-bit seed.
fn job_number(name: &str) -> u64 {
    let hash = blake3::hash(name.as_bytes());
    let bits = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
    100_000_000 + bits % 2_000_000_000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slurms_spellings_are_understood() {
        let understood = |text| {
            let (indices, step) = indices(text).unwrap();
            (Vec::from_iter(indices.ranges().flatten()), step)
        };
        assert_eq!(understood("7"), (vec![7], 1));
        assert_eq!(understood("1-3"), (vec![1, 2, 3], 1));
        assert_eq!(understood("0-9:4"), (vec![0, 4, 8], 4));
        assert_eq!(understood("9,01-5:2"), (vec![1, 3, 5, 9], 1));
    }

    #[test]
    fn any_other_is_refused_with_its_reason() {
        let cases = [
            ("0-9%2", "leave out the %"),
            ("0-3,2", "task 2 is named twice"),
            ("0-99999999999", "at most"),
            ("0-4000000:2", "gaps"),
        ];
        let malformed =
            ["", "9-1", "-1", "1-", "0-9:0", "a-b", "1,,2"].map(|text| (text, "such as"));
        for (text, reason) in cases.into_iter().chain(malformed) {
            assert!(indices(text).unwrap_err().contains(reason), "{text}");
        }
    }
}
