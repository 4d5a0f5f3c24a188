//! What header words mean, and when they are believed.

mod made;

use gridspan_seismic::{
    By, Error, Format, body, chunk_headers, first_key, join, positions, revive, scan, separate,
};
use made::{File, gathers, layout};
use std::io::Cursor;

/// Each is a first byte, a width and a value.
type Words<'a> = &'a [(usize, usize, i64)];

const REVISION_1: (usize, usize, i64) = (3501, 2, 0x100);
const REVISION_2: (usize, usize, i64) = (3501, 2, 0x200);

fn with(file: File, words: Words) -> File {
    words.iter().fold(file, |file, &(byte, width, value)| file.set(byte, width, value))
}

fn leading(words: Words) -> File {
    with(File::segy(true, [0, 0], 5).set(3217, 2, 4000), words)
}

/// Shots of ten traces, which have `samples` whatever their headers say.
fn shots(mut file: File, count: i64, samples: i64, words: Words) -> File {
    for trace in 0..10 * count {
        file = with(file.trace(1 + trace / 10, samples), words);
    }
    file
}

fn refusal(file: &[u8], format: Format) -> String {
    let by = By::Traces(7.try_into().unwrap());
    scan(Cursor::new(file), format, by).unwrap_err().to_string()
}

#[test]
fn a_word_that_the_traces_belie_is_not_believed_nor_passed_on_to_kernels() {
    let blank: Words = &[(115, 4, 0)];
    // What the binary header says, what the traces' say, the true length and the number of shots.
    let cases: [(Words, Words, i64, i64); 14] = [
        (&[(3221, 2, 340), (3505, 2, 1)], &[], 340, 4),
        (&[(3221, 2, 340), (3505, 2, 1), REVISION_1], &[], 340, 4),
        (&[(3221, 2, 340), (3505, 2, -1)], &[], 340, 4),
        (&[(3221, 2, 340), (3505, 2, -77)], &[], 340, 4),
        (&[(3221, 2, 340), (3505, 2, 30_000)], blank, 340, 4),
        (&[(3221, 2, 340), (3521, 8, 6800), REVISION_2], &[], 340, 4),
        (&[(3221, 2, 500), REVISION_1], &[(115, 2, 2001)], 500, 4),
        // Two traces of 500 samples are as long as one of 1,060.
        (&[(3221, 2, 500), REVISION_1], &[(115, 2, 1060)], 500, 4),
        (&[(3221, 2, 1060)], &[], 500, 4),
        (&[(3221, 2, 99)], &[], 100, 4),
        // And 1,590 of 100 samples are as long as 1,600 of 99.
        (&[(3221, 2, 99)], &[], 100, 159),
        (&[(3221, 2, 500), (3503, 2, 1), (3269, 4, (1 << 31) + 5), REVISION_2], &[], 500, 4),
        (&[(3221, 2, 500), (3269, 4, 123_456), REVISION_2], blank, 500, 4),
        (&[(3221, 2, 50), (3507, 4, 3), REVISION_2], &[], 50, 4),
    ];
    for (binary, own, samples, count) in cases {
        let file = shots(leading(binary), count, samples, own).bytes;
        let expected = layout(3600, &[(10 * (240 + 4 * samples as u64), count as u64)]);
        let found = gathers(&file, "fldr").map_err(|error| error.to_string());
        assert_eq!(found, Ok(expected), "{binary:?} {own:?}");
        let headers = chunk_headers(Cursor::new(&file), 3600, 3600..file.len() as u64).unwrap();
        assert_eq!(headers[3220..3222], (samples as u16).to_be_bytes(), "{binary:?}");
        let counts = [&headers[3268..3272], &headers[3504..3532]].concat();
        assert_eq!(counts, [0; 32], "{binary:?}");
    }
}

#[test]
fn sound_headers_reach_kernels_unchanged_whatever_their_extended_text_holds() {
    let texts: [&[u8]; 3] = [b"notes\r\n", &[0; 3200], b"((Vendor: Picture))\x01\x02\x03"];
    for text in texts.into_iter().chain([&b"\x01 is no text"[..]]) {
        let file = shots(leading(&[(3221, 2, 340), (3505, 2, 1)]).text(text), 2, 340, &[]).bytes;
        assert_eq!(gathers(&file, "fldr").unwrap(), layout(6800, &[(16_000, 2)]));
        assert_eq!(chunk_headers(Cursor::new(&file), 6800, 6800..22_800).unwrap(), file[..6800]);
    }
}

