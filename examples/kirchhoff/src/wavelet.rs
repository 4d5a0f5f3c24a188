//! Filters in time.
//!
//! Summing along a curve half-integrates a wavelet, which turns its phase by 45 degrees and would
//! move every peak. Modelling and migration each undo their own sum with a half derivative.

use std::f32::consts::PI;

/// The half derivative's terms fall as the power 1.5; the last one kept is 0.2% of the first.
const HALF_DERIVATIVE_TERMS: usize = 32;

/// Convolves with a Ricker wavelet, which has no delay.
pub fn ricker(samples: &[f32], interval_s: f32, peak_hz: f32) -> Vec<f32> {
    let reach = (1.2 / (peak_hz * interval_s)) as isize;
    let term = |lag: isize| {
        let square = (PI * peak_hz * interval_s * lag as f32).powi(2);
        (lag, (1.0 - 2.0 * square) * (-square).exp())
    };
    convolve(samples, (-reach..=reach).map(term))
}

pub fn causal_half_derivative(samples: &[f32]) -> Vec<f32> {
    convolve(samples, half_derivative_terms())
}

pub fn anticausal_half_derivative(samples: &[f32]) -> Vec<f32> {
    convolve(samples, half_derivative_terms().map(|(lag, weight)| (-lag, weight)))
}

/// The Grünwald-Letnikov series.
fn half_derivative_terms() -> impl Iterator<Item = (isize, f32)> {
    let next = |&(lag, weight): &(isize, f32)| {
        Some((lag + 1, weight * (lag as f32 - 0.5) / (lag as f32 + 1.0)))
    };
    std::iter::successors(Some((0, 1.0)), next).take(HALF_DERIVATIVE_TERMS)
}

fn convolve(samples: &[f32], terms: impl Iterator<Item = (isize, f32)>) -> Vec<f32> {
    let mut output = vec![0.0; samples.len()];
    for (lag, weight) in terms {
        let shift = lag.unsigned_abs().min(samples.len());
        let (to, from) = if lag < 0 { (0, shift) } else { (shift, 0) };
        for (output, sample) in output[to..].iter_mut().zip(&samples[from..]) {
            *output += weight * sample;
        }
    }
    output
}
