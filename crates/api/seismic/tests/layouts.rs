//! Files made byte by byte, for what segyio cannot write, and for damage.

mod made;

use gridspan_seismic::{By, Error, Format, chunk_headers, join, scan, separate};
use made::{File, gathers, layout};
use proptest::prelude::*;
use std::io::{Cursor, sink};

/// Three traces of 800, 560 and 760 bytes, with differing numbers of headers, and one trailer.
fn revision_2(big_endian: bool, trailers: i64) -> Vec<u8> {
    let file = File::segy(big_endian, [2, 0], 5).set(3507, 4, 2).set(3269, 4, 20);
    let file = file.set(3513, 8, 3).set(3521, 8, 6800).set(3529, 4, trailers).text(b"notes");
    let file = file.header().set(9, 4, 1).header().header().samples(20);
    let file = file.header().set(9, 4, 1).header().set(157, 2, 1).set(1, 8, 7).samples(20);
    let file = file.header().set(9, 4, 2).header().set(137, 4, 10).set(1, 8, 7).header();
    file.samples(10).text(b"trailer").bytes
}

#[test]
fn su_is_read_in_either_order_even_when_its_length_reads_well_in_both() {
    for big_endian in [true, false] {
        for samples in [1, 256, 257, 1000, 1024] {
            let file = File::su(big_endian).trace(1, samples).trace(2, samples).trace(2, samples);
            let bytes = 240 + 4 * samples as u64;
            let found = gathers(&file.bytes, "fldr").unwrap();
            assert_eq!(found, layout(0, &[(bytes, 1), (2 * bytes, 1)]));
            let mut values = Vec::new();
            separate(Cursor::new(&file.bytes), Format::Su, &mut values).unwrap();
            assert_eq!(values[..4], 1f32.to_le_bytes());
        }
    }
}

#[test]
fn an_su_file_in_which_nothing_shows_the_order_is_refused() {
    let mut file = File::su(true).header().set(115, 2, 257);
    file.bytes.extend([0x40, 0x11, 0x22, 0x40].repeat(257));
    let why = separate(Cursor::new(&file.bytes), Format::Su, &mut Vec::new()).err().unwrap();
    assert!(why.to_string().contains("big-endian and as little-endian"), "{why}");
}

#[test]
fn an_su_image_of_257_samples_is_read_in_its_own_order_whatever_its_interval() {
    // Its later traces' numbers, its samples, or only its round interval show the order.
    for (cdps, samples, interval) in [(1, 0, 0x2711), (0, 257, 0x2711), (0, 0, 10_000)] {
        for big_endian in [true, false] {
            let mut file = File::su(big_endian);
            for cdp in 0..3 {
                file = file.header().set(21, 4, cdp * cdps).set(115, 2, 257).set(117, 2, interval);
                let encode = if big_endian { f32::to_be_bytes } else { f32::to_le_bytes };
                let value = |at| if at < samples { (at as f32 / 9.0).sin() + 2.0 } else { 1.1 };
                file.bytes.extend((0..257).flat_map(|at| encode(value(at))));
            }
            let mut values = Vec::new();
            separate(Cursor::new(&file.bytes), Format::Su, &mut values).unwrap();
            let first: f32 = if samples > 0 { 2.0 } else { 1.1 };
            assert_eq!(values[..4], first.to_le_bytes(), "{cdps} {samples} {big_endian}");
        }
    }
}

#[test]
fn whole_numbers_short_intervals_and_vanishing_samples_do_not_hide_an_su_file_s_order() {
    let folds = |at: usize| (1 + at / 8 % 60) as f32;
    let fading = |at: usize| 1e-36 * 0.93f32.powi(at as i32);
    type Sample = fn(usize) -> f32;
    let cases: [(Sample, _); 4] = [(folds, 4000), (|_| 1.0, 250), (|_| 1.1, 250), (fading, 0)];
    for (value, interval) in cases {
        for big_endian in [true, false] {
            let mut file = File::su(big_endian).header().set(115, 2, 257).set(117, 2, interval);
            let encode = if big_endian { f32::to_be_bytes } else { f32::to_le_bytes };
            file.bytes.extend((0..257).map(value).flat_map(encode));
            let mut values = Vec::new();
            separate(Cursor::new(&file.bytes), Format::Su, &mut values).unwrap();
            assert_eq!(values[..4], value(0).to_le_bytes(), "{interval} {big_endian}");
        }
    }
}

