//! A few numbers that stand for a kernel's whole output, by which two hosts' outputs are compared.

use serde::{Deserialize, Serialize};

use crate::job::Cell;

/// Two builds of a kernel may differ by this part of a result's Euclidean length. Single precision
/// drifts by about a tenth of it over a long propagation.
const ROUNDING: f64 = 1e-3;
/// Real numbers are added up in rows of so many, which the processor does side by side.
const LANES: usize = 64;
/// Stands for a NaN too. The squares must have a finite sum.
const LARGEST: f64 = 1e140;
/// A longer word of a text is not a number, and need not be kept whole.
const LONGEST_NUMBER: usize = 512;
/// These may enclose a number, as in JSON or a table.
const BRACKETS: &[u8] = b"()[]{}<>\"'|";

/// Stands for one chunk's output. Outputs that differ only by rounding have fingerprints that
/// [agree](Self::agrees_with).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Whether any value is other than zero.
    is_full: bool,
    /// A hash of all that rounding cannot change: integers, words and the number of values.
    exact: u64,
    /// With the next field, the [`Reals`] of the first result.
    projections: [f64; 4],
    sum_of_squares: f64,
    /// How many cells, words or bytes there are. An earlier build's node leaves it at zero.
    #[serde(default)]
    length: u64,
    /// Those of the other named results, each of which has a scale of its own.
    #[serde(default)]
    further: Vec<Reals>,
}

/// The real numbers of one result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Reals {
    /// Their sums with four fixed patterns of weights. A random projection keeps distances, so
    /// these differ between two outputs by about as much as the outputs do.
    projections: [f64; 4],
    sum_of_squares: f64,
}

impl Fingerprint {
    /// Of bytes that hold cells of this type. Without one they are text, or else compared exactly.
    pub fn of(cell: Option<Cell>, bytes: &[u8]) -> Self {
        let mut maker = FingerprintMaker::new(1);
        match cell {
            Some(cell) => maker.add_cells(0, cell, 0, bytes),
            None => maker.add_bytes(bytes),
        }
        maker.finish()
    }

    /// Whether the kernel wrote nothing, or only zeros.
    pub fn is_empty(&self) -> bool {
        !self.is_full
    }

    /// How many values the output has. An empty one has none.
    pub fn length(&self) -> u64 {
        if self.is_full { self.length } else { 0 }
    }

    /// False during a rolling upgrade, if one of the two was made in an earlier build's way.
    pub fn is_comparable_with(&self, other: &Self) -> bool {
        self.is_empty() || other.is_empty() || (self.length == 0) == (other.length == 0)
    }

    pub fn agrees_with(&self, other: &Self) -> bool {
        (self.is_full, self.exact, self.further.len())
            == (other.is_full, other.exact, other.further.len())
            && self.reals().zip(other.reals()).all(|(one, other)| one.agrees_with(other))
    }

    fn reals(&self) -> impl Iterator<Item = Reals> {
        let first = Reals { projections: self.projections, sum_of_squares: self.sum_of_squares };
        [first].into_iter().chain(self.further.iter().copied())
    }
}

impl Reals {
    fn agrees_with(self, other: Self) -> bool {
        let tolerance = ROUNDING * self.sum_of_squares.max(other.sum_of_squares).sqrt();
        let mut projections = self.projections.iter().zip(other.projections);
        projections.all(|(one, other)| (one - other).abs() <= tolerance)
    }
}

/// Makes a [`Fingerprint`] from an output, piece by piece.
pub struct FingerprintMaker {
    results: Vec<Lanes>,
    exact: blake3::Hasher,
    is_full: bool,
    length: u64,
    /// What the first bytes of an output without a type have shown it to be.
    is_text: Option<bool>,
    /// The text's word that is being read.
    word: Vec<u8>,
    /// Its words that are not real numbers, until they are hashed.
    words: Vec<u8>,
}

/// The running sums of one result's real numbers, by their places in a row.
#[derive(Clone)]
struct Lanes {
    sums: [f64; LANES],
    squares: [f64; LANES],
}

impl FingerprintMaker {
    /// For an output of so many results.
    pub fn new(results: usize) -> Self {
        Self {
            results: vec![Lanes::EMPTY; results.max(1)],
            exact: blake3::Hasher::new(),
            is_full: false,
            length: 0,
            is_text: None,
            word: Vec::new(),
            words: Vec::new(),
        }
    }

    /// Adds whole cells of one result, from its cell `first` on. Real numbers that are left out
    /// count as zeros, since two builds may cut their windows differently.
    pub fn add_cells(&mut self, result: usize, cell: Cell, first: u64, bytes: &[u8]) {
        self.is_full = self.is_full || bytes.iter().any(|&byte| byte != 0);
        self.length += bytes.len() as u64 / cell.bytes();
        let lanes = &mut self.results[result];
        match cell {
            Cell::F32 => lanes.add(first, bytes.as_chunks().0, |it| f32::from_le_bytes(it).into()),
            Cell::F64 => lanes.add(first, bytes.as_chunks().0, f64::from_le_bytes),
            _ => _ = self.exact.update(&first.to_le_bytes()).update(bytes),
        }
    }