#[test]
fn a_file_that_can_be_read_in_two_ways_or_in_none_is_refused_with_both_named() {
    let survey = |binary: Words, own: Words| shots(leading(binary), 2, 340, own).bytes;
    let sound = survey(&[(3221, 2, 340)], &[]);
    // Its leading headers are as long as ten traces.
    let short = shots(leading(&[(3221, 2, 30)]), 3, 30, &[]).bytes;
    let cases = [
        (survey(&[(3221, 2, 340), (3505, 2, 1)], &[(115, 4, 0)]), ["byte 3600", "byte 6800"]),
        (survey(&[(3221, 2, 340), (3529, 4, 1), REVISION_2], &[]), ["truncated", "no trailers"]),
        (survey(&[(3221, 2, 300)], &[(115, 2, 350)]), ["300 at byte 3221", "350 in the first"]),
        (survey(&[(3221, 2, 140)], &[(115, 2, 0)]), ["140 samples", "trace 2 should begin"]),
        (survey(&[(3221, 2, 340), (3297, 4, 0x0403_0201)], &[]), ["little-endian", "big-endian"]),
        (survey(&[(3225, 2, 0x500), (3297, 4, 0x0201_0403)], &[]), ["in pairs", "3297"]),
        (short.repeat(2), ["trace 31 should begin", "several files"]),
        (sound[..sound.len() - 7].to_vec(), ["truncated", "trace 20"]),
    ];
    for (file, words) in cases {
        let said = refusal(&file, Format::Detect);
        assert!(words.iter().all(|word| said.contains(word)), "{words:?}: {said}");
    }
    assert_eq!(refusal(&sound, Format::Su), "it is SEG-Y, not SU");
    assert_eq!(refusal(&sound[3600..], Format::Segy), "it is SU, not SEG-Y");
}

#[test]
fn long_traces_are_read_whatever_is_left_of_their_length_in_the_short_words() {
    for short in [70_000 % 65_536, 32_767, 0] {
        for traces in [1, 3] {
            let mut file = leading(&[(3221, 2, short), (3269, 4, 70_000), REVISION_2]);
            for shot in 1..=traces {
                file = file.header().set(9, 4, shot).set(115, 2, short).samples(70_000);
            }
            let expected = layout(3600, &[(280_240, traces as u64)]);
            assert_eq!(gathers(&file.bytes, "fldr").unwrap(), expected, "{short}");
        }
    }
}

#[test]
fn a_key_has_its_value_from_the_extension_however_that_is_counted() {
    for count in [(3507, 4, 1), (3507, 2, 1)] {
        let mut file = leading(&[(3221, 2, 5), count, REVISION_2]);
        for trace in 0..6 {
            file = file.header().header().set(17, 8, 5_000_000_000 + trace / 2).samples(5);
        }
        assert_eq!(gathers(&file.bytes, "fldr").unwrap(), layout(3600, &[(1000, 3)]));
        let first = first_key(Cursor::new(&file.bytes), Format::Segy, By::key("fldr").unwrap());
        assert_eq!(first.unwrap().to_string(), "5000000000");
    }
}

#[test]
fn a_gather_ends_where_any_of_the_keys_changes() {
    let mut file = File::su(false);
    for (inline, crossline) in [(1, 1), (1, 1), (1, 2), (2, 2), (2, 1)] {
        file = file.header().set(189, 4, inline).set(193, 4, crossline).set(115, 2, 10).samples(10);
    }
    assert_eq!(gathers(&file.bytes, "iline, 193:4").unwrap(), layout(0, &[(560, 1), (280, 3)]));
    let again = gathers(&file.bytes.repeat(2), "iline,xline").unwrap_err().to_string();
    assert!(again.contains("the value 1,1 comes back at trace 6"), "{again}");
    for key in ["iline,", "iline,shot", "1,5,9,13,17"] {
        assert!(matches!(gathers(&[], key), Err(Error::UnknownKey(_))), "{key}");
    }
}

#[test]
fn shots_with_no_number_are_refused_and_a_shot_numbered_0_is_not() {
    let shot = |file, place| shots(file, 1, 10, &[(9, 4, 0), (73, 4, place)]);
    let one = shot(File::su(true), 100);
    assert_eq!(gathers(&one.bytes, "fldr").unwrap(), layout(0, &[(2800, 1)]));
    let two = shot(one, 200).bytes;
    for key in ["fldr", "fldr:unsorted"] {
        let found = scan(Cursor::new(&two), Format::Su, By::key(key).unwrap());
        assert!(matches!(found, Err(Error::KeyNeverSet { other: "sx", trace: 11 })), "{found:?}");
    }
}

