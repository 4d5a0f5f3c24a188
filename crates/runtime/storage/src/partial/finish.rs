//! Turns the partials that make the root into the job's result.

use std::{
    io::{Seek, Write},
    sync::mpsc::sync_channel,
    thread,
};

use gridspan_model::job::{Cell, Output, Sections};

use super::{
    Error, Partials, Steps, format::Partial, leading_part, leaf::seismic_error, merge::Merge,
};

/// One thread's turn. Each stripe re-reads up to a block of every part, which is then 3% more.
const STRIPE_BYTES: u64 = 2 << 20;

/// More threads would only wait for the caller's, which writes all the stripes.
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
            let (mut samples, mut traces) = (partials.scratch()?, partials.scratch()?);
            let count = parts[0].contents().cells.end.min(parts[0].data().end / Cell::F32.bytes());
            write_dense(parts, steps, &Sections::one(operator, Cell::F32, count), &mut samples)?;
            let mut headers = Vec::new();
            parts[0].read(parts[0].headers(), |bytes| headers.write_all(bytes))?;
            samples.rewind()?;
            gridspan_seismic::join(&headers, samples, &mut traces)
                .map_err(|error| seismic_error(error, Error::Mismatch))?;
            traces.rewind()?;
            Ok(std::io::copy(&mut traces, &mut result)?)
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

/// Threads take the stripes in turn, and hand them over in the same turn.
fn write_dense(
    parts: &[Partial],
    steps: &Steps,
    sections: &Sections,
    mut result: impl Write,
) -> Result<(), Error> {
    let cells = sections.cells();
    let stripe_cells = STRIPE_BYTES / (sections.bytes() / cells.max(1)).max(1);
    let stripes = cells.div_ceil(stripe_cells) as usize;
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let threads = cores.min(MAX_THREADS).min(stripes);
    let make_stripe = |merge: &mut Merge, stripe: usize| {
        let start = stripe as u64 * stripe_cells;
        let end = cells.min(start.saturating_add(stripe_cells));
        let place = |cell| (sections.offset_of(cell) - sections.offset_of(start)) as usize;
        let mut bytes = Vec::with_capacity(place(end));
        merge.run(start..end, |first, run| {
            bytes.resize(place(first), 0);
            bytes.write_all(run)
        })?;
        bytes.resize(place(end), 0);
        Ok::<_, Error>(bytes)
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
