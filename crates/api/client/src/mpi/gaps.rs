//! Finds the rows and files that a step wrote after its checkpoint, and that no restart made again.
//!
//! A restart undoes all that follows the checkpoint. That is right for what the next step wrote, and
//! wrong for the rest of the last one, and the calls of the two are alike. What tells them apart is a
//! **gap**: a series that is numbered in equal strides lacks just the member that was undone.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    hash::Hasher,
    ops::Range,
    os::unix::ffi::OsStrExt,
    path::Path,
    sync::Mutex,
};

use gridspan_model::{JobId, folder::RawPath};
use gridspan_protocol::gang::GangId;

use super::{followers::letters, rollback::hash};

/// Bounds the memory to about 50 MB. No gap is found in more rows than this.
const MAX_ROWS: usize = 1 << 20;

/// A larger number is more likely the time in seconds than a step.
const MAX_NUMBER: f64 = 1e9;

/// The rows of standard output that have a number, by incarnation.
#[derive(Default)]
pub struct NumberedRows {
    count: usize,
    by_incarnation: BTreeMap<u32, Vec<Row>>,
}

struct Row {
    /// How many checkpoints its rank had taken.
    taken: u64,
    /// The hash of its letters.
    series: u64,
    /// Its first number, and the hash of its words up to the end of that.
    number: f64,
    opening: u64,
    /// Where it is in the file. Empty for a follower's row, which is set right in another way.
    place: Range<u64>,
}

impl NumberedRows {
    /// `start` is where the bytes were written, unless they are a follower's.
    pub fn note(&mut self, incarnation: u32, taken: u64, bytes: &[u8], mut start: Option<u64>) {
        for row in bytes.split_inclusive(|&byte| byte == b'\n') {
            if self.count > MAX_ROWS {
                return;
            }
            let place = start.map_or(0..0, |start| start..start + row.len() as u64);
            start = start.and(Some(place.end));
            let is_no_hour =
                |(at, _): &(Range<usize>, f64)| !matches!(row[at.end..], [b':', b'0'..=b'9', ..]);
            let Some((at, number)) = numbers(row).next().filter(is_no_hour) else { continue };
            let mut opening = hash(&[]);
            row[..at.end].split(u8::is_ascii_whitespace).for_each(|word| opening.write(word));
            let row = Row { taken, series: letters(row), number, opening: opening.finish(), place };
            self.by_incarnation.entry(incarnation).or_default().push(row);
            self.count += 1;
        }
    }

    /// Where the undone rows are that fill gaps. `starts` has each incarnation's first checkpoint.
    pub fn in_gaps(&self, starts: &[u64]) -> Vec<Range<u64>> {
        let restart = |incarnation: u32| starts.get(incarnation as usize + 1).copied();
        let standing = |incarnations: Range<u32>| {
            self.by_incarnation.range(incarnations).flat_map(move |(&incarnation, rows)| {
                rows.iter().filter(move |row| restart(incarnation).is_none_or(|it| row.taken < it))
            })
        };
        let mut places = Vec::new();
        for (&incarnation, rows) in self.by_incarnation.iter().filter(|_| self.count <= MAX_ROWS) {
            let next = incarnation + 1;
            let Some(restart) = restart(incarnation).filter(|&it| it > starts[next as usize - 1])
            else {
                continue;
            };
            let before = by_series(standing(0..next));
            let after = by_series(standing(next..u32::MAX));
            let again = HashSet::<u64>::from_iter(standing(next..u32::MAX).map(|it| it.opening));
            let is_in_gap = |row: &&Row| {
                let sides = before.get(&row.series).zip(after.get(&row.series));
                row.taken == restart
                    && !row.place.is_empty()
                    && !again.contains(&row.opening)
                    && sides.is_some_and(|(before, after)| is_gap(before, row.number, after))
            };
            places.extend(rows.iter().filter(is_in_gap).map(|row| row.place.clone()));
        }
        places
    }
}

fn by_series<'a>(rows: impl Iterator<Item = &'a Row>) -> HashMap<u64, Vec<f64>> {
    let mut all = HashMap::<_, Vec<_>>::new();
    rows.for_each(|row| all.entry(row.series).or_default().push(row.number));
    all.values_mut().for_each(Vec::dedup);
    all
}

/// The files that each incarnation was last seen to have written, and no later one was seen to have.
#[derive(Default)]
pub struct Listings(Mutex<BTreeMap<JobId, BTreeMap<u32, BTreeSet<RawPath>>>>);

impl Listings {
    pub fn note(&self, gang: GangId, paths: BTreeSet<RawPath>) {
        let mut jobs = self.0.lock().expect("nothing panics with the lock");
        let listings = jobs.entry(gang.job).or_default();
        listings.values_mut().for_each(|earlier| earlier.retain(|path| !paths.contains(path)));
        listings.insert(gang.incarnation.0, paths);
    }