#[test]
fn nor_does_a_blank_edge_or_a_length_that_is_ten_traces_when_swapped() {
    // The last has only its positions to tell, since its samples are all alike.
    for (samples, blank, step, slope) in [(257, 20, 0, 1e-3), (535, 0, 0, 1e-3), (257, 0, 25, 0.0)]
    {
        for (big_endian, interval) in [(false, 3125), (true, 0)] {
            let mut file = File::su(big_endian);
            let encode = if big_endian { f32::to_be_bytes } else { f32::to_le_bytes };
            for trace in 0..200 {
                file = file.header().set(81, 4, 1000 + step * trace);
                file = file.set(115, 2, samples).set(117, 2, interval);
                let value = |at| if trace < blank { 0.0 } else { 1.1 + at as f32 * slope };
                file.bytes.extend((0..samples).flat_map(|at| encode(value(at))));
            }
            let mut values = Vec::new();
            separate(Cursor::new(&file.bytes), Format::Su, &mut values).unwrap();
            let at = 4 * 100 * samples as usize;
            assert_eq!(values[at..at + 4], 1.1f32.to_le_bytes(), "{samples} {step} {big_endian}");
        }
    }
}

#[test]
fn an_interval_in_the_binary_header_alone_is_part_of_the_traces_positions() {
    let positions = |leading, own| {
        let file = File::segy(true, [1, 0], 5).set(3217, 2, leading).header();
        let file = file.set(115, 2, 10).set(117, 2, own).samples(10);
        gridspan_seismic::positions(Cursor::new(file.bytes), Format::Segy).unwrap()
    };
    assert_ne!(positions(2000, 0), positions(4000, 0));
    assert_eq!(positions(4000, 0), positions(4000, 4000));
}

#[test]
fn a_segy_file_whose_text_passes_for_the_start_of_an_su_file_is_still_segy() {
    let mut file = File::segy(true, [1, 0], 5);
    // Its text has a zero byte, and reads as a trace of ten samples with another header behind it.
    file = file.set(115, 2, 10).set(280 + 115, 2, 10).trace(1, 20).trace(2, 20);
    assert_eq!(gathers(&file.bytes, "fldr").unwrap(), layout(3600, &[(320, 2)]));
}

#[test]
fn traces_may_differ_in_length() {
    for (file, header_bytes) in [(File::su(true), 0), (File::segy(false, [1, 0], 5), 3600)] {
        let file = file.trace(1, 10).trace(1, 30).trace(2, 100).trace(3, 5);
        let expected = layout(header_bytes, &[(640, 2), (260, 1)]);
        assert_eq!(gathers(&file.bytes, "FieldRecord").unwrap(), expected);
    }
}

#[test]
fn every_sample_format_has_its_size() {
    let sizes = [(1, [8, 16]), (2, [3, 11]), (3, [7, 15]), (4, [2, 10]), (8, [6, 9]), (8, [12, 6])];
    for (size, code) in sizes.into_iter().flat_map(|(size, codes)| codes.map(|code| (size, code))) {
        let file = File::segy(true, [1, 0], code).set(3221, 2, 4).header().samples(size);
        assert_eq!(gathers(&file.bytes, "9").unwrap(), layout(3600, &[(240 + 4 * size as u64, 1)]));
        let summed = separate(Cursor::new(&file.bytes), Format::Segy, sink());
        assert!(matches!(summed, Err(Error::NotFloats(_))));
    }
}

#[test]
fn a_stanza_ends_a_variable_number_of_textual_headers() {
    let ebcdic = b"\x4d\x4d\xe2\xc5\xc7\x7a\x40\xc5\x95\x84\xe3\x85\xa7\xa3\x5d\x5d";
    let start = File::segy(true, [1, 0], 5).set(3505, 2, -1).text(b"((SEG: Location Data))");
    for stanza in [b"((SEG: EndText))", ebcdic] {
        let file = start.clone().text(stanza).trace(1, 10);
        assert_eq!(gathers(&file.bytes, "fldr").unwrap(), layout(10_000, &[(280, 1)]));
    }
    assert!(matches!(gathers(&start.trace(1, 10).bytes, "fldr"), Err(Error::InvalidSegy(_))));
}

#[test]
fn revision_2_has_additional_headers_and_trailers() {
    for file in [revision_2(true, 1), revision_2(false, 1), revision_2(true, -1)] {
        assert_eq!(gathers(&file, "fldr").unwrap(), layout(6800, &[(1360, 1), (760, 1)]));
        assert_eq!(gathers(&file, "241:8").unwrap(), layout(6800, &[(800, 1), (1320, 1)]));
        assert!(matches!(gathers(&file, "481:4"), Err(Error::KeyBeyondHeaders { trace: 2, .. })));
    }
    let file = File::segy(true, [2, 1], 5).set(3507, 2, 1).set(3509, 2, 9).set(3221, 2, 5);
    let file = file.header().header().samples(5);
    assert_eq!(gathers(&file.bytes, "fldr").unwrap(), layout(3600, &[(500, 1)]));
}

#[test]
fn a_chunk_behind_its_headers_is_a_valid_file() {
    let file = revision_2(true, 1);
    let mut chunk = chunk_headers(Cursor::new(&file), 6800, 6800..8160).unwrap();
    chunk.extend(&file[6800..][..1360]);
    assert_eq!(gathers(&chunk, "fldr").unwrap(), layout(6800, &[(1360, 1)]));
}

