//! Blobs that a replica spreads over its store hosts, in pieces.
//!
//! A blob's BLAKE3 hash is a tree, in which each block is a subtree. So every host hashes its own
//! pieces, and the blob has the same name however it is cut, although no host has seen all of it.

use std::{collections::BTreeMap, ops::Range};

use blake3::hazmat::{self, HasherExt, Mode};
use serde::{Deserialize, Serialize};

use crate::{Digest, Peer, job::Blob, tiles::BLOCK_BYTES};

/// One interface of 10 Gb/s takes in a smaller result within four seconds, so spreading it would
/// gain less than the further round trips cost.
pub const SPREAD_BYTES: u64 = 4 << 30;

/// A result stays on the log host only if that has room for so many like it.
const RESULTS_OF_ROOM: u64 = 16;

/// Smaller things always stay on the log host, so nobody need ask where to send them.
pub const LEAST_SPREAD_BYTES: u64 = 2 * BLOCK_BYTES;

/// Damage costs one piece to repair, which takes a second at 10 Gb/s.
const MOST_PIECE_BYTES: u64 = 1 << 30;

/// Enough to share a blob evenly among a dozen hosts.
const LEAST_PIECES: u64 = 64;

/// One file of a store host, with some pieces of a blob.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// Its name on that host, which is no hash of its bytes and is never used again.
    pub file: Blob,
    /// Where in the blob the file begins. It has holes where other hosts have the pieces.
    pub origin: u64,
    pub pieces: Vec<Piece>,
}

/// Whole blocks of a blob, which are verified and repaired together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub bytes: Range<u64>,
    /// Of the largest subtrees that make it up.
    pub hashes: Vec<Digest>,
}

/// Where a piece can be read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub host: Peer,
    pub file: Blob,
    pub origin: u64,
    pub bytes: Range<u64>,
}

impl Share {
    /// Whether its pieces lie within both its file and the blob.
    pub fn fits(&self, blob: Blob) -> bool {
        let file = self.origin..blob.bytes.min(self.origin.saturating_add(self.file.bytes));
        let ends_well = |end: u64| end == blob.bytes || end.is_multiple_of(BLOCK_BYTES);
        self.pieces.iter().all(|piece| piece.lies_in(&file) && ends_well(piece.bytes.end))
    }
}

impl Piece {
    /// `blocks` has the [hash](hash_block) of each of its blocks.
    pub fn of(bytes: Range<u64>, blocks: &[Digest]) -> Self {
        let numbers = blocks_of(&bytes);
        assert_eq!(blocks.len() as u64, numbers.end - numbers.start);
        let leaf = |run: &Range<u64>| {
            (run.start + 1 == run.end).then(|| blocks[(run.start - numbers.start) as usize])
        };
        let hash = |run| hash_of(run, &leaf).expect("every block has a hash");
        Self { hashes: subtrees(numbers.clone()).map(hash).collect(), bytes }
    }

    pub fn length(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    /// Whether it is not empty, and begins with a block of this stretch of its blob.
    pub fn lies_in(&self, stretch: &Range<u64>) -> bool {
        let Range { start, end } = self.bytes;
        let is_aligned = [start, stretch.start].iter().all(|at| at.is_multiple_of(BLOCK_BYTES));
        is_aligned && stretch.start <= start && start < end && end <= stretch.end
    }
}

/// The hash of the block at this offset, in a blob that has more than one.
pub fn hash_block(offset: u64, block: &[u8]) -> Digest {
    Digest(blake3::Hasher::new().set_input_offset(offset).update(block).finalize_non_root())
}

/// The digest of a blob of two blocks or more. `None` unless the pieces cover it. They may overlap.
pub fn digest_of<'a>(bytes: u64, pieces: impl IntoIterator<Item = &'a Piece>) -> Option<Digest> {
    let hashes = |piece: &'a Piece| subtrees(blocks_of(&piece.bytes)).zip(&piece.hashes);
    let known =
        pieces.into_iter().flat_map(hashes).map(|(run, &hash)| ((run.start, run.end), hash));
    let known = BTreeMap::from_iter(known);
    let find = |run: &Range<u64>| known.get(&(run.start, run.end)).copied();
    let [left, right] = hash_halves(blocks_of(&(0..bytes)), &find)?;
    Some(Digest(hazmat::merge_subtrees_root(&left.0, &right.0, Mode::Hash).into()))
}

fn blocks_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES)
}

/// Aligned runs of a power of two. Block 0 stands alone, so that no run is the root.
fn subtrees(mut blocks: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let start = blocks.start;
        let fitting = blocks.end.saturating_sub(start).checked_ilog2()?;
        blocks.start += 1 << fitting.min(start.max(1).trailing_zeros());
        Some(start..blocks.start)
    })
}

fn hash_of(run: Range<u64>, known: &impl Fn(&Range<u64>) -> Option<Digest>) -> Option<Digest> {
    known(&run).or_else(|| {
        let [left, right] = hash_halves(run, known)?;
        Some(Digest(hazmat::merge_subtrees_non_root(&left.0, &right.0, Mode::Hash)))
    })
}

fn hash_halves(
    run: Range<u64>,
    known: &impl Fn(&Range<u64>) -> Option<Digest>,
) -> Option<[Digest; 2]> {
    let middle = run.start + (run.end - run.start).next_power_of_two() / 2;
    (middle > run.start).then_some(())?;
    Some([hash_of(run.start..middle, known)?, hash_of(middle..run.end, known)?])
}

/// The size of the pieces of a blob of this size.
pub fn piece_bytes(blob_bytes: u64) -> u64 {
    1 << (blob_bytes / LEAST_PIECES).clamp(BLOCK_BYTES, MOST_PIECE_BYTES).ilog2()
}

pub fn cut_into_pieces(bytes: Range<u64>, blob_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let size = piece_bytes(blob_bytes);
    let numbers = bytes.start / size..bytes.end.div_ceil(size);
    numbers.map(move |number| bytes.start.max(number * size)..bytes.end.min((number + 1) * size))
}

/// The size from which on a result is spread, if the log host has so much room left.
pub fn spread_bytes(free_bytes: u64) -> u64 {
    (free_bytes / RESULTS_OF_ROOM).clamp(LEAST_SPREAD_BYTES, SPREAD_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_give_the_blobs_own_hash_wherever_it_is_cut() {
        let content = Vec::from_iter((0..9 * BLOCK_BYTES).map(|at| (at % 251) as u8));
        for bytes in [BLOCK_BYTES + 1, 2 * BLOCK_BYTES, 8 * BLOCK_BYTES, 9 * BLOCK_BYTES - 5] {
            let content = &content[..bytes as usize];
            let blocks = content.chunks(BLOCK_BYTES as usize).zip(0..);
            let hashes =
                Vec::from_iter(blocks.map(|(block, n)| hash_block(n * BLOCK_BYTES, block)));
            let piece = |blocks: Range<usize>| {
                let [start, end] = [blocks.start, blocks.end].map(|n| n as u64 * BLOCK_BYTES);
                Piece::of(start..end.min(bytes), &hashes[blocks])
            };
            let whole = Some(Digest(blake3::hash(content).into()));
            assert_eq!(digest_of(bytes, &[piece(0..hashes.len())]), whole);
            for end in 1..hashes.len() {
                for start in 0..hashes.len() {
                    let pieces = [piece(0..end), piece(start..hashes.len())];
                    assert_eq!(digest_of(bytes, &pieces), whole.filter(|_| start <= end));
                }
            }
        }
    }
}
