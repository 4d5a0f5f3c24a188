//! Keeps standard output free of the rows that a restart prints again.
//!
//! Each row is marked with how many checkpoints its rank had taken. A restart from checkpoint k
//! **undoes** the rows that were printed after it, as it does the ranks' other writes. From a file
//! they are cut out when the job ends. A pipe cannot take them back, so there a row that comes
//! again is passed over. If neither leaves the output right, the command exits with 5.
//!
//! Under `--checkpoint-on` the other ranks take no checkpoints, and one of their rows may come at
//! about the time of rank 0's. So such a row is cut out only once it has come again.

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
use gridspan_protocol::gang::Checkpoints::{self, Own, Rank0s};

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
    /// In a file, the rows of ranks that take no checkpoints. `None` once they are too many.
    doubtful: Option<Vec<(Moment, Stretch)>>,
    /// In a pipe, by incarnation: the latest checkpoint that any such row may have followed.
    latest_heard: BTreeMap<u32, u64>,
    may_repeat: bool,
}

/// A range of the file, and the hash of its bytes.
type Stretch = (Range<u64>, u64);

#[derive(Default)]
struct Written {
    /// Where in the file, each with the hash of its bytes.
    stretches: Vec<(Range<u64>, DefaultHasher)>,
    /// How often each row was written to a pipe, by its hash.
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
            doubtful: Some(Vec::new()),
            latest_heard: BTreeMap::new(),
            may_repeat: false,
        }
    }

    /// Must be told of an incarnation before any of its rows.
    pub fn follow(&mut self, progress: &MpiProgress) {
        self.starts = Vec::from_iter(progress.incarnations.iter().map(|it| it.from_checkpoint));
        let starts = &self.starts;
        let is_final = |&moment: &Moment| {
            matches!(moment.1, Own(taken) if taken < progress.checkpoint)
                && !is_undone(starts, moment)
        };
        self.written.retain(|moment, _| !is_final(moment));
    }

    /// Passes to `write` what is to be written of these rows.
    pub fn write<E>(
        &mut self,
        moment: Moment,
        bytes: &[u8],
        write: impl FnOnce(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let Some(mut file) = self.file.as_ref() else { return write(&self.unseen(moment, bytes)) };
        write(bytes)?;
        let end = file.stream_position().unwrap_or_default();
        let start = end.saturating_sub(bytes.len() as u64);
        let stretches = &mut self.written.entry(blurred(moment)).or_default().stretches;
        match stretches.last_mut().filter(|(range, _)| range.end == start) {
            Some((range, hasher)) => {
                range.end = end;
                hasher.write(bytes);
            }
            None => stretches.push((start..end, hash(bytes))),
        }
        if let (Rank0s { .. }, Some(doubtful)) = (moment.1, &mut self.doubtful) {
            rows(bytes).fold(start, |start, row| {
                let end = start + row.len() as u64;
                doubtful.push((moment, (start..end, hash(row).finish())));
                end
            });
        }
        self.doubtful.take_if(|doubtful| doubtful.len() > MAX_ROWS);
        Ok(())
    }

    /// Those of the rows that a pipe does not have yet.
    fn unseen(&mut self, moment: Moment, bytes: &[u8]) -> Vec<u8> {
        if let (incarnation, Rank0s { heard, .. }) = moment {
            let latest = self.latest_heard.entry(incarnation).or_default();
            *latest = heard.max(*latest);
        }
        let (moment, mut fresh) = (blurred(moment), Vec::new());
        if is_undone(&self.starts, moment) {
            return fresh;
        }
        for row in rows(bytes) {
            let hash = hash(row).finish();
            if !self.take_undone(hash) {
                self.may_repeat |= !matches!(moment.1, Own(_)) && self.was_kept(moment.0, hash);
                fresh.extend(row);
            }
            let written = self.written.entry(moment).or_default();
            match written.rows.len() {
                ..MAX_ROWS => *written.rows.entry(hash).or_default() += 1,
                _ => written.has_more_rows = true,
            }
        }
        fresh
    }

    /// Whether a row that is already in the pipe, and has been undone, can stand for this one.
    fn take_undone(&mut self, hash: u64) -> bool {
        let mut undone = self.written.iter_mut().filter(|it| is_undone(&self.starts, *it.0));
        let count = undone.find_map(|(_, it)| it.rows.get_mut(&hash).filter(|count| **count > 0));
        count.map(|count| *count -= 1).is_some()
    }

    /// Whether an earlier incarnation wrote this row, and may have done so after its checkpoint.
    fn was_kept(&self, incarnation: u32, hash: u64) -> bool {
        let earlier = (0..incarnation).map(|earlier| (earlier, Checkpoints::default()));
        let kept = earlier.filter(|&moment| !is_undone(&self.starts, moment));
        let mut kept = kept.filter_map(|moment| self.written.get(&moment));
        kept.any(|written| written.has_more_rows || written.rows.contains_key(&hash))
    }

    /// Cuts the undone rows out of a file. Fails unless the output is then right.
    pub fn finish(&mut self) -> Result<(), String> {
        let is_partly_undone = |(moment, _): (&Moment, _)| {
            !matches!(moment.1, Own(_))
                && self.starts.len() > moment.0 as usize + 1
                && !is_undone(&self.starts, *moment)
        };
        let needs_rows = self.written.iter().any(is_partly_undone);
        self.written.retain(|&moment, _| is_undone(&self.starts, moment));
        let mut undone = self.written.values();
        if let Some(file) = &self.file {
            let (mut stretches, is_certain) = match &self.doubtful {
                Some(doubtful) => repeated(&self.starts, doubtful),
                None => (Vec::new(), !needs_rows),
            };
            self.may_repeat = !is_certain;
            let undone = undone.flat_map(|written| &written.stretches);
            stretches.extend(undone.map(|(range, hasher)| (range.clone(), hasher.finish())));
            let why = |error| format!("rows from before a restart are still in it: {error}");
            cut_out(file, stretches).map_err(why)?;
        } else if undone.any(|it| it.has_more_rows || it.rows.values().any(|&count| count > 0)) {
            return Err(
                "it is a pipe, and has rows that a restart has undone. Send it to a file, \
                        from which they can be taken out"
                    .into(),
            );
        }
        let is_doubtful = |(&incarnation, heard): (&u32, &u64)| {
            self.starts.get(incarnation as usize + 1).is_some_and(|restart| heard >= restart)
                && !is_undone(&self.starts, (incarnation, Checkpoints::default()))
        };
        match self.may_repeat || self.latest_heard.iter().any(is_doubtful) {
            true => {
                Err("ranks that take no checkpoints have printed rows that a restart may have \
                         undone"
                    .into())
            }
            false => Ok(()),
        }
    }
}

