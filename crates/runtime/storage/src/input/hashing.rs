//! Hashes ranges of a file, a large one on several threads.

use std::{io, ops::Range, thread};

use blake3::{
    Hasher,
    hazmat::{self, ChainingValue, HasherExt, Mode},
};
use gridspan_model::Digest;

use super::ReadAt;

/// Small enough for a core's cache. The buffer is on the stack, since a thread of low priority
/// could be preempted while it held the allocator's lock.
const STEP_BYTES: usize = 128 << 10;

/// Less than this is hashed sooner than a thread is started for it.
const LEAST_SPLIT_BYTES: u64 = 8 << 20;

/// A file is halved this many times, which gives up to sixteen threads.
const SPLITS: u32 = 4;

/// Adds a range of the file to the hasher.
pub fn update(hasher: &mut Hasher, file: &impl ReadAt, range: Range<u64>) -> io::Result<()> {
    let mut buffer = [0; STEP_BYTES];
    for start in range.clone().step_by(STEP_BYTES) {
        let step = &mut buffer[..(range.end - start).min(STEP_BYTES as u64) as usize];
        file.read_exact_at(step, start)?;
        hasher.update(step);
    }
    Ok(())
}

/// The BLAKE3 digest of the file's first `bytes`. Its subtrees are hashed side by side.
pub fn digest(file: &impl ReadAt, bytes: u64) -> io::Result<Digest> {
    if bytes < LEAST_SPLIT_BYTES || file.is_a_stream() {
        let mut hasher = Hasher::new();
        return update(&mut hasher, file, 0..bytes).map(|()| Digest(hasher.finalize().into()));
    }
    let [left, right] = children(file, 0..bytes, SPLITS)?;
    Ok(Digest(hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into()))
}

fn children(file: &impl ReadAt, range: Range<u64>, splits: u32) -> io::Result<[ChainingValue; 2]> {
    let middle = range.start + hazmat::left_subtree_len(range.end - range.start);
    thread::scope(|scope| {
        let right = scope.spawn(|| subtree(file, middle..range.end, splits - 1));
        let left = subtree(file, range.start..middle, splits - 1);
        Ok([left?, right.join().expect("no thread panics")?])
    })
}

fn subtree(file: &impl ReadAt, range: Range<u64>, splits: u32) -> io::Result<ChainingValue> {
    if splits == 0 || range.end - range.start < LEAST_SPLIT_BYTES {
        let mut hasher = Hasher::new();
        hasher.set_input_offset(range.start);
        return update(&mut hasher, file, range).map(|()| hasher.finalize_non_root());
    }
    let [left, right] = children(file, range, splits)?;
    Ok(hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn threads_give_the_ordinary_digest_at_any_length() {
        let mut bytes = vec![0; 70 << 20];
        Hasher::new().finalize_xof().fill(&mut bytes);
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&bytes).unwrap();
        let least = LEAST_SPLIT_BYTES as usize;
        for length in [0, 1, 1025, least - 1, least, least + 1, 3 * least + 1024, bytes.len() - 7] {
            let expected = Digest(blake3::hash(&bytes[..length]).into());
            assert_eq!(digest(&file, length as u64).unwrap(), expected, "{length}");
        }
        assert!(digest(&file, bytes.len() as u64 + 1).is_err());
    }
}
