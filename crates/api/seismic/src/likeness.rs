//! What two files must have in common before their traces are added, or put in one file.
//!
//! Each function describes a file in words. Two files fit together if the words are the same, and
//! otherwise the words tell the user what differs.

use std::io::{Read, Seek};
use std::ops::Range;

use crate::order::{ByteOrder, Field};
use crate::traces::{Shape, Traces};
use crate::{Error, Format};

const CDP: Field = Field::at(21, 4);
const INTERVAL: Field = Field::at(117, 2);
/// cdp, delrt and dt, and then cdpx, cdpy, iline and xline, which in SU are d1, f1, d2 and f2.
const POSITION: [Field; 7] = [
    CDP,
    Field::at(109, 2),
    INTERVAL,
    Field::at(181, 4),
    Field::at(185, 4),
    Field::at(189, 4),
    Field::at(193, 4),
];
/// gx and gy. A migration leaves those of its shot's last trace in the whole image, so they count
/// only in a file with no cdps.
const RECEIVER: [Field; 2] = [Field::at(81, 4), Field::at(85, 4)];

/// Where a file's traces lie in space and time. Their samples can be added only if this agrees.
pub fn positions(file: impl Read + Seek, format: Format) -> Result<String, Error> {
    let mut traces = Traces::open(file, format)?;
    let Shape { order, interval, .. } = traces.shape;
    let mut places = blake3::Hasher::new();
    let mut receivers = blake3::Hasher::new();
    let (mut count, mut samples) = (0, 0);
    let (mut lowest, mut highest) = (i64::MAX, i64::MIN);
    while let Some(trace) = traces.next()? {
        let value = |field| match order.signed(trace.headers, field) {
            // Many writers state it in the binary header alone. A trace's own is read as signed.
            0 if field == INTERVAL => (interval as i16).into(),
            stated => stated,
        };
        places.update(&trace.samples.to_le_bytes());
        places.update(POSITION.map(|field| value(field).to_le_bytes()).as_flattened());
        receivers.update(RECEIVER.map(|field| value(field).to_le_bytes()).as_flattened());
        lowest = lowest.min(value(CDP));
        highest = highest.max(value(CDP));
        count += 1;
        samples += trace.samples;
    }
    if lowest == 0 && highest == 0 {
        places.update(receivers.finalize().as_bytes());
    }
    let checksum = &places.finalize().to_hex()[..16];
    Ok(format!(
        "{count} traces with {samples} samples in all, at cdp {lowest} to {highest} (their \
         positions have the checksum {checksum})"
    ))
}

/// Where a file's traces are among its bytes, and how they are written.
pub struct Body {
    /// Its leading headers come before these, and its trailers after.
    pub traces: Range<u64>,
    /// Traces can share a file's leading headers only if this agrees. `None` if there are none.
    pub encoding: Option<String>,
}

/// Checks every trace. A file may have no traces, since a filter may drop a whole gather.
pub fn body(file: impl Read + Seek, format: Format) -> Result<Body, Error> {
    let mut traces = match Traces::open(file, format) {
        Err(Error::NoTraces) => return Ok(Body { traces: 0..0, encoding: None }),
        opened => opened?,
    };
    let shape = traces.shape;
    let mut body = Body { traces: shape.first_trace..shape.first_trace, encoding: None };
    while let Some(trace) = match traces.next() {
        Err(Error::NoTraces) => None,
        next => next?,
    } {
        body.traces.end += trace.bytes;
        body.encoding.get_or_insert_with(|| {
            let order = if shape.order == ByteOrder::Big { "big" } else { "little" };
            let samples = if shape.samples == 0 { trace.samples } else { shape.samples };
            let own_interval = shape.order.unsigned(trace.headers, INTERVAL);
            let interval = if shape.interval == 0 { own_interval } else { shape.interval };
            format!(
                "{order}-endian traces of {}{samples} samples in format {}, {interval} microseconds \
                 apart, with {} additional headers",
                if shape.fixed_length { "exactly " } else { "" },
                shape.sample_format,
                shape.additional_headers,
            )
        });
    }
    Ok(body)
}

/// Whether the file begins with SEG-Y's textual and binary headers.
pub fn begins_as_segy(mut file: impl Read + Seek) -> bool {
    crate::segy::starts_with_text(&mut file) && Traces::open(file, Format::Segy).is_ok()
}
