//! An SU file is bare SEG-Y traces of IEEE floats, in the byte order of whoever wrote them. Nothing
//! declares that order, so both are tried.

use crate::Error;
use crate::order::{ByteOrder, Field};
use crate::traces::{IEEE_FLOAT, Shape, TRACE_HEADER_BYTES, TRACE_SAMPLES, read_at};
use std::cmp::Reverse;
use std::io::{Read, Seek};

/// Enough that samples cannot pass for headers by chance, and few enough to cost nothing.
const TRACES_TRIED: usize = 16;
const SAMPLE_BYTES: u64 = 4;
const INTERVAL: Field = Field::at(117, 2);
/// tracl, tracr, fldr, tracf, cdp and trid: small numbers, when read in the right order.
const COUNTERS: [Field; 6] = [
    Field::at(1, 4),
    Field::at(5, 4),
    Field::at(9, 4),
    Field::at(13, 4),
    Field::at(21, 4),
    Field::at(29, 2),
];

/// The file's likelier shape, and whether anything beyond the first header bears it out.
pub(crate) fn shape(
    file: &mut (impl Read + Seek),
    file_bytes: u64,
) -> Result<(Shape, bool), Error> {
    let big = weigh(file, file_bytes, ByteOrder::Big)?;
    let little = weigh(file, file_bytes, ByteOrder::Little)?;
    let shape = Shape {
        order: if big > little { ByteOrder::Big } else { ByteOrder::Little },
        sample_format: IEEE_FLOAT,
        sample_bytes: SAMPLE_BYTES,
        samples: 0,
        fixed_length: false,
        interval: 0,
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
    /// Decides when the length reads the same both ways, as 257 and 514 do.
    magnitude: Reverse<u64>,
}

fn weigh(
    file: &mut (impl Read + Seek),
    file_bytes: u64,
    order: ByteOrder,
) -> Result<Evidence, Error> {
    let mut evidence = Evidence::default();
    let mut first = None;
    let mut offset = 0;
    for _ in 0..TRACES_TRIED {
        if offset + TRACE_HEADER_BYTES as u64 > file_bytes {
            evidence.agreements += 2 * u32::from(offset == file_bytes);
            break;
        }
        let header = read_at::<TRACE_HEADER_BYTES>(file, offset)?;
        let [samples, interval] = [TRACE_SAMPLES, INTERVAL].map(|at| order.unsigned(&header, at));
        if samples == 0 {
            break;
        }
        if let Some((first_samples, first_interval)) = first {
            evidence.agreements += u32::from(samples == first_samples);
            evidence.agreements += u32::from(interval == first_interval);
        } else {
            first = Some((samples, interval));
            let counters = COUNTERS.map(|at| order.signed(&header, at).unsigned_abs());
            evidence.magnitude = Reverse(counters.iter().sum::<u64>() + interval);
        }
        offset += TRACE_HEADER_BYTES as u64 + samples * SAMPLE_BYTES;
    }
    Ok(evidence)
}
