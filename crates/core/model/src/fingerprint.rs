//! A few numbers that stand for a kernel's output, by which two sites' outputs are compared.

use std::io;

use serde::{Deserialize, Serialize};

use crate::job::{Cell, Output, TraceFormat};

/// A large output is represented by this many pieces, evenly spaced…
const PIECES: u64 = 64;
/// …of this size, so that a fingerprint costs far less than starting a kernel.
const PIECE_BYTES: u64 = 1024;
/// A SEG-Y file begins with text, which would swamp the samples if it were read as numbers.
const SEGY_HEADER_BYTES: u64 = 3600;
/// Two builds of a kernel may differ by this part of an output's Euclidean length. Single precision
/// drifts by about a tenth of it over a long propagation.
const ROUNDING: f64 = 1e-3;

/// Stands for one chunk's output. Outputs that differ only by rounding have fingerprints that
/// [agree](Self::agrees_with).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Whether any byte that was looked at is other than zero.
    is_full: bool,
    /// A hash of all that rounding cannot change: integers, words and the number of values.
    exact: u64,
    /// The real numbers, summed with four fixed patterns of signs. A random projection keeps
    /// distances, so these differ between two outputs by about as much as the outputs do.
    projections: [f64; 4],
    sum_of_squares: f64,
}

impl Fingerprint {
    /// Of a kernel's output of so many `bytes`. `read_at` fills a buffer from an offset in it.
    pub fn read(
        output: &Output,
        bytes: u64,
        mut read_at: impl FnMut(&mut [u8], u64) -> io::Result<()>,
    ) -> io::Result<Self> {
        let is_segy = matches!(output, Output::Traces { format: TraceFormat::Segy, .. });
        let start = if is_segy { SEGY_HEADER_BYTES.min(bytes) } else { 0 };
        // The lines of a text vary in length, so only its beginning can be compared.
        let spacing = match output {
            Output::Concat => PIECE_BYTES,
            _ => PIECE_BYTES.max((bytes - start) / PIECES / 8 * 8),
        };
        let mut pieces = Vec::new();
        for offset in (start..bytes).step_by(spacing as usize).take(PIECES as usize) {
            let filled = pieces.len();
            pieces.resize(filled + PIECE_BYTES.min(bytes - offset) as usize, 0);
            read_at(&mut pieces[filled..], offset)?;
        }
        let cell = match output {
            Output::Cells { cell, .. } => Some(*cell),
            Output::Named { results, .. } => results.first().map(|result| result.cell),
            Output::Traces { .. } => Some(Cell::F32),
            _ => None,
        };
        if is_segy {
            pieces.chunks_exact_mut(4).for_each(<[u8]>::reverse);
        }
        Ok(Self::of(cell, &pieces))
    }

    /// Of bytes that hold cells of this type. Without one they are text, or else compared exactly.
    pub fn of(cell: Option<Cell>, bytes: &[u8]) -> Self {
        let mut this = Self { is_full: bytes.iter().any(|&byte| byte != 0), ..Self::default() };
        let mut exact = blake3::Hasher::new();
        let mut place = 0;
        let mut add_real = |value: f64| {
            place += 1;
            this.add_real(place, value);
        };
        match (cell, str::from_utf8(bytes)) {
            (Some(Cell::F32), _) => {
                bytes.as_chunks().0.iter().for_each(|&it| add_real(f32::from_le_bytes(it).into()))
            }
            (Some(Cell::F64), _) => {
                bytes.as_chunks().0.iter().for_each(|&it| add_real(f64::from_le_bytes(it)))
            }
            (None, Ok(text)) => {
                for word in text.split(|it: char| it.is_whitespace() || ",;:=".contains(it)) {
                    match word.parse().ok().filter(|_| word.contains('.')) {
                        Some(value) => add_real(value),
                        None => _ = exact.update(word.as_bytes()),
                    }
                }
            }
            _ => _ = exact.update(bytes),
        }
        let hash = exact.update(&u64::to_le_bytes(place)).finalize();
        Self { exact: u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]), ..this }
    }

    fn add_real(&mut self, place: u64, value: f64) {
        /// From SplitMix64: multiplying by these scatters consecutive numbers over all the bits.
        const SCATTER: [u64; 2] = [0x9e37_79b9_7f4a_7c15, 0xbf58_476d_1ce4_e5b9];
        /// Stands for a NaN too. The squares must have a finite sum.
        const LARGEST: f64 = 1e150;
        let value = if value.abs() < LARGEST { value } else { LARGEST };
        let scattered = place.wrapping_mul(SCATTER[0]);
        let signs = (scattered ^ scattered >> 30).wrapping_mul(SCATTER[1]) >> 60;
        for (bit, sum) in self.projections.iter_mut().enumerate() {
            *sum += value * (1.0 - 2.0 * (signs >> bit & 1) as f64);
        }
        self.sum_of_squares += value * value;
    }

    /// Whether the kernel wrote nothing, or only zeros.
    pub fn is_empty(&self) -> bool {
        !self.is_full
    }

    pub fn agrees_with(&self, other: &Self) -> bool {
        let tolerance = ROUNDING * self.sum_of_squares.max(other.sum_of_squares).sqrt();
        let mut projections = self.projections.iter().zip(other.projections);
        self.exact == other.exact
            && projections.all(|(one, other)| (one - other).abs() <= tolerance)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::Operator;

    fn of_image(cell_at: impl Fn(u32) -> f32) -> Fingerprint {
        let cells = 1_000_000;
        let bytes: Vec<u8> = (0..cells).flat_map(|place| cell_at(place).to_le_bytes()).collect();
        let output = Output::Cells {
            operator: Operator::Sum,
            cell: Cell::F32,
            cells: cells.into(),
            windows: false,
        };
        let read_at = |buffer: &mut [u8], offset| {
            buffer.copy_from_slice(&bytes[offset as usize..][..buffer.len()]);
            Ok(())
        };
        Fingerprint::read(&output, bytes.len() as u64, read_at).unwrap()
    }

    #[test]
    fn images_agree_only_if_they_differ_by_rounding() {
        let wave = |place: u32| (place as f32 / 7.0).sin();
        let image = of_image(wave);
        assert!(image.agrees_with(&of_image(|place| wave(place) + 1e-5 * wave(place * 3))));
        assert!(!image.agrees_with(&of_image(|place| wave(place) * 1.02)));
        assert!(!image.agrees_with(&of_image(|place| wave(place + 1))));
        assert!(!image.agrees_with(&of_image(|_| f32::NAN)));
        assert!(of_image(|_| f32::NAN).agrees_with(&of_image(|_| f32::NAN)));
        assert!(!image.is_empty() && of_image(|_| 0.0).is_empty());
    }

    #[test]
    fn in_a_text_only_the_real_numbers_may_be_rounded() {
        let agrees = |text: &str| {
            let [one, other] = ["shot 70001 misfit=0.333333\n", text].map(str::as_bytes);
            Fingerprint::of(None, one).agrees_with(&Fingerprint::of(None, other))
        };
        assert!(agrees("shot 70001 misfit=0.33333334\n"));
        assert!(!agrees("shot 70002 misfit=0.333333\n") && !agrees("shot 70001 misfit=0.34\n"));
    }
}
