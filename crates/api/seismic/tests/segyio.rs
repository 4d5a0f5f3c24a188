//! Boundaries and samples, checked against the ecosystem's own reader.

use gridspan_seismic::{By, Format, Layout, chunk_headers, join, scan, separate};
use std::fs::{self, File};
use std::io::Cursor;
use std::process::Command;
use tempfile::NamedTempFile;

/// As in segyio_oracle.py.
const SAMPLES: u64 = 37;

struct Survey {
    file: NamedTempFile,
    endian: &'static str,
}

impl Survey {
    fn empty(endian: &'static str) -> Self {
        Self { file: NamedTempFile::new().unwrap(), endian }
    }

    fn new(endian: &'static str, format: &str, extended_headers: &str) -> Self {
        let survey = Self::empty(endian);
        survey.segyio("write", &[format, extended_headers]);
        survey
    }

    fn segyio(&self, verb: &str, arguments: &[&str]) -> Vec<u8> {
        // The system's interpreter is the one that sees the system's python3-segyio.
        let mut command = Command::new("/usr/bin/python3");
        command.args(["tests/segyio_oracle.py", verb]).arg(self.file.path()).arg(self.endian);
        let output = command.args(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    fn open(&self) -> File {
        self.file.reopen().unwrap()
    }
}

fn chunk_sizes(layout: &Layout) -> Vec<u64> {
    layout.chunks.iter().flat_map(|run| vec![run.bytes; run.repeat as usize]).collect()
}

/// The keys whose values are multiplied by a scalar.
const SCALED: &str = "gelev ReceiverGroupElevation selev SourceSurfaceElevation sdepth SourceDepth
    gdel ReceiverDatumElevation sdel SourceDatumElevation swdep SourceWaterDepth gwdep GroupWaterDepth
    sx SourceX sy SourceY gx GroupX gy GroupY cdpx CDP_X cdpy CDP_Y";

#[test]
fn every_key_splits_where_segyio_sees_it_change() {
    for (endian, format, sample_bytes, texts) in
        [("big", "1", 4, 0), ("little", "5", 4, 2), ("big", "3", 2, 1), ("little", "8", 1, 0)]
    {
        let survey = Survey::new(endian, format, &texts.to_string());
        let expected = String::from_utf8(survey.segyio("gathers", &[])).unwrap();
        assert!(expected.lines().count() > 170);
        // segyio gives bare numbers, which stand for positions only while their scalars stay the same.
        let written = fs::read(&survey.file).unwrap();
        let mut unscaled = written.clone();
        let traces = &mut unscaled[(3600 + 3200 * texts) as usize..];
        for trace in traces.chunks_mut((240 + SAMPLES * sample_bytes) as usize) {
            trace[68..72].fill(0);
        }
        for line in expected.lines() {
            let (key, traces) = line.split_once(' ').unwrap();
            let bytes =
                |traces: &str| traces.parse::<u64>().unwrap() * (240 + SAMPLES * sample_bytes);
            let is_scaled = SCALED.split_whitespace().any(|name| name == key);
            let file = Cursor::new(if is_scaled { &unscaled } else { &written });
            let layout = scan(file, Format::Detect, By::Key(key.parse().unwrap())).unwrap();
            assert_eq!(layout.header_bytes, 3600 + 3200 * texts);
            assert_eq!(
                chunk_sizes(&layout),
                traces.split(' ').map(bytes).collect::<Vec<_>>(),
                "{key}"
            );
        }
    }
}

#[test]
fn segyio_reads_the_chunks_and_finds_the_whole_survey_in_them() {
    let survey = Survey::new("big", "1", "1");
    let layout = scan(survey.open(), Format::Segy, By::Traces(40.try_into().unwrap())).unwrap();
    assert_eq!(chunk_sizes(&layout), [40, 40, 10].map(|traces| traces * (240 + 4 * SAMPLES)));
    let headers = chunk_headers(survey.open(), layout.header_bytes, 0..0).unwrap();
    let bytes = fs::read(&survey.file).unwrap();
    let (mut rest, mut samples) = (&bytes[headers.len()..], Vec::new());
    for size in chunk_sizes(&layout) {
        let chunk = Survey::empty("big");
        fs::write(&chunk.file, [&headers, rest.split_off(..size as usize).unwrap()].concat())
            .unwrap();
        samples.extend(chunk.segyio("samples", &[]));
    }
    assert_eq!(samples, survey.segyio("samples", &[]));
}

#[test]
fn samples_come_out_as_segyio_reads_them_and_go_back_unchanged() {
    for (endian, format) in [("big", "1"), ("little", "1"), ("big", "5"), ("little", "5")] {
        let survey = Survey::new(endian, format, "1");
        let (mut samples, mut joined) = (Vec::new(), Vec::new());
        let kept = separate(survey.open(), Format::Detect, &mut samples).unwrap();
        assert_eq!(samples, survey.segyio("samples", &[]));
        join(&kept.headers, &samples[..], &mut joined).unwrap();
        assert_eq!(joined, fs::read(&survey.file).unwrap());
    }
}
