//! Sorts a job's traces as its result is written, in bounded memory.
//!
//! A node turns each trace into a **record**: its key, its length and its bytes. Partials of records
//! are put end to end like any others, so a trace travels just as it would unsorted. The result is a
//! merge sort of them: sorted runs go to a scratch file, and are merged in one pass.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Read, Write},
    ops::Range,
    os::unix::fs::FileExt,
};

/// What is sorted in memory at a time, and then the buffers of all the runs together.
pub const MEMORY_BYTES: usize = 128 << 20;

/// A run is read in steps of at least this, so beyond 4,096 runs the merge takes more memory.
const LEAST_BUFFER_BYTES: usize = 32 << 10;
const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// A record begins with the length of its key, in one byte, and that of its trace, in seven.
const HEAD_BYTES: usize = 8;

/// Takes records in any pieces, and gives their traces in the order of their keys. Those with equal
/// keys stay in the order in which they came.
pub struct Sorter<'a> {
    scratch: &'a File,
    memory_bytes: usize,
    /// Records that are in no run yet. The last may be unfinished.
    pending: Vec<u8>,
    runs: Vec<Range<u64>>,
    /// Of all records in the runs, whatever their order. The scratch file has no checksums of its own.
    checksum: u64,
}

/// The rest of one run in the scratch file.
struct Run<'a>(&'a File, Range<u64>);

/// The numbers are written so that comparing bytes compares them.
pub fn write_record(
    sink: &mut impl Write,
    key: impl Iterator<Item = i64>,
    trace: &[u8],
) -> io::Result<()> {
    let key = Vec::from_iter(key.flat_map(|number| number.abs_diff(i64::MIN).to_be_bytes()));
    sink.write_all(&((trace.len() as u64) << 8 | key.len() as u64).to_le_bytes())?;
    sink.write_all(&key)?;
    sink.write_all(trace)
}

/// Where the trace lies in the record with which the bytes begin, if they have its head.
fn trace_range(bytes: &[u8]) -> Option<Range<usize>> {
    let head = u64::from_le_bytes(*bytes.first_chunk()?);
    let start = HEAD_BYTES + usize::from(head as u8);
    Some(start..start + (head >> 8) as usize)
}

/// The key and the trace of a whole record.
fn parts_of(record: &[u8]) -> (&[u8], &[u8]) {
    record[HEAD_BYTES..].split_at(record[0].into())
}

fn with_record(checksum: u64, record: &[u8]) -> u64 {
    checksum.wrapping_add(crc32fast::hash(record).into())
}

/// The whole records with which the bytes begin, sorted.
fn sorted(mut bytes: &[u8]) -> Vec<&[u8]> {
    let mut records = Vec::new();
    while let Some((record, rest)) =
        trace_range(bytes).and_then(|trace| bytes.split_at_checked(trace.end))
    {
        records.push(record);
        bytes = rest;
    }
    records.sort_by_key(|record| parts_of(record).0);
    records
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "traces were damaged while they were being sorted")
}

impl<'a> Sorter<'a> {
    pub fn new(scratch: &'a File, memory_bytes: usize) -> Self {
        Self { scratch, memory_bytes, pending: Vec::new(), runs: Vec::new(), checksum: 0 }
    }

    pub fn add(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.pending.extend_from_slice(bytes);
        if self.pending.len() >= self.memory_bytes { self.spill() } else { Ok(()) }
    }

    fn spill(&mut self) -> io::Result<()> {
        let mut file = BufWriter::with_capacity(WRITE_BUFFER_BYTES, self.scratch);
        let mut bytes = 0;
        for record in sorted(&self.pending) {
            file.write_all(record)?;
            self.checksum = with_record(self.checksum, record);
            bytes += record.len();
        }
        let start = self.runs.last().map_or(0, |run| run.end);
        self.runs.push(start..start + bytes as u64);
        self.pending.drain(..bytes);
        file.flush()
    }

