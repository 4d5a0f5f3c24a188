//! Finds where a restart took up the rows of a rank that takes no checkpoints itself.
//!
//! Under `--checkpoint-on`, a **follower**'s output is marked at the instant of rank 0's checkpoint.
//! But the follower may then be a little ahead of rank 0, and have printed rows of the next step, or
//! behind it, and have yet to print those of the last. Only what it prints after the restart tells.

use std::{
    collections::{BTreeMap, HashMap},
    hash::{DefaultHasher, Hasher},
    ops::Range,
};

use gridspan_model::mpi::Rank;

use super::rollback::hash;

/// Bounds the memory to about 50 MB. Of an incarnation that prints more, only the first are noted.
const MAX_ROWS: usize = 1 << 20;

/// A whole number before one of these is a time.
const UNITS: [&[u8]; 9] = [b"ns", b"us", b"ms", b"s", b"sec", b"secs", b"seconds", b"min", b"%"];

/// One line that a follower has printed.
#[derive(Clone)]
pub struct Row {
    /// How many checkpoints rank 0 had taken.
    pub taken: u64,
    pub hash: u64,
    /// The hash of all but its times and fractions, which may differ when it comes again.
    outline: u64,
    /// The hash of its letters alone.
    letters: u64,
    /// Where it is, if standard output is a file. In a pipe it is empty if the row was not written.
    pub place: Range<u64>,
}

/// The followers' rows, by incarnation.
#[derive(Default)]
pub struct Followers(BTreeMap<u32, Rows>);

#[derive(Default)]
struct Rows {
    count: usize,
    by_rank: BTreeMap<Rank, Vec<Row>>,
}

/// The rows that their marks put on the wrong side of a checkpoint, each with its incarnation.
#[derive(Default)]
pub struct Corrections {
    /// Printed before it, and again after the restart.
    pub early: Vec<(u32, Row)>,
    /// Printed after it, and never again.
    pub late: Vec<(u32, Row)>,
    /// A rank that has rows which may belong on either side. They stay.
    pub doubtful: Option<Rank>,
}

impl Followers {
    /// `start` is where the bytes were written, if they were.
    pub fn note(
        &mut self,
        incarnation: u32,
        rank: Rank,
        taken: u64,
        bytes: &[u8],
        mut start: Option<u64>,
    ) {
        let rows = self.0.entry(incarnation).or_default();
        if rows.count > MAX_ROWS {
            return;
        }
        for row in bytes.split_inclusive(|&byte| byte == b'\n') {
            let place = start.map_or(0..0, |start| start..start + row.len() as u64);
            start = start.and(Some(place.end));
            let row = Row {
                taken,
                hash: hash(row).finish(),
                outline: outline(row),
                letters: letters(row),
                place,
            };
            rows.by_rank.entry(rank).or_default().push(row);
            rows.count += 1;
        }
    }

    /// `starts` has the checkpoint that each incarnation began from. `None` if one that was restarted
    /// from a checkpoint of its own printed too many rows to tell.
    pub fn corrections(&self, starts: &[u64]) -> Option<Corrections> {
        let (mut corrections, mut later) =
            (Corrections::default(), BTreeMap::<Rank, Vec<&Row>>::new());
        for (&incarnation, noted) in self.0.iter().rev().filter(|_| starts.len() > 1) {
            let restart = match starts.get(incarnation as usize..) {
                Some(&[own, next, ..]) if next <= own => continue,
                Some(&[_, _, ..]) if noted.count > MAX_ROWS => return None,
                Some(&[_, next, ..]) => Some(next),
                _ => None,
            };
            let of_all = Tally::of(later.values().flatten().copied());
            for (&rank, rows) in &noted.by_rank {
                let (later, mut cut) = (later.entry(rank).or_default(), rows.len());
                if let Some(restart) = restart {
                    let comparison = Comparison::new(rows, restart, later);
                    let (marked, found) = (comparison.marked, comparison.find_cut(&of_all));
                    cut = found.unwrap_or(cut);
                    let own = |row: &Row| (incarnation, row.clone());
                    corrections.early.extend(rows[cut.min(marked)..marked].iter().map(own));
                    corrections.late.extend(rows[marked..cut.max(marked)].iter().map(own));
                    corrections.doubtful = corrections.doubtful.or(found.is_none().then_some(rank));
                }
                later.splice(..0, &rows[..cut]);
            }
        }
        Some(corrections)
    }
}

/// For each hash of some rows, where it occurs if that is only once.
type Places = HashMap<u64, Option<usize>>;

#[derive(Default)]
struct Tally {
    rows: Places,
    outlines: Places,
    letters: Places,
}

impl Tally {
    fn of<'a>(rows: impl Iterator<Item = &'a Row>) -> Self {
        let mut tally = Self::default();
        for (index, row) in rows.enumerate() {
            let add = |places: &mut Places, hash| {
                places.entry(hash).and_modify(|place| *place = None).or_insert(Some(index));
            };
            add(&mut tally.rows, row.hash);
            add(&mut tally.outlines, row.outline);
            add(&mut tally.letters, row.letters);
        }
        tally
    }
}

/// One rank's rows of one incarnation, and those that it printed after the restart.
struct Comparison<'a> {
    rows: &'a [Row],
    later: &'a [&'a Row],
    /// The checkpoint from which the job restarted, and how many of the rows came before it.
    restart: u64,
    marked: usize,
    tally: Tally,
    later_tally: Tally,
}

