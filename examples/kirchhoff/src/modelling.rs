//! Records a survey over the synthetic earth. Every point of every reflector scatters, so the
//! traces hold diffractions from the fault and a bow tie from the syncline, for migration to undo.

use crate::earth::{REFLECTORS, WIDTH_M};
use crate::grid::Grid;
use crate::segy::{Sampling, Trace};
use crate::traveltime::{Solver, length};
use crate::wavelet;
use std::io::{self, Write};

const SAMPLING: Sampling = Sampling { samples: 750, interval_us: 4000 };
const PEAK_HZ: f32 = 22.0;
/// Every station has a receiver, and a shot.
const STATION_SPACING_M: f32 = 25.0;
/// A shot is recorded by this many receivers on either side.
const SPREAD_STATIONS: usize = 50;
/// Far below a wavelength, so that the points scatter as one surface.
const SCATTERER_SPACING_M: f32 = 8.0;
/// Finer than the migration's, so that the two do not share their errors.
const TRAVELTIME_STRIDE: usize = 1;

/// The way between one station and one scatterer.
struct Leg {
    time_s: f32,
    amplitude: f32,
}

/// Writes every `shot_step`-th shot as SEG-Y, and returns how many there were.
pub fn write_survey(
    velocity: &Grid,
    shot_step: usize,
    output: &mut impl Write,
) -> io::Result<usize> {
    let solver = Solver::new(velocity, TRAVELTIME_STRIDE);
    let last = (WIDTH_M / STATION_SPACING_M) as usize;
    let position = |station: usize| station as f32 * STATION_SPACING_M;
    let legs: Vec<_> = (0..=last).map(|station| legs(&solver, position(station))).collect();
    SAMPLING.write_header(output)?;
    let sources = (0..last + 1).step_by(shot_step);
    for (shot, source) in (1..).zip(sources.clone()) {
        for receiver in source.saturating_sub(SPREAD_STATIONS)..=last.min(source + SPREAD_STATIONS)
        {
            let samples = record(&legs[source], &legs[receiver]);
            let (source_m, receiver_m) = (position(source), position(receiver));
            SAMPLING.write_trace(&Trace { shot, source_m, receiver_m, samples }, output)?;
        }
    }
    Ok(sources.len())
}

fn legs(solver: &Solver, station_m: f32) -> Vec<Leg> {
    let times = solver.times_from(station_m);
    let leg = |(x, z): (f32, f32)| {
        let distance = length(x - station_m, z);
        // Obliquity, and the spreading of a cylindrical wave.
        Leg { time_s: times.at(x, z), amplitude: z / distance / distance.sqrt() }
    };
    REFLECTORS
        .iter()
        .flat_map(|reflector| reflector.points(SCATTERER_SPACING_M, 0.0))
        .map(leg)
        .collect()
}

fn record(down: &[Leg], up: &[Leg]) -> Vec<f32> {
    let mut arrivals = vec![0.0; SAMPLING.samples.into()];
    for (down, up) in down.iter().zip(up) {
        let position = (down.time_s + up.time_s) / SAMPLING.interval_s();
        let sample = position as usize;
        if let Some([before, after]) = arrivals.get_mut(sample..sample + 2) {
            let (amplitude, share) = (down.amplitude * up.amplitude, position - sample as f32);
            *before += amplitude * (1.0 - share);
            *after += amplitude * share;
        }
    }
    wavelet::ricker(&wavelet::causal_half_derivative(&arrivals), SAMPLING.interval_s(), PEAK_HZ)
}
