//! IBM System/360 floats: a sign, a power of sixteen biased by 64, and a 24-bit fraction.

const SIGN: u32 = 1 << 31;
const FRACTION: u32 = (1 << 24) - 1;
/// What an IEEE NaN becomes if its bits are converted as a number's: between 2^128 and 2^129.
const NANS: std::ops::Range<u32> = 0x6110_0001..0x6120_0000;

/// The value of the fraction's last bit, given the biased exponent.
fn last_bit(exponent: u32) -> f64 {
    f64::from_bits(u64::from(4 * exponent + 1023 - 4 * 64 - 24) << 52)
}

/// Exact within `f32`'s normal range; larger values become infinite, but for segyio's NaNs.
pub(crate) fn decode(word: u32) -> f32 {
    let magnitude = (f64::from(word & FRACTION) * last_bit(word >> 24 & 0x7f)) as f32;
    let magnitude = if NANS.contains(&(word & !SIGN)) { f32::NAN } else { magnitude };
    f32::from_bits(magnitude.to_bits() | word & SIGN)
}

/// Rounds to the nearest. The format has no infinity or NaN, so those become its largest value.
pub(crate) fn encode(value: f32) -> u32 {
    let sign = value.to_bits() & SIGN;
    if value == 0.0 {
        return sign;
    }
    if !value.is_finite() {
        return sign | !SIGN;
    }
    let magnitude = f64::from(value.abs());
    let power_of_two = (magnitude.to_bits() >> 52) as i32 - 1023;
    let exponent = (power_of_two.div_euclid(4) + 1 + 64).cast_unsigned();
    // Only a fraction with a leading zero bit is rounded, so it cannot carry out of 24 bits.
    let fraction = (magnitude / last_bit(exponent)).round_ties_even() as u32;
    sign | exponent << 24 | fraction
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn known_values_convert_both_ways() {
        for (word, value) in [(0xc276_a000, -118.625), (0x4110_0000, 1.0), (0x4080_0000, 0.5)] {
            assert_eq!((decode(word), encode(value)), (value, word));
        }
        assert_eq!(decode(encode(f32::NEG_INFINITY)), f32::NEG_INFINITY);
        assert!(decode(0x6118_0000).is_nan());
    }

    proptest! {
        #[test]
        fn a_value_loses_three_bits_at_most_and_only_once(value in -1e38f32..1e38, shift in 0..120) {
            let value = value / 2f32.powi(shift);
            let rounded = decode(encode(value));
            prop_assert!((rounded - value).abs() <= value.abs() / (1 << 21) as f32);
            prop_assert_eq!(decode(encode(rounded)), rounded);
        }
    }
}
