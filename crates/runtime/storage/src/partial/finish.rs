//! Turns the partials that make the root into the job's result.

use std::{
    io::{self, Write},
    ops::Range,
    sync::mpsc::sync_channel,
    thread,
};

use gridspan_model::job::{Cell, Output, Sections};

use super::{
    Error, Partials, Steps, format::Partial, leading_part, leaf::seismic_error, merge::Merge,
    sorting, trace_headers,
};

/// One thread's turn. Each stripe re-reads up to a block of every part, which is then 3% more.
const STRIPE_BYTES: u64 = 2 << 20;

/// More threads would only wait for the disk.
const MAX_THREADS: usize = 6;

pub fn write_result(
    partials: &Partials,
    parts: &[Partial],
    steps: &Steps,
    mut result: impl Write,
) -> Result<u64, Error> {
    match partials.output {
        Output::Cells { .. } | Output::Named { .. } => {
            let sections =
                partials.cells().ok_or(Error::Mismatch("the job has no result".into()))?;
            write_dense(parts, steps, sections, result)?;
            Ok(sections.bytes())
        }
        Output::Traces { .. } if parts.is_empty() => Ok(0),
        Output::Traces { operator, .. } => {
            let count = parts[0].contents().cells.end.min(parts[0].data().end / Cell::F32.bytes());
            let sections = Sections::one(operator, Cell::F32, count);
            write_traces(parts, steps, &sections, result)
        }
        Output::SortedTraces(..) => {
            let Some(leading) = leading_part(parts)? else { return Ok(0) };
            let headers = leading.headers();
            leading.read(headers.clone(), |bytes| result.write_all(bytes))?;
            let (scratch, _claim) =
                partials.scratch_for(parts.iter().map(|part| part.data().end).sum())?;
            let mut sorter = sorting::Sorter::new(scratch.as_file(), sorting::MEMORY_BYTES);
            for part in parts {
                part.read(part.data(), |bytes| sorter.add(bytes))?;
            }
            Ok(headers.end - headers.start + sorter.finish(result)?)
        }
        Output::Concat | Output::ConcatTraces(_) => {
            let headers = leading_part(parts)?.map(|part| (part, part.headers()));
            let mut written = 0;
            for (part, range) in headers.into_iter().chain(parts.iter().map(|it| (it, it.data()))) {
                written += range.end - range.start;
                part.read(range, |bytes| result.write_all(bytes))?;
            }
            Ok(written)
        }
    }
}

/// The samples pass through a pipe, since this host may have no room for them.
fn write_traces(
    parts: &[Partial],
    steps: &Steps,
    sections: &Sections,
    result: impl Write,
) -> Result<u64, Error> {
    let headers = trace_headers::of_sum(parts)?;
    let (samples, into_pipe) = io::pipe()?;
    let mut result = Counted { writer: result, bytes: 0 };
    thread::scope(|scope| {
        let summing = scope.spawn(move || write_dense(parts, steps, sections, into_pipe));
        let joined = gridspan_seismic::join(&headers, &samples, &mut result);
        // A write to a closed pipe would raise a signal in a program that has not set that aside.
        io::copy(&mut &samples, &mut io::sink())?;
        summing.join().expect("it does not panic")?;
        joined.map_err(|error| seismic_error(error, Error::Mismatch))
    })?;
    Ok(result.bytes)
}

struct Counted<W> {
    writer: W,
    bytes: u64,
}

impl<W: Write> Write for Counted<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer.write(bytes).inspect(|&taken| self.bytes += taken as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

/// Threads take the stripes in turn, and hand them over in the same turn.
fn write_dense(
    parts: &[Partial],
    steps: &Steps,
    sections: &Sections,
    mut result: impl Write,
) -> Result<(), Error> {
    let stripes = sections.bytes().div_ceil(STRIPE_BYTES) as usize;
    let threads = thread_count(stripes);
    let make_stripe = |merge: &mut Merge, stripe: usize| {
        let start = stripe as u64 * STRIPE_BYTES;
        make_bytes(merge, sections, start..sections.bytes().min(start + STRIPE_BYTES))
    };
    thread::scope(|scope| {
        let start_thread = |turn| {
            let (sender, receiver) = sync_channel(1);
            scope.spawn(move || {
                let mut merge = Merge::new(parts, steps, sections);
                let mut mine = (turn..stripes).step_by(threads);
                mine.all(|stripe| sender.send(make_stripe(&mut merge, stripe)).is_ok())
            });
            receiver
        };
        let receivers: Vec<_> = (0..threads).map(start_thread).collect();
        for receiver in receivers.iter().cycle().take(stripes) {
            result.write_all(&receiver.recv().expect("each thread makes all its stripes")?)?;
        }
        Ok(())
    })
}

pub fn thread_count(tasks: usize) -> usize {
    thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS).min(tasks)
}

/// These bytes of the result, with zeros where no part has written.
pub fn make_bytes(
    merge: &mut Merge,
    sections: &Sections,
    bytes: Range<u64>,
) -> Result<Vec<u8>, Error> {
    // A wide cell may straddle either end.
    let cells = sections.cell_at(bytes.start)..sections.cell_at(bytes.end - 1) + 1;
    let origin = sections.offset_of(cells.start);
    let place = |cell| (sections.offset_of(cell) - origin) as usize;
    let mut made = Vec::with_capacity(place(cells.end));
    merge.run(cells, |first, run| {
        made.resize(place(first), 0);
        made.write_all(run)
    })?;
    made.resize((bytes.end - origin) as usize, 0);
    made.drain(..(bytes.start - origin) as usize);
    Ok(made)
}