impl<'a> Comparison<'a> {
    fn new(rows: &'a [Row], restart: u64, later: &'a [&'a Row]) -> Self {
        let marked = rows.partition_point(|row| row.taken < restart);
        let (tally, later_tally) = (Tally::of(rows.iter()), Tally::of(later.iter().copied()));
        Self { rows, later, restart, marked, tally, later_tally }
    }

    /// How many of the rows stand, or `None` in a doubt. Rows are cut only from where they are seen to
    /// come again, in their order, as the restarted rank's first. `of_all` has all ranks' later rows.
    fn find_cut(&self, of_all: &Tally) -> Option<usize> {
        let Self { rows, later, marked, .. } = *self;
        let mut cut = marked;
        if marked < rows.len() {
            let mut again;
            (cut, again) = (marked..rows.len()).find_map(|at| Some((at, self.repeat_of(at)?)))?;
            while again > 0 && cut > 0 {
                let (row, repeat) = (&rows[cut - 1], later[again - 1]);
                let comes_again = match cut > marked {
                    true => row.outline == repeat.outline,
                    false => row.hash == repeat.hash && self.may_be_early(cut - 1),
                };
                if !comes_again {
                    break;
                }
                (cut, again) = (cut - 1, again - 1);
            }
            (0..again).all(|at| self.is_greeting(at)).then_some(())?;
        } else if self.may_be_ahead_with_like_rows() {
            return None;
        }
        // After the restart, another rank may have been given the work.
        let is_gone = |row: &Row| {
            let is_reworded = self.tally.outlines[&row.outline].is_some()
                && of_all.outlines.contains_key(&row.outline);
            row.taken == self.restart && !of_all.rows.contains_key(&row.hash) && !is_reworded
        };
        let is_certain = rows[marked..cut.max(marked)].iter().all(is_gone)
            && !(0..cut.min(marked)).any(|at| self.may_be_early(at));
        is_certain.then_some(cut)
    }

    /// Whether a row is alike in every step and comes again, and the rank has not printed it
    /// equally often before each checkpoint. Nothing then tells which step it had reached.
    fn may_be_ahead_with_like_rows(&self) -> bool {
        let names_step = |row: &Row| {
            self.tally.letters[&row.letters].is_none()
                && self.tally.outlines[&row.outline].is_some()
        };
        let last = self.rows.iter().rfind(|it| self.tally.outlines[&it.outline].is_none());
        let Some(last) = last.filter(|_| !self.rows.iter().any(names_step)) else { return false };
        let like = Vec::from_iter(self.rows.iter().filter(|it| it.outline == last.outline));
        let counts = Vec::from_iter(like.chunk_by(|a, b| a.taken == b.taken).map(<[_]>::len));
        let again = self.later.iter().filter(|it| it.outline == last.outline).count();
        let is_greeting = counts.len() == 1 && again >= like.len();
        let is_in_step = counts.len() > 1
            && last.taken + 1 == self.restart
            && counts.iter().all(|&count| count == counts[0]);
        again > 0 && !is_greeting && !is_in_step
    }

    /// Where a row comes again. One that the rank prints in several steps says nothing about the step.
    fn repeat_of(&self, at: usize) -> Option<usize> {
        let (row, own, later) = (&self.rows[at], &self.tally, &self.later_tally);
        let once_each = |own: &Places, later: &Places, hash| own[&hash].and(*later.get(&hash)?);
        once_each(&own.rows, &later.rows, row.hash)
            .or_else(|| once_each(&own.outlines, &later.outlines, row.outline))
    }

    /// Whether a row comes again sooner than it first came, as a greeting does not, and is followed by
    /// the same rows. It must be from just before the mark, or of a form that recurs, as a step's does:
    /// a follower that never waits for rank 0 can be any number of steps ahead.
    fn may_be_early(&self, at: usize) -> bool {
        let is_followed_alike = |again: usize| {
            let mut pairs = self.rows[at..self.marked].iter().zip(&self.later[again..]);
            pairs.all(|(row, repeat)| row.outline == repeat.outline)
        };
        let row = &self.rows[at];
        (row.taken + 1 == self.restart || self.tally.letters[&row.letters].is_none())
            && self.repeat_of(at).is_some_and(|again| again < at && is_followed_alike(again))
    }

    /// Whether a later row is one that the rank prints as it starts, and belongs to no step.
    fn is_greeting(&self, at: usize) -> bool {
        let row = self.later[at];
        match self.tally.letters.get(&row.letters) {
            None => true,
            Some(&Some(only)) => only < self.marked,
            Some(None) => {
                let has_same_outline = |first: &Row| {
                    first.outline == row.outline && self.tally.outlines[&row.outline].is_some()
                };
                let first = self.rows[..self.marked].get(at);
                first.is_some_and(|first| first.hash == row.hash || has_same_outline(first))
            }
        }
    }
}

pub fn letters(row: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    row.split(|it| !it.is_ascii_alphabetic()).for_each(|word| hasher.write(word));
    hasher.finish()
}

/// Leaves out spaces, numbers with a point or a colon in them, and numbers before a unit of time.
fn outline(mut row: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    while !row.is_empty() {
        let (words, rest) = row.split_at(row.iter().take_while(|it| !it.is_ascii_digit()).count());
        words.split(u8::is_ascii_whitespace).for_each(|word| hasher.write(word));
        let digit_at = |at: usize| rest.get(at).is_some_and(u8::is_ascii_digit);
        let in_number = |&at: &usize| digit_at(at) || b".:".contains(&rest[at]) && digit_at(at + 1);
        let (number, rest) = rest.split_at((0..rest.len()).take_while(in_number).count());
        let unit =
            rest.trim_ascii_start().split(|&it| !it.is_ascii_alphabetic() && it != b'%').next();
        if number.iter().all(u8::is_ascii_digit) && !unit.is_some_and(|it| UNITS.contains(&it)) {
            hasher.write(number);
        }
        hasher.write_u8(0);
        row = rest;
    }
    hasher.finish()
}
