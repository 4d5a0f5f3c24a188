//! An order-free sum of `f32`: a fixed-point integer, wide enough that no addition rounds.

/// Two's complement, least limb first, in units of `2^(LOWEST - 149)`. With `LOWEST` 0 and five limbs
/// it holds any 2^42 finite floats. With fewer it holds a window of exponents, and refuses the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Accumulator<const LIMBS: usize, const LOWEST: u32>([u64; LIMBS]);

pub type Full = Accumulator<5, 0>;
/// For the paced kernel, whose values have sizes from 1/8 to 32.
pub type Trimmed = Accumulator<1, 123>;

/// Bits left above a value for the carries of a million additions.
const CARRY_BITS: u32 = 20;

impl<const LIMBS: usize, const LOWEST: u32> Accumulator<LIMBS, LOWEST> {
    pub const ZERO: Self = Self([0; LIMBS]);

    /// `None` for an infinity, a NaN, or a value outside the window. The sign of a zero is lost.
    #[inline(always)]
    pub fn of(value: f32) -> Option<Self> {
        let (bits, exponent) = (value.to_bits(), value.to_bits() >> 23 & 0xff);
        let mantissa = i64::from(bits & 0x7f_ffff | u32::from(exponent > 0) << 23);
        let shift = if mantissa == 0 { 0 } else { exponent.saturating_sub(1).wrapping_sub(LOWEST) };
        if exponent == 0xff || shift >= 64 * LIMBS as u32 - 24 - CARRY_BITS {
            return None;
        }
        let sign = i64::from(bits as i32 >> 31);
        let signed = (mantissa ^ sign) - sign;
        let (wide, at) = (i128::from(signed) << (shift % 64), shift as usize / 64);
        let pick = |is: bool, limb: u64| limb & u64::from(is).wrapping_neg();
        Some(Self(std::array::from_fn(|limb| {
            pick(limb == at, wide as u64)
                | pick(limb == at + 1, (wide >> 64) as u64)
                | pick(limb > at + 1, (signed >> 63) as u64)
        })))
    }

    #[inline(always)]
    pub fn merge(&mut self, other: &Self) {
        let mut carry = 0;
        for (limb, &other) in self.0.iter_mut().zip(&other.0) {
            let sum = u128::from(*limb) + u128::from(other) + carry;
            (*limb, carry) = (sum as u64, sum >> 64);
        }
    }

    /// The nearest float, ties to even: the only rounding in the whole sum.
    pub fn round(self) -> f32 {
        let negative = self.0[LIMBS - 1] >> 63 == 1;
        let mut size = self;
        if negative {
            size = Self(self.0.map(|limb| !limb));
            size.merge(&Self(std::array::from_fn(|limb| u64::from(limb == 0))));
        }
        let Some(top) = size.0.iter().rposition(|&limb| limb != 0) else { return 0.0 };
        let next = top.checked_sub(1).map_or(0, |limb| size.0[limb]);
        let head = u128::from(size.0[top]) << 64 | u128::from(next);
        // Cut to what an f64 holds, with all that is dropped kept as one sticky bit.
        let dropped = 128 - head.leading_zeros() - 52;
        let sticky = head.trailing_zeros() < dropped
            || size.0[..top.saturating_sub(1)].iter().any(|&limb| limb != 0);
        let scale = 64 * (top as i32 - 1) + (dropped + LOWEST) as i32 - 149;
        let power = f64::from_bits(((scale + 1023) as u64) << 52);
        let value = (((head >> dropped) as u64 | u64::from(sticky)) as f64 * power) as f32;
        if negative { -value } else { value }
    }

    /// The fewest bytes that hold it.
    pub fn bytes(self) -> u32 {
        let sign = (self.0[LIMBS - 1] as i64 >> 63) as u64;
        let top = self.0.iter().rposition(|&limb| limb != sign).unwrap_or(0);
        (64 * top as u32 + 65 - (self.0[top] ^ sign).leading_zeros()).div_ceil(8)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Merges any two of what is left, as `picks` say, until one remains.
    fn sum<const N: usize, const L: u32>(values: &[f32], picks: &[usize]) -> Accumulator<N, L> {
        let mut left: Vec<_> = values.iter().map(|&v| Accumulator::of(v).unwrap()).collect();
        let mut picks = picks.iter().cycle();
        while left.len() > 1 {
            let taken = left.swap_remove(picks.next().unwrap() % left.len());
            let into = picks.next().unwrap() % left.len();
            left[into].merge(&taken);
        }
        left[0]
    }

    fn finite() -> impl Strategy<Value = f32> {
        any::<u32>().prop_map(f32::from_bits).prop_filter("finite", |v| v.is_finite() && *v != 0.0)
    }

    proptest! {
        #[test]
        fn any_order_and_grouping_gives_the_same_bits(
            values in prop::collection::vec(finite(), 1..200), one: [usize; 31], other: [usize; 29],
        ) {
            prop_assert_eq!(sum::<5, 0>(&values, &one), sum::<5, 0>(&values, &other));
        }

        #[test]
        fn what_cancels_leaves_no_trace(
            noise in prop::collection::vec(finite(), 0..100), a in finite(), b in finite(),
            picks: [usize; 31],
        ) {
            let values: Vec<_> = noise.iter().flat_map(|&v| [v, -v]).chain([a, b]).collect();
            prop_assert_eq!(sum::<5, 0>(&values, &picks).round().to_bits(), (a + b).to_bits());
        }

        /// An f64 adds these without rounding.
        #[test]
        fn both_widths_round_the_true_sum(
            noise in prop::collection::vec(any::<u32>(), 1..2000), picks: [usize; 31],
        ) {
            let paced = |noise: &u32| f32::from_bits((noise & 0x83ff_ffff) + (124 << 23));
            let values: Vec<_> = noise.iter().map(paced).collect();
            let truth = values.iter().map(|&v| f64::from(v)).sum::<f64>() as f32;
            let trimmed: Trimmed = sum(&values, &picks);
            prop_assert_eq!((trimmed.round(), sum::<5, 0>(&values, &picks).round()), (truth, truth));
            prop_assert!(trimmed.bytes() <= 6);
        }
    }

    #[test]
    fn a_far_smaller_value_breaks_a_tie() {
        let values = [1.0, f32::EPSILON / 2.0, 1e-44];
        assert_eq!(sum::<5, 0>(&values[..2], &[0]).round(), 1.0);
        assert_eq!(sum::<5, 0>(&values, &[0]).round(), 1.0 + f32::EPSILON);
    }

    #[test]
    fn what_does_not_fit_is_refused() {
        assert_eq!((Trimmed::of(0.1), Trimmed::of(1e9), Full::of(f32::NAN)), (None, None, None));
    }
}
