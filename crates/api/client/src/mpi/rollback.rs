//! Keeps standard output free of the rows that a restart prints again.
//!
//! Each row is marked with how many checkpoints had been taken before it. A restart from checkpoint k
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

/// Bounds the memory for telling rows apart to a few tens of megabytes.
const MAX_ROWS: usize = 1 << 20;

const STEP_BYTES: u64 = 1 << 20;

/// An incarnation, and how many checkpoints had been taken.
type Moment = (u32, u64);

/// What has been written to standard output, and when the ranks printed it.
pub struct Rollback {
    /// Standard output, if it is a file.
    file: Option<File>,
    /// The checkpoint that each incarnation began from.
    starts: Vec<u64>,
    written: BTreeMap<Moment, Written>,
    /// The job goes on from restart files, and so may print some rows twice as on one cluster.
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
    pub fn of_standard_output(may_repeat: bool) -> Option<Self> {
        let output = File::from(io::stdout().as_fd().try_clone_to_owned().ok()?);
        let kind = output.metadata().ok()?.file_type();
        let is_read_later = !output.is_terminal() && !kind.is_char_device();
        is_read_later.then(|| Self::new(kind.is_file().then_some(output), may_repeat))
    }

    fn new(file: Option<File>, may_repeat: bool) -> Self {
        Self { file, starts: Vec::new(), written: BTreeMap::new(), may_repeat }
    }

    /// Must be told of an incarnation before any of its rows.
    pub fn follow(&mut self, progress: &MpiProgress) {
        self.starts = Vec::from_iter(progress.incarnations.iter().map(|it| it.from_checkpoint));
        let starts = &self.starts;
        let is_final =
            |&moment: &Moment| moment.1 < progress.checkpoint && !is_undone(starts, moment);
        self.written.retain(|moment, _| !is_final(moment));
    }

    /// Passes to `write` what is to be written of these rows.
    pub fn write<E>(
        &mut self,
        incarnation: u32,
        taken: u64,
        bytes: &[u8],
        write: impl FnOnce(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let moment = (incarnation, taken);
        let Some(mut file) = self.file.as_ref() else {
            return write(&self.fresh_rows(moment, bytes));
        };
        write(bytes)?;
        let end = file.stream_position().unwrap_or_default();
        let start = end.saturating_sub(bytes.len() as u64);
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

    /// The rows that a pipe does not have yet, and that have not been undone.
    fn fresh_rows(&mut self, moment: Moment, bytes: &[u8]) -> Vec<u8> {
        let mut fresh = Vec::new();
        if is_undone(&self.starts, moment) {
            return fresh;
        }
        for row in bytes.split_inclusive(|&byte| byte == b'\n') {
            let hash = hash(row).finish();
            if !self.take_undone(hash) {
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

    /// Cuts the undone rows out of a file. Fails unless the output is then right.
    pub fn finish(&mut self) -> Result<(), String> {
        self.written.retain(|&moment, _| is_undone(&self.starts, moment));
        if let Some(file) = &self.file {
            let undone = self.written.values().flat_map(|written| &written.stretches);
            let undone = undone.map(|(range, hasher)| (range.clone(), hasher.finish()));
            return cut_out(file, undone.collect())
                .map_err(|error| format!("rows from before a restart are still in it: {error}"));
        }
        let is_spent =
            |it: &Written| !it.has_more_rows && it.rows.values().all(|&count| count == 0);
        if self.may_repeat || self.written.values().all(is_spent) {
            return Ok(());
        }
        Err("it is a pipe, and has rows that a restart has undone. Send it to a file, from which they \
             can be taken out"
            .into())
    }
}

fn is_undone(starts: &[u64], (incarnation, taken): Moment) -> bool {
    starts.get(incarnation as usize + 1).is_some_and(|&next| next <= taken)
}

fn hash(bytes: &[u8]) -> DefaultHasher {
    let mut hasher = DefaultHasher::new();
    hasher.write(bytes);
    hasher
}

/// Moves up all that follows each stretch, so what others have written to the file stays.
fn cut_out(mut output: &File, mut stretches: Vec<(Range<u64>, u64)>) -> io::Result<()> {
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
    fn output_of(is_file: bool, rows: &[(u32, u64, &str)]) -> (String, bool) {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        let mut rollback =
            Rollback::new(is_file.then(|| file.as_file().try_clone().unwrap()), false);
        for &(incarnation, taken, row) in rows {
            rollback.starts = Vec::from_iter(0..=u64::from(incarnation));
            let write = |bytes: &[u8]| file.write_all(bytes);
            rollback.write(incarnation, taken, row.as_bytes(), write).unwrap();
        }
        let is_right = rollback.finish().is_ok();
        (std::fs::read_to_string(file.path()).unwrap(), is_right)
    }

    #[test]
    fn rows_that_a_restart_undoes_are_cut_out_or_passed_over_or_reported() {
        let (first, second) = (0, 1);
        let same = [(0, second, "b\n"), (0, first, "a\n"), (1, second, "b\nb\nc\n")];
        assert_eq!(output_of(true, &same), ("a\nb\nb\nc\n".into(), true));
        assert_eq!(output_of(false, &same), ("b\na\nb\nc\n".into(), true));
        let timed = [(0, first, "a\n"), (0, second, "b 3 s\n"), (1, second, "b 4 s\n")];
        assert_eq!(output_of(true, &timed), ("a\nb 4 s\n".into(), true));
        assert!(!output_of(false, &timed).1);
    }
}
