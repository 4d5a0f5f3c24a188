//! Generates the survey and the model. Their bytes are incompressible unless the workload says
//! otherwise, and any stretch can be generated on its own.

use std::{
    fs::{self, File},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::{Context, Result};
use gridspan_model::Site;
use gridspan_paced::blocks;
use multiversion::multiversion;
use rayon::prelude::*;

use crate::{
    Night, Part,
    night::{BOXES_FILE, MODEL_FILE},
};

/// Real surveys come in many files, and one file takes only one writer at a time.
const FILES_A_PART: u64 = 16;
/// Stays in a core's cache until it has been used.
const BLOCK_BYTES: usize = 256 << 10;

/// Two floats of either sign, with a full mantissa and one of four exponents: 26 random bits in 32.
const RANDOM_BITS: u64 = 0x81ff_ffff_81ff_ffff;
const EXPONENT_BITS: u64 = 0x3e00_0000_3e00_0000;

/// An endless stream of bytes: SplitMix64 of each word's position.
#[derive(Clone, Copy)]
pub(crate) struct Noise {
    state: u64,
    is_compressible: bool,
    /// The start and the end of a stretch that has another state, and that state.
    edit: (u64, u64, u64),
}

impl Noise {
    pub(crate) fn survey(night: &Night) -> Self {
        Self {
            state: mix(night.seed),
            is_compressible: night.workload.survey.compressible,
            edit: (0, 0, 0),
        }
    }

    pub(crate) fn model(night: &Night) -> Self {
        let state = (0..=night.run).fold(Self::survey(night).state, |state, _| mix(state));
        let Range { start, end } = night.workload.model.changing();
        Self {
            state: mix(Self::survey(night).state),
            is_compressible: false,
            edit: (start, end, state),
        }
    }

    /// Gives `take` each block of the stretch in turn, with its offset in the stream.
    pub(crate) fn read<E>(
        self,
        stretch: Range<u64>,
        mut take: impl FnMut(u64, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut words = Vec::new();
        let (from, to, edited) = self.edit;
        let [from, to] = [from, to].map(|edge| edge.clamp(stretch.start, stretch.end));
        let parts = [stretch.start..from, from..to, to..stretch.end];
        for block in parts.into_iter().flat_map(|part| blocks(part, BLOCK_BYTES)) {
            let state = if (from..to).contains(&block.start) { edited } else { self.state };
            words.resize((block.end.div_ceil(8) - block.start / 8) as usize, 0);
            fill(state.wrapping_add(block.start / 8), &mut words);
            if self.is_compressible {
                words.iter_mut().for_each(|word| *word = *word & RANDOM_BITS | EXPONENT_BITS);
            }
            let bytes = &bytemuck::cast_slice(&words)[block.start as usize % 8..];
            take(block.start, &bytes[..(block.end - block.start) as usize])?;
        }
        Ok(())
    }

    fn write(self, stretch: Range<u64>, path: &Path) -> Result<()> {
        let written = File::create(path).and_then(|file| {
            let start = stretch.start;
            self.read(stretch, |offset, bytes| file.write_all_at(bytes, offset - start))
        });
        written.with_context(|| format!("cannot write {}", path.display()))
    }
}

#[inline(always)]
fn mix(counter: u64) -> u64 {
    let word = counter.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn fill(mut counter: u64, words: &mut [u64]) {
    for word in words {
        *word = mix(counter);
        counter = counter.wrapping_add(1);
    }
}

/// Writes one part of what `site` holds at the start. The model goes with the first part, and is all
/// that a later run needs.
pub fn generate(night: &Night, site: Site, part: Part, folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    let mut files = Vec::new();
    if site == night.workload.model.at && part.index == 0 {
        let model = night.workload.model_geometry();
        files.push((Noise::model(night), 0..model.cells(), folder.join(MODEL_FILE)));
        if model.is_cropped() {
            fs::write(folder.join(BOXES_FILE), model.boxes_text())
                .context("cannot write the boxes")?;
        }
    }
    for (share, (holder, chunks)) in night.workload.holdings().into_iter().enumerate() {
        let pieces = (0..FILES_A_PART).map(|index| Part { index, count: FILES_A_PART });
        for chunks in pieces.map(|piece| piece.of(&part.of(&chunks))) {
            if night.run == 0 && holder == site && !chunks.is_empty() {
                let path = folder.join(Night::survey_file(share, &chunks));
                files.push((Noise::survey(night), night.bytes_of(chunks), path));
            }
        }
    }
    files.into_par_iter().try_for_each(|(noise, stretch, path)| noise.write(stretch, &path))
}
