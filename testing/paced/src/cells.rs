//! What a chunk adds to each cell. It is cheap to compute, any cell can be computed alone, and one
//! wrong byte in the chunk or in its stretch of the model changes all of them.

use std::ops::Range;

use bytemuck::Pod;
use multiversion::multiversion;

const _: () = assert!(cfg!(target_endian = "little"), "cells are written as they lie in memory");

/// The hash of a chunk's bytes followed by its stretch of the model, mixed with its number.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Key(u64);

impl Key {
    pub fn new(hash: u64, chunk: u64) -> Self {
        Self(hash ^ chunk.wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    /// Uniform from 0 to 1, for the chunk's cost.
    pub(crate) fn draw(self) -> f64 {
        (self.0 >> 11) as f64 / (1_u64 << 53) as f64
    }

    /// 32-bit arithmetic, of which a processor does the most at once.
    #[inline(always)]
    fn noise(self, cell: u32) -> u32 {
        let mixed = cell.wrapping_add(self.0 as u32).wrapping_mul(0x85eb_ca6b);
        let mixed = (mixed ^ (mixed >> 15) ^ (self.0 >> 32) as u32).wrapping_mul(0xc2b2_ae35);
        mixed ^ (mixed >> 16)
    }
}

/// What a chunk reads of its model file. The chunks share a whole model out between them, so that
/// every byte of it counts in the result. A chunk that has only a box also samples all of that.
pub fn model_stretches(
    chunk: u64,
    chunks: u64,
    file_bytes: u64,
    is_cropped: bool,
) -> impl Iterator<Item = Range<u64>> {
    const SAMPLES: u64 = 256;
    let exact = |chunk| u128::from(file_bytes) * u128::from(chunk);
    let chunks = u128::from(chunks);
    let own = (exact(chunk) / chunks) as u64..exact(chunk + 1).div_ceil(chunks) as u64;
    let places =
        (0..=SAMPLES).filter(move |_| is_cropped).map(move |it| (file_bytes - 1) * it / SAMPLES);
    [own].into_iter().chain(places.map(|place| place..place + 1))
}

/// A numeric type of which an image can be made.
pub trait Cell: Pod + Send + Sync {
    /// Adding it changes no bit of any value. No chunk's float is this, nor is any sum of them.
    const NOTHING: Self;

    /// Floats have either sign, a full mantissa, and sizes from 1/8 to 32, so that nearly every sum
    /// rounds and regrouping shows in the bits.
    fn from_noise(noise: u32) -> Self;
}

impl Cell for f32 {
    const NOTHING: Self = -0.0;

    #[inline(always)]
    fn from_noise(noise: u32) -> Self {
        Self::from_bits((noise & 0x83ff_ffff).wrapping_add(124 << 23))
    }
}

impl Cell for f64 {
    const NOTHING: Self = -0.0;

    #[inline(always)]
    fn from_noise(noise: u32) -> Self {
        let bits = i64::from_noise(noise) as u64;
        Self::from_bits((bits & 0x807f_ffff_ffff_ffff).wrapping_add(1020 << 52))
    }
}

impl Cell for i32 {
    const NOTHING: Self = 0;

    #[inline(always)]
    fn from_noise(noise: u32) -> Self {
        noise as Self
    }
}

impl Cell for i64 {
    const NOTHING: Self = 0;

    #[inline(always)]
    fn from_noise(noise: u32) -> Self {
        (u64::from(noise) << 32 | u64::from(noise.wrapping_mul(0x27d4_eb2f))) as Self
    }
}

/// `cells[0]` is the image's cell `first`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn fill<C: Cell>(key: Key, first: u64, cells: &mut [C]) {
    let mut number = first as u32;
    for cell in cells {
        *cell = C::from_noise(key.noise(number));
        number = number.wrapping_add(1);
    }
}
