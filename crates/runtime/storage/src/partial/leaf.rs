//! Checks that a kernel has written what the job asked for.

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, SeekFrom, Write},
    ops::Range,
};

use gridspan_model::{
    Chunk,
    job::{Cell, Output, Sections, TraceFormat},
};
use gridspan_seismic::{Body, Key, Value};
use tempfile::NamedTempFile;

use super::{
    Error, Partials,
    format::{Contents, WINDOW_HEADER_BYTES},
    sorting::write_record,
};
use crate::seismic_format;

/// Short windows are read so many bytes at a time, and longer ones straight into place.
pub const READ_BYTES: usize = 16 << 10;

/// Returns the file that is to be sealed, which only for traces is a new one, and what it holds.
pub fn examine(
    partials: &Partials,
    chunk: Chunk,
    mut output: NamedTempFile,
) -> Result<(NamedTempFile, Contents), Error> {
    let bytes = output.as_file().metadata()?.len();
    output.rewind()?;
    let contents = match partials.output {
        Output::Concat => Contents::bare(bytes, chunk..chunk + 1),
        Output::Cells { .. } | Output::Named { .. } => {
            examine_cells(partials, output.as_file(), |_, _| {})?
        }
        Output::Traces { format, .. } => return traces(&output, format, partials.scratch()?),
        Output::ConcatTraces(format) => {
            return bare_traces(chunk, output.as_file(), format, None, partials.scratch()?);
        }
        Output::SortedTraces(format, ref key) => {
            let key = key.parse().map_err(|error| seismic_error(error, Error::Malformed))?;
            return bare_traces(chunk, output.as_file(), format, Some(key), partials.scratch()?);
        }
    };
    Ok((output, contents))
}

/// For a job whose result is cells. Shows `visit` each window that has any, and where they lie.
pub fn examine_cells(
    partials: &Partials,
    mut file: &File,
    mut visit: impl FnMut(Range<u64>, u64),
) -> Result<Contents, Error> {
    let bytes = file.metadata()?.len();
    file.rewind()?;
    let sections = partials.cells().expect("the result is cells");
    if partials.output.has_windows() {
        return windows(file, bytes, sections, visit);
    }
    if bytes != sections.bytes() {
        let each = sections.all().iter().map(|it| {
            format!("{} cells of {} bytes", it.cells.end - it.cells.start, it.cell.bytes())
        });
        let (each, expected) = (Vec::from_iter(each).join(", then "), sections.bytes());
        return Err(Error::Malformed(format!("it has {bytes} bytes, and {each} make {expected}")));
    }
    sections.all().iter().for_each(|section| visit(section.cells.clone(), section.offset));
    Ok(Contents::bare(bytes, 0..sections.cells()))
}

fn windows(
    file: &File,
    bytes: u64,
    sections: &Sections,
    mut visit: impl FnMut(Range<u64>, u64),
) -> Result<Contents, Error> {
    let (mut reader, cells) = (BufReader::new(file), sections.cells());
    let mut contents = Contents::windows();
    while contents.data_bytes < bytes {
        let offset = contents.data_bytes;
        let malformed = |why| Error::Malformed(format!("the window at byte {offset} {why}"));
        let Some(left) = (bytes - offset).checked_sub(WINDOW_HEADER_BYTES) else {
            return Err(malformed("ends inside its 16-byte header".into()));
        };
        let mut header = [[0; 8]; 2];
        reader.read_exact(header.as_flattened_mut())?;
        let [first, count] = header.map(u64::from_le_bytes);
        let end = first.checked_add(count).filter(|&end| end <= cells).ok_or_else(|| {
            malformed(format!("has {count} cells from cell {first}, and the result has {cells}"))
        })?;
        let section = sections.at(first);
        if end > section.cells.end {
            let next = section.cells.end;
            return Err(malformed(format!(
                "has {count} cells from cell {first}, and the next result begins at cell {next}: \
                 write a window for each"
            )));
        }
        let length = count.checked_mul(section.cell.bytes()).filter(|&length| length <= left);
        let length = length
            .ok_or_else(|| malformed(format!("has {count} cells, but only {left} bytes follow")))?;
        if count > 0 {
            let last = contents.cells.end;
            if first < last {
                return Err(malformed(format!(
                    "starts at cell {first}, and the one before ends at {last}: \
                     windows must be ascending and disjoint"
                )));
            }
            contents.add_window(first..end, offset);
            visit(first..end, offset + WINDOW_HEADER_BYTES);
        }
        reader.seek_relative(length as i64)?;
        contents.data_bytes += WINDOW_HEADER_BYTES + length;
    }
    Ok(contents)
}

fn traces(
    output: &NamedTempFile,
    format: TraceFormat,
    mut leaf: NamedTempFile,
) -> Result<(NamedTempFile, Contents), Error> {
    let malformed = |error| seismic_error(error, Error::Malformed);
    let format = seismic_format(format);
    let separated =
        gridspan_seismic::separate(output.as_file(), format, &mut leaf).map_err(malformed)?;
    leaf.write_all(&separated.headers)?;
    let likeness = Some(gridspan_seismic::positions(output.as_file(), format).map_err(malformed)?);
    let contents = Contents::bare(separated.samples * Cell::F32.bytes(), 0..separated.samples);
    Ok((leaf, Contents { likeness, ..contents }))
}

/// The traces are the data, and the file's leading headers follow them. With a key to sort by,
/// each trace is in a record.
fn bare_traces(
    chunk: Chunk,
    mut output: &File,
    format: TraceFormat,
    sorted_by: Option<Key>,
    mut leaf: NamedTempFile,
) -> Result<(NamedTempFile, Contents), Error> {
    let malformed = |error| seismic_error(error, Error::Malformed);
    let Body { traces, encoding } =
        gridspan_seismic::body(output, seismic_format(format)).map_err(malformed)?;
    output.seek(SeekFrom::Start(traces.start))?;
    let bytes = match sorted_by {
        None => io::copy(&mut output.take(traces.end - traces.start), leaf.as_file_mut())?,
        Some(key) => {
            let mut records = io::BufWriter::new(leaf.as_file());
            let write =
                |value: Value, trace: &[u8]| write_record(&mut records, value.numbers(), trace);
            gridspan_seismic::each_trace(output, seismic_format(format), key, write)
                .map_err(malformed)?;
            records.stream_position()?
        }
    };
    leaf.write_all(
        &gridspan_seismic::chunk_headers(output, traces.start, traces).map_err(malformed)?,
    )?;
    Ok((leaf, Contents { likeness: encoding, ..Contents::bare(bytes, chunk..chunk + 1) }))
}

/// Separates a fault of this machine's disk from a fault in the traces.
pub fn seismic_error(error: gridspan_seismic::Error, fault: fn(String) -> Error) -> Error {
    match error {
        gridspan_seismic::Error::Io(error) => Error::Disk(error),
        other => fault(other.to_string()),
    }
}
