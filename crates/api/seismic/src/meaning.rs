//! What a trace's header words mean, once their scalars and revision 2's wider words are applied.

use crate::order::{ByteOrder, Field};
use crate::traces::{Shape, TRACE_HEADER_BYTES, TRACE_INTERVAL, extension};

/// A number in a trace's header, and where revision 2's extension may give it more exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Word {
    pub field: Field,
    /// The first of its eight bytes in the extension. Zero there leaves the standard word standing.
    extended: Option<usize>,
    /// Set for a key's word that is a coordinate, an elevation or a depth.
    scalar: Option<Field>,
}

impl Word {
    pub const fn bare(field: Field) -> Self {
        Self { field, extended: None, scalar: None }
    }

    const fn extended(byte: usize, extended: usize) -> Self {
        Self { field: Field::at(byte, 4), extended: Some(extended), scalar: None }
    }

    /// The standard's word in this field, with its scalar or its whole number in the extension.
    pub fn standard(field: Field) -> Self {
        let scalar = match field.range().start + 1 {
            41..69 => Some(ELEVATION_SCALAR),
            73..89 | 181..189 => Some(COORDINATE_SCALAR),
            _ => None,
        };
        let counters = [Self::extended(1, 1), Self::extended(5, 9), Self::extended(9, 17), CDP];
        let counter = counters.into_iter().find(|word| word.field == field);
        counter.unwrap_or(Self { scalar, ..Self::bare(field) })
    }

    /// `None` if it has no scalar.
    pub fn position(self, order: ByteOrder, headers: &[u8]) -> Option<f64> {
        let scalar = order.signed(headers, self.scalar?);
        Some(apply_scalar(order.signed(headers, self.field), scalar))
    }

    /// With its scalar applied, or as revision 2's extension gives it more exactly.
    pub fn quantity(self, order: ByteOrder, headers: &[u8]) -> f64 {
        let [[sx, sy], [gx, gy], [cdpx, cdpy]] = [SOURCE, RECEIVER, BIN];
        let wide = [sx, sy, gx, gy, cdpx, cdpy, RECEIVER_ELEVATION, SOURCE_DEPTH, OFFSET];
        let is_standard = self == Self::standard(self.field);
        let wide = wide.into_iter().find(|word| is_standard && word.field == self.field);
        let exact = wide.and_then(|word| word.exact(order, headers));
        exact.or(self.position(order, headers)).unwrap_or(self.whole(order, headers) as f64)
    }

    fn exact(self, order: ByteOrder, headers: &[u8]) -> Option<f64> {
        self.extended_bits(order, headers).map(f64::from_bits).filter(|value| value.is_normal())
    }

    pub fn whole(self, order: ByteOrder, headers: &[u8]) -> i64 {
        self.extended_bits(order, headers)
            .map_or_else(|| order.signed(headers, self.field), u64::cast_signed)
    }

    fn extended_bits(self, order: ByteOrder, headers: &[u8]) -> Option<u64> {
        let field = Field::at(self.extended?, 8);
        Some(order.unsigned(extension(headers)?, field)).filter(|bits| *bits != 0)
    }
}

/// A division is rounded correctly, so equal fractions give the same bits.
fn apply_scalar(value: i64, scalar: i64) -> f64 {
    match scalar {
        ..0 => value as f64 / -scalar as f64,
        _ => value as f64 * scalar.max(1) as f64,
    }
}

const CDP: Word = Word::extended(21, 25);
const OFFSET: Word = Word::extended(37, 129);
const RECEIVER: [Word; 2] = [Word::extended(81, 113), Word::extended(85, 121)];
const RECEIVER_ELEVATION: Word = Word::extended(41, 33);
const SOURCE: [Word; 2] = [Word::extended(73, 97), Word::extended(77, 105)];
const SOURCE_DEPTH: Word = Word::extended(49, 57);
const BIN: [Word; 2] = [Word::extended(181, 161), Word::extended(185, 169)];
const LINES: [Field; 2] = [Field::at(189, 4), Field::at(193, 4)];
/// d1, f1, d2 and f2, which SU keeps where SEG-Y has a bin's coordinates and lines.
const SU_GRID: [Field; 4] = [BIN[0].field, BIN[1].field, LINES[0], LINES[1]];
const DELAY: Word = Word::bare(Field::at(109, 2));
const INTERVAL: Word = Word { field: TRACE_INTERVAL, extended: Some(145), scalar: None };