    /// Adds a number that rounding cannot change, such as how many samples there are.
    pub fn add_count(&mut self, count: u64) {
        self.exact.update(&count.to_le_bytes());
    }

    /// Adds the next bytes of an output that has no type. In a text, numbers with a decimal point
    /// may be rounded. All else is compared exactly.
    pub fn add_bytes(&mut self, bytes: &[u8]) {
        self.is_full = self.is_full || bytes.iter().any(|&byte| byte != 0);
        let looks_like_text = || {
            !bytes.contains(&0)
                && str::from_utf8(bytes).err().is_none_or(|it| it.error_len().is_none())
        };
        if !*self.is_text.get_or_insert_with(looks_like_text) {
            self.length += bytes.len() as u64;
            self.exact.update(bytes);
            return;
        }
        for &byte in bytes {
            if byte.is_ascii_whitespace() || b",;:=".contains(&byte) {
                self.end_word();
            } else {
                self.word.push(byte);
                if self.word.len() > LONGEST_NUMBER {
                    self.end_word();
                }
            }
        }
        self.exact.update(&self.words);
        self.words.clear();
    }

    fn end_word(&mut self) {
        if self.word.is_empty() {
            return;
        }
        for (place, piece) in (0..).zip(self.word.split_inclusive(|byte| BRACKETS.contains(byte))) {
            let is_closed = piece.last().is_some_and(|byte| BRACKETS.contains(byte));
            let (body, bracket) = piece.split_at(piece.len() - usize::from(is_closed));
            let text = body.contains(&b'.').then(|| str::from_utf8(body).ok()).flatten();
            match text.and_then(|text| text.parse::<f64>().ok()) {
                Some(value) => self.results[0].add(self.length + place, &[value], |it| it),
                None => self.words.extend_from_slice(body),
            }
            self.words.extend_from_slice(bracket);
        }
        self.words.push(b' ');
        self.word.clear();
        self.length += 1;
    }

    pub fn finish(mut self) -> Fingerprint {
        self.end_word();
        let hash = self.exact.update(&self.words).finalize();
        let Reals { projections, sum_of_squares } = self.results[0].project();
        Fingerprint {
            is_full: self.is_full && self.length > 0,
            exact: u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]),
            projections,
            sum_of_squares,
            length: self.length,
            further: self.results[1..].iter().map(Lanes::project).collect(),
        }
    }
}

impl Lanes {
    const EMPTY: Self = Self { sums: [0.0; LANES], squares: [0.0; LANES] };

    fn add<T: Copy>(&mut self, mut place: u64, mut cells: &[T], value_of: impl Fn(T) -> f64) {
        while !cells.is_empty() {
            let lane = (place % LANES as u64) as usize;
            let (row, rest) = cells.split_at(cells.len().min(LANES - lane));
            let weight = weight(place / LANES as u64);
            let lanes = self.sums[lane..].iter_mut().zip(&mut self.squares[lane..]);
            for ((sum, squares), &cell) in lanes.zip(row) {
                let value = value_of(cell);
                let value = if value.abs() < LARGEST { value } else { LARGEST };
                *sum += weight * value;
                *squares += value * value;
            }
            place += row.len() as u64;
            cells = rest;
        }
    }

    fn project(&self) -> Reals {
        let projection = |pattern: usize| {
            let weights = (0..).map(|lane| weight(!(pattern * LANES + lane) as u64));
            self.sums.iter().zip(weights).map(|(sum, weight)| sum * weight).sum()
        };
        Reals {
            projections: std::array::from_fn(projection),
            sum_of_squares: self.squares.iter().sum(),
        }
    }
}

/// A number that looks random, of either sign, whose size is between a half and one and a half.
fn weight(index: u64) -> f64 {
    /// From SplitMix64: multiplying by these scatters consecutive numbers over all the bits.
    const SCATTER: [u64; 2] = [0x9e37_79b9_7f4a_7c15, 0xbf58_476d_1ce4_e5b9];
    let scattered = index.wrapping_add(1).wrapping_mul(SCATTER[0]);
    let bits = (scattered ^ scattered >> 30).wrapping_mul(SCATTER[1]);
    let uniform = (bits as i64) as f64 / i64::MAX as f64;
    uniform + 0.5f64.copysign(uniform)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_image(cell_at: impl Fn(u32) -> f32) -> Fingerprint {
        let bytes: Vec<u8> = (0..1_000_000).flat_map(|it| cell_at(it).to_le_bytes()).collect();
        Fingerprint::of(Some(Cell::F32), &bytes)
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
    fn numbers_in_brackets_may_be_rounded() {
        let json = |number: &str| Fingerprint::of(None, format!("{{\"a\":[{number}]}}").as_bytes());
        assert!(json("0.333333").agrees_with(&json("0.333334")));
        assert!(!json("0.333333").agrees_with(&json("0.34")));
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
