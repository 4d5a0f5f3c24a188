//! A cache disk's log, replayed into its index; and compressed chunks as they arrive.
#![no_main]

#[allow(dead_code)]
#[path = "../../../crates/runtime/store/src/cache/log.rs"]
mod log;
#[path = "../../../crates/runtime/daemon/src/packing.rs"]
mod packing;

use std::io::Write;

use gridspan_fuzz::values;
use gridspan_protocol::cache::Change;
use gridspan_site::cache::Index;
use log::Log;

#[derive(serde::Serialize, serde::Deserialize)]
enum Step {
    Record(Change),
    Damage(Vec<u8>),
    /// The bytes are packed, and one of the result is then changed.
    Chunk {
        bytes: Vec<u8>,
        place: u16,
        flip: u8,
    },
}

fn examples() -> Vec<Step> {
    vec![Step::Chunk { bytes: b"abcd".repeat(100), place: 0, flip: 0 }]
}

fn send(bytes: &[u8], place: usize, flip: u8) {
    let _ = packing::unpack(bytes, place);
    let Some(mut packed) = packing::pack(bytes) else { return };
    assert_eq!(packing::unpack(&packed, bytes.len()).unwrap(), bytes);
    packed.iter_mut().skip(place).take(1).for_each(|byte| *byte ^= flip);
    assert!(packing::unpack(&packed, bytes.len()).iter().all(|it| it.len() == bytes.len()));
}

libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    gridspan_fuzz::mutate_script((data, size, max_size, seed), examples)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("log");
    let mut log = Log::create(&path, folder.path(), std::iter::empty()).unwrap();
    for step in values(input).take(32) {
        match step {
            Step::Record(change) => log.append(vec![change]),
            Step::Damage(bytes) => std::fs::File::options()
                .append(true)
                .open(&path)
                .unwrap()
                .write_all(&bytes)
                .unwrap(),
            Step::Chunk { bytes, place, flip } => send(&bytes, place.into(), flip),
        }
    }
    let _ = Log::check_format(&path);
    let mut index = Index::new(1 << 20, 8);
    Log::read(&path, |change| index.apply(change)).unwrap();
    drop((index.usage(), index.room(&[]), index.history().count()));
    index.shrink_to(0);
});