/// The rows of a rank that takes no checkpoints are known to be undone only if none was saved.
fn is_undone(starts: &[u64], (incarnation, taken): Moment) -> bool {
    match (starts.get(incarnation as usize..), taken) {
        (Some(&[_, next, ..]), Own(taken)) => next <= taken,
        (Some(&[own, next, ..]), Rank0s { .. }) => next <= own,
        _ => false,
    }
}

/// One moment for all that an incarnation's ranks print which take no checkpoints.
fn blurred((incarnation, taken): Moment) -> Moment {
    (incarnation, if let Own(_) = taken { taken } else { Checkpoints::default() })
}

/// Those rows of ranks that take no checkpoints which a restart has printed again, and whether the
/// others surely stand.
fn repeated(starts: &[u64], rows: &[(Moment, Stretch)]) -> (Vec<Stretch>, bool) {
    let standing = || rows.iter().filter(|(moment, _)| !is_undone(starts, *moment));
    let (mut repeated, mut is_certain) = (Vec::new(), true);
    for (halted, &restart) in (0..).zip(starts.iter().skip(1)) {
        let mut later = HashMap::<u64, u64>::new();
        for (_, (_, hash)) in standing().filter(|(moment, _)| moment.0 > halted) {
            *later.entry(*hash).or_default() += 1;
        }
        for ((_, taken), row) in standing().filter(|(moment, _)| moment.0 == halted) {
            let Rank0s { heard, .. } = *taken else { continue };
            match later.get_mut(&row.1) {
                // Its rank may have been ahead of rank 0, or may print this in every step.
                Some(_) if heard + 1 == restart => is_certain = false,
                Some(count @ 1..) if heard >= restart => {
                    *count -= 1;
                    repeated.push(row.clone());
                }
                // It may only have been late, or the restart may have printed it in other words.
                _ if heard >= restart => is_certain = false,
                _ => {}
            }
        }
    }
    (repeated, is_certain)
}