    /// Forgets the job, and returns its undone files that would fill gaps among those that it `left`.
    pub fn take_in_gaps(&self, job: JobId, starts: &[u64], left: &[&Path]) -> Vec<RawPath> {
        let listings = self.0.lock().expect("nothing panics with the lock").remove(&job);
        let has_advanced = |incarnation: u32| matches!(starts.get(incarnation as usize..), Some([own, next, ..]) if next > own);
        let halted = listings.into_iter().flatten().filter(|it| has_advanced(it.0));
        let undone = halted.flat_map(|it| it.1).filter(|path| !left.contains(&&**path));
        undone.filter(|path| is_file_in_gap(path.as_os_str().as_bytes(), left)).collect()
    }
}

fn is_file_in_gap(name: &[u8], left: &[&Path]) -> bool {
    numbers(name).any(|(at, number)| {
        let number_of = |path: &&Path| {
            let rest = path.as_os_str().as_bytes().strip_prefix(&name[..at.start])?;
            let (own, number) = numbers(rest).next()?;
            (own.start == 0 && rest[own.end..] == name[at.end..]).then_some(number)
        };
        let mut series = Vec::from_iter(left.iter().filter_map(number_of));
        series.sort_by(f64::total_cmp);
        let (before, after) = series.split_at(series.partition_point(|&it| it < number));
        is_gap(before, number, after)
    })
}

/// Whether the number lies midway between its neighbours, at the stride that the series has there.
fn is_gap(before: &[f64], number: f64, after: &[f64]) -> bool {
    let (last, next, stride) = match (before, after) {
        (&[.., earlier, last], &[next, ..]) => (last, next, last - earlier),
        (&[last], &[next, later, ..]) => (last, next, later - next),
        _ => return false,
    };
    let is_stride = |distance: f64| (distance - stride).abs() < stride * 1e-6;
    number < MAX_NUMBER && is_stride(number - last) && is_stride(next - number)
}

/// The whole and decimal numbers in a text, each with its place.
fn numbers(text: &[u8]) -> impl Iterator<Item = (Range<usize>, f64)> {
    let mut end = 0;
    let digits = |from: usize| text[from..].iter().take_while(|it| it.is_ascii_digit()).count();
    std::iter::from_fn(move || {
        let start = end + text[end..].iter().position(u8::is_ascii_digit)?;
        end = start + digits(start);
        if matches!(text[end..], [b'.', b'0'..=b'9', ..]) {
            end += 1 + digits(end + 1);
        }
        Some((start..end, str::from_utf8(&text[start..end]).ok()?.parse().ok()?))
    })
}

#[cfg(test)]
mod tests {
    use gridspan_model::mpi::Incarnation;

    use super::*;

    /// The files that are missed, given what each incarnation was seen to have, and what is left.
    fn missed(starts: &[u64], seen: &[&str], left: &str) -> Vec<String> {
        let (listings, job) = (Listings::default(), JobId(1));
        for (incarnation, names) in (0..).map(Incarnation).zip(seen) {
            listings
                .note(GangId { job, incarnation }, names.split(' ').map(RawPath::new).collect());
        }
        let left = Vec::from_iter(left.split(' ').map(Path::new));
        let paths = listings.take_in_gaps(job, starts, &left);
        paths.iter().map(|path| path.display().to_string()).collect()
    }

    #[test]
    fn an_undone_file_is_missed_only_if_it_leaves_a_gap() {
        let once = &[0, 3];
        assert_eq!(missed(once, &["f1.h5 f2.h5 f3.h5 tmp3"], "f1.h5 f2.h5 f4.h5"), ["f3.h5"]);
        assert_eq!(missed(once, &["p0/0.2/U"], "p0/0.1/U p0/0.3/U p0/0.4/U"), ["p0/0.2/U"]);
        for (seen, left) in [
            (&["f1 f2 f3"][..], "f1 f2 f3 f4"),
            (&["f1 f2 f3", "f1 f2 f3 f4"], "f1 f2 f4"),
            (&["f1 f2"], "f1 f2 f4"),
            (&["f2 f3"], "f4 f5 f6"),
            (&["f2 f4 f5"], "f2 f4 f6 f7 f8"),
            (&["log100 log101 log150"], "log100 log101 log200"),
        ] {
            assert!(missed(once, seen, left).is_empty(), "{seen:?} {left}");
        }
        assert!(missed(&[0, 1, 1, 2], &["log0", "log0 log1"], "log0 log2 log3").is_empty());
    }
}
