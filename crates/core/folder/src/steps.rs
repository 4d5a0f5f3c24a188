//! Which step a restart file's name stands for. Only the user's pattern can say: `restart.7.2` may
//! be the second part of step 7, or all of step 7.2.

use std::{collections::BTreeSet, ops::Range};

/// Marks the part of a pattern that all files of one step have in common.
pub const STEP_MARK: &str = "{step}";

/// The plain glob that a pattern stands for.
pub fn without_step_mark(pattern: &str) -> String {
    pattern.replace(&format!("{STEP_MARK}*"), STEP_MARK).replace(STEP_MARK, "[0-9]*")
}

/// Stands for the step in both a pattern and a path. No real path has it.
pub(crate) const BLANK: &str = "\0";

/// What the pattern makes of one restart file's path.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StepName {
    path: String,
    /// Only the steps of paths that agree in this are compared.
    series: String,
    /// Each text that may be its step. None if the pattern does not say.
    readings: BTreeSet<String>,
}

impl StepName {
    /// For a pattern with a [`STEP_MARK`]. `fits` is shown the path with a [`BLANK`] for each text
    /// that begins and ends with a whole number, and has no ending.
    pub(crate) fn marked(path: String, fits: impl Fn(&str) -> bool) -> Self {
        let numbers = numbers_in(&path);
        let mut readings = BTreeSet::new();
        for (index, first) in numbers.iter().enumerate() {
            for last in &numbers[index..] {
                let text = &path[first.start..last.end];
                let blanked = [&path[..first.start], &path[last.end..]].join(BLANK);
                if may_be_step(text) && fits(&blanked) {
                    readings.insert(text.to_owned());
                }
            }
        }
        Self { path, series: String::new(), readings }
    }

    /// For any other pattern. No number tells a step: `part1` may follow `part0` within one.
    pub(crate) fn unmarked(path: String) -> Self {
        let series = path.replace(|letter: char| letter.is_ascii_digit(), "");
        Self { path, series, readings: BTreeSet::new() }
    }

    /// Whether a new file of this name certainly belongs to a later step than the `finished` ones.
    pub(crate) fn follows(&self, finished: &BTreeSet<Self>) -> bool {
        let mut alike = finished.iter().filter(|other| other.series == self.series).peekable();
        finished.contains(self)
            || alike.peek().is_some() && alike.all(|other| self.is_of_another_step(other))
    }

    /// Whether the two may be of different steps.
    pub(crate) fn is_unclear_beside(&self, other: &Self) -> bool {
        let is_same = self.is_known() && self.readings == other.readings;
        self.series == other.series && self != other && !is_same
    }

    pub(crate) fn is_known(&self) -> bool {
        !self.readings.is_empty()
    }

    pub(crate) fn path(&self) -> &str {
        &self.path
    }

    pub(crate) fn is_of_another_step(&self, other: &Self) -> bool {
        self.is_known() && other.is_known() && self.readings.is_disjoint(&other.readings)
    }
}

/// A step may have letters, as `2.5e-3` and `2020m01d02` do. But those after a dot begin an ending,
/// as in `7.u.h5`.
fn may_be_step(text: &str) -> bool {
    !text.contains('/') && !text.split('.').any(|part| part.starts_with(char::is_alphabetic))
}

fn numbers_in(text: &str) -> Vec<Range<usize>> {
    let mut numbers = Vec::<Range<usize>>::new();
    for (index, _) in text.match_indices(|letter: char| letter.is_ascii_digit()) {
        match numbers.last_mut() {
            Some(number) if number.end == index => number.end += 1,
            _ => numbers.push(index..index + 1),
        }
    }
    numbers
}