fn rows(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n')
}

fn hash(bytes: &[u8]) -> DefaultHasher {
    let mut hasher = DefaultHasher::new();
    hasher.write(bytes);
    hasher
}

/// Moves up all that follows each stretch, so what others have written to the file stays.
fn cut_out(mut output: &File, mut stretches: Vec<Stretch>) -> io::Result<()> {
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
    for pair in stretches.windows(2) {
        read(pair[0].0.end..pair[1].0.start, &mut keep)?;
    }
    let mut moved = stretches.last().map_or(0, |(range, _)| range.end);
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
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let mut rollback = Rollback::new(is_file.then(|| file.as_file().try_clone().unwrap()));
        for &(incarnation, taken, row) in rows {
            rollback.starts = Vec::from_iter(0..=u64::from(incarnation));
            let write = |bytes: &[u8]| file.write_all(bytes);
            rollback.write((incarnation, taken), row.as_bytes(), write).unwrap();
        }
        let is_right = rollback.finish().is_ok();
        (std::fs::read_to_string(file.path()).unwrap(), is_right)
    }

    #[test]
    fn rows_that_a_restart_undoes_are_cut_out_or_passed_over_or_reported() {
        let (first, second) = (Own(0), Own(1));
        let same = [(0, second, "b\n"), (0, first, "a\n"), (1, second, "b\nb\nc\n")];
        assert_eq!(output_of(true, &same), ("a\nb\nb\nc\n".into(), true));
        assert_eq!(output_of(false, &same), ("b\na\nb\nc\n".into(), true));
        let timed = [(0, first, "a\n"), (0, second, "b 3 s\n"), (1, second, "b 4 s\n")];
        assert_eq!(output_of(true, &timed), ("a\nb 4 s\n".into(), true));
        assert!(!output_of(false, &timed).1);
        let before = Rank0s { listed: 0, heard: 0 };
        let unmarked = [(0, before, "a\nb\n"), (1, before, "b\n")];
        assert!(!output_of(true, &unmarked).1 && !output_of(false, &unmarked).1);
    }

    #[test]
    fn a_row_from_about_rank_0s_checkpoint_is_cut_out_once_it_has_come_again() {
        let [before, about, after] =
            [(0, 0), (0, 1), (1, 1)].map(|(listed, heard)| Rank0s { listed, heard });
        let mut rows = [
            (0, before, "1\n1\n"),
            (0, about, "2\n"),
            (0, after, "2\n3\n"),
            (1, about, "2\n2\n3\n3\n"),
        ];
        assert_eq!(output_of(true, &rows), ("1\n1\n2\n2\n3\n3\n".into(), true));
        rows[2].2 = "2\n3 took 4 s\n";
        assert!(!output_of(true, &rows).1);

        // A row that was only late stays in the file, though the job cannot vouch for it.
        rows[0].2 = "1\n";
        rows[1].2 = "1\n2\n";
        rows[2].2 = "2\n3\n";
        assert_eq!(output_of(true, &rows), ("1\n1\n2\n2\n3\n3\n".into(), false));
    }

    #[test]
    fn a_row_that_may_follow_rank_0s_checkpoint_and_comes_again_altered_is_reported() {
        let [before, about] = [0, 1].map(|heard| Rank0s { listed: 0, heard });
        for is_file in [true, false] {
            let output = |old| output_of(is_file, &[(0, old, "3 s\n"), (1, about, "4 s\n")]);
            assert_eq!((output(before).1, output(about).1), (true, false));
        }
    }
}
