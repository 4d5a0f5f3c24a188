//! The arithmetic of a combine. Its bits depend on the operands alone.
//!
//! Integer sums wrap. Processors disagree about which NaN an operation returns, and compilers may
//! swap operands, so every NaN that a combine makes is the positive quiet one with no payload. `min`
//! and `max` are IEEE 754's `minimum` and `maximum`: a NaN wins, and -0 is less than +0.

use crate::job::{Cell, Operator};

/// Names the cell's type in a loop that has no branch, so that it is vectorised.
macro_rules! each {
    ($left:ident, $right:ident, $cell:ty, $combine:expr) => {{
        let combine: fn($cell, $cell) -> $cell = $combine;
        for (left, right) in $left.as_chunks_mut().0.iter_mut().zip($right.as_chunks().0) {
            let value = combine(<$cell>::from_le_bytes(*left), <$cell>::from_le_bytes(*right));
            *left = value.to_le_bytes();
        }
    }};
}

macro_rules! integers {
    ($operator:ident, $left:ident, $right:ident, $cell:ty) => {
        match $operator {
            Operator::Sum => each!($left, $right, $cell, <$cell>::wrapping_add),
            Operator::Min => each!($left, $right, $cell, Ord::min),
            Operator::Max => each!($left, $right, $cell, Ord::max),
        }
    };
}

macro_rules! floats {
    ($operator:ident, $left:ident, $right:ident, $cell:ty, $nan:literal) => {{
        // Chosen by its bits: a compiler may take any NaN for any other in arithmetic.
        fn or_nan(is_nan: bool, value: $cell) -> $cell {
            <$cell>::from_bits(if is_nan { $nan } else { value.to_bits() })
        }
        match $operator {
            Operator::Sum => each!($left, $right, $cell, |a, b| or_nan((a + b).is_nan(), a + b)),
            Operator::Min => each!($left, $right, $cell, |a, b| {
                or_nan(a.is_nan() | b.is_nan(), if a.total_cmp(&b).is_le() { a } else { b })
            }),
            Operator::Max => each!($left, $right, $cell, |a, b| {
                or_nan(a.is_nan() | b.is_nan(), if a.total_cmp(&b).is_ge() { a } else { b })
            }),
        }
    }};
}

impl Operator {
    /// Combines each little-endian cell of `left` with the same one of `right`, in place.
    pub fn apply(self, cell: Cell, left: &mut [u8], right: &[u8]) {
        assert!(left.len() == right.len() && left.len().is_multiple_of(cell.bytes() as usize));
        match cell {
            Cell::F32 | Cell::C64 => floats!(self, left, right, f32, 0x7fc0_0000),
            Cell::F64 | Cell::C128 => floats!(self, left, right, f64, 0x7ff8_0000_0000_0000),
            Cell::I32 => integers!(self, left, right, i32),
            Cell::I64 => integers!(self, left, right, i64),
            Cell::U32 => integers!(self, left, right, u32),
            Cell::U64 => integers!(self, left, right, u64),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Long enough to take both the vector loop and its tail, which must agree.
    fn bits(operator: Operator, cell: Cell, left: u32, right: u32) -> u32 {
        let mut cells = left.to_le_bytes().repeat(67);
        operator.apply(cell, &mut cells, &right.to_le_bytes().repeat(67));
        assert_eq!(cells, cells[..4].repeat(67));
        u32::from_le_bytes(cells.as_chunks().0[0])
    }

    #[test]
    fn every_nan_comes_out_the_same() {
        for operator in [Operator::Sum, Operator::Min, Operator::Max] {
            for (left, right) in [(0xffc0_0001, 0x7f80_0002), (0, 0xffc0_0001), (0x7fc0_0001, 0)] {
                assert_eq!(bits(operator, Cell::F32, left, right), 0x7fc0_0000);
            }
        }
        assert_eq!(bits(Operator::Sum, Cell::F32, 0x7f80_0000, 0xff80_0000), 0x7fc0_0000);
    }

    #[test]
    fn negative_zero_is_the_lesser_on_either_side() {
        for (left, right) in [(0, 1 << 31), (1 << 31, 0)] {
            assert_eq!(bits(Operator::Min, Cell::F32, left, right), 1 << 31);
            assert_eq!(bits(Operator::Max, Cell::F32, left, right), 0);
        }
    }

    #[test]
    fn integers_wrap_and_keep_their_sign() {
        assert_eq!(bits(Operator::Sum, Cell::I32, i32::MAX as u32, 1), 1 << 31);
        assert_eq!(bits(Operator::Min, Cell::I32, u32::MAX, 1), u32::MAX);
        assert_eq!(bits(Operator::Min, Cell::U32, u32::MAX, 1), 1);
    }
}
