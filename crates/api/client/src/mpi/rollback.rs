//! Keeps standard output free of the rows that a restart prints again.
//!
//! Each row is marked with how many checkpoints its rank had taken. A restart from checkpoint k
//! **undoes** the rows that were printed after it, as it does the ranks' other writes. From a file
//! they are cut out when the job ends. A pipe cannot take them back, so there a row that comes
//! again is passed over. If neither leaves the output right, the command exits with 5.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    hash::{DefaultHasher, Hasher},
    io::{self, IsTerminal, Seek},
    ops::Range,
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::{FileExt, FileTypeExt},
    },
};

use gridspan_model::mpi::MpiProgress;
use gridspan_protocol::gang::{Checkpoints, Mark};

use super::{
    followers::{Corrections, Followers},
    gaps::NumberedRows,
};

/// Bounds the memory for telling rows apart to a few tens of megabytes.
const MAX_ROWS: usize = 1 << 20;

const STEP_BYTES: u64 = 1 << 20;

/// An incarnation, and how many checkpoints a rank of it had taken.
pub type Moment = (u32, Checkpoints);

/// What has been written to standard output, and when the ranks printed it.
pub struct Rollback {
    /// Standard output, if it is a file.
    file: Option<File>,
    /// The checkpoint that each incarnation began from.
    starts: Vec<u64>,
    written: BTreeMap<Moment, Written>,
    followers: Followers,
    numbered: NumberedRows,
    /// Rows with no mark, from nodes of an earlier build, have come both before and after a restart.
    may_repeat: bool,
}

#[derive(Default)]
struct Written {
    /// Where in the file, each with the hash of its bytes.
    stretches: Vec<(Range<u64>, DefaultHasher)>,
    /// How often each row was written, by its hash.
    rows: HashMap<u64, u64>,
    has_more_rows: bool,
}

impl Rollback {
    /// `None` for a terminal, whose reader sees the restart, and for a device such as `/dev/null`.
    pub fn of_standard_output() -> Option<Self> {
        let output = File::from(io::stdout().as_fd().try_clone_to_owned().ok()?);
        let kind = output.metadata().ok()?.file_type();
        let is_read_later = !output.is_terminal() && !kind.is_char_device();
        is_read_later.then(|| Self::new(kind.is_file().then_some(output)))
    }

    fn new(file: Option<File>) -> Self {
        Self {
            file,
            starts: Vec::new(),
            written: BTreeMap::new(),
            followers: Followers::default(),
            numbered: NumberedRows::default(),
            may_repeat: false,
        }
    }

    /// Must be told of an incarnation before any of its rows.
    pub fn follow(&mut self, progress: &MpiProgress) {
        self.starts = Vec::from_iter(progress.incarnations.iter().map(|it| it.from_checkpoint));
        let starts = &self.starts;
        let is_final = |&moment: &Moment| {
            moment.1.is_some_and(|taken| taken < progress.checkpoint) && !is_undone(starts, moment)
        };
        self.written.retain(|moment, _| !is_final(moment));
    }

