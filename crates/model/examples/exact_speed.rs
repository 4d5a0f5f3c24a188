//! Times the exact sum against `Operator::apply`, on one core and an image of 25 MB.

use std::{hint::black_box, time::Instant};

use gridspan_model::{
    exact::Accumulator,
    job::{Cell, Operator},
};

const CELLS: usize = 6_250_000;

/// The best of many, since the machine may be shared.
fn time(what: &str, mut work: impl FnMut()) {
    let once = |_| {
        let start = Instant::now();
        work();
        start.elapsed()
    };
    let best = (0..25).map(once).min().expect("there were runs");
    println!("{what:24}{:8.0} million cells/s", CELLS as f64 / best.as_secs_f64() / 1e6);
}

fn exact<const N: usize, const L: u32>(name: &str, leaf: &[f32]) {
    println!("{name}: {} bytes a cell in memory", size_of::<Accumulator<N, L>>());
    let mut sums = vec![Accumulator::<N, L>::ZERO; CELLS];
    time("  add a leaf", || {
        for (sum, &value) in black_box(&mut sums).iter_mut().zip(leaf) {
            sum.merge(&Accumulator::of(value).expect("it is in the window"));
        }
    });
    let (other, mut image) = (sums.clone(), vec![0.0; CELLS]);
    time("  merge two", || {
        black_box(&mut sums).iter_mut().zip(&other).for_each(|(a, b)| a.merge(b))
    });
    time("  round", || {
        black_box(&mut image).iter_mut().zip(&sums).for_each(|(a, b)| *a = b.round())
    });
}

fn main() {
    let noise = (0..CELLS as u32)
        .map(|cell| cell.wrapping_mul(0x85eb_ca6b).rotate_left(13).wrapping_mul(0xc2b2_ae35));
    let leaf: Vec<_> = noise.map(|n| f32::from_bits((n & 0x83ff_ffff) + (124 << 23))).collect();
    let right: Vec<u8> = leaf.iter().flat_map(|value| value.to_le_bytes()).collect();
    let mut left = right.clone();
    time("Operator::apply", || Operator::Sum.apply(Cell::F32, black_box(&mut left), &right));
    exact::<1, 123>("trimmed", &leaf);
    exact::<5, 0>("full", &leaf);
}
