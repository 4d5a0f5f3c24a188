//! Small files of values that each carry a checksum.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use gridspan_model::codec;
use serde::{Serialize, de::DeserializeOwned};

/// Begins each record, so that those after a torn one can be found. Its length and checksum follow.
const MAGIC: &[u8] = b"gridrec1";

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let body = codec::append_stamped(value, Vec::new());
    let head = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
    [MAGIC, head.as_flattened(), &body].concat()
}

/// The records that are intact.
pub fn read<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        loop {
            let start = bytes.windows(MAGIC.len()).position(|window| window == MAGIC)?;
            bytes = &bytes[start + MAGIC.len()..];
            if let Some((value, rest)) = decode(bytes) {
                bytes = rest;
                return Some(value);
            }
        }
    })
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let (length, bytes) = bytes.split_first_chunk()?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let (body, rest) = bytes.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then_some(())?;
    Some((codec::decode(body).ok()?, rest))
}

/// After a crash the file has its old bytes or these. It blocks, and a file has one writer at a time.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(draft, path)?;
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_or_flipped_record_costs_only_itself() {
        let [first, second, third] = ["one", "two", "three"].map(encode);
        for place in 0..second.len() {
            let mut flipped = second.clone();
            flipped[place] ^= 1;
            for damaged in [&second[..place], &flipped] {
                let bytes = [&first, damaged, &third].concat();
                assert_eq!(Vec::from_iter(read::<String>(&bytes)), ["one", "three"], "at {place}");
            }
        }
    }
}