const ELEVATION_SCALAR: Field = Field::at(69, 2);
const COORDINATE_SCALAR: Field = Field::at(71, 2);
const COORDINATE_UNIT: Field = Field::at(89, 2);
const WEIGHT: Field = Field::at(169, 2);
const SAMPLE_UNIT: Field = Field::at(203, 2);
const TIME_SCALAR: Field = Field::at(215, 2);

/// One trace's headers, in the light of its file's.
pub(crate) struct Meaning<'a> {
    shape: &'a Shape,
    headers: &'a [u8],
}

impl<'a> Meaning<'a> {
    pub fn new(shape: &'a Shape, headers: &'a [u8]) -> Self {
        assert!(headers.len() >= TRACE_HEADER_BYTES, "a trace has a whole header");
        Self { shape, headers }
    }

    /// Its own interval, and then its file's. Either stands in for the other if that is not stated.
    pub fn intervals(&self) -> [f64; 2] {
        let of_file = self.shape.interval;
        let own = match self.shape.order.unsigned(self.headers, TRACE_INTERVAL) as f64 {
            // The trace's word has no room for a fraction.
            own if own == 0.0 || (own - of_file).abs() < 1.0 => of_file,
            own => own,
        };
        let own = self.exact(INTERVAL).unwrap_or(own);
        [own, if of_file == 0.0 { own } else { of_file }]
    }

    pub fn delay_ms(&self) -> f64 {
        // The scalar's bytes are spare in SU and in revision 0, so only a legal value is believed.
        let scalar = self.signed(TIME_SCALAR);
        let is_legal = !self.shape.is_su() && [10, 100, 1000, 10_000].contains(&scalar.abs());
        self.scaled(DELAY, if is_legal { scalar } else { 1 })
    }

    /// The power of two by which the samples are weighted, and the code of their unit.
    pub fn scale(&self) -> [i64; 2] {
        [self.signed(WEIGHT), if self.shape.is_su() { 0 } else { self.signed(SAMPLE_UNIT) }]
    }

    /// The bits of d1, f1, d2 and f2.
    pub fn su_grid(&self) -> [i64; 4] {
        if self.shape.is_su() { SU_GRID.map(|field| self.signed(field)) } else { [0; 4] }
    }

    /// 1 for lengths, which is also what a writer means that states nothing. The others are angles.
    pub fn coordinate_unit(&self) -> i64 {
        self.signed(COORDINATE_UNIT).max(1)
    }

    pub fn cdp(&self) -> i64 {
        CDP.whole(self.shape.order, self.headers)
    }

    /// cdpx, cdpy, iline and xline.
    pub fn bin(&self) -> [f64; 4] {
        if self.shape.is_su() {
            return [0.0; 4];
        }
        let [x, y] = self.coordinates(BIN);
        let [inline, crossline] = LINES.map(|field| self.signed(field) as f64);
        [x, y, inline, crossline]
    }

    /// gx, gy and gelev.
    pub fn receiver(&self) -> [f64; 3] {
        let [x, y] = self.coordinates(RECEIVER);
        [x, y, self.scaled(RECEIVER_ELEVATION, self.signed(ELEVATION_SCALAR))]
    }

    /// sx, sy and sdepth.
    pub fn source(&self) -> [f64; 3] {
        let [x, y] = self.coordinates(SOURCE);
        [x, y, self.scaled(SOURCE_DEPTH, self.signed(ELEVATION_SCALAR))]
    }

    pub fn offset(&self) -> f64 {
        self.scaled(OFFSET, 1)
    }

    fn coordinates(&self, words: [Word; 2]) -> [f64; 2] {
        words.map(|word| self.scaled(word, self.signed(COORDINATE_SCALAR)))
    }

    fn scaled(&self, word: Word, scalar: i64) -> f64 {
        self.exact(word).unwrap_or(apply_scalar(self.signed(word.field), scalar))
    }

    fn exact(&self, word: Word) -> Option<f64> {
        word.exact(self.shape.order, self.headers)
    }

    fn signed(&self, field: Field) -> i64 {
        self.shape.order.signed(self.headers, field)
    }
}