/// What its binary header says, what all its traces' say, and a word that counts 1, 2, 3.
type Image<'a> = (Words<'a>, Words<'a>, Option<usize>);

fn image((binary, own, counter): Image) -> Cursor<Vec<u8>> {
    let mut file = with(leading(&[(3221, 2, 5)]), binary);
    for number in 1..=3 {
        let header = with(file.header(), own);
        file = counter.iter().fold(header, |file, byte| file.set(*byte, 4, number)).samples(5);
    }
    Cursor::new(file.bytes)
}

#[test]
fn traces_are_alike_if_their_headers_mean_the_same() {
    let exact = |interval: f64| [(3273, 8, interval.to_bits() as i64), REVISION_2];
    let (fine, coarse) = (exact(62.5), exact(125.0));
    let (cdp, receiver, offset) = (Some(21), Some(81), Some(37));
    let cases: [(Image, Image, bool); 16] = [
        ((&[], &[(73, 4, 100)], None), (&[], &[(73, 4, 5000)], None), false),
        ((&[], &[(181, 4, 1000)], None), (&[], &[(181, 4, 1000), (71, 2, -100)], None), false),
        ((&[], &[(181, 4, 10)], None), (&[], &[(181, 4, 1000), (71, 2, -100)], None), true),
        ((&[], &[(181, 4, 10)], None), (&[], &[(181, 4, 10), (89, 2, 2)], None), false),
        ((&[], &[(109, 2, 100)], cdp), (&[], &[(109, 2, 100), (215, 2, -10)], cdp), false),
        ((&[], &[(109, 2, 10)], cdp), (&[], &[(109, 2, 100), (215, 2, -10)], cdp), true),
        ((&[], &[(109, 2, 10)], cdp), (&[], &[(109, 2, 10), (215, 2, 777)], cdp), true),
        ((&fine, &[], cdp), (&coarse, &[], cdp), false),
        ((&fine, &[], cdp), (&fine, &[(117, 2, 62)], cdp), true),
        ((&[(3255, 2, 1)], &[], cdp), (&[(3255, 2, 2)], &[], cdp), false),
        ((&[(3255, 2, 1)], &[], cdp), (&[], &[], cdp), true),
        ((&[], &[], cdp), (&[], &[(169, 2, 3)], cdp), false),
        // What a migration leaves of its shot, and shots into the same receivers.
        ((&[], &[(73, 4, 1), (81, 4, 1)], cdp), (&[], &[(73, 4, 2), (81, 4, 2)], cdp), true),
        ((&[], &[(73, 4, 1)], receiver), (&[], &[(73, 4, 2)], receiver), true),
        // Within one cdp only the offset places a trace.
        ((&[], &[(21, 4, 7)], offset), (&[], &[(21, 4, 7)], None), false),
        ((&[], &[(21, 4, 7), (81, 4, 1)], offset), (&[], &[(21, 4, 7), (81, 4, 2)], offset), true),
    ];
    for (one, other, are_alike) in cases {
        let words = [one, other].map(|file| positions(image(file), Format::Segy).unwrap());
        assert_eq!(words[0] == words[1], are_alike, "{one:?} {other:?}: {words:#?}");
    }
    let encoding = |binary| body(image((binary, &[], None)), Format::Segy).unwrap().encoding;
    assert_ne!(encoding(&fine), encoding(&coarse));
    assert_ne!(encoding(&[(3255, 2, 1)]), encoding(&[(3255, 2, 2)]));
}

#[test]
fn a_trace_is_dead_only_if_it_is_dead_in_both_files() {
    let file = |big_endian, kinds: [i64; 5]| {
        let trace = |file: File, kind| file.header().set(29, 2, kind).set(115, 2, 4).samples(4);
        kinds.into_iter().fold(File::segy(big_endian, [1, 0], 5), trace).bytes
    };
    let mut samples = Vec::new();
    let first = separate(Cursor::new(file(true, [1, 2, 2, 3, 12])), Format::Segy, &mut samples);
    let later = separate(Cursor::new(file(false, [2, 1, 3, 0, 1])), Format::Segy, Vec::new());
    let (mut headers, mut joined) = (first.unwrap().headers, Vec::new());
    revive(&mut headers, &later.unwrap().headers).unwrap();
    join(&headers, &samples[..], &mut joined).unwrap();
    assert_eq!(joined, file(true, [1, 1, 2, 0, 12]));
}

