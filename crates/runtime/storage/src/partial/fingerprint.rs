//! Reads a kernel's whole output for its [`Fingerprint`]: the values, without any headers.
//!
//! A malformed output gives the fingerprint of as much as could be read. It is refused afterwards,
//! when it is made a leaf.

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, Write},
    ops::Range,
    os::unix::fs::FileExt,
};

use gridspan_model::{
    Fingerprint, FingerprintMaker,
    job::{Cell, Output, Sections},
};

use super::format::WINDOW_HEADER_BYTES;
use crate::seismic_format;

/// Fits a processor's cache, and holds whole cells.
const PIECE_BYTES: u64 = 128 << 10;

/// Stands for what a kernel has written to `file`, in a job with this kind of `output`.
pub fn fingerprint(output: &Output, mut file: &File) -> io::Result<Fingerprint> {
    let bytes = file.metadata()?.len();
    if let Some(sections) = output.sections() {
        return of_cells(file, bytes, &sections, output.has_windows());
    }
    if let &(Output::Traces { format, .. } | Output::ConcatTraces(format)) = output {
        let mut samples = Samples { maker: FingerprintMaker::new(1), count: 0, rest: Vec::new() };
        file.rewind()?;
        // Samples that are not real numbers are compared as bytes.
        if gridspan_seismic::separate(file, seismic_format(format), &mut samples).is_ok() {
            samples.maker.add_count(samples.count);
            return Ok(samples.maker.finish());
        }
    }
    let mut maker = FingerprintMaker::new(1);
    read_pieces(file, 0..bytes, |_, piece| maker.add_bytes(piece))?;
    Ok(maker.finish())
}

fn of_cells(
    mut file: &File,
    bytes: u64,
    sections: &Sections,
    has_windows: bool,
) -> io::Result<Fingerprint> {
    let mut maker = FingerprintMaker::new(sections.all().len());
    if !has_windows {
        for (result, section) in sections.all().iter().enumerate() {
            let stretch = section.offset..sections.offset_of(section.cells.end).min(bytes);
            read_pieces(file, stretch, |before, piece| {
                maker.add_cells(result, section.cell, before / section.cell.bytes(), piece)
            })?;
        }
        return Ok(maker.finish());
    }
    file.rewind()?;
    let mut reader = BufReader::with_capacity(PIECE_BYTES.min(bytes) as usize, file);
    let mut piece = Vec::new();
    let mut left = bytes;
    while left >= WINDOW_HEADER_BYTES {
        let mut header = [[0; 8]; 2];
        reader.read_exact(header.as_flattened_mut())?;
        left -= WINDOW_HEADER_BYTES;
        let [mut first, count] = header.map(u64::from_le_bytes);
        let result = sections.all().partition_point(|it| it.cells.end <= first);
        let Some(section) = sections.all().get(result) else {
            if count == 0 { continue } else { break }
        };
        let mut length = count.saturating_mul(section.cell.bytes()).min(left);
        left -= length;
        while length > 0 {
            piece.resize(length.min(PIECE_BYTES) as usize, 0);
            reader.read_exact(&mut piece)?;
            maker.add_cells(result, section.cell, first, &piece);
            first = first.saturating_add(piece.len() as u64 / section.cell.bytes());
            length -= piece.len() as u64;
        }
    }
    Ok(maker.finish())
}

/// Shows `visit` each piece of the stretch, and how many of its bytes lie before that piece.
fn read_pieces(
    file: &File,
    stretch: Range<u64>,
    mut visit: impl FnMut(u64, &[u8]),
) -> io::Result<()> {
    let mut piece = Vec::new();
    for offset in stretch.clone().step_by(PIECE_BYTES as usize) {
        piece.resize(PIECE_BYTES.min(stretch.end - offset) as usize, 0);
        file.read_exact_at(&mut piece, offset)?;
        visit(offset - stretch.start, &piece);
    }
    Ok(())
}

/// Takes the samples of traces, as little-endian `f32`.
struct Samples {
    maker: FingerprintMaker,
    count: u64,
    /// The first bytes of a sample whose last have yet to come.
    rest: Vec<u8>,
}

impl Write for Samples {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.rest.extend_from_slice(bytes);
        let whole = self.rest.len() / size_of::<f32>();
        self.maker.add_cells(0, Cell::F32, self.count, &self.rest[..whole * size_of::<f32>()]);
        self.rest.drain(..whole * size_of::<f32>());
        self.count += whole as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::job::{NamedResult, Operator, TraceFormat};

    use super::*;

    fn of(output: &Output, parts: &[&[u8]]) -> Fingerprint {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&parts.concat()).unwrap();
        fingerprint(output, &file).unwrap()
    }

    #[test]
    fn a_long_output_is_compared_to_its_end() {
        for line in [&b"shot 17 0.25\n"[..], b"\xff\0\x01"] {
            let whole = line.repeat(100_000);
            let right = of(&Output::Concat, &[&whole]);
            assert!(right.agrees_with(&of(&Output::Concat, &[&whole])));
            assert!(!right.agrees_with(&of(&Output::Concat, &[&whole[..whole.len() / 2]])));
            assert!(!right.agrees_with(&of(&Output::Concat, &[&whole, b"more"])));
        }
    }

    #[test]
    fn zeros_are_empty_behind_the_headers_of_windows_and_traces() {
        let windows =
            Output::Cells { operator: Operator::Sum, cell: Cell::F32, cells: 200, windows: true };
        let window = [7u64, 100].map(u64::to_le_bytes).concat();
        let traces = Output::Traces { operator: Operator::Sum, format: TraceFormat::Su };
        let mut trace = vec![0; 240];
        trace[0] = 1;
        trace[114..118].copy_from_slice(&[100u16, 4000].map(u16::to_le_bytes).concat());
        for (output, header) in [(windows, window), (traces, trace)] {
            assert!(of(&output, &[&header, &[0; 400]]).is_empty());
            assert!(!of(&output, &[&header, &[0; 396], &1f32.to_le_bytes()]).is_empty());
        }
    }

    #[test]
    fn each_named_result_is_compared_in_its_own_type_and_at_its_own_scale() {
        let result = |name: &str, cell, shape| NamedResult {
            name: name.into(),
            operator: Operator::Sum,
            cell,
            shape,
        };
        let results =
            vec![result("gradient", Cell::F32, vec![100]), result("misfit", Cell::F64, vec![])];
        let output = Output::Named { since: Default::default(), results, windows: false };
        let gradient = 1e6f32.to_le_bytes().repeat(100);
        let with = |misfit: f64| of(&output, &[&gradient, &misfit.to_le_bytes()]);
        assert!(with(1234.5678).agrees_with(&with(1234.5678 * (1.0 + 1e-11))));
        assert!(!with(1234.5678).agrees_with(&with(1300.0)));
    }
}
