//! SEG-Y and SU files: divided, parted from their samples, and joined again.
#![no_main]

use std::io::{self, Cursor};

use gridspan_seismic::{By, Format, chunk_headers, join, scan, separate};

/// Nothing is read from the textual header, so the fuzzer is spared it.
const TEXT: [u8; 3200] = [b' '; 3200];

fn examine(file: &[u8], format: Format) {
    for by in [By::Traces(2.try_into().unwrap()), By::Key("fldr".parse().unwrap())] {
        if let Ok(layout) = scan(Cursor::new(file), format, by) {
            let bytes: u64 = layout.chunks.iter().map(|run| run.bytes * run.repeat).sum();
            assert!(layout.header_bytes + bytes <= file.len() as u64);
            let _ = chunk_headers(
                Cursor::new(file),
                layout.header_bytes,
                layout.header_bytes..file.len() as u64,
            );
        }
    }
    let mut samples = Vec::new();
    if let Ok(separated) = separate(Cursor::new(file), format, &mut samples) {
        let mut joined = Vec::new();
        join(&separated.headers, &samples[..], &mut joined).unwrap();
        assert_eq!(joined.len(), file.len());
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let segy = [&TEXT, input].concat();
    for (file, format) in [(input, Format::Su), (&segy[..], Format::Segy)] {
        examine(file, format);
        examine(file, Format::Detect);
    }
    let _ = join(input, input, io::sink());
});