#[test]
fn a_chunk_and_a_sum_state_the_length_and_the_interval_of_their_own_traces() {
    let stale = || leading(&[(3221, 2, 150), REVISION_1]);
    let first = shots(stale(), 1, 100, &[]);
    let middle = first.bytes.len() as u64;
    let survey = shots(first.clone(), 1, 75, &[(117, 2, 8000)]).bytes;
    let stating =
        |samples, interval| with(stale(), &[(3221, 2, samples), (3217, 2, interval)]).bytes;
    let headers = |chunk| chunk_headers(Cursor::new(&survey), 3600, chunk).unwrap();
    assert!(headers(3600..middle) == stating(100, 4000));
    assert!(headers(middle..survey.len() as u64) == stating(75, 8000));
    assert!(headers(3600..survey.len() as u64) == stale().bytes);

    let mut samples = Vec::new();
    let kept = separate(Cursor::new(&first.bytes), Format::Segy, &mut samples).unwrap();
    let mut sum = Vec::new();
    join(&kept.headers, &samples[..], &mut sum).unwrap();
    assert!(sum == [&stating(100, 4000), &first.bytes[3600..]].concat());
}

#[test]
fn outputs_are_alike_by_all_of_their_traces_and_not_by_their_writer() {
    let encoding =
        |file: File| body(Cursor::new(file.bytes), Format::Segy).unwrap().encoding.unwrap();
    let varying = || leading(&[(3221, 2, 100), REVISION_1]);
    let fixed = || leading(&[(3221, 2, 100)]);
    let usual = shots(varying(), 2, 100, &[]);
    assert_eq!(encoding(shots(fixed(), 1, 100, &[])), encoding(usual.clone()));
    for other in [
        shots(varying(), 1, 50, &[]),
        shots(varying(), 1, 100, &[(117, 2, 2000)]),
        shots(usual.clone(), 1, 100, &[(117, 2, 2000)]),
        shots(fixed(), 1, 100, &[(115, 2, 7)]),
    ] {
        assert_ne!(encoding(other), encoding(usual.clone()));
    }
    let ragged = encoding(shots(usual.clone(), 1, 50, &[]));
    assert!(gridspan_seismic::are_alike(&encoding(usual.clone()), &ragged));
    assert!(!gridspan_seismic::are_alike(&ragged, &encoding(usual.clone())));
    let stored_by_0_5 = "big-endian traces of exactly 100 samples in format 5, 4000 microseconds apart, \
                         with 0 additional headers, in metres";
    assert!(gridspan_seismic::are_alike(stored_by_0_5, &encoding(usual)));
}

#[test]
fn a_binary_header_that_lacks_a_figure_does_not_stand_before_traces_that_may_need_it() {
    let encoding =
        |file: File| body(Cursor::new(file.bytes), Format::Segy).unwrap().encoding.unwrap();
    let needing = encoding(shots(leading(&[(3221, 2, 100), REVISION_1]), 1, 100, &[(115, 4, 0)]));
    for lacking in [&[REVISION_1][..], &[(3221, 2, 100), (3217, 2, 0), REVISION_1]] {
        let lacking = encoding(shots(leading(lacking), 1, 100, &[]));
        assert!(!gridspan_seismic::are_alike(&needing, &lacking), "{lacking}");
        assert!(gridspan_seismic::are_alike(&lacking, &needing), "{lacking}");
        let stating = encoding(shots(leading(&[(3221, 2, 100), REVISION_1]), 1, 100, &[]));
        assert!(gridspan_seismic::are_alike(&stating, &lacking), "{lacking}");
        let both = gridspan_seismic::with_traces_of(stating, &needing);
        assert!(!gridspan_seismic::are_alike(&both, &lacking), "{both}");
    }
}

#[test]
fn a_stray_control_code_does_not_make_traces_of_an_extended_header() {
    let text = leading(&[(3221, 2, 100), (3505, 2, 1)]).text(b"12.5 \x66\x08 25 m");
    let file = shots(text, 2, 100, &[(115, 4, 0)]).bytes;
    assert_eq!(gathers(&file, "fldr").unwrap(), layout(6800, &[(6400, 2)]));
}