    /// Returns how many bytes it has written. Unless it succeeds, they must be discarded.
    pub fn finish(mut self, result: impl Write) -> io::Result<u64> {
        self.spill()?;
        if !std::mem::take(&mut self.pending).is_empty() {
            return Err(damaged());
        }
        let buffer_bytes =
            (self.memory_bytes / self.runs.len()).clamp(LEAST_BUFFER_BYTES, WRITE_BUFFER_BYTES);
        let open = |run: &Range<u64>| {
            BufReader::with_capacity(buffer_bytes, Run(self.scratch, run.clone()))
        };
        let mut runs = Vec::from_iter(self.runs.iter().map(open));
        // Of equal keys, the earlier run's comes first.
        let mut next_of = |run: usize| {
            let record = read_record(&mut runs[run])?;
            io::Result::Ok(
                record.map(|record| Reverse((parts_of(&record).0.to_vec(), run, record))),
            )
        };
        let mut firsts = BinaryHeap::new();
        for run in 0..self.runs.len() {
            firsts.extend(next_of(run)?);
        }
        let mut result = BufWriter::with_capacity(WRITE_BUFFER_BYTES, result);
        let mut written = 0;
        let mut checksum = 0;
        while let Some(Reverse((_, run, record))) = firsts.pop() {
            let (_, trace) = parts_of(&record);
            result.write_all(trace)?;
            written += trace.len() as u64;
            checksum = with_record(checksum, &record);
            firsts.extend(next_of(run)?);
        }
        result.flush()?;
        if checksum == self.checksum { Ok(written) } else { Err(damaged()) }
    }
}

fn read_record(run: &mut BufReader<Run>) -> io::Result<Option<Vec<u8>>> {
    if run.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let Run(_, unread) = run.get_ref();
    let left = run.buffer().len() + (unread.end - unread.start) as usize;
    let mut record = vec![0; HEAD_BYTES];
    run.read_exact(&mut record)?;
    let trace = trace_range(&record).filter(|trace| trace.end <= left).ok_or_else(damaged)?;
    record.resize(trace.end, 0);
    run.read_exact(&mut record[HEAD_BYTES..])?;
    Ok(Some(record))
}

impl Read for Run<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(file, left) = self;
        let count = buffer.len().min((left.end - left.start) as usize);
        file.read_exact_at(&mut buffer[..count], left.start)?;
        left.start += count as u64;
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn records(traces: &[([i64; 2], Vec<u8>)]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (key, trace) in traces {
            write_record(&mut bytes, key.iter().copied(), trace).unwrap();
        }
        bytes
    }

    proptest! {
        #[test]
        fn it_is_a_stable_sort_however_the_records_are_cut(
            mut traces in vec(([-2..2i64, i64::MIN..i64::MIN + 2], vec(any::<u8>(), 0..80)), 0..200),
            memory_bytes in 1..3000usize,
            piece_bytes in 1..500usize,
        ) {
            let scratch = tempfile::tempfile().unwrap();
            let mut sorter = Sorter::new(&scratch, memory_bytes);
            records(&traces).chunks(piece_bytes).for_each(|piece| sorter.add(piece).unwrap());
            let mut result = Vec::new();
            prop_assert_eq!(sorter.finish(&mut result).unwrap(), result.len() as u64);
            traces.sort_by_key(|&(key, _)| key);
            prop_assert_eq!(result, Vec::from_iter(traces.into_iter().flat_map(|(_, trace)| trace)));
        }
    }

    #[test]
    fn damage_to_any_byte_of_a_run_is_found() {
        let bytes = records(&[([2, 0], vec![7; 9]), ([1, 0], vec![8; 5])]);
        for offset in 0..bytes.len() as u64 {
            let scratch = tempfile::tempfile().unwrap();
            let mut sorter = Sorter::new(&scratch, 1);
            sorter.add(&bytes).unwrap();
            scratch.write_all_at(&[0x55], offset).unwrap();
            assert!(sorter.finish(io::sink()).is_err(), "byte {offset}");
        }
    }
}
