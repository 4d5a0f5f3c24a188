//! Spreads each trace over every point that could have scattered it: the points whose time from the
//! source plus time to the receiver is the sample's time. Summed over a survey, the spread cancels
//! everywhere but on the reflectors.

use crate::grid::{Grid, blend};
use crate::segy::{Sampling, Trace};
use crate::traveltime::{Solver, length};
use crate::wavelet;
use anyhow::Result;
use std::io::BufRead;

/// Traveltimes are smooth, so they are found at every fourth node and interpolated.
const STRIDE: usize = 4;
/// Distance from the midpoint over depth, at most. Wider angles are aliased between receivers.
const APERTURE: f32 = 1.0;
/// The cosine of the flattest ray used. Flatter ones stretch the wavelet and blur shallow beds.
const LEAST_COSINE: f32 = 0.45;

/// The sum of the images of all the traces in a SEG-Y file, on the velocity model's grid.
pub fn migrate(velocity: &Grid, mut input: impl BufRead) -> Result<Grid> {
    let sampling = Sampling::read_header(&mut input)?;
    let solver = Solver::new(velocity, STRIDE);
    let mut image = velocity.like(|_, _| 0.0);
    let mut source = None;
    while let Some(trace) = sampling.read_trace(&mut input)? {
        source.take_if(|(source_m, _)| *source_m != trace.source_m);
        let (_, down) =
            source.get_or_insert_with(|| (trace.source_m, solver.times_from(trace.source_m)));
        let mut delays = solver.times_from(trace.receiver_m);
        for (up, down) in delays.values.iter_mut().zip(&down.values) {
            *up = (*up + down) / sampling.interval_s();
        }
        spread(&trace, &delays, &mut image);
    }
    Ok(image)
}

/// `delays` gives the sample that each coarse node scatters into.
fn spread(trace: &Trace, delays: &Grid, image: &mut Grid) {
    let samples = wavelet::anticausal_half_derivative(&trace.samples);
    let weights = delays.like(|x, z| weight(trace, x, z));
    let share = |fine: usize| (fine % STRIDE) as f32 / STRIDE as f32;
    for column in 0..image.columns {
        let across = |grid: &Grid, row: usize| {
            let [left, right] =
                [column / STRIDE, column.div_ceil(STRIDE)].map(|at| grid.column(at));
            let row = row.min(grid.rows - 1);
            blend(left[row], right[row], share(column))
        };
        for (row, cells) in image.column_mut(column).chunks_mut(STRIDE).enumerate() {
            let weight = [across(&weights, row), across(&weights, row + 1)];
            if weight == [0.0; 2] {
                continue;
            }
            let delay = [across(delays, row), across(delays, row + 1)];
            for (index, cell) in cells.iter_mut().enumerate() {
                let down = |[upper, lower]: [f32; 2]| blend(upper, lower, share(index));
                *cell += down(weight) * sample_at(&samples, down(delay));
            }
        }
    }
}

/// Tapers to zero at both limits, and makes up for the spreading of the waves with depth.
fn weight(trace: &Trace, x: f32, z: f32) -> f32 {
    let from_midpoint = (x - (trace.source_m + trace.receiver_m) / 2.0).abs();
    if from_midpoint >= APERTURE * z {
        return 0.0;
    }
    let taper = |station_m: f32| (z / length(x - station_m, z) - LEAST_COSINE).max(0.0);
    let edge = 1.0 - (from_midpoint / (APERTURE * z)).powi(2);
    edge * (taper(trace.source_m) * taper(trace.receiver_m)).sqrt() * z.sqrt().recip()
}

fn sample_at(samples: &[f32], position: f32) -> f32 {
    let index = position as u32;
    match samples.get(index as usize..index as usize + 2) {
        Some(&[before, after]) => blend(before, after, position - index as f32),
        _ => 0.0,
    }
}
