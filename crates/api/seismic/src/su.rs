//! An SU file is bare SEG-Y traces of IEEE floats, in the byte order of whoever wrote them. Nothing
//! declares that order, so both are tried.

use crate::Error;
use crate::order::{ByteOrder, Field};
use crate::traces::{
    IEEE_FLOAT, Shape, TRACE_HEADER_BYTES, TRACE_INTERVAL, TRACE_SAMPLES, read_at,
};
use std::cmp::Reverse;
use std::io::{Read, Seek};

/// Enough that samples cannot pass for headers by chance, and few enough to cost nothing.
const TRACES_TRIED: usize = 16;
/// Where only the samples can tell, the search goes on past an image's blank edge until it has so many.
const SAMPLES_TRIED: u64 = 4096;
const SAMPLE_BYTES: u64 = 4;
/// Whole numbers, swapped, are all vanishingly small, and so would seem smooth. Such a sample counts
/// for more than real data jumps, and for less than noise does, which is about 85.
const TINY_SAMPLE: u64 = 16;
/// tracl, tracr, fldr, tracf, cdp and trid: small numbers, when read in the right order.
const COUNTERS: [Field; 6] = [
    Field::at(1, 4),
    Field::at(5, 4),
    Field::at(9, 4),
    Field::at(13, 4),
    Field::at(21, 4),
    Field::at(29, 2),
];

/// offset, sx, sy, gx and gy: they move in small steps, when read in the right order.
const POSITIONS: [Field; 5] =
    [Field::at(37, 4), Field::at(73, 4), Field::at(77, 4), Field::at(81, 4), Field::at(85, 4)];

/// The file's likelier shape, and whether anything beyond the first header bears it out.
pub(crate) fn shape(
    file: &mut (impl Read + Seek),
    file_bytes: u64,
) -> Result<(Shape, bool), Error> {
    let big = weigh(file, file_bytes, ByteOrder::Big)?;
    let little = weigh(file, file_bytes, ByteOrder::Little)?;
    if big == little && big.agreements > 0 {
        return Err(Error::EitherOrder);
    }
    let shape = Shape {
        order: if big > little { ByteOrder::Big } else { ByteOrder::Little },
        sample_format: IEEE_FLOAT,
        sample_bytes: SAMPLE_BYTES,
        samples: 0,
        fixed_length: false,
        interval: 0.0,
        is_in_feet: false,
        first_sampling: None,
        additional_headers: 0,
        first_trace: 0,
        end: file_bytes,
        promised_traces: None,
        uncounted_trailers: false,
    };
    Ok((shape, big.max(little).agreements > 0))
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Evidence {
    /// How often a trace's length led to a header like the first, or to the file's very end.
    agreements: u32,
    /// If both lengths lead from header to header, the longer has skipped some: ten traces of 535
    /// samples are as long as one of 5,890, which has the same two bytes.
    confirmed_length: Reverse<u64>,
    /// This and the rest decide, in turn, when the length reads the same both ways, as 257 and 514 do.
    counters: Reverse<u64>,
    /// How far the samples' exponents jump. In the wrong order they are the mantissas' noise.
    roughness: Reverse<u64>,
    /// How far the positions move from trace to trace.
    steps: Reverse<u64>,
    /// People choose round intervals: 10,000 and not 4,135, which has the same two bytes.
    interval_zeros: usize,
    interval: Reverse<u64>,
}

fn weigh(
    file: &mut (impl Read + Seek),
    file_bytes: u64,
    order: ByteOrder,
) -> Result<Evidence, Error> {
    let mut evidence = Evidence::default();
    let mut first = None;
    let mut offset = 0;
    let mut earlier_positions = None;
    for _ in 0..TRACES_TRIED {
        if offset + TRACE_HEADER_BYTES as u64 > file_bytes {
            evidence.agreements += 2 * u32::from(offset == file_bytes);
            break;
        }
        let header = read_at::<TRACE_HEADER_BYTES>(file, offset)?;
        let [samples, interval] =
            [TRACE_SAMPLES, TRACE_INTERVAL].map(|at| order.unsigned(&header, at));
        if samples == 0 {
            break;
        }
        if let Some((first_samples, first_interval)) = first {
            evidence.agreements += u32::from(samples == first_samples);
            evidence.agreements += u32::from(interval == first_interval);
            if samples == first_samples {
                evidence.confirmed_length = Reverse(samples);
            }
        } else {
            first = Some((samples, interval));
            evidence.interval = Reverse(interval);
            // A short interval, swapped, is a multiple of 256 and may look round: 250 gives 64,000.
            let is_round = |round: &&u64| interval % **round == 0 && interval % 256 != 0;
            evidence.interval_zeros = [10, 100, 1000].iter().filter(is_round).count();
        }
        let counters = COUNTERS.map(|at| order.signed(&header, at).unsigned_abs());
        evidence.counters.0 += counters.iter().sum::<u64>();
        let positions = POSITIONS.map(|at| order.signed(&header, at));
        let earlier = earlier_positions.replace(positions).unwrap_or(positions);
        evidence.steps.0 += earlier.iter().zip(positions).map(|(a, b)| a.abs_diff(b)).sum::<u64>();
        offset += TRACE_HEADER_BYTES as u64 + samples * SAMPLE_BYTES;
    }
    evidence.roughness.0 = roughness(file, file_bytes, order)?;
    Ok(evidence)
}

/// Of the first traces that are not blank, as far as their lengths read the same both ways.
fn roughness(
    file: &mut (impl Read + Seek),
    file_bytes: u64,
    order: ByteOrder,
) -> Result<u64, Error> {
    let mut roughness = 0;
    let mut weighed = 0;
    let mut offset = 0;
    while weighed < SAMPLES_TRIED && offset + TRACE_HEADER_BYTES as u64 <= file_bytes {
        let samples = order.unsigned(&read_at::<TRACE_HEADER_BYTES>(file, offset)?, TRACE_SAMPLES);
        if samples == 0 || samples >> 8 != samples & 0xff {
            break;
        }
        let exponents = exponents(file, samples, order)?;
        roughness += exponents.windows(2).map(|pair| pair[0].abs_diff(pair[1])).sum::<u64>();
        roughness += TINY_SAMPLE * exponents.iter().filter(|&&it| it <= 1).count() as u64;
        weighed += exponents.len() as u64;
        offset += TRACE_HEADER_BYTES as u64 + samples * SAMPLE_BYTES;
    }
    Ok(roughness)
}

/// Of the samples that come next in the file. Zeros read the same both ways, and are left out.
fn exponents(file: &mut impl Read, samples: u64, order: ByteOrder) -> Result<Vec<u64>, Error> {
    let mut bytes = Vec::new();
    file.take(samples * SAMPLE_BYTES).read_to_end(&mut bytes)?;
    let words = bytes.chunks_exact(SAMPLE_BYTES as usize);
    let words = words.map(|sample| order.unsigned(sample, Field::at(1, 4)));
    Ok(words.filter(|&it| it != 0).map(|it| it >> 23 & 0xff).collect())
}
