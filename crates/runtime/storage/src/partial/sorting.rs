//! Sorts a job's traces on their way through the combine tree, in bounded memory.
//!
//! A node turns each trace into a **record**: its key, its length and its bytes. It sorts each chunk's
//! records, and whoever combines partials merges them. So a trace travels and is written just as
//! often as it would be unsorted, and the result needs no room but its own.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fs::File,
    io::{self, BufWriter, Write},
    ops::Range,
    os::unix::fs::FileExt,
};

use super::{
    Error,
    format::{BLOCK_BYTES, Partial},
};

/// What is sorted in memory at a time. A larger output is sorted in runs, in a scratch file.
pub const MEMORY_BYTES: usize = 128 << 20;

pub const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// A record begins with the length of its key, in one byte, and that of its trace, in seven.
const HEAD_BYTES: usize = 8;

/// Takes traces, and gives their records in the order of their keys. Those with equal
/// keys stay in the order in which they came.
pub struct Sorter<'a> {
    scratch: &'a File,
    memory_bytes: usize,
    /// Records that are in no run yet.
    pending: Vec<u8>,
    runs: Vec<Range<u64>>,
    /// Of all records in the runs, whatever their order. The scratch file has no checksums of its own.
    checksum: u64,
}

/// Sorted records that are read a block at a time. `read` appends a range of their bytes.
struct Run<F> {
    read: F,
    unread: Range<u64>,
    buffer: Vec<u8>,
    /// Where the present record lies in the buffer.
    record: Range<usize>,
}

/// The numbers are written so that comparing bytes compares them.
fn write_record(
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

pub fn trace_of(record: &[u8]) -> &[u8] {
    parts_of(record).1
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

    pub fn add(&mut self, key: impl Iterator<Item = i64>, trace: &[u8]) -> io::Result<()> {
        write_record(&mut self.pending, key, trace)?;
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

    /// Shows `take` each record. Unless it succeeds, they must be discarded.
    pub fn finish(mut self, mut take: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        if self.runs.is_empty() {
            return sorted(&self.pending).into_iter().try_for_each(take);
        }
        self.spill()?;
        let read = |range: Range<u64>, buffer: &mut Vec<u8>| {
            let filled = buffer.len();
            buffer.resize(filled + (range.end - range.start) as usize, 0);
            self.scratch.read_exact_at(&mut buffer[filled..], range.start)
        };
        let mut checksum = 0;
        merge(self.runs.iter().map(|run| Run::new(run.clone(), read)).collect(), |record| {
            checksum = with_record(checksum, record);
            take(record)
        })?;
        if checksum == self.checksum { Ok(()) } else { Err(damaged()) }
    }
}

/// Shows `take` the records of all the parts, in order.
pub fn merge_parts(
    parts: &[Partial],
    take: impl FnMut(&[u8]) -> io::Result<()>,
) -> Result<(), Error> {
    let runs = parts.iter().map(|part| {
        Run::new(part.data(), move |range, buffer: &mut Vec<u8>| {
            part.read(range, |bytes| buffer.write_all(bytes))
        })
    });
    merge(runs.collect(), take)
}

/// Of equal keys, the earlier run's comes first.
fn merge<E: From<io::Error>>(
    mut runs: Vec<Run<impl FnMut(Range<u64>, &mut Vec<u8>) -> Result<(), E>>>,
    mut take: impl FnMut(&[u8]) -> io::Result<()>,
) -> Result<(), E> {
    let mut firsts = BinaryHeap::new();
    for (number, run) in runs.iter_mut().enumerate() {
        firsts.extend(run.next_key()?.map(|key| Reverse((key.to_vec(), number))));
    }
    while let Some(Reverse((mut key, number))) = firsts.pop() {
        let run = &mut runs[number];
        take(&run.buffer[run.record.clone()])?;
        if let Some(next) = run.next_key()? {
            if *next < *key {
                return Err(damaged().into());
            }
            next.clone_into(&mut key);
            firsts.push(Reverse((key, number)));
        }
    }
    Ok(())
}

impl<E: From<io::Error>, F: FnMut(Range<u64>, &mut Vec<u8>) -> Result<(), E>> Run<F> {
    fn new(unread: Range<u64>, read: F) -> Self {
        Self { read, unread, buffer: Vec::new(), record: 0..0 }
    }

    /// Moves to the next record, if there is one.
    fn next_key(&mut self) -> Result<Option<&[u8]>, E> {
        loop {
            let (start, rest) = (self.record.end, &self.buffer[self.record.end..]);
            if let Some(trace) = trace_range(rest).filter(|trace| trace.end <= rest.len()) {
                self.record = start..start + trace.end;
                return Ok(Some(parts_of(&self.buffer[self.record.clone()]).0));
            }
            if self.unread.is_empty() {
                return if rest.is_empty() { Ok(None) } else { Err(damaged().into()) };
            }
            self.buffer.drain(..start);
            self.record = 0..0;
            let block = self.unread.start..self.unread.end.min(self.unread.start + BLOCK_BYTES);
            self.unread.start = block.end;
            (self.read)(block, &mut self.buffer)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn sorter_of<'a>(
        scratch: &'a File,
        memory_bytes: usize,
        traces: &[([i64; 2], Vec<u8>)],
    ) -> Sorter<'a> {
        let mut sorter = Sorter::new(scratch, memory_bytes);
        traces.iter().for_each(|(key, trace)| sorter.add(key.iter().copied(), trace).unwrap());
        sorter
    }

    proptest! {
        #[test]
        fn it_is_a_stable_sort_however_many_runs_it_takes(
            mut traces in vec(([-2..2i64, i64::MIN..i64::MIN + 2], vec(any::<u8>(), 0..80)), 0..200),
            memory_bytes in 1..3000usize,
        ) {
            let scratch = tempfile::tempfile().unwrap();
            let mut result = Vec::new();
            sorter_of(&scratch, memory_bytes, &traces).finish(|record| result.write_all(trace_of(record))).unwrap();
            traces.sort_by_key(|&(key, _)| key);
            prop_assert_eq!(result, Vec::from_iter(traces.into_iter().flat_map(|(_, trace)| trace)));
        }
    }

    #[test]
    fn damage_to_any_byte_of_a_run_is_found() {
        let traces = [([2, 0], vec![7; 9]), ([1, 0], vec![8; 5])];
        for offset in 0..2 * (HEAD_BYTES as u64 + 16) + 9 + 5 {
            let scratch = tempfile::tempfile().unwrap();
            let sorter = sorter_of(&scratch, 1, &traces);
            scratch.write_all_at(&[0x55], offset).unwrap();
            assert!(sorter.finish(|_| Ok(())).is_err(), "byte {offset}");
        }
    }
}