#[test]
fn truncation_is_reported() {
    let file = File::segy(true, [1, 0], 5).trace(1, 10).trace(1, 10).bytes;
    let message = gathers(&file[..4150], "fldr").unwrap_err().to_string();
    assert_eq!(message, "it is truncated: trace 2, at byte 3880, needs 280 bytes and 270 are left");
    let counted = revision_2(true, 1);
    for length in 0..counted.len() {
        assert!(gathers(&counted[..length], "fldr").is_err(), "{length} bytes passed");
    }
}

#[test]
fn a_wrong_key_is_refused() {
    for key in ["", "shot", "0:4", "9:0", "9:9", "10", "99999999999999999999:4"] {
        assert!(matches!(gathers(&[], key), Err(Error::UnknownKey(_))), "{key}");
    }
}

#[test]
fn joining_undoes_separating_and_needs_exactly_the_samples() {
    for file in [revision_2(true, -1), File::su(false).trace(1, 5000).trace(2, 5000).bytes] {
        let (mut samples, mut joined) = (Vec::new(), Vec::new());
        let kept = separate(Cursor::new(&file), Format::Detect, &mut samples).unwrap();
        assert_eq!(4 * kept.samples, samples.len() as u64);
        join(&kept.headers, &samples[..], &mut joined).unwrap();
        assert_eq!(joined, file);
        for wrong in [&samples[4..], &samples.repeat(2)] {
            assert!(matches!(join(&kept.headers, wrong, sink()), Err(Error::WrongSampleCount)));
        }
    }
}

fn damage(mut bytes: Vec<u8>, changes: &[(usize, u8)]) -> Vec<u8> {
    changes.iter().for_each(|&(offset, value)| bytes[offset] = value);
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn damage_never_panics_or_puts_a_chunk_outside_the_file(
        changes in prop::collection::vec(
            (prop_oneof![3220..3272usize, 3500..3532usize, 6800..8920usize], prop_oneof![0..3u8, Just(255), any::<u8>()]),
            1..6,
        ),
        (format, start) in prop::sample::select(&[(Format::Detect, 0), (Format::Detect, 6800), (Format::Su, 6800)]),
    ) {
        let file = &damage(revision_2(true, 1), &changes)[start..];
        if let Ok(found) = scan(Cursor::new(file), format, By::Key("fldr".parse()?)) {
            let bytes: u64 = found.chunks.iter().map(|run| run.bytes * run.repeat).sum();
            prop_assert!(found.header_bytes + bytes <= file.len() as u64);
        }
        let mut samples = Vec::new();
        if let Ok(kept) = separate(Cursor::new(file), format, &mut samples) {
            join(&kept.headers, &samples[..], sink())?;
            let changes: Vec<_> = changes.iter().map(|&(at, value)| (at % 17, value)).collect();
            let _ = join(&damage(kept.headers, &changes), &samples[..], sink());
        }
    }
}

#[test]
fn traces_of_different_files_are_sorted_by_their_positions_whatever_their_scalars() {
    let rank = |(scalar, x): (i64, i64)| {
        let file = File::segy(true, [1, 0], 5).trace(1, 10).set(71, 2, scalar).set(81, 4, x);
        let mut numbers = Vec::new();
        let note = |value: gridspan_seismic::Value, _: &[u8]| {
            numbers.extend(value.numbers());
            Ok(())
        };
        let file = std::io::Cursor::new(file.bytes);
        gridspan_seismic::each_trace(file, Format::Segy, "gx".parse().unwrap(), note).unwrap();
        numbers
    };
    let ascending =
        [(10, -2), (1, -3), (-10, -4), (0, 0), (-10, 125), (1, 124), (100, 2)].map(rank);
    assert!(ascending.is_sorted_by(|one, next| one < next), "{ascending:?}");
    assert_eq!(rank((-10, 1250)), rank((1, 125)));
}

#[test]
fn a_key_is_refused_only_where_its_scalars_would_join_two_positions_or_part_one() {
    let file = |shots: [(i64, i64); 2]| {
        let add = |file: File, (scalar, x)| file.trace(1, 10).set(71, 2, scalar).set(73, 4, x);
        shots.into_iter().fold(File::segy(true, [1, 0], 5), add).bytes
    };
    for shots in [[(-10, 125), (1, 125)], [(-10, 1250), (1, 125)]] {
        let refusal = gathers(&file(shots), "sx");
        assert!(matches!(refusal, Err(Error::ScalarsDiffer { trace: 2, .. })), "{refusal:?}");
        gathers(&file(shots), "73:4").unwrap();
    }
    let apart = gathers(&file([(-10, 125), (1, 126)]), "sx").unwrap();
    assert_eq!(apart, layout(3600, &[(280, 2)]));
    let together = gathers(&file([(0, 125), (1, 125)]), "sx").unwrap();
    assert_eq!(together, layout(3600, &[(560, 1)]));
}
