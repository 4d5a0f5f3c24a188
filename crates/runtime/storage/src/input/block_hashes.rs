//! Hashes of a file's blocks, from which the digest of the whole file follows.
//!
//! Each is a node of BLAKE3's own tree, so a block's size must be a power of two. Different machines can
//! then read different blocks, in any order, and none need see the whole file.

use std::{fs::File, io, thread};

use blake3::{
    Hasher,
    hazmat::{self, HasherExt, Mode},
};
use gridspan_model::{
    Digest,
    blocks::{Block, Blocks},
};

use super::hashing;

/// Enough to keep up with a fast file system.
const MOST_THREADS: u64 = 16;
/// Less than this is hashed sooner than a thread is started for it.
const LEAST_BYTES_A_THREAD: u64 = 4 << 20;
/// Bounds the answer, since the blocks are a peer's choice.
const MOST_BLOCKS: usize = 1 << 16;

/// The hash of the block that has these bytes.
pub fn of(blocks: Blocks, block: Block, bytes: &[u8]) -> Digest {
    finish(blocks, begin(blocks, block).update(bytes))
}

/// The hash of every block of the file.
pub fn of_file(file: &File, blocks: Blocks) -> io::Result<Vec<Digest>> {
    let block_bytes = blocks.block_bytes();
    let is_a_subtree = block_bytes.is_power_of_two() && block_bytes >= blake3::CHUNK_LEN as u64;
    if !is_a_subtree || blocks.count() > MOST_BLOCKS {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    let hash = |&block: &Block| {
        let mut hasher = begin(blocks, block);
        hashing::update(&mut hasher, file, blocks.range(block)).map(|()| finish(blocks, &hasher))
    };
    let threads = (blocks.bytes() / LEAST_BYTES_A_THREAD).clamp(1, MOST_THREADS) as usize;
    let all = Vec::from_iter(blocks.all());
    thread::scope(|scope| {
        let parts = all.chunks(all.len().div_ceil(threads).max(1));
        let running = parts.map(|part| scope.spawn(move || Vec::from_iter(part.iter().map(hash))));
        let running = Vec::from_iter(running);
        running.into_iter().flat_map(|part| part.join().expect("no thread panics")).collect()
    })
}

/// The BLAKE3 digest of the file whose blocks have these hashes.
pub fn digest(blocks: Blocks, hashes: &[Digest]) -> Digest {
    assert_eq!(hashes.len(), blocks.count());
    match hashes {
        [] => Digest(blake3::hash(&[]).into()),
        [only] => *only,
        _ => {
            let [left, right] = children(hashes);
            Digest(hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into())
        }
    }
}

fn children(hashes: &[Digest]) -> [hazmat::ChainingValue; 2] {
    let (left, right) = hashes.split_at(hashes.len().next_power_of_two() / 2);
    [left, right].map(|side| match side {
        [only] => only.0,
        _ => {
            let [left, right] = children(side);
            hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}

fn begin(blocks: Blocks, block: Block) -> Hasher {
    let mut hasher = Hasher::new();
    hasher.set_input_offset(blocks.range(block).start);
    hasher
}

/// A file's only block is the root of its tree.
fn finish(blocks: Blocks, hasher: &Hasher) -> Digest {
    Digest(if blocks.count() == 1 { hasher.finalize().into() } else { hasher.finalize_non_root() })
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn the_blocks_hashes_make_the_ordinary_digest_at_any_length() {
        let mut bytes = vec![0; 13 << 20];
        Hasher::new().finalize_xof().fill(&mut bytes);
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&bytes).unwrap();
        for length in [0, 1, 4096, 4097, 8192, 3 * 4096, 5 * 4096 + 1, bytes.len() - 7] {
            let blocks = Blocks::new(length as u64, 4096);
            let one_by_one = blocks.all().map(|block| {
                let range = blocks.range(block);
                of(blocks, block, &bytes[range.start as usize..range.end as usize])
            });
            let hashes = of_file(&file, blocks).unwrap();
            assert_eq!(hashes, Vec::from_iter(one_by_one));
            assert_eq!(digest(blocks, &hashes), Digest(blake3::hash(&bytes[..length]).into()));
        }
        assert!(of_file(&file, Blocks::new(9000, 3000)).is_err());
    }
}