    /// Passes to `write` what is to be written of these rows.
    pub fn write<E>(
        &mut self,
        incarnation: u32,
        mark: Mark,
        bytes: &[u8],
        write: impl FnOnce(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let moment = (incarnation, mark.taken);
        let is_late = is_undone(&self.starts, moment);
        let mut fresh = Vec::new();
        for row in bytes.split_inclusive(|&byte| byte == b'\n') {
            if self.file.is_some() && moment.1.is_some() || self.file.is_none() && is_late {
                break;
            }
            let hash = hash(row).finish();
            if self.file.is_some() || !self.take_undone(hash) {
                self.may_repeat |= moment.1.is_none() && self.was_kept(moment.0, hash);
                fresh.extend(row);
            }
            let written = self.written.entry(moment).or_default();
            match written.rows.len() {
                ..MAX_ROWS => *written.rows.entry(hash).or_default() += 1,
                _ => written.has_more_rows = true,
            }
        }
        let mut note = |start| {
            if let Mark { taken: Some(taken), follower: Some(rank) } = mark {
                self.followers.note(incarnation, rank, taken, bytes, start);
            }
        };
        let Some(mut file) = self.file.as_ref() else {
            note((!is_late).then_some(0));
            return write(&fresh);
        };
        write(bytes)?;
        let end = file.stream_position().unwrap_or_default();
        let start = end.saturating_sub(bytes.len() as u64);
        note(Some(start));
        if let Some(taken) = mark.taken {
            self.numbered.note(incarnation, taken, bytes, mark.follower.is_none().then_some(start));
        }
        let stretches = &mut self.written.entry(moment).or_default().stretches;
        match stretches.last_mut().filter(|(range, _)| range.end == start) {
            Some((range, hasher)) => {
                range.end = end;
                hasher.write(bytes);
            }
            None => stretches.push((start..end, hash(bytes))),
        }
        Ok(())
    }

    /// Whether a row that is already in the pipe, and has been undone, can stand for this one.
    fn take_undone(&mut self, hash: u64) -> bool {
        let mut undone = self.written.iter_mut().filter(|it| is_undone(&self.starts, *it.0));
        let count = undone.find_map(|(_, it)| it.rows.get_mut(&hash).filter(|count| **count > 0));
        count.map(|count| *count -= 1).is_some()
    }

    /// Whether an earlier incarnation wrote this row, and may have done so after its checkpoint.
    fn was_kept(&self, incarnation: u32, hash: u64) -> bool {
        let earlier = (0..incarnation).map(|earlier| (earlier, None));
        let kept = earlier.filter(|&moment| !is_undone(&self.starts, moment));
        let mut kept = kept.filter_map(|moment| self.written.get(&moment));
        kept.any(|written| written.has_more_rows || written.rows.contains_key(&hash))
    }

    /// Cuts the undone rows out of a file. Fails unless the output is then right.
    pub fn finish(&mut self) -> Result<(), String> {
        self.written.retain(|&moment, _| is_undone(&self.starts, moment));
        let corrections = self.followers.corrections(&self.starts).ok_or(
            "the ranks printed too many rows to tell which a restart has undone. All were left in",
        )?;
        let Corrections { early, late, doubtful } = &corrections;
        if let Some(file) = &self.file {
            let undone = self.written.values().flat_map(|written| &written.stretches);
            let undone = undone.map(|(range, hasher)| (range.clone(), hasher.finish()));
            let early = early.iter().map(|(_, row)| (row.place.clone(), row.hash));
            let late = late.iter().map(|(_, row)| row.place.clone());
            let late = late.chain(self.numbered.in_gaps(&self.starts)).map(|it| (it.start, it.end));
            cut_out(file, undone.chain(early).collect(), late.collect())
                .map_err(|error| format!("rows from before a restart are still in it: {error}"))?;
        } else if !self.is_pipe_right(&corrections) {
            return Err(
                "it is a pipe, and has rows that a restart has undone. Send it to a file, \
                        from which they can be taken out"
                    .into(),
            );
        }
        match doubtful {
            Some(rank) => Err(format!(
                "rank {rank} printed rows at about the time of rank 0's checkpoint, which a restart \
                 may have undone. They were left in"
            )),
            None if self.may_repeat => {
                Err("ranks that take no checkpoints have printed some rows \
                                            both before and after a restart"
                    .into())
            }
            None => Ok(()),
        }
    }

    /// Whether each undone row in the pipe has stood for one that came again.
    fn is_pipe_right(&mut self, Corrections { early, late, .. }: &Corrections) -> bool {
        for (incarnation, row) in late {
            let written = self.written.get_mut(&(*incarnation, Some(row.taken)));
            match written.and_then(|it| it.rows.get_mut(&row.hash)) {
                Some(count @ 1..) if !row.place.is_empty() => *count -= 1,
                _ => return false,
            }
        }
        let is_spent =
            |it: &Written| !it.has_more_rows && it.rows.values().all(|&count| count == 0);
        early.is_empty() && self.written.values().all(is_spent)
    }
}

/// Rows with no mark are known to be undone only if no checkpoint was saved.
fn is_undone(starts: &[u64], (incarnation, taken): Moment) -> bool {
    match starts.get(incarnation as usize..) {
        Some(&[own, next, ..]) => next <= taken.unwrap_or(own),
        _ => false,
    }
}

pub fn hash(bytes: &[u8]) -> DefaultHasher {
    let mut hasher = DefaultHasher::new();
    hasher.write(bytes);
    hasher
}

/// Moves up all that follows each stretch, so what others have written to the file stays. So do the
/// rows within the stretches that are `spared`, each by its start and its end.
fn cut_out(
    mut output: &File,
    mut stretches: Vec<(Range<u64>, u64)>,
    spared: BTreeMap<u64, u64>,
) -> io::Result<()> {
    stretches.sort_by_key(|(range, _)| range.start);
    let Some(mut end) = stretches.first().map(|(range, _)| range.start) else { return Ok(()) };
    // The shell has opened it only for writing, and perhaps only for appending.
    let path = format!("/proc/self/fd/{}", output.as_raw_fd());
    let file = File::options().read(true).write(true).open(path)?;
    let read = |range: Range<u64>, take: &mut dyn FnMut(&[u8]) -> io::Result<()>| {
        range.clone().step_by(STEP_BYTES as usize).try_for_each(|start| {
            let mut bytes = vec![0; STEP_BYTES.min(range.end - start) as usize];
            file.read_exact_at(&mut bytes, start).and_then(|()| take(&bytes))
        })
    };
    for (range, expected) in &stretches {
        let mut found = DefaultHasher::new();
        read(range.clone(), &mut |bytes| {
            found.write(bytes);
            Ok(())
        })?;
        if found.finish() != *expected {
            return Err(io::Error::other("another program has changed it"));
        }
    }
    let mut keep = |bytes: &[u8]| file.write_all_at(bytes, end).map(|()| end += bytes.len() as u64);
    let mut moved = stretches[0].0.start;
    for (range, _) in &stretches {
        read(moved..range.start, &mut keep)?;
        spared.range(range.clone()).try_for_each(|(&start, &end)| read(start..end, &mut keep))?;
        moved = range.end;
    }
    while let Some(length) = Some(file.metadata()?.len()).filter(|&length| length > moved) {
        read(moved..length, &mut keep)?;
        moved = length;
    }
    file.set_len(end)?;
    output.seek(io::SeekFrom::Start(end)).map(drop)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    /// A job that restarts from checkpoint 1. Returns its output, and whether that is taken for right.
    fn output_of(is_file: bool, rows: &[(u32, Checkpoints, &str)]) -> (String, bool) {
        output_by(None, is_file, rows)
    }

    fn output_by(
        follower: Option<u32>,
        is_file: bool,
        rows: &[(u32, Checkpoints, &str)],
    ) -> (String, bool) {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let mut rollback = Rollback::new(is_file.then(|| file.as_file().try_clone().unwrap()));
        for &(incarnation, taken, row) in rows {
            rollback.starts = Vec::from_iter(0..=u64::from(incarnation));
            let write = |bytes: &[u8]| file.write_all(bytes);
            rollback.write(incarnation, Mark { taken, follower }, row.as_bytes(), write).unwrap();
        }
        let is_right = rollback.finish().is_ok();
        (std::fs::read_to_string(file.path()).unwrap(), is_right)
    }

    #[test]
    fn rows_that_a_restart_undoes_are_cut_out_or_passed_over_or_reported() {
        let (first, second) = (Some(0), Some(1));
        let same = [(0, second, "b\n"), (0, first, "a\n"), (1, second, "b\nb\nc\n")];
        assert_eq!(output_of(true, &same), ("a\nb\nb\nc\n".into(), true));
        assert_eq!(output_of(false, &same), ("b\na\nb\nc\n".into(), true));
        let timed = [(0, first, "a\n"), (0, second, "b 3 s\n"), (1, second, "b 4 s\n")];
        assert_eq!(output_of(true, &timed), ("a\nb 4 s\n".into(), true));
        assert!(!output_of(false, &timed).1);
        let unmarked = [(0, None, "a\nb\n"), (1, None, "b\n")];
        assert!(!output_of(true, &unmarked).1 && !output_of(false, &unmarked).1);
    }

    #[test]
    fn a_row_that_a_step_printed_after_its_checkpoint_stays_if_it_would_leave_a_gap() {
        let check = |[before, after, again]: [&str; 3], kept: &str| {
            let rows = [(0, Some(0), before), (0, Some(1), after), (1, Some(1), again)];
            assert_eq!(output_of(true, &rows), ([before, kept, again].concat(), true));
        };
        check(["1\n2\n", "3\n4\n", "4\n5\n"], "3\n");
        check(
            ["t=0.1 in 9 s\n", "t=0.2 in 3 s\nt=0.3 begins\n", "t=0.3 in 4 s\nt=0.4 in 1 s\n"],
            "t=0.2 in 3 s\n",
        );
        check(["1\n2\n", "3\n", "3\n4\n"], "");
        check(["1\n2\n", "3\n", "4\n3\n"], "");
        check(["1 on a\n2 on a\n", "3 on a\n", "3 on b\n4 on a\n"], "");
        check(["10 kB\n20 kB\n", "30 kB\n", "31 kB\n40 kB\n"], "");
        check(["1:00 go\n2:00 go\n", "3:00 go\n", "4:00 go\n"], "");
    }

    /// Rank 1's rows before rank 0's checkpoint, after it, and after the restart.
    fn followers_output(is_file: bool, [before, after, again]: [&str; 3]) -> (String, bool) {
        output_by(
            Some(1),
            is_file,
            &[(0, Some(0), before), (0, Some(1), after), (1, Some(1), again)],
        )
    }

    #[test]
    fn a_followers_rows_stand_once_though_it_was_ahead_of_rank_0_or_behind_it() {
        let right = |rows: &str| (rows.to_owned(), true);
        for is_file in [true, false] {
            let output = |rows| followers_output(is_file, rows);
            assert_eq!(output(["hi\n", "", "hi\n"]), right("hi\nhi\n"));
            assert_eq!(output(["x\n1\n", "x\n2\n", "x\n2\nx\n"]), right("x\n1\nx\n2\nx\n"));
            assert_eq!(output(["1\n", "2\n3\n", "3\n4\n"]), right("1\n2\n3\n4\n"));
            assert_eq!(
                output(["0.1\n", "0.2\n0.3\n", "0.3\n0.4\n"]),
                right("0.1\n0.2\n0.3\n0.4\n")
            );
        }
        let ahead = ["1\n2\n", "3\n", "2\n3\n4\n"];
        assert_eq!(followers_output(true, ahead), right("1\n2\n3\n4\n"));
        assert!(!followers_output(false, ahead).1);
        let timed = ["1 in 3 ms\n", "2 in  9 ms\n3 at 9:01\n", "2 in 10 ms\n3 at 9:02\n"];
        assert_eq!(followers_output(true, timed), right("1 in 3 ms\n2 in 10 ms\n3 at 9:02\n"));
        assert!(!followers_output(false, timed).1);
    }

    #[test]
    fn a_followers_row_that_may_belong_on_either_side_stays_and_is_reported() {
        assert!(!followers_output(true, ["", "70 kB\nstep 2\n", "71 kB\nstep 2\n"]).1);
        let many = "cell\n".repeat(MAX_ROWS + 1);
        for rows in [
            ["1\n", "2 on a\n", "2 on b\n"],
            ["1\n2 at 0.1\n", "", "2 at 0.2\n"],
            ["x\nx\n", "x\n", "x\nx\n"],
            ["t=0.1\n", "t=0.2\n", "t=0.3\nt=0.4\n"],
            ["1\n2\n3\nclipped\n", "4\n", "4\n5\nclipped\n"],
            ["1\n2\n3\n", "clipped\n", "4\n5\nclipped\n"],
            ["1\n-\n2\n-\n", "", "2\n-\n3\n-\n"],
            [&many, "1\n", "2\n"],
        ] {
            assert!(followers_output(true, rows) == (rows.concat(), false), "{:?}", &rows[1..]);
        }
    }

    #[test]
    fn a_follower_that_was_many_checkpoints_ahead_is_reported() {
        let is_doubted = |before: &str, again: &str| {
            let mut followers = Followers::default();
            followers.note(0, 1, 0, before.as_bytes(), None);
            followers.note(1, 1, 5, again.as_bytes(), None);
            followers.corrections(&[0, 5]).unwrap().doubtful.is_some()
        };
        assert!(is_doubted("shot 5\nshot 6\nshot 7\n", "shot 6\nshot 7\n"));
        assert!(!is_doubted("new mesh\nready\n", "ready\n"));
        assert!(is_doubted("done\ndone\ndone\n", "done\ndone\n"));
        assert!(!is_doubted("--\nsolver\n--\n", "--\nsolver\n--\n"));
    }

    #[test]
    fn like_rows_stand_if_the_follower_printed_as_many_before_each_checkpoint() {
        for (marks, is_doubted) in [([0, 1, 2], false), ([0, 0, 2], true), ([0, 1, 1], true)] {
            let mut followers = Followers::default();
            marks.into_iter().for_each(|taken| followers.note(0, 1, taken, b"done\n", None));
            followers.note(1, 1, 3, b"done\n", None);
            assert_eq!(followers.corrections(&[0, 3]).unwrap().doubtful.is_some(), is_doubted);
        }
    }

    #[test]
    fn a_followers_row_that_another_rank_prints_again_is_reported() {
        let mut followers = Followers::default();
        for (incarnation, rank, rows) in [(0, 1, "40\n41\n"), (1, 1, "41\n"), (1, 2, "40\n")] {
            followers.note(incarnation, rank, 1, rows.as_bytes(), None);
        }
        assert_eq!(followers.corrections(&[0, 1]).unwrap().doubtful, Some(1));
    }
}
